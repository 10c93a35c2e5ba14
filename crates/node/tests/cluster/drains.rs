//! Draining cells, cancelling drains, and replacing servers without taking a group down.

use std::time::Duration;

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Want};
use huddle_wire::control::Notice;
use huddle_wire::coordination::Order;
use huddle_wire::item::{Deadline, Expiry, Operation};
use huddle_wire::{CellId, CellStage, Group, KeyHash, RequestId, ServerId, Settings};

use crate::harness::Cluster;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};

/// Writes `count` values whose home is `cell`, and returns their keys.
fn fill(shop: &mut Shop, cell: CellId, count: usize, value_bytes: usize) -> Vec<Bytes> {
    let (value, map) = (Bytes::from(vec![7; value_bytes]), shop.map());
    let keys = (1000..).map(key).filter(|key| map.home(KeyHash::of(key)) == cell);
    let keys: Vec<_> = keys.take(count).collect();
    for chunk in keys.chunks(20) {
        shop.change(chunk.iter().map(|key| Change::set(key.clone(), value.clone())).collect());
    }
    keys
}

fn assert_present(shop: &mut Shop, keys: Vec<Bytes>) {
    let found = shop.query_keys(keys, Want::Presence).found;
    assert!(found.iter().all(|found| matches!(found, Found::Present(_))));
}

fn is_home_to_any(cluster: &Cluster, cell: CellId) -> bool {
    cluster.map().homes.runs().any(|(_, home)| home == cell)
}

#[test]
fn a_handover_reads_no_value() {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 0.into(), ..hashed() });
    let keys = fill(&mut shop, CellId(1), 1000, 20_000);
    let bytes_read = |shop: &Shop| {
        let on = |server: usize| {
            shop.servers[server].folder.borrow().disks[&Group::Cell(CellId(1))].value_bytes_read()
        };
        (3..6).map(on).sum::<u64>()
    };
    let before = bytes_read(&shop);

    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.wait_until("its slots have gone", |cluster| !is_home_to_any(cluster, CellId(1)));

    let read = bytes_read(&shop) - before;
    assert!(read < 1_000_000, "the handovers read {read} bytes, of 20 MB of values");
    assert_present(&mut shop, keys);
}

#[test]
fn the_servers_of_a_drained_cell_can_be_switched_off_though_they_hosted_the_coordinator() {
    let mut shop = Shop::open(10, 9);
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(0)));

    // The spare goes too: the operator can't tell it from the others.
    [0, 1, 2, 9].into_iter().for_each(|server| shop.kill(server));
    shop.trade_for(seconds(3));
    shop.order(Order::SetMoveBudget(70_000)).unwrap();
}

#[test]
fn a_drain_moves_the_coordinators_seats_to_different_cells() {
    let mut shop = Shop::open(12, 12);
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(0)));

    let map = shop.map();
    let [a, b, c] = map.coordinator.servers.map(|host| map.cell_of(host));
    assert!(a != b && b != c && a != c, "one cell has two of the coordinator's hosts");
}

/// Drains a cell while 48 clients append to one of its items, each as soon as it has had its answer.
fn drain_beside_writers(value_bytes: usize, adjust: impl FnOnce(&mut Shop)) {
    let mut shop = Shop::open_with(6, 6, hashed());
    let key = fill(&mut shop, CellId(1), 1, value_bytes).remove(0);
    let append = Change::run(key, vec![Operation::Append("x".into())]);
    adjust(&mut shop);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    let (began, mut writing) = (shop.now, Vec::new());
    while !shop.is_removed(CellId(1)) {
        assert!(shop.now - began < seconds(90), "the drain doesn't end");
        writing.retain(|ticket| shop.finished.remove(ticket).is_none());
        while writing.len() < 48 {
            writing.push(shop.begin_write(vec![append.clone()]));
        }
        shop.step();
    }
}

#[test]
fn a_drain_moves_an_item_whose_writes_wait_outside_the_log() {
    drain_beside_writers(500_000, |shop| {
        shop.servers[3..].iter_mut().for_each(|it| it.apply_time = Duration::from_millis(10));
    });
}

#[test]
fn a_drain_moves_an_item_that_is_never_left_alone_to_a_slow_cell() {
    drain_beside_writers(100_000, |shop| {
        shop.servers[..3].iter_mut().for_each(|it| it.wait_time = Duration::from_millis(130));
    });
}

/// Drains a cell while three clients keep setting one of its keys, with each time to live that may end
/// during a move.
fn drain_beside_short_expiries(has_reader: bool) {
    for millis in [20, 40, 60] {
        let mut shop = Shop::open_with(6, 6, hashed());
        let key = fill(&mut shop, CellId(1), 1, 1).remove(0);
        let expiry = Expiry::Set(Deadline::AfterMillis(millis));
        let set = Change::run(key.clone(), vec![Operation::set("v", expiry)]);
        shop.servers[..3].iter_mut().for_each(|it| it.wait_time = Duration::from_millis(20));
        shop.order(Order::DrainCell(CellId(1))).unwrap();
        let (began, mut writing, mut reading) = (shop.now, Vec::new(), None);
        while !shop.is_removed(CellId(1)) {
            assert!(shop.now - began < seconds(30), "the drain doesn't end at {millis} ms");
            let now = shop.now;
            writing.retain(|ticket| shop.finished.remove(ticket).is_none());
            while writing.len() < 3 {
                writing.push(shop.begin_write(vec![set.clone()]));
            }
            if has_reader && reading.is_none_or(|ticket| shop.finished.remove(&ticket).is_some()) {
                reading = Some(shop.router().read(now, vec![key.clone()], Want::Values).unwrap());
            }
            shop.step();
        }
    }
}

#[test]
fn a_drain_moves_an_item_that_is_kept_set_with_a_short_expiry() {
    drain_beside_short_expiries(false);
}

#[test]
fn a_drain_moves_an_item_that_is_kept_set_with_a_short_expiry_and_read() {
    drain_beside_short_expiries(true);
}

#[test]
fn a_drain_fills_cells_by_their_room() {
    let capacity_bytes = 1 << 20;
    let mut shop = Shop::open_with(12, 12, Settings { capacity_bytes, ..hashed() });
    let mut keys = fill(&mut shop, CellId(0), 460, 2048);
    keys.extend(fill(&mut shop, CellId(1), 400, 2048));
    shop.run(seconds(2));
    let full_bytes = shop.status_of(CellId(0)).bytes;
    assert!(full_bytes > capacity_bytes / 10 * 9);

    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(1)));

    assert!(shop.status_of(CellId(0)).bytes < full_bytes + 2048, "the full cell took items");
    assert_present(&mut shop, keys);
}

#[test]
fn a_drain_ends_though_a_cell_fills_up_after_it_was_given_slots() {
    let capacity_bytes = 1 << 20;
    let mut shop = Shop::open_with(12, 12, Settings { capacity_bytes, ..hashed() });
    let keys = fill(&mut shop, CellId(1), 3000, 100);
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    fill(&mut shop, CellId(2), 495, 2048);

    shop.order(Order::PauseMoves(false)).unwrap();
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 3);
    assert_present(&mut shop, keys);
}

#[test]
fn an_item_that_only_one_cell_has_the_capacity_for_goes_there_promptly() {
    for roomiest in [0, 2, 3, 4].map(CellId) {
        let mut shop = Shop::open_with(15, 15, Settings { capacity_bytes: 1 << 20, ..hashed() });
        // The item takes even the roomiest cell past the fill that a drain aims at.
        let keys = fill(&mut shop, CellId(1), 1, 500_000);
        for cell in [0, 2, 3, 4].map(CellId) {
            fill(&mut shop, cell, 1, if cell == roomiest { 470_000 } else { 600_000 });
        }
        shop.run(seconds(2));

        shop.order(Order::DrainCell(CellId(1))).unwrap();
        shop.wait_until("its slots have gone", |cluster| !is_home_to_any(cluster, CellId(1)));
        shop.run(seconds(2));

        assert!(shop.status_of(roomiest).bytes > 970_000, "it isn't in cell {roomiest}");
        assert_present(&mut shop, keys);
    }
}

#[test]
fn a_cancelled_drain_gives_the_cell_its_own_slots_back() {
    let mut shop = Shop::open_with(9, 9, Settings { move_budget: 10.into(), ..hashed() });
    let homes = shop.map().homes.clone();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("its slots have gone", |shop| !is_home_to_any(shop, CellId(1)));

    shop.order(Order::CancelDrain(CellId(1))).unwrap();
    assert_eq!(shop.map().cells[1].stage, CellStage::Active);
    shop.trade_until("its slots are back", |shop| shop.map().homes == homes);

    shop.order(Order::SetMoveBudget(60_000)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(1)));
    let reason = shop.order(Order::CancelDrain(CellId(1))).unwrap_err();
    assert!(reason.contains("emptied already"), "{reason}");
}

#[test]
fn every_cell_has_a_fair_share_after_a_cell_is_added_during_a_drain_that_is_then_cancelled() {
    let mut shop = Shop::open_with(9, 6, Settings { move_budget: 10.into(), ..hashed() });
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("the new cell is a home", |shop| is_home_to_any(shop, CellId(2)));

    shop.order(Order::CancelDrain(CellId(0))).unwrap();
    shop.trade_until("each has a third of the slots", |shop| {
        let mut counts = [0; 3];
        for (slots, home) in shop.map().homes.runs() {
            counts[usize::from(home.0)] += usize::from(slots.last.0 - slots.first.0) + 1;
        }
        counts.iter().all(|&count| count >= 65_536 / 3)
    });
}

#[test]
fn a_drain_moves_the_seat_of_a_dead_host_of_the_coordinator_first() {
    let mut shop = Shop::open(9, 9);
    let host = shop.coordinator_leader().unwrap();
    let dead = (host + 1) % 3;
    shop.wipe(dead);
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.trade_for(seconds(2));
    assert!(
        !shop.map().coordinator.servers.contains(&ServerId(dead))
            || shop.map().coordinator.generation == 0
    );

    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(0)));
    shop.order(Order::SetMoveBudget(70_000)).unwrap();
}

#[test]
fn a_drain_that_is_cancelled_at_any_moment_ends_or_leaves_a_working_cell() {
    let (mut cancelled, mut too_late) = (0, 0);
    for delay_ms in (0..3000).step_by(200) {
        let mut shop = Shop::open(6, 6);
        let homes = shop.map().homes.clone();
        shop.order(Order::DrainCell(CellId(1))).unwrap();
        shop.run(std::time::Duration::from_millis(delay_ms));
        if shop.order(Order::CancelDrain(CellId(1))).is_ok() {
            cancelled += 1;
            shop.run(seconds(3));
            shop.trade_until("its slots are back", |shop| shop.map().homes == homes);
        } else {
            too_late += 1;
            shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(1)));
        }
    }
    assert!(cancelled > 0 && too_late > 0, "{cancelled} were cancelled, and {too_late} too late");
}

#[test]
fn a_server_is_not_replaced_just_after_another_of_its_group_has_died() {
    // Servers 0 to 2 host the coordinator as well as their cell.
    for first in [3, 0] {
        let mut shop = Shop::open(7, 6);
        shop.run(seconds(2));
        let host = shop.coordinator_leader().unwrap();
        let mut others = (first..first + 3).filter(|&server| server != host);
        let (dead, leaver) = (others.next().unwrap(), others.next().unwrap());
        let map = shop.map();

        shop.kill(dead);
        let order = Order::Replace(ServerId(leaver));
        shop.give(host, RequestId(1), order);
        shop.wait_until("the order is answered", |cluster| !cluster.notices.is_empty());

        let answer = shop.notices.remove(0);
        assert!(matches!(answer, Notice::Ordered { result: Err(_), .. }), "{answer:?}");
        assert_eq!(shop.map(), map);
        shop.write(ITEMS);
        shop.order(Order::SetMoveBudget(70_000)).unwrap();
    }
}

fn set_short_of_space(shop: &Shop, cell: CellId, is_short: bool) {
    for server in shop.map().cell(cell).unwrap().seats.servers {
        let folder = shop.servers[server.0 as usize].folder.borrow();
        folder.disks[&Group::Cell(cell)].set_short_of_space(is_short);
    }
}

/// Gives an order without writing meanwhile, since a short cell refuses new keys.
fn is_accepted(shop: &mut Shop, order: Order) -> bool {
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), order);
    shop.wait_until("the order is answered", |cluster| !cluster.notices.is_empty());
    matches!(shop.notices.remove(0), Notice::Ordered { result: Ok(_), .. })
}

#[test]
fn a_cell_that_its_drain_made_short_of_space_takes_its_slots_back_and_can_be_drained_again() {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 0.into(), ..hashed() });
    let (keys, homes) = (fill(&mut shop, CellId(1), 6000, 1), shop.map().homes.clone());
    set_short_of_space(&shop, CellId(1), true);
    assert!(is_accepted(&mut shop, Order::DrainCell(CellId(1))));
    shop.wait_until("its slots have gone", |it| !is_home_to_any(it, CellId(1)));

    assert!(is_accepted(&mut shop, Order::CancelDrain(CellId(1))));
    shop.wait_until("its slots are back", |it| it.map().homes == homes);

    assert!(is_accepted(&mut shop, Order::DrainCell(CellId(1))));
    assert!(is_accepted(&mut shop, Order::SetMoveBudget(1_000_000)));
    shop.wait_until("the cell is gone", |it| it.map().live_cells().count() == 1);
    assert_present(&mut shop, keys);
}

// Expected to fail: bug 189.
#[test]
#[should_panic(expected = "the other cell has room")]
fn a_key_can_grow_while_it_waits_in_a_cell_that_its_drain_made_short_of_space() {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 600.into(), ..hashed() });
    let keys = fill(&mut shop, CellId(1), 6000, 1);
    assert!(is_accepted(&mut shop, Order::DrainCell(CellId(1))));
    shop.wait_until("its slots have gone", |it| !is_home_to_any(it, CellId(1)));
    set_short_of_space(&shop, CellId(1), true);
    shop.run(seconds(2));
    for key in &keys[..20] {
        let written = shop.try_change(vec![Change::set(key.clone(), "longer")]);
        assert!(
            matches!(written[..], [Written::Applied { .. }]),
            "{written:?}, though the other cell has room"
        );
    }
}

#[test]
fn a_drain_that_waits_for_disk_space_says_so_and_ends_once_there_is_some() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    let says_so = |shop: &Shop| {
        shop.nodes()
            .flat_map(|(_, it)| it.waits(shop.now))
            .any(|it| it.cause.contains("short of space"))
    };
    assert!(is_accepted(&mut shop, Order::DrainCell(CellId(1))));
    set_short_of_space(&shop, CellId(0), true);
    shop.run(seconds(5));
    assert!(!shop.is_removed(CellId(1)) && says_so(&shop));

    set_short_of_space(&shop, CellId(0), false);
    shop.wait_until("the cell is gone", |it| it.map().live_cells().count() == 1);
    assert!(!says_so(&shop));
}

#[test]
fn a_drain_that_the_other_disks_cannot_take_is_refused() {
    let mut shop = Shop::open(6, 6);
    set_short_of_space(&shop, CellId(0), true);
    shop.run(seconds(3));
    assert!(!is_accepted(&mut shop, Order::DrainCell(CellId(1))), "the drain was accepted");
}

#[test]
fn a_drain_gives_nothing_to_a_cell_whose_disks_are_short_if_another_has_room() {
    let mut shop = Shop::open(9, 9);
    set_short_of_space(&shop, CellId(0), true);
    shop.run(seconds(3));
    let share = crate::share_of_slots(&shop, CellId(0));
    assert!(is_accepted(&mut shop, Order::DrainCell(CellId(2))));
    shop.wait_until("the cell is gone", |it| it.map().live_cells().count() == 2);
    assert_eq!(crate::share_of_slots(&shop, CellId(0)), share);
}
