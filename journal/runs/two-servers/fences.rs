//! An exhaustive check of the rules in `journal/two-servers.md`.
//!
//!     rustc --edition 2021 -O fences.rs && ./fences    # and again with `--cfg one_session`, which has more namings
//!
//! There are no clocks, so any process may freeze at any step. A message that has been sent may arrive at any later time,
//! many times or never. Raft is assumed, and so is a ban's delivery, which `routers-enrol/rosters.rs` checks. Each part
//! runs once with all its conditions, and then once without each. It exits with 1 unless only those others find a wrong
//! answer. Add `trace` to see the steps.

use std::collections::{HashSet, VecDeque};
use std::hash::Hash;

/// The condition that is left out, or "".
type Off = &'static str;

trait Model: Copy + Default + Eq + Hash {
    const CONDITIONS: &'static [Off];
    fn steps(self, off: Off, step: &mut dyn FnMut(&'static str, &dyn Fn(&mut Self)));
    fn is_wrong(self) -> bool;
    /// Forgets what can never matter again, so that like states merge.
    fn tidy(&mut self) {}
}

const SESSIONS: u8 = if cfg!(one_session) { 1 } else { 2 };
const REVISIONS: u8 = if cfg!(one_session) { 3 } else { 2 };
/// Peers 0 and 1 are the first processes in the two seats, and 2 and 3 their successors.
const PEERS: u8 = 4;

/// One holder, one owner and one item, which is written or moved away once.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Fences {
    /// For each seat, and for the holder: 0 the first process runs, 1 its folder has a later one, 2 another machine has its id.
    succession: [u8; 3],
    /// The sessions below this number are fenced at each peer, are banned, and are fenced in the owner's log.
    fenced: [u8; PEERS as usize],
    banned: u8,
    expelled: u8,
    session: u8,
    revision: u8,
    /// The peers that each revision has changed from the first, which names 0 and 1.
    changes: [u8; REVISIONS as usize + 1],
    /// The revision that the holder knows the owner to have logged.
    logged: u8,
    /// The session of its copy.
    copy: Option<u8>,
    /// A confirmation and a grant that are on their way, each as the bit of its session and revision. A later one may be lost instead.
    confirmed: u8,
    grants: u8,
    /// The session and revision in the owner's log, and in its leader's link.
    roster: Option<(u8, u8)>,
    link: Option<(u8, u8)>,
    is_ending: bool,
    /// Whether the session may have the copy, as far as the leader knows.
    is_recorded: bool,
    has_changed: bool,
    /// The one read begins after the change. A peer's answer says what it has fenced.
    has_read_begun: bool,
    answer: Option<(u8, u8)>,
    is_vouched_since: Option<u8>,
    is_wrong: bool,
}

fn bit(session: u8, revision: u8) -> u8 {
    1 << (session * (REVISIONS + 1) + revision)
}

impl Fences {
    fn naming(self, revision: u8) -> u8 {
        0b11 ^ self.changes[usize::from(revision)]
    }

    fn runs(self, peer: u8) -> bool {
        let succession = self.succession[usize::from(peer % 2)];
        if peer < 2 { succession != 1 } else { succession != 0 }
    }

    fn named_since(self, peer: u8, off: Off) -> Option<u8> {
        let names = |revision: &u8| self.naming(*revision) >> peer & 1 == 1;
        match off {
            "only a named peer counts" if !names(&self.revision) => Some(0),
            "a peer that is named again counts as a new one" => (0..=self.revision).find(names).filter(|_| names(&self.revision)),
            _ => (0..=self.revision).rev().take_while(names).last(),
        }
    }

    /// The peers fence as late as they can, since the holder could only learn by an earlier fence.
    fn fence(&mut self, (session, revision): (u8, u8), off: Off) {
        let is_passed_over = |peer: u8| match off {
            "every named peer fences" => peer == 1 && self.naming(revision) != 0b10,
            "only the same folder answers for a process" => peer < 2 && self.succession[usize::from(peer)] == 2,
            _ => false,
        };
        let named = (0..PEERS).filter(|&peer| self.naming(revision) >> peer & 1 == 1 && self.runs(peer) && !is_passed_over(peer));
        for peer in Vec::from_iter(named.map(usize::from)) {
            self.fenced[peer] = self.fenced[peer].max(session + 1);
        }
    }
}

impl Model for Fences {
    const CONDITIONS: &'static [Off] = &[
        "every named peer fences",
        "only a named peer counts",
        "a peer counts once the owner has logged it",
        "a peer that is named again counts as a new one",
        "a grant is of the present naming",
        "a naming is confirmed once it is logged",
        "an owner takes no earlier naming",
        "an ending session takes no naming",
        "only the same folder answers for a process",
        "a holder obeys its peer's fence",
        "a router obeys a ban",
        "the check is sent after the read has come",
        #[cfg(not(one_session))]
        "a new session uses no earlier copy",
        "a move revokes as a write does",
        "a second holder's session does not replace the first",
    ];

    fn is_wrong(self) -> bool {
        self.is_wrong
    }

    fn tidy(&mut self) {
        let of_session = (0..=REVISIONS).map(|it| bit(self.session, it)).sum::<u8>();
        let useful = (self.logged + 1..=REVISIONS).map(|it| bit(self.session, it)).sum::<u8>();
        (self.grants, self.confirmed) = (self.grants & of_session, self.confirmed & useful);
        if self.has_changed {
            (self.link, self.roster, self.is_ending, self.expelled) = (None, None, false, 0);
        }
        if self.succession[2] == 1 {
            *self = Self { succession: [1; 3], ..Self::default() };
        }
    }

    fn steps(self, off: Off, step: &mut dyn FnMut(&'static str, &dyn Fn(&mut Self))) {
        for at in (0..3).filter(|&at| self.succession[at] == 0) {
            step("a server restarts", &|it| it.succession[at] = 1);
            if at < 2 || off == "a second holder's session does not replace the first" {
                step("another machine takes an id", &|it| it.succession[at] = 2);
            }
        }
        for peer in (0..PEERS).filter(|&it| self.runs(it)) {
            let at = usize::from(peer);
            if self.answer.is_none() && (self.has_read_begun || off == "the check is sent after the read has come") {
                step("a peer answers the check", &|it| it.answer = Some((peer, it.fenced[at])));
            }
        }
        if self.succession[2] != 1 {
            self.holders_steps(off, step);
        }
        self.owners_steps(off, step);
        if self.has_changed {
            step("a read begins", &|it| it.has_read_begun = true);
        }
    }
}

impl Fences {
    fn holders_steps(self, off: Off, step: &mut dyn FnMut(&'static str, &dyn Fn(&mut Self))) {
        let Self { session, revision, .. } = self;
        for peer in (0..PEERS).filter(|&it| revision < REVISIONS && (it < 2 || self.runs(it))) {
            let naming = (self.naming(revision) ^ 1 << peer) & !(1 << (peer ^ 2));
            step("the holder renames", &|it| {
                it.revision += 1;
                it.changes[usize::from(it.revision)] = naming ^ 0b11;
            });
        }
        if session + 1 < SESSIONS {
            step("the holder opens a session", &|it| it.session += 1);
        }
        for earlier in 0..=revision {
            if self.confirmed & bit(session, earlier) != 0 {
                step("a confirmation comes", &|it| it.logged = it.logged.max(earlier));
            }
            if self.grants & bit(session, earlier) != 0 && (earlier == revision || off == "a grant is of the present naming") {
                step("a grant comes", &|it| (it.copy, it.logged) = (Some(session), it.logged.max(earlier)));
            }
        }
        // A revocation or a list, with its answer. The holder takes no earlier grant after it.
        if self.link.is_some_and(|it| it.0 == session) {
            step("the holder drops the copy", &|it| (it.copy, it.grants, it.is_recorded) = (None, 0, false));
        }
        if let Some((peer, fenced)) = self.answer.filter(|_| self.is_vouched_since.is_none()) {
            step("the answer comes", &|it| {
                if off != "a holder obeys its peer's fence" {
                    it.session = it.session.max(fenced);
                }
                it.is_vouched_since = it.named_since(peer, off);
                // No copy can be granted to a later one.
                it.is_vouched_since = it.is_vouched_since.filter(|_| it.session < SESSIONS);
                it.session = it.session.min(SESSIONS - 1);
            });
        }
        let is_lent = self.has_read_begun
            && self.copy.is_some_and(|it| it == session || off == "a new session uses no earlier copy")
            && self.is_vouched_since.is_some_and(|it| it <= self.logged || off == "a peer counts once the owner has logged it");
        if is_lent && (self.banned <= session || off == "a router obeys a ban") {
            step("the old value is read", &|it| it.is_wrong = true);
        }
    }

    fn owners_steps(self, off: Off, step: &mut dyn FnMut(&'static str, &dyn Fn(&mut Self))) {
        if self.has_changed {
            return;
        }
        let all = (self.expelled..SESSIONS).flat_map(|session| (0..=REVISIONS).map(move |it| (session, it)));
        for said in all.filter(|it| it.0 <= self.session && it.1 <= self.revision) {
            let is_later = self.link < Some(said) || off == "an owner takes no earlier naming" && self.link.is_some_and(|it| it.0 == said.0);
            if self.link.is_none_or(|it| it.0 < said.0) {
                step("a session is met", &|it| (it.link, it.is_ending, it.is_recorded) = (Some(said), false, false));
            } else if is_later && (!self.is_ending || off == "an ending session takes no naming") {
                step("a naming is heard", &|it| it.link = Some(said));
            }
        }
        step("the owner has an election", &|it| (it.link, it.is_ending, it.is_recorded) = (it.roster, false, it.roster.is_some()));
        if !self.is_recorded {
            step("the item is written", &|it| it.has_changed = true);
        }
        if off == "a move revokes as a write does" {
            step("the item moves, and is written there", &|it| it.has_changed = true);
        }
        let Some(link @ (session, revision)) = self.link else { return };
        let is_logged = self.roster == self.link;
        step("the link is logged", &|it| it.roster = it.link);
        if is_logged || off == "a naming is confirmed once it is logged" {
            step("the naming is confirmed", &|it| it.confirmed = bit(session, revision));
        }
        let forget = |it: &mut Self| (it.link, it.roster, it.is_ending, it.is_recorded) = (None, None, false, false);
        if is_logged && !self.is_ending {
            step("the item is granted", &|it| (it.grants, it.is_recorded) = (bit(session, revision), true));
            step("the named peers fence, or have ended", &|it| {
                it.fence(link, off);
                it.is_ending = true;
            });
            step("a ban is confirmed", &|it| (it.banned, it.is_ending) = (it.banned.max(session + 1), true));
            if self.succession[2] == 1 {
                step("the holder's next process answers for it", &|it| it.is_ending = true);
            }
        }
        if !self.is_recorded {
            step("the idle session leaves", &forget);
        }
        if self.succession[2] == 2 && off == "a second holder's session does not replace the first" {
            step("the other machine's session takes its place", &forget);
        }
        if self.is_ending {
            step("the fence is logged", &|it| {
                forget(it);
                it.expelled = session + 1;
            });
        }
    }
}

/// A holder has a copy of `x`, which is written first. Then `y` is, which it has as a copy or as its own item.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Together {
    is_fenced: bool,
    has_dropped_x: bool,
    is_x_new: bool,
    is_y_new: bool,
    /// Whether the holder has the new `y`, and whether that is its cell's own.
    has_y: Option<bool>,
    /// Whether it had that when it sent the check.
    check: Option<bool>,
    /// Whether the peer showed the fence.
    answer: Option<bool>,
    is_wrong: bool,
}

impl Model for Together {
    const CONDITIONS: &'static [Off] = &["no copy came after the check", "no own item changed after the check"];

    fn is_wrong(self) -> bool {
        self.is_wrong
    }

    fn steps(self, off: Off, step: &mut dyn FnMut(&'static str, &dyn Fn(&mut Self))) {
        step("the peers fence", &|it| it.is_fenced = true);
        step("the holder drops x", &|it| it.has_dropped_x = true);
        step("x is written", &|it| it.is_x_new |= it.is_fenced || it.has_dropped_x);
        step("y is written", &|it| it.is_y_new |= it.is_x_new);
        for is_own in [false, true].into_iter().filter(|_| self.is_y_new) {
            step("the holder gets y", &|it| _ = it.has_y.get_or_insert(is_own));
        }
        step("the check is sent", &|it| _ = it.check.get_or_insert(it.has_y.is_some()));
        if self.check.is_some() {
            step("the peer answers", &|it| _ = it.answer.get_or_insert(it.is_fenced));
        }
        if let (Some(is_own), Some(had_y), Some(false)) = (self.has_y, self.check, self.answer) {
            if !self.has_dropped_x && (had_y || off == Self::CONDITIONS[usize::from(is_own)]) {
                step("the old x and the new y are said to go together", &|it| it.is_wrong = true);
            }
        }
    }
}

/// Gives the number of states, and the shortest way to a wrong answer.
fn explore<M: Model>(off: Off) -> (usize, Option<Vec<&'static str>>) {
    let (mut seen, mut parents) = (HashSet::from([M::default()]), vec![(0_u32, "")]);
    let mut queue = VecDeque::from([(0_u32, M::default())]);
    while let Some((mut at, state)) = queue.pop_front() {
        if state.is_wrong() {
            let mut way = Vec::new();
            while at > 0 {
                way.insert(0, parents[at as usize].1);
                at = parents[at as usize].0;
            }
            return (seen.len(), Some(way));
        }
        state.steps(off, &mut |name, change| {
            let mut next = state;
            change(&mut next);
            next.tidy();
            if next != state && seen.insert(next) {
                queue.push_back((parents.len() as u32, next));
                parents.push((at, name));
            }
        });
    }
    (seen.len(), None)
}

fn check<M: Model>() -> bool {
    let results = [""].iter().chain(M::CONDITIONS).map(|&off| {
        let (states, way) = explore::<M>(off);
        let name = if off.is_empty() { "with all conditions".into() } else { format!("without: {off}") };
        println!("{name}: {} ({states} states)", if way.is_some() { "WRONG" } else { "right" });
        if let Some(way) = way.as_ref().filter(|_| std::env::args().any(|it| it == "trace")) {
            println!("    {}", way.join("; "));
        }
        way.is_some() != off.is_empty()
    });
    results.fold(true, |all, it| all & it)
}

fn main() {
    std::process::exit(i32::from(!(check::<Fences>() & check::<Together>())));
}
