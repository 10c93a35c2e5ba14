//! Fuzzes a busy cluster with mutants of its own traffic. Whatever still decodes is delivered, so
//! these reach past the decoders, into the servers and the router.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_fuzz::{BATCH_INPUTS, Metered, fuzz_batches, largest_allocation, mutate};
use huddle_node::{Crowding, HeatConfig};
use huddle_router::{Options, Reads, Want};
use huddle_wire::backup::{BackupId, BackupRequest};
use huddle_wire::channels::{Publication, ToHub, TopicKind};
use huddle_wire::codec::{Message, from_postcard};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::data::Condition;
use huddle_wire::flush::{FlushId, FlushRequest};
use huddle_wire::keyspace::{Cursor, Database};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::ReplicaMessage::Linked;
use huddle_wire::replica::{Body, RaftMessage};
use huddle_wire::rolling::{Run, Wave};
use huddle_wire::{CellId, RequestId, RouterId, ServerId, Settings};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::harness::{Cluster, Packet};
use crate::shop::{ITEMS, Shop};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const SERVERS: u32 = 12;
const FOUNDERS: u32 = 9;
const MUTANTS_PER_STEP: u64 = 4;
const ALLOCATION_BYTES_MAX: usize = 16 << 20;

/// Whatever a router says, no server stops, and keys that it didn't write keep their values.
#[test]
fn fuzz_what_routers_send() {
    fuzz_batches("requests and controls, into servers", |random| {
        let is_target =
            |packet: &Packet| matches!(packet, Packet::Request(..) | Packet::Control(..));
        let (mut shop, delivered) = run_with_mutants(random, is_target);
        shop.restart_router(Options::default());
        shop.run(Duration::from_secs(1));
        shop.read(ITEMS);
        delivered
    });
}

/// A server that lies can give wrong answers, but can't stop a router.
#[test]
fn fuzz_what_servers_answer() {
    fuzz_batches("replies and notices, into a router", |random| {
        run_with_mutants(random, |packet| matches!(packet, Packet::Reply(..) | Packet::Notice(..)))
            .1
    });
}

/// Without TLS a stranger can pose as a server. That can do harm, but mustn't stop a real one.
#[test]
fn fuzz_what_servers_send_each_other() {
    fuzz_batches("peer messages, into servers", |random| {
        run_with_mutants(random, |packet| matches!(packet, Packet::Peer { .. })).1
    });
}

/// Returns the cluster, and the number of mutants that decoded.
fn run_with_mutants(random: &mut SmallRng, is_target: fn(&Packet) -> bool) -> (Shop, u64) {
    let mut shop = open(random);
    let reads = *[Reads::Leader, Reads::AnyReplica].choose(random).unwrap();
    shop.restart_router(Options { reads, ..Options::default() });
    // The latest of each kind, so that rare kinds are tried as often as common ones.
    let mut latest = BTreeMap::new();
    let (mut tried, mut delivered, mut stopping) = (0, 0, None);
    while tried < BATCH_INPUTS {
        shop.step();
        keep_busy(&mut shop, random);
        restart_in_turn(&mut shop, &mut stopping, random);
        let sent: Vec<_> = shop.network.iter().filter(|it| is_target(it)).cloned().collect();
        latest.extend(sent.iter().map(|packet| (kind(packet), packet.clone())));
        for _ in 0..MUTANTS_PER_STEP {
            let fresh = sent.choose(random).filter(|_| random.random());
            let Some(packet) = fresh.or_else(|| latest.values().choose(random)) else { break };
            tried += 1;
            if let Some(mutant) = mutant(packet, random) {
                delivered += 1;
                let (_, allocated) = largest_allocation(|| shop.deliver(mutant));
                assert!(allocated <= ALLOCATION_BYTES_MAX, "{allocated} bytes were reserved");
            }
        }
    }
    shop.run(Duration::from_secs(1));
    (shop, delivered)
}

/// In half of the clusters, a revocation makes a key hot, and every request for stamps goes by a collector.
fn open(random: &mut SmallRng) -> Shop {
    // A page of a ledger may have its taker use all of this at once.
    let settings = Settings { evidence_bytes: ALLOCATION_BYTES_MAX as u64, ..Settings::default() };
    let mut cluster = Cluster::unfounded(SERVERS, FOUNDERS, settings);
    if random.random() {
        cluster.heat = HeatConfig { reads_min: 2.0, revocations_min: 0.5, busy_share: 0.0 };
        cluster.crowding = Crowding { requests_per_second: 1, cells_min: 1 };
        for server in 0..SERVERS {
            cluster.servers[server as usize].node = None;
            cluster.start(server);
        }
    }
    cluster.found();
    let mut shop = Shop::stock(cluster);
    shop.change(('A'..='X').chain('a'..='x').map(|it| Change::set(key(it), "value")).collect());
    shop.run(Duration::from_secs(3));
    shop
}

fn key(letter: char) -> Bytes {
    String::from_iter([letter; 3]).into()
}

/// A server that stops cleanly hands over its bundles, and a leader its ledger too.
fn restart_in_turn(shop: &mut Shop, stopping: &mut Option<u32>, random: &mut SmallRng) {
    let now = shop.now;
    if let Some(server) = stopping.take_if(|it| shop.node(*it).may_exit(now)) {
        shop.kill(server);
        shop.start(server);
    } else if stopping.is_none()
        && random.random_ratio(1, 100)
        && shop.nodes().all(|(_, node)| node.is_ready(now))
    {
        shop.node(*stopping.insert(random.random_range(0..FOUNDERS))).resign(now);
    }
}

/// The names that open a message when it is printed.
fn kind(packet: &Packet) -> String {
    let text = format!("{packet:?}");
    // Keys and values are quoted.
    let text = String::from_iter(text.replace("\\\"", "").split('"').step_by(2));
    let names = text.split(|letter: char| !letter.is_alphabetic());
    let names = names.filter(|name| name.starts_with(char::is_uppercase) && !name.ends_with("Id"));
    names.take(7).collect()
}

fn mutant(packet: &Packet, random: &mut SmallRng) -> Option<Packet> {
    fn of<M: Message>(message: &M, random: &mut SmallRng) -> Option<M> {
        let frame = message.to_bytes();
        let frame = Bytes::from(mutate(random, &frame, &frame));
        let (decoded, allocated) = largest_allocation(|| M::decode(frame));
        assert!(allocated <= ALLOCATION_BYTES_MAX, "{allocated} bytes were reserved");
        decoded.ok()
    }
    Some(match packet {
        Packet::Peer { from, to, message } => {
            let from = if random.random_ratio(1, 10) {
                ServerId(random.random_range(0..SERVERS + 2))
            } else {
                *from
            };
            Packet::Peer { from, to: *to, message: forged(message, random)? }
        }
        Packet::Request(connection, request) => Packet::Request(*connection, of(request, random)?),
        Packet::Control(connection, control) => Packet::Control(*connection, of(control, random)?),
        Packet::Reply(connection, reply) => Packet::Reply(*connection, of(reply, random)?),
        Packet::Notice(connection, notice) => Packet::Notice(*connection, of(notice, random)?),
    })
}

/// Damage is always refused. A forger, though, can mend the checksum.
fn forged(message: &PeerMessage, random: &mut SmallRng) -> Option<PeerMessage> {
    let frame = message.to_bytes();
    let damaged = Bytes::from(mutate(random, &frame, &frame));
    assert!(damaged == frame || PeerMessage::decode(damaged).is_err());
    let body = &frame[..frame.len() - size_of::<u64>()];
    from_postcard(&mutate(random, body, body)).ok().filter(|forged| !carries_a_log(forged))
}

/// A replica takes entries and snapshots only with a token that its two peers alone know, and then
/// it trusts them: on finding nonsense in its log it stops, rather than differ from the others.
fn carries_a_log(message: &PeerMessage) -> bool {
    let body = match message {
        PeerMessage::CoordinatorReplica(Linked { body, .. })
        | PeerMessage::Cell { message: CellMessage::Replica(Linked { body, .. }), .. } => body,
        _ => return false,
    };
    matches!(body, Body::Pulled(_) | Body::Raft(RaftMessage::Append { .. }))
}

/// Reads, writes, moves and orders, on keys that are nothing like the shop's.
fn keep_busy(shop: &mut Shop, random: &mut SmallRng) {
    // The small letters are seldom written, so their copies last.
    let (action, now) = (random.random_range(0..40), shop.now);
    let is_calm = random.random_ratio(1, if (9..12).contains(&action) { 20 } else { 2 });
    let letters = if is_calm { 'a'..='x' } else { 'A'..='X' };
    let keys = Vec::from_iter((0..6).map(|_| key(random.random_range(letters.clone()))));
    let set = |key: &Bytes| Change::set(key.clone(), "value");
    let _refused_or_not = match action {
        0..8 => shop.router().read(now, keys, Want::Values),
        8 => shop.router().read(now, keys, Want::Presence),
        9 | 10 => Ok(shop.begin_write(keys.iter().map(set).collect())),
        11 => {
            let swap = Change::set_if(keys[0].clone(), "value", Condition::Equals("value".into()));
            Ok(shop.begin_write(vec![swap, Change::delete(keys[1].clone())]))
        }
        12..15 => return operate(shop, keys, random),
        _ => return,
    };
}

fn operate(shop: &mut Shop, keys: Vec<Bytes>, random: &mut SmallRng) {
    let (id, target) = (RequestId(random.random()), CellId(random.random_range(0..3)));
    let backup = |request| Control::Backup { id, backup: BackupId(7), request };
    let (channel, now) = ((TopicKind::Channel, keys[0].clone()), shop.now);
    let leader = shop.coordinator_leader();
    let ticket = leader.and_then(|it| shop.node(it).issue_ticket()).unwrap_or_default();
    let order = |order| Control::Order { id, ticket, order };
    let flush = |request| Control::Flush { id, flush: FlushId(7), request };
    let server = random.random_range(0..SERVERS);
    let incarnation = shop.node(server).founding_status(now).incarnation;
    let runs = vec![Run { server: ServerId(server), incarnation }];
    let control = match random.random_range(0..24) {
        0 => Control::Explain { id, key: keys[0].clone() },
        1 => Control::GetStatus { id },
        2 => Control::GetOverview { id },
        3 => order(Order::SetMoveBudget(5000)),
        4 => order(Order::AddCell),
        5 => backup(BackupRequest::Still),
        6 => backup(BackupRequest::Page { from: Cursor(0), to: Cursor::END, after: None }),
        7 => Control::Channels(ToHub::Subscribe(vec![((TopicKind::Pattern, "[A-M]*".into()), 1)])),
        8 => Control::Channels(ToHub::Publish(
            vec![Publication { channel, message: "news".into() }],
            None,
        )),
        9 => order(Order::Restart(Wave { runs, stops_them: random.random(), roll: 7 })),
        10 => order(Order::Finalize),
        11 => Control::ForgetRouters { id, routers: vec![RouterId(1)] },
        // No mark follows, since its mutants could rightly delete the shop's keys.
        12 => flush(FlushRequest::Hold { database: Database::new(5), decider: target }),
        13 => flush([FlushRequest::Begin, FlushRequest::Release].choose(random).unwrap().clone()),
        14..19 => Control::Copy { id, holder: ServerId(random.random_range(0..FOUNDERS)), keys },
        _ => Control::Move { id, target, keys },
    };
    // Every server is told, since only a leader acts.
    for server in 0..SERVERS {
        shop.network.push_back(Packet::Control(Cluster::operator(server), control.clone()));
    }
}
