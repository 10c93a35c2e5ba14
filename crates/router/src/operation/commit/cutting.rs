//! Cuts a commit into shares, and puts what they yield together again.
//!
//! Invariant: all that a commit does to one key is in one share, in its order.

use huddle_base::planted::{self, Bug};
use huddle_commands::{is_blind, only_reads};
use huddle_wire::CellId;
use huddle_wire::commit::shares::{SHARE_BYTES_MAX, SHARE_KEYS_MAX, Share};
use huddle_wire::commit::{
    COMMIT_BYTES_MAX, COMMIT_KEYS_MAX, Commit, Committed, ONE_KEY_BYTES_MAX,
};
use huddle_wire::limits::WRITE_OVERHEAD_BYTES;

use crate::Rejected;
use crate::operation::key_search::{KeySearch, Stage};

/// What a commit has at one of its positions.
#[derive(Clone, Copy, Default)]
struct Load {
    /// The first position with its key. The other fields count only there, for the whole key.
    first: u32,
    bytes: usize,
    /// How much of a share's [`SHARE_KEYS_MAX`] it takes.
    weight: usize,
}

pub(super) struct Cutter {
    pub commit: Commit,
    loads: Vec<Load>,
    pub key_count: usize,
    pub bytes: usize,
    /// Whether all its keys are to be prepared, so that the last share has none.
    pub prepares_all: bool,
    /// Whether each cell is to reserve room for all its shares at once.
    pub is_pooled: bool,
}

/// The plan of one share.
pub(super) struct Cut {
    pub cell: CellId,
    /// In order.
    pub positions: Vec<u32>,
    /// What it counts for in its cell's window.
    pub bytes: usize,
}

impl Cutter {
    /// `per_key` has marked the repeated keys.
    pub fn new(mut commit: Commit, per_key: &[KeySearch]) -> Result<Self, Rejected> {
        let count = commit.len();
        if commit.units.len() != count || commit.units.iter().any(|&it| it as usize >= count) {
            commit.units = Box::default();
        }
        let mut loads = vec![Load::default(); commit.len()];
        let (mut key_count, mut bytes) = (0, 0);
        for (position, key_search) in per_key.iter().enumerate() {
            let first = match key_search.stage {
                Stage::DuplicateOf(earlier) => loads[earlier as usize].first,
                _ => position as u32,
            };
            loads[position].first = first;
            let (load, more_bytes) = (&mut loads[first as usize], commit.bytes_at(position));
            key_count += usize::from(load.weight == 0);
            (load.weight, load.bytes, bytes) =
                (load.weight + 1, load.bytes + more_bytes, bytes + more_bytes);
            if load.bytes > ONE_KEY_BYTES_MAX {
                return Err(Rejected::ValueTooLong);
            }
        }
        match (key_count > COMMIT_KEYS_MAX, bytes > COMMIT_BYTES_MAX) {
            (true, _) => Err(Rejected::TooManyKeys),
            (_, true) => Err(Rejected::CommitTooLarge),
            _ => {
                Ok(Self { commit, loads, key_count, bytes, prepares_all: false, is_pooled: false })
            }
        }
    }

    /// The first position of the key at `position`.
    pub fn first(&self, position: u32) -> usize {
        self.loads[position as usize].first as usize
    }

    /// Whether it has a unit of several keys that both relies on a key and writes one. Other commands do what they
    /// would have done alone, and so needn't mind the expiries of other keys.
    pub fn spans_keys(&self) -> bool {
        if self.key_count <= 1 || planted::is_on(Bug::TrustUnheardCells) {
            return false;
        }
        let Commit { steps, units, .. } = &self.commit;
        let relies = |at: usize| !steps.get(at).is_some_and(is_blind);
        let writes = |at: usize| steps.get(at).is_some_and(|it| !only_reads(it));
        if units.is_empty() {
            return (0..self.loads.len()).any(relies) && (0..steps.len()).any(writes);
        }
        let mut found = vec![(false, false); units.len()];
        self.in_split_units(|at| self.first(at)).map(|at| at as usize).any(|at| {
            let own = &mut found[units[at] as usize];
            *own = (own.0 || relies(at), own.1 || writes(at));
            *own == (true, true)
        })
    }

    /// The first position of each key that some step only reads, in order.
    pub fn read_keys(&self) -> Vec<usize> {
        let reads = (0..).zip(&self.commit.steps).filter(|(_, step)| only_reads(step));
        let mut firsts = Vec::from_iter(reads.map(|(position, _)| self.first(position)));
        firsts.sort_unstable();
        firsts.dedup();
        firsts
    }

    /// The first position of each key.
    pub fn firsts(&self) -> impl Iterator<Item = usize> {
        (0..self.loads.len()).filter(|&position| self.loads[position].weight > 0)
    }

    /// `keys` has each key's cell and first position, sorted. So the highest cell usually decides:
    /// commits on two cells then take their locks in one order, and pipelines can share theirs.
    pub fn cut(&self, keys: &[(CellId, u32)]) -> Vec<Cut> {
        let (mut cuts, mut places) = (Vec::<Cut>::new(), vec![0; self.loads.len()]);
        let (mut bytes, mut weight, mut was_tied) = (0, 0, false);
        for (cell, is_tied, first) in self.set_tied_keys_apart(keys) {
            let load = self.loads[first as usize];
            (bytes, weight) = (bytes + load.bytes, weight + load.weight);
            let is_full = bytes > SHARE_BYTES_MAX || weight > SHARE_KEYS_MAX;
            let is_other_kind = std::mem::replace(&mut was_tied, is_tied) != is_tied;
            if is_full || is_other_kind || cuts.last().is_none_or(|cut| cut.cell != cell) {
                cuts.push(Cut { cell, positions: Vec::new(), bytes: 0 });
                (bytes, weight) = (load.bytes, load.weight);
            }
            places[first as usize] = cuts.len() - 1;
            cuts[places[first as usize]].bytes += load.bytes + WRITE_OVERHEAD_BYTES;
        }
        for (position, load) in (0..).zip(&self.loads) {
            cuts[places[load.first as usize]].positions.push(position);
        }
        let prepares_all =
            self.prepares_all || self.commit.due_before.or(self.commit.instant).is_some();
        if let Some(&Cut { cell, .. }) = cuts.last().filter(|_| prepares_all) {
            cuts.push(Cut { cell, positions: Vec::new(), bytes: 0 });
        }
        cuts
    }

    /// A unit of several cells keeps its shares locked until it is decided. If there is one, a cell that it needs
    /// anyway decides, and keys that are tied to others by any unit are prepared apart from the rest.
    fn set_tied_keys_apart(&self, keys: &[(CellId, u32)]) -> Vec<(CellId, bool, u32)> {
        let mut sorted = Vec::from_iter(keys.iter().map(|&(cell, first)| (cell, false, first)));
        let [(lowest, _), .., (highest, _)] = *keys else { return sorted };
        if lowest == highest || self.commit.units.is_empty() {
            return sorted;
        }
        let mut cells = vec![highest; self.loads.len()];
        keys.iter().for_each(|&(cell, first)| cells[first as usize] = cell);
        if let Some(decider) = self.most_needed_cell(|at| cells[self.first(at)]) {
            let mut are_tied = vec![false; self.loads.len()];
            self.in_split_units(|at| self.first(at)).for_each(|at| are_tied[self.first(at)] = true);
            sorted.iter_mut().for_each(|it| it.1 = it.0 != decider && are_tied[it.2 as usize]);
            sorted.sort_unstable_by_key(|&it| (it.0 == decider, it));
        }
        sorted
    }

    /// The cell that the most units of several cells have a key in, and of those the highest.
    fn most_needed_cell(&self, cell: impl Fn(u32) -> CellId) -> Option<CellId> {
        let need = |at: u32| (cell(at), self.commit.units[at as usize]);
        let mut needs = Vec::from_iter(self.in_split_units(&cell).map(need));
        needs.sort_unstable();
        needs.dedup();
        needs.chunk_by(|left, right| left.0 == right.0).max_by_key(|it| it.len()).map(|it| it[0].0)
    }

    /// For each of an attempt's shares, whether it holds a part of some unit that another has the rest of.
    pub fn ties<'a>(&self, cuts: impl ExactSizeIterator<Item = &'a Cut>) -> Vec<bool> {
        let is_one_unit = self.commit.units.is_empty() && !self.commit.steps.is_empty();
        let (mut are_tied, mut shares) = (vec![is_one_unit; cuts.len()], vec![0; self.loads.len()]);
        for (number, cut) in cuts.enumerate() {
            cut.positions.iter().for_each(|&at| shares[at as usize] = number);
        }
        let share = |at: u32| shares[at as usize];
        self.in_split_units(share).for_each(|at| are_tied[share(at)] = true);
        are_tied
    }

    /// The positions of the units that aren't all in one `place`.
    fn in_split_units<P: Copy + Eq>(&self, place: impl Fn(u32) -> P) -> impl Iterator<Item = u32> {
        let units = || (0..).zip(self.commit.units.iter().map(|&it| it as usize));
        let mut places = vec![(None, false); self.commit.units.len()];
        for (at, unit) in units() {
            let (first, is_split) = &mut places[unit];
            *is_split |= *first.get_or_insert(place(at)) != place(at);
        }
        units().filter(move |&(_, unit)| places[unit].1).map(|(at, _)| at)
    }

    /// A cell can run only about `keys` of this share's keys in one entry.
    pub fn make_lighter(&mut self, cut: &Cut, keys: u32) {
        let firsts = cut.positions.iter().filter(|&&it| self.first(it) == it as usize);
        let weight = SHARE_KEYS_MAX.div_ceil((keys as usize).min(firsts.count() / 2).max(1));
        for &position in &cut.positions {
            let load = &mut self.loads[position as usize];
            load.weight = if load.weight > 0 { load.weight.max(weight) } else { 0 };
        }
    }

    pub fn share(&self, cut: &Cut, per_key: &[KeySearch], reply_bytes_max: usize) -> Share {
        let Commit { steps, expected, watched, rank, .. } = &self.commit;
        let mut commit = Commit { reply_bytes_max, rank: *rank, ..Commit::default() };
        let mut proofs = Vec::new();
        commit.steps.reserve(cut.positions.len());
        for (place, &position) in (0..).zip(&cut.positions) {
            match (position as usize).checked_sub(steps.len()) {
                None => commit.steps.push(steps[position as usize].clone()),
                Some(rest) if rest < expected.len() => commit.expected.push(expected[rest].clone()),
                Some(rest) => commit.watched.push(watched[rest - expected.len()].clone()),
            }
            proofs.extend(per_key[position as usize].proof.map(|proof| (place, proof)));
        }
        Share { commit, proofs, times: None }
    }

    /// Whether it has as many replies and versions as the share must yield.
    pub fn matches(&self, cut: &Cut, yielded: &Committed) -> bool {
        let before = |end: usize| cut.positions.partition_point(|&it| (it as usize) < end);
        let watches = cut.positions.len() - before(self.commit.len() - self.commit.watched.len());
        (yielded.replies.len(), yielded.versions.len())
            == (before(self.commit.steps.len()), watches)
    }

    /// What each share has yielded, in the commit's order.
    pub fn join(&self, mut shares: Vec<(Cut, Committed)>) -> Committed {
        if shares.len() == 1 {
            return shares.remove(0).1;
        }
        let (mut replies, mut versions) =
            (vec![Default::default(); self.commit.steps.len()], Vec::new());
        for (Cut { positions, .. }, yielded) in shares {
            positions.iter().zip(yielded.replies).for_each(|(&at, it)| replies[at as usize] = it);
            versions.extend(positions.into_iter().rev().zip(yielded.versions.into_iter().rev()));
        }
        versions.sort_unstable_by_key(|&(position, _)| position);
        Committed { replies, versions: versions.into_iter().map(|(_, version)| version).collect() }
    }
}
