//! `MULTI` and `EXEC`: atomic on any keys.

use huddle_launch::{Process, Signal};

use crate::support::{TestCluster, fails_saying, huddle, wait_until};
use crate::talk::Talk;

#[test]
fn a_malformed_subcommand_or_exec_ends_a_transaction_with_nothing_run() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    for bad in ["CLIENT FOO", "CLIENT SETNAME", "SCRIPT LOAD", "MEMORY USAGE", "CONFIG GET"] {
        talk.script(&format!(
            "MULTI -> +OK \n SET k 1 -> +QUEUED \n {bad} -> -ERR... \n EXEC -> -EXECABORT... \n GET k -> $-1"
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
fn a_transaction_whose_replies_are_too_large_does_nothing_and_shows_no_key_as_absent() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let transaction = |reads: usize| {
        let multi_get = format!("MGET{}", " large".repeat(reads));
        format!("MULTI -> +OK \n INCR n -> +QUEUED \n {multi_get} -> +QUEUED \n EXEC ->")
    };
    talk.script("SETRANGE large 1000000 x -> :1000001");
    talk.script(&format!("{} *2 :1 *5 $1000001...", transaction(5)));
    talk.script(&format!(
        "{} -EXECABORT Transaction discarded because of: command 2: ERR the... \n GET n -> $1 1",
        transaction(300)
    ));
}

#[test]
fn a_transaction_after_a_refused_watch_is_not_run() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let watch = &format!("WATCH a {} -> -ERR...", "k".repeat(481));
    let transaction = "MULTI -> +OK \n INCR a -> +QUEUED \n EXEC ->";
    talk.script(&format!("{watch} \n {transaction} -EXECABORT..."));
    // The gateway can't tell whether a client has read the refusal.
    talk.script(watch);
    talk.script(&format!("{transaction} -EXECABORT..."));
    talk.script(&format!("{transaction} *1 :1"));
    talk.script(&format!("{watch} \n UNWATCH -> +OK \n {transaction} *1 :2"));
}

#[test]
fn a_write_beyond_our_own_limits_undoes_the_whole_transaction() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        HSET cart tea 1         -> :1
        MULTI                   -> +OK
        DEL cart                -> +QUEUED
        SETRANGE cart 200000000 x -> +QUEUED
        SET other 1             -> +QUEUED
        EXEC                    -> -EXECABORT Transaction discarded because of: command 2: ERR string exceeds maximum allowed size...
        HGET cart tea           -> $1 1
        GET other               -> $-1
        INCRBY other 2          -> :2
        SETRANGE other 200000000 x -> -ERR string exceeds maximum allowed size...
        INCR other              -> :3
        ",
    );
    let (mut talk, mut too_long) = (Talk::open(cluster.address()), redis::pipe());
    talk.send(
        too_long.atomic().del("cart").set("cart", vec![0_u8; 20 << 20]).get_packed_pipeline(),
    );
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
fn the_options_that_once_refused_transactions_say_what_to_do() {
    for option in ["--strict-multi", "--loose-tags"] {
        let gateway =
            huddle(&format!("gateway --seeds 127.0.0.1:1 --cluster-id 0123456789abcdef {option}"));
        fails_saying(gateway, &format!("remove {option}"));
    }
}

#[test]
fn so_does_the_option_for_mirrors() {
    let gateway = huddle("gateway --seeds 127.0.0.1:1 --cluster-id 0123456789abcdef --mirrors on");
    fails_saying(gateway, "remove --mirrors");
}

/// A key in each of the two cells.
fn keys_in_two_cells(talk: &mut Talk) -> [String; 2] {
    [":0", ":1"].map(|cell| {
        let mut names = (0..).map(|number| format!("k{number}"));
        names.find(|key| talk.ask(&format!("HUDDLE.LOCATE {key}")).ends_with(cell)).unwrap()
    })
}

#[test]
fn nobody_sees_half_of_a_transfer_between_two_cells() {
    let cluster = TestCluster::start(6);
    let mut talk = Talk::open(cluster.address());
    talk.script("HUDDLE.ADMIN PAUSE -> +OK");
    let [from, to] = &keys_in_two_cells(&mut talk);
    let transfer = |mut redis| {
        for _ in 0..100 {
            let moved: (i64, i64) =
                redis::pipe().atomic().decr(from, 1).incr(to, 1).query(&mut redis).unwrap();
            let read: (i64, i64) =
                redis::pipe().atomic().get(from).get(to).query(&mut redis).unwrap();
            assert_eq!((moved.0 + moved.1, read.0 + read.1), (0, 0));
        }
    };
    std::thread::scope(|scope| {
        for redis in [(); 4].map(|()| cluster.redis()) {
            scope.spawn(move || transfer(redis));
        }
    });
    talk.script(&format!("MGET {from} {to} -> *2 $4 -400 $3 400"));
}

#[test]
fn a_pipelines_flag_never_overtakes_its_data() {
    let cluster = TestCluster::start(6);
    let (mut talk, mut writer) = (Talk::open(cluster.address()), Talk::open(cluster.address()));
    talk.script("HUDDLE.ADMIN PAUSE -> +OK");
    let [data, flag] = &keys_in_two_cells(&mut talk);
    let mut redis = cluster.redis();
    let mut get = |key| redis::cmd("GET").arg(key).query::<Option<u32>>(&mut redis).unwrap();
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            (0..300).for_each(|it| {
                writer.script(&format!("SET {data} {it} -> +OK \n SET {flag} {it} -> +OK"))
            });
        });
        while !writing.is_finished() {
            let (flagged, found) = (get(flag), get(data));
            assert!(flagged <= found, "{flagged:?} was flagged, and then {found:?} was found");
        }
    });
}

#[test]
fn a_watch_takes_any_keys_and_its_transaction_any_others() {
    let cluster = TestCluster::start(6);
    let (mut talk, mut other) = (Talk::open(cluster.address()), Talk::open(cluster.address()));
    let [near, far] = keys_in_two_cells(&mut talk);
    let transaction =
        "MULTI -> +OK \n INCR third -> +QUEUED \n RENAME third fourth -> +QUEUED \n EXEC ->";
    for changed in [&near, &far] {
        talk.script(&format!("WATCH {near} {far} -> +OK"));
        other.script(&format!("SET {changed} 1 -> +OK \n DEL {changed} -> :1"));
        talk.script(&format!("{transaction} *-1"));
    }
    talk.script(&format!("WATCH {near} -> +OK \n WATCH {far} -> +OK \n {transaction} *2 :1 +OK"));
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
        transaction(
            "SETRANGE n 200000000 x",
            "-EXECABORT Transaction discarded because of: command 2: ERR string exceeds...",
        ),
        "SETRANGE n 200000000 x -> -ERR string exceeds... \n INCR n -> :4 \n".into(),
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
        SETRANGE stock 200000000 x -> +QUEUED {changes}
        EXEC            -> -EXECABORT... {unchanged}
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
fn a_transaction_that_fails_names_every_key_and_writes_none() {
    let cluster = TestCluster::start(6);
    let mut talk = Talk::open(cluster.address());
    let transaction = |commands: &[&str], reply: &str| {
        let queued = String::from_iter(commands.iter().map(|it| format!("{it} -> +QUEUED \n")));
        format!("MULTI -> +OK \n {queued} EXEC -> {reply}")
    };
    talk.script("MSET text x lock theirs -> +OK");
    let commands =
        ["INCR text", "SET fine 1", "SETRANGE a 200000000 x", "SET lock mine", "DEL absent"];
    talk.script(&transaction(
        &commands,
        "-EXECABORT Transaction discarded because of: command 3: ERR string exceeds...",
    ));
    talk.script("MGET text fine a lock -> *4 $1 x $-1 $-1 $6 theirs");

    let [up, down] = keys_in_two_cells(&mut talk);
    talk.script(&format!("SET {up} x -> +OK"));
    let servers = cluster.servers();
    let signal = |signal| {
        for server in servers.iter().filter(|server| server["cell"] == 1) {
            cluster.signal(Process::Server(server["id"].as_u64().unwrap() as u32), signal);
        }
    };
    signal(Signal::STOP);
    talk.script(&format!("MULTI -> +OK \n APPEND {up} y -> +QUEUED \n SET {down} y -> +QUEUED"));
    let error = talk.ask("EXEC");
    signal(Signal::CONT);
    let [unknown, unavailable] =
        ["UNKNOWN", "UNAVAILABLE"].map(|word| error == format!("-{word} {up} {down}"));
    assert!(unknown || unavailable, "{error}");
    wait_until("both keys answer", || {
        let values = talk.ask(&format!("MGET {up} {down}"));
        let is_whole = values == "*2 $1 x $-1" || unknown && values == "*2 $2 xy $1 y";
        assert!(is_whole || values.starts_with("-UNAVAILABLE"), "{values} after {error}");
        is_whole
    });
}
