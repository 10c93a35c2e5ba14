//! Sheds load from a cell that is over its limit.
//!
//! It looks for a group of items that are read together, and sends all of it to a quieter cell,
//! which costs no fan-out. It splits a group only if that is too hot for any cell, or if several
//! groups have been tried without success. The same search serves `levelling`.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::policy::Summary;
use huddle_wire::{CellId, KeyHash};

use super::Ledger;
use super::group::Group;
use super::load::{SHED_ABOVE, SHED_DOWN_TO};

/// This many groups are tried before a poor one is accepted. Guessed, as are those below.
const TRIES: u8 = 4;
/// How long a cell that found no relief waits before it looks again.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A group is worth moving whole if it carries this part of the load that must go.
const GOOD_PART_OF_EXCESS: f32 = 1.0 / 3.0;
/// If no cell can take all of the excess, one is sought that can take these parts of the limit.
const SMALLER_PARTS_OF_LIMIT: [f32; 2] = [0.5, 0.1];

#[derive(Debug, Default)]
pub(super) struct Shedding {
    group: Option<Group>,
    tries: u8,
    /// Whether to look for a loose group: no two queries overlapped enough for a close one.
    wants_loose_group: bool,
    retry_at: Time,
}

impl Shedding {
    #[inline]
    pub fn visit(&mut self, summary: &Summary, items: &[KeyHash]) {
        if let Some(group) = &mut self.group {
            group.visit(summary, items);
        }
    }
}

/// Where to send which items, each with its reads a second.
type Relief = (CellId, Vec<(KeyHash, f32)>);

impl Ledger {
    pub(super) fn shed(&mut self, now: Time) {
        let above = if self.shedding.tries > 0 { 1.0 } else { SHED_ABOVE };
        let (must_shed, is_uneven) = (self.load.must_shed(above), self.is_uneven());
        let shedding = &mut self.shedding;
        if !must_shed {
            let group = shedding.group.take().filter(|_| is_uneven);
            *shedding = Shedding { group, retry_at: shedding.retry_at, ..Shedding::default() };
        }
        if is_uneven || (must_shed && now >= shedding.retry_at) {
            let is_loose = shedding.wants_loose_group;
            let visit_load = self.load.of_a_visit();
            shedding.group.get_or_insert_with(|| Group::new(self.rng.draw(), is_loose, visit_load));
        }
        let Some(group) = shedding.group.take_if(|group| group.is_found()) else { return };
        if !must_shed || now < shedding.retry_at {
            return self.level(now, &group);
        }
        shedding.tries += 1;
        shedding.wants_loose_group = group.is_one_query_or_loose();
        let is_last_try = shedding.tries >= TRIES;
        if let Some((target, items)) = self.relief(&group, is_last_try) {
            self.shedding.tries = 0;
            for (hash, reads) in items.into_iter().filter(|it| !self.cooldowns.holds(now, it.0)) {
                self.evictions.choose(hash, target, reads);
            }
        } else {
            if is_last_try {
                (self.shedding.tries, self.shedding.retry_at) = (0, now + RETRY_AFTER);
            }
            if is_uneven {
                self.level(now, &group);
            }
        }
    }

    /// What to do with a group; none if another should be tried.
    fn relief(&self, group: &Group, is_last_try: bool) -> Option<Relief> {
        let (load, limit) = (self.load.measured(), self.load.limit);
        let mut items = group.items(load);
        let group_load: f32 = items.iter().map(|&(_, reads)| reads).sum();
        let excess = load - self.load.level(SHED_DOWN_TO);
        let is_good =
            group_load >= excess.min(limit) * GOOD_PART_OF_EXCESS && group.is_whole_at(self.me);
        if items.is_empty() || !(is_good || is_last_try || group_load > limit * SHED_ABOVE) {
            return None;
        }
        if let Some((target, _)) = self.quiet_target(group, group_load, items.len()) {
            return Some((target, items));
        }
        if group_load < limit * SHED_ABOVE && !is_last_try {
            return None;
        }
        let count = (items.len() as f32 * (excess / group_load).min(1.0)) as usize;
        let mut needs = [excess].into_iter().chain(SMALLER_PARTS_OF_LIMIT.map(|part| part * limit));
        let (target, headroom) = needs.find_map(|load| self.quiet_target(group, load, count))?;
        let mut left = excess.min(headroom);
        items.retain(|&(_, reads)| {
            let fits = reads <= left;
            left -= if fits { reads } else { 0.0 };
            fits
        });
        (!items.is_empty()).then_some((target, items))
    }

    /// Of the cells with room for this load and these items, the one where the group's queries
    /// read most, or else the quietest. Also the load that it has room for.
    fn quiet_target(&self, group: &Group, load: f32, items: usize) -> Option<(CellId, f32)> {
        let cells = (0..=u16::MAX).map(CellId).zip(&self.prices.cells);
        let roomy = cells.filter(|&(id, cell)| id != self.me && cell.has_room_for(items));
        let headroom = |percent: u8| {
            self.load.level(SHED_DOWN_TO) - self.load.limit * f32::from(percent) / 100.0
        };
        let headrooms = roomy.map(|(id, cell)| (id, headroom(cell.load_percent)));
        let quiet = headrooms.filter(|&(_, headroom)| headroom >= load);
        quiet.max_by(|a, b| {
            group.company_at(a.0).cmp(&group.company_at(b.0)).then(a.1.total_cmp(&b.1))
        })
    }
}
