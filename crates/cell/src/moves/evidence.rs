//! Forwards the queries that a follower has served to the leader's ledger.
//!
//! If each replica kept its own ledger, each would see a third of the rent, and moves would come
//! three times later. A follower's batch is sent along with its next Raft message, at the latest
//! its answer to a heartbeat, so it causes no extra wake-up. Only a query that wants a bundle
//! can't wait for that: its set may have ended by then.
//!
//! Delivery is best effort: what doesn't fit or arrive is dropped, which only delays a move.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::peer::CellMessage;
use huddle_wire::policy::{Bundling, Summary};
use huddle_wire::{KeyHash, Placement};

use crate::log::context::Context;
use crate::moves::Leader;

/// Queries beyond this many items in one batch are only counted. Guessed.
const BATCH_ITEMS_MAX: usize = 65_536;
/// A query that wants a bundle waits this long for others. Guessed: 200 messages a second cost under 1% of a core.
const URGENT_WAIT: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Evidence {
    /// Encoded at once: thousands of small allocations, kept and then freed together, cost more.
    queries: Vec<u8>,
    items_unsent: u64,
    /// When they must leave, with or without a Raft message.
    due: Option<Time>,
    is_timer_set: bool,
    /// Items that this process has served.
    pub items_served: u64,
    pub reads: crate::upkeep::eviction::Reads,
}

impl Evidence {
    pub fn record(
        &mut self,
        now: Time,
        leader: Option<&mut Leader>,
        summary: Option<&Summary>,
        served: Vec<KeyHash>,
    ) {
        let count = served.len() as u64;
        self.items_served += count;
        self.reads.note(&served);
        if let Some(leader) = leader {
            leader.ledger.served(count);
            summary.inspect(|summary| leader.ledger.observe(now, summary, &served));
        } else if count > 0 {
            self.items_unsent += count;
            if let Some(summary) = summary.filter(|_| self.items_unsent <= BATCH_ITEMS_MAX as u64) {
                encode(summary, &served, &mut self.queries);
                if matches!(summary.bundling, Bundling::Toward(_)) && !summary.is_skipped {
                    self.due.get_or_insert(now + URGENT_WAIT);
                }
            }
        }
    }

    /// Counts items as load, without showing their queries to the ledger.
    pub fn count(&mut self, leader: Option<&mut Leader>, items: u64) {
        self.items_served += items;
        match leader {
            Some(leader) => leader.ledger.served(items),
            None => self.items_unsent += items,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub fn send_if_due(&mut self, now: Time, context: &mut Context) {
        if now >= self.poll_timeout() {
            self.send(context);
        }
        self.is_timer_set = self.due.is_some();
    }

    /// Whether it has a timeout that the cell's caller hasn't seen.
    pub fn needs_timer(&self) -> bool {
        self.due.is_some() && !self.is_timer_set
    }

    pub fn send(&mut self, context: &mut Context) {
        (self.due, self.is_timer_set) = (None, false);
        let items_served = std::mem::take(&mut self.items_unsent);
        if items_served > 0 && context.map.settings.placement == Placement::Adaptive {
            let queries = Bytes::copy_from_slice(&self.queries);
            context.send_to_leader(CellMessage::Evidence { queries, items_served });
        }
        self.queries.clear();
    }
}

/// Appends a query: its summary, the number of its items, and their hashes.
fn encode(summary: &Summary, items: &[KeyHash], output: &mut Vec<u8>) {
    *output = postcard::to_extend(&(summary, items.len()), std::mem::take(output))
        .expect("encoding to memory can't fail");
    output.extend(items.iter().flat_map(|hash| hash.0.to_le_bytes()));
}

/// Hands each query to `observe`, and stops at anything malformed.
pub(crate) fn decode(mut queries: &[u8], mut observe: impl FnMut(&Summary, &[KeyHash])) {
    let mut items = Vec::new();
    while let Ok(((summary, count), rest)) = postcard::take_from_bytes::<(Summary, usize)>(queries)
    {
        let Some(hashes) = rest.as_chunks().0.get(..count) else { return };
        items.clear();
        items.extend(hashes.iter().map(|&bytes| KeyHash(u64::from_le_bytes(bytes))));
        observe(&summary, &items);
        queries = &rest[size_of_val(hashes)..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_is_cut_short_yields_only_its_whole_queries() {
        let summary = Summary { items: 3, cell_count: 2, ..Summary::default() };
        let queries = [vec![KeyHash(1), KeyHash(u64::MAX)], vec![KeyHash(7)]];
        let mut bytes = Vec::new();
        queries.iter().for_each(|items| encode(&summary, items, &mut bytes));
        for length in 0..=bytes.len() {
            let mut decoded = Vec::new();
            decode(&bytes[..length], |found, items| {
                assert_eq!(found, &summary);
                decoded.push(items.to_vec());
            });
            assert!(queries.starts_with(&decoded));
            assert_eq!(decoded.len() == queries.len(), length == bytes.len());
        }
    }
}
