//! Passwords and TLS keep strangers out, and let members work.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use huddle_launch::{Process, http_get};
use huddle_net::{Caller, Hello, Port, Security};
use huddle_wire::ServerId;
use huddle_wire::founding::ClusterId;
use huddle_wire::version::{FormatVersion, Supported, Versions};
use redis::Commands;

use crate::support::*;
use crate::talk::Talk;

const PASSWORD: &str = "correct-horse-battery";

fn make_certificates(dir: PathBuf) -> PathBuf {
    succeeds(huddle(&format!("certs --dir {}", dir.display())));
    dir
}

fn is_admitted(address: &str, port: Port, certificates: Option<&Path>) -> bool {
    let security = Security::load(certificates, None).unwrap();
    let hello = Hello::from_router(port);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(huddle_net::connect(address, &security, &hello)).is_ok()
}

#[test]
fn under_mutual_tls_only_members_get_in() {
    let cluster = TestCluster::start_with(6, |options, scratch| {
        options.certs = Some(make_certificates(scratch.join("ours")));
    });
    let (mut redis, keys) = (cluster.redis(), keys("item", 100));
    fill(&mut redis, &keys);
    wait_until("the items gather", || fetch(&mut redis, &keys) == 1);

    let scratch = cluster.scratch.path();
    let ours = scratch.join("ours");
    // Both trust our authority. One shows another's certificate, and one shows a gateway's own.
    let stranger = make_certificates(scratch.join("stranger"));
    let impostor = make_certificates(scratch.join("impostor"));
    fs::copy(ours.join("ca.pem"), stranger.join("ca.pem")).unwrap();
    for (from, to) in
        [("ca.pem", "ca.pem"), ("gateway.pem", "member.pem"), ("gateway.key", "member.key")]
    {
        fs::copy(ours.join(from), impostor.join(to)).unwrap();
    }
    let server = &cluster.manifest.servers[0];
    for (address, port) in [(&server.address, Port::Data), (&server.peer_address, Port::Peer)] {
        assert!(is_admitted(address, port, Some(&ours)));
        assert!(!is_admitted(address, port, Some(&stranger)));
        assert!(!is_admitted(address, port, Some(&impostor)));
        assert!(!is_admitted(address, port, None));
    }
    fails_saying(huddle(&format!("certs --dir {}", ours.display())), "exists already");
}

#[test]
fn one_password_guards_clients_operators_and_http_and_is_never_shown() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        fs::write(scratch.join("password"), format!("{PASSWORD}\n")).unwrap();
        options.password_file = Some(scratch.join("password"));
        options.server_args.push("--log-level=debug".into());
        options.gateway_args.push("--log-level=debug".into());
    });
    assert!(cluster.redis().set::<_, _, ()>("colour", "green").is_err());
    let mut member = redis(&format!(":{PASSWORD}@{}", cluster.address()));
    member.set::<_, _, ()>("colour", "green").unwrap();

    fails_saying(cluster.command("admin pause"), "NOAUTH");
    let file = cluster.scratch.path().join("password");
    succeeds(cluster.command(&format!("admin pause --password-file {}", file.display())));

    for http in [&cluster.manifest.servers[0].http, &cluster.manifest.gateways[0].http] {
        assert_eq!(http_get(http, "/metrics", Some("guess")).unwrap().0, 401);
        assert_eq!(http_get(http, "/metrics", Some(PASSWORD)).unwrap().0, 200);
    }
    // The folder has every command line and every log.
    for path in files(&cluster.scratch.path().join("cluster")) {
        let bytes = fs::read(&path).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains(PASSWORD), "{}", path.display());
    }
}

#[test]
fn a_replaced_password_opens_neither_port() {
    let cluster = TestCluster::start_with(3, |options, scratch| {
        fs::write(scratch.join("password"), PASSWORD).unwrap();
        options.password_file = Some(scratch.join("password"));
    });
    let log_in = |password| Talk::open(cluster.address()).ask(&format!("AUTH {password}"));
    let metrics =
        |it| http_get(&cluster.manifest.gateways[0].http, "/metrics", Some(it)).unwrap().0;
    // A change that comes just after a gateway's start ends its user's connections.
    let change = |rules: &str| {
        let mut talk = Talk::open(cluster.address());
        talk.ask(&format!("AUTH {PASSWORD}"));
        talk.ask(&format!("ACL SETUSER default {rules}"))
    };
    wait_until("it is replaced", || {
        change("resetpass >fresh") == "+OK" || log_in("fresh") == "+OK"
    });
    assert!(log_in(PASSWORD).starts_with("-WRONGPASS") && log_in("fresh") == "+OK");
    assert_eq!((metrics(PASSWORD), metrics("fresh")), (401, 200));
}

#[test]
fn a_gateway_that_has_not_learnt_the_users_shows_no_metrics() {
    let mut cluster = TestCluster::start(3);
    let http = cluster.manifest.gateways[0].http.clone();
    redis::cmd("ACL").arg(&["SETUSER", "default", "off"]).exec(&mut cluster.redis()).unwrap();
    (0..3).map(Process::Server).chain([Process::Gateway(0)]).for_each(|it| cluster.kill(it));
    cluster.restart(Process::Gateway(0)).unwrap();
    assert_eq!(eventually("it listens", || http_get(&http, "/metrics", None).ok()).0, 503);
}

#[test]
fn without_a_password_a_web_page_cannot_read_the_dashboard_by_rebinding_its_name() {
    let cluster = TestCluster::start(3);
    let status = |path: &str, host: &str| {
        let mut talk = Talk::open(&cluster.manifest.gateways[0].http);
        talk.send(format!("GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n"));
        talk.reply().split(' ').nth(1).unwrap().parse::<u16>().unwrap()
    };
    for host in ["attacker.example", "localhost.attacker.example:80", "127.0.0.1.attacker.example"]
    {
        assert_eq!([status("/dashboard.json", host), status("/metrics", host)], [403; 2], "{host}");
        assert_eq!(status("/health", host), 200);
    }
    for host in ["localhost", "LOCALHOST:8080", "127.0.0.1:8080", "[::1]:8080"] {
        assert_eq!(status("/dashboard.json", host), 200, "{host}");
    }
}

#[test]
fn a_data_folder_and_all_in_it_are_private_even_if_they_were_not() {
    fn tree(path: &Path) -> Vec<PathBuf> {
        let inside = fs::read_dir(path).into_iter().flatten();
        inside.flat_map(|entry| tree(&entry.unwrap().path())).chain([path.into()]).collect()
    }
    let mut cluster = TestCluster::start(3);
    let dir = cluster.manifest.servers[0].dir.clone();
    for _ in ["new", "left open"] {
        wait_until("it is ready", || cluster.is_ready(Process::Server(0)));
        cluster.kill(Process::Server(0));
        for path in tree(&dir) {
            let mode = fs::metadata(&path).unwrap().permissions().mode();
            assert_eq!(mode & 0o077, 0, "{}", path.display());
            fs::set_permissions(&path, fs::Permissions::from_mode(mode | 0o055)).unwrap();
        }
        cluster.restart(Process::Server(0)).unwrap();
    }
}

#[test]
fn only_a_server_of_its_own_cluster_can_show_a_server_that_its_release_is_outdated() {
    let mut cluster = TestCluster::start_with(3, |options, scratch| {
        options.certs = Some(make_certificates(scratch.join("ours")));
    });
    let ours = cluster.scratch.path().join("ours");
    let theirs = make_certificates(cluster.scratch.path().join("theirs"));
    fs::copy(ours.join("ca.pem"), theirs.join("ca.pem")).unwrap();
    let address = cluster.manifest.servers[0].peer_address.clone();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let call = |certificates: Option<&Path>, hello: &Hello| {
        let security = Security::load(certificates, None).unwrap();
        runtime.block_on(huddle_net::connect(&address, &security, hello)).map(|it| it.1)
    };
    let router = Hello::from_router(Port::Peer);
    let me = call(Some(&ours), &router).unwrap();
    let newest = FormatVersion(me.versions.supported.newest.0 + 10);
    let supported = Supported { newest, ..me.versions.supported };
    let upgraded = Hello {
        cluster: Some(me.cluster),
        cluster_id: me.cluster_id,
        caller: Caller::Server(ServerId(1)),
        versions: Versions { supported, minimum: Some(newest) },
        ..router.clone()
    };

    for stranger in [None, Some(&*theirs)] {
        assert!(call(stranger, &upgraded).is_err());
    }
    for cluster_id in [None, me.cluster_id.map(|it| ClusterId(!it.0))] {
        assert!(call(Some(&ours), &Hello { cluster_id, ..upgraded.clone() }).is_err());
    }
    _ = call(Some(&ours), &Hello { caller: Caller::Router, ..upgraded.clone() });
    assert!(call(Some(&ours), &router).is_ok(), "the server has stopped");

    assert!(call(Some(&ours), &upgraded).is_err());
    wait_until("it stops", || !cluster.is_running(Process::Server(0)));
}
