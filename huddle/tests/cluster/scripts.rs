//! Lua scripts: their limits, and locks, counters and transfers while items move and servers die.

use std::iter::{Cycle, Skip};
use std::slice::Iter;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use huddle_launch::{Process, Signal};
use redis::{Commands, Connection, RedisResult, cmd};

use crate::support::*;
use crate::talk::Talk;

/// Not `INCR`, so that only the script's atomicity keeps two from reading the same number.
const INCREMENT: &str = "local sum = (redis.call('GET', KEYS[1]) or 0) + 1 \
    redis.call('SET', KEYS[1], sum) return sum";
const ACQUIRE: &str = "local holder = redis.call('GET', KEYS[1]) \
    if not holder then redis.call('SET', KEYS[1], ARGV[1]) end return not holder or holder == ARGV[1]";
const RELEASE: &str = "return redis.call('GET', KEYS[1]) == ARGV[1] and redis.call('DEL', KEYS[1])";

#[test]
fn scripts_are_cached_and_ordered() {
    let cluster = TestCluster::start(3);
    let digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db";
    Talk::open(cluster.address()).script(&format!(
        r#"
        EVALSHA {digest} 0       -> -NOSCRIPT...
        SCRIPT LOAD "return 1"   -> $40 {digest}
        EVALSHA_RO {digest} 0    -> :1
        SCRIPT EXISTS {digest} x -> *2 :1 :0
        EVAL "{INCREMENT}" 1 a   -> :1
        EVAL "{INCREMENT}" 1 a   -> :2
        INCR a                   -> :3
        EVAL "{INCREMENT}" 2 a b -> :4
        EVAL "return redis.call('INCR', 'a')" 0 -> :5
        EVAL_RO "{INCREMENT}" 1 a -> -ERR Write commands are not allowed...
        EVAL "return redis.call('COPY', KEYS[1], 'c') + redis.call('GETDEL', 'c')" 1 a -> :6
        MULTI                    -> +OK
        EVAL "{INCREMENT}" 1 a   -> +QUEUED
        INCR b                   -> +QUEUED
        EXEC                     -> *2 :6 :1
        MULTI                    -> +OK
        EVAL "{INCREMENT}" 1 a   -> +QUEUED
        INCR a                   -> +QUEUED
        EXEC                     -> *2 :7 :8
        GET a                    -> $1 8
        SELECT 1                 -> +OK
        EVAL "{INCREMENT}" 1 a   -> :1
        COMMAND GETKEYS EVAL x 2 a b c -> *2 $1 a $1 b
        SCRIPT FLUSH             -> +OK
        SCRIPT EXISTS {digest}   -> *1 :0
        "#
    ));
}

#[test]
fn a_script_command_runs_in_its_turn_and_only_if_its_transaction_does() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let mut last_reply = |commands: &str| {
        let commands = commands.replace('@', "e0e1f9fabfc9d4800c877a703b823ac0578ff8db");
        Vec::from_iter(commands.split(", ").map(|it| talk.ask(it))).pop().unwrap()
    };
    for (commands, expected) in [
        ("MULTI, EVALSHA @ 0, SCRIPT LOAD 'return 1', EVALSHA @ 0, EXEC", "*3 -NOSCRIPT"),
        ("WATCH a, SET a 1, MULTI, SCRIPT FLUSH, INCR a, EXEC", "*-1"),
        ("WATCH a, SET a 2, MULTI, SCRIPT FLUSH, EVAL 'return 2' 0, EXEC", "*-1"),
        ("MULTI, EVALSHA @ 0, SCRIPT FLUSH, INCR a, EVALSHA @ 0, EXEC", "*4 :1 +OK :3 -NOSCRIPT"),
        (
            "MULTI, SCRIPT EXISTS @, EVAL 'return 1' 0, SCRIPT EXISTS @, INCR a, EXEC",
            "*4 *1 :0 :1 *1 :1 :4",
        ),
        ("MULTI, SCRIPT FLUSH, EVAL 'return 1' 0, EXEC, SCRIPT EXISTS @", "*1 :1"),
        ("MULTI, EVAL 'return 1' 0, SCRIPT FLUSH, INCR a, EXEC, SCRIPT EXISTS @", "*1 :0"),
        (
            "MULTI, INCR a, SCRIPT LOAD 'no lua', EVAL 'return 1' 0, EXEC",
            "*3 :6 -ERR Error compiling",
        ),
    ] {
        let reply = last_reply(commands);
        assert!(reply.starts_with(expected), "{commands}: {reply}");
    }
}

#[test]
fn a_script_beyond_a_limit_aborts_its_transaction_which_then_changes_no_setting() {
    let cluster = TestCluster::start(3);
    let long_key = "k".repeat(481);
    Talk::open(cluster.address()).script(&format!(
        r#"
        MULTI                           -> +OK
        SET a 1                         -> +QUEUED
        EVAL "{INCREMENT}" 1 {long_key} -> +QUEUED
        EXEC                            -> -EXECABORT...
        GET a                           -> $-1
        MULTI                           -> +OK
        SET a 1                         -> +QUEUED
        EVAL "string.rep('x', 2^27)" 0  -> +QUEUED
        CONFIG SET slowlog-max-len 0    -> +QUEUED
        EXEC                            -> -EXECABORT...
        GET a                           -> $-1
        CONFIG GET slowlog-max-len      -> *2 $15 slowlog-max-len $3 128
        "#
    ));
}

/// After any error it would send `GET` and `SET`, and so lose others' increments (bug 134).
#[test]
fn an_increment_of_django_redis_that_fails_breaks_its_connection() {
    let line = format!("\n{}", " ".repeat(20));
    let plain = "return redis.call('INCRBY', KEYS[1], ARGV[1])";
    let any_key = format!("{line}{plain}{line}");
    let old_key = format!(
        "{line}local exists = redis.call('EXISTS', KEYS[1]){line}if (exists == 1) then\
         {line}    {plain}{line}else return false end{line}"
    );
    let cluster = TestCluster::start(3);
    let eval = |script: &str, key: &str| {
        let mut talk = Talk::open(cluster.address());
        talk.send(cmd("EVAL").arg(script).arg(1).arg(key).arg(1).get_packed_command());
        talk.reply()
    };
    assert_eq!(eval(&any_key, "number"), ":1");
    assert_eq!(eval(&old_key, "number"), ":2");
    // Its fallback is meant for this error.
    assert_eq!(Talk::open(cluster.address()).ask("SET pickle x"), "+OK");
    assert!(eval(&old_key, "pickle").starts_with("-ERR value is not an integer"));

    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::KILL));
    assert_eq!(eval(&any_key, "number"), "");
    assert_eq!(eval(&old_key, "number"), "");
    assert!(eval(plain, "number").starts_with("-UNAVAILABLE number"));
}

/// It has the same fallback, and calls `redis` by Valkey's name for it.
#[test]
fn so_does_one_of_django_valkey() {
    let cluster = TestCluster::start(3);
    let eval = |indentation| {
        let line = format!("\n{}", " ".repeat(indentation));
        let script = format!("{line}return server.call('INCRBY', KEYS[1], ARGV[1]){line}");
        let mut talk = Talk::open(cluster.address());
        talk.send(cmd("EVAL").arg(script).arg(1).arg("number").arg(1).get_packed_command());
        talk.reply()
    };
    assert_eq!([12, 20].map(eval), [":1", ":2"]);
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::KILL));
    assert_eq!([12, 20].map(eval), ["", ""]);
}

#[test]
fn a_script_that_never_ends_or_crashes_changes_nothing_and_holds_nobody_up() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let mut other = Talk::open(cluster.address());
    for (hostile, error) in [
        ("while true do pcall(function() while true do end end) end", "ran for over"),
        ("string.rep('a', 200):find(string.rep('a*', 30) .. 'b')", "ran for over"),
        ("string.rep('a', 4e6):find(string.rep('a?', 4e6))", "crashed"),
    ] {
        let mut talk = Talk::open(cluster.address());
        talk.send(format!("EVAL \"redis.call('SET', 'k', 1) {hostile}\" 1 k\r\n"));
        other.script(&format!("DEL a -> :... \n EVAL \"{INCREMENT}\" 1 a -> :1 \n GET k -> $-1"));
        let reply = talk.reply();
        assert!(reply.starts_with("-ERR") && reply.contains(error), "{hostile}: {reply}");
        other.script(&format!("EVAL \"{INCREMENT}\" 1 k -> :1 \n DEL k -> :1"));
    }
}

#[test]
fn a_script_that_would_never_end_on_a_key_that_it_has_not_read_yet_is_given_that_key() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    Talk::open(cluster.address()).script(
        r#"SET there 1 -> +OK
        EVAL "local value = redis.call('GET', 'there') while not value do end return value" 0 -> $1 1"#,
    );
}

/// The accounts aren't declared, lie in three cells, and keep moving.
#[test]
fn under_moves_and_kills_no_script_sees_or_leaves_half_of_a_transfer() {
    const TRANSFER: &str = "redis.call('DECRBY', 'account:' .. ARGV[1] % 12, 7) \
        return redis.call('INCRBY', 'account:' .. ARGV[1] % 11, 7) and 1";
    const AUDIT: &str = "local sum = 0 for number = 0, 11 do \
        sum = sum + (redis.call('GET', 'account:' .. number) or 0) end assert(sum == 0, sum) return 1";
    let mut cluster = TestCluster::start_with(9, |options, _| options.gateways = 2);
    let addresses: Vec<_> = cluster.manifest.gateways.iter().map(|it| it.address.clone()).collect();
    let (record, audits) = (&Record::default(), &AtomicU64::new(0));
    std::thread::scope(|scope| {
        let _end = End(record);
        for number in 0..8 {
            let addresses = addresses.iter().cycle().skip(number);
            let mut client = Contender { addresses, connection: None, record };
            let (script, done) =
                if number < 2 { (AUDIT, audits) } else { (TRANSFER, &record.turns) };
            scope.spawn(move || {
                for token in (number * 17..).take_while(|_| !record.is_over.load(SeqCst)) {
                    done.fetch_add(client.eval(script, "unused", token).is_ok().into(), SeqCst);
                }
            });
        }
        for cell in 0..3 {
            drop(
                cmd("HUDDLE.MOVE")
                    .arg(cell)
                    .arg(&keys("account", 12)[..4])
                    .exec(&mut cluster.redis()),
            );
            let (leader, audited) = (cluster.leader(cell), audits.load(SeqCst));
            cluster.signal(leader, Signal::KILL);
            wait_for_turns(record);
            cluster.restart(leader).unwrap();
            wait_until("it is back", || {
                cluster.is_ready(leader) && audits.load(SeqCst) > audited + 10
            });
        }
    });
    eventually("the sum holds", || cmd("EVAL").arg(AUDIT).arg(0).exec(&mut cluster.redis()).ok());
}

/// What the clients have been told, and who believes that it holds the lock.
#[derive(Default)]
struct Record {
    sums: Mutex<Vec<u64>>,
    unknown_increments: AtomicU64,
    is_locked: AtomicBool,
    turns: AtomicU64,
    is_over: AtomicBool,
}

/// A client that goes on to the next gateway when its own has been killed.
struct Contender<'a> {
    addresses: Skip<Cycle<Iter<'a, String>>>,
    connection: Option<Connection>,
    record: &'a Record,
}

impl Contender<'_> {
    fn eval(&mut self, script: &str, key: &str, token: usize) -> RedisResult<Option<u64>> {
        let connect = || {
            let address = format!("redis://{}", self.addresses.next()?);
            redis::Client::open(address).ok()?.get_connection().ok()
        };
        let mut connection =
            self.connection.take().unwrap_or_else(|| eventually("it connects", connect));
        let reply = cmd("EVAL").arg(script).arg(1).arg(key).arg(token).query(&mut connection);
        match reply.as_ref().map_err(|error| error.code()) {
            Ok(_) | Err(Some("UNKNOWN" | "UNAVAILABLE")) => self.connection = Some(connection),
            Err(code) => assert_eq!(code, None, "{reply:?}"),
        }
        reply
    }

    fn increment(&mut self) {
        match self.eval(INCREMENT, "counter", 0) {
            Ok(sum) => self.record.sums.lock().unwrap().push(sum.unwrap()),
            Err(error) if error.code() == Some("UNAVAILABLE") => {}
            Err(_) => _ = self.record.unknown_increments.fetch_add(1, SeqCst),
        }
    }

    /// Each try has a token of its own, and a release follows any try that may have taken the lock. One
    /// of unknown outcome may also take it later, so the lock is broken if its holder has given up.
    fn try_lock(&mut self, token: usize, abandoned: &Mutex<Vec<usize>>) {
        match self.eval(ACQUIRE, "lock", token) {
            Ok(Some(_)) => {
                assert!(!self.record.is_locked.swap(true, SeqCst), "two clients hold the lock");
                self.increment();
                self.record.turns.fetch_add(1, SeqCst);
                self.record.is_locked.store(false, SeqCst);
                wait_until("the lock is released", || self.eval(RELEASE, "lock", token).is_ok());
            }
            Ok(None) => {
                let tokens = abandoned.lock().unwrap().clone();
                if !tokens.is_empty() {
                    drop(self.eval(RELEASE, "lock", tokens[token % tokens.len()]));
                }
            }
            Err(error) if error.code() == Some("UNAVAILABLE") => {}
            Err(_) => abandoned.lock().unwrap().push(token),
        }
    }
}

/// Ends the clients, even if the test has failed.
struct End<'a>(&'a Record);

impl Drop for End<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

#[test]
#[ignore = "long"]
fn under_moves_and_kills_no_two_clients_hold_a_lock_and_no_increment_is_lost_or_doubled() {
    let mut cluster = TestCluster::start_with(9, |options, _| options.gateways = 4);
    let (record, abandoned, tokens) = (&Record::default(), &Mutex::default(), &AtomicU64::new(1));
    let addresses: Vec<_> = cluster.manifest.gateways.iter().map(|it| it.address.clone()).collect();
    std::thread::scope(|scope| {
        let _end = End(record);
        for number in 0..32 {
            let addresses = addresses.iter().cycle().skip(number);
            let mut client = Contender { addresses, connection: None, record };
            scope.spawn(move || {
                while !record.is_over.load(SeqCst) {
                    client.increment();
                    client.try_lock(tokens.fetch_add(1, SeqCst) as usize, abandoned);
                }
            });
        }
        for round in 0..6 {
            let cell = round % 3;
            move_under_load(&cluster, record, cell);
            let victims = [cluster.leader(cell), Process::Gateway(1 + usize::from(cell))];
            for victim in victims {
                cluster.signal(victim, Signal::KILL);
                wait_for_turns(record);
                cluster.restart(victim).unwrap();
                wait_until("it is back", || cluster.is_ready(victim));
            }
        }
    });
    let mut sums = record.sums.lock().unwrap().clone();
    sums.sort_unstable();
    assert!(sums.windows(2).all(|pair| pair[0] < pair[1]), "two increments gave one sum");
    let total: u64 = eventually("it is read", || cluster.redis().get("counter").ok());
    let (saved, unknown) = (sums.len() as u64, record.unknown_increments.load(SeqCst));
    println!("{saved} saved, {unknown} unknown, {total} in all, {:?} turns", record.turns);
    assert!(sums.last() <= Some(&total), "an increment was lost");
    assert!((saved..=saved + unknown).contains(&total), "{total} of {saved} and {unknown} unknown");
}

/// An item that is written while it is on offer stays, so this asks until both have moved.
fn move_under_load(cluster: &TestCluster, record: &Record, cell: u16) {
    let mut redis = cluster.redis();
    for key in ["counter", "lock"] {
        wait_until("the item has moved", || {
            drop(cmd("HUDDLE.MOVE").arg(cell).arg(key).exec(&mut redis));
            cmd("HUDDLE.LOCATE").arg(key).query(&mut redis) == Ok((cell,))
        });
    }
    wait_for_turns(record);
}

fn wait_for_turns(record: &Record) {
    let before = record.turns.load(SeqCst);
    wait_until("the lock has changed hands", || record.turns.load(SeqCst) > before + 10);
}

#[test]
fn a_script_does_not_fail_for_a_key_that_it_only_guessed_at() {
    let cluster = TestCluster::start(6);
    let mut talk = Talk::open(cluster.address());
    let [up, down] = [0, 1].map(|cell| {
        let mut names = (0..).map(|it| format!("k{it}"));
        names
            .find(|key| talk.ask(&format!("HUDDLE.LOCATE {key}")) == format!("*1 :{cell}"))
            .unwrap()
    });
    wait_until("it is set", || talk.ask(&format!("SET {up} v")) == "+OK");
    for server in cluster.servers().iter().filter(|it| it["cell"] == 1) {
        cluster.signal(Process::Server(server["id"].as_u64().unwrap() as u32), Signal::KILL);
    }
    let either = "EVAL \"return redis.call('GET', ARGV[1]) or redis.call('GET', ARGV[2])\" 0";
    wait_until("it needs no other key", || talk.ask(&format!("{either} {up} {down}")) == "$1 v");
    assert!(talk.ask(&format!("{either} {down} {up}")).starts_with("-UNAVAILABLE"));

    let mut names = (0..).map(|it| format!("counter{it}"));
    let counter = names.find(|key| talk.ask(&format!("HUDDLE.LOCATE {key}")) == "*1 :0").unwrap();
    // Its first run is slow, and so meets a conflict. Only the next one, which locks its keys, gets to guess.
    let script = "EVAL \"if redis.call('INCR', KEYS[1]) == 1 then for i = 1, 2e7 do end return 0 end \
        return redis.call('GET', ARGV[1]) or redis.call('GET', ARGV[2])\" 1";
    let mut rival = Talk::open(cluster.address());
    wait_until("it needs no other key after a conflict", || {
        rival.ask(&format!("DEL {counter}"));
        talk.send(format!("{script} {counter} {up} {down}\r\n"));
        std::thread::sleep(std::time::Duration::from_millis(20));
        rival.ask(&format!("SET {counter} 1"));
        talk.reply() == "$1 v"
    });
}

#[test]
fn a_scripts_items_may_take_64_mib_on_any_number_of_threads() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args = vec!["--deadline-ms=60000".into(), "--threads=4".into()];
    });
    let (mut talk, names) = (Talk::open(cluster.address()), keys("long", 70));
    for key in &names {
        assert_eq!(talk.ask(&format!("SETRANGE {key} 999999 x")), ":1000000");
    }
    let mut exists = |count: usize| {
        let script = "EVAL \"return redis.call('EXISTS', unpack(KEYS))\"";
        talk.ask(&format!("{script} {count} {}", names[..count].join(" ")))
    };
    assert_eq!(exists(66), ":66");
    assert_eq!(exists(70), "-ERR the commands would read more than 64 MiB");
}

#[test]
fn scripts_wait_their_turn_for_memory() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options
            .gateway_args
            .extend(["--deadline-ms=60000", "--buffer-bytes=32MiB"].map(Into::into));
    });
    let names = keys("long", 24);
    let mut talks = Vec::from_iter(names.iter().map(|_| Talk::open(cluster.address())));
    names
        .iter()
        .for_each(|key| assert_eq!(talks[0].ask(&format!("SETRANGE {key} 999999 x")), ":1000000"));
    let slow = "for i = 1, 2e7 do end return redis.call('STRLEN', KEYS[1])";
    for (talk, key) in talks.iter_mut().zip(&names) {
        talk.send(format!("EVAL \"{slow}\" 2 {key} {}\r\n", names[0]));
    }
    talks.iter_mut().for_each(|talk| assert_eq!(talk.reply(), ":1000000"));
}

#[test]
fn no_transaction_commits_without_a_script_that_the_cache_has_dropped() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    let texts = (0..20).map(|number| format!("return {number} --{}", "x".repeat(1_000_000)));
    let load = |text| redis::cmd("SCRIPT").arg("LOAD").arg(text).query::<String>(&mut redis);
    let digests = texts.map(load).collect::<Result<Vec<_>, _>>().unwrap();
    let mut talk = Talk::open(cluster.address());
    talk.send(format!("MULTI\r\nEVALSHA {} 0\r\nINCR n\r\nEXEC\r\n", digests[0]));
    let replies = [(); 4].map(|()| talk.reply());
    assert!(replies[3].starts_with('-') && replies[3].contains("NOSCRIPT"), "{replies:?}");
}

#[test]
fn no_transaction_commits_without_a_script_whose_call_was_too_large_to_read() {
    let cluster = TestCluster::start(3);
    check_lacks_script(&cluster, "return 1", &"x".repeat(33 << 20));
    check_lacks_script(&cluster, &format!("return 1 --{}", "x".repeat(1 << 20)), "");
}

/// After that call, any script that is missing aborts a transaction.
fn check_lacks_script(cluster: &TestCluster, text: &str, argument: &str) {
    let mut talk = Talk::open(cluster.address());
    let words = ["EVAL", text, "0", argument].map(|it| format!("${}\r\n{it}\r\n", it.len()));
    talk.send(format!("*4\r\n{}", words.concat()));
    assert!(talk.reply().starts_with("-ERR"));
    let digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db";
    talk.send(format!("MULTI\r\nEVALSHA {digest} 0\r\nINCR n\r\nEXEC\r\n"));
    let replies = [(); 4].map(|()| talk.reply());
    assert!(replies[3].starts_with('-') && replies[3].contains("NOSCRIPT"), "{replies:?}");
    assert_eq!(talk.ask("EXISTS n"), ":0");
}
