//! `SCAN` and `KEYS`.

use bytes::Bytes;
use huddle_client::{Client, Error, ScanOptions};
use huddle_commands::words::{PageOptions, check_pattern};
use huddle_commands::{Reply, type_named};
use huddle_redis::Task;
use huddle_redis::tasks::parse_scan;

use super::{Replied, Setting, describe};

/// A `SCAN` looks at no more keys than this, whatever its `COUNT`. Guessed: about 4 MiB at worst.
const SCAN_KEYS_MAX: usize = 8192;
/// What each key of a `KEYS` reply takes beside its bytes. Derived: a reply, and its framing.
const LISTED_KEY_OVERHEAD_BYTES: usize = size_of::<Reply>() + 16;

/// How many keys a `SCAN` looks at.
pub fn scan_count(task: &Task) -> usize {
    parse_scan(&task.words).map_or(0, |(_, it)| it.count.min(SCAN_KEYS_MAX))
}

/// `SCAN`
pub async fn scan(words: &[Bytes], setting: &Setting<'_>, client: &Client) -> Replied {
    let (cursor, PageOptions { pattern, count, type_name, .. }) = parse_scan(words)?;
    let kind = match type_name.map(|name| type_named(&name)) {
        Some(None) => return Ok(Reply::page(0, Vec::new())),
        kind => kind.flatten(),
    };
    let options = ScanOptions { pattern, count: count.min(SCAN_KEYS_MAX), kind };
    let scanning = client.scan_within(cursor, &options, |bytes| setting.has_room(bytes));
    let page = setting.bound(scanning, Error::Unavailable).await.map_err(|it| describe(&it))?;
    let keys = Reply::Array(page.keys.into_iter().map(Reply::Bulk).collect());
    Ok(Reply::Array(vec![Reply::bulk(page.cursor.to_string()), keys]))
}

/// `KEYS pattern`: a whole scan, which is given up if the gateway has no room for its keys.
pub async fn keys(pattern: &Bytes, setting: &Setting<'_>, client: &Client) -> Replied {
    check_pattern(pattern)?;
    let options = ScanOptions { pattern: Some(pattern.clone()), ..ScanOptions::default() };
    let listing = async {
        let (mut scan, mut keys, mut held_bytes) = (client.whole_scan(&options), Vec::new(), 0);
        while let Some(page) = scan.next_page().await? {
            held_bytes +=
                page.iter().map(|key| 2 * key.len() + LISTED_KEY_OVERHEAD_BYTES).sum::<usize>();
            if !setting.has_room(held_bytes) {
                return Err(Error::Refused(
                    "too many keys for the gateway's memory: use SCAN".into(),
                ));
            }
            // A key is a slice of its page, and would keep all of that page in memory.
            keys.extend(page.iter().map(|key| Reply::Bulk(Bytes::copy_from_slice(key))));
        }
        Ok(Reply::Array(keys))
    };
    setting.bound(listing, Error::Unavailable).await.map_err(|it| describe(&it))
}
