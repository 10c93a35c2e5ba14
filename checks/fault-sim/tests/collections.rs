//! Lists and sorted sets keep every promise, while they gain and lose pages and move. So does eviction.

use huddle_fault_sim::{Options, Workload, run_all};

#[test]
#[ignore = "long"]
fn collections_in_pages_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (seeds, reading_threads) in [(0..80, false), (80..120, true)] {
        let options =
            Options { workload: Workload::Collections, reading_threads, ..Options::default() };
        let tally = run_all(seeds, threads, options);
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        for probe in
            ["cell: an item was stored in pages", "cell: an item was put together from its pages"]
        {
            assert!(
                tally.probes.contains_key(probe) || !cfg!(debug_assertions),
                "never ran: {probe}"
            );
        }
    }
}

#[test]
#[ignore = "long"]
fn an_evicted_item_had_an_expiry_and_never_comes_back() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let tally = run_all(
        0..100,
        threads,
        Options { workload: Workload::Commands, evicts: true, ..Options::default() },
    );
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    assert!(tally.probes.contains_key("cell: an item was evicted") || !cfg!(debug_assertions));
}

fn with_bundles(workload: Workload) -> Options {
    Options { workload, bundles: true, ..Options::default() }
}

#[test]
#[ignore = "long"]
fn copies_answer_commands_on_every_type_as_their_owners_would() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let hashes = ["bundles: a hash or a set was lent"].as_slice();
    let lists = ["bundles: a list or a sorted set was lent", "cell: an item was stored in pages"]
        .as_slice();
    for (options, probes) in [
        (Options { evicts: true, ..with_bundles(Workload::Commands) }, hashes),
        (Options { reading_threads: true, ..with_bundles(Workload::Collections) }, lists),
    ] {
        let tally = run_all(0..60, threads, options);
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        for &probe in probes {
            let has_run = tally.probes.contains_key(probe);
            assert!(has_run || !cfg!(debug_assertions), "never ran: {probe}");
        }
    }
}

fn as_scripts_read(workload: Workload) -> Options {
    Options { reads_items: true, freezes: true, ..with_bundles(workload) }
}

#[test]
#[ignore = "long"]
fn the_items_that_a_script_reads_by_one_query_held_together() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (seeds, workload) in [(40, Workload::Transactions), (15, Workload::Expiries)] {
        let tally = run_all(0..seeds, threads, as_scripts_read(workload));
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        let has_lent = tally.probes.contains_key("bundles: answered from a copy");
        assert!(has_lent || !cfg!(debug_assertions));
    }
}

#[test]
#[ignore = "long"]
#[cfg(debug_assertions)]
fn a_holder_that_runs_a_command_on_a_later_version_is_caught() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let bug = Some(huddle_base::planted::Bug::LendLatestForPast);
    let options = Options { bug, stop_at_first: true, ..as_scripts_read(Workload::Transactions) };
    assert!(!run_all(0..1000, threads, options).violations.is_empty());
}
