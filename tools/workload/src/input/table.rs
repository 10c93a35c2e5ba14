//! Reads CSV in a known layout. A row that doesn't fit it is an error, and is never dropped or cut.

use std::io::Read;

use csv::ByteRecord;
use indexmap::IndexMap;

use super::builder::Builder;
use super::layout::{Columns, Layout, rows};
use super::{Input, LineError, TraceError, printable, shapes};
use crate::Item;

/// What may stand between the keys of a list, as in `["a", "b"]` or `a|b`.
const LIST_PUNCTUATION: &[u8] = b" \t,;|[]\"'";
/// After this many ids that all have a digit, one without is taken for a note or a total. Guessed.
const ALIKE_IDS_MIN: usize = 10;

struct Table<'a> {
    layout: &'a Layout,
    builder: Builder,
    /// The rows of one query need not be next to each other, so pairs are collected here.
    queries: IndexMap<Vec<u8>, Vec<Item>>,
    has_id_without_digit: bool,
}

pub fn read(input: impl Read, layout: &Layout) -> Result<Input, TraceError> {
    let (builder, queries) = Default::default();
    let mut table = Table { layout, builder, queries, has_id_without_digit: false };
    for row in rows(input, layout.separator).skip(layout.titles) {
        let row = row.map_err(std::io::Error::from)?;
        let line = row.position().map_or(0, |position| position.line() as usize);
        // Files that were joined have a header each.
        if Some(&row) != layout.header.as_ref() {
            table.add(&row).map_err(|problem| TraceError::Line { line, problem })?;
        }
    }
    table.queries.into_values().for_each(|items| table.builder.query(items));
    Ok(Input::new(table.builder.finish(), layout.describe()))
}

impl Table<'_> {
    fn add(&mut self, row: &ByteRecord) -> Result<(), LineError> {
        self.check_shape(row)?;
        let field = |column: usize| row.get(column).ok_or(LineError::ShortRow(column + 1));
        let keys: Vec<&[u8]> = match self.layout.columns {
            Columns::Baskets => row.iter().collect(),
            Columns::Pairs { key, .. } => vec![field(key)?],
            Columns::Lists { keys } => listed(field(keys)?),
        };
        let items = keys.into_iter().filter(|key| !key.is_empty());
        let items = items.map(|key| self.builder.item(whole(key)?));
        let items = items.collect::<Result<Vec<_>, _>>()?;
        match self.layout.columns {
            Columns::Pairs { .. } if items.is_empty() => {}
            Columns::Pairs { query, .. } => {
                let id = self.check_id(field(query)?)?;
                self.queries.entry(id.into()).or_default().extend(items);
            }
            _ => self.builder.query(items),
        }
        Ok(())
    }

    fn check_shape(&self, row: &ByteRecord) -> Result<(), LineError> {
        let Layout { width, separator, columns, .. } = *self.layout;
        let is_baskets = matches!(columns, Columns::Baskets);
        // A note may have several lines, but they don't look like the table's own rows.
        let is_row = |line: &[u8]| is_baskets || line.split(|&it| it == separator).count() == width;
        if row.iter().any(|field| field.split(|&byte| byte == b'\n').skip(1).any(is_row)) {
            return Err(LineError::UnclosedQuote);
        }
        match is_baskets || row.iter().skip(width).all(<[u8]>::is_empty) {
            true => Ok(()),
            false => Err(LineError::LongRow { fields: row.len(), width }),
        }
    }

    fn check_id<'a>(&mut self, id: &'a [u8]) -> Result<&'a [u8], LineError> {
        let are_all_alike = !self.has_id_without_digit && self.queries.len() >= ALIKE_IDS_MIN;
        if id.is_empty() || are_all_alike && !shapes::has_digit(id) {
            return Err(LineError::OddId(printable(id)));
        }
        self.has_id_without_digit |= !shapes::has_digit(id);
        whole(id)
    }
}

/// The keys of a list. In brackets or braces, double quotes keep one together.
fn listed(list: &[u8]) -> Vec<&[u8]> {
    let list = list.trim_ascii();
    let in_braces = is_in_braces(list);
    let has_quoting = in_braces || list.starts_with(b"[");
    let is_mark = |byte: &u8| LIST_PUNCTUATION.contains(byte) || in_braces && b"{}".contains(byte);
    let mut keys = Vec::new();
    for (place, piece) in list.split(|&byte| byte == b'"').enumerate() {
        if has_quoting && place % 2 == 1 {
            keys.push(piece);
        } else {
            keys.extend(piece.split(is_mark).filter(|key| !(in_braces && key == b"NULL")));
        }
    }
    keys
}

/// Whether it is like PostgreSQL's `{a,b}`, and not like the tagged keys `{a}:1 2:{a}`.
fn is_in_braces(list: &[u8]) -> bool {
    let mut depth = 0;
    let closing = list.iter().position(|&byte| {
        depth += isize::from(byte == b'{') - isize::from(byte == b'}');
        depth == 0
    });
    list.starts_with(b"{") && closing == Some(list.len() - 1)
}

fn whole(value: &[u8]) -> Result<&[u8], LineError> {
    match value {
        _ if value.contains(&b'\n') => Err(LineError::UnclosedQuote),
        _ if shapes::is_rounded(value) => Err(LineError::Rounded(printable(value))),
        _ => Ok(value),
    }
}
