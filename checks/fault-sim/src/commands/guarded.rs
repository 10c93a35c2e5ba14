//! The scripts and watched transactions of [`Workload::Scripts`](crate::Workload).
//!
//! A script takes the steps of a gateway's own `Attempt`, but runs no Lua. Other clients and
//! faults come between its steps, and a few keys get most of them. It goes into its key's history as one
//! call. So a lock that two hold, or an increment that is lost or doubled, isn't linearizable.
//!
//! Half of the scripts read the time. One of those must fail if another was sent and saved between its
//! snapshot and its commit.

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_commands::{Keys, Reply as CommandReply};
use huddle_history::commands::{Command, Lifetime, Reply, draw_writes};
use huddle_router::{Found, QueryRequest, Ticket, Uncommitted, Want};
use huddle_script::{Attempt, Circumstances, Ending, Next, Task, Work};
use huddle_wire::ask::Ask;
use huddle_wire::commit::{Commit, Committed, Locked, Version};
use rand::Rng;

use super::wall_clocks::WallClocks;
use super::{Asked, Open, words};
use crate::checks::{Checked, Promise, ensure};
use crate::scenario::pick;
use crate::world::World;

/// So many may be between two steps at once. Each is a long call, so this bounds the checker's search.
const WAITING_MAX: usize = 4;
/// Two of each of the usual types.
const BUSY_KEYS: usize = 6;
/// How far ahead a script's first time is. Guessed: other operations come between its steps, and many should be in time.
const LEAD: std::time::Duration = std::time::Duration::from_millis(150);

/// A script or a transaction, and what it does next or is doing.
pub(super) struct Guarded {
    pub key: usize,
    step: Step,
    /// What it does if the commit that it has sent takes effect.
    sent: Option<(Vec<Command>, Vec<Reply>)>,
    /// If that commit rests on the time: when it was sent, and whether it must fail.
    timed: Option<(u64, bool)>,
}

enum Step {
    Watch,
    Read(Version),
    /// With what the client has read since the watch.
    Execute(Version, Reply),
    Script(Box<Running>),
}

struct Running {
    script: Script,
    reads_time: bool,
    attempt: Attempt,
    next: Next,
    /// When its record came.
    seen_at: u64,
}

enum Script {
    Fixed(Vec<Command>),
    /// Takes a lock if it is free, and gives it up if this token holds it.
    Lock(String, Lifetime),
}

impl Script {
    /// The commands that it runs on these keys, and their replies.
    fn run(&self, name: &Bytes, keys: &mut Keys) -> (Vec<Command>, Vec<Reply>) {
        let mut run = |command: &Command| {
            let reply = keys.run(&words::step(name, command)).expect("its items are small");
            words::reply(command, CommandReply::decode(reply))
        };
        let commands = match (self, run(&Command::Get)) {
            (Self::Fixed(commands), _) => commands.clone(),
            (&Self::Lock(ref token, lifetime), Reply::Nil) => {
                let value = token.clone();
                vec![
                    Command::Get,
                    Command::Set { value, only_if_exists: None, lifetime, get: false },
                ]
            }
            (Self::Lock(token, _), Reply::Text(holder)) if holder == *token => {
                vec![Command::Get, Command::Del]
            }
            (Self::Lock(..), _) => vec![Command::Get],
        };
        let replies = commands.iter().map(run).collect();
        (commands, replies)
    }
}

impl Running {
    /// Runs the script, and gives its commands and their replies.
    fn run(&mut self, work: &Work) -> (Vec<Command>, Vec<Reply>) {
        let ((name, stored), mut keys) = (&work.records[0], Keys::new(work.time, 0, usize::MAX));
        keys.load(name.clone(), stored.clone());
        if self.reads_time {
            keys.show_time();
        }
        let call = self.script.run(name, &mut keys);
        let (time_use, touched) = (keys.time_use(), vec![(name.clone(), 0)]);
        self.next = self.attempt.ran(Ending::Done {
            ties: Default::default(),
            replies: Vec::new(),
            own_expiry: keys.own_expiry(),
            is_expiry_shared: false,
            steps: keys.into_steps(),
            touched,
            time_use,
        });
        call
    }
}

impl World {
    /// Takes a waiting one a step further, or begins one, or writes plainly to a busy key.
    pub(super) fn send_guarded(&mut self, router: usize) -> Checked {
        let waiting = self.commands().waiting.len();
        let key = self.random.random_range(0..BUSY_KEYS.min(self.clients.keys.len()));
        let chosen = self.random.random_range(0..WAITING_MAX);
        if chosen < waiting {
            let open = self.commands().waiting.swap_remove(chosen);
            self.take_step(router, open);
        } else if self.random.random_ratio(1, 4) {
            return self.send_writes_to(router, vec![key]);
        } else if self.commands().may_write(key) {
            let step = self.draw_script(key).map_or(Step::Watch, |script| {
                let declared = huddle_script::Script {
                    keys: vec![self.clients.keys[key].clone()],
                    ..Default::default()
                };
                let (attempt, next) = Attempt::begin(
                    [Task::Script(declared.into())].into(),
                    Circumstances { lead: LEAD, ..Circumstances::default() },
                );
                Step::Script(
                    Running { script, reads_time: self.random.random(), attempt, next, seen_at: 0 }
                        .into(),
                )
            });
            let guarded = Guarded { key, step, sent: None, timed: None };
            let (start, started_at) = (self.commands().tick(), self.now);
            self.take_step(
                router,
                Open { start, started_at, asked: Asked::Guarded(guarded.into()) },
            );
        }
        self.run_router(router)
    }

    fn draw_script(&mut self, key: usize) -> Option<Script> {
        let random = &mut self.random;
        Some(match (random.random_range(0..6), key % 3) {
            (0..2, _) => return None,
            (2..5, 0) => {
                let lifetime = pick(random, &[Lifetime::Millis(60), Lifetime::Millis(1500)]);
                Script::Lock(pick(random, &["ann", "bob"]).into(), lifetime)
            }
            (2..4, 1) => Script::Fixed(vec![Command::Incrby(1)]),
            _ => Script::Fixed(draw_writes(random, key, WallClocks::true_time(self.now))),
        })
    }

    /// One that its router turns down is given up, having done nothing.
    fn take_step(&mut self, router: usize, mut open: Open) {
        let Asked::Guarded(guarded) = &mut open.asked else { unreachable!() };
        let (key, name) = (guarded.key, self.clients.keys[guarded.key].clone());
        while let Step::Script(running) = &mut guarded.step
            && let Next::Run(work) = &running.next
        {
            guarded.sent = Some(running.run(&work.clone()));
        }
        let request =
            |asks, want| QueryRequest { asks, ..QueryRequest::new(vec![name.clone()], want) };
        let is_asked = self.checks.fanout.is_asked(router, &name);
        let ticket = match &guarded.step {
            Step::Read(_) if is_asked => return self.commands().waiting.push(open),
            Step::Read(_) => self.begin_guarded_read(router, request(Vec::new(), Want::Values)),
            Step::Watch => {
                self.begin_commit(router, Commit { watched: vec![name], ..Commit::default() })
            }
            // The read counts as a part of the transaction, which is what a watch is for.
            Step::Execute(version, seen) => {
                let commands = [Command::Get, self.draw_watched_write()];
                let steps = vec![words::step(&name, &commands[1])];
                guarded.sent = Some((commands.into(), vec![seen.clone()]));
                self.begin_commit(
                    router,
                    Commit { expected: vec![(name, *version)], ..Commit::of(steps) },
                )
            }
            Step::Script(running) => match &running.next {
                Next::Read(_) if is_asked => return self.commands().waiting.push(open),
                Next::Read(_) => {
                    self.begin_guarded_read(router, request(vec![Ask::Record], Want::Presence))
                }
                Next::Lock(lock) => self
                    .give_router(router, |it, now| it.lock(now, lock.clone(), Time::NEVER))
                    .and_then(Result::ok),
                Next::Commit { commit, .. } => {
                    guarded.sent.take_if(|_| !commit.watched.is_empty());
                    let must_fail = running.seen_at < self.commands().timed_saves[key];
                    let is_timed = running.reads_time && guarded.sent.is_some();
                    guarded.timed = is_timed.then(|| (self.commands().tick(), must_fail));
                    self.begin_commit(router, commit.clone())
                }
                Next::End(_) => {
                    let (commands, replies) = guarded.sent.take().expect("it has run");
                    return self.record_call(open.began(), key, &commands, Some(replies));
                }
                other => unreachable!("a script's next step is {other:?}"),
            },
        };
        self.commands().open.extend(ticket.map(|ticket| ((router, ticket), open)));
    }

    fn begin_guarded_read(&mut self, router: usize, request: QueryRequest) -> Option<Ticket> {
        let keys = request.keys.to_vec();
        let ticket = self.give_router(router, |it, now| it.query(now, request))?.ok()?;
        self.checks.fanout.began(router, ticket, keys);
        Some(ticket)
    }

    fn begin_commit(&mut self, router: usize, commit: Commit) -> Option<Ticket> {
        self.give_router(router, |it, now| it.commit(now, commit, Time::NEVER))?.ok()
    }

    /// Comes before [`Self::guarded_committed`].
    pub(super) fn check_time_order(&mut self, guarded: &Guarded, is_saved: bool) -> Checked {
        let Some((sent_at, must_fail)) = guarded.timed.filter(|_| is_saved) else { return Ok(()) };
        let last = &mut self.commands().timed_saves[guarded.key];
        *last = sent_at.max(*last);
        ensure(!must_fail, Promise::Latest, || {
            format!("a script on key {} was saved after one that it should precede", guarded.key)
        })
    }

    /// Many are deletes or short-lived, so that watched keys often come and go.
    fn draw_watched_write(&mut self) -> Command {
        let value = self.random.random_range(0..1_000_000).to_string();
        let lifetime = pick(&mut self.random, &[Lifetime::Forever, Lifetime::Millis(60)]);
        let set = Command::Set { value, only_if_exists: None, lifetime, get: false };
        if self.random.random() { set } else { Command::Del }
    }

    pub(super) fn guarded_answered(&mut self, mut open: Open, found: &Found) {
        let Asked::Guarded(guarded) = &mut open.asked else { unreachable!() };
        match (&mut guarded.step, found) {
            (_, Found::Unreachable) => return,
            (Step::Script(running), Found::Record(seen)) => {
                running.next = running.attempt.seen(vec![*seen.clone()], None);
                running.seen_at = self.commands().tick();
            }
            (&mut Step::Read(version), _) => {
                let value = words::found(found).expect("it was reached");
                guarded.step = Step::Execute(version, words::reply(&Command::Get, value));
            }
            _ => panic!("a guarded read found {found:?}"),
        }
        self.commands().waiting.push(open);
    }

    pub fn guarded_locked(&mut self, router: usize, ticket: Ticket, locked: Option<Locked>) {
        let mut open = self.close(router, ticket);
        let (Asked::Guarded(guarded), Some(locked)) = (&mut open.asked, locked) else { return };
        let Step::Script(running) = &mut guarded.step else { unreachable!("only scripts lock") };
        running.next = running.attempt.seen(locked.seen, Some(locked.rank));
        running.seen_at = self.commands().tick();
        self.commands().waiting.push(open);
    }

    pub(super) fn guarded_committed(
        &mut self,
        mut open: Open,
        ended: Result<Committed, Uncommitted>,
    ) {
        let Asked::Guarded(guarded) = &mut open.asked else { unreachable!() };
        let (key, is_script) = (guarded.key, matches!(guarded.step, Step::Script(_)));
        guarded.timed = None;
        match (guarded.sent.take(), ended) {
            (None, Ok(committed)) => match &mut guarded.step {
                Step::Script(running) => running.next = running.attempt.committed(committed),
                step => *step = Step::Read(committed.versions[0]),
            },
            (_, Err(Uncommitted::Conflict)) if let Step::Script(running) = &mut guarded.step => {
                probe::hit("sim: a script found its item changed");
                running.next = running.attempt.conflicted();
            }
            (_, Err(Uncommitted::Late { by })) if let Step::Script(running) = &mut guarded.step => {
                running.next = running.attempt.missed_instant(by);
            }
            (_, Err(Uncommitted::Conflict)) => return probe::hit("sim: a watched key had changed"),
            (Some((commands, mut replies)), Ok(committed)) => {
                probe::hit(if is_script {
                    "sim: a script was saved"
                } else {
                    "sim: a watched transaction was saved"
                });
                if !is_script {
                    replies.push(words::reply(
                        &commands[1],
                        CommandReply::decode(committed.replies[0].clone()),
                    ));
                }
                return self.record_call(open.began(), key, &commands, Some(replies));
            }
            (Some((commands, _)), Err(Uncommitted::Unknown { .. })) => {
                probe::hit("sim: a guarded write's outcome is unknown");
                return self.record_call(open.began(), key, &commands, None);
            }
            (
                _,
                Err(
                    Uncommitted::Full { .. }
                    | Uncommitted::Limit { limit: huddle_wire::step::Limit::ClocksSetBack, .. }
                    | Uncommitted::Unreachable { .. }
                    | Uncommitted::Unknown { .. },
                ),
            ) => return,
            (_, Err(other)) => panic!("a guarded write ended as {other:?}"),
        }
        self.commands().waiting.push(open);
    }
}
