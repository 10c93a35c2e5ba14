//! A cell that has been upgraded stops when it is written off, though the cluster's upgrade goes on.
#![cfg(debug_assertions)]

use std::ops::Range;
use std::sync::Arc;

use huddle_router::Options;
use huddle_wire::control::Control;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::recovery::{PASS_WAIT, RecoveryStep};
use huddle_wire::replica::ReplicaMessage::StaleToken;
use huddle_wire::version::{FormatVersion, rehearsal};
use huddle_wire::{CellId, MoveBudget, RequestId, ServerId};

use crate::frozen_clocks::{assert_answers_nothing, thaw_in};
use crate::harness::Packet;
use crate::rebuilds::lose_coordinator;
use crate::recovery::{order, rebuild_coordinator};
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::stray_rebuilds::{
    ask_first_hosts, end_the_cut, rebuild_astray, tell_first_hosts, wait_for_recovery,
};
use crate::write_offs::{assert_serve_nothing, assert_serve_nothing_for, cut_off, write_off};

/// A cluster in that format, in which only the `upgraded` servers say that they run 0.5.
fn open(format: u16, servers: u32, upgraded: Range<u32>) -> Shop {
    open_with_spares(format, servers, servers, upgraded)
}

fn open_with_spares(format: u16, servers: u32, founders: u32, upgraded: Range<u32>) -> Shop {
    rehearsal::support_at_most(Some(FormatVersion(format)));
    let mut shop = Shop::open(servers, founders);
    rehearsal::support_at_most(None);
    for server in upgraded {
        shop.kill(server);
        shop.start(server);
        shop.wait_until_ready();
    }
    shop.run(seconds(20));
    shop.write(ITEMS);
    shop.read(ITEMS);
    assert_eq!(shop.map().format_version, FormatVersion(format));
    shop
}

#[test]
fn a_drain_that_waits_for_the_upgrade_says_so() {
    let mut shop = open(6, 6, 0..5);
    let says_so = |shop: &Shop| {
        let mut waits = shop.nodes().flat_map(|(_, node)| node.waits(shop.now));
        waits.any(|it| it.starts_with("a drain waits") && it.contains("the upgrade's end"))
    };
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.run(seconds(10));
    assert!(says_so(&shop));

    shop.kill(5);
    shop.start(5);
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(0)));
    assert!(!says_so(&shop));
}

#[test]
fn an_upgraded_cell_serves_while_only_the_leaders_of_the_others_are_not_upgraded() {
    for format in [5, 6] {
        let mut shop = open(format, 9, 6..9);
        let leaders = [0, 1].map(|cell| shop.leader_of(CellId(cell)).unwrap());
        for server in (0..6).filter(|it| !leaders.contains(it)) {
            shop.kill(server);
            shop.start(server);
            shop.run(seconds(2));
        }
        shop.run(seconds(30));
        assert_eq!([0, 1].map(|cell| shop.leader_of(CellId(cell)).unwrap()), leaders, "set-up");
        shop.read(ITEMS);

        // Those followers keep no cell alive that is written off.
        cut_off(&mut shop, 6..9);
        write_off(&mut shop, &[2]);
        shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Map(_), .. }));
        assert_serve_nothing(&mut shop, 6..9);
    }
}

#[test]
fn a_cell_that_was_overridden_in_an_earlier_format_serves_throughout_the_upgrade() {
    for format in [5, 6] {
        // In these formats this program overrides only a lone cell.
        rehearsal::support_at_most(Some(FormatVersion(format)));
        let mut shop = Shop::open(6, 3);
        shop.run(seconds(1));
        shop.kill(0);
        (1..3).for_each(|server| shop.wipe(server));
        shop.servers[0].trusts_own_disk = true;
        (0..3).for_each(|server| shop.start(server));
        shop.servers[0].trusts_own_disk = false;
        shop.wait_until_ready();
        shop.run(seconds(5));
        shop.order(Order::AddCell).unwrap();
        shop.trade_for(seconds(10));
        assert!(shop.node(0).cell().unwrap().replica().override_count() > 0, "set-up");

        rehearsal::support_at_most(None);
        for server in (0..6).rev() {
            shop.wait_until_ready();
            shop.kill(server);
            shop.start(server);
        }
        shop.wait_until("its recovery has ended", |shop| {
            for server in 0..3 {
                let waits = shop.nodes().nth(server).unwrap().1.waits(shop.now);
                assert!(!waits.iter().any(|it| it.contains("overrid")), "{waits:?}");
            }
            shop.map().losses.override_count(CellId(0)) > 0 && shop.map().losses.step.is_none()
        });
        shop.read(ITEMS);
    }
}

#[test]
fn but_not_one_whose_disk_from_before_the_upgrade_is_overridden_afterwards() {
    rehearsal::support_at_most(Some(FormatVersion(6)));
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(10));
    shop.gather(ITEMS, CellId(1));
    rehearsal::support_at_most(None);
    (0..6).for_each(|server| shop.kill(server));
    // Server 0 is upgraded with another folder, so that its own stays as it was with one cell.
    let old_folder = std::mem::take(&mut shop.servers[0].folder);
    (0..6).for_each(|server| shop.start(server));
    shop.trade_until("the upgrade has ended", |shop| shop.map().format_version.is_at_least_0_5());
    shop.trade_for(seconds(2));

    (0..6).for_each(|server| shop.kill(server));
    (1..3).for_each(|server| shop.wipe(server));
    (shop.servers[0].folder, shop.servers[0].trusts_own_disk) = (old_folder, true);
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert!(shop.node(0).cell().unwrap().replica().override_count() > 0, "set-up");
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(4));
    assert!(shop.node(0).map().unwrap().format_version.is_at_least_0_5(), "set-up");
    assert!(shop.node(0).cell().unwrap().may_hold_given_keys());
}

#[test]
fn an_upgraded_cell_that_is_only_cut_off_stops_in_either_earlier_format() {
    for format in [5, 6] {
        let mut shop = open(format, 9, 6..9);
        cut_off(&mut shop, 6..9);
        write_off(&mut shop, &[2]);
        assert_serve_nothing(&mut shop, 6..9);
    }
}

#[test]
fn a_recovery_outwaits_the_passes_that_earlier_programs_may_have_given() {
    let mut shop = open(6, 9, 0..3);
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    order(&mut shop, Order::WriteOffCell(CellId(2))).unwrap();
    let ordered_at = shop.now;
    shop.wait_until("keys may be absent", |it| it.map().losses.step == Some(RecoveryStep::Rebuild));
    assert!(shop.now - ordered_at > PASS_WAIT);
}

#[test]
fn upgraded_cells_that_were_frozen_answer_nothing_in_the_format_of_0_4() {
    thaw_in(open(6, 15, 9..15), 3..5, 9..15);
}

#[test]
fn nor_do_they_in_the_format_of_0_3() {
    thaw_in(open(5, 9, 6..9), 2..3, 6..9);
}

// Expected to fail: bug 98. Server 5 was down during the write-off, and server 4 has been restored since.
#[test]
#[should_panic(expected = "a written-off cell answered")]
fn two_old_programs_that_have_missed_the_write_off_do_not_sign_for_their_cell() {
    let mut shop = open(5, 9, 6..9);
    let (cell, frozen_at) = (CellId(2), shop.now);
    let leader = shop.leader_of(cell).unwrap();
    let item = ITEMS.zip(shop.locate(ITEMS)).find(|it| it.1 == cell).unwrap().0;
    let frozen = Vec::from_iter(shop.servers[6..].iter_mut().map(|it| it.node.take()));
    let backup = back_up(&shop, 4);
    shop.kill(5);
    shop.run(seconds(11));
    order(&mut shop, Order::WriteOffCell(cell)).unwrap();
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());

    shop.kill(4);
    shop.servers[4].folder.replace(backup);
    cut_off(&mut shop, 4..9);
    rehearsal::support_at_most(Some(FormatVersion(5)));
    (4..6).for_each(|server| shop.start(server));
    rehearsal::support_at_most(None);
    shop.run(seconds(1));
    let clock_lag = shop.now - frozen_at - seconds(1) / 50;
    for (server, node) in shop.servers[6..].iter_mut().zip(frozen) {
        (server.node, server.clock_lag) = (node, clock_lag);
    }
    assert_answers_nothing(&mut shop, cell, leader, item);
}

/// A greeting may be old, and a token says nothing of the map.
#[test]
fn beside_0_3_neither_half_of_a_signature_is_enough() {
    for loses_tokens in [false, true] {
        let mut shop = open(5, 9, 6..9);
        let item = ITEMS.zip(shop.locate(ITEMS)).find(|it| it.1 == CellId(2)).unwrap().0;
        shop.loses = Box::new(move |packet| match packet {
            Packet::Peer { from, message, .. } if from.0 < 6 => match message {
                PeerMessage::Cell { message: CellMessage::Replica(StaleToken(_)), .. } => {
                    loses_tokens
                }
                PeerMessage::Greeting { .. } => !loses_tokens,
                _ => false,
            },
            _ => false,
        });
        let leader = shop.leader_of(CellId(2)).unwrap();
        assert_answers_nothing(&mut shop, CellId(2), leader, item);
    }
}

fn write_off_beside_a_stray_rebuild(mut shop: Shop) {
    rebuild_astray(&mut shop, 6);
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    wait_for_recovery(&mut shop);
    // The stray map gets across first.
    shop.loses = Box::new(
        |it| matches!(it, Packet::Peer { message: PeerMessage::Map(map), .. } if !map.is_rebuilt()),
    );
    assert_serve_nothing_for(&mut shop, 6..9, seconds(3));
    end_the_cut(&mut shop);
    for (_, node) in shop.nodes() {
        assert!(node.map().unwrap().losses.cells.contains(&CellId(2)), "the cell is back");
    }
}

/// Every seated server is upgraded, and a spare holds the format back.
fn open_beside_an_old_spare(format: u16) -> Shop {
    open_with_spares(format, 10, 9, 0..9)
}

#[test]
fn a_stray_rebuild_undoes_no_write_off_among_upgraded_servers() {
    for format in [5, 6] {
        write_off_beside_a_stray_rebuild(open_beside_an_old_spare(format));
    }
}

/// Bug 109. A gateway gives such an order only on the operator's word, or with half of the cells.
#[test]
#[should_panic(expected = "the cell is back")]
fn nor_does_it_beside_earlier_programs() {
    write_off_beside_a_stray_rebuild(open(6, 9, 6..9));
}

/// Bug 109.
#[test]
#[should_panic(expected = "a confirmed setting is forgotten")]
fn nor_does_it_forget_a_setting_during_an_upgrade() {
    let mut shop = open_beside_an_old_spare(6);
    rebuild_astray(&mut shop, 6);
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    wait_for_recovery(&mut shop);
    shop.run(seconds(1));
    // The rebuild begins again from the map of server 5, which then misses the setting.
    cut_off(&mut shop, 5..9);
    shop.run(seconds(5));
    assert_eq!(ask_first_hosts(&mut shop, Order::SetMoveBudget(70_000)), Ok(Effect::Done));
    end_the_cut(&mut shop);
    let budget = shop.map().settings.move_budget;
    assert_eq!(budget, MoveBudget::Items(70_000), "a confirmed setting is forgotten");
}

#[test]
fn a_stray_rebuild_on_earlier_hosts_names_the_way_out() {
    let names_it = |said: &str| said.contains("stop or upgrade servers 6, 7 and 8");
    let says_why = |shop: &mut Shop, server| {
        let now = shop.now;
        names_it(&shop.node(server).waits(now).concat())
    };
    for is_upgraded in [false, true] {
        let mut shop = open(6, 9, 0..6);
        rebuild_astray(&mut shop, 6);
        tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
        wait_for_recovery(&mut shop);
        // An earlier program makes nothing of a map with a lower version.
        shop.loses = Box::new(
            |it| matches!(it, Packet::Peer { to, message: PeerMessage::Map(_), .. } if to.0 >= 6),
        );
        shop.run(seconds(3));
        for _ in 0..30 {
            shop.run(seconds(1));
            assert!((0..6).all(|server| says_why(&mut shop, server)));
        }
        let refusal = rebuild_coordinator(&mut shop, [0, 1, 2]).unwrap_err();
        assert!(names_it(&refusal), "{refusal}");

        (6..9).for_each(|server| shop.kill(server));
        shop.loses = Box::new(|_| false);
        if is_upgraded {
            (6..9).for_each(|server| shop.start(server));
        }
        shop.run(seconds(30));
        assert!((0..6).all(|server| !says_why(&mut shop, server)));
        assert_eq!(order(&mut shop, Order::SetMoveBudget(70_000)), Ok(Effect::Done));
        assert!(shop.map().losses.cells.contains(&CellId(2)));
    }
}

/// Bug 25. A coordinator of 0.4 didn't wait for other cells to hear of a new one.
#[test]
fn a_rebuild_during_an_upgrade_forgets_no_active_cell() {
    assert_a_rebuild_forgets_no_cell(None);
}

#[test]
#[should_panic(expected = "the map has forgotten a cell")]
fn bug_25_nor_one_whose_servers_run_an_earlier_release() {
    assert_a_rebuild_forgets_no_cell(Some(FormatVersion(6)));
}

/// The servers that still know of the added cell come back with a program that supports at most `format`.
fn assert_a_rebuild_forgets_no_cell(format: Option<FormatVersion>) {
    let mut shop = open_with_spares(6, 10, 6, 0..9);
    shop.kill(9);
    shop.run(seconds(5));
    let before = shop.map();
    order(&mut shop, Order::AddCell).unwrap();
    shop.trade_until("it has items", |it| it.locate(ITEMS).contains(&CellId(2)));
    shop.write(ITEMS);
    (6..9).for_each(|server| shop.kill(server));
    rehearsal::support_at_most(format);
    lose_coordinator(&mut shop);
    shop.run(seconds(11));
    let map = Arc::new(before.with_new_coordinator([3, 4, 5].map(ServerId), 7));
    for host in 3..6 {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    shop.run(seconds(5));
    (6..9).for_each(|server| shop.start(server));
    rehearsal::support_at_most(None);
    shop.run(seconds(30));
    assert_eq!(shop.map().cells.len(), 3, "the map has forgotten a cell");
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

/// Bug 127. The only spare keeps a disk of the cell, since it was replaced during the upgrade.
#[test]
fn replacing_a_healthy_server_after_an_upgrade_leaves_its_cell_with_three() {
    let mut shop = open_with_spares(6, 4, 3, 0..2);
    shop.kill(3);
    shop.start(3);
    shop.kill(2);
    shop.run(seconds(8));
    rehearsal::support_at_most(Some(FormatVersion(6)));
    shop.start(2);
    rehearsal::support_at_most(None);
    shop.run(seconds(10));
    shop.kill(2);
    shop.run(seconds(8));
    order(&mut shop, Order::Replace(ServerId(2))).unwrap();
    shop.run(seconds(10));
    shop.start(2);
    shop.run(seconds(30));
    assert_eq!(shop.map().format_version, FormatVersion(7), "set-up");

    let outcome = order(&mut shop, Order::Replace(ServerId(3)));
    shop.run(seconds(60));
    for server in shop.map().cells[0].seats.servers {
        let (now, node) = (shop.now, shop.node(server.0));
        let waits = node.waits(now);
        assert!(
            !waits.iter().any(|it| it.contains("keeps its disk")),
            "the cell is left with two servers: {waits:?}"
        );
    }
    let reason = outcome.unwrap_err();
    assert!(reason.contains("server 2 keeps a disk"), "{reason}");

    shop.wipe(2);
    shop.start(2);
    shop.run(seconds(10));
    order(&mut shop, Order::Replace(ServerId(3))).unwrap();
    shop.wait_until_ready();
    shop.read(ITEMS);
}
