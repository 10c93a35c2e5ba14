//! The hashes in database 0 by which several runs of a tool know of each other. They are none of the user's data.

use huddle_wire::dump::{ABSENT, Entry};
use huddle_wire::keyspace::Database;
use redis::cmd;

use crate::items::{digests, stub};
use crate::link::Link;

pub const RESTORE_KEY: &str = "huddle:restore-in-shards";
pub const IMPORT_KEY: &str = "huddle:import-by-nodes";
/// Guessed: longer than anybody leaves a restore or an import half done.
pub const LIFE_SECONDS: u64 = 7 * 24 * 3600;

/// Unless there is one, this needs no more rights than a restore does.
pub fn delete(link: &mut Link, key: &'static str) -> anyhow::Result<()> {
    let is_absent = digests(link, &[&stub(Database::default(), &key.into())])? == [ABSENT];
    if is_absent { Ok(()) } else { link.read(cmd("DEL").arg(key)) }
}

/// A backup that was made between such runs has their note.
pub fn is_note(entry: &Entry) -> bool {
    entry.database.number() == 0 && (entry.key == RESTORE_KEY || entry.key == IMPORT_KEY)
}
