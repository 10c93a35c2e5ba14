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
