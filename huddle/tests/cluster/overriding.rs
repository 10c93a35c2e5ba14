//! `--trust-own-disk` acts at one start only.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use huddle_launch::{Process, Signal};

use crate::support::*;

const OVERRIDE: &str = "--trust-own-disk";
/// Several times what an override takes to act. On a busy machine a test may miss that it does.
const PATIENCE: Duration = Duration::from_secs(6);

/// Server 0 still has the option, which has lapsed. The others have died, so with server 2 back,
/// only another use of the override lets server 0 serve after a restart.
fn after_an_override() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    fill(&mut cluster.redis(), &keys("item", 20));
    cluster.manifest.servers[0].command.push(OVERRIDE.into());
    cluster.restart(Process::Server(0)).unwrap();
    cluster.wait_ready().unwrap();
    // Stopped together, so that neither has the time to exclude the other.
    cluster.kill(Process::Server(2));
    cluster.kill(Process::Server(1));
    cluster
}

fn log_of_server_0(cluster: &TestCluster) -> String {
    fs::read_to_string(cluster.log_path(Process::Server(0))).unwrap()
}

fn assert_waits(cluster: &mut TestCluster) {
    cluster.restart(Process::Server(2)).unwrap();
    sleep(PATIENCE);
    assert!(!cluster.is_ready(Process::Server(0)), "the override acted again");
}

fn use_the_override_again(cluster: &mut TestCluster) {
    let note = cluster.manifest.servers[0].dir.join("override-used");
    cluster.manifest.servers[0].command.pop();
    cluster.restart(Process::Server(0)).unwrap();
    wait_until("it runs without the option", || !note.exists());
    cluster.manifest.servers[0].command.push(OVERRIDE.into());
    cluster.restart(Process::Server(0)).unwrap();
    wait_until("it serves", || cluster.is_ready(Process::Server(0)));
}

#[test]
fn a_supervisors_restart_does_not_use_the_override_again_but_an_operator_can() {
    let mut cluster = after_an_override();
    cluster.restart(Process::Server(0)).unwrap();
    assert_waits(&mut cluster);
    use_the_override_again(&mut cluster);
}

#[test]
fn a_server_that_starts_itself_again_does_not_use_the_override_again() {
    let mut cluster = after_an_override();
    // Whatever has happened to its folder.
    _ = fs::remove_file(cluster.manifest.servers[0].dir.join("override-used"));
    cluster.signal(Process::Server(0), Signal::BUS);
    wait_until("it starts again", || log_of_server_0(&cluster).contains("a memory fault"));
    assert_waits(&mut cluster);
}

/// The second start finds a disk, which the first one made.
#[test]
fn the_override_is_not_used_again_on_a_folder_that_was_emptied() {
    let mut cluster = after_an_override();
    cluster.kill(Process::Server(0));
    fs::remove_dir_all(&cluster.manifest.servers[0].dir).unwrap();
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    cluster.wait_ready().unwrap();
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    cluster.restart(Process::Server(0)).unwrap();
    assert_waits(&mut cluster);
}

#[test]
fn the_override_is_not_used_again_after_an_earlier_release_ran_with_it() {
    let mut cluster = after_an_override();
    cluster.kill(Process::Server(0));
    // As 0.3 and 0.4 leave a folder, also one that 0.5 has used before.
    let dir = &cluster.manifest.servers[0].dir;
    fs::remove_file(dir.join("override-used")).unwrap();
    for disk in ["cell-0", "coordinator"] {
        fs::File::create(dir.join(disk).join("lock")).unwrap();
    }
    // The first start must also keep the second from using it.
    for _ in 0..2 {
        cluster.restart(Process::Server(0)).unwrap();
        assert_waits(&mut cluster);
    }
    use_the_override_again(&mut cluster);
}

#[test]
fn nor_if_the_folder_has_lost_its_identity_since() {
    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    let dir = &cluster.manifest.servers[0].dir;
    fs::write(dir.join("identity"), "damaged").unwrap();
    for disk in ["cell-0", "coordinator"] {
        fs::File::create(dir.join(disk).join("lock")).unwrap();
    }
    cluster.manifest.servers[0].command.push(OVERRIDE.into());
    cluster.restart(Process::Server(0)).unwrap();
    wait_until("it has decided", || log_of_server_0(&cluster).contains("--trust-own-disk "));
    assert!(log_of_server_0(&cluster).contains("is ignored"), "the override acted again");
}

// Expected to fail: bug 5.
#[test]
#[should_panic(expected = "the override acted again")]
fn the_override_is_not_used_again_on_a_backup_from_before_it_was_given() {
    let mut cluster = TestCluster::start(3);
    fill(&mut cluster.redis(), &keys("item", 20));
    let dir = cluster.manifest.servers[0].dir.clone();
    let backup = dir.with_extension("backup");
    cluster.kill(Process::Server(0));
    assert!(Command::new("cp").arg("-a").args([&dir, &backup]).status().unwrap().success());
    cluster.manifest.servers[0].command.push(OVERRIDE.into());
    cluster.restart(Process::Server(0)).unwrap();
    cluster.wait_ready().unwrap();

    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(&backup, &dir).unwrap();
    cluster.restart(Process::Server(0)).unwrap();
    let starts = || log_of_server_0(&cluster).matches("--trust-own-disk ").count();
    wait_until("it has decided", || starts() == 2);
    assert!(log_of_server_0(&cluster).contains("is ignored"), "the override acted again");
}
