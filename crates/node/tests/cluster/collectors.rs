//! Passes in a cluster that is so large that collectors make the roll calls.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::write_offs::{assert_serve_nothing, cut_off, write_off};

const SERVERS: u32 = 72;
/// In the order in which they are tried.
pub const COLLECTORS: [u32; 6] = [66, 31, 14, 48, 22, 59];

fn open() -> Shop {
    let mut shop = Shop::open(SERVERS, SERVERS);
    shop.run(seconds(3));
    shop
}

/// Who has called whom.
#[derive(Default)]
struct Calls {
    collectors: BTreeSet<u32>,
    /// To other cells, without a collector.
    direct: usize,
}

/// Runs for a while, in which these servers must never lack a pass.
fn watch(shop: &mut Shop, span: Duration, must_serve: impl Fn(u32) -> bool) -> Calls {
    let (end, mut calls) = (shop.now + span, Calls::default());
    while shop.now < end {
        shop.step();
        for (server, node) in shop.nodes().filter(|&(server, _)| must_serve(server)) {
            assert!(!node.awaits_roll_call(), "server {server} has no pass");
        }
        for packet in &shop.network {
            match *packet {
                Packet::Peer { to, message: PeerMessage::Collect { .. }, .. } => {
                    calls.collectors.insert(to.0);
                }
                Packet::Peer { from, to, message: PeerMessage::RollCall { .. } } => {
                    calls.direct += usize::from(from.0 / 3 != to.0 / 3);
                }
                _ => {}
            }
        }
    }
    calls
}

#[test]
fn all_turn_to_the_next_collector_and_come_back() {
    let mut shop = open();
    shop.kill(COLLECTORS[0]);
    assert_eq!(watch(&mut shop, seconds(6), |_| true).direct, 0);
    let calls = watch(&mut shop, seconds(4), |_| true);
    assert_eq!(calls.collectors, BTreeSet::from([COLLECTORS[0], COLLECTORS[1]]));

    shop.start(COLLECTORS[0]);
    shop.run(seconds(6));
    let calls = watch(&mut shop, seconds(4), |_| true);
    assert_eq!((calls.collectors, calls.direct), (BTreeSet::from([COLLECTORS[0]]), 0));
}

#[test]
fn half_of_the_cells_keep_their_passes_whichever_collectors_die_with_the_rest() {
    let halves: [&dyn Fn(u32) -> bool; 4] = [
        &|cell| cell < 12,
        &|cell| cell >= 12,
        // All but the last collector, and then all.
        &|cell| [22, 10, 4, 16, 7, 0, 1, 2, 3, 5, 6, 8].contains(&cell),
        &|cell| [22, 10, 4, 16, 7, 19, 1, 2, 3, 5, 6, 8].contains(&cell),
    ];
    for is_dead in halves {
        let mut shop = open();
        (0..SERVERS).filter(|it| is_dead(it / 3)).for_each(|server| shop.kill(server));
        watch(&mut shop, seconds(20), |_| true);
    }
}

#[test]
fn a_cell_gets_a_pass_after_a_restart_though_no_collector_runs() {
    let mut shop = open();
    COLLECTORS.into_iter().for_each(|server| shop.kill(server));
    (3..6).for_each(|server| shop.kill(server));
    (3..6).for_each(|server| shop.start(server));
    watch(&mut shop, seconds(10), |server| server >= 6);
    watch(&mut shop, seconds(10), |_| true);
}

#[test]
fn neither_a_leader_nor_a_collector_that_reaches_few_others_costs_a_pass() {
    let mut shop = open();
    let (leader, collector) = (shop.leader_of(CellId(5)).unwrap(), COLLECTORS[0]);
    shop.loses = Box::new(move |packet| match *packet {
        Packet::Peer { from: ServerId(from), to: ServerId(to), .. } if from / 3 != to / 3 => {
            [from, to].contains(&leader) || ([from, to].contains(&collector) && from.min(to) > 20)
        }
        _ => false,
    });
    watch(&mut shop, seconds(20), |_| true);
}

#[test]
fn eleven_cells_of_24_that_are_cut_off_with_the_collector_stop() {
    let mut shop = open();
    cut_off(&mut shop, 39..SERVERS);
    watch(&mut shop, seconds(10), |server| server < 39);
    write_off(&mut shop, &Vec::from_iter(13..24));
    assert_serve_nothing(&mut shop, 39..SERVERS);
    shop.write(ITEMS);
}

#[test]
fn old_answers_that_reach_a_collector_again_and_again_give_no_pass() {
    let mut shop = open();
    let mut answers = Vec::new();
    for _ in 0..3000 {
        shop.step();
        let is_answer = |it: &&Packet| {
            matches!(it, Packet::Peer { message: PeerMessage::JointAnswer { .. }, .. })
        };
        answers.extend(shop.network.iter().filter(is_answer).cloned());
    }
    cut_off(&mut shop, 63..SERVERS);
    for _ in 0..800 {
        shop.run(Duration::from_millis(10));
        answers.iter().for_each(|answer| _ = shop.deliver(answer.clone()));
    }
    assert_serve_nothing(&mut shop, 63..SERVERS);
}

#[test]
fn a_cold_start_waits_for_every_cell_and_makes_few_calls_meanwhile() {
    let mut shop = open();
    (0..SERVERS).for_each(|server| shop.kill(server));
    (6..SERVERS).chain(0..3).for_each(|server| shop.start(server));
    assert_eq!(watch(&mut shop, seconds(5), |_| false).direct, 0);
    assert_serve_nothing(&mut shop, 6..SERVERS);

    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(4));
    assert!(shop.nodes().all(|(_, node)| node.is_ready(shop.now)), "{}", shop.describe());
}
