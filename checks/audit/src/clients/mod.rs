//! The load: clients that fight over skewed sets, and a few with special jobs.
//!
//! A set is used for a while and then gives way to a fresh one. That keeps placement learning, and
//! each key's history short enough to search. Old sets are read now and then, and at last deleted.

mod commands;
mod session;
pub mod watcher;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::{Scope, sleep};
use std::time::{Duration, Instant};

use huddle_history::Condition;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, rngs::SmallRng};

pub use self::commands::Commands;
pub use self::session::{Answer, Session, Word};
use crate::Audit;
use crate::keys::{Family, Key, Set};
use crate::limits::MoveWindow;
use crate::observer::Observer;
use crate::report::Promise;
use crate::status::Status;

/// How many shared sets are in use at once.
const PLACES: u32 = 48;
const SHARED_USES: u32 = 1500;
const POPULAR_USES: u32 = 30_000;
/// How many of a place's earlier sets are still read.
const OLD_SETS: u32 = 2;
const MOVERS: u32 = 2;
const WATCHERS: u32 = 3;
/// Enough to fill the audit's own cluster, and harmless to a large one.
const BALLAST_SETS_MAX: u32 = 400;
/// How long the last reads may take, for each batch of keys and in all.
const LAST_READS_WAIT: Duration = Duration::from_secs(60);
const LAST_READS_WAIT_TOTAL: Duration = Duration::from_secs(120);

pub struct Load<'a> {
    audit: &'a Audit,
    /// How often each place, and last the popular set, has been used.
    uses: [AtomicU32; PLACES as usize + 1],
    retired: Mutex<VecDeque<Set>>,
}

impl<'a> Load<'a> {
    pub fn new(audit: &'a Audit) -> Self {
        Self { audit, uses: std::array::from_fn(|_| AtomicU32::new(0)), retired: Mutex::default() }
    }

    pub fn start<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        clients: u32,
        observer: Option<&'scope Observer>,
    ) {
        for number in 0..clients {
            scope.spawn(move || {
                self.repeat("client", number, |session, random| self.one_command(session, random))
            });
        }
        for number in 0..MOVERS {
            scope.spawn(move || self.force_moves(number));
        }
        for (number, observer) in (0..WATCHERS).zip(observer.into_iter().cycle()) {
            scope.spawn(move || watcher::watch(self.audit, observer, number));
        }
        for number in 0..commands::CLIENTS {
            scope.spawn(move || self.repeat_commands("mixed client", number, Commands::act));
        }
        scope.spawn(|| self.repeat_commands("scanner", 0, Commands::survey));
        scope.spawn(|| self.fill_and_empty());
        scope.spawn(|| self.repeat("sweeper", 0, |session, _| self.delete_a_retired_set(session)));
    }

    /// The shared keys that are in use now.
    pub fn busy_keys(&self) -> Vec<Key> {
        (0..PLACES).flat_map(|place| self.shared_set(place, 0).keys()).collect()
    }

    fn repeat(&self, role: &str, number: u32, step: impl FnMut(&mut Session, &mut SmallRng)) {
        self.repeat_in(0, role, number, step);
    }

    fn repeat_commands(
        &self,
        role: &str,
        number: u32,
        step: fn(&Commands, &Audit, &mut Session, &mut SmallRng),
    ) {
        self.repeat_in(commands::DATABASE, role, number, |session, random| {
            step(&self.audit.commands, self.audit, session, random)
        });
    }

    fn repeat_in(
        &self,
        database: u8,
        role: &str,
        number: u32,
        mut step: impl FnMut(&mut Session, &mut SmallRng),
    ) {
        let mut session = Session::new(self.audit, number as usize).in_database(database);
        let mut random = self.audit.random(role, number);
        while self.audit.is_running() {
            if random.random_ratio(1, 20) {
                session.use_gateway(random.random_range(0..self.audit.gateways.len()));
            }
            step(&mut session, &mut random);
        }
    }

    fn shared_set(&self, place: u32, age: u32) -> Set {
        let generation = self.uses[place as usize].load(Ordering::Relaxed) / SHARED_USES;
        Set { family: Family::Shared, number: generation.saturating_sub(age) * PLACES + place }
    }

    /// Takes a turn with a place's set. Whoever has the first turn fills it, and retires an old one.
    fn use_set(&self, family: Family, place: u32, session: &mut Session) -> Vec<Key> {
        let (counter, uses_max) =
            if family == Family::Shared { (place, SHARED_USES) } else { (PLACES, POPULAR_USES) };
        let uses = self.uses[counter as usize].fetch_add(1, Ordering::Relaxed);
        let (generation, set) =
            (uses / uses_max, |generation| Set { family, number: generation * PLACES + place });
        if uses.is_multiple_of(uses_max) {
            self.retire(generation.checked_sub(OLD_SETS + 1).map(set));
            session.set_all(&set(generation).keys());
        }
        set(generation).keys()
    }

    fn one_command(&self, session: &mut Session, random: &mut SmallRng) {
        let place = skewed(random, PLACES);
        let mut keys = self.use_set(Family::Shared, place, session);
        let key = keys[skewed(random, keys.len() as u32) as usize];
        keys.shuffle(random);
        match random.random_range(0..1000) {
            0..400 => {
                keys.truncate(random.random_range(8..=keys.len()));
                keys.extend(self.use_set(Family::Popular, 0, session).choose_multiple(random, 2));
                session.read(if random.random() { "MGET" } else { "HUDDLE.FETCH" }, &keys);
            }
            400..430 => {
                drop(session.read(
                    "MGET",
                    &self.shared_set(place, random.random_range(1..=OLD_SETS)).keys(),
                ))
            }
            430..650 => drop(session.read("GET", &[key])),
            650..680 => session.exists(key),
            680..800 => drop(session.set(key, Condition::Always)),
            800..850 => drop(session.set(key, Condition::Absent)),
            850..875 => drop(session.set(key, Condition::Present)),
            875..940 => {
                if let Answer::Values(values, _) = session.read("GET", &[key]) {
                    session.set(key, values[0].map_or(Condition::Absent, Condition::Equals));
                }
            }
            940..965 => drop(session.delete(&[key])),
            965..970 => drop(session.delete(&keys[..3])),
            970..997 => drop(session.set_all(&keys[..4])),
            _ => {
                let popular = self.use_set(Family::Popular, 0, session);
                session.set(popular[random.random_range(0..popular.len())], Condition::Always);
            }
        }
    }

    /// Scatters busy keys, so that moves meet writes and placement always has work. What the
    /// replies say was moved must also be within the budget.
    fn force_moves(&self, number: u32) {
        let (mut window, mut moved, mut status) = (MoveWindow::default(), 0, None);
        self.repeat("mover", number, |session, random| {
            sleep(Duration::from_millis(random.random_range(10..100)));
            if status.is_none() || random.random_ratio(1, 30) {
                status = Status::ask(session).ok();
            }
            let Some(Status { cells, move_budget, .. }) = &status else { return };
            let Some(cell) = cells.choose(random) else { return };
            let mut keys = self.shared_set(skewed(random, PLACES), 0).keys();
            keys.shuffle(random);
            keys.truncate(random.random_range(1..=8));
            window.may_start(self.audit.now_micros(), moved, *move_budget);
            if let Ok(redis::Value::Int(count)) =
                session.call_on(&["HUDDLE.MOVE", &cell.id.to_string()], &keys)
            {
                moved += count as u64;
                self.audit.findings.count("moves_forced", count as u64);
                window.check(self.audit, moved, "one client was told of");
            }
        });
    }

    /// Writes ballast until the cells refuse it, keeps them full for a while, and retires it.
    fn fill_and_empty(&self) {
        let mut next = 0;
        self.repeat("filler", 0, |session, random| {
            self.idle(Duration::from_millis(random.random_range(1000..12_000)));
            let (first, mut refusals) = (next, 0);
            while refusals < 30 && next < first + BALLAST_SETS_MAX && self.audit.is_running() {
                let refused =
                    session.set_all(&Set { family: Family::Ballast, number: next }.keys());
                refusals += usize::from(refused.values().any(|&word| word == Word::Full));
                next += 1;
            }
            self.idle(Duration::from_secs(3));
            self.retire((first..next).map(|number| Set { family: Family::Ballast, number }));
        });
    }

    fn delete_a_retired_set(&self, session: &mut Session) {
        let next = self.retired.lock().ok().and_then(|mut retired| retired.pop_front());
        let Some(set) = next else { return self.idle(Duration::from_millis(100)) };
        let keys = set.keys();
        if !matches!(session.read("MGET", &keys), Answer::Values(..))
            || !session.delete(&keys).is_empty()
        {
            self.retire([set]);
        }
    }

    fn retire(&self, sets: impl IntoIterator<Item = Set>) {
        self.retired.lock().expect("nothing panics while holding it").extend(sets);
    }

    fn idle(&self, span: Duration) {
        let end = Instant::now() + span;
        while self.audit.is_running() && Instant::now() < end {
            sleep(Duration::from_millis(50));
        }
    }
}

/// A number below `count`, about as uneven as Zipf's law.
fn skewed(random: &mut SmallRng, count: u32) -> u32 {
    (f64::from(count + 1).powf(random.random()) as u32 - 1).min(count - 1)
}

/// Reads every key that was ever used. Returns the bytes of keys and values found in each cell.
pub fn read_everything(audit: &Audit) -> BTreeMap<u16, u64> {
    let (mut session, mut found_bytes) = (Session::new(audit, 0), BTreeMap::new());
    let last_deadline = Instant::now() + LAST_READS_WAIT_TOTAL;
    for keys in audit.history.keys().chunks(200) {
        let deadline = last_deadline.min(Instant::now() + LAST_READS_WAIT);
        let found = loop {
            match (session.read("MGET", keys), session.locate(keys)) {
                (Answer::Values(values, _), Some(cells)) => break values.into_iter().zip(cells),
                (answer, _) if Instant::now() > deadline => {
                    audit.findings.breach(
                        Promise::Durable,
                        format!("keys can't be read at the end: {answer:?}"),
                    );
                    return found_bytes;
                }
                _ => sleep(Duration::from_millis(100)),
            }
        };
        for (key, (value, cell)) in keys.iter().zip(found) {
            let bytes =
                value.map_or(0, |number| key.name(&audit.prefix).len() + key.value(number).len());
            *found_bytes.entry(cell).or_default() += bytes as u64;
        }
        audit.findings.checked(Promise::Durable, keys.len());
    }
    found_bytes
}
