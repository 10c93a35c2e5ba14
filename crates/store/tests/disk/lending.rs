//! Values that are lent out of the memory map.

use super::*;

fn keys() -> Vec<Vec<u8>> {
    (0..100).map(|number| vec![number]).collect()
}

fn fill(disk: &mut Disk, round: u8) {
    keys().iter().for_each(|key| disk.table.put(key, vec![round ^ key[0]; 50 * key[0] as usize]));
    checkpoint(disk);
}

#[test]
fn a_batch_agrees_with_single_reads_and_stops_at_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    fill(&mut disk, 0);
    disk.table.put(&[7], b"not checkpointed".to_vec());
    disk.table.delete(&[8]);
    let keys: [&[u8]; 6] = [&[99], &[7], &[8], b"absent", &[0], &[1]];
    let singly = keys.map(|key| disk.table.get(key).map(Bytes::copy_from_slice));

    assert_eq!(disk.table.lend(&keys, usize::MAX), singly);
    assert_eq!(disk.table.lend(&keys, 99 * 50 + 1), singly[..2]);
    assert_eq!(disk.table.lend(&keys[1..4], usize::MAX), singly[1..4]);
}

/// Large values take as long to check as small ones take to come from a disk.
#[test]
fn a_batch_that_stalls_reads_ahead_and_gives_the_same_answers() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    let keys = keys();
    keys.iter().step_by(3).for_each(|key| disk.table.put(key, vec![key[0]; 1 << 19]));
    checkpoint(&mut disk);
    let mut keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
    keys.extend([&[][..], &[0xff; 600]]);
    keys.iter().for_each(|key| disk.table.prefetch(key));

    let singly = keys.iter().map(|key| disk.table.get(key).map(Bytes::copy_from_slice));
    assert!(disk.table.lend(&keys, usize::MAX).into_iter().eq(singly));
}

#[test]
fn a_lent_value_outlives_overwrites_a_replacement_and_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    fill(&mut disk, 0);
    let keys = keys();
    let lent = disk.table.lend(&keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), usize::MAX);

    (1..10).for_each(|round| fill(&mut disk, round));
    disk.table.begin_replacement();
    let ticket = disk.table.finish_replacement();
    wait_until(|| disk.table.synced() >= ticket);
    drop(disk);

    for (key, value) in keys.iter().zip(lent) {
        assert_eq!(value.unwrap(), vec![key[0]; 50 * key[0] as usize]);
    }
}
