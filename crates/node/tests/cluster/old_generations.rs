//! What a recovery leaves behind takes no item and holds no group up.

use std::cell::Cell;
use std::rc::Rc;

use huddle_recover::Step;
use huddle_wire::control::Control;
use huddle_wire::control::survey::RecoverRequest;
use huddle_wire::coordination::Order;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, Group, RequestId, ServerId};

use crate::beyond_the_plan::lose_the_chosen_disk;
use crate::harness::Packet;
use crate::moves::carries;
use crate::recovery::lose;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::tool::{self, Judge, cells, recover, try_recover, wait_until_mended};
use crate::write_offs::{assert_serve_nothing, cut_off};

#[test]
fn an_item_is_not_released_to_a_pair_that_was_given_up() {
    let mut shop = Shop::open(7, 6);
    shop.wipe(6);
    shop.run(seconds(1));
    shop.kill(3);
    shop.run(seconds(10));
    cut_off(&mut shop, 4..6);
    shop.cut_from_operator = 4..6;
    // Machine 6 stands in for the pair's follower.
    let follower = if shop.leader_of(CellId(1)) == Some(4) { 5 } else { 4 };
    shop.servers[6].borrowed_id = Some(ServerId(follower));
    [3, 6].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(5));
    recover(&mut shop, &[1], &[]);
    wait_until_mended(&mut shop);
    shop.run(seconds(62));
    let item = shop.native_of(CellId(0));
    shop.write(item..item + 1);

    // The new history is cut off. The old pair's cut ends just as an offer goes to it.
    let is_offer = |it: &_| matches!(it, MoveMessage::Ask { .. } | MoveMessage::Offer { .. });
    let is_back = Rc::new(Cell::new(false));
    let noted = is_back.clone();
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, .. } = packet else { return false };
        let crosses = |side: [u32; 2]| side.contains(&from.0) != side.contains(&to.0);
        noted.set(noted.get() || crosses([4, 5]) && carries(packet, is_offer));
        crosses([3, 6]) || crosses([4, 5]) && !noted.get()
    });
    let (leader, keys) = (shop.leader_of(CellId(0)).unwrap(), vec![key(item)]);
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(1), keys });
    shop.run(seconds(10));
    assert!(is_back.get(), "set-up: they were offered nothing");

    (4..6).for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(15));
    let cells = shop.nodes().filter_map(|(_, node)| node.cell());
    let owners = cells.filter(|it| it.replica().leads() && it.inspect(&key(item)).owned.is_some());
    assert_eq!(owners.count(), 1, "the item is lost");
    shop.read(item..item + 1);
}

#[test]
fn a_disk_from_when_there_was_one_cell_is_salvaged_only_on_the_operators_word() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(10));
    shop.gather(ITEMS, CellId(1));
    shop.write(ITEMS);

    (1..3).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    assert_serve_nothing(&mut shop, 0..1);
    let plan = recover(&mut shop, &[0], &[]);
    assert!(plan.needs_others_off, "{plan}");
    wait_until_mended(&mut shop);

    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    assert_serve_nothing(&mut shop, 3..6);
    for server in &shop.servers[3..6] {
        assert!(server.folder.borrow().disks.contains_key(&Group::Cell(CellId(1))));
    }
}

#[test]
fn a_cell_all_of_whose_seats_changed_unheard_is_whole() {
    let mut shop = Shop::open(12, 9);
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 12);
    shop.loses = Box::new(|packet| {
        matches!(packet, Packet::Peer { to, message: huddle_wire::peer::PeerMessage::Map(_), .. }
            if (3..6).contains(&to.0))
    });
    for server in 6..9 {
        shop.order(Order::Replace(ServerId(server))).unwrap();
        shop.trade_for(seconds(10));
    }
    assert!(shop.map().cells[2].seats.servers.iter().all(|server| server.0 >= 9));
    let judge = Judge::new(&mut shop);
    (6..12).for_each(|server| shop.kill(server));
    lose(&mut shop, CellId(0));
    shop.loses = Box::new(|_| false);
    (9..12).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    let plan = try_recover(&mut shop, &[]).unwrap();
    assert_eq!(cells(&plan, "whole"), [1, 2], "{plan}");
    judge.check(&mut shop, &plan);
}

/// Applies a plan as far as its commit, which reaches only the servers in `zone`.
fn interrupt_at_the_commit(shop: &mut Shop, zone: &[u32]) {
    let plan = tool::try_plan(shop, &[]).unwrap();
    let (mut run, mut answers) = (tool::begin(shop, tool::confirming(&plan, &[])), Vec::new());
    loop {
        let Step::Ask(mut questions) = run.step(answers) else { panic!("it never committed") };
        if matches!(questions[0].1, Control::Recover(RecoverRequest::Commit { .. })) {
            questions.retain(|it| zone.iter().any(|&server| shop.peer_address(server) == it.0));
            return drop(tool::ask(shop, questions));
        }
        answers = tool::ask(shop, questions);
    }
}

#[test]
fn a_zone_that_alone_took_an_interrupted_plan_follows_a_later_one() {
    const ZONE: [u32; 3] = [2, 5, 8];
    for further_interruptions in 0..3 {
        let mut shop = Shop::open(9, 9);
        shop.run(seconds(1));
        shop.loses = Box::new(|packet| match packet {
            Packet::Peer { from, to, .. } => ZONE.contains(&from.0) != ZONE.contains(&to.0),
            _ => false,
        });
        interrupt_at_the_commit(&mut shop, &ZONE);
        let first = shop.map();
        let paused = ZONE.map(|server| shop.servers[server as usize].node.take());
        for _ in 0..further_interruptions {
            interrupt_at_the_commit(&mut shop, &[]);
        }
        recover(&mut shop, &[], &[]);
        assert!(shop.map().version > first.version);
        wait_until_mended(&mut shop);

        ZONE.iter().zip(paused).for_each(|(&server, it)| shop.servers[server as usize].node = it);
        shop.loses = Box::new(|_| false);
        shop.wait_until_ready();
        shop.read(ITEMS);
    }
}

#[test]
fn a_disk_of_a_generation_that_followed_an_interrupted_run_is_salvaged() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(1));
    interrupt_at_the_commit(&mut shop, &[]);
    recover(&mut shop, &[], &[]);
    wait_until_mended(&mut shop);
    shop.write(ITEMS);
    shop.run(seconds(3));
    (3..6).for_each(|server| shop.kill(server));
    shop.wipe(4);
    (3..5).for_each(|server| shop.start(server));
    lose_the_chosen_disk(&mut shop, 5..6);

    recover(&mut shop, &[1], &[]);
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}

#[test]
fn so_is_one_that_took_only_the_interrupted_plan() {
    for earlier_recoveries in 0..2 {
        let mut shop = Shop::open(9, 9);
        for _ in 0..earlier_recoveries {
            recover(&mut shop, &[], &[]);
            wait_until_mended(&mut shop);
        }
        shop.run(seconds(3));
        cut_off(&mut shop, 5..6);
        interrupt_at_the_commit(&mut shop, &[5]);
        shop.kill(5);
        cut_off(&mut shop, 0..0);
        recover(&mut shop, &[], &[]);
        wait_until_mended(&mut shop);
        (3..5).for_each(|server| shop.wipe(server));
        (3..6).for_each(|server| shop.start(server));
        shop.run(seconds(10));

        recover(&mut shop, &[1], &[]);
        wait_until_mended(&mut shop);
        shop.read(ITEMS);
        shop.write(ITEMS);
    }
}

#[test]
fn but_not_one_of_a_second_run_that_the_operator_has_passed_over() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(3));
    cut_off(&mut shop, 0..1);
    interrupt_at_the_commit(&mut shop, &[0]);
    shop.kill(0);
    try_recover(&mut shop, &[]).unwrap();
    wait_until_mended(&mut shop);
    shop.write(ITEMS);
    shop.kill(1);
    shop.start(0);
    shop.run(seconds(5));
    try_recover(&mut shop, &[0]).unwrap();
    shop.run(seconds(1));

    [0, 2, 3, 4].into_iter().for_each(|server| shop.wipe(server));
    shop.servers[5].folder.borrow_mut().set_aside.clear();
    cut_off(&mut shop, 1..2);
    (0..5).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert_eq!(tool::try_plan(&mut shop, &[]), Err(huddle_recover::Obstacle::NothingLeft));
}
