//! A server's copies, through freezes, power cuts and elections. The shop checks every answer.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, WallClock};
use huddle_commands::changes::{Change, Edit};
use huddle_node::Node;
use huddle_router::{Found, Want};
use huddle_wire::copies::GrantorSays;
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, ServerId};

use crate::bundles::{EARLIER_ROUTERS_FORGOTTEN, LARGE, SET, bundle, counts, open};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, hashed, key};

const SMALL: u32 = 9;
const MOMENT: Duration = Duration::from_millis(50);
const OWNER: CellId = CellId(1);

/// A follower of the last cell has a copy of every other item of the set.
fn holding(servers: u32) -> (Shop, u32) {
    hold(open(servers, hashed()))
}

fn hold(mut shop: Shop) -> (Shop, u32) {
    shop.run(EARLIER_ROUTERS_FORGOTTEN);
    let leader = shop.leader_of(CellId(shop.servers.len() as u16 / 3 - 1)).unwrap();
    let holder = leader / 3 * 3 + (leader + 1) % 3;
    bundle(&mut shop, SET, holder);
    assert_eq!(shop.query(SET, Want::Values).servers, [ServerId(holder)]);
    (shop, holder)
}

/// A server that is paused with its clock. The router asks it nothing meanwhile.
struct Frozen(u32, Option<Node>, Time);

fn freeze(shop: &mut Shop, holder: u32) -> Frozen {
    Frozen(holder, shop.servers[holder as usize].node.take(), shop.now)
}

/// It hears from no owner, so only its peers can tell it of a fence.
fn thaw_unwarned(shop: &mut Shop, Frozen(holder, node, since): Frozen) {
    let lag = shop.now - since;
    let server = &mut shop.servers[holder as usize];
    (server.node, server.clock_lag) = (node, lag);
    deafen(shop, holder);
}

fn deafen(shop: &mut Shop, holder: u32) {
    shop.loses = Box::new(
        move |it| matches!(it, Packet::Peer { to, message: PeerMessage::ToHolder(_), .. } if to.0 == holder),
    );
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
    let Packet::Peer { message: PeerMessage::ToHolder(it), .. } = packet else { return None };
    Some(it.body.clone())
}

pub fn time_to_write(shop: &mut Shop, items: Range<u32>) -> Duration {
    let began = shop.now;
    shop.write(items);
    shop.now - began
}

#[test]
fn a_frozen_holder_delays_a_cell_once_and_wakes_to_the_new_values() {
    for servers in [SMALL, LARGE] {
        let (mut shop, holder) = holding(servers);
        let cells = shop.locate(SET);
        let mut owned = SET.filter(|&it| cells[it as usize] == OWNER);
        let [item, neighbour] = [(); 2].map(|()| owned.next().unwrap());
        let frozen = freeze(&mut shop, holder);
        assert!((175..250).contains(&time_to_write(&mut shop, item..item + 1).as_millis()));
        assert!(time_to_write(&mut shop, neighbour..neighbour + 1) < MOMENT);
        thaw_unwarned(&mut shop, frozen);
        shop.read(SET);
    }
}

#[test]
fn it_delays_a_commit_on_all_cells_by_under_half_a_second() {
    for servers in [SMALL, LARGE] {
        let (mut shop, holder) = holding(servers);
        let frozen = freeze(&mut shop, holder);
        let waited = time_to_write(&mut shop, SET);
        assert!(waited < Duration::from_millis(500), "{waited:?}");
        thaw_unwarned(&mut shop, frozen);
        shop.read(SET);
    }
}

#[test]
fn it_delays_writes_that_take_the_cells_in_turn_by_as_little() {
    for servers in [SMALL, LARGE, 54] {
        let (mut shop, holder) = holding(servers);
        let in_turn =
            |shop: &mut Shop| SET.map(|it| time_to_write(shop, it..it + 1)).sum::<Duration>();
        let frozen = freeze(&mut shop, holder);
        let waited = in_turn(&mut shop) - in_turn(&mut shop);
        assert!(waited < Duration::from_millis(500), "{waited:?} with {servers} servers");
        thaw_unwarned(&mut shop, frozen);
        shop.read(SET);
    }
}

#[test]
fn a_holder_that_has_closed_its_session_delays_no_write() {
    let (mut shop, holder) = holding(LARGE);
    // No peer takes its bundle over, so the router goes on asking it.
    shop.loses = Box::new(|it| {
        let Packet::Peer { message: PeerMessage::Cell { message, .. }, .. } = it else {
            return false;
        };
        matches!(message, CellMessage::Gift(_))
    });
    let now = shop.now;
    shop.node(holder).resign(now);
    shop.wait_until("it gives up on its peers", |it| !it.node(holder).waits_for_relief());
    shop.run(MOMENT);
    deafen(&mut shop, holder);
    assert!(time_to_write(&mut shop, SET) < MOMENT);
    assert!(shop.read(SET) > 1);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "not Some")]
fn one_that_goes_on_using_it_is_caught() {
    planted::plant(Some(Bug::UseCopyAfterClosing));
    a_holder_that_has_closed_its_session_delays_no_write();
}

#[test]
fn rosters_and_fences_outlast_the_owners_power_cut() {
    for writes_first in [false, true] {
        let (mut shop, holder) = holding(SMALL);
        let item = shop.native_of(OWNER);
        let frozen = freeze(&mut shop, holder);
        if writes_first {
            shop.write(item..item + 1);
        }
        (0..6).for_each(|server| shop.kill(server));
        (0..6).for_each(|server| shop.start(server));
        shop.wait_until_ready();
        if !writes_first {
            shop.write(item..item + 1);
        }
        thaw_unwarned(&mut shop, frozen);
        (0..100).for_each(|_| _ = shop.read(SET));
    }
}

#[test]
fn copies_stay_in_use_through_an_election_and_the_next_leader_revokes_them() {
    for (servers, is_silent) in [(SMALL, false), (SMALL, true), (LARGE, false), (LARGE, true)] {
        let (mut shop, holder) = holding(servers);
        let told = watch(&mut shop, to_holder);
        let (old, item) = (shop.leader_of(OWNER).unwrap(), shop.native_of(OWNER));
        match is_silent {
            true => shop.servers[old as usize].node = None,
            false => shop.kill(old),
        }
        while shop.leader_of(OWNER).is_none() {
            assert_eq!(shop.read(SET), 1);
        }
        // Any visit to the cell shows the new leader.
        shop.locate(item..item + 1);
        let waited = time_to_write(&mut shop, item..item + 1);
        assert!(waited < 3 * MOMENT, "{waited:?} with {servers} servers; silent: {is_silent}");
        let end = shop.now + seconds(5);
        while shop.now < end {
            assert!(shop.read(SET) <= 2);
        }
        assert!(!told.borrow().iter().any(|it| matches!(it, GrantorSays::Ended(_))));
        assert_eq!(counts(&shop, holder).revoked, 1);
    }
}

#[test]
fn an_expired_item_stays_gone_at_a_deaf_holder_when_the_clocks_are_set_back() {
    let mut shop = open(SMALL, hashed());
    let item = shop.native_of(OWNER);
    let expire = Operation::Expire {
        deadline: Deadline::AfterMillis(600_000),
        only_if: ExpireIf::default(),
    };
    shop.try_change(vec![Change { key: key(item), edit: Edit::Run(vec![expire]) }]);
    let (mut shop, holder) = hold(shop);
    deafen(&mut shop, holder);
    for offset_micros in [3_600_000_000, 0] {
        for server in (0..SMALL).filter(|&it| it != holder) {
            shop.node(server).set_wall_clock(WallClock { offset_micros });
        }
        shop.run(seconds(3));
        shop.forget(item..item + 1);
        shop.locate(item..item + 1);
    }
    for _ in 0..500 {
        let found = shop.query(SET, Want::Values).found.remove(item as usize);
        assert!(matches!(found, Found::Absent(_)), "a copy was old");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy was old")]
fn a_leader_that_deletes_it_without_revoking_is_caught() {
    planted::plant(Some(Bug::ExpireWithoutRevoking));
    an_expired_item_stays_gone_at_a_deaf_holder_when_the_clocks_are_set_back();
}

#[test]
fn dead_cells_and_a_silent_holder_stop_no_write_to_a_sound_cell() {
    let (mut shop, holder) = holding(LARGE);
    let item = shop.native_of(CellId(0));
    (9..21).for_each(|server| shop.kill(server));
    freeze(&mut shop, holder);
    shop.write(item..item + 1);
}
