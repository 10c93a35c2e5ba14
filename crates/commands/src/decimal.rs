//! Reading a decimal number as x86's `long double`, rounded exactly.
//!
//! Invariant: the time depends only on the number of digits and on the exponent, which are both
//! bounded. One division of whole numbers gives all the bits that rounding needs. Parsers that refine
//! a guess take a hundred times as long for a number that lies half-way between two floats, and a
//! client can choose such numbers.

use num_bigint::BigUint;
use rustc_apfloat::Float as _;
use rustc_apfloat::ieee::X87DoubleExtended;

/// Derived: a `long double` is below 10^4933, and at least 10^-4951 unless it is zero.
const MAGNITUDE_MAX: i64 = 4960;
/// The bits of a `long double`'s mantissa.
const MANTISSA_BITS: i64 = 64;
/// What the last bit of the smallest `long double` is worth, as a power of two.
const LAST_BIT_MIN: i64 = -16_445;
/// The bits of a quotient, or one more. Derived: the mantissa's, and some to round by.
const QUOTIENT_BITS: i64 = MANTISSA_BITS + 3;

/// A number without a sign: `digits` times ten to the power of `exponent`.
pub(super) struct Decimal {
    /// Each from 0 to 9, and the first isn't 0.
    digits: Vec<u8>,
    exponent: i64,
    /// Whether it was written with an `e`.
    pub has_exponent: bool,
}

/// `bits` times two to the power of `exponent`. The last bit is set if anything was cut off.
#[derive(Clone, Copy)]
pub(super) struct Binary {
    bits: u128,
    exponent: i64,
}

impl Decimal {
    /// Reads C's grammar: digits with an optional point, and an optional exponent.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (mantissa, exponent) = split_once(text, b'e');
        let (whole, fraction) = split_once(mantissa, b'.');
        let fraction = fraction.unwrap_or_default();
        let digits = whole.iter().chain(fraction);
        if whole.len() + fraction.len() == 0 || !digits.clone().all(u8::is_ascii_digit) {
            return None;
        }
        Some(Self {
            digits: digits.map(|digit| digit - b'0').skip_while(|&digit| digit == 0).collect(),
            exponent: exponent.map_or(Some(0), parse_exponent)? - fraction.len() as i64,
            has_exponent: exponent.is_some(),
        })
    }

    /// None if it is far outside the range of a `long double`.
    pub fn to_binary(&self) -> Option<Binary> {
        if self.digits.is_empty() {
            return Some(Binary { bits: 0, exponent: 0 });
        }
        if (self.digits.len() as i64 + self.exponent).abs() > MAGNITUDE_MAX {
            return None;
        }
        let digits = BigUint::from_radix_be(&self.digits, 10).expect("they are digits");
        let fives = BigUint::from(5_u8).pow(self.exponent.unsigned_abs() as u32);
        let (above, below) =
            if self.exponent < 0 { (digits, fives) } else { (digits * fives, 1_u8.into()) };
        let shift = QUOTIENT_BITS + below.bits() as i64 - above.bits() as i64;
        let (above, below) = (above << shift.max(0), below << (-shift).max(0));
        let quotient = &above / &below;
        let is_inexact = &quotient * below != above;
        let bits = u128::try_from(quotient).expect("the shift sized it") | u128::from(is_inexact);
        Some(Binary { bits, exponent: self.exponent - shift })
    }
}

impl Binary {
    /// The nearest `long double`. None if that is infinite, or is zero though this isn't.
    pub fn rounded(self) -> Option<X87DoubleExtended> {
        if self.bits == 0 {
            return Some(X87DoubleExtended::ZERO);
        }
        let last_bit = (self.exponent + self.length() - MANTISSA_BITS).max(LAST_BIT_MIN);
        let dropped = (last_bit - self.exponent).min(127);
        let (floor, half) = (self.bits >> dropped, 1 << (dropped - 1));
        let remainder = self.bits - (floor << dropped);
        let mantissa = floor + u128::from(remainder > half || remainder == half && floor % 2 == 1);
        let float = X87DoubleExtended::from_u128(mantissa).value.scalbn(last_bit as i32);
        (mantissa != 0 && float.is_finite()).then_some(float)
    }

    /// Whether the nearest `double` is normal: not zero, subnormal or infinite.
    pub fn is_normal_double(self) -> bool {
        let starts_with_ones =
            |count: i64| self.bits >> (self.length() - count) == (1 << count) - 1;
        self.bits != 0
            && match self.exponent + self.length() - 1 {
                -1023 => starts_with_ones(53),
                1023 => !starts_with_ones(54),
                first_bit => (-1022..1023).contains(&first_bit),
            }
    }

    fn length(self) -> i64 {
        (u128::BITS - self.bits.leading_zeros()).into()
    }
}

/// What comes before `mark`, in either case, and what comes after it.
fn split_once(text: &[u8], mark: u8) -> (&[u8], Option<&[u8]>) {
    match text.iter().position(|byte| byte.eq_ignore_ascii_case(&mark)) {
        Some(at) => (&text[..at], Some(&text[at + 1..])),
        None => (text, None),
    }
}

/// An exponent that is too large to matter is read as a smaller one that is too.
fn parse_exponent(text: &[u8]) -> Option<i64> {
    let (sign, digits) = match text {
        [b'-', digits @ ..] => (-1, digits),
        [b'+', digits @ ..] | digits => (1, digits),
    };
    let append = |size: i64, digit: &u8| {
        digit.is_ascii_digit().then(|| (size * 10 + i64::from(digit - b'0')).min(1 << 32))
    };
    digits.iter().try_fold(0, append).filter(|_| !digits.is_empty()).map(|size| sign * size)
}
