//! A connection that Redis never finds idle, however long the import waits for the cluster.
//!
//! Redis closes a connection after its `timeout`, and a scan can't go on over another.

use std::borrow::Borrow;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::anyhow;
use huddle_launch::{Connection, convert};
use redis::{Cmd, FromRedisValue, Value, cmd};

/// Derived: well under the shortest `timeout`, a second.
const PULSE_INTERVAL: Duration = Duration::from_millis(250);

/// It holds the reason, once the connection has failed.
type Shared = Mutex<Result<Connection, String>>;

#[derive(Clone)]
pub struct KeptAlive(Arc<Shared>);

impl KeptAlive {
    pub fn new(connection: Connection) -> Self {
        let shared = Arc::new(Mutex::new(Ok(connection)));
        let weak = Arc::downgrade(&shared);
        std::thread::spawn(move || {
            // A user who may only read is refused `PING`.
            let pulse =
                || weak.upgrade().is_some_and(|it| Self(it).pipeline([cmd("DBSIZE")]).is_ok());
            std::thread::sleep(PULSE_INTERVAL);
            while pulse() {
                std::thread::sleep(PULSE_INTERVAL);
            }
        });
        Self(shared)
    }

    pub fn pipeline(
        &self,
        commands: impl IntoIterator<Item = impl Borrow<Cmd>>,
    ) -> anyhow::Result<Vec<Value>> {
        let mut state = self.0.lock().expect("no thread panics");
        let replies = state.as_mut().map_err(|reason| anyhow!("{reason}"))?.pipeline(commands);
        replies.inspect_err(|error| *state = Err(format!("{error:#}")))
    }

    pub fn call<T: FromRedisValue>(&self, command: &Cmd) -> anyhow::Result<T> {
        convert(self.pipeline([command])?.remove(0))
    }
}
