//! `PUBLISH`, `SUBSCRIBE` and their like, and what a subscriber is sent.

use bytes::Bytes;
use huddle_commands::words::{check_pattern, unknown_subcommand};
use huddle_commands::{Access, Error, Limit, Reply};
use huddle_wire::channels::TopicKind::{self, Channel, Pattern, Shard};
use huddle_wire::channels::{MESSAGE_BYTES_MAX, NAME_BYTES_MAX, Publication, TOPICS_MAX, Topic};

use crate::table::ChannelVerb;

/// One of them, with its words.
#[derive(Debug)]
pub enum ChannelRequest {
    /// Sends a message.
    Publish(Publication),
    /// Adds to the connection's topics.
    Subscribe(TopicKind, Vec<Topic>),
    /// Takes these from them, or else all of this kind.
    Unsubscribe(TopicKind, Vec<Topic>),
    /// Takes all of them, and then resets the connection.
    Reset,
    /// Counts each one's subscribers.
    Count(Vec<Topic>),
    /// Lists the topics that match, and that have a subscriber. Patterns are only counted.
    List(TopicKind, Bytes),
}

impl ChannelRequest {
    /// There must be as many words as the command takes.
    pub fn parse(verb: ChannelVerb, words: &[Bytes]) -> Result<Self, Error> {
        Ok(match verb {
            ChannelVerb::Publish(_) if words[1].len() > MESSAGE_BYTES_MAX => {
                return Err(Limit::Message.into());
            }
            ChannelVerb::Publish(kind) => {
                let channel = topics(kind, &words[..1])?.remove(0);
                Self::Publish(Publication { channel, message: words[1].clone() })
            }
            ChannelVerb::Subscribe(kind) => Self::Subscribe(kind, topics(kind, words)?),
            ChannelVerb::Unsubscribe(kind) => Self::Unsubscribe(kind, topics(kind, words)?),
            ChannelVerb::Reset => Self::Reset,
            ChannelVerb::PubSub => {
                let list = |kind, pattern: &[Bytes]| {
                    let pattern = pattern.first().cloned().unwrap_or("*".into());
                    check_pattern(&pattern).map(|()| Self::List(kind, pattern))
                };
                match (&words[0].to_ascii_lowercase()[..], &words[1..]) {
                    (b"channels", pattern @ ([] | [_])) => list(Channel, pattern)?,
                    (b"shardchannels", pattern @ ([] | [_])) => list(Shard, pattern)?,
                    (b"numpat", []) => list(Pattern, &[])?,
                    (b"numsub", names) => Self::Count(topics(Channel, names)?),
                    (b"shardnumsub", names) => Self::Count(topics(Shard, names)?),
                    _ => return Err(unknown_subcommand("PUBSUB", &words[0])),
                }
            }
        })
    }

    pub(crate) fn check(&self, access: &Access) -> Result<(), Error> {
        let topics = match self {
            Self::Publish(publication) => std::slice::from_ref(&publication.channel),
            Self::Subscribe(_, topics) => topics,
            _ => &[],
        };
        topics.iter().try_for_each(|(kind, name)| access.check_channel(name, *kind == Pattern))
    }
}

fn topics(kind: TopicKind, names: &[Bytes]) -> Result<Vec<Topic>, Error> {
    if names.len() > TOPICS_MAX || names.iter().any(|name| name.len() > NAME_BYTES_MAX) {
        return Err(Limit::Channels.into());
    }
    // A view would keep the whole buffer that the command came in.
    Ok(names.iter().map(|name| (kind, Bytes::copy_from_slice(name))).collect())
}

/// Tells a client that it has subscribed to a topic, or has stopped, and that it now has `count` such.
pub fn confirmation(kind: TopicKind, subscribes: bool, name: Option<Bytes>, count: usize) -> Reply {
    let word = format!("{}{}subscribe", prefix(kind), if subscribes { "" } else { "un" });
    Reply::Push(vec![Reply::bulk(word), name.into(), Reply::count(count)])
}

/// What a subscriber of `topic` is sent.
pub fn delivery((kind, name): &Topic, Publication { channel, message }: &Publication) -> Reply {
    let word = Bytes::from(format!("{}message", prefix(*kind)));
    let parts =
        [&word].into_iter().chain((*kind == Pattern).then_some(name)).chain([&channel.1, message]);
    Reply::Push(parts.cloned().map(Reply::Bulk).collect())
}

fn prefix(kind: TopicKind) -> &'static str {
    match kind {
        Channel => "",
        Pattern => "p",
        Shard => "s",
    }
}
