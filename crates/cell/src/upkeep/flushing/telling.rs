//! The deciding cell tells the others of its mark, until each has logged that.
//!
//! Invariant: until then it neither forgets the mark nor ends a drain. So nobody needs the word of a cell that has left.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::Time;
use huddle_wire::flush::{FlushId, FlushMessage};
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, CellStage};

use super::holds::ASK_INTERVAL;
use crate::log::context::Context;

#[derive(Default)]
pub(super) struct Telling(BTreeMap<FlushId, News>);

struct News {
    unaware: BTreeSet<CellId>,
    sent_at: Time,
    is_sent: bool,
}

impl Telling {
    pub fn note_heard(&mut self, id: FlushId, cell: CellId) {
        self.0.get_mut(&id).into_iter().for_each(|news| _ = news.unaware.remove(&cell));
    }

    /// Sends what is due, and gives the flushes of which all have heard.
    pub fn advance(&mut self, now: Time, context: &mut Context) -> Vec<FlushId> {
        let (untold, mut told) = (context.state.flushes.untold(), Vec::new());
        self.0.retain(|id, _| untold.contains_key(id));
        for (&id, others) in untold {
            let new = || News { unaware: others.clone(), sent_at: now, is_sent: false };
            let news = self.0.entry(id).or_insert_with(new);
            news.unaware.retain(|&cell| context.stage_of(cell) != Some(CellStage::Removed));
            if news.unaware.is_empty() {
                told.push(id);
            } else if now - news.sent_at >= ASK_INTERVAL {
                for &cell in &news.unaware {
                    // The link between the two leaders may be broken.
                    if news.is_sent {
                        context.outbox.add_detour(cell);
                    }
                    context.outbox.send(cell, MoveMessage::Flush(id, FlushMessage::Marked));
                }
                (news.sent_at, news.is_sent) = (now, true);
            }
        }
        told
    }
}
