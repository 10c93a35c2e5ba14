//! A leader revokes exactly the copies that it has granted, and in batches if they are many.

use std::time::Duration;

use huddle_commands::changes::Change;
use huddle_wire::ask::Ask;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Lookup, Read, ReadMode, Request, RequestBody};
use huddle_wire::{CellId, KeyHash, RequestId, RouterId};

use crate::harness::{Cluster, Packet};
use crate::shop::{ITEMS, Shop, key};

/// Long enough for a leader to make sure that it leads, which it does before it grants a lease.
const RENEWAL: Duration = Duration::from_millis(5);

#[test]
fn a_copy_that_is_granted_beside_the_snapshot_of_an_absent_key_is_revoked() {
    let mut shop = Shop::open(3, 3);
    let (cell, router, asked_at) = (CellId(0), RouterId(77), shop.now);
    let leader = shop.leader_of(cell).unwrap();
    shop.tell(leader, Control::RenewCopies { router, asked_at, history: 0 });
    shop.run(RENEWAL);

    let (absent, copied, other) = (ITEMS.end, 0, 1);
    let lookup = |item| Lookup { key: key(item), proof: None, wants_copy: item == copied };
    let read = Read {
        repeat: None,
        router,
        mode: ReadMode::Lease,
        wants_values: true,
        lookups: [absent, copied, other].map(lookup).into(),
        reply_bytes_max: u32::MAX,
        asks: vec![vec![Ask::Record], Vec::new(), Vec::new()],
        summary: None,
    };
    let request =
        Request { id: RequestId(u64::MAX), cell, history: 0, body: RequestBody::Read(read) };
    shop.deliver(Packet::Request(Cluster::operator(leader), request));

    shop.write(copied..copied + 1);
    shop.run(Duration::from_millis(10));
    let revoked = shop.notices.iter().filter_map(|notice| match notice {
        Notice::Revoke { items, .. } => Some(items.clone()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(revoked), [[KeyHash::of(&key(copied))]]);
}

/// So many that one write to an item that all hold uses up a quiet leader's burst.
const HOLDERS: u64 = 300;

/// A cell whose first three items are copied by many routers, which the test plays by hand.
fn with_many_holders() -> Shop {
    with_many_holders_of(3)
}

fn with_many_holders_of(items: u32) -> Shop {
    let mut shop = Shop::open(3, 3);
    let (cell, asked_at) = (CellId(0), shop.now);
    let leader = shop.leader_of(cell).unwrap();
    let routers = (1000..1000 + HOLDERS).map(RouterId);
    routers.clone().for_each(|router| {
        shop.tell(leader, Control::RenewCopies { router, asked_at, history: 0 })
    });
    shop.run(RENEWAL);
    for router in routers {
        let lookup = |item| Lookup { key: key(item), proof: None, wants_copy: true };
        let read = Read {
            repeat: None,
            router,
            mode: ReadMode::Lease,
            wants_values: true,
            lookups: (0..items).map(lookup).collect(),
            reply_bytes_max: u32::MAX,
            asks: Vec::new(),
            summary: None,
        };
        let request =
            Request { id: RequestId(u64::MAX), cell, history: 0, body: RequestBody::Read(read) };
        shop.deliver(Packet::Request(Cluster::operator(leader), request));
    }
    shop
}

/// Begins a write, and returns how many items each revocation of the next 10 ms names.
fn revocations_after_writing(shop: &mut Shop, item: u32) -> Vec<usize> {
    shop.begin_write(vec![Change::set(key(item), "new")]);
    revocations_within(shop, Duration::from_millis(10))
}

fn revocations_within(shop: &mut Shop, span: Duration) -> Vec<usize> {
    shop.run(span);
    let sizes = shop.notices.drain(..).filter_map(|notice| match notice {
        Notice::Revoke { items, .. } => Some(items.len()),
        _ => None,
    });
    sizes.collect()
}

#[test]
fn a_leader_that_has_sent_many_revocations_sends_the_next_together() {
    let mut shop = with_many_holders();
    assert_eq!(revocations_after_writing(&mut shop, 0), [1; HOLDERS as usize]);
    assert_eq!(revocations_after_writing(&mut shop, 1), [0; 0]);
    assert_eq!(revocations_after_writing(&mut shop, 2), [0; 0]);
    assert_eq!(revocations_within(&mut shop, Duration::from_millis(40)), [2; HOLDERS as usize]);
}

#[test]
fn a_batch_of_revocations_delays_no_write_to_an_item_without_copies() {
    let mut shop = with_many_holders();
    revocations_after_writing(&mut shop, 0);
    revocations_after_writing(&mut shop, 1);
    shop.write(3..4);
    assert_eq!(revocations_within(&mut shop, Duration::ZERO), [0; 0]);
}

#[test]
fn writes_that_arrive_just_as_a_batch_is_due_do_not_put_it_off() {
    let mut shop = with_many_holders_of(100);
    revocations_after_writing(&mut shop, 0);
    let (began, first) = (shop.now, KeyHash::of(&key(1)));
    for item in 1..100 {
        shop.begin_write(vec![Change::set(key(item), "new")]);
        shop.step();
        let names_first =
            |it: &Notice| matches!(it, Notice::Revoke { items, .. } if items.contains(&first));
        if shop.notices.iter().any(names_first) {
            break;
        }
    }
    assert!(shop.now - began < Duration::from_millis(60), "it waited {:?}", shop.now - began);
}
