//! What a recovery does to commits that are under way, and to items of every type.

use huddle_recover::Verdict;
use huddle_wire::RequestId;
use huddle_wire::commit::shares::{self, ShareMessage};
use huddle_wire::control::Control;
use huddle_wire::moves::MoveMessage;

use super::*;
use crate::moves::carries;
use crate::tool::{recover, wait_until_mended};

/// Decides a commit on both keys, and its router dies. One cell's share stays prepared until `shop.loses` is reset.
fn decide_unsettled(shop: &mut Shop, keys: &[Bytes]) -> CellId {
    shop.run(seconds(3));
    shop.loses = Box::new(|packet| is_settle(packet) || carries(packet, |_| true));
    shop.decide(on_all("set", keys, &["paid"]));
    let settle = shop.network.iter().find(|it| is_settle(it)).unwrap();
    let (cell, _) = request_in(settle).unwrap();
    shop.restart_router(Default::default());
    cell
}

/// Leaves the cell with the disk of `survivor`, which is down.
fn lose_other_disks(shop: &mut Shop, cell: CellId, survivor: u32) {
    let servers = shop.kill_cell(cell.0);
    servers.into_iter().filter(|&it| it != survivor).for_each(|it| shop.wipe(it));
    servers.into_iter().for_each(|it| shop.start(it));
}

#[test]
fn a_plan_promises_no_time_after_a_commit_that_its_disk_has_only_prepared() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys().split_off(1);
    let cell = decide_unsettled(&mut shop, &keys);
    let (decided_millis, survivor) = (shop.now.micros as i64 / 1000, u32::from(cell.0) * 3);
    let other = shop.native_of(cell);
    for _ in 0..5 {
        shop.run(seconds(1));
        shop.write(other..other + 1);
    }
    shop.kill(survivor);
    shop.loses = Box::new(|_| false);
    // The other two settle the share, and the deciding cell then forgets its verdict.
    shop.run(seconds(20));
    assert_eq!(shop.commit_counts().0, 0);
    lose_other_disks(&mut shop, cell, survivor);

    let plan = recover(&mut shop, &[cell.0], &[]);
    let Verdict::Salvaged { complete_at, .. } = plan.cells[usize::from(cell.0)].verdict else {
        unreachable!()
    };
    wait_until_mended(&mut shop);
    let (shown_millis, values) = (complete_at.unwrap().0, shop.values(&keys));
    assert!(values == ["paid"; 2] || shown_millis < decided_millis, "{values:?} after {plan}");
    assert!(shown_millis > decided_millis - 2000, "{plan}");
}

#[test]
fn a_commit_between_whole_cells_stays_whole_if_a_recovery_finds_it_unsettled() {
    for (salvaged, lost) in [(&[][..], &[][..]), (&[0], &[]), (&[], &[0])] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys().split_off(1);
        decide_unsettled(&mut shop, &keys);
        salvaged.iter().for_each(|&cell| lose_other_disks(&mut shop, CellId(cell), 0));
        lost.iter().for_each(|&cell| _ = shop.kill_cell(cell));
        recover(&mut shop, salvaged, lost);
        shop.run(seconds(5));
        assert_eq!(shop.commit_counts().0, 1, "the share has ended without its verdict");
        shop.loses = Box::new(|_| false);
        wait_until_mended(&mut shop);
        assert_eq!(shop.values(&keys), ["paid"; 2]);
    }
}

/// Writes a small and a paged item of each type, with an expiry, and returns the reads that show them whole.
fn write_every_type(shop: &mut Shop, cell: u16) -> (Vec<Bytes>, Vec<Step>) {
    let kinds: [(&str, &str, &[&str]); 5] = [
        ("pfadd", "get", &[]),
        ("hset", "hgetall", &[]),
        ("sadd", "smembers", &[]),
        ("rpush", "lrange", &["0", "-1"]),
        ("zadd", "zrange", &["0", "-1", "withscores"]),
    ];
    let (keys, mut reads) = (shop.keys_of(cell, 2 * kinds.len()), Vec::new());
    let sized = kinds.into_iter().flat_map(|kind| [(kind, 4), (kind, 4000)]);
    for (key, ((write, read, options), count)) in keys.iter().zip(sized) {
        let words = Vec::from_iter((0..count).map(|it| format!("{it}.{:060}", 5)));
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let steps = vec![step(write, key, &words), step("expire", key, &["3600"])];
        assert_eq!(replies(shop.commit(Commit::of(steps)))[1], Reply::flag(true));
        reads.extend([step(read, key, options), step("pexpiretime", key, &[])]);
    }
    (keys, reads)
}

#[test]
fn items_of_every_type_outlast_a_salvage_and_the_loss_of_their_home() {
    for owner in [0, 1].map(CellId) {
        let mut shop = Shop::open(9, 9);
        let (_, mut reads) = write_every_type(&mut shop, 1);
        let (keys, more_reads) = write_every_type(&mut shop, 2);
        reads.extend(more_reads);
        let leader = shop.leader_of(CellId(2)).unwrap();
        shop.tell(leader, Control::Move { id: RequestId(1), target: owner, keys });
        shop.run(seconds(5));
        let read_all = |shop: &mut Shop| {
            Vec::from_iter(
                reads.iter().map(|it| replies(shop.commit(Commit::of(vec![it.clone()])))),
            )
        };
        let before = read_all(&mut shop);
        shop.kill_cell(2);
        lose_other_disks(&mut shop, CellId(1), 3);
        recover(&mut shop, &[1], &[2]);
        wait_until_mended(&mut shop);
        // Only the copies of the salvaged disk are left to answer.
        shop.kill(3);
        shop.restart_router(huddle_router::Options { hint_bytes_max: 0, ..Default::default() });
        shop.run(seconds(3));
        let differing = read_all(&mut shop).iter().zip(&before).position(|(now, then)| now != then);
        assert_eq!(differing, None);
    }
}

/// Cell 2 decides a commit on three cells, and only cell 0 hears of that. Cell 1's share stays prepared.
fn decide_half_settled(shop: &mut Shop, keys: &[Bytes]) {
    shop.loses = Box::new(|packet| {
        is_settle(packet) && request_in(packet).is_some_and(|it| it.0 == CellId(1))
            || carries(packet, |it| matches!(it, MoveMessage::Share(ShareMessage::Settle(..))))
    });
    shop.decide(on_all("set", keys, &["paid"]));
    shop.run(seconds(1));
    shop.restart_router(Default::default());
    assert_eq!(shop.values(&keys[..2]), ["paid", "?"]);
}

#[test]
fn whole_cells_keep_all_their_shares_if_one_has_heard_the_verdict_of_a_lost_cell() {
    for (wait, restarts) in [(0, false), (300, false), (0, true)] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        decide_half_settled(&mut shop, &keys);
        shop.run(seconds(wait));
        shop.kill_cell(2);
        if restarts {
            shop.kill_cell(0).into_iter().for_each(|server| shop.start(server));
        }
        shop.run(seconds(wait + 5));
        recover(&mut shop, &[], &[2]);
        shop.run(seconds(20));
        shop.loses = Box::new(|_| false);
        wait_until_mended(&mut shop);
        assert_eq!(shop.values(&keys), ["paid", "paid", "-"]);
        assert_eq!(shop.commit_counts(), (0, 0));
    }
}

#[test]
fn so_they_do_if_the_deciding_cell_is_salvaged_from_before_the_commit() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.kill(6);
    shop.run(seconds(3));
    decide_half_settled(&mut shop, &keys);
    lose_other_disks(&mut shop, CellId(2), 6);
    shop.loses = Box::new(|packet| {
        carries(packet, |it| {
            matches!(it, MoveMessage::Share(ShareMessage::Settle(_, verdict, ..))
                if *verdict != shares::Verdict::Abort)
        })
    });
    recover(&mut shop, &[2], &[]);
    shop.run(seconds(20));
    shop.loses = Box::new(|_| false);
    wait_until_mended(&mut shop);
    assert_eq!(shop.values(&keys), ["paid", "paid", "-"]);
}

#[test]
fn a_verdict_that_was_kept_for_other_cells_is_forgotten_in_time() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["paid"])).unwrap();
    shop.run(seconds(150));
    assert_eq!(shop.commit_counts(), (0, 0));
}

/// Bug 582. Whichever of the other cells have heard the verdict, they are lost with the router.
#[test]
fn a_whole_cell_keeps_its_share_of_every_confirmed_commit() {
    for (first, is_cut_off) in [(1, true), (0, true), (0, false)] {
        let mut shop = Shop::open(15, 15);
        let keys = shop.spread_keys()[first..3].to_vec();
        shop.loses = Box::new(move |packet| {
            let is_for_it = request_in(packet).is_some_and(|it| it.0 == CellId(1));
            is_cut_off && is_settle(packet) && is_for_it || carries(packet, |_| true)
        });
        let result = shop.commit(on_all("set", &keys, &["paid"]));
        shop.restart_router(Default::default());
        let lost = &[0, 2][first..];
        lost.iter().for_each(|&cell| _ = shop.kill_cell(cell));
        shop.loses = Box::new(|_| false);
        recover(&mut shop, &[], lost);
        wait_until_mended(&mut shop);
        match result {
            Ok(_) => assert_eq!(shop.values(&keys)[1 - first], "paid", "a confirmed write is gone"),
            Err(error) => assert!(is_cut_off && matches!(error, Uncommitted::Unknown { .. })),
        }
    }
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "a confirmed write is gone")]
fn a_commit_that_is_confirmed_unsettled_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::ConfirmUnsettled));
    a_whole_cell_keeps_its_share_of_every_confirmed_commit();
}
