//! Listing keys, a page at a time, for `SCAN` and its relatives.
//!
//! Items move, so a walk through each cell's items could miss one that moves from a cell not yet
//! visited to one already visited. But a home always has a record, an item or a pointer, of each of
//! its keys that exists anywhere. So homes make the pages, in the order of the keys' hashes, which
//! neither a move nor a handover changes.
//!
//! Invariants: a page covers only slots that this cell is home to; it never ends among the keys of
//! one cursor; its work is bounded; and the ledger doesn't see it.

use bytes::Bytes;
use huddle_wire::data::{Redirect, Refusal, ReplyBody};
use huddle_wire::keyspace::{Cursor, Database, List, Page};
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::planted::{self, Bug};
use huddle_wire::{KeyHash, SlotRange};

use crate::context::Context;
use crate::proposal::Requester;
use crate::state::{Header, Section, SlotRole, scan_keys};

/// A page ends after this many records of any database. Guessed: as long as a few large queries.
const PAGE_RECORDS_MAX: usize = 1024;
/// Keys that were made to share a hash all go in one page, which must fit in a frame. Derived: it
/// leaves a quarter of the frame for lengths and headers.
const COLLIDING_BYTES_MAX: usize = FRAME_BYTES_MAX / 4 * 3;

/// Answers a request for one page. A check must have confirmed this replica's lead since it came.
pub(crate) fn list(context: &mut Context, requester: Requester, list: List) {
    let body = listing(context, list).unwrap_or_else(ReplyBody::Refused);
    context.reply(requester, body);
}

fn listing(context: &Context, list: List) -> Result<ReplyBody, Refusal> {
    let from = list.from.first_hash().ok_or(Refusal::Invalid)?;
    let slots = &context.state.slots;
    let run = slots.held().map(|(run, _)| run).find(|run| run.contains(from.slot()));
    Ok(ReplyBody::List(match (run, slots.role(from.slot())) {
        (Some(run), _) => Ok(page(context, list, from, run)?),
        (None, Some(SlotRole::GoneTo(cell))) => Err(Redirect::HomeMoved(cell)),
        (None, _) => Err(Redirect::AskHome),
    }))
}

fn page(context: &Context, list: List, from: KeyHash, run: SlotRange) -> Result<Page, Refusal> {
    let last_hash = KeyHash(u64::from(run.last.0) << 48 | u64::MAX >> 16);
    let mut page = Page { keys: Vec::new(), next: Cursor(Cursor::of(last_hash).0 + 1) };
    let (mut records, mut key_bytes, mut previous) = (0, 0, None);
    scan_keys(context.replica.table(), Section::Records, from, |key, head| {
        let cursor = Cursor::of(key.hash);
        let is_full = page.keys.len() >= list.count as usize || records >= PAGE_RECORDS_MAX;
        if cursor >= page.next || (is_full && previous.is_some_and(|it| it < cursor)) {
            page.next = page.next.min(cursor);
            return false;
        }
        let is_skipped =
            planted::is_on(Bug::ScanSkipsPointers) && Header::decode(head).owned().is_none();
        if list.database.is_none_or(|it| it == Database::of(key.bytes)) && !is_skipped {
            page.keys.push(Bytes::copy_from_slice(key.bytes));
            key_bytes += key.bytes.len();
        }
        (records, previous) = (records + 1, Some(cursor));
        key_bytes <= COLLIDING_BYTES_MAX
    });
    if key_bytes <= COLLIDING_BYTES_MAX { Ok(page) } else { Err(Refusal::Invalid) }
}
