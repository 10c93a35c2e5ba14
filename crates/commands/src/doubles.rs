//! Doubles, as Redis 7.2 reads and prints them: scores, and Lua's numbers.

use bytes::Bytes;

/// Redis prints a whole number up to this size as an integer.
const INTEGER_MAX: f64 = (i64::MAX / 2) as f64;

/// With the fewest digits that read back as the same number.
pub fn text(number: f64) -> String {
    let sign = if number.is_sign_negative() { "-" } else { "" };
    if number == 0.0 {
        return format!("{sign}0");
    } else if number.abs() <= INTEGER_MAX && number.fract() == 0.0 {
        return (number as i64).to_string();
    }
    if !number.is_finite() {
        return format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" });
    }
    let scientific = format!("{:e}", number.abs());
    let (mantissa, exponent) = scientific.split_once('e').expect("it has an exponent");
    let exponent: i32 = exponent.parse().expect("it is a number");
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    // The last digit's power of ten.
    let scale = exponent + 1 - digits;
    let is_plain =
        if scale >= 0 { exponent < digits + 7 } else { scale > -7 || exponent.abs() < 4 };
    if is_plain { number.to_string() } else { format!("{sign}{mantissa}e{exponent:+}") }
}

/// Reads a decimal number or an infinity. One that a double would turn into infinity or zero is refused.
pub(crate) fn parse(word: &Bytes) -> Option<f64> {
    let number = rounded(word)?;
    let mut digits = word.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_lost =
        (number.is_infinite() || number == 0.0) && digits.any(|it| matches!(it, b'1'..=b'9'));
    (!is_lost).then_some(number)
}

/// Reads an end of a range, for which Redis is less strict.
pub(crate) fn parse_border(word: &[u8]) -> Option<f64> {
    if word.is_empty() { Some(0.0) } else { rounded(word.trim_ascii_start()) }
}

pub(crate) fn rounded(word: &[u8]) -> Option<f64> {
    str::from_utf8(word).ok()?.parse().ok().filter(|number: &f64| !number.is_nan())
}
