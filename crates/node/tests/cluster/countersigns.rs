//! What it costs that another cell countersigns each answer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::Time;
use huddle_commands::changes::Change;
use huddle_router::Output;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};
use crate::write_offs::cut_off;

/// A network on which the signatures of other cells take 40 ms.
#[derive(Default)]
struct SlowSigners {
    under_way: VecDeque<(Time, Packet)>,
    asked: BTreeSet<ServerId>,
}

impl SlowSigners {
    fn step(&mut self, shop: &mut Shop) {
        shop.step();
        for packet in std::mem::take(&mut shop.network) {
            match packet {
                Packet::Peer { from, to, message: PeerMessage::Countersign { .. } }
                    if from.0 / 3 != to.0 / 3 =>
                {
                    self.under_way.push_back((shop.now + Duration::from_millis(40), packet));
                }
                Packet::Peer { to, message: PeerMessage::AskCountersign { .. }, .. } => {
                    self.asked.insert(to);
                    shop.network.push_back(packet);
                }
                _ => shop.network.push_back(packet),
            }
        }
        while self.under_way.front().is_some_and(|it| it.0 <= shop.now) {
            shop.network.extend(self.under_way.pop_front().map(|it| it.1));
        }
    }

    fn run(&mut self, shop: &mut Shop, span: Duration) {
        let end = shop.now + span;
        while shop.now < end {
            self.step(shop);
        }
    }

    fn write(&mut self, shop: &mut Shop, item: u32) {
        let ticket = shop.begin_write(vec![Change::delete(key(item))]);
        while !shop.finished.contains_key(&ticket) {
            self.step(shop);
        }
        assert_applied(shop.finish(ticket));
    }
}

fn assert_applied(output: Output) {
    assert!(matches!(output, Output::Committed(_, Ok(_))), "the write is {output:?}");
}

#[test]
fn an_idle_cell_asks_for_no_signatures_however_slowly_they_come() {
    let (mut shop, mut network) = (Shop::open(9, 9), SlowSigners::default());
    let item = shop.native_of(CellId(1));
    network.write(&mut shop, item);
    network.run(&mut shop, seconds(1));
    network.asked.clear();
    network.run(&mut shop, seconds(1));
    assert_eq!(network.asked, BTreeSet::new());
}

#[test]
fn a_write_outwaits_a_second_in_which_no_other_cell_is_in_reach() {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(2));
    cut_off(&mut shop, 6..9);
    let ticket = shop.begin_write(vec![Change::delete(key(item))]);
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    assert_applied(shop.finish(ticket));
}

#[test]
fn the_death_of_any_signer_delays_a_cell_only_briefly_even_beside_dead_cells() {
    for (servers, dead) in [(9, 6..9), (18, 6..15)] {
        for signer in 3..6 {
            let mut shop = Shop::open(servers, servers);
            let item = shop.native_of(CellId(0));
            for server in dead.clone().chain([signer]) {
                shop.kill(server);
                let began = shop.now;
                shop.write(item..item + 1);
                shop.read(item..item + 1);
                assert!(shop.now - began < seconds(1) / 2);
            }
        }
    }
}
