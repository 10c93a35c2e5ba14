//! What the fake leaders do with commits. They hold only strings, and take no locks.

use huddle_base::UnixMillis;
use huddle_commands::{Keys, Stored};
use huddle_wire::commit::shares::{CommitId, CommitRequest, Outcome, Share, ShareId, Verdict};
use huddle_wire::commit::{Committed, Times};

use super::*;

type Changes = Vec<(Bytes, Option<Vec<u8>>)>;

#[derive(Default)]
pub(super) struct Commits {
    outcomes: BTreeMap<CommitId, Outcome>,
    prepared: BTreeMap<ShareId, Changes>,
}

impl FakeCluster {
    pub(super) fn serve_commit(&mut self, cell: CellId, request: CommitRequest) -> Outcome {
        match request {
            CommitRequest::Mark => Outcome::Noted,
            CommitRequest::Decide { id, .. } if self.commits.outcomes.contains_key(&id) => {
                self.commits.outcomes[&id].clone()
            }
            CommitRequest::Decide { id, share, .. } => {
                let (outcome, changes) = self.run(cell, &share);
                self.store(cell, changes);
                self.commits.outcomes.entry(id).or_insert(outcome).clone()
            }
            CommitRequest::Cancel(id) => {
                self.commits.outcomes.entry(id).or_insert(Outcome::Cancelled).clone()
            }
            CommitRequest::Prepare { id, share, .. } => {
                let (outcome, changes) = self.run(cell, &share);
                self.commits.prepared.insert(id, changes);
                outcome
            }
            CommitRequest::Settle { id, verdict, .. } => {
                let changes =
                    self.commits.prepared.remove(&id).filter(|_| verdict != Verdict::Abort);
                self.store(cell, changes.unwrap_or_default());
                Outcome::Noted
            }
            CommitRequest::Lock { .. } => unimplemented!("locks"),
            CommitRequest::Reserve(_) => unimplemented!("full cells"),
        }
    }

    fn run(&self, cell: CellId, Share { commit, .. }: &Share) -> (Outcome, Changes) {
        let redirect = |(position, key)| Some((position, self.redirect(cell, key)?));
        let redirects = Vec::from_iter((0..).zip(commit.keys()).filter_map(redirect));
        if !redirects.is_empty() {
            return (Outcome::Elsewhere(redirects), Vec::new());
        }
        let mut keys = Keys::new(UnixMillis(1000), 0, usize::MAX);
        for key in commit.keys() {
            keys.load(
                key.clone(),
                self.items.get(key).map(|it| Stored::string(&it.value).encode().into()),
            );
        }
        let replies = commit.steps.iter().map(|step| keys.run(step).unwrap()).collect();
        let yielded = Committed { replies, versions: Vec::new() };
        let times = Times { from: UnixMillis(1000), until: UnixMillis::NEVER };
        (
            Outcome::Done { yielded, index: 1, changed_bytes: 0, times },
            keys.into_changes().collect(),
        )
    }

    fn store(&mut self, cell: CellId, changes: Changes) {
        for (key, stored) in changes {
            let value = stored.map(|stored| Bytes::copy_from_slice(Stored::parse(&stored).payload));
            match value {
                Some(value) => self.items.insert(key, Item { value, cell }),
                None => self.items.remove(&key),
            };
        }
    }

    /// The requests of commits that were written to sockets.
    pub fn commit_requests(&self) -> impl Iterator<Item = (ServerId, &CommitRequest)> {
        self.requests.iter().filter_map(|(server, request)| match &request.body {
            RequestBody::Commit(request) => Some((*server, &**request)),
            _ => None,
        })
    }

    /// Those of them that ask for a decision.
    pub fn decides(&self) -> impl Iterator<Item = (CommitId, &Share)> {
        self.commit_requests().filter_map(|(_, request)| match request {
            CommitRequest::Decide { id, share, .. } => Some((*id, share)),
            _ => None,
        })
    }
}
