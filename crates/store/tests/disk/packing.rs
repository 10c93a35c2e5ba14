//! Values that share packs are still overwritten and deleted one by one, and their space comes back.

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
        assert_eq!(disk.table.get(&item.to_be_bytes()), Some(&value(item, round)[..]));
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
