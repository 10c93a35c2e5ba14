//! Handshakes and frames, over real sockets and over pipes that deliver a few bytes at a time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use huddle_net::{
    Caller, Connection, Error, HANDSHAKE_TIMEOUT, Hello, Listener, Port, Security, StrangerLimits,
    Welcome,
};
use huddle_wire::control::Control;
use huddle_wire::founding::ClusterId;
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::version::{FormatVersion, Supported, Versions, WIRE_VERSION};
use huddle_wire::{RequestId, ServerId};
use tokio::io::{AsyncWriteExt, duplex, empty, sink};

/// Calls the peer port of server 4 of the cluster "shop".
async fn call(cluster: Option<&str>, caller: Caller, port: Port, server: u32) -> Result<(), Error> {
    let (cluster, server) = (cluster.map(Into::into), Some(ServerId(server)));
    shake_hands(Hello { cluster, caller, server, ..Hello::from_router(port) }, None).await
}

/// The same, when that server has the id `cluster_id`.
async fn shake_hands(hello: Hello, cluster_id: Option<ClusterId>) -> Result<(), Error> {
    let listener = huddle_net::listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let versions = Versions { minimum: Some(WIRE_VERSION), ..Versions::of_this_build() };
    let me = Welcome {
        generation: Default::default(),
        cluster: "shop".into(),
        cluster_id,
        server: ServerId(4),
        versions,
    };
    let answer = async {
        let limits = StrangerLimits { count_max: 1, bytes_max: 0, timeout: HANDSHAKE_TIMEOUT };
        let call = Listener::new(listener, None, limits).unwrap().accept().await;
        huddle_net::accept(call, &me, Port::Peer, |_| Ok(())).await
    };
    let (called, answered) =
        tokio::join!(huddle_net::connect(&address, &Security::Plain, &hello), answer);
    assert_eq!(answered.ok().map(|(_, heard)| heard), called.is_ok().then_some(hello));
    called.map(|(_, welcome)| assert_eq!(welcome, me))
}

#[tokio::test]
async fn a_caller_that_has_the_wrong_party_is_told_why() {
    let peer = Caller::Server(ServerId(1));
    call(Some("shop"), peer, Port::Peer, 4).await.unwrap();
    call(None, Caller::Router, Port::Peer, 4).await.unwrap();
    for (result, reason) in [
        (call(Some("bank"), peer, Port::Peer, 4).await, "belongs to the cluster \"shop\""),
        (call(None, peer, Port::Peer, 4).await, "must name its cluster"),
        (call(Some("shop"), peer, Port::Peer, 5).await, "this is server 4"),
        (call(None, Caller::Router, Port::Data, 4).await, "this is a peer port"),
    ] {
        assert!(result.unwrap_err().to_string().contains(reason), "{reason}");
    }
}

#[tokio::test]
async fn clusters_of_one_name_are_told_apart_by_their_ids() {
    let (ours, theirs) = (Some(ClusterId(1)), Some(ClusterId(2)));
    let router = |cluster_id| Hello { cluster_id, ..Hello::from_router(Port::Peer) };
    let server = |cluster_id| Hello {
        cluster: Some("shop".into()),
        caller: Caller::Server(ServerId(1)),
        ..router(cluster_id)
    };
    for (hello, called) in
        [(router(ours), ours), (router(None), ours), (server(None), ours), (server(ours), None)]
    {
        shake_hands(hello, called).await.unwrap();
    }
    for (hello, called, reason) in [
        (router(theirs), ours, "has the id 0000000000000001, not 0000000000000002"),
        (server(theirs), ours, "another cluster of the same name"),
        (router(ours), None, "has joined no cluster"),
    ] {
        assert!(shake_hands(hello, called).await.unwrap_err().to_string().contains(reason));
    }
}

#[tokio::test]
async fn servers_must_support_each_others_minimum_version() {
    let (ours, next) = (WIRE_VERSION, FormatVersion(WIRE_VERSION.0 + 1));
    let server = |oldest, newest, minimum| Hello {
        cluster: Some("shop".into()),
        caller: Caller::Server(ServerId(1)),
        versions: Versions { supported: Supported { oldest, newest }, minimum },
        ..Hello::from_router(Port::Peer)
    };
    shake_hands(server(ours, next, Some(ours)), None).await.unwrap();
    for hello in [server(ours, next, Some(next)), server(next, next, None)] {
        assert!(shake_hands(hello, None).await.unwrap_err().to_string().contains("format version"));
    }
}

#[tokio::test]
async fn a_build_with_no_version_in_common_is_named_by_its_range() {
    for (numbers, expected) in
        [([9, 9], "earlier release (format version 9)"), ([900, 901], "versions 900 to 901,")]
    {
        let listener = huddle_net::listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let other_build = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            let numbers = numbers.map(u16::to_le_bytes).concat();
            socket.write_all(&[&[10, 0, 0, 0], &b"huddle"[..], &numbers].concat()).await.unwrap();
            socket
        };
        let hello = Hello::from_router(Port::Peer);
        let (called, _socket) =
            tokio::join!(huddle_net::connect(&address, &Security::Plain, &hello), other_build);
        assert!(called.err().unwrap().to_string().contains(expected));
    }
}

#[tokio::test]
async fn frames_of_every_size_survive_a_narrow_pipe() {
    let message = |length| Control::Explain { id: RequestId(1), key: vec![7; length].into() };
    let lengths = [0, 1, 4089, 4096, 5, 700_000, 3, 2_000_000, 20];
    let (near, far) = duplex(333);
    let (mut sender, mut receiver) = (Connection::new(empty(), near), Connection::new(far, sink()));
    lengths.iter().for_each(|&length| sender.writer.push(&message(length)));
    tokio::spawn(async move { sender.writer.flush().await });
    for length in lengths {
        assert!(receiver.reader.receive::<Control>().await.unwrap() == message(length));
    }
    assert!(matches!(receiver.reader.receive::<Control>().await, Err(Error::Closed)));
}

#[tokio::test]
async fn a_declared_length_costs_little_until_its_bytes_arrive() {
    for declared in [FRAME_BYTES_MAX, FRAME_BYTES_MAX + 1] {
        let (mut near, far) = duplex(64);
        let mut reader = Connection::new(far, sink()).reader;
        near.write_u32_le(declared as u32).await.unwrap();
        let received = tokio::time::timeout(Duration::from_millis(50), reader.receive::<Control>());
        let refused = matches!(received.await, Ok(Err(Error::TooLong(_))));
        assert_eq!(refused, declared > FRAME_BYTES_MAX);
        assert!(reader.held_bytes() < 1 << 20);
    }
}

#[test]
fn a_call_by_name_takes_none_of_the_threads_that_wait_for_the_disk() {
    static HAS_POOL: AtomicBool = AtomicBool::new(false);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().on_thread_start(|| HAS_POOL.store(true, Ordering::SeqCst));
    let hello = Hello::from_router(Port::Peer);
    let call = huddle_net::connect("localhost:1", &Security::Plain, &hello);
    drop(runtime.build().unwrap().block_on(call));
    assert!(!HAS_POOL.load(Ordering::SeqCst), "the name was looked up on the runtime's pool");
}
