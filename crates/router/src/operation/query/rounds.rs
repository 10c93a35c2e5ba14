//! Whether a query's answers all held at one instant, and which to ask for again if that isn't known.
//!
//! A query goes in *rounds*, and most need one. A *part* is answers that held together: one reply of a cell, one
//! copy, or one earlier version. This file keeps what is known of each, and `lifetimes` has the rule that judges them.
//!
//! The time of day adds two tests: no item may have expired by the latest time in any reply, and each answer must
//! have every commit from before the expiries that the others show.

use std::time::Duration;

use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_wire::bundles::Together;
use huddle_wire::commit::Times;
use huddle_wire::snapshot::{Dates, Entry, Origin};
use huddle_wire::stamps::{AsOf, Past, ReplyStamps, Stamp};
use huddle_wire::{CellId, RequestId};

use super::lifetimes::{Births, Born, Lasted};
use crate::fresh::progress::{Dating, Heard, copies_close};

/// Counted from zero.
pub(super) type Round = u32;

#[derive(Clone, Copy, Debug)]
struct Part {
    /// Parts with the same number held at one instant. It is the part's own number, unless it has a server's copies.
    instant: u32,
    asked: Round,
    /// That of the answers which it brought, and didn't only say to be unchanged.
    born: Born,
    lasted: Lasted,
    /// Its answers held at this entry. None for copies.
    held_at: Option<Entry>,
    /// The same for a copy, unless the router had heard of that before the first round.
    copied_at: Option<Entry>,
    /// From its cell's time of day to the first expiry of its items.
    times: Times,
    /// As in its reply's dates.
    expiries: Times,
    expired_early: UnixMillis,
    relied: Option<UnixMillis>,
    /// Whether it says more than that earlier answers are unchanged.
    has_news: bool,
    /// What that cell's clock had surely reached. None for copies.
    clock: Option<UnixMillis>,
}

/// One key's latest answer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Known {
    /// None if it has had none.
    part: Option<u32>,
    /// The part that first brought it.
    born_in: u32,
    /// Whether it was last asked for as of a stamp.
    goes_back: bool,
    /// An answer counts only if it was asked in this round, or later.
    wanted_from: Round,
}

#[derive(Debug)]
pub(super) struct Rounds {
    at_first: Heard,
    dating: Dating,
    /// What had been heard at the start of each later round.
    at_later: Vec<Heard>,
    /// The latest expiry that each later round's requests named.
    expired_at_later: Vec<UnixMillis>,
    /// The last request before each round but the first.
    borders: Vec<RequestId>,
    parts: Vec<Part>,
    per_key: Vec<Known>,
    /// Whether an answer has come, since they were last judged, that may not go with the others.
    is_in_doubt: bool,
    /// Whether any answer has been newer than the query.
    has_young_part: bool,
    /// The times that all replies so far have in common.
    times: Option<Times>,
    first_copy_expiry: UnixMillis,
    /// The last round in which a server has lacked a stamp.
    gap_in: Round,
    /// The stamp as of which the latest round asks.
    target: Option<Stamp>,
}

impl Rounds {
    /// `heard` must be from before any request is sent, and any copy is looked at.
    pub fn new(keys: usize, heard: Heard) -> Self {
        let (borders, parts, is_in_doubt, has_young_part) = Default::default();
        let per_key = vec![Known::default(); keys];
        Self {
            has_young_part,
            gap_in: 0,
            target: None,
            times: None,
            first_copy_expiry: UnixMillis::NEVER,
            at_first: heard,
            dating: Dating::default(),
            at_later: Vec::new(),
            expired_at_later: Vec::new(),
            borders,
            parts,
            per_key,
            is_in_doubt,
        }
    }

    pub fn latest(&self) -> Round {
        self.borders.len() as Round
    }

    pub fn round_of(&self, request: RequestId) -> Round {
        self.borders.partition_point(|&last| last < request) as Round
    }

    /// The query's time of day, once a cell has answered.
    pub fn time(&self) -> Option<UnixMillis> {
        self.times.map(|times| times.from)
    }

    /// The latest expiry that any reply has shown.
    pub fn expired(&self) -> UnixMillis {
        self.dating.expiries.from
    }

    fn has_expired(&self, part: &Part) -> bool {
        Some(part.times.until) < self.time()
    }

    fn may_lack_commits(&self, part: &Part) -> bool {
        let of_copies = || copies_close(self.time().unwrap_or_default());
        part.clock.map_or_else(of_copies, |_| part.expiries.until) < self.expired()
    }

    /// Within one cell, the log keeps the order.
    fn lacks_overdue_commit(&self, part: &Part) -> bool {
        let cell = |it: &Part| it.held_at.map(|entry| entry.cell);
        let mut others = self.parts.iter().filter(|it| it.has_news && cell(it) != cell(part));
        // A copy has no time of its own.
        let time = |it: &Part| {
            it.clock.map_or(self.time().filter(|_| it.asked >= part.asked), |_| Some(it.times.from))
        };
        part.relied.is_some() && others.any(|it| part.relied < time(it))
    }

    /// Whether the key's cell must pass an expiry first, which only its leader can see to.
    pub fn needs_leader(&self, position: usize) -> bool {
        self.part_of(position).is_some_and(|part| self.may_lack_commits(part))
    }

    /// Whether the key was asked for again, and its cell hadn't reached the query's time.
    pub fn awaits_clock(&self, position: usize) -> bool {
        let is_behind = |it| self.has_expired(it) || self.may_lack_commits(it);
        self.part_of(position).is_some_and(|part| part.asked > 0 && is_behind(part))
    }

    /// Drops the answers of absent keys whose expiry some other cell's clock won't reach within `patience`, so
    /// that the other keys don't fail for them.
    pub fn drop_far_expiries(
        &mut self,
        patience: Duration,
        is_absent: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let was_behind = |part: &&Part| {
            part.asked > 0 && part.expiries.until < self.expired_at_later[part.asked as usize - 1]
        };
        let slowest = self.parts.iter().filter(was_behind).filter_map(|it| it.clock).min();
        let last = slowest.map(|it| it.plus(patience.as_millis() as i64));
        let Some(last) = last.filter(|&it| it < self.expired()) else { return Vec::new() };
        let shows_later = |&at: &usize| self.part_of(at).is_some_and(|it| last < it.expiries.from);
        let standing = (0..self.per_key.len()).filter(|&at| self.stands(at) && is_absent(at));
        let dropped = Vec::from_iter(standing.filter(shows_later));
        dropped.iter().for_each(|&at| self.per_key[at].part = None);
        let others = self.parts.iter().map(|it| it.expiries.from).filter(|&it| it <= last);
        self.dating.expiries.from = others.max().unwrap_or_default();
        dropped
    }

    /// Drops those of absent keys that may have gone early, if another key that lives may be their twin.
    pub fn drop_early_expiries(&mut self, is_absent: impl Fn(usize) -> bool) -> Vec<usize> {
        let Some(first_expiry) = self.outlived_expiry() else { return Vec::new() };
        let is_early =
            |&at: &usize| self.part_of(at).is_some_and(|it| first_expiry <= it.expired_early);
        let standing = (0..self.per_key.len()).filter(|&at| self.stands(at) && is_absent(at));
        let dropped = Vec::from_iter(standing.filter(is_early));
        dropped.iter().for_each(|&at| self.per_key[at].part = None);
        dropped
    }

    /// The first expiry of its items, if an absent key may have gone early for one that is no earlier.
    fn outlived_expiry(&self) -> Option<UnixMillis> {
        Some(self.times?.until.min(self.first_copy_expiry))
            .filter(|&it| it <= self.dating.expired_early)
    }

    fn may_be_mixed(&self) -> bool {
        self.has_young_part
            || self.outlived_expiry().is_some()
            || self.dating.relied.is_some_and(|it| Some(it) < self.time())
            || self.dating.may_lack_commits(self.time().unwrap_or_default())
            || self.times.is_some_and(|it| it.until.min(self.first_copy_expiry) < it.from)
    }

    /// What had been heard before the first round, if each of these keys is being asked for again.
    pub fn heard_before(&self, positions: &[u32]) -> &[u64] {
        let are_withdrawn = positions.iter().all(|&at| self.is_withdrawn(at as usize));
        if are_withdrawn { self.at_first.indexes() } else { &[] }
    }

    #[inline]
    pub fn has_heard(&self, entry: Entry) -> bool {
        self.at_first.includes(entry)
    }

    pub fn drop_answer(&mut self, position: usize) {
        self.per_key[position].part = None;
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    pub fn into_dating(self) -> Dating {
        // Earlier rounds' answers have been replaced.
        let standing = (self.latest() > 0).then(|| {
            let parts = (0..self.per_key.len()).filter_map(|at| self.part_of(at));
            let until =
                parts.clone().map(|it| it.expiries.until).min().unwrap_or(UnixMillis::NEVER);
            (until, parts.clone().any(|it| it.clock.is_none()))
        });
        let mut dating = self.dating;
        standing.into_iter().for_each(|it| (dating.expiries.until, dating.has_copies) = it);
        (dating.heard, dating.times) = (Some(self.at_first), self.times.unwrap_or_default());
        dating.times.until = dating.times.until.min(self.first_copy_expiry);
        dating
    }

    #[inline]
    pub fn wants(&self, position: usize, asked: Round) -> bool {
        self.per_key[position].wanted_from <= asked
    }

    fn part_of(&self, position: usize) -> Option<&Part> {
        self.per_key[position].part.map(|part| &self.parts[part as usize])
    }

    /// Whether the key has an answer that counts.
    pub fn stands(&self, position: usize) -> bool {
        self.part_of(position).is_some_and(|part| self.wants(position, part.asked))
    }

    /// Whether the key has an answer that is being asked for again.
    pub fn is_withdrawn(&self, position: usize) -> bool {
        self.part_of(position).is_some_and(|part| !self.wants(position, part.asked))
    }

    /// The entry as of which the keys' answers are known, if `cell` gave them all.
    pub fn since(&self, cell: CellId, positions: &[u32]) -> Option<u64> {
        let index = |&position: &u32| {
            self.part_of(position as usize)?.held_at.filter(|it| it.cell == cell).map(|it| it.index)
        };
        positions.iter().map(index).min().flatten()
    }

    #[inline]
    fn born(&mut self, changed: Entry, stamp: Option<Stamp>) -> Born {
        self.dating.note_change(changed);
        if self.at_first.includes(changed) {
            return Born::default();
        }
        let by_entry = 1 + self.at_later.partition_point(|heard| !heard.includes(changed));
        let mut all = [&self.at_first].into_iter().chain(&self.at_later);
        let by_stamp = stamp.and_then(|stamp| all.position(|heard| heard.includes_stamp(stamp)));
        let by_stamp =
            by_stamp.map(|it| if planted::is_on(Bug::JudgeByLaterStamp) { 0 } else { it });
        Born { round: by_stamp.map_or(by_entry, |it| it.min(by_entry)) as Round, stamp }
    }

    /// Begins the part of a cell's reply, whose answers then go to [`Self::take`].
    pub fn begin_reply(
        &mut self,
        asked: Round,
        origin: Origin,
        held_at: Entry,
        Dates { times, behind_millis, expiries, expired_early, relied, .. }: Dates,
        stamps: Option<&ReplyStamps>,
    ) {
        let clock = Some(times.from.plus(behind_millis.saturating_neg()));
        self.dating.relied = self.dating.relied.into_iter().chain(relied).min();
        let has_news = asked == 0 || origin.age.changed > 0;
        self.dating.expiries = self.dating.expiries.and(expiries);
        self.dating.expired_early = self.dating.expired_early.max(expired_early);
        self.times = Some(self.times.map_or(times, |earlier| earlier.and(times)));
        if stamps.is_some_and(|it| it.lacks_stamp) {
            self.gap_in = self.gap_in.max(asked);
        }
        let born = match planted::is_on(Bug::MixOwnersAnswers) {
            true => Born::default(),
            false => self.born(origin.changed(), stamps.and_then(|it| it.born)),
        };
        self.begin_part(Part {
            instant: self.parts.len() as u32,
            asked,
            born,
            lasted: Lasted { round: asked, stamp: stamps.and_then(|it| it.through) },
            held_at: Some(held_at),
            copied_at: None,
            times,
            expiries,
            expired_early,
            relied,
            has_news,
            clock,
        });
    }

    fn begin_part(&mut self, part: Part) {
        self.has_young_part |= part.born.round > 0;
        self.is_in_doubt = self.may_be_mixed();
        self.parts.push(part);
    }

    #[inline]
    pub fn take(&mut self, position: usize) {
        let (known, last) = (&mut self.per_key[position], self.parts.len() as u32 - 1);
        (known.part, known.born_in) = (Some(last), last);
    }

    /// The reply says that the key's earlier answer still holds.
    pub fn take_unchanged(&mut self, position: usize) {
        self.per_key[position].part = Some(self.parts.len() as u32 - 1);
    }

    /// What [`Self::take_past`] needs, from before the key's new answer is taken.
    #[inline]
    pub fn known(&self, position: usize) -> Known {
        self.per_key[position]
    }

    /// The answer that has been taken in place of the `former` is an earlier version. It gets a part of its own,
    /// which must pass the latest version's tests of the time too.
    pub fn take_past(&mut self, position: usize, former: Known, (cell, past): (CellId, Past)) {
        let (mut part, entry) =
            (*self.part_of(position).expect("it was taken"), Entry { cell, index: past.index });
        let before = former.part.map(|it| self.parts[it as usize]);
        if !planted::is_on(Bug::TakePastForLatest) {
            let round = before.map_or(0, |it| it.lasted.round);
            part.lasted = Lasted { round, stamp: Some(past.through) };
        }
        (part.held_at, part.copied_at) = (part.held_at.map(|_| entry), Some(entry));
        (part.times.until, part.has_news) = (part.times.until.min(past.until), true);
        let mut born_in = self.parts.len() as u32;
        part.instant = born_in;
        match before.filter(|_| past.born.is_none()) {
            Some(same) => {
                (part.times.until, born_in) =
                    (part.times.until.min(same.times.until), former.born_in)
            }
            None => part.born = self.born(entry, past.born),
        }
        self.first_copy_expiry = self.first_copy_expiry.min(past.until);
        self.per_key[position] = Known { part: Some(self.parts.len() as u32), born_in, ..former };
        self.begin_part(part);
    }

    /// Cells with this time of day have spoken for a copy.
    #[inline]
    pub fn note_vouching(&mut self, time: UnixMillis) {
        self.dating.copies_vouched_at = self.dating.copies_vouched_at.max(time);
    }

    /// The instant of the copies in the reply whose part begins next, if they share one.
    pub fn instant_of_copies(&self, together: Together) -> Option<u32> {
        match together {
            Together::OwnItems => None,
            Together::EachKind => Some(!(self.parts.len() as u32)),
            Together::All => Some(self.parts.len() as u32),
        }
    }

    /// Copies that are no newer than the query all held at the start of their round, and share a part. Those with the same
    /// `instant` need not be compared.
    #[inline]
    pub fn take_copy(
        &mut self,
        position: usize,
        asked: Round,
        (origin, stamp): (Origin, Option<Stamp>),
        (expires_at, instant): (UnixMillis, Option<u32>),
    ) {
        let born = self.born(origin.changed(), stamp);
        let copied_at = Some(origin.changed()).filter(|&it| !self.at_first.includes(it));
        let next = self.parts.len() as u32;
        let is_alike = |it: &Part| {
            (it.asked, it.held_at, it.copied_at) == (asked, None, None)
                && it.instant == instant.unwrap_or(next - 1)
        };
        if copied_at.is_some() || !self.parts.last().is_some_and(is_alike) {
            self.begin_part(Part {
                instant: instant.unwrap_or(next),
                asked,
                born,
                lasted: Lasted { round: asked, stamp: copied_at.and(stamp) },
                held_at: None,
                copied_at,
                times: Times::default(),
                expiries: Times::default(),
                expired_early: UnixMillis(0),
                relied: None,
                has_news: true,
                clock: None,
            });
        }
        let part = self.parts.last_mut().expect("it has begun");
        part.times.until = part.times.until.min(expires_at);
        self.dating.has_copies = true;
        self.first_copy_expiry = self.first_copy_expiry.min(expires_at);
        self.is_in_doubt = self.may_be_mixed();
        self.take(position);
    }

    /// The keys whose answers may have ended before another one began. The rest held together.
    pub fn judge(&mut self) -> Vec<usize> {
        if std::mem::take(&mut self.is_in_doubt) { self.outrun() } else { Vec::new() }
    }

    /// The same, without ending the doubt.
    pub fn outrun(&self) -> Vec<usize> {
        let births = self.births();
        let mut is_outrun = self.for_each_part(|number, part| {
            !births.are_met_by(number, part.lasted) || self.fails_by_time(part)
        });
        (0..self.per_key.len()).filter(|&at| self.stands(at) && is_outrun(at)).collect()
    }

    fn fails_by_time(&self, part: &Part) -> bool {
        self.has_expired(part) || self.may_lack_commits(part) || self.lacks_overdue_commit(part)
    }

    fn births(&self) -> Births {
        let standing = (0..self.per_key.len()).filter(|&at| self.stands(at));
        let born = |it: Known| {
            Some((self.parts[it.part? as usize].instant, self.parts[it.born_in as usize].born))
        };
        Births::new(standing.filter_map(|at| born(self.per_key[at])))
    }

    /// Makes a test of parts into one of keys that have answers. It tests each part once.
    fn for_each_part(&self, test: impl Fn(u32, &Part) -> bool) -> impl FnMut(usize) -> bool {
        let mut results = vec![None; self.parts.len()];
        move |position| {
            self.per_key[position].part.is_some_and(|number| {
                let at = number as usize;
                *results[at].get_or_insert_with(|| test(self.parts[at].instant, &self.parts[at]))
            })
        }
    }

    /// For each key, whether its answer would go with all others, if it had lasted until their highest stamp.
    fn would_go_at_target(&self, positions: &[usize]) -> Vec<bool> {
        let births = self.births();
        let stamp = births.highest_stamp();
        let would_go = self
            .for_each_part(|number, it| births.are_met_by(number, Lasted { stamp, ..it.lasted }));
        positions.iter().copied().map(would_go).collect()
    }

    /// Whether a server has lacked a stamp in the last two rounds, or any of the keys must go with an answer that has no stamp, or
    /// one of another counter.
    pub fn lacks_stamps(&self, positions: &[usize]) -> bool {
        self.gap_in + 1 >= self.latest() || self.would_go_at_target(positions).contains(&false)
    }

    /// Chooses which of the next round's keys are asked for as of a stamp, if any `may_go_back`.
    pub fn choose_target(&mut self, positions: &[usize], may_go_back: bool) {
        self.target = self.births().highest_stamp().filter(|_| may_go_back);
        let goes_back = {
            let mut is_timely = self.for_each_part(|_, part| !self.fails_by_time(part));
            let each = positions.iter().zip(self.would_go_at_target(positions));
            Vec::from_iter(
                each.map(|(&at, would_go)| (at, may_go_back && would_go && is_timely(at))),
            )
        };
        goes_back.into_iter().for_each(|(at, it)| self.per_key[at].goes_back = it);
    }

    /// What to add to a request for these keys, each of which is looked for in its `cell_of`.
    pub fn as_of(&self, positions: &[u32], cell_of: impl Fn(usize) -> CellId) -> Option<Box<AsOf>> {
        let target = self.target?;
        let known = |at: usize| {
            let part = self.part_of(at).filter(|_| self.per_key[at].goes_back)?;
            // An old copy was the latest version throughout the query's start.
            let (cell, heard) = (cell_of(at), self.at_first.indexes());
            let at_first = || Some(Entry { cell, index: *heard.get(usize::from(cell.0))? });
            part.held_at.or(part.copied_at).or_else(at_first)
        };
        let known = Vec::from_iter(positions.iter().map(|&at| known(at as usize)));
        known.iter().any(Option::is_some).then(|| Box::new(AsOf { target, known }))
    }

    /// If the key awaits its cell's clock, how long that will take to reach the query's time.
    pub fn clock_wait(&self, position: usize) -> Duration {
        let clock = self.part_of(position).filter(|_| self.awaits_clock(position));
        let times = clock.and_then(|it| it.clock).zip(self.time());
        times.map_or(Duration::ZERO, |(clock, time)| time.since(clock))
    }

    /// Begins the next round, for these keys. Its requests come after `last_request`.
    pub fn begin_next(&mut self, positions: &[usize], heard: Heard, last_request: RequestId) {
        self.borders.push(last_request);
        if planted::is_on(Bug::JudgeByLaterNews) {
            self.at_first = heard.clone();
        }
        self.at_later.push(heard);
        self.expired_at_later.push(self.expired());
        let round = self.latest();
        positions.iter().for_each(|&position| self.per_key[position].wanted_from = round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fresh::progress::Progress;

    /// Key `n` is in cell `n`, whose log is known to have reached ten.
    fn rounds(keys: u16) -> (Rounds, Progress) {
        let progress = Progress::default();
        (0..keys).for_each(|cell| progress.note(Entry { cell: CellId(cell), index: 10 }));
        (Rounds::new(keys.into(), progress.heard()), progress)
    }

    fn origin(cell: u16, changed: u64) -> Origin {
        Origin { cell: CellId(cell), age: huddle_wire::snapshot::Age { changed } }
    }

    /// With none, the key is unchanged.
    fn reply((rounds, progress): &mut (Rounds, Progress), key: u16, changed: Option<u64>) {
        let entry = |index| Entry { cell: CellId(key), index };
        let applied = entry(changed.unwrap_or(0).max(20));
        progress.note(applied);
        rounds.begin_reply(
            rounds.latest(),
            origin(key, changed.unwrap_or(0)),
            applied,
            Default::default(),
            None,
        );
        match changed {
            Some(_) => rounds.take(key.into()),
            None => rounds.take_unchanged(key.into()),
        }
    }

    fn next((rounds, progress): &mut (Rounds, Progress)) -> Vec<usize> {
        let outrun = rounds.judge();
        rounds.begin_next(&outrun, progress.heard(), RequestId(rounds.latest().into()));
        outrun
    }

    #[test]
    fn old_answers_and_a_lone_new_one_need_no_second_round() {
        let mut query = rounds(3);
        (0..3).for_each(|key| reply(&mut query, key, Some(10)));
        assert!(!query.0.has_young_part && next(&mut query).is_empty());
        let mut query = rounds(1);
        reply(&mut query, 0, Some(11));
        assert!(query.0.has_young_part && next(&mut query).is_empty());
    }

    #[test]
    fn a_new_answer_stands_while_the_others_are_asked_again() {
        let mut query = rounds(3);
        [3, 11, 10].into_iter().zip(0..).for_each(|(at, key)| reply(&mut query, key, Some(at)));
        assert_eq!(next(&mut query), [0, 2]);
        assert_eq!(query.0.since(CellId(0), &[0]), Some(20));
        assert_eq!(query.0.since(CellId(0), &[0, 2]), None);
        [0, 2].into_iter().for_each(|key| reply(&mut query, key, None));
        assert_eq!(next(&mut query), []);
    }

    #[test]
    fn it_falls_too_if_another_has_changed_meanwhile() {
        let mut query = rounds(2);
        [3, 11].into_iter().zip(0..).for_each(|(at, key)| reply(&mut query, key, Some(at)));
        assert_eq!(next(&mut query), [0]);
        reply(&mut query, 0, Some(21));
        assert_eq!(next(&mut query), [1]);
        reply(&mut query, 1, None);
        assert_eq!(next(&mut query), []);
    }

    #[test]
    fn two_new_copies_of_one_cell_did_not_hold_together() {
        let mut query = rounds(2);
        (0..2).for_each(|key| {
            query.0.take_copy(key, 0, (origin(0, 11), None), (UnixMillis::NEVER, None))
        });
        assert_eq!(next(&mut query), [0, 1]);
    }
}
