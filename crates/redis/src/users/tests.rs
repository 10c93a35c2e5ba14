//! Sessions under users' rules, without a cluster.

use std::sync::Mutex;
use std::time::Duration;

use huddle_base::Time;
use huddle_script::Part;
use huddle_wire::service::Service;

use super::*;
use crate::request::Request;
use crate::session::{Host, Logins, Session};
use crate::{Bounds, Connection, Outcome, Work};

/// A gateway whose clients' password is `shared`, and whose operators' is `root`. Its second field is a change
/// of users, which comes just after they have next been read.
#[derive(Default)]
struct Gateway(Mutex<(u64, Service)>, Mutex<Option<&'static str>>);

impl Logins for Gateway {
    fn free_right(&self) -> Right {
        Right::Unauthenticated
    }

    fn usual_right(&self) -> Right {
        Right::Client
    }

    fn right_of(&self, password: &[u8]) -> Option<Right> {
        huddle_commands::words::either(
            password,
            [("shared", Right::Client), ("root", Right::Operator)],
        )
        .ok()
    }

    fn users_version(&self) -> u64 {
        self.0.lock().unwrap().0
    }

    fn users(&self) -> Option<Arc<Users>> {
        let users = Users::new(self.0.lock().unwrap().1.users.clone());
        let change = self.1.lock().unwrap().take();
        change.into_iter().for_each(|it| self.change_users(&words_of(it)));
        Some(users.into())
    }

    fn usual_hash(&self) -> Option<[u8; 32]> {
        ring::digest::digest(&ring::digest::SHA256, b"shared").as_ref().try_into().ok()
    }
}

impl Gateway {
    fn change_users(&self, words: &[Bytes]) {
        let (_, changes) = self.users().unwrap().carry_out(words).unwrap();
        let (version, service) = &mut *self.0.lock().unwrap();
        (*version, *service) = (*version + 1, service.changed(&changes, *version + 1).unwrap());
    }
}

fn words_of(command: &str) -> Vec<Bytes> {
    command.split_whitespace().map(|it| Bytes::from(it.to_owned())).collect()
}

/// Checks each `command -> start of its error`, or `-> ok`. A line that begins with `!` is an operator's `ACL`.
#[track_caller]
fn check_session(script: &str) {
    let gateway = Arc::new(Gateway::default());
    let host =
        Host { connection_id: 0, logins: gateway.clone(), cluster_node: None, has_tls: false };
    let mut session = Session::new(host);
    for line in script.lines() {
        let (command, expected) = line.split_once(" -> ").unwrap_or((line, ""));
        let words = words_of(command);
        if words[0] == "!" {
            gateway.change_users(&words[1..]);
            continue;
        }
        let outcome = match session.interpret(Spec::find(&words[0]), &words[0], words[1..].into()) {
            Request::Reply(Reply::Error(error)) => error.to_string(),
            _ => "ok".into(),
        };
        assert!(outcome.starts_with(expected), "{line}: {outcome}");
    }
}

#[test]
fn a_user_keeps_to_its_commands_keys_and_channels() {
    check_session(
        "! SETUSER app on >old >new ~cart:* %R~price:* &news.* +@all -@dangerous +huddle.dump
        AUTH app wrong -> WRONGPASS
        AUTH app shared -> WRONGPASS
        AUTH app old -> ok
        HELLO 3 AUTH app new -> ok
        MGET cart:1 price:1 -> ok
        MGET cart:1 order:1 -> NOPERM
        HUDDLE.FETCH order:1 -> NOPERM
        SET price:1 0 -> NOPERM
        BITFIELD price:1 GET u4 0 -> ok
        BITFIELD price:1 GET u4 0 INCRBY u4 0 1 -> NOPERM
        WATCH order:1 -> NOPERM
        UNWATCH -> ok
        RENAME order:1 cart:1 -> NOPERM
        ZUNIONSTORE cart:1 2 cart:2 order:1 -> NOPERM
        EVAL return 1 order:1 -> NOPERM
        FLUSHALL -> NOPERM
        HUDDLE.DUMP 0 1 1 -> NOPERM
        HUDDLE.ADMIN PAUSE -> NOPERM
        CLIENT SETNAME a -> ok
        CLIENT KILL ID 1 -> NOPERM
        CONFIG SET maxmemory 1 -> NOPERM
        ACL WHOAMI -> ok
        ACL SETUSER app +@all -> NOPERM
        PUBLISH news.tea a -> ok
        SUBSCRIBE news.tea orders -> NOPERM
        PSUBSCRIBE news.* -> ok
        PSUBSCRIBE news.t* -> NOPERM",
    );
}

#[test]
fn a_transaction_does_not_run_without_its_watch_or_one_of_its_commands() {
    check_session(
        "! SETUSER app on nopass ~a +@all
        AUTH app any -> ok
        WATCH b -> NOPERM
        MULTI -> ok
        SET a 1 -> ok
        EXEC -> EXECABORT
        MULTI -> ok
        SET a 1 -> ok
        ! SETUSER app -set
        EXEC -> EXECABORT",
    );
}

#[test]
fn changes_reach_a_client_that_has_logged_in() {
    check_session(
        "! SETUSER app on >word ~* +@read
        AUTH app word -> ok
        SET a 1 -> NOPERM
        ! SETUSER app +set off
        SET a 1 -> ok
        AUTH app word -> WRONGPASS
        ! DELUSER app
        ! SETUSER app on >other ~* +@all
        GET a -> NOAUTH",
    );
}

#[test]
fn the_default_user_can_be_restricted_but_an_operator_cannot() {
    check_session(
        "AUTH default any -> WRONGPASS
        AUTH shared -> ok
        ! SETUSER default -flushall
        FLUSHALL -> NOPERM
        GET a -> ok
        RESET -> ok
        GET a -> NOAUTH
        AUTH default any -> WRONGPASS
        ! SETUSER default >second
        AUTH second -> ok
        MONITOR -> NOPERM
        ! SETUSER default off
        AUTH shared -> WRONGPASS
        AUTH root -> ok
        ! SETUSER default -@all
        FLUSHALL -> ok",
    );
}

#[test]
fn resetting_the_default_users_passwords_ends_the_gateways_own() {
    check_session(
        "! SETUSER default >fresh
        AUTH shared -> ok
        ! SETUSER default >shared >other <other
        AUTH shared -> ok
        ! SETUSER default <shared
        ! SETUSER default -keys
        AUTH shared -> WRONGPASS
        ! SETUSER default >shared
        AUTH shared -> ok
        ! SETUSER default resetpass >fresh
        ! SETUSER default -flushall
        AUTH shared -> WRONGPASS
        AUTH fresh -> ok
        ! SETUSER default >shared
        AUTH shared -> ok
        ! SETUSER default reset on >fresh
        AUTH shared -> WRONGPASS
        AUTH root -> ok
        ! SETUSER default nopass
        AUTH shared -> ok",
    );
}

#[test]
fn a_login_that_meets_its_users_deletion_keeps_no_right() {
    let gateway = Arc::new(Gateway::default());
    gateway.change_users(&words_of("SETUSER app on >secret ~* +@all"));
    let host =
        Host { connection_id: 0, logins: gateway.clone(), cluster_node: None, has_tls: false };
    let mut session = Session::new(host);
    *gateway.1.lock().unwrap() = Some("DELUSER app");
    let [_, read] = ["AUTH app secret", "GET a"]
        .map(words_of)
        .map(|words| session.interpret(Spec::find(&words[0]), &words[0], words[1..].into()));
    assert!(matches!(read, Request::Reply(Reply::Error(_))), "{read:?}");
}

#[test]
fn any_rules_are_refused_or_kept_as_they_are() {
    let example =
        b"on >a <a nopass ~k:* %R~[a-c]? &c* +@all -@admin +config|get -set resetkeys allkeys";
    huddle_fuzz::fuzz("rules", &[example], |text| {
        let Ok(rules) = Rules::default().with(text.split(|&byte| byte == b' ')) else {
            return false;
        };
        assert_eq!(Rules::of(&rules.to_string()).to_string(), rules.to_string());
        true
    });
}

/// Queues the commands as `app`, changes the users, and gives the first work that the connection then asks for.
fn work_after(commands: &str, change: &str) -> Option<Work> {
    let (gateway, mut connection) = queue(commands);
    gateway.change_users(&words_of(change));
    connection.next_batch(Time::ZERO, &mut Default::default()).map(|batch| batch.work)
}

fn queue(commands: &str) -> (Arc<Gateway>, Connection) {
    let gateway = Arc::new(Gateway::default());
    for name in ["app", "other"] {
        gateway.change_users(&words_of(&format!("SETUSER {name} on nopass ~a ~b &news +@all")));
    }
    let host =
        Host { connection_id: 0, logins: gateway.clone(), cluster_node: None, has_tls: false };
    let bounds = Bounds {
        deadline: Duration::from_secs(3),
        reply_bytes_max: 1 << 20,
        run_bytes_max: 1 << 20,
    };
    let mut connection = Connection::new(host, bounds);
    for words in format!("AUTH app any, {commands}").split(", ").map(words_of) {
        connection.push(Spec::find(&words[0]), words[0].clone(), words[1..].into(), false);
    }
    (gateway, connection)
}

#[test]
fn the_rest_of_a_transaction_runs_only_if_its_user_still_has_the_right() {
    for first in ["GET a", "SET a 1", "SCRIPT FLUSH"] {
        for (change, expected) in [
            ("DELUSER app", &[][..]),
            ("SETUSER app -flushdb", &[TaskKind::Keys]),
            ("SETUSER app -hset", &[TaskKind::Keys, TaskKind::FlushDb]),
        ] {
            let (gateway, mut connection) =
                queue(&format!("MULTI, {first}, KEYS a, SELECT 1, FLUSHDB, EXEC"));
            let (mut outbox, mut works) = (Default::default(), Vec::new());
            while let Some(batch) = connection.next_batch(Time::ZERO, &mut outbox) {
                let outcome = match &batch.work {
                    Work::Task(_) => Outcome::Replied(Reply::OK, None),
                    _ => Outcome::Committed { replies: vec![Reply::OK], versions: Vec::new() },
                };
                connection.finish(Time::ZERO, outcome, &mut outbox);
                if works.is_empty() {
                    gateway.change_users(&words_of(change));
                }
                works.push(if let Work::Task(task) = batch.work { Some(task.kind) } else { None });
            }
            let rest = Vec::from_iter(works.into_iter().skip(1).flatten());
            assert_eq!(rest, expected, "{first} and then {change}");
        }
    }
}

#[test]
fn a_queued_command_runs_only_if_its_user_still_has_the_right() {
    for (commands, change, runs) in [
        ("GET a", "DELUSER app", false),
        ("GET a", "DELUSER other", true),
        ("GET a", "SETUSER app -get", false),
        ("GET a", "SETUSER app -set", true),
        ("MSET a 1 b 1", "SETUSER app resetkeys ~a %R~b", false),
        ("MGET a b", "SETUSER app resetkeys ~a %R~b", true),
        ("SELECT 3, SET a 1", "SETUSER app resetkeys ~a", true),
        ("WATCH a", "SETUSER app resetkeys", false),
        ("PUBLISH news tea", "SETUSER app resetchannels", false),
        ("FLUSHALL", "SETUSER app -@dangerous", false),
        ("SET a 1, AUTH other any", "DELUSER app", false),
        ("AUTH root, SET a 1", "DELUSER app", true),
        ("MULTI, SET a 1, EXEC", "SETUSER app -set", false),
        ("MULTI, SET a 1, EXEC", "SETUSER app ~c &more", true),
        ("MULTI, AUTH other any, SET a 1, EXEC", "DELUSER other", false),
    ] {
        assert_eq!(work_after(commands, change).is_some(), runs, "{commands} after {change}");
    }
}

#[test]
fn a_queued_scripts_calls_are_judged_by_the_new_rules() {
    let work = work_after("EVAL return 0", "SETUSER app -set");
    let Some(Work::Program { parts, .. }) = work else { panic!("it doesn't run") };
    let [Part::Eval(eval)] = &parts[..] else { panic!("it is no script") };
    assert!(eval.access.as_ref().unwrap().check_command("set").is_err());
}

#[test]
fn every_command_that_names_keys_keeps_to_the_users_patterns() {
    let access = Rules::of("on nopass ~own +@all").access("app").unwrap();
    let names_keys = |spec: &&Spec| match spec.action {
        Action::Task(kind) => kind.needs_database() && !kind.may_touch_any_key(),
        Action::Own(_) => spec.flag == "readonly" || spec.name == "watch",
        Action::Data(_) | Action::Eval { .. } => true,
    };
    for spec in crate::table::specs().iter().filter(names_keys) {
        let count = if spec.arity < 0 { 1 - spec.arity } else { spec.arity - 1 };
        let words = vec![Bytes::from("1"); count as usize];
        assert!(check(&access, spec, &words).is_err(), "{} takes any key", spec.name);
    }
}

#[test]
fn logins_that_need_no_password_are_not_counted_as_wrong() {
    let users = "! SETUSER guest on nopass\n! SETUSER app on >word\n";
    let logins = "AUTH guest any -> ok\n".repeat(20);
    check_session(&format!("{users}{logins}AUTH app word -> ok"));
}

#[test]
fn nor_are_those_of_default_if_there_is_no_password_to_guess() {
    struct Open(Gateway);
    impl Logins for Open {
        fn free_right(&self) -> Right {
            Right::Operator
        }

        fn right_of(&self, _: &[u8]) -> Option<Right> {
            None
        }

        fn users(&self) -> Option<Arc<Users>> {
            self.0.users()
        }
    }
    let logins = Arc::new(Open(Gateway::default()));
    logins.0.change_users(&words_of("SETUSER app on >word"));
    let mut session =
        Session::new(Host { connection_id: 0, logins, cluster_node: None, has_tls: false });
    for login in ["default any"; 20].into_iter().chain(["app word"]) {
        let request = session.interpret(Spec::find(b"auth"), b"auth", words_of(login)[..].into());
        assert!(matches!(request, Request::Reply(reply) if reply == Reply::OK), "{login}");
    }
}

#[test]
fn a_login_outlasts_a_new_password_unless_it_may_have_come_later() {
    let user = |name: &str, rules: &str| {
        (name.to_owned(), huddle_wire::service::User { serial: 1, rules: rules.into() })
    };
    let old = Users::new([user("kept", "on nopass"), user("shop", "on nopass")].into());
    let logins = ["default", "kept", "shop"].map(|it| old.log_in(it.as_bytes(), None).unwrap());
    for were_stale in [false, true] {
        let stored = [user("default", "on"), user("kept", "on nopass"), user("shop", "on")];
        let new =
            old.followed_by(stored.clone().into(), were_stale).followed_by(stored.into(), false);
        assert_eq!(
            logins.each_ref().map(|it| new.renewed(it).is_some()),
            [!were_stale, true, !were_stale]
        );
    }
}
