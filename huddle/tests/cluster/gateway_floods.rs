//! Junk, huge lengths, slow clients and floods on a gateway's ports, and on a server's HTTP port.
//! Others go on being served, and memory stays bounded.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Instant;

use huddle_launch::http_get;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{PATIENCE, TestCluster, fill, keys, wait_until};
use crate::talk::Talk;

const MEBIBYTE: usize = 1 << 20;

fn start(gateway_option: &str) -> TestCluster {
    TestCluster::start_with(3, |options, _| options.gateway_args.push(gateway_option.into()))
}

pub fn metric(cluster: &TestCluster, name: &str) -> usize {
    let (_, text) = http_get(&cluster.manifest.gateways[0].http, "/metrics", None).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap().parse().unwrap()
}

/// The most memory that the gateway has ever held, where the system tells.
pub fn peak_bytes(cluster: &TestCluster) -> usize {
    let path = format!("/proc/{}/status", cluster.manifest.gateways[0].pid);
    let status = std::fs::read_to_string(path).unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.map_or(0, |kibibytes| kibibytes.trim().parse::<usize>().unwrap() << 10)
}

#[track_caller]
pub fn assert_serves(cluster: &TestCluster) {
    Talk::open(cluster.address()).script("SET well 1 -> +OK \n GET well -> $1 1");
}

#[test]
fn junk_and_huge_lengths_get_an_error_and_change_nothing() {
    let cluster = TestCluster::start(3);
    for (bytes, reason) in [
        ("*2147483647\r\n".to_owned(), "at most 131073 arguments"),
        ("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$9999999999\r\n".to_owned(), "at most 33554432 bytes"),
        ("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n12\r\n".to_owned(), "expected a line ending"),
        ("*1\r\n".repeat(100_000), "expected a bulk string"),
        ("a".repeat(MEBIBYTE), "at most 65536 bytes"),
    ] {
        let mut talk = Talk::open(cluster.address());
        talk.send(bytes + "SET a 1\r\n");
        let reply = talk.reply();
        assert!(reply.starts_with("-ERR Protocol error") && reply.contains(reason), "{reply}");
        assert_eq!(talk.reply(), "");
    }

    let (gateway, server) = (&cluster.manifest.gateways[0], &cluster.manifest.servers[0]);
    let (mut random, mut junk) = (SmallRng::seed_from_u64(1), vec![0; 50_000]);
    for address in [&gateway.address, &gateway.http, &server.http].repeat(30) {
        random.fill(&mut junk[..]);
        let _it_may_hang_up = TcpStream::connect(address).unwrap().write_all(&junk);
    }
    Talk::open(cluster.address()).script("EXISTS a -> :0");
    for http in [&gateway.http, &server.http] {
        assert_eq!(http_get(http, "/health", None).unwrap().0, 200);
    }
}

#[test]
fn commands_that_never_end_are_cut_off_at_the_budget() {
    let cluster = start("--buffer-bytes=16000000");
    let start =
        [b"*2\r\n$4\r\nECHO\r\n$30000000\r\n".as_slice(), &vec![b'x'; 4 * MEBIBYTE]].concat();
    let stall = |_| {
        let mut socket = TcpStream::connect(cluster.address()).unwrap();
        let _it_may_hang_up = socket.write_all(&start);
        socket
    };
    let stalled: Vec<_> = (0..100).map(stall).collect();
    wait_until("most are closed", || metric(&cluster, "huddle_connections_refused_total") >= 90);
    assert_serves(&cluster);
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE);
    drop(stalled);
    wait_until("all is given back", || metric(&cluster, "huddle_buffer_bytes") == 0);
}

#[test]
fn a_client_that_doesnt_read_is_made_to_wait_and_loses_nothing() {
    let cluster = TestCluster::start(3);
    let keys = keys("shelf", 500);
    fill(&mut cluster.redis(), &keys);
    let command = format!("MGET {}", keys.join(" "));
    let mut talk = Talk::open(cluster.address());
    let expected = talk.ask(&command);
    // The replies come to 230 MB.
    talk.send(format!("{command}\r\n").repeat(2000));
    wait_until("replies pile up", || metric(&cluster, "huddle_buffer_bytes") > 8 * MEBIBYTE);
    assert_serves(&cluster);
    assert!((0..2000).all(|_| talk.reply() == expected));
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE);
}

#[test]
fn a_reply_of_repeated_random_members_is_refused_beyond_the_usual_limit() {
    let cluster = start("--buffer-bytes=16000000");
    let mut talk = Talk::open(cluster.address());
    talk.script("SADD set a -> :1 \n HSET hash a b -> :1");
    let too_large = "-ERR value is out of range: the reply would be too large";
    for command in ["SRANDMEMBER set -1900000", "HRANDFIELD hash -900000 WITHVALUES"] {
        assert!(talk.ask(command) == too_large, "{command} was answered");
    }
    talk.script("SRANDMEMBER set -2 -> *2 $1 a $1 a");

    let mut greedy =
        Vec::from_iter((0..30).map(|_| TcpStream::connect(cluster.address()).unwrap()));
    let mut asked_at = None::<Instant>;
    wait_until("some are closed", || {
        // Reads that fail, as in an election, leave no large reply to be closed for.
        if asked_at.is_none_or(|it| it.elapsed() > PATIENCE / 10) {
            let reads = b"SRANDMEMBER set -490000\r\n".repeat(20);
            greedy.iter_mut().for_each(|it| _ = it.write_all(&reads));
            asked_at = Some(Instant::now());
        }
        metric(&cluster, "huddle_connections_refused_total") >= 10
    });
    assert_serves(&cluster);
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE);
}

#[test]
fn small_commands_with_large_replies_stay_within_bounds() {
    let cluster = TestCluster::start(3);
    redis::cmd("SET").arg("large").arg(vec![b'v'; MEBIBYTE]).exec(&mut cluster.redis()).unwrap();
    let mut talk = Talk::open(cluster.address());
    talk.send("GET large\r\n".repeat(1000));
    let expected = format!("${MEBIBYTE} {}", "v".repeat(MEBIBYTE));
    (0..1000).for_each(|_| assert!(talk.reply() == expected));
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE);

    let too_much = format!("MGET{}", " large".repeat(10_000));
    talk.script(&format!("{too_much} -> -ERR the reply would take more than this gateway's limit of... \n PING -> +PONG"));
}

#[test]
#[ignore = "long"]
fn many_clients_that_never_read_large_values_stay_within_the_budget() {
    let cluster = start("--buffer-bytes=32000000");
    let (keys, value) = (keys("large", 40), vec![b'v'; MEBIBYTE]);
    let mut redis = cluster.redis();
    keys.iter().for_each(|key| redis::cmd("SET").arg(key).arg(&value).exec(&mut redis).unwrap());
    let pipeline: String = keys.iter().map(|key| format!("GET {key}\r\n")).collect();
    let stall = |_| {
        let mut talk = Talk::open(cluster.address());
        talk.send(&pipeline);
        talk
    };
    let mut stalled: Vec<_> = (0..200).map(stall).collect();
    let mut asked_at = std::time::Instant::now();
    wait_until("the greediest are closed", || {
        // A client whose reads ran out of time on a busy machine holds only short errors, so more come.
        if asked_at.elapsed().as_secs() >= 4 && stalled.len() < 1500 {
            stalled.extend((0..100).map(stall));
            asked_at = std::time::Instant::now();
        }
        metric(&cluster, "huddle_connections_refused_total") >= 50
    });
    // The budget, twice that for the router, and some room for the program and its allocator.
    assert!(peak_bytes(&cluster) < 220 * MEBIBYTE, "{} MiB", peak_bytes(&cluster) / MEBIBYTE);
    drop(stalled);
    wait_until("all is given back", || metric(&cluster, "huddle_buffer_bytes") < MEBIBYTE);
    assert_serves(&cluster);
}

#[test]
fn a_pipeline_of_more_values_than_the_budget_is_answered_in_parts() {
    let cluster = start("--buffer-bytes=32000000");
    let (keys, value) = (keys("large", 60), vec![b'v'; MEBIBYTE]);
    let mut redis = cluster.redis();
    keys.iter().for_each(|key| redis::cmd("SET").arg(key).arg(&value).exec(&mut redis).unwrap());
    let mut pipeline = redis::pipe();
    keys.iter().for_each(|key| _ = pipeline.get(key));
    let values: Vec<Vec<u8>> = pipeline.query(&mut cluster.redis()).unwrap();
    assert!(values == vec![value; keys.len()]);
}

#[test]
fn a_pipeline_with_writes_that_read_too_much_succeeds_when_it_is_sent_again() {
    let cluster = start("--buffer-bytes=32000000");
    let (keys, value) = (keys("large", 60), vec![b'v'; MEBIBYTE]);
    let mut redis = cluster.redis();
    keys.iter().for_each(|key| redis::cmd("SET").arg(key).arg(&value).exec(&mut redis).unwrap());
    // The connection learns that values are small.
    redis::cmd("GET").arg("absent").exec(&mut redis).unwrap();
    let mut pipeline = redis::pipe();
    keys.iter().for_each(|key| _ = pipeline.get(key).expire(key, 1000).ignore());
    let _it_may_fail = pipeline.exec(&mut redis);
    let values: Vec<Vec<u8>> = pipeline.query(&mut redis).map_err(drop).unwrap();
    assert!(values == vec![value; keys.len()]);
}

#[test]
fn small_unread_values_dont_keep_the_buffers_of_other_clients_large_replies() {
    let cluster = TestCluster::start(3);
    let [mut stalled, mut busy] = [(); 2].map(|()| Talk::open(cluster.address()));
    busy.script("SETRANGE small 1999 x -> :2000 \n SETRANGE large 299999 x -> :300000");
    // This fills its socket, and leaves room in its outbox.
    stalled.send("GET large\r\n".repeat(20));
    stalled.0.get_ref().set_nodelay(true).unwrap();
    for _ in 0..1000 {
        assert!(busy.ask("GET large").starts_with("$300000"));
        stalled.send("GET small\r\n");
        // A round trip without values, so that the small one doesn't share a buffer with a large one.
        busy.script("EXISTS small -> :1");
    }
    assert!(peak_bytes(&cluster) < 100 * MEBIBYTE, "{} MiB", peak_bytes(&cluster) / MEBIBYTE);
    (0..20).for_each(|_| assert!(stalled.reply().starts_with("$300000")));
    let small = format!("$2000 {}x", "\0".repeat(1999));
    (0..1000).for_each(|_| assert!(stalled.reply() == small));
}

#[test]
fn an_open_transaction_doesnt_keep_the_buffers_that_its_commands_came_in() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.script("MULTI -> +OK");
    let padded = format!("*2\r\n$4\r\nINCR\r\n$1\r\na\r\n{}\r\n", " ".repeat(60_000));
    for _ in 0..2000 {
        talk.send(&padded);
        assert_eq!(talk.reply(), "+QUEUED");
    }
    assert!(peak_bytes(&cluster) < 70 * MEBIBYTE, "{} MiB", peak_bytes(&cluster) / MEBIBYTE);
    assert!(talk.ask("EXEC").ends_with(":1999 :2000"));
}

#[test]
fn replies_that_need_no_server_stay_within_bounds() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.script(&format!("MULTI -> +OK \n {}", "COMMAND -> +QUEUED \n".repeat(5000)));
    assert!(talk.ask("EXEC").starts_with("-EXECABORT"));
    talk.script(&"COMMAND -> *... \n".repeat(4000));
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE, "{} MiB", peak_bytes(&cluster) / MEBIBYTE);
}

#[test]
fn clients_beyond_the_limit_are_told_so() {
    let cluster = start("--max-clients=50");
    let admit = || {
        let mut talk = Talk::open(cluster.address());
        talk.send("PING\r\n");
        let mut first = [0];
        (talk.0.read_exact(&mut first).is_ok() && first == *b"+").then_some(talk)
    };
    let admitted: Vec<_> =
        (0..50).map(|_| crate::support::eventually("there is room", admit)).collect();
    for _ in 0..500 {
        assert_eq!(Talk::open(cluster.address()).reply(), "-ERR max number of clients reached");
    }
    drop(admitted);
    wait_until("there is room again", || admit().is_some());
}

#[test]
fn strangers_get_little_room_and_little_time() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        std::fs::write(options.password_file.insert(scratch.join("password")), "secret").unwrap();
    });
    let [mut silent, mut greedy, mut member] = [(); 3].map(|()| Talk::open(cluster.address()));
    member.script("AUTH secret -> +OK");
    greedy.send("*2\r\n$4\r\nAUTH\r\n$1000000\r\n");
    assert_eq!(greedy.reply(), "-ERR Protocol error: a command may take at most 16384 bytes");
    assert_eq!(silent.reply(), "");
    member.script("PING -> +PONG");
}

#[test]
fn an_old_connection_has_time_to_log_in_again_after_a_reset() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        std::fs::write(options.password_file.insert(scratch.join("password")), "secret").unwrap();
    });
    let mut member = Talk::open(cluster.address());
    member.script("AUTH secret -> +OK");
    // By the time that a later stranger is closed, the member's own time to log in has passed.
    assert_eq!(Talk::open(cluster.address()).reply(), "");
    member.script("RESET -> +RESET");
    member.script("PING -> -NOAUTH...");
    member.script("AUTH secret -> +OK");

    let guesses = "AUTH guess -> +QUEUED \n".repeat(8);
    member.script(&format!("MULTI -> +OK \n {guesses} AUTH secret -> +QUEUED"));
    assert!(!member.ask("EXEC").contains("+OK"), "a transaction allows no more guesses");
}

#[test]
fn slow_http_requests_dont_keep_a_health_check_out() {
    let cluster = TestCluster::start(3);
    for http in [&cluster.manifest.gateways[0].http, &cluster.manifest.servers[0].http] {
        let dawdle = |_| {
            let mut talk = Talk::open(http);
            talk.send("GET /health HTTP/1.1\r\nHost: ");
            talk
        };
        let mut slow: Vec<_> = (0..3 * huddle_net::http::CONNECTIONS_MAX).map(dawdle).collect();
        assert_eq!(http_get(http, "/health", None).unwrap().0, 200);
        assert!(matches!(slow[0].0.read(&mut [0]), Ok(0) | Err(_)), "the oldest has been closed");
    }
}

#[test]
fn scripts_whose_replies_find_no_room_are_refused_and_change_nothing() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options
            .gateway_args
            .extend(["--buffer-bytes=16000000".into(), "--deadline-ms=100000".into()]);
    });
    let script = "redis.call('SET', KEYS[1], 1) return string.rep(string.rep('v', 1000), 6000)";
    let mut talk = Talk::open(cluster.address());
    talk.send(String::from_iter((0..32).map(|key| format!("EVAL \"{script}\" 1 {key}\r\n"))));
    let replies: Vec<_> = (0..32).map(|_| talk.reply()).collect();
    for (key, reply) in replies.iter().enumerate() {
        let has_run = reply.starts_with("$6000000 ");
        assert!(has_run || reply.starts_with("-UNAVAILABLE"), "{reply:.99}");
        talk.script(&format!("EXISTS {key} -> :{}", u8::from(has_run)));
    }
    assert!(talk.ask(&format!("EVAL \"{script}\" 1 later")).starts_with("$6000000 "));
}

#[test]
#[ignore = "long"]
fn the_items_that_scripts_read_and_make_stay_within_the_budget() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options
            .gateway_args
            .extend(["--buffer-bytes=16000000".into(), "--deadline-ms=100000".into()]);
    });
    let mut talk = Talk::open(cluster.address());
    (0..320).for_each(|key| talk.script(&format!("SETRANGE {key} 999999 x -> :1000000")));
    // It is slow, so that most scripts wait for a runner with their item in hand.
    let script = "for _ = 1, 3e6 do end return redis.call('APPEND', KEYS[1], 'y')";
    let keys: Vec<_> = (0..320).collect();
    let begin = |keys: &[u32]| {
        let mut talk = Talk::open(cluster.address());
        talk.send(String::from_iter(
            keys.iter().map(|key| format!("EVAL \"{script}\" 1 {key}\r\n")),
        ));
        talk
    };
    let mut clients: Vec<_> = keys.chunks(32).map(begin).collect();
    for key in keys {
        let reply = clients[key as usize / 32].reply();
        let has_run = reply == ":1000001";
        assert!(has_run || reply.starts_with("-UNAVAILABLE"), "{reply}");
        talk.script(&format!("STRLEN {key} -> :100000{}", u8::from(has_run)));
    }
    assert!(peak_bytes(&cluster) < 200 * MEBIBYTE, "{} MiB", peak_bytes(&cluster) / MEBIBYTE);
    talk.script(&format!("EVAL \"{script}\" 1 later -> :1"));
}

#[test]
fn an_oversized_command_gets_an_error_and_its_connection_goes_on() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let wide = |name: &str| {
        format!("*140001\r\n${}\r\n{name}\r\n{}", name.len(), "$1\r\nn\r\n".repeat(140_000))
    };
    let too_wide = "-ERR a command may have at most 131073 arguments";
    talk.send(format!("INCR n\r\n{}INCR n\r\n", wide("DEL")));
    assert_eq!([(); 3].map(|()| talk.reply()), [":1", too_wide, ":2"]);

    talk.script("MULTI -> +OK \n INCR n -> +QUEUED");
    let piece = "DEL n\r\n".repeat(150_000);
    talk.send(format!("*3\r\n$3\r\nSET\r\n$1\r\nn\r\n${}\r\n", 200 * piece.len()));
    (0..200).for_each(|_| talk.send(&piece));
    assert_eq!(talk.ask(""), "-ERR a command may take at most 33554432 bytes");
    talk.script("EXEC -> -EXECABORT... \n GET n -> $1 2");
    assert!(peak_bytes(&cluster) < 150 * MEBIBYTE);

    // A transaction must not run without its watch.
    talk.send(wide("WATCH") + "MULTI\r\nINCR n\r\nEXEC\r\n");
    assert_eq!([(); 2].map(|()| talk.reply()), [too_wide, ""]);
}

/// Five clients fill their sockets with replies, and then send `pieces` more reads, `gap_millis` apart.
fn assert_slow_pipelines_are_answered(pieces: usize, gap_millis: u64) {
    let cluster = TestCluster::start(3);
    let value = "x".repeat(50_000);
    Talk::open(cluster.address()).script(&format!("SET page {value} -> +OK"));
    let expected = format!("$50000 {value}");
    let client = || {
        let mut talk = Talk::open(cluster.address());
        talk.send(format!("MGET{}\r\n", " page".repeat(350)));
        // However slow the gateway is, nothing lags until it has filled the socket.
        talk.0.get_ref().peek(&mut [0]).unwrap();
        for _ in 0..pieces {
            std::thread::sleep(std::time::Duration::from_millis(gap_millis));
            talk.send("GET page\r\n");
        }
        assert!(talk.reply().starts_with("*350 "));
        (0..pieces).filter(|_| talk.reply() != expected).count()
    };
    let refused = std::thread::scope(|scope| {
        [(); 5].map(|()| scope.spawn(client)).map(|thread| thread.join().unwrap())
    });
    assert_eq!(refused, [0; 5]);
}

#[test]
fn pipelines_that_a_slow_link_brings_are_not_refused() {
    assert_slow_pipelines_are_answered(100, 30);
}

#[test]
fn nor_are_those_that_come_in_a_few_pieces() {
    assert_slow_pipelines_are_answered(3, 700);
}
