//! Replays in three zones, each with a third of the gateways.

use crate::Run;
use crate::proportions::real;

fn in_zones(workload: &str, options: &str) -> Run {
    real(workload, &format!("--zones 3 {options}"))
}

impl Run {
    #[track_caller]
    fn stays_in_its_zone_and_outlives_one(self) -> Self {
        let (fanout, after_death) = (self.outcome.fanout, self.outcome.fanout_without_a_zone);
        let holds = self.outcome.crossing_share <= 0.1;
        self.check(holds, "too much crosses zones")
            .check(after_death.unwrap() <= 2.0 * fanout, "a zone's death scatters it")
    }
}

#[test]
fn lasting_sets_get_a_holder_in_each_zone() {
    let alone = real("tallow", "").outcome.fanout;
    in_zones("tallow", "").stays_in_its_zone_and_outlives_one().touches_at_most(1.15 * alone);
}

#[test]
fn they_move_if_shelves_have_no_room_for_that() {
    let run = in_zones("steady", "--bundle-memory 1GiB").stays_in_its_zone_and_outlives_one();
    let has_moved = run.outcome.moves > 1000;
    run.check(has_moved, "few have moved").touches_at_most(1.2).moves_no_item_more_than(3);
}

#[test]
fn twins_leave_a_short_budget_to_first_copies() {
    let alone = real("storefront", "").outcome.fanout;
    in_zones("storefront", "").touches_at_most(1.5 * alone);
}

#[test]
fn sets_that_share_their_items_do_not_pull_them_back_and_forth() {
    // Each zone's holders have a third of the memory.
    let alone = real("flip-flop", "--bundle-memory 340MiB").outcome;
    in_zones("flip-flop", "--bundle-memory 1GiB")
        .moves_no_item_more_than(alone.most_moves_of_one_item)
        .moves_at_most(alone.moves_per_query);
}

#[test]
fn hashing_crosses_no_zone() {
    let outcome = in_zones("tallow", "--policy hash").outcome;
    assert_eq!(outcome.crossing_share, 0.0);
    assert!((outcome.fanout_without_a_zone.unwrap() / outcome.fanout - 1.0).abs() < 0.02);
}

#[test]
fn sets_that_overlap_keep_their_signs_and_outlive_a_zone() {
    let run = in_zones("feed", "--move-price 5").touches_at_most(2.05);
    let holds = run.outcome.fanout_without_a_zone.unwrap() <= 2.0 * run.outcome.fanout;
    run.check(holds, "a zone's death scatters it");
}
