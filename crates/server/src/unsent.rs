//! Which routers have so much unsent that their writes must not be taken.
//!
//! A short write may yield a whole item, and its reply can't be refused once it is applied. Writes that
//! wait outside the log would go on adding such replies until their connection was cut off, and all
//! would end as unknown. This counts replies wherever they wait: for a socket, or for a reading thread.

use std::sync::{Mutex, MutexGuard, PoisonError};

use huddle_wire::ConnectionId;
use huddle_wire::data::{Reply, ReplyBody};
use rustc_hash::FxHashMap;

/// Bytes are counted in units of this many, so that short replies take no lock. Guessed.
const UNIT_BYTES: usize = 16 << 10;
/// Derived: with what the log may still yield, it is well below where a connection is cut off.
const OWN_UNITS_MAX: usize = (16 << 20) / UNIT_BYTES;
/// Beyond this, any unit is too much. Derived: half of what all connections may hold.
const ALL_UNITS_MAX: usize = (128 << 20) / UNIT_BYTES;

/// The units of each connection that has any.
#[derive(Default)]
pub struct Unsent(Mutex<FxHashMap<ConnectionId, usize>>);

impl Unsent {
    /// Something of a connection's that had `before` bytes now has `after`.
    pub fn note(&self, id: ConnectionId, before: usize, after: usize) {
        let (before, after) = (before / UNIT_BYTES, after / UNIT_BYTES);
        if before != after {
            let mut units = self.units();
            let own = units.remove(&id).unwrap_or(0) + after - before;
            units.extend((own > 0).then_some((id, own)));
        }
    }

    /// The connections whose writes are to be refused now.
    pub fn backed_up(&self) -> Vec<ConnectionId> {
        let units = self.units();
        let least = if units.values().sum::<usize>() < ALL_UNITS_MAX { OWN_UNITS_MAX } else { 1 };
        units.iter().filter(|&(_, &own)| own >= least).map(|(&id, _)| id).collect()
    }

    fn units(&self) -> MutexGuard<'_, FxHashMap<ConnectionId, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the results of writes take in a reply.
pub fn result_bytes(reply: &Reply) -> usize {
    if let ReplyBody::Commit(reply) = &reply.body { reply.outcome.size_bytes() } else { 0 }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Waker;

    use huddle_net::Connection;
    use huddle_wire::codec::Encoded;

    use crate::inbound::{Inbound, Totals};

    #[test]
    fn a_connection_is_backed_up_long_before_it_is_cut_off_and_only_until_it_has_drained() {
        let totals = Arc::new(Totals::default());
        let mut inbound = Inbound::new(0, totals.clone());
        let writer = Connection::new(tokio::io::empty(), tokio::io::sink()).writer;
        let id = inbound.add_data(writer, Waker::noop().clone());
        for end in [Inbound::flush, Inbound::remove] {
            (0..20).for_each(|_| inbound.push(id, &Encoded(vec![0; 1 << 20].into())));
            assert_eq!(totals.unsent.backed_up(), [id]);
            end(&mut inbound, id);
            assert!(totals.unsent.units().is_empty());
        }
    }
}
