//! No argument, payload of `RESTORE`, sketch or stored collection makes a command panic or take much memory.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::dump::{item_of, stored_of};
use huddle_commands::{Command, Keys, Reply, find, rdb, rows, trees};
use huddle_fuzz::{BATCH_INPUTS, Metered, fuzz, fuzz_batches, largest_allocation};
use huddle_wire::item::{Contents, Item, Score};
use huddle_wire::step::{Action, Step};
use rand::Rng;
use rand::seq::IndexedRandom;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

/// Each is a form's byte and a value in it, with the strings that it holds.
const VALUES: [(&[u8], &str); 6] = [
    (b"\x00\xc3\x09\x1e\x01aa\xe0\x11\x00\x01aa", "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"),
    (b"\x03\x02\x01a\x031.5\xc1\xd4\xfe\xff", "a 1.5 -300 -inf"),
    (b"\x0b\x0c\x02\0\0\0\x02\0\0\0\xff\xff\x07\0", "-1 7"),
    (
        b"\x0d\x18\x18\0\0\0\x12\0\0\0\x04\0\0\x01a\x03\xf3\x02\xfe\x80\x03\xf0\0\0\x01\xff",
        "a 2 -128 65536",
    ),
    (b"\x11\x0d\x0d\0\0\0\x02\0\x81a\x02\xdf\xff\x02\xff", "a -1"),
    (b"\x12\x02\x01\x02ab\x02\x0d\x0d\0\0\0\x02\0\x05\x01\xf1\x10\x27\x03\xff", "ab 5 10000"),
];

fn shown(contents: &Contents) -> Vec<u8> {
    let strings = match contents.clone() {
        Contents::String(string) => vec![string],
        Contents::List(all) | Contents::Set(all) => all,
        Contents::Hash(pairs) => pairs.into_iter().flat_map(<[_; 2]>::from).collect(),
        Contents::SortedSet(all) => {
            all.into_iter().flat_map(|it| [it.0, it.1.get().to_string().into()]).collect()
        }
    };
    strings.join(&b' ')
}

/// Says whether the last line had no error.
fn run_on(stored: Vec<u8>, lines: &str) -> bool {
    let mut keys = Keys::new(UnixMillis(0), 0, usize::MAX);
    keys.load("k".into(), None);
    let action = Action::Put { stored: stored.into(), lifetime_millis: None };
    _ = keys.run(&Step { key: "k".into(), action });
    let mut has_failed = false;
    for line in lines.split(", ") {
        let mut words = line.split(' ').map(|word| Bytes::from(word.to_owned()));
        let row = find(&words.next().unwrap()).unwrap();
        let reply = keys.execute(&Command::new(row, Default::default(), words.collect()).unwrap());
        has_failed = matches!(reply, Err(_) | Ok(Reply::Error(_)));
    }
    for stored in keys.into_changes().filter_map(|it| it.1) {
        _ = (trees::split(&stored), item_of(&stored.into()));
    }
    !has_failed
}

#[test]
fn each_packed_form_is_read() {
    for (value, strings) in VALUES {
        let contents = rdb::take_value(value[0], &mut Bytes::from_static(&value[1..])).unwrap();
        assert_eq!(String::from_utf8(shown(&contents)).unwrap(), strings);
    }
}

#[test]
fn any_value_is_refused_or_survives_a_dump() {
    fuzz("restore", &VALUES.map(|it| it.0), |input| {
        let Some((&form, value)) = input.split_first() else { return false };
        let Ok(contents) = rdb::take_value(form, &mut Bytes::copy_from_slice(value)) else {
            return false;
        };
        assert_eq!(rdb::contents_of(&rdb::payload_of(&contents).into()), Ok(contents));
        true
    });
}

#[test]
fn any_sketch_is_refused_or_counted() {
    fuzz("sketch", &[b"\x7f\xff", b"\x81\x05\xfc\x7f\xf6".as_slice()], |runs| {
        run_on([&b"\0HYLL\x01"[..], &[0; 11], runs].concat(), "PFADD k a b, PFMERGE k k, PFCOUNT k")
    });
}

#[test]
fn any_stored_collection_is_refused_or_usable() {
    let names = || (0..140).map(|number: u8| Bytes::from(vec![number]));
    let scored = names().map(|name| (name, Score::new(1.0).unwrap())).collect();
    let examples = [Contents::List(names().collect()), Contents::SortedSet(scored)];
    let examples = examples.map(|contents| stored_of(&Item { contents, expires_at: None }));
    let lines = "ZADD k 2 a, ZREM k b, ZREVRANGE k 0 9, ZSCAN k 0, ZPOPMIN k 2, ZRANDMEMBER k 2, ZLEXCOUNT k [a +, \
        LPUSH k a, RPOP k 20, LREM k -1 b, LSET k 5 a, HSET k a b, SPOP k 2, RENAME k k";
    fuzz("collection", &examples, |stored| run_on(stored.to_vec(), lines));
}

const FIRST_LINES: &str =
    "SET t 10, HSET h a 1 b x, SADD s a b 1, ZADD z 1 a 2 b inf c, RPUSH l a b a, PFADD p a";
const NUMBERS: &str = "0 1 1 2 2 -1 -2 7 64 4294967295 4294967296 134217727 9223372036854775807 \
    -9223372036854775807 -9223372036854775808 18446744073709551615 0.5 1e308 -1e308 1e-400 inf -inf nan #1";
const OPTIONS: &str = " a b (1 (a [a - + * i64 u63 i1 NX XX GT LT CH INCR EX PX EXAT PXAT KEEPTTL GET SET \
    INCRBY OVERFLOW SAT WRAP FAIL BIT BYTE AND NOT LIMIT COUNT MATCH REV BYSCORE BYLEX WITHSCORES WITHVALUES \
    WEIGHTS AGGREGATE MIN MAX LEFT RIGHT BEFORE RANK MAXLEN REPLACE ABSTTL DB USAGE ENCODING";

/// Says whether the command was carried out.
fn execute(keys: &mut Keys, line: &[&str]) -> bool {
    let words = line[1..].iter().map(|word| Bytes::from(word.to_string())).collect();
    let row = find(line[0].as_bytes()).unwrap();
    let Ok(command) = Command::new(row, Default::default(), words) else { return false };
    command.keys().iter().for_each(|key| keys.load(key.clone(), None));
    !matches!(keys.execute(&command), Err(_) | Ok(Reply::Error(_)))
}

#[test]
fn fuzz_every_commands_arguments() {
    let rows = Vec::from_iter(rows());
    let [names, numbers, options] =
        ["t h s z l p none", NUMBERS, OPTIONS].map(|words| Vec::from_iter(words.split(' ')));
    fuzz_batches("arguments", |random| {
        let accepts = |_: &u64| {
            let (mut keys, row) =
                (Keys::new(UnixMillis(9), 0, 1 << 16), rows.choose(random).unwrap());
            for line in FIRST_LINES.split(", ") {
                assert!(execute(&mut keys, &Vec::from_iter(line.split(' '))));
            }
            let further = if row.arity < 0 { random.random_range(0..6) } else { 0 };
            let mut line = vec![row.name];
            for place in 1..row.arity.abs() + further {
                let usual = if place == 1 { &names } else { &numbers };
                let kinds = [usual, usual, &names, &numbers, &options, &options];
                line.push(kinds.choose(random).unwrap().choose(random).unwrap());
            }
            let (is_done, bytes) = largest_allocation(|| execute(&mut keys, &line));
            assert!(bytes <= 64 << 20, "{line:?} reserved {bytes} bytes");
            // The second time, it meets its own result.
            is_done && execute(&mut keys, &line)
        };
        (0..BATCH_INPUTS).filter(accepts).count() as u64
    });
}

#[test]
fn a_payload_that_repeats_a_member_is_not_restored() {
    let twice = vec![Bytes::from("a"); 2];
    for (contents, is_restored) in
        [(Contents::List(twice.clone()), true), (Contents::Set(twice), false)]
    {
        let mut keys = Keys::new(UnixMillis(0), 0, usize::MAX);
        keys.load("k".into(), None);
        let words = vec!["k".into(), "0".into(), rdb::payload_of(&contents).into()];
        let command = Command::new(find(b"restore").unwrap(), Default::default(), words).unwrap();
        assert_eq!(keys.execute(&command) == Ok(Reply::OK), is_restored);
    }
}
