//! Bad input gets a clear error, and changes nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;

use huddle_launch::{Ports, Process};
use huddle_wire::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use redis::Commands;

use crate::support::*;

const COORDINATORS: &str = "--coordinators 0=127.0.0.1:1,1=127.0.0.1:2,2=127.0.0.1:3";

/// Runs a server that is expected to refuse to start.
fn server(dir: &Path, options: &str) -> std::process::Output {
    let mut ports = Ports::default();
    let (data, peer, dir) = (ports.any().unwrap(), ports.any().unwrap(), dir.display());
    let addresses = format!("--listen 127.0.0.1:{data} --peer-listen 127.0.0.1:{peer}");
    huddle(&format!("server --dir {dir} {addresses} {COORDINATORS} {options}"))
}

#[test]
fn unknown_commands_and_options_are_named() {
    let scratch = tempfile::tempdir().unwrap();
    let up = format!("up --dir {}/cluster", scratch.path().display());
    fails_saying(huddle("sideways"), "sideways");
    fails_saying(huddle(&format!("{up} --servers 3 --colour green")), "--colour");
    fails_saying(huddle(&format!("{up} --servers 2")), "--servers");
    fails_saying(huddle(&format!("{up} --servers 3 --capacity lots")), "number of bytes");
    fails_saying(huddle(&format!("{up} --servers 3 --placement magic")), "adaptive or hash");
    fails_saying(huddle(&format!("{up} --servers 3 --password-file nowhere")), "nowhere");
    fails_saying(huddle("status --gateway 127.0.0.1:1"), "can't reach a gateway");
    assert!(fs::read_dir(scratch.path()).unwrap().next().is_none());
}

#[test]
fn a_malformed_address_is_refused_at_once() {
    for command in
        ["gateway --seeds", "init --timeout 1 --seeds", "recover --seeds", "status --gateway"]
    {
        for address in ["127.0.0.1", "127.0.0.1:1,2", "redis://127.0.0.1:1"] {
            fails_saying(huddle(&format!("{command} {address}")), "expected HOST:PORT");
        }
    }
}

#[test]
fn a_port_in_use_is_named() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("cluster").display().to_string();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, port) = taken.local_addr().map(|at| (at.to_string(), at.port())).unwrap();
    fails_saying(huddle(&format!("up --servers 3 --dir {dir} --port {port}")), &address);
    let server = format!("server --id 0 --dir {dir} --listen {address} {COORDINATORS}");
    fails_saying(huddle(&server), &address);
    assert!(fs::read_dir(scratch.path()).unwrap().next().is_none());
}

#[test]
fn a_folder_that_is_locked_or_anothers_is_left_alone() {
    let mut cluster = TestCluster::start(3);
    let (name, dir) = (cluster.manifest.cluster.clone(), cluster.manifest.servers[1].dir.clone());
    let whole = dir.parent().unwrap().display();
    fails_saying(huddle(&format!("up --servers 3 --dir {whole} --port 0")), "locked");
    fails_saying(server(&dir, &format!("--id 1 --cluster {name}")), "locked");

    cluster.kill(Process::Server(1));
    let before = contents(&dir);
    fails_saying(server(&dir, "--id 1 --cluster other"), "another cluster");
    fails_saying(server(&dir, &format!("--id 2 --cluster {name}")), "belongs to server 1");
    assert!(contents(&dir) == before);
}

#[test]
fn a_cluster_is_resumed_only_at_its_own_size() {
    let (_turn, scratch) = (Turn::take(), tempfile::tempdir().unwrap());
    drop(Up::start(scratch.path(), "--servers 3"));
    let (before, dir) = (contents(scratch.path()), scratch.path().display());
    fails_saying(huddle(&format!("up --servers 6 --dir {dir} --port 0")), "3 servers, not 6");
    assert!(contents(scratch.path()) == before);
}

#[test]
fn keys_and_values_are_taken_up_to_the_limits_and_no_further() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    let (key, value) = ("k".repeat(KEY_BYTES_MAX), "v".repeat(VALUE_BYTES_MAX));
    redis.set::<_, _, ()>(&key, &value).unwrap();
    assert!(cluster.redis().set::<_, _, ()>(format!("{key}k"), "v").is_err());
    assert!(cluster.redis().set::<_, _, ()>(&key, format!("{value}v")).is_err());
    assert!(redis.get::<_, String>(&key).unwrap() == value);
}

#[test]
fn junk_on_a_servers_ports_only_closes_the_connection() {
    let mut cluster = TestCluster::start(3);
    let keys = keys("item", 50);
    fill(&mut cluster.redis(), &keys);
    let future_hello = b"\x0b\0\0\0huddle\xff\xff\xff\xff\0";
    let junk: [(&[u8], &str); 3] = [
        (b"GET / HTTP/1.1\r\n\r\n", "isn't a Huddle"),
        (b"\xff\xff\xff\xff", "isn't a Huddle"),
        (future_hello, "format version 65535"),
    ];
    for server in &cluster.manifest.servers {
        for address in [&server.address, &server.peer_address] {
            for (bytes, reason) in junk {
                let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), Vec::new());
                socket.write_all(bytes).unwrap();
                socket.read_to_end(&mut answer).unwrap();
                assert!(String::from_utf8_lossy(&answer).contains(reason));
            }
        }
    }
    fetch(&mut cluster.redis(), &keys);
    assert!(cluster.reap().is_empty());
}

#[test]
fn options_override_the_environment_which_overrides_the_file() {
    let scratch = tempfile::tempdir().unwrap();
    let file = scratch.path().join("server.toml");
    // Each layer names another address beyond loopback, and the refusal shows which one won.
    let rest = r#"id = 0
        dir = "unused"
        coordinators = ["0=a:1", "1=b:1", "2=c:1"]
        insecure = false"#;
    fs::write(&file, format!("listen = \"192.0.2.1:1\"\n{rest}")).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["server", "--config"]).arg(&file);
    fails_saying(command.output().unwrap(), "could reach 192.0.2.1:1");
    fails_saying(command.env("HUDDLE_LISTEN", "192.0.2.2:1").output().unwrap(), "192.0.2.2:1");
    fails_saying(command.arg("--listen=192.0.2.3:1").output().unwrap(), "192.0.2.3:1");

    fs::write(&file, format!("colour = \"green\"\n{rest}")).unwrap();
    fails_saying(command.output().unwrap(), "no option \"colour\"");
    fs::write(&file, "id = 0\nlisten 7400").unwrap();
    fails_saying(command.output().unwrap(), "line 2");
}
