//! What a gateway knows of its cluster's users and settings.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};

use huddle_redis::users::Users;
use huddle_wire::Map;
use huddle_wire::service::Service;

/// The latest map that the gateway has seen, with its users.
#[derive(Debug, Default)]
pub struct Known {
    map: Mutex<Option<Arc<Map>>>,
    users: Mutex<Option<Arc<Users>>>,
    users_version: AtomicU64,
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

    /// Takes up a map, unless it is an old one. If its users are news, it gives them.
    pub fn learn(&self, map: Arc<Map>) -> Option<Arc<Users>> {
        let (mut latest, age) = (lock(&self.map), |map: &Map| (map.generation(), map.version));
        if latest.as_ref().is_some_and(|old| age(old) >= age(&map)) {
            return None;
        }
        let users = &map.service.users;
        let are_news = latest.replace(map.clone()).is_none_or(|old| old.service.users != *users);
        are_news.then(|| self.set_users(Users::new(users.clone())))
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
