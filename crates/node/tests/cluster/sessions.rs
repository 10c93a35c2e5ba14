//! A real router's copies, through freezes and elections. The shop checks every answer.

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
use huddle_wire::copies::{GrantorSays, ToHolder};
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::usage::CpuTime;
use huddle_wire::{CellId, ServerId};

use crate::harness::{FrozenRouter, Packet};
use crate::seconds;
use crate::shop::{Shop, key};

const SET: Range<u32> = 0..40;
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
fn each_owner_speaks_for_its_copies() {
    assert_eq!(cells_asked_for_the_set(&mut holding(LARGE)).len(), 8);
}

fn set_new(shop: &mut Shop, item: u32) -> bool {
    matches!(shop.try_change(vec![Change::set(key(item), "new")])[..], [Written::Applied { .. }])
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

#[test]
fn dead_cells_and_a_silent_holder_stop_no_write_to_a_sound_cell() {
    let mut shop = holding(LARGE);
    let item = shop.native_of(CellId(0));
    (12..LARGE).for_each(|server| shop.kill(server));
    shop.freeze_router();
    assert!(set_new(&mut shop, item), "a sound cell's key can't be written");
}
