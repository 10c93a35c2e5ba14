//! `huddle backup --run`: runs the command that starts the shards.

use std::io::{self, Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::file::preamble;

/// How often a silent command is asked whether it has ended. Guessed.
const INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

/// Runs it to its end, and fails unless it succeeds.
pub fn run(shell: &mut Command) -> anyhow::Result<()> {
    let mut child = shell.stdout(Stdio::piped()).spawn().context("can't run sh")?;
    let (relayed, status) = (relay(&mut child), child.wait()?);
    relayed?;
    ensure!(status.success(), "the command of --run ended with {status}");
    Ok(())
}

/// Passes the command's output on, unless shards write to it: no restore could take them apart again.
fn relay(child: &mut Child) -> anyhow::Result<()> {
    let (mut output, mark) = (child.stdout.take().expect("it is piped"), preamble());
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
        recent.drain(..recent.len().saturating_sub(mark.len()));
        recent.extend(&buffer[..count]);
        ensure!(
            !recent.windows(mark.len()).any(|it| it == mark),
            "a shard went to the standard output of --run, which all share: give each its own"
        );
        io::stdout().write_all(&buffer[..count]).and_then(|()| io::stdout().flush())?;
    }
}
