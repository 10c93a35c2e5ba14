//! A collection holds all that the manual says, and an old log entry still finds it full where it did.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_commands::dump::{can_be_stored, item_of};
use huddle_commands::limits::{VALUE_BYTES_MAX, WORK_BYTES_MAX};
use huddle_commands::trees::{split, whole, whole_bytes};
use huddle_commands::{Command, Keys, Limit, find};
use huddle_wire::dump::Entry;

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

/// Runs one command on an item as a cell keeps it, in pages. Gives the whole item afterwards.
fn run_on_pages(stored: &[u8], words: &[&str]) -> Result<Bytes, Limit> {
    let (before, mut keys) = (split(stored).unwrap(), keys());
    let mut pages = BTreeMap::from_iter(before.pages);
    let arguments = words[1..].iter().map(|it| Bytes::from(it.to_string())).collect();
    let command = Command::new(find(words[0].as_bytes()).unwrap(), Default::default(), arguments);
    keys.load("k".into(), Some(before.head.into()));
    keys.run_on_pages(&command.unwrap().into_steps().0[0], &|it| Some(pages[&it].clone()?.into()))?;
    let after = split(&keys.into_changes().next().unwrap().1.unwrap()).unwrap();
    pages.extend(after.pages);
    Ok(whole(after.head.into(), &|it| Some(pages[&it].clone()?.into())))
}

#[test]
fn no_more_than_that_fits_and_a_full_one_can_be_restored_and_made_smaller() {
    for (name, prefix, length, smaller) in [
        ("rpush", None, 1800, "lpop"),
        ("sadd", None, 1170, "spop"),
        ("zadd", Some("1"), 3600, "zpopmin"),
    ] {
        let stored = fill(keys(), name, prefix, length).unwrap();
        let (times, overhead) = if name == "zadd" { (2, 25) } else { (1, 7) };
        let count = VALUE_BYTES_MAX / (times * length + overhead);
        let add = |bytes: usize| {
            let element = "x".repeat(bytes / times);
            run_on_pages(
                &stored,
                &Vec::from_iter([name, "k"].into_iter().chain(prefix).chain([&*element])),
            )
        };
        let room = VALUE_BYTES_MAX - count * times * length;
        assert_eq!(add(room + times).err(), Some(Limit::Collection), "{name}");
        let full = add(room - (count + 1) * overhead).unwrap();
        let entry = Entry { database: Default::default(), key: "k".into(), item: item_of(&full) };
        assert!(full.len() > VALUE_BYTES_MAX && can_be_stored(&entry), "{name}");
        run_on_pages(&full, &[smaller, "k"]).unwrap();
    }
}

// Expected to fail: bug 385. Its cell's other writes wait meanwhile.
#[test]
#[should_panic(expected = "one entry rewrites")]
fn popping_many_members_of_a_full_set_is_refused_or_little_work() {
    let parts = split(&fill(keys(), "sadd", None, 200).unwrap()).unwrap();
    let (pages, mut keys) = (BTreeMap::from_iter(parts.pages), keys());
    let words = ["k", "20000"].map(Bytes::from).into();
    let pop = Command::new(find(b"spop").unwrap(), Default::default(), words).unwrap();
    keys.load("k".into(), Some(parts.head.into()));
    if keys.run_on_pages(&pop.into_steps().0[0], &|it| Some(pages[&it].clone()?.into())).is_ok() {
        let bytes = keys.into_changes().next().unwrap().1.unwrap().len();
        assert!(bytes <= WORK_BYTES_MAX, "one entry rewrites {bytes} bytes of pages");
    }
}
