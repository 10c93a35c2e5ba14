//! Bug 492: a flush leaves all of a commit, or none of it.

use bytes::Bytes;
use huddle_wire::commit::Commit;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::flush::{FlushId, FlushMessage, FlushReply, FlushRequest};
use huddle_wire::keyspace::Database;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::step::Step;
use huddle_wire::{CellId, Group, RequestId};

use super::{
    CELLS, ask, call, count_left, end, hold, hold_for, holding, insist, mark, marking, moves,
};
use crate::commits::{is_decide, on_all, step};
use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::{Shop, hashed};
use crate::tool::{try_recover, wait_until_mended};

#[track_caller]
fn assert_whole(shop: &mut Shop, keys: &[Bytes]) {
    assert!([0, keys.len()].contains(&count_left(shop, keys)), "a write was left in part");
}

fn kill_leader(shop: &mut Shop, cell: usize) {
    let leader = shop.leader_of(CELLS[cell]).unwrap();
    shop.kill(leader);
}

#[test]
fn no_write_is_left_in_part_whenever_it_comes() {
    for phase in 0..12 {
        let mut shop = Shop::open(9, 9);
        let by_cell = [0, 1, 2].map(|cell| shop.keys_of(cell, 18));
        let mut sent = Vec::new();
        // Some only overwrite, and so may hold their keys together.
        let mut send = |shop: &mut Shop| {
            for (command, word) in [("set", "1"), ("incrby", "1"), ("set", "2")] {
                let keys = Vec::from_iter(by_cell.iter().map(|it| it[sent.len()].clone()));
                sent.push((shop.begin(on_all(command, &keys, &[word])), keys));
                shop.run(seconds(phase) / 1000);
            }
        };
        let (mut order, database) = (CELLS, (phase % 2 == 0).then(Database::default));
        order.rotate_left(phase as usize % 3);
        for cell in order {
            send(&mut shop);
            insist(&mut shop, cell, holding(database));
        }
        let holds = hold_for(&mut shop, database);
        for hold in holds {
            send(&mut shop);
            mark(&mut shop, &[hold]);
        }
        end(&mut shop, &holds);
        for (ticket, keys) in sent {
            shop.end(ticket).unwrap();
            assert_whole(&mut shop, &keys);
        }
    }
}

#[test]
fn nor_is_one_that_is_decided_long_after_it_was_prepared() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.loses = Box::new(is_decide);
    let ticket = shop.begin(on_all("set", &keys, &["1"]));
    let decide = shop.intercept(is_decide);
    let holds = hold(&mut shop);
    mark(&mut shop, &holds);
    shop.loses = Box::new(|_| false);
    shop.deliver_late(decide);
    let _it_may_have_been_cancelled = shop.end(ticket);
    end(&mut shop, &holds);
    assert_whole(&mut shop, &keys);
}

#[test]
fn nor_one_that_has_keys_of_another_database_too() {
    let mut shop = Shop::open_with(9, 9, hashed());
    let (keys, mut others) = (shop.spread_keys(), shop.keys_of(0, 12));
    let mut commit = on_all("set", &keys, &["1"]);
    for key in &mut others {
        let step = step("set", key, &["1"]);
        Database::new(9).unwrap().qualify(key);
        commit.steps.push(Step { key: key.clone(), ..step });
    }
    let holds = hold(&mut shop);
    shop.commit(Commit::of(commit.steps[keys.len()..].to_vec()))
        .expect("their database isn't held");
    mark(&mut shop, &holds[..1]);
    shop.commit(commit).unwrap();
    mark(&mut shop, &holds[1..]);
    end(&mut shop, &holds);
    assert_eq!([&keys, &others].map(|it| count_left(&mut shop, it)), [3, 12]);
}

#[test]
fn a_new_leader_keeps_writes_on_several_cells_waiting() {
    for cell in [0, 1, 2] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        let holds = hold(&mut shop);
        kill_leader(&mut shop, cell);
        let ticket = shop.begin(on_all("set", &keys, &["1"]));
        while shop.leader_of(CELLS[cell]).is_none() {
            shop.run(seconds(1) / 10);
            if cell > 0 {
                ask(&mut shop, CELLS[0], holding(Some(Database::default())));
            }
        }
        for hold in holds {
            mark(&mut shop, &[hold]);
            shop.run(seconds(1) / 25);
        }
        shop.end(ticket).unwrap();
        end(&mut shop, &holds);
        assert_eq!(count_left(&mut shop, &keys), 3);
    }
}

#[test]
fn the_cells_finish_a_flush_whose_caller_died_after_the_first_mark() {
    let faults: [fn(&mut Shop); 4] = [
        |_| {},
        |shop| kill_leader(shop, 0),
        |shop| kill_leader(shop, 1),
        |shop| {
            (0..9).for_each(|server| shop.kill(server));
            (0..9).for_each(|server| shop.start(server));
        },
    ];
    for fault in faults {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        shop.commit(on_all("set", &keys, &["1"])).unwrap();
        let holds = hold(&mut shop);
        mark(&mut shop, &holds[..1]);
        fault(&mut shop);
        shop.run(seconds(13));
        assert_eq!(count_left(&mut shop, &keys), 0, "a write was left in part");
    }
}

#[test]
fn a_caller_that_dies_before_it_deletes_nothing_and_stops_writes_for_under_two_seconds() {
    for asked in [&CELLS[..], &CELLS[1..]] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        shop.commit(on_all("set", &keys, &["1"])).unwrap();
        asked.iter().for_each(|&cell| _ = insist(&mut shop, cell, holding(None)));
        let start = shop.now;
        shop.commit(on_all("incr", &keys, &[])).unwrap();
        assert!((seconds(1)..seconds(2)).contains(&(shop.now - start)), "{:?}", shop.now - start);
        assert_eq!(shop.values(&keys), ["2"; 3]);
        assert_eq!(ask(&mut shop, CELLS[0], holding(None)), FlushReply::Lapsed);
    }
}

#[test]
fn a_cell_that_was_down_for_the_marks_deletes_its_old_keys_and_no_new_one() {
    let mut shop = Shop::open(9, 9);
    let (keys, new) = (shop.spread_keys(), shop.keys_of(1, 100).split_off(1));
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    let holds = hold(&mut shop);
    (3..6).for_each(|server| shop.kill(server));
    mark(&mut shop, &[holds[0], holds[2]]);
    shop.run(seconds(16));
    (3..6).for_each(|server| shop.start(server));
    // Writes reach it before the news does.
    shop.loses = Box::new(|it| says(it, |_| true));
    let tickets = Vec::from_iter(new.chunks(1).map(|key| {
        shop.run(seconds(1) / 25);
        (shop.begin(on_all("set", key, &["1"])), key[0].clone())
    }));
    shop.loses = Box::new(|_| false);
    let confirmed =
        Vec::from_iter(tickets.into_iter().filter_map(|(it, key)| shop.end(it).ok().map(|_| key)));
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &keys), 0);
    assert!(!confirmed.is_empty());
    assert_eq!(count_left(&mut shop, &confirmed), confirmed.len(), "it deleted a new key");
}

/// Writes a new key of the second cell every 200 ms, and gives those that were confirmed.
fn keep_writing(shop: &mut Shop, count: usize) -> Vec<Bytes> {
    let tickets = Vec::from_iter(shop.keys_of(1, count).into_iter().map(|key| {
        let ticket = shop.begin(on_all("set", std::slice::from_ref(&key), &["1"]));
        shop.run(seconds(1) / 5);
        (ticket, key)
    }));
    tickets.into_iter().filter_map(|(it, key)| shop.end(it).ok().map(|_| key)).collect()
}

/// Bug 502. Such a cell keeps its leader and its lease.
#[test]
fn a_deciding_cell_whose_disks_hang_costs_the_others_no_later_write() {
    for (is_marking, writes) in [(true, 10), (true, 50), (false, 50)] {
        let mut shop = Shop::open(9, 9);
        let spread = [1, 2].map(|cell| shop.keys_of(cell, 60).remove(59));
        let set_syncs = |shop: &Shop, at_once| {
            for server in &shop.servers[..3] {
                server.folder.borrow().disks[&Group::Cell(CELLS[0])].set_syncs_at_once(at_once);
            }
        };
        let held_at = hold(&mut shop)[0].1;
        set_syncs(&shop, false);
        if is_marking {
            let (leader, request) = (shop.leader_of(CELLS[0]).unwrap(), marking(held_at));
            shop.tell(leader, Control::Flush { id: RequestId(1), flush: FlushId(7), request });
        }
        shop.run(seconds(2));
        let confirmed = keep_writing(&mut shop, writes);
        set_syncs(&shop, true);
        shop.run(seconds(3));
        assert_eq!(count_left(&mut shop, &confirmed), confirmed.len(), "it deleted a new key");
        shop.commit(on_all("set", &spread, &["1"])).expect("the holds have ended");
    }
}

fn says(packet: &Packet, is_meant: fn(&FlushMessage) -> bool) -> bool {
    let Packet::Peer { to, message: PeerMessage::Cell { message, .. }, .. } = packet else {
        return false;
    };
    let is_it = |it: &MoveMessage| matches!(it, MoveMessage::Flush(_, it) if is_meant(it));
    (3..6).contains(&to.0)
        && matches!(message, CellMessage::Move { messages, .. } if messages.iter().any(is_it))
}

/// Bug 502. It has waited in a socket while its link was cut, or its cell paused.
#[test]
fn nor_does_a_late_word_that_the_flush_is_undecided() {
    for is_from_caller in [false, true] {
        let mut shop = Shop::open(9, 9);
        let holds = hold(&mut shop);
        let is_undecided = |it: &Packet| says(it, |it| matches!(it, FlushMessage::Undecided));
        shop.wait_until("it is sent", |shop| shop.network.iter().any(is_undecided));
        let at = shop.network.iter().position(is_undecided).unwrap();
        let late = shop.network.remove(at).unwrap();
        shop.loses = Box::new(|it| says(it, |_| true));
        mark(&mut shop, &holds[..1]);
        shop.run(seconds(3));
        match is_from_caller {
            true => _ = ask(&mut shop, CELLS[1], holding(Some(Database::default()))),
            false => _ = shop.deliver(late),
        }
        let key = shop.keys_of(1, 1);
        let ticket = shop.begin(on_all("set", &key, &["1"]));
        shop.run(seconds(1) / 20);
        shop.loses = Box::new(|_| false);
        shop.end(ticket).unwrap();
        end(&mut shop, &holds);
        assert_eq!(count_left(&mut shop, &key), 1, "it deleted a new key");
    }
}

/// A write on all cells is confirmed. A flush then loses its caller, and for 20 s its deciding cell.
fn lose_the_deciding_cell(has_marked: bool) -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(11, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    let holds = hold(&mut shop);
    let is_news = |it: &MoveMessage| matches!(it, MoveMessage::Flush(..));
    shop.loses = Box::new(move |it| {
        matches!(it, Packet::Peer { message: PeerMessage::Cell { message, .. }, .. }
            if matches!(message, CellMessage::Move { messages, .. } if messages.iter().any(is_news)))
    });
    mark(&mut shop, &holds[..usize::from(has_marked)]);
    (0..3).for_each(|server| shop.kill(server));
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(19));
    (shop, keys)
}

/// Bug 545.
#[test]
fn the_others_wait_for_a_deciding_cell_that_is_down_and_then_do_as_it_did() {
    for (has_marked, left) in [(true, 0), (false, 3)] {
        let (mut shop, keys) = lose_the_deciding_cell(has_marked);
        assert_eq!(count_left(&mut shop, &keys[1..]), 2, "reads go on");
        (0..3).for_each(|server| shop.start(server));
        shop.run(seconds(10));
        assert_eq!(count_left(&mut shop, &keys), left, "a write was left in part");
        shop.commit(on_all("set", &keys, &["2"])).unwrap();
    }
}

#[test]
fn a_recovery_ends_that_wait_whether_it_salvages_the_cell_or_gives_it_up() {
    for (has_marked, is_salvaged) in [(true, true), (false, true), (true, false), (false, false)] {
        let (mut shop, keys) = lose_the_deciding_cell(has_marked);
        if is_salvaged {
            shop.start(0);
        }
        try_recover(&mut shop, &[]).unwrap();
        wait_until_mended(&mut shop);
        shop.restart_router(Default::default());
        shop.run(seconds(3));
        if is_salvaged {
            assert_whole(&mut shop, &keys);
        }
        shop.commit(on_all("set", &keys, &["2"])).unwrap();
    }
}

/// Bug 581.
#[test]
fn whole_cells_do_alike_if_the_deciding_cell_is_lost_or_forgets_its_mark() {
    for is_salvaged in [false, true] {
        let mut shop = Shop::open(11, 9);
        let keys = shop.spread_keys();
        shop.commit(on_all("set", &keys, &["1"])).unwrap();
        shop.run(seconds(1));
        shop.kill(0);
        shop.run(seconds(3));
        let holds = hold(&mut shop);
        shop.loses = Box::new(|it| says(it, |_| true));
        mark(&mut shop, &[holds[0], holds[2]]);
        (1..3).for_each(|server| shop.kill(server));
        if is_salvaged {
            shop.start(0);
        }
        shop.run(seconds(5));
        // The second cell has no news for longer than a mend takes.
        shop.loses = Box::new(|it| says(it, |it| *it == FlushMessage::Marked));
        try_recover(&mut shop, &[]).unwrap();
        shop.run(seconds(30));
        shop.loses = Box::new(|_| false);
        wait_until_mended(&mut shop);
        shop.restart_router(Default::default());
        shop.run(seconds(3));
        assert_whole(&mut shop, &keys[1..]);
        shop.commit(on_all("set", &keys, &["2"])).unwrap();
    }
}

/// Bug 580.
#[test]
fn a_deciding_cell_ends_its_drain_only_once_all_have_heard_of_its_mark() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    let holds = hold(&mut shop);
    shop.loses = Box::new(|it| says(it, |_| true));
    mark(&mut shop, &[holds[0], holds[2]]);
    order(&mut shop, Order::DrainCell(CELLS[0])).unwrap();
    shop.run(seconds(60));
    kill_leader(&mut shop, 1);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(20));
    assert_eq!(count_left(&mut shop, &keys), 0, "a write was left in part");
    assert!(shop.is_removed(CELLS[0]), "the drain ends");
}

/// Bug 580.
#[test]
fn a_deciding_cell_may_be_drained_while_a_cell_that_holds_is_down() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    let holds = hold(&mut shop);
    (6..9).for_each(|server| shop.kill(server));
    mark(&mut shop, &holds[..2]);
    _ = order(&mut shop, Order::DrainCell(CELLS[0]));
    shop.run(seconds(60));
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    assert_eq!(count_left(&mut shop, &keys), 0, "a write was left in part");
}

#[test]
fn an_item_that_tries_to_move_between_the_marks_stays_with_the_rest_of_its_write() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.keys_of(0, 2);
    let holds = hold(&mut shop);
    mark(&mut shop, &holds[..1]);
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    moves(&mut shop, &keys[0], CELLS[0], CELLS[1]);
    mark(&mut shop, &holds[1..]);
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &keys), 2);
}

#[test]
fn flushes_that_follow_each_other_closely_let_a_write_through() {
    let mut shop = Shop::open(9, 9);
    let (keys, start) = (shop.spread_keys(), shop.now);
    let (mut ids, mut ticket, mut open) = (0.., None, None);
    // Each is released only once the next holds, unless that must wait.
    while shop.now - start < seconds(4) {
        let flush = FlushId(ids.next().unwrap());
        let tell_all = |shop: &mut Shop, flush, request, cells: &[CellId]| {
            let control = Control::Flush { id: RequestId(1), flush, request };
            Vec::from_iter(cells.iter().map(|&cell| call(shop, cell, control.clone()))).remove(0)
        };
        let begun = tell_all(&mut shop, flush, FlushRequest::Begin, &CELLS[..1]);
        let has_begun = matches!(begun, Notice::Flush { reply: FlushReply::Begun, .. });
        if has_begun {
            tell_all(&mut shop, flush, holding(None), &CELLS);
            ticket = ticket.or_else(|| Some(shop.begin(on_all("set", &keys, &["1"]))));
        }
        if let Some(last) = std::mem::replace(&mut open, has_begun.then_some(flush)) {
            tell_all(&mut shop, last, FlushRequest::Release, &CELLS);
        }
    }
    shop.end(ticket.unwrap()).unwrap();
}

#[cfg(debug_assertions)]
mod planted_bugs {
    use huddle_base::planted::{self, Bug};

    use super::*;

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_commit_between_two_marks_is_caught() {
        planted::plant(Some(Bug::CommitAcrossFlush));
        no_write_is_left_in_part_whenever_it_comes();
    }

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_hold_beside_a_prepared_share_is_caught() {
        planted::plant(Some(Bug::HoldBesideShares));
        nor_is_one_that_is_decided_long_after_it_was_prepared();
    }

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_cell_that_ignores_the_first_mark_is_caught() {
        planted::plant(Some(Bug::IgnoreDecidingMark));
        the_cells_finish_a_flush_whose_caller_died_after_the_first_mark();
    }

    #[test]
    #[should_panic(expected = "it deleted a new key")]
    fn a_write_under_an_old_hold_is_caught() {
        planted::plant(Some(Bug::WriteUnderOldHold));
        a_cell_that_was_down_for_the_marks_deletes_its_old_keys_and_no_new_one();
    }

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_cell_that_gives_up_unasked_is_caught() {
        planted::plant(Some(Bug::GiveUpHoldUnasked));
        the_others_wait_for_a_deciding_cell_that_is_down_and_then_do_as_it_did();
    }

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_cell_that_leaves_with_its_mark_untold_is_caught() {
        planted::plant(Some(Bug::LeaveWithUntoldMark));
        a_deciding_cell_may_be_drained_while_a_cell_that_holds_is_down();
    }

    #[test]
    #[should_panic(expected = "a write was left in part")]
    fn a_cell_that_gives_up_for_a_lost_one_is_caught() {
        planted::plant(Some(Bug::TrustLostDecider));
        whole_cells_do_alike_if_the_deciding_cell_is_lost_or_forgets_its_mark();
    }

    #[test]
    #[should_panic(expected = "it deleted a new key")]
    fn so_is_a_write_after_late_news() {
        planted::plant(Some(Bug::WriteUnderOldHold));
        nor_does_a_late_word_that_the_flush_is_undecided();
    }
}
