//! What a query has found, while its reads take their shares in turn.

use std::ops::Range;
use std::vec::IntoIter;

use bytes::Bytes;
use huddle_commands::{Error, Reply};
use huddle_router::Found;

use crate::resp::Outbox;

/// One for each key or step that no read has taken yet.
#[derive(Debug)]
pub enum Values {
    /// None for one that couldn't be reached.
    Replies(IntoIter<Option<Reply>>),
    /// Strings as a router found them, and the blocks that the framed ones lie in.
    Strings(IntoIter<Found>, Vec<Bytes>),
}

impl From<Vec<Option<Reply>>> for Values {
    fn from(replies: Vec<Option<Reply>>) -> Self {
        Self::Replies(replies.into_iter())
    }
}

impl Values {
    /// Whether each of the next `count` is a string, or is absent and may be.
    #[inline]
    pub(crate) fn has_strings(&self, count: usize, may_be_absent: bool) -> bool {
        let is_plain = |found: &Found| match found {
            Found::Framed { .. } | Found::Value(_) => true,
            Found::Absent(_) => may_be_absent,
            _ => false,
        };
        matches!(self, Self::Strings(found, _) if found.as_slice()[..count].iter().all(is_plain))
    }

    /// Writes what [`Self::has_strings`] has accepted. Those that lie end to end in a block go as one piece.
    pub(crate) fn write_strings(&mut self, count: usize, outbox: &mut Outbox) {
        let Self::Strings(found, blocks) = self else { unreachable!("it has strings") };
        let mut run = (0, 0..0);
        let write = |(block, range): (u32, Range<usize>), outbox: &mut Outbox| {
            if !range.is_empty() {
                outbox.framed(&blocks[block as usize], range);
            }
        };
        for found in found.take(count) {
            match found {
                Found::Framed { block, span }
                    if (block, span.framed().start) == (run.0, run.1.end) =>
                {
                    run.1.end = span.framed().end;
                }
                Found::Framed { block, span } => {
                    write(std::mem::replace(&mut run, (block, span.framed())), outbox);
                }
                other => {
                    write(std::mem::take(&mut run), outbox);
                    if let Found::Value(value) = other {
                        outbox.value(value)
                    } else {
                        outbox.null()
                    }
                }
            }
        }
        write(run, outbox);
    }

    /// Makes a reply of each that is left.
    pub(crate) fn replies(&mut self) -> &mut IntoIter<Option<Reply>> {
        if let Self::Strings(found, blocks) = self {
            let reply = |found: Found| match found.unframed(blocks) {
                Found::Value(string) => Some(Reply::Bulk(string)),
                Found::NotAString => Some(Reply::Error(Error::WrongType)),
                Found::Absent(_) => Some(Reply::Null),
                _ => None,
            };
            *self = Vec::from_iter(found.map(reply)).into();
        }
        let Self::Replies(replies) = self else { unreachable!("they were just made") };
        replies
    }
}

#[cfg(test)]
mod tests {
    use bytes::Buf;
    use huddle_wire::CellId;
    use huddle_wire::framed::Span;

    use super::*;

    #[test]
    fn strings_are_written_in_their_keys_order_wherever_they_lie() {
        let (mut blocks, long) = ([Vec::new(), Vec::new()], "x".repeat(2000));
        let mut frame = |block: u32, value: &str| Found::Framed {
            block,
            span: Span::append(&mut blocks[block as usize], value.as_bytes()),
        };
        let [a, b, x, c, d] =
            [(0, "a"), (0, "b"), (0, &long), (1, "c"), (1, "d")].map(|it| frame(it.0, it.1));
        let (own, absent) = (Found::Value("e".into()), Found::Absent(CellId(0)));
        let found = [&a, &d, &c, &absent, &a, &b, &x, &own, &b, &b, &x].map(Found::clone).to_vec();
        let mut values = Values::Strings(found.into_iter(), blocks.map(Bytes::from).into());
        assert!(values.has_strings(10, true) && !values.has_strings(10, false));

        let mut outbox = Outbox::default();
        values.write_strings(10, &mut outbox);
        let expected = format!("$1 a $1 d $1 c $-1 $1 a $1 b $2000 {long} $1 e $1 b $1 b ");
        assert_eq!(outbox.copy_to_bytes(outbox.remaining()), expected.replace(' ', "\r\n"));
        assert_eq!(values.replies().as_slice(), [Some(Reply::Bulk(long.into()))]);
    }
}
