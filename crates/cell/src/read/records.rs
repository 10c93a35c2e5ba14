//! Getting a read's records from the table. Most strings go straight into the block that its reply will carry.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Stored, is_placeholder};
use huddle_state::{Item, ItemKey, Record, Section, lend_all, with_names};
use huddle_store::{HEADS_ONLY, Lookup, Shown};
use huddle_wire::framed::{Span, UNCOPIED_BYTES_MIN};
use huddle_wire::item::Kind;

/// What the table has under one key.
pub(super) enum Got {
    /// An owned string that hadn't expired.
    Framed {
        span: Span,
        version: u64,
        expires_at: UnixMillis,
    },
    Record(Option<Bytes>),
}

/// For the first keys, as far as `bytes_max` goes. A string that expired before `time` isn't framed.
pub(super) fn frame_strings(
    table: &dyn Lookup,
    keys: &[ItemKey<'_>],
    bytes_max: usize,
    time: UnixMillis,
) -> (Vec<Got>, Bytes) {
    let (mut all, mut block) = (Vec::with_capacity(keys.len()), Vec::new());
    let mut frame = |record: &[u8], all_bytes| {
        let Item { version, value, .. } = Record::decode(record).owned()?;
        let stored = Stored::parse(value.filter(|it| !is_placeholder(it))?);
        let is_short = stored.payload.len() < UNCOPIED_BYTES_MIN;
        (stored.kind == Kind::String && is_short && !stored.is_due(time)).then(|| {
            if block.is_empty() {
                // A record's header is longer than any framing.
                block.reserve(all_bytes);
            }
            let expires_at = stored.expires_at.unwrap_or(UnixMillis::NEVER);
            Got::Framed { span: Span::append(&mut block, stored.payload), version, expires_at }
        })
    };
    let mut take = |record: Option<Shown<'_>>, all_bytes| {
        let framed = record.as_deref().and_then(|it| frame(it, all_bytes));
        all.push(framed.unwrap_or_else(|| Got::Record(record.map(Shown::keep))));
    };
    with_names(Section::Records, keys, |names| table.show(names, bytes_max, &mut take));
    (all, block.into())
}

pub(super) fn is_unchanged(date: Option<u64>, since: Option<u64>) -> bool {
    date.zip(since).is_some_and(|(date, since)| date <= since)
}

/// The records of the first keys, as far as `bytes_max` goes. Those that are unchanged are only heads.
pub(super) fn lend_changed(
    table: &dyn Lookup,
    keys: &[ItemKey<'_>],
    bytes_max: usize,
    since: u64,
) -> Vec<Option<Bytes>> {
    let heads = lend_all(table, Section::Records, keys, HEADS_ONLY, false);
    let has_changed = |head: &Option<Bytes>| {
        !is_unchanged(head.as_deref().and_then(Record::version), Some(since))
    };
    let changed = keys.iter().zip(&heads).filter(|(_, head)| has_changed(head)).map(|it| *it.0);
    let changed = Vec::from_iter(changed);
    let mut whole = lend_all(table, Section::Records, &changed, bytes_max, false).into_iter();
    heads
        .into_iter()
        .map_while(|head| if has_changed(&head) { whole.next() } else { Some(head) })
        .collect()
}
