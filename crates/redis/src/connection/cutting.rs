//! Taking the next batch from the front of the queue.
//!
//! - Consecutive reads are queries: one, unless the client means them to be several.
//! - Consecutive writes are one commit, with any few reads that come between them.
//! - Consecutive commands that run beside the gateway are one commit too, with any few writes that follow one of them.
//! - A task, a `WATCH`, and a transaction that has a watch or a task, each run alone.

use bytes::Bytes;
use huddle_base::Time;
use huddle_script::Part;
use huddle_wire::commit::Commit;
use huddle_wire::keys::Keys;
use huddle_wire::limits::COMMAND_KEYS_MAX;
use huddle_wire::step::{Action, Call, Step};

use super::{Connection, Entry, Kind, Running};
use crate::batch::{Asked, Batch, Work};
use crate::failure::Failure;
use crate::request::{Data, Form, Member, Request};

/// A batch that could be cut has at most this many keys. Derived: one request to one server.
pub(super) const KEYS_MAX: usize = huddle_wire::limits::REQUEST_KEYS_MAX;
/// And at most this many bytes of commands. Derived: less than a cell takes for one key.
const BYTES_MAX: usize = 2 << 20;
/// Reads of more keys than this end a commit. Guessed: fewer teach placement little, and a query of their own
/// would make the writes behind them wait for another sync.
const JOINED_READ_KEYS_MAX: usize = 8;
/// Writes of more keys than this end a batch that runs beside the gateway, which must first read their records. Guessed.
const JOINED_WRITE_KEYS_MAX: usize = 16;
/// A command that has lost its time to others gets one part in this many of a deadline more. Derived: by default,
/// that is still within the 5 s that redis-py waits.
pub(super) const GRACE_DIVISOR: u32 = 3;
/// Measured: the search, the request and the result of one key.
const READ_KEY_BYTES: usize = 320;
const WRITTEN_KEY_BYTES: usize = 560;

const IN_DOUBT: &str = "an earlier write of this connection may yet be applied";
const TIME_IS_UP: &str = "its time ran out";
const EARLIER_MOVE_FAILED: &str = "an earlier command of this pipeline ran out of time";

/// How a request may share a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sharing {
    /// It needs no work.
    Ready,
    Read,
    Write,
    Beside,
    Alone,
}

impl Connection {
    /// The oldest request must need work. If it can't have any, it fails.
    pub(super) fn cut(&mut self, now: Time) -> Option<Batch> {
        let (since, deadline) = (*self.waiting_since.get_or_insert(now), self.bounds.deadline);
        let (due, grace) = (since + deadline, deadline / GRACE_DIVISOR);
        let is_hasty = self.pipeline.is_late;
        let mut batch = Batch {
            work: Work::AwaitDoubt,
            ends_by: due,
            is_hasty,
            commands: 1,
            can_be_cut: false,
            is_medley: false,
            keys_at_once: self.sizes.keys_with_room(),
            work_bytes: 0,
            reply_bytes: 0,
            turn: None,
        };
        if let Some(join) = self.queue[0].request.owed_join() {
            let batch = Batch { work: Work::OwedJoin(join), ends_by: Time::NEVER, ..batch };
            return Some(self.begin(now, batch, Kind::Task, 1));
        }
        let doubted = self.doubted_places();
        self.doubts.are_overdue |= !doubted.is_empty() && now >= due;
        if !doubted.is_empty() && !is_hasty && !self.doubts.are_overdue {
            return Some(batch);
        }
        for place in doubted.into_iter().filter(|&place| place > 0) {
            self.fail(place, Failure::Unavailable, IN_DOUBT);
        }
        let oldest = &self.queue[0].request;
        if self.doubts.hold_back(oldest) {
            self.fail(0, Failure::Unavailable, IN_DOUBT);
            return None;
        } else if now >= due + grace && oldest.has_acted() {
            self.fail_remaining_tasks(TIME_IS_UP);
            return None;
        } else if now >= due + grace {
            self.fail_run(0, TIME_IS_UP);
            return None;
        }
        batch.ends_by = due.max((now + grace).min(due + grace));
        let for_hub = oldest.work_for_hub();
        let (kind, span) = match (oldest.next_task(), sharing(oldest), data(oldest)) {
            (Some(task), ..) if is_hasty && task.kind.places_keys() => {
                self.fail(0, Failure::Unavailable, EARLIER_MOVE_FAILED);
                return None;
            }
            _ if for_hub.is_some() => {
                self.pipeline.has_written = true;
                batch.work = for_hub?;
                (Kind::Task, 1)
            }
            (Some(task), ..) => {
                self.give_task(task.clone(), &mut batch);
                (Kind::Task, 1)
            }
            (None, Sharing::Read, _) => {
                batch.is_medley = self.queue[0].is_in_medley;
                (Kind::Queries, self.span(Sharing::Read))
            }
            (None, sharing, Some(Data::Parts(_))) => (Kind::Program, self.span(sharing)),
            (None, sharing, _) => (Kind::Commit, self.span(sharing)),
        };
        if kind != Kind::Task {
            self.give_data(kind, span, &mut batch);
            batch.turn = self.queue[0].request.wish_for_turn(due + grace);
        }
        Some(self.begin(now, batch, kind, span))
    }

    fn begin(&mut self, now: Time, batch: Batch, kind: Kind, span: usize) -> Batch {
        let Batch { commands, can_be_cut, reply_bytes, .. } = batch;
        self.running =
            Some(Running { span, commands, can_be_cut, kind, began_at: now, reply_bytes });
        self.close_run_before(span);
        batch
    }

    /// The places of the requests that the oldest must wait with, and that a doubt holds back. Consecutive reads
    /// are one snapshot, so they wait together.
    fn doubted_places(&self) -> Vec<usize> {
        if self.doubts.is_empty() {
            return Vec::new();
        }
        let is_read = |it: &&Entry| matches!(sharing(&it.request), Sharing::Read | Sharing::Ready);
        let together = self.queue.iter().take_while(is_read).count().max(1);
        let is_held = |request: &Request| !request.is_ready() && self.doubts.hold_back(request);
        (0..together).filter(|&place| is_held(&self.queue[place].request)).collect()
    }

    /// How many of the oldest requests go together. Only a batch of reads ends with a read.
    fn span(&self, first: Sharing) -> usize {
        let (keys_max, commands_max) = match first {
            Sharing::Read => (self.sizes.read_keys_max(), usize::MAX),
            Sharing::Write => (KEYS_MAX, self.sizes.writes_max),
            Sharing::Beside => (KEYS_MAX, self.sizes.programs_max),
            Sharing::Ready | Sharing::Alone => return 1,
        };
        let (mut span, mut commands, mut keys, mut bytes, mut joined_keys) = (1, 0, 0, 0, 0);
        let (mut run_start, mut span_before_run) = (0, 1);
        for (place, entry @ Entry { request, held_bytes, .. }) in self.queue.iter().enumerate() {
            let (own, count) = (sharing(request), request.key_count());
            if own == Sharing::Ready
                && (first == Sharing::Read || !matches!(request, Request::Last))
            {
                continue;
            }
            (commands, keys, bytes) = (commands + 1, keys + count, bytes + held_bytes);
            joined_keys = if own == first { 0 } else { joined_keys + count };
            let may_join = match (first, own, request) {
                (.., Request::Plain(Form::Fetch | Form::Locate, _)) => false,
                (Sharing::Write, Sharing::Read, _) => joined_keys <= JOINED_READ_KEYS_MAX,
                (Sharing::Beside, Sharing::Write, _) => joined_keys <= JOINED_WRITE_KEYS_MAX,
                _ => false,
            };
            if !entry.is_in_run_of(&self.queue[run_start]) {
                (run_start, span_before_run) = (place, span);
            }
            let fits = run_start == 0
                || entry.is_in_medley == self.queue[0].is_in_medley
                    && commands <= commands_max
                    && keys <= keys_max
                    && bytes <= BYTES_MAX;
            if !(fits && (own == first || may_join)) || self.doubts.hold_back(request) {
                return span_before_run;
            } else if own == first || own == Sharing::Write {
                span = place + 1;
            }
        }
        span
    }

    fn give_data(&mut self, kind: Kind, span: usize, batch: &mut Batch) {
        let entries = || self.queue.range(..span).filter(|entry| !entry.request.is_ready());
        let keys = entries().map(|entry| entry.request.key_count()).sum::<usize>();
        let expected = || match &self.queue[0].request {
            Request::Unit(unit) => unit.expected.clone(),
            _ => Vec::new(),
        };
        batch.commands = entries().count();
        let units = || if batch.commands > 1 { units(entries(), kind) } else { Vec::new() };
        batch.can_be_cut = span > 1 && !self.queue[span - 1].is_in_run_of(&self.queue[0]);
        batch.work_bytes =
            keys * if kind == Kind::Queries { READ_KEY_BYTES } else { WRITTEN_KEY_BYTES };
        batch.reply_bytes = self.sizes.reply_bytes(kind, keys).min(self.bounds.reply_bytes_max);
        batch.work = match (kind, &self.queue[0].request) {
            (Kind::Queries, _) => Work::Queries(queries(entries(), keys)),
            (Kind::Program, _) => {
                let parts =
                    entries().filter_map(|it| data(&it.request)).flat_map(|data| match data {
                        Data::Parts(parts) => parts.clone(),
                        Data::Steps(steps) => steps.iter().cloned().map(Part::Step).collect(),
                    });
                Work::Program { parts: parts.collect(), units: units(), expected: expected() }
            }
            (_, first) => {
                let (mut commit, reply_bytes_max) = (Commit::default(), batch.reply_bytes);
                match first {
                    Request::Watch(keys) => commit.watched = keys.clone(),
                    _ => entries().for_each(|entry| add_steps(&entry.request, &mut commit.steps)),
                }
                Work::Commit(Commit {
                    expected: expected(),
                    reply_bytes_max,
                    units: units().into(),
                    ..commit
                })
            }
        };
        self.pipeline.has_written |=
            kind != Kind::Queries && entries().any(|it| it.request.writes());
    }
}

#[inline]
pub(super) fn sharing(request: &Request) -> Sharing {
    match request {
        Request::Plain(..) => Sharing::Read,
        _ if request.is_ready() => Sharing::Ready,
        Request::Unit(unit)
            if unit.expected.is_empty()
                && !unit.members.iter().any(|(_, it)| matches!(it, Member::Task { .. })) =>
        {
            match unit.data {
                Some(Data::Parts(_)) => Sharing::Beside,
                _ if unit.writes => Sharing::Write,
                // A query counts a key each time that it comes, and a commit only once.
                _ if unit.data_len() > COMMAND_KEYS_MAX => Sharing::Alone,
                _ => Sharing::Read,
            }
        }
        _ => Sharing::Alone,
    }
}

pub(super) fn data(request: &Request) -> Option<&Data> {
    if let Request::Unit(unit) = request { unit.data.as_ref() } else { None }
}

/// One for each run of requests with the same number. One that only asks for strings needs no steps.
fn queries<'a>(entries: impl Iterator<Item = &'a Entry>, mut all_keys: usize) -> Vec<Asked> {
    let (mut queries, mut number) = (Vec::new(), None);
    for Entry { request, query, .. } in entries {
        if number.replace(query) != Some(query) {
            // Most batches are one query.
            let count = std::mem::take(&mut all_keys).max(request.key_count());
            let key_bytes = request.keys().next().map_or(0, |key| key.len() + key.len() / 4);
            queries.push(match request {
                Request::Plain(Form::Locate, _) => Asked::Cells(Keys::default()),
                Request::Plain(..) => Asked::Strings(Keys::with_capacity(count, count * key_bytes)),
                _ => Asked::Steps(Vec::with_capacity(count)),
            });
        }
        match (queries.last_mut().expect("one has been begun"), request) {
            (Asked::Strings(all) | Asked::Cells(all), Request::Plain(_, keys)) => {
                keys.iter().for_each(|key| all.push(key));
            }
            (Asked::Steps(steps), _) => add_steps(request, steps),
            (asked, _) => {
                let mut steps =
                    Vec::from_iter(asked.keys().map(|key| get(&Bytes::copy_from_slice(key))));
                add_steps(request, &mut steps);
                *asked = Asked::Steps(steps);
            }
        }
    }
    queries
}

/// Numbers each request's steps or parts alike. A read's steps needn't stay together, since it has no effect.
fn units<'a>(entries: impl Iterator<Item = &'a Entry>, kind: Kind) -> Vec<u32> {
    let mut units = Vec::new();
    for Entry { request, .. } in entries {
        let count =
            if let Request::Unit(it) = request { it.data_len() } else { request.key_count() };
        let (first, is_one) = (units.len() as u32, kind == Kind::Program || request.writes());
        units.extend((first..).take(count).map(|own| if is_one { first } else { own }));
    }
    units
}

fn add_steps(request: &Request, steps: &mut Vec<Step>) {
    match (request, data(request)) {
        (Request::Plain(_, keys), _) => steps.extend(keys.iter().map(get)),
        (_, Some(Data::Steps(own))) => steps.extend_from_slice(own),
        _ => {}
    }
}

pub(super) fn get(key: &Bytes) -> Step {
    let command = huddle_commands::find(b"get").and_then(|row| row.number());
    let call = Call { command: command.expect("cells run GET"), words: Vec::new() };
    Step { key: key.clone(), action: Action::Call(call) }
}
