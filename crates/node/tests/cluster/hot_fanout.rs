//! A query's fan-out has the servers that were sent a look for its hot keys.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_node::HeatConfig;
use huddle_router::Want;
use huddle_wire::data::RequestBody;
use huddle_wire::looks::{LookBody, LookMessage};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{ServerId, Settings};

use crate::bundles::{bundle, open_on};
use crate::harness::{Cluster, Packet};
use crate::shop::Shop;

const SERVERS: u32 = 24;

/// Its first item is hot.
fn hot_shop() -> Shop {
    let mut cluster = Cluster::unfounded(SERVERS, SERVERS, Settings::default());
    cluster.heat = HeatConfig { reads_min: 2.0, revocations_min: 0.5, busy_share: 0.0 };
    for server in 0..SERVERS {
        cluster.servers[server as usize].node = None;
        cluster.start(server);
    }
    cluster.found();
    let mut shop = open_on(cluster);
    for holder in [5, 11, 17] {
        bundle(&mut shop, 0..1, holder);
    }
    for _ in 0..20 {
        (0..20).for_each(|_| _ = shop.read(0..1));
        shop.write(0..1);
    }
    shop
}

/// Reads the item, one query at a time, and compares each report with the traffic. Loses the packets that `is_lost` picks.
fn assert_reports_match(shop: &mut Shop, is_lost: fn(&LookBody) -> bool) {
    let traffic = Rc::new(RefCell::new(Vec::new()));
    let tap = traffic.clone();
    shop.loses = Box::new(move |packet| {
        tap.borrow_mut().push(packet.clone());
        matches!(packet, Packet::Peer { message: PeerMessage::Look(it), .. } if is_lost(&it.body))
    });
    let mut looks = 0;
    for _ in 0..50 {
        let answered = shop.query(0..1, Want::Values);
        shop.run(Duration::from_millis(5));
        let mut counted = BTreeSet::<ServerId>::new();
        for packet in traffic.take() {
            match packet {
                Packet::Request(connection, request) if matches!(&request.body, RequestBody::Read(it) if !it.keys.is_empty()) =>
                {
                    counted.extend(shop.server_of(connection));
                }
                Packet::Peer {
                    to,
                    message:
                        PeerMessage::Look(LookMessage {
                            body: LookBody::Forward(_) | LookBody::Read(_),
                            ..
                        }),
                    ..
                } => {
                    looks += 1;
                    counted.insert(to);
                }
                _ => {}
            }
        }
        assert_eq!(answered.servers, Vec::from_iter(counted), "the report is wrong");
        assert_eq!(answered.fanout as usize, answered.servers.len());
    }
    assert!(looks >= 50, "set-up: there were {looks} looks");
}

#[test]
fn a_query_of_a_hot_key_reports_the_forwarder_and_the_owners_server() {
    assert_reports_match(&mut hot_shop(), |_| false);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "the report is wrong")]
fn a_router_that_leaves_them_out_is_caught() {
    planted::plant(Some(Bug::UncountedLook));
    assert_reports_match(&mut hot_shop(), |_| false);
}

// Expected to fail: bug 554.
#[test]
#[should_panic(expected = "the report is wrong")]
fn it_reports_them_though_no_look_is_answered() {
    assert_reports_match(&mut hot_shop(), |body| matches!(body, LookBody::Seen(..)));
}
