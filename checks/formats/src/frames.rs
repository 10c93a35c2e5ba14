//! Samples of the data port's frames, whose encoding is written by hand.

use std::fmt::Debug;

use bytes::Bytes;
use huddle_wire::codec::Message;
use huddle_wire::data::{Reply, Request};
use serde::{Deserialize, Serialize};

/// One frame.
#[derive(Clone, Serialize, Deserialize)]
pub struct Frame {
    is_request: bool,
    /// Without its length.
    pub bytes: Bytes,
    /// The numbers in its fields, in their order. Swapping two in both directions of the codec shows only here.
    numbers: Vec<String>,
}

fn numbers_in(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric());
    words.filter(|word| word.parse::<u64>().is_ok())
}

/// A frame as it is decoded: its description, and its encoding.
fn reread<M: Message + Debug>(bytes: &Bytes) -> Option<(String, Bytes)> {
    M::decode(bytes.clone()).ok().map(|message| (format!("{message:?}"), message.to_bytes()))
}

impl Frame {
    pub(crate) fn of<M: Message + Debug>(message: &M, is_request: bool) -> Self {
        let (text, bytes) = reread::<M>(&message.to_bytes()).expect("a frame decodes");
        Self { is_request, bytes, numbers: numbers_in(&text).map(String::from).collect() }
    }

    pub(crate) fn change(&self) -> Option<String> {
        let reread = if self.is_request { reread::<Request> } else { reread::<Reply> };
        let Some((text, bytes)) = reread(&self.bytes) else {
            return Some(format!("the frame {:?} is no longer decoded", self.bytes));
        };
        // A later build may have further fields, which this frame doesn't fill.
        let mut numbers = numbers_in(&text);
        let is_same = self.numbers.iter().all(|frozen| numbers.any(|it| it == frozen));
        (!is_same || bytes != self.bytes).then(|| format!("a frame has changed, and is now {text}"))
    }
}
