use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use huddle_base::UnixMillis;
use huddle_wire::dump::{Entry, entries};
use huddle_wire::item::{Contents, Item};
use huddle_wire::keyspace::Database;

use super::*;
use crate::snapshot::Bookmark;

fn origin(cluster_id: &str, lost_cells: &[u16], started_unix_millis: i64) -> Origin {
    let lost_count = lost_cells.len();
    let (cluster_id, lost_cells) = (cluster_id.into(), lost_cells.into());
    let generation = Some(lost_count.to_string());
    Origin { cluster_id, lost_cells, generation, started_unix_millis, ..Origin::default() }
}

fn sample() -> Vec<Entry> {
    let entry = |database, key: &'static [u8], contents, expiry: Option<i64>| Entry {
        database: Database::new(database).unwrap(),
        key: key.into(),
        item: Item { contents, expires_at: expiry.map(UnixMillis) },
    };
    let pairs = vec![("b".into(), "1".into()), ("".into(), "".into())];
    vec![
        entry(0, b"", Contents::String("".into()), None),
        entry(15, b"\xff\x00\r\n", Contents::String("tea".into()), Some(i64::MAX)),
        entry(3, b"cart", Contents::Hash(pairs), Some(1)),
    ]
}

fn encoded(entry: &Entry) -> Vec<u8> {
    let mut bytes = Vec::new();
    entry.encode(&mut bytes);
    bytes
}

fn page(encoded: &[u8], count: usize) -> Page {
    Page::new(encoded, count, &Bookmark { part: 3, after: Some(b"tea".into()) }).unwrap()
}

/// A backup of the sample, with one frame for each entry.
fn backup(origin: &Origin) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut writer = Writer::new(&mut bytes, origin).unwrap();
    sample().iter().for_each(|entry| writer.add(&page(&encoded(entry), 1)).unwrap());
    writer.finish().unwrap();
    bytes
}

fn read(bytes: &[u8]) -> anyhow::Result<Vec<Entry>> {
    let (reader, mut all) = (Reader::new(bytes)?.0, Vec::new());
    while let Some((_, page)) = reader.next_page()? {
        all.extend(page.entries()?);
    }
    Ok(all)
}

/// The preamble, and then each frame.
fn parts(bytes: &[u8]) -> Vec<&[u8]> {
    let (preamble, mut rest) = bytes.split_at(MAGIC.len() + 4);
    let mut parts = vec![preamble];
    while !rest.is_empty() {
        let length = u32::from_le_bytes(rest[1..5].try_into().unwrap()) as usize;
        parts.push(rest.split_off(..5 + length + 8).unwrap());
    }
    parts
}

#[test]
fn every_cut_flipped_bit_and_added_or_lost_byte_is_refused() {
    let good = backup(&origin("a", &[], 1));
    assert_eq!(read(&good).unwrap(), sample());
    for at in 0..good.len() {
        assert!(read(&good[..at]).is_err(), "cut at {at}");
        assert!(read(&[&good[..at], &good[at + 1..]].concat()).is_err(), "lost {at}");
        assert!(read(&[&good[..=at], &[0], &good[at + 1..]].concat()).is_err(), "added {at}");
        for bit in 0..8 {
            let mut bad = good.clone();
            bad[at] ^= 1 << bit;
            assert!(read(&bad).is_err(), "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn whole_frames_that_are_lost_repeated_swapped_or_foreign_are_refused() {
    let (good, other) = (backup(&origin("a", &[], 1)), backup(&origin("a", &[], 2)));
    let (good, other) = (parts(&good), parts(&other));
    for at in 1..good.len() {
        let mut bad = [good.clone(), good.clone(), good.clone(), good.clone()];
        bad[0].remove(at);
        bad[1].insert(at, good[at]);
        bad[2].swap(at - 1, at);
        bad[3][at] = other[at];
        assert!(bad.iter().all(|parts| read(&parts.concat()).is_err()), "frame {at}");
    }
}

#[test]
fn fuzz_entries() {
    let examples: Vec<_> = sample().iter().map(encoded).collect();
    huddle_fuzz::fuzz("backup entries", &examples, |bytes| {
        let decoded: Result<Vec<_>, _> = entries(Bytes::copy_from_slice(bytes)).collect();
        let again = decoded.map(|all| all.iter().flat_map(encoded).collect::<Vec<_>>());
        again.inspect(|again| assert_eq!(again, bytes)).is_ok()
    });
}

#[test]
fn fuzz_pages() {
    let examples = Vec::from_iter(sample().iter().map(|it| page(&encoded(it), 1).payload.to_vec()));
    huddle_fuzz::fuzz("backup pages", &examples, |bytes| {
        let page = Page::parse(COMPRESSED_FRAME, Bytes::copy_from_slice(bytes));
        page.is_some_and(|page| page.entries().is_ok())
    });
}

/// Damage is always refused. A forger, though, can mend the checksums.
#[test]
fn fuzz_streams() {
    let snapshot = serde_json::from_str(r#"{"id": 1, "cells": [0]}"#).ok();
    let shard = Origin { snapshot, shard: "1/2".parse().ok(), ..origin("a", &[4], 1) };
    let examples = [origin("a", &[], 1), shard].map(|it| backup(&it));
    let is_received = |bytes: &[u8]| {
        let (file, mut copy) = (tempfile::tempfile().unwrap(), Vec::new());
        file.write_all_at(bytes, 0).unwrap();
        stream::receive(&file, &mut copy).inspect(|_| assert_eq!(copy, bytes)).is_ok()
    };
    huddle_fuzz::fuzz("backup streams", &examples, |bytes| {
        let mended = with_mended_checksums(bytes);
        assert!(mended == bytes || read(bytes).is_err());
        is_received(&mended)
    });
}

fn with_mended_checksums(bytes: &[u8]) -> Vec<u8> {
    let (preamble, mut rest) = bytes.split_at(bytes.len().min(MAGIC.len() + 4));
    let mut writer = Writer::resume(preamble.to_vec(), Position::after_preamble(preamble));
    while let Some((&[kind, length @ ..], body)) = rest.split_first_chunk::<5>()
        && let Some((frame, after)) = body.split_at_checked(u32::from_le_bytes(length) as usize + 8)
    {
        writer.write_frame(kind, &frame[..frame.len() - 8]).unwrap();
        rest = after;
    }
    [&writer.output, rest].concat()
}

#[test]
fn a_draft_that_is_cut_anywhere_goes_on_from_its_last_whole_page() {
    let folder = tempfile::tempdir().unwrap();
    let snapshot = serde_json::from_str(r#"{"id": 1, "cells": [0]}"#).ok();
    let (path, origin) = (folder.path().join("shop"), Origin { snapshot, ..origin("a", &[], 1) });
    let good = backup(&origin);
    for at in 0..=good.len() {
        let mut draft = Draft::create(&path).unwrap();
        draft.file.write_all(&good[..at]).unwrap();
        draft.is_kept = true;
        // Another test's child process may share the descriptor for a moment.
        draft.file.unlock().unwrap();
        drop(draft);
        let draft = Draft::reopen(&path).unwrap();
        let Some((found, plan, mut writer)) = draft.progress().unwrap() else {
            assert!(at < parts(&good)[..2].concat().len());
            continue;
        };
        let done = writer.items() as usize;
        assert_eq!((&found, plan.bookmarks.len()), (&origin, done.min(1)));
        assert!(done == 3 || at < parts(&good)[..3 + done].concat().len(), "a page was dropped");
        sample()[done..].iter().for_each(|it| writer.add(&page(&encoded(it), 1)).unwrap());
        writer.finish().unwrap();
        assert_eq!(fs::read(folder.path().join("shop.partial")).unwrap(), good);
    }
}

#[test]
fn a_shard_never_replaces_anything_and_is_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let (path, whole) = (folder.path().join("shop"), origin("a", &[], 1));
    let shard = Origin { shard: "1/2".parse().ok(), ..whole.clone() };
    save(&path, &whole);
    assert!([&shard, &shard, &whole].iter().all(|origin| save(&path, origin).is_some()));
}

fn save(path: &Path, origin: &Origin) -> Option<std::path::PathBuf> {
    let mut draft = Draft::create(path).unwrap();
    draft.file.write_all(&backup(origin)).unwrap();
    draft.commit(origin).unwrap()
}

#[test]
fn an_unfinished_backup_leaves_the_earlier_one_and_keeps_a_second_run_out() {
    let folder = tempfile::tempdir().unwrap();
    let (path, first) = (folder.path().join("shop"), origin("a", &[], 1));
    fs::write(folder.path().join("shop.partial"), [1; 1000]).unwrap();
    save(&path, &first);
    let mut draft = Draft::create(&path).unwrap();
    draft.file.write_all(b"half").unwrap();
    assert!(Draft::create(&path).is_err());
    drop(draft);
    assert_eq!(fs::read(&path).unwrap(), backup(&first));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    assert!(Draft::create(folder.path()).is_err() && Draft::create("/dev/null".as_ref()).is_err());
}

#[test]
fn a_backup_is_never_written_into_a_file_that_somebody_planted() {
    let folder = tempfile::tempdir().unwrap();
    let [path, partial, stolen] =
        ["shop", "shop.partial", "stolen"].map(|it| folder.path().join(it));
    let plants: [fn(&Path, &Path) -> std::io::Result<()>; 2] =
        [|from, to| fs::hard_link(from, to), |from, to| std::os::unix::fs::symlink(from, to)];
    for plant in plants {
        fs::write(&stolen, "").unwrap();
        fs::set_permissions(&stolen, fs::Permissions::from_mode(0o666)).unwrap();
        plant(&stolen, &partial).unwrap();
        Draft::reopen(&path).unwrap().file.write_all(b"secret").unwrap();
        plant(&stolen, &partial).unwrap();
        save(&path, &origin("a", &[], 1));
        assert_eq!(fs::read(&stolen).unwrap(), b"");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    // The name under which an earlier backup is kept can be guessed too.
    fs::hard_link(&stolen, folder.path().join("shop.kept-1")).unwrap();
    let kept = save(&path, &origin("b", &[], 2)).unwrap();
    assert_eq!(fs::read(&stolen).unwrap(), b"");
    assert_eq!(fs::read(kept).unwrap(), backup(&origin("a", &[], 1)));
}

#[test]
fn a_backup_that_may_be_the_last_copy_of_something_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("shop");
    assert_eq!(save(&path, &origin("a", &[], 1)), None);
    assert_eq!(save(&path, &origin("a", &[], 2)), None);
    let before_the_loss = save(&path, &origin("a", &[4], 3)).unwrap();
    assert_eq!(fs::read(before_the_loss).unwrap(), backup(&origin("a", &[], 2)));
    let of_the_old_cluster = save(&path, &origin("b", &[4], 4)).unwrap();
    assert_eq!(fs::read(of_the_old_cluster).unwrap(), backup(&origin("a", &[4], 3)));
}

#[test]
fn a_file_that_cant_be_read_is_kept_and_no_kept_file_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("shop");
    let of_a_later_release = [&MAGIC[..], &(VERSION + 1).to_le_bytes(), b"items"].concat();
    let mut damaged = backup(&origin("a", &[], 1));
    damaged[0] ^= 1;
    let all = [of_a_later_release, damaged, backup(&origin("b", &[], 1))];
    let kept = all.each_ref().map(|earlier| {
        fs::write(&path, earlier).unwrap();
        save(&path, &origin("a", &[], 1)).expect("the earlier file is gone")
    });
    assert_eq!(kept.map(|path| fs::read(path).unwrap()), all);
    // The next backup to `shop` would remove it.
    assert!(Draft::create(&folder.path().join("shop.partial")).is_err());
}

#[test]
#[cfg(target_os = "linux")]
fn a_new_folder_and_an_earlier_backup_that_was_just_copied_there_are_synced() {
    let scratch = tempfile::tempdir().unwrap();
    let above = scratch.path().canonicalize().unwrap();
    let path = above.join("new/shop");
    fs::create_dir(above.join("new")).unwrap();
    fs::write(&path, backup(&origin("a", &[], 1))).unwrap();
    let (kept, synced) = huddle_crash::note_syncs(|| save(&path, &origin("b", &[], 2)));
    assert!(synced.contains(&path) || synced.contains(&kept.unwrap()), "{synced:?}");
    assert!(synced.contains(&above.join("new")) && synced.contains(&above), "{synced:?}");
}

#[test]
fn a_backup_with_much_that_the_new_one_lacks_is_kept() {
    use huddle_wire::item::{Contents, Item};

    // Each is a database, a range of keys, the values' bytes and the expiry.
    type Keys = (usize, std::ops::Range<u32>, usize, Option<i64>);
    let is_kept = |earlier: &[Keys], new: &[Keys]| {
        let folder = tempfile::tempdir().unwrap();
        let save = |all: &[Keys]| {
            let (draft, origin) =
                (Draft::create(&folder.path().join("shop")).unwrap(), origin("a", &[], 100));
            let mut writer = Writer::new(&draft.file, &origin).unwrap();
            for (database, keys, bytes, expiry) in all.iter().cloned() {
                let database = huddle_wire::keyspace::Database::new(database).unwrap();
                let contents = Contents::String(vec![7; bytes].into());
                let item = Item { contents, expires_at: expiry.map(huddle_base::UnixMillis) };
                let entry = |key: u32| {
                    encoded(&Entry { database, key: key.to_string().into(), item: item.clone() })
                };
                writer
                    .add(&page(&Vec::from_iter(keys.clone().flat_map(entry)), keys.len()))
                    .unwrap();
            }
            writer.finish().unwrap();
            draft.commit(&origin).unwrap().is_some()
        };
        !save(earlier) && save(new)
    };
    let shop = [(0, 0..20_000, 100, None), (1, 0..10, 100, None)];
    let with_orders = |cache: Keys| [cache, shop[1].clone()];
    assert!(is_kept(&shop, &[]), "all was flushed");
    assert!(is_kept(&shop, &shop[..1]), "a small database was flushed");
    assert!(is_kept(&shop, &with_orders((0, 20_000..60_000, 100, None))), "and filled again");
    assert!(is_kept(&shop, &with_orders((0, 0..20_000, 1, None))), "the values were emptied");
    assert!(!is_kept(&shop, &with_orders((0, 2000..40_000, 100, None))), "an ordinary day");
    assert!(!is_kept(&[(0, 0..100, 1, Some(99))], &[]), "the keys have expired");
    assert!(is_kept(&[(0, 0..100, 1, Some(101))], &[]), "they have not");
    let sizes = |one, other| [(0, 0..5, one, None), (0, 5..10, other, None)];
    assert!(!is_kept(&sizes(300, 900), &sizes(900, 300)), "sizes vary");
    let (small, ledgers) = ((0, 0..150_000, 1, None), (0, 150_000..150_003, 1 << 20, None));
    assert!(is_kept(&[small.clone(), ledgers], std::slice::from_ref(&small)), "large keys went");
    assert!(is_kept(&[(0, 0..10, 900, None)], &[(0, 0..5, 1, None), (0, 5..10, 9000, None)]));
    assert!(is_kept(std::slice::from_ref(&small), &[(0, 30_001..150_000, 1, None)]), "just over");
    assert!(!is_kept(&[small], &[(0, 25_000..150_000, 1, None)]), "a sixth went");
}
