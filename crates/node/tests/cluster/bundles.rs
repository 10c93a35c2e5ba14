//! Servers that hold copies of other cells' items, by an operator's order. The shop checks every answer.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::WallClock;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Edit, Written};
use huddle_node::Node;
use huddle_router::{Found, Options, Output, Port, Want};
use huddle_state::Command;
use huddle_wire::bundles::{BundleCounts, COPIES_PER_PERMIT};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::copies::GrantorSays;
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash, Map, RequestId, ServerId, Settings};

use crate::harness::{Cluster, Packet};
use crate::holders::{fill, packet, session};
use crate::seconds;
use crate::sessions::time_to_write;
use crate::shop::{ITEMS, Shop, hashed, key};

pub const SET: Range<u32> = 0..40;
const SMALL: u32 = 15;
pub const LARGE: u32 = 24;
/// Longer than a dead holder delays a write.
const FENCING: Duration = Duration::from_millis(500);
/// The present router then enrols anew, and borrows from no owner that is down by then.
pub const EARLIER_ROUTERS_FORGOTTEN: Duration = Duration::from_secs(8);
const MOMENT: Duration = Duration::from_millis(50);

pub fn open(servers: u32, settings: Settings) -> Shop {
    open_on(Cluster::new(servers, servers, settings))
}

pub fn open_on(cluster: Cluster) -> Shop {
    let mut shop = Shop::stock(cluster);
    shop.restart_router(Options::default());
    shop.run(seconds(3));
    shop
}

/// The set has a bundle on a follower, whose cell doesn't own its first item.
fn holding(servers: u32, settings: Settings) -> (Shop, u32) {
    let mut shop = open(servers, settings);
    let owner = home(&shop, 0);
    let will_do = |&(_, node): &(u32, &Node)| {
        node.cell().is_some_and(|cell| cell.id() != owner && !cell.replica().leads())
    };
    let holder = shop.nodes().filter(will_do).last().unwrap().0;
    bundle(&mut shop, SET, holder);
    assert_eq!(shop.query(SET, Want::Values).servers, [ServerId(holder)]);
    (shop, holder)
}

/// Returns how many copies were paid for.
pub fn bundle(shop: &mut Shop, items: Range<u32>, holder: u32) -> u32 {
    let cells = shop.map().cells.len();
    for cell in 0..cells {
        let (leader, keys) =
            (shop.leader_of(CellId(cell as u16)).unwrap(), items.clone().map(key).collect());
        shop.tell(leader, Control::Copy { id: RequestId(1), holder: ServerId(holder), keys });
    }
    shop.wait_until("all have answered", |cluster| cluster.notices.len() == cells);
    shop.run(FENCING);
    shop.notices
        .drain(..)
        .map(|it| if let Notice::Moved { count, .. } = it { count } else { 0 })
        .sum()
}

fn home(shop: &Shop, item: u32) -> CellId {
    shop.map().home(KeyHash::of(&key(item)))
}

pub fn holders_of(shop: &mut Shop, leader: u32, item: u32) -> Vec<ServerId> {
    shop.tell(leader, Control::GetCopyHolders { id: RequestId(1), item: KeyHash::of(&key(item)) });
    shop.wait_until("it answers", |cluster| !cluster.notices.is_empty());
    let Notice::CopyHolders { holders, .. } = shop.notices.remove(0) else { unreachable!() };
    holders
}

pub fn counts(shop: &Shop, server: u32) -> BundleCounts {
    let node = shop.servers[server as usize].node.as_ref().unwrap();
    node.status(shop.now).cell.unwrap().bundles
}

/// It hears from no leader of another cell, though routers reach it.
fn deafen(shop: &mut Shop, holder: u32) {
    shop.loses = Box::new(
        move |packet| matches!(packet, Packet::Peer { to, message: PeerMessage::ToHolder(_), .. } if to.0 == holder),
    );
}

fn read_until_bundled(shop: &mut Shop) {
    assert!((0..1000).any(|_| shop.read(SET) == 1), "the set is never read in one visit");
}

fn is_revocation(packet: &Packet) -> bool {
    matches!(packet, Packet::Peer { message: PeerMessage::ToHolder(it), .. }
        if matches!(it.body, GrantorSays::Revoke(_)))
}

#[test]
fn writes_deletes_and_moves_are_seen_at_once() {
    for servers in [SMALL, LARGE] {
        let (mut shop, holder) = holding(servers, hashed());
        for item in 0..20 {
            match item % 3 {
                0 => shop.write(item..item + 1),
                1 => _ = shop.gather(item..item + 1, CellId(3)),
                _ => {
                    shop.delete(item..item + 1);
                    (0..20).for_each(|_| _ = shop.read(SET));
                    shop.write(item..item + 1);
                }
            }
            let hits = counts(&shop, holder).hits;
            (0..100).for_each(|_| _ = shop.read(SET));
            assert!(counts(&shop, holder).hits > hits);
        }
        assert!(counts(&shop, holder).revoked > 0);
    }
}

#[test]
fn the_first_reads_of_an_item_that_is_being_written_go_to_its_leader_and_do_not_wait() {
    let (mut shop, holder) = holding(SMALL, hashed());
    let leader = shop.leader_of(home(&shop, 0)).unwrap();
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::ToGrantor(_), .. }));
    let write = shop.begin_write(vec![Change::set(key(0), "new")]);
    shop.run(MOMENT);
    assert_eq!(counts(&shop, holder).revoked, 1);
    let began = shop.now;
    for _ in 0..5 {
        let answered = shop.query(SET, Want::Values);
        assert_eq!(answered.found[0], Found::Value(shop.expected(0).unwrap()));
        assert!(answered.fanout == 2 && answered.servers.contains(&ServerId(leader)));
    }
    assert!(shop.now - began < MOMENT && !shop.finished.contains_key(&write));
}

#[test]
fn further_reads_of_it_wait_at_the_holder_for_its_new_value() {
    let (mut shop, _) = holding(SMALL, hashed());
    for round in 0..20 {
        (0..20).for_each(|_| _ = shop.read(SET));
        let write = shop.begin_write(vec![Change::set(key(0), format!("{round}"))]);
        shop.wait_until("the leader has it", |cluster| cluster.network.iter().any(is_revocation));
        let now = shop.router_clock();
        for _ in 0..16 {
            shop.router().read(now, Vec::from_iter(SET.map(key)), Want::Values).unwrap();
        }
        let answered = shop.query(SET, Want::Values);
        assert_eq!(
            (&answered.found[0], answered.fanout),
            (&Found::Value(format!("{round}").into()), 1)
        );
        shop.finish(write);
        shop.write(0..1);
    }
}

#[test]
fn they_go_to_the_owner_if_that_value_does_not_come() {
    let (mut shop, holder) = holding(SMALL, hashed());
    (0..20).for_each(|_| _ = shop.read(SET));
    let lost = Rc::new(RefCell::new(0));
    shop.loses = Box::new({
        let lost = lost.clone();
        move |packet| {
            let is_value = matches!(packet, Packet::Peer { message: PeerMessage::ToHolder(it), .. }
                if matches!(it.body, GrantorSays::Grant(..) | GrantorSays::Push(..)));
            *lost.borrow_mut() += u32::from(is_value);
            is_value
        }
    });
    shop.write(0..1);
    let began = shop.now;
    let reads = [(); 32]
        .map(|()| shop.router().read(began, Vec::from_iter(SET.map(key)), Want::Values).unwrap());
    for read in reads {
        let Output::Answered(_, answered) = shop.finish(read) else { panic!("it was refused") };
        assert_eq!(answered.found[0], Found::Value(shop.expected(0).unwrap()));
    }
    assert!(*lost.borrow() > 0 && shop.now - began < FENCING, "{:?}", shop.now - began);
    // The rest of the bundle stays in use.
    shop.run(FENCING);
    let read_at = |_| shop.query(SET, Want::Values).servers;
    assert!((0..20).map(read_at).any(|it| it.len() == 2 && it.contains(&ServerId(holder))));
}

#[test]
fn a_key_that_the_bundle_lacks_is_read_at_an_idle_leader() {
    let (mut shop, holder) = holding(LARGE, Settings::default());
    (0..100).for_each(|_| _ = shop.read(SET));
    for item in SET.end..SET.end + 20 {
        let leader = shop.leader_of(home(&shop, item)).unwrap();
        let answered = shop.query_keys(SET.chain([item]).map(key).collect(), Want::Values);
        assert!(answered.servers.iter().all(|it| [holder, leader].contains(&it.0)), "{item}");
    }
}

#[test]
fn a_copy_that_is_only_written_is_soon_sent_no_more_values() {
    let (mut shop, holder) = holding(SMALL, hashed());
    for _ in 0..50 {
        shop.write(0..1);
        shop.run(MOMENT);
    }
    assert!((1..10).contains(&counts(&shop, holder).revoked));
}

#[test]
fn a_dead_holder_fails_no_read_and_delays_only_writes_to_its_items_until_it_is_fenced() {
    let (mut shop, holder) = holding(SMALL, hashed());
    shop.kill(holder);

    let (began, change) = (shop.now, Change::set(key(0), "new"));
    let held = shop.begin_write(vec![change]);
    let neighbour =
        (100..200).find(|&item| home(&shop, item) == home(&shop, 0)).expect("some are there");
    shop.write(neighbour..neighbour + 1);
    (0..20).for_each(|_| _ = shop.read(1..SET.end));
    assert!(!shop.finished.contains_key(&held), "the write didn't wait for the holder's copy");

    let results = shop.end_write(held);
    assert_eq!(results, [Written::Applied { existed: true }]);
    assert!(shop.now - began < FENCING);
}

#[test]
fn a_holder_that_has_stopped_cleanly_delays_no_write() {
    let (mut shop, holder) = holding(LARGE, hashed());
    let now = shop.now;
    shop.node(holder).resign(now);
    shop.wait_until("it may exit", |it| it.nodes().any(|(_, node)| node.may_exit(it.now)));
    shop.kill(holder);
    assert!(time_to_write(&mut shop, 0..1) < MOMENT);
    shop.read(SET);
}

#[test]
fn a_restarted_holder_is_given_bundles_again() {
    let (mut shop, holder) = holding(LARGE, hashed());
    shop.kill(holder);
    shop.start(holder);
    shop.wait_until_ready();
    shop.read(SET);
    // The first pushes name its former session.
    (0..2).for_each(|_| _ = bundle(&mut shop, SET, holder));
    read_until_bundled(&mut shop);
    shop.run(seconds(4));
    assert!(time_to_write(&mut shop, 0..1) < MOMENT, "its former session wasn't fenced");
}

#[test]
fn a_fenced_holder_keeps_its_bytes_and_is_sent_only_what_has_changed() {
    for servers in [SMALL, LARGE] {
        let (mut shop, holder) = holding(servers, hashed());
        let before = counts(&shop, holder);
        deafen(&mut shop, holder);
        assert!(time_to_write(&mut shop, 0..1) < FENCING);
        // Its peers tell it of the fence, and its first requests go unanswered.
        (0..300).for_each(|_| _ = shop.read(SET));
        shop.loses = Box::new(|_| false);
        read_until_bundled(&mut shop);
        let after = counts(&shop, holder);
        assert_eq!(
            (after.copies, after.pushed, after.refilled),
            (before.copies, before.pushed, after.refilled.min(4))
        );
        assert_eq!(after.fences, 1);
    }
}

#[test]
fn a_router_and_a_holder_that_are_both_cut_from_the_owner_pass_no_old_value() {
    let (mut shop, holder) = holding(6, hashed());
    let owners = shop.map().cell(home(&shop, 0)).unwrap().seats.servers;
    deafen(&mut shop, holder);
    let router = shop.freeze_router();
    shop.write(0..1);
    shop.thaw_router(router);
    shop.cut_from_router =
        owners.into_iter().flat_map(|it| [(it, Port::Data), (it, Port::Peer)]).collect();
    assert_eq!(shop.query(SET, Want::Values).found[0], Found::Unreachable, "a copy was old");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_holder_that_ignores_its_peers_fence_is_caught() {
    planted::plant(Some(Bug::IgnorePeersFence));
    a_router_and_a_holder_that_are_both_cut_from_the_owner_pass_no_old_value();
}

#[test]
fn a_bundle_outlasts_elections_and_the_next_leader_revokes_its_copies() {
    let (mut shop, holder) = holding(LARGE, hashed());
    let copies = counts(&shop, holder).copies;
    for cell in [home(&shop, 0), CellId(holder as u16 / 3)] {
        let leader = shop.leader_of(cell).unwrap();
        shop.kill(leader);
        shop.run(seconds(5));
        assert_eq!(counts(&shop, holder).copies, copies);
    }
    read_until_bundled(&mut shop);
    assert!(time_to_write(&mut shop, 0..1) < MOMENT);
    assert_eq!(shop.read(SET), 1);
    assert_eq!((counts(&shop, holder).revoked, counts(&shop, holder).fences), (1, 0));
}

#[test]
fn a_copy_is_not_used_past_its_expiry_though_its_owner_is_down() {
    let mut shop = open(LARGE, hashed());
    shop.run(EARLIER_ROUTERS_FORGOTTEN);
    let expire = Operation::Expire {
        deadline: Deadline::AfterMillis(600_000),
        only_if: ExpireIf::default(),
    };
    shop.try_change(vec![Change { key: key(0), edit: Edit::Run(vec![expire]) }]);
    let owner = u32::from(home(&shop, 0).0);
    bundle(&mut shop, SET, (owner + 1) % 8 * 3);
    (3 * owner..3 * owner + 3).for_each(|server| shop.kill(server));
    let finds_value =
        |shop: &mut Shop| matches!(shop.query(SET, Want::Values).found[0], Found::Value(_));
    assert!((0..3).any(|_| finds_value(&mut shop)));
    for server in (0..LARGE).filter(|server| server / 3 != owner) {
        shop.node(server).set_wall_clock(WallClock { offset_micros: 3_600_000_000 });
    }
    shop.run(seconds(3));
    assert!(!finds_value(&mut shop), "a copy had expired");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy had expired")]
fn a_holder_that_hides_the_expiry_is_caught() {
    planted::plant(Some(Bug::LendWithoutExpiry));
    a_copy_is_not_used_past_its_expiry_though_its_owner_is_down();
}

#[test]
fn a_leader_that_dies_leaves_no_permit_of_a_copy_to_be_spent_again() {
    const BUDGET: u32 = 8;
    let mut shop = open(9, Settings { move_budget: u64::from(BUDGET).into(), ..hashed() });
    let (leader, holder) = (shop.leader_of(CellId(2)).unwrap(), ServerId(5));
    let owned = Vec::from_iter(ITEMS.filter(|&item| home(&shop, item) == CellId(2)).map(key));
    for copied in [0..10, 10..50] {
        let (count, keys) = (copied.end as u64, owned[copied].to_vec());
        shop.tell(leader, Control::Copy { id: RequestId(1), holder, keys });
        while counts(&shop, holder.0).copies < count {
            assert!(shop.now.micros < 60_000_000, "set-up: the copies arrive");
            shop.step();
        }
    }
    shop.kill(leader);
    shop.run(seconds(3));
    shop.notices.clear();
    let moved = shop.gather(ITEMS, CellId(0));
    assert!(moved + 50 / COPIES_PER_PERMIT <= BUDGET, "{moved} items moved");
}

#[test]
fn the_minute_of_a_copy_that_waits_begins_only_once_it_is_sent() {
    let mut shop = open(9, Settings { move_budget: 1.into(), ..hashed() });
    let (leader, holder) = (shop.leader_of(CellId(2)).unwrap(), ServerId(5));
    let keys = ITEMS.filter(|&item| home(&shop, item) == CellId(2)).map(key).take(10).collect();
    let spent = |shop: &mut Shop| shop.overview().unwrap().paid_for_copies_last_minute;

    deafen(&mut shop, holder.0);
    shop.tell(leader, Control::Copy { id: RequestId(1), holder, keys });
    shop.wait_until("they are paid for", |cluster| !cluster.notices.is_empty());
    shop.notices.clear();
    shop.run(Duration::from_millis(600));
    assert_eq!((counts(&shop, holder.0).copies, spent(&mut shop)), (0, 0));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    assert_eq!((counts(&shop, holder.0).copies, spent(&mut shop)), (10, 1));
}

#[test]
fn a_leader_that_was_deposed_during_a_pause_sends_no_copy_whose_minute_has_begun() {
    let mut shop = open(9, hashed());
    let (leader, holder) = (shop.leader_of(CellId(2)).unwrap(), 5);
    bundle(&mut shop, SET, holder);
    let unbundled = (SET.end..ITEMS.end).filter(|&item| home(&shop, item) == CellId(2));
    let keys = unbundled.map(key).collect();
    shop.tell(leader, Control::Copy { id: RequestId(1), holder: ServerId(holder), keys });
    let is_push = |packet: &Packet| {
        matches!(packet, Packet::Peer { message: PeerMessage::ToHolder(it), .. }
            if matches!(it.body, GrantorSays::Push(..)))
    };
    let is_for_leader = move |it: &Packet| matches!(it, Packet::Peer { to, .. } if to.0 == leader);
    shop.wait_until("it proposes the payment", |cluster| {
        let replica = cluster.node(leader).cell().unwrap().replica();
        let mut commands = replica.unapplied(0).map(|it| Command::decode(&it.command));
        commands.any(|it| matches!(it, Some(Command::PayForCopies { .. })))
    });
    let paused = shop.servers[leader as usize].node.take();
    shop.step();
    let unread = Vec::from_iter(shop.network.iter().filter(|it| is_for_leader(it)).cloned());
    shop.run(seconds(5));
    shop.loses = Box::new(is_for_leader);
    shop.servers[leader as usize].node = paused;
    unread.into_iter().for_each(|packet| _ = shop.deliver(packet));
    for _ in 0..1000 {
        shop.step();
        assert!(!shop.network.iter().any(is_push), "a copy was sent late");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was sent late")]
fn a_leader_that_sends_them_without_its_lease_is_caught() {
    planted::plant(Some(Bug::PushWithoutLease));
    a_leader_that_was_deposed_during_a_pause_sends_no_copy_whose_minute_has_begun();
}

#[test]
fn copies_and_moves_share_one_budget() {
    const BUDGET: u64 = 12;
    let mut shop = open(SMALL, Settings { move_budget: BUDGET.into(), ..hashed() });
    let copied = bundle(&mut shop, ITEMS, 14);
    assert!((80..=BUDGET as u32 * COPIES_PER_PERMIT).contains(&copied), "{copied} were copied");
    assert_eq!(counts(&shop, 14).copies, u64::from(copied));
    assert_eq!(shop.gather(SET, CellId(0)), 0);
    let overview = shop.overview().unwrap();
    assert_eq!((overview.moved_total, overview.paid_for_copies_last_minute), (0, BUDGET));
    shop.run(seconds(62));
    assert!(shop.gather(SET, CellId(0)) > 0);
}

#[test]
fn copies_give_way_to_the_servers_own_items() {
    const CAPACITY_BYTES: u64 = 40_000;
    let (mut shop, holder) =
        holding(SMALL, Settings { capacity_bytes: CAPACITY_BYTES, ..hashed() });

    for item in 1000..5000 {
        _ = shop.try_change(vec![Change::set(key(item), [0; 50].as_slice())]);
        shop.read(SET);
        for (_, node) in shop.nodes() {
            let cell = node.status(shop.now).cell.expect("none is a spare");
            assert!(cell.bytes + cell.bundles.bytes <= CAPACITY_BYTES);
        }
    }
    assert!(shop.status_of(CellId(holder as u16 / 3)).bytes > CAPACITY_BYTES * 98 / 100);
}

#[test]
fn a_leader_names_the_holders_of_an_item() {
    let (mut shop, holder) = holding(SMALL, hashed());
    let item = KeyHash::of(&key(0));
    let leader = shop.leader_of(shop.map().home(item)).expect("it has one");
    assert_eq!(holders_of(&mut shop, leader, 0), [ServerId(holder)]);
}

/// A holder files a grant or a revocation under the cell that its message names.
#[test]
fn a_late_message_for_a_servers_former_cell_does_not_relabel_what_its_present_cell_says() {
    let mut shop = open(SMALL, hashed());
    let (present, former) = (CellId(1), CellId(2));
    let leader = shop.leader_of(present).unwrap();
    let labels = Rc::new(RefCell::new(Vec::new()));
    let seen = labels.clone();
    shop.loses = Box::new(move |packet| {
        if let Packet::Peer { message: PeerMessage::ToHolder(message), .. } = packet
            && matches!(message.body, GrantorSays::Grant(..))
        {
            seen.borrow_mut().push(message.cell);
        }
        false
    });
    for cell in [present, former] {
        shop.deliver(packet((cell, leader), session(7, 1), fill(0..1)));
    }
    shop.run(FENCING);
    assert_eq!(*labels.borrow(), [present]);
}

/// Promise 4: a lower capacity is confirmed only once nothing can pass it, and bundles count too.
#[test]
fn a_lower_capacity_is_not_confirmed_while_a_holder_that_is_behind_holds_more() {
    let (mut shop, holder) = holding(SMALL, hashed());
    let own_bytes = |node: &Node, now| node.status(now).cell.expect("none is a spare").bytes;
    let held =
        |node: &Node, now| own_bytes(node, now) + node.status(now).cell.unwrap().bundles.bytes;
    // It hears neither its own cell, nor the coordinator.
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, .. } = packet else { return false };
        to.0 == holder && (from.0 < 3 || from.0 / 3 == holder / 3)
    });

    let capacity = shop.nodes().map(|(_, node)| own_bytes(node, shop.now)).max().unwrap() + 10;
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::SetCapacity(capacity));
    let end = shop.now + seconds(5);
    while shop.now < end {
        shop.read(SET);
        let (now, promised) = (shop.now, shop.map().promised.capacity_bytes);
        let bytes = held(shop.node(holder), now);
        assert!(bytes <= promised, "server {holder} holds {bytes} bytes, of {promised}");
    }
}

#[test]
fn a_holder_keeps_no_copies_from_a_history_that_its_map_has_given_up() {
    let (mut shop, holder) = holding(SMALL, hashed());
    let own = shop.node(holder).cell().unwrap().id();
    let given_up = CellId((own.0 + 1) % 5);
    let at_stake = shop.locate(SET).into_iter().filter(|&cell| cell == given_up).count() as u64;
    let foreign = SET.filter(|&item| home(&shop, item) != own).count() as u64;
    assert!(at_stake > 0 && counts(&shop, holder).copies == foreign);

    // Nobody else hears of it.
    let mut map = Map::clone(&shop.map());
    map.version += 1;
    map.losses.cells.push(huddle_wire::recovery::Losses::history_of(given_up));
    let (from, to) = (map.coordinator.servers[0], ServerId(holder));
    shop.deliver(Packet::Peer { from, to, message: PeerMessage::Map(map.into()) });
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Map(_), .. }));
    shop.run(FENCING);
    assert_eq!(counts(&shop, holder).copies, foreign - at_stake);
}
