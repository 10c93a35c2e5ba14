//! Huddle's own commands for operators.

use bytes::Bytes;
use huddle_admin::{Effect, Order};
use huddle_client::{CellId, Client, Error, ServerId};
use huddle_commands::Reply;
use huddle_commands::words::{is, number};
use huddle_redis::failure::Failure;
use huddle_wire::rolling::{Run, Wave};

use super::{Replied, Setting, check_keys, describe};

/// `HUDDLE.MOVE cell key...`
pub async fn move_keys(words: &[Bytes], setting: &Setting<'_>, client: &Client) -> Replied {
    let (target, keys) = (CellId(number(&words[0])?), &words[1..]);
    place(keys, setting, huddle_admin::move_to(client, target, keys.to_vec())).await
}

/// `HUDDLE.BUNDLE server key...`
pub async fn bundle_keys(words: &[Bytes], setting: &Setting<'_>, client: &Client) -> Replied {
    let (holder, keys) = (ServerId(number(&words[0])?), &words[1..]);
    place(keys, setting, huddle_admin::copy_to(client, holder, keys.to_vec())).await
}

async fn place(
    keys: &[Bytes],
    setting: &Setting<'_>,
    placing: impl Future<Output = Result<u64, Error>>,
) -> Replied {
    check_keys(keys)?;
    match setting.bound(placing, Error::Unknown).await {
        Ok(count) => Ok(Reply::Integer(count as i64)),
        Err(Error::Unknown(reason)) => {
            Err(Failure::Unknown.for_all(keys.iter().map(|it| &it[..]), &reason).into())
        }
        Err(error) => Err(describe(&error)),
    }
}

async fn confirm_off(client: &Client) -> Replied {
    let result = huddle_admin::confirm_off(client).await;
    tracing::info!(?result, "passed on an operator's word that gateways are off");
    Ok(Reply::Bulk(match result.map_err(|it| describe(&it))?.join(", ").as_str() {
        "" => "no write waits for a gateway".into(),
        names => {
            let seconds = huddle_wire::enrolment::FORGET_AFTER.as_secs();
            format!("within {seconds} s, writes stop waiting for {names}").into()
        }
    }))
}

/// `HUDDLE.ADMIN verb...`
pub async fn give(words: &[Bytes], client: &Client) -> Replied {
    let order = match words {
        [verb, word] if is(verb, "budget") && is(word, "auto") => Order::SetAutomaticMoveBudget,
        [verb, items] if is(verb, "budget") => Order::SetMoveBudget(number(items)?),
        [verb, bytes] if is(verb, "capacity") => Order::SetCapacity(number(bytes)?),
        [verb, bytes] if is(verb, "evidence-bytes") => Order::SetEvidenceBytes(number(bytes)?),
        [verb, limit] if is(verb, "read-limit") => {
            let limit = String::from_utf8_lossy(limit).parse();
            Order::SetReadLimit(limit.map_err(|problem| format!("ERR {problem}"))?)
        }
        [verb, price] if is(verb, "move-price") => {
            let price = String::from_utf8_lossy(price).parse();
            Order::SetMovePrice(price.map_err(|problem| format!("ERR {problem}"))?)
        }
        [verb] if is(verb, "accept-clocks") => Order::AcceptClocks,
        [verb] if is(verb, "confirm-off") => return confirm_off(client).await,
        [verb] if is(verb, "finalize") => Order::Finalize,
        [verb, how, roll, runs @ ..]
            if is(verb, "wave") && (is(how, "stop") || is(how, "admit")) =>
        {
            let (runs @ [_, ..], []) = runs.as_chunks() else {
                return Err("ERR a wave takes pairs of a server and its incarnation".into());
            };
            let mut wave =
                Wave { runs: Vec::new(), stops_them: is(how, "stop"), roll: number(roll)? };
            for [server, incarnation] in runs {
                let incarnation = str::from_utf8(incarnation).ok();
                let incarnation = incarnation.and_then(|it| u64::from_str_radix(it, 16).ok());
                wave.runs.push(Run {
                    server: ServerId(number(server)?),
                    incarnation: incarnation.ok_or("ERR an incarnation is as in HUDDLE.STATUS")?,
                });
            }
            Order::Restart(wave)
        }
        [verb] if is(verb, "pause") => Order::PauseMoves(true),
        [verb] if is(verb, "resume") => Order::PauseMoves(false),
        [verb] if is(verb, "add-cell") => Order::AddCell,
        [verb, count] if is(verb, "add-cell") => Order::AddCells(number(count)?),
        [verb, cell] if is(verb, "drain") => Order::DrainCell(CellId(number(cell)?)),
        [verb, cell] if is(verb, "cancel-drain") => Order::CancelDrain(CellId(number(cell)?)),
        [verb, ..] if is(verb, "write-off") || is(verb, "rebuild-coordinator") => {
            return Err(
                "ERR `huddle recover --seeds HOST:PEER_PORT` has taken this order's place. \
                It prints a plan, and changes nothing until that is confirmed"
                    .into(),
            );
        }
        [verb, server] if is(verb, "retire") => Order::Retire(ServerId(number(server)?)),
        [verb, server] if is(verb, "replace") => Order::Replace(ServerId(number(server)?)),
        [verb, server, word] if is(verb, "replace") && is(word, "now") => {
            Order::ReplaceAtOnce(ServerId(number(server)?))
        }
        _ => {
            return Err(
                "ERR HUDDLE.ADMIN takes BUDGET AUTO|items, CAPACITY bytes, MOVE-PRICE AUTO|visits, \
                EVIDENCE-BYTES bytes, \
                READ-LIMIT AUTO|OFF|items, PAUSE, RESUME, ADD-CELL [count], RETIRE server, DRAIN cell, \
                CANCEL-DRAIN cell, ACCEPT-CLOCKS, CONFIRM-OFF, FINALIZE, WAVE STOP|ADMIT roll server incarnation... or \
                REPLACE server [NOW]"
                    .into(),
            );
        }
    };
    let result = huddle_admin::order(client, order.clone()).await;
    // A wave is asked for again and again, until it is back.
    if !matches!(order, Order::Restart(_)) || matches!(result, Ok(Effect::Done)) {
        tracing::info!(?order, ?result, "passed on an operator's order");
    }
    let effect = result.map_err(|it| describe(&it))?;
    Ok(if effect == Effect::Pending { Reply::status("PENDING") } else { Reply::OK })
}
