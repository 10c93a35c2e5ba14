//! `SUNION` and its like on large sets, which a gateway works out as tasks.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::support::*;
use crate::talk::Talk;

/// One reply may take 8 MiB. The set `large` takes 1 MB, and `one` has one of its members.
fn start() -> (TestCluster, Talk) {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args =
            ["--deadline-ms=60000", "--threads=4", "--buffer-bytes=32MiB"].map(Into::into).into();
    });
    let members = Vec::from_iter((0..10_000).map(|it| format!("{it:0100}")));
    for (key, members) in [("large", &members[..]), ("one", &members[..1])] {
        redis::cmd("SADD").arg(key).arg(members).exec(&mut cluster.redis()).unwrap();
    }
    let talk = Talk::open(cluster.address());
    (cluster, talk)
}

#[test]
fn they_keep_their_place_among_other_commands() {
    let (_cluster, mut talk) = start();
    talk.script(
        "
        SET a 1                   -> +OK
        SINTERCARD 2 large large  -> :10000
        SADD large new            -> :1
        GET a                     -> $1 1
        SINTERCARD 2 large large  -> :10001
        PING                      -> +PONG
        MGET a large none         -> *3 $1 1 $-1 $-1
        SINTER large a            -> -WRONGTYPE...
        GET large                 -> -WRONGTYPE...
        SDIFF one large           -> *0
        GET a                     -> $1 1
        HUDDLE.FETCH a            -> *2 :...
        MULTI                     -> +OK
        ZINTERCARD 2 large large  -> +QUEUED
        SREM large new            -> +QUEUED
        SINTERCARD 2 large large  -> +QUEUED
        EXEC                      -> *3 :10001 :1 :10000
        SUNION large large large large large large large large large -> -ERR the command's items would take more...
        MULTI                     -> +OK
        GET a                     -> +QUEUED
        SUNION large large large large large large large large large -> +QUEUED
        EXEC                      -> -EXECABORT...
        ",
    );
}

#[test]
fn a_pipeline_is_one_snapshot_however_much_their_items_take() {
    let (cluster, mut talk) = start();
    let copies = keys("copy", 12);
    copies.iter().for_each(|key| assert_eq!(talk.ask(&format!("COPY large {key}")), ":1"));
    let (mut writer, has_ended) = (Talk::open(cluster.address()), AtomicBool::new(false));
    let mut read = |sets: &[String]| {
        let joins = String::from_iter(sets.iter().map(|key| format!("SINTERCARD 2 one {key}\r\n")));
        talk.send(format!("GET a\r\n{joins}GET b\r\n"));
        let replies = Vec::from_iter((0..sets.len() + 2).map(|_| talk.reply()));
        talk.send(format!("MULTI\r\n{joins}EXEC\r\n"));
        (replies, Vec::from_iter((0..sets.len() + 2).map(|_| talk.reply())).pop().unwrap())
    };
    let all = std::thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..100_000).take_while(|_| !has_ended.load(Relaxed)) {
                writer.ask(&format!("MSET a {number} b {number}"));
                writer.ask(if number % 2 == 0 { "SADD large new" } else { "SREM large new" });
            }
        });
        let all = [copies, vec!["large".into(); 12]].map(|sets| [(); 5].map(|()| read(&sets)));
        has_ended.store(true, Relaxed);
        all
    });
    for (replies, exec) in all.concat() {
        assert_eq!(replies[0], replies[13]);
        assert_eq!(replies[1..13], [":1"; 12]);
        assert_eq!(exec, format!("*12{}", " :1".repeat(12)));
    }
}

#[test]
fn a_reply_that_would_pass_the_limit_is_refused() {
    let (cluster, mut talk) = start();
    for first in (0..500_000).step_by(100_000) {
        let members = Vec::from_iter(first..first + 100_000);
        redis::cmd("SADD").arg("ids").arg(members).exec(&mut cluster.redis()).unwrap();
    }
    assert!(talk.ask("ZUNION 1 ids WITHSCORES").starts_with("-ERR the replies exceed"));
}
