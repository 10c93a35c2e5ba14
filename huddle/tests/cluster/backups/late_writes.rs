//! Restores whose writes are held up on their way, or race with an application's.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Output;
use std::sync::{Arc, Mutex};

use super::*;

const OLD: &str = "the backup's value";

/// A write that was kept from the gateway, and the connection that it was on.
type Held = (TcpStream, Vec<u8>);

/// Restores one key through a proxy. `holds` is called before each write of its value goes on. If it
/// says so, the restore loses that connection, and the write is held.
fn restore(
    cluster: &TestCluster,
    words: &str,
    holds: impl FnMut(&mut Connection) -> bool + Send + 'static,
) -> (Output, Vec<Held>) {
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    let () = redis.set("k", OLD).unwrap();
    report(cluster, "backup --to", &path);
    let () = redis.del("k").unwrap();
    let (proxy, gateway) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.address().to_owned());
    let restore = begin(&proxy.local_addr().unwrap().to_string(), words, &path);
    let (state, (sender, held)) =
        (Arc::new(Mutex::new((holds, redis))), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let mut far = TcpStream::connect(&gateway).unwrap();
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            let (state, sender, mut buffer) = (state.clone(), sender.clone(), [0; 4096]);
            let (stop, stopped) = std::sync::mpsc::channel();
            std::thread::spawn(move || {
                // It only peeks at first, so that the reply to a held write is left for the test.
                while replies.peek(&mut [0]).is_ok() && stopped.try_recv().is_err() {
                    let Ok(count @ 1..) = replies.read(&mut buffer) else { return };
                    _ = back.write_all(&buffer[..count]);
                }
            });
            std::thread::spawn(move || {
                while let Ok(count @ 1..) = near.read(&mut buffer) {
                    let (bytes, (holds, redis)) = (&buffer[..count], &mut *state.lock().unwrap());
                    if bytes.windows(OLD.len()).any(|it| it == OLD.as_bytes()) && holds(redis) {
                        stop.send(()).unwrap();
                        sender.send((far, bytes.to_vec())).unwrap();
                        return near.shutdown(Shutdown::Both).unwrap();
                    }
                    far.write_all(bytes).unwrap();
                }
            });
        }
    });
    (restore.wait_with_output().unwrap(), held.try_iter().collect())
}

#[test]
fn a_late_write_of_a_restore_undoes_no_write_and_no_delete() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    for (words, later) in
        [("restore --replace --from", Some("new")), ("restore --only-missing --from", None)]
    {
        let mut is_first = true;
        let (output, mut held) = restore(&cluster, words, move |_| std::mem::take(&mut is_first));
        succeeds(output);
        assert_eq!(redis.get::<_, String>("k").unwrap(), OLD);
        let () = match later {
            Some(value) => redis.set("k", value).unwrap(),
            None => redis.del("k").unwrap(),
        };
        let (mut gateway, write) = held.pop().unwrap();
        gateway.write_all(&write).and_then(|()| gateway.read_exact(&mut [0])).unwrap();
        assert_eq!(redis.get::<_, Option<String>>("k").unwrap().as_deref(), later);
    }
}

#[test]
fn a_key_that_always_changes_is_restored_unless_that_write_is_left_in_doubt() {
    let cluster = TestCluster::start(3);
    let race = |redis: &mut Connection| redis.set::<_, _, ()>("k", "busy").unwrap();
    let (output, _) = restore(&cluster, "restore --replace --from", move |redis| {
        race(redis);
        false
    });
    succeeds(output);
    assert_eq!(cluster.redis().get::<_, String>("k").unwrap(), OLD);

    let mut tries = 0;
    let (output, _) = restore(&cluster, "restore --replace --from", move |redis| {
        race(redis);
        tries += 1;
        tries > 4
    });
    fails_saying(output, "may yet be applied");
}
