//! More than a gateway can do or hold: who is slowed, who is refused, and who is left alone.

use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use crate::support::{PATIENCE, TestCluster, keys};
use crate::talk::Talk;

/// Sends an `MGET` of 3 MB every 5 ms without waiting, which no gateway keeps up with for long.
struct Stream {
    talk: Talk,
    command: String,
    expected: String,
}

impl Stream {
    fn open(cluster: &TestCluster) -> Self {
        let (mut talk, keys) = (Talk::open(cluster.address()), keys("large", 50));
        keys.iter().for_each(|key| talk.script(&format!("SETRANGE {key} 59999 x -> :60000")));
        let command = format!("MGET {}", keys.join(" "));
        Self { expected: talk.ask(&command), command, talk }
    }

    /// Goes on until `count` are answered or one is refused, and says whether one was.
    fn meets_refusal_within(mut self, count: usize) -> bool {
        let mut socket = self.talk.0.get_ref().try_clone().unwrap();
        let line = format!("{}\r\n", self.command);
        thread::spawn(move || {
            let mut sent = (0..count).take_while(|_| socket.write_all(line.as_bytes()).is_ok());
            sent.by_ref().for_each(|_| thread::sleep(Duration::from_millis(5)));
        });
        let other = (0..count).map(|_| self.talk.reply()).find(|reply| *reply != self.expected);
        self.talk.0.get_ref().shutdown(std::net::Shutdown::Both).unwrap();
        let refusal = self.command.replace("MGET", "-UNAVAILABLE") + " (overloaded)";
        other.inspect(|reply| assert!(*reply == refusal, "{reply:.200}")).is_some()
    }
}

#[test]
fn many_streams_that_outrun_the_gateway_are_refused_and_a_waiting_client_is_not() {
    let cluster = TestCluster::start(3);
    let streams: Vec<_> = (0..12).map(|_| Stream::open(&cluster)).collect();
    let mut patient = Stream::open(&cluster);
    let begin = |stream: Stream| thread::spawn(|| stream.meets_refusal_within(2000));
    let streams: Vec<_> = streams.into_iter().map(begin).collect();
    while !streams.iter().all(thread::JoinHandle::is_finished) {
        assert!(patient.talk.ask(&patient.command) == patient.expected);
    }
    assert!(streams.into_iter().all(|stream| stream.join().unwrap()));
}

#[test]
fn one_stream_that_outruns_the_gateway_is_only_slowed() {
    let cluster = TestCluster::start(3);
    assert!(!Stream::open(&cluster).meets_refusal_within(400));
}

/// 60 MB of commands, with as much in their replies.
fn long_pipeline(value: &str) -> String {
    (0..30_000).map(|number| format!("SET k{number} {value}\r\nGET k{number}\r\n")).collect()
}

#[test]
fn a_client_that_sends_a_long_pipeline_before_it_reads_is_answered() {
    let cluster = TestCluster::start(3);
    let (mut talk, value) = (Talk::open(cluster.address()), "x".repeat(2000));
    talk.0.get_ref().set_write_timeout(Some(PATIENCE)).unwrap();
    talk.send(long_pipeline(&value));
    let expected = ["+OK".to_owned(), format!("$2000 {value}")];
    (0..30_000).for_each(|_| assert_eq!([talk.reply(), talk.reply()], expected));
}

#[test]
fn if_its_replies_cant_fit_it_is_closed_before_the_stall_timeout() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--buffer-bytes=16000000".into());
    });
    let (mut socket, pipeline) =
        (TcpStream::connect(cluster.address()).unwrap(), long_pipeline(&"x".repeat(2000)));
    // The gateway waits 60 s for a client that is merely stalled.
    socket.set_write_timeout(Some(Duration::from_secs(45))).unwrap();
    let error = socket.write_all(pipeline.as_bytes()).unwrap_err();
    assert!(matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe), "{error}");
}

#[test]
fn strangers_that_dont_read_their_errors_take_nothing_from_a_client_that_has_logged_in() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        std::fs::write(options.password_file.insert(scratch.join("password")), "secret").unwrap();
        options.gateway_args.push("--buffer-bytes=8000000".into());
    });
    let mut member = Talk::open(cluster.address());
    member.script("AUTH secret -> +OK");
    let intrude = |_| {
        // Small packets and a small window leave the errors in the gateway, not in the kernel.
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(1024).unwrap();
        socket.set_tcp_mss(536).unwrap();
        socket.connect(&cluster.address().parse::<SocketAddr>().unwrap().into()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let _it_may_hang_up = socket.send(&b"a\n".repeat(4096));
        socket
    };
    let write = format!("SET large {} -> +OK \n", "x".repeat(50_000)).repeat(8);
    let (mut strangers, began) = (Vec::new(), Instant::now());
    while strangers.len() < 400 || began.elapsed() < Duration::from_secs(2) {
        strangers.extend((strangers.len()..400).take(20).map(intrude));
        member.script(&write);
    }
}
