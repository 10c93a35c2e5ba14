//! Commands that take a gateway far more memory than their own bytes.

use std::io::{Read, Write};
use std::net::TcpStream;

use huddle_launch::{Process, Signal};

use crate::gateway_floods::{assert_serves, peak_bytes};
use crate::support::{PATIENCE, TestCluster, keys, wait_until};
use crate::talk::Talk;

/// The guide's sum for a buffer of 32 MiB and one thread, without scripts, and 100 MiB for the program.
const MEBIBYTES_MAX: usize = 3 * 32 + 16 + 100;

fn start(servers: u32) -> TestCluster {
    TestCluster::start_with(servers, |options, _| {
        options.gateway_args.push("--buffer-bytes=33554432".into());
    })
}

/// Each client sends `request`, and reads until it is closed.
fn crowd(cluster: &TestCluster, clients: usize, request: &[u8]) {
    std::thread::scope(|scope| {
        for _ in 0..clients {
            let mut socket = TcpStream::connect(cluster.address()).unwrap();
            socket.set_read_timeout(Some(PATIENCE)).unwrap();
            scope.spawn(move || {
                let _it_may_hang_up = socket.write_all(&[request, b"QUIT\r\n"].concat());
                while socket.read(&mut [0; 1 << 16]).is_ok_and(|count| count > 0) {}
            });
        }
    });
}

#[track_caller]
fn assert_within(cluster: &TestCluster, mebibytes_max: usize) {
    let mebibytes = peak_bytes(cluster) >> 20;
    assert!(mebibytes <= mebibytes_max, "the gateway took {mebibytes} MiB");
}

fn add_members(cluster: &TestCluster, set: &str, count: u32) {
    let (mut redis, members) = (cluster.redis(), Vec::from_iter(0..count));
    wait_until("it is saved", || {
        redis::cmd("SADD").arg(set).arg(&members).exec(&mut redis).is_ok()
    });
}

fn silence_second_cell(cluster: &TestCluster) -> Vec<Process> {
    let servers = cluster.servers().into_iter().filter(|it| it["cell"] == 1);
    let silent =
        Vec::from_iter(servers.map(|it| Process::Server(it["id"].as_u64().unwrap() as u32)));
    silent.iter().for_each(|&server| cluster.signal(server, Signal::STOP));
    silent
}

#[test]
fn commands_of_very_many_keys_take_turns() {
    let cluster = start(3);
    crowd(&cluster, 20, &redis::cmd("DEL").arg(keys("k", 60_000)).get_packed_command());
    assert_within(&cluster, MEBIBYTES_MAX);
    wait_until("it recovers", || Talk::open(cluster.address()).ask("SET k 1") == "+OK");
}

#[test]
fn large_writes_that_fit_in_the_buffers_are_not_refused() {
    let cluster = TestCluster::start_with(3, |options, _| {
        let args = ["--buffer-bytes=33554432", "--deadline-ms=100000"];
        options.gateway_args.extend(args.map(Into::into));
    });
    wait_until("it takes writes", || Talk::open(cluster.address()).ask("SET k 1") == "+OK");
    let request = redis::cmd("SET").arg("k").arg(vec![b'v'; 1_040_000]).get_packed_command();
    // They all wait together for the cell. Idle clients make each one's share small.
    let mut talks = Vec::from_iter((0..100).map(|_| Talk::open(cluster.address())));
    (0..3).for_each(|server| cluster.signal(Process::Server(server), Signal::STOP));
    talks[..26].iter_mut().for_each(|talk| talk.send(&request));
    std::thread::sleep(std::time::Duration::from_millis(300));
    (0..3).for_each(|server| cluster.signal(Process::Server(server), Signal::CONT));
    for talk in &mut talks[..26] {
        let reply = talk.reply();
        assert!(!reply.contains("gateway"), "{reply}");
    }
}

#[test]
fn copies_of_a_set_that_is_read_again_and_again_are_counted() {
    let cluster = start(3);
    add_members(&cluster, "set", 500);
    let request = format!("MULTI\r\n{}EXEC\r\n", "SRANDMEMBER set\r\n".repeat(1600));
    crowd(&cluster, 200, request.as_bytes());
    assert_within(&cluster, MEBIBYTES_MAX);
    assert_serves(&cluster);
}

#[test]
#[ignore = "long"]
fn a_wide_set_counts_as_the_memory_that_it_takes() {
    let (cluster, sets) = (start(3), keys("set", 100));
    sets.iter().for_each(|set| add_members(&cluster, set, 20_000));
    let reads = String::from_iter(sets.iter().map(|set| format!("SRANDMEMBER {set}\r\n")));
    crowd(&cluster, 8, format!("MULTI\r\n{reads}EXEC\r\n").as_bytes());
    assert_within(&cluster, MEBIBYTES_MAX);
    let mut talk = Talk::open(cluster.address());
    wait_until("a pipeline of them is answered in parts", || {
        talk.send(&reads);
        sets.iter().filter(|_| talk.reply().starts_with('$')).count() == sets.len()
    });
}

#[test]
fn the_results_of_writes_dont_pile_up_behind_a_silent_cell() {
    let cluster = start(6);
    let mut talk = Talk::open(cluster.address());
    let (well, lost): (Vec<_>, Vec<_>) = keys("k", 40).into_iter().partition(|key| {
        wait_until("it is saved", || talk.ask(&format!("SETRANGE {key} 999999 x")) == ":1000000");
        talk.ask(&format!("HUDDLE.LOCATE {key}")) == "*1 :0"
    });
    let silent = silence_second_cell(&cluster);
    let writes = String::from_iter(well.iter().map(|key| format!("GETEX {key} PERSIST\r\n")));
    // The first waits in the same batch, and the second beside it.
    for waiting in ["DEL", "GET"] {
        crowd(&cluster, 40, format!("{waiting} {}\r\n{writes}", lost[0]).as_bytes());
    }
    silent.iter().for_each(|&server| cluster.signal(server, Signal::CONT));
    // Writes' results have at least 64 MiB.
    assert_within(&cluster, MEBIBYTES_MAX + 64);
}

#[test]
#[ignore = "long"]
fn wide_queries_that_wait_for_a_silent_cell_make_way_for_one_that_doesnt_need_it() {
    let cluster = TestCluster::start_with(6, |options, _| {
        let args = ["--buffer-bytes=33554432", "--deadline-ms=60000"];
        options.gateway_args.extend(args.map(Into::into));
    });
    let mut talk = Talk::open(cluster.address());
    let (well, lost): (Vec<_>, Vec<_>) = keys("k", 40)
        .into_iter()
        .partition(|key| talk.ask(&format!("HUDDLE.LOCATE {key}")) == "*1 :0");
    // One of these fills the pool.
    let wide = |key| redis::cmd("EXISTS").arg(vec![key; 40_000]).get_packed_command();
    let silent = silence_second_cell(&cluster);
    let mut stranded = Talk::open(cluster.address());
    stranded.send(wide(&lost[0]));
    std::thread::sleep(std::time::Duration::from_secs(5));
    talk.send(wide(&well[0]));
    assert_eq!(talk.reply(), ":0");
    silent.iter().for_each(|&server| cluster.signal(server, Signal::CONT));
}

#[test]
fn small_values_that_wait_for_a_silent_cell_dont_keep_the_buffers_of_large_replies() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let mut busy = Talk::open(cluster.address());
    let (well, lost): (Vec<_>, Vec<_>) = keys("k", 40)
        .into_iter()
        .partition(|key| busy.ask(&format!("HUDDLE.LOCATE {key}")) == "*1 :0");
    let (small, large, lost) = (&well[0], &well[1], &lost[0]);
    busy.script(&format!(
        "SETRANGE {small} 1999 x -> :2000 \n SETRANGE {large} 299999 x -> :300000"
    ));
    let silent = silence_second_cell(&cluster);
    // The first waits in the router, and the second in its chunk.
    let requests = [format!("MGET {small} {lost}\r\n"), format!("GET {small}\r\nDEL {lost}\r\n")];
    let strand = |request: &String| {
        assert!(busy.ask(&format!("GET {large}")).starts_with("$300000"));
        let mut stranded = Talk::open(cluster.address());
        stranded.send(request);
        std::thread::sleep(std::time::Duration::from_millis(5));
        stranded
    };
    let _stranded: Vec<_> = requests.iter().cycle().take(600).map(strand).collect();
    silent.iter().for_each(|&server| cluster.signal(server, Signal::CONT));
    assert_within(&cluster, 80);
}

#[cfg(target_os = "linux")]
mod runners {
    use rustix::process::{Pid, kill_process};

    use super::*;

    fn start() -> TestCluster {
        TestCluster::start_with(3, |options, _| {
            options.gateway_args.push("--deadline-ms=600000".into());
        })
    }

    /// It takes 40 MB, and sets its key.
    fn large_script(key: u32) -> String {
        let fill = "local t, v = {}, string.rep('v', 1e5) for i = 1, 400 do t[i] = i .. v end";
        format!("EVAL \"{fill} redis.call('SET', KEYS[1], 1) return #t\" 1 {key}\r\n")
    }

    /// Each child of the gateway, and the most kibibytes that it has held.
    fn runners(cluster: &TestCluster) -> Vec<(Pid, usize)> {
        let parent = format!("\nPPid:\t{}\n", cluster.manifest.gateways[0].pid);
        let runner = |process: std::io::Result<std::fs::DirEntry>| {
            let process = process.ok()?;
            let status = std::fs::read_to_string(process.path().join("status")).ok()?;
            let peak = status.split_once(&parent)?.1.split_once("VmHWM:")?.1;
            let pid = Pid::from_raw(process.file_name().to_str()?.parse().ok()?)?;
            Some((pid, peak.split_whitespace().next()?.parse().ok()?))
        };
        std::fs::read_dir("/proc").unwrap().filter_map(runner).collect()
    }

    #[test]
    fn scripts_that_need_much_memory_take_turns() {
        let cluster = start();
        let mut talk = Talk::open(cluster.address());
        talk.send(String::from_iter((0..16).map(large_script)));
        (0..16).for_each(|_| assert_eq!(talk.reply(), ":400"));
        let mebibytes = runners(&cluster).iter().map(|runner| runner.1).sum::<usize>() >> 10;
        assert!(mebibytes < 300, "the runners took {mebibytes} MiB");
    }

    #[test]
    fn one_that_runs_for_long_delays_none_on_another_key() {
        let cluster = start();
        let (mut talk, mut other) = (Talk::open(cluster.address()), Talk::open(cluster.address()));
        talk.send(large_script(0));
        assert_eq!(talk.reply(), ":400");
        let (large, _) = runners(&cluster).into_iter().max_by_key(|runner| runner.1).unwrap();
        kill_process(large, Signal::STOP).unwrap();
        let mut talks = [talk, Talk::open(cluster.address())];
        (1..).zip(&mut talks).for_each(|(key, talk)| talk.send(large_script(key)));
        wait_until("one of them has run", || other.ask("EXISTS 1 2") == ":1");
        kill_process(large, Signal::CONT).unwrap();
        talks.iter_mut().for_each(|talk| assert_eq!(talk.reply(), ":400"));
    }
}
