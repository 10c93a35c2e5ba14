//! The one parser of sizes, for every option and setting.

use std::ops::RangeInclusive;

use bytesize::ByteSize;

/// Reads a number of bytes within `range`, such as `65536`, `500MB` or `1.5GiB`.
///
/// ```
/// use huddle_base::parse_bytes;
///
/// assert_eq!(parse_bytes("256MiB", 1..=u64::MAX), Ok(256u64 << 20));
/// assert_eq!(parse_bytes("1.5 gb", 1..=u64::MAX), Ok(1_500_000_000u64));
/// for bad in ["", "0", "-1", "1,5GB", "12 apples", "99999999999999999999999"] {
///     assert!(parse_bytes::<u64>(bad, 1..=u64::MAX).is_err(), "{bad}");
/// }
/// ```
pub fn parse_bytes<T: TryFrom<u64>>(text: &str, range: RangeInclusive<u64>) -> Result<T, String> {
    // The library gives the greatest number for any that is too large.
    let bytes = text.parse().ok().map(|ByteSize(bytes)| bytes).filter(|&bytes| bytes < u64::MAX);
    bytes.filter(|bytes| range.contains(bytes)).and_then(|it| it.try_into().ok()).ok_or_else(|| {
        let (least, most) = (ByteSize(*range.start()), ByteSize(*range.end()));
        format!("expected a number of bytes from {least} to {most}, such as 65536, 500MB or 4GiB")
    })
}

/// [`parse_bytes`], for an option that takes any size from `LEAST` bytes on.
pub fn bytes_from<T: TryFrom<u64>, const LEAST: u64>(text: &str) -> Result<T, String> {
    parse_bytes(text, LEAST..=u64::MAX)
}

/// [`parse_bytes`], for a capacity. A small number needs a unit, since it can hardly mean bytes.
///
/// ```
/// use huddle_base::parse_capacity;
///
/// assert!(parse_capacity("20").is_err_and(|error| error.contains("20GB")));
/// assert_eq!((parse_capacity("20B"), parse_capacity("60000")), (Ok(20), Ok(60_000)));
/// ```
pub fn parse_capacity(text: &str) -> Result<u64, String> {
    const BARE_BYTES_MIN: u64 = 10_000;
    match bytes_from::<u64, 1>(text)? {
        ..BARE_BYTES_MIN if !text.contains(char::is_alphabetic) => {
            Err(format!("that would be {text} bytes: give a unit, as in {text}MB or {text}GB"))
        }
        bytes => Ok(bytes),
    }
}
