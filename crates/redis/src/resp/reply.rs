//! Replies that are built whole, and wait for earlier commands to be answered. Stored values never
//! take this form.

use bytes::Bytes;

use super::{Outbox, Protocol};

/// A whole reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// A status, such as `OK`.
    Simple(&'static str),
    /// An error, starting with a word in capitals.
    Error(String),
    /// A number.
    Integer(i64),
    /// Nothing.
    Null,
    /// A string.
    Bulk(Bytes),
    /// A string meant for people, such as `INFO`'s.
    Text(String),
    /// The start of a list, whose elements are this many of the replies that follow.
    ArrayStart(usize),
    /// A list.
    Array(Vec<Reply>),
    /// Named replies.
    Map(Vec<(&'static str, Reply)>),
    /// A reply that, like all after it, is written in this protocol.
    Switch(Protocol, Box<Reply>),
}

impl Reply {
    /// The usual sign of success.
    pub const OK: Self = Self::Simple("OK");

    /// A string.
    pub fn bulk(text: impl Into<Bytes>) -> Self {
        Self::Bulk(text.into())
    }

    /// About the memory that it keeps, apart from strings that it shares with its command.
    pub fn held_bytes(&self) -> usize {
        let element_bytes = |reply: &Self| size_of::<Self>() + reply.held_bytes();
        match self {
            Self::Error(text) | Self::Text(text) => text.len(),
            Self::Array(replies) => replies.iter().map(element_bytes).sum(),
            Self::Map(pairs) => pairs.iter().map(|(_, reply)| element_bytes(reply)).sum(),
            Self::Switch(_, reply) => element_bytes(reply),
            _ => 0,
        }
    }

    /// Adds the reply to `outbox`.
    pub fn write(&self, outbox: &mut Outbox) {
        match self {
            Self::Simple(status) => outbox.simple(status),
            Self::Error(message) => outbox.error(message),
            Self::Integer(number) => outbox.integer(*number),
            Self::Null => outbox.null(),
            Self::Bulk(bytes) => outbox.value(Some(bytes.clone())),
            Self::Text(text) => outbox.text(text),
            Self::ArrayStart(length) => outbox.array(*length),
            Self::Array(replies) => {
                outbox.array(replies.len());
                replies.iter().for_each(|reply| reply.write(outbox));
            }
            Self::Map(pairs) => {
                outbox.map(pairs.len());
                for (name, reply) in pairs {
                    outbox.bulk(name);
                    reply.write(outbox);
                }
            }
            Self::Switch(protocol, reply) => {
                outbox.protocol = *protocol;
                reply.write(outbox);
            }
        }
    }
}
