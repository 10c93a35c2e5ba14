//! Reads CSV in a known layout. A row that doesn't fit it is an error, and is never dropped or cut.

use std::io::Read;

use csv::ByteRecord;
use indexmap::IndexMap;

use super::builder::Builder;
use super::layout::{Columns, Layout};
use super::lists::Lists;
use super::rivals::Rivals;
use super::{Input, LineError, TraceError, printable, shapes};
use crate::Item;

/// After this many ids that all have a digit, one without is taken for a note or a total. Guessed.
const ALIKE_IDS_MIN: usize = 10;

struct Table<'a> {
    layout: &'a Layout,
    lists: Lists,
    builder: Builder,
    /// The rows of one query need not be next to each other, so pairs are collected here.
    queries: IndexMap<Vec<u8>, Vec<Item>>,
    has_id_without_digit: bool,
}

pub fn read(
    input: impl Read,
    layout: &Layout,
    mut rivals: Rivals,
    list_separator: Option<u8>,
) -> Result<Input, TraceError> {
    let ((builder, queries), lists) = (Default::default(), Lists::new(list_separator));
    let mut table = Table { layout, lists, builder, queries, has_id_without_digit: false };
    for row in layout.body(input) {
        let row = row.map_err(std::io::Error::from)?;
        let line = row.position().map_or(0, |position| position.line() as usize);
        table.add(&row).map_err(|problem| TraceError::Line { line, problem })?;
        rivals.check_row(layout, &row)?;
    }
    table.queries.into_values().for_each(|items| table.builder.query(items));
    let trace = table.builder.finish();
    rivals.check_whole(layout, &trace)?;
    Ok(Input::new(trace, layout.describe()))
}

impl Table<'_> {
    fn add(&mut self, row: &ByteRecord) -> Result<(), LineError> {
        self.check_shape(row)?;
        let field = |column: usize| row.get(column).ok_or(LineError::ShortRow(column + 1));
        let keys: Vec<&[u8]> = match self.layout.columns {
            Columns::Baskets => row.iter().map(|it| unquoted(it, row)).collect::<Result<_, _>>()?,
            Columns::Pairs { key, .. } => vec![unquoted(field(key)?, row)?],
            Columns::Lists { keys } => self.lists.split(field(keys)?)?,
        };
        let items = keys.into_iter().filter(|key| !key.is_empty());
        let items = items.map(|key| self.builder.item(whole(key)?));
        let items = items.collect::<Result<Vec<_>, _>>()?;
        match self.layout.columns {
            Columns::Pairs { .. } if items.is_empty() => {}
            Columns::Pairs { query, .. } => {
                let id = self.check_id(unquoted(field(query)?, row)?)?;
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

/// The reader of CSV leaves the quotes of a field that a space precedes, and knows no single quotes.
fn unquoted<'a>(field: &'a [u8], row: &ByteRecord) -> Result<&'a [u8], LineError> {
    let is_closing = |other: &[u8], quote| other.last() == Some(quote) && other[0] != *quote;
    match field {
        [first @ (b'"' | b'\''), inner @ .., last] if first == last => Ok(inner),
        [quote @ (b'"' | b'\''), ..] if row.iter().any(|other| is_closing(other, quote)) => {
            Err(LineError::SplitQuote(printable(field)))
        }
        [b'[' | b'{' | b'(', ..]
            if !shapes::is_balanced(field) && shapes::is_balanced(row.as_slice()) =>
        {
            Err(LineError::SplitQuote(printable(field)))
        }
        _ if shapes::is_null(field) => Ok(b""),
        _ => Ok(field),
    }
}

fn whole(value: &[u8]) -> Result<&[u8], LineError> {
    match value {
        _ if value.contains(&b'\n') => Err(LineError::UnclosedQuote),
        _ if shapes::is_rounded(value) => Err(LineError::Rounded(printable(value))),
        _ => Ok(value),
    }
}
