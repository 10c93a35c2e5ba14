//! Connections against a store in memory, which runs the real commands and fails on request.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Buf;
use huddle_base::UnixMillis;
use huddle_commands::Keys;
use huddle_router::{Contact, Dating, Uncommitted};
use huddle_script::Part;
use huddle_wire::guard::Version;
use huddle_wire::step::Step;
use huddle_wire::{CellId, ServerId};

use super::*;
use crate::batch::{Answered, Asked, Work};
use crate::resp::{reply_bytes, split_words};
use crate::settings::Right;
use crate::{Refusal, Waves};

const DEADLINE: Duration = Duration::from_secs(3);

/// Keys that start with `down` are in a cell that doesn't answer, and those with `lost` in one that dies as it
/// decides. Either takes a batch its whole time, unless that is hasty. One read of a key that starts with `long`
/// uses up the work that its cell allows. A query of a `busy` key meets a write. So does one of a `late` key, which
/// begins after that write, and so after the queries beside it.
struct Bench {
    connection: Connection,
    outbox: Outbox,
    now: Time,
    items: BTreeMap<Bytes, (Option<Bytes>, u64)>,
    /// Each batch, as a letter for its kind and the number of its commands.
    batches: Vec<String>,
    /// For each wave of queries, how many of them placement learns from.
    waves: Vec<usize>,
    longest_silence: Duration,
    /// A commit of more steps runs out of time.
    steps_in_time_max: usize,
    /// A query whose values take more than this, and more than its batch has reserved, overflows.
    spare_bytes: usize,
}

impl Bench {
    fn new() -> Self {
        let logins = Arc::new(Right::Operator);
        let host = Host { connection_id: 1, logins, cluster_node: None, has_tls: false };
        let connection = Connection::new(
            host,
            Bounds { deadline: DEADLINE, reply_bytes_max: 4 << 20, run_bytes_max: 64 << 20 },
        );
        let (outbox, items, batches, longest_silence) = Default::default();
        Self {
            connection,
            outbox,
            now: Time::ZERO,
            items,
            batches,
            waves: Vec::new(),
            longest_silence,
            steps_in_time_max: usize::MAX,
            spare_bytes: 4 << 20,
        }
    }

    /// Sends commands together, and gives all replies with a space for each line ending.
    fn ask(&mut self, pipeline: &str) -> String {
        let mut commands =
            pipeline.split(", ").map(|it| split_words(it.as_bytes()).unwrap()).peekable();
        let mut heard_at = self.now;
        self.batches.clear();
        while commands.peek().is_some() || self.connection.queued().commands > 0 {
            while let Some(mut words) = commands.next_if(|_| self.connection.takes_commands()) {
                let (name, is_alone) = (words.remove(0), commands.peek().is_none());
                self.connection.push(Spec::find(&name), name, words.into(), is_alone);
            }
            let replied_bytes = self.outbox.remaining();
            if let Some(batch) = self.connection.next_batch(self.now, &mut self.outbox) {
                let outcome = self.carry_out(batch);
                self.connection.finish(self.now, outcome, &mut self.outbox);
            }
            if self.outbox.remaining() > replied_bytes {
                self.longest_silence = self.longest_silence.max(self.now - heard_at);
                heard_at = self.now;
            }
        }
        self.connection.note_caught_up();
        assert_eq!(self.connection.queued().held_bytes, 0);
        let replies = self.outbox.copy_to_bytes(self.outbox.remaining());
        String::from_utf8_lossy(&replies).replace("\r\n", " ").trim_end().into()
    }

    fn carry_out(&mut self, batch: Batch) -> Outcome {
        let ends_by =
            if batch.is_hasty { self.now } else { batch.ends_by.min(self.now + DEADLINE) };
        if let Some(wish) = &batch.turn {
            self.batches.push("H1".into());
            if wish.keys.contains(&"held".into()) {
                return Outcome::Refused(Refusal::Unavailable("no turn".into()));
            }
        }
        let (letter, outcome) = match batch.work {
            Work::Queries(all) => {
                let room_bytes = batch.reply_bytes.max(self.spare_bytes);
                let mut waves = Waves::new(self.now, all, batch.keys_at_once, batch.ends_by);
                while let Some(wave) = waves.next(self.now) {
                    self.waves.push(if batch.is_medley { 0 } else { wave.len() });
                    waves.take(
                        wave.iter().map(|it| self.answer(it, ends_by, room_bytes, batch.is_medley)),
                    );
                }
                ('Q', Outcome::Answered(waves.finish()))
            }
            Work::Commit(commit) => {
                self.note_contacts((0..).zip(commit.keys()));
                let keys =
                    commit.steps.iter().map(|it| &it.key).chain(&commit.watched).cloned().collect();
                let run =
                    |keys: &mut Keys, at: usize| keys.run(&commit.steps[at]).map(Reply::decode);
                let all = Keys::new(UnixMillis(0), 0, commit.reply_bytes_max);
                let mut outcome =
                    self.commit(all, keys, &commit.expected, commit.steps.len(), run, ends_by);
                if let Outcome::Committed { versions, .. } = &mut outcome {
                    versions.extend(commit.watched.iter().map(|key| self.version(key)));
                }
                ('C', outcome)
            }
            Work::Program { parts, expected, .. } => {
                let for_watch = |(key, _): &(Bytes, _)| Contact {
                    server: ServerId(key[0].into()),
                    positions: Vec::new(),
                };
                self.connection.note_contacts(&Vec::from_iter(expected.iter().map(for_watch)));
                let places = (0..).zip(parts.iter());
                self.note_contacts(
                    places.flat_map(|(at, part)| part.keys().iter().map(move |key| (at, key))),
                );
                let run = |keys: &mut Keys, at: usize| match &parts[at] {
                    Part::Command(command) => keys.execute(command),
                    Part::Step(step) => keys.run(step).map(Reply::decode),
                    Part::Eval(_) | Part::Cache(_) => panic!("this store runs no Lua"),
                };
                let keys = parts.iter().flat_map(Part::keys).cloned().collect();
                let all = Keys::new(UnixMillis(0), 0, batch.reply_bytes);
                ('P', self.commit(all, keys, &expected, parts.len(), run, ends_by))
            }
            Work::Task(task) if task.kind == TaskKind::Scan => {
                let error = format!("UNAVAILABLE (at {})", task.words[0].escape_ascii());
                ('T', Outcome::Replied(Reply::Error(error.into()), None))
            }
            Work::Task(task) if task.words.first().is_some_and(|it| it.starts_with(b"down")) => {
                // Not every task heeds haste.
                self.now = batch.ends_by.min(self.now + DEADLINE);
                let error = if task.kind.only_looks() { "UNAVAILABLE" } else { "UNKNOWN" };
                ('T', Outcome::Replied(Reply::Error(error.into()), None))
            }
            Work::Task(task) if task.join.as_ref().is_some_and(|it| it.has_only_digests()) => {
                let contact = Contact { server: ServerId(0), positions: Vec::new() };
                self.connection.note_joins_contacts(&[contact]);
                ('J', Outcome::Replied(Reply::Integer(1), None))
            }
            Work::Task(_) => {
                let count = self.items.values().filter(|it| it.0.is_some()).count();
                let letter = if batch.ends_by == Time::NEVER { 'T' } else { 't' };
                (letter, Outcome::Replied(Reply::count(count), None))
            }
            Work::Publish { messages, is_last } => {
                let is_down = messages.iter().any(|it| it.channel.1 == "down");
                self.now = if is_down { batch.ends_by } else { self.now + DEADLINE / 10 };
                let reply =
                    if is_down { Reply::Error("UNKNOWN".into()) } else { Reply::Integer(1) };
                (if is_last { 'M' } else { 'm' }, Outcome::Published(vec![reply; messages.len()]))
            }
            Work::OwedJoin(join) => {
                self.now = self.now + 2 * DEADLINE;
                ('J', Outcome::Replied(join.run(usize::MAX), None))
            }
            Work::AwaitDoubt => {
                self.now = batch.ends_by;
                ('W', Outcome::Waited)
            }
        };
        self.batches.push(format!("{letter}{}", batch.commands));
        outcome
    }

    /// Each key is on the server of its first letter.
    fn note_contacts<'a>(&mut self, keys: impl Iterator<Item = (u32, &'a Bytes)>) {
        let contact = |(at, key): (u32, &Bytes)| Contact {
            server: ServerId(key[0].into()),
            positions: vec![at],
        };
        self.connection.note_contacts(&Vec::from_iter(keys.map(contact)));
    }

    fn version(&self, key: &Bytes) -> Version {
        Version { cell: CellId(0), index: self.items.get(key).map_or(0, |it| it.1), exists: true }
    }

    fn load(&self, keys: &mut Keys, key: &Bytes) {
        keys.load(key.clone(), self.items.get(key).and_then(|it| it.0.clone()));
    }

    fn answer(
        &mut self,
        asked: &Asked,
        ends_by: Time,
        room_bytes: usize,
        is_medley: bool,
    ) -> Answered {
        let steps = match asked {
            Asked::Steps(steps) => steps.clone(),
            _ => asked.keys().map(|key| cutting::get(&key.to_vec().into())).collect(),
        };
        let mut has_worked = false;
        let read = |step: &Step| {
            if step.key.starts_with(b"long") && std::mem::replace(&mut has_worked, !is_medley) {
                return Some(Reply::Error(huddle_commands::Limit::Work.into()));
            }
            let mut keys = Keys::new(UnixMillis(0), 0, usize::MAX);
            self.load(&mut keys, &step.key);
            (!step.key.starts_with(b"down")).then(|| Reply::decode(keys.run(step).unwrap()))
        };
        let values = Vec::from_iter(steps.iter().map(read));
        if values.contains(&None) {
            self.now = ends_by;
        }
        let value_bytes = values.iter().flatten().map(reply_bytes).sum();
        let servers = asked.keys().map(|key| ServerId(key[0].into())).collect();
        let values = if value_bytes > room_bytes {
            Err(Refusal::Overflow(value_bytes))
        } else {
            Ok(values.into())
        };
        let has = |start: &[u8]| asked.keys().any(|key| key.starts_with(start));
        let dating =
            Dating::of_one_cell(has(b"late").into(), (has(b"late") || has(b"busy")).into());
        Answered { values, value_bytes, dating, servers }
    }

    fn commit(
        &mut self,
        mut all: Keys,
        keys: Vec<Bytes>,
        expected: &[(Bytes, Version)],
        count: usize,
        run: impl Fn(&mut Keys, usize) -> Result<Reply, huddle_commands::Limit>,
        ends_by: Time,
    ) -> Outcome {
        let down = Vec::from_iter(keys.iter().filter(|it| it.starts_with(b"down")).cloned());
        if count > self.steps_in_time_max {
            self.now = self.now + DEADLINE;
            return Outcome::Uncommitted(Uncommitted::Unreachable { keys });
        } else if !down.is_empty() {
            self.now = ends_by;
            return Outcome::Uncommitted(Uncommitted::Unreachable { keys: down });
        } else if count > 0 && keys.iter().any(|it| it.starts_with(b"lost")) {
            self.now = ends_by;
            return Outcome::Unknown(DoubtId(7), keys);
        } else if expected.iter().any(|(key, version)| self.version(key) != *version) {
            return Outcome::Uncommitted(Uncommitted::Conflict);
        }
        keys.iter().for_each(|key| self.load(&mut all, key));
        let mut replies = Vec::new();
        for step in 0..count {
            match run(&mut all, step) {
                Ok(reply) => replies.push(reply),
                Err(limit) => return Outcome::Uncommitted(Uncommitted::Limit { step, limit }),
            }
        }
        for (key, stored) in all.into_changes() {
            let item = self.items.entry(key).or_default();
            *item = (stored.map(Bytes::from), item.1 + 1);
        }
        Outcome::Committed { replies, versions: Vec::new() }
    }
}

const TOO_LONG: &str = "SETRANGE big 500000000 x";

fn repeated(count: usize, command: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(command)).join(", ")
}

#[test]
fn commands_that_run_beside_the_gateway_take_the_writes_between_them_along() {
    let mut bench = Bench::new();
    let replies = bench.ask(&repeated(100, |at| format!("MSET a {at} b 0, RENAME a b, INCR b")));
    let expected = Vec::from_iter((1..=100).map(|count| format!("+OK +OK :{count}")));
    assert_eq!(replies, expected.join(" "));
    assert!(bench.batches.len() <= 30, "{:?}", bench.batches);
}

#[test]
fn consecutive_reads_are_one_batch_and_so_are_consecutive_writes() {
    let mut bench = Bench::new();
    let replies = bench.ask(
        "GET a, HLEN h, SET a 1, PING, GET a, MSET b 2 a 3, MGET a b, EXISTS a, RENAME a c, GET c",
    );
    assert_eq!(replies, "$-1 :0 +OK +PONG $1 1 +OK *2 $1 3 $1 2 :1 +OK $1 3");
    assert_eq!(bench.batches, ["Q2", "C3", "Q2", "P1", "Q1"]);

    bench.ask(&repeated(1000, |at| format!("INCR n{at}, GET n{at}")));
    assert_eq!(bench.batches[..3], ["C63", "Q1", "C125"], "it doesn't know yet how long they take");
    bench.ask(&repeated(1000, |at| format!("INCR n{at}, GET n{at}")));
    bench.ask(&repeated(1000, |at| format!("INCR n{at}, GET n{at}")));
    assert_eq!(bench.batches, ["C1999", "Q1"]);
    bench.ask(&format!("SET a 1, MGET{}, SET a 2", " k".repeat(20)));
    assert_eq!(
        bench.batches,
        ["C1", "Q1", "C1"],
        "a wide read is a query, for placement to learn from"
    );
}

#[test]
fn a_command_that_passes_a_limit_fails_alone_and_the_others_run_once() {
    let mut bench = Bench::new();
    let replies = bench.ask(&format!("INCR n, INCR n, {TOO_LONG}, INCR n, {TOO_LONG}, INCR n"));
    let replies = Vec::from_iter(replies.split(' ').filter(|it| it.starts_with([':', '-'])));
    assert_eq!(replies, [":1", ":2", "-ERR", ":3", "-ERR", ":4"]);
}

#[test]
fn a_transaction_that_passes_a_limit_does_nothing_and_says_where() {
    let mut bench = Bench::new();
    let replies =
        bench.ask(&format!("MULTI, MSET a 1 b 1, SELECT 1, {TOO_LONG}, EXEC, SET c 1, MGET a b"));
    assert!(
        replies
            .contains("-EXECABORT Transaction discarded because of: command 3: ERR string exceeds"),
        "{replies}"
    );
    assert!(replies.ends_with("+OK *2 $-1 $-1"), "{replies}");
    assert!(bench.items.contains_key(&b"c"[..]), "its SELECT took effect");
}

#[test]
fn a_write_whose_reply_needs_more_room_is_applied_once_with_that_room() {
    let mut bench = Bench::new();
    bench.ask("SETRANGE a 499999 x");
    assert!(bench.ask("INCR n, GETDEL a").starts_with(":1 $500000 "));
    assert_eq!(bench.batches, ["C2", "C2"]);
}

#[test]
fn reads_that_dont_fit_together_go_in_parts_and_one_that_never_can_is_told_the_limit() {
    let mut bench = Bench::new();
    bench.ask("SETRANGE a 999999 x");
    assert_eq!(bench.ask(&repeated(9, |_| "GET a".into())).matches("$1000000").count(), 9);
    let reply = bench.ask("MGET a a a a a");
    assert!(reply.starts_with("-ERR ") && reply.contains("limit of 4194304 bytes"), "{reply}");
}

#[test]
fn a_cell_that_is_down_fails_only_its_own_commands_and_is_waited_for_once() {
    let mut bench = Bench::new();
    let part = |at| format!("INCR up, MSET up{at} 1 down 1, MGET{} down", " up".repeat(9));
    let replies = bench.ask(&repeated(50, part));
    assert!(replies.starts_with(":1 -UNAVAILABLE up0 down -UNAVAILABLE down :2 "), "{replies}");
    assert_eq!(bench.now - Time::ZERO, DEADLINE);
    assert_eq!(bench.ask("MGET up up0"), "*2 $2 50 $-1");
}

#[test]
fn writes_that_ran_out_of_time_together_go_again_in_smaller_batches() {
    let mut bench = Bench::new();
    bench.steps_in_time_max = 20;
    assert_eq!(bench.ask(&repeated(50, |_| "SET a 1".into())), ["+OK"; 50].join(" "));
    assert_eq!(bench.batches[..3], ["C50", "C1", "C2"]);
}

#[test]
fn no_reply_is_awaited_for_much_over_a_deadline_however_often_its_batch_goes_again() {
    let mut bench = Bench::new();
    for (at, command) in ["INCR a", "INCR b", "INCR c"].into_iter().enumerate() {
        let name = Bytes::from(&command[..4]);
        bench.connection.push(
            Spec::find(&name),
            name,
            [Bytes::from(&command[5..])].into(),
            at == 2,
        );
    }
    while let Some(batch) = bench.connection.next_batch(bench.now, &mut bench.outbox) {
        if bench.outbox.has_remaining() {
            break;
        }
        bench.now = batch.ends_by;
        let limit = huddle_commands::Limit::Reply { bytes: batch.reply_bytes as u64 + 1 };
        let outcome = Outcome::Uncommitted(Uncommitted::Limit { step: 0, limit });
        bench.connection.finish(bench.now, outcome, &mut bench.outbox);
    }
    assert_eq!(bench.outbox.chunk(), b"-UNAVAILABLE a (its time ran out)\r\n");
    assert_eq!(bench.now - Time::ZERO, DEADLINE / 3 * 4);
}

#[test]
fn nothing_touches_the_keys_of_an_unknown_write_until_it_is_resolved() {
    let mut bench = Bench::new();
    let replies = bench.ask("SET a 1, GET b, SET lost 1, DBSIZE, DEL a, SET b 2, GET b");
    let held = "(an earlier write of this connection may yet be applied)";
    let expected = format!(
        "-UNKNOWN a -UNAVAILABLE b -UNKNOWN lost -UNAVAILABLE {held} -UNAVAILABLE a {held} \
         -UNAVAILABLE b {held} $-1"
    );
    assert_eq!(replies, expected);
    assert_eq!(bench.ask("SET b 2"), "+OK");
    assert_eq!(bench.ask("GET a"), format!("-UNAVAILABLE a {held}"));
    assert_eq!(bench.batches, ["W1"]);
    assert_eq!(bench.longest_silence, DEADLINE);
    bench.connection.resolve(DoubtId(7));
    assert_eq!(bench.ask("GET a"), "$-1");
}

#[test]
fn no_write_of_its_pipeline_overtakes_an_unknown_flush() {
    let mut bench = Bench::new();
    for command in ["FLUSHDB", "SELECT 1", "SET done 1"] {
        let mut words = split_words(command.as_bytes()).unwrap();
        bench.connection.push(Spec::find(&words[0]), words.remove(0), words.into(), false);
    }
    bench.connection.next_batch(bench.now, &mut bench.outbox).unwrap();
    let unknown = Outcome::Replied(Reply::Error("UNKNOWN".into()), Some(DoubtId(7)));
    bench.connection.finish(bench.now, unknown, &mut bench.outbox);
    let held = "(an earlier write of this connection may yet be applied)";
    assert_eq!(bench.ask("GET done"), format!("-UNKNOWN +OK -UNAVAILABLE done {held} $-1"));
    assert_eq!(bench.ask("SET done 1"), "+OK");
}

// Expected to fail: bug 392.
#[test]
#[should_panic(expected = "the read is part of an undecided commit")]
fn a_pipelined_read_of_a_sound_key_does_not_wait_for_a_dead_cell() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("SET page tea"), "+OK");
    let replies = bench.ask("INCR lost, GET page, INCR lost");
    assert!(replies.contains("$3 tea"), "the read is part of an undecided commit: {replies}");
}

#[test]
fn nothing_touches_the_undeclared_keys_of_an_unknown_script_either() {
    for (keys, error, other) in
        [(vec!["a".into()], "-UNKNOWN a", "$-1"), (vec![], "-UNKNOWN", "-UNAVAILABLE b")]
    {
        let mut bench = Bench::new();
        let words = vec![Bytes::from("return redis.call('SET', 'a', 1)"), "0".into()];
        bench.connection.push(Spec::find(b"EVAL"), "EVAL".into(), words.into(), true);
        bench.connection.next_batch(bench.now, &mut bench.outbox).unwrap();
        bench.connection.finish(bench.now, Outcome::Unknown(DoubtId(7), keys), &mut bench.outbox);
        assert_eq!(bench.ask("PING"), format!("{error} +PONG"));
        assert!(bench.ask("GET a").starts_with("-UNAVAILABLE a"));
        assert!(bench.ask("DEL a").starts_with("-UNAVAILABLE a"));
        assert!(bench.ask("GET b").starts_with(other));
        bench.connection.resolve(DoubtId(7));
        assert_eq!(bench.ask("GET a"), "$-1");
    }
}

#[test]
fn consecutive_reads_stay_one_query_around_a_key_in_doubt() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("GET a, GET b"), "$-1 $-1");
    let whole = bench.batches.clone();
    assert_eq!(bench.ask("SET lost 1"), "-UNKNOWN lost");
    let refused = "-UNAVAILABLE lost (an earlier write of this connection may yet be applied)";
    assert_eq!(bench.ask("GET a, GET lost, GET b"), format!("$-1 {refused} $-1"));
    assert_eq!(bench.batches[0], "W1");
    assert_eq!(bench.batches[1..], whole);
    let replies = bench.ask("GET lost, GET a, GET lost, GET b");
    assert_eq!(replies, format!("{refused} $-1 {refused} $-1"));
    assert_eq!(bench.batches, whole);
}

#[test]
fn only_one_command_waits_in_vain_for_an_unknown_write() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("INCR lost"), "-UNKNOWN lost");
    for command in ["INCR lost", "EVAL return 0", "DBSIZE"].repeat(5) {
        assert!(bench.ask(command).starts_with("-UNAVAILABLE"));
    }
    assert_eq!(bench.now - Time::ZERO, 2 * DEADLINE);
}

#[test]
fn the_text_of_a_script_that_was_refused_is_still_cached() {
    let mut bench = Bench::new();
    let long = "x".repeat(500);
    for pipeline in [
        &format!("EVAL text 1 {long}"),
        &format!("MULTI, EVAL text 0, INCR {long}, EXEC"),
        "MULTI, EVAL text 0, SORT a, EXEC",
        "MULTI, SORT a, EVAL text 0, EXEC",
        "WATCH down, MULTI, EVAL text 0, EXEC",
        "WATCH down, WATCH a, MULTI, EVAL text 0, EXEC",
        "MULTI, KEYS down, EVAL text 0, EXEC",
        "INCR lost, MULTI, EVAL text 0, INCR a, EXEC",
        "EVAL text 0",
    ] {
        bench.ask(pipeline);
        assert_eq!(bench.connection.take_failed_scripts(), ["text"], "{pipeline}");
    }
}

#[test]
fn so_is_that_of_one_that_makes_its_transaction_too_large() {
    let (mut bench, third) = (Bench::new(), "x".repeat(22 << 20));
    bench.ask(&format!("MULTI, SET a {third}, SET b {third}, EVAL text 0 {third}, EXEC"));
    assert_eq!(bench.connection.take_failed_scripts(), ["text"]);
}

#[test]
fn so_is_that_of_one_that_was_refused_for_overload() {
    let connection = &mut Bench::new().connection;
    let words = [Bytes::from("text"), "0".into()];
    assert!(
        connection.push(Spec::find(b"eval_ro"), "eval_ro".into(), words[..].into(), false).is_read
    );
    connection.shed_last();
    assert_eq!(connection.take_failed_scripts(), ["text"]);
}

#[test]
fn the_next_watch_of_redis_py_forgets_one_that_failed() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("CLIENT SETINFO LIB-NAME redis-py, WATCH down"), "+OK -UNAVAILABLE down");
    assert!(bench.ask("WATCH a, MULTI, INCR a, EXEC").ends_with("*1 :1"));
    assert!(
        bench.ask("WATCH a, WATCH down, WATCH b, SET a 5, MULTI, INCR a, EXEC").ends_with("*-1")
    );
    assert!(bench.ask("WATCH down, MULTI, INCR a, EXEC").ends_with("its WATCH failed."));
}

#[test]
fn no_command_of_a_transaction_overtakes_a_change_of_the_rules() {
    let mut bench = Bench::new();
    for change in ["CONFIG SET maxmemory-policy noeviction", "ACL SETUSER a off", "ACL DELUSER a"] {
        for later in ["SET a 1", "AUTH a word"] {
            assert!(
                bench.ask(&format!("MULTI, {change}, {later}, EXEC")).ends_with("must come last")
            );
            assert!(bench.batches.is_empty());
        }
        assert!(
            bench
                .ask(&format!("MULTI, SET a 1, {change}, {change}, PING, EXEC"))
                .contains("*4 +OK")
        );
    }
}

#[test]
fn phpredis_gets_an_error_for_each_command_of_a_failed_transaction() {
    let (commands, whole) = ("MULTI, INCR a, INCR down, EXEC", "-UNAVAILABLE a down");
    let each = "*2 -UNAVAILABLE a down -UNAVAILABLE";
    for (greeting, alone, pipelined) in [
        ("PING", whole, whole),
        ("SELECT 1", each, whole),
        ("SELECT 1, CLIENT SETINFO LIB-NAME other", whole, whole),
        ("ECHO phpredis:1", each, each),
    ] {
        let mut bench = Bench::new();
        bench.steps_in_time_max = 0;
        bench.ask(greeting);
        assert_eq!(Vec::from_iter(commands.split(", ").map(|it| bench.ask(it)))[3], alone);
        let replies = bench.ask(&format!("{commands}, PING"));
        assert_eq!(replies, format!("+OK +QUEUED +QUEUED {pipelined} +PONG"));
    }
}

/// The reply to a failed `EXEC` outside database 0, whose commands were sent together, as Jedis 3 does.
fn failed_exec_of_jedis(commands: &str) -> String {
    let mut bench = Bench::new();
    bench.steps_in_time_max = 0;
    let [.., reply] = ["SELECT 1", "MULTI", commands, "EXEC"].map(|it| bench.ask(it));
    reply
}

#[test]
fn jedis_gets_one_error_for_a_failed_transaction() {
    assert_eq!(failed_exec_of_jedis("INCR a, INCR down"), "-UNAVAILABLE a down");
}

// Expected to fail: bug 628. With one command, it sends just what phpredis does.
#[test]
#[should_panic(expected = "it looks done")]
fn so_it_does_if_that_has_one_command() {
    assert_eq!(failed_exec_of_jedis("INCR down"), "-UNAVAILABLE down", "it looks done");
}

#[test]
fn a_connection_that_ends_finishes_a_transaction_only_if_that_has_committed() {
    for (batches, reply) in [(1, ""), (2, "*5 :0 +OK +OK +OK :1 ")] {
        let mut bench = Bench::new();
        for command in "MULTI,DBSIZE,SET a 1,SELECT 1,SET b 1,PUBLISH c 1,EXEC".split(',') {
            let mut words = split_words(command.as_bytes()).unwrap();
            bench.connection.push(Spec::find(&words[0]), words.remove(0), words.into(), false);
        }
        for done in 1.. {
            let Some(batch) = bench.connection.next_batch(bench.now, &mut bench.outbox) else {
                break;
            };
            let outcome = bench.carry_out(batch);
            bench.connection.finish(bench.now, outcome, &mut bench.outbox);
            if done == batches {
                bench.connection.end();
            }
        }
        let replies = bench.outbox.copy_to_bytes(bench.outbox.remaining());
        let replies = String::from_utf8_lossy(&replies).replace("\r\n", " ");
        assert_eq!(replies.rsplit("+QUEUED ").next(), Some(reply));
        assert_eq!(bench.items.len(), if reply.is_empty() { 0 } else { 2 });
    }
}

#[test]
fn a_long_pipeline_of_reads_is_one_snapshot() {
    let mut bench = Bench::new();
    for count in [5000, 65_536] {
        bench.ask(&format!("SET a 1, {}, SET a 2", repeated(count, |_| "GET a".into())));
        assert_eq!(bench.batches, ["C1", &format!("Q{count}"), "C1"]);
    }
    assert_eq!(bench.ask(&repeated(70_000, |_| "GET a".into())), vec!["$1 2"; 70_000].join(" "));
    assert_eq!(bench.batches[0], "Q4096", "it has more keys than any query may");
}

#[test]
fn neither_earlier_values_nor_a_shortage_of_memory_cut_a_snapshot() {
    let (mut bench, small) = (Bench::new(), repeated(100, |_| "GET b, PING".into()));
    bench.ask("SETRANGE a 999999 x, GET a");
    bench.ask(&small);
    assert_eq!(bench.batches, ["Q100"]);
    bench.ask(&repeated(9, |_| "GET a".into()));
    bench.ask(&small);
    assert_eq!(bench.batches, ["Q100"], "the pipeline before it went in parts");
    bench.spare_bytes = 0;
    assert_eq!(bench.ask("GET a, GET b, GET a").matches("$1000000").count(), 2);
    assert_eq!(bench.batches, ["Q3", "Q3"]);
}

#[test]
fn after_a_read_that_found_no_room_the_next_asks_for_room_before_it_is_fetched() {
    let mut bench = Bench::new();
    bench.ask("SETRANGE a 999999 x, MGET a a a a a");
    bench.spare_bytes = 0;
    assert!(bench.ask("GET a").starts_with("$1000000"));
    assert_eq!(bench.batches, ["Q1"]);
}

#[test]
fn a_snapshot_that_gets_no_room_is_refused_whole() {
    let Bench { mut connection, mut outbox, now, .. } = Bench::new();
    for key in ["a", "b"] {
        connection.push(Spec::find(b"GET"), "GET".into(), [Bytes::from(key)].into(), false);
    }
    assert!(!connection.next_batch(now, &mut outbox).unwrap().can_be_cut);
    connection.finish(now, Outcome::Refused(Refusal::Unavailable("no room".into())), &mut outbox);
    assert_eq!(outbox.chunk(), b"-UNAVAILABLE a (no room)\r\n-UNAVAILABLE b (no room)\r\n");
}

#[test]
fn a_read_that_is_crowded_out_within_its_own_room_is_asked_again() {
    let Bench { mut connection, mut outbox, now, .. } = Bench::new();
    connection.push(Spec::find(b"GET"), "GET".into(), [Bytes::from("a")].into(), true);
    let mut rooms = Vec::new();
    while let Some(batch) = connection.next_batch(now, &mut outbox) {
        assert!(rooms.last() < Some(&batch.reply_bytes), "{rooms:?}");
        rooms.push(batch.reply_bytes);
        let (values, dating, servers) = (Err(Refusal::Overflow(1)), Default::default(), Vec::new());
        let answered = Answered { values, value_bytes: 1, dating, servers };
        connection.finish(now, Outcome::Answered(vec![answered]), &mut outbox);
    }
    assert!(rooms.len() > 1);
    assert_eq!(outbox.chunk(), b"-UNAVAILABLE a (overloaded)\r\n");
}

#[test]
fn a_watch_of_any_keys_guards_a_transaction_on_any_others() {
    let mut bench = Bench::new();
    let transaction = "MULTI, INCR c, RENAME c d, EXEC";
    assert!(bench.ask(&format!("WATCH a b, SET b 1, WATCH b, {transaction}")).ends_with("*-1"));
    assert!(bench.ask(&format!("WATCH a, WATCH b, {transaction}")).ends_with("*2 :1 +OK"));
    assert!(bench.ask("WATCH a, SET a 1, MULTI, EXEC").ends_with("*-1"));
    assert!(bench.ask("WATCH a, SET a 2, MULTI, GET a, EXEC").ends_with("*-1"));
}

#[test]
fn a_watch_that_failed_lets_no_transaction_run() {
    let mut bench = Bench::new();
    assert!(bench.ask("WATCH a down, MULTI, INCR a, EXEC").ends_with("its WATCH failed."));
    assert!(bench.ask("WATCH down, WATCH a, MULTI, INCR a, EXEC").ends_with("*-1"));
    assert!(bench.ask("WATCH down, UNWATCH, MULTI, INCR a, EXEC").ends_with("*1 :1"));
}

#[test]
fn nor_does_one_that_was_not_admitted() {
    let mut bench = Bench::new();
    assert!(bench.ask("WATCH, MULTI, INCR a, EXEC").ends_with("its WATCH failed."));
    assert!(bench.ask("SELECT, GET a").ends_with("SELECT was refused"));
}

#[test]
fn a_transaction_that_writes_or_publishes_has_one_deadline_for_all_its_tasks() {
    for first in ["INCR a", "PUBLISH up 1"] {
        let (mut bench, silent) = (Bench::new(), repeated(9, |_| "TIME, PUBLISH down 1".into()));
        let replies = bench.ask(&format!("MULTI, {first}, {silent}, EXEC"));
        assert!(replies.contains("*19 :") && replies.matches(" -UN").count() == 16, "{replies}");
        assert!(bench.now - Time::ZERO <= DEADLINE / 3 * 4, "{:?}", bench.now);
    }
}

#[test]
fn so_has_one_that_only_reads_before_it_publishes() {
    let mut bench = Bench::new();
    bench.ask("MULTI, GET a, KEYS a, DBSIZE, PUBLISH up 1, EXEC");
    assert_eq!(bench.batches.iter().filter(|it| *it == "t1").count(), 2, "{:?}", bench.batches);
}

#[test]
fn a_long_transaction_sends_all_its_messages_in_time() {
    let (mut bench, pairs) =
        (Bench::new(), repeated(10_000, |at| format!("SET k{at} 1, PUBLISH c {at}")));
    assert!(bench.ask(&format!("MULTI, {pairs}, EXEC")).ends_with(&" +OK :1".repeat(10_000)));
}

#[test]
fn a_transaction_that_publishes_commits_only_in_its_turn() {
    let mut bench = Bench::new();
    assert!(
        bench
            .ask("MULTI, PUBLISH c 1, TIME, INCR a, PUBLISH c 2, EXEC")
            .ends_with("*4 :1 :1 :1 :1")
    );
    assert_eq!(bench.batches, ["H1", "C1", "m1", "t1", "M1"]);
    let replies = bench.ask("MULTI, INCR held, PUBLISH c 1, EXEC, GET held");
    assert!(replies.ends_with("-UNAVAILABLE held (no turn) $-1"), "{replies}");
    bench.ask("MULTI, PUBLISH c 1, PUBLISH c 2, EXEC");
    assert_eq!(bench.batches, ["M1"], "it has no keys");
}

#[test]
fn a_transaction_that_has_done_nothing_fails_whole_with_its_task() {
    let mut bench = Bench::new();
    for commands in ["KEYS down, INCR a", "GET a, KEYS down"] {
        let replies = bench.ask(&format!("MULTI, {commands}, EXEC, GET a"));
        assert_eq!(replies, "+OK +QUEUED +QUEUED -UNAVAILABLE $-1");
    }
}

#[test]
fn a_task_or_a_pattern_that_passes_a_limit_aborts_its_transaction() {
    let (mut bench, long) = (Bench::new(), "x".repeat((1 << 20) + 1));
    for command in [
        "PUBLISH a @",
        "SPUBLISH @ a",
        "PUBSUB NUMSUB @",
        "PUBSUB CHANNELS @",
        "KEYS @",
        "SCAN 0 MATCH @",
        "SCRIPT LOAD @",
        "SSCAN set 0 MATCH @",
    ] {
        let passing = command.replace('@', &long);
        let replies = bench.ask(&format!("MULTI, SADD set 1, {passing}, EXEC, EXISTS set"));
        assert!(replies.contains("+QUEUED -") && replies.ends_with(" :0"), "{command}: {replies}");
    }
}

#[test]
fn a_command_on_a_whole_database_runs_before_or_after_its_transactions_commit() {
    let mut bench = Bench::new();
    assert!(
        bench.ask("MULTI, DBSIZE, SET a 1, SET b 1, DBSIZE, EXEC").ends_with("*4 :0 +OK +OK :2")
    );
    assert_eq!(bench.batches, ["t1", "C1", "t1"]);
    bench.ask("MULTI, DBSIZE, GET a, DBSIZE, EXEC");
    assert_eq!(bench.batches, ["T1", "C1", "T1"], "only one beside a write has a deadline");
    assert!(bench.ask("MULTI, DEL a, DBSIZE, DEL b, EXEC").contains("-EXECABORT"));
    assert!(bench.ask("WATCH a, DEL a, MULTI, FLUSHDB, EXEC").ends_with("*-1"));
    assert_eq!(bench.batches, ["C1"; 3], "the flush ran in spite of the watch");
}

#[test]
fn a_query_counts_its_servers_across_batches_and_apart_from_the_next() {
    let mut bench = Bench::new();
    assert!(bench.ask("GET a, SET z 1, MGET b a, HUDDLE.LAST").ends_with(" :2"));
    assert_eq!(bench.ask("GET a, HUDDLE.FETCH z z, HUDDLE.LAST"), "$-1 *2 :1 *2 $1 1 $1 1 :1");
    assert_eq!(bench.ask("HUDDLE.FETCH a down z"), "-UNAVAILABLE down MISSING a");
}

#[test]
fn so_it_does_the_servers_from_which_its_joins_read_their_items_again() {
    let mut bench = Bench::new();
    for key in ["a", "b", "c", "d", "e"] {
        bench.ask(&format!("SADD {key} {}", "x".repeat(900_000)));
    }
    let joins = "SINTERCARD 1 a, SINTERCARD 1 b, SINTERCARD 1 c, SINTERCARD 1 d, SINTERCARD 1 e";
    let replies = bench.ask(&format!("{joins}, HUDDLE.LAST, GET z, HUDDLE.LAST"));
    assert!(bench.batches.contains(&"J1".into()), "set-up: {:?}", bench.batches);
    assert_eq!(replies, ":1 :1 :1 :1 :1 :6 $-1 :1");
}

#[test]
fn a_query_is_one_answer_however_often_it_is_tried_and_none_if_it_fails() {
    let mut bench = Bench::new();
    bench.ask(&format!("SET large {}", "x".repeat(2 << 20)));
    bench.spare_bytes = 0;
    for (pipeline, answers, is_tried_again) in [
        ("GET large", 1, true),
        ("GET a, GET b", 1, false),
        ("HUDDLE.FETCH a, HUDDLE.FETCH b", 2, false),
        ("MGET a down", 0, false),
    ] {
        bench.ask(pipeline);
        assert_eq!(std::mem::take(&mut bench.outbox.answers), answers, "{pipeline}");
        assert_eq!(bench.batches.len() > 1, is_tried_again, "{pipeline}");
    }
}

#[test]
fn reads_inside_a_commit_count_the_servers_of_their_own_keys() {
    let mut bench = Bench::new();
    for (pipeline, fanout) in [
        ("SET y 1, MGET a b c, SET z 1", 3),
        ("WATCH y, MULTI, MGET a b c, EXEC", 3),
        ("MULTI, SET y 1, MGET a b, EXISTS c, SET z 1, EXEC", 3),
        ("MULTI, MGET a b down, SET z 1, EXEC", 3),
        ("MULTI, MGET a b, RENAME y z, EXEC", 2),
        ("WATCH w, MULTI, MGET a b, RENAME y z, EXEC", 2),
        ("MSET a 1 b 1", 1),
        ("RENAME x y, MGET a b, RENAME y z", 2),
    ] {
        bench.ask("GET x");
        let replies = bench.ask(&format!("{pipeline}, HUDDLE.LAST"));
        assert!(replies.ends_with(&format!(" :{fanout}")), "{pipeline}: {replies}");
    }
    bench.ask("SET lost 1");
    assert!(bench.ask("GET lost, HUDDLE.LAST").ends_with(" :0"), "it was held back");
}

#[test]
fn queries_side_by_side_go_again_if_one_before_them_may_have_seen_a_later_state() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("HUDDLE.FETCH a, HUDDLE.FETCH busy"), "-MISSING a -MISSING busy");
    assert_eq!(bench.batches, ["Q2"]);
    assert_eq!(bench.ask("HUDDLE.FETCH busy, HUDDLE.FETCH a"), "-MISSING busy -MISSING a");
    assert_eq!(bench.batches, ["Q2", "Q1"]);
    let mut bench = Bench::new();
    bench.ask("HUDDLE.FETCH busy, GET a, GET b");
    assert_eq!(bench.batches, ["Q3", "Q2"], "a snapshot goes again whole");
}

#[test]
fn so_they_do_if_one_before_them_has_begun_after_them() {
    for (pipeline, batches) in [
        ("HUDDLE.FETCH late, HUDDLE.FETCH a", &["Q2", "Q1"][..]),
        ("MGET a late, HUDDLE.LAST, GET a, GET b", &["Q3", "Q2"]),
        ("HUDDLE.FETCH late, HUDDLE.FETCH late, HUDDLE.FETCH a", &["Q3", "Q1"]),
        ("HUDDLE.FETCH a, HUDDLE.FETCH late, HUDDLE.FETCH late", &["Q3"]),
    ] {
        let mut bench = Bench::new();
        bench.ask(pipeline);
        assert_eq!(bench.batches, batches, "{pipeline}");
    }
}

#[test]
fn the_queries_of_a_backlog_go_again_as_one_unless_they_were_one_snapshot() {
    let mut bench = Bench::new();
    let mut batches = |pipeline: &str| {
        bench.connection.note_backlog();
        bench.ask(pipeline);
        bench.batches.clone()
    };
    assert_eq!(batches("MGET a b, MGET c d"), ["Q2"]);
    assert_eq!(batches("MGET a b, MGET c busy"), ["Q2", "Q2"]);
    assert_eq!(batches("GET busy, MGET x y, PING, GET d"), ["Q3", "Q3"]);
    assert_eq!(batches("GET a, MULTI, GET b, GET c, EXEC, EXISTS d busy"), ["Q3", "Q3"]);
    assert_eq!(batches(&repeated(3000, |_| "MGET a busy".into())), ["Q3000", "Q3000"]);
}

#[test]
fn placement_learns_from_the_queries_of_a_deep_backlog() {
    for (key, waves) in [("calm", &[40; 5][..]), ("busy", &[40, 0]), ("down", &[40, 0])] {
        let mut bench = Bench::new();
        bench.connection.note_backlog();
        let replies = bench.ask(&repeated(200, |_| format!("MGET {key}{}", " a".repeat(99))));
        assert_eq!(
            replies.matches(if key == "down" { "-UNAVAILABLE down" } else { "*100" }).count(),
            200
        );
        assert_eq!(bench.waves, waves, "{key}");
        assert!(bench.longest_silence <= DEADLINE / 3 * 4);
    }
}

#[test]
fn reads_that_use_up_each_others_work_go_again_with_their_whole_run() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask("GET a, LLEN long, LPOS long x, GET b"), "$-1 :0 $-1 $-1");
    assert_eq!(bench.batches, ["Q4", "Q4"]);
    assert!(bench.ask("MULTI, LPOS long x, LLEN long, EXEC").ends_with("*2 $-1 :0"));
}

#[test]
fn a_backlog_of_queries_that_meet_writes_is_read_little_more_than_once() {
    let mut bench = Bench::new();
    let fetch = |at| format!("HUDDLE.FETCH a b c {}", if at % 3 == 0 { "busy" } else { "calm" });
    bench.ask(&repeated(3, fetch));
    bench.ask(&repeated(300, fetch));
    let asked: usize = bench.batches.iter().map(|it| it[1..].parse::<usize>().unwrap()).sum();
    assert!(asked <= 375 && bench.batches.len() < 300, "{:?}", bench.batches);
}

#[test]
fn the_error_of_a_wide_transaction_is_short() {
    let mut bench = Bench::new();
    let replies =
        bench.ask(&format!("MULTI, {}, EXEC", repeated(500, |at| format!("INCR down{at}"))));
    let error = replies.rsplit_once(" -").unwrap().1;
    assert!(
        error.starts_with("UNAVAILABLE down0 down1 ")
            && error.ends_with("@*")
            && error.len() <= 250
    );
}

#[test]
fn a_failed_scan_of_what_may_be_phpredis_never_looks_complete() {
    for scan in ["SCAN 0", "HSCAN down 0 COUNT 5", "SSCAN down 0", "ZSCAN down 0"] {
        let mut bench = Bench::new();
        assert_eq!(bench.ask(scan), "*2 $18 9007199254740991.0 *0");
        assert_eq!(bench.ask(&scan.replace(" 0", " 9007199254740991")), "");
        assert!(bench.connection.is_broken());
    }
    for state in ["PING", "SELECT 1", "SELECT 0", "WATCH a", "AUTH default any"] {
        let [mut phpredis, mut other] = [(); 2].map(|()| {
            let mut bench = Bench::new();
            bench.ask(state);
            assert_eq!(bench.ask("SCAN 17"), "*2 $4 17.0 *0");
            assert_eq!(bench.ask("SCAN 0"), "*2 $18 9007199254740991.0 *0");
            bench
        });
        assert_eq!(phpredis.ask("SCAN 9007199254740991"), "");
        assert!(phpredis.connection.is_broken());
        assert_eq!(other.ask("SCAN 9007199254740991.0"), "-UNAVAILABLE (at 0)");
        assert!(!other.connection.is_broken());
    }
    assert_eq!(Bench::new().ask("SCAN 9007199254740991, PING"), "-UNAVAILABLE (at 0) +PONG");
    assert_eq!(Bench::new().ask("scan 0"), "-UNAVAILABLE (at 0)");
    for greeting in ["HELLO 3", "CLIENT SETINFO LIB-NAME other"] {
        let mut bench = Bench::new();
        bench.ask(greeting);
        assert_eq!(bench.ask("SCAN 0"), "-UNAVAILABLE (at 0)");
    }
}

#[test]
fn after_a_watched_transaction_of_unknown_outcome_the_next_watch_fails_once() {
    let mut bench = Bench::new();
    assert!(bench.ask("WATCH lost, MULTI, INCR lost, EXEC").ends_with("-UNKNOWN lost"));
    bench.connection.resolve(DoubtId(7));
    assert_eq!(bench.ask("WATCH lost"), "-UNKNOWN lost");
    assert_eq!(bench.ask("UNWATCH, WATCH lost"), "+OK +OK");
}

#[test]
fn a_pipelines_commit_says_which_steps_must_take_effect_together() {
    let mut bench = Bench::new();
    for command in "INCR a,MGET b c,MSET d 1 e 1,MULTI,GET f,INCR g,EXEC".split(',') {
        let mut words = split_words(command.as_bytes()).unwrap();
        bench.connection.push(Spec::find(&words[0]), words.remove(0), words.into(), false);
    }
    let work = bench.connection.next_batch(bench.now, &mut bench.outbox).unwrap().work;
    assert!(matches!(&work, Work::Commit(it) if *it.units == [0, 1, 2, 3, 3, 5, 5]), "{work:?}");
}

#[test]
fn a_transaction_that_has_committed_sends_its_messages_first_and_loses_no_join_to_its_deadline() {
    let (mut bench, long) = (Bench::new(), "x".repeat(300_000));
    bench.ask(&format!("SADD a {long}"));
    let replies = bench.ask("MULTI, SINTERCARD 1 a, SINTERCARD 1 a, DEL a, PUBLISH c 1, EXEC");
    assert!(replies.ends_with("*4 :1 :1 :1 :1"), "{replies}");
    assert!(
        bench.batches.ends_with(&["C1", "M1", "J1", "J1"].map(String::from)),
        "{:?}",
        bench.batches
    );
}
