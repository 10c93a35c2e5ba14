//! Turns a connection's input into steps: one turn's worth, or refusals for reads that are too old.
//!
//! A connection runs one chunk at a time, and the router admits queries in order. So bounding what
//! is parsed for one chunk makes busy connections take turns.

use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, Bytes};

use super::input::Parsed;
use super::{Connection, Login, Sent, django_redis, join_budget};
use crate::command::words::is;
use crate::failure::name_refused;
use crate::queue::Room;
use crate::resp::{Command, Reply};
use crate::step::{Access, Step};
use crate::work::NAMED_BYTES_MAX;

/// The connections that are busy on one thread share this much memory for parsed commands. Guessed.
const QUEUE_BYTES_ALL: usize = 4 << 20;
/// Each may still have this much. Guessed: a pipeline of a thousand `GET`s.
const QUEUE_BYTES_USUAL: usize = 256 << 10;
/// And this much when memory is scarce. Guessed: one of a hundred.
const QUEUE_BYTES_MIN: usize = 32 << 10;
/// A client that hasn't logged in gets this much. Guessed: the commands of a handshake.
const STRANGER_QUEUE_BYTES: usize = 1 << 10;
/// The chunks that work off backlogs on one thread share this many keys to read. Guessed: 20 ms.
const TURN_KEYS_ALL: usize = 8192;
/// Each may still go on until it has this many. Guessed: usually one query.
const TURN_KEYS_MIN: usize = 64;

impl<S> Connection<'_, S> {
    /// What the queue may hold.
    pub(super) fn queue_room(&self) -> Room {
        if self.session.is_unauthenticated() {
            return Room { held_bytes: STRANGER_QUEUE_BYTES, read_keys: usize::MAX };
        }
        let gateway = &self.worker.gateway;
        let held_bytes = gateway.part_for_one_chunk(QUEUE_BYTES_ALL).max(QUEUE_BYTES_USUAL);
        let turn_keys = gateway.part_for_one_chunk(TURN_KEYS_ALL).max(TURN_KEYS_MIN);
        Room {
            held_bytes: held_bytes.min(gateway.memory.read_ahead_bytes().max(QUEUE_BYTES_MIN)),
            read_keys: if self.history.is_backlog() { turn_keys } else { usize::MAX },
        }
    }

    /// Turns the whole commands in the input into steps, for as long as the queue has room. A command
    /// with a long answer is deferred, unless the connection `has_turn` from the turnstile.
    pub(super) fn parse_ahead(&mut self, mut has_turn: bool) {
        let (was_logged_in, room) = (!self.session.is_unauthenticated(), self.queue_room());
        let (mut commands, mut reads) = (0, 0);
        while !self.session.has_ended()
            && !self.session.awaits_transaction()
            && !self.queue.is_full(room)
        {
            let parsed = if let Some(command) = self.deferred.take() {
                Ok(Some(Parsed::Command(command)))
            } else {
                self.queue.set_position(self.input.position());
                if self.refuse_unparsed() {
                    commands += 1;
                    continue;
                }
                self.input.parse(self.session.limits(), !self.session.is_unauthenticated())
            };
            match parsed {
                Ok(None) => break,
                Ok(Some(Parsed::Oversized(oversized))) => {
                    commands += 1;
                    (self.awaits_django_increment, self.sent) = (false, Sent::Other);
                    self.queue.push(self.session.refuse_oversized(&oversized), Bytes::new(), 0);
                }
                Ok(Some(Parsed::Command(Command { name: None, .. }))) => {}
                Ok(Some(Parsed::Command(Command { name: Some(name), arguments }))) => {
                    if self.session.answers_at_length(&name, &arguments)
                        && !std::mem::take(&mut has_turn)
                    {
                        self.deferred = Some(Command { name: Some(name), arguments });
                        break;
                    }
                    commands += 1;
                    self.worker.turnstile().note_command(arguments.len());
                    self.activity.note_command(&self.session, &name, &arguments);
                    self.awaits_django_increment = self.queue.is_empty()
                        && !self.outbox.has_remaining()
                        && django_redis::is_increment(&name, &arguments);
                    let is_alone = self.sent == Sent::Nothing && !self.outbox.has_remaining();
                    self.sent = match is_alone && self.session.may_be_phpredis() {
                        true => Sent::of(&name, &arguments),
                        false => Sent::Other,
                    };
                    let Self { session, input, queue, worker, .. } = self;
                    session.interpret(&name, arguments, |mut step, held_bytes| {
                        if let Step::Access(_, Access::Read { keys, .. }) = &step
                            && held_bytes <= NAMED_BYTES_MAX
                        {
                            if input.backlog.refuse(&worker.gateway.overload, input.bytes.len()) {
                                step = Step::Refused(name_refused(keys.iter().map(|it| &it[..])));
                            } else {
                                input.backlog.note_admitted();
                            }
                        }
                        reads += usize::from(step.is_pipelined_read());
                        queue.push(step, name.clone(), held_bytes);
                    });
                }
                Err(error) => {
                    self.worker.gateway.metrics.protocol_errors.inc();
                    self.session.end();
                    let step = Step::Reply(Reply::Error(format!("ERR Protocol error: {error}")));
                    self.queue.push(step, Bytes::new(), 0);
                }
            }
        }
        // After `RESET`, it has as long to log in as a new connection.
        if was_logged_in == self.session.is_unauthenticated() {
            self.reservation = join_budget(self.worker, &self.session);
            self.login = Login::from_now();
        }
        self.worker.counters().commands.fetch_add(commands, Relaxed);
        if reads > 0 {
            self.pacing.note_reads(huddle_net::clock::now(), reads);
        }
    }

    /// If the next command is a multi-get that is to be refused, does that straight from the input.
    /// Making a step of it first cost three times as much (`journal/overload.md`).
    fn refuse_unparsed(&mut self) -> bool {
        let (input, overload) = (&mut self.input, &self.worker.gateway.overload);
        if !input.backlog.may_refuse() || !self.session.reads_at_once() || input.is_dropping() {
            return false;
        }
        let Some((length, mut words)) = input.parser.peek(&input.bytes, self.session.limits())
        else {
            return false;
        };
        let is_multi_get = words.next().is_some_and(|it| is(it, "mget") || is(it, "huddle.fetch"));
        let unparsed_bytes = input.bytes.len() - length;
        if !is_multi_get
            || words.len() == 0
            || length > NAMED_BYTES_MAX
            || !input.backlog.refuse(overload, unparsed_bytes)
        {
            return false;
        }
        let error = name_refused(words);
        input.parser.skip(&mut input.bytes);
        (self.awaits_django_increment, self.sent) = (false, Sent::Other);
        let held_bytes = error.capacity();
        self.queue.push(Step::Refused(error), Bytes::new(), held_bytes);
        true
    }
}
