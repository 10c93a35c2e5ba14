//! Which task each of an attempt's requests was for, so that calls which share them each report their own servers.

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;
use std::sync::Mutex;

use huddle_client::{Client, Contact, Contacts};
use huddle_wire::KeyHash;
use huddle_wire::step::Step;

use crate::lock;
use crate::work::Task;

/// When it is dropped, the call's client is given the requests, with the places of their tasks as positions.
/// So a call that is given up has them too.
pub(crate) struct Visits {
    client: Client,
    sent: Contacts,
    /// Each item, with the tasks that have declared it or touched it in any run. None if there is only one task.
    uses: Option<Mutex<BTreeSet<(KeyHash, u32)>>>,
}

impl Visits {
    /// Also gives the client that is to send the requests. The `passed` steps count as further tasks.
    pub fn trace(client: &Client, tasks: &[Task], passed: &[Step]) -> (Self, Client) {
        let keys = tasks.iter().map(Task::keys).chain(passed.iter().map(|it| from_ref(&it.key)));
        let uses = (0..)
            .zip(keys)
            .flat_map(|(place, keys)| keys.iter().map(move |key| (KeyHash::of(key), place)));
        let (sent, uses) = match tasks.len() + passed.len() {
            1 => (Contacts::default(), None),
            _ => (Contacts::by_item(), Some(Mutex::new(uses.collect()))),
        };
        let traced = client.clone().noting(&sent);
        (Self { client: client.clone(), sent, uses }, traced)
    }

    pub fn note_uses(&self, uses: Vec<(KeyHash, u32)>) {
        if let Some(all) = &self.uses {
            lock(all).extend(uses);
        }
    }
}

impl Drop for Visits {
    fn drop(&mut self) {
        let Some(uses) = &self.uses else {
            let for_task = |Contact { server, .. }| Contact { server, positions: vec![0] };
            return self.client.note_contacts(self.sent.take().into_iter().map(for_task));
        };
        let (uses, mut tasks) = (lock(uses), BTreeMap::<_, BTreeSet<_>>::new());
        for (server, item) in self.sent.take_items() {
            let users = uses.range((item, 0)..=(item, u32::MAX)).map(|it| it.1);
            tasks.entry(server).or_default().extend(users);
        }
        // The slow log counts requests, so each is kept.
        self.client.note_contacts(self.sent.take().into_iter().map(
            |Contact { server, .. }| Contact {
                server,
                positions: tasks.get(&server).into_iter().flatten().copied().collect(),
            },
        ));
    }
}
