//! One line of `MONITOR`'s output: `1700000000.000123 [0 10.0.0.1:5000] "MGET" "a" "b"`.

use crate::input::printable;

/// Later times are cut to this, so that no sum of two overflows. Derived: thousands of years.
const MICROS_MAX: i64 = 1 << 58;

pub struct Command<'a> {
    pub micros: i64,
    pub database: &'a str,
    /// Its address, or `lua` for a command of a script.
    pub client: &'a str,
    /// In capitals.
    pub name: String,
    pub arguments: Vec<Vec<u8>>,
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
    let mut words = unquote(quoted)?.into_iter();
    let name = printable(&words.next()?).to_ascii_uppercase();
    Some(Command { micros, database, client, name, arguments: words.collect() })
}

/// Splits `"a" "b\x00"` into its words, undoing Redis's escapes.
fn unquote(text: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (mut words, mut bytes) = (Vec::new(), text.iter().copied());
    while let Some(opening) = bytes.find(|byte| !byte.is_ascii_whitespace()) {
        (opening == b'"').then_some(())?;
        let mut word = Vec::new();
        loop {
            match bytes.next()? {
                b'"' => break,
                b'\\' => word.push(unescape(&mut bytes)?),
                byte => word.push(byte),
            }
        }
        words.push(word);
    }
    Some(words)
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
