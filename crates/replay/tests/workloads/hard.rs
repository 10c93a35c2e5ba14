//! The workloads that were written to hurt. Hashing touches 12 to 13 servers on most.

use crate::{LIMITED, run};

#[test]
fn a_storm_at_one_cell_is_spread_under_a_read_limit() {
    run("storm", LIMITED).touches_at_most(1.6).keeps_the_read_limit();
}

#[test]
fn a_storm_at_a_nearly_full_cell_ends() {
    run("storm", "--slack 0.05").touches_at_most(1.6).spends_under_a_tenth_of_its_budget();
}

#[test]
fn a_cluster_95_percent_full_still_follows_drift() {
    run("tallow", "--read-limit 200 --slack 0.053").touches_at_most(3.0).keeps_the_read_limit();
}

#[test]
fn a_cluster_with_no_slack_comes_to_no_harm() {
    run("steady,hours=1", "--read-limit 200 --slack 0").does_as_well_as_hashing();
}

#[test]
fn sets_that_die_young_are_left_alone() {
    run("fleeting,hours=1", LIMITED).does_as_well_as_hashing().spends_under_a_tenth_of_its_budget();
}

#[test]
fn early_buying_stops_once_it_stops_paying() {
    run("bait", LIMITED).does_as_well_as_hashing().spends_under_a_tenth_of_its_budget();
}

#[test]
fn a_hot_set_is_split_no_more_than_it_must_be() {
    run("hot", LIMITED)
        .touches_at_most(2.0)
        .keeps_the_read_limit()
        .spends_under_a_tenth_of_its_budget();
}

#[test]
fn flash_crowds_are_followed() {
    run("flash", LIMITED).touches_at_most(2.0).keeps_the_read_limit();
}

#[test]
fn sets_that_sleep_stay_gathered() {
    run("diurnal", LIMITED)
        .touches_at_most(1.1)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn a_set_larger_than_the_slack_makes_room() {
    run("giant", "--read-limit off").touches_at_most(2.0);
}

#[test]
fn sets_are_found_from_a_tenth_of_their_items() {
    run("sparse", LIMITED).touches_at_most(1.5).keeps_the_read_limit();
}

#[test]
fn a_chain_is_cut_into_long_pieces() {
    run("chain", LIMITED).touches_at_most(2.0).keeps_the_read_limit();
}

#[test]
fn sets_that_are_read_three_at_a_time_gather_each_alone() {
    run("overlap", LIMITED)
        .touches_at_most(3.5)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn flip_flopping_sets_beat_hashing() {
    run("flip-flop", LIMITED).touches_at_most(6.0).keeps_the_read_limit();
}

#[test]
fn pairs_gather() {
    run("tiny", LIMITED).touches_at_most(1.1).spends_under_a_tenth_of_its_budget();
}

#[test]
fn huge_queries_do_not_crowd_the_ledger_out() {
    run("huge", LIMITED).touches_at_most(2.5).keeps_the_read_limit();
}

#[test]
fn written_best_sellers_neither_ping_pong_nor_spend() {
    run("contended", "--read-limit 200 --copies 2000")
        .touches_at_most(2.5)
        .moves_no_item_more_than(15)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn strays_are_not_chased() {
    run("noisy", LIMITED)
        .touches_at_most(11.5)
        .spends_under_a_tenth_of_its_budget()
        .keeps_the_read_limit();
}

#[test]
fn popularity_alone_makes_no_hot_spot() {
    run("skewed,hours=1", LIMITED).does_as_well_as_hashing().keeps_the_read_limit();
}

#[test]
fn a_long_tail_is_gathered_from_its_head() {
    run("long-tail", LIMITED).touches_at_most(9.5).keeps_the_read_limit();
}
