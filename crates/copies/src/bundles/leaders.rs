//! Whom a server takes to lead each cell that it holds copies from.
//!
//! It learns from what the cell says. A follower names its leader, and after silence the next replica is tried.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::copies::{HolderSays, ToGrantor};
use huddle_wire::{CellId, Map, ServerId};

/// After this long without an answer, another replica is asked. Guessed.
const SILENCE_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
struct Search {
    leader: Option<ServerId>,
    /// Which replica to try while no leader is known.
    seat: usize,
    /// The first request since the cell was last heard, and when it was sent.
    unanswered: Option<(Time, ToGrantor)>,
}

#[derive(Debug, Default)]
pub(super) struct Leaders(BTreeMap<CellId, Search>);

impl Leaders {
    /// Where to send a request.
    pub fn ask(&mut self, now: Time, map: &Map, request: &ToGrantor) -> Option<ServerId> {
        let search = self.0.entry(request.cell).or_default();
        if search.unanswered.take_if(|(since, _)| now - *since >= SILENCE_MAX).is_some() {
            (search.leader, search.seat) = (None, (search.seat + 1) % 3);
        }
        if !matches!(request.body, HolderSays::Used(_) | HolderSays::Wish(_)) {
            search.unanswered.get_or_insert_with(|| (now, request.clone()));
        }
        search.leader.or(Some(map.cell(request.cell)?.seats.servers[search.seat]))
    }

    /// Where to send what needs no answer. Failing a leader, it is the server in that seat, which is likely to share the
    /// sender's zone, and so its fate.
    pub fn guess(&self, map: &Map, cell: CellId, seat: usize) -> Option<ServerId> {
        self.0.get(&cell).and_then(|it| it.leader).or(Some(map.cell(cell)?.seats.servers[seat]))
    }

    /// `speaker` takes `leader` to lead. Returns a request that went to a mere guess, and should go there.
    pub fn heard(
        &mut self,
        cell: CellId,
        speaker: ServerId,
        leader: Option<ServerId>,
    ) -> Option<ToGrantor> {
        let search = leader.map(|_| self.0.entry(cell).or_default())?;
        let was_guess = std::mem::replace(&mut search.leader, leader).is_none();
        let (_, request) = search.unanswered.take()?;
        (was_guess && leader != Some(speaker)).then_some(request)
    }
}
