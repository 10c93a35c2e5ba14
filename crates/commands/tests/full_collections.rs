//! A collection holds all that the manual says, and an old log entry still finds it full where it did.

use bytes::Bytes;
use huddle_commands::limits::VALUE_BYTES_MAX;
use huddle_commands::trees::{split, whole, whole_bytes};
use huddle_commands::{Command, Keys, Limit, find};

/// Adds elements of this length, each after `prefix`, for as long as they count no more than 16 MiB.
fn fill(
    mut keys: Keys,
    name: &str,
    prefix: Option<&'static str>,
    length: usize,
) -> Result<Vec<u8>, Limit> {
    let counted = if name == "zadd" { 2 * length + 25 } else { length + 7 };
    keys.load("k".into(), None);
    for number in 0..VALUE_BYTES_MAX / counted {
        let element = Bytes::from(format!("{number:0length$}"));
        let words = ["k"].into_iter().chain(prefix).map(Bytes::from).chain([element]);
        let row = find(name.as_bytes()).unwrap();
        keys.execute(&Command::new(row, Default::default(), words.collect()).unwrap())?;
    }
    Ok(keys.into_changes().next().unwrap().1.unwrap())
}

fn keys() -> Keys {
    Keys::new(Default::default(), 0, usize::MAX)
}

#[test]
fn sixteen_mib_of_elements_of_any_length_fit() {
    for (name, prefix) in [("rpush", None), ("lpush", None), ("sadd", None), ("zadd", Some("1"))] {
        for length in [200, 880, 1170, 1750, 1800, 3600] {
            let stored =
                fill(keys(), name, prefix, length).unwrap_or_else(|_| panic!("{name} {length}"));
            let split = split(&stored).unwrap();
            assert_eq!(whole_bytes(&split.head), stored.len());
            let page = |number: u64| split.pages[number as usize - 1].1.clone().map(Bytes::from);
            assert!(whole(split.head.clone().into(), &page) == stored);
        }
    }
}

#[test]
fn an_entry_of_format_8_keeps_its_limit() {
    let mut keys = keys();
    keys.allow_only(None);
    assert_eq!(fill(keys, "rpush", None, 1800).err(), Some(Limit::Collection));
}
