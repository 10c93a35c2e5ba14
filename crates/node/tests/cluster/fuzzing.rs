//! Fuzzes a busy cluster with mutants of its own traffic. Whatever still decodes is delivered, so
//! these reach past the decoders, into the servers and the router.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_fuzz::{BATCH_INPUTS, Metered, fuzz_batches, largest_allocation, mutate};
use huddle_router::{Options, Reads, Want};
use huddle_wire::backup::{BackupId, BackupRequest};
use huddle_wire::channels::{Publication, ToHub, TopicKind};
use huddle_wire::codec::{Message, from_postcard};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::data::Condition;
use huddle_wire::keyspace::Cursor;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::ReplicaMessage::Linked;
use huddle_wire::replica::{Body, RaftMessage};
use huddle_wire::{CellId, RequestId, ServerId, Settings};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::harness::{Cluster, Packet};
use crate::shop::{ITEMS, Shop};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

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
    let mut shop = Shop::open_with(9, 6, Settings::default());
    let reads = *[Reads::Leader, Reads::AnyReplica].choose(random).unwrap();
    shop.restart_router(Options { reads, copies: 4, ..Options::default() });
    // The latest of each kind, so that rare kinds are tried as often as common ones.
    let mut latest = BTreeMap::new();
    let (mut tried, mut delivered) = (0, 0);
    while tried < BATCH_INPUTS {
        shop.step();
        keep_busy(&mut shop, random);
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

/// The names that open a message when it is printed.
fn kind(packet: &Packet) -> String {
    let text = format!("{packet:?}");
    let names = text.split(|letter: char| !letter.is_alphabetic());
    let names = names.filter(|name| name.starts_with(char::is_uppercase) && !name.ends_with("Id"));
    names.take(5).collect()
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
                ServerId(random.random_range(0..11))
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
    let mut key = || Bytes::from(vec![b'A' + random.random_range(0..24); 3]);
    let (keys, now): (Vec<_>, _) = ((0..6).map(|_| key()).collect(), shop.now);
    let set = |key: &Bytes| Change::set(key.clone(), "value");
    let _refused_or_not = match random.random_range(0..40) {
        0..8 => shop.router().read(now, keys, Want::Values),
        8 => shop.router().read(now, keys, Want::Presence),
        9 | 10 => Ok(shop.begin_write(keys.iter().map(set).collect())),
        11 => {
            let swap = Change::set_if(keys[0].clone(), "value", Condition::Equals("value".into()));
            Ok(shop.begin_write(vec![swap, Change::delete(keys[1].clone())]))
        }
        12 => return operate(shop, keys, random),
        _ => return,
    };
}

fn operate(shop: &mut Shop, keys: Vec<Bytes>, random: &mut SmallRng) {
    let (id, target) = (RequestId(random.random()), CellId(random.random_range(0..2)));
    let backup = |request| Control::Backup { id, backup: BackupId(7), request };
    let channel = (TopicKind::Channel, keys[0].clone());
    let leader = shop.coordinator_leader();
    let ticket = leader.and_then(|it| shop.node(it).issue_ticket()).unwrap_or_default();
    let order = |order| Control::Order { id, ticket, order };
    let control = match random.random_range(0..16) {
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
        9 | 10 => Control::Copy { id, holder: ServerId(random.random_range(0..6)), keys },
        _ => Control::Move { id, target, keys },
    };
    // Every server is told, since only a leader acts.
    for server in 0..9 {
        shop.network.push_back(Packet::Control(Cluster::operator(server), control.clone()));
    }
}
