//! What a command's function sees: one item, the time of day, a seed, and what it may still spend.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::Kind;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::draft::Draft;
use crate::error::Error;
use crate::meter::Meter;
use crate::reply::Reply;
use crate::stored::is_placeholder;

/// What a command's function returns.
pub(crate) type Replied = Result<Reply, Error>;

/// What all the commands of one commit, query or script share.
#[derive(Debug)]
pub(crate) struct Context {
    pub time: UnixMillis,
    pub seed: u64,
    pub meter: Meter,
    /// Whether a command has compared the time with one that was given or stored.
    pub has_compared_time: bool,
    /// The commands would have done the same at any time through this, on the same items.
    pub holds_until: UnixMillis,
}

/// One key, while a command runs on it.
pub(crate) struct Key<'a> {
    /// Qualified.
    pub name: &'a [u8],
    pub item: &'a mut Draft,
    pub context: &'a mut Context,
}

/// When an item expires. A deadline that has come already deletes the item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deadline {
    At(UnixMillis),
    AfterMillis(i64),
}

impl Context {
    pub fn new(time: UnixMillis, seed: u64) -> Self {
        let (meter, holds_until) = (Meter::default(), UnixMillis::NEVER);
        Self { time, seed, meter, has_compared_time: false, holds_until }
    }

    /// A command might do something else if it ran more than so much later.
    pub fn hold_only_for(&mut self, millis: u64) {
        let until = UnixMillis(self.time.0.saturating_add_unsigned(millis));
        self.holds_until = self.holds_until.min(until);
    }

    /// One command's random numbers, each below the bound that it is given. Every replica must draw the
    /// same, so this can't be a library's changeable generator.
    pub fn draws(&mut self) -> impl FnMut(usize) -> usize + use<> {
        let (seed, mut counter) = (self.seed, 0_u64..);
        self.seed = xxh3_64_with_seed(&[], seed);
        move |bound| {
            let counter = counter.next().expect("it has no end");
            (xxh3_64_with_seed(&counter.to_le_bytes(), seed) % bound as u64) as usize
        }
    }

    pub fn time_of(&self, deadline: Deadline) -> UnixMillis {
        match deadline {
            Deadline::At(time) => time,
            Deadline::AfterMillis(millis) => self.time.plus(millis),
        }
    }
}

impl Key<'_> {
    /// Replaces the item with a stored one. A hash or a set without fields deletes it.
    pub fn put(&mut self, stored: &Bytes) -> Result<(), Error> {
        if is_placeholder(stored) {
            return Err("ERR that record is no item".into());
        }
        let item = Draft::new(Some(stored.clone()));
        let kind = item.kind().expect("it was given");
        self.context.meter.check_size(kind, item.payload_bytes())?;
        let is_empty = kind != Kind::String && item.payload_bytes() == 0;
        self.item.replace(if is_empty { Draft::default() } else { item });
        Ok(())
    }

    /// Sets the expiry of an item that exists, or removes it.
    pub fn set_expiry(&mut self, deadline: Option<Deadline>) {
        let expires_at = deadline.map(|deadline| self.context.time_of(deadline));
        self.item.is_expiry_relative = matches!(deadline, Some(Deadline::AfterMillis(_)));
        self.context.has_compared_time |= matches!(deadline, Some(Deadline::At(_)));
        if expires_at.is_some_and(|at| at <= self.context.time) {
            self.item.delete();
        } else if self.item.exists() && expires_at != self.item.expires_at {
            (self.item.expires_at, self.item.is_changed) = (expires_at, true);
        }
        match deadline.filter(|_| self.item.exists()) {
            Some(Deadline::At(at)) => {
                self.context.hold_only_for(at.0.abs_diff(self.context.time.0) - 1);
            }
            Some(Deadline::AfterMillis(_)) if !self.item.is_changed => {
                self.context.hold_only_for(0)
            }
            _ => {}
        }
    }
}
