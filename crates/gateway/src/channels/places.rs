//! A turn at the hub, which several transactions may share.
//!
//! Invariant: their requests reach the hub in the order of their places, and the turn ends behind the last.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use huddle_wire::channels::{Audience, ToHub, TurnId};
use tokio::sync::oneshot;

use super::{Answer, Asking, Channels, lock};

/// It ends when this is dropped. The hub may have lost it, or never have heard of it.
pub struct Turn {
    channels: Arc<Channels>,
    pub id: TurnId,
    /// From the first place that isn't done.
    places: Mutex<BTreeMap<usize, Unsent>>,
}

#[derive(Default)]
struct Unsent {
    requests: Vec<Asking>,
    is_done: bool,
}

/// One transaction's part of a turn. Those behind it go on when this is dropped.
pub struct Place {
    pub turn: Arc<Turn>,
    number: usize,
    /// Those who are closed if it is dropped before its last message.
    pub audience: Option<Audience>,
}

impl Turn {
    pub(super) fn new(channels: Arc<Channels>, id: TurnId) -> Arc<Self> {
        Arc::new(Self { channels, id, places: Mutex::default() })
    }

    pub fn next_place(self: &Arc<Self>, audience: Audience) -> Place {
        let mut places = lock(&self.places);
        let number = places.last_key_value().map_or(0, |(last, _)| last + 1);
        places.insert(number, Unsent::default());
        Place { turn: self.clone(), number, audience: Some(audience) }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        lock(&self.channels.state).turns.remove(&self.id);
        drop(self.channels.ask(ToHub::EndTurn(self.id)));
    }
}

impl Place {
    pub fn ask(&self, request: ToHub) -> Answer {
        let (sender, answer) = oneshot::channel();
        self.update(|own| own.requests.push((request, sender)));
        answer
    }

    fn update(&self, change: impl FnOnce(&mut Unsent)) {
        let mut places = lock(&self.turn.places);
        places.entry(self.number).and_modify(change);
        while let Some(mut first) = places.first_entry() {
            first.get_mut().requests.drain(..).for_each(|it| self.turn.channels.pass_on(it));
            if !first.get().is_done {
                break;
            }
            first.remove();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.audience.take().into_iter().for_each(|it| drop(self.ask(ToHub::Withhold(it))));
        self.update(|own| own.is_done = true);
    }
}
