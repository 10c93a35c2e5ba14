//! A write that is held up between a gateway and its cell, and arrives after its connection's next.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Sender, channel};
use std::thread::spawn;

use huddle_launch::Process;

use crate::support::{PATIENCE, TestCluster, eventually, wait_until};
use crate::talk::Talk;

const HELD: &str = "held-back";

static IS_HOLDING: AtomicBool = AtomicBool::new(false);

/// A request that was kept from a server, and the connection that it was on.
type Held = (TcpStream, Vec<u8>);

/// Forwards to a data port. While [`IS_HOLDING`], a gateway that sends [`HELD`] loses its connection, but the server doesn't.
fn forward(to: String, held: Sender<Held>) -> String {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    spawn(move || {
        for mut near in proxy.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&to) else { continue };
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            spawn(move || io::copy(&mut replies, &mut back));
            let (held, mut buffer) = (held.clone(), [0; 4096]);
            spawn(move || {
                while let Ok(count @ 1..) = near.read(&mut buffer) {
                    if IS_HOLDING.load(SeqCst)
                        && buffer[..count].windows(HELD.len()).any(|it| it == HELD.as_bytes())
                    {
                        _ = held.send((far, buffer[..count].to_vec()));
                        return near.shutdown(Shutdown::Both);
                    }
                    far.write_all(&buffer[..count])?;
                }
                Ok(())
            });
        }
    });
    address
}

#[test]
fn a_write_of_unknown_outcome_does_not_land_after_a_later_command_whenever_that_arrives() {
    let (mut cluster, (sender, held)) = (TestCluster::start(3), channel());
    let mut proxies = Vec::new();
    for id in 0..3 {
        cluster.kill(Process::Server(id));
        let server = &mut cluster.manifest.servers[id as usize];
        let option = server.command.iter().position(|word| word == "--listen").unwrap();
        proxies.push(forward(server.command[option + 1].clone(), sender.clone()));
        server.command.push(format!("--advertise={}", proxies[id as usize]));
    }
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    wait_until("the map has the proxies", || {
        let status = cluster.status().to_string();
        proxies.iter().all(|proxy| status.contains(proxy))
    });
    cluster.restart(Process::Gateway(0)).unwrap();
    cluster.wait_ready().unwrap();

    let script = r#"EVAL "return redis.call('SET', KEYS[1], 'second')" 1 k"#;
    for later in ["SET k second", script, "DEL k", "FLUSHDB"] {
        let mut talk = Talk::open(cluster.address());
        let requests = eventually("a write is held back", || {
            wait_until("the cell takes writes", || talk.ask("SET k 0") == "+OK");
            IS_HOLDING.store(true, SeqCst);
            let is_unknown = talk.ask(&format!("SET k {HELD}")).starts_with("-UNKNOWN");
            IS_HOLDING.store(false, SeqCst);
            // The router has sent it again and again, and every one of those arrives late.
            is_unknown.then(|| {
                [held.recv_timeout(PATIENCE).unwrap()]
                    .into_iter()
                    .chain(held.try_iter())
                    .collect::<Vec<_>>()
            })
        });
        wait_until("the later command is saved", || !talk.ask(later).starts_with('-'));
        for (server, request) in &requests {
            _ = (&mut &*server).write_all(request);
        }
        for _ in 0..20 {
            wait_until("the cell takes writes", || talk.ask("INCR other").starts_with(':'));
            let length = talk.ask("STRLEN k");
            assert_ne!(length, format!(":{}", HELD.len()), "it undid {later}");
        }
    }
}
