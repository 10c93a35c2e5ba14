//! Fuzzes the reader of traces.

use huddle_trace::Trace;

#[test]
fn fuzz_traces() {
    let examples =
        ["# items=30\n1 2 3\n!set 2\n\n29 0 # why\r\n", "milk bread milk\n!set tea\n#\n\tjam"];
    huddle_fuzz::fuzz("traces", &examples, |text| {
        if declares_a_large_catalogue(text) {
            return false;
        }
        let Ok(trace) = Trace::read(text).map_err(|error| error.to_string()) else { return false };
        for &item in trace.queries().flatten() {
            let key = trace.catalogue().key(item);
            assert!(text.split(u8::is_ascii_whitespace).any(|word| word == key));
        }
        true
    });
}

/// A catalogue takes the memory that its header asks for, up to a limit of several gigabytes.
fn declares_a_large_catalogue(text: &[u8]) -> bool {
    let count = text.split(|&byte| byte == b'=').nth(1).unwrap_or_default();
    (5..=9).contains(&count.iter().take_while(|byte| byte.is_ascii_digit()).count())
}
