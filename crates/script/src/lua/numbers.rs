//! A Lua number as Redis 7.2 prints it: with the fewest digits that read back as the same number.

/// Redis prints a whole number up to this size as an integer.
const INTEGER_MAX: f64 = (i64::MAX / 2) as f64;

/// As an argument of a command.
pub fn argument(number: f64) -> String {
    if number.abs() <= INTEGER_MAX && number.fract() == 0.0 {
        return (number as i64).to_string();
    }
    let sign = if number.is_sign_negative() { "-" } else { "" };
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

/// As a reply of the type *double*.
pub fn double(number: f64) -> String {
    match number {
        _ if number.is_nan() => "nan".into(),
        0.0 if number.is_sign_negative() => "-0".into(),
        _ => argument(number),
    }
}
