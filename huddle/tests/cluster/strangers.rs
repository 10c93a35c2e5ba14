//! Callers that show no certificate or password cost those who do neither time nor memory.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use huddle_net::{Hello, Port, Security};

use crate::support::*;

fn start() -> TestCluster {
    TestCluster::start_with(3, |options, scratch| {
        succeeds(huddle(&format!("certs --dir {}", scratch.join("certs").display())));
        std::fs::write(scratch.join("password"), "secret").unwrap();
        options.password_file = Some(scratch.join("password"));
        (options.certs, options.client_tls) = (Some(scratch.join("certs")), true);
        options.threads = Some(2);
        options.gateway_args.push("--buffer-bytes=33554432".into());
    })
}

/// The first record that a member sends, as anybody on the network may see it.
fn recorded_hello(cluster: &TestCluster) -> Vec<u8> {
    let security = Security::load(Some(&cluster.scratch.path().join("certs")), None).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let hello = Hello::from_router(Port::Peer);
        _ = runtime.block_on(huddle_net::connect(&address, &security, &hello));
    });
    let (mut socket, mut head) = (listener.accept().unwrap().0, [0; 5]);
    socket.read_exact(&mut head).unwrap();
    let mut body = vec![0; u16::from_be_bytes([head[3], head[4]]).into()];
    socket.read_exact(&mut body).unwrap();
    [&head, &body[..]].concat()
}

/// The clock ticks that a process's threads have run for: those for handshakes, and the others.
fn ticks(pid: u32) -> [u64; 2] {
    let mut ticks = [0; 2];
    for thread in std::fs::read_dir(format!("/proc/{pid}/task")).unwrap() {
        let Ok(line) = std::fs::read_to_string(thread.unwrap().path().join("stat")) else {
            continue;
        };
        let times = line.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
        ticks[usize::from(!line.contains("(handshakes)"))] +=
            times.map(|it| it.parse::<u64>().unwrap()).sum::<u64>();
    }
    ticks
}

#[test]
fn replayed_hellos_take_no_time_from_the_threads_that_serve() {
    let cluster = start();
    let hello = recorded_hello(&cluster);
    let (server, gateway) = (&cluster.manifest.servers[0], &cluster.manifest.gateways[0]);
    for (pid, address) in [
        (server.pid, &server.peer_address),
        (server.pid, &server.address),
        (gateway.pid, &gateway.address),
        (gateway.pid, &gateway.http),
    ] {
        let before = ticks(pid);
        let spent = || [0, 1].map(|kind| ticks(pid)[kind].saturating_sub(before[kind]));
        while spent().iter().sum::<u64>() < 50 {
            let mut strangers = [(); 100].map(|()| TcpStream::connect(address).unwrap());
            strangers.iter_mut().for_each(|it| it.write_all(&hello).unwrap());
            // Each is answered, or turned away.
            strangers.iter_mut().for_each(|it| _ = it.read(&mut [0]));
        }
        let [apart, serving] = spent();
        assert!(serving < apart, "{address}: {serving} ticks on the threads that serve");
    }
    cluster.gateway(0).unwrap().call(&["SET", "colour", "green"]).unwrap();
}

#[test]
fn unfinished_hellos_take_a_bounded_part_of_a_gateways_memory() {
    let cluster = start();
    let peak_bytes = || {
        let path = format!("/proc/{}/status", cluster.manifest.gateways[0].pid);
        let status = std::fs::read_to_string(path).unwrap();
        let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        peak.unwrap().trim().parse::<usize>().unwrap() << 10
    };
    let mut client = cluster.gateway(0).unwrap();
    // It declares 65,000 bytes, and has 64,000.
    let hello = [&[1, 0, 0xfd, 0xe8][..], &[0; 63_996]].concat();
    let record = |part| [&[0x16, 3, 1, 0x3e, 0x80][..], part].concat();
    let records: Vec<u8> = hello.chunks(16_000).flat_map(record).collect();
    let (before, count) = (peak_bytes(), (huddle_net::raise_open_file_limit() / 4).min(1_500));
    let stall = |_| {
        let mut stranger = TcpStream::connect(cluster.address()).unwrap();
        let _it_may_hang_up = stranger.write_all(&records);
        stranger
    };
    let _strangers: Vec<_> = (0..count).map(stall).collect();
    cluster.gateway(0).unwrap().call(&["PING"]).unwrap();
    client.call(&["SET", "colour", "green"]).unwrap();
    assert!(peak_bytes() - before < 32 << 20, "it grew by {} bytes", peak_bytes() - before);
}

#[test]
fn the_handshake_counts_toward_the_time_to_log_in() {
    let cluster = start();
    let authority = cluster.scratch.path().join("certs/ca.pem");
    // The handshake begins with the first read.
    let tls = huddle_launch::Tls::new(Some(&authority), None).unwrap();
    let mut stranger = huddle_launch::open_stream(cluster.address(), Some(&tls)).unwrap();
    std::thread::sleep(Duration::from_secs(9));
    let began = Instant::now();
    assert!(!stranger.read(&mut [0]).is_ok_and(|bytes| bytes > 0));
    assert!(began.elapsed() < Duration::from_secs(10), "the handshake began a second clock");
}
