//! Sends a long string to the followers before its entry is made, so that other entries needn't wait for it.
//!
//! No entry can overtake an earlier one, but any can overtake a *parcel*. Once a follower has the parcel,
//! the leader proposes the command, and sends the entry with a gap in the string's place. The follower fills
//! the gap, and Raft sees an ordinary append.
//!
//! Invariant: a gap is filled only with the parcel whose random id it names. Otherwise the append counts as
//! lost, and Raft sends it again, whole. So nothing here is durable, or bears on what is committed.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::replica::{Body, EntryRange, ParcelAppend, RaftMessage};

use crate::Seat;

/// A parcel that no follower has answered for this long is taken for lost. Derived: the longest, to both
/// followers at 200 Mbit/s. It leaves half of a router's deadline.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// Both ends forget a parcel after this long. Derived: a router's deadline.
const LIFETIME: Duration = Duration::from_secs(3);
/// A parcel is sought in its command by so many of its first bytes, at up to so many places. Guessed.
const SOUGHT_BYTES: usize = 1024;
const PLACES_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Parcels {
    /// The last that this replica has sent or received.
    latest: Option<Parcel>,
}

struct Parcel {
    id: u64,
    bytes: Bytes,
    since: Time,
    is_delivered: bool,
    /// The command that was proposed with it, and its place in that.
    proposed: Option<(Bytes, Range<usize>)>,
    /// The seats that have been sent that command's entry.
    was_appended: [bool; 3],
}

impl Parcels {
    pub fn put(&mut self, now: Time, id: u64, bytes: Bytes) {
        let (is_delivered, proposed, was_appended) = Default::default();
        self.latest = Some(Parcel { id, bytes, since: now, is_delivered, proposed, was_appended });
    }

    /// Whether these very bytes have been sent, and not yet proposed.
    pub fn has(&self, bytes: &Bytes) -> bool {
        self.latest.as_ref().is_some_and(|it| is_same(&it.bytes, bytes) && it.proposed.is_none())
    }

    pub fn note_delivered(&mut self, id: u64) {
        self.latest.iter_mut().for_each(|it| it.is_delivered |= it.id == id);
    }

    pub fn is_under_way(&self, now: Time) -> bool {
        self.latest.as_ref().is_some_and(|it| !it.is_delivered && now - it.since < DELIVERY_TIMEOUT)
    }

    pub fn note_proposed(&mut self, command: &Bytes) {
        if let Some(parcel) = self.latest.as_mut().filter(|it| it.proposed.is_none())
            && command.len() >= parcel.bytes.len()
            && let Some(start) = place_of(&parcel.bytes, command)
        {
            parcel.proposed = Some((command.clone(), start..start + parcel.bytes.len()));
            parcel.bytes = Bytes::new();
        }
    }

    /// What to send `peer` in the place of `message`.
    pub fn leave_out(&mut self, peer: Seat, message: RaftMessage) -> Body {
        if let RaftMessage::Append { range: EntryRange { after, entries }, committed } = &message
            && let Some(Parcel { id, proposed: Some((command, gap)), was_appended, .. }) =
                &mut self.latest
            && let [(term, sent)] = &entries[..]
            && is_same(sent, command)
            && !std::mem::replace(&mut was_appended[peer], true)
        {
            let around = [command.slice(..gap.start), command.slice(gap.end..)];
            let (after, term, id, committed) = (*after, *term, *id, *committed);
            self.latest.take_if(|it| it.was_appended.iter().filter(|&&was| was).count() == 2);
            return Body::AppendParcel(ParcelAppend { after, term, id, around, committed }.into());
        }
        Body::Raft(message)
    }

    /// The append as the leader made it, unless the parcel is lacking.
    pub fn fill_in(&mut self, append: ParcelAppend) -> Option<RaftMessage> {
        let ParcelAppend { after, term, id, around: [head, tail], committed } = append;
        let parcel = self.latest.take_if(|it| it.id == id && it.proposed.is_none())?;
        let entries = vec![(term, [head, parcel.bytes, tail].concat().into())];
        Some(RaftMessage::Append { range: EntryRange { after, entries }, committed })
    }

    pub fn forget_old(&mut self, now: Time) {
        self.latest.take_if(|it| now - it.since >= LIFETIME);
    }
}

/// Only a few places are tried, since a full search for so long a string would take longer than to send it.
fn place_of(bytes: &[u8], command: &[u8]) -> Option<usize> {
    let places = memchr::memmem::find_iter(command, &bytes[..bytes.len().min(SOUGHT_BYTES)]);
    places.take(PLACES_MAX).find(|&start| command[start..].starts_with(bytes))
}

/// Whether both are views of the same memory, which neither can change.
fn is_same(one: &[u8], other: &[u8]) -> bool {
    std::ptr::eq(one, other)
}
