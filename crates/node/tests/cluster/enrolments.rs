//! Routers enrol, are forgotten, confirm bans and withdraw.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_recover::{Obstacle, Options, Outcome};
use huddle_router::Port;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::data::Refusal;
use huddle_wire::enrolment::{
    Ban, CellSays, FORGET_AFTER, FromRouter, RouterSays, Standing, ToRouter,
};
use huddle_wire::generation::Generation;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::{CellId, CellStage, RequestId, RouterId, ServerId};

use crate::harness::{Cluster, FrozenRouter, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::{self, try_plan};
use crate::write_offs::{assert_router_passes_on_nothing, confine_router, cut_off, write_off};

const OWNER: CellId = CellId(0);
const BAN: Ban = Ban { holder: ServerId(7), through: 3 };

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn settled(servers: u32, founders: u32) -> Shop {
    let mut shop = Shop::open(servers, founders);
    shop.run(seconds(5));
    shop
}

/// How many routers each running replica has.
fn roster_sizes(shop: &Cluster) -> Vec<usize> {
    shop.nodes().filter_map(|(_, node)| Some(node.cell()?.routers().len())).collect()
}

fn all_have(shop: &Cluster, count: usize) -> bool {
    roster_sizes(shop).iter().all(|&it| it == count)
}

/// The pings that servers have answered, and the messages of checks outside the owner, whose stamps may need some.
fn keyless_messages(shop: &Shop) -> u64 {
    let cells = shop.nodes().filter_map(|(_, node)| node.status(shop.now).cell);
    cells.map(|it| it.pings + if it.id == OWNER { 0 } else { it.check_messages }).sum()
}

/// A frozen router runs just long enough to withdraw.
pub fn withdraw_and_freeze(shop: &mut Shop, frozen: FrozenRouter) -> FrozenRouter {
    withdraw(shop);
    shop.thaw_router(frozen);
    withdraw(shop);
    shop.freeze_router()
}

fn withdraw(shop: &mut Shop) {
    let now = shop.router_clock();
    shop.router().withdraw(now);
    shop.run(millis(20));
}

fn say(shop: &mut Shop, cell: CellId, router: u64, body: RouterSays) {
    let (leader, history) = (shop.leader_of(cell).unwrap(), shop.map().history());
    let message = FromRouter { router: RouterId(router), cell, history, body };
    shop.tell(leader, Control::Enrolment(message));
}

fn enrol(shop: &mut Shop, cell: CellId, router: u64) {
    let wanted = Standing { epoch: 0, cells: shop.map().cells.len() as u16 };
    say(
        shop,
        cell,
        router,
        RouterSays::Enrol { wanted, name: "other".into(), bans_through: 0, sent_micros: 0 },
    );
}

#[test]
fn a_set_causes_no_ping_and_no_check_among_any_number_of_routers() {
    for others in [0, 29, 399] {
        let mut shop = settled(24, 24);
        let before = shop.status_of(OWNER).applied;
        for (cell, router) in (0..8).flat_map(|cell| (0..others).map(move |it| (cell, 1000 + it))) {
            enrol(&mut shop, CellId(cell), router);
        }
        shop.run(millis(20));
        assert!(
            all_have(&shop, others as usize + 1) && shop.status_of(OWNER).applied <= before + 2
        );
        let (before, item) = (keyless_messages(&shop), shop.native_of(OWNER));
        for _ in 0..40 {
            shop.write(item..item + 1);
            (0..others).for_each(|it| {
                say(&mut shop, OWNER, 1000 + it, RouterSays::Call { epoch: Some(0) })
            });
            shop.run(millis(500));
        }
        assert_eq!(keyless_messages(&shop), before);
    }
}

#[test]
fn a_router_that_stops_cleanly_leaves_at_once() {
    let mut shop = settled(9, 9);
    assert!(all_have(&shop, 1));
    withdraw(&mut shop);
    shop.run(millis(200));
    assert!(all_have(&shop, 0));
    shop.trade_for(seconds(3));
    assert!(all_have(&shop, 0));
}

#[test]
fn a_frozen_router_is_forgotten_within_10_seconds_and_the_others_never_ping() {
    for (cells, phase) in [(1, 0), (3, 0), (3, 330), (3, 660), (8, 900)] {
        let mut shop = settled(3 * cells, 3 * cells);
        shop.run(millis(phase));
        let (frozen, frozen_at) = (shop.freeze_router(), shop.now);
        shop.wait_until("both are enrolled", |it| all_have(it, 2));
        let before = shop.router().counters().pings;
        while !all_have(&shop, 1) {
            assert!(shop.now - frozen_at < seconds(10), "{:?}", roster_sizes(&shop));
            shop.write(0..1);
        }
        assert_eq!(shop.router().counters().pings, before);

        shop.thaw_router(frozen);
        shop.read(ITEMS);
        shop.run(seconds(2));
        assert!(all_have(&shop, 2));
    }
}

/// Bug 520.
#[test]
fn so_it_is_while_short_programs_come_and_go() {
    let mut shop = settled(9, 9);
    shop.freeze_router();
    for router in 1000..1010 {
        (0..3).for_each(|cell| enrol(&mut shop, CellId(cell), router));
        shop.run(millis(100));
        (0..3).for_each(|cell| say(&mut shop, CellId(cell), router, RouterSays::Withdrawn));
        shop.run(millis(900));
    }
    assert!(all_have(&shop, 1), "{:?}", roster_sizes(&shop));
    assert_eq!(
        shop.node(0).reader().unwrap().refusal(RequestId(1), Refusal::NotReady).floor.epoch,
        1
    );
}

#[test]
fn one_dead_server_does_not_keep_it_from_being_forgotten_but_a_dead_cell_does() {
    let mut shop = settled(9, 9);
    shop.kill(8);
    shop.freeze_router();
    shop.run(seconds(10));
    assert!(all_have(&shop, 1));

    let paused = shop.servers[7].node.take();
    shop.freeze_router();
    shop.run(seconds(30));
    let applied = shop.status_of(OWNER).applied;
    shop.run(seconds(30));
    assert_eq!(roster_sizes(&shop)[..6], [2; 6]);
    assert_eq!(shop.status_of(OWNER).applied, applied, "epochs go on for ever");
    shop.servers[7].node = paused;
    shop.run(seconds(10));
    assert!(all_have(&shop, 1));
}

#[test]
fn routers_are_forgotten_after_growth_a_drain_and_a_new_coordinator() {
    let mut shop = settled(12, 9);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it serves", |it| it.map().cells[3].stage == CellStage::Active);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is removed", |it| it.is_removed(CellId(1)));
    shop.run(seconds(10));
    shop.freeze_router();
    let leader = shop.coordinator_leader().unwrap();
    shop.kill(leader);
    shop.run(seconds(15));
    assert!(all_have(&shop, 1), "{:?}", roster_sizes(&shop));
    let before = shop.router().counters().pings;
    (0..20).for_each(|item| shop.write(item..item + 1));
    assert_eq!(shop.router().counters().pings, before);
}

/// Any two servers may answer a read, and the leader may be the third.
#[test]
fn two_replicas_show_a_floor_before_it_is_reported() {
    let mut shop = settled(9, 9);
    shop.freeze_router();
    shop.loses = Box::new(is_word_to_apply);
    let reports_floor = |packet: &Packet| {
        matches!(packet, Packet::Peer { message: PeerMessage::Report(it), .. }
            if it.cell == CellId(2) && it.routers.floor == 1)
    };
    shop.wait_until("it is reported", |it| it.network.iter().any(reports_floor));
    let floor = |it| shop.node(it).reader().unwrap().refusal(RequestId(1), Refusal::NotReady).floor;
    assert!((6..9).map(floor).filter(|it| it.epoch == 1).count() >= 2, "a floor is hidden");
}

/// Without it, followers apply an entry only after their leader's next ping.
fn is_word_to_apply(packet: &Packet) -> bool {
    let Packet::Peer { message: PeerMessage::Cell { message, .. }, .. } = packet else {
        return false;
    };
    matches!(message, CellMessage::Replica(ReplicaMessage::Linked { body: Body::Applied(..), .. }))
}

/// Asks for the ban until `span` is over, and says whether it was confirmed.
fn bans_within(shop: &mut Shop, span: Duration) -> bool {
    let end = shop.now + span;
    while shop.now < end {
        let leader = shop.leader_of(OWNER);
        if leader.is_some_and(|it| shop.node(it).ban(BAN)) {
            return true;
        }
        shop.step();
    }
    false
}

/// The bans that routers are sent from now on.
fn watch_bans(shop: &mut Shop) -> Rc<RefCell<Vec<Ban>>> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let all = Rc::clone(&seen);
    shop.loses = Box::new(move |packet| {
        if let Packet::Notice(_, Notice::Enrolment(ToRouter { body, .. })) = packet
            && let CellSays::Enrolled { bans, .. } = body
        {
            all.borrow_mut().extend(bans);
        }
        false
    });
    seen
}

#[test]
fn a_ban_takes_a_few_round_trips_and_comes_with_every_later_enrolment() {
    let mut shop = settled(9, 9);
    let seen = watch_bans(&mut shop);
    assert!(bans_within(&mut shop, millis(20)));
    shop.run(millis(20));
    assert!(seen.take().contains(&BAN));
    shop.restart_router(Default::default());
    shop.run(seconds(1));
    assert_eq!(seen.take(), [BAN], "a later router lacks the ban");
}

#[test]
fn a_router_finds_a_new_leader_that_has_a_ban_for_it() {
    let mut shop = settled(24, 24);
    let leader = shop.leader_of(OWNER).unwrap();
    let _frozen = shop.servers[leader as usize].node.take();
    assert!(bans_within(&mut shop, seconds(9)));
}

#[test]
fn a_ban_waits_for_a_silent_router_until_the_operator_says_that_it_is_off() {
    let mut shop = settled(9, 9);
    (7..9).for_each(|server| shop.kill(server));
    shop.freeze_router();
    assert!(!bans_within(&mut shop, FORGET_AFTER), "a silent router was passed over");

    let (leader, now) = (shop.leader_of(OWNER).unwrap(), shop.now);
    assert!(shop.node(leader).waits(now).iter().any(|it| it.cause.contains("confirm-off")));
    let id = RequestId(1);
    shop.tell(leader, Control::ForgetRouters { id, routers: Vec::new() });
    shop.run(millis(2));
    let Some(Notice::OverdueRouters { routers, .. }) = shop.notices.pop() else { panic!() };
    assert_eq!(routers.len(), 1);
    assert!(!bans_within(&mut shop, seconds(1)));
    shop.tell(leader, Control::ForgetRouters { id, routers: routers.into_keys().collect() });
    assert!(bans_within(&mut shop, millis(20)));
}

#[test]
fn a_ban_ends_when_its_silent_router_is_forgotten() {
    let mut shop = settled(9, 9);
    shop.freeze_router();
    assert!(bans_within(&mut shop, seconds(10)));
}

/// Applies the plan without the operator's word, if it can.
fn recovers_without_the_word(shop: &mut Shop) -> bool {
    let plan = try_plan(shop, &[]).unwrap();
    let outcome = tool::run(shop, Options { apply: Some(plan.hash), ..Options::default() });
    let is_applied = matches!(outcome, Outcome::Applied { .. });
    assert_eq!(shop.map().generation() != Generation::FIRST, is_applied);
    is_applied
}

/// The router and the last cell of three freeze with their clocks, after `prepare`. If a recovery goes ahead without the
/// operator's word, they thaw together, and the router must pass nothing on. Says whether it went ahead.
fn thaw_after(mut shop: Shop, prepare: impl FnOnce(&mut Shop) -> FrozenRouter) -> bool {
    let router = prepare(&mut shop);
    let last = shop.servers.len() as u32 - 3..shop.servers.len() as u32;
    let frozen = Vec::from_iter(last.clone().map(|it| shop.servers[it as usize].node.take()));
    let (frozen_at, map) = (shop.now, shop.map());
    shop.cut_from_router.clear();
    shop.run(seconds(15));
    if !recovers_without_the_word(&mut shop) {
        return false;
    }
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
    let clock_lag = shop.now - frozen_at - millis(20);
    for (server, node) in last.clone().zip(frozen) {
        let server = &mut shop.servers[server as usize];
        (server.node, server.clock_lag) = (node, clock_lag);
    }
    cut_off(&mut shop, last.clone());
    shop.thaw_router(router);
    let now = shop.router_clock();
    shop.router().handle_map(now, map);
    confine_router(&mut shop, last);
    assert_router_passes_on_nothing(&mut shop, seconds(4));
    true
}

fn read_and_freeze(shop: &mut Shop) -> FrozenRouter {
    shop.read(ITEMS);
    shop.freeze_router()
}

#[test]
fn a_recovery_needs_the_word_if_an_enrolled_router_is_silent() {
    assert!(!thaw_after(settled(9, 9), read_and_freeze));
}

#[test]
fn it_needs_none_once_that_router_is_forgotten() {
    assert!(thaw_after(settled(9, 9), |shop| {
        let router = read_and_freeze(shop);
        shop.run(seconds(10));
        router
    }));
}

#[test]
fn nor_if_it_has_withdrawn() {
    assert!(thaw_after(settled(9, 9), |shop| {
        withdraw(shop);
        read_and_freeze(shop)
    }));
}

#[test]
fn nor_if_only_the_lost_cell_had_enrolled_it() {
    assert!(thaw_after(settled(9, 9), |shop| {
        withdraw(shop);
        shop.cut_from_router = (0..6).map(|it| (ServerId(it), Port::Peer)).collect();
        shop.restart_router(Default::default());
        shop.run(seconds(1));
        read_and_freeze(shop)
    }));
}

/// The router hears of the added cell only after it has been forgotten, and that cell has no floor yet.
#[test]
fn nor_if_it_was_forgotten_before_the_lost_cell_was_added() {
    assert!(thaw_after(settled(12, 9), |shop| {
        let router = read_and_freeze(shop);
        shop.run(seconds(10));
        shop.loses = Box::new(|packet| {
            let Packet::Peer { to, message: PeerMessage::Cell { message, .. }, .. } = packet else {
                return false;
            };
            to.0 >= 9
                && matches!(
                    message,
                    CellMessage::Directive(_) | CellMessage::DirectiveWithShare { .. }
                )
        });
        shop.order(Order::AddCell).unwrap();
        shop.trade_until("it serves", |it| it.map().cells[3].stage == CellStage::Active);
        shop.run(seconds(1));
        shop.gather(ITEMS, CellId(3));
        withdraw(shop);
        router
    }));
}

#[test]
fn a_router_that_runs_withdraws_when_the_servers_are_locked() {
    let mut shop = settled(9, 9);
    (6..9).for_each(|server| shop.kill(server));
    assert!(recovers_without_the_word(&mut shop));
    tool::wait_until_mended(&mut shop);
    shop.run(seconds(2));
    assert!(all_have(&shop, 1));
    let before = shop.router().counters().pings;
    shop.write(0..1);
    assert_eq!(shop.router().counters().pings, before);
}

#[test]
fn one_that_freezes_after_the_plan_was_read_stops_the_recovery_at_the_locks() {
    let mut shop = settled(9, 9);
    (6..9).for_each(|server| shop.kill(server));
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert!(!plan.needs_others_off);
    shop.freeze_router();
    let options = Options { apply: Some(plan.hash), ..Options::default() };
    let Outcome::Planned(later) = tool::run(&mut shop, options.clone()) else {
        panic!("a silent router was passed over")
    };
    assert!(later.needs_others_off && later.is_paused && later.silent_routers.len() == 1);
    shop.run(seconds(5));
    assert_eq!(tool::run(&mut shop, options), Outcome::Refused(Obstacle::OthersMayRun));
    write_off(&mut shop, &[2]);
}

#[test]
fn a_silent_router_needs_no_word_if_no_cell_could_go_on() {
    let mut shop = settled(9, 9);
    shop.freeze_router();
    [0, 3, 6].into_iter().for_each(|server| shop.kill(server));
    assert!(recovers_without_the_word(&mut shop));
}

/// Only the leader has applied the enrolment, and it dies. The others are locked before they elect another.
#[test]
fn a_plan_finds_a_router_that_no_disk_has_applied() {
    let mut shop = settled(9, 9);
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(4));
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.loses = Box::new(is_word_to_apply);
    enrol(&mut shop, CellId(1), 1000);
    shop.wait_until("it is applied", |it| it.node(leader).cell().unwrap().routers().len() == 2);
    shop.loses = Box::new(move |it| matches!(it, Packet::Peer { from, .. } if from.0 == leader));
    shop.kill(leader);
    assert_eq!(roster_sizes(&shop), [1; 5], "set-up: nobody else has applied it");
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert_eq!(plan.silent_routers.len(), 1, "a silent router was passed over");
}

/// One of its two disks may be old, and the lost cell and it may be the router's half.
#[test]
fn a_salvaged_cell_counts_among_those_that_may_have_enrolled_an_unknown_router() {
    let mut shop = settled(9, 9);
    (4..9).for_each(|server| shop.kill(server));
    shop.start(4);
    shop.kill(3);
    shop.start(3);
    shop.run(seconds(5));
    let plan = try_plan(&mut shop, &[]).unwrap();
    assert_eq!(tool::cells(&plan, "salvaged"), [1]);
    assert!(plan.needs_others_off, "a silent router was passed over");
}

macro_rules! caught {
    ($($name:ident: $bug:ident, $test:ident, $words:literal;)*) => {$(
        #[test]
        #[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
        #[should_panic(expected = $words)]
        fn $name() {
            planted::plant(Some(Bug::$bug));
            $test();
        }
    )*};
}

caught! {
    a_hidden_floor_is_caught:
        HideUnappliedFloor, two_replicas_show_a_floor_before_it_is_reported, "a floor is hidden";
    standing_on_one_cell_is_caught:
        StandOnOneCell, nor_if_only_the_lost_cell_had_enrolled_it, "a given-up cell was believed";
    standing_below_a_floor_is_caught:
        StandBelowFloor, it_needs_none_once_that_router_is_forgotten, "a given-up cell was believed";
    standing_after_withdrawing_is_caught:
        StandAfterWithdrawing, nor_if_it_has_withdrawn, "a given-up cell was believed";
    standing_for_an_added_cell_is_caught:
        StandForAddedCell, nor_if_it_was_forgotten_before_the_lost_cell_was_added, "a given-up cell was believed";
    forgetting_by_one_floor_is_caught:
        ForgetByOwnFloor, a_recovery_needs_the_word_if_an_enrolled_router_is_silent, "a given-up cell was believed";
    a_recovery_that_waits_for_no_router_is_caught:
        RecoverPastRouters, a_recovery_needs_the_word_if_an_enrolled_router_is_silent, "a given-up cell was believed";
    a_survey_of_the_table_alone_is_caught:
        SurveyAppliedRoster, a_plan_finds_a_router_that_no_disk_has_applied, "was passed over";
    trust_in_a_salvaged_roster_is_caught:
        TrustSalvagedRoster, a_salvaged_cell_counts_among_those_that_may_have_enrolled_an_unknown_router, "was passed over";
    a_ban_that_waits_for_no_router_is_caught:
        BanWithoutRouters, a_ban_waits_for_a_silent_router_until_the_operator_says_that_it_is_off, "was passed over";
    an_enrolment_without_bans_is_caught:
        EnrolWithoutBans, a_ban_takes_a_few_round_trips_and_comes_with_every_later_enrolment, "lacks the ban";
}
