//! The commands that ask about the cluster, or steer it. Those that ask answer in JSON.

use bytes::Bytes;
use huddle_client::{Client, Effect, Error, Explanation};
use serde_json::{Value, json};

use crate::command::Operation;
use crate::failure::{Failure, name_all, name_keys};
use crate::gateway::{Gateway, Worker};
use crate::observe::Status;
use crate::resp::Reply;

/// `HUDDLE.CLUSTER` lists every server's peer address only up to this many.
const SEEDS_MAX: usize = 32;

pub async fn run(worker: &Worker, operation: Operation) -> Reply {
    attempt(worker, operation).await.unwrap_or_else(|error| Reply::Error(describe(&error)))
}

async fn attempt(worker: &Worker, operation: Operation) -> Result<Reply, Error> {
    let client = worker.client().await?;
    let answer = match operation {
        Operation::Status => json!(Status::new(client.status().await)),
        Operation::Cluster => cluster(&worker.gateway, client),
        Operation::Explain(key) => explanation(&key, &client.explain(key.clone()).await?),
        Operation::Move(target, keys) => {
            return match client.move_to(target, keys.clone()).await {
                Err(Error::Unknown(reason)) => {
                    Ok(Reply::Error(name_all(Failure::Unknown, &keys, &reason)))
                }
                moved => Ok(Reply::Integer(moved? as i64)),
            };
        }
        Operation::Order(order) => {
            let result = client.order(order.clone()).await;
            tracing::info!(?order, ?result, "passed on an operator's order");
            return Ok(if result? == Effect::Pending {
                Reply::Simple("PENDING")
            } else {
                Reply::OK
            });
        }
    };
    Ok(Reply::bulk(answer.to_string()))
}

/// What a program needs to reach the cluster as this gateway does, with the client library.
fn cluster(gateway: &Gateway, client: &Client) -> Value {
    let map = client.map();
    let seeds = map.servers.iter().take(SEEDS_MAX).map(|server| &server.peer_address);
    json!({
        "cluster": client.cluster(),
        "cluster_id": client.cluster_id().to_string(),
        "seeds": seeds.collect::<Vec<_>>(),
        "copies": gateway.args.copies,
    })
}

fn explanation(key: &Bytes, explanation: &Explanation) -> Value {
    let Explanation { exists, cell, home, rents, price } = explanation;
    let rents = rents.iter().map(|(cell, rent)| json!({ "cell": cell, "rent": rent }));
    json!({
        "key": key.escape_ascii().to_string(),
        "exists": exists,
        "cell": cell,
        "home": home,
        "rents": rents.collect::<Vec<_>>(),
        "price": price,
    })
}

fn describe(error: &Error) -> String {
    let named = match error {
        Error::Refused(reason) => return format!("ERR {reason}"),
        Error::Unknown(reason) => return format!("UNKNOWN ({reason})"),
        Error::Unreachable { keys, .. } => {
            name_keys(keys.iter().map(|key| (Failure::Unavailable, key)))
        }
        _ => None,
    };
    named.unwrap_or_else(|| format!("UNAVAILABLE ({error})"))
}
