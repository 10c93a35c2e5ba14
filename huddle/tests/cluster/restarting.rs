//! A server that starts itself again.

#![cfg(target_os = "linux")]

use std::fs;
use std::path::PathBuf;

use huddle_launch::{Process, Signal};

use crate::support::*;

const SERVER: Process = Process::Server(1);

/// Makes the server start itself again, and waits until it is back.
fn fault(cluster: &mut TestCluster, signal: Signal) {
    let log = cluster.log_path(SERVER);
    cluster.signal(SERVER, signal);
    wait_until("the server has started again", || {
        assert!(cluster.reap().is_empty(), "the server has ended");
        let log = fs::read_to_string(&log).unwrap();
        log.split_once("starting again").is_some_and(|(_, later)| later.contains("starting"))
    });
    cluster.wait_ready().unwrap();
}

#[test]
fn it_runs_the_same_program_though_an_upgrade_has_replaced_the_file() {
    let mut cluster = TestCluster::start(3);
    let server = &mut cluster.manifest.servers[1];
    // A link, because a copy can't be run while a child of another test holds it open.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("huddle");
    fs::hard_link(&server.command[0], &program).unwrap();
    server.command[0] = program.to_str().unwrap().into();
    cluster.restart(SERVER).unwrap();
    cluster.wait_ready().unwrap();
    fs::remove_file(program).unwrap();
    fault(&mut cluster, Signal::BUS);
}

#[test]
fn it_keeps_no_file_of_its_former_life_open() {
    let mut cluster = TestCluster::start(3);
    let dir = cluster.manifest.servers[1].dir.canonicalize().unwrap();
    let table = dir.join("cell-0/current/table-1");
    let count_openings = || {
        let entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
        let descriptors = entries("/proc".into()).flat_map(|it| entries(it.path().join("fd")));
        descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|path| path == table)).count()
    };
    let before = count_openings();
    fault(&mut cluster, Signal::BUS);
    wait_until("only the new life has the table open", || count_openings() <= before);
}

/// LMDB aborts when a damaged page fails one of its assertions.
#[test]
fn an_abort_starts_it_again_too() {
    fault(&mut TestCluster::start(3), Signal::ABORT);
}
