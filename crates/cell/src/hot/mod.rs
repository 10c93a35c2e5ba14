//! Items that are read and written too often to have copies. Any server answers for them by *looks*.
//!
//! A write to a copied item waits for the slowest holder, and all readers wait meanwhile. With hundreds of holders and
//! dozens of writes a second, that never ends. So such an item is announced as *hot* (`heat`), and gets no more copies.
//!
//! 1. A router asks any server for it, and names its owner.
//! 2. The reads that wait at that server (`readers`) share a look, which goes to a *forwarder* (`routes`).
//! 3. The looks that wait there share one more (`sharing`), which any server of the owner answers as it would a checked read
//!    (`read/looking`). Only values that have changed are sent (`versions`).
//!
//! The read's reply names the servers that its looks went to, which count toward the query's fan-out.
//!
//! Invariant: a read is answered by a read of the owner that began after it came. So nothing is held, revoked or fenced,
//! no write waits, and a server's death only has a look sent another way. `journal/hot-keys.md` has the reasons.

mod heat;
mod readers;
mod routes;
mod sharing;
mod versions;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::Read;
use huddle_wire::looks::{LookBody, LookMessage, Sight, Sought, Version};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, Placement, RequestId, ServerId};

use self::heat::Findings;
pub(crate) use self::heat::Heat;
pub use self::heat::HeatConfig;
use self::readers::{Reader, Share};
use self::routes::Routes;
use self::sharing::{Batch, Sharing, Step};
use self::versions::Versions;
use crate::Cell;
use crate::log::context::Context;
use crate::log::proposal::Requester;

/// One server's part in looks.
pub(crate) struct Hot {
    pub heat: Heat,
    /// The looks that it is answering as an owner.
    pub looking: Looking,
    readers: BTreeMap<u64, Reader>,
    /// Those that wait only until some time, soonest first.
    impatient: VecDeque<(Time, u64)>,
    /// The reads whose looks have ended.
    released: Vec<(Requester, Read)>,
    own_looks: Sharing<Share>,
    forwarded_looks: Sharing<Asker>,
    routes: Routes,
    versions: Versions,
    last_number: u64,
    /// What it has sent as its own forwarder, or to that.
    to_itself: VecDeque<LookMessage>,
}

/// The looks whose reads wait, by the ids of those.
#[derive(Default)]
pub(crate) struct Looking {
    pub askers: BTreeMap<RequestId, Asker>,
    pub last_id: u64,
}

/// Whom a look is answered to.
pub(crate) struct Asker {
    pub server: ServerId,
    pub number: u64,
    pub sought: Vec<Sought>,
}

/// A [`Sight`] that needs no version at hand.
enum Found {
    Item(Version),
    Elsewhere(CellId),
    Unknown,
    Unfit,
}

impl Hot {
    /// `seed` must be new each time, so that no answer to an earlier process is taken.
    pub fn new(config: HeatConfig, seed: u64) -> Self {
        let (looking, readers, released, own_looks, forwarded_looks) = Default::default();
        let (routes, versions, to_itself) = Default::default();
        let (heat, last_number) = (Heat::new(config), seed >> 1);
        Self {
            heat,
            looking,
            readers,
            impatient: VecDeque::new(),
            released,
            own_looks,
            forwarded_looks,
            routes,
            versions,
            last_number,
            to_itself,
        }
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn send(&mut self, context: &mut Context, to: ServerId, look: (CellId, u64), body: LookBody) {
        let ((owner, number), losses) = (look, context.map.mark_of_losses());
        let message = LookMessage { owner, losses, number, body };
        match to == context.config.me {
            true => self.to_itself.push_back(message),
            false => context.send_to_server(to, PeerMessage::Look(message)),
        }
    }

    /// Answers a look as its owner.
    pub fn answer(&mut self, context: &mut Context, asker: &Asker, sights: Vec<Sight>) {
        let seen = LookBody::Seen(sights, Vec::new());
        self.send(context, asker.server, (context.state.id, asker.number), seen);
    }

    fn handle_seen(
        &mut self,
        now: Time,
        context: &mut Context,
        (from, look): (ServerId, (CellId, u64)),
        (sights, asked_further): (Vec<Sight>, Vec<ServerId>),
    ) {
        let asked = self.routes.end(now, look.1, Some(from));
        if let Some(batch) = self.own_looks.take_answered(now, look, sights.len()) {
            let (shares, found) = self.take_sights(now, context, (look.0, batch), sights);
            for share in shares {
                share.note_servers(&mut self.readers, &asked_further);
                self.end_share(share, context.state.id, &found);
            }
        } else if let Some(batch) = self.forwarded_looks.take_answered(now, look, sights.len()) {
            let (askers, found) = self.take_sights(now, context, (look.0, batch), sights);
            for Asker { server, number, sought } in askers {
                let sight = |it: &Sought| match found.get(&it.key) {
                    Some(Found::Item(version)) => sight_of(context, it, version.clone()),
                    Some(&Found::Elsewhere(cell)) => Sight::Elsewhere(cell),
                    Some(Found::Unfit) => Sight::Unfit,
                    Some(Found::Unknown) | None => Sight::Unknown,
                };
                let sights = sought.iter().map(sight).collect();
                self.send(context, server, (look.0, number), LookBody::Seen(sights, asked.clone()));
            }
        }
    }

    fn take_sights<A>(
        &mut self,
        now: Time,
        context: &Context,
        (owner, batch): (CellId, Batch<A>),
        sights: Vec<Sight>,
    ) -> (Vec<A>, BTreeMap<Bytes, Found>) {
        let take = |((key, (_, had)), sight): ((Bytes, (_, Option<Version>)), _)| {
            let found = match sight {
                Sight::Same => had.map_or(Found::Unknown, Found::Item),
                Sight::Item(version, changes) => {
                    // A slice would keep the whole frame alive.
                    let stored = Bytes::copy_from_slice(&version.stored);
                    let latest = (version.origin.age.changed, Some(&stored));
                    context.stamps.take_changes(now, (owner, &key), latest, changes);
                    Found::Item(Version { stored, ..version })
                }
                Sight::Elsewhere(cell) => Found::Elsewhere(cell),
                Sight::Unknown => Found::Unknown,
                Sight::Unfit => Found::Unfit,
            };
            match &found {
                Found::Item(version) => self.versions.note(now, &key, owner, Some(version)),
                &Found::Elsewhere(cell) => self.versions.note(now, &key, cell, None),
                Found::Unknown | Found::Unfit => {}
            }
            (key, found)
        };
        (batch.askers, batch.keys.into_iter().zip(sights).map(take).collect())
    }

    fn send_own_looks(&mut self, now: Time, context: &mut Context) {
        let Self { own_looks, versions, last_number, .. } = self;
        for (owner, step) in take_steps(own_looks, (now, context), versions, last_number) {
            match step {
                Step::Send(number, sought) => {
                    let to = self.routes.forwarder(now, (owner, number), context);
                    for share in self.own_looks.askers_of((owner, number)) {
                        share.note_servers(&mut self.readers, &[to]);
                    }
                    self.send(context, to, (owner, number), LookBody::Forward(sought));
                }
                Step::GiveUp(number, shares) => {
                    self.routes.end(now, number, None);
                    for share in shares {
                        self.end_share(share, context.state.id, &BTreeMap::new());
                    }
                }
            }
        }
    }

    /// Its askers give up by themselves.
    fn send_forwarded_looks(&mut self, now: Time, context: &mut Context) {
        let Self { forwarded_looks, versions, last_number, .. } = self;
        for (owner, step) in take_steps(forwarded_looks, (now, context), versions, last_number) {
            let (number, sought) = match step {
                Step::Send(number, sought) => (number, sought),
                Step::GiveUp(number, _) => {
                    self.routes.end(now, number, None);
                    continue;
                }
            };
            if let Some(to) = self.routes.server_of(now, (owner, number), &context.map) {
                self.send(context, to, (owner, number), LookBody::Read(sought));
            }
        }
    }

    pub fn poll_timeout(&self) -> Time {
        if !self.released.is_empty() || !self.to_itself.is_empty() {
            return Time::ZERO;
        }
        (self.own_looks.poll_timeout().min(self.forwarded_looks.poll_timeout()))
            .min(self.impatient.front().map_or(Time::NEVER, |it| it.0))
            .min(self.heat.poll_timeout())
            .min(self.versions.poll_timeout())
    }

    /// Whether a read waits for a look.
    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty() || !self.released.is_empty()
    }
}

fn take_steps<A>(
    sharing: &mut Sharing<A>,
    (now, context): (Time, &Context),
    versions: &Versions,
    last_number: &mut u64,
) -> Vec<(CellId, Step<A>)> {
    let begin = || {
        *last_number += 1;
        *last_number
    };
    let pace = (now, routes::interval(&context.map));
    sharing.take_steps(pace, begin, |owner, key| versions.get(owner, key).cloned())
}

/// What to tell somebody who has `sought` an item, which is of that version.
pub(crate) fn sight_of(context: &Context, sought: &Sought, version: Version) -> Sight {
    let latest = version.origin.changed();
    if sought.had == Some(latest.index)
        || sought.had.is_some() && planted::is_on(Bug::TakeAnyVersionForSame)
    {
        return Sight::Same;
    }
    Sight::Item(version, context.stamps.changes_for_copy(&sought.key, latest, sought.had))
}

impl Cell {
    /// Takes a look, or the answer to one.
    pub fn handle_look(&mut self, now: Time, from: ServerId, message: LookMessage) {
        let LookMessage { owner, losses, number, body } = message;
        let (hot, context) = (&mut self.hot, &mut self.context);
        hot.routes.hear(from);
        let is_own = owner == context.state.id;
        let asker = |sought| Asker { server: from, number, sought };
        match body {
            _ if losses != context.map.mark_of_losses() || context.map.cell(owner).is_none() => {}
            LookBody::Forward(sought) if !is_own => {
                hot.forwarded_looks.ask(owner, sought.clone(), asker(sought));
            }
            LookBody::Read(sought) if is_own && sought.len() <= sharing::KEYS_MAX => {
                self.reading().read_for_look(now, asker(sought))
            }
            LookBody::Seen(sights, asked)
                if !is_own && asked.len() <= sharing::SENDINGS_MAX as usize =>
            {
                hot.handle_seen(now, context, (from, (owner, number)), (sights, asked))
            }
            LookBody::Forward(_) | LookBody::Read(_) | LookBody::Seen(..) => {}
        }
    }

    /// Sends the looks that are due, and goes on with the reads whose looks have ended. Call it before the replica
    /// is advanced, which sends their check.
    pub(crate) fn advance_looks(&mut self, now: Time) {
        self.hot.send_own_looks(now, &mut self.context);
        while let Some(message) = self.hot.to_itself.pop_front() {
            self.handle_look(now, self.context.config.me, message);
        }
        self.hot.send_forwarded_looks(now, &mut self.context);
        self.hot.release_impatient(now);
        for (requester, read) in std::mem::take(&mut self.hot.released) {
            self.reading().admit(now, requester, read);
        }
        self.hot.versions.forget_old(now);
    }

    /// Announces hot items, and has those of a group gather.
    pub(crate) fn advance_heat(&mut self, now: Time) {
        for (item, copies) in self.copies.grantor.iter_mut().flat_map(|it| it.take_revoked()) {
            self.hot.heat.note_revocations(item, copies);
        }
        let context = &mut self.context;
        let Findings { hot, pulled } = self.hot.heat.review(now, 3 * context.map.cells.len());
        if context.map.settings.placement != Placement::Adaptive || context.map.cells.len() < 2 {
            return;
        }
        hot.into_iter().for_each(|item| self.signs.announce_hot(item));
        let Some(leader) = &mut self.leader else { return };
        for same in pulled.chunk_by(|a, b| a.0 == b.0) {
            probe::hit("looks: hot items were sent to their group");
            let keys = same.iter().map(|it| it.1.clone()).collect();
            leader.order(now, context, Requester::NOBODY, same[0].0, keys);
        }
    }
}
