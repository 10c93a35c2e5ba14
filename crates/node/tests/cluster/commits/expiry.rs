//! Keys of two cells that expire together, while one of the cells is slow or has another time of day.

use std::cell::OnceCell;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Ticket, Uncommitted, Want};
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;
use huddle_wire::data::{Answer, Read, ReadMode, ReplyBody, Request, RequestBody};
use huddle_wire::moves::{MoveMessage, StagedContents};
use huddle_wire::snapshot::Repeat;
use huddle_wire::step::{Call, Limit};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId, SlotRange};

use super::{is_settle, on_all, replies, step};
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::moves::carries;
use crate::seconds;
use crate::shop::{Shop, key};

/// One key in each of two cells. The first expires no later than the second.
fn with_expiring_keys() -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1", "px", "200"])).unwrap();
    shop.run(seconds(1) / 20);
    (shop, keys)
}

/// Keeps requests from the second cell until both keys have expired.
fn delay_second_cell(shop: &mut Shop) {
    let (until, mut held) = (shop.now + seconds(3) / 10, Vec::new());
    while shop.now < until {
        shop.step();
        let is_for_it = |it: &Packet| matches!(it, Packet::Request(_, it) if it.cell == CellId(1));
        while let Some(at) = shop.network.iter().position(is_for_it) {
            held.extend(shop.network.remove(at));
        }
    }
    assert!(!held.is_empty());
    shop.network.extend(held);
}

#[test]
fn a_query_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let request = QueryRequest::new(keys, Want::Values);
    let now = shop.now;
    let ticket = shop.router().query(now, request).unwrap();
    delay_second_cell(&mut shop);
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    assert!(answered.found.iter().all(|it| matches!(it, Found::Absent(_))), "{answered:?}");
}

#[test]
fn a_commit_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let ticket = shop.begin(on_all("incr", &keys, &[]));
    delay_second_cell(&mut shop);
    let replies = replies(shop.end(ticket));
    assert_eq!(replies[0], replies[1], "it saw one key without the other");
}

#[test]
fn a_commit_sees_both_or_neither_though_a_cells_time_has_just_gone_back_a_little() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_ahead(&mut shop, 1, 800);
    shop.commit(on_all("set", &keys, &["1", "px", "200"])).unwrap();
    shop.run(seconds(1) / 2);
    let servers = shop.map().cell(CellId(1)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(&mut shop, servers, 0);
    let replies = replies(shop.commit(on_all("incr", &keys, &[])));
    assert_eq!(replies[0], replies[1], "it saw one key without the other");
}

#[test]
fn a_watched_key_that_expires_before_the_decision_is_a_conflict() {
    let (mut shop, keys) = with_expiring_keys();
    let watch = Commit { watched: keys[..1].to_vec(), ..Commit::default() };
    let expected = vec![(keys[0].clone(), shop.commit(watch).unwrap().versions[0])];
    let ticket = shop.begin(Commit { expected, ..on_all("set", &keys[1..], &["2"]) });
    delay_second_cell(&mut shop);
    assert_eq!(shop.end(ticket), Err(Uncommitted::Conflict));
    assert_eq!(shop.values(&keys), ["-", "-"]);
}

#[test]
fn times_to_live_run_from_the_decision_even_if_the_router_settles_nothing() {
    let (mut shop, keys) = with_expiring_keys();
    let ticket = shop.begin(on_all("set", &keys, &["2", "ex", "60"]));
    delay_second_cell(&mut shop);
    let earliest = (shop.now + seconds(60)).micros as i64 / 1000;
    shop.intercept(is_settle);
    shop.end(ticket).unwrap();
    shop.run(seconds(2));
    let expiries = replies(shop.commit(on_all("pexpiretime", &keys, &[])));
    assert_eq!(expiries[0], expiries[1]);
    assert!(matches!(expiries[0], Reply::Integer(at) if at >= earliest), "{expiries:?}");
}

/// Bug 560. The commit waits for a key that is about to expire, as one on several keys does.
#[test]
fn a_time_to_live_runs_from_no_later_than_the_reply() {
    for (old_cell, new_cell) in [(0, 0), (0, 1), (1, 0)] {
        for old_millis in ["15", "30", "45"] {
            let mut shop = Shop::open(6, 6);
            let (old, new) = (shop.keys_of(old_cell, 1), shop.keys_of(new_cell, 2).split_off(1));
            shop.commit(on_all("set", &old, &["1", "px", old_millis])).unwrap();
            let steps = vec![step("get", &old[0], &[]), step("set", &new[0], &["1", "px", "200"])];
            let start = shop.now.micros as i64 / 1000;
            assert_eq!(replies(shop.commit(Commit::of(steps)))[0], Reply::Null);
            let allowed = start + 200..=shop.now.micros as i64 / 1000 + 200;
            let expiry = replies(shop.commit(on_all("pexpiretime", &new, &[]))).remove(0);
            assert!(
                matches!(expiry, Reply::Integer(at) if allowed.contains(&at)),
                "it outlives its time"
            );
        }
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it outlives its time")]
fn one_that_runs_from_a_time_that_no_clock_has_shown_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::LiveFromForemostTime));
    a_time_to_live_runs_from_no_later_than_the_reply();
}

pub(super) fn set_ahead(shop: &mut Shop, cell: u16, millis: i64) {
    let servers = shop.map().cell(CellId(cell)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(shop, servers, millis);
    shop.run(seconds(10));
}

/// No two clocks of the cluster agree, so that nobody can tell that this cell's are wrong.
pub(super) fn set_far_ahead(shop: &mut Shop, cell: u16, millis: i64) {
    for (cell, millis) in [(cell, millis), (1 - cell, 0)] {
        let servers = shop.map().cell(CellId(cell)).unwrap().seats.servers;
        for (server, error) in servers.into_iter().zip([0, 200, -200]) {
            set_clocks(shop, [server.0], millis + error);
        }
    }
    shop.run(seconds(10));
}

#[test]
fn commits_and_queries_get_through_while_one_of_their_keys_expires_in_each_millisecond() {
    for (fast_cell, ahead_millis) in [(0, 0), (0, 200), (1, 200)] {
        let mut shop = Shop::open(6, 6);
        set_ahead(&mut shop, fast_cell, ahead_millis);
        let keys = [shop.keys_of(0, 1000), shop.keys_of(1, 1000)];
        let lives = keys.iter().flat_map(|keys| keys.iter().zip(50..));
        let set = |(key, life): (_, u32)| step("set", key, &["1", "px", &life.to_string()]);
        shop.commit(Commit::of(lives.map(set).collect())).unwrap();
        let ticket = shop.begin(on_all("pttl", &keys.concat(), &[]));
        delay_second_cell(&mut shop);
        let lives = replies(shop.end(ticket));
        assert_eq!(lives[..1000], lives[1000..]);
        assert!(lives[0] == Reply::Integer(-2) && lives[999] != lives[0]);
        let values = shop.values(&keys.concat());
        assert_eq!(values[..1000], values[1000..]);
        assert_eq!([&values[0], &values[999]], ["-", "1"]);
    }
}

#[test]
fn wide_queries_get_through_while_others_keep_deleting_their_keys() {
    for others_width in [1, 1500] {
        let mut shop = Shop::open(6, 6);
        let pairs = shop.keys_of(0, 750).into_iter().zip(shop.keys_of(1, 750));
        let keys = Vec::from_iter(pairs.flat_map(<[_; 2]>::from));
        let start = shop.now.micros / 1000 + 100;
        let set =
            |(key, at): (_, u64)| step("set", key, &["1", "pxat", &(start + 2 * at).to_string()]);
        shop.commit(Commit::of(keys.iter().zip(0..).map(set).collect())).unwrap();
        shop.run(seconds(1) / 5);
        let ask = |shop: &mut Shop, keys: &[Bytes]| {
            let (now, request) = (shop.now, QueryRequest::new(keys.to_vec(), Want::Values));
            shop.router().query(now, request).unwrap()
        };
        let (mut tickets, end) = (vec![ask(&mut shop, &keys)], shop.now + seconds(1) / 2);
        while !shop.finished.contains_key(&tickets[0]) {
            assert!(shop.now < end, "it kept meeting later expiries");
            let expired = (shop.now.micros / 1000 - start) as usize / 2;
            let first = if others_width == 1 { expired - 1 } else { 0 };
            tickets.push(ask(&mut shop, &keys[first..first + others_width]));
            shop.run(seconds(others_width.min(3) as u64) / 500);
        }
        for ticket in tickets {
            let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
            assert!(!answered.found.contains(&Found::Unreachable));
            assert!(answered.found.is_sorted_by_key(|it| matches!(it, Found::Value(_))));
        }
    }
}

#[test]
fn no_query_is_torn_at_a_follower_whose_clock_is_a_little_behind_its_leaders() {
    let mut shop = Shop::open(6, 6);
    let (keys, leader) = (shop.spread_keys(), shop.leader_of(CellId(1)).unwrap());
    set_clocks(&mut shop, [leader], 18);
    shop.run(seconds(10));
    for phase in 0..20 {
        shop.commit(on_all("set", &keys, &["1", "px", &(100 + phase).to_string()])).unwrap();
        for _ in 0..50 {
            let values = shop.values(&keys);
            assert_eq!(values[0], values[1]);
        }
        assert_eq!(shop.values(&keys), ["-"; 2]);
    }
}

#[test]
fn no_query_is_torn_while_clocks_differ_both_between_cells_and_within_them() {
    for ahead_millis in [60, 150, 900] {
        let mut shop = Shop::open(6, 6);
        let (keys, leader) = (shop.spread_keys(), shop.leader_of(CellId(1)).unwrap());
        set_ahead(&mut shop, 1, ahead_millis);
        set_clocks(&mut shop, [leader], ahead_millis + 18);
        shop.run(seconds(10));
        for phase in 0..20 {
            shop.commit(on_all("set", &keys, &["1", "px", &(100 + phase).to_string()])).unwrap();
            while assert_whole(&mut shop, &keys) != "-" {}
        }
    }
}

/// Returns the value that a query finds under both keys.
fn assert_whole(shop: &mut Shop, keys: &[Bytes]) -> String {
    let mut values = shop.values(keys);
    assert_eq!(values[0], values[1], "it saw one key without the other");
    assert_ne!(values[0], "?");
    values.remove(0)
}

#[test]
fn a_key_that_has_just_expired_moves_to_a_slower_cell_without_tearing_a_query() {
    let mut shop = Shop::open(6, 6);
    set_ahead(&mut shop, 1, 800);
    let item = shop.native_of(CellId(0));
    let keys = [shop.keys_of(0, 1).remove(0), key(item)];
    assert_eq!(shop.gather(item..item + 1, CellId(1)), 1);
    shop.settle();
    shop.commit(on_all("set", &keys, &["1", "px", "50"])).unwrap();
    shop.run(seconds(1) / 10);
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    assert_whole(&mut shop, &keys);
}

#[test]
fn a_slot_moves_to_a_slower_cell_without_tearing_a_query() {
    let mut shop = Shop::open(6, 6);
    set_ahead(&mut shop, 1, 800);
    shop.loses = Box::new(|packet| carries(packet, |it| staged_slots(it).is_some()));
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    let slots = OnceCell::new();
    shop.wait_until("slots are staged", |cluster| {
        let note = |it: &_| staged_slots(it).is_some_and(|it| slots.set(it).is_ok());
        cluster.network.iter().any(|packet| carries(packet, note))
    });
    let is_leaving = |key: &Bytes| slots.get().unwrap().contains(KeyHash::of(key).slot());
    let leaving = shop.keys_of(1, 1000).into_iter().find(is_leaving).unwrap();
    let keys = [shop.keys_of(0, 1).remove(0), leaving];
    shop.commit(on_all("set", &keys, &["1", "px", "300"])).unwrap();
    shop.run(seconds(1) / 3);
    shop.loses = Box::new(|_| false);
    while shop.query_keys(keys[1..].to_vec(), Want::Presence).found != [Found::Absent(CellId(0))] {}
    assert_whole(&mut shop, &keys);
}

fn staged_slots(message: &MoveMessage) -> Option<SlotRange> {
    match message {
        MoveMessage::Staged { contents: StagedContents::Slots(it), .. } => Some(it.slots),
        _ => None,
    }
}

/// Begins a query of `TTL` or `PTTL`.
fn ask_lives(shop: &mut Shop, name: &str, keys: &[Bytes]) -> Ticket {
    let command = huddle_commands::find(name.as_bytes()).unwrap().number().unwrap();
    let asks = vec![huddle_commands::ask(Call { command, words: Vec::new() }, || 0); keys.len()];
    let (now, request) = (shop.now, QueryRequest::new(keys.to_vec(), Want::Values));
    shop.router().query(now, QueryRequest { asks, ..request }).unwrap()
}

fn lives(shop: &mut Shop, ticket: Ticket) -> Vec<Reply> {
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    let life = |found| match found {
        Found::Replied { reply, .. } => Reply::decode(reply),
        other => panic!("{other:?}"),
    };
    answered.found.into_iter().map(life).collect()
}

#[test]
fn a_query_counts_all_times_to_live_from_the_latest_time_of_its_cells() {
    for (fast_cell, ahead_millis, delays) in [(0, 0, 1), (0, 900, 0), (1, 150, 1)] {
        let mut shop = Shop::open(6, 6);
        set_ahead(&mut shop, fast_cell, ahead_millis);
        let keys = [shop.spread_keys(), shop.spread_keys()].concat();
        for (name, unit) in [("pttl", 1), ("ttl", 1000)] {
            shop.commit(on_all("set", &keys, &["1", "px", "9750"])).unwrap();
            let ticket = ask_lives(&mut shop, name, &keys);
            (0..delays).for_each(|_| delay_second_cell(&mut shop));
            let lives = lives(&mut shop, ticket);
            assert!(lives.iter().all(|it| *it == lives[0]), "{lives:?}");
            let expected = 8000 / unit..=(9750 - 300 * delays + unit / 2) / unit;
            assert!(matches!(lives[0], Reply::Integer(it) if expected.contains(&it)), "{lives:?}");
        }
    }
}

#[test]
fn a_cell_whose_clocks_are_far_ahead_shortens_no_time_to_live_in_another() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("set", &keys[..1], &["1", "ex", "60"])).unwrap();
    let ticket = ask_lives(&mut shop, "ttl", &keys);
    assert_eq!(lives(&mut shop, ticket), [60, -2].map(Reply::Integer));
}

#[test]
fn nor_does_it_shorten_one_if_nobody_can_tell_whose_clocks_are_wrong() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_far_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("set", &keys[..1], &["1", "ex", "60"])).unwrap();
    let ticket = ask_lives(&mut shop, "ttl", &keys);
    // The absent key might be its twin.
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    assert_eq!(answered.found[0], Found::Unreachable);
    let ticket = ask_lives(&mut shop, "ttl", &keys[..1]);
    assert_eq!(lives(&mut shop, ticket), [Reply::Integer(57)]);
}

#[test]
fn a_locked_key_that_a_handover_leaves_behind_doesnt_pass_for_expired() {
    fn is_offer(packet: &Packet) -> bool {
        carries(packet, |it| matches!(it, MoveMessage::Offer { .. }))
    }
    for fast in [0, 1] {
        let mut shop = Shop::open(9, 6);
        let keys = [shop.keys_of(0, 300), shop.keys_of(1, 300)].concat();
        for (spare, error) in [(6, 400), (7, -400), (8, 600)] {
            set_clocks(&mut shop, [spare], error);
        }
        set_far_ahead(&mut shop, fast, 30_000);
        shop.loses = Box::new(super::is_decide);
        let ticket = shop.begin(on_all("incr", &keys, &[]));
        crate::recovery::order(&mut shop, Order::AddCell).unwrap();
        shop.wait_until("a key has stayed behind", |cluster| {
            let mut cells = cluster.nodes().filter_map(|(_, node)| node.cell());
            cells.any(|cell| keys.iter().any(|key| cell.inspect(key).owned.is_some()))
        });
        // The placeholders would soon follow their slots.
        shop.loses = Box::new(|packet| super::is_decide(packet) || is_offer(packet));
        shop.end(ticket).unwrap_err();
        assert!(shop.values(&keys).iter().all(|it| it == "-"));
    }
}

#[test]
fn a_cell_whose_clocks_are_far_ahead_ends_no_life_in_another() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("set", &keys[..1], &["1", "ex", "60"])).unwrap();
    assert_eq!(shop.values(&keys), ["1", "-"]);
    shop.commit(on_all("incr", &keys, &[])).unwrap();
    assert_eq!(shop.values(&keys), ["2", "1"]);
}

#[test]
fn nor_does_it_end_one_if_nobody_can_tell_whose_clocks_are_wrong() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_far_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("set", &keys[..1], &["1", "ex", "60"])).unwrap();
    let ended = shop.commit(on_all("incr", &keys, &[]));
    assert!(matches!(ended, Err(Uncommitted::Unreachable { .. })), "{ended:?}");
    assert_eq!([shop.values(&keys[..1]), shop.values(&keys[1..])], [["1"], ["-"]]);
    assert_eq!(shop.values(&keys), ["?", "-"]);
}

#[test]
fn a_query_waits_for_a_cell_that_is_seconds_behind_or_fails() {
    for (ahead_millis, found) in [(2500, "-"), (60_000, "?")] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.spread_keys();
        set_far_ahead(&mut shop, 1, ahead_millis);
        shop.commit(on_all("set", &keys, &["1", "px", "100"])).unwrap();
        shop.run(seconds(1) / 5);
        assert_eq!(shop.values(&keys)[0], found);
        shop.trade_for(seconds(1));
    }
}

#[test]
fn a_cell_that_is_far_ahead_doesnt_make_anothers_write_expire_at_once() {
    for fast_cell in [0, 1] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.spread_keys();
        set_far_ahead(&mut shop, fast_cell as u16, 3_600_000);
        let end = ((shop.now + seconds(60)).micros / 1000).to_string();
        let lasting = step("set", &keys[1 - fast_cell], &["1", "pxat", &end]);
        let ended = shop.commit(Commit::of(vec![lasting, step("incr", &keys[fast_cell], &[])]));
        assert!(matches!(ended, Err(Uncommitted::Unreachable { .. })), "{ended:?}");
    }
}

#[test]
fn a_restart_doesnt_make_a_cell_forget_an_expiry() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_far_ahead(&mut shop, 1, 4000);
    shop.commit(on_all("set", &keys, &["1", "px", "100"])).unwrap();
    shop.run(seconds(1) / 5);
    // They come back with right clocks.
    shop.kill_cell(1).into_iter().for_each(|server| shop.start(server));
    loop {
        let values = shop.values(&keys);
        assert_ne!(values, ["1", "-"]);
        if values == ["-", "-"] {
            break;
        }
    }
}

/// The story of seed 67017864, in which the twin was written again while its read was held.
#[test]
fn the_entry_for_a_held_read_deletes_nothing_that_outlives_the_querys_time() {
    let mut shop = Shop::open(3, 3);
    let (keys, leader) = (shop.spread_keys(), shop.leader_of(CellId(0)).unwrap());
    let start = shop.now.micros as i64 / 1000;
    let set_until =
        |millis: i64| on_all("set", &keys, &["1", "pxat", &(start + millis).to_string()]);
    shop.commit(set_until(50)).unwrap();
    shop.loses = Box::new(|packet| matches!(packet, Packet::Peer { .. }));
    shop.begin(set_until(90));
    shop.run(seconds(1) / 10);
    let repeat = Some(Box::new(Repeat { time: Some(UnixMillis(start + 60)), ..Repeat::default() }));
    let read = Read {
        mode: ReadMode::Witnessed,
        keys: keys.iter().collect(),
        repeat,
        ..Read::sign_of_life()
    };
    let request = Request {
        id: RequestId(1),
        cell: CellId(0),
        history: 0,
        sent: Default::default(),
        rank: Default::default(),
        body: RequestBody::Read(read),
    };
    let (now, connection) = (shop.now, ConnectionId(0));
    shop.node(leader).handle_request(now, connection, request);
    shop.loses = Box::new(|_| false);
    let reply_in = |packet: &Packet| match packet {
        Packet::Reply(to, reply) if *to == connection => Some(reply.body.clone()),
        _ => None,
    };
    shop.wait_until("it is answered", |it| it.network.iter().any(|it| reply_in(it).is_some()));
    let Some(ReplyBody::Read { answers, dates, .. }) = shop.network.iter().find_map(reply_in)
    else {
        panic!("it was refused")
    };
    assert!(answers[0] == Answer::Present || dates.times.from.0 > start + 90, "{answers:?}");
}

#[test]
fn keys_without_an_expiry_are_read_beside_one_that_has_expired_in_a_cell_far_ahead() {
    let mut shop = Shop::open(6, 6);
    let keys = [shop.keys_of(0, 1), shop.keys_of(1, 2)].concat();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    set_far_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("pexpire", &keys[2..], &["1"])).unwrap();
    shop.run(seconds(1));
    assert_eq!(shop.values(&keys), ["1", "1", "?"]);
}

/// The story of seed 73000177. After a step back, every key counts as a note of an expiry at the cell's new time.
#[test]
fn a_missing_key_is_read_in_a_long_doubt_that_follows_a_step_back() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 2);
    set_ahead(&mut shop, 0, 3 * 3_600_000);
    shop.commit(on_all("set", &keys[1..], &["1", "px", "1"])).unwrap();
    shop.run(seconds(1));
    set_ahead(&mut shop, 0, 2 * 3_600_000);
    set_clocks(&mut shop, 1..3, 3_600_000);
    shop.run(seconds(3));
    assert_eq!(shop.values(&keys[..1]), ["-"]);
}

#[test]
fn no_query_is_torn_after_a_cells_clocks_were_set_far_back() {
    let (mut shop, keys) = set_back_after(set_ahead, 1);
    assert_whole(&mut shop, &keys);
}

#[test]
fn if_most_clocks_were_wrong_a_key_that_went_early_is_never_seen_beside_its_twin() {
    for (fast, restarts) in [(0, false), (1, false), (1, true)] {
        let (mut shop, keys) = set_back_after(set_far_ahead, fast);
        let (gone, twin) = (&keys[usize::from(fast)], &keys[usize::from(1 - fast)]);
        if restarts {
            shop.kill_cell(fast).into_iter().for_each(|server| shop.start(server));
            shop.wait_until_ready();
        } else {
            let missing = shop.keys_of(fast, 9).into_iter().find(|it| it != gone).unwrap();
            assert_eq!(shop.values(&[missing, twin.clone()]), ["-", "1"]);
        }
        assert_eq!(shop.values(&[gone.clone(), twin.clone()]), ["?", "1"]);
        let refusal = Uncommitted::Limit { step: 0, limit: Limit::ClocksSetBack };
        assert_eq!(shop.commit(on_all("incr", &keys, &[])), Err(refusal));

        let lasting = [gone.clone(), "total".into()];
        shop.commit(Commit::of(vec![step("get", gone, &[]), step("incr", &lasting[1], &[])]))
            .unwrap();
        assert_eq!(shop.values(&lasting), ["-", "1"]);

        shop.order(Order::AcceptClocks).unwrap();
        shop.run(seconds(1));
        assert_eq!(shop.values(&[gone.clone(), twin.clone()]), ["-", "1"]);
        shop.commit(on_all("incr", &keys, &[])).unwrap();
    }
}

#[test]
fn nor_is_it_once_its_absence_has_moved_between_two_fast_cells() {
    for drains in [false, true] {
        let mut shop = Shop::open(9, 9);
        let item = shop.native_of(CellId(0));
        let gone = if drains { shop.keys_of(1, 1).remove(0) } else { key(item) };
        let keys = [shop.keys_of(2, 1).remove(0), gone];
        shop.commit(on_all("set", &keys, &["1", "ex", "600"])).unwrap();
        assert!(drains || shop.gather(item..item + 1, CellId(1)) == 1);
        let fast = [0, 1].map(|cell| shop.kill_cell(cell)).concat();
        fast.iter().for_each(|&server| shop.start(server));
        set_clocks(&mut shop, fast.clone(), 3_600_000);
        shop.run(seconds(70));
        if drains {
            shop.order(Order::DrainCell(CellId(1))).unwrap();
            shop.wait_until("it is drained", |it| it.map().live_cells().count() == 2);
        }
        let found = shop.query_keys(keys[1..].to_vec(), Want::Presence).found;
        assert!(drains || found == [Found::Absent(CellId(0))], "it hasn't gone home");
        set_clocks(&mut shop, fast, 0);
        shop.run(seconds(8));
        assert_eq!(shop.values(&keys), ["1", "?"]);
    }
}

fn set_back_after(set_wrong: fn(&mut Shop, u16, i64), cell: u16) -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1", "ex", "600"])).unwrap();
    set_wrong(&mut shop, cell, 3_600_000);
    set_ahead(&mut shop, cell, 0);
    (shop, keys)
}
