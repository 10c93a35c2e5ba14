//! Carries out the commit of a transaction that publishes, which `turns` may join with others.

use huddle_client::{CommitError, Contacts, Error, Questions, Uncommitted};
use huddle_commands::Reply;
use huddle_net::clock;
use huddle_redis::{TurnWish, Work};
use huddle_script::Unrun;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Shell;
use super::running::write;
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
        terms: Terms,
        TurnWish { keys, is_on_all_keys, overtime_ends }: TurnWish,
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
        let (due, overtime) = (clock::instant(terms.ends_by), overtime_ends - terms.ends_by);
        let (writer, keys) = (worker.clone(), (!is_on_all_keys).then_some(keys));
        let transaction = Transaction { writer, work, terms, due, overtime, keys };
        let committing = worker.gateway.turns.commit(channels, transaction);
        let ((result, contacts), place) =
            self.socket.attend(committing, &self.holding, other_bytes).await;
        self.turn = place;
        self.connection.note_contacts(&contacts);
        if let Err(Unrun::Commit(
            CommitError::Unknown { .. } | CommitError::Uncommitted(Uncommitted::Unreachable { .. }),
        )) = result
        {
            channels.note_wasted_turn();
        }
        result
    }
}
