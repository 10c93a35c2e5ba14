//! What servers do for routers before 0.5.

use std::sync::Arc;

use bytes::Bytes;
use huddle_wire::data::{Edit, Outcome, ReplyBody, Request, RequestBody, Write};
use huddle_wire::item::{Expiry, Operation, Value};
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
        shop.node(leader).handle_old_router(connection);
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

/// Its cell 1 serves, and keeps to the formats of 0.3.
fn in_an_upgrade() -> (Shop, CellId) {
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
    (shop, cell)
}

/// Hands the leader these requests of an old router at one instant, and returns their outcomes.
fn ask(
    shop: &mut Shop,
    cell: CellId,
    requests: Vec<Vec<(&Bytes, Vec<Operation>)>>,
) -> Vec<Vec<Outcome>> {
    let (now, leader, connection) = (shop.now, shop.leader_of(cell).unwrap(), ConnectionId(0));
    shop.node(leader).handle_closed(connection);
    shop.node(leader).handle_old_router(connection);
    let count = requests.len();
    for (runs, id) in requests.into_iter().zip((1..).map(RequestId)) {
        let write =
            |(key, run): (&Bytes, _)| Write { key: key.clone(), proof: None, edit: Edit::Run(run) };
        let body = RequestBody::Write(runs.into_iter().map(write).collect());
        shop.node(leader).handle_request(now, connection, Request { id, cell, body });
    }
    let mut outcomes = Vec::new();
    while outcomes.len() < count {
        assert!(shop.now - now < seconds(2), "only {outcomes:?} came");
        shop.step();
        for packet in &shop.network {
            if let Packet::Reply(ConnectionId(0), reply) = packet
                && let ReplyBody::Write(answered) = &reply.body
            {
                outcomes.push(answered.clone());
            }
        }
    }
    outcomes
}

fn append(bytes: usize) -> Operation {
    Operation::Append(vec![b'x'; bytes].into())
}

fn lengths(lengths: &[i64]) -> Outcome {
    Outcome::Ran(lengths.iter().map(|&it| Value::Integer(it)).collect())
}

#[test]
fn nor_is_it_while_the_servers_keep_to_the_formats_of_0_3() {
    let (shop, cell) = in_an_upgrade();
    assert!(fails_whole(shop, cell, true), "a transaction was applied in part");
}

#[test]
fn then_a_run_fails_only_if_it_passes_a_limit_and_waits_only_if_unapplied_writes_may_make_it() {
    let (mut shop, cell) = in_an_upgrade();
    let key = key(shop.native_of(cell));
    let mut ask = |runs: Vec<Vec<Operation>>| {
        ask(&mut shop, cell, runs.into_iter().map(|run| vec![(&key, run)]).collect()).concat()
    };
    let small = ask(vec![vec![Operation::Delete, append(1)], vec![append(1), append(1)]]);
    assert_eq!(small, [lengths(&[1, 1]), lengths(&[2, 3])]);

    let twice = || vec![append(1), append(500_000)];
    assert_eq!(ask(vec![vec![append(600_000)], twice()]), [lengths(&[600_003]), Outcome::Again]);
    assert_eq!(ask(vec![twice()]), [Outcome::Full]);
    let to_the_brim = vec![append(0), append((1 << 20) - 600_003)];
    assert_eq!(ask(vec![to_the_brim]), [lengths(&[600_003, 1 << 20])]);

    let mut yields_too_much = vec![Operation::GetExpire(Expiry::Keep); 8];
    yields_too_much.push(Operation::Delete);
    assert_eq!(ask(vec![yields_too_much]), [Outcome::Full]);
}

#[test]
fn the_writes_beside_a_withheld_run_are_applied_and_keep_their_places() {
    let (mut shop, cell) = in_an_upgrade();
    let key = key(shop.native_of(cell));
    let too_much =
        vec![Operation::Delete, Operation::SetRange { offset: 1 << 20, bytes: "x".into() }];
    let runs = [too_much.clone(), vec![Operation::Delete, append(2)], too_much, vec![append(1)]];
    let outcomes = ask(&mut shop, cell, vec![runs.map(|run| (&key, run)).into()]);
    assert_eq!(outcomes, [[Outcome::Full, lengths(&[1, 2]), Outcome::Again, lengths(&[3])]]);
}
