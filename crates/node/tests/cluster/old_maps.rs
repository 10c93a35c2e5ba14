//! A router sizes its guard by its own map, which may be of a smaller or a larger cluster than the plan's.

use std::ops::Range;
use std::sync::Arc;

use huddle_router::{Options, Port};
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, CellStage, Map, ServerId};

use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::try_plan;
use crate::write_offs::{assert_router_passes_on_nothing, cut_off, write_off};

/// A cluster that has added a cell to its `founded` ones, and its map from before that.
fn grown(founded: u32) -> (Shop, Arc<Map>) {
    let mut shop = Shop::open(3 * founded + 3, 3 * founded);
    let old = Arc::clone(shop.node(0).map().unwrap());
    shop.order(Order::AddCell).unwrap();
    let is_active = |map: &Map| map.cells.get(founded as usize).map(|it| it.stage);
    shop.wait_until("it serves", |it| is_active(&it.map()) == Some(CellStage::Active));
    shop.settle();
    (shop, old)
}

/// Gives up `cells` while they run, and says whether the plan asked for the operator's word.
fn give_up(shop: &mut Shop, cells: &Range<u16>) -> bool {
    cut_off(shop, servers_of(cells));
    let plan = write_off(shop, &Vec::from_iter(cells.clone()));
    shop.write(ITEMS);
    plan.needs_others_off
}

/// The router reaches only the data ports of `cells`, and so keeps its map.
fn assert_fool_no_router_with(shop: &mut Shop, map: Arc<Map>, cells: &Range<u16>) {
    let all = 0..shop.servers.len() as u32;
    let others = all.clone().filter(|it| !servers_of(cells).contains(it));
    let ports = all.map(|it| (it, Port::Peer)).chain(others.map(|it| (it, Port::Data)));
    shop.cut_from_router = ports.map(|(server, port)| (ServerId(server), port)).collect();
    shop.restart_router_with(Options::default(), map);
    assert_router_passes_on_nothing(shop, seconds(10));
}

fn servers_of(cells: &Range<u16>) -> Range<u32> {
    3 * u32::from(cells.start)..3 * u32::from(cells.end)
}

#[test]
fn a_router_that_missed_an_added_cell_is_not_fooled_by_cells_that_know_of_it() {
    for (founded, cells, is_safe) in
        [(2, 1..2, false), (4, 2..4, false), (3, 2..3, true), (3, 3..4, true), (5, 3..5, true)]
    {
        let (mut shop, old) = grown(founded);
        let has_warned = give_up(&mut shop, &cells);
        assert_fool_no_router_with(&mut shop, old, &cells);
        assert_eq!(has_warned, !is_safe, "cells {cells:?} of {founded} and one");
    }
}

#[test]
fn one_cell_of_three_fools_no_router_that_knows_only_two() {
    let (mut shop, old) = grown(2);
    assert!(give_up(&mut shop, &(1..2)));
    assert_fool_no_router_with(&mut shop, old, &(1..2));
}

#[test]
fn such_a_router_fetches_the_map_and_fails_nothing() {
    let (mut shop, old) = grown(2);
    shop.run(seconds(10));
    shop.restart_router_with(Options::default(), old);
    shop.write(ITEMS);
    shop.read(ITEMS);
}

/// Its servers may have missed its removal, and would then answer the pings of a router that did too.
#[test]
fn a_drained_cell_counts_among_those_that_could_go_on() {
    for (founded, warns) in [(4, true), (5, false)] {
        let mut shop = Shop::open(3 * founded, 3 * founded);
        shop.order(Order::DrainCell(CellId(3))).unwrap();
        shop.trade_until("it is removed", |it| it.is_removed(CellId(3)));
        (6..12).for_each(|server| shop.kill(server));
        shop.run(seconds(11));
        assert_eq!(try_plan(&mut shop, &[]).unwrap().needs_others_off, warns, "of {founded}");
    }
}

/// The old coordinator may have removed it out of reach, which leaves two cells and no guard.
#[test]
fn a_draining_cell_is_not_relied_on() {
    let mut shop = Shop::open(9, 9);
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    assert!(give_up(&mut shop, &(2..3)));
}

#[test]
fn a_cell_that_an_earlier_recovery_gave_up_does_not_count() {
    let mut shop = Shop::open(12, 12);
    assert!(!give_up(&mut shop, &(3..4)));
    (9..12).for_each(|server| shop.kill(server));
    assert!(!give_up(&mut shop, &(2..3)));
}
