//! Passes on which values a replica has packed together, while any of the three has more data than memory.
//!
//! Routers then read each group at one replica, so the others would never learn to pack it. The advice may be lost or
//! wrong, which costs only time.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::keys::Keys;
use huddle_wire::peer::CellMessage;

use crate::log::context::Context;

/// How long a peer counts as cold after it has said so. Guessed: a large table gives advice every few seconds.
const COLD_PEER_LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Packing {
    has_cold_peer_until: Time,
}

impl Packing {
    pub fn advance(&self, now: Time, context: &mut Context) {
        while let Some(names) = context.replica.table_mut().poll_packing_advice() {
            let is_cold = context.replica.table().is_cold();
            if is_cold || now < self.has_cold_peer_until {
                let me = context.config.me;
                for peer in context.replica.seats().servers.into_iter().filter(|&it| it != me) {
                    context.send(peer, CellMessage::Packed { names: names.clone(), is_cold });
                }
            }
        }
    }

    pub fn handle_advice(&mut self, now: Time, context: &mut Context, names: Keys, is_cold: bool) {
        if is_cold {
            self.has_cold_peer_until = now + COLD_PEER_LASTS;
        }
        context.replica.table_mut().take_packing_advice(names);
    }
}
