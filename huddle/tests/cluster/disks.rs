//! Disks that are damaged, old or full.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use huddle_launch::{Process, Signal};
use redis::Commands;

use crate::load::Load;
use crate::support::*;

#[test]
fn servers_with_damaged_files_come_back_by_themselves() {
    let mut cluster = TestCluster::start(3);
    let keys = keys("item", 500);
    fill(&mut cluster.redis(), &keys);
    // By the end, no disk that took the writes is left.
    for (id, spared) in [(0, "nothing"), (1, "identity"), (2, "identity")] {
        cluster.kill(Process::Server(id));
        for path in files(&cluster.manifest.servers[id as usize].dir) {
            if !path.ends_with(spared) {
                let mut bytes = fs::read(&path).unwrap();
                bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 0x55);
                fs::write(path, bytes).unwrap();
            }
        }
        cluster.restart(Process::Server(id)).unwrap();
        cluster.wait_ready().unwrap();
    }
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn a_leader_whose_table_rots_while_it_runs_starts_again_by_itself() {
    let mut cluster = TestCluster::start(3);
    let (mut redis, keys) = (cluster.redis(), keys("item", 500));
    fill(&mut redis, &keys);
    let leader @ Process::Server(id) = cluster.leader(0) else { unreachable!() };
    let dir = cluster.manifest.servers[id as usize].dir.join("cell-0");

    let log = cluster.log_path(leader);
    wait_until("the server notices", || {
        // The values reach the table with a checkpoint, and are read from it only afterwards.
        for path in files(&dir).iter().filter(|path| path.to_string_lossy().contains("table")) {
            let Ok(file) = File::options().write(true).open(path) else { continue };
            let bytes = fs::read(path).unwrap_or_default();
            for (offset, _) in (0..).zip(bytes.windows(9)).filter(|(_, at)| at == b"<item:77>") {
                file.write_all_at(b"<item:88>", offset).unwrap();
            }
        }
        let _ = try_fetch(&mut redis, &keys);
        fs::read_to_string(&log).unwrap().contains("giving a disk up")
    });
    cluster.wait_ready().unwrap();
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
}

#[test]
fn a_server_that_meets_a_memory_fault_starts_again_by_itself() {
    let mut cluster = TestCluster::start(3);
    let keys = keys("item", 50);
    fill(&mut cluster.redis(), &keys);
    let (server, log) = (Process::Server(1), cluster.log_path(Process::Server(1)));
    for (faults, signal) in (1..).zip([Signal::BUS, Signal::BUS, Signal::SEGV]) {
        cluster.signal(server, signal);
        wait_until("the server has started again", || {
            let log = fs::read_to_string(&log).unwrap();
            let last_life = log.rsplit("starting again").next().unwrap();
            log.matches("a memory fault").count() == faults && last_life.contains("starting")
        });
        cluster.wait_ready().unwrap();
    }
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn servers_put_back_to_old_disks_one_by_one_lose_nothing() {
    let mut cluster = TestCluster::start(3);
    let load = Load::start(cluster.address());
    let old_disks = [0, 1, 2].map(|id| {
        cluster.kill(Process::Server(id));
        let old = contents(&cluster.manifest.servers[id as usize].dir);
        cluster.restart(Process::Server(id)).unwrap();
        cluster.wait_ready().unwrap();
        old
    });
    for (id, old) in (0..).zip(old_disks) {
        load.keep_going();
        cluster.kill(Process::Server(id));
        fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
        for (bytes, path) in old {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        cluster.restart(Process::Server(id)).unwrap();
        cluster.wait_ready().unwrap();
    }
    load.finish();
}

#[test]
fn servers_whose_disks_fill_up_stop_and_have_lost_nothing() {
    let mut cluster = TestCluster::start(3);
    let usual = cluster.manifest.servers.clone();
    // A limit on the size of files makes writes fail, as a full disk does.
    let limit = ["sh", "-c", "trap '' XFSZ; ulimit -f 16384; exec \"$@\"", "sh"].map(String::from);
    for id in 0..3 {
        cluster.manifest.servers[id].command.splice(..0, limit.clone());
        cluster.restart(Process::Server(id as u32)).unwrap();
    }
    cluster.wait_ready().unwrap();

    let (mut redis, mut saved, mut stopped) = (cluster.redis(), Vec::new(), Vec::new());
    let value = |number: usize| vec![number as u8; 500_000];
    let mut numbers = 0..;
    wait_until("a majority has stopped", || {
        let number = numbers.next().unwrap();
        saved.extend(redis.set(number, value(number)).map(|()| number));
        stopped.extend(cluster.reap());
        stopped.len() >= 2
    });
    for (server, status) in stopped {
        assert_eq!(status.code(), Some(1));
        assert!(fs::read_to_string(cluster.log_path(server)).unwrap().contains("the disk failed"));
    }

    cluster.manifest.servers = usual;
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    cluster.wait_ready().unwrap();
    assert!(!saved.is_empty());
    for number in saved {
        let found: Vec<u8> = eventually("it can be read", || redis.get(number).ok());
        assert!(found == value(number), "write {number} was lost");
    }
}

#[test]
fn a_recovery_brings_back_a_cell_that_lost_two_disks() {
    let mut cluster = TestCluster::start(3);
    let (mut redis, keys) = (cluster.redis(), keys("item", 200));
    fill(&mut redis, &keys);
    let Process::Server(survivor) = cluster.leader(0) else { unreachable!() };
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    for id in 0..3 {
        if id != survivor {
            fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
        }
        cluster.restart(Process::Server(id)).unwrap();
    }
    assert_eq!(try_fetch(&mut redis, &keys).unwrap_err().code(), Some("UNAVAILABLE"));

    assert_eq!(verdicts(&cluster.recover(0..3)), ["salvaged"]);
    cluster.wait_ready().unwrap();
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
}

#[test]
fn a_recovery_uses_a_disk_that_was_given_up() {
    let mut cluster = TestCluster::start(3);
    let (mut redis, keys) = (cluster.redis(), keys("item", 200));
    fill(&mut redis, &keys);
    let disks = [0, 1, 2].map(|id| cluster.manifest.servers[id].dir.join("cell-0"));
    // Twice, so that the empty replacements are given up too.
    for start in 1..=2 {
        (0..3).for_each(|id| cluster.kill(Process::Server(id)));
        for (id, disk) in (0..).zip(&disks) {
            fs::write(disk.join("current/manifest"), "rot").unwrap();
            cluster.restart(Process::Server(id)).unwrap();
            let log = cluster.log_path(Process::Server(id));
            wait_until("the disk is given up", || {
                fs::read_to_string(&log).unwrap().matches("is kept").count() == start
            });
        }
    }
    assert_eq!(try_fetch(&mut redis, &keys).unwrap_err().code(), Some("UNAVAILABLE"));

    assert_eq!(verdicts(&cluster.recover(0..3)), ["salvaged"]);
    cluster.wait_ready().unwrap();
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
    let is_kept = |disk: &PathBuf| {
        disk.join("replaced").exists() != disk.with_extension("before-1").join("kept").exists()
    };
    assert!(disks.iter().all(|disk| is_kept(disk) && !disk.join("kept").exists()));
}

/// Reads, log entries and offers each wait for the disk in their own way.
#[test]
#[cfg(target_os = "linux")]
fn reads_writes_and_moves_go_on_while_the_tables_keep_leaving_the_cache() {
    let mut cluster = TestCluster::start(6);
    let (mut redis, keys) = (cluster.redis(), keys("item", 600));
    let value = |key: &String, round: u8| [key.as_bytes(), &[round; 20_000]].concat();
    // This is enough to force a checkpoint, after which the values are only in the file.
    for round in 0..2 {
        keys.iter().for_each(|key| redis.set(key, value(key, round)).unwrap());
    }
    for (round, part) in (2..).zip(keys.chunks(200)) {
        // The kernel evicts no page that a process has mapped, so the servers start afresh.
        (0..6).for_each(|id| cluster.kill(Process::Server(id)));
        (0..6).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
        cluster.wait_ready().unwrap();
        for path in cluster.manifest.servers.iter().flat_map(|server| files(&server.dir)) {
            let Ok(file) = File::open(path) else { continue };
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }

        let (moved, written) = (&part[..60], &part[60..120]);
        let is_in_cell_1 = |redis: &mut redis::Connection| {
            _ = redis::cmd("HUDDLE.MOVE").arg(1).arg(moved).query::<u64>(redis);
            redis::cmd("HUDDLE.LOCATE").arg(moved).query(redis) == Ok(vec![1; moved.len()])
        };
        wait_until("the items have moved", || is_in_cell_1(&mut redis));
        for key in written {
            wait_until("a write", || redis.set::<_, _, ()>(key, value(key, round)).is_ok());
        }
        let values: Vec<Vec<u8>> = eventually("a read", || redis.mget(part).ok());
        let round_of = |key| if written.contains(key) { round } else { 1 };
        assert!(part.iter().map(|key| value(key, round_of(key))).eq(values));
    }
}

#[test]
fn a_disk_or_a_map_from_another_cluster_is_never_used() {
    let other = tempfile::tempdir().unwrap();
    {
        let mut cluster = TestCluster::start(3);
        // Its map gets the higher version.
        for budget in 70_000..70_010 {
            succeeds(cluster.command(&format!("admin move-budget {budget}")));
        }
        cluster.kill(Process::Server(2));
        fs::rename(&cluster.manifest.servers[2].dir, other.path().join("server")).unwrap();
    }
    let mut cluster = TestCluster::start(3);
    let (keys, budget) = (keys("item", 50), cluster.status()["move_budget"].clone());
    fill(&mut cluster.redis(), &keys);
    cluster.kill(Process::Server(2));
    let dir = cluster.manifest.servers[2].dir.clone();
    fs::remove_dir_all(dir.join("cell-0")).unwrap();
    for part in ["cell-0", "map"] {
        fs::rename(other.path().join("server").join(part), dir.join(part)).unwrap();
    }

    let before = contents(&dir.join("cell-0"));
    cluster.restart(Process::Server(2)).unwrap();
    let log = cluster.log_path(Process::Server(2));
    wait_until("it refuses the disk", || {
        fs::read_to_string(&log).unwrap().contains("belong to another cluster")
    });
    assert!(contents(&dir.join("cell-0")) == before, "the disk was changed");

    cluster.kill(Process::Server(2));
    fs::remove_dir_all(dir.join("cell-0")).unwrap();
    cluster.restart(Process::Server(2)).unwrap();
    cluster.wait_ready().unwrap();
    assert_eq!(cluster.status()["move_budget"], budget);
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn a_disk_from_another_cluster_is_kept_by_a_server_that_has_no_use_for_it() {
    let other = tempfile::tempdir().unwrap();
    {
        let mut cluster = TestCluster::start(3);
        cluster.kill(Process::Server(2));
        fs::rename(&cluster.manifest.servers[2].dir, other.path().join("server")).unwrap();
    }
    let mut cluster = TestCluster::start(6);
    cluster.kill(Process::Server(5));
    let disk = cluster.manifest.servers[5].dir.join("coordinator");
    fs::rename(other.path().join("server/coordinator"), &disk).unwrap();

    let before = contents(&disk);
    cluster.restart(Process::Server(5)).unwrap();
    let log = cluster.log_path(Process::Server(5));
    wait_until("it is told that the disk isn't needed", || {
        fs::read_to_string(&log).unwrap().contains("keeping a disk") || !disk.exists()
    });
    assert!(disk.exists() && contents(&disk) == before, "the disk was deleted or changed");
}
