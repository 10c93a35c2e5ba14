//! The load limit in force at this cell, and whether an incoming move fits under it.

use huddle_base::Time;
use huddle_wire::ReadLimit;
use huddle_wire::policy::{PlacementTag, Reason};

use super::Ledger;
use super::load::{self, Weights};
use crate::load_levels::LoadLevels;
use crate::move_history::MoveHistory;

impl Ledger {
    /// Whether the cell has enough spare load to stage the items of a move, given their tags. The
    /// cell checks [`Self::room_bytes`] and its inbound rate by itself.
    pub fn admits(&mut self, now: Time, reason: Reason, tags: &[PlacementTag]) -> bool {
        self.room.reported_bytes = None;
        let is_relief = tags.iter().any(|&tag| MoveHistory::of(tag).is_read());
        let is_bounded = reason == Reason::Gather || (reason == Reason::Evict && !is_relief);
        // One move may pass the share by a little, or a cell could never take the last of a set.
        if is_bounded && self.room.share.room_items() < tags.len().div_ceil(2) as i64 {
            self.room.owed_items += if reason == Reason::Gather { tags.len() as u64 } else { 0 };
            return false;
        }
        let histories = tags.iter().map(|&tag| MoveHistory::of(tag));
        let reads_per_second: f32 = histories.clone().map(|it| it.reads_per_second).sum();
        let ceiling = match reason {
            Reason::Gather
                if self.load.invites_bursts()
                    && histories.clone().any(MoveHistory::is_first_move) =>
            {
                f32::INFINITY
            }
            Reason::Gather => histories.map(load::ceiling).fold(0.0, f32::max),
            Reason::Evict if is_relief => load::RELIEF_CEILING,
            Reason::Evict | Reason::Order | Reason::Homing | Reason::GiveBack => {
                self.room.share.admit(tags.len());
                return true;
            }
        };
        self.load.advance(now);
        let fits = self.load.with_admitted() + reads_per_second <= self.load.level(ceiling);
        if fits {
            self.load.admit(reads_per_second);
            self.room.share.admit(tags.len());
            self.room.owed_items += tags.len() as u64;
        }
        fits
    }

    pub(super) fn update_load_limit(&mut self) {
        let published = self.prices_of(self.me).load_limit;
        self.load.limit = match self.read_limit {
            ReadLimit::ItemsPerSecond(limit) => crate::SERVERS_PER_CELL * limit as f32,
            ReadLimit::Auto | ReadLimit::PercentOfMean(_) if published > 0.0 => published,
            _ => f32::INFINITY,
        };
        // A limit that an operator has set holds however busy the other cells are.
        let is_automatic = self.read_limit == ReadLimit::Auto;
        self.load.levels =
            if is_automatic { LoadLevels::of(&self.prices) } else { LoadLevels::default() };
        let allows_bursts = matches!(self.read_limit, ReadLimit::PercentOfMean(_));
        self.load.burst_credit = allows_bursts.then(|| self.load.burst_credit.unwrap_or(0.0));
        self.load.weights = (is_automatic || allows_bursts).then_some(Weights {
            item_bytes: self.room.mean_item_bytes,
            move_price_visits: self.threshold.price,
        });
    }
}
