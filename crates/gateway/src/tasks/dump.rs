//! `HUDDLE.DUMP` and `HUDDLE.LOAD`, by which `huddle restore`, `import` and users' own tools carry whole
//! items of every database. Each is bounded work, and the gateway keeps nothing between two calls.
//!
//! They need no operator's password, since they read and change nothing that `SCAN`, `GET` and `SET` can't.
//! [`huddle_wire::dump`] has the format of entries.
//!
//! | command | reply |
//! |---|---|
//! | `HUDDLE.DUMP from to count [after]` | `[next, entries]`: every item whose cursor is at least `from` and below `next`, of about `count` keys, as it is now. Cursors are the top 48 bits of keys' hashes, from 0 to 2^48, and `next` is at most `to`. If the page ends among keys that share the cursor `next`, the reply has a third element: pass it as `after` |
//! | `HUDDLE.LOAD WATCH entries` | `[outcomes, versions]`: the bytes below, with `w` for each key whose version is given. It changes nothing that can be read. A version is `0: u8` for none, or `1: u8` (absent) or `2: u8` (present), `cell: u16`, `index: u64` |
//! | `HUDDLE.LOAD DIGEST entries` | 16 bytes for each of the first keys, at least one: the `XXH3_128` of its present entry, with fields or members sorted, or zeros if it is absent |
//! | `HUDDLE.LOAD ORIGIN entries versions` | versions: what each key had before a move gave it the one named, or none if that isn't known to have been just a move |
//! | `HUDDLE.LOAD REPLACE\|KEEP\|DELETE entries [versions]` | one byte for each of up to 2,048 entries, of 4 MiB in all: `w` written, `k` kept, `e` expired, `l` too large, `f` full, `n` not written, `u` unknown, `c` not written since the key has another version |

use bytes::Bytes;
use huddle_client::{Client, Error};
use huddle_commands::Reply;
use huddle_commands::words::{is, number};
use huddle_wire::dump::{
    Entry, IfExists, LOAD_BYTES_MAX, LOAD_ENTRIES_MAX, Loaded, count_strings, decode_versions,
    encode_versions, entries,
};
use huddle_wire::keyspace::Cursor;

use super::{Done, Replied, Setting, describe};

/// A page is cut once its values pass this. Derived: one reply of a server.
const PAGE_BYTES_MAX: usize = huddle_wire::limits::REPLY_BYTES_MAX;
/// How many times its encoding an item may take. Derived: a set of short members.
const DECODED_FACTOR: usize = 10;
/// What an entry takes as a part of a commit, beside its bytes. Guessed.
const ENTRY_BYTES: usize = 1024;

/// About the memory that loading these entries takes.
pub fn load_bytes(encoded: &Bytes) -> usize {
    let most = DECODED_FACTOR * encoded.len();
    count_strings(encoded).map_or(most, |count| most.min(2 * encoded.len() + count * ENTRY_BYTES))
}

/// `HUDDLE.DUMP from to count [after]` replies with the next cursor, the entries before it, and perhaps the key to
/// go on after.
pub async fn page(words: &[Bytes], setting: &Setting<'_>, client: &Client) -> Replied {
    let (from, to) = (Cursor(number(&words[0])?), Cursor(number(&words[1])?));
    if from >= to || to > Cursor::END {
        return Err("ERR HUDDLE.DUMP takes two rising cursors, of at most 2^48".into());
    } else if words.len() > 4 {
        return Err(huddle_commands::Error::Syntax);
    }
    // Short of memory, it goes on with one item at a time.
    let count = number::<usize>(&words[2])?.min(if setting.has_room(PAGE_BYTES_MAX) {
        usize::MAX
    } else {
        1
    });
    let page = client.dump(from..to, words.get(3), count, PAGE_BYTES_MAX).await;
    let (page, mut encoded) = (page.map_err(|it| describe(&it))?, Vec::new());
    page.entries.iter().for_each(|entry| entry.encode(&mut encoded));
    let parts = [Reply::Integer(page.next.0 as i64), Reply::Bulk(encoded.into())];
    Ok(Reply::Array(parts.into_iter().chain(page.after.map(Reply::Bulk)).collect()))
}

/// `HUDDLE.LOAD WATCH|DIGEST entries`, or `HUDDLE.LOAD ORIGIN|REPLACE|KEEP|DELETE entries [versions]`
pub async fn load(words: &[Bytes], setting: &Setting<'_>, client: &Client) -> Done {
    let if_exists =
        [IfExists::Replace, IfExists::Keep].into_iter().find(|it| is(&words[0], it.word()));
    let done = match (words, if_exists) {
        ([mode, entries], _) if is(mode, "watch") => {
            prepare_load(client, entries).await.map(Done::from)
        }
        ([mode, id, bytes], _) if is(mode, "announce") => {
            Ok(super::backup::announce(id, bytes, client).await.unwrap_or_else(Reply::Error).into())
        }
        ([mode, entries], _) if is(mode, "digest") => {
            digests(setting, client, entries).await.map(Done::from)
        }
        ([mode, entries, versions], _) if is(mode, "origin") => {
            origins(client, entries, versions).await.map(Done::from)
        }
        ([mode, entries] | [mode, entries, _], _) if if_exists.is_some() || is(mode, "delete") => {
            store(client, entries, words.get(2), if_exists).await
        }
        ([_, entries, versions, id, bytes], Some(_)) => {
            match super::backup::confirm_room(id, bytes, client).await {
                Ok(()) => store(client, entries, Some(versions), if_exists).await,
                Err(error) => Ok(Reply::Error(error).into()),
            }
        }
        _ => Ok(Reply::Error(huddle_commands::Error::Syntax).into()),
    };
    done.unwrap_or_else(|error| Reply::Error(describe(&error)).into())
}

/// Replies with one byte for each entry, and with their keys' versions.
async fn prepare_load(client: &Client, encoded: &Bytes) -> Result<Reply, Error> {
    let found = client.prepare_load(decode(encoded)?).await?;
    let outcomes = found.iter().map(|it| it.err().unwrap_or(Loaded::Written) as u8).collect();
    let versions = encode_versions(found.iter().map(|it| it.ok()));
    Ok(Reply::Array(vec![Reply::Bulk(outcomes), Reply::Bulk(versions.into())]))
}

/// Replies with the keys' versions before their latest moves.
async fn origins(client: &Client, encoded: &Bytes, versions: &Bytes) -> Result<Reply, Error> {
    let entries = decode(encoded)?;
    let versions = decode_versions(versions, entries.len()).ok();
    let versions: Vec<_> =
        versions.and_then(|all| all.into_iter().collect()).ok_or_else(wrong_versions)?;
    let earlier = client.versions_before_moves(entries.into_iter().zip(versions).collect()).await?;
    Ok(Reply::Bulk(encode_versions(earlier).into()))
}

fn wrong_versions() -> Error {
    Error::Refused("these aren't the versions of those entries".into())
}

/// Replies with the digests of what the first entries' keys hold.
async fn digests(setting: &Setting<'_>, client: &Client, encoded: &Bytes) -> Result<Reply, Error> {
    let mut entries = decode(encoded)?;
    if !setting.has_room(4 * PAGE_BYTES_MAX) {
        entries.truncate(1);
    }
    Ok(Reply::Bulk(client.digests(&entries, PAGE_BYTES_MAX).await?.concat().into()))
}

/// Replies with one byte for each entry. Without `if_exists` it deletes their keys.
async fn store(
    client: &Client,
    encoded: &Bytes,
    versions: Option<&Bytes>,
    if_exists: Option<IfExists>,
) -> Result<Done, Error> {
    let entries = decode(encoded)?;
    let versions = match versions {
        Some(encoded) => decode_versions(encoded, entries.len()).map_err(|_| wrong_versions())?,
        None => vec![None; entries.len()],
    };
    let entries = entries.into_iter().zip(versions).collect();
    let (outcomes, unknown) = match if_exists {
        Some(if_exists) => client.load(entries, if_exists).await?,
        None => client.unload(entries).await?,
    };
    let reply = Reply::Bulk(outcomes.into_iter().map(|outcome| outcome as u8).collect());
    Ok(Done { unknown: unknown.into_iter().map(super::resolved).collect(), ..reply.into() })
}

fn decode(encoded: &Bytes) -> Result<Vec<Entry>, Error> {
    let too_many = || Error::Refused("too many entries at once".into());
    let count_max = if encoded.len() > LOAD_BYTES_MAX { 1 } else { LOAD_ENTRIES_MAX };
    let entries = entries(encoded.clone()).take(count_max + 1).collect::<Result<Vec<_>, _>>();
    let entries = entries.map_err(|error| Error::Refused(error.to_string()))?;
    if entries.len() > count_max { Err(too_many()) } else { Ok(entries) }
}
