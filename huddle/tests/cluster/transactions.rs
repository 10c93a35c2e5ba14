//! `MULTI` and `EXEC`: atomic for each key, and never across keys.

use huddle_launch::{Process, Signal};

use crate::support::TestCluster;
use crate::talk::Talk;

#[test]
fn a_malformed_subcommand_or_exec_ends_a_transaction_with_nothing_run() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    for bad in ["CLIENT FOO", "CLIENT SETNAME", "SCRIPT LOAD", "MEMORY USAGE", "CONFIG GET"] {
        talk.script(&format!(
            "MULTI -> +OK \n SET k 1 -> +QUEUED \n {bad} -> +QUEUED \n EXEC -> -EXECABORT... \n GET k -> $-1"
        ));
    }
    talk.script("MULTI -> +OK \n SET k 1 -> +QUEUED \n EXEC x -> -EXECABORT... \n GET k -> $-1");
}

/// Redis checks a subcommand's name and arity before it says that it has no cluster, and so on.
#[test]
fn so_does_one_that_would_get_another_error_first() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    for bad in
        ["CLUSTER FOO", "CLUSTER KEYSLOT", "COMMAND GETKEYS x", "FUNCTION FOO", "FUNCTION LOAD"]
    {
        talk.script(&format!(
            "MULTI -> +OK \n SET k 1 -> +QUEUED \n {bad} -> -ERR... \n EXEC -> -EXECABORT... \n GET k -> $-1"
        ));
    }
    for sound in ["CLUSTER KEYSLOT k", "CLUSTER MEET a 1 2", "COMMAND GETKEYS x y"] {
        talk.script(&format!("MULTI -> +OK \n {sound} -> +QUEUED \n EXEC -> *1 -ERR..."));
    }
}

#[test]
fn a_transaction_replies_as_in_redis() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        MULTI           -> +OK
        MULTI           -> -ERR MULTI calls can not be nested
        MSET a 1 c 1    -> +QUEUED
        HSET a f 1      -> +QUEUED
        SET a 1 NX XX   -> +QUEUED
        INCR a          -> +QUEUED
        MGET a b        -> +QUEUED
        EXEC            -> *5 +OK -WRONGTYPE Operation against a key holding the wrong kind of value -ERR syntax error :2 *2 $1 2 $-1
        MULTI           -> +OK
        DEL a           -> +QUEUED
        GET             -> -ERR wrong number...
        EXEC            -> -EXECABORT Transaction discarded because of previous errors.
        MULTI           -> +OK
        SELECT 1        -> +QUEUED
        DISCARD         -> +OK
        EXEC            -> -ERR EXEC without MULTI
        MULTI           -> +OK
        GET a           -> +QUEUED
        SELECT 1        -> +QUEUED
        SET a 9         -> +QUEUED
        DBSIZE          -> +QUEUED
        EXEC            -> *4 $1 2 +OK +OK :1
        MULTI           -> +OK
        EXEC            -> *0
        MULTI           -> +OK
        INCR a          -> +QUEUED
        DBSIZE          -> +QUEUED
        INCR a          -> +QUEUED
        EXEC            -> -EXECABORT...
        GET a           -> $1 9
        ",
    );
}

#[test]
fn a_multi_get_whose_results_are_too_large_fails_and_shows_no_key_as_absent() {
    let cluster = TestCluster::start(3);
    let multi_get = format!("MGET{}", " large".repeat(10));
    Talk::open(cluster.address()).script(&format!(
        "
        SETRANGE large 1000000 x -> :1000001
        MULTI           -> +OK
        PERSIST large   -> +QUEUED
        {multi_get}     -> +QUEUED
        STRLEN large    -> +QUEUED
        EXEC            -> *3 :0 -ERR the replies for one key exceed the maximum allowed size (8 MiB) :1000001
        ",
    ));
}

#[test]
fn a_transaction_after_a_refused_watch_is_not_run() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let (watch, transaction) =
        ("WATCH a b -> -ERR...", "MULTI -> +OK \n INCR a -> +QUEUED \n EXEC ->");
    talk.script(&format!("{watch} \n {transaction} -EXECABORT..."));
    // The gateway can't tell whether a client has read the refusal.
    talk.script(watch);
    talk.script(&format!("{transaction} -EXECABORT..."));
    talk.script(&format!("{transaction} *1 :1"));
    talk.script(&format!("{watch} \n UNWATCH -> +OK \n {transaction} *1 :2"));
}

#[test]
fn a_write_beyond_our_own_limits_undoes_the_transaction_on_its_key() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        HSET cart tea 1         -> :1
        MULTI                   -> +OK
        DEL cart                -> +QUEUED
        SETRANGE cart 2000000 x -> +QUEUED
        SET other 1             -> +QUEUED
        EXEC                    -> -FULL cart (ERR string exceeds maximum allowed size...
        HGET cart tea           -> $1 1
        GET other               -> $1 1
        INCR other              -> :2
        SETRANGE other 2000000 x -> -ERR string exceeds maximum allowed size...
        INCR other              -> :3
        ",
    );
    let (mut talk, mut too_long) = (Talk::open(cluster.address()), redis::pipe());
    talk.send(too_long.atomic().del("cart").set("cart", vec![0_u8; 2 << 20]).get_packed_pipeline());
    let replies = [(); 4].map(|()| talk.reply());
    assert!(replies[3].starts_with("-EXECABORT"), "{replies:?}");
    talk.script("HGET cart tea -> $1 1");
}

#[test]
fn a_flush_shares_no_transaction_with_commands_on_its_keys() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        SET k old       -> +OK
        MULTI           -> +OK
        FLUSHDB         -> +QUEUED
        SET k new       -> +QUEUED
        EXEC            -> -EXECABORT...
        MULTI           -> +OK
        KEYS *          -> +QUEUED
        SELECT 1        -> +QUEUED
        FLUSHALL        -> +QUEUED
        EXEC            -> -EXECABORT...
        MULTI           -> +OK
        GET k           -> +QUEUED
        SELECT 1        -> +QUEUED
        FLUSHDB         -> +QUEUED
        PING            -> +QUEUED
        EXEC            -> *4 $3 old +OK +OK +PONG
        ",
    );
}

#[test]
fn a_strict_gateway_refuses_a_transaction_that_spans_keys() {
    let cluster =
        TestCluster::start_with(3, |options, _| options.gateway_args.push("--strict-multi".into()));
    Talk::open(cluster.address()).script(
        "
        MULTI           -> +OK
        INCR a          -> +QUEUED
        EXPIRE a 100    -> +QUEUED
        EXEC            -> *2 :1 :1
        MULTI           -> +OK
        INCR a          -> +QUEUED
        GET b           -> +QUEUED
        EXEC            -> -EXECABORT Transaction discarded because of: ERR the transaction spans keys...
        GET a           -> $1 1
        ",
    );
}

#[test]
fn nobody_sees_a_key_in_the_middle_of_a_transaction() {
    let cluster = TestCluster::start(3);
    let add_twice = |mut redis| {
        for _ in 0..100 {
            let mut transaction = redis::pipe();
            transaction.atomic().incr("a", 1).get("a").incr("a", 1);
            let (first, read, second): (u32, u32, u32) = transaction.query(&mut redis).unwrap();
            assert_eq!((first % 2, read, second), (1, first, first + 1));
            let seen: u32 = redis::cmd("GET").arg("a").query(&mut redis).unwrap();
            assert_eq!(seen % 2, 0);
        }
    };
    std::thread::scope(|scope| {
        for redis in [(); 4].map(|()| cluster.redis()) {
            scope.spawn(move || add_twice(redis));
        }
    });
    Talk::open(cluster.address()).script("GET a -> $3 800");
}

#[test]
fn a_long_pipeline_of_transactions_on_one_key_is_never_refused_for_waiting() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    // Each write to so wide a set is slow.
    let members: Vec<_> = (0..100_000).collect();
    redis::cmd("SADD").arg("seen").arg(members).exec(&mut cluster.redis()).unwrap();
    let add = |number| {
        format!(
            "MULTI -> +OK \n SADD seen x{number} -> +QUEUED \n EXPIRE seen 999 -> +QUEUED \n \
             EXEC -> *2 :1 :1 \n"
        )
    };
    talk.script(&String::from_iter((0..1000).map(add)));
    talk.script("SCARD seen -> :101000");
}

#[test]
fn a_transaction_that_is_undone_takes_none_of_its_neighbours_in_a_pipeline_with_it() {
    let cluster = TestCluster::start(3);
    let transaction = |second: &str, reply: &str| {
        format!("MULTI -> +OK \n INCR n -> +QUEUED \n {second} -> +QUEUED \n EXEC -> {reply} \n")
    };
    let pipeline = [
        "INCR n -> :1 \n".into(),
        transaction("INCR n", "*2 :2 :3"),
        transaction("SETRANGE n 2000000 x", "-FULL n (ERR string exceeds..."),
        "SETRANGE n 2000000 x -> -ERR string exceeds... \n INCR n -> :4 \n".into(),
        transaction("HSET n a b", "*2 :5 -WRONGTYPE..."),
        "DEL n -> :1 \n".into(),
        transaction("GET n", "*2 :1 $1 1"),
    ];
    Talk::open(cluster.address()).script(&pipeline.concat());
}

#[test]
fn a_transaction_that_gives_no_replies_leaves_its_connection_as_it_was() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        let path = scratch.join("password");
        std::fs::write(&path, "the operator's").unwrap();
        options.gateway_args.push(format!("--operator-password-file={}", path.display()));
    });
    let changes = r#"
        SELECT 1                -> +QUEUED
        CLIENT SETNAME new      -> +QUEUED
        HELLO 3                 -> +QUEUED
        AUTH "the operator's"   -> +QUEUED"#;
    let unchanged = "
        GET stock       -> $1 4
        CLIENT GETNAME  -> $-1
        HELLO           -> *14...
        CLIENT LIST     -> -NOPERM...";
    Talk::open(cluster.address()).script(&format!(
        "
        WATCH stock     -> +OK
        SET stock 4     -> +OK
        MULTI           -> +OK
        DECR stock      -> +QUEUED {changes}
        EXEC            -> *-1 {unchanged}
        MULTI           -> +OK
        DEL stock       -> +QUEUED
        SETRANGE stock 2000000 x -> +QUEUED {changes}
        EXEC            -> -FULL stock... {unchanged}
        WATCH stock     -> +OK
        MULTI           -> +OK
        DECR stock      -> +QUEUED {changes}
        EXEC            -> *5 :3 +OK +OK %7...
        GET stock       -> _
        CLIENT GETNAME  -> $3 new
        CLIENT KILL ID 999999 -> :0
        MULTI           -> +OK
        SELECT 0        -> +QUEUED
        EXEC            -> *1 +OK
        GET stock       -> $1 3
        "
    ));
}

#[test]
fn the_error_of_a_transaction_names_every_key_that_was_not_written() {
    let cluster = TestCluster::start(6);
    let mut talk = Talk::open(cluster.address());
    let transaction = |commands: &[&str], reply: &str| {
        let queued = String::from_iter(commands.iter().map(|it| format!("{it} -> +QUEUED \n")));
        format!("MULTI -> +OK \n {queued} EXEC -> {reply}")
    };
    let (large, reason) = ("SETRANGE a 2000000 x", "(ERR string exceeds...");
    talk.script("MSET text x lock theirs -> +OK");
    talk.script(&transaction(&[large], &format!("-FULL a {reason}")));
    let others = [large, "DEL a", "SETRANGE b 2000000 x", "SET fine 1", "GET lock"];
    talk.script(&transaction(&others, &format!("-FULL a b {reason}")));
    let unmet = [large, "INCR text", "SET lock mine NX", "EXPIRE none 9", "DEL absent"];
    talk.script(&transaction(&unmet, &format!("-FULL a text lock none {reason}")));
    let malformed =
        ["SET b 1 EX 0", "INCRBY a x", large, "GETEX text EX 0", "MSET c 1 d", "SET d 1"];
    talk.script(&transaction(&malformed, &format!("-UNKNOWN d FULL a b text c {reason}")));
    let moot = [large, "INCR text", "PERSIST text", "INCRBY absent x", "DEL absent"];
    talk.script(&transaction(&moot, &format!("-FULL a text absent {reason}")));
    let counter = ["INCR n", "EXPIRE n 999 NX"];
    let half = [&[large, "SETNX lock mine", "EXPIRE lock 999"][..], &counter, &counter].concat();
    talk.script(&transaction(&half, &format!("-UNKNOWN lock FULL a {reason}")));

    let mut in_cell = |cell: &str| {
        let mut names = (0..).map(|number| format!("k{number}"));
        names.find(|key| talk.ask(&format!("HUDDLE.LOCATE {key}")).ends_with(cell)).unwrap()
    };
    let (up, down) = (in_cell(":0"), in_cell(":1"));
    talk.script(&format!("SET {up} x -> +OK"));
    for server in cluster.servers().iter().filter(|server| server["cell"] == 1) {
        cluster.signal(Process::Server(server["id"].as_u64().unwrap() as u32), Signal::STOP);
    }
    let (count, get, keep) =
        (format!("INCR {up}"), format!("GET {down}"), format!("APPEND {up} y"));
    let unwritten = format!("-UNAVAILABLE {up} {down} ({up}: ERR value is not an integer...");
    talk.script(&transaction(&[&count, &get], &unwritten));
    let in_part = format!("-UNKNOWN {up} UNAVAILABLE {down} ({up}: ERR value is not an integer...");
    talk.script(&transaction(&[&count, &keep, &get], &in_part));
}
