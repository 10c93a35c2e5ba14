//! Keeps the cell's thread from waiting for the disk when it applies an entry or makes an offer.
//!
//! The table says whether the records that will be read are in memory. If not, the shell fetches
//! them on another thread, and the work is put off until that has ended. For an entry this begins
//! when it reaches the log, and so mostly passes while it is being synced. It changes no result.

use std::collections::VecDeque;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use huddle_base::Time;
use huddle_commands::needs_value;
use huddle_state::{Command, ItemKey, Section, missing_records};
use huddle_store::{Fetch, HEADS_ONLY, Lookup, Table};

/// Guessed. Work beyond this is done without a fetch.
const FETCHES_MAX: usize = 256;
/// Derived: applying one entry reads about this much at most, and an offer less.
const FETCHED_BYTES_MAX: usize = huddle_wire::limits::REPLY_BYTES_MAX;

#[derive(Default)]
pub(crate) struct Fetching {
    /// The entries that wait, by index.
    entries: Vec<(u64, Awaited)>,
    unstarted: VecDeque<Fetch>,
    /// The limit on applying, if there is one, and since when it has been that.
    limited: Option<(u64, Time)>,
}

/// A fetch that has been asked for.
#[derive(Debug)]
pub(crate) struct Awaited(Weak<()>);

impl Awaited {
    pub fn has_ended(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl Fetching {
    /// Has the records of these keys fetched, unless they are in memory.
    pub fn fetch<'k>(
        &mut self,
        table: &dyn Table,
        keys: impl ExactSizeIterator<Item = &'k [u8]> + Clone,
    ) -> Option<Awaited> {
        self.start(|| missing_whole(table, keys))
    }

    /// The same for one key. It fails if the record isn't in memory, with the fetch if there was room for one.
    pub fn warm_up(&mut self, table: &dyn Table, key: &[u8]) -> Result<(), Option<Awaited>> {
        let missing = missing_whole(table, [key].into_iter());
        missing.map_or(Ok(()), |fetch| Err(self.start(|| Some(fetch))))
    }

    /// If any of these records may not be in memory, has them fetched and then read on that thread, as they are now. The
    /// table learns nothing from it, and queries' reads get past it.
    pub fn read_if_cold<'k, T: Send + 'static>(
        &mut self,
        table: &mut dyn Table,
        keys: impl ExactSizeIterator<Item = (Section, &'k [u8])>,
        read: impl FnOnce(&dyn Lookup) -> T + Send + 'static,
    ) -> Option<mpsc::Receiver<T>> {
        let mut names =
            keys.map(|(section, key)| ItemKey::new(key).within(section, <[u8]>::to_vec));
        let (sender, result) = mpsc::channel();
        let fetch_and_read = || {
            // Asking a cold table takes a system call for each record, so that is left to the other thread too.
            let fetch = match table.is_cold() {
                true => None,
                false => Some(table.missing(&mut names, FETCHED_BYTES_MAX)?),
            };
            let mut unasked = Vec::from_iter(names).into_iter();
            let frozen = table.freeze();
            Some(Fetch::new(move || {
                let fetch = fetch.or_else(|| frozen.missing(&mut unasked, FETCHED_BYTES_MAX));
                fetch.into_iter().for_each(Fetch::run_in_background);
                _ = sender.send(read(&*frozen));
            }))
        };
        self.start(fetch_and_read).map(|_| result)
    }

    fn start(&mut self, missing: impl FnOnce() -> Option<Fetch>) -> Option<Awaited> {
        let has_room = self.entries.len().max(self.unstarted.len()) < FETCHES_MAX;
        let fetch = has_room.then(missing)??;
        let token = Arc::new(());
        let awaited = Awaited(Arc::downgrade(&token));
        self.unstarted.push_back(Fetch::new(move || {
            fetch.run();
            drop(token);
        }));
        Some(awaited)
    }

    pub fn prepare_entry(&mut self, table: &dyn Table, index: u64, command: &Command) {
        let share = if let Command::Commit(command) = command { command.share() } else { None };
        let needs_only_heads = matches!(command, Command::Flush(_))
            || share.is_some_and(|it| !it.commit.steps.iter().any(needs_value));
        let awaited = self.start(|| match needs_only_heads {
            true => missing_records(table, command.keys().into_iter(), HEADS_ONLY),
            false => missing_whole(table, command.keys().into_iter()),
        });
        self.entries.extend(awaited.map(|awaited| (index, awaited)));
    }

    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.unstarted.pop_front()
    }

    /// How long the first entry that waits for a fetch has been the first.
    pub fn delay(&mut self, now: Time) -> Duration {
        let limit = self.apply_limit();
        let since = self.limited.filter(|it| it.0 == limit).map_or(now, |it| it.1);
        self.limited = (limit != u64::MAX).then_some((limit, since));
        now - since
    }

    /// The last entry before the first one that still waits for a fetch.
    pub fn apply_limit(&mut self) -> u64 {
        self.entries.retain(|(_, awaited)| !awaited.has_ended());
        self.entries.iter().map(|(index, _)| index - 1).min().unwrap_or(u64::MAX)
    }
}

/// What getting these records one by one would wait for: their heads, which lie apart, and their values.
fn missing_whole<'k>(
    table: &dyn Table,
    keys: impl ExactSizeIterator<Item = &'k [u8]> + Clone,
) -> Option<Fetch> {
    let heads = missing_records(table, keys.clone(), HEADS_ONLY);
    Fetch::both(heads, missing_records(table, keys, FETCHED_BYTES_MAX))
}
