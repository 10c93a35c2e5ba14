//! One line of `MONITOR`'s output: `1700000000.000123 [0 10.0.0.1:5000] "MGET" "a" "b"`.

use bytes::Bytes;
use huddle_redis::resp::Words;

/// Later times are cut to this, so that no sum of two overflows. Derived: thousands of years.
const MICROS_MAX: i64 = 1 << 58;

pub struct Command<'a> {
    pub micros: i64,
    pub database: usize,
    /// Its address, or `lua` for a command of a script.
    pub client: &'a str,
    pub name: Bytes,
    pub arguments: Words,
}

pub fn is_command(line: &[u8]) -> bool {
    parse(line).is_some()
}

pub fn parse(line: &[u8]) -> Option<Command<'_>> {
    let (head, quoted) = line.split_at(line.iter().position(|&byte| byte == b'"')?);
    // A capture made without `redis-cli` has the protocol's `+` before each line.
    let (time, source) = str::from_utf8(head).ok()?.trim_start_matches('+').split_once(" [")?;
    let (database, client) = source.trim_end().strip_suffix(']')?.split_once(' ')?;
    let micros = ((time.parse::<f64>().ok()? * 1e6).round() as i64).clamp(0, MICROS_MAX);
    let mut words = unquote(quoted)?;
    let (name, arguments) = (words.next()?, words.collect());
    Some(Command { micros, database: database.parse().ok()?, client, name, arguments })
}

/// Splits `"a" "b\x00"` into its words, undoing Redis's escapes.
fn unquote(text: &[u8]) -> Option<impl Iterator<Item = Bytes>> {
    let (mut all, mut places, mut bytes) =
        (Vec::with_capacity(text.len()), Vec::new(), text.iter().copied());
    while let Some(opening) = bytes.find(|byte| !byte.is_ascii_whitespace()) {
        (opening == b'"').then_some(())?;
        let start = all.len();
        loop {
            match bytes.next()? {
                b'"' => break,
                b'\\' => all.push(unescape(&mut bytes)?),
                byte => all.push(byte),
            }
        }
        places.push(start..all.len());
    }
    let all = Bytes::from(all);
    Some(places.into_iter().map(move |place| all.slice(place)))
}

fn unescape(bytes: &mut impl Iterator<Item = u8>) -> Option<u8> {
    Some(match bytes.next()? {
        b'x' => {
            u8::from_str_radix(str::from_utf8(&[bytes.next()?, bytes.next()?]).ok()?, 16).ok()?
        }
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'a' => 7,
        b'b' => 8,
        byte => byte,
    })
}
