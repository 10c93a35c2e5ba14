//! A session's way onto the roster and off it.
//!
//! It joins when it first asks for a copy, or accepts an invitation. It leaves without a fence only if it is known to hold nothing:
//! because its list was empty, or because its holder has closed it, or opened a later one.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::RouterId;
use huddle_wire::copies::{GrantorSays, Session};
use huddle_wire::vouching::Naming;

use super::Grantor;
use super::actions::{Member, RosterChange};
use super::link::{Link, Stage};

/// The most sessions on a roster. Guessed: more than any cluster has holders.
const SESSIONS_MAX: usize = 4096;

impl Grantor {
    /// An earlier leader may have granted anything to this session.
    pub(super) fn inherit(&mut self, now: Time, (member, naming): (Member, Option<Naming>)) {
        let Member { session, server, history } = member;
        let is_former = history != self.history;
        let stage = match naming {
            _ if is_former => Stage::Leaving,
            // It ran an earlier release, as a server or a router, and all of those processes have been stopped.
            None => Stage::Ending,
            Some(_) => Stage::Member,
        };
        let mut link = self.empty_link(now, session, stage);
        (link.server, link.naming) = (server, naming);
        if !is_former && !planted::is_on(Bug::ForgetHolders) {
            link.listed = None;
            link.ask_for_list(now, &mut self.records, &mut self.outbox);
            self.unlisted.insert(session.holder);
        }
        self.servers.extend(server.map(|server| (server, session.holder)));
        self.links.insert(session.holder, link);
    }

    /// The caller inserts it.
    fn empty_link(&mut self, now: Time, session: Session, stage: Stage) -> Link {
        self.busy.insert(session.holder);
        self.has_changes = true;
        Link::new(now, session, stage, self.records.new_tag(session.holder))
    }

    /// A session without a fence has spoken.
    pub(super) fn meet(&mut self, now: Time, session: Session, wants_copies: bool) {
        let (holders, is_barred) = (self.links.len(), self.lateness.is_barred(now, session.holder));
        match self.links.get_mut(&session.holder) {
            // Its peers may tell it of a fence before this cell has logged that. The later session would be fenced too.
            Some(link) if link.session.number < session.number && is_barred => {
                let ended = Some(link.session).filter(|_| link.stage != Stage::Leaving);
                return ended.into_iter().for_each(|ended| self.close(now, ended));
            }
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
            None if is_barred => {
                return probe::hit("cell: a holder that is often late got no copies");
            }
            None => {}
        }
        let link = self.empty_link(now, session, Stage::Joining);
        self.links.insert(session.holder, link);
    }

    /// No holder opens a session twice, so it doesn't matter how late this is heard.
    pub(super) fn close(&mut self, now: Time, session: Session) {
        probe::hit("cell: a holder closed its session");
        self.remove(now, session.holder);
        let link = self.empty_link(now, session, Stage::Leaving);
        self.links.insert(session.holder, link);
    }

    /// Its list has just come.
    pub(super) fn dismiss_if_idle(&mut self, session: Session) {
        let is_idle = |link: &&mut Link| self.records.count(link.tag) == 0 && !link.is_busy();
        let link = self.links.get_mut(&session.holder).filter(is_idle);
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
        for holder in &self.busy {
            let Some(link) = self.links.get_mut(holder).filter(|link| !link.is_proposed) else {
                continue;
            };
            let (session, server) = (link.session, link.server);
            link.is_proposed = propose(match &link.stage {
                Stage::Joining => {
                    let member = Member { session, server, history: self.history };
                    let Some(naming) = link.naming else { continue };
                    RosterChange::Name(member, naming)
                }
                Stage::Leaving => RosterChange::Leave(session),
                Stage::Ending if planted::is_on(Bug::DismissWithoutFence) => {
                    link.stage = Stage::Leaving;
                    RosterChange::Leave(session)
                }
                Stage::Ending => RosterChange::Expel(session),
                Stage::Member => continue,
            });
        }
    }

    /// The cell has applied an entry.
    pub fn handle_applied(&mut self, now: Time, change: RosterChange) {
        let session = match change {
            RosterChange::Fence(_) => return,
            RosterChange::Join(Member { session, .. })
            | RosterChange::Name(Member { session, .. }, _)
            | RosterChange::Leave(session)
            | RosterChange::Expel(session) => session,
        };
        let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
        else {
            return;
        };
        match (change, &link.stage) {
            (RosterChange::Name(_, naming), Stage::Joining) if link.naming == Some(naming) => {
                link.enter(Stage::Member);
                link.confirm_naming(&mut self.outbox);
            }
            (RosterChange::Leave(_), Stage::Leaving) => self.remove(now, session.holder),
            (RosterChange::Expel(_), _) => {
                probe::hit("cell: a session was fenced");
                let body = GrantorSays::Ended(session.fence());
                self.outbox.tell(link.server, session, self.outbox.last, body);
                self.remove(now, session.holder);
            }
            _ => {}
        }
    }

    fn remove(&mut self, now: Time, holder: RouterId) {
        let Some(link) = self.links.remove(&holder) else { return };
        link.tags().for_each(|tag| self.records.retire(tag));
        self.busy.remove(&holder);
        self.unlisted.remove(&holder);
        self.banning.remove(&holder);
        self.servers.retain(|_, it| *it != holder);
        for (question, items) in link.revocations {
            probe::hit("cell: a revocation ended with its session");
            self.revoking.remove(&items);
            self.lateness.note(now, holder, now - question.asked_at);
        }
    }
}
