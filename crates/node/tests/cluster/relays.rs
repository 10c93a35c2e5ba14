//! How news of moves reaches a router that is one of many.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use huddle_router::Options;
use huddle_wire::control::{Control, Notice};
use huddle_wire::feed::FeedMessage;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ConnectionId, Port, ServerId, Settings};

use crate::harness::{Cluster, Packet};
use crate::shop::{ITEMS, Shop};

/// The sender and the receiver of each message of news for a relay.
type Told = Rc<RefCell<BTreeSet<(ServerId, ServerId)>>>;

/// Each server counts `others` more routers. The router hears of no arrival from a leader.
fn among(others: u64) -> (Shop, Told) {
    shop_among(Shop::open(9, 9), others)
}

fn shop_among(mut shop: Shop, others: u64) -> (Shop, Told) {
    let (servers, told) = (shop.map().servers.len() as u32, Told::default());
    for (server, number) in (0..servers).flat_map(|server| (0..others).map(move |it| (server, it)))
    {
        let (now, connection) = (shop.now, Cluster::operator(server).0 + 1000 + number);
        shop.node(server).handle_control(now, ConnectionId(connection), Control::UsesRelay);
    }
    let log = Rc::clone(&told);
    shop.loses = Box::new(move |packet| {
        if let Packet::Peer { from, to, message: PeerMessage::Feed(message) } = packet
            && matches!(message, FeedMessage::Tell { news, .. } if !news.arrived.is_empty())
        {
            log.borrow_mut().insert((*from, *to));
        }
        matches!(packet, Packet::Notice(_, Notice::Feed { arrived, .. }) if !arrived.is_empty())
    });
    shop.run(Duration::from_secs(10));
    (shop, told)
}

/// Moves every item to `target`, and says whether the router then hears of them all.
fn hears_of_a_move(shop: &mut Shop, target: CellId) -> bool {
    let before = shop.router().counters().feed_items;
    let moved = shop.gather(ITEMS, target);
    shop.settle();
    shop.run(Duration::from_millis(100));
    moved > 0 && shop.router().counters().feed_items - before >= u64::from(moved)
}

#[test]
fn one_of_a_few_routers_uses_no_relay() {
    let (mut shop, told) = among(5);
    assert!(!hears_of_a_move(&mut shop, CellId(0)));
    assert!(told.borrow().is_empty());
}

#[test]
fn one_of_many_routers_hears_of_every_cell_through_one_relay_and_no_leader() {
    let (mut shop, told) = among(40);
    assert!((0..3).all(|target| hears_of_a_move(&mut shop, CellId(target))));
    let leaders: Vec<_> = (0..3).map(|it| ServerId(shop.leader_of(CellId(it)).unwrap())).collect();
    let told = told.borrow();
    assert!(told.iter().all(|(from, to)| !leaders.contains(from) && !leaders.contains(to)));
    assert_eq!(told.iter().map(|&(_, relay)| relay).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn leaders_send_no_feed_to_a_router_with_a_relay_but_tell_it_what_it_missed_when_that_fails() {
    let (mut shop, told) = among(40);
    assert!((0..3).all(|target| hears_of_a_move(&mut shop, CellId(target))));
    let (_, relay) = *told.borrow().first().unwrap();
    let notices = Rc::new(RefCell::new(0));
    let count = Rc::clone(&notices);
    shop.loses = Box::new(move |packet| {
        let is_feed =
            matches!(packet, Packet::Notice(to, Notice::Feed { .. }) if *to < Cluster::operator(0));
        *count.borrow_mut() += u32::from(is_feed);
        false
    });
    assert!(hears_of_a_move(&mut shop, CellId(0)));
    assert_eq!(*notices.borrow(), 0);

    shop.cut_from_router.push((relay, Port::Peer));
    assert!(hears_of_a_move(&mut shop, CellId(1)));
}

#[test]
fn news_flows_again_after_the_death_of_a_relay_or_a_supplier_or_their_leaders() {
    for victim in 0..4 {
        let (mut shop, told) = among(40);
        assert!((0..3).all(|target| hears_of_a_move(&mut shop, CellId(target))));
        let (supplier, relay) = *told.borrow().first().unwrap();
        let leader_beside = |server| shop.leader_of(shop.map().cell_of(server).unwrap()).unwrap();
        let victim = [relay.0, supplier.0, leader_beside(relay), leader_beside(supplier)][victim];
        shop.kill(victim);
        shop.run(Duration::from_secs(10));
        assert!((0..3).all(|target| hears_of_a_move(&mut shop, CellId(target))), "{victim}");
    }
}

#[test]
fn a_router_without_room_for_hints_gets_only_signs_from_its_relay() {
    let (mut shop, _) = shop_among(Shop::open_with(15, 15, Settings::default()), 40);
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.run(Duration::from_secs(10));
    shop.loses = Box::new(|packet| matches!(packet, Packet::Notice(_, Notice::Feed { .. })));
    hears_of_a_move(&mut shop, CellId(0));
    let before = shop.router().counters().feed_items;
    hears_of_a_move(&mut shop, CellId(1));
    shop.read(0..40);
    shop.run(Duration::from_millis(100));
    assert_eq!((shop.read(0..40), shop.router().counters().feed_items), (1, before));
}

#[test]
fn a_full_relay_passes_all_news_on() {
    let (mut shop, _) = among(40);
    let (before, mut moved) = (shop.router().counters().feed_items, 0);
    for step in 0..20 {
        let now = shop.now;
        (0..9).for_each(|server| shop.node(server).note_full(now));
        moved += shop.gather(10 * step..10 * step + 10, CellId(step as u16 % 3));
    }
    shop.run(Duration::from_secs(1));
    assert!(moved > 0 && shop.router().counters().feed_items - before >= u64::from(moved));
}
