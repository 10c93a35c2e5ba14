//! Which servers a handle's calls have asked, for a caller who reports the fan-out of several calls together.

use std::sync::{Arc, Mutex};

use huddle_router::Contact;
use huddle_wire::ServerId;

use crate::{Client, lock};

/// The requests of the queries, locks and commits that have ended. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Contacts(Arc<Mutex<Vec<Contact>>>);

impl Contacts {
    /// Takes those so far.
    pub fn take(&self) -> Vec<Contact> {
        std::mem::take(&mut lock(&self.0))
    }
}

impl Client {
    /// A handle that adds its calls' requests to `contacts`.
    #[must_use]
    pub fn noting(self, contacts: &Contacts) -> Self {
        Self { contacts: Some(contacts.clone()), ..self }
    }

    /// Counts these requests as this handle's own.
    pub fn note_contacts(&self, contacts: impl IntoIterator<Item = Contact>) {
        if let Some(Contacts(noted)) = &self.contacts {
            lock(noted).extend(contacts);
        }
    }

    pub(crate) fn note_servers(&self, servers: &[ServerId]) {
        self.note_contacts(servers.iter().map(|&server| Contact { server, positions: Vec::new() }));
    }
}
