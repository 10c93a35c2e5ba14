//! A server's peers speak for its copies, and fence them. The shop checks every answer.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::WallClock;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Edit, Written};
use huddle_router::{Found, Options, Output, Port, Ticket, Want};
use huddle_wire::coordination::Order;
use huddle_wire::copies::{GrantorSays, HolderSays};
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::vouching::FenceMessage;
use huddle_wire::{CellId, CellStage, RequestId, ServerId};

use crate::bundles::{EARLIER_ROUTERS_FORGOTTEN, LARGE, SET, bundle, counts, open};
use crate::harness::{FrozenRouter, Packet};
use crate::sessions::time_to_write;
use crate::shop::{Shop, hashed, key};
use crate::{seconds, tool};

const HALF_A_SECOND: Duration = Duration::from_millis(500);
const MOMENT: Duration = Duration::from_millis(50);
const OWNER: CellId = CellId(2);
const HOLDERS_CELL: CellId = CellId(5);

/// The set has a bundle on a follower, which the router has used.
struct Scene {
    shop: Shop,
    holder: u32,
    /// The other follower, which answers its checks.
    usual: u32,
    leader: u32,
    /// One of the set, which `OWNER` owns.
    item: u32,
}

fn scene() -> Scene {
    let mut shop = open(LARGE, hashed());
    shop.run(EARLIER_ROUTERS_FORGOTTEN);
    let leader = shop.leader_of(HOLDERS_CELL).unwrap();
    let [holder, usual] = [1, 2].map(|step| leader / 3 * 3 + (leader + step) % 3);
    bundle(&mut shop, SET, holder);
    let item = shop.native_of(OWNER);
    assert!(SET.contains(&item) && shop.read(SET) == 1);
    Scene { shop, holder, usual, leader, item }
}

fn between(packet: &Packet) -> Option<(u32, u32, &PeerMessage)> {
    let Packet::Peer { from, to, message } = packet else { return None };
    Some((from.0, to.0, message))
}

/// Those servers hear no others, and no others hear them. Routers still reach them.
fn isolate(shop: &mut Shop, servers: Vec<u32>) {
    shop.loses = Box::new(move |packet| {
        between(packet)
            .is_some_and(|(from, to, _)| servers.contains(&from) != servers.contains(&to))
    });
}

/// It hears of no ban.
fn thaw_unwarned(shop: &mut Shop, router: FrozenRouter) {
    shop.thaw_router(router);
    shop.cut_from_router = (0..LARGE).map(|server| (ServerId(server), Port::Peer)).collect();
}

fn is_written(shop: &mut Shop, item: u32) -> bool {
    matches!(shop.try_change(vec![Change::set(key(item), "new")])[..], [Written::Applied { .. }])
}

#[track_caller]
fn assert_not_old(shop: &mut Shop, item: u32) {
    let found = shop.query(SET, Want::Values).found.remove(item as usize);
    assert!([Found::Value("new".into()), Found::Unreachable].contains(&found), "a copy was old");
}

/// Has a test with a planted bug, which must fail with that message.
macro_rules! catches {
    ($name:ident, $bug:ident, $test:ident, $message:literal) => {
        #[test]
        #[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
        #[should_panic(expected = $message)]
        fn $name() {
            planted::plant(Some(Bug::$bug));
            $test();
        }
    };
}

#[test]
fn a_gathered_read_is_answered_while_all_but_two_servers_are_frozen() {
    let Scene { mut shop, holder, usual, .. } = scene();
    for server in (0..LARGE).filter(|it| ![holder, usual].contains(it)) {
        shop.servers[server as usize].node = None;
        shop.cut_from_router.extend([Port::Data, Port::Peer].map(|port| (ServerId(server), port)));
    }
    let end = shop.now + seconds(3);
    while shop.now < end {
        let began = shop.now;
        assert_eq!(shop.read(SET), 1);
        assert!(shop.now - began < MOMENT);
    }
    assert_eq!(shop.query(SET, Want::Values).servers_waited_for, 2);
}

/// Keeps so many queries under way that the router is busy, until a moment. Returns those that began then.
fn read_busily(shop: &mut Shop, until: impl Fn(&Shop) -> bool) -> Vec<Ticket> {
    loop {
        let is_last = until(shop);
        let now = shop.router_clock();
        let begin =
            |_| shop.router().read(now, SET.map(key).collect::<Vec<_>>(), Want::Values).unwrap();
        let tickets = Vec::from_iter((0..10).map(begin));
        shop.step();
        if is_last {
            return tickets;
        }
    }
}

/// Writes the item beside a busy router's reads. The holder hears of no revocation, nor of its fence.
fn write_past_unwarned_holder(mut shop: Shop, (holder, item): (u32, u32), cut_peer: Option<u32>) {
    // That opens connections to the holder's peers.
    (0..30).for_each(|_| _ = shop.locate(SET));
    let until = shop.now + MOMENT;
    read_busily(&mut shop, |it| it.now >= until);
    shop.loses = Box::new(move |packet| {
        between(packet).is_some_and(|(from, to, message)| {
            let is_warning = matches!(message, PeerMessage::ToHolder(_) | PeerMessage::Fence(_));
            to == holder && (is_warning || Some(from) == cut_peer)
        })
    });
    let write = shop.begin_write(vec![Change::set(key(item), "new")]);
    for ticket in read_busily(&mut shop, |it| it.finished.contains_key(&write)) {
        let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
        assert!(answered.found[item as usize] == Found::Value("new".into()), "a copy was old");
    }
}

#[test]
fn a_busy_router_takes_no_copy_of_a_session_that_its_witness_has_fenced() {
    let Scene { shop, holder, item, .. } = scene();
    write_past_unwarned_holder(shop, (holder, item), None);
}

catches!(
    one_that_overlooks_the_fence_is_caught,
    IgnoreWitnessFence,
    a_busy_router_takes_no_copy_of_a_session_that_its_witness_has_fenced,
    "a copy was old"
);

#[test]
fn nor_does_it_take_the_word_of_a_peer_that_the_holder_no_longer_names() {
    let Scene { mut shop, holder, usual, leader, item } = scene();
    shop.cut_from_router.extend([(ServerId(leader), Port::Data)]);
    shop.loses = Box::new(move |it| between(it).is_some_and(|it| (it.0, it.1) == (usual, holder)));
    shop.run(seconds(3));
    write_past_unwarned_holder(shop, (holder, item), Some(usual));
}

catches!(
    one_that_takes_any_witness_is_caught,
    CountUnnamedWitness,
    nor_does_it_take_the_word_of_a_peer_that_the_holder_no_longer_names,
    "a copy was old"
);

#[test]
fn a_router_that_has_heard_of_no_write_asks_a_holder_once() {
    let Scene { mut shop, holder, .. } = scene();
    let own = SET.into_iter().find(|&it| it == shop.native_of(HOLDERS_CELL)).unwrap();
    for first in 0..20 {
        (0..10).for_each(|_| _ = shop.read(SET));
        let router = shop.freeze_router();
        shop.write(first..first + 3);
        shop.write(own..own + 1);
        shop.run(MOMENT);
        shop.resume_router(router);
        let (visits, repeated) =
            (counts(&shop, holder).visits, shop.router().counters().queries_repeated);
        assert_eq!(shop.read(SET), 1);
        assert_eq!(counts(&shop, holder).visits, visits + 1);
        assert_eq!(shop.router().counters().queries_repeated, repeated);
    }
}

#[test]
fn a_holder_that_dies_with_a_peer_delays_a_write_by_under_half_a_second() {
    for count in [2, 3] {
        let Scene { mut shop, holder, usual, leader, item } = scene();
        [holder, usual, leader][..count]
            .iter()
            .for_each(|&it| shop.servers[it as usize].node = None);
        let waited = time_to_write(&mut shop, item..item + 1);
        assert!(waited < HALF_A_SECOND, "{waited:?} beside {count} dead servers");
        shop.run(HALF_A_SECOND);
        let other = shop.native_of(CellId(3));
        assert!(time_to_write(&mut shop, other..other + 1) < MOMENT, "another owner waited too");
    }
}

#[test]
fn a_router_takes_no_copies_of_a_banned_session() {
    let Scene { mut shop, holder, usual, item, .. } = scene();
    isolate(&mut shop, vec![holder, usual]);
    assert!(is_written(&mut shop, item));
    assert_not_old(&mut shop, item);
}

catches!(
    one_that_does_is_caught,
    IgnoreBan,
    a_router_takes_no_copies_of_a_banned_session,
    "a copy was old"
);

#[test]
fn a_router_takes_no_copies_of_an_owner_that_has_not_enrolled_it() {
    let Scene { mut shop, holder, usual, item, .. } = scene();
    isolate(&mut shop, vec![holder, usual]);
    assert!(is_written(&mut shop, item));
    shop.cut_from_router = (6..9).map(|server| (ServerId(server), Port::Peer)).collect();
    shop.restart_router(Options::default());
    for _ in 0..20 {
        shop.run(HALF_A_SECOND);
        assert_not_old(&mut shop, item);
    }
}

catches!(
    one_that_takes_them_is_caught,
    BorrowWithoutEnrolling,
    a_router_takes_no_copies_of_an_owner_that_has_not_enrolled_it,
    "a copy was old"
);

#[test]
fn a_router_that_has_been_forgotten_takes_no_copies_from_a_drained_cell() {
    let Scene { mut shop, holder, item, .. } = scene();
    // The cell never hears that it is gone, nor of the fence.
    shop.loses = Box::new(|packet| {
        between(packet).is_some_and(|(from, to, message)| match message {
            _ if to / 3 != HOLDERS_CELL.0.into() || from / 3 == to / 3 => false,
            PeerMessage::Map(map) => map.cell(HOLDERS_CELL).unwrap().stage == CellStage::Removed,
            message => matches!(message, PeerMessage::Fence(_)) || is_from_owner(message),
        })
    });
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::DrainCell(HOLDERS_CELL));
    shop.wait_until("it is sealed", |it| it.node(holder).cell().unwrap().is_sealed());
    let router = shop.freeze_router();
    shop.wait_until("it is gone", |it| {
        it.map().cell(HOLDERS_CELL).unwrap().stage == CellStage::Removed
    });
    assert!((0..10).any(|_| is_written(&mut shop, item)));
    thaw_unwarned(&mut shop, router);
    assert_not_old(&mut shop, item);
}

fn is_from_owner(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::ToHolder(it) if it.cell == OWNER)
}

#[test]
fn a_write_waits_while_a_holder_its_peer_and_a_router_are_all_silent() {
    let Scene { mut shop, holder, usual, item, .. } = scene();
    isolate(&mut shop, vec![holder, usual]);
    let router = shop.freeze_router();
    let neighbour = (SET.end..).find(|&it| shop.locate(it..it + 1) == [OWNER]).unwrap();
    let has_gone_in = is_written(&mut shop, item);
    assert!(is_written(&mut shop, neighbour));
    thaw_unwarned(&mut shop, router);
    if has_gone_in {
        assert_not_old(&mut shop, item);
    }
    shop.cut_from_router.clear();
    assert!((0..3).any(|_| is_written(&mut shop, item)));
    assert_not_old(&mut shop, item);
}

catches!(
    one_that_goes_by_one_peer_is_caught,
    FenceMissesPeer,
    a_write_waits_while_a_holder_its_peer_and_a_router_are_all_silent,
    "a copy was old"
);

#[test]
fn two_servers_of_a_cell_that_die_two_seconds_apart_need_no_ban() {
    for holder_dies_first in [false, true] {
        let Scene { mut shop, holder, usual, item, .. } = scene();
        let [first, second] = if holder_dies_first { [holder, usual] } else { [usual, holder] };
        shop.servers[first as usize].node = None;
        shop.run(seconds(2));
        shop.servers[second as usize].node = None;
        shop.freeze_router();
        assert!(time_to_write(&mut shop, item..item + 1) < HALF_A_SECOND);
    }
}

#[test]
fn other_cells_write_after_a_power_cut_that_leaves_any_one_machine_down() {
    for seat in 0..3 {
        let Scene { mut shop, item, .. } = scene();
        let down = 3 * u32::from(HOLDERS_CELL.0) + seat;
        shop.freeze_router();
        shop.servers.iter_mut().for_each(|it| it.node = None);
        (0..LARGE).for_each(|server| shop.kill(server));
        (0..LARGE).filter(|&it| it != down).for_each(|server| shop.start(server));
        shop.wait_until("the owner serves", |it| {
            it.nodes().any(|(id, node)| id == 6 && node.is_ready(it.now))
        });
        shop.run(seconds(2));
        assert!(time_to_write(&mut shop, item..item + 1) < HALF_A_SECOND);
    }
}

#[test]
fn a_holder_keeps_its_copies_while_its_peers_restart_in_turn() {
    let Scene { mut shop, holder, usual, leader, item } = scene();
    let before = counts(&shop, holder);
    for (peer, down_for) in [(usual, seconds(3)), (leader, MOMENT)] {
        shop.kill(peer);
        shop.run(down_for);
        shop.start(peer);
        shop.wait_until_ready();
        shop.run(seconds(1));
        assert_eq!(shop.read(SET), 1);
    }
    let after = counts(&shop, holder);
    assert_eq!((after.copies, after.refilled, after.fences), (before.copies, 0, 0));
    // The owner has the new peers, and needs them.
    shop.loses =
        Box::new(move |it| between(it).is_some_and(|it| it.1 == holder && it.0 / 3 != holder / 3));
    let router = shop.freeze_router();
    assert!(is_written(&mut shop, item));
    thaw_unwarned(&mut shop, router);
    assert_not_old(&mut shop, item);
}

#[test]
fn a_recovery_that_gives_up_a_holders_cell_frees_the_items_that_it_blocked() {
    let Scene { mut shop, item, .. } = scene();
    (15..18).for_each(|server| shop.kill(server));
    let router = shop.freeze_router();
    assert!(!is_written(&mut shop, item));
    shop.run(seconds(4));
    assert!(tool::recover(&mut shop, &[], &[HOLDERS_CELL.0]).needs_others_off);
    tool::wait_until_mended(&mut shop);
    assert!(is_written(&mut shop, item));
    thaw_unwarned(&mut shop, router);
    assert_not_old(&mut shop, item);
}

#[test]
fn another_machine_with_a_frozen_holders_id_does_not_speak_for_it() {
    stand_in_for_frozen_holder(false);
}

// Expected to fail: bug 556.
#[test]
#[should_panic(expected = "a copy was old")]
fn nor_does_one_that_has_its_address_and_its_folders_id() {
    stand_in_for_frozen_holder(true);
}

fn stand_in_for_frozen_holder(has_folders_id: bool) {
    let Scene { mut shop, holder, item, .. } = scene();
    let server = &mut shop.servers[holder as usize];
    let (frozen, folder) = (server.node.take(), std::mem::take(&mut server.folder));
    server.folder.borrow_mut().id = folder.borrow().id.filter(|_| has_folders_id);
    // Its cell hears neither of the second machine, nor from the owner.
    let leaves_cell = move |from: u32, to: u32| (from / 3 == holder / 3) != (to / 3 == holder / 3);
    shop.loses = Box::new(move |packet| {
        between(packet).is_some_and(|(from, to, message)| match [from, to].contains(&holder) {
            true => !leaves_cell(from, to),
            false => leaves_cell(from, to) && matches!(message, PeerMessage::Fence(_)),
        })
    });
    shop.start(holder);
    shop.wait_until("it has the seat", |it| it.node(holder).cell().is_some());
    assert!(is_written(&mut shop, item));
    let server = &mut shop.servers[holder as usize];
    (server.node, server.folder) = (frozen, folder);
    isolate(&mut shop, (15..18).collect());
    shop.run(seconds(1));
    (0..10).for_each(|_| assert_not_old(&mut shop, item));
}

catches!(
    one_that_does_speak_is_caught,
    AnswerForOtherFolder,
    another_machine_with_a_frozen_holders_id_does_not_speak_for_it,
    "a copy was old"
);

/// The owner dies, and the item then expires while the holder is frozen. That has just woken.
fn expire_in_a_freeze(Scene { mut shop, holder, item, .. }: Scene) -> (Shop, u32) {
    let expire = Operation::Expire {
        deadline: Deadline::AfterMillis(600_000),
        only_if: ExpireIf::default(),
    };
    (0..10).for_each(|_| _ = shop.read(SET));
    shop.try_change(vec![Change { key: key(item), edit: Edit::Run(vec![expire]) }]);
    shop.run(MOMENT);
    (6..9).for_each(|server| shop.kill(server));
    assert_eq!(shop.read(SET), 1);
    // No other owner has it fenced.
    shop.loses = Box::new(|it| {
        matches!(between(it), Some((.., PeerMessage::Fence(FenceMessage::Report { .. }))))
    });
    let frozen = shop.servers[holder as usize].node.take();
    shop.servers[holder as usize].clock_lag = seconds(3);
    for (_, server) in (0..).zip(&mut shop.servers) {
        server
            .node
            .iter_mut()
            .for_each(|it| it.set_wall_clock(WallClock { offset_micros: 3_600_000_000 }));
    }
    shop.run(seconds(3));
    shop.servers[holder as usize].node = frozen;
    shop.loses = Box::new(move |packet| {
        between(packet).is_some_and(|(_, to, message)| {
            to == holder && !matches!(message, PeerMessage::Cell { .. } | PeerMessage::Fence(_))
        })
    });
    (shop, item)
}

#[test]
fn a_frozen_holder_goes_by_its_peers_clock_though_the_owner_is_down() {
    let (mut shop, item) = expire_in_a_freeze(scene());
    for _ in 0..5 {
        let found = shop.query(SET, Want::Values).found.remove(item as usize);
        assert!(!matches!(found, Found::Value(_)), "a copy had expired");
    }
}

catches!(
    one_that_goes_by_its_own_is_caught,
    IgnorePeersClock,
    a_frozen_holder_goes_by_its_peers_clock_though_the_owner_is_down,
    "a copy had expired"
);

#[test]
fn a_busy_router_goes_by_the_clock_of_a_frozen_holders_witness() {
    let mut scene = scene();
    // That opens connections to the holder's peers.
    (0..30).for_each(|_| _ = scene.shop.locate(SET));
    let (mut shop, item) = expire_in_a_freeze(scene);
    for _ in 0..5 {
        let until = shop.now + Duration::from_millis(3);
        for ticket in read_busily(&mut shop, |it| it.now >= until) {
            let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
            assert!(
                !matches!(answered.found[item as usize], Found::Value(_)),
                "a copy had expired"
            );
        }
    }
}

catches!(
    one_that_goes_by_the_holders_is_caught,
    IgnorePeersClock,
    a_busy_router_goes_by_the_clock_of_a_frozen_holders_witness,
    "a copy had expired"
);

#[test]
fn a_witness_that_has_restarted_and_forgotten_its_fence_speaks_for_no_copy() {
    for (restarts_leader, wait) in [(false, 0), (true, 0), (false, 20), (true, 300), (false, 1500)]
    {
        let Scene { mut shop, holder, usual, leader, item } = scene();
        (0..30).for_each(|_| _ = shop.locate(SET));
        // It hears of its peers' new processes, but of no fence, and no owner hears whom it names.
        shop.loses = Box::new(move |packet| {
            between(packet).is_some_and(|(from, to, message)| match message {
                PeerMessage::Fence(FenceMessage::Present { fenced, .. }) => {
                    to == holder && *fenced > 0
                }
                PeerMessage::Fence(_) | PeerMessage::ToHolder(_) => to == holder,
                PeerMessage::Cell { message, .. } if to == holder => matches!(
                    message,
                    CellMessage::Replica(ReplicaMessage::Linked { body: Body::LogEnd { .. }, .. })
                ),
                _ => from == holder && to / 3 != holder / 3,
            })
        });
        assert!(is_written(&mut shop, item));
        let peer = if restarts_leader { leader } else { usual };
        shop.kill(peer);
        shop.start(peer);
        shop.run(Duration::from_millis(wait));
        for _ in 0..20 {
            let until = shop.now + Duration::from_millis(20);
            for ticket in read_busily(&mut shop, |it| it.now >= until) {
                let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
                let found = &answered.found[item as usize];
                assert!(
                    [Found::Value("new".into()), Found::Unreachable].contains(found),
                    "a copy was old"
                );
            }
        }
    }
}

/// Keeps the packets that `pick` chooses from their receivers.
fn hold_back(
    shop: &mut Shop,
    pick: impl Fn(&Packet) -> bool + 'static,
) -> Rc<RefCell<Vec<Packet>>> {
    let held = Rc::new(RefCell::new(Vec::new()));
    let all = Rc::clone(&held);
    shop.loses = Box::new(move |packet| {
        let is_picked = pick(packet);
        all.borrow_mut().extend(is_picked.then(|| packet.clone()));
        is_picked
    });
    held
}

#[test]
fn a_holder_takes_no_copy_that_is_granted_under_an_earlier_naming() {
    let mut shop = open(LARGE, hashed());
    let (holder, item) = (15, shop.native_of(OWNER));
    let accepted = crate::sessions::watch(&mut shop, |packet| match between(packet) {
        Some((.., PeerMessage::ToGrantor(it)))
            if it.body == HolderSays::Accept && it.cell == OWNER =>
        {
            Some(packet.clone())
        }
        _ => None,
    });
    bundle(&mut shop, SET, holder);
    for peer in [16, 17] {
        shop.kill(peer);
        shop.start(peer);
        shop.wait_until_ready();
    }
    // The session leaves the owner's roster, once it has been found to hold nothing.
    let owned = Vec::from_iter(SET.zip(shop.locate(SET)).filter(|it| it.1 == OWNER));
    owned.iter().for_each(|&(it, _)| shop.delete(it..it + 1));
    let leader = shop.leader_of(OWNER).unwrap();
    shop.run(seconds(130));
    shop.write(item..item + 1);
    // A late message brings it back, with the peers' former processes.
    shop.loses = Box::new(move |packet| {
        between(packet).is_some_and(|(from, to, message)| match message {
            PeerMessage::ToGrantor(_) => to == leader,
            PeerMessage::ToHolder(it) => {
                from == leader && !matches!(it.body, GrantorSays::Push(..))
            }
            _ => false,
        })
    });
    shop.deliver(accepted.take().remove(0));
    bundle(&mut shop, item..item + 1, holder);
    let lose = std::mem::replace(&mut shop.loses, Box::new(|_| false));
    shop.loses = Box::new(move |it| {
        lose(it)
            || matches!(
                between(it),
                Some((.., PeerMessage::Fence(FenceMessage::Ask { is_sure: true, .. })))
            )
    });
    assert!(is_written(&mut shop, item));
    assert_not_old(&mut shop, item);
}

catches!(
    one_that_takes_it_is_caught,
    TakeMisnamedGrant,
    a_holder_takes_no_copy_that_is_granted_under_an_earlier_naming,
    "a copy was old"
);

fn is_answer_to_check(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Cell {
            message: CellMessage::Replica(ReplicaMessage::Linked { body: Body::LogEnd { .. }, .. }),
            ..
        }
    )
}

/// The holder freezes once it has sent a read's check. The first item is written past it, and then one of `second_owner`.
/// It wakes to that one's new value, and then to the peer's answer.
fn read_across_two_writes(second_owner: CellId) {
    let Scene { mut shop, holder, item: first, .. } = scene();
    let second = match second_owner {
        HOLDERS_CELL => shop.native_of(second_owner),
        _ => (SET.end..).find(|&it| shop.locate(it..it + 1) == [second_owner]).unwrap(),
    };
    // Only the first owner hears of the fence.
    let held = hold_back(&mut shop, move |packet| {
        between(packet).is_some_and(|(_, to, message)| match message {
            PeerMessage::Fence(FenceMessage::Report { owner, .. }) => *owner != OWNER,
            _ => to == holder,
        })
    });
    let now = shop.router_clock();
    let keys = Vec::from_iter(SET.chain([second]).map(key));
    let ticket = shop.router().read(now, keys, Want::Values).unwrap();
    let is_answer = |it: &Packet| between(it).is_some_and(|it| is_answer_to_check(it.2));
    shop.wait_until("its peer has answered", |_| held.borrow().iter().any(is_answer));
    let (since, frozen) = (shop.now, shop.servers[holder as usize].node.take());
    let router = shop.freeze_router();
    assert!(is_written(&mut shop, first) && is_written(&mut shop, second));
    if second_owner != HOLDERS_CELL {
        bundle(&mut shop, second..second + 1, holder);
    }
    shop.run(MOMENT);
    (shop.servers[holder as usize].clock_lag, shop.servers[holder as usize].node) =
        (shop.now - since, frozen);
    thaw_unwarned(&mut shop, router);
    let is_news = |it: &Packet| match between(it) {
        Some((.., PeerMessage::ToHolder(it))) => it.cell == second_owner,
        Some((_, to, PeerMessage::Cell { .. })) => to == holder,
        _ => false,
    };
    let (answers, news): (Vec<_>, Vec<_>) =
        held.take().into_iter().filter(is_news).partition(is_answer);
    news.into_iter().for_each(|it| _ = shop.deliver(it));
    (0..3).for_each(|_| shop.step());
    shop.deliver(answers[0].clone());
    shop.loses = Box::new(|_| false);
    let huddle_router::Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    let is_new = |found: &Found| *found == Found::Value("new".into());
    let found = answered.found;
    assert!(
        is_new(&found[first as usize]) || !is_new(found.last().unwrap()),
        "it saw only the later write"
    );
}

#[test]
fn a_copy_that_came_after_the_check_is_not_said_to_go_with_the_others() {
    read_across_two_writes(CellId(3));
}

#[test]
fn nor_is_an_own_item_that_was_written_after_it() {
    read_across_two_writes(HOLDERS_CELL);
}

catches!(
    a_holder_that_says_so_of_a_copy_is_caught,
    JoinLateCopy,
    a_copy_that_came_after_the_check_is_not_said_to_go_with_the_others,
    "it saw only the later write"
);
catches!(
    so_is_one_that_says_so_of_an_own_item,
    JoinLateOwnItem,
    nor_is_an_own_item_that_was_written_after_it,
    "it saw only the later write"
);

#[test]
fn a_barred_holder_is_not_fenced_again_and_again() {
    let Scene { mut shop, holder, item, .. } = scene();
    // It misses every revocation, and hears of each fence well before the owner has logged that.
    let held = hold_back(&mut shop, |packet| match between(packet) {
        Some((.., PeerMessage::ToHolder(it))) => matches!(it.body, GrantorSays::Revoke(_)),
        Some((.., PeerMessage::Fence(it))) => matches!(it, FenceMessage::Report { .. }),
        _ => false,
    });
    let is_report = |it: &Packet| matches!(between(it), Some((.., PeerMessage::Fence(_))));
    for _ in 0..6 {
        let write = shop.begin_write(vec![Change::set(key(item), "new")]);
        for _ in 0..20 {
            let reports = Vec::from_iter(held.take().into_iter().filter(is_report));
            shop.run(MOMENT);
            let loses = std::mem::replace(&mut shop.loses, Box::new(|_| false));
            reports.into_iter().for_each(|it| _ = shop.deliver(it));
            shop.loses = loses;
        }
        assert!(matches!(shop.end_write(write)[..], [Written::Applied { .. }]));
    }
    let fences = counts(&shop, holder).fences;
    assert!((3..=4).contains(&fences), "it was fenced {fences} times");
    shop.loses = Box::new(|_| false);
    shop.run(seconds(21));
    assert_eq!(shop.query(SET, Want::Values).fanout, 1, "it has copies again");
}
