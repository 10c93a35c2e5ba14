//! `ACL`.

use huddle_client::Error;
use huddle_commands::Reply;
use huddle_commands::words::{is, number};
use huddle_redis::{Right, Task};
use huddle_wire::service::Service;

use super::{Replied, Setting, describe};

/// How often a change is worked out again, because another came first. Guessed.
const TRIES_MAX: usize = 4;
/// As in Redis.
const PASSWORD_BITS_MAX: usize = 4096;

pub async fn run(task: &Task, setting: &Setting<'_>) -> Replied {
    let (gateway, words) = (&setting.worker.gateway, &task.words[..]);
    match words {
        [verb] if is(verb, "whoami") => return Ok(Reply::bulk(task.settings.user().to_owned())),
        [verb] if is(verb, "genpass") => return password(256),
        [verb, bits] if is(verb, "genpass") => return password(number(bits)?),
        [verb, ..] if !is(verb, "cat") && task.settings.right < Right::Operator => {
            return Err("NOPERM users are managed with the operator's password".into());
        }
        // Each change is saved before it is answered.
        [verb] if is(verb, "save") => return Ok(Reply::OK),
        _ => {}
    }
    let client = setting.client(task).await.map_err(|it| describe(&it))?;
    for _ in 0..TRIES_MAX {
        let (reply, changes) =
            gateway.passwords.known.users().unwrap_or_default().carry_out(words)?;
        if changes.is_empty() {
            return Ok(reply);
        }
        let result = gateway.change_service(&client, changes).await;
        let (user, by) = (words[1].escape_ascii(), setting.record.remote);
        tracing::info!(%user, %by, ?result, "passed on a change of users");
        match result {
            Err(Error::Refused(reason)) if reason == Service::CONFLICT => {}
            result => return result.map(|()| reply).map_err(|it| describe(&it)),
        }
    }
    Err(format!("ERR {}", Service::CONFLICT).into())
}

fn password(bits: usize) -> Replied {
    if !(1..=PASSWORD_BITS_MAX).contains(&bits) {
        return Err(format!("ERR a password has from 1 to {PASSWORD_BITS_MAX} bits").into());
    }
    let mut digits = vec![0; bits.div_ceil(4)];
    getrandom::fill(&mut digits).map_err(|error| format!("ERR no randomness: {error}"))?;
    Ok(Reply::Bulk(
        digits.into_iter().map(|it| b"0123456789abcdef"[usize::from(it % 16)]).collect(),
    ))
}
