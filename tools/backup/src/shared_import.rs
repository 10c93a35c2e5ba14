//! Shows runs of `import --one-node` that a slot has changed nodes between them, and so may be in none.
//!
//! They have only the cluster in common. So each notes in a hash there how it found the slots divided,
//! and which part it copied. The last deletes the hash, as do an import of a whole Redis Cluster, a
//! flush, and a week without any run.

use anyhow::ensure;
use redis::cmd;

use crate::link::Link;
use crate::notes::{IMPORT_KEY as KEY, LIFE_SECONDS};
use crate::redis_side::Partition;

/// Notes that a node is copied, and says how many others aren't known to be.
pub fn finish(
    link: &mut Link,
    Partition { digest, parts, own }: Partition,
) -> anyhow::Result<usize> {
    let prefix = format!("{digest:016x}, from slot ");
    if let Some(slot) = own {
        link.read::<()>(cmd("HSET").arg(KEY).arg(format!("{prefix}{slot}")).arg("imported"))?;
        link.read::<()>(cmd("EXPIRE").arg(KEY).arg(LIFE_SECONDS))?;
    }
    let noted: Vec<String> = link.read(cmd("HKEYS").arg(KEY))?;
    let (alike, unlike): (Vec<_>, Vec<_>) = noted.iter().partition(|it| it.starts_with(&prefix));
    let left = parts.saturating_sub(alike.len());
    if left == 0 {
        link.read::<()>(cmd("DEL").arg(KEY))?;
    }
    ensure!(
        left == 0 || unlike.is_empty(),
        "this node is copied, but slots have changed nodes since an earlier run with --one-node, so \
         their keys may be missing. Import {left} other primaries, again if need be: the last of \
         those runs succeeds. To give the earlier runs up, DEL {KEY} in Huddle"
    );
    Ok(left)
}
