//! Values that share packs are still overwritten and deleted one by one, and their space comes back.

use huddle_store::{Lookup, Table};
use rand::SeedableRng;

use super::*;

const ITEMS: u32 = 8000;
const VALUE_BYTES: usize = 2070;

fn value(item: u32, round: u32) -> Vec<u8> {
    [item, round].map(u32::to_le_bytes).concat().into_iter().cycle().take(VALUE_BYTES).collect()
}

fn table_bytes(folder: &Path) -> u64 {
    std::fs::metadata(folder.join("current/table-1")).unwrap().len()
}

fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

#[test]
fn steady_overwrites_keep_every_value_in_far_less_than_a_page() {
    let (folder, mut random) = (scratch(), SmallRng::seed_from_u64(1));
    let mut disk = open(folder.path()).unwrap();
    let mut rounds = vec![0; ITEMS as usize];
    (0..ITEMS).for_each(|item| disk.table.put(&item.to_be_bytes(), value(item, 0)));
    for round in 1..=400 {
        for _ in 0..60 {
            let item = random.random_range(0..ITEMS);
            rounds[item as usize] = round;
            disk.table.put(&item.to_be_bytes(), value(item, round));
        }
        checkpoint(&mut disk);
        if round % 150 == 0 {
            drop(disk);
            disk = open(folder.path()).unwrap();
        }
    }

    for (item, round) in (0..ITEMS).zip(rounds) {
        assert_eq!(disk.table.get(&item.to_be_bytes()).as_deref(), Some(&value(item, round)[..]));
    }
    let item_bytes = table_bytes(folder.path()) / u64::from(ITEMS);
    assert!(item_bytes < 3400, "{item_bytes} bytes an item");
}

#[test]
fn the_space_of_deleted_values_is_used_again() {
    let folder = scratch();
    let mut disk = open(folder.path()).unwrap();
    for round in 0..20_u32 {
        // One value in each pack survives its round.
        for item in round * 1000..(round + 1) * 1000 {
            disk.table.put(&item.to_be_bytes(), value(item, 0));
        }
        checkpoint(&mut disk);
        let doomed = (round * 1000..(round + 1) * 1000).filter(|item| item % 30 != 0);
        doomed.for_each(|item| disk.table.delete(&item.to_be_bytes()));
        checkpoint(&mut disk);
    }

    let survivors = (0..20_000).step_by(30).map(|item| value(item, 0));
    assert!(all_pairs(&disk).into_iter().map(|(_, value)| value).eq(survivors));
    assert!(table_bytes(folder.path()) < 8 << 20);
}

fn lend(table: &dyn Lookup, items: &[u32]) -> Vec<Option<Bytes>> {
    let keys: Vec<_> = items.iter().map(|item| item.to_be_bytes()).collect();
    table.lend(&keys.iter().map(|key| &key[..]).collect::<Vec<_>>(), usize::MAX)
}

/// Reads a set, and counts the places where it lies.
fn pieces(table: &dyn Table, items: &[u32]) -> usize {
    lend(table, items);
    let start = |item: &u32| table.file_offset(&item.to_be_bytes()).unwrap();
    let mut starts: Vec<_> = items.iter().map(start).collect();
    starts.sort_unstable();
    starts.chunk_by(|left, right| right - left < 8192).count()
}

#[test]
fn a_set_that_is_read_again_and_again_comes_to_lie_together_without_any_write() {
    for value_bytes in [100, VALUE_BYTES] {
        let folder = scratch();
        let mut disk = open(folder.path()).unwrap();
        let value = |item| value(item, 0)[..value_bytes].to_vec();
        (0..20_000_u32).for_each(|item| disk.table.put(&item.to_be_bytes(), value(item)));
        checkpoint(&mut disk);
        let (before, set) = (all_pairs(&disk), (0..20_000).step_by(200).collect::<Vec<_>>());
        assert_eq!(pieces(&*disk.table, &set), 100);

        wait_until(|| disk.table.synced().0 > 0 && pieces(&*disk.table, &set) <= 4);
        let expected = set.iter().map(|&item| Some(value(item).into()));
        assert!(lend(&*disk.table, &set).into_iter().eq(expected));
        drop(disk);
        assert!(all_pairs(&open(folder.path()).unwrap()) == before);
    }
}

#[test]
fn values_that_are_copied_out_together_stay_where_they_are() {
    let folder = scratch();
    let mut disk = open(folder.path()).unwrap();
    (0..ITEMS).for_each(|item| disk.table.put(&item.to_be_bytes(), value(item, 0)));
    checkpoint(&mut disk);
    let set: Vec<_> = (0..ITEMS).step_by(200).collect();
    let keys: Vec<_> = set.iter().map(|item| item.to_be_bytes()).collect();
    let keys: Vec<_> = keys.iter().map(|key| &key[..]).collect();
    for _ in 0..100 {
        let expected = set.iter().map(|&item| Some(value(item, 0).into()));
        assert!(disk.table.copy_out(&keys, usize::MAX).into_iter().eq(expected));
    }
    checkpoint(&mut disk);
    assert_eq!(pieces(&*disk.table, &set), set.len());
}

fn scattered_table(folder: &Path) -> (Disk, Vec<u32>) {
    let mut disk = open(folder).unwrap();
    (0..ITEMS).for_each(|item| disk.table.put(&item.to_be_bytes(), value(item, 0)));
    checkpoint(&mut disk);
    (disk, (0..ITEMS).step_by(200).collect())
}

fn offsets(disk: &Disk, items: &[u32]) -> Vec<u64> {
    items.iter().map(|item| disk.table.file_offset(&item.to_be_bytes()).unwrap()).collect()
}

#[test]
fn a_table_packs_what_its_peer_has_packed_once_and_passes_nothing_on() {
    let folders = [scratch(), scratch()];
    let [(mut read, set), (mut peer, _)] = folders.each_ref().map(|it| scattered_table(it.path()));
    wait_until(|| read.table.synced().0 > 0 && pieces(&*read.table, &set) <= 4);
    let mut advice = read.table.poll_packing_advice().expect("it lists what it packs");
    assert_eq!(advice.len(), set.len());
    // No advice may do harm.
    [&advice[0].to_vec()[..], &[], &[9; 600], &[9]].into_iter().for_each(|key| advice.push(key));

    let pairs = all_pairs(&peer);
    let mut advise = || {
        peer.table.take_packing_advice(advice.clone());
        checkpoint(&mut peer);
        offsets(&peer, &set)
    };
    assert_eq!(advise(), advise());
    assert!(peer.table.poll_packing_advice().is_none());
    assert!(pieces(&*peer.table, &set) <= 4 && all_pairs(&peer) == pairs);
}

#[test]
fn a_table_reminds_its_peers_of_a_few_of_the_reads_that_it_finds_packed() {
    let folder = scratch();
    let (mut disk, _) = scattered_table(folder.path());
    (0..100).for_each(|_| _ = lend(&*disk.table, &Vec::from_iter(0..1000)));
    let reminders = std::iter::from_fn(|| disk.table.poll_packing_advice());
    assert_eq!(Vec::from_iter(reminders.map(|it| it.len())), [1000]);
}

/// The location cache, groups, cleaning and frozen tables all at once, against a plain map.
#[test]
fn batches_and_frozen_tables_stay_right_while_sets_are_changed_and_packed() {
    let (folder, mut random) = (scratch(), SmallRng::seed_from_u64(2));
    let mut disk = open(folder.path()).unwrap();
    let mut model: Vec<Option<Bytes>> = vec![None; 3000];
    let mut frozen = (disk.table.freeze(), model.clone());
    for round in 0..30_000 {
        let item = random.random_range(0..3000_u32);
        let set = (item % 50..3000).step_by(50).filter(|_| random.random_bool(0.8));
        let set: Vec<_> = set.collect();
        let agrees = |table: &dyn Lookup, model: &[Option<Bytes>]| {
            lend(table, &set).iter().eq(set.iter().map(|&item| &model[item as usize]))
        };
        match random.random_range(0..200) {
            0..90 => {
                let bytes = [8, 400, 600, VALUE_BYTES][random.random_range(0..4)];
                let value = value(item, round)[..bytes].to_vec();
                model[item as usize] = Some(value.clone().into());
                disk.table.put(&item.to_be_bytes(), value);
            }
            90..105 => {
                model[item as usize] = None;
                disk.table.delete(&item.to_be_bytes());
            }
            105..170 => assert!(agrees(&*disk.table, &model), "round {round}"),
            170..190 => assert!(agrees(&*frozen.0, &frozen.1), "round {round}"),
            190..193 => frozen = (disk.table.freeze(), model.clone()),
            193 => _ = disk.table.checkpoint(),
            194 => checkpoint(&mut disk),
            195 => {
                let advised = (item % 70..3000).step_by(70);
                disk.table.take_packing_advice(advised.map(u32::to_be_bytes).collect());
            }
            196 if round % 8 == 0 => {
                // The pass after the start then runs beside the next commits.
                checkpoint(&mut disk);
                drop((disk, frozen));
                disk = open_as_large(folder.path(), Failures::default()).unwrap();
                frozen = (disk.table.freeze(), model.clone());
            }
            _ => _ = disk.table.synced(),
        }
    }
}
