//! Callers that are slow, greedy or many cost a server bounded memory, and others are still served.

use std::net::TcpStream;

use huddle_launch::{Process, ServerEntry, http_get};
use huddle_net::{Connection, Hello, Port, Security};
use huddle_wire::codec::Encoded;
use huddle_wire::data::{Read, ReadMode, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::{CellId, RequestId};
use redis::Commands;

use crate::support::*;

const LARGE_BYTES: usize = 1 << 20;

async fn call(server: &ServerEntry) -> Connection {
    let hello = Hello::from_router(Port::Data);
    huddle_net::connect(&server.address, &Security::Plain, &hello).await.unwrap().0
}

pub fn metric(server: &ServerEntry, name: &str) -> u64 {
    let (_, text) = http_get(&server.http, "/metrics", None).unwrap();
    let prefix = format!("huddle_server_{name} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_caller_that_doesnt_read_is_made_to_wait_and_loses_nothing() {
    flood_without_reading(ReadMode::Witnessed).await;
}

#[tokio::test]
async fn nor_does_one_whose_reads_are_answered_together_after_a_check() {
    flood_without_reading(ReadMode::Checked).await;
}

async fn flood_without_reading(mode: ReadMode) {
    const READS: u64 = 300;
    let cluster = TestCluster::start(3);
    cluster.redis().set::<_, _, ()>("large", vec![7; LARGE_BYTES]).unwrap();
    let Process::Server(leader) = cluster.leader(0) else { unreachable!() };
    let server = &cluster.manifest.servers[leader as usize];

    let mut caller = call(server).await;
    for id in (1..=READS).map(RequestId) {
        let read = Read {
            repeat: None,
            borrow: None,
            as_of: None,
            mode,
            wants_values: true,
            keys: ["large"].iter().collect(),
            proofs: Vec::new(),
            reply_bytes_max: u32::MAX,
            asks: Default::default(),
            summary: None,
        };
        caller.writer.push(&Request {
            id,
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body: RequestBody::Read(read),
        });
    }
    caller.writer.flush().await.unwrap();
    wait_until("replies pile up", || metric(server, "buffered_bytes") >= 2 << 20);
    cluster.redis().set::<_, _, ()>("small", "served meanwhile").unwrap();
    assert!(metric(server, "buffered_bytes") < 8 << 20);

    for _ in 0..READS {
        let reply: Reply = caller.reader.receive().await.unwrap();
        assert!(matches!(reply.body, ReplyBody::Read { .. } | ReplyBody::Refused(_)));
    }
}

#[tokio::test]
async fn callers_that_never_finish_a_frame_are_cut_off() {
    let cluster = TestCluster::start(3);
    let (server, mut callers) = (&cluster.manifest.servers[0], Vec::new());
    for _ in 0..40 {
        let mut caller = call(server).await;
        caller.writer.push(&Encoded(vec![0; FRAME_BYTES_MAX].into()));
        caller.writer.retract(1);
        // It may be cut off before it has sent everything.
        let _ = caller.writer.flush().await;
        callers.push(caller);
        assert!(metric(server, "buffered_bytes") <= 256 << 20);
    }
    wait_until("some are cut off", || metric(server, "connections_cut_off_total") >= 20);
    cluster.redis().set::<_, _, ()>("colour", "green").unwrap();
}

#[tokio::test]
async fn a_flood_of_silent_calls_doesnt_keep_a_member_out() {
    let cluster = TestCluster::start(3);
    let server = &cluster.manifest.servers[0];
    let count = (huddle_net::raise_open_file_limit() / 2).min(2_500);
    let _flood: Vec<_> = (0..count).map(|_| TcpStream::connect(&server.address).unwrap()).collect();
    call(server).await;
    cluster.redis().set::<_, _, ()>("colour", "green").unwrap();
}
