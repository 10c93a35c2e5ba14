//! Runs consecutive scripts of one pipeline together.
//!
//! They share a deadline, which slow ones may use up. Those that it left out get a new one, for as
//! long as each round runs some.
//!
//! Invariant: a script is tried again only if neither it nor a later one on its key can have taken effect.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::Instant;

use super::refuse_key;
use super::runners::Script;
use super::turns::{Turns, Unrun};
use crate::chunk::Chunk;
use crate::command::Refusal;
use crate::one_key::Key;

/// A script's key, and the script, or why there is none.
type Prepared = (Key, Result<Arc<Script>, Refusal>);

/// Gives each one's encoded reply, or its error.
pub async fn run(chunk: &Chunk<'_>, scripts: &[Prepared]) -> Vec<Result<Bytes, Refusal>> {
    let span = chunk.worker.gateway.deadline();
    let mut replies = vec![Ok(Bytes::new()); scripts.len()];
    let mut round: Vec<_> = (0..scripts.len()).collect();
    while !round.is_empty() {
        let began = Instant::now();
        let join = |&position: &usize| {
            let (key, script) = scripts[position].clone();
            let script = script?;
            let ended = Turns::join(chunk, key, script.clone(), began + span);
            Ok::<_, Refusal>(async move {
                ended.await.map_err(|unrun| match unrun {
                    Unrun::Refused(error) => error,
                    Unrun::Wants(other) => refuse_key(chunk.worker, &script, &other),
                })
            })
        };
        let waiting: Vec<_> = round.iter().map(join).collect();
        for (&position, waiting) in round.iter().zip(waiting) {
            replies[position] = async { waiting?.await }.await;
        }
        let has_run_some = round.iter().any(|&position| replies[position].is_ok());
        if !(chunk.setbacks.note_time(began.elapsed(), span) && has_run_some) {
            break;
        }
        round.retain(|&position| {
            let rest = scripts[position..].iter().zip(&replies[position..]);
            rest.filter(|((key, _), _)| *key == scripts[position].0)
                .all(|(_, reply)| reply.as_ref().is_err_and(|it| it.starts_with("UNAVAILABLE")))
        });
    }
    replies
}
