//! A pass that changes nothing, and shows whether keys that Redis lacks can be taken for deleted.
//!
//! It comes first whenever Redis may have lost keys, and before any are pruned. By then the cluster
//! may have their only copy.

use std::collections::BTreeMap;

use anyhow::ensure;

use crate::redis_side::Upheaval;

/// So much of a database may be taken for ordinary deletes. Guessed.
const LOSS_PERCENT_MAX: u64 = 20;
const STOPPED: &str = "Huddle keeps its keys, and follows no more. If Redis is right, follow again \
    with --replace --prune";

/// What Redis has under the cluster's keys, by their database and the node that had them.
#[derive(Default)]
pub struct Survey(pub BTreeMap<(usize, usize), Tally>);

#[derive(Default)]
pub struct Tally {
    /// The keys that this run has copied, and those of them that Redis has changed or lacks.
    pub copied: u64,
    pub changed: u64,
    pub missing: u64,
    /// The changed ones that differ in more than their expiries.
    pub rewritten: u64,
    /// The cluster's other keys, and those of them that Redis lacks.
    pub others: u64,
    pub extra: u64,
    /// All that both sides have.
    pub shared: u64,
}

impl Survey {
    /// Fails unless clients' commands on single keys explain what Redis has.
    pub fn check_losses(&self, upheaval: Upheaval) -> anyhow::Result<()> {
        for ((database, _), &Tally { copied, changed, missing, rewritten, .. }) in &self.0 {
            let is_explained = match upheaval {
                // It had every write, but a flush may have come unheard.
                Upheaval::Unheard | Upheaval::Succeeded => !is_much(missing, copied),
                // These take all of a node's keys in a database, so their fate shows even if most are back.
                Upheaval::Shrunk | Upheaval::Flushed | Upheaval::Swapped => {
                    !is_much(missing, copied)
                        && (copied == 0 || is_much(copied - missing - rewritten, copied))
                }
                // Nothing tells a new value from an old one, or a delete from a lost write.
                Upheaval::Replaced => missing + changed == 0,
            };
            ensure!(
                is_explained,
                "{upheaval}. It looks as if it has lost data: of {copied} keys of database \
                 {database}, {missing} are gone and {changed} differ. {STOPPED}"
            );
        }
        Ok(())
    }

    /// Fails if Redis, which has so many `keys`, may have brought deleted ones back.
    pub fn check_returns(&self, upheaval: Upheaval, keys: u64) -> anyhow::Result<()> {
        let new = keys.saturating_sub(self.0.values().map(|it| it.shared).sum());
        ensure!(
            upheaval != Upheaval::Replaced || new == 0,
            "{upheaval}. It has {new} keys that Huddle lacks, and may have lost their deletes. {STOPPED}"
        );
        Ok(())
    }

    /// Fails if keys that have yet to be compared would be replaced on the word of another Redis than
    /// the one that the user meant.
    pub fn check_replacing(&self, upheaval: Upheaval) -> anyhow::Result<()> {
        ensure!(
            upheaval <= Upheaval::Succeeded || self.0.values().all(|it| it.others == 0),
            "{upheaval}, before all keys were compared. {STOPPED}"
        );
        Ok(())
    }

    /// Fails if more would be pruned than `keys_max`, or than one Redis is likely to have deleted.
    pub fn check_pruning(&self, keys_max: Option<u64>) -> anyhow::Result<()> {
        let mut databases = BTreeMap::<usize, (u64, u64)>::new();
        for (&(database, _), tally) in &self.0 {
            let (extra, all) = databases.entry(database).or_default();
            (*extra, *all) = (*extra + tally.extra, *all + tally.copied + tally.others);
        }
        let extra: u64 = databases.values().map(|it| it.0).sum();
        let is_little = !databases.values().any(|&(extra, all)| is_much(extra, all));
        ensure!(
            keys_max.map_or(is_little, |most| extra <= most),
            "--prune would delete {extra} keys, and has deleted none. They may be another Redis's, \
             as behind twemproxy, or this one may have lost them. `huddle verify` names some. If \
             they are all to go, give --prune-up-to {extra}, or more"
        );
        Ok(())
    }
}

fn is_much(part: u64, all: u64) -> bool {
    part * 100 > all * LOSS_PERCENT_MAX
}
