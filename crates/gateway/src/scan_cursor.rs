//! How a cursor of `SCAN` is written, if it points among keys that share a hash.
//!
//! Such a number is beyond every hash, and is written with a minus sign.

use huddle_wire::keyspace::Cursor;

pub fn text(cursor: u64) -> String {
    if cursor < Cursor::END.0 { cursor.to_string() } else { format!("-{cursor}") }
}

/// None for any other cursor. A client in C may have wrapped it around to an unsigned number.
pub fn parse(word: &[u8]) -> Option<u64> {
    let text = str::from_utf8(word).ok()?;
    let signed: i64 = text.parse().or_else(|_| text.parse().map(|it: u64| it as i64)).ok()?;
    Some(signed.checked_neg()?).filter(|&it| it >= Cursor::END.0 as i64).map(i64::unsigned_abs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_within_a_crowd_comes_back_signed_or_wrapped() {
        for cursor in [Cursor::END.0, Cursor::END.0 + 5, i64::MAX as u64] {
            assert_eq!(parse(text(cursor).as_bytes()), Some(cursor));
            assert_eq!(parse(cursor.wrapping_neg().to_string().as_bytes()), Some(cursor));
        }
        for other in ["0", "5", "-1", "x", &u64::MAX.to_string()] {
            assert_eq!(parse(other.as_bytes()), None);
        }
    }
}
