//! The gateway's open connections, for `CLIENT LIST` and `CLIENT KILL`.
//!
//! A connection updates its own record after each batch, so a listing never waits for one.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use futures_util::FutureExt;
use huddle_redis::{Right, Settings};
use tokio::sync::Notify;
use tokio::time::Instant;

/// Every open connection, by its id.
#[derive(Debug, Default)]
pub struct Connections(Mutex<BTreeMap<u64, Arc<Record>>>);

/// What others can know of one connection.
#[derive(Debug)]
pub struct Record {
    pub id: u64,
    pub remote: SocketAddr,
    /// The gateway's address, as the client reached it.
    pub local: SocketAddr,
    pub opened_at: Instant,
    state: Mutex<State>,
    killed: Notify,
    is_killed: AtomicBool,
    is_spared: AtomicBool,
    woken: Notify,
}

/// The part of a record that changes.
#[derive(Clone, Debug)]
pub struct State {
    pub settings: Settings,
    pub is_queueing: bool,
    pub is_monitor: bool,
    pub is_subscribed: bool,
    /// The last command, and when it was answered.
    pub last: Option<(&'static str, Instant)>,
}

/// Takes a record off the list when it is dropped.
struct Listed<'a>(&'a Connections, u64);

impl Connections {
    /// Lists `record` while `serving` runs, and drops `serving` if the connection is killed.
    pub async fn list_while<T>(
        &self,
        record: &Arc<Record>,
        serving: impl Future<Output = T>,
    ) -> Option<T> {
        self.records().insert(record.id, record.clone());
        let _listed = Listed(self, record.id);
        let dropping = record.killed.notified().map(|()| !record.is_spared.load(Relaxed));
        tokio::select! {
            biased;
            true = dropping => None,
            result = serving => Some(result),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records().is_empty()
    }

    /// The oldest first.
    pub fn all(&self) -> Vec<Arc<Record>> {
        self.records().values().cloned().collect()
    }

    /// Closes a connection at once. Commands that it had begun may or may not take effect.
    pub fn kill(&self, record: &Record) {
        self.records().remove(&record.id);
        record.is_killed.store(true, Relaxed);
        record.killed.notify_one();
    }

    fn records(&self) -> MutexGuard<'_, BTreeMap<u64, Arc<Record>>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.records().remove(&self.1);
    }
}

impl Record {
    pub fn new(id: u64, remote: SocketAddr, local: SocketAddr) -> Arc<Self> {
        let state = Mutex::new(State {
            settings: Settings::new(Right::Unauthenticated),
            is_queueing: false,
            is_monitor: false,
            is_subscribed: false,
            last: None,
        });
        let (opened_at, killed) = (Instant::now(), Notify::new());
        let (is_killed, is_spared, woken) = Default::default();
        Arc::new(Self { id, remote, local, opened_at, state, killed, is_killed, is_spared, woken })
    }

    /// A connection that is killed while it is spared goes on, and must end by itself afterwards.
    pub fn set_spared(&self, is_spared: bool) {
        self.is_spared.store(is_spared, Relaxed);
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }

    /// For a connection that has no socket.
    #[cfg(test)]
    pub fn without_socket() -> Arc<Self> {
        let address = SocketAddr::from(([127, 0, 0, 1], 6379));
        Self::new(1, address, address)
    }

    /// Ends the connection's present or next wait for its client.
    pub fn wake(&self) {
        self.woken.notify_one();
    }

    /// Drops `waiting` if the connection is woken.
    pub async fn unless_woken(
        &self,
        waiting: impl Future<Output = io::Result<()>>,
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            result = waiting => result,
            () = self.woken.notified() => Ok(()),
        }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Those fields of a line of Redis's `CLIENT LIST` that mean something here.
    pub fn line(&self) -> String {
        let Self { id, remote, local, opened_at, .. } = self;
        let State { settings, is_queueing, is_monitor, is_subscribed, last } = self.state().clone();
        let user = settings.user().to_owned();
        let Settings { name, library, database, protocol, .. } = settings;
        let flag = if is_monitor {
            'O'
        } else if is_subscribed {
            'P'
        } else if is_queueing {
            'x'
        } else {
            'N'
        };
        let text = |word: Option<Bytes>| String::from_utf8_lossy(&word.unwrap_or_default()).into();
        let [name, library_name, version]: [String; 3] =
            [name, library.name, library.version].map(text);
        let (command, active_at) = last.unwrap_or(("NULL", *opened_at));
        format!(
            "id={id} addr={remote} laddr={local} name={name} age={} idle={} flags={flag} db={} \
             cmd={command} user={user} resp={} lib-name={library_name} lib-ver={version}\n",
            opened_at.elapsed().as_secs(),
            active_at.elapsed().as_secs(),
            database.map_or(-1, |it| it.number() as i64),
            protocol as u8,
        )
    }
}
