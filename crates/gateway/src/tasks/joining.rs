//! The task that works out a `SUNION` or its like, within its deadline.

use std::sync::Arc;

use huddle_client::Error as ClientError;
use huddle_commands::dump::digest_of;
use huddle_commands::{Error, Join, Limit, Reply};
use huddle_net::clock;
use huddle_redis::failure::Failure;
use huddle_wire::keyspace::unqualified;
use tokio::time::timeout_at;

use super::{Replied, Setting};

const LATE: &str = "the gateway couldn't work it out before its deadline";
const CHANGED: &str =
    "its items changed while the reads that came with it were worked out: send fewer at once";

pub async fn run(join: &Arc<Join>, setting: &Setting<'_>) -> Replied {
    let working = async {
        let join =
            if join.has_only_digests() { fetch(join, setting).await?.into() } else { join.clone() };
        let gateway = &setting.worker.gateway;
        gateway.joins.work_out(join, gateway.reply_bytes_max()).await
    };
    timeout_at(clock::instant(setting.ends_by), working)
        .await
        .map_err(|_| unavailable(join, LATE))?
}

/// Reads the items that have these digests.
async fn fetch(join: &Join, setting: &Setting<'_>) -> Result<Join, Error> {
    let reading = async {
        let client = setting.worker.client(setting.ends_by).await?.hasty(setting.is_hasty);
        let client = client.noting(setting.contacts);
        client.records(join.command.keys().to_vec(), setting.worker.gateway.reply_bytes_max()).await
    };
    let all = reading.await.map_err(|error| match error {
        ClientError::Refused(_) => Limit::JoinedItems.into(),
        other => unavailable(join, &other.to_string()),
    })?;
    let mut items = Vec::with_capacity(all.len());
    for (seen, digest) in all.into_iter().zip(&join.items) {
        match seen {
            Some(seen) if digest_of(seen.stored.as_deref()) == *digest => {
                items.push(Reply::from(seen.stored))
            }
            Some(_) => return Err(unavailable(join, CHANGED)),
            None => return Err(unavailable(join, "")),
        }
    }
    let fetched = Join { command: join.command.clone(), items };
    setting
        .has_room(fetched.item_bytes())
        .then_some(fetched)
        .ok_or_else(|| unavailable(join, "overloaded"))
}

fn unavailable(join: &Join, reason: &str) -> Error {
    let keys = Vec::from_iter(join.command.keys().iter().map(unqualified));
    Failure::Unavailable.for_all(keys.iter().map(|key| &key[..]), reason).into()
}
