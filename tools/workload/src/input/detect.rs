//! Tells the formats apart, and recognises common files that are none of them.

use super::{Format, TraceError, monitor, table};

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
    } else if delimiter(sample).is_some() {
        Ok(Format::Csv)
    } else if most(|line| words(line).take(5).any(is_time)) {
        Err(TraceError::Unsupported("a log of some other kind: its lines hold dates or times"))
    } else if most(starts_with_a_redis_command) {
        Err(TraceError::Unsupported("a list of Redis commands, without MONITOR's times"))
    } else {
        Ok(Format::Trace)
    }
}

/// What separates the columns, if the sample is a table.
pub fn delimiter(sample: &[u8]) -> Option<u8> {
    let lines = content_lines(sample);
    let separates = |delimiter: u8| {
        // Baskets of one item have no delimiter, so it need not be on every line.
        let with_it = lines.iter().filter(|line| line.contains(&delimiter)).count();
        3 * with_it > lines.len() && !is_part_of_keys(&lines, delimiter)
    };
    // Tabs also separate the keys of a trace, so they mean a table only under a header.
    let has_tabbed_header = lines.first().is_some_and(|line| {
        line.contains(&b'\t') && line.split(|&byte| byte == b'\t').any(table::is_column_name)
    });
    has_tabbed_header
        .then_some(b'\t')
        .or_else(|| (*b",;").into_iter().find(|&byte| separates(byte)))
}

/// Whether the lines are like `tile:1,2 tile:1,3`: several words, all with as many delimiters.
fn is_part_of_keys(lines: &[&[u8]], delimiter: u8) -> bool {
    let all_words = || lines.iter().flat_map(|line| words(line));
    let mut counts = all_words().map(|word| word.iter().filter(|&&byte| byte == delimiter).count());
    let first = counts.next();
    all_words().count() > lines.len() && counts.all(|count| Some(count) == first)
}

/// Whether a word holds a date (`2024-05-17`), a time of day, or Unix time with a fraction, outside
/// a key such as `sales:2024-05-17`.
pub fn is_time(word: &[u8]) -> bool {
    let shape = word.iter().map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte });
    let shape: Vec<u8> = shape.skip_while(|&byte| byte == b'[').take(24).collect();
    let starts: [&[u8]; 5] =
        [b"0000-00-00", b"0000/00/00", b"00/00/0000", b"00:00:00", b"0000000000.0"];
    let is_web_log = shape.starts_with(b"00/") && shape.get(6..12) == Some(b"/0000:");
    is_web_log || starts.iter().any(|start| shape.starts_with(start))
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
