//! Full disks and killed processes. Each test runs its writer as a second process.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, Stdio};

use huddle_store::{LogEntry, LogWrite};

use super::*;

/// Writes round after round, and prints each number once that round is durable.
#[test]
#[ignore = "the other tests here run it"]
fn writer() {
    let (Ok(folder), Ok(part)) = (std::env::var("WRITER_FOLDER"), std::env::var("WRITER_PART"))
    else {
        return;
    };
    let failures = Failures::default();
    let mut disk = open_watched(folder.as_ref(), failures.clone()).unwrap();
    let failed = || matches!(failures.lock().unwrap()[..], [DiskError::Failed(_)]);
    for round in last_round(&mut disk, &part) + 1.. {
        let (key, value) = (round.to_be_bytes(), vec![round as u8; 30_000]);
        let ticket = if part == "log" {
            let entries = vec![LogEntry { index: round, term: 1, command: value.into() }];
            disk.log.write(LogWrite { entries, ..Default::default() })
        } else {
            disk.table.put(&key, value);
            disk.table.checkpoint()
        };
        let mut reached =
            || if part == "log" { disk.log.synced() } else { disk.table.synced() } >= ticket;
        wait_until(|| reached() || failed());
        if failed() {
            return println!("\nfailed, and the ticket was reached: {}", reached());
        }
        println!("\n{round}");
    }
}

/// Also checks that no earlier round is missing.
fn last_round(disk: &mut Disk, part: &str) -> u64 {
    let values: Vec<Bytes> = match part {
        "log" => disk.log.recover().entries.into_iter().map(|entry| entry.command).collect(),
        _ => all_pairs(disk).into_iter().map(|(_, value)| value).collect(),
    };
    assert!(values.iter().zip(1_u64..).all(|(value, round)| *value == vec![round as u8; 30_000]));
    values.len() as u64
}

fn start_writer(
    folder: &Path,
    part: &str,
    file_blocks_max: &str,
) -> (Child, impl Iterator<Item = String> + use<>) {
    let script = format!(
        "trap '' XFSZ; ulimit -f {file_blocks_max}; exec \"$0\" --ignored --nocapture failure::writer"
    );
    let mut command = Command::new("sh");
    command.args(["-c", &script]).arg(std::env::current_exe().unwrap());
    let mut child = command
        .env("WRITER_FOLDER", folder)
        .env("WRITER_PART", part)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok);
    (child, lines)
}

#[test]
fn a_write_that_finds_no_room_is_reported_and_never_confirmed() {
    for part in ["log", "table"] {
        let folder = tempfile::tempdir().unwrap();
        let (mut child, lines) = start_writer(folder.path(), part, "1000");
        let lines: Vec<_> = lines.collect();
        assert!(child.wait().unwrap().success());
        assert!(lines.iter().any(|line| line == "failed, and the ticket was reached: false"));
        let confirmed = lines.iter().filter_map(|line| line.parse::<u64>().ok()).max().unwrap();
        assert_eq!(last_round(&mut open(folder.path()).unwrap(), part), confirmed);
    }
}

#[test]
fn a_kill_loses_nothing_that_was_confirmed() {
    for part in ["log", "table"] {
        let folder = tempfile::tempdir().unwrap();
        for incarnation in 0..10 {
            let (mut child, lines) = start_writer(folder.path(), part, "unlimited");
            let mut rounds = lines.filter_map(|line| line.parse::<u64>().ok());
            let seen = rounds.nth(incarnation * 3).unwrap();
            child.kill().and_then(|()| child.wait()).unwrap();
            let confirmed = rounds.last().unwrap_or(seen);
            assert!(last_round(&mut open(folder.path()).unwrap(), part) >= confirmed);
        }
    }
}

/// The engine creates a file, allocates it, and only then writes its header.
#[test]
fn a_log_file_left_without_a_header_survives_two_restarts() {
    let unfinished = [vec![], vec![0; 69], b"RAFT-LOG-FILE".to_vec()];
    for name in ["0000000000000002.raftlog", "0000000000000002.rewrite"] {
        for contents in &unfinished {
            let folder = tempfile::tempdir().unwrap();
            for round in 1..=3 {
                let mut disk = open(folder.path()).unwrap();
                assert_eq!(last_round(&mut disk, "log"), round - 1);
                let command = vec![round as u8; 30_000].into();
                let entries = vec![LogEntry { index: round, term: 1, command }];
                disk.log.write(LogWrite { entries, ..Default::default() });
                drop(disk);
                if round == 1 {
                    std::fs::write(folder.path().join("current/log").join(name), contents).unwrap();
                }
            }
        }
    }
}

/// To touch a hole of a mapped file needs space, and if there is none the process gets SIGBUS.
#[test]
fn the_file_that_lmdb_writes_through_a_map_has_no_holes() {
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let _disk = open(folder.path()).unwrap();
    let metadata = std::fs::metadata(folder.path().join("current/table-1-lock")).unwrap();
    assert!(metadata.blocks() * 512 >= metadata.len());
}

/// A child process has copies of its parent's descriptors, and so their locks, until it calls `exec`.
#[test]
fn a_leftover_lock_of_the_logs_engine_does_not_stop_an_open() {
    let folder = tempfile::tempdir().unwrap();
    open(folder.path()).unwrap();
    let leftover = std::fs::File::open(folder.path().join("current/log/LOCK")).unwrap();
    leftover.lock().unwrap();
    open(folder.path()).unwrap();
}

#[test]
fn a_folder_in_use_is_neither_opened_nor_discarded() {
    let folder = tempfile::tempdir().unwrap();
    let _disk = open(folder.path()).unwrap();
    assert!(matches!(open(folder.path()), Err(DiskError::Failed(_))));
    assert!(matches!(huddle_store::give_up(folder.path()), Err(DiskError::Failed(_))));
}

#[test]
fn a_disk_whose_owner_cant_be_read_is_not_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, current) = (folder.path(), folder.path().join("current"));
    drop(open(folder).unwrap());
    let (manifest, aside) = (current.join("manifest"), current.join("aside"));

    // Reading a folder fails, even for root.
    std::fs::rename(&manifest, &aside).unwrap();
    std::fs::create_dir(&manifest).unwrap();
    assert!(!huddle_store::is_foreign(folder, 1));
    assert!(matches!(huddle_store::delete(folder, 1), Err(DiskError::Failed(_))));

    std::fs::remove_dir(&manifest).unwrap();
    std::fs::rename(&aside, &manifest).unwrap();
    assert_eq!(huddle_store::delete(folder, 1), Err(DiskError::Foreign));
    drop(open(folder).unwrap());
    huddle_store::delete(folder, 0).unwrap();
    assert!(!current.exists());
}
