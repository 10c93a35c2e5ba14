//! What a gateway knows of its cluster's users and settings.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::clock;
use huddle_redis::users::Users;
use huddle_wire::Map;
use huddle_wire::service::Service;
use tokio::sync::Notify;
use tokio::time::timeout;

/// How long a request waits for servers to confirm the users. Derived: with a default deadline after it, that is
/// less than the 4 s in which a client must get some reply.
const CONFIRMATION_WAIT: Duration = Duration::from_millis(900);

pub const USERS_IN_DOUBT: &str =
    "the gateway reaches too few servers to know that its users' rules are current";

/// The latest map that the gateway has seen, with its users.
#[derive(Debug, Default)]
pub struct Known {
    map: Mutex<Option<Arc<Map>>>,
    users: Mutex<Option<Arc<Users>>>,
    users_version: AtomicU64,
    /// When the users stop counting as current, in microseconds. Zero stands for never.
    lapse_micros: AtomicU64,
    /// Whether it lets everybody in on the word of one seed, whose map had no users.
    pub trusts_a_seed: AtomicBool,
    confirmed: Notify,
}

impl Known {
    /// It changes whenever the users do.
    pub fn users_version(&self) -> u64 {
        self.users_version.load(Acquire)
    }

    /// None until the cluster has been reached.
    pub fn users(&self) -> Option<Arc<Users>> {
        lock(&self.users).clone()
    }

    /// Likewise.
    pub fn service(&self) -> Option<Arc<Service>> {
        self.map().map(|map| map.service.clone())
    }

    /// Likewise.
    pub fn map(&self) -> Option<Arc<Map>> {
        lock(&self.map).clone()
    }

    /// Whether requests may be judged by the users that it has.
    #[inline]
    pub fn are_users_current(&self) -> bool {
        let micros = self.lapse_micros.load(Acquire);
        micros == 0 || clock::now() < Time { micros }
    }

    /// The same, after a short wait if they aren't.
    pub async fn await_current_users(&self) -> bool {
        let confirmed = self.confirmed.notified();
        self.are_users_current() || timeout(CONFIRMATION_WAIT, confirmed).await.is_ok()
    }

    /// Has the users count as current until then, or else for good.
    pub fn set_lapse(&self, lapse: Option<Time>) {
        self.lapse_micros.store(lapse.map_or(0, |it| it.micros.max(1)), Release);
        if self.are_users_current() {
            self.confirmed.notify_waiters();
        }
    }

    /// Takes up a map, unless it is an old one. If its users are news, it gives them.
    pub fn learn(&self, map: Arc<Map>) -> Option<Arc<Users>> {
        let (mut latest, age) = (lock(&self.map), |map: &Map| (map.generation(), map.version));
        if latest.as_ref().is_some_and(|old| age(old) >= age(&map)) {
            return None;
        }
        let users = &map.service.users;
        let are_news = latest.replace(map.clone()).is_none_or(|old| old.service.users != *users);
        are_news.then(|| {
            let is_unsure = !self.are_users_current() || self.trusts_a_seed.load(Acquire);
            let were_stale = is_unsure && self.users_version() > 0;
            self.set_users(self.users().unwrap_or_default().followed_by(users.clone(), were_stale))
        })
    }

    /// Has every session take these up with its next command.
    pub fn set_users(&self, users: Users) -> Arc<Users> {
        let users = lock(&self.users).insert(Arc::new(users)).clone();
        self.users_version.fetch_add(1, Release);
        users
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
