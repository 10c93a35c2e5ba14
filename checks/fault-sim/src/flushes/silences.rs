//! Tells from the traffic when a flush has lost its deciding cell for 8 s, which is the limit of its promise.

use std::collections::BTreeMap;

use huddle_wire::flush::{FlushId, FlushMessage};
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};

/// Derived: a cell asks ten times a second.
const QUESTIONS_MAX: usize = 80;

/// How many questions each server has asked about each flush, since its last answer.
#[derive(Default)]
pub(crate) struct Silences(BTreeMap<(usize, FlushId), usize>);

impl Silences {
    /// Returns the flushes for which this is the last question.
    pub(super) fn note_sent(&mut self, server: usize, message: &PeerMessage) -> Vec<FlushId> {
        Vec::from_iter(on_flushes(message).filter_map(|(id, message)| {
            let FlushMessage::Ask = message else { return None };
            let asked = self.0.entry((server, id)).or_default();
            *asked += 1;
            (*asked >= QUESTIONS_MAX).then_some(id)
        }))
    }

    pub fn note_received(&mut self, server: usize, message: &PeerMessage) {
        for (id, _) in on_flushes(message).filter(|it| it.1 != FlushMessage::Ask) {
            self.0.remove(&(server, id));
        }
    }
}

pub(super) fn on_flushes(message: &PeerMessage) -> impl Iterator<Item = (FlushId, FlushMessage)> {
    let messages = match message {
        PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. } => &messages[..],
        _ => &[],
    };
    messages.iter().filter_map(|it| match it {
        MoveMessage::Flush(id, message) => Some((*id, *message)),
        _ => None,
    })
}
