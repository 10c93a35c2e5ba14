//! Values that are read in batches.

use super::*;

fn keys() -> Vec<Vec<u8>> {
    (0..100).map(|number| vec![number]).collect()
}

fn fill(disk: &mut Disk, round: u8) {
    keys().iter().for_each(|key| disk.table.put(key, vec![round ^ key[0]; 50 * key[0] as usize]));
    checkpoint(disk);
}

#[test]
fn a_batch_of_keys_with_one_hash_stops_at_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    // This start makes XXH3 multiply the next eight bytes by zero.
    let key = |number: u64| [0xb8fe_6c39_23a4_4bbe, number, 0, 0].map(u64::to_be_bytes).concat();
    let (small, large): (_, Vec<_>) = (key(0), (1..=20).map(key).collect());
    assert_eq!(huddle_wire::KeyHash::of(&small), huddle_wire::KeyHash::of(&large[0]));
    disk.table.put(&small, vec![0; 10]);
    large.iter().for_each(|key| disk.table.put(key, vec![key[15]; 10_000]));
    checkpoint(&mut disk);
    // The location cache now has the small value's place under the hash.
    disk.table.lend(&[&small], usize::MAX);

    let keys: Vec<_> = large.iter().map(Vec::as_slice).collect();
    let lent = disk.table.lend(&keys, 25_000);
    assert_eq!(lent.len(), 3);
    assert_eq!(lent, disk.table.copy_out(&keys, 25_000));
}

#[test]
fn a_batch_agrees_with_single_reads_and_stops_at_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    fill(&mut disk, 0);
    disk.table.put(&[7], b"not checkpointed".to_vec());
    disk.table.delete(&[8]);
    let keys: [&[u8]; 6] = [&[99], &[7], &[8], b"absent", &[0], &[1]];
    let singly = keys.map(|key| disk.table.get(key));

    assert_eq!(disk.table.lend(&keys, usize::MAX), singly);
    assert_eq!(disk.table.lend(&keys, 99 * 50 + 1), singly[..2]);
    assert_eq!(disk.table.lend(&keys[1..4], usize::MAX), singly[1..4]);
}

#[test]
fn a_batch_of_large_values_and_odd_keys_agrees_with_single_reads() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    let keys = keys();
    keys.iter().step_by(3).for_each(|key| disk.table.put(key, vec![key[0]; 1 << 19]));
    checkpoint(&mut disk);
    let mut keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
    keys.extend([&[][..], &[0xff; 600]]);

    let singly = keys.iter().map(|key| disk.table.get(key));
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

/// The disk's lock would stop a second incarnation from opening it under a reader of the first.
#[test]
fn a_disk_opens_again_once_the_last_reader_of_its_previous_incarnation_has_ended() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    fill(&mut disk, 0);
    let lent = disk.table.freeze().lend(&[&[99]], usize::MAX);
    drop(disk);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            assert_eq!(lent, [Some(vec![99; 99 * 50].into())]);
        });
        fill(&mut open(folder.path()).unwrap(), 1);
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_table_that_has_left_the_cache_says_what_to_fetch_until_it_is_back() {
    fetch_from_the_disk(huddle_store::Fetch::run);
}

#[test]
#[cfg(target_os = "linux")]
fn a_fetch_in_the_background_brings_everything_back_too() {
    fetch_from_the_disk(huddle_store::Fetch::run_in_background);
}

#[cfg(target_os = "linux")]
fn fetch_from_the_disk(run: fn(huddle_store::Fetch)) {
    use std::os::fd::AsFd;
    // Not the usual place for temporary files, which may be in memory.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut disk = open(folder.path()).unwrap();
    (0..5000_u32).for_each(|item| disk.table.put(&item.to_be_bytes(), vec![item as u8; 2000]));
    checkpoint(&mut disk);
    drop(disk);
    let disk = open(folder.path()).unwrap();
    let keys: Vec<_> = (0..6000_u32).step_by(100).map(|item| item.to_be_bytes().to_vec()).collect();
    let missing = || disk.table.missing(&mut keys.iter().cloned(), usize::MAX);
    let file = std::fs::File::open(folder.path().join("current/table-1")).unwrap();
    rustix::fs::fadvise(file.as_fd(), 0, None, rustix::fs::Advice::DontNeed).unwrap();

    let Some(fetch) = missing() else { return eprintln!("skipped: this file system is in memory") };
    std::thread::spawn(move || run(fetch)).join().unwrap();
    assert!(missing().is_none());

    let faults_before = major_faults();
    let values = disk.table.lend(&keys.iter().map(Vec::as_slice).collect::<Vec<_>>(), usize::MAX);
    assert_eq!((values.iter().flatten().count(), major_faults()), (50, faults_before));
}

/// A search would meet the damage.
#[test]
fn packed_values_are_read_without_their_leaves_after_a_start_and_after_each_commit() {
    use std::os::unix::fs::FileExt;

    let folder = tempfile::tempdir().unwrap();
    let put = |disk: &mut Disk, items: std::ops::Range<u32>| {
        items.for_each(|item| disk.table.put(&item.to_be_bytes(), vec![item as u8; 2100]));
        checkpoint(disk);
    };
    put(&mut open(folder.path()).unwrap(), 0..3000);
    let mut disk = open(folder.path()).unwrap();
    let earlier = disk.table.freeze();
    put(&mut disk, 3000..6000);

    let path = folder.path().join("current/table-1");
    let file = std::fs::OpenOptions::new().write(true).open(&path).unwrap();
    for (number, page) in (0_u64..).zip(std::fs::read(&path).unwrap().chunks(4096)) {
        if page[..8] == number.to_ne_bytes() && page[10..12] == 2_u16.to_ne_bytes() {
            file.write_all_at(&[!page[4000]], number * 4096 + 4000).unwrap();
        }
    }
    for (table, items) in [(&earlier, 3000), (&disk.table.freeze(), 6000_u32)] {
        let is_lent = |item: &u32| {
            let lend = || table.lend(&[&item.to_be_bytes()], usize::MAX);
            let lent = std::panic::catch_unwind(std::panic::AssertUnwindSafe(lend));
            lent.is_ok_and(|lent| lent == [Some(vec![*item as u8; 2100].into())])
        };
        assert_eq!((0..items).find(|item| !is_lent(item)), None);
    }
}

/// How often this thread has waited for the disk to give it a page.
#[cfg(target_os = "linux")]
fn major_faults() -> u64 {
    let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    status.rsplit_once(')').unwrap().1.split_whitespace().nth(9).unwrap().parse().unwrap()
}

#[test]
fn a_value_whose_key_rotted_in_the_tree_is_not_lent_after_an_overwrite() {
    use std::os::unix::fs::FileExt;

    let (folder, failures) = (tempfile::tempdir().unwrap(), Failures::default());
    let mut disk = open_watched(folder.path(), failures.clone()).unwrap();
    for number in 1..=9 {
        disk.table.put(format!("the key {number}0").as_bytes(), vec![1; 5000]);
    }
    checkpoint(&mut disk);
    let key: &[u8] = b"the key 30";
    assert_eq!(disk.table.lend(&[key], usize::MAX), [Some(vec![1; 5000].into())]);

    // The copy of the key that lies beside the value is spared.
    let path = folder.path().join("current/table-1");
    let bytes = std::fs::read(&path).unwrap();
    let is_in_tree = |&at: &usize| {
        bytes[at..].starts_with(key) && !bytes[at + key.len()..].starts_with(&[1; 100])
    };
    let at = (0..bytes.len()).find(is_in_tree).expect("the tree has the key");
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(b"1", (at + key.len() - 1) as u64).unwrap();

    disk.table.put(key, vec![2; 5000]);
    let ticket = disk.table.checkpoint();
    wait_until(|| !failures.lock().unwrap().is_empty());
    assert!(matches!(failures.lock().unwrap()[..], [DiskError::Damaged(_)]));
    assert!(disk.table.synced() < ticket);
    let lent = disk.table.lend(&[key], usize::MAX);
    assert_eq!(lent[0].as_ref().map(|value| value[0]), Some(2));
}

/// Values of each size: in a leaf, in a pack, and on pages of their own.
#[test]
fn damage_after_its_check_does_not_reach_a_value_that_was_read() {
    use std::os::unix::fs::FileExt;

    for value_bytes in [20, 5000, 500_000] {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = open(folder.path()).unwrap();
        let value = [&b"the start"[..], &vec![7; value_bytes]].concat();
        disk.table.put(b"key", value.clone());
        checkpoint(&mut disk);
        drop(disk);
        let disk = open(folder.path()).unwrap();
        let path = folder.path().join("current/table-1");
        let at =
            std::fs::read(&path).unwrap().windows(9).position(|it| it == b"the start").unwrap();
        let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
        let write = |byte: &[u8]| file.write_all_at(byte, at as u64).unwrap();

        let lent = disk.table.lend(&[b"key"], usize::MAX);
        write(b"T");
        assert!(lent == [Some(value.clone().into())], "a read has a damaged value");
        write(b"t");
        disk.table.scan(b"key", &mut |_, scanned| {
            write(b"T");
            assert!(scanned == value, "a scan has a damaged value");
            false
        });
    }
}

#[test]
fn damage_after_its_check_does_not_reach_a_head_that_was_read() {
    use std::os::unix::fs::FileExt;

    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    disk.table.put(b"key", "the head".into());
    checkpoint(&mut disk);
    drop(disk);
    let disk = open(folder.path()).unwrap();
    let path = folder.path().join("current/table-1");
    let at = std::fs::read(&path).unwrap().windows(8).position(|it| it == b"the head").unwrap();

    let head = disk.table.head(b"key").unwrap();
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(b"T", at as u64).unwrap();
    assert!(std::hint::black_box(head.bytes()) == b"the head", "a head is damaged");
}

/// The pairs share a leaf, so the later ones are decoded after its check, and after the damage.
#[test]
fn damage_after_its_check_does_not_reach_listed_keys_or_single_values() {
    use std::os::unix::fs::FileExt;

    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path()).unwrap();
    let pairs = [(b"spoil 1", 20), (b"spoil 2", 5000), (b"spoil 3", 20)]
        .map(|(key, bytes)| (key.to_vec(), [&b"spoil me"[..], &vec![7; bytes]].concat()));
    pairs.iter().for_each(|(key, value)| disk.table.put(key, value.clone()));
    checkpoint(&mut disk);
    drop(disk);
    let mut disk = open(folder.path()).unwrap();
    let path = folder.path().join("current/table-1");
    let bytes = std::fs::read(&path).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"spoil")));
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    let write = |byte| places.iter().for_each(|&at| file.write_all_at(byte, at as u64).unwrap());

    let snapshot = disk.table.snapshot();
    for (key, value) in &pairs {
        let read = [disk.table.get(key), snapshot.get(key)];
        write(b"S");
        assert!(read.iter().all(|it| it.as_deref() == Some(value)), "a value is damaged");
        write(b"s");
    }
    let mut listed = Vec::new();
    disk.table.scan_heads(b"spoil", &mut |key, head| {
        write(b"S");
        listed.push((key.to_vec(), head.bytes().starts_with(b"spoil me")));
        true
    });
    assert_eq!(listed, pairs.map(|(key, _)| (key, true)));
}
