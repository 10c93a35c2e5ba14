//! `MONITOR`: a copy of the commands that this gateway takes, in Redis's format.
//!
//! While nobody watches, a command pays one read of a counter. Invariants: a monitor never holds a
//! client up; it misses no line, but is closed once it falls too far behind; and it sees no password.
//! Long arguments are cut, though never a key.

use std::io::{self, Write};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::{Bytes, BytesMut};
use huddle_commands::Error;
use huddle_commands::words::is;
use huddle_redis::resp::{Command, Limits, Parser};
use huddle_redis::table::{Action, Own, Spec, TaskKind};
use huddle_redis::{Right, Settings};
use huddle_wire::limits::KEY_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::Record;
use super::hot_keys::HotKeys;

/// Guessed.
const MONITORS_MAX: usize = 4;
/// The most that may wait for one monitor, beside what is being written. Guessed: a tenth of a second
/// of a busy gateway's keys.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// Lines are sent this often, so that no command has to wake a monitor. Guessed.
const SEND_INTERVAL: Duration = Duration::from_millis(10);
/// A monitor that takes longer to read what was sent is closed. Guessed.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// Enough for the commands that a monitor may send.
const LIMITS: Limits = Limits { arguments_max: 16, bytes_max: 1024 };

const TOO_SLOW: &[u8] = b"-ERR this monitor fell too far behind, and is closed\r\n";

/// The lines that wait for one monitor; none once it has fallen too far behind.
type Unsent = Option<Vec<u8>>;

/// All of a gateway's monitors.
#[derive(Debug, Default)]
pub struct Monitors {
    /// It watches the same commands.
    pub hot_keys: HotKeys,
    count: AtomicUsize,
    /// By connection id.
    unsent: Mutex<Vec<(u64, Unsent)>>,
}

/// One connection's place among them, until it is dropped.
pub struct Monitor<'a> {
    monitors: &'a Monitors,
    id: u64,
}

impl Monitors {
    pub fn join(&self, id: u64) -> Result<Monitor<'_>, Error> {
        let mut unsent = self.unsent();
        if unsent.len() == MONITORS_MAX {
            return Err(format!("ERR a gateway takes at most {MONITORS_MAX} monitors").into());
        }
        unsent.push((id, Some(Vec::new())));
        self.count.store(unsent.len(), Relaxed);
        Ok(Monitor { monitors: self, id })
    }

    /// Shows a command that its client has the right to send.
    #[inline]
    pub fn show(
        &self,
        settings: &Settings,
        record: &Record,
        spec: &Spec,
        name: &[u8],
        arguments: &[Bytes],
    ) {
        self.hot_keys.observe(settings, spec, arguments);
        if self.count.load(Relaxed) > 0 {
            self.add_line(settings, record, spec, name, arguments);
        }
    }

    #[cold]
    fn add_line(
        &self,
        settings: &Settings,
        record: &Record,
        spec: &Spec,
        name: &[u8],
        arguments: &[Bytes],
    ) {
        let line = match spec.action {
            // As in Redis, operators' commands are left out. `CONFIG` and `ACL` may be given a password.
            Action::Task(TaskKind::Config | TaskKind::Acl) => return,
            _ if spec.right == Right::Operator => return,
            _ if settings.right == Right::Unauthenticated => return,
            Action::Own(Own::Auth | Own::Hello) => {
                line(settings, record, name, &["(redacted)".into()])
            }
            _ => line(settings, record, name, arguments),
        };
        for (_, unsent) in self.unsent().iter_mut() {
            unsent.take_if(|lines| lines.len() + line.len() > UNSENT_BYTES_MAX);
            unsent.iter_mut().for_each(|lines| lines.extend_from_slice(&line));
        }
    }

    fn unsent(&self) -> MutexGuard<'_, Vec<(u64, Unsent)>> {
        self.unsent.lock().expect("no holder of the lock panics")
    }
}

/// `+1700000000.000123 [0 10.0.0.1:5000] "MGET" "a" "b"`
fn line(settings: &Settings, record: &Record, name: &[u8], arguments: &[Bytes]) -> Vec<u8> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let (database, client) = (settings.database.unwrap_or_default().number(), record.remote);
    let mut line =
        format!("+{}.{:06} [{database} {client}]", now.as_secs(), now.subsec_micros()).into_bytes();
    for word in std::iter::once(name).chain(arguments.iter().map(|argument| &argument[..])) {
        let (shown, cut) = word.split_at(word.len().min(KEY_BYTES_MAX));
        line.extend_from_slice(b" \"");
        for &byte in shown {
            // Redis leaves a single quote as it is.
            if byte == b'\'' { line.push(byte) } else { line.extend(byte.escape_ascii()) }
        }
        if !cut.is_empty() {
            let _a_vector_takes_all = write!(line, "... ({} more bytes)", cut.len());
        }
        line.push(b'"');
        if line.len() > UNSENT_BYTES_MAX {
            break;
        }
    }
    line.extend_from_slice(b"\r\n");
    line
}

impl Monitor<'_> {
    /// Sends lines until the client leaves or falls behind. `input` is what it sent after `MONITOR`.
    pub async fn serve(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        mut input: BytesMut,
    ) -> io::Result<()> {
        let (mut parser, mut ticks) = (Parser::default(), interval(SEND_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            while let Some(command) = parser.next(&mut input, LIMITS).map_err(io::Error::other)? {
                let Command { name: Some(name), .. } = command else { continue };
                if is(&name, "quit") {
                    return send(stream, b"+OK\r\n").await;
                }
                let refusal = b"-ERR a monitor may send only PING and QUIT\r\n";
                send(stream, if is(&name, "ping") { b"+PONG\r\n" } else { refusal }).await?;
            }
            tokio::select! {
                read = stream.read_buf(&mut input) => if read? == 0 { return Ok(()) },
                _ = ticks.tick() => match self.take_lines() {
                    Some(lines) => send(stream, &lines).await?,
                    None => return send(stream, TOO_SLOW).await,
                },
            }
        }
    }

    fn take_lines(&self) -> Unsent {
        let mut all = self.monitors.unsent();
        all.iter_mut().find(|(id, _)| *id == self.id)?.1.as_mut().map(std::mem::take)
    }
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    let sending = async {
        stream.write_all(bytes).await?;
        stream.flush().await
    };
    timeout(SEND_TIMEOUT, sending).await?
}

impl Drop for Monitor<'_> {
    fn drop(&mut self) {
        let mut unsent = self.monitors.unsent();
        unsent.retain(|(id, _)| *id != self.id);
        self.monitors.count.store(unsent.len(), Relaxed);
    }
}
