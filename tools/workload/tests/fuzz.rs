//! Fuzzes the reader of traces.

use std::io::Read;

use huddle_workload::{Format, Input, InputOptions, Trace};
use liblzma::read::XzEncoder;
use liblzma::stream::{Check, Stream};

#[test]
fn fuzz_traces() {
    let examples =
        ["# items=30\n1 2 3\n!set 2\n\n29 0 # why\r\n", "milk bread milk\n!set tea\n#\n\tjam"];
    huddle_fuzz::fuzz("traces", &examples, |text| {
        if declares_a_large_catalogue(text) {
            return false;
        }
        let options = InputOptions { format: Some(Format::Trace), ..InputOptions::default() };
        let read = Input::read(text, &options).map_err(|error| error.to_string());
        let Ok(Input { trace, .. }) = read else { return false };
        for &item in trace.queries().flatten() {
            let key = trace.catalogue().key(item);
            let has_mark = text.first().is_some_and(|&byte| byte >= 0xef);
            assert!(has_mark || text.split(u8::is_ascii_whitespace).any(|word| word == key));
        }
        true
    });
}

#[test]
fn fuzz_captures_and_tables() {
    let examples = [
        "OK\n1.000001 [0 a:1] \"MULTI\"\n1.000002 [0 a:1] \"MGET\" \"\\x41\" \"b\"\n",
        "order,product\n1,tea\n1,\"milk, fresh\"\n2,tea\n",
        "tea;milk\nmilk;bread;jam\n",
    ];
    huddle_fuzz::fuzz("captures and tables", &examples, |text| {
        !declares_a_large_catalogue(text) && Trace::read(text).map_err(|e| e.to_string()).is_ok()
    });
}

const BASKETS: &[u8] = b"milk bread milk\n!set tea\nmilk bread jam\nbread milk jam tea\n";

fn compress(check: Check) -> Vec<u8> {
    let (stream, mut compressed) = (Stream::new_easy_encoder(0, check).unwrap(), Vec::new());
    XzEncoder::new_stream(BASKETS, stream).read_to_end(&mut compressed).unwrap();
    compressed
}

/// Without a checksum, damage gets past the decompressor and reaches the parser.
#[test]
fn fuzz_compressed_traces() {
    let (checked, unchecked) = (compress(Check::Crc64), compress(Check::None));
    let examples = [[&checked[..], &unchecked].concat(), checked, unchecked];
    huddle_fuzz::fuzz("compressed traces", &examples, |bytes| {
        // What no longer looks like xz is plain text, and `fuzz_traces` has that.
        bytes.starts_with(b"\xfd7zXZ\0")
            && Trace::read(bytes).map_err(|error| error.to_string()).is_ok()
    });
}

#[test]
fn a_compressed_trace_that_is_cut_short_is_refused() {
    let whole = compress(Check::Crc64);
    assert_eq!(Trace::read(&whole[..]).unwrap().queries().count(), 3);
    assert!((6..whole.len()).all(|length| Trace::read(&whole[..length]).is_err()));
}

/// A catalogue takes the memory that its header asks for, up to a limit of several gigabytes.
fn declares_a_large_catalogue(text: &[u8]) -> bool {
    let count = text.split(|&byte| byte == b'=').nth(1).unwrap_or_default();
    (5..=9).contains(&count.iter().take_while(|byte| byte.is_ascii_digit()).count())
}
