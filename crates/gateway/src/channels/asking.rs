//! Requests that outlast a change of hubs, and the turns of transactions.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_wire::KeyHash;
use huddle_wire::channels::{Audience, CHECK_INTERVAL, Era, HubAnswer, ToHub, TurnId};
use tokio::sync::oneshot::{self, error::RecvError};
use tokio::time::{Instant, timeout_at};

use super::{Answer, Channels, Turn, lock};

/// How long a wasted turn is remembered. Guessed: longer than clients back off.
const WASTE_MEMORY: Duration = Duration::from_secs(60);

/// Why a transaction that publishes has had no turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoTurn {
    KeysHeld,
    NoHub,
}

impl NoTurn {
    pub fn reason(self) -> &'static str {
        match self {
            Self::KeysHeld => "other transactions that publish held its keys for too long",
            Self::NoHub => "it publishes, and the coordinator's leader can't be reached",
        }
    }
}

impl Channels {
    /// Like [`Self::ask`], but a request that has had no effect goes to the next hub, if one is found.
    pub fn insist(
        &self,
        request: ToHub,
    ) -> impl Future<Output = Result<Option<HubAnswer>, RecvError>> {
        self.insist_after(self.ask(request.clone()), request)
    }

    /// The same for a request that has been made once.
    pub async fn insist_after(
        &self,
        mut answer: Answer,
        request: ToHub,
    ) -> Result<Option<HubAnswer>, RecvError> {
        loop {
            match answer.await {
                Ok(None) if !lock(&self.state).has_no_hub => answer = self.ask(request.clone()),
                ended => return ended,
            }
        }
    }

    /// No transaction goes on without a turn, even if there is no hub: nobody would know whose subscribers to close.
    pub async fn await_turn(
        self: &Arc<Self>,
        keys: Option<Vec<KeyHash>>,
        audience: Audience,
        deadline: Instant,
    ) -> Result<(Arc<Turn>, Era), NoTurn> {
        let turn = Turn::new(self.clone(), TurnId(self.turns_taken.fetch_add(1, Relaxed)));
        loop {
            let (sender, granted) = oneshot::channel();
            lock(&self.state).turns.insert(turn.id, sender);
            let request = ToHub::AwaitTurn(turn.id, keys.clone(), audience.clone());
            match timeout_at(deadline, self.ask(request)).await {
                Ok(Ok(Some(answer))) if answer.is_full => return Err(NoTurn::KeysHeld),
                Ok(Ok(Some(_))) => match timeout_at(deadline, granted).await {
                    Ok(Ok(era)) => return Ok((turn, era)),
                    Ok(Err(_)) => {}
                    Err(_) => return Err(self.reason_for_delay()),
                },
                Ok(_) if !lock(&self.state).has_no_hub => {}
                _ => return Err(NoTurn::NoHub),
            }
        }
    }

    /// Why a turn hasn't come in time.
    pub fn reason_for_delay(&self) -> NoTurn {
        if self.has_heard_within(2 * CHECK_INTERVAL) { NoTurn::KeysHeld } else { NoTurn::NoHub }
    }

    pub(super) fn has_heard_within(&self, span: Duration) -> bool {
        is_within(lock(&self.state).answered_at, span)
    }

    /// A transaction that publishes has failed for want of a cell.
    pub fn note_wasted_turn(&self) {
        *lock(&self.turn_wasted_at) = Some(Instant::now());
    }

    /// If so, transactions make sure of their cells before they ask for a turn.
    pub fn has_wasted_a_turn(&self) -> bool {
        is_within(*lock(&self.turn_wasted_at), WASTE_MEMORY)
    }

    pub(super) fn grant(&self, turn: TurnId, era: Era) {
        _ = lock(&self.state).turns.remove(&turn).map(|waiter| waiter.send(era));
    }
}

#[cfg(test)]
impl Channels {
    /// Plays a hub that grants every turn at once. Gives the requests that it has answered.
    pub fn answer_all(&self) -> Vec<ToHub> {
        let unsent = std::mem::take(&mut lock(&self.state).unsent);
        self.note_answer();
        let answer = |(request, asker): super::Asking| {
            let counts =
                if let ToHub::Publish(all, _) = &request { vec![0; all.len()] } else { vec![] };
            _ = asker.send(Some(HubAnswer { counts, ..HubAnswer::default() }));
            if let ToHub::AwaitTurn(turn, ..) = request {
                self.grant(turn, Era::default());
            }
            request
        };
        unsent.into_iter().map(answer).collect()
    }
}

fn is_within(time: Option<Instant>, span: Duration) -> bool {
    time.is_some_and(|it| it.elapsed() < span)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer_all(channels: &Channels) {
        let unsent = std::mem::take(&mut lock(&channels.state).unsent);
        unsent.into_iter().for_each(|(_, asker)| _ = asker.send(Some(HubAnswer::default())));
        channels.note_answer();
    }

    #[tokio::test(start_paused = true)]
    async fn a_transaction_never_goes_on_without_a_turn() {
        for (answers, reason) in [(0, NoTurn::NoHub), (1, NoTurn::NoHub), (6, NoTurn::KeysHeld)] {
            let channels = Arc::<Channels>::default();
            let hub = async {
                for _ in 0..answers {
                    answer_all(&channels);
                    tokio::time::sleep(CHECK_INTERVAL).await;
                }
            };
            let waiting =
                channels.await_turn(None, Audience(None), Instant::now() + 6 * CHECK_INTERVAL);
            assert_eq!(tokio::join!(waiting, hub).0.err(), Some(reason));
        }
        let (channels, began) = (Arc::<Channels>::default(), Instant::now());
        channels.start_over(true);
        let turn = channels.await_turn(None, Audience(None), began + CHECK_INTERVAL).await;
        assert_eq!((turn.err(), Instant::now()), (Some(NoTurn::NoHub), began));
    }

    #[tokio::test]
    async fn a_request_that_was_never_sent_goes_to_the_next_hub() {
        let channels = Channels::default();
        let asking = channels.insist(ToHub::Publish(Vec::new(), None));
        channels.start_over(false);
        assert!(tokio::join!(asking, async { answer_all(&channels) }).0.unwrap().is_some());
    }
}
