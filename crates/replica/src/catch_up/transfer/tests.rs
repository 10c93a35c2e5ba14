//! Transfers between real disks, since the simulated one has no packs.

use std::path::Path;
use std::sync::Arc;

use huddle_store::{Disk, Options, Ticket};
use huddle_wire::{Seats, ServerId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const ITEMS: u32 = 3000;
const GROUPS: usize = 60;

fn open(folder: &Path) -> Disk {
    let on_failure = Arc::new(|error| {
        eprintln!("{error}");
        std::process::abort()
    });
    let (folder, on_progress) = (folder.into(), Arc::new(|| {}));
    let options = Options { folder, owner: 0, table_bytes_max: 0, on_progress, on_failure };
    huddle_store::open(options).unwrap()
}

fn wait(table: &mut dyn Table, ticket: impl FnOnce(&mut dyn Table) -> Ticket) {
    let ticket = ticket(table);
    while table.synced() < ticket {
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn key(item: u32) -> Vec<u8> {
    [&[1][..], &item.to_be_bytes()].concat()
}

fn value(random: &mut SmallRng) -> Vec<u8> {
    vec![random.random(); [20, 600, 2000, 2000, 2000, 20_000][random.random_range(0..6)]]
}

fn pack_group(table: &mut dyn Table, group: usize) {
    let items = (group as u32..ITEMS).step_by(GROUPS);
    table.take_packing_advice(items.map(key).collect());
    wait(table, |it| it.checkpoint());
}

fn pairs(table: &dyn Table) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut pairs = Vec::new();
    table.scan(FIRST_CALLER_KEY, &mut |key, value| {
        pairs.push((key.to_vec(), value.to_vec()));
        true
    });
    pairs
}

/// Copies a table in which each group is packed. Every page is read from a new view, after a call of `meanwhile`.
/// Returns the lengths of the source's file and of the copy's.
fn copy(
    seed: u64,
    meanwhile: impl Fn(&mut dyn Table, &mut SmallRng),
    check: impl Fn(&dyn Table),
) -> [u64; 2] {
    let scratch = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir());
    let folders = [(); 2].map(|()| scratch().unwrap());
    let [mut source, mut copy] = folders.each_ref().map(|folder| open(folder.path()));
    let (table, random) = (&mut *source.table, &mut SmallRng::seed_from_u64(seed));
    (0..ITEMS).for_each(|item| table.put(&key(item), value(random)));
    wait(table, |it| it.checkpoint());
    (0..GROUPS).for_each(|group| pack_group(table, group));

    let (mut transfer, mut now) = (Transfer::new(1, usize::MAX), Time::ZERO);
    let seats = Seats::new(0, [0, 1, 2].map(ServerId));
    let (config, mut expected) = (Config::new(ServerId(0), seats, 0), Vec::new());
    copy.table.begin_replacement();
    while !transfer.is_complete() {
        let changed = table.take_changed_keys(true);
        changed.iter().for_each(|(key, bytes)| transfer.note_changed(key, *bytes));
        now = now + VIEW_AGE_MAX;
        transfer.renew_view(now, table, Position::default(), &config);
        if transfer.view.as_ref().unwrap().taken_at == now {
            expected = pairs(table);
        }
        transfer.start_reading(if let Scan::After { .. } = transfer.scan {
            10_000
        } else {
            300_000
        });
        let page =
            std::iter::repeat_with(|| transfer.poll_page().cloned()).flatten().next().unwrap();
        assert!(crate::catch_up::receiver::is_possible_page(&page, 1));
        copy.table.extend_replacement_with(page.packed, page.changes);
        meanwhile(table, random);
    }
    wait(&mut *copy.table, |it| it.finish_replacement());
    let lent =
        |(key, value): &(Vec<u8>, Vec<u8>)| copy.table.lend(&[key], 1)[0].as_deref() == Some(value);
    assert!(expected.iter().all(lent), "seed {seed}");
    drop(copy);
    let copy = open(folders[1].path());
    assert!(pairs(&*copy.table) == expected, "seed {seed}");
    check(&*copy.table);
    let file = |side: usize| folders[side].path().join(format!("current/table-{}", side + 1));
    [0, 1].map(|side| file(side).metadata().unwrap().len())
}

#[test]
fn a_copy_keeps_together_what_its_source_has_packed() {
    copy(
        0,
        |_, _| {},
        |copy| {
            let offset = |item| copy.file_offset(&key(item));
            let mut offsets = Vec::from_iter((0..ITEMS).step_by(GROUPS).filter_map(offset));
            offsets.sort_unstable();
            let pieces = offsets.chunk_by(|left, right| right - left < 32 << 10).count();
            assert!(pieces < 10, "{pieces} pieces");
        },
    );
}

#[test]
#[ignore = "long"]
fn a_copy_is_exact_while_its_source_is_changed_repacked_and_cleaned() {
    let meanwhile = |table: &mut dyn Table, random: &mut SmallRng| {
        for _ in 0..random.random_range(0..20) {
            table.put(&key(random.random_range(0..ITEMS)), value(random));
            table.delete(&key(random.random_range(0..3 * ITEMS)));
        }
        if random.random() {
            let items = (0..100).map(|_| key(random.random_range(0..ITEMS)));
            table.take_packing_advice(items.collect());
            wait(table, |it| it.checkpoint());
        }
    };
    (0..3).for_each(|seed| _ = copy(seed, meanwhile, |_| {}));
}

// Expected to fail: bug 524.
#[test]
#[should_panic(expected = "the copy takes")]
fn a_copy_needs_no_more_room_than_its_source_while_that_is_overwritten() {
    let overwrite = |table: &mut dyn Table, random: &mut SmallRng| {
        (0..20).for_each(|_| table.put(&key(random.random_range(0..ITEMS)), value(random)));
        wait(table, |it| it.checkpoint());
    };
    let [source, copy] = copy(1, overwrite, |_| {});
    assert!(copy <= source * 9 / 8, "the copy takes {copy} bytes, and its source {source}");
}
