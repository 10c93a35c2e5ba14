//! How a server fares, and the reasons for which a leader hands its lead to another.

pub(crate) mod first_seat;
pub(crate) mod losses;
pub(crate) mod reachability;
pub(crate) mod starvation;

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::coordination::Health;
use huddle_wire::data::COLD_BIT;

use crate::Cell;

/// A server counts as full for this long after its cutoff has held reads back. Derived: until its next heartbeat.
pub(crate) const FULL_FOR: Duration = Duration::from_secs(1);
/// And from this load on, in thousandths. Guessed.
const FULL_LOAD: u32 = 900;

impl Cell {
    /// What to say in a heartbeat. A slow sync since the last counts too, since heartbeats often follow a sync's end.
    pub fn report_health(&mut self, now: Time) -> Option<Health> {
        let was_slow = std::mem::take(&mut self.had_slow_disk);
        self.health(now).map(|it| if was_slow { Health::Slow } else { it })
    }

    /// How this server fares. None while it has yet to join its cell, or knows no leader.
    pub fn health(&self, now: Time) -> Option<Health> {
        let replica = &self.context.replica;
        replica.leader()?;
        let is_full = now < self.full_until
            || self.context.load & !COLD_BIT >= FULL_LOAD
            || replica.are_both_links_backed_up();
        Some(if replica.has_slow_disk(now) {
            Health::Slow
        } else if is_full && !planted::is_on(Bug::TakeFullForSlow) {
            Health::Full
        } else if replica.is_caught_up(now) && !replica.is_behind() {
            Health::Sound
        } else {
            Health::Slow
        })
    }
}
