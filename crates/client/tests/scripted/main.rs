//! A client beside one cell of scripted servers, for faults that real ones can't be given at will.

use std::sync::Arc;
use std::time::Duration;

use huddle_client::{Client, ClusterId, DATABASES, KeyCount, Options, Reads};
use huddle_net::{Call, Connection, HANDSHAKE_TIMEOUT, Port, Stream, Welcome};
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Reply, ReplyBody, Request};
use huddle_wire::version::{Versions, WIRE_VERSION};
use huddle_wire::{
    CellEntry, CellStage, Homes, Map, Promised, Seats, ServerEntry, ServerId, Settings,
};
use tokio::net::TcpListener;

/// What one server believes.
#[derive(Clone, Copy)]
struct Belief {
    term: u64,
    leader: ServerId,
    keys: u64,
}

async fn connect(beliefs: [Belief; 3], reads: Reads) -> Client {
    let (ids, mut servers, mut listeners) = ([0, 1, 2].map(ServerId), Vec::new(), Vec::new());
    for id in ids {
        let [data, peer] = [(); 2].map(|()| huddle_net::listen("127.0.0.1:0").unwrap());
        let [address, peer_address] = [&data, &peer].map(|it| it.local_addr().unwrap().to_string());
        servers.push(ServerEntry { id, address, peer_address, domain: String::new() });
        listeners.extend([(id, Port::Data, data), (id, Port::Peer, peer)]);
    }
    let (seats, settings) = (Seats::new(0, ids), Settings::default());
    let map = Arc::new(Map {
        version: 1,
        format_version: WIRE_VERSION,
        servers,
        cells: vec![CellEntry { seats, stage: CellStage::Active, founding_slots: None }],
        coordinator: seats,
        homes: Homes::even(1),
        promised: Promised::at_founding(&settings, 0),
        settings,
        capacity_serial: 0,
        losses: Default::default(),
    });
    for (id, port, listener) in listeners {
        tokio::spawn(accept(listener, port, id, beliefs[id.0 as usize], map.clone()));
    }
    let mut options = Options::default();
    (options.router.reads, options.router.deadline) = (reads, Duration::from_secs(120));
    Client::connect(&[&map.servers[0].peer_address], options).await.unwrap()
}

async fn accept(listener: TcpListener, port: Port, me: ServerId, belief: Belief, map: Arc<Map>) {
    let (cluster_id, versions) = (Some(ClusterId(1)), Versions::of_this_build());
    let welcome = Welcome { cluster: "test".into(), cluster_id, server: me, versions };
    while let Ok((socket, _)) = listener.accept().await {
        let call = Call {
            stream: Stream::Plain(socket.into_std().unwrap()),
            deadline: tokio::time::Instant::now() + HANDSHAKE_TIMEOUT,
            stranger: None,
        };
        if let Ok((it, _)) = huddle_net::accept(call, &welcome, port, |_| Ok(())).await {
            tokio::spawn(serve(it, port, me, belief, map.clone()));
        }
    }
}

async fn serve(
    Connection { mut reader, mut writer }: Connection,
    port: Port,
    me: ServerId,
    Belief { term, leader, keys }: Belief,
    map: Arc<Map>,
) -> Result<(), huddle_net::Error> {
    let (quorum_stamp, leader) = (Some(term), Some(leader));
    loop {
        if port == Port::Data {
            let Request { id, .. } = reader.receive().await?;
            let body = ReplyBody::Read { answers: Vec::new(), grant: None };
            writer.send(&Reply { id, term, quorum_stamp, leader, load: 0, body }).await?;
            continue;
        }
        let notice = match reader.receive().await? {
            Control::GetMap { known_version: 0 } => Notice::Map(map.clone()),
            Control::CountKeys { id } if leader == Some(me) => {
                let counts = Box::new([KeyCount { keys, expiring: 0 }; DATABASES]);
                Notice::KeyCounts { id, counts }
            }
            Control::CountKeys { id } => Notice::NotLeader { id: Some(id), leader },
            _ => continue,
        };
        writer.send(&notice).await?;
    }
}

#[tokio::test]
async fn a_quorum_clients_count_of_keys_is_not_that_of_a_leader_whose_clock_stood_still() {
    let thawed = Belief { term: 1, leader: ServerId(0), keys: 30_000 };
    let current = Belief { term: 2, leader: ServerId(2), keys: 40_000 };
    let client = connect([thawed, current, current], Reads::Quorum).await;
    assert_eq!(client.key_count().await, Ok(40_000));
}
