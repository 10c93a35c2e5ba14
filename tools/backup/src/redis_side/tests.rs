//! Imports from a stand-in for Redis 7.4, since few systems have a real one.

use std::io::Write;
use std::net::TcpListener;

use redis::{Parser, from_redis_value};

use super::{Address, Found, Source};

/// It has three hashes of the fields `a` and `b`. In `expiring`, `b` has an expiry. In `expired` it
/// has run out just after the first reading. Its scan gives `lasting` twice, as after its table has shrunk.
/// It has 20 databases, and doesn't say what it is.
fn serve(listener: &TcpListener) {
    let (mut stream, mut parser) = (listener.accept().unwrap().0, Parser::new());
    let (mut queued, mut has_expired) = (None::<String>, false);
    while let Ok(request) = parser.parse_value(&mut stream) {
        let words: Vec<String> = from_redis_value(request).unwrap();
        let reply = match Vec::from_iter(words.iter().map(String::as_str))[..] {
            ["SCAN", "0", ..] => "*2 $1 4 *3 $7 lasting $8 expiring $7 expired",
            ["SCAN", ..] => "*2 $1 0 *1 $7 lasting",
            ["SELECT", "20"] => "-ERR",
            ["TYPE", _] => "+hash",
            ["HGETALL", "expired"] if std::mem::replace(&mut has_expired, true) => "*2 $1 a $1 1",
            ["HGETALL", _] => "*4 $1 a $1 1 $1 b $1 2",
            ["PEXPIRETIME", _] => ":-1",
            ["HPEXPIRETIME", _, "FIELDS", "1", _] => "*1 :-1",
            ["HPEXPIRETIME", "lasting", "FIELDS", "2", "a", "b"] => "*2 :-1 :-1",
            ["HPEXPIRETIME", "expiring", "FIELDS", "2", "a", "b"] => "*2 :-1 :7258118400000",
            ["HPEXPIRETIME", "expired", "FIELDS", "2", "a", "b"] => "*2 :-1 :-2",
            ["DBSIZE" | "HLEN" | "MEMORY", ..] => ":2",
            _ => "+OK",
        };
        let reply = match (words[0].as_str(), queued.take()) {
            ("EXEC", Some(replies)) => replies,
            ("MULTI", _) => {
                queued = Some("*2".into());
                reply.into()
            }
            (_, Some(replies)) => {
                queued = Some(format!("{replies} {reply}"));
                "+QUEUED".into()
            }
            (_, None) => reply.into(),
        };
        stream.write_all((reply.replace(' ', "\r\n") + "\r\n").as_bytes()).unwrap();
    }
}

fn connect() -> Source {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address::parse(&format!("redis://{}", listener.local_addr().unwrap())).unwrap();
    std::thread::spawn(move || serve(&listener));
    Source::connect(&address).unwrap()
}

#[test]
fn a_server_that_does_not_say_what_it_is_is_refused() {
    assert!(format!("{:#}", connect().establish().unwrap_err()).contains("neither HELLO nor INFO"));
}

#[test]
fn every_database_is_found_without_a_list() {
    assert_eq!(connect().databases(None).unwrap().len(), 20);
}

#[test]
fn no_field_is_copied_without_its_expiry_and_no_key_twice() {
    let mut all = Vec::new();
    let mut note = |found| {
        all.push(match found {
            Found::Entry(entry) => (entry.key, Ok(entry.item.contents)),
            Found::Skipped(key, reason) => (key, Err(reason.to_string())),
            Found::Elsewhere(_) => unreachable!("it is no cluster"),
        });
        Ok(())
    };
    let now = std::time::Instant::now();
    let clock = crate::clock::Clock { time: huddle_base::UnixMillis(0), asked: now, answered: now };
    connect().scan(0, || Ok(clock), &mut note).unwrap();
    let pairs = [("a".into(), "1".into()), ("b".into(), "2".into())];
    let hash = |count| Ok(huddle_wire::item::Contents::Hash(pairs[..count].to_vec()));
    let skipped = Err("field_expiry".to_owned());
    let expected = [("lasting", hash(2)), ("expiring", skipped), ("expired", hash(1))];
    assert_eq!(all, expected.map(|(key, found)| (key.into(), found)));
}
