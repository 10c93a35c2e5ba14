//! The scripts and watched transactions of [`Workload::Scripts`](crate::Workload).
//!
//! Each takes the steps that a gateway takes, with the same `Keys`, but without Lua. Other clients and
//! faults come between its steps, and a few keys get most of them. It goes into its key's history as one
//! call. So a lock that two hold, or an increment that is lost or doubled, isn't linearizable.
//!
//! Half of the scripts read the time. One of those must fail if another was sent and saved between its
//! snapshot and its commit.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_commands::dump::stamp_step;
use huddle_commands::operations::{steps_of, value_of};
use huddle_commands::{Keys, Reply as CommandReply};
use huddle_history::commands::{Command, Lifetime, Reply, draw_writes};
use huddle_router::{Found, QueryRequest, Ticket, Uncommitted, Want};
use huddle_wire::commit::{Commit, Committed, Lock, Locked, Rank, Seen, Version};
use rand::Rng;

use super::wall_clocks::WallClocks;
use super::{Asked, Open, translate};
use crate::checks::{Checked, Promise, ensure};
use crate::scenario::pick;
use crate::world::World;

/// So many may be between two steps at once. Each is a long call, so this bounds the checker's search.
const WAITING_MAX: usize = 4;
/// Two of each of the usual types.
const BUSY_KEYS: usize = 6;
/// How long a script holds its key after a conflict.
const HOLD: Duration = Duration::from_millis(100);

/// A script or a transaction, and what it does next or is doing.
pub(super) struct Guarded {
    pub key: usize,
    /// None for a transaction.
    script: Option<Script>,
    reads_time: bool,
    step: Step,
    watched: Option<Version>,
    rank: Option<Rank>,
    /// What it does if the commit that it has sent takes effect.
    sent: Option<(Vec<Command>, Vec<Reply>)>,
    /// If that commit rests on the time: when it was sent, and whether it must fail.
    timed: Option<(u64, bool)>,
}

enum Step {
    Watch,
    Lock,
    /// With what the script runs on, and when that came.
    Save(Seen, u64),
    Read,
    /// With what the client has read since the watch.
    Execute(Reply),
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
            let operation = translate::operation(command);
            let replies = steps_of(name, &operation).into_iter().map(|step| keys.run(&step));
            let mut replies =
                replies.map(|it| CommandReply::decode(it.expect("its items are small")));
            translate::reply(command, &value_of(&operation, &mut replies))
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

impl Guarded {
    /// What a script begins with, at each try.
    fn first_step(&self) -> Step {
        if self.reads_time || self.script.is_none() { Step::Watch } else { Step::Lock }
    }

    /// Runs the script, and gives the commit that makes it so.
    fn save(&mut self, name: &Bytes, seen: &Seen) -> Commit {
        let mut keys = Keys::new(seen.wall_time, 0, usize::MAX);
        keys.load(name.clone(), seen.stored.clone());
        self.sent = self.script.as_ref().map(|script| script.run(name, &mut keys));
        if self.reads_time {
            keys.show_time();
        }
        let mut commit = Commit { rank: self.rank, ..Commit::of(keys.into_steps()) };
        commit.steps.extend(self.reads_time.then(|| stamp_step(name.clone())));
        commit
            .expected
            .extend(self.watched.into_iter().chain([seen.version]).map(|it| (name.clone(), it)));
        commit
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
            let script = self.draw_script(key);
            let (reads_time, step) = (script.is_some() && self.random.random(), Step::Watch);
            let (watched, rank, sent, timed) = Default::default();
            let mut guarded = Guarded { key, script, reads_time, step, watched, rank, sent, timed };
            guarded.step = guarded.first_step();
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
        let name = self.clients.keys[guarded.key].clone();
        let ticket = match &guarded.step {
            Step::Read if self.checks.fanout.is_asked(router, &name) => {
                return self.commands().waiting.push(open);
            }
            Step::Read => {
                let request = QueryRequest::new(vec![name.clone()], Want::Values);
                let ticket =
                    self.give_router(router, |it, now| it.query(now, request)).and_then(Result::ok);
                ticket.inspect(|&it| self.checks.fanout.began(router, it, vec![name]))
            }
            Step::Lock => {
                let hold = guarded.rank.map_or(Duration::ZERO, |_| HOLD);
                let lock = Lock { keys: vec![name], rank: guarded.rank, hold };
                self.give_router(router, |it, now| it.lock(now, lock, Time::NEVER))
                    .and_then(Result::ok)
            }
            Step::Watch => {
                self.begin_commit(router, Commit { watched: vec![name], ..Commit::default() })
            }
            &Step::Save(ref seen, seen_at) => {
                let must_fail = seen_at < self.commands().timed_saves[guarded.key];
                guarded.timed = guarded.reads_time.then(|| (self.commands().tick(), must_fail));
                let seen = seen.clone();
                self.begin_commit(router, guarded.save(&name, &seen))
            }
            // The read counts as a part of the transaction, which is what a watch is for.
            Step::Execute(seen) => {
                let commands = [Command::Get, self.draw_watched_write()];
                let steps = steps_of(&name, &translate::operation(&commands[1]));
                let expected = Vec::from_iter(guarded.watched.map(|version| (name, version)));
                guarded.sent = Some((commands.into(), vec![seen.clone()]));
                self.begin_commit(router, Commit { expected, ..Commit::of(steps) })
            }
        };
        self.commands().open.extend(ticket.map(|ticket| ((router, ticket), open)));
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
        guarded.step = Step::Execute(match found {
            Found::Unreachable => return,
            Found::Value(value) => Reply::Text(String::from_utf8_lossy(value).into()),
            Found::NotAString => Reply::WrongType,
            Found::Absent(_) => Reply::Nil,
            _ => panic!("a guarded read found {found:?}"),
        });
        self.commands().waiting.push(open);
    }

    pub fn guarded_locked(&mut self, router: usize, ticket: Ticket, locked: Option<Locked>) {
        let mut open = self.close(router, ticket);
        let (Asked::Guarded(guarded), Some(mut locked)) = (&mut open.asked, locked) else { return };
        guarded.step = Step::Save(locked.seen.remove(0), self.commands().tick());
        guarded.rank = Some(locked.rank);
        self.commands().waiting.push(open);
    }

    pub(super) fn guarded_committed(
        &mut self,
        mut open: Open,
        ended: Result<Committed, Uncommitted>,
    ) {
        let Asked::Guarded(guarded) = &mut open.asked else { unreachable!() };
        let (key, is_script) = (guarded.key, guarded.script.is_some());
        guarded.timed = None;
        guarded.step = match (guarded.sent.take(), ended) {
            (None, Ok(committed)) => {
                guarded.watched = Some(committed.versions[0]);
                if is_script { Step::Lock } else { Step::Read }
            }
            (_, Err(Uncommitted::Conflict)) if is_script => {
                probe::hit("sim: a script found its item changed");
                guarded.first_step()
            }
            (_, Err(Uncommitted::Conflict)) => return probe::hit("sim: a watched key had changed"),
            (Some((commands, mut replies)), Ok(committed)) => {
                probe::hit(if is_script {
                    "sim: a script was saved"
                } else {
                    "sim: a watched transaction was saved"
                });
                if !is_script {
                    let mut yielded = committed.replies.into_iter().map(CommandReply::decode);
                    let value = value_of(&translate::operation(&commands[1]), &mut yielded);
                    replies.push(translate::reply(&commands[1], &value));
                }
                return self.record_call(&open, key, &commands, Some(replies));
            }
            (Some((commands, _)), Err(Uncommitted::Unknown { .. })) => {
                probe::hit("sim: a guarded write's outcome is unknown");
                return self.record_call(&open, key, &commands, None);
            }
            (
                _,
                Err(
                    Uncommitted::Full { .. }
                    | Uncommitted::Unreachable { .. }
                    | Uncommitted::Unknown { .. },
                ),
            ) => return,
            (_, Err(other)) => panic!("a guarded write ended as {other:?}"),
        };
        self.commands().waiting.push(open);
    }
}
