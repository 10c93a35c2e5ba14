//! An operator's word that silent routers are off.

use futures_util::future::join_all;
use huddle_client::peer_calls::{ANSWER_TIMEOUT, REQUEST_ID};
use huddle_client::{Client, Error};
use huddle_wire::control::{Control, Notice};
use huddle_wire::enrolment::Named;
use huddle_wire::{Group, RouterId};

/// Has every cell forget the routers for which any cell's writes have long been waiting, and returns their names.
/// That takes up to [`FORGET_AFTER`](huddle_wire::enrolment::FORGET_AFTER), by when one that still runs has stopped using copies.
/// **None may be frozen with its clock,** or it could return old values.
pub async fn confirm_off(client: &Client) -> Result<Vec<String>, Error> {
    let overdue = forget(client, Vec::new()).await?;
    if !overdue.is_empty() {
        forget(client, overdue.keys().copied().collect()).await?;
    }
    Ok(overdue.into_values().collect())
}

/// Tells the cells that have a leader. Returns the routers for which those were waiting.
async fn forget(client: &Client, routers: Vec<RouterId>) -> Result<Named, Error> {
    let (map, control) = (client.map(), Control::ForgetRouters { id: REQUEST_ID, routers });
    let ask = |cell| client.ask_leader(Group::Cell(cell), &control, ANSWER_TIMEOUT);
    let answers = join_all(map.stocked_cells().map(ask)).await.into_iter();
    let overdue = answers.filter_map(|answer| match answer {
        Ok(Notice::OverdueRouters { routers, .. }) => Some(routers),
        _ => None,
    });
    let all = overdue.reduce(|all, more| all.into_iter().chain(more).collect());
    all.ok_or_else(|| Error::Unavailable("no cell has a leader that can be reached".into()))
}
