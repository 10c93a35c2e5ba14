//! One try at writing a batch: it asks for the keys' versions, and then sends the entries.

use anyhow::ensure;
use huddle_base::UnixMillis;
use huddle_wire::dump::{ABSENT, Digest, IfExists, Loaded};
use huddle_wire::guard::Version;

use super::doubt::{Verdict, judge};
use super::{Batch, Effort, Unsaved};
use crate::items::{store, try_digests, undo_moves, watch};
use crate::link::Link;

/// A key that has changed under this many tries is written without a version, since its writers
/// might never pause. Guessed.
const RACES_LOST_MAX: u8 = 4;

/// One try. It gives each entry's outcome, and the reason to report if some can never be written.
pub(super) fn send(
    link: &mut Link,
    batch: &mut Batch,
    if_exists: IfExists,
    effort: Effort,
) -> anyhow::Result<(Vec<Outcome>, anyhow::Error)> {
    let (mut plans, reason) = prepare(link, batch, if_exists)?;
    for (plan, entry) in plans.iter_mut().zip(&*batch) {
        if effort == Effort::WithoutVersions
            && *plan == Err(Some(Loaded::Full))
            && !entry.is_in_doubt
        {
            *plan = Ok(None);
        }
    }
    let planned =
        batch.iter().zip(&plans).filter_map(|(it, plan)| Some((&it.encoded[..], plan.ok()?)));
    let (outcomes, refusal) = store(link, if_exists.word(), &Vec::from_iter(planned))?;
    for (plan, outcome) in plans.iter_mut().filter(|plan| plan.is_ok()).zip(outcomes) {
        ensure!(
            *plan != Ok(None) || outcome != Loaded::Unknown,
            "a write may yet be applied, over a later one: its outcome is unknown, and its key is \
             written very often, or its cell is nearly full"
        );
        *plan = Err(Some(outcome));
    }
    Ok((plans.into_iter().filter_map(Result::err).collect(), reason.unwrap_or(refusal)))
}

/// None if the entry may have been written, and must not be again.
pub(super) type Outcome = Option<Loaded>;
/// The version to send an entry with, if any. Or else the outcome of this try, without sending it.
type Plan = Result<Option<Version>, Outcome>;

/// The first half of a try, which asks for the keys' versions.
fn prepare(
    link: &mut Link,
    batch: &mut Batch,
    if_exists: IfExists,
) -> anyhow::Result<(Vec<Plan>, Option<anyhow::Error>)> {
    let unsent = vec![Err(Some(Loaded::Unavailable)); batch.len()];
    let versions = match watch(link, &Vec::from_iter(batch.iter().map(|it| &it.stub[..])))? {
        Ok(versions) => versions,
        Err(error) => return Ok((unsent, Some(error))),
    };
    let is_read = |entry: &Unsaved, version: Result<Version, _>| {
        entry.is_in_doubt && version.is_ok_and(|it| it.exists)
    };
    let read = batch.iter().zip(&versions).filter(|(entry, version)| is_read(entry, **version));
    let mut digests = match try_digests(link, &Vec::from_iter(read.map(|it| &it.0.stub[..])))? {
        Ok(digests) => digests.into_iter(),
        Err(error) => return Ok((unsent, Some(error))),
    };
    let mut unmoved = versions.clone();
    let doubted = batch.iter().zip(&mut unmoved).filter(|(entry, _)| entry.is_in_doubt);
    let doubted =
        doubted.filter_map(|(it, now)| Some((&it.stub[..], it.version?, now.as_mut().ok()?)));
    if let Err(error) = undo_moves(link, doubted.collect())? {
        return Ok((unsent, Some(error)));
    }
    let time = (if_exists == IfExists::Keep).then(|| link.clock()).transpose()?;
    let kept_at = time.map(|clock| clock.earliest());
    let plans = batch.iter_mut().zip(versions).zip(unmoved).map(|((entry, version), unmoved)| {
        let digest = is_read(entry, version).then(|| digests.next()).flatten().unwrap_or(ABSENT);
        plan(entry, [version.map_err(Some)?, unmoved.map_err(Some)?], digest, kept_at)
    });
    Ok((plans.collect(), None))
}

/// What to do with an entry whose key has this version `now`. Its `unmoved` version and its `digest`
/// matter only in doubt. `kept_at` is the cluster's time, if keys that exist are kept.
fn plan(
    entry: &mut Unsaved,
    [now, unmoved]: [Version; 2],
    digest: Digest,
    kept_at: Option<UnixMillis>,
) -> Plan {
    let is_kept = now.exists && kept_at.is_some();
    if let Some(sent) = entry.version.filter(|_| entry.is_in_doubt) {
        match judge(entry.entry(), sent, unmoved, digest) {
            Verdict::Untouched => return Ok(Some(*entry.version.insert(now))),
            Verdict::Written => return Err(Some(Loaded::Written)),
            Verdict::Unsettled if is_kept => {}
            Verdict::Unsettled => return Err(None),
        }
    }
    if is_kept {
        let has_expired = entry.entry().item.expires_at.is_some_and(|at| Some(at) <= kept_at);
        return Err(Some(if has_expired { Loaded::Expired } else { Loaded::Kept }));
    }
    entry.version = Some(now);
    Ok((entry.races_lost < RACES_LOST_MAX).then_some(now))
}
