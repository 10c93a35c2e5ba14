//! The same random calls go to the real disk and the simulated one, which must answer alike.
//! Reopening often also shows that the checks at open never mistake a sound disk for a damaged one.

use std::collections::BTreeSet;

use huddle_store::memory_disk::{MemoryDisk, Writes};
use huddle_store::{LogEntry, LogWrite, Snapshot};
use rand::SeedableRng;

use super::*;

struct Twins {
    disks: [Disk; 2],
    snapshots: Option<[Box<dyn Snapshot>; 2]>,
    random: SmallRng,
    /// The log's first index, and the one after its last.
    span: (u64, u64),
}

impl Twins {
    fn both<T: PartialEq + std::fmt::Debug>(&mut self, call: impl Fn(&mut Disk) -> T) -> T {
        let [real, simulated] = self.disks.each_mut().map(call);
        assert_eq!(real, simulated);
        real
    }

    fn step(&mut self) {
        let (key, value) = (random_key(&mut self.random), random_value(&mut self.random));
        match self.random.random_range(0..2000) {
            0..900 => self.both(|disk| disk.table.put(&key, value.clone())),
            900..1300 => self.both(|disk| disk.table.delete(&key)),
            1300..1700 => drop(self.both(|disk| disk.table.get(&key))),
            1700..1800 => drop(self.both(|disk| collect(9, |visit| disk.table.scan(&key, visit)))),
            1800..1830 => drop(self.both(|disk| disk.table.checkpoint())),
            1830..1835 => self.both(checkpoint),
            1835..1837 => self.retake_snapshots(),
            1839..1845 => {
                drop(self.both(|disk| disk.table.take_changed_keys(value.len() % 2 == 0)))
            }
            1837 => self.delete_a_range(&key),
            1838 if value.is_empty() => self.replace_table(),
            _ => self.write_log(value),
        }
    }

    fn retake_snapshots(&mut self) {
        let fresh = self.disks.each_mut().map(|disk| disk.table.snapshot());
        if let Some(old) = self.snapshots.replace(fresh) {
            let [real, simulated] =
                old.map(|snapshot| collect(usize::MAX, |visit| snapshot.scan(&[], visit)));
            assert!(real == simulated, "a snapshot changed");
        }
    }

    fn delete_a_range(&mut self, from: &[u8]) {
        for (key, _) in self.both(|disk| collect(1000, |visit| disk.table.scan(from, visit))) {
            self.both(|disk| disk.table.delete(&key));
        }
    }

    fn replace_table(&mut self) {
        let pairs: Pairs = self.both(|disk| all_pairs(disk)).into_iter().step_by(2).collect();
        self.both(|disk| {
            disk.table.begin_replacement();
            disk.table.extend_replacement(vec![("abandoned".into(), Some("page".into()))]);
            disk.table.begin_replacement();
            for page in pairs.chunks(100) {
                let changes = page.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
                disk.table.extend_replacement(changes.collect());
            }
            let deleted = pairs.iter().step_by(7).map(|(key, _)| (key.clone(), None));
            disk.table.extend_replacement(deleted.collect());
            let ticket = disk.table.finish_replacement();
            let before = all_pairs(disk);
            wait_until(|| disk.table.synced() >= ticket);
            (before, all_pairs(disk), disk.table.unsynced_bytes())
        });
    }

    fn write_log(&mut self, command: Vec<u8>) {
        let random = &mut self.random;
        let clear = random.random_ratio(1, 300);
        if clear {
            let start = random.random_range(1..1000);
            self.span = (start, start);
        }
        let first = if random.random_ratio(1, 20) {
            self.span.1.saturating_sub(5).max(self.span.0)
        } else {
            self.span.1
        };
        let entry = |index| LogEntry {
            index,
            term: command.len() as u64,
            command: command.repeat(3).into(),
        };
        let entries: Vec<_> = (first..first + random.random_range(0..4)).map(entry).collect();
        self.span.1 = entries.last().map_or(self.span.1, |last| last.index + 1);
        let discard_through =
            random.random_ratio(1, 40).then(|| random.random_range(self.span.0 - 1..self.span.1));
        self.span.0 = discard_through.map_or(self.span.0, |through| through + 1);
        let state =
            random.random_ratio(1, 10).then(|| command[..command.len().min(40)].to_vec().into());
        let write = LogWrite { clear, entries, state, discard_through };
        self.both(|disk| disk.log.write(write.clone()));
    }
}

#[test]
fn the_real_disk_answers_like_the_simulated_one() {
    for seed in 0..2 {
        let (folder, simulated) = (tempfile::tempdir().unwrap(), MemoryDisk::instant());
        let (mut random, mut span) = (SmallRng::seed_from_u64(seed), (1, 1));
        for incarnation in 0..20 {
            let failures = Failures::default();
            let open = [open_watched, open_as_large][incarnation % 2];
            let disks = [open(folder.path(), failures.clone()).unwrap(), simulated.open()];
            let mut twins = Twins { disks, snapshots: None, random, span };
            twins.both(|disk| (disk.log.recover(), all_pairs(disk)));
            (0..3000).for_each(|_| twins.step());
            assert!(failures.lock().unwrap().is_empty(), "a false alarm");
            (random, span) = (twins.random, twins.span);
        }
    }
}

/// A false alarm would come at all three replicas of a cell at once.
#[test]
fn a_tree_that_gains_or_loses_several_levels_in_one_commit_is_not_called_damaged() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    // Keys this long make a tree of five levels.
    let key = |number: u32| [&number.to_be_bytes()[..], &[b'k'; 500]].concat();
    let (mut disk, mut present) = (open(folder.path()).unwrap(), BTreeSet::new());
    for round in 0..40 {
        let end = [0, 3, 40, 500, 5000][random.random_range(0..5)];
        let kept = random.random_range(0..=end / 2)..end;
        for number in present.extract_if(.., |number| !kept.contains(number)) {
            disk.table.delete(&key(number));
        }
        for number in kept.filter(|&number| present.insert(number)) {
            disk.table.put(&key(number), vec![1; [0, 100, 600][number as usize % 3]]);
        }
        checkpoint(&mut disk);
        if round % 5 == 0 {
            drop(disk);
            disk = open(folder.path()).unwrap();
        }
        let found = all_pairs(&disk).into_iter().map(|(key, _)| key.to_vec());
        assert!(found.eq(present.iter().copied().map(key)), "round {round}");
    }
}

#[test]
fn the_log_gives_back_the_space_of_discarded_entries() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    for index in 1..=300_u64 {
        let entries = vec![LogEntry { index, term: 1, command: vec![7; 200_000].into() }];
        let ticket = disk.log.write(LogWrite {
            entries,
            discard_through: index.checked_sub(5),
            ..Default::default()
        });
        wait_until(|| disk.log.synced() >= ticket);
    }
    drop(disk);
    let files = std::fs::read_dir(folder.path().join("current/log")).unwrap();
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>() < 16 << 20);
    assert_eq!(open(folder.path()).unwrap().log.recover().entries.len(), 5);
}

#[test]
fn a_simulated_crash_keeps_only_the_oldest_writes() {
    let hardware = MemoryDisk::new();
    let mut disk = hardware.open();
    for value in ["one", "two", "three"] {
        disk.log.write(LogWrite { state: Some(value.into()), ..Default::default() });
        disk.table.put(b"key", value.into());
        disk.table.checkpoint();
    }
    assert_eq!((disk.log.synced().0, disk.table.synced().0), (0, 0));

    hardware.crash(Writes { log: 2, table: 1 });
    disk.log.write(LogWrite { state: Some("from a former life".into()), ..Default::default() });
    hardware.sync_all();
    let mut disk = hardware.open();
    assert_eq!(disk.log.recover().state, Some("two".into()));
    assert_eq!(disk.table.get(b"key").as_deref(), Some(&b"one"[..]));
}
