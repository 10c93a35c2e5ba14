//! Backups and restores while items move, processes die, and the commands themselves are killed.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use huddle_launch::{Process, Signal};
use huddle_wire::item::Contents;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const KEYS: usize = 4000;
const WRITERS: usize = 2;

/// What was written to one key. Version 0 is there from the start, and every fifth one is a delete
/// if the key is one of those that come and go.
#[derive(Clone, Default)]
struct History {
    sent: u64,
    confirmed: u64,
    /// Versions that failed, and so may take effect at any later time.
    unknown: Vec<u64>,
}

fn is_delete(key: usize, version: u64) -> bool {
    key.is_multiple_of(10) && version % 5 == 4
}

/// Sets a flag when dropped, so that a failed assertion stops the other threads.
pub struct Stop<'a>(pub &'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

struct Load {
    address: String,
    keys: Vec<String>,
    histories: Mutex<Vec<History>>,
    backups: AtomicUsize,
    is_over: AtomicBool,
}

impl Load {
    /// Runs `step` until the end, on a new connection after each failure.
    fn repeat(&self, mut step: impl FnMut(&mut Connection) -> bool) {
        while !self.is_over.load(SeqCst) {
            let client = redis::Client::open(format!("redis://{}", self.address)).unwrap();
            if let Ok(mut redis) = client.get_connection() {
                while !self.is_over.load(SeqCst) {
                    if !step(&mut redis) {
                        break;
                    }
                }
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn write(&self, writer: usize) {
        let own: Vec<_> = (writer..KEYS).step_by(WRITERS).collect();
        let mut batches = own.chunks(50).cycle();
        self.repeat(|redis| {
            let (batch, mut pipeline) = (batches.next().unwrap(), redis::pipe());
            for &key in batch {
                let history = &mut self.histories.lock().unwrap()[key];
                history.sent += 1;
                match is_delete(key, history.sent) {
                    true => pipeline.del(&self.keys[key]),
                    false => pipeline.set(&self.keys[key], format!("{key} {}", history.sent)),
                };
            }
            let is_confirmed = pipeline.exec(redis).is_ok();
            for &key in batch {
                let history = &mut self.histories.lock().unwrap()[key];
                match is_confirmed {
                    true => history.confirmed = history.sent,
                    false => history.unknown.push(history.sent),
                }
            }
            is_confirmed
        });
    }

    fn move_items(&self) {
        let mut random = SmallRng::seed_from_u64(1);
        self.repeat(|redis| {
            let (cell, first) = (random.random_range(0..3), random.random_range(0..KEYS - 100));
            cmd("HUDDLE.MOVE").arg(cell).arg(&self.keys[first..first + 100]).exec(redis).is_ok()
        });
    }

    /// Makes one backup after another. Each must have, for every key, a version that it had meanwhile.
    fn back_up(&self, path: &Path) {
        let _stop = Stop(&self.is_over);
        while !self.is_over.load(SeqCst) {
            let before = self.histories.lock().unwrap().clone();
            let output = begin(&self.address, "backup --to", path).wait_with_output().unwrap();
            let after = self.histories.lock().unwrap().clone();
            // A backup doesn't wait for a gateway that is down when it starts.
            if !output.status.success() {
                let said = String::from_utf8_lossy(&output.stderr);
                assert!(!said.contains("gave up") && output.status.code() == Some(1), "{said}");
                let reasons =
                    ["can't reach", "can't send", "didn't answer", "isn't a", "UNAVAILABLE"];
                assert!(reasons.iter().any(|reason| said.contains(reason)), "{said}");
                continue;
            }
            let mut saved = entries_of(path);
            for (key, (before, after)) in before.iter().zip(&after).enumerate() {
                let found = saved.remove(&(0, self.keys[key].clone().into()));
                let found = found.map(|entry| entry.item.contents);
                let value = |version| {
                    let value = Contents::String(format!("{key} {version}").into());
                    (!is_delete(key, version)).then_some(value)
                };
                let mut versions = (before.confirmed..=after.sent).chain(after.unknown.clone());
                assert!(versions.any(|it| value(it) == found), "key {key} is saved as {found:?}");
            }
            assert!(saved.is_empty());
            self.backups.fetch_add(1, SeqCst);
        }
    }

    fn wait_for_backups(&self, count: usize) {
        let wanted = self.backups.load(SeqCst) + count;
        wait_until("more backups end", || {
            self.backups.load(SeqCst) >= wanted || self.is_over.load(SeqCst)
        });
    }
}

#[test]
#[ignore = "long"]
fn each_backup_agrees_with_the_history_while_items_and_homes_move_and_processes_die() {
    let mut cluster = TestCluster::start(9);
    let (keys, path) = (keys("item", KEYS), cluster.scratch.path().join("shop"));
    let pairs: Vec<_> = keys.iter().zip(0..).map(|(key, it)| (key, format!("{it} 0"))).collect();
    let () = cluster.redis().mset(&pairs).unwrap();
    succeeds(cluster.command("admin move-budget 10000000"));
    let load = &Load {
        address: cluster.address().to_owned(),
        keys,
        histories: Mutex::new(vec![History::default(); KEYS]),
        backups: AtomicUsize::new(0),
        is_over: AtomicBool::new(false),
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&load.is_over);
        (0..WRITERS).for_each(|writer| drop(scope.spawn(move || load.write(writer))));
        scope.spawn(|| load.move_items());
        scope.spawn(|| load.back_up(&path));
        load.wait_for_backups(3);
        for cell in 0..3 {
            let leader = cluster.leader(cell);
            cluster.kill(leader);
            load.wait_for_backups(2);
            cluster.restart(leader).unwrap();
            cluster.kill(Process::Gateway(0));
            cluster.restart(Process::Gateway(0)).and_then(|()| cluster.wait_ready()).unwrap();
            load.wait_for_backups(2);
        }
        let leader = cluster.leader(0);
        cluster.signal(leader, Signal::STOP);
        load.wait_for_backups(2);
        cluster.signal(leader, Signal::CONT);
        wait_until("a drain begins", || cluster.command("admin drain 2").status.success());
        wait_until("it ends", || cluster.servers().iter().all(|server| server["cell"] != 2));
        load.wait_for_backups(2);
    });
    let (backups, moves) = (load.backups.load(SeqCst), cluster.status()["moves"].as_u64().unwrap());
    println!("{backups} backups were checked, among {moves} moves");
    assert!(moves > 100);
}

/// Stops or continues two of a cell's servers, whose keys meanwhile can't be reached.
fn signal_majority(cluster: &TestCluster, members: &[Process], signal: Signal) {
    members[..2].iter().for_each(|&server| cluster.signal(server, signal));
}

pub fn members(cluster: &TestCluster, cell: u16) -> Vec<Process> {
    let servers = cluster.servers().into_iter().filter(|server| server["cell"] == cell);
    servers.map(|server| Process::Server(server["id"].as_u64().unwrap() as u32)).collect()
}

pub fn wait_until_under_way(path: &Path) {
    wait_until("the backup is under way", || {
        fs::metadata(partial(path)).is_ok_and(|file| file.len() > 0)
    });
}

#[test]
fn a_backup_that_fails_or_is_killed_leaves_the_earlier_one_and_can_be_run_again() {
    let mut cluster = TestCluster::start(6);
    let (keys, path) = (keys("item", 3000), cluster.scratch.path().join("shop"));
    fill(&mut cluster.redis(), &keys[..1000]);
    report(&cluster, "backup --to", &path);
    let (earlier, members) = (fs::read(&path).unwrap(), members(&cluster, 1));
    fill(&mut cluster.redis(), &keys);

    signal_majority(&cluster, &members, Signal::STOP);
    wait_until("the cell stops serving", || try_fetch(&mut cluster.redis(), &keys).is_err());
    let impatient = format!("backup --retry-for 1 --to {}", path.display());
    fails_saying(cluster.command(&impatient), "gave up");
    assert!(!partial(&path).exists());

    let mut killed = begin(cluster.address(), "backup --to", &path);
    wait_until_under_way(&path);
    fails_saying(cluster.command(&impatient), "another backup");
    killed.kill().and_then(|()| killed.wait()).unwrap();
    let half = format!("restore --from {}", partial(&path).display());
    fails_saying(cluster.command(&half), "nothing was written");
    assert!(fs::read(&path).unwrap() == earlier);

    // The next one outlasts both the cell's failure and a restart of its gateway.
    fs::write(partial(&path), "").unwrap();
    let patient = begin(cluster.address(), "backup --to", &path);
    wait_until_under_way(&path);
    cluster.kill(Process::Gateway(0));
    signal_majority(&cluster, &members, Signal::CONT);
    cluster.restart(Process::Gateway(0)).unwrap();
    succeeds(patient.wait_with_output().unwrap());
    assert_eq!(entries_of(&path).len(), keys.len());
    assert!(!partial(&path).exists());
}

#[test]
fn a_restore_that_fails_or_is_killed_can_be_run_again_and_outlasts_failures() {
    let mut cluster = TestCluster::start(6);
    let (keys, path) = (keys("item", 10_000), cluster.scratch.path().join("shop"));
    let mut redis = cluster.redis();
    fill(&mut redis, &keys);
    report(&cluster, "backup --to", &path);
    let homes: Vec<u16> = cmd("HUDDLE.LOCATE").arg(&keys).query(&mut redis).unwrap();
    let reachable: Vec<_> = keys.iter().zip(homes).filter(|it| it.1 == 0).map(|it| it.0).collect();
    cmd("FLUSHALL").exec(&mut redis).unwrap();
    let members = members(&cluster, 1);
    let mut begin_and_watch = |cluster: &TestCluster| {
        let () = redis.del(&reachable).unwrap();
        let restore = begin(cluster.address(), "restore --from", &path);
        wait_until("it has begun", || redis.exists::<_, u32>(&reachable).is_ok_and(|it| it > 0));
        restore
    };

    signal_majority(&cluster, &members, Signal::STOP);
    let impatient = format!("restore --retry-for 1 --from {}", path.display());
    fails_saying(cluster.command(&impatient), "the restore is incomplete");
    let mut killed = begin_and_watch(&cluster);
    killed.kill().and_then(|()| killed.wait()).unwrap();

    let patient = begin_and_watch(&cluster);
    cluster.kill(Process::Gateway(0));
    signal_majority(&cluster, &members, Signal::CONT);
    cluster.restart(Process::Gateway(0)).unwrap();
    succeeds(patient.wait_with_output().unwrap());
    cluster.wait_ready().unwrap();
    wait_until("all is there", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn a_backup_that_begins_while_its_gateway_restarts_succeeds() {
    let mut cluster = TestCluster::start(3);
    let path = cluster.scratch.path().join("backup");
    cluster.kill(Process::Gateway(0));
    let mut backup = begin(cluster.address(), "backup --to", &path);
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.restart(Process::Gateway(0)).unwrap();
    assert!(backup.wait().unwrap().success());
}
