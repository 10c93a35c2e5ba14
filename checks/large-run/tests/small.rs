//! The run at a small size, which keeps it working. It says nothing of the full one.

use clap::Parser;
use huddle_large_run::{Options, Row, run};

fn try_play(words: &str) -> Result<Vec<Row>, String> {
    let words = format!("large-run --servers 24 --gateways 10 --scale 0.05 --step 2 {words}");
    run(&Options::parse_from(words.split(' ')), &|line| println!("{line}"))
}

fn play(words: &str) -> Vec<Row> {
    try_play(words).unwrap()
}

#[test]
fn a_cold_cluster_gathers_alike_on_any_number_of_threads() {
    let [rows, others] = [1, 3].map(|it| play(&format!("--rates 1:500,6:500 --threads {it}")));
    assert!(rows == others, "the threads changed the result");
    assert!(rows.iter().all(|row| row.answered() > 0 && row.failed() == 0));
    assert!(rows[2].fanout() < 0.6 * rows[0].fanout(), "it didn't gather");
    assert!(rows.iter().any(|row| row.moves() > 0) && rows.iter().any(|row| row.copies() > 0));
    assert!(rows.iter().all(|row| row.elections() == 0));
}

#[test]
fn faults_take_effect_and_make_no_answer_wrong() {
    let rows = play(
        "--rates 0:200,30:200 --threads 1 --loud 2+2 --surge 2+2 --dead-leader 4+4 --slow-cell 10+2 \
         --dead-zone 14+4",
    );
    assert!(rows[1].answered() > rows[0].answered() * 3 / 2, "there was no surge");
    let elections = |rows: &[Row]| rows.iter().map(Row::elections).sum::<u64>();
    assert!(elections(&rows[2..4]) > 0, "no leader died");
    assert!(elections(&rows[7..9]) > 1, "no zone died");
    assert_eq!(rows[14].failed(), 0, "it didn't recover");
}

#[test]
fn dear_messages_overload_it() {
    let rows = play("--rates 0:2000,2:2000 --threads 1 --server-packet 500 --gateway-packet 500");
    assert!(rows[0].failed() > rows[0].answered());
}

#[test]
fn options_that_cannot_be_played_are_refused() {
    for words in ["--rates 5:10,4:10", "--cell 8", "--workload bazaar --loud 1+1", "--rates 0:1"] {
        assert!(try_play(words).is_err(), "{words}");
    }
}

fn play_on_48(words: &str) -> Vec<Row> {
    let words =
        format!("large-run --servers 48 --scale 0.05 --moves 0 --step 1 --threads 1 {words}");
    run(&Options::parse_from(words.split(' ')), &|line| println!("{line}")).unwrap()
}

#[test]
#[ignore = "long"]
fn a_hot_written_key_leaves_its_owner_and_outlasts_its_forwarders() {
    let rows = play_on_48(
        "--gateways 24 --workload steady --value-bytes 16 --rates 1:8000,4:8000 --hot-key 1+3 \
         --hot-writes 1000 --dead-forwarders 3+1",
    );
    assert!(rows.iter().all(|row| row.failed() == 0 && row.hot_load().busiest_messages() < 7000));
    let [calm, beside_deaths] = [2, 3].map(|at| rows[at].hot_load());
    // Its owner is a sixteenth of the cluster, and answers for it whenever it is visited for a set.
    assert!(calm.owners_share() < 0.25, "{}", calm.owners_share());
    assert!(beside_deaths.wait_millis(0.99) < calm.wait_millis(0.99) + 50.0);
}

#[test]
#[ignore = "long"]
fn a_loud_written_group_fails_no_other_query() {
    let rows = play_loud_group();
    assert!(rows.iter().all(|row| row.others_failed() == 0));
    assert_eq!(rows[4].failed(), 0);
}

fn play_loud_group() -> Vec<Row> {
    play_on_48("--gateways 48 --rates 1:4500,5:4500 --loud 2+3")
}

#[test]
#[ignore = "it fails by bug 539"]
fn a_loud_written_group_spreads() {
    let rows = play_loud_group();
    // Best-sellers' owners have over twice the mean anyway, in so small a cluster. One holder would have five times.
    let busiest = rows[4].hot_load().busiest_visits();
    assert!(busiest < 3.0, "{busiest}");
}

#[test]
#[ignore = "it fails by bug 539"]
fn one_on_99_servers_fails_no_other_query() {
    let words = "large-run --servers 99 --gateways 100 --scale 0.4 --moves 0 --step 1 --seed 3 \
                 --rates 2:9000,7:9000 --loud 3+4";
    let rows = run(&Options::parse_from(words.split(' ')), &|line| println!("{line}")).unwrap();
    assert!(rows.iter().all(|row| row.others_failed() == 0));
}
