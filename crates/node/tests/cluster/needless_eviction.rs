//! A key is evicted only for room that is really lacking, and a write that eviction can make room for fits.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use huddle_router::Uncommitted;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::Outcome;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::data::ReplyBody;
use huddle_wire::service::{Change, Policy, Victim};
use huddle_wire::{CellId, Settings};

use crate::commits::{is_decide, is_settle, on_all, step};
use crate::eviction::{exists, key, set};
use crate::harness::Packet;
use crate::shop::{self, Shop, hashed};
use crate::{seconds, share_of_slots};

const SESSION_BYTES: usize = 10_000;
/// The room of a hundred sessions, of which the shop's own items take one.
const HUNDRED: u64 = 100 * (SESSION_BYTES as u64 + 30);

fn cache(mut shop: Shop, memory_bytes: u64, sessions: i64) -> Shop {
    let policy = Some(Policy { first: Victim::LeastRecent, takes_lasting_keys: false });
    let changes = vec![Change::Policy(policy), Change::MemoryBytes(memory_bytes)];
    assert_eq!(shop.order(Order::Configure(changes)), Ok(Effect::Done));
    add(&mut shop, 0..sessions);
    shop
}

fn small_cells(servers: u32) -> Shop {
    Shop::open_with(servers, servers, Settings { capacity_bytes: HUNDRED, ..hashed() })
}

fn add(shop: &mut Shop, mut sessions: Range<i64>) {
    assert!(sessions.all(|number| set(shop, key(0, number), SESSION_BYTES, Some(1))));
}

fn left(shop: &mut Shop) -> usize {
    shop.run(seconds(5));
    (0..300).filter(|&number| exists(shop, key(0, number))).count()
}

/// Items without an expiry, each as large as a session.
fn add_products(shop: &mut Shop, mut items: Range<u32>) {
    assert!(items.all(|item| set(shop, shop::key(item), SESSION_BYTES, None)));
}

fn set_bits(offset: &str, count: usize) -> Commit {
    Commit::of(vec![step("SETBIT", &"seen".into(), &[offset, "1"]); count])
}

#[test]
fn writes_that_add_nothing_evict_nothing() {
    let shop = &mut cache(small_cells(3), 0, 50);
    shop.commit(set_bits("800000", 1)).unwrap();
    shop.commit(set_bits("800000", 9)).unwrap();
    shop.commit(on_all("SET", &["seen".into()], &[&"x".repeat(800_000), "NX"])).unwrap();
    assert_eq!(left(shop), 50);
}

#[test]
fn a_large_write_gets_its_room_and_no_more() {
    for count in [1, 6] {
        let shop = &mut cache(small_cells(3), 0, 85);
        shop.commit(set_bits("3200000", count)).unwrap();
        assert!((48..=50).contains(&left(shop)));
    }
}

#[test]
fn a_commit_of_several_shares_gets_room_for_all() {
    let settings = Settings { capacity_bytes: 100 << 20, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 0);
    assert!((0..88).all(|number| set(shop, key(0, number), 1 << 20, Some(1))));
    let keys = shop.keys_of(0, 30);
    shop.commit(on_all("SETRANGE", &keys, &["1048575", "x"])).unwrap();
    assert!((58..=60).contains(&left(shop)));
}

#[test]
fn a_write_that_can_never_fit_evicts_nothing() {
    let shop = &mut cache(small_cells(3), 0, 20);
    add_products(shop, 1000..1060);
    let ended = shop.commit(set_bits("4000000", 1));
    assert!(matches!(ended, Err(Uncommitted::Full { .. })), "{ended:?}");
    assert_eq!(left(shop), 20);
}

#[test]
fn a_share_that_is_never_committed_evicts_nothing() {
    let shop = &mut cache(small_cells(6), 3 * HUNDRED / 2, 100);
    let free_bytes = HUNDRED * 97 / 100 - shop.status_of(CellId(0)).bytes;
    let [large, small] = [0, 1].map(|cell| shop.keys_of(cell, 1).remove(0));
    let steps = [(large, "x".repeat(free_bytes as usize)), (small, "x".into())];
    shop.loses = Box::new(is_decide);
    let ticket = shop.begin(Commit::of(steps.map(|(key, it)| step("SET", &key, &[&it])).into()));
    shop.run(seconds(1) / 10);
    assert!(shop.status_of(CellId(0)).staged_bytes >= free_bytes);
    assert!(shop.end(ticket).is_err());
    assert_eq!(left(shop), 100);
}

#[test]
fn moves_evict_nothing_and_later_writes_only_what_they_add() {
    for shop in &mut [cache(Shop::open(6, 6), 2 * HUNDRED, 80), cache(small_cells(6), 0, 80)] {
        add_products(shop, 1000..1070);
        shop.gather(1000..1070, CellId(0));
        assert_eq!(left(shop), 80);
        assert!(shop.status_of(CellId(0)).bytes > HUNDRED * 97 / 100);
        let own = shop.keys_of(0, 1).remove(0);
        assert!(set(shop, own, SESSION_BYTES, None));
        assert!(left(shop) >= 76);
    }
}

#[test]
fn reads_of_absent_keys_evict_nothing() {
    let shop = &mut cache(Shop::open_with(6, 6, Settings::default()), HUNDRED, 80);
    let absent = Vec::from_iter((0..1000).map(|number| Bytes::from(format!("{number:400}"))));
    for keys in absent.chunks(100).cycle().take(400) {
        shop.values(keys);
        shop.run(seconds(1) / 50);
    }
    assert_eq!(left(shop), 80);
    assert!(shop.status_of(CellId(0)).bytes + shop.status_of(CellId(1)).bytes > HUNDRED);
}

fn watch(shop: &mut Shop, keys: impl IntoIterator<Item = Bytes>) -> bool {
    shop.commit(Commit { watched: keys.into_iter().collect(), ..Commit::default() }).is_ok()
}

fn absent(lot: usize) -> impl Iterator<Item = Bytes> {
    (0..40).map(move |number| Bytes::from(format!("{lot:200}{number:200}")))
}

#[test]
fn watches_of_absent_keys_take_no_room_however_they_come() {
    for (servers, sessions) in [(3, 50), (3, 88), (6, 100)] {
        let shop = &mut cache(small_cells(servers), 0, sessions);
        shop.run(seconds(1));
        let bytes = shop.status_of(CellId(0)).bytes;
        assert!((0..200).all(|lot| watch(shop, absent(lot))), "a watch was refused");
        assert!(watch(shop, (200..280).flat_map(absent)), "a large watch was refused");
        for size in [1, 8, 30] {
            let begin = |lots: &[usize]| {
                let watched = lots.iter().copied().flat_map(absent).collect();
                shop.begin(Commit { watched, ..Commit::default() })
            };
            let tickets = Vec::from_iter(Vec::from_iter(300..420).chunks(size).map(begin));
            assert!(tickets.into_iter().all(|it| shop.end(it).is_ok()), "{size} lots each");
        }
        assert_eq!((left(shop), shop.status_of(CellId(0)).bytes), (sessions as usize, bytes));
    }
}

/// Bug 480.
#[test]
fn watches_evict_nothing_after_a_restart() {
    let shop = &mut cache(small_cells(3), 0, 50);
    assert!(watch(shop, (0..27).flat_map(absent)));
    shop.run(seconds(15));
    (0..3).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    let watches = (27..200).filter(|&lot| watch(shop, absent(lot))).count();
    assert_eq!((left(shop), watches), (50, 173), "watches evicted, or were refused");
}

#[test]
fn a_write_among_them_evicts_nothing_either() {
    let shop = &mut cache(small_cells(3), 0, 50);
    for session in 50..60 {
        assert!((0..20).all(|lot| watch(shop, absent(20 * session as usize + lot))));
        add(shop, session..session + 1);
    }
    assert_eq!(left(shop), 60);
}

#[test]
fn adding_and_draining_a_cell_evict_nothing() {
    let shop = &mut cache(Shop::open(6, 3), HUNDRED, 98);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it has its slots", |shop| share_of_slots(shop, CellId(1)) > 30_000);
    assert_eq!(left(shop), 98);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is gone", |shop| shop.is_removed(CellId(1)));
    assert_eq!(left(shop), 98);
}

#[test]
fn a_cluster_is_kept_at_its_limit_through_changes_of_leaders() {
    let shop = &mut cache(Shop::open(9, 9), HUNDRED, 0);
    for turn in 0..30 {
        add(shop, 10 * turn..10 * turn + 10);
        shop.run(seconds(1) / 3);
        if turn % 10 == 9 {
            let leader =
                [shop.leader_of(CellId(1)), shop.coordinator_leader()][turn as usize / 10 % 2];
            shop.kill(leader.unwrap());
            shop.run(seconds(3));
            assert!((96..=99).contains(&left(shop)));
            shop.start(leader.unwrap());
            shop.wait_until_ready();
        }
    }
}

#[test]
fn a_commit_of_several_shares_that_can_never_fit_evicts_nothing() {
    let settings = Settings { capacity_bytes: 20 * HUNDRED, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 300);
    assert!(set(shop, "catalog".into(), 13 * HUNDRED as usize, None));
    for _ in 0..2 {
        let ended = shop.commit(on_all("SET", &shop.keys_of(0, 100), &[&"x".repeat(100_000)]));
        assert!(matches!(ended, Err(Uncommitted::Full { .. })), "{ended:?}");
    }
    assert_eq!(left(shop), 300);
}

#[test]
fn commits_whose_reservations_crowd_each_other_out_all_get_room() {
    let settings = Settings { capacity_bytes: 60 * HUNDRED, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 0);
    assert!((0..270).all(|number| set(shop, key(0, number), 200_000, Some(1))));
    let (keys, value) = (shop.keys_of(0, 320), "x".repeat(100_000));
    let begin = |keys| shop.begin(on_all("SETRANGE", keys, &["0", &value]));
    for ticket in Vec::from_iter(keys.chunks(40).map(begin)) {
        shop.end(ticket).unwrap();
    }
}

#[test]
fn a_few_bytes_beyond_the_limit_cost_one_key_and_not_one_in_each_cell() {
    let shop = &mut cache(Shop::open(15, 15), HUNDRED, 99);
    assert_eq!(left(shop), 99);
    assert!(set(shop, "note".into(), SESSION_BYTES, None));
    assert_eq!(left(shop), 98);
}

#[test]
fn what_was_deleted_before_the_limit_was_lowered_does_not_count() {
    let shop = &mut cache(Shop::open(6, 6), 0, 50);
    for turn in 0..10 {
        shop.order(Order::Configure(vec![Change::MemoryBytes(10 * HUNDRED)])).unwrap();
        assert!(set(shop, "report".into(), HUNDRED as usize, None));
        shop.run(seconds(2) + seconds(turn) / 20);
        shop.commit(on_all("DEL", &["report".into()], &[])).unwrap();
        shop.order(Order::Configure(vec![Change::MemoryBytes(HUNDRED)])).unwrap();
        assert_eq!(left(shop), 50);
    }
}

#[test]
fn a_lower_limit_spares_the_keys_that_were_read_before_it() {
    let shop = &mut cache(Shop::open(3, 3), 0, 200);
    assert!((0..20).all(|number| exists(shop, key(0, number))));
    shop.run(seconds(1));
    shop.order(Order::Configure(vec![Change::MemoryBytes(HUNDRED)])).unwrap();
    shop.run(seconds(5));
    assert!((0..20).all(|number| exists(shop, key(0, number))) && left(shop) < 100);
}

#[test]
fn a_large_commit_is_logged_only_twice_while_room_is_made_for_it() {
    let settings = Settings { capacity_bytes: 60 * HUNDRED, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 0);
    let keys = shop.keys_of(0, 15_000);
    let (old, new) = keys.split_at(14_770);
    for some in old.chunks(200) {
        shop.commit(on_all("SET", some, &[&"x".repeat(4000), "EX", "9999"])).unwrap();
    }
    shop.run(seconds(1));
    let answers = Rc::new(Cell::new(0));
    let counted = answers.clone();
    shop.loses = Box::new(move |it| {
        let has_run = matches!(it, Packet::Reply(_, reply) if matches!(reply.body, ReplyBody::Commit(ref it)
            if matches!(it.outcome, Outcome::Done { .. } | Outcome::Busy)));
        counted.set(counted.get() + usize::from(has_run));
        false
    });
    shop.commit(on_all("SET", new, &[&"x".repeat(100_000)])).unwrap();
    assert!((23..=22 + 23).contains(&answers.get()));
}

#[test]
fn a_commit_that_another_cell_refuses_evicts_nothing() {
    let shop = &mut cache(small_cells(6), 0, 100);
    let steps = [(0, "6400000"), (1, "16000000")];
    let steps = steps.map(|(cell, bit)| step("SETBIT", &shop.keys_of(cell, 1)[0], &[bit, "1"]));
    assert!(matches!(shop.commit(Commit::of(steps.into())), Err(Uncommitted::Full { .. })));
    assert_eq!(left(shop), 100, "sessions were evicted in vain");
}

#[test]
fn a_large_commit_that_deletes_as_much_as_it_adds_evicts_nothing() {
    let settings = Settings { capacity_bytes: 8 * HUNDRED, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 300);
    let (keys, value) = (shop.keys_of(0, 70), "x".repeat(100_000));
    let (old, new) = keys.split_at(35);
    shop.commit(on_all("SET", old, &[&value])).unwrap();
    let steps = [on_all("DEL", old, &[]).steps, on_all("SET", new, &[&value]).steps];
    shop.commit(Commit::of(steps.concat())).unwrap();
    assert_eq!(left(shop), 300, "sessions were evicted in vain");
}

/// A full cache of two cells, and commits that each replace as much as is free by as much under other names.
fn replacements(count: usize) -> (Shop, Vec<Commit>) {
    let settings = Settings { capacity_bytes: 2 * HUNDRED, ..hashed() };
    let mut shop = cache(Shop::open_with(6, 6, settings), 0, 100);
    let keys = [0, 1].map(|cell| shop.keys_of(cell, 2 * count + 1));
    let value = "x".repeat(HUNDRED as usize / count);
    let commits = Vec::from_iter((0..count).map(|owner| {
        let [old, new] = [owner, count + owner].map(|at| [0, 1].map(|it| keys[it][at].clone()));
        shop.commit(on_all("SET", &old, &[&value])).unwrap();
        Commit::of([on_all("SET", &new, &[&value]).steps, on_all("DEL", &old, &[]).steps].concat())
    }));
    shop.run(seconds(1));
    for (cell, keys) in (0..).zip(keys) {
        let bytes = 2 * HUNDRED * 89 / 100 - shop.status_of(CellId(cell)).bytes;
        assert!(set(&mut shop, keys[2 * count].clone(), bytes as usize, None));
    }
    (shop, commits)
}

#[test]
fn concurrent_commits_that_add_nothing_evict_nothing() {
    let (mut shop, commits) = replacements(8);
    for ticket in Vec::from_iter(commits.into_iter().map(|it| shop.begin(it))) {
        shop.end(ticket).unwrap();
    }
    assert_eq!(left(&mut shop), 100);
}

#[test]
fn a_commit_that_adds_nothing_fits_without_a_policy_too() {
    let (mut shop, mut commits) = replacements(1);
    shop.order(Order::Configure(vec![Change::Policy(None)])).unwrap();
    shop.commit(commits.remove(0)).unwrap();
}

#[test]
fn a_pool_keeps_its_room_through_a_change_of_leaders() {
    let (mut shop, mut commits) = replacements(1);
    shop.loses = Box::new(is_settle);
    let keys = Vec::from_iter(commits[0].keys().cloned());
    shop.decide(commits.remove(0));
    for cell in [0, 1] {
        let leader = shop.leader_of(CellId(cell)).unwrap();
        shop.kill(leader);
    }
    assert_eq!(left(&mut shop), 100);
    assert_eq!(
        Vec::from_iter(keys.into_iter().map(|it| exists(&mut shop, it))),
        [true, true, false, false]
    );
}

#[test]
fn what_a_decided_commit_has_yet_to_delete_evicts_nothing() {
    let settings = Settings { capacity_bytes: 20 * HUNDRED, ..hashed() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 18 * HUNDRED, 300);
    let (keys, value) = (shop.keys_of(0, 3), "x".repeat(3 * HUNDRED as usize / 2));
    assert!(set(shop, keys[0].clone(), 13 * HUNDRED as usize, None));
    assert!(set(shop, keys[1].clone(), value.len(), None));
    shop.loses = Box::new(is_settle);
    shop.commit(Commit::of(vec![step("DEL", &keys[1], &[]), step("SET", &keys[2], &[&value])]))
        .unwrap();
    assert_eq!(left(shop), 300);
}

#[test]
fn pooled_commits_that_only_overwrite_hold_a_key_together() {
    let shop = &mut cache(small_cells(6), 0, 250);
    let ([own, others], value) = ([0, 1].map(|cell| shop.keys_of(cell, 3)), "x".repeat(200_000));
    shop.loses = Box::new(is_decide);
    for it in [1, 2] {
        let writes = [(&own[0], "now"), (&own[it], &value), (&others[it], "x")];
        shop.begin(Commit::of(writes.map(|(key, value)| step("SET", key, &[value])).into()));
    }
    shop.run(seconds(1) / 5);
    assert!(shop.status_of(CellId(0)).staged_bytes > 400_000);
}

#[test]
fn a_lower_capacity_evicts_only_once_it_is_confirmed() {
    let settings = Settings { capacity_bytes: HUNDRED, ..Settings::default() };
    let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 50);
    let lower = Order::SetCapacity(HUNDRED * 53 / 100);
    shop.kill(2);
    shop.run(seconds(5));
    assert!(crate::recovery::order(shop, lower.clone()).is_err());
    assert_eq!(left(shop), 50);

    shop.start(2);
    shop.run(seconds(5));
    assert_eq!(shop.order(lower), Ok(Effect::Done));
    assert!((45..50).contains(&left(shop)));
}

#[test]
fn a_write_that_meets_a_refused_capacity_neither_evicts_nor_finds_the_cell_full() {
    for has_policy in [true, false] {
        let settings = Settings { capacity_bytes: HUNDRED, ..Settings::default() };
        let shop = &mut cache(Shop::open_with(3, 3, settings), 0, 50);
        if !has_policy {
            shop.order(Order::Configure(vec![Change::Policy(None)])).unwrap();
        }
        shop.kill(2);
        shop.run(seconds(5));
        let (host, order) =
            (shop.coordinator_leader().unwrap(), Order::SetCapacity(HUNDRED * 53 / 100));
        shop.give(host, huddle_wire::RequestId(1), order);
        shop.wait_until("it is logged", |it| {
            it.nodes().any(|(_, node)| node.status(it.now).cell.unwrap().capacity_bytes < HUNDRED)
        });
        shop.run(seconds(1));
        let written = shop.commit(on_all("SET", &["large".into()], &[&"x".repeat(100_000)]));
        assert!(!matches!(written, Err(Uncommitted::Full { .. })), "{written:?}");
        assert_eq!(left(shop), 50);
    }
}

#[test]
fn items_that_a_salvaged_disk_has_since_given_away_evict_nothing() {
    let shop = &mut cache(Shop::open(6, 6), HUNDRED, 40);
    add_products(shop, 1000..1050);
    shop.gather(1000..1050, CellId(1));
    crate::salvages::kill_one_of_cell_1(shop);
    shop.gather(1000..1050, CellId(0));
    shop.settle();
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    crate::tool::recover(shop, &[1], &[]);
    crate::tool::wait_until_mended(shop);
    assert_eq!(left(shop), 40);
}
