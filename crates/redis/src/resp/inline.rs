//! Words on a line, quoted as `redis-cli` quotes them.
//!
//! Inline commands come in this form, and errors name keys in it, so that any key can be told from
//! its neighbours. Invariant: [`split_words`] undoes [`push_word`].

use bytes::Bytes;

/// Splits a line at spaces, undoing quotes. Returns none if the quotes don't pair up.
pub fn split_words(line: &[u8]) -> Option<Vec<Bytes>> {
    let mut words = Vec::new();
    let mut rest = skip_spaces(line);
    while !rest.is_empty() {
        let is_plain = |byte: &&u8| !b" \t\r\n\"'".contains(byte);
        let (plain, mut after) = rest.split_at(rest.iter().take_while(is_plain).count());
        let mut word = plain.to_vec();
        if let [quote @ (b'"' | b'\''), quoted @ ..] = after {
            after = unquote(quoted, *quote, &mut word)?;
        }
        if after.first().is_some_and(|byte| !is_space(byte)) {
            return None;
        }
        words.push(Bytes::from(word));
        rest = skip_spaces(after);
    }
    Some(words)
}

/// As in Redis, more bytes may stand between words than can end one.
fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn skip_spaces(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.iter().take_while(|byte| is_space(byte)).count()..]
}

/// Adds to `word` what comes before the closing `quote`. Returns what follows it.
fn unquote<'a>(mut rest: &'a [u8], quote: u8, word: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, used) = match *rest {
            [] => return None,
            [byte, ..] if byte == quote => return Some(&rest[1..]),
            [b'\\', b'\'', ..] => (b'\'', 2),
            [b'\\', ..] if quote == b'"' => unescape(&rest[1..])?,
            [byte, ..] => (byte, 1),
        };
        word.push(byte);
        rest = &rest[used..];
    }
}

/// Reads what follows a backslash. Returns the byte meant, and the length of the whole escape.
fn unescape(rest: &[u8]) -> Option<(u8, usize)> {
    let digit = |offset: usize| char::from(*rest.get(offset)?).to_digit(16);
    Some(match (*rest.first()?, digit(1), digit(2)) {
        (b'x', Some(high), Some(low)) => ((high * 16 + low) as u8, 4),
        (b'n', ..) => (b'\n', 2),
        (b'r', ..) => (b'\r', 2),
        (b't', ..) => (b'\t', 2),
        (b'b', ..) => (8, 2),
        (b'a', ..) => (7, 2),
        (byte, ..) => (byte, 2),
    })
}

/// Appends `word` as printable ASCII without spaces. It is quoted if it has to be, or if `forced`.
pub fn push_word(line: &mut String, word: &[u8], forced: bool) {
    let is_plain = |byte: u8| byte.is_ascii_graphic() && !matches!(byte, b'"' | b'\'' | b'\\');
    if !forced
        && !word.is_empty()
        && word.iter().copied().all(is_plain)
        && let Ok(text) = str::from_utf8(word)
    {
        return line.push_str(text);
    }
    line.push('"');
    for &byte in word {
        if is_plain(byte) {
            line.push(char::from(byte));
        } else {
            let digit = |nibble: u8| char::from(b"0123456789abcdef"[usize::from(nibble)]);
            line.extend(['\\', 'x', digit(byte >> 4), digit(byte & 15)]);
        }
    }
    line.push('"');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_escapes_are_undone() {
        let words = split_words(br#"  a "b\x41\n\"" 'c\'\n' "#).unwrap();
        assert_eq!(words, ["a", "bA\n\"", "c'\\n"]);
        assert_eq!(split_words(br#""a"b"#), None);
        assert_eq!(split_words(br#""a\"#), None);
    }

    #[test]
    fn quotes_may_begin_inside_a_word() {
        assert_eq!(split_words(br#"a"b c" d'e'"#).unwrap(), ["ab c", "de"]);
        assert_eq!(split_words(b"it's"), None);
    }

    #[test]
    fn a_form_feed_or_a_vertical_tab_is_space_only_between_words() {
        assert_eq!(split_words(b"\x0ba\x0cb \x0c'c'\x0b").unwrap(), ["a\x0cb", "c"]);
    }

    #[test]
    fn every_word_survives_a_round_trip() {
        let every_byte: Vec<u8> = (0..=u8::MAX).collect();
        let words: [&[u8]; 5] = [b"plain:1", b"", b"a b\r\n", b"'", &every_byte];
        let mut line = String::new();
        for word in words {
            push_word(&mut line, word, false);
            line.push(' ');
        }
        assert!(line.starts_with("plain:1 \"\" "));
        assert_eq!(split_words(line.as_bytes()).unwrap(), words);
    }
}
