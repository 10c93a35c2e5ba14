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
    latest: Mutex<Option<(Arc<Map>, Arc<Users>)>>,
    users_version: AtomicU64,
}

impl Known {
    /// It changes whenever the users do.
    pub fn users_version(&self) -> u64 {
        self.users_version.load(Acquire)
    }

    /// None until the cluster has been reached.
    pub fn users(&self) -> Option<Arc<Users>> {
        self.latest().as_ref().map(|(_, users)| users.clone())
    }

    /// Likewise.
    pub fn service(&self) -> Option<Arc<Service>> {
        self.latest().as_ref().map(|(map, _)| map.service.clone())
    }

    /// Likewise.
    pub fn map(&self) -> Option<Arc<Map>> {
        self.latest().as_ref().map(|(map, _)| map.clone())
    }

    /// Takes up a map, unless it is an old one. If its users are news, it gives them, and whether they are the first.
    pub fn learn(&self, map: Arc<Map>) -> Option<(Arc<Users>, bool)> {
        let (mut latest, age) = (self.latest(), |map: &Map| (map.generation(), map.version));
        match &mut *latest {
            Some((old, _)) if age(old) >= age(&map) => return None,
            Some((old, _)) if old.service.users == map.service.users => {
                *old = map;
                return None;
            }
            _ => {}
        }
        let users = Arc::new(Users::new(map.service.users.clone()));
        let is_first = latest.replace((map, users.clone())).is_none();
        self.users_version.fetch_add(1, Release);
        Some((users, is_first))
    }

    fn latest(&self) -> MutexGuard<'_, Option<(Arc<Map>, Arc<Users>)>> {
        self.latest.lock().expect("no holder of the lock panics")
    }
}
