//! Keeps machines that each restore one shard from restoring different backups.
//!
//! They have only the cluster in common, and may run days apart. So the first notes its backup in a hash
//! there, each adds its shard when it is done, and the last deletes the hash. A flush ends it too,
//! as do a restore of a whole backup and a week without any shard.

use std::collections::HashMap;

use anyhow::ensure;
use redis::cmd;

use crate::file::Origin;
use crate::link::Link;
use crate::loader::Totals;
use crate::notes::{self, LIFE_SECONDS, RESTORE_KEY as KEY};
use crate::shard::Shard;

const BACKUP_FIELD: &str = "backup";

/// One machine's part.
pub struct SharedRestore {
    backup: String,
    shard: Shard,
    /// Whether this run has made the note.
    is_first: bool,
}

impl SharedRestore {
    /// Fails if the shards of another backup are being restored.
    pub fn join(link: &mut Link, origin: &Origin, shard: Shard) -> anyhow::Result<Self> {
        let Origin { cluster_id, started_unix_millis, snapshot, .. } = origin;
        let (id, count) = (snapshot.as_ref().map_or(0, |it| it.id), shard.all().count());
        let backup = format!(
            "backup {id} of cluster {cluster_id}, of time {started_unix_millis}, in {count} shards"
        );
        let this = Self { backup, shard, is_first: false };
        let is_first = this.claim(link)?;
        link.read::<()>(cmd("HSETNX").arg(KEY).arg(shard.to_string()).arg("begun"))?;
        Ok(Self { is_first, ..this })
    }

    /// Notes that its shard is restored, and names the others that the note doesn't show as restored.
    pub fn finish(self, link: &mut Link, totals: &Totals) -> anyhow::Result<Vec<Shard>> {
        self.claim(link)?;
        let others = self.shard.all().filter(|it| *it != self.shard);
        // A shard that was all there already begins no new restore. But it can't see the others' keys.
        let is_repeat = self.is_first && totals.written == 0 && totals.kept > 0;
        if is_repeat && link.read::<u64>(cmd("HLEN").arg(KEY))? <= 2 {
            return forget(link).map(|()| others.collect());
        }
        // A recovery may have lost items of the shards before it, so those don't count.
        let restored = format!("restored in generation {}", link.cluster.generation);
        link.read::<()>(cmd("HSET").arg(KEY).arg(self.shard.to_string()).arg(&restored))?;
        let noted: HashMap<String, String> = link.read(cmd("HGETALL").arg(KEY))?;
        let left =
            Vec::from_iter(others.filter(|it| noted.get(&it.to_string()) != Some(&restored)));
        if left.is_empty() {
            forget(link)?;
        }
        Ok(left)
    }

    /// Says whether the note is new.
    fn claim(&self, link: &mut Link) -> anyhow::Result<bool> {
        let is_new = link.read(cmd("HSETNX").arg(KEY).arg(BACKUP_FIELD).arg(&self.backup))?;
        let noted: Option<String> = link.read(cmd("HGET").arg(KEY).arg(BACKUP_FIELD))?;
        let (own, noted) = (&self.backup, noted.unwrap_or_else(|| self.backup.clone()));
        ensure!(
            noted == *own,
            "the shards are of different backups: this is {own}, but a restore of {noted}, has \
             begun. Shards that a later backup has replaced are kept as *.kept-TIME. Run FLUSHALL, \
             or DEL {KEY} and give --replace, and restore all the shards of one backup"
        );
        link.read(cmd("EXPIRE").arg(KEY).arg(LIFE_SECONDS)).map(|()| is_new)
    }
}

/// Ends a restore in shards.
pub fn forget(link: &mut Link) -> anyhow::Result<()> {
    notes::delete(link, KEY)
}
