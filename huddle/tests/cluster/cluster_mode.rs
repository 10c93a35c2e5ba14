//! `--cluster-mode`, in raw replies. Stock cluster clients are driven in `.ci/stock`.

use crate::support::TestCluster;
use crate::talk::Talk;

fn start(arguments: &[&str]) -> TestCluster {
    TestCluster::start_with(3, |options, _| {
        options.gateway_args.extend(arguments.iter().map(ToString::to_string));
    })
}

#[test]
fn the_gateway_is_one_node_with_every_slot_at_the_address_that_was_reached() {
    let cluster = start(&["--cluster-mode"]);
    let (address, mut talk) = (cluster.address(), Talk::open(cluster.address()));
    let (port, id) = (address.rsplit(':').next().unwrap(), talk.ask("CLUSTER MYID"));
    talk.script(&format!(
        "
        CLUSTER SLOTS                 -> *1 *3 :0 :16383 *4 $9 127.0.0.1 :{port} {id} *0
        CLUSTER SHARDS                -> *1 *4 $5 slots *2 :0 :16383 $5 nodes *1 *14 $2 id {id}...
        CLUSTER KEYSLOT {{user}}:name -> :5474
        CLUSTER MEET 10.0.0.1 6379    -> -ERR unknown subcommand...
        READONLY                      -> +OK
        COMMAND GETKEYS MSET a 1 b 2  -> *2 $1 a $1 b
        COMMAND GETKEYS SET a 1 EX 5  -> *1 $1 a
        COMMAND GETKEYS PING          -> -ERR The command has no key arguments
        MGET of any slots             -> *3 $-1 $-1 $-1
        "
    ));
    let line = format!(" {address}@{port} myself,master - 0 0 1 connected 0-16383\n");
    assert!(talk.ask("CLUSTER NODES").ends_with(&line) && id.starts_with("$40 "));
    assert!(talk.ask("CLUSTER INFO").contains("cluster_state:ok"));
    assert!(talk.ask("INFO cluster").contains("cluster_enabled:1"));
    assert!(talk.ask("HELLO 3").contains("$4 mode $7 cluster"));
}

#[test]
fn keys_of_one_tag_change_together_and_another_address_can_be_advertised() {
    let cluster = start(&["--cluster-mode", "--advertise=cache.example:7000"]);
    Talk::open(cluster.address()).script(
        "
        MSET {a}x 1 {a}y 2  -> +OK
        MULTI               -> +OK
        DECR {a}x           -> +QUEUED
        INCR {a}y           -> +QUEUED
        EXEC                -> *2 :0 :3
        CLUSTER SLOTS       -> *1 *3 :0 :16383 *4 $13 cache.example :7000 $40...
        ",
    );
}

#[test]
fn a_standalone_gateway_names_the_option_and_knows_no_tags() {
    Talk::open(start(&[]).address()).script(
        "
        CLUSTER SLOTS       -> -ERR This instance has cluster support disabled; start the gateway with --cluster-mode...
        MSET {a}x 1 {a}y 2  -> +OK
        ",
    );
}
