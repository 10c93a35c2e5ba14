//! The text format and the reference workloads, through the public interface.

use std::collections::BTreeSet;
use std::io::Write;

use clap::ValueEnum;
use huddle_workload::{Mix, Operation, Trace, Workload, command};

fn parse(text: &str) -> Result<Trace, String> {
    Trace::read(text.as_bytes()).map_err(|error| error.to_string())
}

#[test]
fn a_basket_file_is_a_trace() {
    let trace = parse("# shop\ntea milk tea # twice\r\n\n!set milk\nmilk a#b").unwrap();
    let keys: Vec<_> = trace.catalogue().keys().collect();
    assert_eq!(keys, [b"tea".as_slice(), b"milk", b"a#b"]);
    let operations: Vec<_> = trace.operations().collect();
    assert_eq!(
        operations,
        [Operation::Query(&[0, 1]), Operation::Write(1), Operation::Query(&[1, 2])]
    );
}

#[test]
fn errors_name_the_line() {
    for (text, start) in [
        ("a b\n!del a\n", "trace line 2: unknown directive"),
        ("a\n\n!set\n", "trace line 3: `!set` takes"),
        ("!set a b\n", "trace line 1: `!set` takes"),
        ("# items=ten\n1\n", "trace line 1: `# items=`"),
        ("# items=10\n9\n10\n", "trace line 3: key `10`"),
        ("# items=10\n07\n", "trace line 2: key `07`"),
        (&format!("a\n{}\n", "k".repeat(100_000)), "trace line 2: a key of"),
        (&format!("{}!oops\n", "some key\n".repeat(1_000_000)), "trace line 1000001:"),
        ("# nothing\n", "the trace has no queries"),
    ] {
        let error = parse(text).unwrap_err();
        assert!(error.starts_with(start), "{error}");
    }
}

#[test]
fn a_written_workload_reads_back_the_same() {
    let workload: Workload = "tallow,scale=0.01,seed=7".parse().unwrap();
    let mut text = Vec::new();
    command::write(&workload, &mut text).unwrap();
    assert!(Trace::read(text.as_slice()).unwrap() == workload.trace());
}

#[test]
fn compressed_files_are_read() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut encoder = liblzma::write::XzEncoder::new(file.as_file(), 1);
    encoder.write_all(b"a b\nb c\n").unwrap();
    encoder.finish().unwrap();
    assert_eq!(Trace::open(file.path()).unwrap(), parse("a b\nb c\n").unwrap());
}

#[test]
fn tallow_has_its_stated_shape() {
    let mut trace = Trace::open("builtin:tallow,scale=0.02").unwrap();
    assert_eq!((trace.catalogue().len(), trace.query_count()), (40_000, 43_200));
    assert!((4_000..4_700).contains(&(trace.len() - trace.query_count())));
    assert!(trace.queries().all(|query| (20..=200).contains(&query.len())));
    trace.truncate(100);
    assert_eq!((trace.query_count(), trace.queries().count()), (100, 100));
}

#[test]
fn every_workload_names_distinct_items_of_its_catalogue() {
    for &mix in Mix::value_variants() {
        let trace = Workload { mix, scale: 0.001, seed: 1, hours: Some(2) }.trace();
        assert_eq!(trace.query_count(), 2160, "{mix:?}");
        for query in trace.queries() {
            let distinct: BTreeSet<_> = query.iter().filter(|&&item| item < 2000).collect();
            assert_eq!(distinct.len(), query.len(), "{mix:?}");
        }
    }
}

#[test]
fn bazaar_has_its_stated_shape() {
    let trace = Trace::open("builtin:bazaar,scale=0.05").unwrap();
    assert_eq!((trace.catalogue().len(), trace.query_count()), (100_000, 54_000));
    assert!((10_300..11_300).contains(&(trace.len() - trace.query_count())));
    let keys_read: usize = trace.queries().map(<[u32]>::len).sum();
    assert!((65..90).contains(&(keys_read / trace.query_count())));
}
