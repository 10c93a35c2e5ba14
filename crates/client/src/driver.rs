//! The task that owns a router and its connections. It ends with the last
//! [`Client`](crate::Client).
//!
//! In each *turn* it takes calls, reads the clock, reads its connections, advances the router, and
//! writes. The clock is read after the calls are taken, so no call is judged by a time before
//! its start.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_net::clock;
use huddle_router::{
    Answered, Common, Contact, Counters, Output, QueryRequest, Rejected, Resolution, Router, Terms,
    Ticket, Uncommitted,
};
use huddle_wire::ServerId;
use huddle_wire::commit::{Commit, Committed, Lock, Locked};
use huddle_wire::keyspace::{List, Page};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Sleep, sleep_until};

use crate::connections::Connections;
use crate::dialer::Dialer;
use crate::lock;
use crate::rediscovery::Rediscovery;

/// Calls that the task hasn't taken yet. Further callers wait their turn. Guessed.
const CALLS_QUEUED_MAX: usize = 1024;
/// The most calls taken before the connections have a turn. Guessed.
const CALLS_PER_TURN_MAX: usize = 256;

pub(crate) type Caller<T> = oneshot::Sender<Result<T, Rejected>>;

/// A commit's result, where to hear more if that is unknown, and its requests.
pub(crate) type CommitEnd =
    (Result<Committed, Uncommitted>, Option<watch::Receiver<Option<Resolution>>>, Vec<Contact>);
/// A lock's result, and the servers that it asked.
pub(crate) type LockEnd = (Result<Locked, Vec<Bytes>>, Vec<(ServerId, huddle_wire::KeyHash)>);

pub(crate) enum Call {
    Query(QueryRequest, Caller<Answered>),
    Commit(Commit, Terms, Caller<CommitEnd>),
    Lock(Lock, Caller<LockEnd>),
    List(List, Caller<Option<Page>>),
    MakeWay,
    NoteWaitingCommands,
    /// The sender is dropped once that has been said.
    Withdraw(oneshot::Sender<()>),
}

/// How long a call waits for the cluster.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience {
    /// As in [`Router::hasten`].
    pub is_hasty: bool,
    /// As in [`Router::end_by`].
    pub ends_by: Option<Time>,
    /// As in [`Terms`].
    pub span: Option<Duration>,
}

type Queued = (Call, Patience);

/// A client's hold on its task.
pub(crate) struct Task {
    pub calls: mpsc::Sender<Queued>,
    /// As of the task's last turn.
    pub counters: Arc<Mutex<Counters>>,
    pub common: Arc<Common>,
}

impl Task {
    /// The receiver ends once the router has found the leaders.
    pub fn spawn(router: Router, dialer: &Dialer) -> (Self, oneshot::Receiver<()>) {
        let (counters, common) = (Arc::default(), Arc::clone(router.common()));
        let (calls, queue) = mpsc::channel(CALLS_QUEUED_MAX);
        let (ready_sender, settled) = oneshot::channel();
        Driver::spawn(router, dialer.clone(), queue, Arc::clone(&counters), ready_sender);
        (Self { calls, counters, common }, settled)
    }
}

struct Driver {
    router: Router,
    connections: Connections,
    rediscovery: Rediscovery,
    calls: mpsc::Receiver<Queued>,
    taken: Vec<Queued>,
    readers: FxHashMap<Ticket, Caller<Answered>>,
    committers: FxHashMap<Ticket, Caller<CommitEnd>>,
    unresolved: FxHashMap<Ticket, watch::Sender<Option<Resolution>>>,
    lockers: FxHashMap<Ticket, Caller<LockEnd>>,
    listers: FxHashMap<Ticket, Caller<Option<Page>>>,
    counters: Arc<Mutex<Counters>>,
    /// Dropped once the router has found the leaders.
    ready_sender: Option<oneshot::Sender<()>>,
    timer: Pin<Box<Sleep>>,
    timer_at: Time,
}

impl Driver {
    fn spawn(
        router: Router,
        dialer: Dialer,
        calls: mpsc::Receiver<Queued>,
        counters: Arc<Mutex<Counters>>,
        ready_sender: oneshot::Sender<()>,
    ) {
        let mut driver = Self {
            router,
            connections: Connections::new(dialer.clone()),
            rediscovery: Rediscovery::new(dialer),
            calls,
            taken: Vec::new(),
            readers: FxHashMap::default(),
            committers: FxHashMap::default(),
            unresolved: FxHashMap::default(),
            lockers: FxHashMap::default(),
            listers: FxHashMap::default(),
            counters,
            ready_sender: Some(ready_sender),
            timer: Box::pin(sleep_until(clock::instant(Time::NEVER))),
            timer_at: Time::NEVER,
        };
        // Each turn is bounded already. Tokio's own budget would make a free socket look full.
        tokio::spawn(tokio::task::coop::unconstrained(poll_fn(move |context| {
            driver.turn(context)
        })));
    }

    fn turn(&mut self, context: &mut Context) -> Poll<()> {
        self.router.set_waker(context.waker());
        while self.taken.len() < CALLS_PER_TURN_MAX {
            match self.calls.poll_recv(context) {
                Poll::Ready(Some((Call::Withdraw(_caller), _))) => self.withdraw(clock::now()),
                Poll::Ready(Some(call)) => self.taken.push(call),
                Poll::Ready(None) => return Poll::Ready(()),
                Poll::Pending => break,
            }
        }
        if self.taken.len() == CALLS_PER_TURN_MAX {
            context.waker().wake_by_ref();
        }
        // Read after the calls were taken, so that none is judged by a time before its start.
        let now = clock::now();
        self.connections.poll(now, context.waker(), &mut self.router);
        self.connections.check_losses(now, &mut self.router);
        self.rediscovery.poll(now, context, &mut self.router);
        self.router.follow_generation(now);
        self.begin_calls(now);
        loop {
            self.router.advance(now);
            self.publish();
            self.carry_out(now);
            if !self.connections.flush(now, &mut self.router) {
                break;
            }
        }
        self.set_timer(now, context);
        Poll::Pending
    }

    fn begin_calls(&mut self, now: Time) {
        for (call, Patience { is_hasty, ends_by, .. }) in self.taken.drain(..) {
            let ticket = match call {
                Call::Query(request, caller) => {
                    register(self.router.query(now, request), caller, &mut self.readers)
                }
                Call::List(list, caller) => {
                    register(self.router.list(now, list), caller, &mut self.listers)
                }
                Call::Commit(commit, terms, caller) => register(
                    self.router.commit_on(now, commit, terms),
                    caller,
                    &mut self.committers,
                ),
                Call::Lock(lock, caller) => {
                    register(self.router.lock(now, lock, Time::NEVER), caller, &mut self.lockers)
                }
                Call::Withdraw(_) => None,
                Call::NoteWaitingCommands => {
                    self.router.note_waiting_commands();
                    None
                }
                Call::MakeWay => {
                    self.router.make_way(now);
                    None
                }
            };
            if let Some(ticket) = ticket.filter(|_| is_hasty) {
                self.router.hasten(ticket);
            }
            if let Some((ticket, deadline)) = ticket.zip(ends_by) {
                self.router.end_by(ticket, deadline);
            }
        }
    }

    fn withdraw(&mut self, now: Time) {
        self.router.withdraw(now);
        self.carry_out(now);
        self.connections.flush(now, &mut self.router);
    }

    fn publish(&mut self) {
        *lock(&self.counters) = self.router.counters();
        self.ready_sender.take_if(|_| self.router.is_settled());
    }

    fn carry_out(&mut self, now: Time) {
        while let Some(output) = self.router.poll_output() {
            match output {
                Output::Connect(server, port) => {
                    self.connections.open((server, port), &self.router)
                }
                Output::Close(server, port) => {
                    self.connections.close(now, (server, port), &mut self.router)
                }
                Output::Request(server, request) => self.connections.queue_request(server, request),
                Output::Control(server, control) => {
                    self.connections.queue_control(server, &control)
                }
                Output::Answered(ticket, answered) => {
                    answer(self.readers.remove(&ticket), answered)
                }
                Output::Refused(ticket) => {
                    let caller = self.readers.remove(&ticket);
                    caller
                        .into_iter()
                        .for_each(|caller| drop(caller.send(Err(Rejected::Overloaded))));
                }
                Output::Committed(ticket, result, contacts) => {
                    let is_unknown = matches!(result, Err(Uncommitted::Unknown { .. }));
                    let outcome =
                        is_unknown.then(|| self.unresolved.entry(ticket).or_default().subscribe());
                    answer(self.committers.remove(&ticket), (result, outcome, contacts));
                }
                Output::Resolved(ticket, resolution) => {
                    self.unresolved.remove(&ticket).map(|it| it.send_replace(Some(resolution)));
                }
                Output::Locked(ticket, locked, servers) => {
                    answer(self.lockers.remove(&ticket), (locked, servers))
                }
                Output::Listed(ticket, page) => answer(self.listers.remove(&ticket), page),
            }
        }
    }

    /// The timer is only ever brought forward. Waking early costs less than setting it each time.
    fn set_timer(&mut self, now: Time, context: &mut Context) {
        let due = self.router.poll_timeout().min(self.connections.poll_timeout(now));
        if due < self.timer_at || self.timer.is_elapsed() {
            self.timer_at = due;
            self.timer.as_mut().reset(clock::instant(due));
            if self.timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
    }
}

/// A program that returns from `main` drops the task with its runtime, and gives it no last turn.
impl Drop for Driver {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.withdraw(clock::now());
        }
    }
}

fn register<T>(
    begun: Result<Ticket, Rejected>,
    caller: Caller<T>,
    callers: &mut FxHashMap<Ticket, Caller<T>>,
) -> Option<Ticket> {
    match begun {
        Ok(ticket) => drop(callers.insert(ticket, caller)),
        Err(rejected) => drop(caller.send(Err(rejected))),
    }
    begun.ok()
}

/// Sends the result, unless the caller has dropped its future.
fn answer<T>(caller: Option<Caller<T>>, result: T) {
    if let Some(caller) = caller {
        drop(caller.send(Ok(result)));
    }
}
