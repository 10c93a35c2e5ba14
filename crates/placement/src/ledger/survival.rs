//! Follows a sample of items, to count how often sets go on being read and how often they end.
//!
//! An item is watched while its queries share an anchor: at the source until it moves, and at the
//! target afterwards. Each further read with that anchor is one survival, and a long silence is one
//! end. If the set is read again after all, the end is taken back. The market turns these counts
//! into a forecast.
//!
//! Invariant: a watch is dropped early only just after a read, when the item is known to be in use.
//! Dropping silent ones would lose ends, and make sets seem to last. (In survival analysis this is
//! called non-informative censoring.)

use std::collections::BTreeMap;

use huddle_wire::policy::SurvivalCount;
use huddle_wire::{CellId, KeyHash};

use super::read_rate::ReadRate;
use super::visit::Visit;
use crate::forecast::{self, QueryKind, READ_STEPS};

/// Guessed. More would take longer to look over, and the items of one set end together anyway.
const WATCHES: (usize, usize) = (16, 512);
/// About this many items of each set are watched, however large it is. Guessed.
pub(super) const ITEMS_PER_SET: f32 = 4.0;
/// A set has ended after a silence of this many gaps, and of this many more divided by the gaps
/// seen, since a mean of few gaps may be far too short. Derived: few sets then come back.
const SILENCE_GAPS: (f32, f32) = (10.0, 30.0);
/// The least silence that counts as an end, and one that always does. Guessed.
const SILENCE_MILLIS: (f32, f32) = (1_000.0, 1_200_000.0);
/// A set has also ended once the item is read in other company this many times in a row, divided by
/// the part of its reads that were expected to be with the set. It catches anchors that agreed by
/// chance. Guessed.
const OTHER_READS_MAX: f32 = 6.0;
/// The odds that a watch gives its place up to a newcomer, over the reads that multiply its count
/// by `e`. Guessed: without it, sets that never end would fill the sample.
const GIVE_WAY_ODDS: f32 = 0.4;
const REPORT_INTERVAL_MILLIS: u32 = 900;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Watching,
    /// Watching, and another item has wanted its place since its last read.
    Contested,
    /// It is dropped at the next report.
    Censored,
    /// The item is now read with other sets. That is an end, which the next report counts.
    Replaced,
    /// An end has been reported, in this bin. Any newcomer may take its place.
    Ended(u16),
}

#[derive(Clone, Copy, Debug)]
struct Watch {
    anchor: CellId,
    kind: QueryKind,
    status: Status,
    reads: u16,
    reported_reads: u16,
    /// Reads in other company since the last with the set, and how many of those are an end.
    other_reads: u8,
    other_reads_max: u8,
    rate: ReadRate,
}

#[derive(Debug)]
pub(super) struct SurvivalSample {
    /// Kept apart from the watches, since every read looks here.
    hashes: Vec<KeyHash>,
    watches: Vec<Option<Watch>>,
    reported_millis: u32,
}

impl SurvivalSample {
    /// A sample of about `bytes`.
    pub fn new(bytes: usize) -> Self {
        let count = (bytes / size_of::<(KeyHash, Watch)>()).clamp(WATCHES.0, WATCHES.1);
        Self { hashes: vec![KeyHash(0); count], watches: vec![None; count], reported_millis: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.watches.len() * size_of::<(KeyHash, Watch)>()
    }

    #[inline]
    fn place(&self, hash: KeyHash) -> usize {
        ((hash.0 >> 24 & 0xffff) as usize * self.hashes.len()) >> 16
    }

    #[inline]
    fn find(&mut self, hash: KeyHash) -> Option<&mut Watch> {
        let place = self.place(hash);
        if self.hashes[place] == hash { self.watches[place].as_mut() } else { None }
    }

    /// The kind under which the item is being watched toward `anchor`, if it is.
    pub fn watched_kind(&self, hash: KeyHash, anchor: CellId) -> Option<QueryKind> {
        let place = self.place(hash);
        let watch = self.watches[place].filter(|_| self.hashes[place] == hash)?;
        (watch.anchor == anchor).then_some(watch.kind)
    }

    /// Starts to watch an item that has had `reads` toward `anchor`, if its place is free.
    /// `share_of_reads` is the part of its reads that are with this set.
    pub fn watch(
        &mut self,
        hash: KeyHash,
        anchor: CellId,
        kind: QueryKind,
        reads: u16,
        rate: ReadRate,
        share_of_reads: f32,
    ) {
        let place = self.place(hash);
        match &mut self.watches[place] {
            Some(watch) if self.hashes[place] == hash && watch.anchor == anchor => {}
            None | Some(Watch { status: Status::Ended(_), .. }) => {
                let reads = reads.min(forecast::start_of(READ_STEPS - 1));
                let status = Status::Watching;
                let other_reads_max = (OTHER_READS_MAX / share_of_reads.min(1.0)) as u8;
                self.hashes[place] = hash;
                self.watches[place] = Some(Watch {
                    anchor,
                    kind,
                    status,
                    reads,
                    reported_reads: reads,
                    other_reads: 0,
                    other_reads_max,
                    rate,
                });
            }
            Some(Watch { status: status @ Status::Watching, .. }) => *status = Status::Contested,
            Some(_) => {}
        }
    }

    #[inline]
    pub fn read(&mut self, hash: KeyHash, visit: &Visit<'_>) {
        let Some(watch) = self.find(hash) else { return };
        if matches!(watch.status, Status::Censored | Status::Replaced) {
            return;
        }
        if !visit.is_gathering_at(watch.anchor) {
            watch.other_reads = watch.other_reads.saturating_add(1);
            if watch.other_reads > watch.other_reads_max
                && !matches!(watch.status, Status::Ended(_))
            {
                watch.status = Status::Replaced;
            }
            return;
        }
        watch.rate.read(visit.millis);
        watch.reads = watch.reads.saturating_add(1);
        watch.other_reads = 0;
        let gives_way = visit.random * f32::from(watch.reads) < GIVE_WAY_ODDS;
        watch.status = match watch.status {
            ended @ Status::Ended(_) => ended,
            _ if watch.reads >= forecast::start_of(READ_STEPS) => Status::Censored,
            Status::Contested if gives_way => Status::Censored,
            _ => Status::Watching,
        };
    }

    /// The item has left this cell.
    pub fn departed(&mut self, hash: KeyHash) {
        if let Some(watch) = self.find(hash).filter(|watch| watch.status != Status::Replaced) {
            watch.status = Status::Censored;
        }
    }

    /// What has been seen since the last report.
    pub fn report(&mut self, millis: u32) -> Vec<SurvivalCount> {
        if millis.wrapping_sub(self.reported_millis) < REPORT_INTERVAL_MILLIS {
            return Vec::new();
        }
        self.reported_millis = millis;
        let mut counts = BTreeMap::new();
        for place in &mut self.watches {
            let Some(watch) = place else { continue };
            watch.report(millis, |bin, reads, ends| {
                let count = counts.entry(bin).or_insert(SurvivalCount { bin, reads: 0, ends: 0 });
                (count.reads, count.ends) = (count.reads + reads, count.ends + ends);
            });
            place.take_if(|watch| {
                watch.status == Status::Censored || watch.other_reads > watch.other_reads_max
            });
        }
        counts.into_values().collect()
    }
}

impl Watch {
    /// Calls `count` with a bin, and the reads and ends to add to it.
    #[inline]
    fn report(&mut self, millis: u32, mut count: impl FnMut(u16, u32, i16)) {
        if let Status::Ended(bin) = self.status {
            if self.reads == self.reported_reads {
                return;
            }
            count(bin, 0, -1);
            self.status = Status::Watching;
        }
        while self.reported_reads < self.reads {
            let step = forecast::step_of(self.reported_reads);
            let step_end = forecast::start_of(step + 1).max(self.reported_reads + 1);
            let until = self.reads.min(step_end);
            count(self.bin(step), (until - self.reported_reads).into(), 0);
            self.reported_reads = until;
        }
        if self.status == Status::Replaced
            || (self.status != Status::Censored && self.has_ended(millis))
        {
            let bin = self.bin(forecast::step_of(self.reads));
            count(bin, 0, 1);
            self.status = Status::Ended(bin);
        }
    }

    fn bin(&self, step: usize) -> u16 {
        forecast::bin(self.kind, forecast::gap_class_of(self.rate.gap_millis()), step) as u16
    }

    fn has_ended(&self, millis: u32) -> bool {
        let gaps = SILENCE_GAPS.0 + SILENCE_GAPS.1 / self.rate.gaps().max(1.0);
        let silence = (gaps * self.rate.gap_millis()).clamp(SILENCE_MILLIS.0, SILENCE_MILLIS.1);
        self.rate.idle_millis(millis) as f32 > silence
    }
}
