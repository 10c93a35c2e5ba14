//! Copies that the ledger has bought for servers, which haven't asked for them.
//!
//! A push takes one message and no log entry. Only the first to a server waits: that server is *invited*, names its
//! session, and joins the roster. A push that is lost only wastes its price. So does one
//! for a holder that is late, which needs its time for revocations.

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::copies::{GrantorSays, Session};
use huddle_wire::policy::Terms;
use huddle_wire::{KeyHash, ServerId};

use super::Grantor;
use super::actions::Outbox;
use super::link::Stage;
use super::wishes::{Occasion, Wish};

/// The most pushes that wait for one server's answer. Derived: a large set.
const WAITING_MAX: usize = 256;
/// An invitation is repeated once in so many ticks. Guessed.
const REPEAT_TICKS: u32 = 10;
/// It is given up after so many. Guessed.
const TICKS_MAX: u32 = 40;

#[derive(Debug, Default)]
pub(super) struct Invitation {
    waiting: Vec<(Bytes, Terms)>,
    ticks: u32,
}

fn invite(server: ServerId, outbox: &mut Outbox) {
    outbox.tell(Some(server), Session::default(), outbox.last, GrantorSays::Invite);
}

impl Grantor {
    /// Has a copy of the item sent to `server`, as soon as it can be granted.
    pub fn push(&mut self, now: Time, server: ServerId, key: &[u8], terms: Terms) {
        let link = self.servers.get(&server).map(|holder| &self.links[holder]);
        if link.is_some_and(|it| it.silence().is_some()) && terms != Terms::ORDERED {
            return probe::hit("cell: a holder that is late got no new copy");
        }
        match link.map(|it| (it.session, &it.stage)) {
            Some((session, Stage::Joining | Stage::Member)) => {
                self.wishes.add(KeyHash::of(key), key, (session, Occasion::Bought(terms)))
            }
            Some((_, Stage::Ending)) => {}
            Some((_, Stage::Leaving)) | None => {
                let invitation = self.invitations.entry(server).or_insert_with(|| {
                    invite(server, &mut self.outbox);
                    Invitation::default()
                });
                if invitation.waiting.len() < WAITING_MAX {
                    invitation.waiting.push((Bytes::copy_from_slice(key), terms));
                }
                self.tick_soon(now);
            }
        }
    }

    /// How many pushes wait for their server, or for their item to stop changing.
    pub fn waiting_pushes(&self) -> usize {
        let invited = self.invitations.values().map(|it| it.waiting.len());
        invited.chain(self.wishes.all.iter().map(Wish::pushes)).sum()
    }

    /// The session, which has a link, says that it holds the server's bundles.
    pub(super) fn accept(&mut self, now: Time, server: ServerId, session: Session) {
        let former = self.servers.insert(server, session.holder).filter(|&it| it != session.holder);
        // It is most likely dead, and had better be fenced before a write must wait for it.
        if let Some(link) = former.and_then(|holder| self.links.get_mut(&holder)) {
            probe::hit("cell: a server had a new holder");
            link.ask_for_list(now, &mut self.records, &mut self.outbox);
            self.busy.extend(former);
        }
        for (key, terms) in self.invitations.remove(&server).unwrap_or_default().waiting {
            self.push(now, server, &key, terms);
        }
    }

    pub(super) fn repeat_invitations(&mut self) {
        self.invitations.retain(|&server, invitation| {
            invitation.ticks += 1;
            if invitation.ticks < TICKS_MAX && invitation.ticks.is_multiple_of(REPEAT_TICKS) {
                invite(server, &mut self.outbox);
            }
            invitation.ticks < TICKS_MAX
        });
    }
}
