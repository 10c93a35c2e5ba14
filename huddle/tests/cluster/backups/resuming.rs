//! A backup that is killed half way is finished by another run.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use super::*;

/// Makes a backup whose gateway falls silent after a few pages, and kills it.
fn interrupt(cluster: &TestCluster, path: &Path) {
    let (proxy, gateway) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.address().to_owned());
    let address = proxy.local_addr().unwrap().to_string();
    let mut backup = begin(&address, "backup --connections 1 --to", path);
    std::thread::spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let far = TcpStream::connect(&gateway).unwrap();
            let (mut commands, mut on) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut commands, &mut on));
            std::thread::spawn(move || std::io::copy(&mut far.take(300_000), &mut near));
        }
    });
    wait_until("some is written", || {
        fs::metadata(partial(path)).is_ok_and(|it| it.len() > 100_000)
    });
    backup.kill().and_then(|()| backup.wait()).unwrap();
    let mut draft = fs::File::options().append(true).open(partial(path)).unwrap();
    draft.write_all(b"C\x10\0\0\0 half a frame").unwrap();
}

#[test]
fn it_keeps_its_first_instant_if_it_can_and_never_mixes_two() {
    let cluster = TestCluster::start(6);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    let keys = keys("item", 2000);
    let mut write = |round: u8| {
        let mut random: rand::rngs::SmallRng = rand::SeedableRng::seed_from_u64(1);
        let mut value = || [&[round], &rand::Rng::random::<[u8; 500]>(&mut random)[..]].concat();
        let pairs = Vec::from_iter(keys.iter().map(|key| (key, value())));
        wait_until("they are written", || redis.mset::<_, _, ()>(&pairs).is_ok());
    };
    let rounds = || {
        Vec::from_iter(entries_of(&path).into_values().map(|entry| match entry.item.contents {
            huddle_wire::item::Contents::String(value) => value[0],
            other => panic!("{other:?}"),
        }))
    };
    // On a busy machine an election may make a cell forget that it was asked to wait.
    let draft = eventually("one is resumed", || {
        write(1);
        interrupt(&cluster, &path);
        let draft = cluster.scratch.path().join("draft");
        fs::copy(partial(&path), &draft).unwrap();
        write(2);
        let resumed = report(&cluster, "backup --resume --to", &path)["resumed_items"].clone();
        assert_eq!(rounds(), [if resumed == 0 { 2 } else { 1 }; 2000]);
        assert!(resumed.as_u64().unwrap() < 2000);
        (resumed != 0).then_some(draft)
    });

    // The cells have now ended that snapshot.
    fs::rename(draft, partial(&path)).unwrap();
    assert_eq!(report(&cluster, "backup --resume --to", &path)["resumed_items"], 0);
    assert_eq!(rounds(), [2; 2000]);
}

#[test]
fn a_draft_with_every_page_is_not_saved_once_its_instant_has_lapsed() {
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    fill(&mut redis, &keys("item", 3000));
    report(&cluster, "backup --to", &path);
    fs::rename(&path, partial(&path)).unwrap();
    let () = redis.set("order", "paid").unwrap();
    assert_eq!(report(&cluster, "backup --resume --to", &path)["items"], 3001);
}
