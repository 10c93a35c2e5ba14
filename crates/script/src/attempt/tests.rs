//! Attempts on a store in memory, with other writers between their steps.

use std::collections::BTreeMap;

use huddle_commands::{Command, Keys, Stored, find};
use huddle_wire::CellId;

use super::*;
use crate::performing::perform_with;
use crate::{Script, perform};

/// One cell. An entry without bytes is a watch's placeholder.
#[derive(Default)]
struct Store {
    items: BTreeMap<Bytes, (Option<Bytes>, u64)>,
    index: u64,
    millis: i64,
    /// How far ahead another cell may be.
    unheard_millis: i64,
    commits: usize,
}

/// An attempt, and what it does next.
struct Caller(Attempt, Next);

impl Store {
    fn set(&mut self, key: impl Into<Bytes>, value: &str) {
        self.index += 1;
        self.items.insert(
            key.into(),
            (Some(Stored::string(value.as_bytes()).encode().into()), self.index),
        );
    }

    fn get(&self, key: &str) -> Option<&[u8]> {
        Some(Stored::parse(self.items.get(key.as_bytes())?.0.as_ref()?).payload)
    }

    fn expiry(&self, key: &str) -> i64 {
        Stored::parse(self.items[key.as_bytes()].0.as_ref().unwrap()).expires_at.unwrap().0
    }

    fn version(&self, key: &Bytes) -> Option<Version> {
        let (stored, index) = self.items.get(key)?;
        Some(Version { cell: CellId(0), index: *index, exists: stored.is_some() })
    }

    fn read(&mut self, keys: &[Bytes]) -> Vec<Seen> {
        self.millis += 1;
        let seen = |key: &Bytes| Seen {
            stored: self.items.get(key).and_then(|item| item.0.clone()),
            version: self.version(key).filter(|it| it.exists).unwrap_or(Version::ABSENT),
            wall_time: UnixMillis(self.millis),
            doubt_millis: 0,
        };
        keys.iter().map(seen).collect()
    }

    /// By how much the commit has missed its instant, if it has.
    fn refuse_if_late(&mut self, commit: &Commit) -> Option<Duration> {
        let instant = commit.instant.filter(|it| it.0 <= self.millis)?;
        self.commits += 1;
        Some(UnixMillis(self.millis).since(instant))
    }

    fn commit(&mut self, commit: &Commit) -> Option<Committed> {
        (self.index, self.commits) = (self.index + 1, self.commits + 1);
        let holds = |(key, expected): &(Bytes, Version)| match self.version(key) {
            version if *expected == Version::ABSENT => version.is_none_or(|it| !it.exists),
            version => version == Some(*expected),
        };
        commit.expected.iter().all(holds).then_some(())?;
        commit.due_before.is_none_or(|it| self.millis + self.unheard_millis < it.0).then_some(())?;
        self.millis = commit.instant.map_or(self.millis, |it| it.0);
        let mut keys = Keys::new(UnixMillis(self.millis), 0, usize::MAX);
        for step in &commit.steps {
            keys.load(step.key.clone(), self.items.get(&step.key).and_then(|item| item.0.clone()));
            keys.run(step).unwrap();
        }
        for (key, stored) in keys.into_changes() {
            self.items.remove(&key);
            self.items.extend(stored.map(|stored| (key, (Some(stored.into()), self.index))));
        }
        let watch = |key: &Bytes| {
            self.items.entry(key.clone()).or_insert((None, self.index));
            self.version(key).unwrap()
        };
        Some(Committed {
            replies: Vec::new(),
            versions: commit.watched.iter().map(watch).collect(),
        })
    }
}

impl Caller {
    fn of(task: Task, watched: Vec<(Bytes, Version)>) -> Self {
        let given =
            Circumstances { watched, reply_bytes_max: usize::MAX, ..Circumstances::default() };
        let (attempt, next) = Attempt::begin([task].into(), given);
        Self(attempt, next)
    }

    fn script(text: &'static str, keys: &[&'static str]) -> Self {
        let keys = keys.iter().map(|&key| key.into()).collect();
        let script = Script { text: text.into(), keys, may_write: true, ..Script::default() };
        Self::of(Task::Script(script.into()), Vec::new())
    }

    /// One that is expected only to read.
    fn reader(text: &'static str, keys: &[&'static str]) -> Self {
        let Self(Attempt { tasks, given, .. }, _) = Self::script(text, keys);
        let (attempt, next) =
            Attempt::begin(tasks, Circumstances { will_only_read: true, ..given });
        Self(attempt, next)
    }

    /// Takes steps until the next is one that `stops`, or the end.
    fn run_until(&mut self, store: &mut Store, stops: impl Fn(&Next) -> bool) {
        let Self(attempt, next) = self;
        while !stops(next) {
            *next = match &*next {
                Next::Read(keys) if attempt.is_query() => {
                    let (version, wall_time) = (Version::ABSENT, UnixMillis(0));
                    let items = store.read(keys).into_iter();
                    attempt.seen(items.map(|it| Seen { version, wall_time, ..it }).collect(), None)
                }
                Next::Read(keys) => attempt.seen(store.read(keys), None),
                Next::Lock(lock) => attempt.seen(store.read(&lock.keys), Some(Rank::default())),
                Next::Run(work) => attempt.ran(perform(work, &drop).ending),
                Next::Commit { commit } if let Some(by) = store.refuse_if_late(commit) => {
                    attempt.missed_instant(by)
                }
                Next::Commit { commit, .. } => match store.commit(commit) {
                    Some(committed) => attempt.committed(committed),
                    None => attempt.conflicted(),
                },
                Next::End(_) | Next::Changed => return,
            };
        }
    }

    /// Runs it up to the commit that would end it.
    fn pause(mut self, store: &mut Store) -> Self {
        self.run_until(
            store,
            |next| matches!(next, Next::Commit { commit, .. } if commit.watched.is_empty()),
        );
        self
    }

    fn finish(mut self, store: &mut Store) -> Reply {
        self.run_until(store, |_| false);
        let Next::End(result) = self.1 else { panic!("{:?}", self.1) };
        result.map_or_else(|stop| Reply::Error(stop.error), |mut replies| replies.remove(0))
    }
}

fn rename(watched: Vec<(Bytes, Version)>) -> Caller {
    let command =
        Command::new(find(b"rename").unwrap(), Default::default(), vec!["a".into(), "b".into()]);
    Caller::of(Task::Command(command.unwrap()), watched)
}

#[test]
fn a_script_that_reads_one_key_needs_no_commit() {
    let store = &mut Store::default();
    store.set("a", "1");
    assert_eq!(
        Caller::script("return redis.call('GET', 'a')", &[]).finish(store),
        Reply::bulk("1")
    );
    assert_eq!(store.commits, 0);
}

#[test]
fn a_script_that_outlives_an_expiry_which_it_has_set_and_relied_on_runs_again() {
    for text in [
        "redis.call('SET', 'a', 1, 'PXAT', 100) return redis.call('EXISTS', 'a')",
        "redis.call('TIME') redis.call('PEXPIREAT', 'a', 100) return redis.call('COPY', 'a', 'b')",
    ] {
        for (delay_millis, found) in [(0, 1), (100, 0)] {
            let store = &mut Store::default();
            store.set("a", "1");
            let caller = Caller::script(text, &["a", "b"]).pause(store);
            store.millis += delay_millis;
            assert_eq!(caller.finish(store), Reply::Integer(found), "{text}");
        }
    }
}

#[test]
fn an_expiry_that_it_has_only_set_is_no_deadline_but_one_that_moves_with_the_time_is() {
    let moving = "redis.call('PEXPIREAT', 'a', math.floor(redis.call('TIME')[2] / 1000) + 1)
        return redis.call('EXISTS', 'a')";
    let copied = "redis.call('PEXPIRE', 'a', 50) redis.call('PEXPIREAT', 'a', redis.call('PEXPIRETIME', 'a') + 1)
        return redis.call('EXISTS', 'a')";
    let only_set = "return redis.call('PEXPIREAT', 'a', 100)";
    for (text, commits) in [(only_set, 1), (moving, 3), (copied, 3)] {
        let store = &mut Store::default();
        store.set("a", "1");
        let mut caller = Caller::script(text, &["a"]).pause(store);
        store.millis += 100;
        caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
        let caller = caller.pause(store);
        store.millis += 100;
        assert_eq!((caller.finish(store), store.commits), (Reply::Integer(1), commits), "{text}");
    }
}

#[test]
fn a_fixed_expiry_stays_a_deadline_behind_one_that_moves() {
    let text = "redis.call('PEXPIREAT', 'a', math.floor(redis.call('TIME')[2] / 1000) + 1)
        redis.call('PEXPIREAT', 'b', 150) return redis.call('EXISTS', 'a', 'b')";
    let store = &mut Store::default();
    ["a", "b"].into_iter().for_each(|key| store.set(key, "1"));
    let mut caller = Caller::script(text, &["a", "b"]).pause(store);
    store.millis += 100;
    caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
    let caller = caller.pause(store);
    store.millis += 100;
    assert_eq!(caller.finish(store), Reply::Integer(1));
}

#[test]
fn so_does_the_end_of_the_next_round() {
    let text =
        "redis.call('EXPIREAT', 'a', redis.call('TIME')[1] + 1) return redis.call('EXISTS', 'a')";
    let store = &mut Store::default();
    store.set("a", "1");
    let mut caller = Caller::script(text, &["a"]).pause(store);
    store.millis += 1000;
    caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
    let caller = caller.pause(store);
    store.millis += 1000;
    caller.finish(store);
    assert!(store.millis < store.expiry("a"), "it outlived the round");
}

#[test]
fn calls_that_keep_missing_an_expiry_are_parted_only_if_that_can_help() {
    let reads_first = "local found = redis.call('EXISTS', 'a')
        redis.call('SET', 'a', 1, 'PXAT', math.floor(redis.call('TIME')[2] / 1000) + 1) return found";
    let reads_last =
        "redis.call('SET', 'a', 1, 'PXAT', math.floor(redis.call('TIME')[2] / 1000) + 1)
        return redis.call('EXISTS', 'a')";
    let (shared, own) = (Some(Lateness::Shared), Some(Lateness::Own));
    for (text, units, in_the_end) in
        [(reads_first, [0, 1], shared), (reads_first, [0, 0], own), (reads_last, [0, 1], own)]
    {
        let script = Script { text: text.into(), may_write: true, ..Script::default() };
        let tasks = vec![Task::Script(script.into()); 2];
        let store = &mut Store { unheard_millis: 100, ..Store::default() };
        store.set("a", "1");
        let given =
            Circumstances { units: units.into(), reply_bytes_max: 100, ..Default::default() };
        let (attempt, next) = Attempt::begin(tasks.into(), given);
        let mut caller = Caller(attempt, next);
        for lateness in [None, in_the_end] {
            caller = caller.pause(store);
            caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
            assert!(caller.0.has_conflicted());
            assert_eq!(caller.0.lateness(), lateness, "{units:?} of {text}");
        }
    }
}

#[test]
fn after_a_conflict_the_keys_are_locked_and_the_newer_value_is_moved() {
    let store = &mut Store::default();
    store.set("a", "old");
    let mut caller = rename(Vec::new()).pause(store);
    store.set("a", "new");
    caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
    assert!(matches!(&caller.1, Next::Lock(lock) if lock.keys == ["a", "b"]), "{:?}", caller.1);
    assert_eq!(caller.finish(store), Reply::OK);
    assert_eq!([store.get("a"), store.get("b")], [None, Some(&b"new"[..])]);
}

#[test]
fn only_the_locks_that_its_commit_has_not_ended_are_freed_afterwards() {
    for (keys, left) in [(&["a"][..], None), (&["a", "idle"], Some(vec![Bytes::from("idle")]))] {
        let store = &mut Store::default();
        let mut caller = Caller::script("return redis.call('INCR', 'a')", keys).pause(store);
        store.set("a", "1");
        caller.run_until(store, |_| false);
        let rank = Some(Rank::default());
        assert_eq!(
            caller.0.into_unlock(),
            left.map(|keys| Lock { keys, rank, hold: Duration::ZERO, is_bare: false })
        );
    }
}

#[test]
fn only_a_change_to_a_watched_key_ends_a_watched_transaction() {
    for (changed, is_ended) in [("a", false), ("watched", true)] {
        let store = &mut Store::default();
        ["a", "watched"].into_iter().for_each(|key| store.set(key, "1"));
        let watched = vec![("watched".into(), store.version(&"watched".into()).unwrap())];
        let mut caller = rename(watched).pause(store);
        store.set(changed, "2");
        caller.run_until(store, |_| false);
        assert_eq!(
            (matches!(caller.1, Next::Changed), store.get("b").is_none()),
            (is_ended, is_ended)
        );
    }
}

#[test]
fn no_reply_or_error_comes_from_records_that_never_existed_together() {
    for text in [
        "return redis.call('GET', 'a') + redis.call('GET', 'b')",
        "assert(redis.call('GET', 'a') + redis.call('GET', 'b') == 10) return 10",
        "if redis.call('GET', 'a') + redis.call('GET', 'b') ~= 10 then string.rep('x', 2^27) end return 10",
    ] {
        let store = &mut Store::default();
        store.set("a", "10");
        store.set("b", "0");
        let mut caller = Caller::script(text, &["a"]);
        caller.run_until(store, |next| matches!(next, Next::Read(keys) if keys == &["b"]));
        store.set("a", "3");
        store.set("b", "7");
        assert_eq!(caller.finish(store), Reply::Integer(10), "{text}");
    }
}

#[test]
fn a_chain_of_undeclared_keys_is_followed() {
    let store = &mut Store::default();
    [("a", "b"), ("b", "c"), ("c", "d")].into_iter().for_each(|(key, next)| store.set(key, next));
    let text = "local key = 'a' while redis.call('EXISTS', key) == 1 do key = redis.call('GETDEL', key) end return key";
    assert_eq!(Caller::script(text, &[]).finish(store), Reply::bulk("d"));
    assert!(store.items.is_empty());
}

const WRITE_TIME: &str =
    "local micros = redis.call('TIME')[2] redis.call('SET', 'k', micros) return tonumber(micros)";
const READ_TIME: &str = "redis.call('GET', 'k') return tonumber(redis.call('TIME')[2])";

#[test]
fn a_script_that_saw_an_earlier_time_does_not_write_after_one_that_only_read_a_later() {
    for (exists, keys) in [(true, &["k"][..]), (false, &["k"]), (true, &[]), (false, &[])] {
        let store = &mut Store::default();
        exists.then(|| store.set("k", "0"));
        let early = Caller::script(WRITE_TIME, keys).pause(store);
        let (read, written) = (Caller::script(READ_TIME, keys).finish(store), early.finish(store));
        assert!(
            matches!((&read, &written), (Reply::Integer(read), Reply::Integer(written)) if written > read)
        );
    }
}

/// Bug 565.
#[test]
fn a_script_takes_effect_at_the_time_that_it_has_seen_however_slow_its_commits_are() {
    for (text, delay_millis) in
        [(WRITE_TIME, 0), (WRITE_TIME, 7), (WRITE_TIME, 120), (READ_TIME, 7)]
    {
        let store = &mut Store::default();
        store.set("k", "0");
        let mut caller = Caller::script(text, &["k"]).pause(store);
        while matches!(caller.1, Next::Commit { .. }) {
            store.millis += delay_millis;
            caller.run_until(store, |next| !matches!(next, Next::Commit { .. }));
            caller = caller.pause(store);
        }
        assert_eq!(caller.finish(store), Reply::Integer(store.millis % 1000 * 1000));
        assert!(store.commits <= 4, "{} commits", store.commits);
    }
}

/// Bug 638.
#[test]
fn a_miss_lengthens_its_lead_only_if_no_other_script_can_have_caused_that() {
    let store = &mut Store::default();
    store.set("k", "0");
    let mut caller = Caller::script(WRITE_TIME, &["k"]).pause(store);
    let leads = [(); 2].map(|()| {
        store.millis += 50;
        caller.run_until(store, |next| matches!(next, Next::Lock(_)));
        let lead = caller.0.lead();
        caller.run_until(store, |next| matches!(next, Next::Commit { .. }));
        lead.as_millis()
    });
    assert!(leads[0] == 1 && leads[1] > 50, "{leads:?}");
}

/// Bug 636. It sees the time as over only when that is ahead, and then touches no key.
#[test]
fn one_that_needs_no_commit_still_waits_for_that_time() {
    let store = &mut Store::default();
    store.set("k", "0");
    let bid = "local micros = tonumber(redis.call('TIME')[2])
        if micros > 1000 * ARGV_END then return micros end return redis.call('INCR', 'k')";
    let mut caller =
        Caller::script(bid.replace("ARGV_END", &(store.millis + 1).to_string()).leak(), &["k"]);
    caller.run_until(store, |next| matches!(next, Next::End(_)));
    let awaited = caller.0.take_awaited_time();
    let Reply::Integer(micros) = caller.finish(store) else { panic!("it has failed") };
    assert!(micros / 1000 > store.millis, "set-up: it saw no time ahead");
    assert!(awaited > Some(UnixMillis(micros / 1000)), "{awaited:?}");
}

/// Bug 636 too. No commit waits for over a second.
#[test]
fn a_run_that_was_given_up_lengthens_the_next_lock_and_not_the_lead() {
    let store = &mut Store::default();
    store.set("k", "0");
    let mut caller = Caller::script(WRITE_TIME, &["k"]);
    caller.run_until(store, |next| matches!(next, Next::Run(_)));
    caller.0.note_cut_run(Duration::from_millis(50));
    caller.1 = caller.0.conflicted();
    assert!(matches!(&caller.1, Next::Lock(lock) if lock.hold == HOLD_MAX));
    let Next::Commit { commit } = caller.pause(store).1 else { panic!("it has ended") };
    assert!(commit.instant.is_some_and(|it| it.0 < store.millis + 200), "{:?}", commit.instant);
}

#[test]
fn a_script_that_saw_the_time_notices_a_key_that_came_and_went() {
    let store = &mut Store::default();
    let early = Caller::script(WRITE_TIME, &["k"]).pause(store);
    store.set("k", "1");
    store.items.clear();
    store.millis = 500;
    assert!(matches!(early.finish(store), Reply::Integer(500_000..)));
}

#[test]
fn a_watch_notices_a_key_that_came_and_went_within_a_script() {
    let store = &mut Store::default();
    let watch = Commit { watched: vec!["k".into()], ..Commit::default() };
    let version = store.commit(&watch).unwrap().versions[0];
    Caller::script("redis.call('SET', 'k', 1) redis.call('DEL', 'k')", &["k"]).finish(store);
    assert_ne!(store.version(&"k".into()), Some(version));
}

#[test]
fn a_key_may_be_named_after_the_microsecond() {
    let store = &mut Store::default();
    let text = "return redis.call('INCR', 'at:' .. redis.call('TIME')[2])";
    assert_eq!(Caller::script(text, &[]).finish(store), Reply::Integer(1));
    assert_eq!(store.items.values().filter(|item| item.0.is_some()).count(), 1);
}

#[test]
fn commands_give_keys_one_time_to_live_from_one_instant_though_they_have_read_one_of_them() {
    let store = &mut Store::default();
    Caller::script("redis.call('SET', 'a', 1, 'PX', 900)", &["a"]).finish(store);
    let task = |line: &'static str| {
        let mut words = line.split(' ').map(Bytes::from);
        let row = find(&words.next().unwrap()).unwrap();
        Task::Command(Command::new(row, Default::default(), words.collect()).unwrap())
    };
    let tasks = ["pttl a", "pexpire a 500", "set b 1 px 500", "set c 1 px 501"].map(task);
    let given = Circumstances { reply_bytes_max: usize::MAX, ..Circumstances::default() };
    let (attempt, next) = Attempt::begin(tasks.into(), given);
    let caller = Caller(attempt, next).pause(store);
    store.millis += 20;
    caller.finish(store);
    let [a, b, c] = ["a", "b", "c"].map(|key| store.expiry(key));
    assert_eq!([b - a, c - a], [0, 1]);
}

#[test]
fn so_does_a_script() {
    let store = &mut Store::default();
    Caller::script("redis.call('SET', 'a', 1, 'PX', 900)", &["a"]).finish(store);
    let text = "redis.call('PTTL', 'a') redis.call('PEXPIRE', 'a', 500) redis.call('SET', 'b', 1, 'PX', 500)";
    let caller = Caller::script(text, &["a", "b"]).pause(store);
    store.millis += 20;
    caller.finish(store);
    assert_eq!(store.expiry("a"), store.expiry("b"));
}

#[test]
fn a_new_lock_runs_from_the_commit_beside_a_renewal_but_not_beside_a_life_that_is_written_back() {
    for life in ["500", "left"] {
        let store = &mut Store::default();
        Caller::script("redis.call('SET', 'a', 1, 'PX', 900)", &["a"]).finish(store);
        let text = format!(
            "local left = redis.call('PTTL', 'a') redis.call('PEXPIRE', 'a', {life}) redis.call('SET', 'b', 1, 'PX', {life})"
        );
        let (caller, read_at) =
            (Caller::script(text.leak(), &["a", "b"]).pause(store), store.millis);
        let expected = if life == "left" { store.expiry("a") } else { read_at + 520 };
        store.millis += 20;
        caller.finish(store);
        assert_eq!([store.expiry("a"), store.expiry("b")], [expected; 2]);
    }
}

#[test]
fn a_loop_that_relies_on_thousands_of_undeclared_keys_takes_few_runs() {
    const COUNT: i64 = 5000;
    let store = &mut Store::default();
    for id in 1..=COUNT {
        store.set(format!("item:{id}:count"), "2");
        store.set(format!("item:{id}:json"), &format!(r#"{{"price": 3, "maker": {id}}}"#));
        store.set(format!("maker:{id}"), "5");
    }
    for (each, text) in [
        (
            2,
            "local sum = 0 for id = 1, 5000 do sum = sum + redis.call('get', 'item:' .. id .. ':count') end return sum",
        ),
        (
            6,
            "local sum = 0 for id = 1, 5000 do
            local item = cjson.decode(redis.call('get', 'item:' .. id .. ':json'))
            sum = sum + item.price * redis.call('get', 'item:' .. id .. ':count') end return sum",
        ),
        (
            5,
            "local sum = 0 for id = 1, 5000 do
            local item = cjson.decode(redis.call('get', 'item:' .. id .. ':json'))
            sum = sum + redis.call('get', 'maker:' .. item.maker) end return sum",
        ),
    ] {
        let (mut caller, runs) = (Caller::script(text, &[]), std::cell::Cell::new(0));
        caller.run_until(store, |next| {
            runs.update(|count| count + usize::from(matches!(next, Next::Run(_))));
            assert!(runs.get() <= 12, "{text}");
            false
        });
        assert_eq!(caller.finish(store), Reply::Integer(each * COUNT));
    }
}

#[test]
fn the_first_lock_outlasts_the_run_that_met_a_conflict() {
    for took in [1, 600, 1300].map(Duration::from_millis) {
        let store = &mut Store::default();
        let mut caller = Caller::script("return redis.call('incr', KEYS[1])", &["a"]).pause(store);
        caller.0.note_run_time(took);
        store.set("a", "1");
        caller.run_until(store, |next| matches!(next, Next::Lock(_)));
        assert!(matches!(&caller.1, Next::Lock(lock) if lock.hold > took), "{:?}", caller.1);
    }
}

/// Bug 482: a lock without a rank gets a new one, so all commits that have begun since the script did go first.
#[test]
#[should_panic(expected = "it has lost its place")]
fn that_lock_is_as_old_as_its_script() {
    let store = &mut Store::default();
    let mut caller = Caller::script("return redis.call('incr', KEYS[1])", &["a"]).pause(store);
    store.set("a", "1");
    caller.run_until(store, |next| matches!(next, Next::Lock(_)));
    let Next::Lock(lock) = &caller.1 else { panic!("set-up: it met a conflict") };
    assert!(lock.rank.is_some(), "it has lost its place");
}

#[test]
fn a_stand_in_that_names_itself_soon_ends_its_run() {
    let store = &mut Store::default();
    (1..40).for_each(|id| store.set(format!("node:{id}"), &(id + 1).to_string()));
    let mut caller = Caller::script(
        "local id, steps = 1, 0
        while id and steps < 100 do id, steps = redis.call('get', 'node:' .. id), steps + 1 end
        return id and redis.call('get', 'went round') or steps",
        &[],
    );
    let trials = std::cell::Cell::new(0);
    caller.run_until(store, |next| {
        assert!(!matches!(next, Next::Read(keys) if keys.contains(&"went round".into())));
        trials.update(|it| it + u32::from(matches!(next, Next::Run(work) if work.uses_stand_ins)));
        false
    });
    assert!(trials.get() <= 5);
    assert_eq!(caller.finish(store), Reply::Integer(40));
}

#[test]
fn a_chain_of_undeclared_keys_does_not_take_a_run_for_each() {
    let store = &mut Store::default();
    (1..1000).for_each(|id| store.set(format!("node:{id}"), &(id + 1).to_string()));
    let text = "local id, count = 1, 0
        while id do id, count = redis.call('get', 'node:' .. id), count + 1 end return count";
    let mut caller = Caller::script(text, &[]);
    for _ in 0..12 {
        caller.run_until(store, |next| matches!(next, Next::Run(_)));
        let Next::Run(work) = &caller.1 else {
            return assert_eq!(caller.finish(store), Reply::Integer(1000));
        };
        let scout = |key: &Bytes| Some(store.items.get(key).and_then(|item| item.0.clone()));
        let ran = perform_with(work, &drop, work.may_scout.then_some(&scout));
        caller.1 = caller.0.ran(ran.ending);
    }
    panic!("it takes a run for each");
}

/// Adds to `sum` for each `id` up to 100, and fails unless a dozen runs are enough.
fn sum_in_few_runs(store: &mut Store, turn: &str) -> Reply {
    let text = format!("local sum = 0 for id = 1, 100 do {turn} end return sum");
    let (mut caller, runs) = (Caller::script(text.leak(), &[]), std::cell::Cell::new(0));
    caller.run_until(store, |next| {
        runs.update(|count| count + usize::from(matches!(next, Next::Run(_))));
        assert!(runs.get() <= 12, "too many runs: {turn}");
        false
    });
    caller.finish(store)
}

#[test]
fn a_loop_with_many_commands_on_each_key_takes_few_runs() {
    for each in [
        "sum = sum + redis.call('getrange', 'day:' .. id, at, at)",
        "sum = sum + redis.call('get', 'day:' .. id):sub(1, 1)",
        "sum = sum + redis.call('getrange', 'day:' .. id, at, at) redis.call('incr', 'new:' .. id)",
    ] {
        let store = &mut Store::default();
        (1..=100).for_each(|id| store.set(format!("day:{id}"), &"1".repeat(24)));
        let turn = format!("for at = 0, 23 do {each} end");
        assert_eq!(sum_in_few_runs(store, &turn), Reply::Integer(2400));
    }
}

#[test]
fn a_loop_over_two_kinds_of_key_with_short_prefixes_takes_few_runs() {
    let store = &mut Store::default();
    for id in 1001..=1100 {
        store.set(format!("l:{id}"), &format!(r#"{{"item": {id}}}"#));
        store.set(format!("p:{id}"), "1");
    }
    let turn = "local line = cjson.decode(redis.call('get', 'l:' .. 1000 + id))
        sum = sum + redis.call('get', 'p:' .. line.item)";
    assert_eq!(sum_in_few_runs(store, turn), Reply::Integer(100));
}

/// `head` names the key that holds the only coin, which moves after the script's first run.
fn follow_a_moving_coin() -> (Reply, usize) {
    let store = &mut Store::default();
    store.set("head", "a");
    store.set("a", "coin");
    let mut caller =
        Caller::reader("return redis.call('GET', redis.call('GET', 'head'))", &["head"]);
    caller.run_until(store, |next| matches!(next, Next::Run(_)));
    [("head", "b"), ("a", "none"), ("b", "coin")].into_iter().for_each(|it| store.set(it.0, it.1));
    (caller.finish(store), store.commits)
}

#[test]
fn one_that_goes_as_a_query_sees_all_its_keys_at_one_instant_without_a_commit() {
    assert_eq!(follow_a_moving_coin(), (Reply::bulk("coin"), 0));
}

fn show_the_second() -> Reply {
    let store = &mut Store { millis: 5000, ..Store::default() };
    store.set("a", "1");
    Caller::reader("return redis.call('TIME')[1]", &["a"]).finish(store)
}

#[test]
fn one_that_turns_out_to_read_the_time_or_to_write_begins_again_at_the_leaders() {
    assert_eq!(show_the_second(), Reply::bulk("5"));
    let store = &mut Store::default();
    store.set("a", "1");
    let caller = Caller::reader("return redis.call('INCR', 'a')", &["a"]).pause(store);
    assert_eq!((caller.0.is_query(), caller.0.suits_query()), (false, Some(false)));
    store.set("a", "5");
    assert_eq!(caller.finish(store), Reply::Integer(6));
}

/// By its gateway's clock, the new expiry is just the stored one.
#[test]
fn so_does_a_renewal_that_seems_to_change_nothing() {
    let store = &mut Store { millis: 5000, ..Store::default() };
    let lock = "return redis.call('SET', 'lock', 'mine', 'PXAT', 8000)";
    Caller::script(lock, &["lock"]).finish(store);
    let renewal = Caller::reader("return redis.call('PEXPIRE', 'lock', 8000)", &["lock"]);
    assert_eq!(renewal.finish(store), Reply::Integer(1));
    let left = Caller::script("return redis.call('PTTL', 'lock')", &["lock"]).finish(store);
    assert!(matches!(left, Reply::Integer(7990..=8000)), "{left:?}");
}

#[test]
fn so_does_one_that_keeps_wanting_more_keys() {
    let store = &mut Store::default();
    (0..20).for_each(|link| store.set(link.to_string(), &(link + 1).to_string()));
    let text = "local at = '0' for _ = 1, 20 do at = redis.call('GET', at) end return at";
    assert_eq!((Caller::reader(text, &["0"]).finish(store), store.commits), (Reply::bulk("20"), 1));
}

#[test]
#[cfg(debug_assertions)]
fn a_query_that_keeps_old_items_or_shows_its_gateways_time_is_caught() {
    use huddle_base::planted::{self, Bug};

    planted::plant(Some(Bug::MixScriptsQueries));
    assert_eq!(follow_a_moving_coin().0, Reply::bulk("none"));
    planted::plant(Some(Bug::ShowScriptOwnClock));
    assert_ne!(show_the_second(), Reply::bulk("5"));
}
