//! A backup is of one instant, and costs the cells only a moment and a bounded room.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_commands::Stored;
use huddle_wire::backup::{BackupId, BackupReply, BackupRequest, Lapse, PAUSE_MAX, SILENCE_MAX};
use huddle_wire::commit::Commit;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::keyspace::Cursor;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, RequestId, Settings};

use crate::commits::{is_decide, is_settle, on_all, step};
use crate::flushes;
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};

const ID: BackupId = BackupId(7);
const CELLS: [CellId; 3] = [CellId(0), CellId(1), CellId(2)];

fn ask_of(shop: &mut Shop, cell: CellId, backup: BackupId, request: BackupRequest) -> BackupReply {
    let leader = shop.leader_of(cell).unwrap();
    shop.tell(leader, Control::Backup { id: RequestId(1), backup, request });
    shop.wait_until("it is answered", |cluster| !cluster.notices.is_empty());
    let Notice::Backup { reply, .. } = shop.notices.remove(0) else { panic!("it doesn't lead") };
    reply
}

fn ask(shop: &mut Shop, cell: CellId, request: BackupRequest) -> BackupReply {
    ask_of(shop, cell, ID, request)
}

/// Gives each cell's request to resume.
fn cut(shop: &mut Shop) -> [BackupRequest; 3] {
    for cell in CELLS {
        assert_eq!(ask(shop, cell, BackupRequest::Still), BackupReply::Done);
    }
    CELLS.map(|cell| match ask(shop, cell, BackupRequest::Cut { until: Time::NEVER }) {
        BackupReply::Cut { index, time } => BackupRequest::Resume { index, time },
        other => panic!("{other:?}"),
    })
}

fn begin(shop: &mut Shop) {
    for (cell, resume) in CELLS.into_iter().zip(cut(shop)) {
        assert!(matches!(ask(shop, cell, resume), BackupReply::Resumed { .. }));
    }
}

fn page(after: Option<Bytes>) -> BackupRequest {
    BackupRequest::Page { from: Cursor(0), to: Cursor::END, after }
}

/// `between` runs after each page.
fn read(shop: &mut Shop, mut between: impl FnMut(&mut Shop)) -> BTreeMap<Bytes, String> {
    let mut all = BTreeMap::new();
    for cell in CELLS {
        let mut after = None;
        loop {
            let BackupReply::Page { items, last } = ask(shop, cell, page(after)) else { panic!() };
            for (key, stored) in items {
                let value = String::from_utf8_lossy(Stored::parse(&stored).payload).into();
                assert!(all.insert(key, value).is_none(), "a key came twice");
            }
            between(shop);
            after = last;
            if after.is_none() {
                break;
            }
        }
    }
    all
}

fn present(shop: &mut Shop, keys: &[Bytes]) -> BTreeMap<Bytes, String> {
    keys.iter().cloned().zip(shop.values(keys)).filter(|(_, value)| value != "-").collect()
}

#[test]
fn it_has_the_items_of_its_instant_through_writes_deletes_moves_and_an_election() {
    let mut shop = Shop::open(9, 9);
    let many = Vec::from_iter((0..9000).map(|it| Bytes::from(format!("many:{it}"))));
    shop.commit(on_all("set", &many[..8000], &["old"])).unwrap();
    shop.gather(0..30, CellId(1));
    let expected = present(&mut shop, &[many.clone(), ITEMS.map(key).collect()].concat());
    begin(&mut shop);
    shop.gather(0..60, CellId(2));
    shop.delete(20..40);
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.run(seconds(3));
    let mut parts = many.rchunks(600);
    let saved = read(&mut shop, |shop| {
        let Some((written, deleted)) = parts.next().map(|it| it.split_at(400)) else { return };
        shop.commit(on_all("set", written, &["new"])).unwrap();
        shop.commit(on_all("del", deleted, &[])).unwrap();
    });
    assert!(saved == expected, "{} of {}", saved.len(), expected.len());
}

/// A transfer has been decided, and another prepared, but no share of either is settled.
fn total_beside_open_transfers() -> i64 {
    let mut shop = Shop::open_with(9, 9, hashed());
    let [first, second] = [0, 1].map(|at| CELLS.map(|cell| shop.keys_of(cell.0, 2).remove(at)));
    let transfer =
        |keys: &[Bytes]| Commit::of(vec![step("incr", &keys[0], &[]), step("decr", &keys[1], &[])]);
    shop.loses = Box::new(is_settle);
    shop.decide(transfer(&first));
    shop.begin(transfer(&second));
    shop.intercept(is_decide);
    begin(&mut shop);
    let saved = read(&mut shop, |_| {});
    assert!(first.iter().any(|key| saved.contains_key(key)), "a decided write is missing");
    saved.values().filter_map(|value| value.parse::<i64>().ok()).sum()
}

#[test]
fn it_has_each_transaction_whole_or_not_at_all() {
    assert_eq!(total_beside_open_transfers(), 0);
    planted::plant(Some(Bug::CutBesideShares));
    assert!(total_beside_open_transfers() != 0 || !cfg!(debug_assertions));
}

/// The first cell is flushed before its cut. The others make theirs before the flush, or in the midst of it.
fn is_whole_beside_a_flush(others_cut_first: bool) -> bool {
    let mut shop = Shop::open_with(9, 9, hashed());
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    for cell in CELLS {
        assert_eq!(ask(&mut shop, cell, BackupRequest::Still), BackupReply::Done);
    }
    let cut = |shop: &mut Shop, cell| {
        let reply = ask(shop, cell, BackupRequest::Cut { until: Time::NEVER });
        let BackupReply::Cut { index, time } = reply else { panic!("{reply:?}") };
        BackupRequest::Resume { index, time }
    };
    let early = others_cut_first.then(|| [1, 2].map(|at| cut(&mut shop, CELLS[at])));
    let holds = flushes::hold(&mut shop);
    flushes::mark(&mut shop, &holds[..1]);
    flushes::end(&mut shop, &holds[..1]);
    let others = early.unwrap_or_else(|| [1, 2].map(|at| cut(&mut shop, CELLS[at])));
    let resumes = [cut(&mut shop, CELLS[0])].into_iter().chain(others);
    let replies = CELLS.into_iter().zip(resumes).map(|(cell, it)| ask(&mut shop, cell, it));
    if Vec::from_iter(replies).contains(&BackupReply::Refused(Lapse::Flushing)) {
        CELLS.into_iter().for_each(|cell| _ = ask(&mut shop, cell, BackupRequest::End));
        shop.run(seconds(1));
        begin(&mut shop);
    }
    let saved = read(&mut shop, |_| {});
    [0, keys.len()].contains(&keys.iter().filter(|it| saved.contains_key(*it)).count())
}

/// Bug 505.
#[test]
fn so_it_has_beside_a_flush() {
    assert_eq!([false, true].map(is_whole_beside_a_flush), [true; 2]);
    planted::plant(Some(Bug::CutBesideFlush));
    assert!([false, true].map(is_whole_beside_a_flush) == [false; 2] || !cfg!(debug_assertions));
}

/// Gives each cell a key with one life, and makes their cuts 150 ms apart. Says how many of the keys are saved.
fn count_saved_twins(shop: &mut Shop, expiry: &[&str]) -> usize {
    let keys = shop.spread_keys();
    for cell in CELLS {
        assert_eq!(ask(shop, cell, BackupRequest::Still), BackupReply::Done);
    }
    for key in keys.chunks(1) {
        shop.commit(on_all("set", key, &[&["twin"], expiry].concat())).unwrap();
    }
    let cuts = CELLS.map(|cell| {
        let reply = ask(shop, cell, BackupRequest::Cut { until: Time::NEVER });
        let BackupReply::Cut { index, time } = reply else { panic!("{reply:?}") };
        shop.run(Duration::from_millis(150));
        (index, time)
    });
    let time = cuts.iter().map(|it| it.1).max().unwrap();
    for (cell, (index, _)) in CELLS.into_iter().zip(cuts) {
        let reply = ask(shop, cell, BackupRequest::Resume { index, time });
        assert!(matches!(reply, BackupReply::Resumed { .. }));
    }
    let saved = read(shop, |_| {});
    keys.iter().filter(|&key| saved.contains_key(key)).count()
}

/// Bug 483. The keys expire between their cells' cuts, or after the last.
#[test]
fn it_has_all_or_none_of_the_keys_that_expire_together() {
    for (life_millis, count) in [(200, 0), (420, 3)] {
        let mut shop = Shop::open_with(9, 9, hashed());
        let end = (shop.now.micros / 1000 + life_millis).to_string();
        assert_eq!(count_saved_twins(&mut shop, &["pxat", &end]), count, "{life_millis}");
    }
}

#[test]
fn a_cell_that_is_ahead_keeps_no_live_key_of_another_out_of_it() {
    let mut shop = Shop::open_with(9, 9, hashed());
    let servers = shop.map().cell(CELLS[2]).unwrap().seats.servers.map(|it| it.0);
    set_clocks(&mut shop, servers, 900);
    shop.run(seconds(10));
    assert_eq!(count_saved_twins(&mut shop, &["px", "800"]), 3);
}

#[test]
fn a_cut_that_is_not_confirmed_holds_a_write_for_less_than_a_second_and_then_counts_no_more() {
    let mut shop = Shop::open(9, 9);
    let (keys, start) = (shop.spread_keys(), shop.now);
    let resumes = cut(&mut shop);
    shop.commit(on_all("incr", &keys[..1], &[])).unwrap();
    assert!((Duration::from_millis(500)..seconds(1)).contains(&(shop.now - start)));
    assert_eq!(ask(&mut shop, CELLS[0], resumes[0].clone()), BackupReply::Refused(Lapse::Ended));
}

#[test]
fn one_that_nobody_reads_keeps_others_and_a_drain_waiting_only_for_a_while() {
    let mut shop = Shop::open(9, 9);
    begin(&mut shop);
    shop.write(ITEMS);
    shop.order(Order::DrainCell(CELLS[2])).unwrap();
    for _ in 0..8 {
        shop.run(SILENCE_MAX / 2);
        CELLS
            .iter()
            .for_each(|&it| assert_eq!(ask(&mut shop, it, BackupRequest::Keep), BackupReply::Done));
    }
    assert_eq!(read(&mut shop, |_| {}).len(), ITEMS.len());
    let another = |shop: &mut Shop| ask_of(shop, CELLS[0], BackupId(8), BackupRequest::Still);
    assert_eq!(another(&mut shop), BackupReply::Refused(Lapse::Busy));
    shop.run(SILENCE_MAX + seconds(1));
    assert_eq!(ask(&mut shop, CELLS[0], page(None)), BackupReply::Refused(Lapse::Ended));
    assert_eq!(another(&mut shop), BackupReply::Done);
    shop.trade_until("the cell is removed", |shop| shop.is_removed(CELLS[2]));
}

#[test]
fn it_has_large_collections_whole_whether_or_not_they_have_changed_since() {
    let mut shop = Shop::open(9, 9);
    let (lists, element) = (["still", "changed"].map(Bytes::from), "x".repeat(1000));
    shop.commit(on_all("rpush", &lists, &[element.as_str(); 100])).unwrap();
    begin(&mut shop);
    shop.commit(on_all("rpop", &lists[1..], &[])).unwrap();
    let all = read(&mut shop, |_| {});
    assert_eq!(lists.map(|list| all[&list].matches(&element).count()), [100, 100]);
}

#[test]
fn one_that_may_be_resumed_outlasts_a_long_silence_unless_something_waits_for_it() {
    let mut shop = Shop::open(9, 9);
    begin(&mut shop);
    let (before, keep) = (read(&mut shop, |_| {}), BackupRequest::KeepFor { seconds: 60 });
    CELLS.iter().for_each(|&it| assert_eq!(ask(&mut shop, it, keep.clone()), BackupReply::Done));
    shop.write(ITEMS);
    shop.run(seconds(40));
    assert_eq!(read(&mut shop, |_| {}), before);

    shop.order(Order::DrainCell(CELLS[2])).unwrap();
    shop.run(SILENCE_MAX + seconds(1));
    let another = |shop: &mut Shop| ask_of(shop, CELLS[0], BackupId(8), BackupRequest::Still);
    assert_eq!(another(&mut shop), BackupReply::NotYet);
    shop.run(seconds(2));
    assert!(!matches!(another(&mut shop), BackupReply::Refused(_)));
    let ended = BackupReply::Refused(Lapse::Ended);
    assert!(shop.is_removed(CELLS[2]) || ask(&mut shop, CELLS[2], page(None)) == ended);
    shop.run(seconds(50));
    assert_eq!(ask(&mut shop, CELLS[1], page(None)), ended);
}

/// A backup keeps a cell from sealing itself, but it may have done so already.
#[test]
fn a_cell_that_is_removed_during_one_had_nothing_at_its_instant() {
    let mut shop = Shop::open(9, 9);
    shop.order(Order::DrainCell(CELLS[2])).unwrap();
    shop.loses = Box::new(
        |it| matches!(it, Packet::Peer { message: PeerMessage::Report(report), .. } if report.drained),
    );
    shop.run(seconds(60));
    let expected = present(&mut shop, &Vec::from_iter(ITEMS.map(key)));
    begin(&mut shop);
    let nothing = BackupReply::Page { items: Vec::new(), last: None };
    assert_eq!(ask(&mut shop, CELLS[2], page(None)), nothing);
    assert_eq!(read(&mut shop, |_| {}), expected);

    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    assert!(shop.is_removed(CELLS[2]));
    assert_eq!(ask(&mut shop, CELLS[0], BackupRequest::Keep), BackupReply::Done);
}

#[test]
fn it_ends_before_its_old_values_take_the_room_that_writes_need() {
    let mut shop = Shop::open_with(9, 9, Settings { capacity_bytes: 90 << 20, ..hashed() });
    let (keys, value) = (shop.keys_of(0, 85), "v".repeat(1 << 20));
    let write = |shop: &mut Shop, keys: &[Bytes]| {
        keys.chunks(1).for_each(|key| drop(shop.commit(on_all("set", key, &[&value])).unwrap()));
        ask(shop, CELLS[0], BackupRequest::Keep)
    };
    write(&mut shop, &keys);
    begin(&mut shop);
    assert_eq!(write(&mut shop, &keys[..4]), BackupReply::Done);
    assert!(matches!(write(&mut shop, &keys[4..6]), BackupReply::Refused(_)));
}

/// The new cell is neither held nor read, so the backup must learn of it.
#[test]
fn a_cell_that_gets_slots_between_a_cut_and_its_confirmation_is_named() {
    let (mut shop, new) = (Shop::open_with(12, 9, hashed()), CellId(3));
    shop.order(Order::AddCell).unwrap();
    let is_staged = |packet: &Packet| match packet {
        Packet::Peer {
            message: PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. },
            ..
        } => messages.iter().any(|it| matches!(it, MoveMessage::Staged { .. })),
        _ => false,
    };
    shop.wait_until("it has room for slots", |cluster| cluster.network.iter().any(is_staged));
    let staged = Vec::from_iter(shop.network.iter().filter(|it| is_staged(it)).cloned());
    shop.network.retain(|it| !is_staged(it));
    shop.loses = Box::new(is_staged);
    let resumes = cut(&mut shop);
    shop.loses = Box::new(|_| false);
    shop.network.extend(staged);
    shop.run(PAUSE_MAX / 4);
    let replies = CELLS.into_iter().zip(resumes).map(|(cell, it)| ask(&mut shop, cell, it));
    let replies = Vec::from_iter(replies);
    assert!(replies.contains(&BackupReply::Resumed { targets: vec![new] }), "{replies:?}");
}

#[test]
fn a_cut_that_comes_late_holds_a_write_only_until_the_common_end() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    assert_eq!(ask(&mut shop, CELLS[0], BackupRequest::Still), BackupReply::Done);
    let BackupReply::Standing(standing) = ask(&mut shop, CELLS[0], BackupRequest::Standing) else {
        panic!()
    };
    let (start, cut) = (shop.now, BackupRequest::Cut { until: standing.now + PAUSE_MAX });
    shop.run(PAUSE_MAX * 4 / 5);
    assert!(matches!(ask(&mut shop, CELLS[0], cut), BackupReply::Cut { .. }));
    shop.commit(on_all("incr", &keys[..1], &[])).unwrap();
    assert!(shop.now - start < seconds(1));
}

/// Each list goes through other changes, before its page is read and while old values are dropped.
#[test]
fn large_collections_and_their_old_values_stay_whole_through_any_changes() {
    let mut shop = Shop::open_with(9, 9, hashed());
    let (lists, long) = (shop.keys_of(0, 64), ["x", "y"].map(|it| it.repeat(4000)));
    let change = |shop: &mut Shop, digit: u32| {
        for (number, list) in lists.chunks(1).enumerate() {
            let commit = match number / 4usize.pow(digit) % 4 {
                0 => on_all("del", list, &[]),
                1 => on_all("lpush", list, &[long[1].as_str(); 70]),
                2 => on_all("ltrim", list, &["20", "-1"]),
                _ => on_all("rpush", list, &["z"]),
            };
            shop.commit(commit).unwrap();
        }
    };
    for list in lists.chunks(1) {
        shop.commit(on_all("rpush", list, &[long[0].as_str(); 60])).unwrap();
    }
    for _ in 0..2 {
        begin(&mut shop);
        let before = read(&mut shop, |_| {});
        for digit in 0..3 {
            change(&mut shop, digit);
            assert!(read(&mut shop, |_| {}) == before);
        }
        CELLS.iter().rev().for_each(|&it| drop(ask(&mut shop, it, BackupRequest::End)));
        shop.commit(on_all("rpush", &lists[..4], &[long[0].as_str(); 60])).unwrap();
        change(&mut shop, 0);
        shop.run(seconds(1));
        assert!(shop.nodes().filter_map(|it| it.1.cell()).all(|it| it.key_counts_are_correct()));
    }
}

#[test]
fn one_entry_copies_no_large_collection_and_only_so_many_large_strings() {
    let mut shop = Shop::open_with(3, 3, Settings { capacity_bytes: 1 << 30, ..hashed() });
    let (keys, element) = (shop.keys_of(0, 20), "x".repeat(1000));
    let (lists, strings) = keys.split_at(10);
    for (list, string) in lists.chunks(1).zip(strings.chunks(1)) {
        for _ in 0..15 {
            shop.commit(on_all("rpush", list, &[element.as_str(); 1000])).unwrap();
        }
        shop.commit(on_all("setrange", string, &["15000000", "x"])).unwrap();
    }
    let mut ask_after = |commit: Option<Commit>, request| {
        commit.into_iter().for_each(|it| drop(shop.commit(it).unwrap()));
        ask(&mut shop, CELLS[0], request)
    };
    ask_after(None, BackupRequest::Still);
    let BackupReply::Cut { index, time } =
        ask_after(None, BackupRequest::Cut { until: Time::NEVER })
    else {
        panic!()
    };
    ask_after(None, BackupRequest::Resume { index, time });
    for commit in [on_all("rpush", lists, &["x"]), on_all("del", lists, &[])] {
        assert_eq!(ask_after(Some(commit), BackupRequest::Keep), BackupReply::Done);
    }
    let last = ask_after(Some(on_all("del", strings, &[])), BackupRequest::Keep);
    assert!(matches!(last, BackupReply::Refused(_)), "{last:?}");
}

#[test]
fn a_load_that_was_announced_to_one_leader_counts_under_the_next() {
    let mut shop = Shop::open(3, 3);
    let ahead_of = |shop: &mut Shop, id| match ask_of(
        shop,
        CellId(0),
        BackupId(id),
        BackupRequest::Announce { bytes: 100 },
    ) {
        BackupReply::Ahead { bytes } => bytes,
        other => panic!("{other:?}"),
    };
    assert_eq!(ahead_of(&mut shop, 1), 0);
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.run(seconds(3));
    assert!(ahead_of(&mut shop, 2) >= 100, "it is forgotten");
    shop.run(seconds(16));
    assert_eq!(ahead_of(&mut shop, 2), 0);
}
