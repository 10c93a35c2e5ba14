//! What servers do for routers of 0.3.

use std::sync::Arc;

use huddle_wire::data::{Edit, Outcome, ReplyBody, Request, RequestBody, Write};
use huddle_wire::item::Operation;
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, ConnectionId, RequestId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};

/// Whether a run that deletes a key, and then passes the limit of an item's size, fails as a whole.
fn fails_whole(mut shop: Shop, cell: CellId, is_of_0_3: bool) -> bool {
    let (key, connection) = (key(shop.native_of(cell)), ConnectionId(0));
    let too_much = Operation::SetRange { offset: 1 << 20, bytes: "x".into() };
    let edit = Edit::Run(vec![Operation::Delete, too_much]);
    let body = RequestBody::Write(vec![Write { key: key.clone(), proof: None, edit }]);
    let (now, leader) = (shop.now, shop.leader_of(cell).unwrap());
    if is_of_0_3 {
        shop.node(leader).handle_router_of_0_3(connection);
    }
    shop.node(leader).handle_request(now, connection, Request { id: RequestId(1), cell, body });
    let is_full = |packet: &Packet| match packet {
        Packet::Reply(ConnectionId(0), it) => {
            Some(it.body == ReplyBody::Write(vec![Outcome::Full]))
        }
        _ => None,
    };
    shop.wait_until("it is answered", |it| it.network.iter().find_map(is_full).is_some());
    let is_kept = shop.node(leader).cell().unwrap().inspect(&key).owned.is_some();
    assert_eq!(shop.network.iter().find_map(is_full), Some(is_kept), "the reply is untrue");
    is_kept
}

#[test]
fn a_run_that_may_be_a_transaction_is_not_applied_in_part() {
    assert!(!fails_whole(Shop::open(3, 3), CellId(0), false), "a later router's run is a pipeline");
    assert!(fails_whole(Shop::open(3, 3), CellId(0), true), "a transaction was applied in part");
}

// Expected to fail: bug 17. A replica of 0.3 could undo no entry.
#[test]
#[should_panic(expected = "a transaction was applied in part")]
fn nor_is_it_while_the_servers_keep_to_the_formats_of_0_3() {
    let (mut shop, cell) = (Shop::open(6, 6), CellId(1));
    shop.run(seconds(1));
    (0..6).for_each(|server| shop.kill(server));
    for server in &mut shop.servers[3..] {
        let mut folder = server.folder.borrow_mut();
        folder.format_version = Some(FormatVersion(5));
        Arc::make_mut(folder.map.as_mut().unwrap()).format_version = FormatVersion(5);
        // So that it serves without the other cell, whose servers would raise the version.
        server.trusts_own_disk = true;
    }
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    assert!(fails_whole(shop, cell, true), "a transaction was applied in part");
}
