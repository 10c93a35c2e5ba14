//! The loss of a cell as in `docs/recovery.md`, step by step, with a nightly backup running on.

use huddle_launch::Process;

use super::faults::{members, wait_until_under_way};
use super::*;

#[test]
#[ignore = "long"]
fn a_lost_cell_is_written_off_and_refilled_and_no_newer_value_is_overwritten() {
    let mut cluster = TestCluster::start_with(9, |options, _| {
        options.settings.placement = Some(huddle_wire::Placement::Hash);
    });
    let (mut redis, keys) = (cluster.redis(), keys("item", 900));
    store_sample(&mut redis);
    fill(&mut redis, &keys);
    for (target, keys) in [(2, &keys[..150]), (1, &keys[150..300])] {
        cmd("HUDDLE.MOVE").arg(target).arg(keys).exec(&mut redis).unwrap();
    }
    let path = cluster.scratch.path().join("shop");
    report(&cluster, "backup --to", &path);
    let survivors = &keys[150..300];
    survivors.iter().for_each(|key| redis.set(key, "newer than the backup").unwrap());
    let mut expected = everything(&mut redis);

    let lost = members(&cluster, 2);
    for &server in &lost {
        let Process::Server(id) = server else { unreachable!() };
        cluster.kill(server);
        fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
    }
    let spanning = begin(cluster.address(), "backup --retry-for 600 --to", &path);
    wait_until_under_way(&path);
    assert_eq!(verdicts(&cluster.recover(0..6)), ["whole", "whole", "lost"]);
    // A backup during the recovery has all that survived, and must not replace the good one.
    let during = cluster.scratch.path().join("during");
    report(&cluster, "backup --to", &during);
    fails_saying(spanning.wait_with_output().unwrap(), "recovered meanwhile");
    let nightly = report(&cluster, "backup --to", &path);
    let good = PathBuf::from(nightly["earlier_backup_kept_as"].as_str().unwrap());
    wait_until("the recovery is over", || cluster.status()["recovery"].is_null());
    let left = everything(&mut redis).len();
    assert!(left < expected.len() - 150);
    assert_eq!([entries_of(&during).len(), entries_of(&path).len()], [left, left]);

    lost.iter().for_each(|&server| cluster.restart(server).unwrap());
    wait_until("a cell is added", || cluster.command("admin add-cell").status.success());
    let () = redis.set(&keys[0], "written again after the loss").unwrap();
    expected.get_mut(&(0, keys[0].clone().into())).unwrap().0 = redis.get(&keys[0]).unwrap();
    report(&cluster, "restore --only-missing --from", &good);
    assert!(everything(&mut redis) == expected);
}
