//! A leader revokes exactly the copies that it has granted.

use std::time::Duration;

use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Lookup, Read, ReadMode, Request, RequestBody};
use huddle_wire::item::Projection;
use huddle_wire::{CellId, KeyHash, RequestId, RouterId};

use crate::harness::{Cluster, Packet};
use crate::shop::{ITEMS, Shop, key};

#[test]
fn a_copy_that_is_granted_beside_the_snapshot_of_an_absent_key_is_revoked() {
    let mut shop = Shop::open(3, 3);
    let (cell, router, asked_at) = (CellId(0), RouterId(77), shop.now);
    let leader = shop.leader_of(cell).unwrap();
    shop.tell(leader, Control::RenewCopies { router, asked_at });

    let (absent, copied, other) = (ITEMS.end, 0, 1);
    let lookup = |item| Lookup { key: key(item), proof: None, wants_copy: item == copied };
    let read = Read {
        router,
        mode: ReadMode::Lease,
        wants_values: true,
        lookups: [absent, copied, other].map(lookup).into(),
        projections: vec![vec![Projection::Snapshot], Vec::new(), Vec::new()],
        summary: None,
    };
    let request = Request { id: RequestId(u64::MAX), cell, body: RequestBody::Read(read) };
    shop.deliver(Packet::Request(Cluster::operator(leader), request));

    shop.write(copied..copied + 1);
    shop.run(Duration::from_millis(10));
    let revoked = shop.notices.iter().filter_map(|notice| match notice {
        Notice::Revoke { items, .. } => Some(items.clone()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(revoked), [[KeyHash::of(&key(copied))]]);
}
