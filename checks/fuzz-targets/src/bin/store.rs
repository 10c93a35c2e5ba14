//! Runs [`huddle_fuzz_targets::table::check_store`] under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    huddle_fuzz_targets::table::check_store(input);
});
