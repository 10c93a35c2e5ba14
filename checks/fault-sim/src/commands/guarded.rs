//! The scripts and watched transactions of [`Workload::Scripts`](crate::Workload).
//!
//! Each takes the steps that a gateway takes, with the same `Scratch`, but without Lua. Other clients and
//! faults come between its steps, and a few keys get most of them. It goes into its key's history as one
//! call. So a lock that two hold, or an increment that is lost or doubled, isn't linearizable.
//!
//! Half of the scripts read the time. One of those must fail if another was sent and saved between its
//! snapshot and its swap, unless neither changes anything.

use huddle_base::probe;
use huddle_history::commands::{Command, Lifetime, Reply, draw_writes};
use huddle_item::Scratch;
use huddle_router::{Change, Found, Want, Written};
use huddle_wire::data::Edit;
use huddle_wire::guard::{Place, Snapshot, Version};
use huddle_wire::item::{Operation, Projection, Value};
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

/// A script or a transaction, and what it does next or is doing.
pub(super) struct Guarded {
    pub key: usize,
    step: Step,
    /// What it does if the write that it has sent is applied.
    sent: Option<(Vec<Command>, Vec<Reply>)>,
    reads_time: bool,
    /// Of the swap that it has sent, if that rests on the time.
    timed: Option<TimedSwap>,
}

#[derive(Clone, Copy)]
struct TimedSwap {
    sent_at: u64,
    is_change: bool,
    must_fail: bool,
}

/// When the last of a key's saved scripts that read the time were sent.
#[derive(Clone, Copy, Default)]
pub(super) struct TimedSaves {
    any: u64,
    change: u64,
}

/// What a script runs on.
struct Start {
    snapshot: Snapshot,
    place: Place,
    received_at: u64,
}

impl Start {
    fn of(value: &Value, received_at: u64) -> Option<Self> {
        value.to_snapshot().map(|(snapshot, place)| Self { snapshot, place, received_at })
    }
}

enum Step {
    ReadSnapshot(Script),
    Swap(Script, Start),
    Watch,
    ReadWatched(Version),
    /// With what the client has read since the watch.
    Execute(Version, Value),
}

enum Script {
    Fixed(Vec<Command>),
    /// Takes a lock if it is free, and gives it up if this token holds it.
    Lock(String, Lifetime),
}

impl Script {
    /// The commands that it runs on this snapshot, their replies, and the write that makes them so.
    fn run(&self, start: &Start, reads_time: bool) -> (Vec<Command>, Vec<Reply>, Option<Edit>) {
        let scratch = Scratch::of(&start.snapshot);
        let commands = match (self, scratch.draft().project(&Projection::String)) {
            (Self::Fixed(commands), _) => commands.clone(),
            (&Self::Lock(ref token, lifetime), Value::Absent) => {
                let value = token.clone();
                vec![
                    Command::Get,
                    Command::Set { value, only_if_exists: None, lifetime, get: false },
                ]
            }
            (Self::Lock(token, _), Value::Bytes(holder)) if holder == token => {
                vec![Command::Get, Command::Del]
            }
            (Self::Lock(..), _) => vec![Command::Get],
        };
        let operations: Vec<_> = commands.iter().map(translate::operation).collect();
        let mut draft = scratch.draft();
        let run = |(command, operation)| translate::reply(command, &draft.run(operation));
        let replies = commands.iter().zip(&operations).map(run).collect();
        if reads_time {
            draft.show_time();
        }
        let (time_use, changed) = (draft.time_use(), Scratch::changed_to(&draft));
        let edit = changed.unwrap_or(scratch).into_edit(&start.snapshot, start.place, time_use);
        (commands, replies, edit)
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
            let (step, reads_time) = (self.draw_first_step(key), self.random.random());
            let guarded = Guarded { key, step, sent: None, reads_time, timed: None };
            let (start, started_at) = (self.commands().tick(), self.now);
            self.take_step(router, Open { start, started_at, asked: Asked::Guarded(guarded) });
        }
        self.run_router(router)
    }

    fn draw_first_step(&mut self, key: usize) -> Step {
        let random = &mut self.random;
        Step::ReadSnapshot(match (random.random_range(0..6), key % 3) {
            (0..2, _) => return Step::Watch,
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
        let Asked::Guarded(Guarded { key, step, sent, reads_time, timed }) = &mut open.asked else {
            unreachable!()
        };
        let (key, name) = (*key, self.clients.keys[*key].clone());
        let question = match step {
            Step::ReadSnapshot(_) => Ok(Projection::PlacedSnapshot),
            Step::ReadWatched(_) => Ok(Projection::String),
            Step::Watch => Err(Edit::Watch),
            Step::Swap(script, start) => match script.run(start, *reads_time) {
                (commands, replies, None) => {
                    return self.record_call(&open, key, &commands, Some(replies));
                }
                (commands, replies, Some(swap)) => {
                    *sent = Some((commands, replies));
                    *timed = reads_time.then(|| self.timed_swap(key, start, &swap)).flatten();
                    Err(swap)
                }
            },
            // The read counts as a part of the transaction, which is what a watch is for.
            Step::Execute(version, seen) => {
                let commands = [Command::Get, self.draw_watched_write()];
                let operations: Vec<Operation> = vec![translate::operation(&commands[1])];
                *sent = Some((commands.into(), vec![translate::reply(&Command::Get, seen)]));
                Err(Edit::Watched(*version, operations))
            }
        };
        let ticket = match question {
            Ok(_) if self.checks.fanout.is_asked(router, &name) => {
                return self.commands().waiting.push(open);
            }
            Ok(projection) => {
                let asked = vec![(name.clone(), projection)];
                let ticket =
                    self.give_router(router, |it, now| it.project(now, asked, Want::Presence));
                ticket
                    .and_then(Result::ok)
                    .inspect(|&it| self.checks.fanout.began(router, it, vec![name]))
            }
            Err(edit) => {
                let changes = vec![Change { key: name, edit }];
                self.give_router(router, |it, now| it.write(now, changes)).and_then(Result::ok)
            }
        };
        self.commands().open.extend(ticket.map(|ticket| ((router, ticket), open)));
    }

    fn timed_swap(&mut self, key: usize, start: &Start, swap: &Edit) -> Option<TimedSwap> {
        let Edit::PlacedSwap(placed) = swap else { return None };
        let (is_change, saves) = (placed.swap.is_some(), self.commands().timed_saves[key]);
        let must_fail = start.received_at < if is_change { saves.any } else { saves.change };
        Some(TimedSwap { sent_at: self.commands().tick(), is_change, must_fail })
    }

    /// Comes before [`Self::guarded_written`].
    pub(super) fn check_time_order(&mut self, guarded: &Guarded, written: &Written) -> Checked {
        let Some(swap) = guarded.timed.filter(|_| matches!(written, Written::Applied { .. }))
        else {
            return Ok(());
        };
        let saves = &mut self.commands().timed_saves[guarded.key];
        saves.any = saves.any.max(swap.sent_at);
        if swap.is_change {
            saves.change = saves.change.max(swap.sent_at);
        }
        ensure(!swap.must_fail, Promise::Latest, || {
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
        let Asked::Guarded(Guarded { step, .. }) = &mut open.asked else { unreachable!() };
        *step = match (std::mem::replace(step, Step::Watch), found) {
            (_, Found::Unreachable) => return,
            (Step::ReadSnapshot(script), Found::Projected(value)) => {
                Step::Swap(script, Start::of(value, self.commands().tick()).expect("a snapshot"))
            }
            (Step::ReadWatched(version), Found::Projected(seen)) => {
                Step::Execute(version, seen.clone())
            }
            (Step::ReadWatched(version), Found::Absent(_)) => Step::Execute(version, Value::Absent),
            _ => panic!("a guarded read found {found:?}"),
        };
        self.commands().waiting.push(open);
    }

    pub(super) fn guarded_written(&mut self, mut open: Open, written: &Written) {
        let Asked::Guarded(Guarded { key, step, sent, .. }) = &mut open.asked else {
            unreachable!()
        };
        let (key, values) =
            (*key, if let Written::Ran(values) = written { &values[..] } else { &[] });
        *step = match (std::mem::replace(step, Step::Watch), sent.take(), written, values) {
            (Step::Watch, _, _, &[Value::Version(version)]) => Step::ReadWatched(version),
            (Step::Swap(script, _), _, _, [value])
                if let Some(newer) = Start::of(value, self.commands().tick()) =>
            {
                Step::Swap(script, newer)
            }
            (_, _, Written::ConditionFailed, _) => {
                return probe::hit("sim: a watched key had changed");
            }
            (_, Some((commands, mut replies)), Written::Applied { .. } | Written::Ran(_), _) => {
                probe::hit(if values.is_empty() {
                    "sim: a script was saved"
                } else {
                    "sim: a watched transaction was saved"
                });
                replies.extend(values.iter().map(|value| translate::reply(&commands[1], value)));
                return self.record_call(&open, key, &commands, Some(replies));
            }
            (_, Some((commands, _)), Written::Unknown, _) => {
                probe::hit("sim: a guarded write's outcome is unknown");
                return self.record_call(&open, key, &commands, None);
            }
            (_, _, Written::Full | Written::NotApplied | Written::Unknown, _) => return,
            _ => panic!("a guarded write ended as {written:?}"),
        };
        self.commands().waiting.push(open);
    }
}
