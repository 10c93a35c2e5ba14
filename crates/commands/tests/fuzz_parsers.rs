//! Fuzzes the small parsers of this crate and of those below it.

use bytes::Bytes;
use huddle_commands::{Error, Glob, Limit, Reply, glob_matches};
use huddle_fuzz::{Metered, fuzz, largest_allocation};
use huddle_wire::commit::Version;
use huddle_wire::dump::{self, Entry};
use huddle_wire::item::{Contents, Item};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

fn in_little_memory<T>(work: impl FnOnce() -> T) -> T {
    let (result, bytes) = largest_allocation(work);
    assert!(bytes <= 4 << 20, "it reserved {bytes} bytes");
    result
}

#[test]
fn fuzz_encoded_replies() {
    let pairs = vec![(Reply::bulk("a"), Reply::double(1.5)), (Reply::Null, Reply::Integer(-7))];
    let errors =
        [Error::Syntax, Limit::Reply { bytes: 9 }.into(), "ERR a".into()].map(Reply::Error);
    let nested = Reply::Array(vec![Reply::Map(pairs), Reply::Set(errors.into()), Reply::OK]);
    let examples = [nested, Reply::bulk("abc"), Reply::page(3, Vec::new())].map(|it| it.encode());
    fuzz("encoded replies", &examples, |input| {
        let reply = in_little_memory(|| Reply::decode(Bytes::copy_from_slice(input)));
        assert_eq!(Reply::decode(reply.encode()), reply);
        !matches!(reply, Reply::Error(_))
    });
}

#[test]
fn fuzz_patterns() {
    fuzz("patterns", &["a*[b-d]?\\*[^x\\]]* aacz*yz", "*a*b[ aab"], |input| {
        let mut parts = input.splitn(2, |&byte| byte == b' ');
        let (pattern, text) = (parts.next().unwrap(), parts.next().unwrap_or_default());
        let matches = in_little_memory(|| Glob::new(pattern).matches(text));
        assert_eq!(glob_matches(pattern, text), matches);
        matches
    });
}

#[test]
fn fuzz_what_a_restore_sends() {
    let hash = Contents::Hash(vec![("a".into(), "b".into())]);
    let mut examples = vec![dump::encode_versions([Some(Version::ABSENT), None])];
    for contents in [hash, Contents::String("v".into())] {
        let (mut encoded, item) = (Vec::new(), Item { contents, expires_at: None });
        Entry { database: Default::default(), key: "k".into(), item }.encode(&mut encoded);
        examples.push(encoded);
    }
    fuzz("loads", &examples, |input| {
        let input = Bytes::copy_from_slice(input);
        in_little_memory(|| {
            let entries: Result<Vec<_>, _> = dump::entries(input.clone()).collect();
            assert!(dump::count_strings(&input).is_none() || entries.is_ok());
            assert!(!dump::is_one_string(&input) || entries.as_ref().is_ok_and(|it| it.len() == 1));
            dump::decode_versions(&input, 2).is_ok() || entries.is_ok()
        })
    });
}

#[test]
fn fuzz_addresses_and_sizes() {
    fuzz(
        "addresses and sizes",
        &["[::1]:7000", "a.example:80", "1.5GiB", "64 MB", "1000"],
        |input| {
            let text = String::from_utf8_lossy(input);
            let size = huddle_base::parse_bytes::<u32>(&text, 10..=u64::MAX);
            assert!(size.iter().all(|&bytes| bytes >= 10));
            huddle_base::parse_address(&text).is_ok() || size.is_ok()
        },
    );
}
