//! The judge of recoveries: nothing is lost beyond what the plan printed, and no old value is read
//! after the commit.
//!
//! At the instant when the first server enters a generation, each key that the plan put at risk may go
//! back to an earlier state. Every other key, and every key from then on, keeps all promises. Servers
//! of other generations are no longer looked into, but what they answer to clients still counts.
//!
//! - A whole cell's seed has every command that the cell applied.
//! - A key of a lost cell may be absent.
//! - A key that a salvaged cell has had since the printed time may have any value that it has had
//!   since, or that a commit tried to give it since, unless a whole cell owns it. It may be absent if it moved in since.
//! - A commit that had such a key may lose its share of another. So may one whose key has left a lost cell since.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_base::probe;
use huddle_cell::Inspection;
use huddle_recover::{Plan, Verdict};
use huddle_wire::control::survey::{Charter, PlanHash};
use huddle_wire::generation::Generation;
use huddle_wire::{CellId, Group, Map};

use super::{Checked, Promise, Violation, ensure};
use crate::world::{MILLISECOND, Micros, World};

#[derive(Default)]
pub(crate) struct Losses {
    /// The plans that the operator has read.
    printed: Vec<Plan>,
    /// That of the generation which counts.
    charter: Option<Arc<Charter>>,
    /// Until the mend has ended: each salvaged cell, with the time since when it may lack writes.
    salvaged: BTreeMap<CellId, Micros>,
    is_mending: bool,
    stays: BTreeMap<(CellId, usize), Stay>,
}

/// One key's latest stay in one cell.
#[derive(Clone, Copy)]
struct Stay {
    /// None while it isn't the owner.
    owned_since: Option<Micros>,
    /// When it last owned, staged or released the item; the end of time while it does.
    until: Micros,
}

impl Losses {
    /// The generation that counts.
    pub fn generation(&self) -> Generation {
        self.charter.as_ref().map_or(Generation::FIRST, |it| it.map.generation())
    }

    pub fn first_map(&self) -> Option<Arc<Map>> {
        self.charter.as_ref().map(|it| it.map.clone())
    }

    pub fn has_printed(&self) -> bool {
        !self.printed.is_empty()
    }

    pub fn has_recovered(&self) -> bool {
        self.charter.is_some()
    }

    /// Whether salvaged cells may still hold items that others own.
    pub fn is_mending(&self) -> bool {
        self.is_mending
    }

    pub fn note_printed(&mut self, plan: Plan) -> PlanHash {
        let hash = plan.hash;
        self.printed.push(plan);
        hash
    }

    pub fn needs_others_off(&self, hash: PlanHash) -> bool {
        self.printed.iter().rfind(|it| it.hash == hash).is_some_and(|it| it.needs_others_off)
    }

    /// Whether `plan` is for servers that are still locked, while all that have entered are silent.
    pub fn may_replace(&self, plan: &Plan) -> bool {
        plan.is_paused && plan.map.generation().count + 1 == self.generation().count
    }

    /// Takes the latest state of a cell's keys.
    pub(super) fn note_keys(&mut self, now: Micros, cell: CellId, keys: &[Inspection]) {
        for (key, at) in keys.iter().enumerate() {
            let stay =
                self.stays.entry((cell, key)).or_insert(Stay { owned_since: None, until: 0 });
            stay.owned_since = has_value(at).then(|| stay.owned_since.unwrap_or(now));
            stay.until = if is_involved(at) { Micros::MAX } else { stay.until.min(now) };
        }
    }
}

impl World {
    /// Looks at a machine that has just worked, and may be the first of a generation. Says whether it is
    /// of the one that counts.
    pub(super) fn follow_generation(&mut self, machine: usize) -> Checked<bool> {
        let charter = self.servers[machine].folder.borrow().enrolment.charter().cloned();
        let known = &self.checks.losses;
        // A run may replace the locks of one whose commit then arrives late.
        let is_later = |it: &Charter| {
            let is_sibling = it.map.generation().count == known.generation().count;
            it.map.ancestry.descends_from(known.generation())
                || (is_sibling && Some(it.attempt) > known.charter.as_ref().map(|it| it.attempt))
        };
        if let Some(charter) = charter.filter(|it| is_later(it)) {
            self.judge_commit(&charter)?;
        }
        let (known, node) = (&mut self.checks.losses, self.servers[machine].node.as_ref());
        let Some(node) = node.filter(|it| it.generation() == known.generation()) else {
            return Ok(false);
        };
        if node.map().is_some_and(|map| map.losses.step.is_none()) {
            (known.is_mending, known.salvaged) = (false, BTreeMap::new());
        }
        Ok(true)
    }

    /// Whether a machine runs in the generation that counts.
    pub fn is_current(&self, machine: usize) -> bool {
        let node = self.servers[machine].node.as_ref();
        node.is_some_and(|it| it.generation() == self.checks.losses.generation())
    }

    fn judge_commit(&mut self, charter: &Arc<Charter>) -> Checked {
        self.note(format_args!("generation {} begins", charter.map.generation()));
        let known = &mut self.checks.losses;
        let plan = known.printed.iter().rfind(|it| it.hash == charter.hash).cloned();
        let plan = plan.ok_or_else(|| Violation::new(Promise::Durable, "no plan was printed"))?;
        known.charter = Some(charter.clone());
        known.is_mending = charter.map.losses.step.is_some();
        let whole_cells = plan.cells.iter().filter(|it| it.verdict == Verdict::Whole).count();
        self.checks.settings.check_recovery(&charter.map, whole_cells, plan.cells.len())?;
        let (keys, mut lost) = (self.clients.keys.len(), Vec::new());
        for it in &plan.cells {
            match it.verdict {
                Verdict::Whole => self.check_whole(it.cell, charter)?,
                Verdict::Salvaged { complete_at, .. } => {
                    probe::hit("sim: a cell was salvaged");
                    let since = complete_at.map_or(0, |it| it.0.max(0) as Micros * MILLISECOND);
                    let earliest = self.checks.losses.salvaged.entry(it.cell).or_insert(since);
                    *earliest = since.min(*earliest);
                }
                Verdict::Lost => {
                    probe::hit("sim: a cell was lost");
                    lost.push(it.cell);
                }
            }
        }
        let at_risk_until = |key| {
            let stays = lost.iter().filter_map(|&cell| self.checks.losses.stays.get(&(cell, key)));
            let left_at = stays.map(|it| it.until).max();
            Some((key, self.put_at_risk(key, &lost).then_some(Micros::MAX).or(left_at)?))
        };
        let at_risk = BTreeMap::from_iter((0..keys).filter_map(at_risk_until));
        self.allow_orphans(&at_risk);
        let entries = &mut self.wide.as_mut().expect("only the wide mode recovers").entries;
        entries.forget(Group::Coordinator);
        for it in plan.cells.iter().filter(|it| it.verdict != Verdict::Whole) {
            entries.forget(Group::Cell(it.cell));
            self.checks.durability.forget(Group::Cell(it.cell));
            self.checks.ownership.forget(it.cell);
            self.checks.limits.forget(it.cell);
        }
        self.begin_generation(charter);
        Ok(())
    }

    fn check_whole(&self, cell: CellId, charter: &Charter) -> Checked {
        probe::hit("sim: a cell was whole");
        let (group, wide) = (Group::Cell(cell), self.wide.as_ref().expect("it has recovered"));
        let (floor, last) = (charter.seeds[&group].floor, wide.entries.last(group));
        ensure(
            last.is_none_or(|it| (floor.term, floor.index) >= (it.term, it.index)),
            Promise::Durable,
            || format!("cell {cell} is called whole at {floor:?}, but has applied {last:?}"),
        )
    }

    /// Says whether the key is at risk.
    fn put_at_risk(&mut self, key: usize, lost: &[CellId]) -> bool {
        let (known, ownership) = (&self.checks.losses, &self.checks.ownership);
        let at = |cell: CellId| ownership.keys_of(cell).get(key);
        // A write that creates the key may be under way at its home.
        let may_hold = |it: &Inspection| is_involved(it) || (it.is_home && it.pointer.is_none());
        let mut may_vanish = lost.iter().any(|&cell| at(cell).is_some_and(may_hold));
        let is_safe = |cell: CellId| !lost.contains(&cell) && !known.salvaged.contains_key(&cell);
        let is_kept = ownership.cells().any(|it| is_safe(it) && at(it).is_some_and(has_value));
        let mut back_to = None;
        for (&cell, &since) in &known.salvaged {
            let Some(stay) = known.stays.get(&(cell, key)) else { continue };
            may_vanish |=
                stay.until == Micros::MAX && stay.owned_since.is_none_or(|it| it >= since);
            if !is_kept && (stay.until >= since || at(cell).is_some_and(may_hold)) {
                back_to = Some(since.min(back_to.unwrap_or(since)));
            }
        }
        if may_vanish {
            probe::hit("sim: a key may have been lost with its cell");
        }
        if back_to.is_some() {
            probe::hit("sim: a key may have gone back in time");
        }
        let is_at_risk = may_vanish || back_to.is_some();
        if is_at_risk {
            self.allow_rollback(key, may_vanish, back_to);
        }
        is_at_risk
    }
}

fn has_value(at: &Inspection) -> bool {
    at.owned.as_ref().is_some_and(|(_, value)| value.is_some())
}

fn is_involved(at: &Inspection) -> bool {
    at.owned.is_some() || !at.staged_by.is_empty() || !at.released_by.is_empty()
}
