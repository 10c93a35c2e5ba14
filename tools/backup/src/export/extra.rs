//! The keys that only an export's target has. If that is the Redis from which the cluster was filled,
//! they are those that were deleted since, and going back would revive them.

use std::sync::Mutex;

use anyhow::ensure;
use bytes::Bytes;
use huddle_launch::convert;
use huddle_wire::dump::ABSENT;
use redis::cmd;

use crate::clock::SKEW_MILLIS_MAX;
use crate::items::held;
use crate::link::Link;
use crate::named::Named;
use crate::redis_side::{Layout, Listing, Source, Sources};

#[derive(Default)]
pub struct Extra(Mutex<Named>);

impl Extra {
    /// Goes through all of Redis's keys.
    pub fn find(&self, layout: &Layout, link: &mut Link) -> anyhow::Result<()> {
        let (mut listing, mut sources) = (Listing::new(layout)?, Sources::default());
        while let Some((database, keys)) = listing.next(layout)? {
            let held = held(link, database, &keys)?;
            let lacking = keys.into_iter().zip(held).filter(|it| it.1 == ABSENT).map(|it| it.0);
            for ((node, _), keys) in layout.group(lacking, |key| (database, key)) {
                let source = sources.of(layout, node)?;
                source.select(database)?;
                self.find_among(source, database, &keys)?;
            }
        }
        Ok(())
    }

    /// The cluster lacks these keys, and `source` has selected their database.
    pub fn find_among(
        &self,
        source: &Source,
        database: usize,
        keys: &[Bytes],
    ) -> anyhow::Result<()> {
        let questions = keys.iter().map(|key| cmd("PTTL").arg(&key[..]).to_owned());
        for (key, reply) in keys.iter().zip(source.connection().pipeline(questions)?) {
            // One that is about to expire may just have done so by the cluster's clock.
            if let -1 | SKEW_MILLIS_MAX.. = convert::<i64>(reply)? {
                self.0.lock().expect("no thread panics").add(database, key);
            }
        }
        Ok(())
    }

    /// Fails if it has found any, unless that `is_allowed`, and else counts them.
    pub fn check(&self, is_allowed: bool) -> anyhow::Result<u64> {
        let extra = self.0.lock().expect("no thread panics");
        ensure!(
            extra.count == 0 || is_allowed,
            "{extra} are only in Redis, and would come back if they were deleted in Huddle. Export \
             to an empty Redis, or give --allow-extra if they are all to stay"
        );
        Ok(extra.count)
    }
}
