//! The table's file is damaged while it is open and in use. Every read is right, or it stops.
//!
//! LMDB may crash on a bad page, which is a stop too. So the seeds run in child processes, and
//! another child takes over from one that dies. Set `HUDDLE_FUZZ_RUNS` for a longer search.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::Command;

use rand::SeedableRng;
use rand::seq::IndexedRandom;

use super::*;

const PAGE_BYTES: usize = 4096;
const KEYS: u32 = 300;
const KINDS_OF_DAMAGE: u64 = 10;

/// A table, and what it should hold.
struct Run {
    disk: Disk,
    failures: Failures,
    path: PathBuf,
    expected: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The file after each commit before the damage.
    versions: Vec<Vec<u8>>,
    random: SmallRng,
    /// With long keys the tree has three levels.
    key_bytes: usize,
    /// If there is only one, old and new pages have the same shape, and only their values differ.
    value_lengths: &'static [usize],
}

enum End {
    Stopped,
    Wrong(&'static str),
}

impl Run {
    fn new(folder: &Path, seed: u64) -> Self {
        let (failures, mut random) = (Failures::default(), SmallRng::seed_from_u64(seed));
        let lengths: [&[usize]; 3] = [&[100], &[2500], &[0, 30, 300, 600, 2500, 9000]];
        Self {
            disk: open_watched(folder, failures.clone()).unwrap(),
            failures,
            path: folder.join("current/table-1"),
            expected: BTreeMap::new(),
            versions: Vec::new(),
            key_bytes: *[8, 300].choose(&mut random).unwrap(),
            value_lengths: lengths.choose(&mut random).unwrap(),
            random,
        }
    }

    fn key(&self, number: u32) -> Vec<u8> {
        format!("{number:04}{}", "k".repeat(self.key_bytes - 4)).into_bytes()
    }

    /// Changes some of the first `keys` keys, and commits.
    fn write(&mut self, changes: usize, keys: u32) -> Result<(), End> {
        for _ in 0..changes {
            let number = self.random.random_range(0..keys);
            let key = self.key(number);
            if self.random.random_ratio(1, 5) {
                self.disk.table.delete(&key);
                self.expected.remove(&key);
            } else {
                let mut value = vec![0; *self.value_lengths.choose(&mut self.random).unwrap()];
                self.random.fill(&mut value[..]);
                self.disk.table.put(&key, value.clone());
                self.expected.insert(key, value);
            }
        }
        let ticket = self.disk.table.checkpoint();
        let has_failed = || !self.failures.lock().unwrap().is_empty();
        wait_until(|| self.disk.table.synced() >= ticket || has_failed());
        if has_failed() { Err(End::Stopped) } else { Ok(()) }
    }

    /// Reads in every way. It goes on after a read has stopped, as other threads of a server may.
    fn read(&mut self, share: f64) -> Result<(), End> {
        let table = &self.disk.table;
        let check =
            |name, is_right: &dyn Fn() -> bool| match catch_unwind(AssertUnwindSafe(is_right)) {
                Ok(true) => Ok(()),
                Err(_) if !self.failures.lock().unwrap().is_empty() => Ok(()),
                _ => Err(End::Wrong(name)),
            };
        for number in 0..KEYS {
            if !self.random.random_bool(share) {
                continue;
            }
            let key = &self.key(number);
            let value = self.expected.get(key).map(Vec::as_slice);
            check("lend", &|| table.lend(&[key], usize::MAX)[0].as_deref() == value)?;
            check("get", &|| table.get(key).as_deref() == value)?;
            check("head", &|| table.head(key) == value.map(huddle_store::Head::of))?;
            check("scan", &|| {
                let found = collect(3, |visit| table.scan(key, visit));
                let expected = self.expected.range(key.clone()..).take(3);
                found
                    .iter()
                    .map(|it| (&it.0[..], &it.1[..]))
                    .eq(expected.map(|it| (&it.0[..], &it.1[..])))
            })?;
        }
        Ok(())
    }

    fn damage(&mut self, kind: u64) {
        let (random, mut bytes) = (&mut self.random, fs::read(&self.path).unwrap());
        let field = |at: usize| usize::from(u16::from_ne_bytes([bytes[at], bytes[at + 1]]));
        let starts: Vec<_> = (0..bytes.len()).step_by(PAGE_BYTES).collect();
        let is_in_tree = |&&start: &&usize| {
            field(start) == start / PAGE_BYTES && [1, 2].contains(&field(start + 10))
        };
        let in_tree: Vec<_> = starts.iter().filter(is_in_tree).copied().collect();
        let (any, page) = (*starts.choose(random).unwrap(), *in_tree.choose(random).unwrap());
        let offset = page + 16 + 2 * random.random_range(0..(field(page + 12) - 16).max(2) / 2);
        let node = (page + field(offset)).min(bytes.len() - 16);
        let (bit, old) = (1 << random.random_range(0..8), self.versions.choose(random).unwrap());
        let mut rewind = |start: usize| {
            let range = start..start + PAGE_BYTES;
            old.get(range.clone()).inspect(|old| bytes[range].copy_from_slice(old));
        };
        match kind {
            0 => rewind(page),
            1 => starts.iter().filter(|_| random.random_bool(0.3)).for_each(|it| rewind(*it)),
            2 => {
                starts.iter().filter(|it| !in_tree.contains(it)).skip(2).for_each(|it| rewind(*it))
            }
            3 => starts.iter().for_each(|it| rewind(*it)),
            4 => bytes[*[any, page].choose(random).unwrap()..][..PAGE_BYTES].fill(0),
            5 => bytes[any + random.random_range(0..PAGE_BYTES)] ^= bit,
            // The count of a page's nodes, or the offset of one.
            6 => bytes[*[page + 12, offset].choose(random).unwrap()] ^= bit,
            // A child's page number, or a value's length.
            7 => bytes[node] ^= bit,
            // The rest of a node's header, or its key.
            8 => bytes[node + random.random_range(1..16)] ^= bit,
            _ => bytes[random.random_range(0..2) * PAGE_BYTES + random.random_range(0..152)] ^= bit,
        }
        File::options().write(true).open(&self.path).unwrap().write_all_at(&bytes, 0).unwrap();
    }

    fn play(&mut self, kind: u64) -> Result<(), End> {
        let keys = *[2, 30, KEYS].choose(&mut self.random).unwrap();
        assert!(self.write(2 * KEYS as usize, KEYS).is_ok());
        for _ in 0..8 {
            self.versions.push(fs::read(&self.path).unwrap());
            assert!(self.write(10, keys).is_ok());
        }
        // Some values are now in the location cache, and some aren't.
        self.read(0.5)?;
        assert!(self.failures.lock().unwrap().is_empty(), "a false alarm");
        self.damage(kind);
        // The first to meet the damage is a read in some runs, and a commit in others.
        if self.random.random() {
            self.read(1.0)?;
        }
        let written = (0..4).try_for_each(|_| self.write(40, KEYS));
        self.read(1.0).and(written)
    }
}

fn seeds() -> u64 {
    std::env::var("HUDDLE_FUZZ_RUNS").map_or(600, |runs| runs.parse().unwrap())
}

#[test]
#[ignore = "it is the child process of the next test"]
fn run_seeds() {
    let Ok(first) = std::env::var("HUDDLE_FIRST_SEED") else { return };
    // Stops are panics, and there are thousands.
    std::panic::set_hook(Box::new(|_| {}));
    for seed in first.parse().unwrap()..seeds() {
        println!("\nseed {seed}");
        let (folder, kind) = (tempfile::tempdir().unwrap(), seed % KINDS_OF_DAMAGE);
        let mut run = Run::new(folder.path(), seed);
        match run.play(kind) {
            Err(End::Wrong(read)) => println!("wrong: seed {seed}, damage {kind}, {read}"),
            _ if run.failures.lock().unwrap().is_empty() => {}
            _ => println!("stopped"),
        }
    }
}

#[test]
#[ignore = "long"]
fn damage_to_an_open_table_never_gives_a_wrong_answer() {
    // A child that dies leaves its files here.
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let (mut lines, mut next_seed, mut crashes) = (Vec::new(), 0, 0);
    while next_seed < seeds() {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["live_damage::run_seeds", "--exact", "--ignored", "--nocapture"])
            .env("HUDDLE_FIRST_SEED", next_seed.to_string())
            .env("TMPDIR", scratch.path())
            .output()
            .unwrap();
        lines.extend(String::from_utf8_lossy(&output.stdout).lines().map(str::to_owned));
        let seed = lines.iter().rev().find_map(|line| line.strip_prefix("seed ")).unwrap();
        assert!(output.status.code().is_none_or(|code| code == 0), "seed {seed} failed");
        crashes += u64::from(!output.status.success());
        next_seed = seed.parse::<u64>().unwrap() + 1;
    }
    let stops = lines.iter().filter(|line| *line == "stopped").count() as u64;
    lines.retain(|line| line.starts_with("wrong"));
    println!("{} seeds: {} wrong, {stops} stops, {crashes} crashes", seeds(), lines.len());
    assert!(lines.is_empty(), "{lines:#?}");
    assert!(stops > seeds() / 4, "the damage missed");
}

/// Writes `values` values, deletes `deleted` of them, and then makes the large records whose bytes pass
/// `is_hit` claim one page more than they have. Deleting the other values must then stop the table.
fn miscounted_pages_stop_a_commit(values: u32, deleted: u32, is_hit: fn(&[u8]) -> bool) {
    let folder = tempfile::tempdir().unwrap();
    let mut run = Run::new(folder.path(), 0);
    (0..values).for_each(|key| run.disk.table.put(&key.to_be_bytes(), vec![7; 20_000]));
    assert!(run.write(0, 1).is_ok());
    (0..deleted).for_each(|key| run.disk.table.delete(&key.to_be_bytes()));
    assert!(run.write(0, 1).is_ok());

    let (file, mut hits) = (File::options().write(true).open(&run.path).unwrap(), 0);
    for (number, page) in (0_u64..).zip(fs::read(&run.path).unwrap().chunks(PAGE_BYTES)) {
        if page[..8] == number.to_ne_bytes() && page[10..12] == 4_u16.to_ne_bytes() && is_hit(page)
        {
            let count = u32::from_ne_bytes(page[12..16].try_into().unwrap()) + 1;
            file.write_all_at(&count.to_ne_bytes(), number * PAGE_BYTES as u64 + 12).unwrap();
            hits += 1;
        }
    }
    assert!(hits > 0, "the damage missed");
    (deleted..values).for_each(|key| run.disk.table.delete(&key.to_be_bytes()));
    assert!(run.write(0, 1).is_err(), "LMDB was trusted with a wrong count of pages");
}

#[test]
fn a_pack_that_claims_too_many_pages_is_not_freed() {
    miscounted_pages_stop_a_commit(3, 0, |page| page[2000..2008] == [7; 8]);
}

#[test]
fn nor_is_a_list_of_free_pages_that_does() {
    miscounted_pages_stop_a_commit(200, 199, |page| page[18..24] == [0; 6]);
}
