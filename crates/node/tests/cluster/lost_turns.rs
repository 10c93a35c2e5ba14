//! The commit of a lost turn has its subscribers closed, however late it takes effect (bug 499).

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_wire::channels::{Audience, Era, FromHub, ToHub, Topic, TopicKind, TurnId};
use huddle_wire::commit::Commit;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::Request;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash};

use crate::commits::{is_decide, on_all};
use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::Shop;

const MOMENT: Duration = Duration::from_millis(50);
/// The numbers of two gateways' connections.
const WRITER: u32 = 20;
const OTHER_WRITER: u32 = 21;
const CELL: CellId = CellId(1);

fn topic(name: &'static str) -> Topic {
    (TopicKind::Channel, name.into())
}

fn audience(name: &'static str) -> Audience {
    Audience::of([topic(name)].into_iter())
}

fn ask(shop: &mut Shop, gateway: u32, request: ToHub) {
    let (now, hub) = (shop.now, shop.coordinator_leader().unwrap());
    shop.node(hub).handle_control(now, Cluster::operator(gateway), Control::Channels(request));
    shop.run(MOMENT);
}

fn subscribe(shop: &mut Shop) {
    let hub = shop.coordinator_leader().unwrap();
    ask(shop, hub, ToHub::Subscribe(vec![(topic("news"), 1), (topic("other"), 1)]));
}

fn open() -> Shop {
    let mut shop = Shop::open(9, 9);
    subscribe(&mut shop);
    shop
}

/// The channels whose subscribers have been closed since the last call.
fn closed(shop: &mut Shop) -> String {
    let topics = shop.notices.drain(..).flat_map(|notice| match notice {
        Notice::Channels(FromHub::Withheld(topics)) => topics,
        Notice::Channels(FromHub::AllWithheld) => vec![topic("news"), topic("other")],
        _ => Vec::new(),
    });
    let names = BTreeSet::from_iter(topics.map(|it| String::from_utf8(it.1.into()).unwrap()));
    Vec::from_iter(names).join(" ")
}

fn take_turn(shop: &mut Shop, gateway: u32, channel: &'static str) -> Era {
    let keys = Some(vec![KeyHash(gateway.into())]);
    ask(shop, gateway, ToHub::AwaitTurn(TurnId(1), keys, audience(channel)));
    let Some(Notice::Channels(FromHub::Turn(_, era))) = shop.notices.pop() else { panic!() };
    era
}

fn commit_in_sound_turn(shop: &mut Shop) {
    let era = Some(take_turn(shop, OTHER_WRITER, "other"));
    let keys = shop.keys_of(CELL.0, 2).split_off(1);
    shop.commit(Commit { era, ..on_all("INCR", &keys, &[]) }).unwrap();
    ask(shop, OTHER_WRITER, ToHub::EndTurn(TurnId(1)));
}

/// Gives the last request of a commit on so many cells, whose router then dies.
fn hold_up_commit(shop: &mut Shop, cells: usize) -> Request {
    let era = Some(take_turn(shop, WRITER, "news"));
    let keys = &shop.spread_keys()[1..=cells];
    shop.begin(Commit { era, ..on_all("SET", keys, &["new"]) });
    let request = shop.intercept(is_decide);
    drop(shop.freeze_router());
    request
}

fn kill_writer(shop: &mut Shop) {
    let hub = shop.coordinator_leader().unwrap();
    shop.node(hub).handle_closed(Cluster::operator(WRITER));
    shop.run(MOMENT);
    assert_eq!(closed(shop), "news");
}

fn land(shop: &mut Shop, request: Request) {
    let key = shop.keys_of(request.cell.0, 1);
    shop.deliver_late(request);
    assert_eq!(shop.values(&key), ["new"]);
}

fn replace_hub(shop: &mut Shop) {
    let hub = shop.coordinator_leader().unwrap();
    shop.kill(hub);
    for _ in 0..100 {
        if shop.coordinator_leader().is_none() {
            shop.run(MOMENT);
        }
    }
    shop.run(MOMENT);
    subscribe(shop);
}

fn is_report(packet: &Packet) -> bool {
    matches!(packet, Packet::Peer { message: PeerMessage::Report(_), .. })
}

/// The story closes these channels once, and with the bug it closes none.
fn check(bug: Bug, expected: &str, story: impl Fn(&mut Shop)) {
    for (bug, expected) in [(None, expected), (Some(bug), "")] {
        planted::plant(bug);
        let shop = &mut open();
        story(shop);
        shop.run(seconds(3));
        assert_eq!(closed(shop), expected, "{bug:?}");
        commit_in_sound_turn(shop);
        shop.run(seconds(3));
        assert_eq!(closed(shop), "", "{bug:?}");
    }
}

#[test]
fn a_dead_gateways_commit_closes_its_audience_again() {
    for (cells, delay) in [(1, seconds(10)), (2, MOMENT)] {
        check(Bug::ForgetLostTurn, "news", |shop| {
            let request = hold_up_commit(shop, cells);
            kill_writer(shop);
            shop.run(delay);
            assert_eq!(closed(shop), "");
            land(shop, request);
        });
    }
}

#[test]
fn so_does_one_that_its_gateway_gave_up_before_it_died() {
    check(Bug::ForgetUnknownCommit, "news", |shop| {
        let request = hold_up_commit(shop, 1);
        ask(shop, WRITER, ToHub::Withhold(audience("news")));
        ask(shop, WRITER, ToHub::EndTurn(TurnId(1)));
        assert_eq!(closed(shop), "news");
        land(shop, request);
    });
}

#[test]
fn one_of_an_earlier_hub_closes_everybody() {
    check(Bug::IgnoreEarlierHubsTurns, "news other", |shop| {
        let request = hold_up_commit(shop, 1);
        replace_hub(shop);
        shop.run(seconds(3));
        assert_eq!(closed(shop), "");
        land(shop, request);
    });
}

#[test]
fn neither_lost_reports_nor_later_commits_nor_a_restart_hide_it() {
    for bug in [Bug::JudgeOnlyLastLanding, Bug::ForgetLandings] {
        check(bug, "news", |shop| {
            let request = hold_up_commit(shop, 1);
            kill_writer(shop);
            shop.loses = Box::new(is_report);
            land(shop, request);
            commit_in_sound_turn(shop);
            // By then the table is saved, so that no entry is applied again.
            shop.run(seconds(90));
            (3..6).for_each(|it| shop.kill(it));
            (3..6).for_each(|it| shop.start(it));
            shop.loses = Box::new(|_| false);
            shop.wait_until_ready();
        });
    }
}

#[test]
fn sound_turns_close_nobody_even_across_elections() {
    let shop = &mut open();
    for _ in 0..3 {
        commit_in_sound_turn(shop);
        let leader = shop.leader_of(CELL).unwrap();
        shop.kill(leader);
        shop.run(seconds(2));
        shop.start(leader);
        shop.wait_until_ready();
    }
    replace_hub(shop);
    commit_in_sound_turn(shop);
    shop.run(seconds(3));
    assert_eq!(closed(shop), "");
}
