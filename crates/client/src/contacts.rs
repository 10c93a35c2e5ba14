//! Which servers a handle's calls have asked, for a caller who reports the fan-out of several calls together.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use huddle_router::Contact;
use huddle_wire::{KeyHash, ServerId};

use crate::{Client, lock};

/// The requests of the queries, locks and commits that have ended. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Contacts(Arc<Mutex<Noted>>);

#[derive(Debug, Default)]
struct Noted {
    requests: Vec<Contact>,
    items: Option<Vec<(ServerId, KeyHash)>>,
}

impl Contacts {
    /// These also keep which items each server was sent.
    pub fn by_item() -> Self {
        Self(Arc::new(Mutex::new(Noted { requests: Vec::new(), items: Some(Vec::new()) })))
    }

    /// Takes those so far.
    pub fn take(&self) -> Vec<Contact> {
        std::mem::take(&mut lock(&self.0).requests)
    }

    /// Takes the items so far, each after a server that was sent it.
    pub fn take_items(&self) -> Vec<(ServerId, KeyHash)> {
        lock(&self.0).items.as_mut().map(std::mem::take).unwrap_or_default()
    }
}

/// The requests as one of several calls sees them, whose steps or tasks are at `own`.
pub fn narrowed(contacts: &[Contact], own: Range<usize>) -> Vec<Contact> {
    let own = own.start as u32..own.end as u32;
    let narrow = |Contact { server, positions }: &Contact| {
        let positions = positions.iter().filter(|it| own.contains(it)).map(|it| it - own.start);
        Contact { server: *server, positions: positions.collect() }
    };
    contacts.iter().map(narrow).filter(|it| !it.positions.is_empty()).collect()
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
            lock(noted).requests.extend(contacts);
        }
    }

    pub(crate) fn note_servers(&self, servers: &[ServerId]) {
        self.note_contacts(servers.iter().map(|&server| Contact { server, positions: Vec::new() }));
    }

    pub(crate) fn notes_items(&self) -> bool {
        self.contacts.as_ref().is_some_and(|it| lock(&it.0).items.is_some())
    }

    pub(crate) fn note_items(&self, sent: impl IntoIterator<Item = (ServerId, KeyHash)>) {
        if let Some(Contacts(noted)) = &self.contacts
            && let Some(items) = &mut lock(noted).items
        {
            items.extend(sent);
        }
    }
}
