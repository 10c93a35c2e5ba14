//! The client library against real servers.

use std::time::Duration;

use huddle_client::*;
use huddle_launch::{Process, Signal};
use tokio::runtime::{Builder, Runtime};

use crate::support::{PATIENCE, TestCluster, eventually, keys, succeeds, wait_until};

pub fn connect(cluster: &TestCluster, runtime: &Runtime, router: RouterOptions) -> Client {
    let seeds: Vec<_> =
        cluster.manifest.servers.iter().map(|server| &server.peer_address).collect();
    let mut options = Options::default();
    options.takes_any_cluster = true;
    options.router = router;
    runtime.block_on(Client::connect(&seeds, options)).unwrap()
}

/// Gives each of some new keys `value`, however long that takes.
fn fill(client: &Client, runtime: &Runtime, count: usize, value: &Bytes) -> Vec<Bytes> {
    let keys: Vec<Bytes> = keys("item", count).into_iter().map(Bytes::from).collect();
    let mut unsaved = keys.clone();
    wait_until("all is saved", || {
        let changes = unsaved.iter().map(|key| Change::set(key.clone(), value.clone())).collect();
        let mut written = runtime.block_on(client.write_each(changes)).unwrap().into_iter();
        unsaved.retain(|_| !matches!(written.next(), Some(Written::Applied { .. })));
        unsaved.is_empty()
    });
    keys
}

#[test]
fn the_everyday_calls_do_what_their_redis_commands_do() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let first = connect(&cluster, &runtime, RouterOptions::default());
    fill(&first, &runtime, 20, &"ready".into());
    let calls = runtime.spawn(async move {
        let client = first.sibling();
        drop(first);
        client.mset([("tea", "4.50"), ("pot", "19")]).await?;
        let prices = client.mget(["tea", "pot", "cup"].map(String::from)).await?;
        assert_eq!(prices, [Some("4.50".into()), Some("19".into()), None]);
        assert!(!client.set_if("tea", "5", Condition::Absent).await?);
        assert!(client.set_if("tea", "5", Condition::Equals("4.50".into())).await?);
        assert_eq!((client.incr("tea", 2).await?, client.incr("new", -1).await?), (7, -1));
        assert_eq!((client.del("tea").await?, client.del("tea").await?), (true, false));

        assert_eq!(client.hset("cart", [("tea", "2"), ("pot", "1")]).await?, 2);
        assert_eq!(client.hget("cart", "tea").await?, Some("2".into()));
        assert_eq!(
            (client.hget("cart", "cup").await?, client.hget("no", "cup").await?),
            (None, None)
        );
        assert!(matches!(client.hget("pot", "lid").await, Err(Error::WrongType { .. })));
        assert!(matches!(client.incr("cart", 1).await, Err(Error::Unsaved(_))));

        assert!(client.expire("pot", Duration::MAX).await?);
        assert_eq!(client.get("pot").await?, Some("19".into()));
        assert!(client.expire("pot", Duration::ZERO).await?);
        assert!(!client.expire("pot", Duration::from_secs(1)).await?);
        client.set("pot", [0, 255]).await?;
        client.get("pot").await
    });
    assert_eq!(runtime.block_on(calls).unwrap(), Ok(Some(vec![0, 255].into())));
}

#[test]
fn a_write_that_is_refused_is_an_error_that_names_its_keys() {
    let cluster = TestCluster::start_with(3, |options, _| options.settings.capacity = Some(50_000));
    let runtime = Runtime::new().unwrap();
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let client = client.database(Database::new(3).unwrap());
    let word = fill(&client, &runtime, 1, &"word".into()).remove(0);
    let changes = vec![
        Change::set("small", "fits"),
        Change::set("large", vec![0; 60_000]),
        Change::run(word, vec![Operation::Increment(1)]),
    ];
    let write = |changes: Vec<Change>| {
        let error = runtime.block_on(client.write(changes)).unwrap_err().to_string();
        let found = runtime.block_on(client.exists(vec!["small".into(), "large".into()]));
        (error, found.unwrap().values)
    };
    let (error, found) = write(changes.clone());
    assert!(error.contains("no room for large"), "{error}");
    assert_eq!(found, [false, false]);
    // An operation's own failure stops no other change.
    let (error, found) = write(vec![changes[0].clone(), changes[2].clone()]);
    assert_eq!(error, "item:0: ERR value is not an integer or out of range");
    assert_eq!(found, [true, false]);
}

#[test]
fn a_hash_that_is_fetched_as_a_string_is_an_error_and_not_absent() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    fill(&client, &runtime, 1, &"word".into());
    let add_tea = Operation::IncrementField { field: "tea".into(), by: 1 };
    runtime.block_on(client.write(vec![Change::run("cart", vec![add_tea])])).unwrap();
    let error = runtime.block_on(client.fetch(vec!["item:0".into(), "cart".into()])).unwrap_err();
    assert_eq!(error.to_string(), "the wrong kind of value is in cart");
}

#[test]
fn every_way_of_reading_finds_what_another_client_moved() {
    let (cluster, runtime) = (TestCluster::start(9), Runtime::new().unwrap());
    let mover = connect(&cluster, &runtime, RouterOptions::default());
    let (value, target) = (Bytes::from("in stock"), CellId(1));
    let keys = fill(&mover, &runtime, 60, &value);
    wait_until("all has moved", || {
        let _ = runtime.block_on(huddle_admin::move_to(&mover, target, keys.clone()));
        runtime.block_on(mover.locate(keys.clone())).is_ok_and(|cells| cells.values == [target; 60])
    });

    for (reads, fanout) in [(Reads::Leader, 1), (Reads::AnyReplica, 1)] {
        let options = RouterOptions { reads, ..RouterOptions::default() };
        let reader = connect(&cluster, &runtime, options);
        wait_until("the hints are in", || {
            let Ok(fetched) = runtime.block_on(reader.fetch(keys.clone())) else { return false };
            assert_eq!(fetched.values, vec![Some(value.clone()); 60]);
            fetched.fanout == fanout
        });
    }
    let explained = eventually("it explains", || {
        runtime.block_on(huddle_admin::explain(&mover, keys[0].clone())).ok()
    });
    assert!(explained.exists && explained.cell == target);
}

#[test]
fn a_move_is_not_refused_by_a_map_from_before_its_target_started() {
    let (mut cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    // A client runs only while this runtime is blocked on, so its map stays as it is meanwhile.
    let stalled = Builder::new_current_thread().enable_all().build().unwrap();
    let client = connect(&cluster, &stalled, RouterOptions::default());
    let keys =
        fill(&connect(&cluster, &runtime, RouterOptions::default()), &runtime, 9, &"x".into());
    (0..3).for_each(|_| _ = cluster.add_server().unwrap());
    cluster.wait_ready().unwrap();
    succeeds(cluster.command("admin add-cell"));
    cluster.leader(1);
    assert!(client.map().cell(CellId(1)).is_none());

    stalled.block_on(huddle_admin::move_to(&client, CellId(1), keys.clone())).unwrap();
    let refused = stalled.block_on(huddle_admin::move_to(&client, CellId(2), keys));
    assert_eq!(refused, Err(Error::Refused("there is no cell 2 that takes items".into())));
}

#[test]
fn more_than_a_socket_or_a_reply_holds_gets_through() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let value = Bytes::from_iter((0..1 << 20).map(|position: u32| (position % 251) as u8));
    let keys = fill(&client, &runtime, 24, &value);
    let fetched = eventually("all is read", || runtime.block_on(client.fetch(keys.clone())).ok());
    assert!(fetched.values.iter().all(|found| found.as_ref() == Some(&value)));
}

#[test]
fn the_longest_strings_are_written_and_fetched() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let bytes = 0..huddle_wire::limits::VALUE_BYTES_MAX;
    let value = Bytes::from_iter(bytes.map(|position| (position % 251) as u8));
    let keys = fill(&client, &runtime, 5, &value);
    let fetched = eventually("all is read", || runtime.block_on(client.fetch(keys.clone())).ok());
    assert!(fetched.values == vec![Some(value); 5]);
}

#[test]
fn with_the_coordinator_and_a_cell_down_errors_are_exact_and_moves_dont_fall() {
    let (mut cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let keys = fill(&client, &runtime, 40, &"in stock".into());
    let map = client.map();
    let [killed, paused, _] = map.coordinator.servers;
    let down = map.cell_of(killed).unwrap();
    let counts = huddle_admin::MoveCounts::default();
    let moves = eventually("some have moved", || {
        let _ = runtime.block_on(huddle_admin::move_to(
            &client,
            CellId(1 - down.0),
            keys[..20].to_vec(),
        ));
        Some(runtime.block_on(huddle_admin::status(&client, &counts)).moves)
            .filter(|&moves| moves > 0)
    });
    let cells = eventually("all are found", || runtime.block_on(client.locate(keys.clone())).ok());

    for server in map.cells[usize::from(down.0)].seats.servers {
        cluster.kill(Process::Server(server.0));
    }
    if map.cell_of(paused) != Some(down) {
        cluster.signal(Process::Server(paused.0), Signal::STOP);
    }
    let placed = keys.iter().zip(cells.values);
    let lost: Vec<_> =
        placed.filter(|&(_, cell)| cell == down).map(|(key, _)| key.clone()).collect();
    wait_until("only that cell's keys fail", || {
        let error = runtime.block_on(client.exists(keys.clone())).unwrap_err();
        matches!(error, Error::Unreachable { keys, .. } if keys == lost)
    });
    let refused = runtime.block_on(client.del(lost[0].clone()));
    assert!(matches!(refused, Err(Error::Unsaved(it)) if it.not_applied == lost[..1]));
    let status = runtime.block_on(huddle_admin::status(&client, &counts));
    assert!(status.moves >= moves && status.overview.is_none());
    assert!(status.servers.iter().all(|server| server.cell != Some(down) || !server.up));
    cluster.signal(Process::Server(paused.0), Signal::CONT);
}

#[test]
fn many_keys_are_counted_exactly_while_some_of_them_move() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let moving = fill(&client, &runtime, 21_000, &"v".into())[..200].to_vec();
    let mover = client.clone();
    let moves = runtime.spawn(async move {
        for target in [0, 1].repeat(10) {
            drop(huddle_admin::move_to(&mover, CellId(target), moving.clone()).await);
        }
    });
    loop {
        assert_eq!(eventually("a count", || runtime.block_on(client.key_count()).ok()), 21_000);
        if moves.is_finished() {
            break;
        }
    }
}

#[test]
fn databases_are_scanned_counted_and_flushed_apart_wherever_their_items_are() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let first = connect(&cluster, &runtime, RouterOptions::default());
    let ninth = first.database(Database::new(9).unwrap());
    let (mut keys, _) = (
        fill(&first, &runtime, 3000, &"first".into()),
        fill(&ninth, &runtime, 40, &"ninth".into()),
    );
    wait_until("the ninth's have moved", || {
        let _ = runtime.block_on(huddle_admin::move_to(&ninth, CellId(1), keys[..40].to_vec()));
        let cells = runtime.block_on(ninth.locate(keys[..40].to_vec()));
        cells.is_ok_and(|cells| cells.values == [CellId(1); 40])
    });
    let scan = |client: &Client, options: ScanOptions| {
        let mut all = ScanPage::default();
        loop {
            let page =
                eventually("a page", || runtime.block_on(client.scan(all.cursor, &options)).ok());
            all.keys.extend(page.keys);
            all.cursor = page.cursor;
            if all.cursor == 0 {
                all.keys.sort();
                return all.keys;
            }
        }
    };
    let count =
        |client: &Client| eventually("a count", || runtime.block_on(client.key_count()).ok());
    let pattern = Some(Bytes::from([&keys[3][..], b"?"].concat()));
    assert_eq!(scan(&ninth, ScanOptions { pattern, count: 7, kind: None }), keys[30..40]);
    assert!(
        scan(&ninth, ScanOptions { kind: Some(Kind::Hash), ..ScanOptions::default() }).is_empty()
    );
    assert_eq!((count(&first), count(&ninth)), (3000, 40));

    // Their homes keep pointers to them for a while yet.
    eventually("it is flushed", || runtime.block_on(ninth.flush_database()).ok());
    assert_eq!(count(&ninth), 0);
    keys.sort();
    assert_eq!(scan(&first, ScanOptions::default()), keys);
    eventually("all is flushed", || runtime.block_on(ninth.flush_all()).ok());
    wait_until("nothing is counted", || {
        runtime.block_on(first.key_counts()) == Ok([KeyCount::default(); DATABASES])
    });
}

#[test]
fn options_may_stand_for_no_limit() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let mut options = Options::default();
    options.takes_any_cluster = true;
    (options.connect_timeout, options.router.deadline) = (Duration::MAX, Duration::MAX);
    options.router.hint_bytes_max = usize::MAX;
    let seeds = [&cluster.manifest.servers[0].peer_address];
    let client = runtime.block_on(Client::connect(&seeds, options)).unwrap();
    let keys = fill(&client, &runtime, 1, &"tea".into());
    assert_eq!(runtime.block_on(client.get(keys[0].clone())), Ok(Some("tea".into())));
}

/// Replaces one key, makes another anew, increments those and a third, and moves one, while a flush runs.
#[test]
fn a_flush_deletes_the_old_keys_and_succeeds_beside_any_write() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let flush_beside_writes = async |keys: &[Bytes]| {
        let flush = client.prepare_flush().await.ok()?;
        flush.mark().await.ok()?;
        client.incr(keys[2].clone(), 1).await.ok()?;
        client.set(keys[0].clone(), "2").await.ok()?;
        client.del(keys[1].clone()).await.ok()?;
        for key in &keys[..2] {
            client.incr(key.clone(), 1).await.ok()?;
        }
        let owner = client.find(keys[1..2].to_vec()).await.ok()?[0].cell;
        let moved = huddle_admin::move_to(&client, CellId(1 - owner.0), keys[1..2].to_vec()).await;
        moved.ok().filter(|&count| count == 1)?;
        flush.finish().await.ok()?;
        Some((client.mget(&keys[..3]).await.ok()?, client.key_count().await.ok()?))
    };
    let left = eventually("no call fails for a busy machine", || {
        runtime.block_on(flush_beside_writes(&fill(&client, &runtime, 30_000, &"1".into())))
    });
    assert_eq!(left, (["3", "1", "1"].map(|it| Some(it.into())).into(), 3));
}

#[test]
fn a_slow_flush_outlasts_a_pause_of_its_program() {
    let (cluster, runtime) = (TestCluster::start(6), Runtime::new().unwrap());
    let client = connect(&cluster, &runtime, RouterOptions::default());
    let paused = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    eventually("it succeeds", || {
        fill(&client, &runtime, 3000, &"1".into());
        paused.block_on(async {
            let flush = client.prepare_flush().await.ok()?;
            flush.mark().await.ok()?;
            std::thread::sleep(RouterOptions::default().deadline);
            flush.finish().await.ok()
        })
    });
    assert_eq!(eventually("they are counted", || runtime.block_on(client.key_count()).ok()), 0);
}

#[test]
fn write_each_takes_more_keys_than_may_be_in_flight_and_more_of_one_key_than_a_commit_holds() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let options =
        RouterOptions { deadline: PATIENCE, keys_in_flight_max: 1500, ..Default::default() };
    let client = connect(&cluster, &runtime, options);
    let page = |version: u8| Bytes::from(vec![version; 1 << 20]);
    let small = keys("item", 5000).into_iter().map(|key| Change::set(key, "tea"));
    let changes = small.chain((0..20).map(|version| Change::set("page", page(version))));
    let written = runtime.block_on(client.write_each(changes.collect())).unwrap();
    assert_eq!(written.iter().filter(|it| matches!(it, Written::Applied { .. })).count(), 5020);
    assert!(runtime.block_on(client.get("page")).unwrap() == Some(page(19)));
}

#[test]
fn write_each_fails_only_the_key_that_has_moved_to_a_dead_cell() {
    let (mut cluster, runtime) = (TestCluster::start(9), Runtime::new().unwrap());
    let mover = connect(&cluster, &runtime, RouterOptions::default());
    let mut keys = fill(&mover, &runtime, 90, &"old".into());
    keys.retain(|key| mover.map().home(huddle_wire::KeyHash::of(key)) == CellId(0));
    let (moved, dead) = (keys[..1].to_vec(), CellId(2));
    wait_until("it has moved", || {
        let _ = runtime.block_on(huddle_admin::move_to(&mover, dead, moved.clone()));
        runtime.block_on(mover.locate(moved.clone())).is_ok_and(|cells| cells.values == [dead])
    });
    mover.map().cells[2].seats.servers.iter().for_each(|it| cluster.kill(Process::Server(it.0)));

    let changes = Vec::from_iter(keys.iter().map(|key| Change::set(key.clone(), "new")));
    let options = |deadline| RouterOptions { hint_bytes_max: 0, deadline, ..Default::default() };
    let (patient, own) = (connect(&cluster, &runtime, options(2 * PATIENCE)), changes.clone());
    let writing = runtime.spawn(async move { patient.write_each(own).await });
    wait_until("the others don't wait for it", || {
        let values = runtime.block_on(mover.mget(keys[1..].to_vec()));
        values.is_ok_and(|all| all.iter().all(|it| it.as_deref() == Some(b"new")))
    });
    assert!(!writing.is_finished());

    wait_until("the others are reported as saved", || {
        let client = connect(&cluster, &runtime, options(RouterOptions::default().deadline));
        let written = runtime.block_on(client.write_each(changes.clone())).unwrap();
        assert!(!matches!(written[0], Written::Applied { .. }));
        written[1..].iter().all(|it| matches!(it, Written::Applied { .. }))
    });
}

#[test]
fn a_write_that_is_too_much_work_for_its_cell_is_made_all_the_same() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client =
        connect(&cluster, &runtime, RouterOptions { deadline: PATIENCE, ..Default::default() });
    let fields = |numbers: std::ops::Range<u32>| numbers.map(|it| (it.to_string(), "v"));
    assert_eq!(runtime.block_on(client.hset("wide", fields(0..300_000))).unwrap(), 300_000);
    assert!(runtime.block_on(client.expire("wide", 10 * PATIENCE)).unwrap());
    assert_eq!(runtime.block_on(client.hset("wide", fields(1..300_002))).unwrap(), 2);
    assert_eq!(runtime.block_on(client.hget("wide", "0")).unwrap(), Some("v".into()));
    assert!(redis::cmd("TTL").arg("wide").query::<i64>(&mut cluster.redis()).unwrap() > 0);
}

#[test]
fn write_each_makes_such_a_write_too_in_its_place_among_those_of_its_key() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let client =
        connect(&cluster, &runtime, RouterOptions { deadline: PATIENCE, ..Default::default() });
    let set = |count: u32, value: &'static str| {
        let fields = (0..count).map(|it| (it.to_string().into(), value.into())).collect();
        Change::run("{shop}wide", vec![Operation::SetFields(fields)])
    };
    let changes = vec![set(1, "a"), set(300_000, "b"), Change::set("other", "tea"), set(1, "c")];
    runtime.block_on(client.write_each(changes)).unwrap();
    for (field, value) in [("0", "c"), ("299999", "b")] {
        assert_eq!(runtime.block_on(client.hget("{shop}wide", field)).unwrap(), Some(value.into()));
    }
}

#[test]
fn unfinished_writes_hold_no_more_bytes_than_their_bound() {
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let options = RouterOptions { write_bytes_max: 2500, deadline: PATIENCE, ..Default::default() };
    let client = connect(&cluster, &runtime, options);
    for _ in 0..2 {
        (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::STOP));
        std::thread::sleep(Duration::from_secs(1));
        let write = |client: Client| runtime.spawn(async move { client.set("k", [0; 1000]).await });
        let writes = Vec::from_iter((0..5).map(|_| write(client.clone())));
        wait_until("some are refused", || writes.iter().filter(|it| it.is_finished()).count() >= 3);
        (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::CONT));
        let ends = writes.into_iter().map(|it| runtime.block_on(it).unwrap());
        assert_eq!(ends.filter(Result::is_ok).count(), 2);
    }
}
