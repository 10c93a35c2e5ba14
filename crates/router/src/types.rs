//! What goes into a router, and what comes out.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::ask::Ask;
pub use huddle_wire::commit::Uncommitted;
use huddle_wire::commit::{COMMIT_BYTES_MAX, Committed, Locked, Seen};
use huddle_wire::control::Control;
use huddle_wire::data::Request;
use huddle_wire::framed::Span;
use huddle_wire::keys::Keys;
use huddle_wire::keyspace::Page;
use huddle_wire::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_wire::{CellId, KeyHash, Port, ServerId};

use crate::Dating;

/// The most keys in one query or write.
pub const OPERATION_KEYS_MAX: usize = 1 << 16;

/// Names one query, write or page. A router numbers them from one, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// What a query wants to know of each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// Its value, or the answers to its asks. Only these queries are evidence for placement.
    Values,
    /// Whether it exists and which cell says so, or the answers to its asks. Copies are never used.
    Presence,
}

/// All that a caller says of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryRequest {
    /// The qualified keys. One may come several times: all its asks then see it at one instant.
    pub keys: Keys,
    /// One for each key, or else none. Under [`Want::Values`], a key of which only [`Ask::String`] is
    /// asked is found as if nothing were.
    pub asks: Vec<Ask>,
    /// What it is for.
    pub want: Want,
    /// Whether it is of reads that are one query only so as to be one snapshot. Placement learns nothing from it. Each
    /// distinct ask of a key is looked up by itself, and so has the limits on work and replies to itself.
    pub is_medley: bool,
    /// Whether its caller takes values as [`Found::Framed`].
    pub keeps_framing: bool,
    /// Whether its caller wants [`Answered::sent_items`].
    pub lists_items: bool,
    /// It ends as too large if its own values pass this, or all queries' values pass half of their
    /// limit. From the size of the largest commit on, only the whole of that limit holds.
    pub value_bytes_max: usize,
    /// It ends by then, if that is sooner than the router's deadline.
    pub ends_by: Time,
}

impl QueryRequest {
    /// A snapshot of strings or of presence, without limits of its own.
    pub fn new(keys: impl Into<Keys>, want: Want) -> Self {
        Self {
            keys: keys.into(),
            asks: Vec::new(),
            want,
            is_medley: false,
            keeps_framing: false,
            lists_items: false,
            value_bytes_max: usize::MAX,
            ends_by: Time::NEVER,
        }
    }
}

/// What a query learned of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found {
    /// Its latest value.
    Value(Bytes),
    /// The same, where a server put it. Only a query that keeps framing ends with these.
    Framed {
        /// Its place among [`Answered::blocks`].
        block: u32,
        /// Where it lies in that.
        span: Span,
    },
    /// It was read as a string, and is a hash or a set.
    NotAString,
    /// The answer to its ask.
    Replied {
        /// As `huddle-commands` encodes it.
        reply: Bytes,
        /// Whether the key exists.
        exists: bool,
    },
    /// The answer to [`Ask::Record`].
    Record(Box<Seen>),
    /// It exists, and this cell owns it.
    Present(CellId),
    /// It doesn't exist, says this cell: its owner or its home.
    Absent(CellId),
    /// No cell that could say was reached in time.
    Unreachable,
}

impl Found {
    /// Makes a framed value a view of its block.
    #[inline]
    #[must_use]
    pub fn unframed(self, blocks: &[Bytes]) -> Self {
        match self {
            Self::Framed { block, span } => Self::Value(span.value(&blocks[block as usize])),
            other => other,
        }
    }

    /// The length of its string, or zero.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        match self {
            Self::Framed { span, .. } => span.value_bytes(),
            Self::Value(value) => value.len(),
            _ => 0,
        }
    }

    /// Whether the key is known not to exist.
    pub fn is_absent(&self) -> bool {
        match self {
            Self::Absent(_) | Self::Replied { exists: false, .. } => true,
            Self::Record(seen) => seen.stored.is_none(),
            _ => false,
        }
    }
}

/// The end of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answered {
    /// The keys, as they were given.
    pub keys: Keys,
    /// One for each key, in order.
    pub found: Vec<Found>,
    /// What the framed values lie in.
    pub blocks: Vec<Bytes>,
    /// The distinct servers that were sent a request for the query, or a look for its hot keys.
    pub fanout: u32,
    /// Those servers, in order.
    pub servers: Vec<ServerId>,
    /// If that was asked for, each item after each of those servers that was sent it.
    pub sent_items: Vec<(ServerId, KeyHash)>,
    /// All that were sent for it: every round, redirect, retry, hedge and release, and its part of the pings.
    pub requests: u32,
    /// The servers that it has asked itself, and those that get no keys but must confirm its answers.
    pub servers_waited_for: u32,
    /// The distinct homes of its keys: the least that it would have cost under hashing.
    pub hashed_fanout: u32,
    /// Whether it was cut short because queries held too many bytes of values.
    pub too_large: bool,
    /// The bytes of the values that servers sent it.
    pub value_bytes: usize,
    /// For a caller who needs several queries to be one snapshot, or in order. A query may begin long after one that
    /// was asked for later.
    pub dating: Dating,
    /// What it waited for.
    pub waits: Waits,
}

/// A request with keys that was sent to a server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    /// The server.
    pub server: ServerId,
    /// For a commit's share, its positions in the commit. For a program's request, the places of its tasks.
    pub positions: Vec<u32>,
}

/// What a query waited for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// Round trips, one after another. Redirects, retries and hedges make it more than one.
    pub rounds: u32,
    /// None if no server was asked.
    pub longest: Option<LongestWait>,
}

/// The request of a query that took longest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LongestWait {
    /// Where it was sent.
    pub server: ServerId,
    /// Whether that server leads its cell, as far as the router knows.
    pub leads: bool,
    /// Until it was answered, or failed, or the query ended without it.
    pub duration: Duration,
}

/// How a commit has ended whose outcome was unknown. It can take no effect after this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It took effect.
    Committed,
    /// It didn't.
    NotCommitted,
    /// Nobody knows any more: its deciding cell is gone or was out of reach for minutes, or too few other
    /// cells have answered, or there has been a recovery.
    Forgotten,
}

/// Why a query or write wasn't begun. Nothing was sent, and nothing changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Rejected {
    /// A key breaks the limit.
    #[error("a key is longer than {KEY_BYTES_MAX} bytes")]
    KeyTooLong,
    /// A value breaks the limit, or one key's operations or one query's asks break theirs.
    #[error(
        "a value is longer than {VALUE_BYTES_MAX} bytes, or the arguments take too much together"
    )]
    ValueTooLong,
    /// There are more than [`OPERATION_KEYS_MAX`] keys.
    #[error("more than {OPERATION_KEYS_MAX} keys at once")]
    TooManyKeys,
    /// A commit takes more than [`COMMIT_BYTES_MAX`].
    #[error("a transaction is larger than {} MiB", COMMIT_BYTES_MAX >> 20)]
    CommitTooLarge,
    /// Too much is in flight already.
    #[error("overloaded: too many queries and writes are in flight")]
    Overloaded,
}

/// Something for the shell to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Open a connection, and report `handle_connected` or `handle_closed`. The router gives up
    /// by itself if neither comes.
    Connect(ServerId, Port),
    /// Drop a connection, or the attempt to open it, and report nothing more of it.
    Close(ServerId, Port),
    /// Write to an open data connection now, or else report `handle_unsent` or `handle_held`.
    Request(ServerId, Request),
    /// Write to an open peer connection.
    Control(ServerId, Control),
    /// A query has ended. Nothing more will be sent for it.
    Answered(Ticket, Answered),
    /// A query has waited too long for its turn, as by [`Rejected::Overloaded`]. Nothing was sent.
    Refused(Ticket),
    /// A commit has ended, after these requests with keys.
    Committed(Ticket, Result<Committed, Uncommitted>, Vec<Contact>),
    /// One that ended as unknown can take no effect from now on.
    Resolved(Ticket, Resolution),
    /// A lock has ended, after these servers were sent these items. The error has the keys that weren't reached.
    Locked(Ticket, Result<Locked, Vec<Bytes>>, Vec<(ServerId, KeyHash)>),
    /// A page of a scan has come, or else its deadline has.
    Listed(Ticket, Option<Page>),
}

/// Running totals, and a few present sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Queries ended, failed ones included.
    pub queries: u64,
    /// Queries that left a key unreachable.
    pub queries_failed: u64,
    /// Queries that asked for some keys again, since a write may have come between their answers.
    pub queries_repeated: u64,
    /// Those of them that were overtaken so often that they locked their keys.
    pub queries_held: u64,
    /// Keys asked for.
    pub keys_read: u64,
    /// The bytes of the values that servers have sent for queries.
    pub read_bytes: u64,
    /// Those from servers outside the router's [domain](crate::Options::domain), if it has one.
    pub read_bytes_from_other_domains: u64,
    /// The sum of the queries' fan-outs.
    pub fanout: u64,
    /// The sum of their [requests](Answered::requests).
    pub requests: u64,
    /// The sum of the [servers that they waited for](Answered::servers_waited_for).
    pub servers_waited_for: u64,
    /// The sum of what they would have cost under hashing.
    pub hashed_fanout: u64,
    /// The sum of their round trips: requests that had to follow one another.
    pub round_trips: u64,
    /// Changes ended.
    pub changes: u64,
    /// Changes that ended as unknown.
    pub changes_unknown: u64,
    /// Queries and writes refused for overload.
    pub overloaded: u64,
    /// Queries and writes that waited, unsent, for a server's cutoff.
    pub held_by_cutoffs: u64,
    /// Keys that a cell sent elsewhere.
    pub redirects: u64,
    /// Requests that were refused or lost.
    pub retries: u64,
    /// Reads repeated at a second server because the first was slow, or had been lately.
    pub hedges: u64,
    /// Late reads that weren't hedged at once, because the budget for that was spent.
    pub hedges_withheld: u64,
    /// Reads without keys, which show that other answers are the latest. They are no fan-out.
    pub pings: u64,
    /// Answers that were asked for again, because no second server's word bore them out.
    pub answers_unvouched: u64,
    /// Queries that sampled one home first, because the hints were incomplete.
    pub queries_sampled: u64,
    /// Reads that a holder of bundles answered.
    pub bundle_visits: u64,
    /// Keys of which those holders had copies.
    pub bundle_hits: u64,
    /// Keys that they lacked, and that were asked for elsewhere.
    pub bundle_misses: u64,
    /// Moves heard of through feeds.
    pub feed_items: u64,
    /// Signs heard of, or withdrawn, through feeds.
    pub feed_signs: u64,
    /// Hints held now.
    pub hints: u64,
    /// Memory that the hints take now.
    pub hint_bytes: u64,
    /// Signs held now.
    pub signs: u64,
    /// Memory that they take now.
    pub sign_bytes: u64,
    /// Whether signs are being dropped for lack of memory now.
    pub are_signs_full: bool,
    /// Keys in unfinished queries and writes now.
    pub keys_in_flight: u64,
    /// Queries that wait for room under the limit, or for a cutoff, now.
    pub queries_waiting: u64,
    /// Whether queries wait under the limit, or many operations wait for cutoffs. One full cell of many doesn't count.
    pub is_full: bool,
    /// Whether most queries meet a queue, though it may be too short for either. Processes that share cores make one.
    pub meets_queue: bool,
    /// The limit in force on the bytes that running queries may have asked for.
    pub in_flight_limit_bytes: u64,
}

/// How a commit is to be made.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// When its caller asked for it. Its deadline runs from then.
    pub asked_at: Time,
    /// It ends by then, if that is sooner.
    pub ends_by: Time,
    /// The whole time of which that is the end, if it is shorter than a deadline. Less is then kept for cancelling.
    pub span: Option<Duration>,
    /// As in [`Router::hasten`](crate::Router::hasten).
    pub is_hasty: bool,
    /// Whether it gives up as soon as its keys turn out to be in several cells. It then names the keys
    /// of half those cells as unreachable.
    pub keeps_to_one_cell: bool,
}

impl Terms {
    /// The usual terms.
    pub fn new(asked_at: Time, ends_by: Time) -> Self {
        Self { asked_at, ends_by, span: None, is_hasty: false, keeps_to_one_cell: false }
    }
}
