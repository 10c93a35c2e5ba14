//! Small changes to an input, leaning toward those that break lengths, counts and indexes.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

const MUTANT_BYTES_MAX: usize = 64 << 10;

/// Extreme numbers, as varints, as little-endian words and as text; and what delimits text.
const TOKENS: &[&[u8]] = &[
    b"\x00",
    b"\x7f",
    b"\xff",
    b"\x80\x20",
    b"\xff\xff\x03",
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\x7f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\x00\x00\x00\x00",
    b"\xff\xff\xff\xff",
    b"\xff\xff\xff\xff\xff\xff\xff\xff",
    b"\x00\x00\xc0\x7f",
    b"\x00\x00\x80\x7f",
    b"0",
    b"-1",
    b"65536",
    b"4294967296",
    b"18446744073709551615",
    b"99999999999999999999999",
    b"1e999",
    b"\r\n",
    b"\n",
    b" ",
    b"\"",
    b"\\",
    "é".as_bytes(),
];

/// `input` after one to four changes. Some take pieces of `other`.
pub fn mutate(random: &mut SmallRng, input: &[u8], other: &[u8]) -> Vec<u8> {
    let mut mutant = input.to_vec();
    for _ in 0..*[1, 1, 1, 2, 2, 4].choose(random).expect("there are choices") {
        change(random, &mut mutant, other);
        mutant.truncate(MUTANT_BYTES_MAX);
    }
    mutant
}

fn change(random: &mut SmallRng, bytes: &mut Vec<u8>, other: &[u8]) {
    let token = TOKENS.choose(random).expect("there are tokens").iter().copied();
    let Some(place) = (!bytes.is_empty()).then(|| random.random_range(0..bytes.len())) else {
        return bytes.extend(token);
    };
    let span = place..bytes.len().min(place + random.random_range(1..=16));
    match random.random_range(0..16) {
        0..2 => bytes[place] ^= 1 << random.random_range(0..8),
        2 => bytes[place] = random.random(),
        3..5 => bytes[place] = random.random_range(0..8),
        5..7 => bytes[place] = bytes[place].wrapping_add_signed(random.random_range(-2..=2)),
        7..10 => drop(bytes.splice(place..=place, token)),
        10 => bytes[place..].iter_mut().zip(token).for_each(|(byte, new)| *byte = new),
        11 => drop(bytes.splice(place..place, token)),
        12 => drop(bytes.drain(span)),
        13 => {
            let times = if random.random_ratio(1, 20) { 2000 } else { 1 };
            drop(bytes.splice(place..place, bytes[span].repeat(times)));
        }
        14 => {
            let piece = &other[random.random_range(0..=other.len())..];
            let end = if random.random() { bytes.len() } else { place };
            drop(bytes.splice(place..end, piece.iter().copied()));
        }
        _ => bytes.truncate(place),
    }
}
