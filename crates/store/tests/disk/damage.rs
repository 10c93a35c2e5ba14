//! Damaged files are reported, or else the damage missed everything that matters. Never served.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;

use huddle_store::{Applied, Contents, LogContents, LogEntry, LogWrite, Table};
use rand::SeedableRng;

use super::*;

const TABLE: &str = "current/table-1";
const PAGE_BYTES: usize = 4096;

/// The contents of a closed disk's files.
#[derive(Clone)]
struct Files(BTreeMap<PathBuf, Vec<u8>>);

impl Files {
    fn read(folder: &Path) -> Self {
        let entries = ["current", "current/log"]
            .into_iter()
            .flat_map(|part| fs::read_dir(folder.join(part)).unwrap());
        let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
        Self(
            paths
                .map(|path| {
                    (path.strip_prefix(folder).unwrap().to_owned(), fs::read(path).unwrap())
                })
                .collect(),
        )
    }

    fn write(&self) -> tempfile::TempDir {
        // Thousands of copies are made, and none needs to be durable.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        fs::create_dir_all(folder.path().join("current/log")).unwrap();
        self.0.iter().for_each(|(path, bytes)| fs::write(folder.path().join(path), bytes).unwrap());
        folder
    }

    fn damage(&mut self, path: &Path, random: &mut SmallRng) {
        let bytes = self.0.get_mut(path).unwrap();
        let length = bytes.len();
        let page = |random: &mut SmallRng| {
            let start = random.random_range(0..length.div_ceil(PAGE_BYTES)) * PAGE_BYTES;
            start..length.min(start + PAGE_BYTES)
        };
        let (target, source, bit) = (page(random), page(random), 1 << random.random_range(0..8));
        match random.random_range(0..20) {
            0..5 => bytes[random.random_range(0..length)] ^= bit,
            5..11 => bytes[(target.start + random.random_range(0..32)).min(length - 1)] ^= bit,
            11..14 => {
                bytes[(random.random_range(0..2) * PAGE_BYTES + random.random_range(0..152))
                    % length] ^= bit
            }
            14 => bytes[target].fill(0),
            15 => random.fill(&mut bytes[target]),
            16 if source.len() == target.len() => bytes.copy_within(source, target.start),
            16 | 17 => bytes.truncate(random.random_range(0..length)),
            18 => bytes.truncate(target.start),
            _ => drop(self.0.remove(path)),
        }
    }
}

fn churn(disk: &mut Disk, rounds: usize, random: &mut SmallRng) {
    for _ in 0..rounds {
        for _ in 0..40 {
            disk.table.put(&random_key(random), random_value(random));
            disk.table.delete(&random_key(random));
        }
        checkpoint(disk);
    }
}

/// A disk with a deep tree, free pages and two log files, on which each knows of the other's end.
fn used_disk(log_entries: u64) -> (Files, LogContents, Pairs) {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    let entry = |index| LogEntry { index, term: 1, command: vec![index as u8; 100_000].into() };
    let log =
        LogContents { state: Some("vote".into()), entries: (1..=log_entries).map(entry).collect() };
    for entry in &log.entries {
        let write = LogWrite {
            entries: vec![entry.clone()],
            state: log.state.clone(),
            ..Default::default()
        };
        let ticket = disk.log.write(write);
        wait_until(|| disk.log.synced() >= ticket);
    }
    churn(&mut disk, 10, &mut SmallRng::seed_from_u64(1));
    disk.log.write(LogWrite::default());
    let pairs = all_pairs(&disk);
    drop(disk);
    (Files::read(folder.path()), log, pairs)
}

/// Returns how many of the damaged copies were refused. Set `HUDDLE_FUZZ_RUNS` for a longer search.
fn damage_at_random(log_entries: u64, runs: u64, is_target: impl Fn(&Path) -> bool) -> u64 {
    let (files, log, pairs) = used_disk(log_entries);
    let targets: Vec<_> =
        files.0.keys().filter(|path| is_target(path) && !files.0[*path].is_empty()).collect();
    let mut refused = 0;
    for seed in 0..std::env::var("HUDDLE_FUZZ_RUNS").map_or(runs, |runs| runs.parse().unwrap()) {
        let (mut copy, mut random) = (files.clone(), SmallRng::seed_from_u64(seed));
        copy.damage(targets[random.random_range(0..targets.len())], &mut random);
        let folder = copy.write();
        match open(folder.path()) {
            Ok(mut disk) => {
                assert!(
                    disk.log.recover() == log && all_pairs(&disk) == pairs,
                    "seed {seed}: damage was served"
                );
                assert!(
                    pairs.iter().all(|(key, value)| disk.table.get(key).as_deref() == Some(value)),
                    "seed {seed}"
                );
                // Damage to the list of free pages would show only after more writes.
                churn(&mut disk, 3, &mut random);
                let later = all_pairs(&disk);
                drop(disk);
                assert!(
                    all_pairs(&open(folder.path()).unwrap()) == later,
                    "seed {seed}: damage spread"
                );
            }
            Err(DiskError::Damaged(_)) => {
                refused += 1;
                huddle_store::give_up(folder.path()).unwrap();
                assert_eq!(open(folder.path()).unwrap().log.recover(), LogContents::default());
            }
            Err(other) => panic!("seed {seed}: {other}"),
        }
    }
    refused
}

#[test]
#[ignore = "long"]
fn random_damage_to_the_table_is_never_served() {
    assert!(damage_at_random(1, 1000, |path| path == Path::new(TABLE)) > 300);
}

#[test]
#[ignore = "long"]
fn random_damage_to_the_log_and_the_other_files_is_never_served() {
    assert!(damage_at_random(30, 400, |path| path != Path::new(TABLE)) > 100);
}

/// Whatever refuses a small table must refuse a large one too, or stop it before long, with no read to help.
#[test]
#[ignore = "long"]
fn random_damage_to_a_table_that_is_served_at_once_is_found_and_never_served() {
    let (files, _, pairs) = used_disk(1);
    let mut found_later = 0;
    for seed in 0..std::env::var("HUDDLE_FUZZ_RUNS").map_or(1000, |runs| runs.parse().unwrap()) {
        let mut copy = files.clone();
        copy.damage(Path::new(TABLE), &mut SmallRng::seed_from_u64(seed));
        let is_damaged = open(copy.write().path()).is_err();
        let (folder, failures) = (copy.write(), Failures::default());
        let disk = match open_as_large(folder.path(), failures.clone()) {
            Ok(disk) => disk,
            Err(DiskError::Damaged(_)) if is_damaged => continue,
            Err(other) => panic!("seed {seed}: {other}"),
        };
        if is_damaged {
            wait_until(|| !failures.lock().unwrap().is_empty());
            assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_)]), "seed {seed}");
            found_later += 1;
        }
        for (key, value) in &pairs {
            let lend = || disk.table.lend(&[key], usize::MAX).remove(0);
            for read in [&lend as &dyn Fn() -> _, &|| disk.table.get(key)] {
                let found = catch_unwind(AssertUnwindSafe(read));
                assert!(found.map_or(is_damaged, |it| it.as_ref() == Some(value)), "seed {seed}");
            }
        }
        drop(disk);
        let reopened = open_as_large(folder.path(), failures);
        assert_eq!(reopened.is_err(), is_damaged, "seed {seed}");
    }
    assert!(found_later > 100, "{found_later}");
}

/// The pass takes many steps here, between which packs are cleaned away and added.
#[test]
fn a_large_table_is_served_before_its_last_pack_is_found_damaged_but_never_salvaged_unchecked() {
    let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
    let mut disk = open(folder.path()).unwrap();
    (0..5000_u32).for_each(|item| disk.table.put(&item.to_be_bytes(), vec![7; 2000]));
    disk.table.put(b"last", [&[7; 50_000][..], b"the middle", &[7; 50_000]].concat());
    checkpoint(&mut disk);
    disk.table.put(b"last", [&[7; 50_000][..], b"the centre", &[7; 50_000]].concat());
    checkpoint(&mut disk);
    drop(disk);
    rot(folder.path(), b"the centre", 0);
    assert!(matches!(salvaged::<0>(&Files::read(folder.path())), Err(DiskError::Damaged(_))));

    let mut disk = open_as_large(folder.path(), failures.clone()).unwrap();
    assert_eq!(disk.table.get(&[0; 4]), Some(vec![7; 2000].into()));
    let mut items = (0..5000_u32).step_by(2).cycle();
    wait_until(|| {
        items.by_ref().take(200).for_each(|it| disk.table.put(&it.to_be_bytes(), vec![8; 2000]));
        checkpoint(&mut disk);
        !failures.lock().unwrap().is_empty()
    });
    assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_)]));
}

/// A crash takes a commit back, and the next start writes another pack to the same pages. The disk loses that write.
#[test]
fn a_pack_from_before_a_crash_is_not_given_to_a_peer_in_place_of_a_later_one() {
    let before = used_disk(0).0;
    let [earlier, mut later] = [0xa1, 0xa2].map(|byte| {
        let folder = before.write();
        let mut disk = open(folder.path()).unwrap();
        disk.table.put(b"key", vec![byte; 50_000]);
        checkpoint(&mut disk);
        drop(disk);
        Files::read(folder.path())
    });
    let (earlier, table) =
        (&earlier.0[Path::new(TABLE)], later.0.get_mut(Path::new(TABLE)).unwrap());
    let pages = table.chunks_mut(PAGE_BYTES).zip(earlier.chunks(PAGE_BYTES));
    let has = |page: &[u8], byte| page.windows(100).any(|it| it == [byte; 100]);
    let lost = pages.filter(|(later, earlier)| has(later, 0xa2) && has(earlier, 0xa1));
    assert_eq!(lost.map(|(later, earlier)| later.copy_from_slice(earlier)).count(), 13);

    let (folder, failures) = (later.write(), Failures::default());
    let mut disk = open_as_large(folder.path(), failures.clone()).unwrap();
    let snapshot = disk.table.snapshot();
    let send = || snapshot.packs(0..=snapshot.last_pack(), usize::MAX);
    assert!(catch_unwind(AssertUnwindSafe(send)).is_err(), "it was sent");
    // The pass after the start may report it too.
    assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_), ..]));
}

#[test]
fn the_log_or_the_table_going_back_alone_is_damage() {
    let (old, ..) = used_disk(3);
    let folder = old.write();
    let mut disk = open(folder.path()).unwrap();
    churn(&mut disk, 1, &mut SmallRng::seed_from_u64(2));
    disk.log.write(LogWrite { discard_through: Some(2), ..Default::default() });
    drop(disk);
    let new = Files::read(folder.path());

    for (mut mixed, other) in [(old.clone(), &new), (new.clone(), &old)] {
        mixed.0.insert(TABLE.into(), other.0[Path::new(TABLE)].clone());
        assert!(matches!(open(mixed.write().path()), Err(DiskError::Damaged(_))));
    }
}

#[test]
fn a_kept_disk_outlasts_damaged_replacements_and_the_loss_of_its_seat() {
    let (files, ..) = used_disk(3);
    let folder = files.write();
    for _ in 0..3 {
        huddle_store::give_up(folder.path()).unwrap();
        open(folder.path()).unwrap();
    }
    huddle_store::delete(folder.path(), 0).unwrap();
    fs::rename(folder.path().join("kept"), folder.path().join("current")).unwrap();
    assert!(Files::read(folder.path()).0 == files.0);
}

#[test]
fn records_behind_damage_in_the_newest_log_file_are_not_destroyed() {
    let (mut files, log, _) = used_disk(3);
    files.0.get_mut(Path::new("current/log/0000000000000001.raftlog")).unwrap()[150_000] ^= 1;
    let folder = files.write();
    assert!(matches!(open(folder.path()), Err(DiskError::Damaged(_))));
    let cut = fs::read(folder.path().join("current/log/last-cut")).unwrap();
    assert!(cut.windows(100_000).any(|bytes| bytes == log.entries[2].command));
}

/// Gives the disk up, and salvages it as if its table had applied the log through `index`.
fn salvaged<const INDEX: u64>(files: &Files) -> Result<(LogContents, Pairs), DiskError> {
    let applied = |_: &dyn Table| Applied { index: INDEX, term: 1 };
    salvaged_as(files, Contents { applied, drop_items: |_, _| None, void_entries: |_, _| () })
        .map(|it| (it.0, it.1))
}

fn salvaged_as(
    files: &Files,
    contents: Contents,
) -> Result<(LogContents, Pairs, Vec<Bytes>), DiskError> {
    let folder = files.write();
    huddle_store::give_up(folder.path()).unwrap();
    let options = options(folder.path(), Failures::default());
    let lost = huddle_store::salvage(options, contents)?;
    for (path, bytes) in &files.0 {
        let kept = folder.path().join("kept").join(path.strip_prefix("current").unwrap());
        assert!(fs::read(kept).unwrap() == *bytes);
    }
    let mut disk = open(folder.path()).unwrap();
    Ok((disk.log.recover(), all_pairs(&disk), lost))
}

#[test]
fn salvage_keeps_a_sound_table_and_the_entries_that_continue_it() {
    let (mut files, log, pairs) = used_disk(30);
    let log_of = |indexes: std::ops::Range<usize>| LogContents {
        state: log.state.clone(),
        entries: log.entries[indexes.start - 1..indexes.end - 1].to_vec(),
    };
    let first_file = Path::new("current/log/0000000000000001.raftlog");
    files.0.remove(Path::new("current/manifest"));
    files.0.insert("current/damage".into(), "a false alarm".into());
    files.0.get_mut(first_file).unwrap()[5] ^= 1;
    assert!(salvaged::<0>(&files).unwrap() == (log.clone(), pairs.clone()));

    // This is in the eleventh entry. The first file ends with the twenty-first.
    files.0.get_mut(first_file).unwrap()[1_050_000] ^= 1;
    assert!(salvaged::<4>(&files).unwrap() == (log_of(5..11), pairs.clone()));
    assert!(salvaged::<24>(&files).unwrap() == (log_of(25..31), pairs.clone()));

    files.0.retain(|path, _| path == Path::new(TABLE));
    assert!(salvaged::<4>(&files).unwrap() == (LogContents::default(), pairs));

    files.0.get_mut(Path::new(TABLE)).unwrap().truncate(5 * PAGE_BYTES);
    assert!(matches!(salvaged::<4>(&files), Err(DiskError::Damaged(_))));
}

#[test]
fn salvage_never_serves_random_damage() {
    let (files, log, pairs) = used_disk(30);
    let targets: Vec<_> = files.0.keys().filter(|path| !files.0[*path].is_empty()).collect();
    for seed in 0..100 {
        let (mut copy, mut random) = (files.clone(), SmallRng::seed_from_u64(seed));
        let target = targets[random.random_range(0..targets.len())];
        copy.damage(target, &mut random);
        match salvaged::<0>(&copy) {
            Ok(found) => assert!(log.entries.starts_with(&found.0.entries) && found.1 == pairs),
            Err(error) => assert!(target == Path::new(TABLE), "seed {seed}: {error}"),
        }
    }
}

/// Each pair is an item.
const PLAIN_PAIRS: Contents = Contents {
    applied: |_| Applied::default(),
    drop_items: |table, keys| {
        keys.iter().for_each(|key| table.delete(key));
        Some(keys.to_vec())
    },
    void_entries: |_, _| (),
};

/// Bug 584.
#[test]
fn a_salvage_loses_only_the_packed_values_that_are_damaged_and_names_them() {
    let value = |number: u8, bytes: usize| [vec![b'.'; 100], vec![number; bytes]].concat();
    // A pack in its leaf, one that is shared, and packs of single values.
    for (count, bytes) in [(1, 600), (20, 600), (3, 50_000)] {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = open(folder.path()).unwrap();
        (0..count).for_each(|it| disk.table.put(&[1, it], value(200 + it, bytes)));
        disk.table.put(b"small", "value".into());
        checkpoint(&mut disk);
        let pairs = all_pairs(&disk);
        drop(disk);
        let sound = Files::read(folder.path());
        let first = value(200, 500);
        let at = sound.0[Path::new(TABLE)].windows(600).position(|it| it == first).unwrap();
        let page = at / PAGE_BYTES * PAGE_BYTES;
        let header_too = (count > 1).then_some(page..at + 300);
        for spoiled in std::iter::once(at + 300..at + 301).chain(header_too) {
            let mut files = sound.clone();
            files.0.get_mut(Path::new(TABLE)).unwrap()[spoiled].fill(0xff);
            let (_, left, lost) = salvaged_as(&files, PLAIN_PAIRS).unwrap();
            assert!(lost == [pairs[0].0.clone()] && left == pairs[1..], "{lost:?}");
            assert!(matches!(salvaged::<0>(&files), Err(DiskError::Damaged(_))));
        }
    }
}

/// Bug 584.
#[test]
fn one_bad_byte_in_a_small_pair_costs_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    let pair = |number: u32| (format!("key {number:05}"), format!("value {number:05}"));
    // The last few are only in a run.
    for numbers in [0..5000, 5000..5010, 5010..5100] {
        numbers.map(pair).for_each(|(key, value)| disk.table.put(key.as_bytes(), value.into()));
        checkpoint(&mut disk);
    }
    let pairs = all_pairs(&disk);
    drop(disk);
    let sound = Files::read(folder.path());
    // A byte of the key, of the value, and of the checksum.
    for (number, offset) in
        [70, 5005, 5050].into_iter().flat_map(|it| [(it, 2), (it, 12), (it, 22)])
    {
        let (mut files, (key, value)) = (sound.clone(), pair(number));
        let (table, both) = (files.0.get_mut(Path::new(TABLE)).unwrap(), key + &value);
        for at in 0..table.len() {
            if table[at..].starts_with(both.as_bytes()) {
                table[at + offset] ^= 0x55;
            }
        }
        assert!(matches!(open(files.write().path()), Err(DiskError::Damaged(_))));
        assert!(salvaged::<0>(&files).unwrap().1 == pairs, "{number} at {offset}");
    }
}

#[test]
fn it_names_whatever_random_damage_has_cost() {
    let ((files, _, pairs), mut losses) = (used_disk(3), 0);
    for seed in 0..100 {
        let mut copy = files.clone();
        copy.damage(Path::new(TABLE), &mut SmallRng::seed_from_u64(seed));
        if let Ok((_, left, lost)) = salvaged_as(&copy, PLAIN_PAIRS) {
            assert!(pairs.iter().filter(|it| !lost.contains(&it.0)).eq(&left), "seed {seed}");
            losses += lost.len();
        }
    }
    assert!(losses > 0);
}

/// Bug 583.
#[test]
fn a_large_table_counts_as_checked_only_once_all_its_values_are() {
    for is_damaged in [false, true] {
        let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
        drop(disk_with_two_large_values(folder.path(), failures.clone()));
        if is_damaged {
            rot(folder.path(), b"the middle", 0);
        }
        let disk = open_as_large(folder.path(), failures.clone()).unwrap();
        wait_until(|| disk.table.finish_checking() || !failures.lock().unwrap().is_empty());
        assert_eq!(disk.table.finish_checking(), !is_damaged);
    }
}

#[test]
fn a_key_or_a_value_that_rots_while_the_disk_is_open_stops_the_read() {
    for rotten in ["the key", "the value"] {
        let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
        let mut disk = open_watched(folder.path(), failures.clone()).unwrap();
        disk.table.put(b"the key", "the value".into());
        checkpoint(&mut disk);

        let path = folder.path().join(TABLE);
        let at = fs::read(&path)
            .unwrap()
            .windows(rotten.len())
            .position(|bytes| bytes == rotten.as_bytes())
            .unwrap();
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        file.write_all_at(b"T", at as u64).unwrap();
        assert!(catch_unwind(AssertUnwindSafe(|| disk.table.get(b"the key").is_some())).is_err());
        assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_)]));

        // A disk that has lied once is not trusted again, even if it now reads well.
        file.write_all_at(b"t", at as u64).unwrap();
        drop(disk);
        assert!(matches!(open(folder.path()), Err(DiskError::Damaged(_))));
    }
}

/// Overwrites one byte of an open table: the one `offset` after each place where `pattern` is.
fn rot(folder: &Path, pattern: &[u8], offset: usize) {
    let path = folder.join(TABLE);
    let file = fs::OpenOptions::new().write(true).open(&path).unwrap();
    let bytes = fs::read(&path).unwrap();
    let places = bytes.windows(pattern.len()).enumerate().filter(|(_, it)| *it == pattern);
    let places: Vec<_> = places.map(|(at, _)| at + offset).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file.write_all_at(&[!bytes[at]], at as u64).unwrap());
}

fn disk_with_two_large_values(folder: &Path, failures: Failures) -> Disk {
    let mut disk = open_watched(folder, failures).unwrap();
    for key in [b"key 1", b"key 3"] {
        disk.table.put(key, [&[7; 50_000][..], b"the middle", &[7; 50_000]].concat());
    }
    checkpoint(&mut disk);
    disk
}

/// Damage in the middle of the neighbours' values shows whether a miss reads them.
#[test]
fn a_miss_does_not_read_the_large_values_beside_it() {
    let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
    let disk = disk_with_two_large_values(folder.path(), failures.clone());
    rot(folder.path(), b"the middle", 0);

    assert_eq!(disk.table.get(b"key 2"), None);
    assert_eq!(disk.table.head(b"key 3").map(|head| head.value_bytes), Some(100_010));
    assert!(failures.lock().unwrap().is_empty());
    assert!(catch_unwind(AssertUnwindSafe(|| disk.table.get(b"key 1").is_some())).is_err());
}

#[test]
fn a_large_value_whose_key_rots_is_not_taken_for_absent() {
    for offset in 0..5 {
        let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
        let disk = disk_with_two_large_values(folder.path(), failures.clone());
        rot(folder.path(), b"key 3", offset);

        assert!(catch_unwind(AssertUnwindSafe(|| disk.table.get(b"key 3").is_some())).is_err());
        assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_)]));
    }
}

/// A log of five synced entries, of which the table knows nothing, with a bit flipped in one.
fn log_with_a_flipped_bit(flipped_index: u64) -> Files {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    for index in 1..=5 {
        let entries = vec![LogEntry { index, term: 1, command: format!("entry {index}").into() }];
        // As a leader writes: the sync comes with a later write.
        disk.log.write_without_sync(LogWrite { entries, ..Default::default() });
        let ticket = disk.log.write(LogWrite::default());
        wait_until(|| disk.log.synced() >= ticket);
    }
    drop(disk);
    let mut files = Files::read(folder.path());
    let log = files.0.get_mut(Path::new("current/log/0000000000000001.raftlog")).unwrap();
    let command = format!("entry {flipped_index}");
    let at = log.windows(command.len()).position(|it| it == command.as_bytes()).unwrap();
    log[at] ^= 1;
    files
}

#[test]
fn a_flipped_bit_in_a_synced_record_does_not_pass_for_a_torn_write() {
    for index in 1..=5 {
        let folder = log_with_a_flipped_bit(index).write();
        assert!(matches!(open(folder.path()), Err(DiskError::Damaged(_))), "entry {index}");
    }
}

/// The later records count the syncs too.
#[test]
fn a_flipped_bit_before_the_last_sync_is_noticed_without_the_file_that_counts_syncs() {
    for index in 1..=4 {
        let mut files = log_with_a_flipped_bit(index);
        files.0.remove(Path::new("current/log-synced"));
        let folder = files.write();
        // The first opening cuts the log.
        for _ in 0..2 {
            assert!(matches!(open(folder.path()), Err(DiskError::Damaged(_))), "entry {index}");
        }
    }
}

/// LMDB reads its header afresh for each transaction.
#[test]
fn a_header_that_rots_while_the_disk_is_open_is_damage_and_no_failure() {
    /// The fifth byte of the last page's number.
    const OFFSET: usize = 140;
    let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
    let mut disk = disk_with_two_large_values(folder.path(), failures.clone());
    let file = fs::OpenOptions::new().write(true).open(folder.path().join(TABLE)).unwrap();
    for page in [0, PAGE_BYTES] {
        file.write_all_at(&[1], (page + OFFSET) as u64).unwrap();
    }
    disk.table.put(b"key 2", "value".into());
    disk.table.checkpoint();
    wait_until(|| !failures.lock().unwrap().is_empty());
    let failures = failures.lock().unwrap();
    assert!(matches!(failures[..], [DiskError::Damaged(_)]), "{failures:?}");
}
