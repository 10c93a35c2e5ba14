//! What a server passes on before it stops or leaves its seat: its bundles, its lead and its ledger.

use huddle_base::Time;
use huddle_wire::peer::CellMessage;

use crate::Cell;

impl Cell {
    /// Has a peer take this server's bundles over. Says whether that is still under way, which it is for a bounded
    /// time. The server should serve on meanwhile, and then [stop](Self::stop).
    pub fn give_bundles_away(&mut self, now: Time) -> bool {
        // A leader has the most to do already.
        self.bundles.give_away(now, self.context.replica.leader())
    }

    /// Gives up what is left of its bundles, and resigns.
    pub fn stop(&mut self, now: Time) {
        self.close_bundles(now);
        self.resign(now);
    }

    /// Has its replica resign. If it leads, its successor is sent the ledger.
    pub fn resign(&mut self, now: Time) {
        let (me, context) = (self.context.config.me, &mut self.context);
        if let Some(term) = self.leader.as_ref().map(|it| it.term) {
            self.ledger_handover.plan(term);
            for peer in context.replica.seats().servers.into_iter().filter(|&it| it != me) {
                context.send(peer, CellMessage::Stops { term });
            }
        }
        context.replica.resign(now);
    }

    /// Whether a successor has yet to be sent some of its ledger.
    pub fn is_sending_ledger(&self) -> bool {
        self.ledger_handover.is_sending()
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.bundles.is_leaving() || self.context.replica.is_resigning()
    }
}
