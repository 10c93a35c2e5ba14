//! Short writes that cost as much to apply as their large items. A cell applies about one of them in
//! each step here.

use std::time::Duration;

use bytes::Bytes;
use huddle_commands::Reply;
use huddle_commands::changes::{Change, Edit, Written};
use huddle_router::Ticket;
use huddle_wire::commit::Commit;
use huddle_wire::data::{Read, Request, RequestBody};
use huddle_wire::item::{Deadline, ExpireIf, Operation};
use huddle_wire::{CellId, ConnectionId, Group, RequestId};

use crate::commits::{on_all, replies, step};
use crate::shop::Shop;

const LARGE_BYTES: usize = 1_000_000;
const BURST: usize = 200;

fn run(key: impl Into<Bytes>, operation: Operation) -> Change {
    Change { key: key.into(), edit: Edit::Run(vec![operation]) }
}

fn append(key: impl Into<Bytes>) -> Change {
    run(key, Operation::Append("x".into()))
}

fn begin(shop: &mut Shop, change: Change) -> Ticket {
    shop.begin_write(vec![change])
}

fn entries_to_apply(shop: &mut Shop) -> u64 {
    let leader = shop.leader_of(CellId(0)).unwrap();
    let replica = shop.node(leader).cell().unwrap().replica();
    replica.last_index() - replica.applied()
}

/// Sends the changes at once. The log must stay short, other keys' writes must pass, and all succeed.
fn burst(shop: &mut Shop, changes: impl Iterator<Item = Change>) {
    let tickets: Vec<_> = changes.map(|change| begin(shop, change)).collect();
    shop.run(Duration::from_millis(3));
    assert!(entries_to_apply(shop) <= 16, "{} entries wait", entries_to_apply(shop));
    pass_and_finish(shop, tickets);
}

fn pass_and_finish(shop: &mut Shop, tickets: Vec<Ticket>) {
    for bytes in [1, 100_000] {
        let began = shop.now;
        shop.change(vec![Change::set("other", vec![0; bytes])]);
        let took = shop.now - began;
        assert!(took < Duration::from_millis(30), "a write of {bytes} bytes took {took:?}");
    }
    for ticket in tickets {
        let written = shop.end_write(ticket);
        assert!(matches!(written[..], [Written::Ran(_)]), "{written:?}");
    }
}

/// Makes a large set of so many members, and gives small changes to it.
fn additions(shop: &mut Shop, count: usize) -> impl Iterator<Item = Change> + use<> {
    let members =
        (0..count).map(|member| format!("{member:01000}").repeat(1000 / count).into()).collect();
    shop.try_change(vec![run("set", Operation::AddMembers(members))]);
    (0..BURST).map(|member| run("set", Operation::AddMembers(vec![format!("{member}").into()])))
}

#[test]
fn small_writes_to_a_large_set_hold_up_no_other_key() {
    let mut shop = Shop::open(3, 3);
    let changes = additions(&mut shop, 2);
    burst(&mut shop, changes);
}

/// Each touches only a few short pages, so the log may take them all at once.
#[test]
fn nor_do_they_if_its_members_are_short() {
    let mut shop = Shop::open(3, 3);
    let tickets = additions(&mut shop, 1000).map(|change| begin(&mut shop, change)).collect();
    shop.run(Duration::from_millis(3));
    pass_and_finish(&mut shop, tickets);
}

#[test]
fn nor_do_changes_to_the_expiry_of_many_large_items() {
    let mut shop = Shop::open(3, 3);
    let key = |number| format!("large{}", number % 20);
    shop.change((0..20).map(|number| Change::set(key(number), vec![0; LARGE_BYTES])).collect());
    let expire = |number| Operation::Expire {
        deadline: Deadline::AfterMillis(100_000 + number as i64),
        only_if: ExpireIf::default(),
    };
    burst(&mut shop, (0..BURST).map(|number| run(key(number), expire(number))));
}

#[test]
fn nor_do_writes_to_an_item_that_the_entry_before_them_makes_large() {
    let mut shop = Shop::open(3, 3);
    let grow = Operation::SetRange { offset: LARGE_BYTES as u64, bytes: "x".into() };
    burst(&mut shop, [run("new", grow)].into_iter().chain((0..BURST).map(|_| append("new"))));
}

/// Until the commits have ended, another key's writes must never wait long.
fn write_beside(shop: &mut Shop, tickets: &[Ticket]) {
    while !tickets.iter().all(|ticket| shop.finished.contains_key(ticket)) {
        let began = shop.now;
        shop.change(vec![Change::set("other", "1")]);
        assert!(shop.now - began < Duration::from_millis(40), "it took {:?}", shop.now - began);
    }
}

#[test]
fn nor_does_a_transaction_whose_few_words_ask_for_much_work() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 100);
    shop.commit(on_all("sadd", &keys, &["a"])).unwrap();
    let ticket = shop
        .begin(Commit { reply_bytes_max: 8 << 20, ..on_all("srandmember", &keys, &["-450000"]) });
    write_beside(&mut shop, &[ticket]);
    assert!(shop.end(ticket).is_err(), "its replies are too large");
    let ticket = shop.begin(on_all("del", &keys, &[]));
    write_beside(&mut shop, &[ticket]);
}

#[test]
fn nor_do_many_trims_at_once_and_each_takes_effect_once() {
    const MEMBERS: i64 = 40_000;
    for removed in [MEMBERS / 3, 400] {
        let mut shop = Shop::open(3, 3);
        let keys = shop.keys_of(0, 70);
        let words = Vec::from_iter((0..2 * MEMBERS).map(|it| (it / 2).to_string()));
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let mut made = huddle_commands::Keys::new(Default::default(), 0, usize::MAX);
        made.load(keys[0].clone(), None);
        made.run(&step("zadd", &keys[0], &words)).unwrap();
        let mut put = made.into_steps();
        for key in &keys {
            put[0].key = key.clone();
            shop.commit(Commit::of(put.clone())).unwrap();
        }
        let last = (removed - 1).to_string();
        let trims = keys.chunks(1).map(|key| on_all("zremrangebyrank", key, &["0", &last]));
        let tickets = Vec::from_iter(trims.map(|commit| shop.begin(commit)));
        write_beside(&mut shop, &tickets);
        for ticket in tickets {
            assert_eq!(replies(shop.end(ticket)), [Reply::Integer(removed)]);
        }
        let counts = replies(shop.commit(on_all("zcard", &keys, &[])));
        assert_eq!(counts, vec![Reply::Integer(MEMBERS - removed); keys.len()]);
    }
}

#[test]
fn a_restart_has_little_of_such_work_to_do_again() {
    let mut shop = Shop::open(3, 3);
    shop.change(vec![Change::set("large", vec![0; LARGE_BYTES])]);
    // These read the item and change nothing, so no size of the table's calls for a checkpoint.
    (0..2 * BURST).for_each(|_| drop(shop.try_change(vec![run("large", Operation::Persist)])));
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.start(leader);
    let replica = shop.node(leader).cell().unwrap().replica();
    let entries = replica.last_index() - replica.applied();
    assert!(entries < 100, "{entries} entries must be applied again");
}

#[test]
fn a_flood_of_entries_that_each_take_almost_half_a_lease_elects_nobody() {
    [0, 20, 60, 80].map(Duration::from_millis).into_iter().for_each(flood_after);
}

fn flood_after(wait: Duration) {
    let mut shop = Shop::open(3, 3);
    shop.wait_until_enrolled();
    shop.run(wait);
    let term = shop.status_of(CellId(0)).term;
    for (server, millis) in shop.servers.iter_mut().zip([250, 290, 270]) {
        server.apply_time = Duration::from_millis(millis);
    }
    let value = Bytes::from(vec![0; 1 << 20]);
    for number in 0..100 {
        begin(&mut shop, Change::set(format!("large{}", number % 8), value.clone()));
        shop.run(Duration::from_millis(100));
    }
    shop.servers.iter_mut().for_each(|server| server.apply_time = Duration::ZERO);
    shop.run(Duration::from_secs(3));
    assert_eq!(shop.status_of(CellId(0)).term, term);
}

#[test]
fn a_write_of_very_many_keys_becomes_entries_that_are_soon_applied() {
    let mut shop = Shop::open(3, 3);
    let before = shop.status_of(CellId(0)).applied;
    shop.change((0..4096).map(|number| Change::set(format!("many{number}"), "1")).collect());
    assert!(shop.status_of(CellId(0)).applied - before >= 8);
}

#[test]
fn a_leader_that_keeps_one_routers_write_waiting_for_seconds_is_not_taken_for_cut_off() {
    let mut shop = Shop::open(3, 3);
    shop.wait_until_enrolled();
    let (leader, term) = (shop.leader_of(CellId(0)).unwrap(), shop.status_of(CellId(0)).term);
    for server in &shop.servers {
        server.folder.borrow().disks[&Group::Cell(CellId(0))].set_syncs_at_once(false);
    }
    begin(&mut shop, Change::set("key", "value"));
    let ends = shop.now + Duration::from_millis(2900);
    while shop.now < ends {
        let (now, body) = (shop.now, RequestBody::Read(Read::sign_of_life()));
        let other_routers = Request {
            id: RequestId(1),
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body,
        };
        shop.node(leader).handle_request(now, ConnectionId(0), other_routers);
        shop.step();
    }
    assert_eq!(entries_to_apply(&mut shop), 2, "the write, and its cancellation");
    for server in &shop.servers {
        server.folder.borrow().disks[&Group::Cell(CellId(0))].set_syncs_at_once(true);
    }
    shop.run(Duration::from_secs(3));
    assert_eq!(shop.status_of(CellId(0)).term, term);
}

fn with_large_lists() -> (Shop, Vec<bytes::Bytes>) {
    let mut shop = Shop::open(3, 3);
    let (keys, element) = (shop.keys_of(0, 16), "x".repeat(3000));
    for key in keys.chunks(1) {
        shop.commit(on_all("rpush", key, &[&element[..]; 2000])).unwrap();
    }
    (shop, keys)
}

#[test]
fn expiring_many_large_collections_takes_several_entries() {
    let (mut shop, keys) = with_large_lists();
    shop.commit(on_all("pexpire", &keys, &["500"])).unwrap();
    let bytes = |shop: &Shop| shop.status_of(CellId(0)).bytes;
    let bytes_before = bytes(&shop);
    while bytes(&shop) == bytes_before {
        shop.step();
    }
    assert!(bytes(&shop) > bytes_before / 2, "one entry deleted most of them");
    assert_eq!(shop.values(&keys), ["-"; 16]);
}

#[test]
fn so_it_does_if_a_commit_finds_them_expired() {
    let (mut shop, keys) = with_large_lists();
    shop.commit(on_all("pexpire", &keys, &["500"])).unwrap();
    let bytes = |shop: &Shop| shop.status_of(CellId(0)).bytes;
    let bytes_before = bytes(&shop);
    while bytes(&shop) == bytes_before {
        shop.step();
    }
    let ticket = shop.begin(on_all("llen", &keys, &[]));
    while bytes(&shop) > bytes_before / 32 {
        let left_bytes = bytes(&shop);
        shop.step();
        assert!(left_bytes < bytes(&shop) + bytes_before / 2, "one entry deleted most of them");
    }
    shop.end(ticket).unwrap();
}

#[test]
fn deleting_many_large_collections_takes_several_entries() {
    let (mut shop, keys) = with_large_lists();
    let ticket = shop.begin(on_all("del", &keys, &[]));
    let huddle_router::Output::Committed(_, Ok(_), requests) = shop.finish(ticket) else {
        panic!("it failed")
    };
    assert!(
        requests.iter().any(|it| it.positions.len() < keys.len()),
        "one entry deleted them all"
    );
}
