//! Where an item is and why, and the moves and copies that an operator asks for.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_client::peer_calls::{ANSWER_TIMEOUT, Located, REQUEST_ID};
use huddle_client::{Client, Error};
use huddle_wire::control::{Control, Notice};
use huddle_wire::keyspace::unqualified;
use huddle_wire::limits::REQUEST_KEYS_MAX;
use huddle_wire::{CellId, CellStage, Group, KeyHash, Map, ServerId};
use tokio::task::JoinSet;

use crate::orders::{CHANGE_TIMEOUT, unanswered};
use crate::status::{MoveCounts, status};

/// How often items are looked for again when they have moved on by themselves meanwhile. Guessed.
const MOVE_ATTEMPTS_MAX: usize = 3;

/// Where an item is, and how near it is to moving.
#[derive(Clone, Debug, PartialEq)]
pub struct Explanation {
    /// Whether the key exists.
    pub exists: bool,
    /// The cell that owns it.
    pub cell: CellId,
    /// The cell that its hash picks.
    pub home: CellId,
    /// The rent that it has paid toward other cells, in visits.
    pub rents: Vec<(CellId, f32)>,
    /// What a move to the cell with the most rent is expected to save, in visits.
    pub expected_gain: f32,
    /// What that must be for it to move. It is above `move_price` if the item has moved lately, or
    /// while the budget is short.
    pub price: f32,
    /// What moving one item costs the cluster, in visits.
    pub move_price: f32,
    /// The servers that may hold a copy of it.
    pub holders: Vec<ServerId>,
}

/// Says where an item is, and the rent for moving it.
pub async fn explain(client: &Client, key: Bytes) -> Result<Explanation, Error> {
    let Located { key, cell, exists } = client.find(vec![key]).await?.remove(0);
    let (group, item) = (Group::Cell(cell), KeyHash::of(&key));
    let question = Control::GetCopyHolders { id: REQUEST_ID, item };
    let holders = match client.ask_leader(group, &question, ANSWER_TIMEOUT).await {
        Ok(Notice::CopyHolders { holders, .. }) => holders,
        _ => Vec::new(),
    };
    let home = client.map().home(item);
    match client.ask_leader(group, &Control::Explain { id: REQUEST_ID, key }, ANSWER_TIMEOUT).await
    {
        Ok(Notice::Explained { rents, expected_gain, price, move_price, .. }) => {
            Ok(Explanation { exists, cell, home, rents, expected_gain, price, move_price, holders })
        }
        _ => Err(Error::Unavailable(format!("cell {cell} has no leader that answers"))),
    }
}

/// Moves keys to `target` by the usual protocol, and says how many moved. A key stays if it is
/// absent or there already, if it is written meanwhile, or if the budget or the room runs out.
/// After [`Error::Unknown`] some may have moved, or may yet; after any other error none has.
pub async fn move_to(client: &Client, target: CellId, keys: Vec<Bytes>) -> Result<u64, Error> {
    if !may_take_items(client, target).await {
        return Err(Error::Refused(format!("there is no cell {target} that takes items")));
    }
    order(client, target, keys, move |keys| Control::Move { id: REQUEST_ID, target, keys }).await
}

/// Has copies of the keys sent to the server `holder`, and says how many the budget paid for. Absent keys, and those
/// of that server's own cell, are left out. The server then keeps or drops them like any other copy.
pub async fn copy_to(client: &Client, holder: ServerId, keys: Vec<Bytes>) -> Result<u64, Error> {
    let refusal = || Error::Refused(format!("server {holder} has no seat in a cell"));
    let cell = client.map().cell_of(holder).ok_or_else(refusal)?;
    order(client, cell, keys, move |keys| Control::Copy { id: REQUEST_ID, holder, keys }).await
}

/// Gives each owner but `target` the order for its keys, and adds up their answers.
async fn order(
    client: &Client,
    target: CellId,
    keys: Vec<Bytes>,
    order_for: impl Fn(Vec<Bytes>) -> Control + Copy + Send + 'static,
) -> Result<u64, Error> {
    let mut keys: Vec<Bytes> = BTreeSet::from_iter(keys).into_iter().collect();
    let mut moved = 0;
    for _ in 0..MOVE_ATTEMPTS_MAX {
        let mut moving = JoinSet::new();
        let owners = by_owner(client, std::mem::take(&mut keys)).await;
        for (source, keys) in owners.map_err(|error| after_moving(moved, error))? {
            if source != target {
                moving.spawn(move_from(client.clone(), source, keys, order_for));
            }
        }
        let mut errors = Vec::new();
        for result in moving.join_all().await {
            match result {
                Ok((count, not_owned)) => {
                    moved += count;
                    keys.extend(not_owned.iter().map(unqualified));
                }
                Err(error) => errors.push(error),
            }
        }
        if let Some(worst) = errors.into_iter().max_by_key(|it| matches!(it, Error::Unknown(_))) {
            return Err(after_moving(moved, worst));
        }
    }
    Ok(moved)
}

/// Whether a cell is active, or is starting. The client's map may be a second old, so only the
/// servers' newest map can say that it isn't.
async fn may_take_items(client: &Client, cell: CellId) -> bool {
    let is_open = |map: &Map| {
        map.cell(cell).is_some_and(|it| matches!(it.stage, CellStage::New | CellStage::Active))
    };
    is_open(&client.map()) || is_open(&status(client, &MoveCounts::default()).await.map)
}

/// The qualified keys of those that exist.
async fn by_owner(
    client: &Client,
    keys: Vec<Bytes>,
) -> Result<BTreeMap<CellId, Vec<Bytes>>, Error> {
    let mut by_owner = BTreeMap::<_, Vec<_>>::new();
    if !keys.is_empty() {
        for located in client.find(keys).await?.into_iter().filter(|it| it.exists) {
            by_owner.entry(located.cell).or_default().push(located.key);
        }
    }
    Ok(by_owner)
}

/// How many of `keys` moved, and which of them `source` didn't own.
async fn move_from(
    client: Client,
    source: CellId,
    keys: Vec<Bytes>,
    order_for: impl Fn(Vec<Bytes>) -> Control,
) -> Result<(u64, Vec<Bytes>), Error> {
    let (mut moved, mut elsewhere) = (0, Vec::new());
    for keys in keys.chunks(REQUEST_KEYS_MAX) {
        let order = order_for(keys.to_vec());
        match client.ask_leader(Group::Cell(source), &order, CHANGE_TIMEOUT).await {
            Ok(Notice::Moved { count, not_owned, .. }) => {
                moved += u64::from(count);
                elsewhere.extend(not_owned);
            }
            other => {
                return Err(after_moving(moved, unanswered(&format!("cell {source}"), other)));
            }
        }
    }
    Ok((moved, elsewhere))
}

/// Once items have moved, no error may say that nothing was changed.
fn after_moving(moved: u64, error: Error) -> Error {
    if moved == 0 { error } else { Error::Unknown(format!("at least {moved} moved, but {error}")) }
}
