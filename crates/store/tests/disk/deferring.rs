//! Changes that are durable before the tree has them.

use std::collections::BTreeMap;

use rand::SeedableRng;

use super::*;

const KEYS: u32 = 4000;

struct Run {
    disk: Disk,
    folder: tempfile::TempDir,
    model: BTreeMap<Bytes, Bytes>,
    random: SmallRng,
}

impl Run {
    fn full() -> Self {
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (disk, random) = (open(folder.path()).unwrap(), SmallRng::seed_from_u64(1));
        let mut run = Self { disk, folder, model: BTreeMap::new(), random };
        run.change(3 * KEYS, KEYS);
        run
    }

    /// Makes so many changes among the first `keys` keys, and commits.
    fn change(&mut self, changes: u32, keys: u32) {
        for _ in 0..changes {
            let key = self.random.random_range(0..keys).reverse_bits().to_be_bytes();
            let mut value = vec![0; [0, 20, 100, 700][self.random.random_range(0..4)]];
            self.random.fill(&mut value[..]);
            if self.random.random_ratio(1, 5) {
                self.disk.table.delete(&key);
                self.model.remove(&key[..]);
            } else {
                self.disk.table.put(&key, value.clone());
                self.model.insert(key.to_vec().into(), value.into());
            }
        }
        checkpoint(&mut self.disk);
    }

    fn reopened(self) -> Self {
        let Self { disk, folder, model, random } = self;
        drop(disk);
        Self { disk: open(folder.path()).unwrap(), folder, model, random }
    }

    fn check(&self) {
        assert!(all_pairs(&self.disk).into_iter().eq(self.model.clone()));
        let keys = Vec::from_iter((0..KEYS).map(|number| number.reverse_bits().to_be_bytes()));
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        let expected = Vec::from_iter(keys.iter().map(|key| self.model.get(*key).cloned()));
        assert!(self.disk.table.lend(&keys, usize::MAX) == expected);
        assert!(self.disk.table.copy_out(&keys, usize::MAX) == expected);
    }

    /// The small values that have no place in a leaf yet.
    fn deferred(&self) -> Vec<Bytes> {
        self.model
            .keys()
            .filter(|key| self.disk.table.file_offset(key).is_none())
            .cloned()
            .collect()
    }

    fn path(&self) -> std::path::PathBuf {
        self.folder.path().join("current/table-1")
    }
}

#[test]
fn a_start_finds_the_same_changes_deferred_wherever_the_sweep_had_got_to() {
    let mut run = Run::full();
    for commits in 1..30 {
        (0..commits).for_each(|_| run.change(100, KEYS));
        let deferred = run.deferred();
        assert!((1..KEYS as usize / 4).contains(&deferred.len()), "{}", deferred.len());
        run.check();
        run = run.reopened();
        // A value that equals the tree's needn't wait any longer.
        assert!(run.deferred().iter().all(|key| deferred.contains(key)));
        run.check();
    }
}

#[test]
fn values_that_were_read_before_a_commit_are_read_rightly_after_it() {
    let mut run = Run::full();
    for changes in [1, 10, 100, 1000].repeat(5) {
        run.check();
        run.change(changes, KEYS);
    }
    run.check();
}

#[test]
fn a_few_keys_that_change_again_and_again_do_not_grow_the_file_for_ever() {
    let mut run = Run::full();
    let [early, late] = [500, 2000].map(|commits| {
        (0..commits).for_each(|_| run.change(30, 30));
        run.path().metadata().unwrap().len()
    });
    assert!(late < early * 5 / 4, "from {early} to {late} bytes");
    run.reopened().check();
}

#[test]
fn a_deferred_value_that_rots_is_still_read_rightly_and_is_damage_at_the_next_start() {
    let mut run = Run::full();
    run.disk.table.put(b"the key", "the value".into());
    checkpoint(&mut run.disk);
    let at = std::fs::read(run.path()).unwrap().windows(9).position(|it| it == b"the value");
    let file = std::fs::File::options().write(true).open(run.path()).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"T", at.unwrap() as u64).unwrap();

    assert_eq!(run.disk.table.get(b"the key"), Some("the value".into()));
    drop(run.disk);
    assert!(matches!(open(run.folder.path()), Err(DiskError::Damaged(_))));
}
