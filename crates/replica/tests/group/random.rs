//! Seeded runs of one group under every fault at once, with at most one bad disk at a time.
//!
//! `HUDDLE_SEEDS=FIRST..END` chooses other seeds.

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_replica::{Config, Position};
use huddle_store::memory_disk::{Image, Writes};
use rand::Rng;

use crate::group::Group;
use crate::server::Server;

const FAULTY_MILLIS: u64 = 30_000;

struct Run {
    group: Group,
    /// The server that has lost data and hasn't joined since.
    bad_disk: Option<usize>,
    backups: Vec<(usize, Image)>,
    write_chance: f64,
    /// A seat's former holder, and its successor, which hasn't joined yet.
    handover: Option<(usize, usize)>,
    /// A server whose machine has changed, and the time by which its former lease is over.
    swapped: Option<(usize, u64)>,
}

/// What happens beside the usual faults, with its chance in each millisecond.
type Extra = Option<(fn(&mut Run), f64)>;
const DEPARTURES: Extra = Some((Run::depart, 0.002));

fn run(seed: u64) -> u64 {
    run_group(Group::unstarted(seed), seed, None)
}

/// Faults here last about a second, so only a short wait makes exclusions common.
fn run_with_quick_exclusion(seed: u64) -> u64 {
    let mut group = Group::unstarted(seed);
    group.timing.exclude_after = Duration::from_millis([150, 400][seed as usize / 54 % 2]);
    group.servers.iter_mut().for_each(|server| server.config.timing = group.timing);
    run_group(group, seed, None)
}

fn run_with_stops_and_handovers(seed: u64) -> u64 {
    let mut group = Group::unstarted(seed);
    group.timing.exclude_after = Duration::from_millis([400, 6000][seed as usize / 54 % 2]);
    group.servers.iter_mut().for_each(|server| server.config.timing = group.timing);
    run_group(group, seed, DEPARTURES)
}

fn run_with_reads(seed: u64) -> u64 {
    let mut group = Group::unstarted(seed);
    group.timing.exclude_after = Duration::from_millis([150, 400, 6000][seed as usize / 54 % 3]);
    group.servers.iter_mut().for_each(|server| server.config.timing = group.timing);
    group.read_chance = 0.1;
    run_group(group, seed, [None, DEPARTURES][seed as usize / 162 % 2])
}

fn run_with_stand_ins_and_successors(seed: u64) -> u64 {
    let mut group = Group::unstarted(seed);
    group.timing.exclude_after = Duration::from_millis([400, 6000][seed as usize / 54 % 2]);
    group.servers.iter_mut().for_each(|server| server.config.timing = group.timing);
    group.read_chance = 0.1;
    run_group(group, seed, Some((Run::change_machine, 0.002)))
}

fn run_group(mut group: Group, seed: u64, extra: Extra) -> u64 {
    group.delay_millis = 1..=[1, 5, 40][seed as usize % 3];
    group.mishap_chance = [0.0, 0.01, 0.1][seed as usize / 3 % 3];
    (0..3).for_each(|server| group.start(server));
    group.settle();
    let write_chance = [0.005, 0.05, 0.2][seed as usize / 9 % 3];
    let mut run = Run {
        group,
        bad_disk: None,
        backups: Vec::new(),
        write_chance,
        handover: None,
        swapped: None,
    };
    let fault_chance = [0.001, 0.004][seed as usize / 27 % 2];
    for _ in 0..FAULTY_MILLIS {
        if run.group.random.random_bool(fault_chance) {
            run.inject_fault();
        }
        if run.group.random.random_bool(0.001) {
            run.mend();
        }
        if let Some((act, chance)) = extra
            && run.group.random.random_bool(chance)
        {
            act(&mut run);
        }
        run.work();
    }
    run.group.mishap_chance = 0.0;
    run.mend();
    // Late repeats may still unseat a leader, and a write would be lost with it.
    run.group.run(5000);
    run.mend();
    run.start_awaited_former_holders();
    run.group.settle();
    run.group.write(1);
    run.group.settle();
    run.group.checker.applied()
}

impl Run {
    fn work(&mut self) {
        let group = &mut self.group;
        for server in 0..group.servers.len() {
            let is_awake = group.servers[server].replica.is_some() && !group.servers[server].paused;
            if is_awake && group.random.random_bool(self.write_chance) {
                let _ = group.propose(server);
                group.grant(server);
            }
            let needs_check = is_awake && group.read_chance > 0.0 && !group.may_read(server);
            if needs_check && group.random.random_bool(group.read_chance) {
                group.begin_read(server);
            }
        }
        group.run(1);
        // A machine that wakes still calls itself joined.
        self.swapped.take_if(|&mut (server, at)| group.millis > at && group.may_read(server));
        self.bad_disk.take_if(|server| group.joined(*server) && self.swapped.is_none());
        self.handover.take_if(|(_, successor)| group.joined(*successor));
    }

    /// A server stops and may start again, or hands its seat over while a peer may fail.
    fn depart(&mut self) {
        let group = &mut self.group;
        let seat = group.random.random_range(0..3);
        let (server, other) = (group.seated()[seat], group.seated()[(seat + 1) % 3]);
        let is_sound = self.bad_disk.is_none() && self.handover.is_none();
        match group.random.random_range(0..8) {
            0 if is_sound && group.seated().into_iter().all(|server| group.joined(server)) => {
                let successor = group.hand_over(seat);
                (self.handover, self.bad_disk) = (Some((server, successor)), Some(successor));
                match group.random.random_range(0..3) {
                    0 => group.crash(other),
                    1 => {
                        group.wipe(other);
                        self.bad_disk = Some(other);
                    }
                    _ => {}
                }
            }
            1..4 if group.servers[server].replica.is_some() => group.crash(server),
            4..8 if group.servers[server].replica.is_none() => group.start(server),
            _ => {}
        }
    }

    /// Another machine takes a server's id or gives it back, or takes its seat beside an old disk.
    fn change_machine(&mut self) {
        let group = &mut self.group;
        let seat = group.random.random_range(0..3);
        let (server, other) = (group.seated()[seat], group.seated()[(seat + 1) % 3]);
        if self.bad_disk.is_some_and(|bad| bad != server) || self.handover.is_some() {
            return;
        }
        let has_twin = group.absent.as_ref().is_some_and(|it| it.config.me.0 as usize == server);
        let is_whole =
            self.bad_disk.is_none() && group.seated().iter().all(|&it| group.may_read(it));
        match group.random.random_range(0..3) {
            0 if is_whole => {
                let successor = group.hand_over_by(seat, Position::default());
                (self.handover, self.bad_disk) = (Some((server, successor)), Some(other));
                let backup = self.backups.iter().rfind(|(owner, _)| *owner == other);
                group.crash(other);
                group.servers[other]
                    .disk
                    .restore(backup.map(|it| it.1.clone()).unwrap_or_default());
                return group.start(other);
            }
            1 => group.start_stand_in(server),
            _ if has_twin => group.swap_machines(server),
            _ => return,
        }
        (self.bad_disk, self.swapped) = (Some(server), Some((server, group.millis + 1000)));
    }

    fn inject_fault(&mut self) {
        let group = &mut self.group;
        let seat = group.random.random_range(0..3);
        let (server, other) = (group.seated()[seat], group.seated()[(seat + 1) % 3]);
        match group.random.random_range(0..14) {
            0 => group.crash(server),
            1 => {
                let [log, table] = [0; 2].map(|_| group.random.random_range(0..3));
                group.servers[server].disk.crash(Writes { log, table });
                group.start(server);
            }
            2 => group.seated().into_iter().for_each(|server| group.start(server)),
            3 => group.servers[server].paused = true,
            4 => group.isolate(server),
            5 => group.cut(server, other),
            6 => group.cuts.extend([[(server, other)], [(other, server)]][seat % 2]),
            7 => group.servers[server].sync_millis = group.random.random_range(1..3000),
            8 => group.servers[server].clock_rate = [991, 1010][group.random.random_range(0..2)],
            9 => {
                let Server { replica, now, disk, .. } = &mut group.servers[server];
                replica.iter_mut().for_each(|replica| replica.resign(*now));
                self.backups.push((server, disk.image()));
            }
            10 => self.backups.push((server, group.servers[server].disk.image())),
            _ => self.spoil_disk(seat),
        }
    }

    fn spoil_disk(&mut self, seat: usize) {
        let group = &mut self.group;
        let mut server = group.seated()[seat];
        if self.bad_disk.is_some_and(|bad| bad != server) || self.handover.is_some() {
            return;
        }
        let disk = group.servers[server].disk.clone();
        let backup = self.backups.iter().rfind(|(owner, _)| *owner == server);
        let backup = backup.map(|(_, image)| image.clone()).unwrap_or_default();
        match group.random.random_range(0..6) {
            0 => disk.wipe(),
            1 => disk.restore(disk.image().with_log_of(&backup)),
            2 => disk.restore(backup.with_log_of(&disk.image())),
            3 => server = group.replace(seat),
            _ => disk.restore(backup),
        }
        group.start(server);
        (self.bad_disk, self.swapped) = (Some(server), None);
    }

    /// While another seat is excluded, a group waits until a replaced server has heard of its replacement.
    fn start_awaited_former_holders(&mut self) {
        let group = &mut self.group;
        for server in 0..group.servers.len() {
            let Config { me: former, seats, .. } = group.servers[server].config;
            let seat = seats.servers.iter().position(|&it| it == former).expect("it had a seat");
            let successor = group.seats.servers[seat];
            let is_awaited = group.seated().into_iter().any(|holder| {
                let replica = group.replica(holder);
                replica.awaits_former_holder(former)
                    && replica.exclusions().any(|(excluded, _)| excluded != successor)
            });
            if is_awaited && group.servers[server].replica.is_none() {
                group.start(server);
            }
        }
    }

    /// Ends every fault. Only the servers that it starts are told of new seats.
    fn mend(&mut self) {
        let group = &mut self.group;
        group.heal();
        group.swallowed.clear();
        for server in 0..group.servers.len() {
            let (seats, is_seated) = (group.seats, group.seated().contains(&server));
            let mended = &mut group.servers[server];
            (mended.paused, mended.sync_millis) = (false, 2);
            if is_seated && mended.replica.as_ref().is_none_or(|replica| replica.has_resigned()) {
                mended.config.seats = seats;
                group.start(server);
            }
        }
    }
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("HUDDLE_SEEDS") else { return 0..400 };
    let (first, end) = range.split_once("..").expect("FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
#[ignore = "long"]
fn no_write_is_lost_and_no_leased_read_is_stale() {
    for seed in seeds() {
        assert!(catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
    println!("{:#?}", probe::take());
}

#[test]
#[ignore = "long"]
fn the_same_holds_while_silent_replicas_are_excluded_and_readmitted() {
    let fails = |seed: &u64| catch_unwind(|| run_with_quick_exclusion(*seed)).is_err();
    assert_eq!(seeds().filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
    let probes = probe::take();
    println!("{probes:#?}");
    let rejoined = "replica: it rejoins without an excluded peer's answer";
    assert!(probes.contains_key(rejoined) || !cfg!(debug_assertions));
}

#[test]
#[ignore = "long"]
fn the_same_holds_while_servers_stop_and_hand_their_seats_over() {
    let fails = |seed: &u64| catch_unwind(|| run_with_stops_and_handovers(*seed)).is_err();
    assert_eq!(seeds().filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
    let probes = probe::take();
    println!("{probes:#?}");
    for probe in [
        "replica: it relies on the disk of its seat's former holder",
        "replica: it answers a hello though its disk hangs",
    ] {
        assert!(probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn the_same_holds_beside_stand_ins_and_with_old_disks_beside_successors() {
    let fails = |seed: &u64| catch_unwind(|| run_with_stand_ins_and_successors(*seed)).is_err();
    assert_eq!(seeds().filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
    let probes = probe::take();
    println!("{probes:#?}");
    for probe in [
        "replica: it has been left behind, and rejoins",
        "replica: an empty disk gives no answer yet",
    ] {
        assert!(probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn no_read_without_a_lease_is_stale() {
    let fails = |seed: &u64| catch_unwind(|| run_with_reads(*seed)).is_err();
    let seeds = seeds().chain([3267, 11757, 18002]); // These once failed.
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
    let probes = probe::take();
    println!("{probes:#?}");
    let vouched = "replica: a peer vouches for a read without a lease";
    assert!(probes.contains_key(vouched) || !cfg!(debug_assertions));
}

#[test]
fn a_seed_replays_exactly() {
    let outcome = |seed| (run(seed), probe::take());
    assert_eq!(outcome(53), outcome(53));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[ignore = "long"]
fn each_planted_bug_is_caught() {
    for (bug, symptom) in [
        (Bug::AcknowledgeBeforeSync, "lost write"),
        (Bug::CountHeldAsSynced, "lost write"),
        (Bug::WitnessWithoutBond, "stale read"),
        (Bug::WitnessForDeposedLeader, "stale read"),
        (Bug::VouchForShorterLog, "stale read"),
        (Bug::ReadOnExpiredLease, "stale read"),
        (Bug::VoteFromOldDisk, "lost write"),
        (Bug::CountExcludedReplica, "lost write"),
    ] {
        let run = match bug {
            Bug::CountExcludedReplica => run_with_quick_exclusion,
            Bug::VouchForShorterLog => run_with_reads,
            _ => run,
        };
        planted::plant(Some(bug));
        let shows_symptom = |seed: &u64| {
            let Err(panic) = catch_unwind(|| run(*seed)) else { return false };
            panic.downcast_ref::<String>().is_some_and(|message| message.contains(symptom))
        };
        let seed = (0..2000).find(shows_symptom);
        println!("{bug:?} is caught by seed {seed:?}");
        assert!(seed.is_some(), "{bug:?} went unnoticed");
    }
}
