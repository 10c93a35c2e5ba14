//! Hears the names of the keys that change in one Redis, by `CLIENT TRACKING` in broadcast mode.
//!
//! It listens as a subscriber, so that Redis cuts it off, and doesn't buffer without end, if it stalls.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use huddle_launch::{Connection, convert};
use redis::{Value, cmd};

use crate::redis_side::{Address, Upheaval};

/// Guessed: a small part of the lag that anybody would notice.
const PING_INTERVAL: Duration = Duration::from_millis(20);
/// The most memory for names that wait. Guessed: millions of keys.
const CHANGED_BYTES_MAX: usize = 256 << 20;
/// What a name takes beside its bytes. Derived: a `Bytes` in a half-empty table.
const NAME_BYTES: usize = 64;

/// Its thread ends when it is dropped.
pub struct Listener(Arc<Mutex<Heard>>);

struct Heard {
    changed: HashSet<Bytes>,
    changed_bytes: usize,
    /// Every change before this has been heard of.
    through: Instant,
    failure: Option<anyhow::Error>,
}

impl Listener {
    /// It hears of every change after this returns.
    pub fn start(address: &Address) -> anyhow::Result<Self> {
        let mut connection = address.connect()?;
        subscribe(&mut connection).with_context(|| {
            format!(
                "can't follow {}: that needs Redis 6 or later, and a user with +client|id \
                 +client|tracking +subscribe +ping &__redis__:invalidate",
                address.host_and_port
            )
        })?;
        let (changed, through) = (HashSet::new(), Instant::now());
        let heard =
            Arc::new(Mutex::new(Heard { changed, changed_bytes: 0, through, failure: None }));
        let weak = Arc::downgrade(&heard);
        std::thread::spawn(move || {
            while let Some(heard) = weak.upgrade() {
                if let Err(error) = listen(&mut connection, &heard) {
                    heard.lock().expect("no thread panics").failure = Some(error);
                    return;
                }
                std::thread::sleep(PING_INTERVAL);
            }
        });
        Ok(Self(heard))
    }

    /// The keys that have changed since the last call, in any database, and the time up to which they
    /// are all. After an error it is of no more use.
    pub fn take(&self) -> anyhow::Result<(HashSet<Bytes>, Instant)> {
        let mut heard = self.0.lock().expect("no thread panics");
        heard.changed_bytes = 0;
        let taken = (std::mem::take(&mut heard.changed), heard.through);
        heard.check().map(|()| taken)
    }

    /// Returns once Redis is known to have announced no flush up to now.
    pub fn confirm(&self) -> anyhow::Result<()> {
        let (now, heard) = (Instant::now(), || self.0.lock().expect("no thread panics"));
        while heard().through < now {
            heard().check()?;
            std::thread::sleep(PING_INTERVAL / 10);
        }
        Ok(())
    }

    /// The flush that Redis has announced up to now, if any.
    pub fn upheaval(&self) -> Option<Upheaval> {
        self.confirm().err()?;
        self.0.lock().expect("no thread panics").failure.as_ref()?.downcast_ref().copied()
    }
}

fn subscribe(connection: &mut Connection) -> anyhow::Result<()> {
    connection.call::<()>(&cmd("PING"))?;
    let id: u64 = connection.call(cmd("CLIENT").arg("ID"))?;
    connection.call::<()>(cmd("CLIENT").arg(&["TRACKING", "ON", "BCAST", "REDIRECT"]).arg(id))?;
    connection.call(cmd("SUBSCRIBE").arg("__redis__:invalidate"))
}

/// Redis announces changes at the end of a turn of its loop, which may be after the first pong, but
/// not after the second.
fn listen(connection: &mut Connection, heard: &Mutex<Heard>) -> anyhow::Result<()> {
    let started = Instant::now();
    for _ in 0..2 {
        let mut message = connection.pipeline([cmd("PING")])?.remove(0);
        while let Some(keys) = changed_keys(message)? {
            heard.lock().expect("no thread panics").add(keys)?;
            message = connection.receive()?;
        }
    }
    heard.lock().expect("no thread panics").through = started;
    Ok(())
}

/// None for a pong.
fn changed_keys(message: Value) -> anyhow::Result<Option<Vec<Vec<u8>>>> {
    let mut parts: Vec<Value> = convert(message)?;
    match &parts[..] {
        [Value::BulkString(kind), _] if kind == b"pong" => Ok(None),
        [_, _, Value::Nil] => bail!(Upheaval::Flushed),
        [_, _, Value::Array(_)] => convert(parts.remove(2)).map(Some),
        _ => bail!("Redis sent a message that names no keys"),
    }
}

impl Heard {
    fn check(&self) -> anyhow::Result<()> {
        self.failure.as_ref().map_or(Ok(()), |error| bail!("{error:#}"))
    }

    fn add(&mut self, keys: Vec<Vec<u8>>) -> anyhow::Result<()> {
        for key in keys {
            let bytes = key.len() + NAME_BYTES;
            self.changed_bytes += if self.changed.insert(key.into()) { bytes } else { 0 };
        }
        ensure!(self.changed_bytes <= CHANGED_BYTES_MAX, "keys change faster than they are copied");
        Ok(())
    }
}
