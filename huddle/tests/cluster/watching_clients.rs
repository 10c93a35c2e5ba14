//! What an operator sees of clients: `CLIENT LIST` and `KILL`, `MONITOR`, and the counts of commands.

use std::fs;

use huddle_launch::{Process, http_get};

use crate::support::{TestCluster, huddle, succeeds, wait_until};
use crate::talk::Talk;

/// Its clients' password is `low`, and its operators' is `high`.
fn start() -> TestCluster {
    TestCluster::start_with(3, |options, scratch| {
        let (client, operator) = (scratch.join("client"), scratch.join("operator"));
        fs::write(&client, "low\n").unwrap();
        fs::write(&operator, "high\n").unwrap();
        options.password_file = Some(client);
        options.gateway_args.push(format!("--operator-password-file={}", operator.display()));
    })
}

fn log_in(cluster: &TestCluster, password: &str) -> Talk {
    let mut talk = Talk::open(cluster.address());
    talk.script(&format!("AUTH {password} -> +OK"));
    talk
}

#[test]
fn an_operator_lists_connections_and_closes_one() {
    let cluster = start();
    let (mut shop, mut operator) = (log_in(&cluster, "low"), log_in(&cluster, "high"));
    let id = shop.ask("CLIENT ID")[1..].to_owned();
    shop.script(
        "
        CLIENT LIST                  -> -NOPERM...
        CLIENT KILL TYPE normal      -> -NOPERM...
        MONITOR                      -> -NOPERM...
        CLIENT SETNAME shop          -> +OK
        CLIENT SETINFO LIB-NAME tea  -> +OK
        SELECT 2                     -> +OK
        GET a                        -> $-1
        ",
    );
    let (listing, address) = (operator.ask("CLIENT LIST"), shop.0.get_ref().local_addr().unwrap());
    let line = listing.lines().find(|line| line.contains(&format!("id={id} addr={address} ")));
    for field in ["name=shop", "db=2", "cmd=get", "flags=N", "lib-name=tea"] {
        assert!(line.unwrap().split(' ').any(|it| it == field), "{field} in {listing}");
    }
    operator.script(&format!(
        "
        MULTI                            -> +OK
        CLIENT KILL ID {id}              -> -ERR Command not allowed inside a transaction
        DISCARD                          -> +OK
        CLIENT KILL ID {id} TYPE pubsub  -> :0
        CLIENT KILL {address}            -> +OK
        CLIENT KILL {address}            -> -ERR No such client
        CLIENT LIST ID {id}              -> $0...
        CLIENT KILL USER default SKIPME no -> :...
        PING                             ->
        "
    ));
    assert_eq!(shop.reply(), "");
}

#[test]
fn a_monitor_sees_commands_but_no_password_and_simulate_reads_its_lines() {
    let cluster = start();
    let mut monitor = log_in(&cluster, "high");
    monitor.script("MONITOR -> +OK");
    Talk::open(cluster.address()).script("GET stranger -> -NOAUTH...");
    let (mut shop, value) = (log_in(&cluster, "low"), "v".repeat(1000));
    shop.script(&format!(
        r#"
        HELLO 2 AUTH default low       -> *14...
        AUTH low                       -> +OK
        CONFIG SET requirepass low     -> -ERR...
        ACL SETUSER shop >low          -> -NOPERM...
        SELECT 1                       -> +OK
        SET tea {value}                -> +OK
        MGET tea "it's \"\xff\n"       -> *2...
        "#
    ));
    let lines: Vec<_> = (0..5).map(|_| monitor.reply()).collect();
    let address = shop.0.get_ref().local_addr().unwrap();
    let expected = [
        format!(r#"[0 {address}] "HELLO" "(redacted)""#),
        format!(r#"[0 {address}] "AUTH" "(redacted)""#),
        format!(r#"[0 {address}] "SELECT" "1""#),
        format!(r#"[1 {address}] "SET" "tea" "{}... (520 more bytes)""#, &value[..480]),
        format!(r#"[1 {address}] "MGET" "tea" "it's \"\xff\n""#),
    ];
    assert_eq!(Vec::from_iter(lines.iter().map(|it| it.split_once(' ').unwrap().1)), expected);
    monitor.script("PING -> +PONG \n GET tea -> -ERR a monitor... \n QUIT -> +OK \n PING ->");

    let capture = cluster.scratch.path().join("capture");
    fs::write(&capture, lines.join("\n")).unwrap();
    let report = succeeds(huddle(&format!("simulate {} --servers 9", capture.display())));
    assert!(report.contains("1 queries of 2.0 keys on average, 1 writes"), "{report}");
}

#[test]
fn a_monitor_that_does_not_read_holds_nobody_up_and_is_closed() {
    let cluster = start();
    let mut monitors = [(); 5].map(|()| log_in(&cluster, "high"));
    monitors[..4].iter_mut().for_each(|monitor| monitor.script("MONITOR -> +OK"));
    monitors[4].script("MONITOR -> -ERR a gateway takes at most 4 monitors");
    let mut shop = log_in(&cluster, "low");
    let pipeline = format!("ECHO {} -> $400...\n", "e".repeat(400)).repeat(1000);
    (0..80).for_each(|_| shop.script(&pipeline));
    let last =
        std::iter::repeat_with(|| monitors[0].reply()).take_while(|it| !it.is_empty()).last();
    assert_eq!(last.unwrap(), "-ERR this monitor fell too far behind, and is closed");
    wait_until("its place is free", || monitors[4].ask("MONITOR") == "+OK");
}

#[test]
fn commands_errors_and_unsupported_commands_are_counted_by_name() {
    let cluster = start();
    Talk::open(cluster.address()).script("XADD a * b c -> -ERR unknown command...");
    let mut shop = log_in(&cluster, "low");
    shop.script(
        "
        HSET a b 1          -> :1
        GET a               -> -WRONGTYPE...
        MGET a              -> *1 $-1
        GET b               -> $-1
        GET                 -> -ERR wrong number...
        BLPOP a 1           -> -ERR unknown command...
        blpop a 2           -> -ERR unknown command...
        CLIENT TRACKING on  -> -ERR unknown subcommand...
        ",
    );
    let info = shop.ask("INFO commandstats errorstats");
    for part in ["cmdstat_get:calls=2,", "rejected_calls=1", "_ERR:count=5", "_WRONGTYPE:count=1"] {
        assert!(info.contains(part), "{part} in {info}");
    }
    assert!(!shop.ask("INFO").contains("cmdstat"));

    shop.script(&String::from_iter((0..500).map(|number| format!("NEW{number} -> -ERR...\n"))));
    let (_, metrics) =
        http_get(&cluster.manifest.gateways[0].http, "/metrics", Some("low")).unwrap();
    let counted =
        |line: &str| line.strip_prefix("huddle_unsupported_commands_total").map(str::to_owned);
    let counts: Vec<_> = metrics.lines().filter_map(counted).collect();
    for count in [r#"{command="blpop"} 2"#, r#"{command="client|tracking"} 1"#] {
        assert!(counts.iter().any(|it| it == count), "{count} in {counts:?}");
    }
    assert!(counts.len() <= 129 && !metrics.contains("xadd"), "a stranger's are not counted");
    let log =
        fs::read_to_string(cluster.scratch.path().join("cluster/logs/gateway-0.log")).unwrap();
    assert_eq!(log.matches("blpop").count(), 1, "{log}");
}

#[test]
fn what_a_script_lacks_is_counted_once_for_each_call_and_logged() {
    let cluster = start();
    log_in(&cluster, "low").script(
        r#"
        EVAL "redis.pcall('XADD', 'k', 1, 'a') return redis.call('INCR', 'k')" 0 -> :1
        EVAL "redis.call('MEMORY', 'DOCTOR')" 1 k       -> -ERR...
        EVAL "pcall(function() return cjson.new end)" 1 k -> $-1
        EVAL "redis.call('KEYS', '*')" 1 k              -> -ERR...
        EVAL "string.rep('x', 2^27)" 1 k                -> -ERR...
        "#,
    );
    let (_, metrics) =
        http_get(&cluster.manifest.gateways[0].http, "/metrics", Some("low")).unwrap();
    let log =
        fs::read_to_string(cluster.scratch.path().join("cluster/logs/gateway-0.log")).unwrap();
    let once = ["xadd", "memory|doctor", "eval|new", "eval|keys", "eval|limit"];
    for name in once {
        let line = format!("huddle_unsupported_commands_total{{command=\"{name}\"}} 1");
        assert!(metrics.lines().any(|it| it == line), "no {line}");
        assert_eq!(log.matches(name).count(), 1, "{name} in {log}");
    }
}

#[test]
fn a_flush_is_logged_with_its_user_and_address() {
    let cluster = start();
    let (mut shop, mut operator) = (Talk::open(cluster.address()), log_in(&cluster, "high"));
    operator.script("ACL SETUSER shop on >secret ~* +@all -flushall -> +OK");
    shop.script(
        "
        AUTH shop secret    -> +OK
        CLIENT SETNAME till -> +OK
        FLUSHALL            -> -NOPERM...
        FLUSHDB SOON        -> -ERR...
        SELECT 3            -> +OK
        MULTI               -> +OK
        FLUSHDB             -> +QUEUED
        EXEC                -> *1 +OK
        ",
    );
    operator.script("FLUSHALL -> +OK");
    let [shop, operator] = [shop, operator].map(|mut talk| {
        let line = talk.ask("CLIENT INFO");
        line.split(' ').find_map(|it| it.strip_prefix("addr=")).unwrap().to_owned()
    });
    let fields = [
        format!(r#"database=3 user="shop" has_operator_password=false by={shop} client_name=till"#),
        format!(r#"database=all user="default" has_operator_password=true by={operator}"#),
    ];
    let expected = fields
        .iter()
        .flat_map(|it| [format!("begins {it}"), format!("ended {it}")])
        .collect::<Vec<_>>();
    let logged = || {
        let log = fs::read_to_string(cluster.log_path(Process::Gateway(0))).unwrap();
        log.lines()
            .filter_map(|it| Some(it.split_once("a flush ")?.1.to_owned()))
            .collect::<Vec<_>>()
    };
    wait_until("both are logged", || logged().len() >= expected.len());
    assert_eq!(logged(), expected);
}

#[test]
fn only_an_operator_reads_or_changes_the_slow_log() {
    let cluster = start();
    for (password, refused) in [("low", true), ("high", false)] {
        let mut talk = log_in(&cluster, password);
        for command in ["SLOWLOG LEN", "SLOWLOG RESET", "CONFIG SET slowlog-log-slower-than -1"] {
            assert_eq!(talk.ask(command).starts_with("-NOPERM"), refused, "{command}");
        }
    }
}

/// A server's HTTP port has no TLS.
#[test]
fn the_shipped_server_has_a_password_of_its_own() {
    let password_file =
        |text: &'static str| text.lines().find(|it| it.starts_with("password-file"));
    assert_ne!(
        password_file(include_str!("../../../deploy/server.toml")),
        password_file(include_str!("../../../deploy/gateway.toml"))
    );
}
