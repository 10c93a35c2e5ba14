//! A real router's copies, through freezes, elections and the loss of panels. The shop checks every answer.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::WallClock;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Edit, Written};
use huddle_router::{Found, Port, Want};
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::copies::{GrantorSays, ToHolder};
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::peer::PeerMessage;
use huddle_wire::usage::CpuTime;
use huddle_wire::{CellId, CellStage, KeyHash, RequestId, ServerId};

use crate::fence_storms::fence_frame;
use crate::harness::{FrozenRouter, Packet};
use crate::shop::{Shop, key};
use crate::write_offs::confine_router;
use crate::{seconds, tool};

const SET: Range<u32> = 0..40;
/// Too few cells for panels, and enough for two.
const SMALL: u32 = 9;
const LARGE: u32 = 24;
const MOMENT: Duration = Duration::from_millis(50);

/// Items are loud only in a busy cluster.
fn busy(servers: u32) -> Shop {
    let mut shop = Shop::open(servers, servers);
    for _ in 0..4 {
        shop.run(seconds(1));
        let now = shop.now;
        let cpu = CpuTime { busy_micros: now.micros / 2, ..CpuTime::default() };
        (0..servers).for_each(|server| shop.node(server).handle_cpu_time(now, cpu));
    }
    shop
}

/// Its router has a copy of every item of the set.
fn holding(servers: u32) -> Shop {
    let mut shop = busy(servers);
    read_until_copied(&mut shop);
    shop
}

fn read_until_copied(shop: &mut Shop) {
    assert!((0..300).any(|_| shop.read(SET) == 0), "the set is never copied");
}

/// It hears from no leader, so only its reads can tell it of a fence.
fn thaw_unwarned(shop: &mut Shop, router: FrozenRouter) {
    shop.thaw_router(router);
    let servers = (0..shop.servers.len() as u32).map(ServerId);
    shop.cut_from_router = servers.map(|server| (server, Port::Peer)).collect();
}

/// What `pick` makes of the packets from now on.
pub fn watch<T: 'static>(shop: &mut Shop, pick: fn(&Packet) -> Option<T>) -> Rc<RefCell<Vec<T>>> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let all = Rc::clone(&seen);
    shop.loses = Box::new(move |packet| {
        all.borrow_mut().extend(pick(packet));
        false
    });
    seen
}

fn to_holder(packet: &Packet) -> Option<GrantorSays> {
    let Packet::Notice(_, Notice::Copies(ToHolder { body, .. })) = packet else { return None };
    Some(body.clone())
}

pub fn time_to_write(shop: &mut Shop, items: Range<u32>) -> Duration {
    let began = shop.now;
    shop.write(items);
    shop.now - began
}

#[test]
fn a_frozen_holder_delays_a_cell_once_and_wakes_to_the_new_values() {
    for servers in [SMALL, LARGE] {
        let mut shop = holding(servers);
        let router = shop.freeze_router();
        let cells = shop.locate(SET);
        let neighbour = (1..SET.end).find(|&it| cells[it as usize] == cells[0]).unwrap();
        assert!((175..250).contains(&time_to_write(&mut shop, 0..1).as_millis()));
        assert!(time_to_write(&mut shop, neighbour..neighbour + 1) < MOMENT);
        thaw_unwarned(&mut shop, router);
        shop.read(SET);
    }
}

#[test]
fn it_delays_a_commit_on_all_cells_by_under_half_a_second() {
    for servers in [SMALL, LARGE] {
        let mut shop = holding(servers);
        let router = shop.freeze_router();
        let waited = time_to_write(&mut shop, SET);
        assert!(waited < Duration::from_millis(500), "{waited:?}");
        thaw_unwarned(&mut shop, router);
        shop.read(SET);
    }
}

#[test]
fn it_delays_writes_that_take_the_cells_in_turn_by_as_little() {
    for servers in [SMALL, LARGE, 54] {
        let mut shop = holding(servers);
        let in_turn =
            |shop: &mut Shop| SET.map(|it| time_to_write(shop, it..it + 1)).sum::<Duration>();
        let router = shop.freeze_router();
        let waited = in_turn(&mut shop) - in_turn(&mut shop);
        assert!(waited < Duration::from_millis(500), "{waited:?} with {servers} servers");
        thaw_unwarned(&mut shop, router);
        shop.read(SET);
    }
}

#[test]
fn a_holder_that_has_closed_its_session_delays_no_write() {
    let mut shop = holding(LARGE);
    let now = shop.router_clock();
    shop.router().close_session(now);
    shop.run(MOMENT);
    let router = shop.freeze_router();
    assert!(time_to_write(&mut shop, SET) < MOMENT);
    thaw_unwarned(&mut shop, router);
    assert!(shop.read(SET) > 0);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "not Some")]
fn one_that_goes_on_using_it_is_caught() {
    planted::plant(Some(Bug::UseCopyAfterClosing));
    a_holder_that_has_closed_its_session_delays_no_write();
}

#[test]
fn a_fenced_holder_is_sent_only_the_values_that_have_changed() {
    let mut shop = holding(LARGE);
    let router = shop.freeze_router();
    shop.write(0..1);
    shop.thaw_router(router);
    let told = watch(&mut shop, to_holder);
    read_until_copied(&mut shop);
    let has_value =
        |it: &&GrantorSays| matches!(it, GrantorSays::Grant(_, Some(it)) if it.stored.is_some());
    assert_eq!(told.borrow().iter().filter(has_value).count(), 1);
}

#[test]
fn rosters_and_fences_outlast_a_power_cut() {
    for writes_first in [false, true] {
        let mut shop = holding(SMALL);
        let router = shop.freeze_router();
        if writes_first {
            shop.write(0..1);
        }
        (0..SMALL).for_each(|server| shop.kill(server));
        (0..SMALL).for_each(|server| shop.start(server));
        shop.wait_until_ready();
        if !writes_first {
            shop.write(0..1);
        }
        thaw_unwarned(&mut shop, router);
        shop.read(SET);
    }
}

#[test]
fn copies_stay_in_use_through_an_election_and_the_next_leader_revokes_them() {
    for (servers, is_silent) in [(SMALL, false), (SMALL, true), (LARGE, false), (LARGE, true)] {
        let mut shop = holding(servers);
        let (cell, told) = (CellId(1), watch(&mut shop, to_holder));
        let (old, item) = (shop.leader_of(cell).unwrap(), shop.native_of(cell));
        match is_silent {
            true => shop.servers[old as usize].node = None,
            false => shop.kill(old),
        }
        while shop.leader_of(cell).is_none() {
            assert_eq!(shop.read(SET), 0);
        }
        // Any visit to the cell shows the new leader.
        shop.locate(item..item + 1);
        let waited = time_to_write(&mut shop, item..item + 1);
        assert!(waited < 3 * MOMENT, "{waited:?} with {servers} servers; silent: {is_silent}");
        let end = shop.now + seconds(5);
        while shop.now < end {
            assert!(shop.read(SET) <= 1);
        }
        assert!(!told.borrow().iter().any(|it| matches!(it, GrantorSays::Ended(_))));
    }
}

fn cells_asked_for_the_set(shop: &mut Shop) -> BTreeSet<CellId> {
    let asked =
        watch(shop, |it| if let Packet::Request(_, it) = it { Some(it.cell) } else { None });
    assert_eq!(shop.read(SET), 0);
    asked.take().into_iter().collect()
}

#[test]
fn one_panel_speaks_for_all_owners_unless_panels_are_off() {
    let mut shop = holding(LARGE);
    assert_eq!(cells_asked_for_the_set(&mut shop).len(), 4);
    shop.order(Order::UsePanels(false)).unwrap();
    shop.write(SET);
    shop.run(seconds(2));
    read_until_copied(&mut shop);
    assert_eq!(cells_asked_for_the_set(&mut shop).len(), 8);
}

#[test]
fn another_panel_speaks_for_a_cell_that_is_down() {
    let mut shop = holding(LARGE);
    let cell = u32::from(cells_asked_for_the_set(&mut shop).last().unwrap().0);
    (3 * cell..3 * cell + 3).for_each(|server| shop.kill(server));
    (0..1000).for_each(|_| assert_eq!(shop.read(SET), 0));
}

fn set_new(shop: &mut Shop, item: u32) -> bool {
    matches!(shop.try_change(vec![Change::set(key(item), "new")])[..], [Written::Applied { .. }])
}

#[test]
fn once_panels_are_off_no_write_needs_them_even_for_a_holder_that_died_before() {
    let mut shop = holding(LARGE);
    let item = shop.native_of(CellId(0));
    shop.freeze_router();
    assert_eq!(crate::recovery::order(&mut shop, Order::UsePanels(false)), Ok(Effect::Done));
    (12..LARGE).for_each(|server| shop.kill(server));
    assert!(set_new(&mut shop, item));
}

#[test]
fn panels_are_not_called_off_while_a_dead_holder_cannot_be_fenced() {
    let mut shop = holding(LARGE);
    shop.freeze_router();
    (12..LARGE).for_each(|server| shop.kill(server));
    shop.run(seconds(4));
    assert_eq!(crate::recovery::order(&mut shop, Order::UsePanels(false)), Ok(Effect::Pending));
    (12..LARGE).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    assert_eq!(crate::recovery::order(&mut shop, Order::UsePanels(false)), Ok(Effect::Done));
}

#[test]
fn while_a_whole_panel_is_down_only_a_silent_holders_items_cannot_be_written() {
    for uses_panels in [true, false] {
        let mut shop = busy(LARGE);
        shop.order(Order::UsePanels(uses_panels)).unwrap();
        shop.write(SET);
        shop.run(seconds(2));
        read_until_copied(&mut shop);
        let (item, map) = (shop.native_of(CellId(0)), shop.map());
        let uncopied = (SET.end..).find(|&it| map.home(KeyHash::of(&key(it))).0 == 0).unwrap();
        (12..LARGE).for_each(|server| shop.kill(server));
        shop.freeze_router();
        assert_eq!(set_new(&mut shop, item), !uses_panels);
        assert!(set_new(&mut shop, uncopied));
        (21..LARGE).for_each(|server| shop.start(server));
        assert!(set_new(&mut shop, item));
    }
}

#[test]
fn a_recovery_that_gives_up_a_whole_panel_needs_the_operators_word_and_frees_those_items() {
    let mut shop = holding(36);
    let item = shop.native_of(CellId(0));
    (24..36).for_each(|server| shop.kill(server));
    let router = shop.freeze_router();
    assert!(!set_new(&mut shop, item));
    shop.run(seconds(4));
    assert!(tool::recover(&mut shop, &[], &[8, 9, 10, 11]).needs_others_off);
    tool::wait_until_mended(&mut shop);
    shop.write(item..item + 1);
    thaw_unwarned(&mut shop, router);
    assert!(shop.query(SET, Want::Values).found.iter().all(|it| *it == Found::Unreachable));
}

#[test]
fn a_panel_whose_cell_was_drained_speaks_for_nobody() {
    // The router keeps to one of the two panels.
    for (drained, owner) in [(3, 4), (7, 0)].map(|it| (CellId(it.0), CellId(it.1))) {
        let mut shop = busy(LARGE);
        let map = shop.map();
        let set = Vec::from_iter(SET.map(key).filter(|it| map.home(KeyHash::of(it)) != drained));
        assert!((0..300).any(|_| shop.query_keys(set.clone(), Want::Values).fanout == 0));
        let router = shop.freeze_router();
        shop.loses = Box::new(move |packet| {
            // Heralds would tell the panel's other cells of the fence, though no rule needs that.
            fence_frame(packet).is_some_and(|(_, to)| to.0 / 12 == u32::from(drained.0 / 4))
                || matches!(packet, Packet::Peer { to, message: PeerMessage::Map(map), .. }
                if to.0 / 3 == drained.0.into() && map.cell(drained).unwrap().stage == CellStage::Removed)
        });
        let host = shop.coordinator_leader().unwrap();
        shop.give(host, RequestId(1), Order::DrainCell(drained));
        shop.wait_until("it is gone", |it| {
            it.map().cell(drained).unwrap().stage == CellStage::Removed
        });
        shop.run(seconds(2));
        let item = shop.native_of(owner);
        assert!(set_new(&mut shop, item));
        thaw_unwarned(&mut shop, router);
        let first = u32::from(drained.0 / 4) * 12;
        confine_router(&mut shop, first..first + 12);
        let position = set.iter().position(|it| *it == key(item)).unwrap();
        let found = shop.query_keys(set, Want::Values).found;
        assert_eq!(found[position], Found::Unreachable, "a copy was old");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_router_that_believes_such_a_panel_is_caught() {
    planted::plant(Some(Bug::HideRetirement));
    a_panel_whose_cell_was_drained_speaks_for_nobody();
}

#[test]
fn an_item_that_expired_during_a_freeze_stays_gone_when_the_clocks_are_set_back() {
    let mut shop = busy(SMALL);
    let expire = Operation::Expire {
        deadline: Deadline::AfterMillis(600_000),
        only_if: ExpireIf::default(),
    };
    shop.try_change(vec![Change { key: key(0), edit: Edit::Run(vec![expire]) }]);
    read_until_copied(&mut shop);
    let router = shop.freeze_router();
    for offset_micros in [3_600_000_000, 0] {
        (0..SMALL).for_each(|server| shop.node(server).set_wall_clock(WallClock { offset_micros }));
        shop.run(seconds(3));
        shop.forget(0..1);
        shop.read(0..1);
    }
    thaw_unwarned(&mut shop, router);
    assert!(matches!(shop.query(SET, Want::Values).found[0], Found::Absent(_)), "a copy was old");
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_leader_that_deletes_it_without_revoking_is_caught() {
    planted::plant(Some(Bug::ExpireWithoutRevoking));
    an_item_that_expired_during_a_freeze_stays_gone_when_the_clocks_are_set_back();
}

// Expected to fail: bug 335.
#[test]
#[should_panic(expected = "a sound cell's key can't be written")]
fn a_dead_panel_and_a_silent_holder_stop_no_write_to_a_sound_cell() {
    let mut shop = holding(LARGE);
    let item = shop.native_of(CellId(0));
    (12..LARGE).for_each(|server| shop.kill(server));
    shop.freeze_router();
    assert!(set_new(&mut shop, item), "a sound cell's key can't be written");
}
