//! Commands on an overlay, without a cluster. `.ci/stock/differential.py` compares them with Redis's.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::dump::{item_of, load_step, restore_step, stored_of};
use huddle_commands::limits::{COLLECTION_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_commands::{
    Command, HEAD_BYTES_MAX, Keys, Limit, Reply, find, is_blind, needs_value, rows,
};
use huddle_wire::dump::IfExists;
use huddle_wire::item::{Contents, Item};
use huddle_wire::step::{Action, Call, CommandNumber, Step};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const TIME: UnixMillis = UnixMillis(1_000_000);

/// Records, which are stored and parsed again between runs.
#[derive(Clone, Debug, Default, PartialEq)]
struct Store(BTreeMap<Bytes, Bytes>);

fn command(line: &str) -> Command {
    let mut words = line.split_whitespace().map(|word| Bytes::from(word.to_owned()));
    Command::new(find(&words.next().unwrap()).unwrap(), Default::default(), words.collect())
        .unwrap()
}

impl Store {
    fn overlay(&self, commands: &[Command], seed: u64) -> Keys {
        let mut keys = Keys::new(TIME, seed, usize::MAX);
        for key in commands.iter().flat_map(Command::keys) {
            keys.load(key.clone(), self.0.get(key).cloned());
        }
        keys
    }

    fn save(&mut self, keys: Keys) {
        for (key, stored) in keys.into_changes() {
            self.0.remove(&key);
            self.0.extend(stored.map(|stored| (key, stored.into())));
        }
    }

    /// Runs the commands on one overlay.
    fn run(&mut self, lines: &[impl AsRef<str>]) -> Result<Vec<Reply>, Limit> {
        let commands: Vec<_> = lines.iter().map(|line| command(line.as_ref())).collect();
        let mut keys = self.overlay(&commands, 0);
        let replies = commands.iter().map(|it| keys.execute(it)).collect::<Result<_, _>>()?;
        self.save(keys);
        Ok(replies)
    }

    /// Checks each `command -> reply` line. An error need only start as given.
    #[track_caller]
    fn check(&mut self, script: &str) {
        for (line, expected) in script.lines().filter_map(|line| line.split_once("->")) {
            let (reply, expected) = (shown(&self.run(&[line]).unwrap()[0]), expected.trim());
            assert!(
                reply == expected || expected.starts_with('!') && reply.starts_with(expected),
                "{line}: {reply}"
            );
        }
    }
}

fn shown(reply: &Reply) -> String {
    match reply {
        Reply::Null => "nil".into(),
        Reply::Status(text) | Reply::Bulk(text) => text.escape_ascii().to_string(),
        Reply::Error(error) => format!("!{error}"),
        Reply::Integer(number) => format!(":{number}"),
        Reply::Array(all) | Reply::Set(all) => {
            format!("[{}]", Vec::from_iter(all.iter().map(shown)).join(" "))
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            shown(&Reply::Array(pairs.iter().cloned().flat_map(<[_; 2]>::from).collect()))
        }
        other => format!("{other:?}"),
    }
}

/// Any command with words that often make sense.
fn draw(random: &mut SmallRng) -> Option<Command> {
    let words = "a a a b b 0 1 1 2 -3 900 1.5 x nx xx get ifeq ex px pxat keepttl persist gt match * withvalues usage \
        left right min before withscores byscore bylex rev limit count - + (1 [a inf incr or bit set u8";
    let words: Vec<_> = words.split(' ').collect();
    let row = *Vec::from_iter(rows()).choose(random).unwrap();
    let count = row.arity.unsigned_abs() as usize - 1
        + if row.arity < 0 { random.random_range(0..4) } else { 0 };
    let word = |place| {
        if place == 0 { ["a", "b", "1", "2"].choose(random) } else { words.choose(random) }
            .copied()
            .unwrap()
            .into()
    };
    Command::new(row, Default::default(), (0..count).map(word).collect()).ok()
}

/// A number that changed its meaning would make replicas differ over old entries.
#[test]
fn every_command_keeps_its_number() {
    let numbered = rows().filter_map(|row| Some(format!("{}={}", row.name, row.number()?.0)));
    let numbered: BTreeSet<_> = numbered.collect();
    let fixed = "get=1 mget=2 set=3 mset=4 setex=5 psetex=6 setnx=7 getset=8 getdel=9 getex=10 append=11 setrange=12 \
        getrange=13 substr=14 strlen=15 incr=16 decr=17 incrby=18 decrby=19 incrbyfloat=20 del=100 unlink=101 \
        exists=102 touch=103 type=104 memory=105 expire=200 pexpire=201 expireat=202 pexpireat=203 persist=204 \
        ttl=205 pttl=206 expiretime=207 pexpiretime=208 hget=300 hmget=301 hgetall=302 hkeys=303 hvals=304 \
        hlen=305 hexists=306 hstrlen=307 hscan=308 hrandfield=309 hset=310 hmset=311 hsetnx=312 hdel=313 \
        hincrby=314 hincrbyfloat=315 sadd=400 srem=401 spop=402 smembers=403 scard=404 sismember=405 \
        smismember=406 srandmember=407 sscan=408 \
        lpush=500 rpush=501 lpushx=502 rpushx=503 lpop=504 rpop=505 lrange=506 llen=507 lindex=508 lpos=509 \
        lset=510 linsert=511 lrem=512 ltrim=513 zadd=600 zincrby=601 zrem=602 zscore=603 zmscore=604 zcard=605 \
        zrank=606 zrevrank=607 zrange=608 zrevrange=609 zrangebyscore=610 zrevrangebyscore=611 zrangebylex=612 \
        zrevrangebylex=613 zcount=614 zlexcount=615 zremrangebyrank=616 zremrangebyscore=617 zremrangebylex=618 \
        zpopmin=619 zpopmax=620 zrandmember=621 zscan=622 setbit=700 getbit=701 bitcount=702 bitpos=703 \
        bitfield=704 bitfield_ro=705 pfadd=800";
    assert_eq!(numbered, fixed.split(' ').map(String::from).collect());
}

/// Cells and routers rely on what a row says, without running its function.
#[test]
fn a_commands_steps_do_what_it_does_and_what_its_row_says() {
    let (random, mut store) = (&mut SmallRng::seed_from_u64(0), Store::default());
    for command in (0..100_000).filter_map(|_| draw(random)) {
        let (before, commands) = (store.clone(), [command.clone()]);
        let mut keys = store.overlay(&commands, 7);
        let reply = keys.execute(&command).unwrap();
        store.save(keys);
        let has_failed = matches!(reply, Reply::Error(_));
        assert!(
            command.row().writes && !has_failed || store == before,
            "{command:?} changed an item"
        );
        if command.row().runs_beside() {
            continue;
        }
        let ((steps, combine), mut stepped) = (command.clone().into_steps(), before.clone());
        let mut keys = Keys::new(TIME, 7, usize::MAX);
        for step in &steps {
            let stored = before.0.get(&step.key).filter(|_| !is_blind(step));
            let length = |it: &Bytes| {
                if needs_value(step) { it.len() } else { it.len().min(HEAD_BYTES_MAX) }
            };
            keys.load(step.key.clone(), stored.map(|it| it.slice(..length(it))));
        }
        let replies = steps.iter().map(|step| Reply::decode(keys.run(step).unwrap()));
        assert_eq!(combine.apply(replies), reply, "{command:?}");
        stepped.save(keys);
        assert_eq!(stepped, store, "{command:?}");
    }
}

/// Such steps share their locks, so the key may hold anything else by the time that they take effect.
#[test]
fn a_blind_step_makes_the_same_change_or_none_whatever_its_key_holds() {
    let (random, mut store) = (&mut SmallRng::seed_from_u64(0), Store::default());
    let run = |step: &Step, stored: Option<Bytes>| {
        let mut keys = Keys::new(TIME, 7, usize::MAX);
        keys.load(step.key.clone(), stored);
        (keys.run(step), Vec::from_iter(keys.into_changes()))
    };
    for command in (0..100_000).filter_map(|_| draw(random)) {
        let mut keys = store.overlay(std::slice::from_ref(&command), 7);
        keys.execute(&command).unwrap();
        store.save(keys);
        let mut steps =
            if command.row().runs_beside() { Vec::new() } else { command.into_steps().0 };
        for (key, stored) in store.0.iter().take(1) {
            let expired = Item { expires_at: Some(UnixMillis(1)), ..item_of(stored) };
            for item in [item_of(stored), expired] {
                steps.extend(
                    [load_step, restore_step].map(|it| it(key.clone(), &item, IfExists::Replace)),
                );
            }
            let action = Action::Put { stored: stored.clone(), lifetime_millis: None };
            steps.push(Step { key: key.clone(), action });
        }
        for step in steps.iter().filter(|step| is_blind(step)) {
            for stored in store.0.get(&step.key).into_iter().chain(store.0.values().next_back()) {
                assert_eq!(run(step, Some(stored.clone())), run(step, None), "{step:?}");
            }
        }
    }
}

#[test]
fn no_step_and_no_record_from_another_process_panics() {
    let random = &mut SmallRng::seed_from_u64(0);
    for _ in 0..200_000 {
        let mut bytes = |most| {
            Bytes::from_iter((0..random.random_range(0..most)).map(|_| random.random_range(0..12)))
        };
        let (stored, words) = (bytes(24), [(); 3].map(|()| bytes(3)));
        let command = CommandNumber(random.random_range(0..9) * 100 + random.random_range(0..35));
        let call = Call { command, words: words[..random.random_range(0..4)].to_vec() };
        let (mut keys, step) =
            (Keys::new(TIME, 0, usize::MAX), Step { key: "k".into(), action: Action::Call(call) });
        keys.load("k".into(), Some(stored));
        let _ = (needs_value(&step), is_blind(&step), keys.run(&step), keys.into_changes().count());
    }
}

#[test]
fn counters_are_read_and_printed_as_in_redis() {
    Store::default().check(
        "MSET a 9223372036854775806 b 01 c +1 d -0 -> OK
        INCR a -> :9223372036854775807
        INCR a -> !ERR increment or decrement would overflow
        INCR b -> !ERR value is not an integer
        INCR c -> !ERR value is not an integer
        INCR d -> !ERR value is not an integer
        INCRBYFLOAT f 0.1 -> 0.1
        INCRBYFLOAT f 0.2 -> 0.3
        INCRBYFLOAT f 5.0e3 -> 5000.29999999999999982
        INCRBYFLOAT g 1e30 -> 1000000000000000000024696061952
        INCRBYFLOAT z -1e-30 -> 0
        INCRBYFLOAT z -.5 -> -0.5
        INCRBYFLOAT z nan -> !ERR value is not a valid float
        INCRBYFLOAT z 1e99999 -> !ERR value is not a valid float
        INCRBYFLOAT z 1e-99999 -> !ERR value is not a valid float
        INCRBYFLOAT f inf -> !ERR increment would produce NaN
        HINCRBYFLOAT h f inf -> !ERR value is NaN or Infinity
        EXISTS h -> :0",
    );
}

#[test]
fn a_hash_keeps_its_order_and_goes_with_its_last_field() {
    Store::default().check(
        "HSET h b 1 a 2 b 3 -> :2
        HDEL h b b -> :1
        HSET h b 4 -> :1
        HGETALL h -> [a 2 b 4]
        HSCAN h 0 MATCH b* -> [0 [b 4]]
        SADD h a -> !WRONGTYPE
        GET h -> !WRONGTYPE
        MGET h -> [nil]
        PEXPIRE h 70 -> :1
        HDEL h a b -> :2
        PTTL h -> :-2",
    );
}

#[test]
fn commands_on_two_keys_move_types_and_expiries() {
    Store::default().check(
        "SADD s a b -> :2
        PEXPIRE s 70 -> :1
        RENAME s t -> OK
        RENAME s t -> !ERR no such key
        PTTL t -> :70
        MSETNX s 1 t 2 -> :0
        MSETNX s 1 s 2 -> :1
        RENAMENX t s -> :0
        SMOVE t s a -> !WRONGTYPE
        COPY t s -> :0
        COPY t s REPLACE -> :1
        COPY t t DB 1 -> :1
        SMOVE t u a -> :1
        SMOVE t u b -> :1
        SMEMBERS s -> [a b]
        EXISTS t u u -> :2
        PTTL u -> :-1",
    );
}

#[test]
fn no_expiry_counts_as_later_than_any_and_one_that_has_come_deletes() {
    Store::default().check(
        "SET a 1 -> OK
        EXPIRE a 9 GT -> :0
        PEXPIRE a 1500 LT -> :1
        TTL a -> :2
        SET a 2 KEEPTTL GET -> 1
        PEXPIRETIME a -> :1001500
        EXPIRE a 9223372036854775 -> !ERR invalid expire time in 'expire'
        PEXPIREAT a 1000000 -> :1
        EXISTS a -> :0",
    );
}

#[test]
fn a_hash_with_an_index_behaves_as_one_without() {
    let random = &mut SmallRng::seed_from_u64(0);
    let line = |number| {
        let field = random.random_range(0..60);
        [
            format!("HSET h {field} {number}"),
            format!("HDEL h {field}"),
            format!("HINCRBY h {field} 1"),
            "HGETALL h".into(),
        ]
        .choose(random)
        .cloned()
        .unwrap()
    };
    let (lines, mut apart, mut together) =
        (Vec::from_iter((0..2000).map(line)), Store::default(), Store::default());
    let replies: Vec<_> = lines.iter().flat_map(|line| apart.run(&[line]).unwrap()).collect();
    assert_eq!((together.run(&lines).unwrap(), together), (replies, apart));
}

#[test]
fn no_more_than_the_longest_string_fits_in_a_collection() {
    let half = "x".repeat(VALUE_BYTES_MAX / 2 + 1);
    let stored = Store::default().run(&[format!("HSET h a {half} b {half}")]);
    assert_eq!(stored, Err(Limit::Collection));
    let pair = |more| format!("HSET h a {}", "x".repeat(VALUE_BYTES_MAX - 1 + more));
    assert!(Store::default().run(&[pair(0)]).is_ok());
    assert_eq!(Store::default().run(&[pair(1)]), Err(Limit::Collection));
}

#[test]
fn work_and_sizes_have_limits() {
    let (store, half) = (&mut Store::default(), "x".repeat(COLLECTION_BYTES_MAX / 2));
    store.run(&[format!("HSET h a {half}"), "SADD s a".into(), "SET f 1e4000".into()]).unwrap();
    assert_eq!(store.run(&[format!("HSET h b {half}")]), Err(Limit::Collection));
    store.run(&[format!("HSET h a {}", &half[..1 << 19])]).unwrap();
    assert_eq!(store.run(&[format!("SETRANGE k {VALUE_BYTES_MAX} x")]), Err(Limit::String));
    for (line, times) in
        [("HGET h a", 200), ("INCRBYFLOAT f 1", 2000), ("SRANDMEMBER s -400000", 4)]
    {
        assert_eq!(store.run(&vec![line; times]), Err(Limit::Work), "{line}");
    }
    let mut keys = Keys::new(TIME, 0, 1000);
    keys.load("h".into(), store.0.get(&b"h"[..]).cloned());
    assert!(matches!(
        keys.run(&command("HGET h a").into_steps().0[0]),
        Err(Limit::Reply { bytes: 500_000.. })
    ));
}

#[test]
fn the_seed_decides_which_members_are_chosen_and_any_may_be() {
    let (store, pops) = (&mut Store::default(), [command("SRANDMEMBER s"), command("SPOP s")]);
    store.check("SADD s a b c -> :3");
    let choose = |seed| {
        let mut keys = store.overlay(&pops, seed);
        pops.each_ref().map(|pop| shown(&keys.execute(pop).unwrap()))
    };
    assert_eq!(choose(1), choose(1));
    assert_eq!(BTreeSet::from_iter((0..200).map(choose)).len(), 9);
}

/// These bytes are a disk format.
#[test]
fn a_whole_item_is_stored_as_it_always_was() {
    let cases: [(_, _, &[u8]); 3] = [
        (Contents::String("tea".into()), None, b"\x00tea"),
        (
            Contents::Hash(vec![("a".into(), "bc".into())]),
            Some(UnixMillis(1)),
            b"\x03\x01\0\0\0\0\0\0\0\x01a\x02bc",
        ),
        (Contents::Set(vec!["b".into(), "".into()]), None, b"\x08\x01b\0\0\0"),
    ];
    for (contents, expires_at, stored) in cases {
        let item = Item { contents, expires_at };
        assert_eq!(
            (&stored_of(&item)[..], item_of(&Bytes::from_static(stored))),
            (stored, item.clone())
        );
    }
}

#[test]
#[should_panic(expected = "a damaged page")]
fn a_panic_in_reading_a_page_is_not_contained() {
    use huddle_commands::{Command, Keys, find, trees};
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::PanicInCommand));
    let step = |name: &str, words: Vec<bytes::Bytes>| {
        let command = Command::new(find(name.as_bytes()).unwrap(), Default::default(), words);
        command.unwrap().into_steps().0.remove(0)
    };
    let keys_with = |stored| {
        let mut keys = Keys::new(Default::default(), 0, usize::MAX);
        keys.load("k".into(), stored);
        keys
    };
    let mut keys = keys_with(None);
    keys.run(&step("rpush", vec!["k".into(); 20_000])).unwrap();
    let list = keys.into_changes().next().unwrap().1.unwrap();
    let mut keys = keys_with(Some(trees::split(&list).unwrap().head.into()));
    _ = keys.run_on_pages(&step("lpop", vec!["k".into()]), &|_| panic!("a damaged page"));
}
