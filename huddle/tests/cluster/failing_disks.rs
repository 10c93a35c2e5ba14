//! Servers whose system calls fail, and a folder of an earlier version.

#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use huddle_crash::{Kind, Reply, intercept};
use huddle_launch::Process;
use redis::Commands;
use rustix::io::Errno;

use crate::support::*;

/// Writes until the fault has stopped two servers, and then reads everything that was acknowledged.
fn stop_and_resume(error: Errno, is_armed: &AtomicBool) {
    let mut cluster = TestCluster::start(3);
    let (mut redis, mut saved, mut stopped) = (cluster.redis(), Vec::new(), Vec::new());
    let value = |number: usize| vec![number as u8; 100_000];
    let mut numbers = 0..;
    wait_until("a majority has stopped", || {
        let number = numbers.next().unwrap();
        saved.extend(redis.set(number, value(number)).map(|()| number));
        is_armed.store(!saved.is_empty(), Ordering::SeqCst);
        stopped.extend(cluster.reap());
        stopped.len() >= 2
    });
    for (server, status) in stopped {
        let log = fs::read_to_string(cluster.log_path(server)).unwrap();
        let message = log.lines().find(|line| line.contains("stopping, because the disk"));
        let message = message.unwrap_or_else(|| panic!("{server} ended in {status}"));
        assert!(message.contains("cell-0") && message.contains(&error.to_string()));
        assert!(status.code() == Some(1) && !log.contains("panicked"));
    }

    is_armed.store(false, Ordering::SeqCst);
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    cluster.wait_ready().unwrap();
    for number in saved {
        let found: Vec<u8> = eventually("it can be read", || redis.get(number).ok());
        assert!(found == value(number), "write {number} was lost");
    }
}

/// Calls of this kind fail, on the paths with this end in every server's disk of cell 0.
fn check(kind: Kind, path_end: &'static str, error: Errno) {
    let is_armed = AtomicBool::new(false);
    let outcome = intercept(
        || stop_and_resume(error, &is_armed),
        |call| {
            let is_target = |path: PathBuf| {
                let path = path.to_string_lossy();
                path.contains("/cell-0/") && path.ends_with(path_end)
            };
            let is_armed = is_armed.load(Ordering::SeqCst);
            if is_armed && call.kind == kind && call.path().is_some_and(is_target) {
                return Reply::Fail(error.raw_os_error());
            }
            Reply::Continue
        },
    );
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

#[test]
fn a_failed_sync_of_the_log_stops_a_server_with_the_reason() {
    check(Kind::Sync, ".raftlog", Errno::IO);
}

#[test]
fn a_failed_sync_of_the_logs_folder_stops_a_server_with_the_reason() {
    check(Kind::Sync, "/log", Errno::IO);
}

#[test]
fn a_failed_sync_of_the_table_stops_a_server_with_the_reason() {
    check(Kind::Sync, "table-1", Errno::IO);
}

#[test]
fn no_space_for_the_log_stops_a_server_with_the_reason() {
    check(Kind::Write, ".raftlog", Errno::NOSPC);
}

/// Every file and folder below `dir`, with its bytes and the time of its last change.
fn fingerprint(dir: &Path) -> Vec<(PathBuf, Vec<u8>, SystemTime)> {
    let modified = fs::metadata(dir).unwrap().modified().unwrap();
    let mut found = vec![(dir.to_owned(), fs::read(dir).unwrap_or_default(), modified)];
    for entry in fs::read_dir(dir).into_iter().flatten() {
        found.extend(fingerprint(&entry.unwrap().path()));
    }
    found.sort();
    found
}

#[test]
fn a_folder_of_an_earlier_version_is_refused_and_left_exactly_as_it_is() {
    const IDENTITY_OF_0_2: &str =
        "{\"format\":2,\"cluster\":\"local-0da9987f\",\"server\":0}\neda857cee7f53c35\n";
    let mut cluster = TestCluster::start(3);
    let (server, dir) = (Process::Server(0), cluster.manifest.servers[0].dir.clone());
    cluster.kill(server);
    fs::write(dir.join("identity"), IDENTITY_OF_0_2).unwrap();
    let before = fingerprint(&dir);

    cluster.restart(server).unwrap();
    let (_, status) = eventually("the server stops", || cluster.reap().pop());
    assert_eq!(status.code(), Some(1));
    let log = fs::read_to_string(cluster.log_path(server)).unwrap();
    assert!(log.contains("it is in format 2") && log.contains("left as it is"));
    assert!(fingerprint(&dir) == before);
}
