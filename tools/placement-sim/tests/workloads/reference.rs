//! The reference workloads. Hashing touches 12.9 servers on each.

use crate::{LIMITED, run};

#[test]
fn lasting_sets_gather_and_then_rest() {
    run("steady", LIMITED).touches_at_most(1.1).moves_at_most(0.005).keeps_the_read_limit();
}

#[test]
fn drifting_sets_are_followed() {
    run("drift", LIMITED).touches_at_most(1.3).moves_at_most(0.09).keeps_the_read_limit();
}

#[test]
fn best_sellers_do_not_ping_pong() {
    run("popular", LIMITED).touches_at_most(3.0).moves_no_item_more_than(10).keeps_the_read_limit();
}

#[test]
fn best_sellers_are_served_from_copies() {
    run("popular", "--read-limit 200").touches_at_most(1.15).keeps_the_read_limit();
}

#[test]
fn the_whole_shop_gathers() {
    run("tallow", "--read-limit 200")
        .touches_at_most(1.65)
        .moves_at_most(0.09)
        .keeps_the_read_limit();
}

#[test]
fn a_quarter_of_the_budget_goes_to_the_best_moves() {
    run("tallow", "--read-limit 200 --move-budget 75").touches_at_most(6.0).keeps_the_read_limit();
}

#[test]
fn random_queries_move_next_to_nothing() {
    run("random,hours=1", LIMITED)
        .does_as_well_as_hashing()
        .moves_at_most(0.002)
        .keeps_the_read_limit();
}

#[test]
fn a_short_budget_goes_to_the_sets_that_will_last() {
    run("bazaar", "--evidence-bytes 2000000").touches_at_most(6.5);
}
