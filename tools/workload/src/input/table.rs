//! Reads CSV, in the three layouts that logs of queries come in.
//!
//! - Baskets: each row is a query, and each field a key.
//! - Pairs: each row is one key of one query, beside the query's id and perhaps other columns.
//! - Lists: each row is a query, and one of its columns lists the keys.
//!
//! The layout is told from the header's names, or else from the values. A table whose columns can't
//! be identified is refused, not read as baskets.

use std::io::Read;

use csv::{ByteRecord, ReaderBuilder, Trim};
use indexmap::IndexMap;

use super::builder::Builder;
use super::{Input, LineError, TraceError, detect, printable};
use crate::Item;

/// Column names, most telling first. Case, punctuation and an ending such as `_id` are ignored.
const QUERY_NAMES: &str = "query request req batch order invoice basket cart transaction txn \
                           trace session playlist user customer member";
const KEY_NAMES: &str = "key cachekey rediskey item product sku stock article entity object \
                         track movie friend itemdescription";
const LIST_NAMES: &str = "keys items products skus ids itemids productids entities";
const NAME_ENDINGS: [&str; 5] = ["id", "no", "number", "code", "name"];
/// What may stand between the keys of a list, as in `["a", "b"]` or `a|b`.
const LIST_PUNCTUATION: &[u8] = b" \t,;|[]\"'";

/// Columns are numbered from 0.
#[derive(Clone, Copy)]
enum Layout {
    Baskets,
    Pairs { query: usize, key: usize },
    Lists { keys: usize },
}

pub fn read(input: impl Read, sample: &[u8], columns: Option<&str>) -> Result<Input, TraceError> {
    let mut format = ReaderBuilder::new();
    let delimiter = detect::delimiter(sample).unwrap_or(b',');
    format.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    format.comment(Some(b'#'));
    let rows: Vec<_> = format.from_reader(sample).into_byte_records().flatten().collect();
    let first_row = rows.first().ok_or(TraceError::NoQueries)?;
    let has_header = has_header(&rows);
    let (layout, has_header) = match columns {
        Some(columns) => {
            let by_name = columns.split(',').any(|column| column.parse::<usize>().is_err());
            (given_layout(first_row, columns)?, has_header || by_name)
        }
        None => (detected_layout(&rows, has_header)?, has_header),
    };

    let (mut builder, mut queries) = (Builder::default(), IndexMap::new());
    for row in format.from_reader(input).into_byte_records().skip(usize::from(has_header)) {
        let row = row.map_err(std::io::Error::from)?;
        let line = row.position().map_or(0, |position| position.line() as usize);
        add_row(&row, layout, &mut builder, &mut queries)
            .map_err(|problem| TraceError::Line { line, problem })?;
    }
    queries.into_values().for_each(|items| builder.query(items));
    let understood_as = describe(layout, has_header.then_some(first_row));
    Ok(Input::new(builder.finish(), understood_as))
}

/// The rows of one query need not be next to each other, so pairs are collected in `queries`.
fn add_row(
    row: &ByteRecord,
    layout: Layout,
    builder: &mut Builder,
    queries: &mut IndexMap<Vec<u8>, Vec<Item>>,
) -> Result<(), LineError> {
    let field = |column: usize| row.get(column).ok_or(LineError::ShortRow(column + 1));
    let keys: Vec<&[u8]> = match layout {
        Layout::Baskets => row.iter().collect(),
        Layout::Pairs { key, .. } => vec![field(key)?],
        Layout::Lists { keys } => field(keys)?.split(|b| LIST_PUNCTUATION.contains(b)).collect(),
    };
    let items = keys.into_iter().filter(|key| !key.is_empty()).map(|key| builder.item(key));
    let items = items.collect::<Result<Vec<_>, _>>()?;
    match layout {
        Layout::Pairs { query, .. } => {
            queries.entry(field(query)?.into()).or_default().extend(items)
        }
        _ => builder.query(items),
    }
    Ok(())
}

fn describe(layout: Layout, header: Option<&ByteRecord>) -> String {
    let name = |column: usize| match header.and_then(|header| header.get(column)) {
        Some(name) => format!("`{}`", printable(name)),
        None => (column + 1).to_string(),
    };
    match layout {
        Layout::Baskets => "CSV, with one query on each row and one key in each field".into(),
        Layout::Lists { keys } => {
            format!("CSV, with one query on each row and its keys in column {}", name(keys))
        }
        Layout::Pairs { query, key } => format!(
            "CSV, with a key in column {}; the rows that agree in column {} are one query",
            name(key),
            name(query)
        ),
    }
}

fn given_layout(first_row: &ByteRecord, columns: &str) -> Result<Layout, TraceError> {
    let find = |name: &str| {
        let numbered = name.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        let named = first_row.iter().position(|field| field.eq_ignore_ascii_case(name.as_bytes()));
        numbered
            .or(named)
            .ok_or_else(|| TraceError::Columns(format!("there is no column `{name}`")))
    };
    Ok(match columns.split_once(',') {
        Some((query, key)) => Layout::Pairs { query: find(query)?, key: find(key)? },
        None => Layout::Lists { keys: find(columns)? },
    })
}

fn detected_layout(rows: &[ByteRecord], has_header: bool) -> Result<Layout, TraceError> {
    let (first_row, body) = (&rows[0], &rows[usize::from(has_header)..]);
    let named = |names: &str| {
        let column = |name| first_row.iter().position(|field| is_named(field, name));
        names.split(' ').find_map(column).filter(|_| has_header)
    };
    let is_rectangular = rows.len() > 1 && rows.iter().all(|row| row.len() == first_row.len());
    let repeats = body.windows(2).filter(|pair| pair[0].get(0) == pair[1].get(0)).count();
    let first_column_is_an_id = is_rectangular && 2 * repeats >= body.len();
    let has_times = body.iter().all(|row| row.iter().any(detect::is_time));
    match (named(QUERY_NAMES), named(KEY_NAMES), named(LIST_NAMES)) {
        (Some(query), Some(key), _) => Ok(Layout::Pairs { query, key }),
        (_, _, Some(keys)) => Ok(Layout::Lists { keys }),
        _ if first_column_is_an_id && first_row.len() == 2 => {
            Ok(Layout::Pairs { query: 0, key: 1 })
        }
        _ if is_numbered_header(first_row) && has_header => Ok(Layout::Baskets),
        _ if !(has_header || has_times || first_column_is_an_id) => Ok(Layout::Baskets),
        _ => {
            let fields: Vec<_> = first_row.iter().take(12).map(printable).collect();
            let fields = fields.join(", ");
            Err(TraceError::Columns(format!("this is a table whose first row is: {fields}")))
        }
    }
}

/// A header has a known name, or has words above a column of numbers or times.
fn has_header(rows: &[ByteRecord]) -> bool {
    let is_value = |field: &[u8]| {
        detect::is_time(field)
            || str::from_utf8(field).is_ok_and(|text| text.parse::<f64>().is_ok())
    };
    let (first_row, body) = (&rows[0], &rows[1..]);
    let is_above_values = |(column, name): (usize, &[u8])| {
        !is_value(name) && body.iter().all(|row| row.get(column).is_some_and(is_value))
    };
    let is_repeated_below = |name: &[u8]| body.iter().flatten().any(|field| field == name);
    let looks_like_names = first_row.iter().any(is_column_name)
        || first_row.iter().enumerate().any(is_above_values)
        || is_numbered_header(first_row);
    !body.is_empty() && looks_like_names && !first_row.iter().any(is_repeated_below)
}

/// Whether a row is like `item1,item2,item3`.
fn is_numbered_header(row: &ByteRecord) -> bool {
    let is_numbered = |(field, number): (&[u8], usize)| {
        let stem = field.strip_suffix(number.to_string().as_bytes());
        stem.is_some_and(is_column_name)
    };
    row.iter().zip(1..).all(is_numbered)
}

pub fn is_column_name(field: &[u8]) -> bool {
    let mut names = [QUERY_NAMES, KEY_NAMES, LIST_NAMES].into_iter().flat_map(|all| all.split(' '));
    names.any(|name| is_named(field, name))
}

fn is_named(field: &[u8], name: &str) -> bool {
    let plain = field.iter().filter(|byte| byte.is_ascii_alphanumeric());
    let plain: String = plain.map(|byte| char::from(byte.to_ascii_lowercase())).collect();
    plain.strip_prefix(name).is_some_and(|end| end.is_empty() || NAME_ENDINGS.contains(&end))
}
