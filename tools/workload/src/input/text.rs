//! Reads the text format: in blocks of whole lines, parsed in parallel and joined in order.
//!
//! The result never depends on the number of threads. Without a header, items are numbered in the
//! order of their first appearance. A key repeated within a query counts once.

use std::io::{self, BufRead, Read};

use huddle_wire::limits::KEY_BYTES_MAX;
use indexmap::IndexSet;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::{LineError, TraceError, printable, shapes};
use crate::{Catalogue, Item, Operation, Trace};

const BLOCK_BYTES: u64 = 4 << 20;
const BLOCKS_AT_ONCE: usize = 32;
/// Bounds the memory that a header alone can demand.
pub const ITEMS_MAX: u32 = 500_000_000;

/// Unless `is_certain`, a word such as `#tag` is refused: it may be a key, and not a comment.
/// So is one that may begin a quoted key or a list.
pub fn read(mut input: impl BufRead, is_certain: bool) -> Result<Trace, TraceError> {
    let mut texts = read_blocks(&mut input)?;
    let declared = header(texts.first().map_or(&[], Vec::as_slice))
        .map_err(|problem| TraceError::Line { line: 1, problem })?;
    let mut whole = Joined::default();
    while !texts.is_empty() {
        let blocks: Vec<_> =
            texts.par_iter().map(|text| Block::parse(text, declared, is_certain)).collect();
        for block in blocks {
            whole.append(block)?;
        }
        texts = read_blocks(&mut input)?;
    }
    whole.finish(declared).map_err(|problem| TraceError::Line { line: 1, problem })
}

fn read_blocks(input: &mut impl BufRead) -> io::Result<Vec<Vec<u8>>> {
    let mut texts = Vec::new();
    while texts.len() < BLOCKS_AT_ONCE && !input.fill_buf()?.is_empty() {
        let mut text = Vec::with_capacity(BLOCK_BYTES as usize + 4096);
        input.by_ref().take(BLOCK_BYTES).read_to_end(&mut text)?;
        input.read_until(b'\n', &mut text)?;
        texts.push(text);
    }
    Ok(texts)
}

fn header(text: &[u8]) -> Result<Option<u32>, LineError> {
    let first_line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let comment = first_line.strip_prefix(b"#").map(<[u8]>::trim_ascii);
    let Some(rest) = comment.and_then(|comment| comment.strip_prefix(b"items=")) else {
        return Ok(None);
    };
    let count = rest.split(u8::is_ascii_whitespace).next().and_then(decimal);
    count.filter(|count| (1..=ITEMS_MAX).contains(count)).map(Some).ok_or(LineError::BadHeader)
}

/// Only the one spelling of a number counts: `007` is a different key from `7`.
fn decimal(word: &[u8]) -> Option<u32> {
    if word.is_empty() || word.len() > 9 || (word[0] == b'0' && word.len() > 1) {
        return None;
    }
    word.iter().try_fold(0, |number, &byte| {
        byte.is_ascii_digit().then(|| number * 10 + u32::from(byte - b'0'))
    })
}

/// Some lines of a trace. Without a header, its items are numbers in its own `keys`.
#[derive(Default)]
struct Block<'a> {
    operations: Trace,
    keys: IndexSet<&'a [u8], FxBuildHasher>,
    /// Lines parsed, up to and including the one with a problem.
    lines: usize,
    problem: Option<LineError>,
    is_certain: bool,
}

impl<'a> Block<'a> {
    fn parse(text: &'a [u8], declared: Option<u32>, is_certain: bool) -> Self {
        let mut block = Self { is_certain: is_certain || declared.is_some(), ..Self::default() };
        let (mut query, mut seen) = (Vec::new(), FxHashSet::default());
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            block.lines += 1;
            query.clear();
            seen.clear();
            block.problem = block.parse_line(line, declared, &mut query, &mut seen).err();
            if block.problem.is_some() {
                break;
            }
        }
        block
    }

    fn parse_line(
        &mut self,
        line: &'a [u8],
        declared: Option<u32>,
        query: &mut Vec<Item>,
        seen: &mut FxHashSet<Item>,
    ) -> Result<(), LineError> {
        let words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        if !self.is_certain
            && line.contains(&b'#')
            && let Some((place, word)) = words.clone().enumerate().find(|(_, word)| word[0] == b'#')
            && word.get(1).is_some_and(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
            && (place > 0 || !self.operations.is_empty())
        {
            return Err(LineError::HashWord(printable(word)));
        }
        let mut words = words.take_while(|word| word[0] != b'#').peekable();
        for word in words.clone().take_while(|_| !self.is_certain) {
            if shapes::is_left_open(word) {
                return Err(LineError::OpenWord(printable(word)));
            } else if shapes::has_hard_space(word) {
                return Err(LineError::HardSpace(printable(word)));
            }
        }
        if let Some(directive) = words.next_if(|word| word[0] == b'!') {
            if directive != b"!set" {
                return Err(LineError::UnknownDirective(printable(directive)));
            }
            let (Some(key), None) = (words.next(), words.next()) else {
                return Err(LineError::WriteNeedsOneKey);
            };
            let item = self.item(key, declared)?;
            self.operations.push(Operation::Write(item));
            return Ok(());
        }
        for key in words {
            let item = self.item(key, declared)?;
            if seen.insert(item) {
                query.push(item);
            }
        }
        if !query.is_empty() {
            self.operations.push(Operation::Query(query));
        }
        Ok(())
    }

    fn item(&mut self, key: &'a [u8], declared: Option<u32>) -> Result<Item, LineError> {
        match declared {
            Some(count) => decimal(key)
                .filter(|&item| item < count)
                .ok_or_else(|| LineError::OutsideCatalogue(printable(key))),
            None if key.len() > KEY_BYTES_MAX => Err(LineError::KeyTooLong(key.len())),
            None => Ok(self.keys.insert_full(key).0 as Item),
        }
    }
}

/// The blocks so far.
#[derive(Default)]
struct Joined {
    trace: Trace,
    keys: IndexSet<Box<[u8]>, FxBuildHasher>,
    lines: usize,
}

impl Joined {
    fn append(&mut self, mut block: Block<'_>) -> Result<(), TraceError> {
        self.lines += block.lines;
        if let Some(problem) = block.problem {
            return Err(TraceError::Line { line: self.lines, problem });
        }
        if !block.keys.is_empty() {
            let numbers: Vec<Item> = block.keys.iter().map(|key| self.number(key)).collect();
            block.operations.items.iter_mut().for_each(|item| *item = numbers[*item as usize]);
        }
        block.operations.operations().for_each(|operation| self.trace.push(operation));
        Ok(())
    }

    fn number(&mut self, key: &[u8]) -> Item {
        self.keys.get_index_of(key).unwrap_or_else(|| self.keys.insert_full(key.into()).0) as Item
    }

    fn finish(mut self, declared: Option<u32>) -> Result<Trace, LineError> {
        match declared {
            Some(count) => {
                self.trace.catalogue =
                    Catalogue::try_numbered(count).map_err(|_| LineError::TooManyItems(count))?;
            }
            None => self.keys.iter().for_each(|key| self.trace.catalogue.push(key)),
        }
        Ok(self.trace)
    }
}
