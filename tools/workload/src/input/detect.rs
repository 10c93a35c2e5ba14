//! Tells the formats apart, and recognises common files that are none of them.

use super::layout::{self, Layout};
use super::shapes::{self, Row, is_time};
use super::{Format, InputOptions, TraceError, monitor, printable};

/// The first bytes of other compressed formats, and what to call them.
const ARCHIVES: [(&[u8], &str); 3] = [
    (b"PK\x03\x04", "a zip archive or a spreadsheet"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd"),
    (b"BZh91AY", "compressed with bzip2"),
];

pub fn refuse_binary(sample: &[u8]) -> Result<(), TraceError> {
    match ARCHIVES.iter().find(|(magic, _)| sample.starts_with(magic)) {
        Some((_, name)) => Err(TraceError::Unsupported(name)),
        None if sample.contains(&0) => Err(TraceError::Unsupported("binary data, not text")),
        None => Ok(()),
    }
}

/// The format of an input that starts with `sample`.
pub fn format(sample: &[u8]) -> Result<Format, TraceError> {
    let lines = content_lines(sample);
    let most =
        |test: fn(&[u8]) -> bool| 2 * lines.iter().filter(|line| test(line)).count() > lines.len();
    if lines.iter().take(10).any(|line| monitor::is_command(line)) {
        Ok(Format::Monitor)
    } else if sample.starts_with(b"# items=") || lines.iter().any(|line| line.starts_with(b"!set"))
    {
        Ok(Format::Trace)
    } else if most(is_json) || matches!(lines.first(), Some(&(b"[" | b"{"))) {
        Err(TraceError::Unsupported("JSON"))
    } else if lines.first().is_some_and(|line| line.starts_with(b"<?") || line.starts_with(b"<!")) {
        Err(TraceError::Unsupported("HTML or XML"))
    } else if lines.len() > 1 && lines[0].starts_with(b"*") && lines[1].starts_with(b"$") {
        Err(TraceError::Unsupported("the Redis protocol, as in an append-only file"))
    } else if Layout::by_header(sample, &InputOptions::default()).is_some() {
        Ok(Format::Csv)
    } else if let Some(separator) = separator(sample, &lines) {
        table_or_trace(sample, separator)
    } else if most(|line| words(line).take(5).any(is_time)) {
        Err(TraceError::Unsupported("a log of some other kind: its lines hold dates or times"))
    } else if most(starts_with_a_redis_command) {
        Err(TraceError::Unsupported("a list of Redis commands, without MONITOR's times"))
    } else {
        check_trace(&lines).map(|()| Format::Trace)
    }
}

/// A separator of fields, other than a tab, that the lines have outside their keys.
fn separator(sample: &[u8], lines: &[&[u8]]) -> Option<u8> {
    let mut found = layout::separators(sample);
    if lines.iter().all(|line| words(line).count() == 1) {
        found
            .extend(b",;".iter().filter(|separator| lines.iter().any(|it| it.contains(separator))));
    }
    found.into_iter().find(|&separator| separator != b'\t' && !is_part_of_keys(lines, separator))
}

/// Either spaces are part of the keys, or the separator is. Only quotes would tell.
fn table_or_trace(sample: &[u8], separator: u8) -> Result<Format, TraceError> {
    let unquoted = sample.split(|&byte| byte == b'\n').filter(|line| !line.contains(&b'"'));
    let mut fields = unquoted.flat_map(|line| line.split(move |&byte| byte == separator));
    match fields.find(|field| words(field).count() > 1 && !is_time(field.trim_ascii())) {
        None => Ok(Format::Csv),
        Some(field) => Err(TraceError::Ambiguous(format!(
            "`{}` may be one key between two {:?}, or several keys between spaces",
            printable(field),
            char::from(separator)
        ))),
    }
}

/// Any text can be split into words, so this looks for signs that they aren't all keys.
fn check_trace(lines: &[&[u8]]) -> Result<(), TraceError> {
    let rows: Vec<Row> = lines.iter().map(|line| words(line).collect()).collect();
    let has_tabs = lines.iter().any(|line| line.contains(&b'\t'));
    let first_line = || printable(lines[0]);
    let tails: Vec<Row> = rows.iter().map(|row| row.iter().skip(1).copied().collect()).collect();
    let mut between_tabs = lines.iter().flat_map(|line| line.split(|&byte| byte == b'\t'));
    let tabbed = lines.iter().filter(|line| line.contains(&b'\t')).count();
    if 3 * tabbed > lines.len()
        && let Some(field) = between_tabs.find(|field| words(field).count() > 1)
    {
        Err(TraceError::Ambiguous(format!(
            "`{}` may be one field between tabs, or several keys between spaces",
            printable(field)
        )))
    } else if shapes::are_labelled(&rows)
        && (has_tabs
            || rows.iter().all(|row| row.first().is_some_and(|it| it.ends_with(b":")))
            || shapes::are_numbered(&rows) && !shapes::are_numbered(&tails))
    {
        Err(TraceError::Ambiguous("the first words may be keys, or name the lines".into()))
    } else if shapes::begin_with_a_heading(&rows) {
        Err(TraceError::Ambiguous(format!("`{}` may be a title, a header or keys", first_line())))
    } else if shapes::have_columns(&rows) && shapes::begin_with_ids(&rows)
        || has_tabs && layout::are_mostly_a_table(&rows)
    {
        Err(TraceError::Ambiguous(format!("`{}` may be a table's row, or keys", first_line())))
    } else {
        Ok(())
    }
}

/// Whether the lines are like `tile:1,2 tile:1,3`: several words, all with as many delimiters.
fn is_part_of_keys(lines: &[&[u8]], delimiter: u8) -> bool {
    let all_words = || lines.iter().flat_map(|line| words(line));
    let mut counts = all_words().map(|word| word.iter().filter(|&&byte| byte == delimiter).count());
    let first = counts.next();
    all_words().count() > lines.len() && first > Some(0) && counts.all(|count| Some(count) == first)
}

fn is_json(line: &[u8]) -> bool {
    let is_list = line.starts_with(b"[") && line.ends_with(b"]") && line.contains(&b',');
    is_list || line.starts_with(b"{\"") || line.starts_with(b"{ \"")
}

fn starts_with_a_redis_command(line: &[u8]) -> bool {
    let names: [&[u8]; 5] = [b"GET", b"MGET", b"SET", b"HGET", b"HMGET"];
    words(line).next().is_some_and(|word| names.iter().any(|name| word.eq_ignore_ascii_case(name)))
}

fn content_lines(sample: &[u8]) -> Vec<&[u8]> {
    let lines = sample.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    lines.filter(|line| !line.is_empty() && !line.starts_with(b"#")).collect()
}

fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    let all = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    all.take_while(|word| word[0] != b'#')
}
