//! Finds keys that the benchmark would overwrite, and whose values it didn't write.

use std::io::{Read, Write};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use huddle_wire::KeyHash;

use crate::checker::{VALUE_BYTES_MIN, is_own_value};
use crate::target::resp::{Token, next_token, put_command};
use crate::{Endpoint, Script, Target};

/// The keys in one pipeline, and the connections to each server. Guessed.
const BATCH_KEYS: usize = 500;
const CONNECTIONS: usize = 8;
/// How often keys that can't be reached are asked for. Guessed: for longer than an election.
const TRIES_MAX: u32 = 10;

/// Fails if one of `items` exists, unless an earlier run of the benchmark wrote it.
pub fn refuse(target: &Target, script: &Script, items: &[u32]) -> anyhow::Result<()> {
    let mut keys = vec![Vec::new(); target.stores().len()];
    for &item in items.iter().filter(|_| !target.stores().is_empty()) {
        keys[target.store_of(item)].push(script.trace().catalogue().key(item));
    }
    for (store, mut keys) in target.stores().iter().zip(keys) {
        // In this order a batch goes to few cells, and suggests no move.
        keys.sort_by_cached_key(|key| KeyHash::of(key));
        std::thread::scope(|scope| {
            let shares = keys.chunks(keys.len().div_ceil(CONNECTIONS).max(BATCH_KEYS));
            let threads: Vec<_> = shares.map(|keys| scope.spawn(|| check(store, keys))).collect();
            threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
        })?;
    }
    Ok(())
}

fn check(store: &Endpoint, keys: &[&[u8]]) -> anyhow::Result<()> {
    let mut socket = store.open()?;
    for batch in keys.chunks(BATCH_KEYS) {
        let mut tries = 1..=TRIES_MAX;
        while let Some(error) = check_batch(&mut socket, batch)? {
            tries.next().with_context(|| format!("can't tell which keys exist: {error:.200}"))?;
            std::thread::sleep(Duration::from_secs(1));
        }
    }
    Ok(())
}

/// It returns the store's error, if some key couldn't be read.
fn check_batch(socket: &mut (impl Read + Write), keys: &[&[u8]]) -> anyhow::Result<Option<String>> {
    let (mut request, last) = (Vec::new(), (VALUE_BYTES_MIN - 1).to_string());
    for &key in keys {
        put_command(&mut request, b"EXISTS", [key].into_iter());
        put_command(&mut request, b"GETRANGE", [key, b"0", last.as_bytes()].into_iter());
    }
    socket.write_all(&request)?;
    let (mut input, mut error, mut exists) = (Vec::new(), None, false);
    let (mut taken, mut replies) = (0, 0);
    while replies < 2 * keys.len() {
        let Some((token, rest)) = next_token(&input[taken..])? else {
            let mut buffer = [0; 16 << 10];
            let count = socket.read(&mut buffer)?;
            ensure!(count > 0, "the connection was closed");
            input.extend_from_slice(&buffer[..count]);
            continue;
        };
        let key = keys[replies / 2];
        match token {
            Token::Integer(count) => exists = count > 0,
            Token::Bulk(Some(start)) if is_own_value(key, start) => {}
            Token::Bulk(None | Some([])) if !exists => {}
            Token::Error(text) if !text.starts_with(b"WRONGTYPE") => {
                (error, exists) = (Some(text.escape_ascii().to_string()), false);
            }
            _ => bail!(
                "the key \"{}\" holds data that this benchmark didn't write, and nothing was \
                 written. Use an empty store, or give --replace to overwrite the trace's keys",
                key.escape_ascii()
            ),
        }
        (taken, replies) = (input.len() - rest.len(), replies + 1);
    }
    Ok(error)
}
