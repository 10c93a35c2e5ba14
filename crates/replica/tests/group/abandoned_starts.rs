//! A disk that an earlier release left behind when a cell started twice: many terms, and no command.

use huddle_store::memory_disk::Image;

use crate::group::Group;

fn backup_of_an_abandoned_start() -> Image {
    let mut group = Group::unstarted(1);
    for _ in 0..8 {
        (0..3).for_each(|server| group.start(server));
        group.wait_until("one leads", |group| group.leader().is_some());
        group.run(1000);
    }
    group.run(30_000);
    group.servers[1].disk.image()
}

fn keys(group: &Group) -> Vec<Vec<u8>> {
    let mut keys = Vec::new();
    group.replica(0).table().scan(b"k", &mut |key, _| {
        keys.push(key.to_vec());
        true
    });
    keys
}

/// Server 1 gets that backup, while the other two run. Returns the keys from before.
fn restore_after(writes: usize) -> (Group, Vec<Vec<u8>>) {
    let mut group = Group::started();
    group.write(writes);
    group.settle();
    let saved = keys(&group);
    group.crash(1);
    group.servers[1].disk.restore(backup_of_an_abandoned_start());
    group.servers.iter_mut().for_each(|server| server.is_unchecked = true);
    group.start(1);
    group.run(20_000);
    (group, saved)
}

// Expected to fail: bug 163. Its log is the later one, so the two sound disks take its table.
#[test]
#[should_panic(expected = "every key is lost")]
fn a_later_blank_log_replaces_no_sound_one() {
    let (group, saved) = restore_after(5);
    assert!(keys(&group).iter().any(|key| saved.contains(key)), "every key is lost");
}

// Expected to fail: bug 163.
#[test]
#[should_panic(expected = "the group has stopped")]
fn nor_does_it_stop_a_group_with_a_longer_log() {
    assert!(restore_after(20).0.leader().is_some(), "the group has stopped");
}
