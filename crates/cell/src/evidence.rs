//! Carries what each replica has served to the one ledger, which the leader keeps.
//!
//! Split three ways, rent would take three times as long to reach the price. So a follower sends
//! its queries on in batches. Evidence can be recomputed: what doesn't fit or arrive is dropped.

use std::time::Duration;

use huddle_wire::peer::CellMessage;
use huddle_wire::policy::Summary;
use huddle_wire::{CellId, KeyHash, Placement, Time};

use crate::base::Base;
use crate::leader::Leader;

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// A query that is anchored here pays no rent, so it can wait, and spare the leader a wake-up.
const CONTENT_BATCH_INTERVAL: Duration = Duration::from_millis(200);
const BATCH_ITEMS_MAX: usize = 65_536;
const LOAD_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Evidence {
    queries: Vec<(Summary, Vec<KeyHash>)>,
    items_unsent: u64,
    send_at: Option<Time>,
    /// Items that this process has served.
    pub items_served: u64,
    /// That count, when the load was last worked out.
    measured: (Time, u64),
}

impl Evidence {
    pub fn new(now: Time) -> Self {
        Self { measured: (now, 0), ..Self::default() }
    }

    pub fn record(
        &mut self,
        now: Time,
        cell: CellId,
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
            let pays_rent = summary.is_some_and(|summary| summary.anchor != Some(cell));
            let wait = if pays_rent { BATCH_INTERVAL } else { CONTENT_BATCH_INTERVAL };
            self.send_at = Some(self.poll_timeout().min(now + wait));
            if self.items_unsent <= BATCH_ITEMS_MAX as u64 {
                self.queries.extend(summary.map(|summary| (summary.clone(), served)));
            }
        }
    }

    pub fn advance(&mut self, now: Time, base: &mut Base) {
        if self.send_at.take_if(|at| *at <= now).is_some() {
            let queries = std::mem::take(&mut self.queries);
            let items_served = std::mem::take(&mut self.items_unsent);
            if base.map.settings.placement == Placement::Adaptive {
                base.send_to_leader(CellMessage::Evidence { queries, items_served });
            }
        }
        let (since, served_then) = self.measured;
        if now - since >= LOAD_INTERVAL {
            let rate = (self.items_served - served_then) as f64 / (now - since).as_secs_f64();
            base.load = base.load / 2 + rate as u32 / 2;
            self.measured = (now, self.items_served);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.send_at.unwrap_or(Time::NEVER)
    }
}
