//! `HUDDLE.BACKUP`, by which `huddle backup` reads all cells as they were at one instant. The gateway
//! keeps nothing between two calls.
//!
//! | command | reply |
//! |---|---|
//! | `HUDDLE.BACKUP BEGIN id` | the cells to read. It fixes the instant of a backup, whose `id` is a new random number below 2^63. An error that begins with `LAPSED`, here or from `PAGE`, means that the backup must begin again |
//! | `HUDDLE.BACKUP PAGE id cell from to [after]` | `[entries, last]`: about 450 KiB of the items that the cell owned at that instant, whose cursors are at least `from` and below `to`. Unless `last` is nil, pass it as `after` for more |
//! | `HUDDLE.BACKUP KEEP id [seconds]`, `END id` | `OK`. It tells the cells that the backup is still wanted, which they must hear every 12 s or so many `seconds`, or that it isn't |
//! | `HUDDLE.BACKUP SAVED id cell [number count]` | It has the cell note that this shard's file is saved. Without one, it gives `[number, count]` for each that is |
//! | `HUDDLE.CLUSTER GENERATION` | the generation, which every recovery changes. Unlike the one in `HUDDLE.CLUSTER`'s reply, a cell has confirmed it since the command came |
//! | `HUDDLE.CLUSTER TIME` | the time by which keys expire, in milliseconds since 1970. Unlike `TIME`, it is the cells' |
//! | `HUDDLE.CLUSTER ROOM` | if the cluster evicts, `[cell, room_bytes, may_evict, applied, last_eviction]` for each cell, as in [`huddle_wire::backup::Standing`]. No room is more than what `maxmemory` leaves |
//! | `HUDDLE.LOAD ANNOUNCE id bytes` | what all writes that were announced before the write `id` may add. With 0 bytes, that one has ended |
//! | `HUDDLE.LOAD REPLACE\|KEEP entries versions id bytes` | as without the last two, but it announces the write, and fails unless there is room for it |
//!
//! [`huddle_wire::dump`] has the format of entries.

use bytes::Bytes;
use huddle_client::{BackupError, Client};
use huddle_commands::words::{is, number};
use huddle_commands::{Error, Reply};
use huddle_wire::CellId;
use huddle_wire::backup::BackupId;
use huddle_wire::keyspace::{Cursor, is_within_limit};

use super::Replied;

/// `HUDDLE.BACKUP BEGIN|END id`, `KEEP id [seconds]`, `SAVED id cell [number count]`, or `PAGE id cell from to [after]`
pub async fn run(words: &[Bytes], client: &Client) -> Replied {
    let (step, id) = (&words[0], BackupId(number(&words[1])?));
    match &words[2..] {
        [] if is(step, "begin") => {
            let cells = client.begin_backup(id).await.map_err(describe)?;
            return Ok(Reply::Array(cells.iter().map(|it| Reply::Integer(it.0.into())).collect()));
        }
        [cell, from, to, after @ ..] if is(step, "page") && after.len() <= 1 => {
            let (cell, range) = (CellId(number(cell)?), Cursor(number(from)?)..Cursor(number(to)?));
            if range.is_empty()
                || range.end > Cursor::END
                || !after.iter().all(|it| is_within_limit(it))
            {
                return Err(
                    "ERR a page takes two rising cursors, of at most 2^48, and a key".into()
                );
            }
            let page = client.backup_page(id, cell, range, after.first().cloned()).await;
            let (entries, last) = page.map_err(describe)?;
            let last = last.map_or(Reply::Null, Reply::Bulk);
            return Ok(Reply::Array(vec![Reply::Bulk(entries), last]));
        }
        [cell, shard @ ..] if is(step, "saved") => {
            let shard = match shard {
                [] => None,
                [own, count] => Some((number(own)?, number(count)?)),
                _ => return Err(Error::Syntax),
            };
            let saved = client.saved_shards(id, CellId(number(cell)?), shard).await;
            let row = |(own, count): (u16, u16)| {
                Reply::Array([own, count].map(|it| Reply::Integer(it.into())).into())
            };
            return Ok(Reply::Array(saved.map_err(describe)?.into_iter().map(row).collect()));
        }
        [] if is(step, "keep") => client.keep_backup(id, 0).await,
        [seconds] if is(step, "keep") => client.keep_backup(id, number(seconds)?).await,
        [] if is(step, "end") => client.end_backup(id).await,
        _ => return Err(Error::Syntax),
    }
    Ok(Reply::Status("OK".into()))
}

/// `HUDDLE.CLUSTER GENERATION|TIME|ROOM`
pub async fn standing(words: &[Bytes], client: &Client) -> Replied {
    match words {
        [word] if is(word, "generation") => {
            let generation =
                client.current_generation().await.map_err(|it| super::describe(&it))?;
            Ok(Reply::bulk(generation.to_string()))
        }
        [word] if is(word, "time") => {
            let time = client.time_of_cells().await;
            Ok(Reply::Integer(time.ok_or("UNAVAILABLE no cell has a leader that answers")?.0))
        }
        [word] if is(word, "room") => {
            let cells = client.evicting_cells().await.map_err(describe)?.into_iter();
            let rows = cells.map(|(cell, it)| {
                let [applied, last_eviction] = [it.applied, it.last_eviction].map(u64::cast_signed);
                let row =
                    [cell.0.into(), it.room_bytes, it.may_evict.into(), applied, last_eviction];
                Reply::Array(row.map(Reply::Integer).into())
            });
            Ok(Reply::Array(rows.collect()))
        }
        _ => Err(Error::Syntax),
    }
}

/// `HUDDLE.LOAD ANNOUNCE id bytes`
pub async fn announce(id: &Bytes, bytes: &Bytes, client: &Client) -> Replied {
    let ahead =
        client.announce_load(BackupId(number(id)?), number(bytes)?).await.map_err(describe)?;
    Ok(Reply::Integer(ahead.try_into().unwrap_or(i64::MAX)))
}

/// Fails unless there still is room for an announced write. Its announcement may have lapsed while it was on its way.
pub async fn confirm_room(id: &Bytes, bytes: &Bytes, client: &Client) -> Result<(), Error> {
    let bytes = number(bytes)?;
    let ahead = client.announce_load(BackupId(number(id)?), bytes).await.map_err(describe)?;
    let needed = i64::try_from(ahead.saturating_add(bytes)).unwrap_or(i64::MAX);
    let cells = client.evicting_cells().await.map_err(describe)?;
    let fits = cells.iter().all(|(_, it)| it.room_bytes >= needed);
    fits.then_some(()).ok_or("UNAVAILABLE other writes may have taken the room for this one".into())
}

fn describe(error: BackupError) -> Error {
    match error {
        BackupError::Unavailable(_) => format!("UNAVAILABLE {error}").into(),
        BackupError::Refused(..) => format!("LAPSED {error}").into(),
    }
}
