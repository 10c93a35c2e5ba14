//! Clients that send pipelines to the gateway's own state machine, whose batches a router carries out.
//!
//! What one batch does to a key goes into that key's history as one call, which begins with the batch. So a history is
//! linearizable only if each batch took effect at one instant, once, in the order sent and after the batch before it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use huddle_base::probe;
use huddle_commands::Reply as Given;
use huddle_history::commands::{Command, Reply};
use huddle_redis::failure::Failure;
use huddle_redis::resp::Outbox;
use huddle_redis::table::Spec;
use huddle_redis::{
    Answered, Asked as Query, Bounds, Connection, DoubtId, Host, Outcome, Refusal, Right, Work,
};
use huddle_router::{QueryRequest, Router, Ticket, Uncommitted, Want};
use huddle_wire::commit::Committed;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::step::Action;
use huddle_wire::step::Step;
use rand::Rng;

use super::{Asked, Open, words};
use crate::world::{Event, MILLISECOND, World};

const BOUNDS: Bounds =
    Bounds { deadline: Duration::from_secs(3), reply_bytes_max: 1 << 20, run_bytes_max: 1 << 20 };
/// Each router keeps so many connections that have no pipeline, with their doubts.
const IDLE_MAX: usize = 4;

/// Commands on some keys that are sent as one: in a transaction, if there are several.
pub(super) type Request = Vec<(usize, Command)>;

/// One connection, and its client.
pub(super) struct Client {
    connection: Connection,
    outbox: Outbox,
    /// For each reply to come, its request. One that only prepares another has none.
    awaited: VecDeque<Request>,
    /// The keys that its pipeline may write.
    written: Vec<usize>,
    /// The commands of the commit that is under way.
    committing: Request,
    database: Database,
    /// Its commits whose outcome is still unknown.
    pub doubts: Vec<Ticket>,
}

impl Client {
    fn new() -> Self {
        let logins = Arc::new(Right::Client);
        let host = Host { connection_id: 0, logins, cluster_node: None, has_tls: false };
        let (outbox, awaited, written, committing, database, doubts) = Default::default();
        Self {
            connection: Connection::new(host, BOUNDS),
            outbox,
            awaited,
            written,
            committing,
            database,
            doubts,
        }
    }

    pub fn may_write(&self, key: usize) -> bool {
        self.written.contains(&key)
    }

    pub fn resolve(&mut self, ticket: Ticket) {
        self.connection.resolve(DoubtId(ticket.0));
        self.doubts.retain(|&it| it != ticket);
    }

    fn push(&mut self, mut words: Vec<Bytes>, request: Request) {
        let name = words.remove(0);
        self.connection.push(Spec::find(&name), name, words.into(), false);
        self.awaited.push_back(request);
    }

    /// A request that has been refused may wait for its turn between those that a commit has.
    fn note_commit(&mut self, mut steps: &[Step], names: &[Bytes]) {
        for request in &self.awaited {
            let own = request.iter().map(|(key, command)| words::step(&names[*key], command));
            if let Some(rest) = steps.strip_prefix(&Vec::from_iter(own)[..]) {
                self.committing.extend_from_slice(request);
                steps = rest;
            }
        }
        assert!(steps.is_empty(), "a commit has only what was sent");
    }

    fn select(&mut self, database: Database) {
        if std::mem::replace(&mut self.database, database) != database {
            self.push(vec!["SELECT".into(), database.number().to_string().into()], Vec::new());
        }
    }

    /// A transaction ends in the database that it began in, so that nothing waits for its outcome.
    fn send(&mut self, request: Request, names: &[Bytes]) {
        self.select(Database::of(&names[request[0].0]));
        if let [(key, command)] = &request[..] {
            return self.push(words::words(&unqualified(&names[*key]), command), request);
        }
        let database = self.database;
        self.push(vec!["MULTI".into()], Vec::new());
        for (key, command) in &request {
            self.select(Database::of(&names[*key]));
            self.push(words::words(&unqualified(&names[*key]), command), Vec::new());
        }
        self.select(database);
        self.push(vec!["EXEC".into()], request);
    }
}

impl World {
    /// `written` are the keys that it may change.
    pub(super) fn send_pipeline(
        &mut self,
        router: usize,
        requests: Vec<Request>,
        written: Vec<usize>,
    ) {
        let mut client =
            self.commands().idle.entry(router).or_default().pop().unwrap_or_else(Client::new);
        requests.into_iter().for_each(|request| client.send(request, &self.clients.keys));
        client.written = written;
        self.begin_batch(router, client.into());
    }

    /// Goes on until a batch is under way, or the pipeline has ended.
    fn begin_batch(&mut self, router: usize, mut client: Box<Client>) {
        let Some(mut now) = self.give_router(router, |_, now| now) else { return };
        while let Some(batch) = client.connection.next_batch(now, &mut client.outbox) {
            self.read_replies(&mut client, None);
            client.committing.clear();
            let ticket = match batch.work {
                Work::Queries(mut queries) => {
                    self.begin_reads(router, queries.remove(0), batch.is_medley)
                }
                Work::Commit(commit) => {
                    client.note_commit(&commit.steps, &self.clients.keys);
                    self.give_router(router, |it, now| it.commit(now, commit, batch.ends_by).ok())
                        .flatten()
                }
                Work::AwaitDoubt => {
                    probe::hit("sim: a command was held back for a write of unknown outcome");
                    now = batch.ends_by;
                    continue;
                }
                other => unreachable!("no client asks for {other:?}"),
            };
            if let Some(ticket) = ticket {
                self.give_router(router, |it, _| batch.is_hasty.then(|| it.hasten(ticket)));
                self.give_router(router, Router::advance);
                return self.open(router, ticket, Asked::Pipeline(client));
            }
            let refusal = Outcome::Refused(Refusal::Unavailable("it was turned down".into()));
            client.connection.finish(now, refusal, &mut client.outbox);
        }
        self.read_replies(&mut client, None);
        client.connection.note_caught_up();
        let idle = self.commands().idle.entry(router).or_default();
        idle.extend((idle.len() < IDLE_MAX).then_some(*client));
    }

    /// One router's open queries share no key, which is how the observer tells them apart.
    fn begin_reads(&mut self, router: usize, query: Query, is_medley: bool) -> Option<Ticket> {
        let keys = Vec::from_iter(query.keys().map(Bytes::copy_from_slice));
        if keys.iter().any(|key| self.checks.fanout.is_asked(router, key)) {
            return None;
        }
        let mut request =
            QueryRequest { is_medley, ..QueryRequest::new(keys.clone(), Want::Values) };
        if let Query::Steps(steps) = query {
            let ask = |action| match action {
                Action::Call(call) => huddle_commands::ask(call, || 0),
                other => panic!("a query has {other:?}"),
            };
            request.asks = steps.into_iter().map(|step| ask(step.action)).collect();
            request.want = if self.random.random_bool(0.9) { Want::Values } else { Want::Presence };
        }
        let ticket = self.give_router(router, |it, now| it.query(now, request))?.ok()?;
        self.checks.fanout.began(router, ticket, keys);
        Some(ticket)
    }

    pub(super) fn pipeline_answered(
        &mut self,
        router: usize,
        open: Open,
        answered: &huddle_router::Answered,
    ) {
        let (values, servers) = (
            Vec::from_iter(answered.found.iter().map(words::found)).into(),
            answered.servers.clone(),
        );
        let answered = Answered {
            values: Ok(values),
            value_bytes: answered.value_bytes,
            dating: answered.dating.clone(),
            servers,
        };
        self.end_batch(router, open, Outcome::Answered(vec![answered]));
    }

    pub(super) fn pipeline_committed(
        &mut self,
        router: usize,
        ticket: Ticket,
        open: Open,
        ended: Result<Committed, Uncommitted>,
    ) {
        let outcome = match ended {
            Ok(Committed { replies, versions }) => Outcome::Committed {
                replies: replies.into_iter().map(Given::decode).collect(),
                versions,
            },
            Err(Uncommitted::Unknown { keys }) => Outcome::Unknown(DoubtId(ticket.0), keys),
            Err(uncommitted) => Outcome::Uncommitted(uncommitted),
        };
        self.end_batch(router, open, outcome);
    }

    fn end_batch(&mut self, router: usize, open: Open, outcome: Outcome) {
        let Open { start, started_at, asked: Asked::Pipeline(mut client) } = open else {
            unreachable!()
        };
        let now = self.give_router(router, |_, now| now).expect("it has just given an output");
        if let Outcome::Unknown(DoubtId(id), _) = outcome {
            client.doubts.push(Ticket(id));
        }
        client.connection.finish(now, outcome, &mut client.outbox);
        self.read_replies(&mut client, Some((start, started_at)));
        self.begin_batch(router, client);
    }

    /// Its router has died, so the commit that was under way has an unknown outcome.
    pub(super) fn abandon_pipeline(&mut self, began: (u64, u64), client: &Client) {
        let mut calls = BTreeMap::<usize, Vec<Command>>::new();
        for (key, command) in &client.committing {
            calls.entry(*key).or_default().push(command.clone());
        }
        calls.into_iter().for_each(|(key, commands)| self.record_call(began, key, &commands, None));
    }

    /// Records what the replies say of the batch that `began` then. Without one, they must all be refusals.
    fn read_replies(&mut self, client: &mut Client, began: Option<(u64, u64)>) {
        let mut input = client.outbox.copy_to_bytes(client.outbox.remaining());
        let mut calls = BTreeMap::<usize, (Vec<Command>, Vec<Reply>)>::new();
        while input.has_remaining() {
            let (given, request) = (words::read_reply(&mut input), client.awaited.pop_front());
            let request = request.expect("each reply has its command");
            let failure = if let Given::Error(error) = &given {
                Failure::of(&error.to_string())
            } else {
                None
            };
            let mut replies = match (failure, given) {
                (Some(Failure::Unknown), _) => Vec::new(),
                (Some(_), _) => {
                    self.commands().keys_unreachable += 1;
                    continue;
                }
                (None, Given::Array(replies)) if request.len() > 1 => replies,
                (None, given) => vec![given],
            }
            .into_iter();
            let mut database = request.first().map(|it| Database::of(&self.clients.keys[it.0]));
            for (key, command) in request {
                let own = Database::of(&self.clients.keys[key]);
                let selects = usize::from(database.replace(own) != Some(own));
                let (commands, said) = calls.entry(key).or_default();
                said.extend(replies.nth(selects).map(|given| words::reply(&command, given)));
                commands.push(command);
            }
        }
        for (key, (commands, replies)) in calls {
            let began = began.expect("only a batch has an effect, or reads");
            let odds = if client.may_write(key) { 2 } else { 12 };
            self.record_call(began, key, &commands, Some(replies).filter(|it| !it.is_empty()));
            // Just after a key was written or has gone is when it could be seen to come back.
            if self.random.random_ratio(1, odds) {
                self.schedule_within(
                    if odds == 2 { 50 } else { 20 * MILLISECOND },
                    Event::FollowUpRead(key),
                );
            }
        }
    }
}
