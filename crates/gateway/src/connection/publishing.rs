//! Carries out the commit of a transaction that publishes, which `turns` may join with others.

use std::sync::Arc;

use huddle_client::{
    CommitError, Contact, Contacts, Error, Pending, Questions, Resolution, Uncommitted,
};
use huddle_commands::Reply;
use huddle_net::clock;
use huddle_redis::{TurnWish, Work};
use huddle_script::{FIRST_PATIENCE, Unrun, await_key};
use huddle_wire::channels::{Audience, ToHub};
use tokio::io::{AsyncRead, AsyncWrite};

use super::Shell;
use super::running::write;
use crate::channels::Channels;
use crate::gateway::Worker;
use crate::turns::{Terms, Transaction, Writer, Written};

impl Writer for Worker {
    async fn write(&self, work: Work, terms: Terms) -> Written {
        let contacts = Contacts::default();
        (write(self, work, terms, &contacts).await.map(|it| it.0), contacts.take())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Shell<'_, S> {
    pub(super) async fn write_in_turn(
        &mut self,
        work: Work,
        mut terms: Terms,
        TurnWish { keys, is_on_all_keys, audience, overtime_ends }: TurnWish,
    ) -> Result<Vec<Reply>, Unrun> {
        let (worker, other_bytes) = (self.worker, self.command_bytes());
        let channels = &worker.gateway.channels;
        // Others would wait behind it while it waits for that cell.
        let needs_dead_cell = async || {
            let client = worker.client(terms.ends_by).await.ok()?.hasty(terms.is_hasty);
            let cells = client.query_replies(Questions::Cells(keys.clone()), false, usize::MAX);
            Some(cells.await.ok()?.values.contains(&None))
        };
        if channels.has_wasted_a_turn()
            && self.socket.attend(needs_dead_cell(), &self.holding, other_bytes).await == Some(true)
        {
            channels.note_wasted_turn();
            return Err(Unrun::Commit(Error::Unavailable(String::new()).into()));
        }
        // So would they if it needs that cell only for a key that it doesn't declare.
        terms.is_hasty |= is_on_all_keys && channels.has_wasted_a_turn();
        let (due, overtime) = (clock::instant(terms.ends_by), overtime_ends - terms.ends_by);
        let keys = (!is_on_all_keys).then_some(keys);
        terms.patience = is_on_all_keys.then_some(FIRST_PATIENCE);
        let parts = if let Work::Program { parts, .. } = &work { parts.len() as u32 } else { 0 };
        let result = loop {
            let (writer, work, keys, audience) =
                (worker.clone(), work.clone(), keys.clone(), audience.clone());
            let transaction = Transaction { writer, work, terms, due, overtime, keys, audience };
            let committing = worker.gateway.turns.commit(channels, transaction);
            let ((result, contacts), place) =
                self.socket.attend(committing, &self.holding, other_bytes).await;
            self.turn = place;
            self.connection.note_contacts(&contacts);
            let Err(Unrun::Stalled(lacks)) = result else { break result };
            let (contacts, key) = (Contacts::default(), lacks[0].1.clone());
            let waiting = async {
                let client = worker.client(terms.ends_by).await;
                let client = client.map_err(|it| Unrun::Commit(it.into()))?;
                await_key(&client.hasty(terms.is_hasty).noting(&contacts), key).await
            };
            let waited = self.socket.attend(waiting, &self.holding, other_bytes).await;
            // Only a script stalls, and any of the parts may be that one.
            let for_all = |it: Contact| Contact { positions: Vec::from_iter(0..parts), ..it };
            self.connection
                .note_contacts(&Vec::from_iter(contacts.take().into_iter().map(for_all)));
            if let Err(unrun) = waited {
                break Err(unrun);
            }
            terms.patience = terms.patience.map(|it| it * 2);
        };
        if let Err(Unrun::Commit(
            CommitError::Unknown { .. } | CommitError::Uncommitted(Uncommitted::Unreachable { .. }),
        )) = result
        {
            channels.note_wasted_turn();
        }
        if let Err(Unrun::Commit(CommitError::Unknown { outcome, .. })) = &result {
            tokio::spawn(withhold_if_committed(channels.clone(), outcome.clone(), audience));
        }
        result
    }
}

/// Those who were closed for an unknown outcome may have subscribed again, and read the keys as they were.
async fn withhold_if_committed(channels: Arc<Channels>, outcome: Pending, audience: Audience) {
    if outcome.await != Resolution::NotCommitted {
        _ = channels.insist(ToHub::Withhold(audience)).await;
    }
}
