//! Replies that wait in a server must not all be in its memory at once.

use std::num::NonZeroU64;

use huddle_commands::changes::Change;
use huddle_wire::data::{Answer, Read, ReadMode, ReplyBody, Request, RequestBody};
use huddle_wire::snapshot::{Entry, Repeat};
use huddle_wire::stamps::{AsOf, Stamp};
use huddle_wire::{CellId, ConnectionId, RequestId};

use crate::harness::Packet;
use crate::shop::Shop;

const REQUESTS: usize = 300;
const LARGE_BYTES: usize = 1 << 20;

fn request(shop: &mut Shop, server: u32, body: impl Fn() -> RequestBody) {
    let now = shop.now;
    for id in (1..).map(RequestId).take(REQUESTS) {
        let request = Request {
            id,
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body: body(),
        };
        shop.node(server).handle_request(now, ConnectionId(0), request);
    }
}

/// How many replies of a kind each of the next steps gives.
fn replies(shop: &mut Shop, steps: usize, is_counted: fn(&ReplyBody) -> bool) -> Vec<usize> {
    let counts = |packet: &&Packet| matches!(packet, Packet::Reply(ConnectionId(0), reply) if is_counted(&reply.body));
    let step = |_| {
        shop.step();
        shop.network.iter().filter(counts).count()
    };
    (0..steps).map(step).collect()
}

#[test]
fn reads_that_have_waited_for_one_write_are_answered_a_few_at_a_time() {
    let mut shop = Shop::open(3, 3);
    shop.change(vec![Change::set("large", vec![0; LARGE_BYTES])]);
    let follower = (shop.leader_of(CellId(0)).unwrap() + 1) % 3;
    shop.begin_write(vec![Change::set("hot", "1")]);
    while shop
        .node(follower)
        .cell()
        .is_some_and(|it| it.replica().last_index() == it.replica().applied())
    {
        shop.step();
    }
    let (keys, mode) = (["hot", "large"].iter().collect(), ReadMode::Witnessed);
    let read = Read { keys, mode, wants_values: true, ..Read::sign_of_life() };
    request(&mut shop, follower, || RequestBody::Read(read.clone()));

    let counts = replies(&mut shop, 200, |body| matches!(body, ReplyBody::Read { .. }));
    assert_eq!(counts.iter().sum::<usize>(), REQUESTS);
    assert!(counts.iter().all(|&count| count <= 10), "{counts:?}");
}

/// No router contradicts itself so. A value that is unchanged `since` isn't fetched, so it mustn't be sent either.
#[test]
fn a_read_that_knows_less_of_one_key_than_of_all_gets_no_part_of_a_value() {
    let mut shop = Shop::open(3, 3);
    shop.change(vec![Change::set("large", vec![7; 1000])]);
    let leader = shop.leader_of(CellId(0)).unwrap();
    let target = Stamp { counter: NonZeroU64::MIN, count: 1 };
    let read = Read {
        keys: ["large"].iter().collect(),
        mode: ReadMode::Checked,
        wants_values: true,
        repeat: Some(Box::new(Repeat { since: Some(u64::MAX), ..Repeat::default() })),
        as_of: Some(Box::new(AsOf {
            target,
            known: vec![Some(Entry { cell: CellId(0), index: 0 })],
        })),
        ..Read::sign_of_life()
    };
    request(&mut shop, leader, || RequestBody::Read(read.clone()));

    let counts = replies(&mut shop, 200, |body| {
        let ReplyBody::Read { answers, .. } = body else { return false };
        assert_eq!(answers[..], [Answer::Unchanged]);
        true
    });
    assert_eq!(counts.iter().sum::<usize>(), REQUESTS);
}
