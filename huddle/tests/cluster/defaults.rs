//! Ordinary habits and settings, with which nothing must be exposed, misread or stopped.

use huddle_launch::{Process, Signal};
use huddle_net::{Hello, Port, Security};
use redis::Commands;

use crate::support::*;

#[test]
fn a_password_guards_the_servers_own_ports() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        std::fs::write(scratch.join("right"), "word\n").unwrap();
        std::fs::write(scratch.join("wrong"), "guess\n").unwrap();
        options.password_file = Some(scratch.join("right"));
    });
    let (server, runtime) = (&cluster.manifest.servers[0], tokio::runtime::Runtime::new().unwrap());
    for (address, port) in [(&server.address, Port::Data), (&server.peer_address, Port::Peer)] {
        let call = |name: Option<&str>| {
            let path = name.map(|name| cluster.scratch.path().join(name));
            let security = Security::load(None, path.as_deref()).unwrap();
            let welcomed = runtime.block_on(huddle_net::connect(
                address,
                &security,
                &Hello::from_router(port),
            ));
            welcomed.err().map_or(String::new(), |error| error.to_string())
        };
        assert!([None, Some("wrong")].map(call).iter().all(|it| it.contains("--password-file")));
        assert!(!call(Some("right")).contains("password"));
    }
}

#[test]
fn a_hangup_ends_no_process() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    for process in [Process::Gateway(0), Process::Server(0), Process::Server(1), Process::Server(2)]
    {
        cluster.signal(process, Signal::HUP);
    }
    let () = redis.set("tea", "green").unwrap();
    assert_eq!(redis.get::<_, String>("tea").unwrap(), "green");
}

#[test]
fn sizes_take_units_and_a_server_fits_in_little_address_space() {
    let limit = ["prlimit".to_owned(), format!("--as={}", 128u64 << 30)];
    let cluster = TestCluster::start_adjusted(
        3,
        |options, _| {
            options.settings.capacity = Some(100_000_000);
            options
                .gateway_args
                .extend(["--buffer-bytes=256MiB".into(), "--hint-bytes=1.5MB".into()]);
        },
        |manifest| {
            manifest.servers.iter_mut().for_each(|it| _ = it.command.splice(..0, limit.clone()))
        },
    );
    let () = cluster.redis().set("tea", "green").unwrap();
    assert_eq!(cluster.redis().get::<_, String>("tea").unwrap(), "green");
}

#[test]
fn a_home_folder_that_no_shell_expands_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "dir = '~/data'\n").unwrap();
    fails_saying(huddle(&format!("server --config {}", file.path().display())), "begins with ~");
}
