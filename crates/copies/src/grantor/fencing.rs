//! Giving up on a silent holder.
//!
//! Its session is ended only once it can lend to nobody:
//!
//! - each peer that it has named has fenced it, or has ended; or
//! - its own process has ended; or
//! - every router has confirmed a ban of it.
//!
//! Timers only decide when to ask for those. No fence waits for any copy.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::copies::Session;
use huddle_wire::vouching::{FenceMessage, Finding, Naming};
use huddle_wire::{RouterId, ServerId};

use super::actions::{Action, Outbox};
use super::link::{Link, Question, Stage};
use super::patience::Silence;
use super::{Grantor, TICK};

/// A question is repeated after the first of these, then ever more seldom, and in the end once in the second. Guessed.
const FIRST_REPEAT_TICKS: u32 = 3;
const REPEAT_TICKS_MAX: u32 = 40;
/// While a holder is late, its peers are asked about it once in this many ticks. Derived: longer than they take.
const DOUBT_REPEAT_TICKS: u32 = 8;
/// A session is banned if some peer hasn't fenced it after this many. Derived: the write must take under 0.5 s.
const BAN_TICKS: u32 = 4;
/// More holders than this, whose peers are silent too, aren't taken for dead together. Guessed: twenty cells.
const DEAD_AT_ONCE_MAX: usize = 60;
/// Each session is asked for its list this often, which also finds the dead. Guessed.
const LIST_INTERVAL: Duration = Duration::from_secs(120);
/// A long list is asked for less often, by this much for each copy. Derived: a leader with 400 such holders then
/// takes in 4,000 entries a second at most.
const LIST_INTERVAL_PER_COPY: Duration = Duration::from_millis(100);
/// Every link is looked at this often. Guessed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// How far the end of a server's session has got.
#[derive(Debug, Default)]
pub(super) struct Fencing {
    /// The ticks for which the holder has been late.
    late_ticks: u32,
    /// The ticks since this leader gave up on it, which it never takes back.
    sure_ticks: Option<u32>,
    /// Those of the named peers that no longer speak for it.
    fenced_by: Vec<RouterId>,
    /// Whether a peer has answered since it was first late.
    is_watched: bool,
    /// Whether other cells have heard that it is being ended.
    is_known: bool,
}

impl Fencing {
    fn follow_others(&mut self) {
        (self.sure_ticks, self.is_known) = (self.sure_ticks.or(Some(0)), true);
    }

    fn is_complete(&self, naming: &Naming) -> bool {
        let mut peers = naming.peers.iter().flatten();
        self.fenced_by.contains(&naming.holder.id)
            || peers.all(|peer| self.fenced_by.contains(&peer.id))
            || !self.fenced_by.is_empty() && planted::is_on(Bug::FenceMissesPeer)
    }

    /// The holder's own server is asked too, since it may have restarted.
    fn ask(&self, (session, naming): (Session, &Naming), outbox: &mut Outbox) {
        let all = naming.peers.into_iter().flatten().chain([naming.holder]);
        for process in all.filter(|it| !self.fenced_by.contains(&it.id)) {
            let ask = FenceMessage::Ask {
                owner: outbox.cell,
                process,
                holder: naming.holder.server,
                through: session.number,
                is_sure: self.sure_ticks.is_some(),
            };
            outbox.actions.push_back(Action::Ask(process.server, ask));
        }
    }
}

fn is_repeat_due(ticks: u32) -> bool {
    matches!(ticks, FIRST_REPEAT_TICKS | 5 | 10 | 20) || ticks.is_multiple_of(REPEAT_TICKS_MAX)
}

impl Link {
    /// Whether the holder is late, and no peer has answered for it either.
    fn has_silent_cell(&self) -> bool {
        !self.fencing.is_watched && self.silence() >= Some(Silence::Short)
    }
}

impl Grantor {
    /// Repeats what is unanswered, and gives up on silent sessions. This leader may hear its followers late.
    pub fn advance(&mut self, now: Time, hears_promptly: bool) {
        if now < self.tick_at {
            return;
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.busy.extend(self.links.keys());
        }
        self.lateness.review(now, self.links.len());
        // A leader behind a queue would take every holder's cell for dead.
        let doubted = self.busy.iter().map(|it| &self.links[it]);
        let unwatched = doubted.filter(|it| !it.fencing.is_watched && it.silence().is_some());
        let is_in_queue = !hears_promptly || self.patience.has_late_answers(now);
        let trusts_silence = unwatched.count() <= DEAD_AT_ONCE_MAX
            && (!is_in_queue || planted::is_on(Bug::TrustSilenceBehindQueue));
        for holder in std::mem::take(&mut self.busy) {
            self.tick_link(now, holder, trusts_silence);
        }
        self.repeat_invitations();
        if self.records.needs_sweep() {
            self.records.sweep_some();
        }
        self.has_changes = !self.busy.is_empty();
        let has_work =
            self.has_changes || !self.invitations.is_empty() || self.records.needs_sweep();
        self.tick_at = match (has_work, self.links.len()) {
            (true, _) => now + TICK,
            (false, 0) => Time::NEVER,
            (false, _) => self.review_at,
        };
    }

    fn tick_link(&mut self, now: Time, holder: RouterId, trusts_silence: bool) {
        let link = self.links.get_mut(&holder).expect("only links are busy");
        link.repeat(&mut self.outbox, |question: &mut Question, is_inner| {
            question.ticks += 1;
            // A holder that is only slow has them all, and would be slower for repeats. An answer to the last shows a loss.
            let is_lost =
                question.ticks >= FIRST_REPEAT_TICKS && std::mem::take(&mut question.is_overtaken);
            is_lost || is_repeat_due(question.ticks) && !is_inner
        });
        if is_list_due(now, link) {
            link.ask_for_list(now, &mut self.records, &mut self.outbox);
        }
        let is_barred = self.lateness.is_barred(now, holder);
        let is_gone = trusts_silence && link.has_silent_cell();
        let silence = (link.silence().max(is_barred.then_some(Silence::Short)))
            .max(is_gone.then_some(Silence::Long));
        link.fencing.is_watched &= silence.is_some();
        if let (Stage::Member, Some(naming)) = (&link.stage, link.naming) {
            self.pursue_fence(now, (holder, naming), silence);
        }
        let link = &self.links[&holder];
        let is_pursued = silence.is_some() || link.fencing.sure_ticks.is_some();
        self.busy.extend((is_pursued || link.is_busy()).then_some(holder));
    }

    fn pursue_fence(
        &mut self,
        now: Time,
        (holder, naming): (RouterId, Naming),
        silence: Option<Silence>,
    ) {
        let link = self.links.get_mut(&holder).expect("only links are busy");
        let fencing = &mut link.fencing;
        fencing.sure_ticks = match fencing.sure_ticks {
            Some(ticks) => Some(ticks.saturating_add(1)),
            None => silence
                .filter(|&it| self.patience.admit_in_turn(now, naming.holder.server, it))
                .map(|_| 0),
        };
        let is_due = match fencing.sure_ticks {
            Some(_) if fencing.is_complete(&naming) => return link.enter(Stage::Ending),
            Some(ticks) => is_repeat_due(ticks),
            None => silence.is_some() && fencing.late_ticks.is_multiple_of(DOUBT_REPEAT_TICKS),
        };
        fencing.late_ticks = silence.map_or(0, |_| fencing.late_ticks.wrapping_add(1));
        if is_due {
            fencing.ask((link.session, &naming), &mut self.outbox);
        }
        if fencing.sure_ticks >= Some(BAN_TICKS) {
            self.banning.insert(holder);
            if !std::mem::replace(&mut fencing.is_known, true) {
                self.outbox.actions.push_back(Action::TellAllCells(link.session));
            }
        }
    }

    /// Takes what a server has said of the holders at `server`.
    pub fn handle_finding(&mut self, now: Time, server: ServerId, finding: Finding) {
        if matches!(finding, Finding::Fenced { .. }) {
            self.patience.count(now, server);
        }
        for (&holder, link) in &mut self.links {
            let Some(naming) = link.naming.filter(|it| it.holder.server == server) else {
                continue;
            };
            let is_named = |id| id == holder || naming.peers.iter().flatten().any(|it| it.id == id);
            match finding {
                Finding::Watched => link.fencing.is_watched = true,
                Finding::Missing => link.ask_for_list(now, &mut self.records, &mut self.outbox),
                Finding::Fenced { by, through }
                    if link.session.number <= through && is_named(by) =>
                {
                    let fencing = &mut link.fencing;
                    fencing.fenced_by.retain(|&it| it != by && is_named(it));
                    fencing.fenced_by.push(by);
                    fencing.follow_others();
                    if link.stage == Stage::Member && fencing.is_complete(&naming) {
                        probe::hit(match by == holder {
                            true => "cell: a holder's process had ended",
                            false => "cell: a holder's peers had fenced it",
                        });
                        link.enter(Stage::Ending);
                        self.has_changes = true;
                    }
                }
                Finding::Fenced { .. } => continue,
            }
            self.busy.insert(holder);
        }
        self.tick_soon(now);
    }

    /// Another cell has given up on a session. This one need not wait as long again.
    pub fn handle_given_up(&mut self, now: Time, session: Session) {
        let is_it = |link: &&mut Link| link.session == session && link.stage == Stage::Member;
        if let Some(link) = self.links.get_mut(&session.holder).filter(is_it) {
            link.fencing.follow_others();
            self.busy.insert(session.holder);
            self.has_changes = true;
            self.tick_soon(now);
        }
    }

    /// Has `ban` ban each session that needs it, with its server and number. That says whether all routers have
    /// confirmed so. Call it in each turn.
    pub fn pursue_bans(&mut self, mut ban: impl FnMut(ServerId, u32) -> bool) {
        for holder in &self.banning {
            let link = self.links.get_mut(holder).expect("a ban ends with its link");
            if let Some(naming) = link.naming.filter(|_| link.stage == Stage::Member)
                && ban(naming.holder.server, link.session.number)
            {
                probe::hit("cell: a session was banned");
                link.enter(Stage::Ending);
                self.has_changes = true;
            }
        }
    }
}

fn is_list_due(now: Time, link: &Link) -> bool {
    let interval = |copies: usize| LIST_INTERVAL + LIST_INTERVAL_PER_COPY * copies as u32;
    link.listed.is_some_and(|(copies, at)| now - at >= interval(copies))
}
