//! Asking a cell's leader a question on its peer port, without relying on its lease.
//!
//! If a leader and one other replica give the same quorum stamp, that leader has every write that was
//! saved before they were asked. So has its answer to any later question. Only data ports give stamps.

use huddle_net::Port;
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Read, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::{CellId, RouterId, ServerEntry};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Client;
use crate::admin_connections::{ANSWER_TIMEOUT, REQUEST_ID, SEARCH_PAUSE, Unanswered};
use crate::dialer::Dialer;

/// What one replica has said.
struct Stamped {
    server: ServerEntry,
    stamp: u64,
    claims_to_lead: bool,
}

impl Client {
    /// `control` must change nothing, since it may be sent again.
    pub(crate) async fn ask_witnessed_leader(
        &self,
        cell: CellId,
        control: &Control,
    ) -> Result<Notice, Unanswered> {
        let began = Instant::now();
        while began.elapsed() < self.inner.deadline {
            if let Some(leader) = self.witnessed_leader(cell).await
                && let Ok(notice) = self.inner.admin.ask(&leader, control, ANSWER_TIMEOUT).await
                && !matches!(notice, Notice::NotLeader { .. })
            {
                return Ok(notice);
            }
            sleep(SEARCH_PAUSE).await;
        }
        Err(Unanswered::NotAsked)
    }

    async fn witnessed_leader(&self, cell: CellId) -> Option<ServerEntry> {
        let (map, mut asking) = (self.map(), JoinSet::new());
        for server in map.cell(cell)?.seats.servers.iter().filter_map(|&id| map.server(id)) {
            let dialer = self.inner.admin.dialer.clone();
            asking.spawn(timeout(ANSWER_TIMEOUT, ask_for_stamp(dialer, server.clone(), cell)));
        }
        let mut said = Vec::new();
        while let Some(ended) = asking.join_next().await {
            let Ok(Ok(Some(stamped))) = ended else { continue };
            said.push(stamped);
            let has_witness =
                |it: &&Stamped| said.iter().filter(|other| other.stamp == it.stamp).count() > 1;
            if let Some(leader) = said.iter().filter(has_witness).find(|it| it.claims_to_lead) {
                return Some(leader.server.clone());
            }
        }
        None
    }
}

async fn ask_for_stamp(dialer: Dialer, server: ServerEntry, cell: CellId) -> Option<Stamped> {
    let mut connection = dialer.dial(server.clone(), Port::Data).await.ok()?;
    // A router's id matters only to copies.
    let body = RequestBody::Read(Read::witness(RouterId(0)));
    connection.writer.send(&Request { id: REQUEST_ID, cell, body }).await.ok()?;
    let reply: Reply = connection.reader.receive().await.ok()?;
    let stamp = reply.quorum_stamp.filter(|_| matches!(reply.body, ReplyBody::Read { .. }))?;
    Some(Stamped { claims_to_lead: reply.leader == Some(server.id), server, stamp })
}
