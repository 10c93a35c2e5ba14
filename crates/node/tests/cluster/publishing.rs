//! A subscriber that may have missed a message or an event is told so.

use std::time::Duration;

use huddle_wire::channels::{FromHub, Publication, ToHub, TopicKind};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::service::{Change, Events};
use huddle_wire::{CellId, ServerId};

use crate::commits::on_all;
use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::Shop;

fn subscribe(shop: &mut Shop, hub: u32) {
    let topic = (TopicKind::Pattern, "*".into());
    shop.tell(hub, Control::Channels(ToHub::Subscribe(vec![(topic, 1)])));
    shop.wait_until("it is confirmed", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices.remove(0), Notice::Channels(FromHub::Answer(_))));
}

/// A letter for each message, answer, loss and end.
fn heard(shop: &mut Shop) -> String {
    let letter = |notice| match notice {
        Notice::Channels(FromHub::Delivery(..)) => 'm',
        Notice::Channels(FromHub::Answer(_)) => 'a',
        Notice::Channels(_) => 'l',
        Notice::NotLeader { .. } => 'e',
        other => panic!("a gateway got {other:?}"),
    };
    shop.notices.drain(..).map(letter).collect()
}

fn with_events(servers: u32) -> Shop {
    let mut shop = Shop::open(servers, 6);
    let events = Events { by_kind: true, expired: true, ..Events::default() };
    shop.order(Order::Configure(vec![Change::Events(events)])).unwrap();
    let hub = shop.coordinator_leader().unwrap();
    subscribe(&mut shop, hub);
    shop
}

fn let_two_expire(shop: &mut Shop) {
    let keys = shop.keys_of(1, 2);
    shop.commit(on_all("SET", &keys, &["tea", "PX", "10"])).unwrap();
    shop.run(seconds(3));
}

fn is_events(packet: &Packet) -> bool {
    matches!(packet, Packet::Peer { message: PeerMessage::Events(_), .. })
}

#[test]
fn a_hub_that_was_deposed_unawares_neither_delivers_nor_answers() {
    let shop = &mut Shop::open(3, 3);
    let hub = shop.coordinator_leader().unwrap();
    subscribe(shop, hub);
    let (paused, paused_at) = (shop.servers[hub as usize].node.take(), shop.now);
    shop.run(seconds(3));
    assert!(shop.coordinator_leader().is_some());
    let lag = shop.now - paused_at;
    (shop.servers[hub as usize].node, shop.servers[hub as usize].clock_lag) = (paused, lag);
    let news = Publication { channel: (TopicKind::Channel, "news".into()), message: "tea".into() };
    shop.tell(hub, Control::Channels(ToHub::Publish(vec![news.clone()], None)));
    shop.run(seconds(3));
    assert_eq!(heard(shop), "e");

    shop.servers[hub as usize].clock_lag = Duration::ZERO;
    while let Some(other) = shop.coordinator_leader().filter(|&it| it != hub) {
        shop.kill(other);
        shop.run(seconds(3));
        shop.start(other);
        shop.wait_until_ready();
    }
    shop.tell(hub, Control::Channels(ToHub::Publish(vec![news.clone()], None)));
    shop.run(Duration::from_millis(20));
    assert_eq!(heard(shop), "e", "a late request counts in no later term");
    shop.node(hub).handle_closed(Cluster::operator(hub));
    shop.tell(hub, Control::Channels(ToHub::Publish(vec![news], None)));
    shop.run(Duration::from_millis(20));
    assert_eq!(heard(shop), "a", "no subscription outlasts its term");
}

#[test]
fn a_message_that_comes_late_on_a_link_that_its_gateway_has_left_is_not_delivered() {
    for (terms_ago, expected) in [(0, "ea,e"), (1, "a,ma")] {
        let shop = &mut Shop::open(3, 3);
        let hub = shop.coordinator_leader().unwrap();
        subscribe(shop, hub);
        let (now, old) = (shop.now, Cluster::operator(hub));
        let term = shop.node(hub).coordinator().unwrap().replica().term() - terms_ago;
        let (new, greeting) = (Cluster::operator(7), ToHub::EndLink { term, link: old.0 });
        shop.node(hub).handle_control(now, new, Control::Channels(greeting));
        shop.run(seconds(1));
        let before = heard(shop);
        let channel = (TopicKind::Channel, "news".into());
        let late = ToHub::Publish(vec![Publication { channel, message: "tea".into() }], None);
        shop.tell(hub, Control::Channels(late));
        shop.run(seconds(1));
        assert_eq!(format!("{before},{}", heard(shop)), expected);
    }
}

#[test]
fn events_that_are_lost_on_the_way_are_noticed() {
    let shop = &mut with_events(6);
    let_two_expire(shop);
    shop.loses = Box::new(is_events);
    let_two_expire(shop);
    assert_eq!(heard(shop), "mml");
    shop.loses = Box::new(|it| {
        is_events(it) || matches!(it, Packet::Peer { message: PeerMessage::Report(_), .. })
    });
    let_two_expire(shop);
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Report(_), .. }));
    let_two_expire(shop);
    assert_eq!(heard(shop), "lmm");
}

#[test]
fn events_that_die_with_their_leader_or_precede_a_new_hubs_first_news_are_noticed() {
    for is_hub_new in [false, true] {
        let shop = &mut with_events(6);
        shop.loses = Box::new(|it| {
            matches!(it, Packet::Peer { from: ServerId(3..), to: ServerId(..3), .. })
        });
        if is_hub_new {
            let hub = shop.coordinator_leader().unwrap();
            shop.kill(hub);
            shop.run(seconds(3));
            let hub = shop.coordinator_leader().unwrap();
            subscribe(shop, hub);
        }
        let_two_expire(shop);
        let leader = shop.leader_of(CellId(1)).unwrap();
        shop.kill(leader);
        shop.loses = Box::new(|_| false);
        shop.run(seconds(5));
        assert_eq!(heard(shop), "l");
    }
}

#[test]
fn elections_and_new_cells_that_lose_no_event_close_nobody() {
    let shop = &mut with_events(9);
    for _ in 0..4 {
        let_two_expire(shop);
        let leader = shop.leader_of(CellId(1)).unwrap();
        shop.kill(leader);
        shop.run(seconds(2));
        shop.start(leader);
        shop.wait_until_ready();
        assert_eq!(heard(shop), "mm");
    }
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(10));
    assert_eq!(heard(shop), "");
}
