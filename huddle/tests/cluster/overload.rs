//! More than a gateway can do or hold: who is slowed, who is refused, and who is left alone.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use crate::support::{PATIENCE, TestCluster, keys};
use crate::talk::Talk;

/// The gateway takes a client that reads nothing for this long, while it sends, for a pipeline.
const PIPELINE_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Refused,
    Answered { was_held_up: bool },
}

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

    /// Goes on until `count` are answered or one is refused. One thread reads and sends, so that it knows
    /// when a busy machine has held it up.
    fn run(self, count: usize) -> Ending {
        let answer =
            format!("*50\r\n{}", format!("$60000\r\n{}x\r\n", "\0".repeat(59_999)).repeat(50));
        let refusal = self.command.replace("MGET", "-UNAVAILABLE") + " (overloaded)\r\n";
        let (mut socket, line) = (self.talk.0.into_inner(), format!("{}\r\n", self.command));
        socket.set_nonblocking(true).unwrap();
        let (commands, began) = (line.repeat(count), Instant::now());
        let (mut unjudged, mut answered, mut sent_bytes, mut heard_at) = (Vec::new(), 0, 0, began);
        let (mut read_at, mut was_sending, mut was_held_up) = (began, true, false);
        let mut piece = vec![0; 1 << 20];
        while answered < count {
            let has_read = match socket.read(&mut piece) {
                Ok(0) => panic!("the gateway has hung up"),
                Ok(bytes) => {
                    unjudged.extend(&piece[..bytes]);
                    heard_at = Instant::now();
                    true
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => false,
                Err(error) => panic!("{error}"),
            };
            let pause = std::mem::replace(&mut read_at, Instant::now()).elapsed();
            was_held_up |= was_sending && pause >= PIPELINE_AFTER;
            was_sending = sent_bytes < commands.len();
            assert!(heard_at.elapsed() < PATIENCE, "the gateway is silent");

            let due_bytes = line.len() * count.min(1 + began.elapsed().as_millis() as usize / 5);
            match socket.write(&commands.as_bytes()[sent_bytes..due_bytes]) {
                Ok(bytes) => sent_bytes += bytes,
                Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
            }

            let whole = unjudged
                .chunks_exact(answer.len())
                .take_while(|it| *it == answer.as_bytes())
                .count();
            unjudged.drain(..whole * answer.len());
            answered += whole;
            if unjudged.starts_with(refusal.as_bytes()) {
                return Ending::Refused;
            }
            let may_go_on = |reply: &String| reply.as_bytes().starts_with(&unjudged);
            assert!(
                may_go_on(&answer) || may_go_on(&refusal),
                "{:.200}",
                String::from_utf8_lossy(&unjudged)
            );
            if !has_read {
                thread::sleep(Duration::from_millis(1));
            }
        }
        Ending::Answered { was_held_up }
    }
}

#[test]
fn many_streams_that_outrun_the_gateway_are_refused_and_a_waiting_client_is_not() {
    let cluster = TestCluster::start(3);
    let is_valid_trial = |_| {
        let streams: Vec<_> = (0..12).map(|_| Stream::open(&cluster)).collect();
        let mut patient = Stream::open(&cluster);
        let begin = |stream: Stream| thread::spawn(|| stream.run(2000));
        let streams: Vec<_> = streams.into_iter().map(begin).collect();
        while !streams.iter().all(thread::JoinHandle::is_finished) {
            assert!(patient.talk.ask(&patient.command) == patient.expected);
        }
        let endings = Vec::from_iter(streams.into_iter().map(|stream| stream.join().unwrap()));
        assert!(!endings.contains(&Ending::Answered { was_held_up: false }), "{endings:?}");
        println!("{endings:?}");
        endings == [Ending::Refused; 12]
    };
    assert!((0..3).any(is_valid_trial), "in each trial, some stream was held up");
}

#[test]
fn one_stream_that_outruns_the_gateway_is_only_slowed() {
    let cluster = TestCluster::start(3);
    assert_ne!(Stream::open(&cluster).run(400), Ending::Refused);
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
