//! Gives a connection's input to its state machine: one turn's worth, with refusals for reads that are too old.
//!
//! A connection runs one batch at a time, and the router admits queries in order. So bounding what
//! is parsed for one turn makes busy connections take turns. Reads that must be one snapshot are parsed whole, however: where
//! they pass a turn's room, they wait for memory as a batch does.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::{Buf, Bytes};
use huddle_base::Time;
use huddle_client::Load;
use huddle_commands::words::is;
use huddle_net::clock;
use huddle_redis::resp::{Command, Words};
use huddle_redis::table::Spec;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::coop::unconstrained;
use tokio::time::timeout_at;

use super::input::{INPUT_BYTES_USUAL, Parsed};
use super::running::NO_ROOM;
use super::{Login, Shell};

/// The most commands to parse ahead. Guessed.
const COMMANDS_MAX: usize = 4096;
/// The connections that are busy on one thread share this much memory for parsed commands. Guessed.
const QUEUE_BYTES_ALL: usize = 4 << 20;
/// Each may still have this much. Guessed: a pipeline of a thousand `GET`s.
const QUEUE_BYTES_USUAL: usize = 256 << 10;
/// And this much when memory is scarce. Guessed: one of a hundred.
const QUEUE_BYTES_MIN: usize = 32 << 10;
/// A client that hasn't logged in gets this much. Guessed: the commands of a handshake.
const STRANGER_QUEUE_BYTES: usize = 1 << 10;
/// The batches that work off backlogs on one thread share this many keys to read. Guessed: 20 ms.
const TURN_KEYS_ALL: usize = 8192;
/// Each may still go on until it has this many. Guessed: usually one query.
const TURN_KEYS_MIN: usize = 64;
/// So many batches keep a full thread at work without reading ahead, which would only risk answers that come out of
/// order, and take reads that could still be refused. Guessed.
const FILLING_BATCHES_MIN: usize = 4;
/// What one more read of a snapshot takes, parsed and running, beside its words. Derived: those of a `GET`.
const RUN_KEY_BYTES: usize = 768;
/// Derived: `GET` of a short key.
const READ_COMMAND_BYTES_MIN: usize = 20;

/// A turn is full once it has reached either of these.
#[derive(Clone, Copy)]
pub(super) struct Room {
    held_bytes: usize,
    read_keys: usize,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    /// Parses all that has arrived of the last reads' snapshot, and waits for more if that usually pays. Returns false
    /// if there is no room for it until the client has read its replies.
    pub(super) async fn parse_rest_of_pipeline(&mut self, mut room: Room) -> io::Result<bool> {
        while self.connection.takes_commands() && !self.worker.gateway.is_stopping() {
            let (input, keys_left) = (&self.socket.input, self.connection.keys_left_in_run());
            if self.is_full(room) {
                let has_more = input.may_have_more || !input.is_empty();
                let Some(keys) = keys_left.filter(|_| has_more) else { break };
                let Some(bytes) = Box::pin(self.await_room_for_run(keys)).await else {
                    return Ok(!self.lacks_room);
                };
                room.held_bytes = self.connection.queued().held_bytes + bytes;
            } else if keys_left.is_some()
                && input.may_have_more
                && !input.is_dropping()
                && !input.awaits_long_word()
                && self.socket.has_room_for_input()
            {
                // The runtime learns only between turns what its sockets have.
                tokio::task::yield_now().await;
                let reading = poll_fn(|it| Poll::Ready(self.socket.poll_read(it)));
                _ = unconstrained(reading).await?;
            } else if self.ends_with_read
                && !input.has_ended
                && input.bytes.len() < INPUT_BYTES_USUAL
                && let Some(until) = self.pacing.wait_until(!input.bytes.is_empty())
                && let Ok(read) =
                    timeout_at(clock::instant(until), poll_fn(|it| self.socket.poll_read(it))).await
            {
                read?;
            } else {
                break;
            }
            self.parse_ahead(room);
            if !self.holding.grow(self.held_bytes()) {
                return self.close_for_memory().await.map(|()| false);
            }
        }
        Ok(true)
    }

    /// Reserves memory for up to `keys` more keys, all at once, so that connections don't each hold a part and wait for
    /// the rest. Gives how much.
    async fn await_room_for_run(&mut self, mut keys: usize) -> Option<usize> {
        let input = &self.socket.input;
        if !input.may_have_more {
            keys = keys.min(input.bytes.len() / READ_COMMAND_BYTES_MIN);
        }
        let wanted_bytes =
            (keys + self.connection.queued().commands) * RUN_KEY_BYTES + input.bytes.len();
        let bytes = self.holding.at_most(wanted_bytes).max(QUEUE_BYTES_MIN);
        let has_room = self.holding.try_reserve(bytes);
        self.lacks_room = !has_room && self.socket.outbox.has_remaining();
        if has_room || !self.lacks_room && self.reserve(bytes, Time::NEVER).await {
            return Some(bytes);
        } else if !self.lacks_room {
            self.connection.refuse_open_run(NO_ROOM);
        }
        None
    }
}

impl<S> Shell<'_, S> {
    pub(super) fn room(&self) -> Room {
        if self.is_stranger {
            return Room { held_bytes: STRANGER_QUEUE_BYTES, read_keys: usize::MAX };
        }
        let gateway = &self.worker.gateway;
        let held_bytes = gateway.part_for_one_batch(QUEUE_BYTES_ALL).max(QUEUE_BYTES_USUAL);
        let read_keys = match gateway.part_for_one_batch(TURN_KEYS_ALL) {
            _ if !self.connection.is_backlog() => usize::MAX,
            keys if keys <= TURN_KEYS_ALL / FILLING_BATCHES_MIN
                && self.worker.load(false) != Load::Light =>
            {
                TURN_KEYS_MIN
            }
            keys => keys.max(TURN_KEYS_MIN),
        };
        Room {
            held_bytes: held_bytes.min(gateway.budget.read_ahead_bytes().max(QUEUE_BYTES_MIN)),
            read_keys,
        }
    }

    fn is_full(&self, room: Room) -> bool {
        let queued = self.connection.queued();
        // A short run needs no reservation.
        if self.connection.keys_left_in_run().is_some() {
            return queued.held_bytes >= room.held_bytes + QUEUE_BYTES_MIN;
        }
        queued.commands >= COMMANDS_MAX
            || queued.held_bytes >= room.held_bytes
            || self.read_keys >= room.read_keys
    }

    /// Parses the whole commands in the input, for as long as the turn has room. Says whether that was much work.
    pub(super) fn parse_ahead(&mut self, room: Room) -> bool {
        let before = self.connection.queued();
        let (mut commands, mut reads) = (0, 0);
        if before.commands == 0 {
            self.read_keys = 0;
        }
        while self.connection.takes_commands()
            && !self.worker.gateway.is_stopping()
            && !self.is_full(room)
            && !self.holds_back()
        {
            let session = self.connection.session();
            let (limits, may_drop) = (session.limits(), !session.is_unauthenticated());
            self.ends_with_read = if self.shed_unparsed() {
                false
            } else {
                match self.socket.input.parse(limits, may_drop) {
                    Ok(None) => break,
                    Ok(Some(Parsed::Command(Command { name: None, .. }))) => continue,
                    Ok(Some(Parsed::Command(Command { name: Some(name), arguments }))) => {
                        self.push(name, arguments)
                    }
                    Ok(Some(Parsed::Oversized(oversized))) => {
                        self.connection.push_oversized(&oversized);
                        false
                    }
                    Err(error) => {
                        self.worker.gateway.metrics.protocol_errors.inc();
                        self.connection.push_protocol_error(error);
                        break;
                    }
                }
            };
            (commands, reads) = (commands + 1, reads + usize::from(self.ends_with_read));
        }
        if self.socket.input.is_empty() && !self.socket.input.may_have_more {
            self.connection.note_drained();
        }
        self.note_rights();
        self.socket.client_resends = self.connection.client_resends();
        self.worker.counters().commands.fetch_add(commands, Relaxed);
        if reads > 0 {
            self.pacing.note_reads(clock::now(), reads);
        }
        self.connection.queued().held_bytes - before.held_bytes >= QUEUE_BYTES_MIN
    }

    /// Says whether it is a read that may be part of a pipeline.
    #[inline]
    fn push(&mut self, name: Bytes, words: Words) -> bool {
        let spec = self.last_spec.filter(|it| is(&name, it.name)).or_else(|| Spec::find(&name));
        self.last_spec = spec;
        let (gateway, input) = (&self.worker.gateway, &mut self.socket.input);
        if let Some(spec) = spec {
            self.activity.note_command(self.connection.session(), spec, &name, &words);
        }
        let is_alone = input.is_empty() && !self.socket.outbox.has_remaining();
        let pushed = self.connection.push(spec, name, words, is_alone);
        if let Some(name) = pushed
            .unsupported
            .filter(|_| !self.is_stranger || !self.connection.session().is_unauthenticated())
        {
            gateway.metrics.count_unsupported(&name, self.record.remote);
        }
        if pushed.is_read {
            if input.backlog.refuse(&gateway.overload, input.bytes.len()) {
                self.worker.counters().reads_shed.fetch_add(1, Relaxed);
                self.connection.shed_last();
                return false;
            }
            input.backlog.note_admitted();
            self.connection.note_arrival(input.backlog.arrival());
        }
        self.read_keys += pushed.read_keys;
        pushed.read_keys > 0 && !pushed.is_own_query
    }

    /// Refuses the reads that have grown too old since they were parsed.
    pub(super) fn shed_waiting(&mut self) {
        let (worker, backlog) = (self.worker, &mut self.socket.input.backlog);
        self.connection.shed_waiting(|arrived_at| {
            let is_refused = backlog.refuse_at(&worker.gateway.overload, arrived_at);
            match is_refused {
                true => _ = worker.counters().reads_shed.fetch_add(1, Relaxed),
                false => backlog.note_admitted(),
            }
            is_refused
        });
    }

    /// After `RESET`, it has as long to log in as a new connection.
    fn note_rights(&mut self) {
        let session = self.connection.session();
        if self.is_stranger != session.is_unauthenticated() {
            (self.is_stranger, self.socket.limits) =
                (session.is_unauthenticated(), session.limits());
            self.holding = self.worker.gateway.join_budget(self.is_stranger);
            self.login = Login::from_now();
        }
    }

    /// If the next command is a multi-get that is to be refused, does that straight from the input.
    /// Parsing it first cost three times as much (`journal/overload.md`).
    fn shed_unparsed(&mut self) -> bool {
        let (input, session) = (&mut self.socket.input, self.connection.session());
        if !input.backlog.may_refuse() || !session.reads_at_once() || input.is_dropping() {
            return false;
        }
        let Some((length, mut words)) = input.parser.peek(&input.bytes, session.limits()) else {
            return false;
        };
        let is_multi_get = words.next().is_some_and(|it| is(it, "mget") || is(it, "huddle.fetch"));
        let (overload, unparsed_bytes) =
            (&self.worker.gateway.overload, input.bytes.len() - length);
        if !is_multi_get || words.len() == 0 || !input.backlog.refuse(overload, unparsed_bytes) {
            return false;
        }
        self.connection.push_shed(words);
        input.parser.skip(&mut input.bytes);
        self.worker.counters().reads_shed.fetch_add(1, Relaxed);
        true
    }
}
