//! Restores that lose their gateway after sending a write, and can't know whether it was applied.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Output;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};

use huddle_launch::{Process, Signal};

use super::*;

const REPLACE: &str = "restore --replace --from";
const ONLY_MISSING: &str = "restore --only-missing --from";

/// Backs up "k" as 100, and restores it over `earlier`. The first write is lost on its way, or if it
/// `is_applied` its reply is. The restore notices only after `meanwhile`.
fn restore(
    cluster: &TestCluster,
    words: &str,
    earlier: Option<i64>,
    is_applied: bool,
    meanwhile: impl FnOnce(&mut Connection),
) -> (Output, Option<i64>) {
    let (mut redis, finish) = hold_restore(cluster, words, earlier, is_applied);
    meanwhile(&mut redis);
    (finish(""), redis.get("k").unwrap())
}

/// The same, up to that point. The function lets it go on, and is given the connection's last words.
fn hold_restore(
    cluster: &TestCluster,
    words: &str,
    earlier: Option<i64>,
    is_applied: bool,
) -> (Connection, impl FnOnce(&str) -> Output + use<>) {
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    let () = redis.set("k", 100).unwrap();
    report(cluster, "backup --to", &path);
    delete(&mut redis);
    earlier.into_iter().for_each(|value| redis.set("k", value).unwrap());
    let (proxy, gateway) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.address().to_owned());
    let restore = begin(&proxy.local_addr().unwrap().to_string(), words, &path);
    let (sender, first_write) = channel();
    let sender = Arc::new(Mutex::new(Some(sender)));
    std::thread::spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let (mut far, sender) = (TcpStream::connect(&gateway).unwrap(), sender.clone());
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut replies, &mut back));
            std::thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = near.read(&mut buffer) {
                    let bytes = &buffer[..count];
                    let has = |word: &[u8]| bytes.windows(word.len()).any(|it| it == word);
                    if (has(b"\nreplace\r") || has(b"\nkeep\r"))
                        && let Some(sender) = sender.lock().unwrap().take()
                    {
                        return sender.send((near, bytes.to_vec())).unwrap();
                    }
                    far.write_all(bytes).unwrap();
                }
            });
        }
    });
    let (near, write) = first_write.recv().unwrap();
    if is_applied {
        let mut gateway = TcpStream::connect(cluster.address()).unwrap();
        gateway.write_all(&write).and_then(|()| gateway.read_exact(&mut [0])).unwrap();
        assert_eq!(redis.get::<_, i64>("k").unwrap(), 100);
    }
    let finish = move |last_words: &str| {
        (&near).write_all(last_words.as_bytes()).unwrap();
        near.shutdown(std::net::Shutdown::Both).unwrap();
        restore.wait_with_output().unwrap()
    };
    (redis, finish)
}

fn increment(redis: &mut Connection) {
    redis.incr("k", 1).unwrap()
}

fn delete(redis: &mut Connection) {
    redis.del("k").unwrap()
}

/// Drains the cell that has "k".
fn move_away(cluster: &TestCluster, redis: &mut Connection) {
    let mut locate = || cmd("HUDDLE.LOCATE").arg("k").query::<[u16; 1]>(redis).map(|it| it[0]);
    let cell = locate().unwrap();
    wait_until("a drain begins", || {
        cluster.command(&format!("admin drain {cell}")).status.success()
    });
    wait_until("it has moved", || locate().is_ok_and(|it| it != cell));
}

#[test]
fn a_write_in_doubt_is_settled_if_nobody_else_wrote() {
    let cluster = TestCluster::start(3);
    for (words, earlier) in [(REPLACE, None), (REPLACE, Some(5)), (ONLY_MISSING, None)] {
        for is_applied in [false, true] {
            let (output, value) = restore(&cluster, words, earlier, is_applied, |_| {});
            assert!(succeeds(output).contains("wrote 1 items"));
            assert_eq!(value, Some(100));
        }
    }
}

#[test]
fn so_it_is_if_the_gateway_closed_the_connection_to_make_room() {
    let cluster = TestCluster::start(3);
    let (mut redis, finish) = hold_restore(&cluster, REPLACE, Some(5), false);
    succeeds(finish(
        "-ERR the gateway is short of memory, and closes its greediest connections\r\n",
    ));
    assert_eq!(redis.get::<_, i64>("k").unwrap(), 100);
}

#[test]
fn a_write_in_doubt_undoes_nothing_that_followed_it() {
    let cluster = TestCluster::start(3);
    for (words, earlier) in [(REPLACE, None), (REPLACE, Some(5)), (ONLY_MISSING, None)] {
        assert_eq!(restore(&cluster, words, earlier, true, increment).1, Some(101));
        assert_eq!(restore(&cluster, words, earlier, true, delete).1, None);
    }
}

#[test]
fn a_write_that_may_have_lost_to_another_is_no_success() {
    let cluster = TestCluster::start(3);
    let (output, value) = restore(&cluster, REPLACE, Some(5), false, increment);
    fails_saying(output.clone(), "\"k\" in database 0");
    fails_saying(output, "out of reach for a minute, which looks the same. Run it again");
    assert_eq!(value, Some(6));
}

#[test]
fn a_move_beside_a_write_in_doubt_neither_hides_its_loss_nor_repeats_it() {
    let cluster = TestCluster::start(12);
    for earlier in [None, Some(5)] {
        let (output, value) =
            restore(&cluster, REPLACE, earlier, false, |it| move_away(&cluster, it));
        succeeds(output);
        assert_eq!(value, Some(100));
    }
    let (_, value) = restore(&cluster, REPLACE, Some(5), true, |redis| {
        increment(redis);
        move_away(&cluster, redis);
    });
    assert_eq!(value, Some(101));
}

/// By its value, this looks just like a move of a key that the write never reached.
#[test]
fn nor_if_the_key_was_put_back_as_it_had_been() {
    let cluster = TestCluster::start(12);
    for (words, earlier) in [(REPLACE, None), (REPLACE, Some(5)), (ONLY_MISSING, None)] {
        let (output, value) = restore(&cluster, words, earlier, true, |redis| {
            delete(redis);
            earlier.into_iter().for_each(|value| redis.set("k", value).unwrap());
            move_away(&cluster, redis);
        });
        assert_eq!(value, earlier, "the client's write was undone");
        fails_saying(output, "\"k\" in database 0");
    }
}

#[test]
fn a_restore_goes_on_if_a_key_in_doubt_has_only_moved() {
    let cluster = TestCluster::start(6);
    let (output, value) = restore(&cluster, REPLACE, Some(5), false, |it| move_away(&cluster, it));
    assert!(output.status.success() && value == Some(100), "the restore gave up");
}

#[test]
#[ignore = "long"]
fn so_it_does_if_the_new_cells_leader_has_restarted_since() {
    let mut cluster = TestCluster::start(6);
    let (mut redis, finish) = hold_restore(&cluster, REPLACE, Some(5), false);
    move_away(&cluster, &mut redis);
    let [cell] = eventually("it is found", || cmd("HUDDLE.LOCATE").arg("k").query(&mut redis).ok());
    // The log is trimmed, so that the move can't be replayed.
    for _ in 0..100 {
        wait_until("it is saved", || redis.set::<_, _, ()>("filler", vec![0_u8; 1 << 20]).is_ok());
    }
    let restarted @ Process::Server(id) = cluster.leader(cell) else { unreachable!() };
    cluster.kill(restarted);
    let folder = &cluster.manifest.servers[id as usize].dir;
    fs::remove_dir_all(folder.join(format!("cell-{cell}"))).unwrap();
    cluster.restart(restarted).unwrap();
    while let leader = cluster.leader(cell)
        && leader != restarted
    {
        wait_until("it is ready", || cluster.is_ready(restarted));
        cluster.signal(leader, Signal::STOP);
        wait_until("another leads", || cluster.leader(cell) != leader);
        cluster.signal(leader, Signal::CONT);
    }
    succeeds(finish(""));
    assert_eq!(eventually("it is read", || redis.get::<_, i64>("k").ok()), 100);
}

/// Bug 155.
#[test]
#[should_panic(expected = "the restore gave up")]
fn so_it_does_if_a_cell_that_the_key_passed_through_is_gone() {
    let cluster = TestCluster::start(9);
    let (output, value) = restore(&cluster, REPLACE, Some(5), false, |redis| {
        for cells in [2, 1] {
            move_away(&cluster, redis);
            wait_until("the drain ends", || {
                cluster.status()["cells"].as_array().unwrap().len() == cells
            });
        }
    });
    assert!(output.status.success() && value == Some(100), "the restore gave up");
}
