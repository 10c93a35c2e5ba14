//! How a table is laid out: its separator, its header, and the columns that hold queries and keys.
//!
//! A header whose names are known, or were given, suggests all three. Without one, a table is read
//! only if its rows allow one reading. Otherwise the error names the option that settles it.

use csv::{ByteRecord, ReaderBuilder, Trim};

use super::names::{self, Role};
use super::shapes::{self, Row};
use super::{InputOptions, TraceError, printable};

/// The separators that are tried.
const SEPARATORS: [u8; 4] = *b",;|\t";
/// A header may stand below this many rows of titles and notes. Guessed.
const TITLE_ROWS_MAX: usize = 20;

/// Columns are numbered from 0.
#[derive(Clone, Copy)]
pub enum Columns {
    /// Each row is a query, and each field a key.
    Baskets,
    /// Each row is one key of one query, beside the query's id and perhaps other columns.
    Pairs { query: usize, key: usize },
    /// Each row is a query, and one of its columns lists the keys.
    Lists { keys: usize },
}

pub struct Layout {
    pub separator: u8,
    /// The rows above the header.
    pub titles: usize,
    pub header: Option<ByteRecord>,
    pub columns: Columns,
    /// The fields of the header, or else of the first row.
    pub width: usize,
}

/// The rows that hold anything, but for comments.
pub fn rows<R: std::io::Read>(
    input: R,
    separator: u8,
) -> impl Iterator<Item = csv::Result<ByteRecord>> {
    let mut format = ReaderBuilder::new();
    format.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
    let is_void = |row: &ByteRecord| row.as_slice().is_empty() || row[0].starts_with(b"# ");
    format
        .from_reader(input)
        .into_byte_records()
        .filter(move |row| !row.as_ref().is_ok_and(is_void))
}

impl Layout {
    /// The layout that a header gives, if the sample has one with the names that are known or given.
    pub fn by_header(sample: &[u8], options: &InputOptions) -> Option<Self> {
        let separators = options.separator.map_or([&SEPARATORS[..], b" "].concat(), |it| vec![it]);
        let headers = separators.into_iter().filter_map(|separator| {
            let first_rows = rows(sample, separator).flatten().take(TITLE_ROWS_MAX + 1);
            first_rows.enumerate().find_map(|(titles, row)| {
                let columns = match &options.columns {
                    Some(given) => given_by_name(&row, given)?,
                    None => known_by_name(&row)?,
                };
                Some(Self { separator, titles, width: row.len(), header: Some(row), columns })
            })
        });
        // A title can have such words too, but the rows below it don't have its shape.
        let fits = |layout: &Self| {
            let below = rows(sample, layout.separator).flatten().skip(layout.titles + 1);
            let header = layout.header.iter().flatten().filter(|name| !name.is_empty());
            let header: Vec<_> = header.collect();
            let (mut alike, mut all) = (0, 0);
            for row in below.filter(|row| Some(row) != layout.header.as_ref()) {
                if row.iter().any(|field| header.contains(&field) && names::is_known(field)) {
                    return false;
                }
                (alike, all) = (alike + usize::from(row.len() == layout.width), all + 1);
            }
            2 * alike > all || layout.titles == 0 && layout.separator != b' ' && layout.width > 1
        };
        headers.filter(fits).min_by_key(|layout| (layout.width == 1, layout.titles))
    }

    /// The layout of a table that has no such header.
    pub fn by_values(sample: &[u8], options: &InputOptions) -> Result<Self, TraceError> {
        let separator = match (options.separator, &separators(sample)[..]) {
            (Some(given), _) => given,
            (None, []) => b',',
            (None, [only] | [only, b'\t']) => *only,
            (None, [one, other, ..]) => {
                return Err(TraceError::Separator(char::from(*one), char::from(*other)));
            }
        };
        let records: Vec<_> = rows(sample, separator).flatten().collect();
        let rows: Vec<Row> = records.iter().map(|row| row.iter().collect()).collect();
        let first = records.first().ok_or(TraceError::NoQueries)?;
        let is_below = |name| rows[1..].iter().any(|row| row.contains(&name));
        let has_header = shapes::begin_with_a_heading(&rows)
            || rows.len() > 1
                && (is_numbered_header(first)
                    || first.iter().any(|it| names::is_known(it) && !is_below(it)));
        let body = &rows[usize::from(has_header)..];
        let has_times =
            2 * body.iter().filter(|row| row.iter().any(|it| shapes::is_time(it))).count()
                > body.len();
        let columns = match options.columns.as_deref() {
            Some("all") => Columns::Baskets,
            Some(given) => given_by_number(given).ok_or_else(|| refusal(first))?,
            None if has_header && is_numbered_header(first) => Columns::Baskets,
            None if has_times => return Err(refusal(first)),
            None if first.len() == 2 && shapes::begin_with_ids(body) => {
                if may_begin_with_keys(first, body) {
                    return Err(refusal(first));
                }
                Columns::Pairs { query: 0, key: 1 }
            }
            None if has_header
                || are_mostly_a_table(body)
                || shapes::are_numbered(body)
                || shapes::are_labelled(body)
                || shapes::begin_with_their_only_number(body) =>
            {
                return Err(refusal(first));
            }
            None => Columns::Baskets,
        };
        let header = has_header.then(|| first.clone());
        Ok(Self { separator, titles: 0, header, columns, width: first.len() })
    }

    /// The rows below the header. Files that were joined have a header each.
    pub fn body(&self, input: impl std::io::Read) -> impl Iterator<Item = csv::Result<ByteRecord>> {
        let is_header = |row: &ByteRecord| Some(row) == self.header.as_ref();
        rows(input, self.separator)
            .skip(self.titles)
            .filter(move |it| !it.as_ref().is_ok_and(is_header))
    }

    pub fn name(&self, column: usize) -> String {
        match self.header.as_ref().and_then(|it| it.get(column)) {
            Some(name) => format!("`{}`", printable(name)),
            None => (column + 1).to_string(),
        }
    }

    pub fn describe(&self) -> String {
        let header = match (&self.header, self.titles) {
            (None, _) => "no header".into(),
            (_, 0) => "a header".into(),
            (_, titles) => format!("a header below {titles} rows that were left out"),
        };
        let (separator, columns) = (char::from(self.separator), self.describe_columns());
        format!("CSV, separated by {separator:?}, with {header}; {columns}")
    }

    pub fn describe_columns(&self) -> String {
        let name = |column| self.name(column);
        match self.columns {
            Columns::Baskets => "each row is a query, and each field a key".into(),
            Columns::Lists { keys } => {
                format!("each row is a query, with its keys in column {}", name(keys))
            }
            Columns::Pairs { query, key } => format!(
                "column {} has a key, and the rows that agree in column {} are one query",
                name(key),
                name(query)
            ),
        }
    }
}

/// Whether the rows have columns, perhaps between some titles and a total.
pub fn are_mostly_a_table(rows: &[Row]) -> bool {
    let margin = TITLE_ROWS_MAX.min(rows.len() / 4);
    let middle = &rows[margin..rows.len() - margin];
    shapes::have_columns(middle) || shapes::begin_with_ids(middle)
}

/// Those that split over a third of the rows. A basket of one key has none, so it need not be all.
pub fn separators(sample: &[u8]) -> Vec<u8> {
    let splits = |&separator: &u8| {
        let widths: Vec<_> = rows(sample, separator).flatten().map(|row| row.len()).collect();
        3 * widths.iter().filter(|&&width| width > 1).count() > widths.len()
    };
    SEPARATORS.into_iter().filter(splits).collect()
}

fn refusal(first: &ByteRecord) -> TraceError {
    let fields = Vec::from_iter(first.iter().take(12).map(printable)).join(", ");
    TraceError::Columns(format!("this is a table whose first row is: {fields}"))
}

fn given(columns: &str, find: impl Fn(&str) -> Option<usize>) -> Option<Columns> {
    Some(match columns.split_once(',') {
        Some((query, key)) => Columns::Pairs { query: find(query.trim())?, key: find(key.trim())? },
        None => Columns::Lists { keys: find(columns)? },
    })
}

fn number(column: &str) -> Option<usize> {
    column.parse::<usize>().ok()?.checked_sub(1)
}

fn given_by_number(columns: &str) -> Option<Columns> {
    given(columns, number)
}

/// With only numbers given, the header is still found by the names that are known.
fn given_by_name(row: &ByteRecord, columns: &str) -> Option<Columns> {
    let named = |name: &str| {
        let mut all = (0..row.len()).filter(|&it| row[it].eq_ignore_ascii_case(name.as_bytes()));
        all.next().filter(|_| all.next().is_none())
    };
    match given_by_number(columns) {
        Some(numbered) => known_by_name(row).map(|_| numbered),
        None => given(columns, |name| number(name).or_else(|| named(name))),
    }
}

/// The likeliest reading. [`super::rivals`] shows whether it is the only one.
fn known_by_name(row: &ByteRecord) -> Option<Columns> {
    let first = |role| row.iter().position(|name| names::role(name) == Some(role));
    let query = first(Role::Query).or_else(|| first(Role::Caller));
    match query.zip(first(Role::Key).or_else(|| first(Role::Label))) {
        Some((query, key)) => Some(Columns::Pairs { query, key }),
        None => first(Role::List).map(|keys| Columns::Lists { keys }),
    }
}

/// Whether a table of two columns may have its keys in the first, and be sorted by them.
fn may_begin_with_keys(first: &ByteRecord, body: &[Row]) -> bool {
    let is_like_key = |field: &[u8]| field.contains(&b':');
    matches!(names::role(&first[0]), Some(Role::Key | Role::Label | Role::List))
        || matches!(names::role(&first[1]), Some(Role::Query | Role::Caller))
        || body.iter().all(|row| matches!(row[..], [a, b] if is_like_key(a) && !is_like_key(b)))
}

/// Whether a row is like `item1,item2,item3`, which no key's name is like `item:1`.
fn is_numbered_header(row: &ByteRecord) -> bool {
    let is_numbered = |(field, number): (&[u8], usize)| {
        let stem = field.strip_suffix(number.to_string().as_bytes());
        stem.is_some_and(|stem| !stem.ends_with(b":") && names::is_known(stem))
    };
    row.iter().zip(1..).all(is_numbered)
}
