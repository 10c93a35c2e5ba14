//! Transactions that are within the manual's limits, but too much for their cells or for the gateway alone.

use crate::support::{PATIENCE, TestCluster};
use crate::talk::Talk;

fn start() -> (TestCluster, Talk) {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args.push(format!("--deadline-ms={}", PATIENCE.as_millis()));
    });
    let talk = Talk::open(cluster.address());
    (cluster, talk)
}

fn execute(talk: &mut Talk, commands: &[String]) -> String {
    talk.send(format!("MULTI\r\n{}\r\nEXEC\r\n", commands.join("\r\n")));
    (0..=commands.len()).for_each(|_| assert!(talk.reply().starts_with('+')));
    talk.reply()
}

#[test]
fn a_rename_leaves_the_other_keys_of_its_transaction_in_their_cells() {
    let (_cluster, mut talk) = start();
    (0..5)
        .for_each(|it| assert_eq!(talk.ask(&format!("SETRANGE page{it} 15000000 x")), ":15000001"));
    let with_pages = |rest: &str| {
        let expiries = (0..5).map(|it| format!("EXPIRE page{it} 600"));
        Vec::from_iter(expiries.chain(rest.split(", ").map(String::from)))
    };
    let commands = with_pages("MSET a 1 next 2 b 3, RENAME next version, MGET b version next a");
    let replies = execute(&mut talk, &commands);
    assert_eq!(replies, "*8 :1 :1 :1 :1 :1 +OK +OK *4 $1 3 $1 2 $-1 $1 1");
    talk.script("GET version -> $1 2 \n PERSIST page4 -> :1");

    let too_long = with_pages("RENAME version next, SETRANGE a 20000000 x");
    let error = execute(&mut talk, &too_long);
    assert!(error.starts_with("-EXECABORT") && error.contains("command 7"), "{error}");
    talk.script("GET version -> $1 2 \n TTL page4 -> :-1 \n WATCH a -> +OK");
    talk.script("SET a 2 -> +OK");
    assert_eq!(execute(&mut talk, &with_pages("RENAME version next")), "*-1");
}

/// Bug 633. The places of its commit's keys were taken for those of its commands.
#[test]
fn so_does_a_lone_one_beside_as_many_commands_as_keys() {
    let (_cluster, mut talk) = start();
    (0..5)
        .for_each(|it| assert_eq!(talk.ask(&format!("SETRANGE page{it} 15000000 x")), ":15000001"));
    assert_eq!(talk.ask("SET next 2"), "+OK");
    let mut commands = Vec::from_iter((0..5).map(|it| format!("STRLEN page{it}")));
    commands.push("RENAME next version".into());
    assert_eq!(execute(&mut talk, &commands), format!("*6 {}+OK", ":15000001 ".repeat(5)));
}

// Expected to fail: bug 423.
#[test]
#[should_panic(expected = "the renames were refused")]
fn a_transaction_may_rename_over_64_mebibytes() {
    let (_cluster, mut talk) = start();
    (0..5)
        .for_each(|it| assert_eq!(talk.ask(&format!("SETRANGE page{it} 15000000 x")), ":15000001"));
    let renames = Vec::from_iter((0..5).map(|it| format!("RENAME page{it} old{it}")));
    let replies = execute(&mut talk, &renames);
    assert!(!replies.starts_with("-EXECABORT"), "the renames were refused: {replies}");
}

#[test]
fn many_small_additions_to_a_sketch_count_only_for_what_they_add() {
    let (_cluster, mut talk) = start();
    let command = |it| if it % 11 == 10 { "PFCOUNT s".into() } else { format!("PFADD s {it}") };
    let replies = execute(&mut talk, &Vec::from_iter((0..22_000).map(command)));
    assert!(replies.starts_with("*22000 :1 :1"), "{:.200}", replies);
    assert_eq!(replies.rsplit(' ').next(), Some(&*talk.ask("PFCOUNT s")));
}
