//! The numbers in counters, read and written as Redis does.
//!
//! Redis adds floats as C's `long double`, and prints 17 decimals: so 0.1 + 0.2 is 0.3. Here that
//! arithmetic is x86's 80-bit format done in software, so every replica gets the same digits.

use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float as _, Round, Status};

/// Redis reads no longer text as a float.
const FLOAT_BYTES_MAX: usize = 5 * 1024 - 1;
/// Derived: the largest double has 309 digits.
const USUAL_FLOAT_BYTES_MAX: usize = 350;
const DECIMALS: usize = 17;
const DECIMAL_UNIT: u128 = 10_u128.pow(DECIMALS as u32);

/// Reads an integer in its one usual spelling: no plus sign, spaces or leading zeros.
pub(super) fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// Whether this is a float that is very long, or beyond a double's range. Reading or printing one
/// takes hundreds of times as long as usual.
pub(super) fn is_slow_float(text: &[u8]) -> bool {
    let Some(text) = float_text(text) else { return false };
    let is_extreme = |roughly: f64| !roughly.is_normal() && text.contains(['e', 'E']);
    text.len() > USUAL_FLOAT_BYTES_MAX || text.parse().is_ok_and(is_extreme)
}

fn float_text(text: &[u8]) -> Option<&str> {
    str::from_utf8(Some(text).filter(|text| text.len() <= FLOAT_BYTES_MAX)?).ok()
}

/// A number that isn't NaN, unless it is a sum.
#[derive(Clone, Copy, Debug)]
pub(super) struct Float(X87DoubleExtended);

impl Float {
    pub const ZERO: Self = Self(X87DoubleExtended::ZERO);

    /// Reads a decimal number or an infinity. Unlike C's `strtold`, it refuses hexadecimal.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = float_text(text)?;
        // Rust's grammar for floats is C's, and stricter than the library's.
        let roughly: f64 = text.parse().ok().filter(|number: &f64| !number.is_nan())?;
        if !text.bytes().any(|byte| byte.is_ascii_digit()) {
            let infinity = X87DoubleExtended::INFINITY;
            return Some(Self(if roughly < 0.0 { -infinity } else { infinity }));
        }
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (parsed.value.is_finite() && !vanished).then_some(Self(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum, as C's `%.17Lf` prints it but without trailing zeros; none if it isn't finite.
    pub fn add_as_text(self, other: Self) -> Option<String> {
        let sum = Some((self.0 + other.0).value).filter(|sum| sum.is_finite())?;
        // The number is `mantissa` times two to the power of `exponent`.
        let (mantissa, biased) = (sum.to_bits() as u64, (sum.to_bits() >> 64) as i32 & 0x7FFF);
        let exponent = biased.max(1) - 16_383 - 63;
        let digits = match u32::try_from(exponent) {
            Ok(doublings) => whole_digits(mantissa, doublings),
            Err(_) => fraction_digits(mantissa, exponent.unsigned_abs()),
        };
        Some(if sum.is_negative() && digits != "0" { format!("-{digits}") } else { digits })
    }
}

/// The digits of `mantissa`, doubled so many times.
fn whole_digits(mantissa: u64, mut doublings: u32) -> String {
    // Groups of 17 digits, the least significant first.
    let mut groups = vec![u128::from(mantissa)];
    loop {
        let (shift, mut carry) = (doublings.min(48), 0);
        for group in &mut groups {
            let shifted = (*group << shift) + carry;
            (carry, *group) = (shifted / DECIMAL_UNIT, shifted % DECIMAL_UNIT);
        }
        groups.extend((carry > 0).then_some(carry));
        doublings -= shift;
        if doublings == 0 && carry < DECIMAL_UNIT {
            break;
        }
    }
    let digits: String = groups.iter().rev().map(|group| format!("{group:0DECIMALS$}")).collect();
    digits.trim_start_matches('0').to_owned()
}

/// The digits of `mantissa`, halved so many times, and rounded to the nearest even last decimal.
fn fraction_digits(mantissa: u64, halvings: u32) -> String {
    // This is below 2^121, so 127 halvings round it to zero, as any more would.
    let (scaled, halvings) = (u128::from(mantissa) * DECIMAL_UNIT, halvings.min(127));
    let (floor, half) = (scaled >> halvings, 1 << (halvings - 1));
    let remainder = scaled - (floor << halvings);
    let rounded = floor + u128::from(remainder > half || (remainder == half && floor % 2 == 1));
    let digits = format!("{}.{:0DECIMALS$}", rounded / DECIMAL_UNIT, rounded % DECIMAL_UNIT);
    digits.trim_end_matches('0').trim_end_matches('.').to_owned()
}
