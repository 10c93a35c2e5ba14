//! Several processes make one backup together, and restore one together.

use super::*;

#[test]
fn shards_share_an_instant_and_are_restored_together_or_apart_but_never_mixed() {
    let cluster = TestCluster::start_with(6, |options, _| options.gateways = 2);
    let (mut redis, keys) = (cluster.redis(), keys("item", 1000));
    let [monday, tuesday, whole] = ["monday", "tuesday", "whole"].map(|name| {
        let folder = cluster.scratch.path().join(name);
        fs::create_dir(&folder).map(|()| folder).unwrap()
    });
    let gateways =
        Vec::from_iter(cluster.manifest.gateways.iter().map(|it| &*it.address)).join(",");
    let run = |script: String| {
        let mut command = Command::new(PROGRAM);
        command.args(["backup", "--run", &script]).env("HUDDLE_GATEWAY", &gateways);
        command.output().unwrap()
    };
    let shard = |it, to: &Path| format!("{PROGRAM} backup --shard {it}/2 --to {}", to.display());
    let () = redis.mset(&Vec::from_iter(keys.iter().map(|key| (key, "later")))).unwrap();
    report(&cluster, "backup --to", &whole);
    let later = everything(&mut redis);
    fill(&mut redis, &keys);
    let expected = everything(&mut redis);

    let overwrite = format!("{PROGRAM} restore --replace --from {}", whole.display());
    succeeds(run([shard(1, &monday), overwrite, shard(2, &monday)].join(" && ")));
    fails_saying(run(format!("{} && false", shard(1, &tuesday))), "incomplete");
    fails_saying(run("true".into()), "no shard was saved");
    let lone = cluster.scratch.path().join("lone.backup");
    fails_saying(run(shard(2, &lone)), "shard 1/2 wasn't saved");
    let mut restored = |steps: &[&str], from: &Path| {
        wait_until("it is empty", || cmd("FLUSHALL").exec(&mut redis).is_ok());
        let restore =
            |it| report(&cluster, &format!("restore{it} --from"), from)["written"].as_u64();
        assert!(steps.iter().all(|it| restore(it) > Some(100)));
        everything(&mut redis)
    };
    let apart = [" --shard 1/2", " --shard 2/2"];
    assert!(restored(&[""], &monday) == expected);
    assert!(restored(&apart, &monday) == expected);
    assert!(restored(&apart, &whole) == later);
    report(&cluster, "restore --shard 2/2 --from", &whole);
    assert!(everything(&mut redis) == later, "a shard that is run again leaves no note");

    wait_until("it is empty", || cmd("FLUSHALL").exec(&mut redis).is_ok());
    assert_eq!(report(&cluster, "restore --shard 1/2 --from", &tuesday)["shards_left"][0], "2/2");
    let half = everything(&mut redis);
    let mixing = cluster.command(&format!("restore --shard 2/2 --from {}", monday.display()));
    fails_saying(mixing, "different backups");
    assert!(everything(&mut redis) == half);

    let check = |from: &Path| huddle(&format!("restore --check --from {}", from.display()));
    fails_saying(check(&tuesday), "shard 2/2 is missing");
    fails_saying(check(&monday.join("2-of-2.backup")), "shard 1/2 is missing");
    fs::copy(monday.join("2-of-2.backup"), tuesday.join("2-of-2.backup")).unwrap();
    fails_saying(check(&tuesday), "different backups");
}
