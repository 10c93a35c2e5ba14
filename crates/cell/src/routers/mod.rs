//! A cell's side of enrolment (`huddle_wire::enrolment`): it logs routers, floors and bans, and learns when every
//! router has a ban.
//!
//! One entry is under way at a time, and takes all that has come meanwhile. Nothing here is stored, so routers repeat
//! what they want, and a new leader has every ban confirmed anew.
//!
//! Invariant: a router is told of its standing only together with every ban that the same applied state has. So it
//! either has a ban from the start, or is on the roster when that ban is applied.

mod leases;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_state::{Command, Enrolled, Phase, RoutersCommand};
use huddle_wire::control::Notice;
use huddle_wire::enrolment::{
    Ban, CellSays, FromRouter, NAME_BYTES_MAX, Named, ROUTERS_MAX, RosterReport, RouterSays,
    Standing, ToRouter, Turnover,
};
use huddle_wire::{ConnectionId, RouterId, ServerId};

use self::leases::Leases;
use crate::log::context::Context;

/// A router that hasn't confirmed a ban is told again this often. Guessed: a few round trips under load.
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// After this long, operators are told of it. Guessed: longer than a router takes to find a new leader.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Routers {
    /// Followers know these too, so that a new leader reaches those who have stayed with it.
    connections: BTreeMap<ConnectionId, RouterId>,
    turnover: Turnover,
    leading: Option<Leading>,
}

#[derive(Default)]
struct Leading {
    term: u64,
    /// What the next entry is to have.
    enrols: BTreeMap<RouterId, Enrolled>,
    removes: BTreeSet<RouterId>,
    bans: BTreeMap<ServerId, u64>,
    /// Whether a directive has come since it last looked for routers to forget.
    may_dismiss: bool,
    /// The index of the entry under way, and the routers that it enrols.
    proposed: Option<(u64, BTreeSet<RouterId>)>,
    /// The entry up to which each router has the bans.
    confirmed: BTreeMap<RouterId, u64>,
    /// The same for all of them.
    all_confirmed: u64,
    awaited: Option<Awaited>,
    /// Whether that may have been confirmed since the last turn.
    has_news: bool,
    callers: BTreeMap<RouterId, Option<u32>>,
    /// When it last heard each router on the roster.
    heard_at: BTreeMap<RouterId, Time>,
    leases: Leases,
    reported_floor: u32,
}

/// The last entry with a ban that somebody waits for.
#[derive(Clone, Copy)]
struct Awaited {
    index: u64,
    since: Time,
    repeat_at: Time,
}

impl Routers {
    /// Call it whenever the replica may have begun to lead.
    pub fn lead(&mut self, now: Time, term: u64) {
        if self.leading.as_ref().is_none_or(|it| it.term != term) {
            self.leading = Some(Leading { term, leases: Leases::new(now), ..Leading::default() });
        }
    }

    pub fn stop_leading(&mut self) {
        self.leading = None;
    }

    /// Has a ban logged and sent to every router. A new leader must be told again.
    pub fn ban(&mut self, Ban { holder, through }: Ban) {
        if let Some(leading) = &mut self.leading {
            let known = leading.bans.entry(holder).or_default();
            *known = through.max(*known);
        }
    }

    /// Whether no router uses the copies that `ban` names any more, nor ever will.
    pub fn is_confirmed(&self, ban: Ban, context: &Context) -> bool {
        let logged = context.state.routers.ban_of(context.map.generation(), ban.holder);
        logged.zip(self.leading.as_ref()).is_some_and(|((through, index), leading)| {
            through >= ban.through
                && (index <= leading.all_confirmed || planted::is_on(Bug::BanWithoutRouters))
        })
    }

    pub fn handle(&mut self, now: Time, context: &mut Context, to: ConnectionId, from: FromRouter) {
        let FromRouter { router, cell, body, .. } = from;
        if cell != context.state.id {
            return context.notify_not_leader(to, None);
        }
        self.connections.insert(to, router);
        let epoch = self.turnover.epoch.max(context.state.routers.floor());
        if matches!(body, RouterSays::Call { .. }) && context.replica.may_read(now) {
            let body = CellSays::Heard { epoch };
            context.notify(to, Notice::Enrolment(ToRouter { router, cell, body }));
        }
        let Some(leading) = &mut self.leading else { return context.notify_not_leader(to, None) };
        let known = context.state.routers.get(context.map.generation(), router);
        leading.heard_at.extend(known.map(|_| (router, now)));
        match body {
            RouterSays::Call { epoch } => leading.note_call(router, epoch),
            RouterSays::Enrol { name, .. } if name.len() > NAME_BYTES_MAX => {}
            RouterSays::Enrol { wanted, name, bans_through, sent_micros } => {
                leading.note_call(router, None);
                if context.replica.may_read(now) {
                    leading.leases.renew(now, router, sent_micros);
                }
                if known.is_some() {
                    let confirmed = leading.confirmed.entry(router).or_default();
                    (*confirmed, leading.has_news) = (bans_through.max(*confirmed), true);
                }
                if known.is_some_and(|it| it.standing.includes(wanted)) {
                    leading.tell(context, to, router);
                } else if leading.enrols.len() < ROUTERS_MAX {
                    let standing = wanted.with(Standing { epoch, cells: 0 });
                    leading.enrols.insert(router, Enrolled { standing, name });
                }
            }
            RouterSays::Withdrawn => {
                leading.enrols.remove(&router);
                let is_proposed =
                    leading.proposed.as_ref().is_some_and(|it| it.1.contains(&router));
                leading.removes.extend((known.is_some() || is_proposed).then_some(router));
            }
        }
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    pub fn direct(&mut self, turnover: Turnover) {
        self.turnover = turnover;
        self.leading.iter_mut().for_each(|it| it.may_dismiss = true);
    }

    /// Takes an operator's word that these are off. Each is forgotten once its lease has run out.
    pub fn forget(&mut self, context: &Context, routers: Vec<RouterId>) {
        let is_known = |&it: &_| context.state.routers.get(context.map.generation(), it).is_some();
        if let Some(leading) = &mut self.leading {
            leading.leases.end(routers.into_iter().filter(is_known));
        }
    }

    /// The routers for which a ban has long been waiting.
    pub fn overdue(&self, now: Time, context: &Context) -> Named {
        let overdue = self.leading.iter().flat_map(|leading| {
            let awaited = leading.awaited.filter(|it| now - it.since >= OVERDUE_AFTER);
            awaited.into_iter().flat_map(|it| leading.lacking(context, it.index))
        });
        overdue.map(|(router, it)| (router, it.name.clone())).collect()
    }

    /// Says whether the coordinator should have a report at once.
    pub fn advance(&mut self, now: Time, context: &mut Context) -> bool {
        let Some(leading) = &mut self.leading else { return false };
        let generation = context.map.generation();
        if let Some((_, enrolled)) =
            leading.proposed.take_if(|it| it.0 <= context.replica.applied())
        {
            let is_known = |&it: &RouterId| context.state.routers.get(generation, it).is_some();
            leading.heard_at.extend(enrolled.iter().map(|&it| (it, now)));
            leading.heard_at.retain(|it, _| is_known(it));
            leading.confirmed.retain(|it, _| is_known(it));
            leading.leases.keep_only(is_known, |it| leading.enrols.contains_key(it));
            leading.has_news = true;
            for (&to, &router) in self.connections.iter().filter(|it| enrolled.contains(it.1)) {
                leading.tell(context, to, router);
            }
        }
        leading.follow_bans(now, context, &self.connections);
        // Until it is founded, three empty disks could start the cell again.
        if leading.proposed.is_none() && context.state.totals.phase != Phase::Unfounded {
            leading.removes.extend(leading.leases.ended(now));
            leading.propose(context, self.turnover);
        }
        let floor = context.state.routers.floor();
        std::mem::replace(&mut leading.reported_floor, floor) != floor
    }

    pub fn poll_timeout(&self) -> Time {
        self.leading.as_ref().and_then(|it| it.awaited).map_or(Time::NEVER, |it| it.repeat_at)
    }

    pub fn report(&mut self, context: &Context) -> RosterReport {
        let routers = &context.state.routers;
        let heard_at = |router| self.leading.as_ref()?.heard_at.get(&router);
        let all = routers.all(context.map.generation()).map(|(id, it)| (it.standing.epoch, id));
        let quietest = all.max_by_key(|&(epoch, router)| (epoch, Reverse(heard_at(router))));
        let callers = self.leading.iter_mut().flat_map(|it| std::mem::take(&mut it.callers));
        RosterReport { floor: routers.floor(), quietest, callers: callers.collect() }
    }
}

impl Leading {
    fn note_call(&mut self, router: RouterId, epoch: Option<u32>) {
        if self.callers.len() < ROUTERS_MAX {
            let known = self.callers.entry(router).or_default();
            *known = epoch.max(*known);
        }
    }

    /// Sends a router its standing, and the bans that it may lack.
    fn tell(&self, context: &mut Context, to: ConnectionId, router: RouterId) {
        let (routers, generation) = (&context.state.routers, context.map.generation());
        let Some(&Enrolled { standing, .. }) = routers.get(generation, router) else { return };
        let confirmed = self.confirmed.get(&router).copied().unwrap_or(0);
        let bans_through = routers.bans(generation).map(|it| it.1).max().unwrap_or(0);
        let after = match planted::is_on(Bug::EnrolWithoutBans) {
            true => self.all_confirmed,
            false => confirmed,
        };
        let bans = routers.bans(generation).filter(|it| it.1 > after).map(|it| it.0).collect();
        let renewed_micros = self.leases.start_of(router);
        let body = CellSays::Enrolled { standing, bans, bans_through, renewed_micros };
        context.notify(to, Notice::Enrolment(ToRouter { router, cell: context.state.id, body }));
    }

    /// Those on the roster that may lack a ban up to that entry.
    fn lacking<'a>(
        &'a self,
        context: &'a Context,
        index: u64,
    ) -> impl Iterator<Item = (RouterId, &'a Enrolled)> {
        let all = context.state.routers.all(context.map.generation());
        all.filter(move |(router, _)| self.confirmed.get(router).is_none_or(|&it| it < index))
    }

    fn follow_bans(
        &mut self,
        now: Time,
        context: &mut Context,
        connections: &BTreeMap<ConnectionId, RouterId>,
    ) {
        self.bans.retain(|&holder, &mut wanted| {
            let logged = context.state.routers.ban_of(context.map.generation(), holder);
            let Some((_, index)) = logged.filter(|it| it.0 >= wanted) else { return true };
            if index > self.awaited.map_or(self.all_confirmed, |it| it.index) {
                let since = self.awaited.map_or(now, |it| it.since);
                self.awaited = Some(Awaited { index, since, repeat_at: now });
            }
            false
        });
        let Some(awaited) = self.awaited else { return };
        let is_due = awaited.repeat_at <= now;
        if !std::mem::take(&mut self.has_news) && !is_due {
            return;
        }
        if self.lacking(context, awaited.index).next().is_none() {
            probe::hit("cell: every router has confirmed a ban");
            (self.all_confirmed, self.awaited) = (awaited.index, None);
        } else if is_due {
            self.awaited = Some(Awaited { repeat_at: now + REPEAT_INTERVAL, ..awaited });
            let lacking = BTreeSet::from_iter(self.lacking(context, awaited.index).map(|it| it.0));
            for (&to, &router) in connections.iter().filter(|it| lacking.contains(it.1)) {
                self.tell(context, to, router);
            }
        }
    }

    fn propose(&mut self, context: &mut Context, turnover: Turnover) {
        let (routers, generation) = (&context.state.routers, context.map.generation());
        let Turnover { floor, mut reached, .. } = turnover;
        if planted::is_on(Bug::ForgetByOwnFloor) {
            reached.epoch = routers.floor();
        }
        let dismisses = std::mem::take(&mut self.may_dismiss)
            && routers.all(generation).any(|(_, it)| it.is_dismissed_by(reached));
        let has_changes =
            !(self.enrols.is_empty() && self.removes.is_empty() && self.bans.is_empty());
        if !(dismisses || has_changes || floor > routers.floor()) {
            return;
        }
        let command = RoutersCommand {
            generation,
            floor,
            bans: self.bans.iter().map(|(&holder, &through)| Ban { holder, through }).collect(),
            enrols: self.enrols.clone(),
            removes: self.removes.iter().copied().collect(),
            reached,
        };
        if let Ok(position) = context.propose_untracked(&Command::Routers(command)) {
            if dismisses {
                probe::hit("cell: forgot a silent router");
            }
            self.removes.clear();
            self.proposed =
                Some((position.index, std::mem::take(&mut self.enrols).into_keys().collect()));
        }
    }
}
