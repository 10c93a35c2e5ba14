//! One query, and its reply. Invariant: a key that couldn't be reached is never shown as absent.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use huddle_client::{CellId, Error, Fetched};

use super::VALUE_BYTES_USUAL;
use crate::command::ReadForm;
use crate::failure::{Failure, name_all, name_keys};
use crate::gateway::Worker;
use crate::memory::Loan;
use crate::resp::Outbox;

/// The end of a query.
pub struct Answer<'a> {
    /// The servers that it contacted, failed or not.
    pub fanout: u32,
    found: Result<PerKey, Error>,
    loan: Option<Loan<'a>>,
}

/// One entry for each key, in order.
enum PerKey {
    Values(Vec<Option<Bytes>>),
    Existence(Vec<bool>),
    Cells(Vec<CellId>),
}

/// `round_bytes` adds up the values of all the queries of a round.
pub async fn query<'a>(
    worker: &'a Worker,
    form: ReadForm,
    keys: &[Bytes],
    round_bytes: &AtomicUsize,
) -> Answer<'a> {
    let started = Instant::now();
    let mut answer = match worker.client().await {
        Err(error) => Answer::new(Err(error), PerKey::Cells),
        Ok(client) => match form {
            ReadForm::Exists => Answer::new(client.exists(keys.to_vec()).await, PerKey::Existence),
            ReadForm::Locate => Answer::new(client.locate(keys.to_vec()).await, PerKey::Cells),
            _ => Answer::new(client.fetch(keys.to_vec()).await, PerKey::Values),
        },
    };
    worker.gateway.metrics.observe_query(answer.fanout, started.elapsed());
    worker.gateway.sharing.observe_query(keys, huddle_net::clock::now());
    if let Ok(PerKey::Values(values)) = &answer.found {
        let bytes = values.iter().flatten().map(Bytes::len).sum();
        if round_bytes.fetch_add(bytes, Relaxed) + bytes > 2 * VALUE_BYTES_USUAL {
            answer.loan = worker.gateway.memory.lend(bytes);
            if answer.loan.is_none() {
                answer.found = Err(Error::TooLarge { fanout: answer.fanout });
            }
        }
    }
    answer
}

impl Answer<'_> {
    fn new<T>(result: Result<Fetched<T>, Error>, wrap: fn(Vec<T>) -> PerKey) -> Self {
        let fanout = result.as_ref().map_or_else(Error::fanout, |fetched| fetched.fanout);
        Self { fanout, found: result.map(|fetched| wrap(fetched.values)), loan: None }
    }

    pub fn reply(self, form: ReadForm, keys: &[Bytes], outbox: &mut Outbox) {
        match self.found {
            Err(error) => outbox.error(&describe(&error, form, keys)),
            Ok(PerKey::Existence(each)) => outbox.integer(each.iter().filter(|&&is| is).count()),
            Ok(PerKey::Cells(cells)) => {
                outbox.array(cells.len());
                cells.iter().for_each(|cell| outbox.integer(cell.0));
            }
            Ok(PerKey::Values(values)) => {
                if form == ReadForm::Fetch {
                    let absent = keys.iter().zip(&values).filter(|(_, value)| value.is_none());
                    if let Some(error) = name_keys(absent.map(|(key, _)| (Failure::Missing, key))) {
                        return outbox.error(&error);
                    }
                    outbox.array(2);
                    outbox.integer(self.fanout);
                }
                if form != ReadForm::Get {
                    outbox.array(values.len());
                }
                values.into_iter().for_each(|value| outbox.value(value));
            }
        }
    }
}

fn describe(error: &Error, form: ReadForm, keys: &[Bytes]) -> String {
    let named = match error {
        Error::Unreachable { keys, absent, .. } => {
            let unavailable = keys.iter().map(|key| (Failure::Unavailable, key));
            let missing = absent.iter().map(|key| (Failure::Missing, key));
            name_keys(unavailable.chain(missing.filter(|_| form == ReadForm::Fetch)))
        }
        _ => None,
    };
    named.unwrap_or_else(|| name_all(Failure::Unavailable, keys, &error.to_string()))
}
