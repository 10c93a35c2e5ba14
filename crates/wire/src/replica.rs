//! What the three replicas of one Raft group say to each other.
//!
//! Raft's own messages are restated here, so that no peer's bytes reach a protobuf parser. Any
//! message may be lost, repeated or reordered.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use serde::{Deserialize, Serialize};

use crate::{Seats, ServerId};

/// The place of one entry in a log. Of two logs, the one that ends higher is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// Its index, from 1.
    pub index: u64,
}

/// Names one run of one replica, from a start to a stop. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A fencing token, which a replica requires on one peer's messages. It changes when either
/// restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(pub u64);

/// From one replica to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum ReplicaMessage {
    /// Asks the receiver to fence the sender's former incarnations, and to send `token` from now
    /// on.
    Hello { incarnation: Incarnation, token: Token, seats: Seats },
    /// Answers a hello. The former incarnations are fenced.
    Welcome(Box<Welcome>),
    /// A message with this token was dropped: say hello.
    StaleToken(Token),
    /// The receiver has no seat in these, the newest that the sender knows.
    Unseated(Seats),
    /// Everything else, with the receiver's token and the sender's term. Its node adds the time of day. A
    /// leader's also adds its last entry, and a time of day before the date of every later one.
    Linked {
        token: Token,
        term: u64,
        body: Body,
        time: Option<huddle_base::UnixMillis>,
        idle_through: Option<(u64, huddle_base::UnixMillis)>,
    },
    /// From a former holder: may its disk be deleted?
    Farewell(Standing),
    /// The answer, if the sender's history continues that disk's.
    Release(Standing),
    /// Between a holder and a spare that copies the group before it gets a seat.
    Preparation(Box<Preparation>),
}

/// How a spare copies a group. None of it counts toward a quorum, or as the answer to a hello.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Preparation {
    /// To every holder: keep the entries after `needs_after`. It has all before, if it `has_table`.
    Announce { incarnation: Incarnation, seats: Seats, needs_after: u64, has_table: bool },
    /// The answer of a holder that has joined. Pulls must carry `token`.
    Offer { incarnation: Incarnation, token: Token, leads: bool, lineage: Box<Lineage> },
    /// Asks for a page of the table, or for entries that the holder has applied.
    Pull { token: Token, pull: Pull },
    /// The answer.
    Pulled { token: Token, term: u64, pulled: Pulled },
}

/// The answer to a hello.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// From the hello.
    pub incarnation: Incarnation,
    /// What the asker's messages must carry from now on.
    pub token: Token,
    /// Who sits where, as far as the sender knows.
    pub seats: Seats,
    /// What its disk holds.
    pub status: ReplicaStatus,
    /// Whether it has joined. If so, its disk isn't old.
    pub has_joined: bool,
    /// Its record of each seat.
    pub exclusions: [Exclusion; 3],
    /// What it knows of the group's past.
    pub lineage: Lineage,
}

/// Where a disk stood when its server lost its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The last generation of seats that it took part in.
    pub generation: u64,
    /// Its seat.
    pub seat: u8,
    /// How often that seat had been readmitted.
    pub readmissions: u64,
    /// Its term, divided by [`SEED_TERM_GAP`](crate::seeding::SEED_TERM_GAP).
    pub leaps: u64,
    /// The latest era in which it took entries.
    pub era: Era,
}

/// Two replicas have both restarted, and gone on without the excluded third. Both may have been old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PairStart {
    /// How often the third had been readmitted before, as far as they knew.
    pub readmissions: u64,
    /// The era that began then.
    pub era: Era,
}

/// A server has lost its seat, and hadn't been heard since a [`PairStart`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    /// The generation of the seats that first lacked it.
    pub generation: u64,
    /// The server.
    pub server: ServerId,
    /// Its seat.
    pub seat: u8,
    /// How often that seat had been readmitted, as far as the group knew.
    pub readmissions: u64,
}

/// What a replica knows of its group's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The latest life that has been claimed in each seat.
    pub lives: [u64; 3],
    /// The latest generation of seats whose new holder has taken its seat up.
    pub taken_up: u64,
    /// The latest eras, the greatest first.
    pub eras: [Era; ERAS_KEPT],
    /// The latest start without each seat.
    pub pair_starts: [Option<PairStart>; 3],
    /// The latest departures, the greatest first.
    pub departures: [Option<Departure>; DEPARTURES_KEPT],
    /// The generation of seats in which lives began. Disks of formats 5 and 6 record no departure.
    pub lives_since: Option<u64>,
}

/// How many departures are remembered. Guessed: most groups never have one.
pub const DEPARTURES_KEPT: usize = 4;

/// How many eras are remembered. Guessed: ten starts of a whole group, which begin up to three each.
pub const ERAS_KEPT: usize = 32;

/// The time since a replica started beside no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// One more than that of the latest era that it knew.
    pub count: u64,
    /// Drawn at random.
    pub name: u32,
    /// The generation of the seats when it began.
    pub generation: u64,
}

/// What a replica tells a peer that is rejoining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The highest term that it has seen.
    pub term: u64,
    /// The end of its log. A seat's new holder names what it has yet to fetch.
    pub last: Position,
    /// False from when its disk was empty until it first caught up.
    pub trusted: bool,
    /// Whether it leads, and holds its lease.
    pub leads: bool,
    /// It was taking part when the asker's seat changed hands, hasn't restarted, and has been greeted
    /// by no other incarnation in that seat since.
    pub saw_seat_change: bool,
    /// What is left of its seed, until it first joins.
    pub start: Option<Start>,
}

/// What a disk keeps of its [`Seed`](crate::seeding::Seed) until it first joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// Nobody joins with a log that ends earlier.
    pub floor: Position,
    /// The seat that the other two may start without.
    pub absent: Option<u8>,
}

/// Whether one seat takes part in quorums. Of two records, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exclusion {
    /// How often the seat has been readmitted.
    pub readmissions: u64,
    /// How far its present exclusion has got.
    pub stage: ExclusionStage,
}

/// The stages of one exclusion, in order. Only an `Included` seat counts toward a quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ExclusionStage {
    /// The usual state.
    #[default]
    Included,
    /// The other two replicas are saving that they no longer count the seat.
    Excluding,
    /// Both have, so either may rejoin after a restart with only the other's answer.
    Excluded,
    /// The other two replicas are saving that they will count the seat again.
    Readmitting,
}

/// The exclusion records that the sender has on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExclusionReport {
    /// Who sits where, as far as the sender knows.
    pub seats: Seats,
    /// One for each seat.
    pub records: [Exclusion; 3],
    /// What it knows of the group's past.
    pub lineage: Lineage,
    /// Whether it answers a report, and so needs no answer itself.
    pub is_reply: bool,
}

/// A message between replicas that have greeted each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Body {
    /// One of Raft's own.
    Raft(RaftMessage),
    /// The leader's heartbeat.
    Ping(Ping),
    /// If it `promises`, the sender won't vote for one lease. `sent` is the ping's, `last` ends the
    /// sender's log, synced or not, and `asked` is there if it wants a read lease: its clock, plus an
    /// offset that differs in each incarnation.
    Pong { sent: Time, last: Position, asked: Option<Time>, promises: bool },
    /// The leader has applied this entry, or its readers wait for it, so followers may apply it. A cell adds the stamps of the entries since the last.
    Applied(Position, Option<Box<crate::stamp::StampNews>>),
    /// The leader has resigned, and all its leases are over. A `successor` campaigns at once.
    Resigned { successor: bool },
    /// From a replica whose exclusion records the receiver may lack.
    Exclusions(Box<ExclusionReport>),
    /// From a replica that is catching up.
    Pull(Pull),
    /// To a replica that is catching up.
    Pulled(Pulled),
    /// From a replica that has readers. `check` numbers its questions.
    AskLogEnd { check: u64 },
    /// The answer: no quorum has counted on the sender's seat for an entry after `last`. A leader also
    /// says what it has `applied`. A cell adds the `voucher`, for the asker's copies.
    LogEnd { check: u64, last: Position, applied: Option<u64>, voucher: Option<Voucher> },
    /// From a replica that is rejoining, and has claimed a new life. A welcome answers it.
    Claim(Box<Lineage>),
    /// With a pong, from a follower that is behind: the last entry that it has applied. None once it
    /// is level again.
    Behind { applied_index: Option<u64> },
    /// From the leader: a long string that an entry will soon hold. It replaces any earlier parcel.
    Parcel { id: u64, bytes: Bytes },
    /// The answer. It promises nothing.
    HasParcel { id: u64 },
    /// An append of one entry, whose command lacks that parcel.
    AppendParcel(Box<ParcelAppend>),
    /// With a pong, from a follower whose checkpoint of many changes is slow: how long that has
    /// taken, and whether its table is half full.
    SlowCheckpoint { delay: Duration, is_crowded: bool },
    /// With a pong, from a follower that a peer is rebuilt from. Only the leader can slow writes.
    Rebuilding(RebuildNeeds),
    /// From a leader: whether the third replica is far behind and catching up, so that the group needs the receiver.
    Needed(bool),
    /// With a pong, from a follower that has put off its stop for that.
    WaitsToStop,
    /// With a pong, from any other follower that is stopping. It will relieve nobody.
    Stops,
}

/// What the peers that are rebuilt from one replica ask of the group's writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RebuildNeeds {
    /// One is pulling pages of the table, which heavy writes must leave time for.
    pub breaks: bool,
    /// Writes come faster than one can take them.
    pub throttle: bool,
}

/// Raft's messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of the Raft paper")]
pub enum RaftMessage {
    /// Entries for a follower.
    Append { range: EntryRange, committed: u64 },
    /// The follower's disk matches the leader's log through `index`.
    Accepted { index: u64 },
    /// The follower's log doesn't match at `index`, and can't match above `hint`.
    Rejected { index: u64, hint: Position },
    /// From a candidate whose log ends at `last`.
    RequestVote { pre_vote: bool, last: Position },
    /// To a candidate.
    Vote { pre_vote: bool, granted: bool },
}

/// An entry that is sent without its long string.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParcelAppend {
    /// The entry before it.
    pub after: Position,
    /// Its own term.
    pub term: u64,
    /// The parcel.
    pub id: u64,
    /// What comes before the parcel in its command, and what follows.
    pub around: [Bytes; 2],
    /// As in [`RaftMessage::Append`].
    pub committed: u64,
}

/// Consecutive entries of a log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryRange {
    /// The entry before the first.
    pub after: Position,
    /// Each entry's term and command.
    pub entries: Vec<(u64, Bytes)>,
}

/// The leader's heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ping {
    /// The leader's clock.
    pub sent: Time,
    /// The last committed entry that the receiver is known to hold.
    pub committed: u64,
    /// The last entry that the leader has applied.
    pub applied: Position,
    /// The last entry that the leader has trimmed. A follower that lacks it needs a snapshot.
    pub trimmed: Position,
    /// The answer to the receiver's last request for a read lease.
    pub grant: Option<Grant>,
    /// Whether the leader has heard nothing from the third replica for long enough to exclude it.
    pub misses_third: bool,
    /// How long until the next regular one, if this is one.
    pub next_in: Option<Duration>,
}

/// A follower's read lease.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// From the follower's pong.
    pub asked: Time,
    /// How long the lease lasts from when it was asked for.
    pub span: Duration,
    /// The follower must apply this entry before it uses the lease.
    pub floor: u64,
}

/// What a replica that is catching up asks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Pull {
    /// The entries that follow this one.
    Entries(Position),
    /// One page of a transfer of the table. Page zero starts the transfer.
    Page { transfer: u64, number: u64 },
}

/// The answer to a [`Pull`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Pulled {
    /// Some entries of a log that ends at `last`.
    Entries { range: EntryRange, last: Position },
    /// Part of a transfer of the table.
    Page(Page),
    /// The sender doesn't hold that entry, or has dropped that transfer.
    Refused(Pull),
}

/// Changes to a table that is being rebuilt. Applied in order to an empty table, all pages of a
/// transfer give the sender's table as of the last page's `applied`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// From the request.
    pub transfer: u64,
    /// From the request.
    pub number: u64,
    /// The last entry applied to the table that this page was read from.
    pub applied: Position,
    /// Keys and their values. A key that has changed since an earlier page comes again, with no
    /// value if it was deleted.
    pub changes: Vec<(Bytes, Option<Bytes>)>,
    /// The other pairs, whose values stay in their packs. All packs come before any key.
    pub packed: Vec<Packed>,
    /// Whether the transfer ends here.
    pub is_last: bool,
}

/// A piece of a table on a disk, as that stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants say what the fields are")]
pub enum Packed {
    /// Many values, end to end, of which some may be outdated.
    Pack { number: u64, frames: Bytes },
    /// A key, and where its value is in a pack that has come before.
    Locator { key: Bytes, locator: Bytes },
}

impl Packed {
    /// About how long it is.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Pack { frames, .. } => frames.len(),
            Self::Locator { key, locator } => key.len() + locator.len(),
        }
    }
}

/// What a peer adds to its answer to a check, for the asker's copies. That has its time of day too, as all its messages do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The id of its process.
    pub process: crate::RouterId,
    /// It has fenced the asking server's sessions up to this number.
    pub fenced: u32,
}
