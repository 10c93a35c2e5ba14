//! Runs machines on several threads, with the same result as on one.
//!
//! Time passes in *windows* as long as the least latency. So nothing that is sent in a window arrives in
//! it, and machines run through it independently. A thread runs its own machines first, for its caches'
//! sake, and then any that are left. So one that has lost its core holds nobody up, unless it was at work.

#![allow(unsafe_code, reason = "a node isn't `Send`, but its whole machine can change threads")]

use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use huddle_base::Time;

use crate::hardware::LATENCY_MIN;
use crate::machine::{Machine, Packet};

/// A thread without work looks this often before it sleeps between looks. Guessed: a usual wait.
const LOOKS_MAX: u32 = 300;
const NAP: Duration = Duration::from_micros(50);

struct Movable<'a>(Machine<'a>);

// SAFETY: a machine isn't `Send` because of the `Rc`s of its node and its disks. Each of those is made by
// that machine, and all its clones stay in it: only packets, which are `Send`, ever leave. What machines share
// is behind references to `Run`, which is `Sync`.
unsafe impl Send for Movable<'_> {}

/// Keeps what different threads write in different cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

struct Engine<'a> {
    machines: Vec<Mutex<Movable<'a>>>,
    /// What is on its way to each machine.
    mail: Vec<Apart<Mutex<Vec<Packet>>>>,
    /// For each thread, its own machines, and how many windows of those have been taken in all.
    shares: Vec<(Vec<usize>, Apart<AtomicUsize>)>,
    /// How many windows of all machines have been run.
    done: Apart<AtomicUsize>,
    has_panicked: AtomicBool,
}

/// Runs until `end`. After each second, once all machines have reported it, it calls `each_second`.
pub(crate) fn run(
    threads: usize,
    machines: Vec<Machine>,
    end: Time,
    each_second: &(dyn Fn(Time) + Sync),
) {
    let count = machines.len();
    // The gateways' machines are the last, and take longest.
    let share = |thread| (0..count).rev().skip(thread).step_by(threads).collect();
    let engine = &Engine {
        machines: machines.into_iter().map(Movable).map(Mutex::new).collect(),
        mail: (0..count).map(|_| Apart::default()).collect(),
        shares: (0..threads).map(|thread| (share(thread), Apart::default())).collect(),
        done: Apart::default(),
        has_panicked: AtomicBool::new(false),
    };
    std::thread::scope(|scope| {
        (0..threads).for_each(|me| _ = scope.spawn(move || engine.work(me, end, each_second)));
    });
}

impl Engine<'_> {
    fn work(&self, me: usize, end: Time, each_second: &(dyn Fn(Time) + Sync)) {
        let _guard = TellsOfPanic(&self.has_panicked);
        let (mut next_window, mut mail) = (0, Vec::new());
        while let Some(window) = self.wait_for(next_window) {
            let until = Time::ZERO + LATENCY_MIN * (window as u32 + 1);
            if until > end {
                return;
            }
            let (ends_second, mut ran) = (until.micros.is_multiple_of(1_000_000), 0);
            for (share, taken) in self.shares[me..].iter().chain(&self.shares[..me]) {
                let take = |it| (it < (window + 1) * share.len()).then_some(it + 1);
                while let Ok(turn) = taken.0.fetch_update(Relaxed, Relaxed, take) {
                    self.run_machine(share[turn % share.len()], until, ends_second, &mut mail);
                    ran += 1;
                }
            }
            let done = self.done.0.fetch_add(ran, AcqRel) + ran;
            if ends_second && ran > 0 && done.is_multiple_of(self.machines.len()) {
                each_second(until);
            }
            next_window = window + 1;
        }
    }

    /// The present window, once it is this one or a later one. None after a panic.
    fn wait_for(&self, window: usize) -> Option<usize> {
        for looks in (0..).take_while(|_| !self.has_panicked.load(Relaxed)) {
            match self.done.0.load(Acquire) / self.machines.len() {
                present if present >= window => return Some(present),
                _ if looks < LOOKS_MAX => std::thread::yield_now(),
                _ => std::thread::sleep(NAP),
            }
        }
        None
    }

    /// `mail` is empty, and only lends its room.
    fn run_machine(&self, number: usize, until: Time, ends_second: bool, mail: &mut Vec<Packet>) {
        let mailbox = |number: usize| self.mail[number].0.lock().expect("no thread has panicked");
        let machine = &mut self.machines[number].lock().expect("no thread has panicked").0;
        std::mem::swap(mail, &mut mailbox(number));
        mail.drain(..).for_each(|packet| machine.post(packet));
        machine.run_until(until);
        machine.network.sent.drain(..).for_each(|(to, packet)| mailbox(to).push(packet));
        if ends_second {
            machine.report(until);
        }
    }
}

/// The other threads would wait for ever.
struct TellsOfPanic<'a>(&'a AtomicBool);

impl Drop for TellsOfPanic<'_> {
    fn drop(&mut self) {
        self.0.fetch_or(std::thread::panicking(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use clap::Parser;

    use super::*;
    use crate::Options;
    use crate::hardware::Core;
    use crate::machine::{Address, Connection, Kind, Layout, Network, Process};

    const LAYOUT: Layout = Layout { servers: 30, gateways: 40 };

    /// A server sends back what it gets. A client sends the time at which each request is due.
    struct Bare<'a> {
        address: Address,
        core: Core,
        inbox: VecDeque<Packet>,
        due: Time,
        sent: u32,
        waits: &'a Mutex<Vec<u64>>,
    }

    impl Process for Bare<'_> {
        fn receive(&mut self, packet: Packet) {
            self.inbox.push_back(packet);
        }

        fn next_turn(&self) -> Time {
            self.inbox.front().map_or(self.due, |it| it.at.min(self.due)).max(self.core.now)
        }

        fn take_turn(&mut self, at: Time, network: &mut Network) {
            if !self.core.wake(at) {
                return;
            }
            let (to, frame) = match self.inbox.pop_front_if(|it| it.at <= at) {
                Some(request) if self.address < LAYOUT.servers => (request.from, request.frame),
                Some(reply) => {
                    let due = u64::from_le_bytes(reply.frame[..].try_into().unwrap());
                    return self.waits.lock().unwrap().push(at.micros - due);
                }
                None => {
                    let frame = self.due.micros.to_le_bytes().to_vec().into();
                    (self.due, self.sent) = (self.due + Duration::from_millis(7), self.sent + 1);
                    ((self.sent + self.address) % LAYOUT.servers, frame)
                }
            };
            let kind = Kind::Frame(Connection::of_operator(0));
            network.send(at, (self.address, to), kind, frame, Default::default());
        }

        fn report(&mut self, _: Time, _: Duration) {}
    }

    #[test]
    fn bare_round_trips_are_those_of_the_borrowed_machines() {
        let (options, waits) = (Options::parse_from([""]), &Mutex::new(Vec::new()));
        let build = |number| {
            let core = Core::of_machine(1, number);
            let process = |address| -> Box<dyn Process> {
                let due = if address < LAYOUT.servers { Time::NEVER } else { Time::ZERO };
                let (core, inbox) = (core.clone(), VecDeque::new());
                Box::new(Bare { address, core, inbox, due, sent: 0, waits })
            };
            let processes = LAYOUT.addresses_on(number).map(process).collect();
            Machine::new(number, LAYOUT, &options, core, processes)
        };
        let machines = (0..LAYOUT.machines()).map(build).collect();
        run(1, machines, Time { micros: 60_000_000 }, &|_| {});
        let mut waits = waits.lock().unwrap();
        waits.sort_unstable();
        for (share, measured) in [(0.5, 4.0), (0.9, 15.0), (0.99, 36.0), (0.999, 60.6)] {
            let millis = waits[(waits.len() as f64 * share) as usize] as f64 / 1000.0;
            println!("{share}: {millis} ms");
            assert!((millis / measured - 1.0).abs() < 0.15, "{millis} ms, and not {measured}");
        }
    }
}
