//! What the gateway says to each command, byte for byte.

use std::net::Shutdown;

use huddle_launch::{Process, http_get};
use huddle_wire::{CellId, Homes, KeyHash};

use crate::support::{TestCluster, fails_saying, huddle, keys, wait_until};
use crate::talk::Talk;

/// Keys whose home is that cell of two.
fn keys_at(cell: u16) -> Vec<String> {
    let home = |key: &String| Homes::even(2).of(KeyHash::of(key.as_bytes()).slot());
    keys("key", 40).into_iter().filter(|key| home(key) == CellId(cell)).collect()
}

#[test]
fn a_pipeline_acts_as_if_sent_one_command_at_a_time() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        r#"
        HUDDLE.LAST             -> :0
        GET a                   -> $-1
        SET a 1 XX              -> $-1
        SET a 1 nx              -> +OK
        SET a 2 NX              -> $-1
        get a                   -> $1 1
        SET a 3 IFEQ 2          -> $-1
        SET a 3 IFEQ 1          -> +OK
        MSET b 4 c 5 b 6        -> +OK
        MGET a b x a            -> *4 $1 3 $1 6 $-1 $1 3
        EXISTS a a x            -> :2
        HUDDLE.FETCH x a "y z" x -> -MISSING x "y\x20z"
        HUDDLE.LOCATE a x       -> *2 :0 :0
        DEL a a x b             -> :2
        MGET a b c              -> *3 $-1 $-1 $1 5
        SET c 7 EX 0            -> -ERR invalid expire time in 'set' command
        SET c 7 NX XX           -> -ERR syntax error...
        MSET c 7 d              -> -ERR wrong number of arguments for 'mset' command
        GET                     -> -ERR wrong number of arguments for 'get' command
        BLPOP c 7               -> -ERR unknown command 'BLPOP', with args beginning with: 'c' '7'
        HUDDLE.MOVE x c         -> -ERR value is not an integer or out of range
        HUDDLE.MOVE 9 c         -> -ERR ...
        HUDDLE.ADMIN DANCE      -> -ERR HUDDLE.ADMIN takes...
        GET c                   -> $1 5
        "#,
    );
}

#[test]
fn handshakes_switch_the_protocol_in_turn() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        GET x                   -> $-1
        HELLO 4                 -> -NOPROTO...
        HELLO 3 SETNAME shop    -> %7 $6 server $5 redis $7 version $5 7.2.0 $5 proto :3...
        GET x                   -> _
        CLIENT GETNAME          -> $4 shop
        CLIENT SETINFO a b      -> +OK
        CLIENT PAUSE 1          -> -ERR unknown subcommand...
        CONFIG GET data*        -> %1 $9 databases $2 16
        SELECT 0                -> +OK
        SELECT 16               -> -ERR DB index is out of range...
        AUTH x                  -> -ERR Client sent AUTH, but no password is set
        AUTH default x          -> +OK
        AUTH nobody x           -> -WRONGPASS...
        HELLO 2 AUTH default x  -> *14...
        RESET                   -> +RESET
        CLIENT GETNAME          -> $-1
        ECHO hi                 -> $2 hi
        QUIT                    -> +OK
        PING                    ->
        ",
    );
}

#[test]
fn nothing_in_a_web_request_is_run() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        POST / HTTP/1.1         -> -ERR unknown command 'POST'...
        SET a 3                 ->
        ",
    );
    Talk::open(cluster.address()).script("EXISTS a -> :0");
}

#[test]
fn whole_commands_are_answered_after_the_client_stops_sending() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.send("SET a 1\r\nGET a\r\n*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\n2");
    talk.0.get_ref().shutdown(Shutdown::Write).unwrap();
    assert_eq!([talk.reply(), talk.reply(), talk.reply()], ["+OK", "$1 1", ""]);
    Talk::open(cluster.address()).script("GET a -> $1 1");
}

#[test]
fn errors_name_exactly_the_keys_of_a_lost_cell() {
    let mut cluster = TestCluster::start(6);
    let ([near, absent, ..], [far, ..]) = (&keys_at(0)[..], &keys_at(1)[..]) else { panic!() };
    let mut talk = Talk::open(cluster.address());
    talk.script(&format!("MSET {near} 1 {far} 2 -> +OK"));
    (3..6).for_each(|server| cluster.kill(Process::Server(server)));
    talk.script(&format!(
        "
        MGET {near} {far} {absent}          -> -UNAVAILABLE {far}
        HUDDLE.FETCH {absent} {near} {far}  -> -UNAVAILABLE {far} MISSING {absent}
        EXISTS {far}                        -> -UNAVAILABLE {far}
        MSET {near} 3 {far} 4               -> -UNAVAILABLE {near} {far}
        INCR {near}                         -> :2
        MULTI                               -> +OK
        INCR {near}                         -> +QUEUED
        INCR {far}                          -> +QUEUED
        EXEC                                -> -UNAVAILABLE {near} {far}
        GET {near}                          -> $1 2
        INFO keyspace                       -> $12 # Keyspace...
        "
    ));
}

#[test]
fn a_write_that_does_not_fit_names_its_keys_and_changes_none() {
    let cluster = TestCluster::start_with(3, |options, _| options.settings.capacity = Some(50_000));
    let large = "v".repeat(60_000);
    let script = format!("MSET a 1 b {large} -> -FULL a b \n MGET a b -> *2 $-1 $-1");
    Talk::open(cluster.address()).script(&script);
}

#[test]
fn a_write_that_does_not_fit_fails_no_other_in_its_pipeline() {
    let cluster = TestCluster::start_with(3, |options, _| options.settings.capacity = Some(50_000));
    let large = "v".repeat(60_000);
    let mut talk = Talk::open(cluster.address());
    talk.script("SET k old -> +OK \n HSET h a 1 b 2 -> :2");
    // `DBSIZE` takes a while, so the rest have all come when they are planned.
    talk.send(format!(
        "DBSIZE\r\nDEL k\r\nSETRANGE k 60000 x\r\nHSET h c {large}\r\nHDEL h a\r\nEXISTS k\r\n"
    ));
    assert_eq!([(); 6].map(|()| talk.reply()), [":2", ":1", "-FULL k", "-FULL h", ":1", ":0"]);
}

#[test]
fn pipelined_commands_on_one_hash_get_no_error_for_each_others_replies() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.script("HSET h n 0 -> :1 \n HGET h n -> $1 0");
    redis::cmd("HSET").arg(("h", "big", "x".repeat(900_000))).exec(&mut cluster.redis()).unwrap();
    // `DBSIZE` takes a while, so the rest have all come when they are planned.
    let reads: String = (0..12).map(|number| format!("HMGET h big {number}\r\n")).collect();
    talk.send(format!("DBSIZE\r\nSET other 1\r\n{reads}"));
    assert_eq!([(); 2].map(|()| talk.reply()), [":1", "+OK"]);
    for reply in [(); 12].map(|()| talk.reply()) {
        assert!(reply.starts_with("*2 $900000") || reply.starts_with("-UNAVAILABLE h"), "{reply}");
    }

    let transaction = "MULTI\r\nHINCRBY h n 1\r\nHMGET h big big big\r\nEXEC\r\n";
    talk.send(format!("DBSIZE\r\n{}", transaction.repeat(4)));
    let replies = [(); 17].map(|()| talk.reply());
    assert_eq!(replies.iter().filter(|it| it.matches("$900000").count() == 3).count(), 4);
}

#[test]
fn a_key_that_a_command_repeats_has_one_outcome() {
    let cluster = TestCluster::start_with(3, |options, _| options.settings.capacity = Some(50_000));
    let large = "v".repeat(60_000);
    let mut talk = Talk::open(cluster.address());
    talk.script(&format!("MSET k 1 k {large} -> -FULL k \n GET k -> $-1"));
    talk.script(&format!("MSET k {large} k 2 -> +OK \n GET k -> $1 2"));

    // One at a time, these writes would outlast the deadline.
    let pairs: Vec<_> = (0..60_000).map(|number| ("k", number)).collect();
    redis::cmd("MSET").arg(pairs).exec(&mut cluster.redis()).unwrap();
    talk.script("GET k -> $5 59999");
    let deleted = redis::cmd("DEL").arg(vec!["k"; 60_000]).query(&mut cluster.redis());
    assert_eq!(deleted, Ok(1));
}

#[test]
fn after_a_refused_select_no_key_is_touched_until_one_succeeds() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        SET who production      -> +OK
        SELECT 99               -> -ERR DB index is out of range...
        SET who staging         -> -ERR no database is selected...
        GET who                 -> -ERR no database is selected...
        PING                    -> +PONG
        SELECT 0                -> +OK
        GET who                 -> $10 production
        ",
    );
}

#[test]
fn only_the_operators_password_steers_the_cluster() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        let (client, operator) = (scratch.join("client"), scratch.join("operator"));
        std::fs::write(&client, "low\n").unwrap();
        std::fs::write(&operator, "high\n").unwrap();
        options.password_file = Some(client);
        options.gateway_args.push(format!("--operator-password-file={}", operator.display()));
    });
    Talk::open(cluster.address()).script(
        "
        SET a 1                  -> -NOAUTH...
        HELLO 3                  -> -NOAUTH...
        HELLO 3 AUTH default lo  -> -WRONGPASS...
        AUTH nobody low          -> -WRONGPASS...
        AUTH low                 -> +OK
        GET a                    -> $-1
        HUDDLE.MOVE 0 a          -> -NOPERM...
        HUDDLE.ADMIN PAUSE       -> -NOPERM...
        AUTH default high        -> +OK
        HUDDLE.ADMIN PAUSE       -> +OK
        RESET                    -> +RESET
        GET a                    -> -NOAUTH...
        ",
    );
    let guesses = "AUTH guess -> -WRONGPASS...\n".repeat(8);
    Talk::open(cluster.address()).script(&format!("{guesses} AUTH low ->"));

    let status = |path, token| http_get(&cluster.manifest.gateways[0].http, path, token).unwrap().0;
    for path in ["/", "/metrics", "/dashboard.json"] {
        let tokens = [None, Some("guess"), Some("low"), Some("high")];
        assert_eq!(tokens.map(|token| status(path, token)), [401, 401, 200, 200]);
    }
    assert_eq!([status("/health", None), status("/ready", None)], [200, 200]);
}

#[test]
fn a_gateway_without_its_cluster_says_so_and_recovers() {
    let mut cluster = TestCluster::start(3);
    let all: Vec<_> = cluster.all().collect();
    all.iter().for_each(|&process| cluster.kill(process));
    cluster.restart(Process::Gateway(0)).unwrap();
    let http = cluster.manifest.gateways[0].http.clone();
    wait_until("it listens", || http_get(&http, "/ready", None).is_ok_and(|got| got.0 == 503));
    let mut talk = Talk::open(cluster.address());
    talk.script("SET a 1 -> -UNAVAILABLE a (couldn't get the cluster map: 127.0.0.1:...");

    (0..3).for_each(|server| cluster.restart(Process::Server(server)).unwrap());
    wait_until("the same connection is served", || talk.ask("GET a") == "$-1");
    assert!(cluster.terminate(Process::Gateway(0)).unwrap().success());
}

#[test]
fn a_gateway_is_not_opened_to_other_machines_by_accident() {
    for option in ["--listen", "--http"] {
        fails_saying(
            huddle(&format!("gateway --seeds 127.0.0.1:1 --cluster-id any {option} 0.0.0.0:0")),
            "--insecure",
        );
    }
}

#[test]
fn commands_within_the_documented_limits_are_not_refused() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=60000".into());
    });
    let redis = &mut cluster.redis();
    let (digits, ids) = (Vec::from_iter((0..100_000).map(|it| it % 10)), vec!["12345678"; 100_000]);
    for _ in 0..10 {
        redis::cmd("RPUSH").arg("digits").arg(&digits).exec(redis).unwrap();
        redis::cmd("RPUSH").arg("ids").arg(&ids).exec(redis).unwrap();
    }
    for first in [0, 100_000, 200_000] {
        redis::cmd("SADD")
            .arg("deck")
            .arg(Vec::from_iter(first..first + 100_000))
            .exec(redis)
            .unwrap();
    }
    let fields = Vec::from_iter((0..100_000).map(|it| format!("{it:036}")));
    let (days, members) = (crate::support::keys("day", 8), crate::support::keys("user:", 50_000));
    days.iter().for_each(|day| redis::cmd("SADD").arg(day).arg(&members).exec(redis).unwrap());
    redis::cmd("RPUSH").arg("ring").arg("a").arg(vec![b'b'; 9 << 20]).exec(redis).unwrap();
    for (place, (command, size)) in [
        (redis::cmd("LRANGE").arg(&["digits", "0", "-1"]), 1_000_000),
        (redis::cmd("LRANGE").arg(&["ids", "0", "-1"]), 1_000_000),
        (redis::cmd("LREM").arg(&["digits", "0", "x"]), 0),
        (redis::cmd("SRANDMEMBER").arg(&["deck", "299999"]), 299_999),
        (redis::cmd("HMGET").arg("hash").arg(&fields), 100_000),
        (redis::cmd("SUNIONSTORE").arg("week").arg(&days), 50_000),
        (redis::cmd("RPOPLPUSH").arg(&["ring", "ring"]), 9 << 20),
    ]
    .into_iter()
    .enumerate()
    {
        match command.query(redis) {
            Ok(redis::Value::Array(all)) => assert_eq!(all.len(), size),
            Ok(redis::Value::BulkString(bytes)) => assert_eq!(bytes.len(), size),
            other => assert_eq!(other, Ok(redis::Value::Int(size as i64)), "command {place}"),
        }
    }
}

#[test]
fn a_limit_fails_a_whole_transaction_that_only_reads() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        SADD s a                -> :1
        MULTI                   -> +OK
        SCARD s                 -> +QUEUED
        SRANDMEMBER s -99999999 -> +QUEUED
        EXEC                    -> -EXECABORT Transaction discarded because of: command 2: ERR value is out of range...
        ",
    );
}

#[test]
fn a_full_list_of_long_elements_is_moved_renamed_backed_up_and_restored() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args.push("--deadline-ms=60000".into());
    });
    let (redis, mut talk) = (&mut cluster.redis(), Talk::open(cluster.address()));
    let pages = Vec::from_iter((0..9280).map(|it| format!("{it:01800}")));
    redis::cmd("RPUSH").arg("first").arg(&pages[1..]).exec(redis).unwrap();
    redis::cmd("LPUSH").arg("first").arg(&pages[0]).exec(redis).unwrap();
    assert_eq!(talk.ask("RENAME first pages"), "+OK");
    let target = u8::from(talk.ask("HUDDLE.LOCATE pages") == "*1 :0");
    crate::support::wait_until("it has moved", || {
        talk.ask(&format!("HUDDLE.MOVE {target} pages"));
        talk.ask("HUDDLE.LOCATE pages") == format!("*1 :{target}")
    });
    let path = cluster.scratch.path().join("backup");
    crate::support::succeeds(cluster.command(&format!("backup --to {}", path.display())));
    assert_eq!(talk.ask("DEL pages"), ":1");
    crate::support::succeeds(cluster.command(&format!("restore --from {}", path.display())));
    let read: Vec<String> = redis::cmd("LRANGE").arg(&["pages", "0", "-1"]).query(redis).unwrap();
    assert!(read == pages);
}

#[test]
fn a_transaction_may_have_very_many_commands_on_one_key() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    for command in ["RPUSH list 1\r\n", "LLEN list\r\n"] {
        talk.send(format!("MULTI\r\n{}EXEC\r\n", command.repeat(70_000)));
        let reply = Vec::from_iter((0..70_002).map(|_| talk.reply())).pop().unwrap();
        assert!(reply.starts_with("*70000"), "{reply}");
    }
}
