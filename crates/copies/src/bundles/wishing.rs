//! A holder's wishes for twins, on their way to the owners.
//!
//! One bundle's wishes go to dozens of owners, and most bundles begin to wish at once when the price of copies falls. So
//! wishes wait to share messages, and a holder sends a bounded number of those.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::policy::Purchase;

/// The pause after some messages, for each of them. Derived: a leader then gets under 400 a second, from any number of holders.
const PAUSE_PER_MESSAGE: Duration = Duration::from_millis(8);
/// With more owners each message has fewer wishes, so the pause is as many times longer as they are times this, up to the next
/// number. Guessed.
const OWNERS_PER_FACTOR: u32 = 24;
const FACTOR_MAX: u32 = 3;
/// Any more are dropped, and arise again if the twin is still lacking. Guessed: a hundred bundles.
const WAITING_MAX: usize = 8192;

#[derive(Debug, Default)]
pub(super) struct Wishing {
    by_owner: BTreeMap<CellId, Vec<Purchase>>,
    count: usize,
    send_at: Time,
}

impl Wishing {
    pub fn add(&mut self, owner: CellId, wish: Purchase) {
        if self.count < WAITING_MAX {
            self.count += 1;
            self.by_owner.entry(owner).or_default().push(wish);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if self.by_owner.is_empty() { Time::NEVER } else { self.send_at }
    }

    /// The messages that are due.
    pub fn take(&mut self, now: Time) -> BTreeMap<CellId, Vec<Purchase>> {
        if now < self.poll_timeout() {
            return BTreeMap::new();
        }
        let owners = self.by_owner.len() as u32;
        let factor = (owners / OWNERS_PER_FACTOR).clamp(1, FACTOR_MAX);
        (self.count, self.send_at) = (0, now + PAUSE_PER_MESSAGE * owners * factor);
        let mut by_owner = std::mem::take(&mut self.by_owner);
        // A wish that was repeated while it waited must not buy two copies.
        for wishes in by_owner.values_mut() {
            wishes.sort_by_key(|it| (it.hash, it.seat));
            wishes.dedup_by_key(|it| (it.hash, it.seat));
        }
        by_owner
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::KeyHash;
    use huddle_wire::policy::{SeatId, Terms};

    use super::*;

    #[test]
    fn a_wave_of_wishes_for_many_owners_shares_few_messages() {
        let (mut wishing, mut sent) = (Wishing::default(), Vec::new());
        for millis in 0..3000 {
            for owner in (0..100).filter(|_| millis < 1000 && millis % 20 == 0) {
                let (hash, terms) = (KeyHash(100 * millis + u64::from(owner)), Terms::default());
                let wish = Purchase { hash, seat: SeatId(1), terms };
                (0..1 + millis / 980).for_each(|_| wishing.add(CellId(owner), wish));
            }
            sent.extend(wishing.take(Time::ZERO + Duration::from_millis(millis)).into_values());
        }
        assert_eq!((sent.len(), sent.iter().map(Vec::len).sum()), (200, 5000));
    }
}
