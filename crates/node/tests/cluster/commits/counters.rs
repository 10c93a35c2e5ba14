//! All leaders ask one live counter, which changes seldom, and queries get their answers even without any.

use std::time::Duration;

use bytes::Bytes;
use huddle_node::counter_candidates;
use huddle_wire::commit::Commit;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use super::stamps::{each, numbers, open, query_beside, slowest_write, values_of};
use super::{on_all, step};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

const SPARE: u32 = 9;

fn counter(shop: &Shop) -> u32 {
    counter_candidates(&shop.map())[0].0
}

fn start_spare(shop: &mut Shop) {
    shop.servers.push(Default::default());
    let spare = shop.servers.len() as u32 - 1;
    shop.start(spare);
}

/// Keys that are written in every millisecond take two rounds only if all cells' stamps can be compared.
#[track_caller]
fn assert_stamps_agree(shop: &mut Shop, keys: &[Bytes]) {
    let all = query_beside(shop, &each("incr", keys, &[]), values_of(keys));
    assert!(
        all.iter().all(|it| numbers(it).is_some() && it.requests <= 6),
        "stamps differ: {all:?}"
    );
}

fn is_stamp_from(packet: &Packet, counter: u32) -> bool {
    matches!(packet, Packet::Peer { from, message: PeerMessage::Issued(_), .. } if from.0 == counter)
}

/// Bug 627.
#[test]
fn three_dead_spares_leave_the_cluster_a_counter() {
    let (mut shop, keys) = open(3);
    (0..2).for_each(|_| start_spare(&mut shop));
    shop.run(seconds(3));
    (SPARE..SPARE + 3).for_each(|spare| shop.kill(spare));
    shop.run(seconds(5));
    assert_stamps_agree(&mut shop, &keys);
}

#[test]
fn all_leaders_leave_a_counter_that_one_of_them_misses() {
    let (mut shop, keys) = open(3);
    let leader = ServerId(shop.leader_of(CellId(1)).unwrap());
    shop.loses = Box::new(move |it| {
        is_stamp_from(it, SPARE) && matches!(it, Packet::Peer { to, .. } if *to == leader)
    });
    (0..3).for_each(|_| _ = slowest_write(&mut shop, &keys));
    assert_stamps_agree(&mut shop, &keys);
}

/// For 3 s each cell takes a write every 10 ms, and the spare's stamps are `late`. Then they are lost.
fn outlast_slow_spare(late: Duration) {
    let ((mut shop, keys), mut held) = (open(3), Vec::new());
    for millis in 0..3000 {
        if millis % 10 == 0 {
            each("incr", &keys, &[]).into_iter().for_each(|it| _ = shop.begin(it));
        }
        let (now, packets) = (shop.now, std::mem::take(&mut shop.network));
        let delay = |it: &Packet| if is_stamp_from(it, SPARE) { late } else { Duration::ZERO };
        held.extend(packets.into_iter().map(|it| (now + delay(&it), it)));
        shop.network.extend(held.extract_if(.., |it| it.0 <= now).map(|it| it.1));
        shop.step();
    }
    shop.network.extend(held.into_iter().map(|it| it.1));
    assert_ne!(counter(&shop), SPARE, "it still counts");
    shop.loses = Box::new(|it| is_stamp_from(it, SPARE));
    assert!(slowest_write(&mut shop, &keys) < Duration::from_millis(20));
    assert_stamps_agree(&mut shop, &keys);
}

#[test]
fn so_they_do_a_slow_one() {
    [150, 240].map(Duration::from_millis).into_iter().for_each(outlast_slow_spare);
}

#[test]
fn a_sound_counter_stays_when_a_spare_returns() {
    let (mut shop, _) = open(3);
    start_spare(&mut shop);
    shop.kill(SPARE);
    shop.run(seconds(5));
    assert_eq!(counter(&shop), SPARE + 1);
    shop.start(SPARE);
    shop.run(seconds(5));
    assert_eq!(counter(&shop), SPARE + 1);
}

#[test]
fn leaders_that_miss_every_counter_move_it_ever_more_seldom() {
    let (mut shop, keys) = open(3);
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Issued(_), .. }));
    slowest_write(&mut shop, &keys);
    let mut counters = Vec::from_iter((0..60).map(|_| (shop.run(seconds(1)), counter(&shop)).1));
    counters.dedup();
    assert!((2..=7).contains(&counters.len()), "{counters:?}");
}

/// Bug 626.
#[test]
fn without_any_counter_writes_go_on_and_queries_that_they_overtake_are_answered() {
    let (mut shop, keys) = open(3);
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Issued(_), .. }));
    assert!(slowest_write(&mut shop, &keys) < Duration::from_millis(300));
    assert!(slowest_write(&mut shop, &keys) < Duration::from_millis(20));
    for answered in query_beside(&mut shop, &each("incr", &keys, &[]), values_of(&keys)) {
        assert!(numbers(&answered).is_some(), "it has no answer: {answered:?}");
        // Nine rounds, its locks twice, and their end.
        assert!(answered.requests <= 12 * 3, "{answered:?}");
    }
    assert_eq!(shop.router().counters().queries_held, 20, "only locks make such answers agree");
    shop.commit(on_all("set", &keys, &["0"])).unwrap();
    let transfer = |(from, to)| Commit::of(vec![step("decr", from, &[]), step("incr", to, &[])]);
    let transfers = Vec::from_iter(keys.iter().zip(keys.iter().cycle().skip(1)).map(transfer));
    for answered in query_beside(&mut shop, &transfers, values_of(&keys)) {
        assert_eq!(numbers(&answered).map(|all| all.iter().sum()), Some(0), "{answered:?}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it has no answer")]
fn a_query_that_gives_up_early_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::GiveUpWhenPassed));
    without_any_counter_writes_go_on_and_queries_that_they_overtake_are_answered();
}

#[test]
#[cfg(debug_assertions)]
fn a_coordinator_that_names_no_counter_is_caught() {
    for test in [
        three_dead_spares_leave_the_cluster_a_counter,
        all_leaders_leave_a_counter_that_one_of_them_misses,
        so_they_do_a_slow_one,
        a_sound_counter_stays_when_a_spare_returns,
    ] {
        huddle_base::planted::plant(Some(huddle_base::planted::Bug::NameNoCounter));
        assert!(std::panic::catch_unwind(test).is_err());
    }
}
