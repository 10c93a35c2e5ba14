//! Listing keys, a page at a time, for `SCAN` and its relatives.
//!
//! Items move, so a walk through each cell's items could miss one that moves from a cell not yet
//! visited to one already visited. But a home always has a record, an item or a pointer, of each of
//! its keys that exists anywhere. So homes make the pages, in the order of the keys' hashes, which
//! neither a move nor a handover changes.
//!
//! Invariants: a page covers only keys that this cell is home to; it ends among the keys of a
//! cursor only if it began there; its work is bounded; and the ledger doesn't see it.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_state::{Header, Section, SlotRole, scan_keys_after};
use huddle_wire::KeyHash;
use huddle_wire::data::{Redirect, Refusal, ReplyBody};
use huddle_wire::keyspace::{Cursor, Database, List, Page, is_within_limit};

use crate::log::context::Context;
use crate::log::proposal::Requester;

/// A page ends after this many records of any database. Guessed: as long as a few large queries.
const PAGE_RECORDS_MAX: usize = 1024;
/// It goes on to the end of the last one's cursor, but not beyond this many. Guessed: only keys that
/// were made to collide come near it.
const CROWDED_RECORDS_MAX: usize = 2 * PAGE_RECORDS_MAX;

/// Answers a request for one page. A check must have confirmed this replica's lead since it came.
pub(crate) fn list(context: &mut Context, requester: Requester, list: &List) {
    let body = listing(context, list).map_or_else(ReplyBody::Refused, ReplyBody::List);
    context.reply(requester, body);
}

fn listing(context: &Context, list: &List) -> Result<Result<Page, Redirect>, Refusal> {
    let from = list.from.first_hash().ok_or(Refusal::Invalid)?;
    let is_at_cursor = |key| is_within_limit(key) && Cursor::of(KeyHash::of(key)) == list.from;
    if !list.after.as_deref().is_none_or(is_at_cursor) {
        return Err(Refusal::Invalid);
    }
    let slots = &context.state.slots;
    Ok(match (slots.end_of_home(list.from), slots.role(from.slot())) {
        (Some(end), _) => Ok(page(context, list, from, end)),
        (None, Some(SlotRole::GoneTo(cell))) => Err(Redirect::HomeMoved(cell)),
        (None, _) => Err(Redirect::AskHome),
    })
}

fn page(context: &Context, list: &List, from: KeyHash, next: Cursor) -> Page {
    let mut page = Page { keys: Vec::new(), next, after: None };
    let (mut records, mut previous, mut earlier_keys) = (0, None, 0);
    let (table, after) = (context.replica.table(), list.after.as_deref());
    scan_keys_after(table, Section::Records, from, after, |key, head| {
        let cursor = Cursor::of(key.hash);
        let is_full = page.keys.len() >= list.count as usize || records >= PAGE_RECORDS_MAX;
        if cursor >= page.next || (is_full && previous.is_some_and(|it| it < cursor)) {
            page.next = page.next.min(cursor);
            return false;
        }
        if previous != Some(cursor) {
            earlier_keys = page.keys.len();
        }
        let is_skipped =
            planted::is_on(Bug::ScanSkipsPointers) && Header::decode(head).owned().is_none();
        if list.database.is_none_or(|it| it == Database::of(key.bytes)) && !is_skipped {
            page.keys.push(Bytes::copy_from_slice(key.bytes));
        }
        (records, previous) = (records + 1, Some(cursor));
        if records == CROWDED_RECORDS_MAX {
            page.next = cursor;
            match cursor == list.from {
                true => page.after = Some(Bytes::copy_from_slice(key.bytes)),
                false => page.keys.truncate(earlier_keys),
            }
        }
        records < CROWDED_RECORDS_MAX
    });
    page
}
