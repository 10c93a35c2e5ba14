//! Keeps a cell that was written off from serving, whether it was stopped, paused or cut off.
//!
//! Its own disks can't tell it of the write-off. So a server answers routers only under a *pass*,
//! which lasts for [`PASS_SPAN`] from when it asked. Another cell *vouches* for this one through its
//! leader, which alone knows that its cell's log has no write-off of it.
//!
//! - To keep its pass, a server needs enough cells to vouch to make half of all with its own
//!   ([`vouchers_needed`]). With two cells that is none.
//! - To get a pass when it has none, one of those cells must itself be serving. If none is, *every*
//!   other cell must vouch, since any one of them may have written off all the rest.
//! - Either way a server of its own cell must answer too, and so bring its map up to date. Alone, it
//!   may have missed the cell that wrote its own off, or keep a pass for peers that were stopped.
//! - A server of its own cell may share what is left of its pass. One that runs an earlier program
//!   never stops by itself, and shares a whole pass.
//!
//! A recovery makes no key absent until every surviving cell has logged the write-off, and a pass
//! has then had time to run out. `journal/recovery.md` shows why no rule can stop half of the cells
//! while they run. The replica needs no pass, so the cells that don't answer can be written off.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe, shrunk};
use huddle_wire::peer::Voucher;
use huddle_wire::recovery::{PASS_SPAN, vouchers_needed};
use huddle_wire::{CellEntry, CellId, Map, ServerId};

use crate::collector_calls::{self, CollectorCalls};
use crate::wide_calls::{self, Reach, WideCalls};

/// A pass is renewed once it is this old. Guessed: the rest of it outlasts several elections.
const RENEWAL_AGE: Duration = Duration::from_secs(2);
/// How many other cells it asks at a time, so that a large cluster doesn't connect every server to
/// every other. Guessed: enough for up to eight cells.
const WINDOW_CELLS: usize = 3;
/// After this many rounds without a pass, it turns to the next cells. Guessed.
const ROUNDS_PER_WINDOW: usize = 5;
/// Where a window is too few (`wide_calls`), a first try asks one more cell for every so many that
/// it needs. Guessed.
const CELLS_PER_SPARE: usize = 8;

/// A server of another cell has said that it knows of no write-off of this one.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub asked_at: Time,
    /// Whether that server had a pass itself.
    pub is_serving: bool,
    /// Programs before 0.5 answer from their maps, whether they lead or not, and so do their
    /// followers. It takes two of them.
    pub is_leaders: bool,
}

/// Whom a server is to ask.
#[derive(Default)]
pub(crate) struct Asked {
    pub servers: Vec<ServerId>,
    /// These ask all cells for it.
    pub collectors: Vec<ServerId>,
}

#[derive(Default)]
pub(crate) struct RollCall {
    /// The cell that the rest is about.
    cell: Option<CellId>,
    pass_until: Time,
    /// The latest answer of each server of the map, while it can count.
    answers: BTreeMap<ServerId, Answer>,
    /// The last question that each server of the map has ever answered as a leader.
    led_at: BTreeMap<ServerId, Time>,
    /// When it asked the last question that a server of its own cell has answered.
    peer_asked_at: Option<Time>,
    /// How many times it has asked since it last had a fresh pass.
    rounds: usize,
    /// How many times it has turned to other cells.
    windows: usize,
    wide_calls: WideCalls,
    collector_calls: CollectorCalls,
    /// Whether a collector has answered since it last counted.
    has_tally: bool,
    next_round: Time,
}

impl RollCall {
    /// Says which cell the server has a seat in. A pass is good for one cell only.
    pub fn set_cell(&mut self, cell: CellId) {
        if self.cell.replace(cell).is_some_and(|former| former != cell) {
            *self = Self { cell: Some(cell), ..Self::default() };
        }
    }

    /// Whether it has one.
    pub fn has_pass(&self, now: Time) -> bool {
        now < self.pass_until
    }

    /// What is left of its pass, on any other server's clock.
    pub fn pass_left(&self, now: Time) -> Duration {
        shrunk(self.pass_until - now)
    }

    pub fn extend_pass(&mut self, until: Time) {
        self.pass_until = self.pass_until.max(until);
    }

    pub fn handle_answer(&mut self, from: ServerId, answer: Answer) {
        if self.answers.get(&from).is_none_or(|last| last.asked_at <= answer.asked_at) {
            self.answers.insert(from, answer);
        }
        if answer.is_leaders {
            self.led_at.insert(from, answer.asked_at);
        }
    }

    /// Takes the leaders that a collector has heard.
    pub fn handle_tally(&mut self, from: ServerId, asked_at: Time, vouchers: &[Voucher]) {
        for &Voucher { leader, has_pass: is_serving, .. } in vouchers {
            self.handle_answer(leader, Answer { asked_at, is_serving, is_leaders: true });
        }
        self.collector_calls.note_answer(from, vouchers.len());
        self.has_tally = true;
    }

    pub fn handle_peers_answer(&mut self, asked_at: Time) {
        self.peer_asked_at = self.peer_asked_at.max(Some(asked_at));
    }

    /// Extends the pass as far as the answers allow, and returns those that are to be asked now.
    pub fn advance(&mut self, now: Time, map: &Map, leads: bool) -> Asked {
        let is_due = now >= self.next_round;
        let has_answers = !self.answers.is_empty() || self.peer_asked_at.is_some();
        // Counting hundreds of cells at every advance would slow a cold start down.
        let is_eager = has_answers && now >= self.pass_until && !collector_calls::is_used(map);
        let has_news = std::mem::take(&mut self.has_tally) || is_eager;
        let Some(cell) = self.cell.filter(|_| is_due || has_news) else { return Asked::default() };
        let others = Vec::from_iter(map.live_cells().filter(|&(id, _)| id != cell));
        self.count_answers(now, &others);
        if self.pass_until - now > PASS_SPAN - RENEWAL_AGE {
            self.answers.clear();
            let renew_at = now + (self.pass_until - now - (PASS_SPAN - RENEWAL_AGE));
            (self.rounds, self.next_round, self.wide_calls) = (0, renew_at, WideCalls::default());
            self.collector_calls.restart(map, vouchers_needed(others.len() + 1));
            return Asked::default();
        }
        if !is_due {
            return Asked::default();
        }
        let interval = wide_calls::interval(others.len());
        (self.rounds, self.next_round) = (self.rounds + 1, now + interval);
        if self.rounds.is_multiple_of(ROUNDS_PER_WINDOW) {
            self.windows += 1;
        }
        let own = others.partition_point(|&(id, _)| id < cell);
        let mut collectors = Vec::new();
        let mut servers = if collector_calls::is_used(map) {
            let left = self.pass_until - now;
            collectors = self.collector_calls.take_due(now, map, leads, left);
            let reach = self.collector_calls.take_direct(now, (own, others.len()), leads, left);
            reach.map_or_else(Vec::new, |reach| self.servers_within(now, reach, own, &others))
        } else if vouchers_needed(others.len() + 1) > WINDOW_CELLS {
            // After a cold start only the first cell asks all others. They ask it, and hear that it serves.
            let has_hope =
                self.has_pass(now) || own == 0 || self.answers.values().any(|it| it.is_serving);
            match self.wide_calls.take_due(now, others.len(), leads, has_hope) {
                None => Vec::new(),
                Some(Reach::Probe) => self.servers_in_window(now, own, &others),
                Some(reach) => self.servers_within(now, reach, own, &others),
            }
        } else {
            self.servers_in_window(now, own, &others)
        };
        servers.extend(map.cell(cell).into_iter().flat_map(|it| it.seats.servers));
        Asked { servers, collectors }
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_round
    }

    fn count_answers(&mut self, now: Time, others: &[(CellId, &CellEntry)]) {
        self.answers.retain(|_, answer| now < answer.asked_at + PASS_SPAN);
        self.peer_asked_at.take_if(|&mut asked_at| now >= asked_at + PASS_SPAN);
        let all = Vec::from_iter(others.iter().map(|(_, cell)| self.word_of(cell)));
        // One that is being added may be active by now, or a rebuilt coordinator may not know it.
        let known = others.iter().zip(&all).filter(|((_, cell), _)| !cell.is_being_added());
        let known = Vec::from_iter(known.map(|(_, &word)| word));
        let by_enough =
            |words: &[Option<Answer>]| vouched_since(now, words, vouchers_needed(words.len() + 1));
        let renewed = by_enough(&all).min(by_enough(&known)).min(self.peer_asked_at);
        let by_all = vouched_since(now, &all, all.len()).min(self.peer_asked_at);
        let serving = all.iter().flatten().filter(|it| it.is_serving).map(|it| it.asked_at).max();
        let since = match self.has_pass(now) {
            true => renewed,
            false => renewed.min(serving).max(by_all),
        };
        if since.is_some() && !self.has_pass(now) {
            probe::hit("node: passed its roll call without a serving peer");
        }
        if let Some(since) = since {
            self.extend_pass(since + PASS_SPAN);
        }
    }

    /// The server of a cell that has last answered as its leader, and when it was asked.
    fn last_leader(&self, cell: &CellEntry) -> Option<(Time, ServerId)> {
        cell.seats.servers.into_iter().filter_map(|it| Some((*self.led_at.get(&it)?, it))).max()
    }

    /// What a cell has said, if it vouches.
    fn word_of(&self, cell: &CellEntry) -> Option<Answer> {
        let answers = || cell.seats.servers.iter().filter_map(|it| self.answers.get(it)).copied();
        let leaders = answers().filter(|it| it.is_leaders).max_by_key(|it| it.asked_at);
        leaders.or(answers().min_by_key(|it| it.asked_at).filter(|_| answers().count() >= 2))
    }

    /// `own` is where this cell would be among the others. Without a pass, the first cell asks all
    /// others, and they ask it.
    fn servers_in_window(
        &self,
        now: Time,
        own: usize,
        others: &[(CellId, &CellEntry)],
    ) -> Vec<ServerId> {
        let (count, first) = (others.len(), own + self.windows * WINDOW_CELLS);
        let is_asked = |position: usize| {
            let is_in_window = (position + count - first % count) % count < WINDOW_CELLS;
            is_in_window || (!self.has_pass(now) && (own == 0 || position == 0))
        };
        let asked = others.iter().enumerate().filter(|&(position, _)| is_asked(position));
        asked.flat_map(|(_, (_, entry))| entry.seats.servers).collect()
    }

    /// Cells that have answered last come first, and else those after its own, which spreads the work.
    fn servers_within(
        &self,
        now: Time,
        reach: Reach,
        own: usize,
        others: &[(CellId, &CellEntry)],
    ) -> Vec<ServerId> {
        let mut cells = Vec::from_iter(others.iter().map(|&(_, entry)| entry));
        cells.rotate_left(own);
        cells.retain(|it| self.word_of(it).is_none_or(|word| now - word.asked_at >= RENEWAL_AGE));
        if reach == Reach::EnoughLeaders {
            let needed = vouchers_needed(others.len() + 1);
            cells.sort_by_cached_key(|it| Reverse(self.last_leader(it).map(|(at, _)| at)));
            cells.truncate(needed + needed.div_ceil(CELLS_PER_SPARE));
        }
        let servers = cells.into_iter().flat_map(|entry| {
            let leader = self.last_leader(entry).filter(|_| reach != Reach::AllServers);
            entry
                .seats
                .servers
                .into_iter()
                .filter(move |&it| leader.is_none_or(|(_, one)| one == it))
        });
        servers.collect()
    }
}

/// The latest time since which `count` of these cells have vouched.
fn vouched_since(now: Time, words: &[Option<Answer>], count: usize) -> Option<Time> {
    let mut times = Vec::from_iter(words.iter().flatten().map(|answer| answer.asked_at));
    times.push(now);
    times.sort_unstable();
    times.into_iter().nth_back(count)
}
