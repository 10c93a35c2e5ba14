//! Runs consecutive scripts of one pipeline together.
//!
//! They share a deadline, which slow ones may use up. Those that it left out get a new one, for as
//! long as each round runs some. The oldest has had its turn, so every round has a reply to send.
//!
//! Invariant: a script is tried again only if neither it nor a later one on its key can have taken effect.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use tokio::time::Instant;

use super::runners::Script;
use super::turns::{Turns, Unrun};
use super::{refuse_key, write};
use crate::chunk::Chunk;
use crate::command::Refusal;
use crate::one_key::Key;
use crate::outlet::{EARLY_BYTES_MAX, Link, Outlet};

/// A script's key, and the script, or why there is none.
type Prepared = (Key, Result<Arc<Script>, Refusal>);

/// Runs and answers them, unless their client leaves.
pub async fn run(chunk: &Chunk<'_>, scripts: &[Prepared], outlet: &mut Outlet<'_, impl Link>) {
    let span = chunk.worker.gateway.deadline();
    let mut replies = vec![Ok(Bytes::new()); scripts.len()];
    let mut round: Vec<_> = (0..scripts.len()).collect();
    let (mut answered, held_bytes) = (0, outlet.held_bytes());
    while let Some(&oldest) = round.first() {
        if oldest > answered {
            while answered < oldest && outlet.outbox.remaining() < EARLY_BYTES_MAX {
                write(replies[answered].clone(), outlet.outbox);
                answered += 1;
            }
            outlet.send();
            outlet.read_on(chunk.reservation);
            if let bytes @ 1.. = outlet.held_bytes().saturating_sub(held_bytes) {
                chunk.reservation.force(chunk.other_bytes + bytes);
            }
            outlet.await_reset().await;
            if outlet.has_ended {
                return;
            }
        }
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
        round.remove(0);
        round.retain(|&position| {
            let rest = scripts[position..].iter().zip(&replies[position..]);
            rest.filter(|((key, _), _)| *key == scripts[position].0)
                .all(|(_, reply)| reply.as_ref().is_err_and(|it| it.starts_with("UNAVAILABLE")))
        });
    }
    // Each keeps its room until all have come, since only then is the outbox charged to its budget.
    replies.into_iter().skip(answered).for_each(|reply| write(reply, outlet.outbox));
}
