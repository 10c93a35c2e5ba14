//! No backup passes for whole, or replaces an earlier one, because it didn't hear of a loss.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Output;
use std::sync::{Arc, mpsc};

use huddle_launch::{Process, Signal};

use super::faults::members;
use super::*;

/// Backs up through a proxy, which holds the check at the end back until `meanwhile` has run.
fn back_up_around(address: &str, words: &str, path: &Path, meanwhile: impl FnOnce()) -> Output {
    let (proxy, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), address.to_owned());
    let backup = begin(&proxy.local_addr().unwrap().to_string(), words, path);
    let (sender, checks) = mpsc::channel::<mpsc::Sender<()>>();
    std::thread::spawn(move || {
        for near in proxy.incoming().flatten().map(Arc::new) {
            let far = Arc::new(TcpStream::connect(&gateway).unwrap());
            let (replies, back, sender) = (far.clone(), near.clone(), sender.clone());
            std::thread::spawn(move || std::io::copy(&mut &*replies, &mut &*back));
            std::thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = (&*near).read(&mut buffer) {
                    if buffer[..count].ends_with(b"HUDDLE.STATUS\r\n") {
                        let (hold, held) = mpsc::channel();
                        _ = sender.send(hold);
                        _ = held.recv();
                    }
                    _ = (&*far).write_all(&buffer[..count]);
                }
            });
        }
    });
    let next_check = || checks.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
    drop(next_check());
    let last = next_check();
    meanwhile();
    drop((last, checks));
    backup.wait_with_output().unwrap()
}

/// Server 0 alone keeps its disk of the cell. The coordinator is lost too.
fn salvage_the_only_cell(cluster: &mut TestCluster) {
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    for (id, server) in cluster.manifest.servers.iter().enumerate() {
        fs::remove_dir_all(server.dir.join("coordinator")).unwrap();
        if id > 0 {
            fs::remove_dir_all(server.dir.join("cell-0")).unwrap();
        }
    }
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    assert_eq!(verdicts(&cluster.recover(0..3)), ["salvaged"]);
    wait_until("all have joined", || cluster.status()["cells"][0]["health"] == "healthy");
    wait_until("it serves", || cluster.redis().exists::<_, bool>("k").is_ok());
}

#[test]
fn a_backup_from_before_a_recovery_is_kept() {
    let mut cluster = TestCluster::start(3);
    let path = cluster.scratch.path().join("shop");
    cluster.kill(Process::Server(0));
    wait_until("it is saved", || cluster.redis().set::<_, _, ()>("k", "v").is_ok());
    assert_eq!(report(&cluster, "backup --to", &path)["items"], 1);

    let address = cluster.address().to_owned();
    let spanning = back_up_around(&address, "backup --retry-for 600 --to", &path, || {
        salvage_the_only_cell(&mut cluster)
    });
    let nightly = report(&cluster, "backup --to", &path);
    assert_eq!(nightly["items"], 0);
    let kept = nightly["earlier_backup_kept_as"].as_str().expect("the only copy is gone");
    assert_eq!(entries_of(Path::new(kept)).len(), 1);
    fails_saying(spanning, "recovered meanwhile");
    assert!(report(&cluster, "backup --to", &path)["earlier_backup_kept_as"].is_null());
}

#[test]
#[ignore = "long"]
fn so_is_one_from_between_two_recoveries_that_have_one_number() {
    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    let dirs: Vec<_> = cluster.manifest.servers.iter().map(|it| it.dir.clone()).collect();
    dirs.iter().for_each(|dir| copy(dir, &dir.with_extension("old")));

    for round in 0..5 {
        // Every folder goes back, so no server knows of an earlier recovery.
        (0..3).for_each(|id| cluster.kill(Process::Server(id)));
        for dir in &dirs {
            fs::remove_dir_all(dir).unwrap();
            copy(&dir.with_extension("old"), dir);
        }
        // Nor may the gateway, which never follows a generation that doesn't descend from its own.
        cluster.kill(Process::Gateway(0));
        cluster.restart(Process::Gateway(0)).unwrap();
        salvage_the_only_cell(&mut cluster);
        wait_until("it is saved", || cluster.redis().set::<_, _, ()>(round, "v").is_ok());
        let path = cluster.scratch.path().join("shop");
        let has_earlier = path.exists();
        let nightly = report(&cluster, "backup --to", &path);
        assert_eq!(nightly["items"], 1);
        let is_kept = nightly["earlier_backup_kept_as"].is_string();
        assert!(is_kept || !has_earlier, "the only copy is gone");
    }
}

#[test]
fn a_backup_fails_if_its_gateway_cant_learn_of_a_write_off() {
    let mut cluster = TestCluster::start_with(6, |options, _| options.gateways = 2);
    fill(&mut cluster.redis(), &keys("item", 100));
    let path = cluster.scratch.path().join("shop");
    let address = cluster.manifest.gateways[1].address.clone();
    let (survivors, lost) = (members(&cluster, 0), members(&cluster, 1));
    let output = back_up_around(&address, "backup --retry-for 10 --to", &path, || {
        cluster.signal(Process::Gateway(1), Signal::STOP);
        lost.iter().for_each(|&server| cluster.kill(server));
        assert_eq!(verdicts(&cluster.recover(0..3)), ["whole", "lost"]);
        survivors.iter().for_each(|&server| cluster.kill(server));
        cluster.signal(Process::Gateway(1), Signal::CONT);
    });
    assert!(!output.status.success() && !path.exists(), "it passed for whole");
}
