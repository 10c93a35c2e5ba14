//! Backups through standard output and input, and through named pipes.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Output;
use std::time::Duration;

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

fn back_up_into(cluster: &TestCluster, output: impl Into<OwnedFd>) -> Child {
    let mut command = Command::new(PROGRAM);
    command.args(["backup", "--to", "-", "--gateway", cluster.address()]);
    command.stdout(output.into()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Runs a script in which `huddle` is this program, with the cluster's gateway.
fn shell(cluster: &TestCluster, script: &str) -> Output {
    let script = format!("huddle() {{ \"$PROGRAM\" \"$@\"; }}\n{script}");
    let mut shell = Command::new("bash");
    shell.args(["-c", &script]).env("PROGRAM", PROGRAM).env("HUDDLE_GATEWAY", cluster.address());
    shell.current_dir(cluster.scratch.path()).output().unwrap()
}

/// By then, every write of the backup has succeeded.
fn read_all_but_one_byte(stream: &mut impl Read) {
    stream.read_exact(&mut [0; 16]).unwrap();
    let mut head = [0; 5];
    while head[0] != b'Z' {
        stream.read_exact(&mut head).unwrap();
        let length = u32::from_le_bytes(head[1..].try_into().unwrap()) as usize;
        stream.read_exact(&mut vec![0; length + 8 - usize::from(head[0] == b'Z')]).unwrap();
    }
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
    let backup = |rest| shell(&cluster, &format!("set -o pipefail; huddle backup --to {rest}"));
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

    let saved = || fs::read(cluster.scratch.path().join("saved")).unwrap();
    let earlier = saved();
    for rest in ["- >>saved", "- 1<>saved"] {
        fails_saying(backup(rest), "isn't empty");
        assert!(saved() == earlier);
    }
    fails_saying(backup("- >/dev/zero"), "is a device");
    let mut emptied = fs::File::create(cluster.scratch.path().join("emptied")).unwrap();
    emptied.write_all(b"its offset stays").and_then(|()| emptied.set_len(0)).unwrap();
    fails_saying(back_up_into(&cluster, emptied).wait_with_output().unwrap(), "something else");
}

#[test]
fn a_backup_into_a_socket_succeeds_only_if_its_reader_takes_it_all() {
    let cluster = TestCluster::start(3);
    store_sample(&mut cluster.redis());
    let (near, mut far) = UnixStream::pair().unwrap();
    let (backup, mut whole) = (back_up_into(&cluster, near), Vec::new());
    far.read_to_end(&mut whole).unwrap();
    succeeds(backup.wait_with_output().unwrap());
    succeeds(restore_from_input(&cluster, "restore --check", &whole));

    for is_half_closed in [false, true] {
        let (near, mut far) = UnixStream::pair().unwrap();
        if is_half_closed {
            far.shutdown(Shutdown::Write).unwrap();
        }
        let backup = back_up_into(&cluster, near);
        read_all_but_one_byte(&mut far);
        drop(far);
        fails_saying(backup.wait_with_output().unwrap(), "can't write it");
    }

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let far = listener.accept().unwrap().0;
    far.shutdown(Shutdown::Write).unwrap();
    fails_saying(back_up_into(&cluster, near).wait_with_output().unwrap(), "network connection");
}

#[test]
fn streams_that_do_not_block_are_waited_for() {
    let cluster = TestCluster::start(3);
    store_noise(&mut cluster.redis());
    let (near, mut far) = UnixStream::pair().unwrap();
    near.set_nonblocking(true).unwrap();
    let (backup, mut whole) = (back_up_into(&cluster, near), vec![0]);
    far.read_exact(&mut whole).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    far.read_to_end(&mut whole).unwrap();
    succeeds(backup.wait_with_output().unwrap());

    let (near, mut far) = UnixStream::pair().unwrap();
    near.set_nonblocking(true).unwrap();
    let mut restore = Command::new(PROGRAM);
    restore.args(["restore", "--check", "--from", "-"]).stdin(OwnedFd::from(near));
    let child = restore.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop(restore);
    std::thread::sleep(Duration::from_secs(1));
    let _it_may_have_failed = far.write_all(&whole);
    drop(far);
    succeeds(child.wait_with_output().unwrap());
}

#[test]
fn shards_that_share_one_output_fail_their_backup() {
    let cluster = TestCluster::start(3);
    store_sample(&mut cluster.redis());
    let run = |to: &str| {
        let shard = |it| format!("$PROGRAM backup --shard {it}/2 --to {to}");
        shell(&cluster, &format!("huddle backup --run '{}; {}'", shard(1), shard(2)))
    };
    for to in ["-", "- | gzip", "- | (echo -----BEGIN AGE ENCRYPTED FILE-----; base64)"] {
        fails_saying(run(to), "which all share");
    }
    fails_saying(run("no-folder"), "another shard of this backup is there");
    assert_eq!(succeeds(run(".")).matches("saved").count(), 2);
}

// Expected to fail: bug 602.
#[test]
#[should_panic(expected = "3 backups lost their shards, and succeeded")]
fn shards_that_the_users_own_command_joins_or_overwrites_fail_their_backup() {
    let cluster = TestCluster::start(3);
    store_sample(&mut cluster.redis());
    let shard = "for it in 1 2; do $PROGRAM backup --shard $it/2 --to -";
    let is_lost = |end: &&str| {
        let run = format!("huddle backup --run '{shard} {end}' >text");
        let check = "{ base64 -d text; cat saved; } | huddle restore --check --from -";
        shell(&cluster, &format!(": >saved; {run}")).status.success()
            && !shell(&cluster, check).status.success()
    };
    let lost =
        ["; done | cat >saved", ">saved; done", "| base64; done"].into_iter().filter(is_lost);
    let count = lost.count();
    assert!(count == 0, "{count} backups lost their shards, and succeeded");
}

#[test]
fn the_manuals_lines_for_encryption_keep_the_earlier_backup_whatever_becomes_of_the_next() {
    let manual = include_str!("../../../../docs/backup.md");
    let section = manual.split_once("### Through a pipe\n\n").unwrap().1;
    let [back_up, restore, ..] = Vec::from_iter(section.split("\n\n"))[..] else { panic!() };
    let cluster = TestCluster::start(3);
    let install = |name: &str, script: &str| {
        succeeds(shell(&cluster, &format!("echo '#!/bin/sh\n{script}' >{name}; chmod +x {name}")))
    };
    let as_cron = |line: &str| {
        fs::write(cluster.scratch.path().join("job"), line).unwrap();
        shell(&cluster, "PATH=$PWD:$PATH /bin/sh job")
    };
    let huddle = r#"exec "$PROGRAM" "$@""#;
    install("age", r#"if [ "$1" = -d ]; then gzip -dc "$4"; else gzip; fi"#);
    install("huddle", huddle);
    let mut redis = cluster.redis();
    store_sample(&mut redis);
    let expected = everything(&mut redis);
    succeeds(as_cron(back_up));
    let first = succeeds(shell(&cluster, "echo *.age"));

    install("huddle", "false");
    assert!(!as_cron(back_up).status.success());
    install("huddle", huddle);
    cmd("FLUSHALL").exec(&mut redis).unwrap();
    let _it_fails_within_the_same_second = as_cron(back_up);
    succeeds(as_cron(&restore.replace("shop-TIME.backup.age", first.trim())));
    assert!(everything(&mut redis) == expected);
}

#[test]
#[ignore = "long"]
fn a_stream_outlasts_a_gateway_that_is_away_for_longer_than_a_cell_usually_waits() {
    let cluster = TestCluster::start(3);
    store_noise(&mut cluster.redis());
    let mut backup = begin(cluster.address(), "backup --connections 1 --to", Path::new("-"));
    let mut stream = vec![0; 400];
    backup.stdout.as_mut().unwrap().read_exact(&mut stream).unwrap();
    // Time for it to ask the cells to keep its instant.
    std::thread::sleep(Duration::from_secs(3));
    let signal = |name: &str| {
        let pid = cluster.manifest.gateways[0].pid.to_string();
        succeeds(Command::new("kill").args([name, &pid]).output().unwrap())
    };
    signal("-STOP");
    std::thread::sleep(huddle_wire::backup::SILENCE_MAX + Duration::from_secs(3));
    signal("-CONT");
    let output = backup.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    stream.extend(&output.stdout);
    succeeds(restore_from_input(&cluster, "restore --check", &stream));
}
