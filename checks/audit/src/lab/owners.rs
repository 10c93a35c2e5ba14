//! Asks every server directly which keys it owns, to find any that two cells claim.
//!
//! Servers can't be asked at one instant, and an item that moves between two answers is rightly
//! claimed twice. So only the same claims, round after round, are a breach. That a key has at least
//! one owner is shown by reading it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_launch::Manifest;
use huddle_net::{Hello, Port, Security};
use huddle_wire::data::{Answer, Lookup, Read, ReadMode, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::{CellId, RequestId, RouterId};

use crate::Audit;
use crate::keys::Key;
use crate::report::Promise;
use crate::status::Status;

const ROUNDS: usize = 8;
const KEYS_PER_REQUEST: usize = 2000;
const ANSWER_WAIT: Duration = Duration::from_secs(2);

type Claims = BTreeMap<Key, BTreeSet<u16>>;

pub async fn check(audit: &Audit, manifest: &Manifest, status: &Status, keys: Vec<Key>) {
    for keys in keys.chunks(KEYS_PER_REQUEST) {
        let mut suspects = claims(audit, manifest, status, keys).await;
        audit.findings.checked(Promise::OneOwner, suspects.len());
        suspects.retain(|_, cells| cells.len() > 1);
        for _ in 1..ROUNDS {
            if !suspects.is_empty() {
                let again =
                    claims(audit, manifest, status, &suspects.keys().copied().collect::<Vec<_>>())
                        .await;
                suspects.retain(|key, cells| again.get(key) == Some(cells));
            }
        }
        for (key, cells) in suspects {
            audit
                .findings
                .breach(Promise::OneOwner, format!("the cells {cells:?} all claim {key}"));
        }
    }
}

async fn claims(audit: &Audit, manifest: &Manifest, status: &Status, keys: &[Key]) -> Claims {
    let lookup =
        |key: &Key| Lookup { key: key.name(&audit.prefix).into(), proof: None, wants_copy: false };
    let lookups = keys.iter().map(lookup).collect();
    let read = Read {
        router: RouterId(0),
        mode: ReadMode::Lease,
        wants_values: false,
        projections: Vec::new(),
        lookups,
        summary: None,
    };
    let mut claims = Claims::new();
    for cell in &status.cells {
        let request = Request {
            id: RequestId(1),
            cell: CellId(cell.id),
            body: RequestBody::Read(read.clone()),
        };
        for server in cell.servers {
            let answers = tokio::time::timeout(
                ANSWER_WAIT,
                ask(&manifest.servers[server as usize].address, &request),
            )
            .await;
            let answered = keys.iter().zip(answers.ok().flatten().unwrap_or_default());
            for (&key, _) in answered.filter(|(_, answer)| *answer == Answer::Present) {
                claims.entry(key).or_default().insert(cell.id);
            }
        }
    }
    claims
}

async fn ask(address: &str, request: &Request) -> Option<Vec<Answer>> {
    let hello = Hello::from_router(Port::Data);
    let (mut connection, _) = huddle_net::connect(address, &Security::Plain, &hello).await.ok()?;
    connection.writer.send(request).await.ok()?;
    match connection.reader.receive::<Reply>().await.ok()?.body {
        ReplyBody::Read { answers, .. } => Some(answers),
        _ => None,
    }
}
