//! `SLOWLOG`, as an ordinary Redis client sees it.

use redis::{Commands, Connection, cmd};

use crate::support::{TestCluster, fill, keys};
use crate::talk::Talk;

type Entry = (u64, u64, u64, Vec<String>, String, String);

fn entries(redis: &mut Connection, count: i64) -> Vec<Entry> {
    cmd("SLOWLOG").arg("GET").arg(count).query(redis).unwrap()
}

#[test]
fn a_slow_query_is_logged_with_its_fanout_and_the_server_that_it_waited_for() {
    let cluster = TestCluster::start(6);
    let (mut redis, keys) = (cluster.redis(), keys("item", 40));
    fill(&mut redis, &keys);
    cmd("CLIENT").arg(&["SETNAME", "shop"]).exec(&mut redis).unwrap();
    cmd("CONFIG").arg(&["SET", "slowlog-log-slower-than", "0"]).exec(&mut redis).unwrap();
    redis.set::<_, _, ()>("k".repeat(130), "secret").unwrap();
    redis.mget::<_, Vec<String>>(&keys).unwrap();
    let fanout: u32 = cmd("HUDDLE.LAST").query(&mut redis).unwrap();

    let [read, write] = entries(&mut redis, 2).try_into().unwrap();
    assert_eq!(read.0, write.0 + 1);
    assert_eq!(write.3, ["SET".into(), "k".repeat(128) + "... (2 more bytes)"]);
    let (_, servers) = write.5.split_once(" server=").expect("a write names its servers");
    assert!(servers.split(',').all(|it| it.parse().is_ok_and(|it: u32| it < 6)), "{servers}");
    let (_, _, micros, words, address, details) = read;
    assert_eq!((&*words[0], &words[1..31]), ("MGET", &keys[..30]));
    assert_eq!(words[31..], ["... (10 more arguments)"]);
    assert!(address.starts_with("127.0.0.1:"));
    assert!(details.starts_with(&format!("shop commands=1 fanout={fanout} rounds=")), "{details}");
    let number = |name| details.split(' ').find_map(|it| it.strip_prefix(name)?.parse().ok());
    assert!(number("requests=").is_some_and(|count| count >= fanout.into()), "{details}");
    assert!(number("servers_waited_for=").is_some_and(|count| count >= 4), "{details}");
    assert!(number("server=").is_some_and(|server| server < 6), "{details}");
    assert!(number("waited_micros=").is_some_and(|waited: u64| waited <= micros), "{details}");
}

#[test]
fn the_slow_log_keeps_to_its_settings() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(
        "
        CONFIG GET slowlog-log* -> *2 $23 slowlog-log-slower-than $5 10000
        CONFIG SET slowlog-max-len 2 slowlog-log-slower-than -2 -> -ERR CONFIG SET failed...
        CONFIG GET slowlog-max-len -> *2 $15 slowlog-max-len $3 128
        CONFIG SET slowlog-max-len 2 slowlog-log-slower-than 0 -> +OK
        SLOWLOG GET -2          -> -ERR count should be greater than or equal to -1
        DBSIZE                  -> :0
        DBSIZE                  -> :0
        DBSIZE                  -> :0
        SLOWLOG LEN             -> :2
        ",
    );
    assert_eq!(entries(&mut cluster.redis(), -1).len(), 2);
    Talk::open(cluster.address()).script(
        "
        CONFIG SET slowlog-log-slower-than -1 -> +OK
        SLOWLOG RESET           -> +OK
        DBSIZE                  -> :0
        SLOWLOG GET             -> *0
        ",
    );
}
