//! Requests that outlast a change of hubs, and the turns of transactions.

use std::sync::atomic::Ordering::Relaxed;

use huddle_wire::KeyHash;
use huddle_wire::channels::{HubAnswer, ToHub, TurnId};
use tokio::sync::oneshot::{self, error::RecvError};
use tokio::time::{Instant, timeout_at};

use super::{Channels, lock};

/// A transaction's turn, which ends when this is dropped. The hub may have lost it, or never have heard of it.
pub struct Turn<'a> {
    channels: &'a Channels,
    pub id: TurnId,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        lock(&self.channels.state).turns.remove(&self.id);
        drop(self.channels.ask(ToHub::EndTurn(self.id)));
    }
}

impl Channels {
    /// Like [`Self::ask`], but a request that has had no effect goes to the next hub, if one is found.
    pub fn insist(
        &self,
        request: ToHub,
    ) -> impl Future<Output = Result<Option<HubAnswer>, RecvError>> {
        let mut answer = self.ask(request.clone());
        async move {
            loop {
                match answer.await {
                    Ok(None) if !lock(&self.state).has_no_hub => answer = self.ask(request.clone()),
                    ended => return ended,
                }
            }
        }
    }

    /// None if others hold the keys until `deadline`. A transaction goes on without a hub, since its writes need none.
    pub async fn await_turn(
        &self,
        keys: Option<Vec<KeyHash>>,
        deadline: Instant,
    ) -> Option<Turn<'_>> {
        let turn = Turn { channels: self, id: TurnId(self.turns_taken.fetch_add(1, Relaxed)) };
        loop {
            let (sender, granted) = oneshot::channel();
            lock(&self.state).turns.insert(turn.id, sender);
            match timeout_at(deadline, self.ask(ToHub::AwaitTurn(turn.id, keys.clone()))).await {
                Ok(Ok(Some(answer))) if answer.is_full => return None,
                Ok(Ok(Some(_))) => {
                    if timeout_at(deadline, granted).await.ok()?.is_ok() {
                        return Some(turn);
                    }
                }
                Ok(_) if !lock(&self.state).has_no_hub => {}
                _ => return Some(turn),
            }
        }
    }

    pub(super) fn grant(&self, turn: TurnId) {
        _ = lock(&self.state).turns.remove(&turn).map(|waiter| waiter.send(()));
    }
}
