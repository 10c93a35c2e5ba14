//! HyperLogLog: a string, the *sketch*, that estimates how many distinct elements it has been given.
//!
//! Sketches have Redis's format and hash, so they can be moved either way. After a header of 16 bytes come 16,384
//! *registers*: six bits each in a *dense* sketch, and runs of equal ones in a *sparse* one. The estimate is Otmar Ertl's
//! ("New cardinality estimation algorithms for HyperLogLog sketches", 2017).

use bytes::Bytes;

use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::KeyPlaces::All;
use crate::row::{Row, beside, joint, write};
use crate::strings::edit;

pub(crate) const ROWS: &[Row] = &[
    Row { padding_bytes: |_| DENSE_BYTES, ..write(800, "pfadd", -2, add) },
    joint("pfcount", -2, All, count),
    beside("pfmerge", -2, All, merge),
];

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
/// A register is at most one more than this.
const ZEROS_MAX: usize = (u64::BITS - INDEX_BITS) as usize;
const HASH_SEED: u64 = 0xadc8_3b19;
/// That of a sparse sketch. Its last bit says that it has no estimate ready.
const HEADER: [u8; 16] = *b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\x80";
const FORM_PLACE: usize = 4;
const DENSE_BYTES: usize = HEADER.len() + REGISTERS * 6 / 8;
/// A longer sketch, or one with a higher register, is dense. As in Redis.
const SPARSE_BYTES_MAX: usize = 3000;
const SPARSE_VALUE_MAX: u8 = 32;

/// A register's index and value.
type Register = (usize, u8);

/// A key's sketch, and whether it is dense.
fn sketch<'a>(key: &'a Key<'_>) -> Result<Option<(&'a [u8], bool)>, Error> {
    let Some(string) = key.item.string()? else { return Ok(None) };
    match string.strip_prefix(&HEADER[..FORM_PLACE]).and_then(<[u8]>::first) {
        Some(0) if string.len() == DENSE_BYTES => Ok(Some((string, true))),
        Some(1) if string.len() >= HEADER.len() => Ok(Some((string, false))),
        _ => Err("WRONGTYPE Key is not a valid HyperLogLog string value.".into()),
    }
}

/// A key's registers that aren't zero, in order.
fn registers(key: &mut Key<'_>) -> Result<Vec<Register>, Error> {
    key.context.meter.spend(key.item.payload_bytes().min(DENSE_BYTES) / 4)?;
    let Some((sketch, is_dense)) = sketch(key)? else { return Ok(Vec::new()) };
    if is_dense {
        return Ok((0..REGISTERS)
            .map(|index| (index, dense(sketch, index)))
            .filter(|it| it.1 > 0)
            .collect());
    }
    let (mut runs, mut index, mut all) = (&sketch[HEADER.len()..], 0, Vec::new());
    while index < REGISTERS {
        let (length, value);
        (length, value, runs) = match *runs {
            [run @ ..0x40, ref rest @ ..] => (run.into(), 0, rest),
            [high @ 0x40..0x80, low, ref rest @ ..] => {
                (u16::from_be_bytes([high - 0x40, low]), 0, rest)
            }
            [run @ 0x80..=0xFF, ref rest @ ..] => ((run & 3).into(), (run - 0x80) / 4 + 1, rest),
            _ => break,
        };
        let end = index + usize::from(length) + 1;
        all.extend((index..end).map(|index| (index, value)).take_while(|_| value > 0));
        index = end;
    }
    let is_whole = index == REGISTERS && runs.is_empty();
    if is_whole { Ok(all) } else { Err("INVALIDOBJ Corrupted HLL object detected".into()) }
}

/// Each three bytes of a dense sketch hold four registers, from the lowest bits.
fn dense(sketch: &[u8], index: usize) -> u8 {
    let bytes = &sketch[HEADER.len() + index / 4 * 3..][..3];
    (u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0]) >> (index % 4 * 6)) as u8 & 63
}

/// None if they need a dense sketch. They must be in order.
fn sparse(all: &[Register]) -> Option<Vec<u8>> {
    let (mut sketch, mut next) = (HEADER.to_vec(), 0);
    for &(index, value) in all.iter().chain([&(REGISTERS, 0)]) {
        match index - next {
            0 => {}
            zeros @ ..=64 => sketch.push(zeros as u8 - 1),
            zeros => sketch.extend((0x3FFF + zeros as u16).to_be_bytes()),
        }
        let run = 0x80 + 4 * (value <= SPARSE_VALUE_MAX).then_some(value.saturating_sub(1))?;
        match sketch[HEADER.len()..].last_mut() {
            _ if value == 0 => {}
            Some(last) if index == next && (run..run + 3).contains(last) => *last += 1,
            _ => sketch.push(run),
        }
        next = index + 1;
    }
    (sketch.len() <= SPARSE_BYTES_MAX).then_some(sketch)
}

/// Raises each of a key's registers to at least what is given. Says whether that has changed the key.
fn raise(key: &mut Key<'_>, mut given: Vec<Register>) -> Result<bool, Error> {
    if let Some((sketch, true)) = sketch(key)? {
        if given.iter().all(|&(index, value)| value <= dense(sketch, index)) {
            return Ok(false);
        }
    } else {
        let old = registers(key)?;
        given.extend(&old);
        given.sort_by_key(|&(index, value)| (index, !value));
        given.dedup_by_key(|(index, _)| *index);
        if given == old && key.item.exists() {
            return Ok(false);
        } else if let Some(sketch) = sparse(&given) {
            key.item.set_string(sketch);
            return Ok(true);
        }
        key.item.set_string(Bytes::new());
    }
    edit(key, DENSE_BYTES, |sketch| {
        sketch[..HEADER.len()].copy_from_slice(&HEADER);
        sketch[FORM_PLACE] = 0;
        for (index, value) in given {
            let old = dense(sketch, index);
            let change = (u32::from(old ^ value.max(old)) << (index % 4 * 6)).to_le_bytes();
            let bytes = &mut sketch[HEADER.len() + index / 4 * 3..][..3];
            bytes.iter_mut().zip(change).for_each(|(byte, change)| *byte ^= change);
        }
        true
    })
}

/// `PFADD key [element...]`
fn add(key: &mut Key<'_>, elements: &[Bytes]) -> Replied {
    let register = |element: &Bytes| {
        let hash = murmur2::murmur64a(element, HASH_SEED);
        (
            hash as usize % REGISTERS,
            (hash >> INDEX_BITS | 1 << ZEROS_MAX).trailing_zeros() as u8 + 1,
        )
    };
    raise(key, elements.iter().map(register).collect()).map(Reply::flag)
}

/// The highest value that each register has in any of these keys.
fn union(keys: &mut Keys, names: &[Bytes]) -> Result<Vec<u8>, Error> {
    let mut highest = vec![0; REGISTERS];
    for name in names {
        for (index, value) in registers(&mut keys.key(name))? {
            highest[index] = value.max(highest[index]);
        }
    }
    Ok(highest)
}

/// `PFMERGE destination [key...]`
fn merge(keys: &mut Keys, names: &[Bytes], _: &[Bytes]) -> Replied {
    let all = union(keys, names)?.into_iter().enumerate().filter(|it| it.1 > 0).collect();
    raise(&mut keys.key(&names[0]), all).map(|_| Reply::OK)
}

/// `PFCOUNT key...`
fn count(keys: &mut Keys, names: &[Bytes], _: &[Bytes]) -> Replied {
    let (mut counts, all) = ([0_u32; 64], REGISTERS as f64);
    union(keys, names)?.into_iter().for_each(|value| counts[usize::from(value)] += 1);
    let share = |value: usize| f64::from(counts[value]) / all;
    let top = all * tau(1.0 - share(ZEROS_MAX + 1));
    let sum = counts[1..=ZEROS_MAX].iter().rfold(top, |sum, &count| (sum + f64::from(count)) / 2.0);
    let estimate = 0.5 / std::f64::consts::LN_2 * all * all / (sum + all * sigma(share(0)));
    Ok(Reply::Integer(estimate.round() as i64))
}

/// The paper's correction for the share of registers that are zero.
fn sigma(share: f64) -> f64 {
    let (mut sum, mut power, mut weight) = (share, share * share, 1.0);
    while sum + power * weight != sum {
        (sum, power, weight) = (sum + power * weight, power * power, 2.0 * weight);
    }
    sum
}

/// Its correction for the share that aren't at their highest.
fn tau(share: f64) -> f64 {
    let (mut sum, mut root, mut weight) = (1.0 - share, share.sqrt(), 0.5);
    while sum - (1.0 - root) * (1.0 - root) * weight != sum {
        (sum, root, weight) =
            (sum - (1.0 - root) * (1.0 - root) * weight, root.sqrt(), weight / 2.0);
    }
    sum / 3.0
}
