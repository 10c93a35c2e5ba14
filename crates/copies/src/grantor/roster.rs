//! A session's way onto the roster and off it.
//!
//! It joins when it first asks for a copy. It leaves without a fence only if it is known to hold nothing:
//! because its list was empty, or because its holder has opened a later session.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::RouterId;
use huddle_wire::copies::{GrantorSays, Session};

use super::Grantor;
use super::actions::{Address, Member, RosterChange};
use super::link::{Link, Stage};

/// The most sessions on a roster. Guessed: more than any cluster has holders.
const SESSIONS_MAX: usize = 4096;

impl Grantor {
    /// An earlier leader may have granted anything to this session.
    pub(super) fn inherit(&mut self, now: Time, Member { session, server, history }: Member) {
        let mut link = Link::new(session, server.map(Address::Server), Stage::Member);
        if history != self.history {
            (link.stage, link.listed) = (Stage::Leaving, Some((0, now)));
        } else if planted::is_on(Bug::ForgetHolders) {
            link.listed = Some((0, now));
        } else {
            link.ask_for_list(now, &mut self.outbox);
        }
        self.links.insert(session.holder, link);
    }

    /// A session without a fence has spoken.
    pub(super) fn meet(&mut self, now: Time, session: Session, wants_copies: bool) {
        let holders = self.links.len();
        match self.links.get_mut(&session.holder) {
            // The roster's entry must be replaced in any case.
            Some(link) if link.session.number < session.number => {
                probe::hit("cell: a holder opened a later session");
                self.remove(now, session.holder);
            }
            Some(link) => {
                if wants_copies && (link.session, &link.stage) == (session, &Stage::Leaving) {
                    link.enter(Stage::Joining);
                    self.has_changes = true;
                }
                return;
            }
            None if !wants_copies || holders >= SESSIONS_MAX => return,
            None if self.lateness.is_barred(now, session.holder, holders) => {
                return probe::hit("cell: a holder that is often late got no copies");
            }
            None => {}
        }
        let mut link = Link::new(session, None, Stage::Joining);
        (link.listed, self.has_changes) = (Some((0, now)), true);
        self.links.insert(session.holder, link);
    }

    /// Its list has just come.
    pub(super) fn dismiss_if_idle(&mut self, session: Session) {
        let link = self.links.get_mut(&session.holder).filter(|it| it.len() == 0 && !it.is_busy());
        if let Some(link) = link.filter(|_| !self.wishes.has_any_of(session)) {
            link.enter(Stage::Leaving);
            self.has_changes = true;
        }
    }

    /// Hands `propose` the entries that are to be logged. The next tick offers those again that it doesn't take.
    pub fn propose(&mut self, mut propose: impl FnMut(RosterChange) -> bool) {
        if !std::mem::take(&mut self.has_changes) {
            return;
        }
        for link in self.links.values_mut().filter(|link| !link.is_proposed) {
            let session = link.session;
            let server = match link.address {
                Some(Address::Server(server)) => Some(server),
                _ => None,
            };
            link.is_proposed = propose(match &link.stage {
                Stage::Joining => {
                    RosterChange::Join(Member { session, server, history: self.history })
                }
                Stage::Leaving => RosterChange::Leave(session),
                Stage::Ending { .. } if planted::is_on(Bug::DismissWithoutFence) => {
                    link.stage = Stage::Leaving;
                    RosterChange::Leave(session)
                }
                Stage::Ending { panels, .. } if panels.is_empty() => RosterChange::Expel(session),
                Stage::Ending { .. } | Stage::Member => continue,
            });
        }
        for (&fence, saving) in self.saving.iter_mut().filter(|it| !it.1.is_proposed) {
            saving.is_proposed = propose(RosterChange::Fence(fence));
        }
    }

    /// The cell has applied an entry.
    pub fn handle_applied(&mut self, now: Time, change: RosterChange) {
        let session = match change {
            RosterChange::Fence(fence) => return self.confirm_fence(fence),
            RosterChange::Join(Member { session, .. })
            | RosterChange::Leave(session)
            | RosterChange::Expel(session) => session,
        };
        let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
        else {
            return;
        };
        match (change, &link.stage) {
            (RosterChange::Join(_), Stage::Joining) => link.enter(Stage::Member),
            (RosterChange::Leave(_), Stage::Leaving) => self.remove(now, session.holder),
            (RosterChange::Expel(_), _) => {
                probe::hit("cell: a session was fenced");
                let body = GrantorSays::Ended(session.fence());
                self.outbox.tell(link.address, session, self.outbox.last, body);
                self.remove(now, session.holder);
            }
            _ => {}
        }
    }

    fn remove(&mut self, now: Time, holder: RouterId) {
        let Some(link) = self.links.remove(&holder) else { return };
        for (question, items) in link.revocations {
            probe::hit("cell: a revocation ended with its session");
            self.revoking.remove(&items);
            self.lateness.note(now, holder, now - question.asked_at);
        }
    }
}
