//! One try at writing a batch: it asks for the keys' versions, and then sends the entries.

use anyhow::{Context, anyhow, ensure};
use huddle_net::clock;
use huddle_wire::dump::{ABSENT, Digest, IfExists, Loaded, decode_versions, encode_versions};
use huddle_wire::guard::Version;

use super::doubt::{Verdict, judge};
use super::{Batch, Effort, Unsaved};
use crate::link::{Link, Tried};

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
    let planned = || batch.iter().zip(&plans).filter_map(|(it, plan)| Some((it, plan.ok()?)));
    let count = planned().count();
    let mut command = redis::cmd("HUDDLE.LOAD");
    let entries: Vec<_> = planned().map(|(it, _)| &it.encoded[..]).collect();
    command.arg(if_exists.word()).arg(entries.concat());
    if planned().any(|(_, version)| version.is_some()) {
        command.arg(encode_versions(planned().map(|(_, version)| version)));
    }
    let tried = if count > 0 { link.try_once(&command)? } else { Tried::Done(Vec::new()) };
    let (outcomes, reason) = match tried {
        Tried::Done(bytes) => (decode_outcomes(bytes, count)?, reason),
        Tried::Unavailable(error) => (vec![Loaded::Unavailable; count], error),
        Tried::Unknown(error) => (vec![Loaded::Unknown; count], error),
    };
    for (plan, outcome) in plans.iter_mut().filter(|plan| plan.is_ok()).zip(outcomes) {
        ensure!(
            *plan != Ok(None) || outcome != Loaded::Unknown,
            "a write may yet be applied, over a later one: its outcome is unknown, and its key is \
             written very often, or its cell is nearly full"
        );
        *plan = Err(Some(outcome));
    }
    Ok((plans.into_iter().filter_map(Result::err).collect(), reason))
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
) -> anyhow::Result<(Vec<Plan>, anyhow::Error)> {
    let mut command = redis::cmd("HUDDLE.LOAD");
    command.arg("watch").arg(batch.iter().map(|it| &it.stub[..]).collect::<Vec<_>>().concat());
    let (count, reason) = (batch.len(), anyhow!("a cell doesn't take writes"));
    let (outcomes, versions): (Vec<u8>, Vec<u8>) = match link.try_once(&command) {
        Ok(Tried::Done(reply)) => reply,
        Ok(Tried::Unavailable(error) | Tried::Unknown(error)) => {
            return Ok((vec![Err(Some(Loaded::Unavailable)); count], error));
        }
        Err(error) => return Err(error),
    };
    let (versions, outcomes) =
        (decode_versions(&versions, count)?, decode_outcomes(outcomes, count)?);
    let is_read = |entry: &Unsaved, version: Option<Version>| {
        entry.is_in_doubt && version.is_some_and(|it| it.exists)
    };
    let read = batch.iter().zip(&versions).filter(|(entry, version)| is_read(entry, **version));
    let mut digests = match digests(link, &read.map(|it| &it.0.stub[..]).collect::<Vec<_>>())? {
        Ok(digests) => digests.into_iter(),
        Err(error) => return Ok((vec![Err(Some(Loaded::Unavailable)); count], error)),
    };
    let found = batch.iter_mut().zip(versions).zip(outcomes);
    let plans = found.map(|((entry, version), outcome)| {
        let digest = is_read(entry, version).then(|| digests.next()).flatten().unwrap_or(ABSENT);
        plan(entry, version.ok_or(Some(outcome))?, digest, if_exists)
    });
    Ok((plans.collect(), reason))
}

/// What to do with an entry whose key has this version `now`. Its `digest` matters only in doubt.
fn plan(entry: &mut Unsaved, now: Version, digest: Digest, if_exists: IfExists) -> Plan {
    let is_kept = now.exists && if_exists == IfExists::Keep;
    if let Some(sent) = entry.version.filter(|_| entry.is_in_doubt) {
        match judge(entry.entry(), sent, now, digest) {
            Verdict::Untouched => return Ok(Some(now)),
            Verdict::Written => return Err(Some(Loaded::Written)),
            Verdict::Unsettled if is_kept => {}
            Verdict::Unsettled => return Err(None),
        }
    }
    if is_kept {
        // Nothing is written either way, so our own clock may judge this. Cells judge the rest.
        let time = clock::wall_clock().at(clock::now());
        let has_expired = entry.entry().item.expires_at.is_some_and(|at| at <= time);
        return Err(Some(if has_expired { Loaded::Expired } else { Loaded::Kept }));
    }
    entry.version = Some(now);
    Ok((entry.races_lost < RACES_LOST_MAX).then_some(now))
}

/// Reads what these entries' keys hold. The inner error may pass.
pub(super) fn digests(
    link: &mut Link,
    stubs: &[&[u8]],
) -> anyhow::Result<anyhow::Result<Vec<Digest>>> {
    let (mut digests, mut count) = (Vec::new(), stubs.len());
    while digests.len() < stubs.len() {
        let asked = &stubs[digests.len()..stubs.len().min(digests.len() + count)];
        match link
            .try_once::<Vec<u8>>(redis::cmd("HUDDLE.LOAD").arg("digest").arg(asked.concat()))?
        {
            Tried::Done(bytes) => {
                let (page, _) = bytes.as_chunks();
                ensure!(
                    (1..=asked.len()).contains(&page.len()),
                    "the gateway answered for other entries"
                );
                digests.extend_from_slice(page);
                // It answers for fewer if their items are large, and wastes a read to find that out.
                count = 2 * page.len();
            }
            Tried::Unavailable(error) | Tried::Unknown(error) => return Ok(Err(error)),
        }
    }
    Ok(Ok(digests))
}

fn decode_outcomes(bytes: Vec<u8>, count: usize) -> anyhow::Result<Vec<Loaded>> {
    ensure!(bytes.len() == count, "the gateway answered for other entries");
    bytes.into_iter().map(Loaded::from_byte).collect::<Option<_>>().context("an unknown outcome")
}
