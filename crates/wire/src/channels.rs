//! Publishing. Every message goes through one server, the *hub*: the coordinator's leader.
//!
//! A gateway that publishes or subscribes keeps one connection to the hub, which answers its requests in order.
//! Nothing is stored or sent again, so a message arrives at most once. A gateway's subscriptions end with that
//! connection, or with the hub's term. It then closes its subscribers, so that none misses a message unawares.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The longest channel or pattern. Derived: it fits the channel of any key's events.
pub const NAME_BYTES_MAX: usize = 1024;
/// The longest message. Guessed: the hub copies it for each gateway, on the thread that serves its cell.
pub const MESSAGE_BYTES_MAX: usize = 1 << 20;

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

/// From a gateway to the hub.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHub {
    /// Says how many of its clients now subscribe to each of these. With none it only asks for an answer.
    Subscribe(Vec<(Topic, u32)>),
    /// The answer counts the subscriptions that it matches.
    Publish(Publication),
    /// The answer counts each one's subscribers.
    Count(Vec<Topic>),
    /// The answer names the topics of this kind that have a subscriber.
    List(TopicKind),
}

/// From the hub to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromHub {
    /// To its oldest request.
    Answer(HubAnswer),
    /// A message, with those of the gateway's topics that it matches.
    Delivery(Publication, Vec<Topic>),
}

/// The answer to a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubAnswer {
    /// That in which the hub leads.
    pub term: u64,
    /// What was asked for, if it is numbers.
    pub counts: Vec<u32>,
    /// The same, if it is names.
    pub names: Vec<Bytes>,
    /// Whether a topic was left out, for lack of room in the hub or in the answer.
    pub is_full: bool,
}
