//! Carries what each replica has served to the one ledger, which the leader keeps.
//!
//! Split three ways, rent would take three times as long to reach the price. So a follower sends
//! its queries on. They ride with its next word to the leader, at the latest its answer to a ping,
//! so they wake neither server. Evidence can be recomputed: what doesn't fit or arrive is dropped.

use huddle_wire::peer::CellMessage;
use huddle_wire::policy::Summary;
use huddle_wire::{KeyHash, Placement, Time};

use crate::base::Base;
use crate::leader::Leader;

const BATCH_ITEMS_MAX: usize = 65_536;

#[derive(Debug, Default)]
pub(crate) struct Evidence {
    queries: Vec<(Summary, Vec<KeyHash>)>,
    items_unsent: u64,
    /// Items that this process has served.
    pub items_served: u64,
}

impl Evidence {
    pub fn record(
        &mut self,
        now: Time,
        leader: &mut Option<Leader>,
        summary: Option<&Summary>,
        served: Vec<KeyHash>,
    ) {
        let count = served.len() as u64;
        self.items_served += count;
        if let Some(leader) = leader {
            leader.ledger.served(count);
            summary.inspect(|summary| leader.ledger.observe(now, summary, &served));
        } else if count > 0 {
            self.items_unsent += count;
            if self.items_unsent <= BATCH_ITEMS_MAX as u64 {
                self.queries.extend(summary.map(|summary| (summary.clone(), served)));
            }
        }
    }

    /// Counts items whose reads teach placement nothing.
    pub fn count(&mut self, leader: &mut Option<Leader>, items: u64) {
        self.items_served += items;
        match leader {
            Some(leader) => leader.ledger.served(items),
            None => self.items_unsent += items,
        }
    }

    pub fn send(&mut self, base: &mut Base) {
        let queries = std::mem::take(&mut self.queries);
        let items_served = std::mem::take(&mut self.items_unsent);
        if items_served > 0 && base.map.settings.placement == Placement::Adaptive {
            base.send_to_leader(CellMessage::Evidence { queries, items_served });
        }
    }
}
