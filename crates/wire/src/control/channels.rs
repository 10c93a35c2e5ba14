//! Publishing. Every message goes through one server, the *hub*: the coordinator's leader.
//!
//! A gateway that publishes or subscribes keeps one connection to the hub, which answers its requests in order.
//! Nothing is stored or sent again, so a message arrives at most once. A gateway's subscriptions end with that
//! connection, or with the hub's term. It then closes its subscribers, so that none misses a message unawares.
//! The hub sends nothing until a peer has confirmed that it still leads.
//!
//! Transactions that publish take *turns* on their keys, from before their commits until their messages are out. So
//! messages come in the order of the commits. A turn may be lost with its hub or its gateway. Its messages are then
//! not delivered, and those who would have heard them are closed. So they are if a commit's outcome is unknown.
//!
//! Such a commit may take effect at any later time, when those subscribers are back and its gateway is dead. So it
//! carries its turn's [`Era`], its deciding cell stores that, and every report of that cell has the [`Landings`].
//! The hub then closes those subscribers again.
//!
//! Cells send it the events of keys, and those may be lost on the way. But every replica knows where the last event
//! is in its log, so the hub notices a gap at the cell's next event or report.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::{CellId, KeyHash};

/// The longest channel or pattern. Derived: it fits the channel of any key's events.
pub const NAME_BYTES_MAX: usize = 1024;
/// The most channels in one command, and that one connection may subscribe to. Derived: their names fit in a frame.
pub const TOPICS_MAX: usize = 16_384;
/// The longest message. Guessed: the hub copies it for each gateway, on the thread that serves its cell.
pub const MESSAGE_BYTES_MAX: usize = 1 << 20;
/// The most messages in one request. Guessed: the hub matches them all in one turn of that thread.
pub const MESSAGES_MAX: usize = 512;
/// A gateway sends the hub some request at least this often. Guessed.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Names a transaction's turn among those of its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TurnId(pub u64);

/// When a turn was granted. A new era begins with each hub, and whenever a hub loses track of a commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// That of the hub.
    pub term: u64,
    /// How many eras that hub had ended.
    pub number: u64,
}

/// The entries of one cell at which commits of turns have taken effect. A cell stores this, so it is a disk format.
///
/// Invariant: for each such commit, it has an era that is no later, with an index that is no lower. Both rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landings(Vec<(Era, u64)>);

impl Landings {
    /// Guessed: more than the eras between two reports, or else some subscribers are closed needlessly.
    const COUNT_MAX: usize = 16;

    /// A commit of `era` has taken effect at the cell's latest entry.
    pub fn note(&mut self, era: Era, index: u64) {
        self.0.retain(|it| it.0 < era);
        self.0.push((era, index));
        // A hub treats all earlier hubs alike.
        while self.0.get(1).is_some_and(|it| it.0.term < era.term) {
            self.join_with_next(0);
        }
        if self.0.len() > Self::COUNT_MAX {
            self.join_with_next(1);
        }
    }

    /// No commit after this entry had an earlier era. None if there was no such commit.
    pub fn earliest_after(&self, index: u64) -> Option<Era> {
        let mut later = self.0.iter().filter(|it| it.1 > index).map(|it| it.0);
        if planted::is_on(Bug::JudgeOnlyLastLanding) { later.next_back() } else { later.next() }
    }

    fn join_with_next(&mut self, place: usize) {
        self.0[place].1 = self.0.remove(place + 1).1;
    }
}

/// What a client may subscribe to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TopicKind {
    /// A channel.
    Channel,
    /// All channels that match.
    Pattern,
    /// A channel of `SPUBLISH`, which no pattern matches.
    Shard,
}

/// A kind and a name.
pub type Topic = (TopicKind, Bytes);

/// One message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// It is no pattern.
    pub channel: Topic,
    /// What subscribers get.
    pub message: Bytes,
}

/// The channels of some transactions, or none if they are too many to name. All subscribers are then concerned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience(pub Option<BTreeSet<Topic>>);

impl Audience {
    /// That of these channels.
    pub fn of(channels: impl Iterator<Item = Topic>) -> Self {
        Self(Some(BTreeSet::from_iter(channels)).filter(|all| all.len() <= MESSAGES_MAX))
    }

    /// That of all these together.
    pub fn of_all<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let named: Option<Vec<_>> = all.map(|it| it.0.as_ref()).collect();
        named.map_or(Self(None), |all| Self::of(all.into_iter().flatten().cloned()))
    }
}

/// How the channels of events begin: those for each key, and those for each kind.
pub const EVENT_PREFIXES: [&str; 2] = ["__keyspace@", "__keyevent@"];

/// Whether a topic may match such a channel.
pub fn may_hear_events((kind, name): &Topic) -> bool {
    let plain = name.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default();
    EVENT_PREFIXES.map(str::as_bytes).iter().any(|prefix| match kind {
        TopicKind::Channel => name.starts_with(prefix),
        TopicKind::Pattern => plain.starts_with(prefix) || prefix.starts_with(plain),
        TopicKind::Shard => false,
    })
}

/// The index of the log entry that made an event, and its number among that entry's.
pub type EventPlace = (u64, u32);

/// A cell has made no event after this place, nor for this long. A replica that has just started can't know better
/// than the place and the time of its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the sentence above names both")]
pub struct LastEvent {
    pub place: EventPlace,
    pub age: Duration,
}

/// Events that follow each other in one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The cell.
    pub cell: CellId,
    /// What came before them.
    pub after: LastEvent,
    /// In order.
    pub events: Vec<(EventPlace, Publication)>,
}

/// From a gateway to the hub.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHub {
    /// Says how many of its clients now subscribe to each of these. With none it only asks for an answer.
    Subscribe(Vec<(Topic, u32)>),
    /// Messages, and the turn that they need. The answer counts the subscriptions that each is delivered to.
    Publish(Vec<Publication>, Option<TurnId>),
    /// The answer counts each one's subscribers.
    Count(Vec<Topic>),
    /// The answer names the topics of this kind that have a subscriber.
    List(TopicKind),
    /// Its subscriptions go over to its other connection with this [id](HubAnswer::link). The answer is the last
    /// message on this one.
    MoveTo(u64),
    /// Asks for a turn on these keys, or else on all. It is answered at once, and [`FromHub::Turn`] follows.
    /// If the turn is lost, its audience is closed.
    AwaitTurn(TurnId, Option<Vec<KeyHash>>, Audience),
    /// Ends that turn, or the wait for it.
    EndTurn(TurnId),
    /// Has these closed, since a transaction may have committed without its messages.
    Withhold(Audience),
    /// Ends the link that it has left, if that was with the hub of this term. What is still on its way there would come
    /// after later messages.
    EndLink {
        /// As in that link's answers.
        term: u64,
        /// The same.
        link: u64,
    },
}

/// From the hub to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromHub {
    /// To its oldest request.
    Answer(HubAnswer),
    /// A message, with those of the gateway's topics that it matches.
    Delivery(Publication, Vec<Topic>),
    /// Some events of keys may never come. Those who would have heard them must be closed.
    EventsLost,
    /// This turn has come. Its commits must carry the era.
    Turn(TurnId, Era),
    /// A message for these topics may be missing. Their subscribers must be closed.
    Withheld(Vec<Topic>),
    /// The same for all topics.
    AllWithheld,
}

/// The answer to a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubAnswer {
    /// That in which the hub leads.
    pub term: u64,
    /// The hub's id for the connection that now has the gateway's subscriptions.
    pub link: u64,
    /// What was asked for, if it is numbers.
    pub counts: Vec<u32>,
    /// The same, if it is names.
    pub names: Vec<Bytes>,
    /// Whether a topic or a turn was left out, for lack of room in the hub or in the answer.
    pub is_full: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn landings_are_bounded_and_never_hide_an_early_era() {
        let (mut landings, mut all) = (Landings::default(), Vec::new());
        for index in 1..600 {
            let granted_at = if index % 47 == 0 { index * 7 % (index - 1) } else { index };
            let era = Era { term: granted_at / 100, number: granted_at % 100 / 2 };
            landings.note(era, index);
            all.push(era);
            assert!(landings.0.len() <= Landings::COUNT_MAX);
            assert_eq!(landings.earliest_after(index - 1), Some(era));
            assert_eq!(landings.earliest_after(index), None);
            for heard in 0..index {
                let earliest = all[heard as usize..].iter().min().unwrap();
                assert!(landings.earliest_after(heard).unwrap() <= *earliest);
            }
        }
    }
}
