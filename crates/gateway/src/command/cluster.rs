//! Huddle's own commands for operators.

use huddle_admin::Order;
use huddle_client::{CellId, ServerId};
use huddle_wire::dump::IfExists;
use huddle_wire::keyspace::Cursor;

use super::words::{is, number, syntax_error};
use super::{Refusal, check_keys};
use crate::resp::Words;
use crate::step::Task;

/// `HUDDLE.EXPLAIN key`
pub fn explain(mut arguments: Words) -> Result<Task, Refusal> {
    check_keys(arguments.iter())?;
    Ok(Task::Explain(arguments.remove(0)))
}

/// `HUDDLE.MOVE cell key...`
pub fn move_keys(mut arguments: Words) -> Result<Task, Refusal> {
    let target = CellId(number(&arguments.remove(0))?);
    check_keys(arguments.iter())?;
    Ok(Task::Move(target, arguments.into_vec()))
}

/// `HUDDLE.DUMP from to count [after]`
pub fn dump(arguments: Words) -> Result<Task, Refusal> {
    let (from, to) = (Cursor(number(&arguments[0])?), Cursor(number(&arguments[1])?));
    if from >= to || to > Cursor::END {
        return Err("ERR HUDDLE.DUMP takes two rising cursors, of at most 2^48".into());
    }
    if arguments.len() > 4 {
        return Err(syntax_error());
    }
    Ok(Task::Dump(from..to, arguments.get(3).cloned(), number(&arguments[2])?))
}

/// `HUDDLE.LOAD WATCH|DIGEST entries`, or `HUDDLE.LOAD REPLACE|KEEP entries [versions]`
pub fn load(arguments: Words) -> Result<Task, Refusal> {
    match &arguments[..] {
        [mode, entries] if is(mode, "watch") => Ok(Task::PrepareLoad(entries.clone())),
        [mode, entries] if is(mode, "digest") => Ok(Task::Digests(entries.clone())),
        [mode, entries, versions @ ..] if versions.len() <= 1 => {
            let modes = [IfExists::Replace, IfExists::Keep];
            let if_exists = modes.into_iter().find(|it| is(mode, it.word()));
            let if_exists = if_exists.ok_or_else(syntax_error)?;
            Ok(Task::Load(entries.clone(), versions.first().cloned(), if_exists))
        }
        _ => Err(syntax_error()),
    }
}

/// `HUDDLE.ADMIN verb...`
pub fn order(arguments: Words) -> Result<Task, Refusal> {
    Ok(Task::Order(match &arguments[..] {
        [verb, word] if is(verb, "budget") && is(word, "auto") => Order::SetAutomaticMoveBudget,
        [verb, items] if is(verb, "budget") => Order::SetMoveBudget(number(items)?),
        [verb, bytes] if is(verb, "capacity") => Order::SetCapacity(number(bytes)?),
        [verb, limit] if is(verb, "read-limit") => {
            let limit = String::from_utf8_lossy(limit).parse();
            Order::SetReadLimit(limit.map_err(|problem| format!("ERR {problem}"))?)
        }
        [verb, price] if is(verb, "move-price") => {
            let price = String::from_utf8_lossy(price).parse();
            Order::SetMovePrice(price.map_err(|problem| format!("ERR {problem}"))?)
        }
        [verb] if is(verb, "pause") => Order::PauseMoves(true),
        [verb] if is(verb, "resume") => Order::PauseMoves(false),
        [verb] if is(verb, "add-cell") => Order::AddCell,
        [verb, cell] if is(verb, "drain") => Order::DrainCell(CellId(number(cell)?)),
        [verb, cell] if is(verb, "cancel-drain") => Order::CancelDrain(CellId(number(cell)?)),
        [verb, ..] if is(verb, "write-off") || is(verb, "rebuild-coordinator") => {
            return Err(
                "ERR `huddle recover --seeds HOST:PEER_PORT` has taken this order's place. \
                It prints a plan, and changes nothing until that is confirmed"
                    .into(),
            );
        }
        [verb, server] if is(verb, "replace") => Order::Replace(ServerId(number(server)?)),
        _ => {
            return Err(
                "ERR HUDDLE.ADMIN takes BUDGET AUTO|items, CAPACITY bytes, MOVE-PRICE AUTO|visits, \
                READ-LIMIT AUTO|OFF|items, PAUSE, RESUME, ADD-CELL, DRAIN cell, CANCEL-DRAIN cell \
                or REPLACE server"
                    .into(),
            );
        }
    }))
}
