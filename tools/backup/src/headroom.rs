//! Keeps writes to a store that evicts within the room that it has left.
//!
//! Such a store confirms every write, and drops other keys for it, of which there may be no other copy.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Others may write too, so the room is measured this often. Guessed.
const MEASURE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Headroom {
    account: Mutex<Account>,
    has_ended: Condvar,
}

#[derive(Default)]
struct Account {
    free_bytes: u64,
    /// What the writes under way may take.
    reserved_bytes: u64,
    measured_at: Option<Instant>,
}

/// Room for a write. Drop it once that has been answered.
pub struct Reservation<'a>(&'a Headroom, u64);

impl Headroom {
    /// None if there is no room for so many bytes, even with no other write under way.
    pub fn reserve(
        &self,
        bytes: u64,
        mut measure: impl FnMut() -> anyhow::Result<u64>,
    ) -> anyhow::Result<Option<Reservation<'_>>> {
        let mut account = self.account.lock().expect("no thread panics");
        if account.measured_at.is_none_or(|at| at.elapsed() > MEASURE_INTERVAL) {
            account.free_bytes = 0;
        }
        while account.free_bytes < bytes {
            account.free_bytes = measure()?.saturating_sub(account.reserved_bytes);
            account.measured_at = Some(Instant::now());
            if account.free_bytes < bytes {
                if account.reserved_bytes == 0 {
                    return Ok(None);
                }
                account = self.has_ended.wait(account).expect("no thread panics");
            }
        }
        account.free_bytes -= bytes;
        account.reserved_bytes += bytes;
        Ok(Some(Reservation(self, bytes)))
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.account.lock().expect("no thread panics").reserved_bytes -= self.1;
        self.0.has_ended.notify_all();
    }
}
