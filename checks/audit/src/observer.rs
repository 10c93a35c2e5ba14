//! Counts, from the bytes on their way to each server's data port, the servers that a query reached.
//!
//! It shares no code with the router, not even the codec: it only looks for the names of watched
//! keys. Each watched set has one client, which leaves a pause between its uses, so all traffic
//! with a set's keys belongs to the latest command.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};

/// What the name of a watched key has just before the number of its set, which ends with a dot.
const MARK: &[u8] = b":Watched-";

#[derive(Default)]
pub struct Observer(Mutex<HashMap<u32, BTreeSet<u32>>>);

impl Observer {
    fn reached(&self) -> MutexGuard<'_, HashMap<u32, BTreeSet<u32>>> {
        self.0.lock().expect("nothing panics while holding it")
    }

    /// Looks at one whole frame that was sent to `server`.
    pub fn see(&self, server: u32, frame: &[u8]) {
        for at in memchr::memmem::find_iter(frame, MARK) {
            let digits =
                frame[at + MARK.len()..].split(|&byte| byte == b'.').next().unwrap_or_default();
            if let Some(set) = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()) {
                self.reached().entry(set).or_default().insert(server);
            }
        }
    }

    /// The servers that have been sent a key of this set, since it was last forgotten.
    pub fn servers(&self, set: u32) -> BTreeSet<u32> {
        self.reached().get(&set).cloned().unwrap_or_default()
    }

    pub fn forget(&self, set: u32) {
        self.reached().remove(&set);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{Family, Set};

    #[test]
    fn each_server_counts_once_and_only_for_its_own_set() {
        let name = |family, number| Set { family, number }.keys()[3].name("audit");
        let observer = Observer::default();
        observer.see(4, (name(Family::Watched, 1) + &name(Family::Watched, 12)).as_bytes());
        observer.see(4, name(Family::Watched, 1).as_bytes());
        observer.see(5, name(Family::Watched, 1).as_bytes());
        observer.see(6, name(Family::Shared, 1).as_bytes());
        assert_eq!((observer.servers(1), observer.servers(12)), ([4, 5].into(), [4].into()));
    }
}
