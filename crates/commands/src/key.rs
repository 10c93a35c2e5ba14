//! What a command's function sees: one item, the time of day, a seed, and what it may still spend.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::Kind;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::draft::{Body, Draft};
use crate::error::{Error, Limit};
use crate::limits::ELEMENTS_MAX;
use crate::meter::Meter;
use crate::reply::Reply;
use crate::stored::{Layout, is_placeholder};
use crate::tree::Pages;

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
    /// False for an entry of a format that had no trees.
    pub may_make_trees: bool,
}

/// One key, while a command runs on it.
pub(crate) struct Key<'a> {
    /// Qualified.
    pub name: &'a [u8],
    pub item: &'a mut Draft,
    pub pages: Pages<'a>,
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
        Self { time, seed, meter, has_compared_time: false, holds_until, may_make_trees: true }
    }

    /// A command might do something else if it ran more than so much later. So it depends on the time.
    pub fn hold_only_for(&mut self, millis: u64) {
        self.has_compared_time = true;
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
    /// Replaces the item with a whole stored one. An empty collection deletes it.
    pub fn put(&mut self, stored: &Bytes) -> Result<(), Error> {
        let mut item = Draft::new(Some(stored.clone()));
        let is_sound = match &mut item.body {
            Body::Trees(_, trees) => {
                Layout::of(stored) == Layout::Whole
                    && trees.ordered.is_sound()
                    && trees.named.is_sound()
            }
            _ => true,
        };
        if is_placeholder(stored) || !is_sound {
            return Err("ERR that record is no item".into());
        }
        let kind = item.kind().expect("it was given");
        self.context.meter.check_size(kind, item.payload_bytes())?;
        let is_empty = kind != Kind::String && item.payload_bytes() == 0;
        self.item.replace(if is_empty { Draft::default() } else { item });
        Ok(self.note_change(true)?)
    }

    /// Replaces the item with a collection that has no expiry, and replies with its count.
    pub fn store(&mut self, body: Body) -> Replied {
        let count = body.count().unwrap_or(0);
        self.item.replace(Draft { body, ..Draft::default() });
        self.note_change(true)?;
        Ok(Reply::count(count))
    }

    /// Ends a command on a collection. If that `is_changed`, it is deleted if empty, and refused if too large.
    pub fn note_change(&mut self, is_changed: bool) -> Result<(), Limit> {
        self.item.is_changed |= is_changed;
        if self.item.body.count() == Some(0) {
            self.item.delete();
        } else if is_changed && self.item.is_overfull(self.pages) {
            return Err(Limit::Collection);
        } else if is_changed && let Body::Trees(kind, trees) = &mut self.item.body {
            if trees.count() > ELEMENTS_MAX {
                return Err(Limit::Collection);
            }
            self.context.meter.check_size(*kind, trees.whole_bytes())?;
            trees.shed_pages(self.pages);
        }
        Ok(())
    }

    /// Sets the expiry of an item that exists, or removes it.
    pub fn set_expiry(&mut self, deadline: Option<Deadline>) {
        let expires_at = deadline.map(|deadline| self.context.time_of(deadline));
        self.item.is_expiry_relative = matches!(deadline, Some(Deadline::AfterMillis(_)));
        self.item.is_renewed = false;
        self.context.has_compared_time |= matches!(deadline, Some(Deadline::At(_)));
        if expires_at.is_some_and(|at| at <= self.context.time) {
            self.item.delete();
        } else if self.item.exists() && expires_at != self.item.expires_at {
            (self.item.expires_at, self.item.is_changed) = (expires_at, true);
            self.item.is_expiry_new = matches!(deadline, Some(Deadline::At(_)));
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
