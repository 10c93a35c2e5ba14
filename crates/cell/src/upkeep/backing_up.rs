//! A leader's part in a backup: it answers requests, proposes the entries, and keeps the time.
//!
//! Nothing here is trusted, and a new leader starts from the state (`state::backup`). It goes on with
//! a backup whose cut was confirmed, and holds no commit back for any other.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis};
use huddle_state::{
    BackupCommand, BackupStage, Command, Cut, ItemKey, PagePlan, PageReader, Record, State,
};
use huddle_store::Lookup;
use huddle_wire::backup::{
    BackupId, BackupReply, BackupRequest, GRACE_MAX, Lapse, PAUSE_MAX, SILENCE_MAX, Standing,
};
use huddle_wire::control::Notice;
use huddle_wire::dump::LOAD_ENTRIES_MAX;
use huddle_wire::keyspace::{Cursor, is_within_limit};
use huddle_wire::snapshot::UNHEARD_LEAD_MILLIS;

use crate::log::context::Context;
use crate::log::proposal::Requester;
use crate::upkeep::announced_loads::AnnouncedLoads;

/// Any more are told to ask again. Derived: a backup's most connections, and a few others.
const WAITING_MAX: usize = 80;
/// How often it looks again while anything is under way. Guessed.
const INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct BackingUp {
    waiting: Vec<Waiting>,
    /// Its last entry. It proposes one at a time.
    proposed: u64,
    heard_at: Time,
    /// The silence that the backup outlasts while nothing waits for it.
    grace: Duration,
    /// Until when it holds commits back.
    pause_ends_at: Option<Time>,
    due: Time,
    loads: AnnouncedLoads,
}

struct Waiting {
    requester: Requester,
    id: BackupId,
    request: BackupRequest,
    /// A page whose values are being read from the disk, on another thread.
    cold_page: Option<Receiver<BackupReply>>,
    is_new: bool,
}

impl BackingUp {
    pub fn new(now: Time, term: u64) -> Self {
        let mut loads = AnnouncedLoads::default();
        if term > 1 {
            loads.note_other_lister(now);
        }
        Self {
            waiting: Vec::new(),
            proposed: 0,
            heard_at: now,
            grace: SILENCE_MAX,
            pause_ends_at: None,
            due: now,
            loads,
        }
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(mut self, now: Time, context: &mut Context) {
        self.end_pause(now, context);
        for Waiting { requester, .. } in self.waiting {
            context.notify_not_leader(requester.connection, Some(requester.id));
        }
    }

    pub fn handle(
        &mut self,
        context: &mut Context,
        requester: Requester,
        id: BackupId,
        request: BackupRequest,
    ) {
        match self.waiting.len() < WAITING_MAX {
            true => {
                self.waiting.push(Waiting { requester, id, request, cold_page: None, is_new: true })
            }
            false => reply(context, requester, BackupReply::NotYet),
        }
    }

    pub fn advance(&mut self, now: Time, context: &mut Context, wall_time: UnixMillis) {
        if self.pause_ends_at.is_some_and(|at| at <= now) {
            self.end_pause(now, context);
        }
        if context.map.stocked_cells().next() != Some(context.state.id) {
            self.loads.note_other_lister(now);
        }
        let mut has_paged = false;
        for mut waiting in std::mem::take(&mut self.waiting) {
            // One page a turn, so that queries get between them.
            let is_page = matches!(waiting.request, BackupRequest::Page { .. });
            match (!is_page || !has_paged)
                .then(|| self.answer(now, context, &mut waiting, wall_time))
            {
                Some(Some(answer)) => {
                    has_paged |= is_page;
                    reply(context, waiting.requester, answer);
                }
                _ => self.waiting.push(waiting),
            }
        }
        if context.state.backup.is_none() || context.is_draining() {
            self.grace = SILENCE_MAX;
        }
        self.due = match context.state.backup {
            None => Time::NEVER,
            Some(backup) if self.is_over(now, backup.stage) => {
                self.propose(context, backup.id, BackupCommand::End);
                now + INTERVAL
            }
            Some(_) => self.pause_ends_at.unwrap_or(self.heard_at + self.grace),
        };
        if !self.waiting.is_empty() {
            self.due = if has_paged { now } else { now + INTERVAL };
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.due
    }

    fn is_over(&self, now: Time, stage: BackupStage) -> bool {
        match stage {
            BackupStage::Ended(_) => true,
            BackupStage::Cut(_) => self.pause_ends_at.is_none(),
            _ => now - self.heard_at >= self.grace,
        }
    }

    /// None if the request must wait.
    fn answer(
        &mut self,
        now: Time,
        context: &mut Context,
        Waiting { id, request, cold_page, is_new, .. }: &mut Waiting,
        wall_time: UnixMillis,
    ) -> Option<BackupReply> {
        use {BackupRequest as Request, BackupStage as Stage};
        let (id, stage, is_new) = (*id, context.state.stage_of(*id), std::mem::take(is_new));
        if stage.is_some() || context.state.backup.is_none() {
            self.heard_at = now;
        }
        let is_recovering =
            context.state.totals.recovery.is_under_way() || context.is_reconciling();
        let is_flushing =
            !context.state.flushes.open.is_empty() && !planted::is_on(Bug::CutBesideFlush);
        Some(match (&*request, stage) {
            (Request::Standing, _) => BackupReply::Standing(standing(now, context, wall_time)),
            // It may have been deposed.
            (Request::Announce { .. }, _) if !context.replica.may_read(now) => BackupReply::NotYet,
            (&Request::Announce { bytes }, _) => self
                .loads
                .announce(now, id, bytes)
                .map_or(BackupReply::NotYet, |bytes| BackupReply::Ahead { bytes }),
            (Request::Origins(keys) | Request::OriginsHere(keys), _) => origins(context, keys),
            (&Request::Saved(shard), _) => {
                let saved = State::saved_shards(context.replica.table(), id);
                match shard {
                    None => BackupReply::Saved(saved),
                    Some(shard) if stage.is_some() && !saved.contains(&shard) => {
                        self.propose(context, id, BackupCommand::Saved(shard));
                        return None;
                    }
                    Some(_) => BackupReply::Done,
                }
            }
            (Request::End, Some(Stage::Ended(_)) | None) => BackupReply::Done,
            (Request::End, Some(_)) => {
                self.end_pause(now, context);
                self.propose(context, id, BackupCommand::End);
                return None;
            }
            (_, Some(Stage::Ended(lapse))) => BackupReply::Refused(lapse),
            (Request::Still, _) if is_recovering => BackupReply::Refused(Lapse::Recovering),
            // The first only spares the commits a pause that would be in vain.
            (Request::Still, None) | (Request::Resume { .. }, Some(Stage::Cut(_)))
                if is_flushing =>
            {
                BackupReply::Refused(Lapse::Flushing)
            }
            (Request::Still, None) => match context.state.backup.map(|it| it.stage) {
                Some(Stage::Ended(_)) => BackupReply::NotYet,
                Some(_) if now - self.heard_at >= SILENCE_MAX => {
                    self.grace = SILENCE_MAX;
                    BackupReply::NotYet
                }
                Some(_) => BackupReply::Refused(Lapse::Busy),
                None => {
                    self.propose(context, id, BackupCommand::Still);
                    return None;
                }
            },
            (Request::Still, Some(_)) if context.state.has_staged_items() => BackupReply::NotYet,
            (&Request::Cut { until }, Some(Stage::Stilling))
                if is_new && until > now || self.pause_ends_at.is_some() =>
            {
                let until = *self.pause_ends_at.get_or_insert(until.min(now + PAUSE_MAX));
                context.pause.set(now, until);
                if context.state.may_cut() {
                    self.propose(context, id, BackupCommand::CutKeepingPages { wall_time });
                }
                return None;
            }
            (Request::Cut { .. }, Some(Stage::Cut(Cut { index, wall_time }))) => {
                BackupReply::Cut { index, time: wall_time.max(context.state.time_reached()) }
            }
            (&Request::Resume { index, time }, Some(Stage::Cut(cut))) if cut.index == index => {
                // A write that follows might renew an item that is left out. Nor may a fast cell end another's lives.
                if wall_time < time && time <= wall_time.plus(UNHEARD_LEAD_MILLIS) {
                    return None;
                }
                let cut = Cut { index, wall_time: time.min(wall_time).max(cut.wall_time) };
                if self.propose(context, id, BackupCommand::ConfirmAsOf(cut)) {
                    self.end_pause(now, context);
                }
                return None;
            }
            (&Request::Resume { index, .. }, Some(Stage::Confirmed(cut))) if cut.index == index => {
                BackupReply::Resumed { targets: context.state.targets() }
            }
            (Request::Page { from, to, after }, Some(Stage::Confirmed(cut))) => {
                match cold_page.as_ref().map(Receiver::try_recv) {
                    Some(Ok(page)) => return Some(page),
                    Some(Err(TryRecvError::Empty)) => return None,
                    Some(Err(TryRecvError::Disconnected)) | None => {}
                }
                let plan = Arc::new(plan_page(context, cut, (*from, *to), after.as_deref()));
                let keys = plan.items.iter().map(|(section, key)| (*section, &key[..]));
                let (table, shared) = (context.replica.table_mut(), Arc::clone(&plan));
                *cold_page =
                    context.fetching.read_if_cold(table, keys, move |it| read_page(it, &shared));
                cold_page.is_none().then(|| read_page(context.replica.table(), &plan))?
            }
            (&Request::KeepFor { seconds }, Some(Stage::Confirmed(_))) => {
                self.grace = Duration::from_secs(seconds.into()).clamp(SILENCE_MAX, GRACE_MAX);
                BackupReply::Done
            }
            (Request::Still, Some(_)) | (Request::Keep, Some(Stage::Confirmed(_))) => {
                BackupReply::Done
            }
            _ => BackupReply::Refused(Lapse::Ended),
        })
    }

    /// Says whether the entry is in the log. If not, it is asked for again.
    fn propose(&mut self, context: &mut Context, id: BackupId, command: BackupCommand) -> bool {
        self.proposed <= context.replica.applied()
            && (context.propose_untracked(&Command::Backup(id, command)))
                .is_ok_and(|entry| (self.proposed = entry.index, true).1)
    }

    fn end_pause(&mut self, now: Time, context: &mut Context) {
        if self.pause_ends_at.take().is_some() {
            context.pause.set(now, now);
        }
    }
}

pub(crate) fn origins(context: &Context, keys: &[(huddle_wire::KeyHash, u64)]) -> BackupReply {
    let origin = |&(key, index): &_| context.state.arrivals.origin(index, key);
    BackupReply::Origins(keys.iter().take(LOAD_ENTRIES_MAX).map(origin).collect())
}

fn standing(now: Time, context: &Context, wall_time: UnixMillis) -> Standing {
    let totals = &context.state.totals;
    Standing {
        now,
        wall_time,
        room_bytes: (i64::try_from(totals.limit_bytes()).unwrap_or(i64::MAX))
            .saturating_sub_unsigned(totals.record_bytes()),
        key_bytes: totals.fill.key_bytes(),
        may_evict: totals.fill.evictable_bytes(&context.map.service.removal_rules()) > 0,
        applied: context.replica.applied(),
        last_eviction: context.state.removals.last_eviction,
    }
}

fn plan_page(
    context: &Context,
    cut: Cut,
    (from, to): (Cursor, Cursor),
    after: Option<&[u8]>,
) -> PagePlan {
    match from.first_hash().filter(|_| after.is_none_or(is_within_limit)) {
        Some(from) => cut.plan_page(context.replica.table(), (from, after), to),
        None => PagePlan { items: Vec::new(), last: None },
    }
}

fn read_page(table: &dyn Lookup, PagePlan { items, last }: &PagePlan) -> BackupReply {
    let read = |&(section, ref key): &(_, Bytes)| {
        let item = ItemKey::new(key);
        let record = item.within(section, |name| table.get(name));
        let record = record.map(|record| PageReader::at_cut(table, item).whole_record(record));
        let value = record.and_then(|record| Record::into_value(record).ok()?);
        (key.clone(), value.expect("the plan has just found it"))
    };
    BackupReply::Page { items: items.iter().map(read).collect(), last: last.clone() }
}

fn reply(context: &mut Context, Requester { connection, id, .. }: Requester, reply: BackupReply) {
    context.notify(connection, Notice::Backup { id, reply });
}
