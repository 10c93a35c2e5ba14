//! Backups through standard output and input, and through named pipes.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{Read, Write};
use std::process::Output;

use super::faults::members;
use super::*;

/// More than a pipe holds, even when it is compressed.
fn store_noise(redis: &mut Connection) {
    for key in keys("noise", 200) {
        let words =
            (0..2_000).map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one((&key, it)));
        let () = redis.set(&key, Vec::from_iter(words.flat_map(u64::to_le_bytes))).unwrap();
    }
}

fn restore_from_input(cluster: &TestCluster, words: &str, input: &[u8]) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(words.split(' ')).args(["--from", "-", "--gateway", cluster.address()]);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let _it_may_have_refused_the_rest = child.stdin.take().unwrap().write_all(input);
    child.wait_with_output().unwrap()
}

fn named_pipe(cluster: &TestCluster) -> PathBuf {
    let path = cluster.scratch.path().join("pipe");
    succeeds(Command::new("mkfifo").arg(&path).output().unwrap());
    path
}

#[test]
fn standard_output_gets_the_backup_alone_and_standard_input_restores_it() {
    let cluster = TestCluster::start(6);
    let mut redis = cluster.redis();
    store_sample(&mut redis);
    store_noise(&mut redis);
    let expected = everything(&mut redis);
    for name in ["-", "/dev/stdout"] {
        let output = cluster.command(&format!("backup --json --to {name}"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: Value = serde_json::from_slice(&output.stderr).unwrap();
        assert_eq!([&report["items"], &report["bytes"]], [expected.len(), output.stdout.len()]);

        cmd("FLUSHALL").exec(&mut redis).unwrap();
        succeeds(restore_from_input(&cluster, "restore --check", &output.stdout));
        assert!(everything(&mut redis).is_empty());
        succeeds(restore_from_input(&cluster, "restore", &output.stdout));
        assert!(everything(&mut redis) == expected);
    }
}

#[test]
fn named_pipes_carry_a_backup_out_and_back_in() {
    let cluster = TestCluster::start(3);
    let (mut redis, pipe) = (cluster.redis(), named_pipe(&cluster));
    store_sample(&mut redis);
    store_noise(&mut redis);
    let expected = everything(&mut redis);
    let backup = begin(cluster.address(), "backup --to", &pipe);
    let stream = fs::read(&pipe).unwrap();
    assert!(succeeds(backup.wait_with_output().unwrap()).starts_with("saved 312 items"));

    cmd("FLUSHALL").exec(&mut redis).unwrap();
    let restore = begin(cluster.address(), "restore --from", &pipe);
    fs::write(&pipe, stream).unwrap();
    succeeds(restore.wait_with_output().unwrap());
    assert!(everything(&mut redis) == expected);
}

#[test]
fn a_backup_fails_if_its_reader_ends_early_even_if_it_fits_in_the_pipe() {
    let cluster = TestCluster::start(3);
    for store in [store_sample, store_noise] {
        store(&mut cluster.redis());
        let mut backup = begin(cluster.address(), "backup --to", Path::new("-"));
        // Past the first frame, so that a small backup has probably been written whole.
        backup.stdout.take().unwrap().read_exact(&mut [0; 400]).unwrap();
        fails_saying(backup.wait_with_output().unwrap(), "can't write it");
    }
    report(&cluster, "backup --to", &cluster.scratch.path().join("afterwards"));
}

#[test]
fn a_stream_that_is_cut_short_restores_nothing() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    store_noise(&mut redis);
    let whole = cluster.command("backup --to -").stdout;
    cmd("FLUSHALL").exec(&mut redis).unwrap();
    for words in ["restore", "restore --check"] {
        fails_saying(restore_from_input(&cluster, words, &[]), "not a Huddle backup");
        for length in [20, whole.len() / 2, whole.len() - 21, whole.len() - 1] {
            fails_saying(restore_from_input(&cluster, words, &whole[..length]), "cut short");
        }
    }
    assert_eq!(cmd("DBSIZE").query::<u64>(&mut redis).unwrap(), 0);
}

#[test]
fn the_stream_of_a_failed_backup_never_passes_for_whole() {
    let mut cluster = TestCluster::start(6);
    store_noise(&mut cluster.redis());
    let words = "backup --retry-for 2 --connections 1 --to";
    let mut backup = begin(cluster.address(), words, Path::new("-"));
    let mut stream = vec![0; 400];
    backup.stdout.as_mut().unwrap().read_exact(&mut stream).unwrap();
    members(&cluster, 1).into_iter().for_each(|server| cluster.kill(server));
    let output = backup.wait_with_output().unwrap();
    stream.extend(&output.stdout);
    fails_saying(output, "no backup to -");
    fails_saying(restore_from_input(&cluster, "restore --check", &stream), "cut short");
}

#[test]
fn the_other_end_of_a_named_pipe_is_not_left_waiting_by_a_refusal() {
    let cluster = TestCluster::start(3);
    let pipe = named_pipe(&cluster);
    let backup = begin(cluster.address(), "backup --resume --to", &pipe);
    assert!(fs::read(&pipe).unwrap().is_empty());
    fails_saying(backup.wait_with_output().unwrap(), "--resume needs a file");
}

#[test]
fn a_standard_output_that_could_keep_no_whole_backup_is_refused() {
    let cluster = TestCluster::start(3);
    store_sample(&mut cluster.redis());
    let backup = |rest: &str| {
        let script = format!("set -o pipefail; \"$0\" backup --gateway \"$1\" --to {rest}");
        let mut shell = Command::new("bash");
        shell.args(["-c", &script, PROGRAM, cluster.address()]);
        shell.current_dir(cluster.scratch.path()).output().unwrap()
    };
    for rest in ["- >saved 2>&1", "- 2>&1 | cat >saved", "/dev/stdout 2>&1 | cat >saved"] {
        assert!(!backup(rest).status.success(), "{rest}");
        let saved = fs::read_to_string(cluster.scratch.path().join("saved")).unwrap();
        assert!(saved.contains("standard error goes there too"), "{saved}");
    }
    for rest in ["- >&-", "- >/dev/null"] {
        fails_saying(backup(rest), "is closed, or is /dev/null");
    }
    succeeds(backup("- >saved 2>/dev/null"));
    report(&cluster, "restore --check --from", &cluster.scratch.path().join("saved"));
}
