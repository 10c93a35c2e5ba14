//! What a router has heard of servers' [cutoffs](huddle_wire::cutoff), and the ranks that it gives its work.
//!
//! What one server reports limits only the requests to that server. A router's *belief* follows a falling cutoff at once,
//! but a rising one only at its highest speed. Without news it soon rises too, until some request tries the server.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_wire::ServerId;
use huddle_wire::cutoff::{Cutoffs, Rank};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

/// Among many routers, a cutoff is believed for at least this long. Derived: each hears from a server a few times a second.
const BELIEVED_FOR: Duration = Duration::from_millis(500);
/// Fewer than this many believe it for less, in proportion. Their trials cost little, and without them a server idles.
const ROUTERS_MAX: u32 = 100;
/// Work that a server has answered counts as this much older, so that what has begun is finished. Guessed.
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct HeardCutoffs {
    /// For reads and for commits, unless both are open.
    by_server: FxHashMap<ServerId, [Belief; 2]>,
    all_open_at: Time,
    random: SmallRng,
    /// That of the latest operation.
    pub latest_arrival: Time,
}

impl HeardCutoffs {
    pub fn new(seed: u64) -> Self {
        let (by_server, all_open_at, latest_arrival) = Default::default();
        Self { by_server, all_open_at, latest_arrival, random: SmallRng::seed_from_u64(!seed) }
    }

    /// For an operation that has just come.
    pub fn draw_ranking(&mut self, now: Time) -> Ranking {
        self.latest_arrival = now;
        Ranking { chance: self.random.random(), arrived_at: now, ..Ranking::default() }
    }

    /// A reply without any shows that its server has room for everything.
    pub fn hear(&mut self, now: Time, server: ServerId, cutoffs: Option<Cutoffs>, routers: u32) {
        if cutoffs.is_none() && self.are_all_open(now) {
            return;
        }
        let heard = cutoffs.unwrap_or(Cutoffs::OPEN);
        let known =
            self.by_server.get(&server).map(|it| it.each_ref().map(|it| it.at(now).max(it.tried)));
        let believed = known.map_or(Cutoffs::OPEN, |[reads, commits]| Cutoffs { reads, commits });
        if heard == Cutoffs::OPEN && believed == Cutoffs::OPEN {
            self.by_server.remove(&server);
            return;
        }
        let beliefs = [(heard.reads, believed.reads), (heard.commits, believed.commits)]
            .map(|(heard, believed)| Belief::new(now, heard, believed, routers));
        self.all_open_at = beliefs.iter().map(Belief::open_at).fold(self.all_open_at, Time::max);
        self.by_server.insert(server, beliefs);
    }

    /// A request has left. If it tries the server, the others wait for its reply.
    pub fn note_sent(&mut self, now: Time, server: ServerId) {
        if self.are_all_open(now) {
            return;
        }
        let beliefs = self.by_server.get_mut(&server).into_iter().flatten();
        for belief in beliefs.filter(|it| it.doubted_at < now && it.at(now) < Rank::LAST) {
            let (tried, span) = (belief.at(now), belief.doubted_at - belief.heard_at);
            *belief = Belief {
                heard_at: now,
                then: belief.heard.min(tried),
                tried,
                doubted_at: now + span,
                ..*belief
            };
            self.all_open_at = self.all_open_at.max(belief.open_at());
        }
    }

    pub fn are_all_open(&self, now: Time) -> bool {
        now >= self.all_open_at || self.by_server.is_empty()
    }

    pub fn of(&self, now: Time, server: ServerId) -> Cutoffs {
        self.by_server.get(&server).map_or(Cutoffs::OPEN, |[reads, commits]| Cutoffs {
            reads: reads.at(now),
            commits: commits.at(now),
        })
    }
}

#[derive(Debug)]
struct Belief {
    heard: Rank,
    heard_at: Time,
    /// What was believed just afterwards.
    then: Rank,
    doubted_at: Time,
    /// How far it had risen when the server was last tried. Good news goes on from there.
    tried: Rank,
}

impl Belief {
    /// A starved server is left alone for longer.
    fn new(now: Time, heard: Rank, believed: Rank, routers: u32) -> Self {
        let longest = BELIEVED_FOR.max(Rank::ONE.wait_for(heard) * 2 / 3);
        let doubted_at = now + longest * routers.clamp(1, ROUTERS_MAX) / ROUTERS_MAX;
        Self { heard, heard_at: now, then: heard.min(believed), doubted_at, tried: Rank::FIRST }
    }

    fn at(&self, now: Time) -> Rank {
        self.then.risen(now - self.heard_at).min(self.heard.risen(now - self.doubted_at))
    }

    fn open_at(&self) -> Time {
        self.doubted_at + Rank::LAST.wait_for(self.then) / Cutoffs::RISE_SPEED_MAX
    }
}

/// What one operation's ranks follow from, through all its steps.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ranking {
    chance: u16,
    arrived_at: Time,
    pub has_head_start: bool,
    /// Whether it has had to wait for a cutoff.
    pub has_waited: bool,
}

impl Ranking {
    pub fn arrived_at(&self) -> Time {
        self.arrived_at
    }

    /// How old it counts as.
    pub fn age(&self, now: Time) -> Duration {
        now - self.arrived_at + if self.has_head_start { HEAD_START } else { Duration::ZERO }
    }

    /// That of a step which asks `width` servers.
    pub fn rank(&self, now: Time, width: usize) -> Rank {
        let age = if planted::is_on(Bug::RankNeverAges) { Duration::ZERO } else { self.age(now) };
        self.rank_as_new(width).after(age)
    }

    /// That of work which it could do without, and which may take only the room that others leave.
    pub fn rank_as_new(&self, width: usize) -> Rank {
        Rank::new(self.chance, width)
    }
}
