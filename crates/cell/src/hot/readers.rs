//! The reads that wait for looks, and what those have found for each.
//!
//! # When the items held together
//!
//! Those of one look held at one instant, between the read's arrival and its check. An item whose version this server had
//! seen before the read came, and that a look has found unchanged, held when it came. In either case, so did each copy and
//! each item of this cell that was here by then, and that the check has spoken for.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::Read;
use huddle_wire::looks::{Looked, Pull, Sought, Version};
use huddle_wire::signs::SET_KEYS_MIN;
use huddle_wire::{CellId, ServerId};

use super::versions::Versions;
use super::{Found, Hot};
use crate::log::proposal::Requester;

/// Further reads go on without looks. Guessed: a tenth of a second of a full server's reads.
const READERS_MAX: usize = 1024;
/// So does one of more keys, or that asks more than this of them. Derived: more than a set has, and what its keys may take.
const KEYS_MAX: usize = 256;
const ASK_BYTES_MAX: usize = 256 << 10;
/// A read that is mostly of other keys waits no longer. Its router would take this server for slow, and ask all their owners.
/// Measured: one read in a hundred waits as long on the machines of `journal/large-run.md`.
const COMPANY_WAIT_MAX: Duration = Duration::from_millis(100);
/// A key is sought at so many further cells. Derived: its home, its owner, and one more for a move.
const HOPS_MAX: u8 = 3;

/// One read's part in one look.
pub(super) struct Share {
    reader: u64,
    hops: u8,
    /// Each key's position, with the version that the server had when the read came.
    keys: Vec<(u16, Option<u64>)>,
}

pub(super) struct Reader {
    requester: Requester,
    read: Read,
    looked: Looked,
    /// How many cells it needed looks at, when it came.
    owners: u8,
    open_looks: usize,
    /// The positions that the most fruitful of them has found.
    main: Vec<u16>,
    has_news: bool,
}

impl Share {
    /// Its look has been sent to these.
    pub fn note_servers(&self, readers: &mut BTreeMap<u64, Reader>, servers: &[ServerId]) {
        if let Some(reader) = readers.get_mut(&self.reader) {
            let of_key = |&(at, _): &(u16, _)| servers.iter().map(move |&server| (at, server));
            reader.looked.servers.extend(self.keys.iter().flat_map(of_key));
        }
    }
}

impl Hot {
    /// Returns the read, unless it now waits. `since` is as in [`Looked`].
    pub fn look_for(
        &mut self,
        now: Time,
        (requester, mut read): (Requester, Read),
        (own_cell, since): (CellId, (u32, u64)),
    ) -> Option<Read> {
        let hot = read.borrow.iter().flat_map(|it| &it.hot);
        let owner_of = |&(at, hinted): &(u16, CellId)| {
            let key = (usize::from(at) < read.keys.len()).then(|| &read.keys[at.into()])?;
            Some((at, self.versions.owner(key).unwrap_or(hinted)))
        };
        let mut owners = Vec::from_iter(hot.take(KEYS_MAX).filter_map(owner_of));
        owners.sort_unstable();
        owners.dedup_by_key(|it| it.0);
        let center = center_of(&owners);
        // If it has gone on from here, the router is to ask another server.
        let mut unknown =
            Vec::from_iter(owners.extract_if(.., |it| it.1 == own_cell).map(|it| it.0));
        if owners.is_empty()
            || self.readers.len() >= READERS_MAX
            || read.keys.len() > KEYS_MAX
            || read.asks.size_bytes() > ASK_BYTES_MAX
        {
            unknown.extend(owners.iter().map(|it| it.0));
            let looked = Looked { unknown, ..Looked::default() };
            read.borrow.get_or_insert_default().looked = Some(Box::new(looked));
            return Some(read);
        }
        probe::hit("looks: a read waited for one");
        let has_company = read.keys.len() > 2 * owners.len();
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (at, owner) in owners {
            let had = self.versions.get(owner, &read.keys[at.into()]);
            by_owner.entry(owner).or_default().push((at, had.map(|it| it.origin.age.changed)));
        }
        let looked = Looked { unknown, since, ..Looked::default() };
        let (open_looks, main, has_news) = Default::default();
        let owners = u8::try_from(by_owner.len()).unwrap_or(u8::MAX);
        let mut reader = Reader { requester, read, looked, owners, open_looks, main, has_news };
        let number = self.next_number();
        self.impatient.extend(has_company.then_some((now + COMPANY_WAIT_MAX, number)));
        for (owner, keys) in by_owner {
            self.share_look(&mut reader, (owner, center), Share { reader: number, hops: 0, keys });
        }
        self.keep_or_release(number, reader);
        None
    }

    fn share_look(
        &mut self,
        reader: &mut Reader,
        (owner, center): (CellId, Option<CellId>),
        share: Share,
    ) {
        let pull = Pull { toward: center.filter(|&it| it != owner), lead: 1 };
        let seek = |&(at, _): &(u16, _)| {
            let key = Bytes::copy_from_slice(&reader.read.keys[at.into()]);
            Sought { key, had: None, reads: 1, pull, owners: reader.owners }
        };
        match self.own_looks.ask(owner, share.keys.iter().map(seek).collect(), share) {
            None => reader.open_looks += 1,
            Some(share) => reader.looked.unknown.extend(share.keys.iter().map(|it| it.0)),
        }
    }

    /// Takes what a look has `found`. It has nothing if it was given up.
    pub(super) fn end_share(
        &mut self,
        share: Share,
        own_cell: CellId,
        found: &BTreeMap<Bytes, Found>,
    ) {
        let Some(mut reader) = self.readers.remove(&share.reader) else { return };
        let (count, mut moved) = (reader.looked.items.len(), BTreeMap::<_, Vec<_>>::new());
        for (at, had) in share.keys {
            match found.get(&reader.read.keys[at.into()]) {
                Some(Found::Item(version)) => {
                    reader.has_news |= had != Some(version.origin.age.changed);
                    reader.looked.items.push((at, Version::clone(version)));
                }
                Some(&Found::Elsewhere(cell)) if cell != own_cell && share.hops < HOPS_MAX => {
                    probe::hit("looks: an item was sought at another cell");
                    moved.entry(cell).or_default().push((at, None));
                }
                Some(Found::Unfit) => {}
                Some(Found::Elsewhere(_) | Found::Unknown) | None => reader.looked.unknown.push(at),
            }
        }
        reader.open_looks -= 1;
        if reader.looked.items.len() - count > reader.main.len() {
            reader.main = reader.looked.items[count..].iter().map(|it| it.0).collect();
        }
        for (owner, keys) in moved {
            let share = Share { keys, hops: share.hops + 1, ..share };
            self.share_look(&mut reader, (owner, None), share);
        }
        self.keep_or_release(share.reader, reader);
    }

    /// Lets those go on with what they have, that have waited long enough.
    pub(super) fn release_impatient(&mut self, now: Time) {
        while let Some((_, number)) =
            self.impatient.pop_front_if(|it| it.0 <= now || !self.readers.contains_key(&it.1))
        {
            let Some(mut reader) = self.readers.remove(&number) else { continue };
            probe::hit("looks: a read went on without one");
            let hot = reader.read.borrow.iter().flat_map(|it| &it.hot).take(KEYS_MAX);
            let asked = hot.map(|it| it.0).filter(|&at| usize::from(at) < reader.read.keys.len());
            reader.looked.unknown = asked.collect();
            self.keep_or_release(number, Reader { open_looks: 0, ..reader });
        }
    }

    fn keep_or_release(&mut self, number: u64, reader: Reader) {
        if reader.open_looks > 0 {
            self.readers.insert(number, reader);
            return;
        }
        let Reader { requester, mut read, mut looked, main, has_news, .. } = reader;
        looked.items.sort_unstable_by_key(|it| it.0);
        if main.len() < looked.items.len() && has_news && !planted::is_on(Bug::MixLooks) {
            probe::hit("looks: a read's items may not have held together");
            let all = looked.items.iter().map(|it| it.0);
            looked.apart = all.filter(|it| main.binary_search(it).is_err()).collect();
        }
        read.borrow.get_or_insert_default().looked = Some(Box::new(looked));
        self.released.push((requester, read));
    }

    /// What it has seen is of a history that has ended.
    pub fn forget_versions(&mut self) {
        self.versions = Versions::default();
    }
}

/// The cell that has most of a hot group's items, where the rest should join them. A scattered group has none: moving it
/// whole, while it is read so often, sends all its queries round and round after redirects (`journal/hot-keys.md`).
fn center_of(owners: &[(u16, CellId)]) -> Option<CellId> {
    if owners.len() < SET_KEYS_MIN {
        return None;
    }
    let mut vote = Pull::default();
    owners.iter().for_each(|it| vote.add(Pull { toward: Some(it.1), lead: 1 }));
    let count = owners.iter().filter(|it| Some(it.1) == vote.toward).count();
    vote.toward.filter(|_| 2 * count > owners.len())
}
