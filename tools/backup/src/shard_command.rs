//! `huddle backup --run`: runs the command that starts the shards.

use std::io::{self, Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// How often a silent command is asked whether it has ended. Guessed.
const INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// How age and gpg begin what they have encrypted as text.
const ARMOUR: &[u8] = b"-----BEGIN ";

/// Runs it to its end, and fails unless it succeeds.
pub fn run(shell: &mut Command) -> anyhow::Result<()> {
    let mut child = shell.stdout(Stdio::piped()).spawn().context("can't run sh")?;
    let (relayed, status) = (relay(&mut child), child.wait()?);
    relayed?;
    ensure!(status.success(), "the command of --run ended with {status}");
    Ok(())
}

/// Passes the command's messages on. Anything else may be shards, which no restore could take apart again.
fn relay(child: &mut Child) -> anyhow::Result<()> {
    let mut output = child.stdout.take().expect("it is piped");
    let (mut buffer, mut recent) = ([0; 4096], Vec::<u8>::new());
    loop {
        // Something that the command has left running may keep the pipe open.
        let has_ended = child.try_wait()?.is_some();
        if poll(&mut [PollFd::new(&output, PollFlags::IN)], Some(&INTERVAL))? == 0 {
            if has_ended {
                return Ok(());
            }
            continue;
        }
        let count = output.read(&mut buffer)?;
        if count == 0 {
            return Ok(());
        }
        recent.drain(..recent.len().saturating_sub(ARMOUR.len()));
        recent.extend(&buffer[..count]);
        ensure!(
            is_message(&recent),
            "a shard, or other data, went to the standard output of --run, which all share: \
             give each its own"
        );
        io::stdout().write_all(&buffer[..count]).and_then(|()| io::stdout().flush())?;
    }
}

/// A backup has control characters that no terminal takes, and so has its compressed or encrypted form.
fn is_message(bytes: &[u8]) -> bool {
    let is_data = |byte: &u8| matches!(byte, 0..=0x06 | 0x10..=0x1a | 0x1c..=0x1f);
    !bytes.iter().any(is_data) && !bytes.windows(ARMOUR.len()).any(|it| it == ARMOUR)
}
