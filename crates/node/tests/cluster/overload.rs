//! More reads than a cell keeps up with.

use huddle_router::{Options, Output, Reads, Rejected, Want};
use huddle_wire::control::Control;
use huddle_wire::{CellId, RequestId};

use crate::shop::{ITEMS, Shop, key};

const READS_WAITING_MAX: usize = 400;

/// Orders one cell's items away, and returns how many steps that took. Meanwhile it reads one of
/// them, `reads_per_step` times or until it is refused. Every read that is taken must be answered.
fn move_under_load(reads_per_step: usize) -> (u32, bool) {
    let mut shop = Shop::open(6, 6);
    let options = Options::default();
    let keys_in_flight_max = READS_WAITING_MAX;
    shop.restart_router(Options { reads: Reads::Leader, keys_in_flight_max, ..options });
    let mut here = ITEMS.zip(shop.locate(ITEMS)).filter(|&(_, cell)| cell == CellId(0));
    let (hot, _) = here.next().unwrap();
    let keys = here.map(|(item, _)| key(item)).collect();
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(1), keys });

    let (mut steps, mut taken, mut was_refused) = (0, 0, false);
    shop.wait_until("the move is answered", |cluster| {
        steps += 1;
        for _ in 0..reads_per_step {
            let now = cluster.now;
            match cluster.router().read(now, vec![key(hot)], Want::Values) {
                Ok(_) => taken += 1,
                Err(Rejected::Overloaded) => was_refused = true,
                Err(other) => panic!("a read got {other:?}"),
            }
        }
        assert!(taken - cluster.finished.len() <= READS_WAITING_MAX);
        !cluster.notices.is_empty()
    });
    shop.wait_until("the reads are answered", |cluster| cluster.finished.len() == taken);
    assert!(shop.finished.values().all(|output| matches!(output, Output::Answered(..))));
    assert_eq!(shop.router().counters().queries_failed, 0);
    assert_eq!(shop.locate(ITEMS).iter().filter(|&&cell| cell == CellId(0)).count(), 1);
    (steps, was_refused)
}

#[test]
fn under_overload_excess_reads_are_refused_and_moves_give_way_but_still_end() {
    let (calm_steps, calm_was_refused) = move_under_load(5);
    let (crowded_steps, crowded_was_refused) = move_under_load(READS_WAITING_MAX);
    assert!(!calm_was_refused && crowded_was_refused);
    assert!(crowded_steps > 2 * calm_steps, "{crowded_steps} steps against {calm_steps}");
}

#[test]
fn reads_that_are_turned_away_wait_in_the_router_and_are_answered_later() {
    for reads in [Reads::AnyReplica, Reads::Leader] {
        let mut shop = Shop::open(3, 3);
        shop.restart_router(Options { reads, ..Options::default() });
        shop.servers_are_behind = true;
        let began = shop.now;
        for _ in 0..READS_WAITING_MAX {
            shop.router().read(began, vec![key(0)], Want::Values).unwrap();
        }
        shop.wait_until("a second is over", |cluster| (cluster.now - began).as_secs() >= 1);
        assert!(shop.finished.is_empty());
        // Unchecked, each read would have been sent fifty times.
        let retries = shop.router().counters().retries;
        assert!(retries < 15 * READS_WAITING_MAX as u64, "{retries}");

        shop.servers_are_behind = false;
        shop.wait_until("all are answered", |cluster| cluster.finished.len() == READS_WAITING_MAX);
        assert_eq!(shop.router().counters().queries_failed, 0);
    }
}
