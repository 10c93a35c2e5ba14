//! The numbers in counters, read and written as Redis does.
//!
//! Redis adds floats as C's `long double`, and prints 17 decimals: so 0.1 + 0.2 is 0.3. Here that
//! arithmetic is x86's 80-bit format done in software, so every replica gets the same digits.

use bytes::Bytes;
use num_bigint::BigUint;
use rustc_apfloat::Float as _;
use rustc_apfloat::ieee::X87DoubleExtended;

use crate::decimal::Decimal;
use crate::error::{Error, Limit};
use crate::meter::Meter;

/// Redis reads no longer text as a float.
const FLOAT_BYTES_MAX: usize = 5 * 1024 - 1;
/// Derived: the largest double has 309 digits.
const USUAL_FLOAT_BYTES_MAX: usize = 350;
const DECIMALS: usize = 17;
const DECIMAL_UNIT: u128 = 10_u128.pow(DECIMALS as u32);

/// What adding floats spends. Guessed: software floats take about as long as copying this much.
const FLOAT_COST_BYTES: usize = 512;
/// The same if either is extreme. Derived: one commit then adds only a few hundred such floats.
const EXTREME_FLOAT_COST_BYTES: usize = 64 << 10;

/// Reads an integer in its one usual spelling: no plus sign, spaces or leading zeros.
pub(super) fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        b"0" | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// Adds to a counter, which is zero if it doesn't exist.
pub(super) fn add_integer(old: Option<&Bytes>, by: i64, if_malformed: Error) -> Result<i64, Error> {
    let old = old.map_or(Some(0), |text| parse_integer(text)).ok_or(if_malformed)?;
    old.checked_add(by).ok_or(Error::Overflow)
}

/// Reads a counter and its increment, and pays for that. Once nothing is left, it reads nothing.
pub(super) fn read_floats(
    old: Option<&Bytes>,
    by: &[u8],
    meter: &mut Meter,
) -> Result<(Option<Float>, Option<Float>), Limit> {
    meter.spend(FLOAT_COST_BYTES)?;
    let (old, by) = (Float::read(old.map_or(b"0", |text| text)), Float::read(by));
    if old.is_extreme || by.is_extreme {
        meter.spend(EXTREME_FLOAT_COST_BYTES - FLOAT_COST_BYTES)?;
    }
    Ok((old.float, by.float))
}

/// What some text is as a float.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    /// None if it is malformed, or out of range.
    pub float: Option<Float>,
    /// Whether it is very long, or has an exponent and is no normal double. It may then take a hundred
    /// times as long as usual to read or to print.
    pub is_extreme: bool,
}

/// A number that isn't NaN, unless it is a sum.
#[derive(Clone, Copy, Debug)]
pub(super) struct Float(X87DoubleExtended);

impl Float {
    /// Reads a decimal number or an infinity. Unlike C's `strtold`, it refuses hexadecimal.
    pub fn read(text: &[u8]) -> Reading {
        if text.len() > FLOAT_BYTES_MAX || str::from_utf8(text).is_err() {
            return Reading::default();
        }
        let is_long = text.len() > USUAL_FLOAT_BYTES_MAX;
        let (is_negative, unsigned) = match text {
            [sign @ (b'+' | b'-'), rest @ ..] => (*sign == b'-', rest),
            _ => (false, text),
        };
        let signed = |size: X87DoubleExtended| Self(if is_negative { -size } else { size });
        if unsigned.eq_ignore_ascii_case(b"inf") || unsigned.eq_ignore_ascii_case(b"infinity") {
            return Reading { float: Some(signed(X87DoubleExtended::INFINITY)), is_extreme: false };
        }
        let Some(decimal) = Decimal::parse(unsigned) else {
            return Reading { float: None, is_extreme: is_long };
        };
        let binary = decimal.to_binary();
        let is_normal_double = binary.is_some_and(|binary| binary.is_normal_double());
        Reading {
            float: binary.and_then(|binary| binary.rounded()).map(signed),
            is_extreme: is_long || decimal.has_exponent && !is_normal_double,
        }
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
            Ok(doublings) => (BigUint::from(mantissa) << doublings).to_string(),
            Err(_) => fraction_digits(mantissa, exponent.unsigned_abs()),
        };
        Some(if sum.is_negative() && digits != "0" { format!("-{digits}") } else { digits })
    }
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

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rustc_apfloat::{Round, Status};

    use super::*;

    /// How a slow library reads a float: its bits, and whether it is extreme.
    fn read_slowly(text: &str) -> (Option<u128>, bool) {
        let roughly = text.parse::<f64>().ok();
        let is_extreme = text.len() > USUAL_FLOAT_BYTES_MAX
            || roughly.is_some_and(|it| !it.is_normal() && text.contains(['e', 'E']));
        let float = roughly.filter(|it| !it.is_nan()).and_then(|roughly| {
            if !text.bytes().any(|byte| byte.is_ascii_digit()) {
                let infinity = X87DoubleExtended::INFINITY;
                return Some(if roughly < 0.0 { -infinity } else { infinity });
            }
            let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
            let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
            (parsed.value.is_finite() && !vanished).then_some(parsed.value)
        });
        (float.map(X87DoubleExtended::to_bits), is_extreme)
    }

    #[track_caller]
    fn check(text: &str) {
        let Reading { float, is_extreme } = Float::read(text.as_bytes());
        assert_eq!((float.map(|it| it.0.to_bits()), is_extreme), read_slowly(text), "{text}");
    }

    /// `mantissa` times two to the power of `exponent`, cut to so many digits, with `nudge` added to
    /// the last.
    fn near(mantissa: u128, exponent: i32, digits: usize, nudge: u8) -> String {
        let (base, mut power) = if exponent < 0 { (5_u8, exponent) } else { (2, 0) };
        let mut text = (BigUint::from(base).pow(exponent.unsigned_abs()) * mantissa).to_string();
        power += text.len().saturating_sub(digits) as i32;
        text.truncate(digits);
        format!("{}e{power}", text.parse::<BigUint>().unwrap() + nudge)
    }

    #[test]
    fn any_text_is_read_as_the_library_reads_it() {
        let mut random = SmallRng::seed_from_u64(0);
        let pieces = "0 0 00 1 5 9 17 308 4932 4951 24001 99999999999999999999 . . e e E - - + inf \
            Infinity nan x _";
        let pieces: Vec<_> = pieces.split(' ').chain([" "]).collect();
        for _ in 0..300_000 {
            let count = random.random_range(0..7);
            check(&String::from_iter((0..count).map(|_| *pieces.choose(&mut random).unwrap())));
        }
    }

    #[test]
    fn numbers_half_way_between_two_floats_are_rounded_as_the_library_does() {
        let mut random = SmallRng::seed_from_u64(0);
        let ones = |count: u32| (1_u128 << count) - 1;
        let mut edges = vec![(ones(54), 970), (ones(53), -1075), (ones(65), 16_319)];
        edges.extend([(1, -16_446), (3, -16_446), (ones(64), -16_446), (1, -16_445), (1, 16_384)]);
        for exponents in [-16_510..-16_400, -1100..1000, -100..100, 16_300..16_330] {
            let half_way = |_| {
                let odd = u128::from(random.random::<u64>() | 1 << 63) * 2 + 1;
                (odd, random.random_range(exponents.clone()))
            };
            edges.extend((0..60).map(half_way));
        }
        for (mantissa, exponent) in edges {
            for digits in [1, 19, 21, 40, 340, 900] {
                (0..2).for_each(|nudge| check(&near(mantissa, exponent, digits, nudge)));
            }
        }
    }

    /// It compares two times, each the best of many, so a busy machine doesn't matter.
    #[test]
    fn a_float_that_is_hard_to_round_costs_no_more_than_another_of_its_length() {
        let cost = |text: &str| {
            let once = |_| {
                let started = Instant::now();
                std::hint::black_box(Float::read(text.as_bytes()));
                started.elapsed()
            };
            (0..50).map(once).min().unwrap()
        };
        for (exponent, digits) in [(-16_444, 5100), (-1064, 340)] {
            let hard = near((1 << 64) + 1, exponent, digits, 0);
            let easy = format!("{}{}", "7".repeat(30), &hard[30..]);
            assert!(cost(&hard) < 4 * cost(&easy), "{:?} against {:?}", cost(&hard), cost(&easy));
        }
    }
}
