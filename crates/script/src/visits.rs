//! Which task each of an attempt's requests was for, so that calls which share them each report their own servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use huddle_client::{Client, Contact, Contacts};
use huddle_wire::KeyHash;

use crate::driving::Call;
use crate::lock;

/// When it is dropped, the call's client is given the requests, with the places of their tasks as positions.
/// So a call that is given up has them too.
pub(crate) struct Visits {
    client: Client,
    sent: Contacts,
    /// Each item, with the tasks that have declared it or touched it in any run.
    uses: Mutex<BTreeSet<(KeyHash, u32)>>,
}

impl Visits {
    /// Also gives the call to drive in the place of `call`.
    pub fn trace(call: &Call) -> (Self, Call) {
        let sent = Contacts::by_item();
        let declared = (0..)
            .zip(call.tasks.iter())
            .flat_map(|(place, task)| task.keys().iter().map(move |key| (KeyHash::of(key), place)));
        let passed = (call.tasks.len() as u32..).zip(&call.given.passed);
        let uses = declared.chain(passed.map(|(place, step)| (KeyHash::of(&step.key), place)));
        let traced = Call { client: call.client.clone().noting(&sent), ..call.clone() };
        (Self { client: call.client.clone(), sent, uses: Mutex::new(uses.collect()) }, traced)
    }

    pub fn note_uses(&self, uses: Vec<(KeyHash, u32)>) {
        lock(&self.uses).extend(uses);
    }
}

impl Drop for Visits {
    fn drop(&mut self) {
        let (uses, mut tasks) = (lock(&self.uses), BTreeMap::<_, BTreeSet<_>>::new());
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
