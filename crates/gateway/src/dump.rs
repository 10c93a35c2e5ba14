//! `HUDDLE.DUMP` and `HUDDLE.LOAD`, by which `huddle backup`, `restore` and `import` carry whole
//! items of every database. Each is bounded work, and the gateway keeps nothing between two calls.

use std::ops::Range;

use bytes::Bytes;
use huddle_client::{Client, Error};
use huddle_wire::dump::{
    Entry, IfExists, LOAD_BYTES_MAX, LOAD_ENTRIES_MAX, Loaded, decode_versions, encode_versions,
    entries,
};
use huddle_wire::keyspace::Cursor;

use crate::chunk::Chunk;
use crate::resp::Reply;

/// A page is cut once its values pass this. Derived: one reply of a server.
const PAGE_BYTES_MAX: usize = huddle_wire::limits::REPLY_BYTES_MAX;

/// Replies with the next cursor, the entries before it, and perhaps the key to go on after.
pub async fn page(
    chunk: &Chunk<'_>,
    client: &Client,
    range: Range<Cursor>,
    after: Option<&Bytes>,
    count: usize,
) -> Result<Reply, Error> {
    // Short of memory, it goes on with one item at a time.
    let has_room = chunk.reservation.try_raise_to(chunk.other_bytes + PAGE_BYTES_MAX);
    let page = client.dump(range, after, if has_room { count } else { 1 }, PAGE_BYTES_MAX).await?;
    let mut encoded = Vec::new();
    page.entries.iter().for_each(|entry| entry.encode(&mut encoded));
    let parts = [Reply::Integer(page.next.0 as i64), Reply::Bulk(encoded.into())];
    Ok(Reply::Array(parts.into_iter().chain(page.after.map(Reply::Bulk)).collect()))
}

/// Replies with one byte for each entry, and with their keys' versions.
pub async fn prepare_load(client: &Client, encoded: Bytes) -> Result<Reply, Error> {
    let entries = decode(encoded)?;
    let found = client.prepare_load(entries).await?;
    let outcomes = found.iter().map(|it| it.err().unwrap_or(Loaded::Written) as u8).collect();
    let versions = encode_versions(found.iter().map(|it| it.ok()));
    Ok(Reply::Array(vec![Reply::Bulk(outcomes), Reply::Bulk(versions.into())]))
}

/// Replies with the digests of what the first entries' keys hold.
pub async fn digests(chunk: &Chunk<'_>, client: &Client, encoded: Bytes) -> Result<Reply, Error> {
    let mut entries = decode(encoded)?;
    if !chunk.reservation.try_raise_to(chunk.other_bytes + PAGE_BYTES_MAX) {
        entries.truncate(1);
    }
    Ok(Reply::Bulk(client.digests(&entries, PAGE_BYTES_MAX).await?.concat().into()))
}

/// Replies with one byte for each entry.
pub async fn load(
    chunk: &Chunk<'_>,
    client: &Client,
    encoded: Bytes,
    versions: Option<&[u8]>,
    if_exists: IfExists,
) -> Result<Reply, Error> {
    let entries = decode(encoded)?;
    let versions = match versions {
        Some(encoded) => decode_versions(encoded, entries.len())
            .map_err(|_| Error::Refused("these aren't the versions of those entries".into()))?,
        None => vec![None; entries.len()],
    };
    let (outcomes, _) = client.load(entries.into_iter().zip(versions).collect(), if_exists).await?;
    if outcomes.contains(&Loaded::Unknown) {
        chunk.setbacks.doubt_all();
    }
    Ok(Reply::Bulk(outcomes.into_iter().map(|outcome| outcome as u8).collect()))
}

fn decode(encoded: Bytes) -> Result<Vec<Entry>, Error> {
    let too_many = || Error::Refused("too many entries at once".into());
    if encoded.len() > LOAD_BYTES_MAX {
        return Err(too_many());
    }
    let entries = entries(encoded).take(LOAD_ENTRIES_MAX + 1).collect::<Result<Vec<_>, _>>();
    let entries = entries.map_err(|error| Error::Refused(error.to_string()))?;
    if entries.len() > LOAD_ENTRIES_MAX { Err(too_many()) } else { Ok(entries) }
}
