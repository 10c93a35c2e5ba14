//! An operator says that a router is off, though it is only cut off or paused beside a holder and that one's peers.

use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Port, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::enrolment::{FORGET_AFTER, LEASE};
use huddle_wire::{CellId, RequestId, ServerId};

use crate::bundles::{EARLIER_ROUTERS_FORGOTTEN, SET, bundle, open};
use crate::harness::{Cluster, FrozenRouter, Packet};
use crate::seconds;
use crate::shop::{Shop, hashed, key};

const OWNER: CellId = CellId(0);
const HOLDER: u32 = 4;

/// Two cells, and a bundle in the second.
fn bundled() -> Shop {
    let mut shop = open(6, hashed());
    shop.run(EARLIER_ROUTERS_FORGOTTEN);
    bundle(&mut shop, SET, HOLDER);
    assert_eq!(shop.query(SET, Want::Values).servers, [ServerId(HOLDER)], "set-up");
    shop
}

fn cut_router_from(shop: &mut Shop, servers: std::ops::Range<u32>) {
    let ports = |it| [(ServerId(it), Port::Data), (ServerId(it), Port::Peer)];
    shop.cut_from_router = servers.flat_map(ports).collect();
}

fn give_order(shop: &mut Shop) {
    let (leader, id) = (shop.leader_of(OWNER).unwrap(), RequestId(1));
    shop.tell(leader, Control::ForgetRouters { id, routers: Vec::new() });
    shop.wait_until("it is answered", |it| !it.notices.is_empty());
    let Notice::OverdueRouters { routers, .. } = shop.notices.remove(0) else { panic!() };
    shop.tell(leader, Control::ForgetRouters { id, routers: routers.into_keys().collect() });
    shop.wait_until("it is answered", |it| it.notices.pop().is_some());
}

/// The router and the second cell go silent, and another router writes an item. The first then goes on by `wake`, and reads.
fn write_behind_a_router(wake: fn(&mut Cluster, FrozenRouter)) -> Shop {
    let mut shop = bundled();
    let (item, began) = (shop.native_of(OWNER), shop.now);
    assert!(SET.contains(&item), "set-up");
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { from, to, .. } if from.0 / 3 != to.0 / 3));
    let router = shop.freeze_router();
    cut_router_from(&mut shop, 3..6);
    while !matches!(
        shop.try_change(vec![Change::set(key(item), "new")])[0],
        Written::Applied { .. }
    ) {
        assert!(shop.now - began < FORGET_AFTER + seconds(5), "the order frees no write");
        give_order(&mut shop);
    }
    assert!(shop.now - began > seconds(5), "set-up: the write waits for the order");
    shop.expect(item, Some("new".into()));
    wake(&mut shop, router);
    cut_router_from(&mut shop, 0..3);
    for _ in 0..3 {
        let found = shop.query(SET, Want::Values).found.remove(item as usize);
        assert_eq!(found, Found::Unreachable, "a copy was old");
    }
    shop
}

#[test]
fn a_router_that_was_only_paused_gives_no_old_value_and_later_reads_bundles_again() {
    let mut shop = write_behind_a_router(Cluster::resume_router);
    shop.loses = Box::new(|_| false);
    shop.cut_from_router.clear();
    shop.run(seconds(15));
    shop.read(SET);
    (0..2).for_each(|_| _ = bundle(&mut shop, SET, HOLDER));
    assert!((0..1000).any(|_| shop.read(SET) == 1), "it uses no copies");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_leader_that_does_not_outwait_the_lease_is_caught() {
    planted::plant(Some(Bug::ForgetWithinLease));
    write_behind_a_router(Cluster::resume_router);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_router_that_ignores_its_lease_is_caught() {
    planted::plant(Some(Bug::BorrowWithoutLease));
    write_behind_a_router(Cluster::resume_router);
}

// Expected to fail: bug 552.
#[test]
#[should_panic(expected = "a copy was old")]
fn a_router_that_was_frozen_with_its_clock_gives_no_old_value() {
    write_behind_a_router(Cluster::thaw_router);
}

#[test]
fn a_lease_never_lapses_in_a_sound_cluster_nor_in_an_election() {
    let mut shop = bundled();
    for span in 0..2 * LEASE.as_secs() {
        if span == 18 {
            let leader = shop.leader_of(OWNER).unwrap();
            shop.kill(leader);
        }
        shop.run(seconds(1));
        assert_eq!(shop.read(SET), 1, "after {span} s");
    }
}
