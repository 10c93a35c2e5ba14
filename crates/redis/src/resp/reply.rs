//! Writing whole replies, and making those that the gateway gives itself.

use bytes::Bytes;
use huddle_commands::Reply;

use super::{Outbox, Protocol};

/// Derived: a marker, a short length and two line endings.
const FRAMING_BYTES: usize = 8;

/// A string meant for people, such as `INFO`'s.
pub fn text(text: String) -> Reply {
    Reply::Verbatim(*b"txt", text.into())
}

/// Named replies.
pub fn map(pairs: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    Reply::Map(pairs.into_iter().map(|(name, reply)| (Reply::bulk(name), reply)).collect())
}

/// About the memory that a reply keeps, beside its own size.
pub fn reply_bytes(reply: &Reply) -> usize {
    weigh(reply, size_of::<Reply>())
}

/// About what it takes in an outbox.
pub fn encoded_bytes(reply: &Reply) -> usize {
    FRAMING_BYTES + weigh(reply, FRAMING_BYTES)
}

fn weigh(reply: &Reply, overhead_bytes: usize) -> usize {
    let element_bytes = |reply: &Reply| overhead_bytes + weigh(reply, overhead_bytes);
    match reply {
        Reply::Bulk(bytes) | Reply::Verbatim(_, bytes) => bytes.len(),
        Reply::Error(huddle_commands::Error::Other(text)) => text.len(),
        Reply::Array(replies) | Reply::Set(replies) | Reply::Push(replies) => {
            replies.iter().map(element_bytes).sum()
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            pairs.iter().map(|pair| element_bytes(&pair.0) + element_bytes(&pair.1)).sum()
        }
        _ => 0,
    }
}

impl Outbox {
    /// Adds a reply. Its strings aren't copied.
    pub fn reply(&mut self, reply: Reply) {
        let is_resp2 = self.protocol == Protocol::Resp2;
        match reply {
            Reply::Null => self.null(),
            Reply::NullArray => self.null_array(),
            Reply::Status(word) => self.status(&word),
            Reply::Error(error) => self.error(error.to_bytes()),
            Reply::Integer(number) => self.header(b':', number),
            Reply::Bulk(string) => self.value(string),
            Reply::Array(replies) => self.list(b'*', replies),
            Reply::Set(replies) => self.list(if is_resp2 { b'*' } else { b'~' }, replies),
            Reply::Push(replies) => self.list(if is_resp2 { b'*' } else { b'>' }, replies),
            Reply::Map(pairs) | Reply::Pairs(pairs) if is_resp2 => {
                self.array(2 * pairs.len());
                pairs.into_iter().for_each(|pair| self.pair(pair));
            }
            Reply::Map(pairs) => {
                self.header(b'%', pairs.len());
                pairs.into_iter().for_each(|pair| self.pair(pair));
            }
            Reply::Pairs(pairs) => {
                self.array(pairs.len());
                for pair in pairs {
                    self.array(2);
                    self.pair(pair);
                }
            }
            Reply::Boolean(is_true) if is_resp2 => self.header(b':', u8::from(is_true)),
            Reply::Boolean(is_true) => self.line(b'#', if is_true { "t" } else { "f" }),
            Reply::Double(text) | Reply::BigNumber(text) | Reply::Verbatim(_, text) if is_resp2 => {
                self.value(text);
            }
            Reply::Double(text) => self.line(b',', text),
            Reply::BigNumber(digits) => self.line(b'(', digits),
            Reply::Verbatim(format, text) => {
                self.string(b'=', Bytes::from([&format[..], b":", &text].concat()));
            }
        }
    }

    fn list(&mut self, marker: u8, replies: Vec<Reply>) {
        self.header(marker, replies.len());
        replies.into_iter().for_each(|reply| self.reply(reply));
    }

    fn pair(&mut self, (name, value): (Reply, Reply)) {
        self.reply(name);
        self.reply(value);
    }
}
