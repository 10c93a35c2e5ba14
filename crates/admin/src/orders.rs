//! Orders to the coordinator.

use std::time::Duration;

use huddle_client::peer_calls::Unanswered;
use huddle_client::{Client, Error};
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};

/// How long an order or a move may take once a leader has it. Guessed.
pub(crate) const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

/// Has the coordinator change the cluster. An unknown effect is returned as [`Error::Unknown`].
pub async fn order(client: &Client, order: Order) -> Result<Effect, Error> {
    match client.give_order(&order, CHANGE_TIMEOUT).await {
        Ok(Notice::Ordered { result: Ok(Effect::Unknown), .. }) => Err(Error::Unknown(
            "the coordinator changed leaders: the order may or may not be carried out".into(),
        )),
        Ok(Notice::Ordered { result, .. }) => result.map_err(Error::Refused),
        other => Err(unanswered("the coordinator", other)),
    }
}

pub(crate) fn unanswered(whom: &str, result: Result<Notice, Unanswered>) -> Error {
    match result {
        Err(Unanswered::NotAsked) => {
            Error::Unavailable(format!("{whom} has no leader that can be reached"))
        }
        _ => Error::Unknown(format!(
            "{whom} didn't answer, and may or may not have done what was asked"
        )),
    }
}
