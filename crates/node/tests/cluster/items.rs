//! Expiries, hashes and scans, at sizes and moments that the fault simulation seldom reaches.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::WallClock;
use huddle_commands::Reply;
use huddle_commands::changes::{Change, Written};
use huddle_commands::dump::record_call;
use huddle_node::Group;
use huddle_router::{Answered, Found, Output, QueryRequest, Ticket, Want};
use huddle_wire::ask::Ask;
use huddle_wire::codec::Message;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::data::Request;
use huddle_wire::item::{Deadline, Expiry, Operation, Projection, Value};
use huddle_wire::keyspace::{Cursor, Database, List, Page};
use huddle_wire::limits::KEY_BYTES_MAX;
use huddle_wire::step::Call;
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId, Settings};

use crate::USUAL_FRAME_BYTES_MAX;
use crate::harness::{Packet, write_request};
use crate::shop::{ITEMS, Shop, key};

const LARGE_BYTES: usize = 1 << 20;

pub const HOUR_MILLIS: i64 = 3_600_000;
/// Items that the shop doesn't stock.
pub const CARTS: Range<u32> = 1000..1020;

pub fn set_for(key: Bytes, value: impl Into<Bytes>, millis: i64) -> Change {
    Change::run(key, vec![Operation::set(value, Expiry::Set(Deadline::AfterMillis(millis)))])
}

pub fn run_all(shop: &mut Shop, changes: Vec<Change>) -> Vec<Value> {
    let values = |written| match written {
        Written::Ran(values) => values,
        other => panic!("a write ended as {other:?}"),
    };
    shop.try_change(changes).into_iter().flat_map(values).collect()
}

/// What a query asks for a command without its key, such as `HMGET price`.
pub fn ask_for(command: &str) -> Ask {
    let mut words = command.split(' ').map(|word| Bytes::from(word.to_owned()));
    let command = huddle_commands::find(&words.next().unwrap()).unwrap().number().unwrap();
    huddle_commands::ask(Call { command, words: words.collect() }, || 0)
}

fn replied(reply: Reply, exists: bool) -> Found {
    Found::Replied { reply: reply.encode(), exists }
}

pub fn reply_of(found: &Found) -> Reply {
    let Found::Replied { reply, .. } = found else { panic!("{found:?}") };
    Reply::decode(reply.clone())
}

fn begin_asking(shop: &mut Shop, asked: Vec<(Bytes, Ask)>, want: Want) -> Ticket {
    let (now, (keys, asks)) = (shop.now, asked.into_iter().unzip::<_, _, Vec<_>, _>());
    shop.router().query(now, QueryRequest { asks, ..QueryRequest::new(keys, want) }).unwrap()
}

pub fn project(shop: &mut Shop, asked: Vec<(Bytes, Ask)>, want: Want) -> Answered {
    let ticket = begin_asking(shop, asked, want);
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    answered
}

fn list(shop: &mut Shop, from: Cursor, count: u32) -> Page {
    let now = shop.now;
    let ticket = shop.router().list(now, List { from, count, ..List::default() }).unwrap();
    let Output::Listed(_, page) = shop.finish(ticket) else { unreachable!() };
    page.expect("a home answers")
}

pub fn set_clocks(shop: &mut Shop, servers: impl IntoIterator<Item = u32>, ahead_millis: i64) {
    for server in servers {
        shop.node(server).set_wall_clock(WallClock { offset_micros: ahead_millis * 1000 });
    }
}

/// One is ahead and one behind, so that only the leader's is right.
fn set_followers_clocks_apart(shop: &mut Shop) {
    let leader = shop.leader_of(CellId(0)).unwrap();
    set_clocks(shop, [(leader + 1) % 3], HOUR_MILLIS);
    set_clocks(shop, [(leader + 2) % 3], -HOUR_MILLIS);
}

pub fn count_present(shop: &mut Shop, items: Range<u32>) -> usize {
    let found = shop.query(items, Want::Values).found;
    assert!(!found.contains(&Found::Unreachable));
    found.iter().filter(|found| matches!(found, Found::Value(_))).count()
}

fn total_bytes(shop: &Shop) -> u64 {
    shop.map().live_cells().map(|(cell, _)| shop.status_of(cell).bytes).sum()
}

#[test]
fn a_follower_whose_clock_is_ahead_expires_nothing() {
    let mut shop = Shop::open(3, 3);
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 60_000)).collect());
    set_followers_clocks_apart(&mut shop);
    (0..50).for_each(|_| assert_eq!(count_present(&mut shop, CARTS), CARTS.len()));
}

/// Asks often enough for every replica to have had its turn, while the followers' clocks are wrong.
fn ask_beside_wrong_clocks(asked: Ask, check: impl Fn(&Shop, &Found)) {
    let mut shop = Shop::open(3, 3);
    run_all(&mut shop, vec![set_for("lock".into(), "mine", 60_000)]);
    let ask = |shop: &mut Shop| {
        let answered = project(shop, vec![("lock".into(), asked.clone())], Want::Values);
        check(shop, &answered.found[0]);
        answered.fanout
    };
    set_followers_clocks_apart(&mut shop);
    (0..50).for_each(|_| assert_eq!(ask(&mut shop), 1));
    // A new router doesn't know who leads, so the followers must refuse.
    for _ in 0..20 {
        shop.restart_router(Default::default());
        ask(&mut shop);
    }
}

#[test]
fn a_script_starts_from_the_leaders_time_of_day() {
    ask_beside_wrong_clocks(Ask::Record, |shop, found| {
        let Found::Record(seen) = found else { panic!("{found:?}") };
        let behind_millis = WallClock { offset_micros: 0 }.at(shop.now).0 - seen.wall_time.0;
        assert!((0..1000).contains(&behind_millis), "it is {behind_millis} ms behind");
    });
}

#[test]
fn a_time_to_live_is_by_the_leaders_clock() {
    ask_beside_wrong_clocks(ask_for("pttl"), |_, found| {
        assert!(matches!(reply_of(found), Reply::Integer(30_000..=60_000)), "{found:?}");
    });
}

#[test]
fn an_expired_key_stays_gone_when_every_clock_is_set_back_and_the_leader_dies() {
    set_back_and_kill_the_leader(true);
}

#[test]
fn so_it_does_if_that_dies_before_the_others_have_heard_its_clock() {
    set_back_and_kill_the_leader(false);
}

fn set_back_and_kill_the_leader(is_heard: bool) {
    let mut shop = Shop::open(3, 3);
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 60_000)).collect());
    set_clocks(&mut shop, 0..3, HOUR_MILLIS);
    assert_eq!(count_present(&mut shop, CARTS), 0);
    set_clocks(&mut shop, 0..3, 0);
    if is_heard {
        shop.run(std::time::Duration::from_millis(20));
    }
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    assert_eq!(count_present(&mut shop, CARTS), 0);

    // The hour that never was hasn't spoilt later expiries, once the third clock bears the other two out.
    if !is_heard {
        // All is just as if two clocks had gone wrong, so a time to live is refused, and nothing else.
        shop.write(0..10);
        let ended =
            shop.commit(crate::commits::on_all("set", &["session".into()], &["1", "ex", "60"]));
        assert!(matches!(ended, Err(huddle_router::Uncommitted::Unreachable { .. })), "{ended:?}");
        shop.start(leader);
    }
    shop.wait_until("there is a leader", |cluster| {
        cluster.nodes().any(|(_, node)| node.cell().is_some_and(|cell| cell.replica().leads()))
    });
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "pot", 60_000)).collect());
    assert_eq!(count_present(&mut shop, CARTS), CARTS.len());
}

#[test]
fn a_read_that_waited_for_an_expiry_sees_no_later_write_by_an_earlier_clock() {
    let mut shop = Shop::open(3, 3);
    run_all(&mut shop, vec![set_for("window".into(), "1", 60_000)]);
    // The leader's entries wait, while the key expires, is read, and is then written again.
    shop.loses = Box::new(|packet| matches!(packet, Packet::Peer { .. }));
    set_clocks(&mut shop, 0..3, HOUR_MILLIS);
    let read = begin_asking(&mut shop, vec![("window".into(), ask_for("pttl"))], Want::Values);
    shop.run(Duration::from_millis(15));
    shop.begin_write(vec![set_for("window".into(), "2", 5000)]);
    shop.run(Duration::from_millis(5));
    shop.loses = Box::new(|_| false);
    let Output::Answered(_, answered) = shop.finish(read) else { unreachable!() };
    let reply = reply_of(&answered.found[0]);
    assert!(matches!(reply, Reply::Integer(..=5000)), "{reply:?}");
}

#[test]
fn items_that_have_moved_expire_unread_and_leave_no_byte_behind() {
    let mut shop = Shop::open(6, 6);
    let bytes_before = total_bytes(&shop);
    run_all(&mut shop, CARTS.map(|cart| set_for(key(cart), "tea", 20_000)).collect());
    assert!(shop.gather(CARTS, CellId(0)) > 0);
    assert_eq!(count_present(&mut shop, CARTS), CARTS.len());
    shop.wait_until("their space is free", |cluster| {
        let cells = cluster.nodes().filter_map(|(_, node)| node.status(cluster.now).cell);
        cells.map(|cell| cell.bytes).sum::<u64>() == 3 * bytes_before
    });
}

#[test]
fn a_read_never_waits_for_the_sweep_of_many_items_that_expire_at_once() {
    let mut shop = Shop::open(3, 3);
    let (many, bytes_before) = (1000..21_000, total_bytes(&shop));
    run_all(&mut shop, many.clone().map(|item| set_for(key(item), "tea", 60_000)).collect());
    let bytes_full = total_bytes(&shop);
    set_clocks(&mut shop, 0..3, HOUR_MILLIS);
    assert_eq!(count_present(&mut shop, many.start..many.start + 100), 0);
    shop.write(ITEMS);
    assert!(total_bytes(&shop) > bytes_full / 2, "the sweep goes a batch at a time");
    shop.run(Duration::from_secs(5));
    assert_eq!(total_bytes(&shop), bytes_before);
}

#[test]
fn the_sweep_keeps_up_with_many_writers_of_items_that_expire() {
    let mut shop = Shop::open(3, 3);
    let (mut items, mut writing) = (1000.., Vec::new());
    while items.start < 60_000 {
        writing.retain(|ticket| shop.finished.remove(ticket).is_none());
        while writing.len() < 10 {
            let changes = items.by_ref().take(100).map(|item| set_for(key(item), "tea", 5));
            writing.push(shop.begin_write(changes.collect()));
        }
        shop.step();
    }
    let held = shop.status_of(CellId(0)).items;
    assert!(held < 15_000, "it holds {held} items, of which at most 2,000 are alive");
}

#[test]
fn the_sweep_keeps_up_with_writers_that_keep_the_log_full() {
    let mut shop = Shop::open(3, 3);
    let leader = shop.leader_of(CellId(0)).unwrap();
    // Packets take 30 ms, so the log fills, and its room comes free a little at a time.
    let (mut items, mut under_way) = (0.., VecDeque::from(vec![VecDeque::new(); 30]));
    for id in (1..1500).map(RequestId) {
        for _ in 0..3 {
            let write = |item| set_for(format!("{item:0450}").into(), "tea", 5);
            let body =
                write_request(CellId(0), &Vec::from_iter(items.by_ref().take(100).map(write)));
            let (now, request) = (
                shop.now,
                Request {
                    id,
                    cell: CellId(0),
                    history: 0,
                    sent: Default::default(),
                    rank: Default::default(),
                    body,
                },
            );
            shop.node(leader).handle_request(now, ConnectionId(0), request);
        }
        shop.step();
        let arriving = under_way.pop_front().unwrap();
        under_way.push_back(std::mem::replace(&mut shop.network, arriving));
    }
    let held = shop.status_of(CellId(0)).items;
    assert!(held < 30_000, "it holds {held} items, of which few are alive");
}

#[test]
fn the_largest_key_and_value_move_with_their_database_and_expiry() {
    let mut shop = Shop::open(6, 6);
    let mut name = Bytes::from(vec![b'k'; KEY_BYTES_MAX]);
    Database::new(15).unwrap().qualify(&mut name);
    run_all(&mut shop, vec![set_for(name.clone(), vec![7; LARGE_BYTES], HOUR_MILLIS)]);
    let whole = |shop: &mut Shop| {
        project(
            shop,
            vec![(name.clone(), huddle_commands::ask(record_call(), || 0))],
            Want::Presence,
        )
        .found
    };
    let before = whole(&mut shop);

    let home = shop.map().home(KeyHash::of(&name));
    let (leader, target) = (shop.leader_of(home).unwrap(), CellId(1 - home.0));
    shop.tell(leader, Control::Move { id: RequestId(1), target, keys: vec![name.clone()] });
    shop.wait_until("it has moved", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices.remove(0), Notice::Moved { count: 1, .. }));
    assert!(whole(&mut shop) == before && matches!(reply_of(&before[0]), Reply::Bulk(_)));

    shop.order(Order::DrainCell(home)).unwrap();
    shop.trade_until("its first home is gone", |shop| shop.is_removed(home));
    assert!(whole(&mut shop) == before);
}

#[test]
fn writes_that_return_more_than_a_frame_holds_are_each_applied_once() {
    let mut shop = Shop::open(3, 3);
    let too_long = |packet: &Packet| matches!(packet, Packet::Reply(_, reply) if reply.to_bytes().len() > USUAL_FRAME_BYTES_MAX);
    shop.loses = Box::new(too_long);
    let value = Bytes::from(vec![7; LARGE_BYTES]);
    CARTS.for_each(|cart| shop.change(vec![Change::set(key(cart), value.clone())]));
    let take = |cart| Change::run(key(cart), vec![Operation::GetDelete]);
    let taken = run_all(&mut shop, CARTS.map(take).collect());
    assert!(taken == vec![Value::Bytes(value); CARTS.len()]);
}

#[test]
fn only_the_fields_asked_for_cross_the_network() {
    let mut shop = Shop::open(3, 3);
    let fields = vec![("price".into(), "4.50".into()), ("photo".into(), vec![7; 100_000].into())];
    run_all(&mut shop, vec![Change::run("tea", vec![Operation::SetFields(fields)])]);
    // Every reply has its server's vouchers, whatever is asked.
    const REPLY_BYTES_MAX: usize = 200 + 15;
    shop.loses = Box::new(
        |packet| matches!(packet, Packet::Reply(_, reply) if reply.to_bytes().len() > REPLY_BYTES_MAX),
    );

    let tea =
        ["hmget price colour", "pttl", "get", "hmget price colour"].map(|it| ("tea".into(), it));
    let others = [(key(0), "get"), (key(1), "strlen"), ("cup".into(), "hmget price")];
    let asked = tea.into_iter().chain(others).map(|(key, command)| (key, ask_for(command)));
    let answered = project(&mut shop, asked.collect(), Want::Values);
    let price = replied(Reply::Array(vec![Reply::bulk("4.50"), Reply::Null]), true);
    let expected = [
        price.clone(),
        replied(Reply::Integer(-1), true),
        replied(Reply::Error(huddle_commands::Error::WrongType), true),
        price,
        Found::Value("write 1".into()),
        replied(Reply::Integer(7), true),
        replied(Reply::Array(vec![Reply::Null]), false),
    ];
    assert_eq!((&answered.found[..], answered.fanout), (&expected[..], 1));
}

#[test]
fn hashes_that_are_read_together_gather_unless_they_are_only_peeked_at() {
    let mut shop = Shop::open_with(9, 9, Settings::default());
    let fields = || vec![Operation::SetFields(vec![("price".into(), "4.50".into())])];
    run_all(&mut shop, CARTS.map(|cart| Change::run(key(cart), fields())).collect());
    let read_often = |shop: &mut Shop, want| {
        let asked: Vec<_> = CARTS.map(|cart| (key(cart), ask_for("hgetall"))).collect();
        for _ in 0..600 {
            project(shop, asked.clone(), want);
            shop.run(Duration::from_millis(30));
        }
        project(shop, asked, want).fanout
    };
    assert_eq!(read_often(&mut shop, Want::Presence), 3);
    assert_eq!(read_often(&mut shop, Want::Values), 1);
}

#[test]
fn a_cache_that_is_refilled_after_each_expiry_is_gathered_only_once() {
    let mut shop = Shop::open_with(9, 9, Settings::default());
    let (mut visits, queries) = (0, 1200);
    for _ in 0..queries {
        let answered = shop.query(CARTS, Want::Values);
        let misses = CARTS.zip(answered.found).filter(|(_, it)| matches!(it, Found::Absent(_)));
        run_all(&mut shop, misses.map(|(cart, _)| set_for(key(cart), "tea", 10_000)).collect());
        visits += answered.fanout;
        shop.run(Duration::from_millis(100));
    }
    let moves: u64 = (0..3).map(|cell| shop.status_of(CellId(cell)).moved).sum();
    println!("{moves} moves, and {visits} visits in {queries} queries");
    assert!(moves <= CARTS.len() as u64 && visits < queries * 5 / 4);
}

#[test]
fn a_page_of_a_scan_and_the_types_of_its_keys_cost_no_value() {
    let mut shop = Shop::open(3, 3);
    let bytes_read = |shop: &Shop| -> u64 {
        let folders = shop.servers.iter().map(|server| server.folder.borrow());
        folders.map(|it| it.disks[&Group::Cell(CellId(0))].value_bytes_read()).sum()
    };
    let before = bytes_read(&shop);
    let keys = list(&mut shop, Cursor(0), 1000).keys;
    let asked = keys.into_iter().map(|key| (key, ask_for("type"))).collect();
    let found = project(&mut shop, asked, Want::Presence).found;
    assert_eq!(found, vec![replied(Reply::status("string"), true); ITEMS.len()]);
    assert_eq!(bytes_read(&shop), before);
}

#[test]
fn a_scan_returns_each_key_once_while_items_move_and_a_cell_drains() {
    let mut shop = Shop::open(9, 9);
    let (mut from, mut keys, mut pages) = (Cursor(0), Vec::new(), 0);
    let lasting = 2000..2200;
    shop.change(lasting.clone().map(|item| Change::set(key(item), "tea")).collect());
    while from < Cursor::END {
        let page = list(&mut shop, from, 20);
        (from, pages) = (page.next, pages + 1);
        keys.extend(page.keys);
        // Each time, everything goes to the other end of the order of cells.
        match pages {
            ..8 => drop(shop.gather(lasting.clone(), CellId(pages % 2 * 2))),
            8 => drop(shop.order(Order::DrainCell(CellId(1))).unwrap()),
            _ => shop.run(Duration::from_millis(150)),
        }
    }
    let distinct = BTreeSet::from_iter(&keys);
    assert_eq!(distinct.len(), keys.len());
    assert!(lasting.into_iter().all(|item| distinct.contains(&key(item))));
}

#[test]
fn a_write_whose_results_are_too_large_changes_nothing() {
    let mut shop = Shop::open(3, 3);
    shop.restart_router(huddle_router::Options { value_bytes_max: 1 << 20, ..Default::default() });
    shop.change(vec![Change::set("long", vec![7; LARGE_BYTES - 100])]);
    let mut operations = vec![Operation::Read(Projection::String); 7];
    operations.push(Operation::Append("x".into()));

    let written = shop.try_change(vec![Change::run("long", operations); 16]);
    assert!(written.contains(&Written::Ran(vec![
        Value::Error(
            huddle_wire::item::ItemError::ResultsTooLarge
        );
        8
    ])));
    assert_eq!(written.iter().filter(|it| **it == Written::NotApplied).count(), 15);
    let length = Change::run("long", vec![Operation::Read(Projection::Length)]);
    assert_eq!(run_all(&mut shop, vec![length]), [Value::Integer(LARGE_BYTES as i64 - 100)]);
}

#[test]
fn the_status_does_not_count_deleted_items_whose_records_cannot_go_home() {
    let mut shop = Shop::open_with(6, 6, crate::shop::hashed());
    assert!(shop.gather(0..20, CellId(1)) > 0);
    shop.settle();
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.run(Duration::from_secs(3));
    shop.write(ITEMS);
    shop.delete(0..20);
    shop.run(Duration::from_secs(3));
    let counted = shop.status_of(CellId(0)).items + shop.status_of(CellId(1)).items;
    assert_eq!(counted, ITEMS.len() as u64 - 20);
}
