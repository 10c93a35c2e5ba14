//! What single values look like, and what rows of them show: whether they are keys, or a table's.

use rustc_hash::FxHashSet;

/// Rows of up to this many fields may be a table's, whatever their values. Guessed.
const NARROW_FIELDS_MAX: usize = 8;
/// Fewer rows show no pattern. Guessed.
const ROWS_MIN: usize = 4;
/// Fewer may each begin with another key by chance. Guessed.
const LABELLED_ROWS_MIN: usize = 30;

pub type Row<'a> = Vec<&'a [u8]>;

/// Whether a word begins with a date, a time of day, or Unix time with a fraction. A key such as
/// `sales:2024-05-17` doesn't.
pub fn is_time(word: &[u8]) -> bool {
    let word = word.strip_prefix(b"[").unwrap_or(word);
    let mut runs = word.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    let [first, mark, second, next_mark, third] =
        std::array::from_fn(|_| runs.next().unwrap_or(b""));
    let is_month = mark.len() == 5 && mark[0] == mark[4] && b"-/ ".contains(&mark[0]);
    has_digit(first)
        && match (first.len(), mark, second.len(), third.len()) {
            (10, b".", 1.., _) | (1 | 2, b":", 2, 2) => true,
            (4, b"-" | b"/" | b".", 1 | 2, 1 | 2)
            | (1 | 2, b"-" | b"/" | b".", 1 | 2, 4)
            | (1 | 2, b"-" | b"/", 1 | 2, 2) => mark == next_mark,
            (1 | 2, _, 2 | 4, _) => is_month,
            _ => false,
        }
}

pub fn is_number(word: &[u8]) -> bool {
    has_digit(word) && str::from_utf8(word).is_ok_and(|text| text.parse::<f64>().is_ok())
}

/// Whether a spreadsheet has rounded a long id, as to `1.23457E+11`.
pub fn is_rounded(word: &[u8]) -> bool {
    matches!(word, [b'1'..=b'9', b'.' | b',', .., b'E', b'+', b'1'..=b'9', b'0'..=b'9'])
}

/// Whether it is how databases, spreadsheets or data frames write a missing value.
pub fn is_null(word: &[u8]) -> bool {
    matches!(word, b"NULL" | b"null" | b"\\N" | b"#N/A" | b"NaN" | b"nan" | b"None")
}

/// Whether it has a no-break space, which looks like one that separates keys.
pub fn has_hard_space(word: &[u8]) -> bool {
    !word.is_ascii() && word.windows(2).any(|it| it == "\u{a0}".as_bytes())
}

/// Whether each of its brackets is opened, and then closed.
pub fn is_balanced(word: &[u8]) -> bool {
    let step = |depth: usize, byte: &u8| match byte {
        b'[' | b'{' | b'(' => Some(depth + 1),
        b']' | b'}' | b')' => depth.checked_sub(1),
        _ => Some(depth),
    };
    word.iter().try_fold(0, step) == Some(0)
}

/// Whether it begins with a quote or a bracket that it doesn't close, or ends with a backslash, as the
/// first of several words would.
pub fn is_left_open(word: &[u8]) -> bool {
    match word {
        [b'[' | b'{' | b'(', ..] => !is_balanced(word),
        [quote @ (b'"' | b'\''), rest @ ..] => rest.iter().filter(|&it| it == quote).count() != 1,
        _ => word.ends_with(b"\\"),
    }
}

pub fn has_digit(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_digit)
}

/// Whether the rows are alike in width, and narrow, and no value stands in two columns.
pub fn have_columns(rows: &[Row]) -> bool {
    let width = rows.first().map_or(0, Vec::len);
    if rows.len() < ROWS_MIN || !(2..=NARROW_FIELDS_MAX).contains(&width) {
        return false;
    }
    let column = |number| rows.iter().filter_map(move |row: &Row| row.get(number).copied());
    let first: FxHashSet<_> = column(0).collect();
    let is_apart = |number| !column(number).any(|value| first.contains(value));
    rows.iter().all(|row| row.len() == width) && (1..width).any(is_apart)
}

/// Whether most rows go on under the first field of the row before, as a query's id makes them.
pub fn begin_with_ids(rows: &[Row]) -> bool {
    let pairs = || rows.windows(2);
    let go_on = pairs().filter(|pair| pair[0].first() == pair[1].first() && pair[0] != pair[1]);
    2 * go_on.count() >= rows.len()
        && pairs().all(|pair| pair[0].len() == pair[1].len())
        && pairs().any(|pair| pair[0].first() != pair[1].first())
}

/// Whether the first fields count the rows.
pub fn are_numbered(rows: &[Row]) -> bool {
    let number = |row: &Row| {
        str::from_utf8(row.first()?).ok()?.trim_end_matches([':', '.']).parse::<u64>().ok()
    };
    let follows =
        |pair: &[Row]| number(&pair[0]).is_some_and(|it| it.checked_add(1) == number(&pair[1]));
    rows.len() >= ROWS_MIN && rows.windows(2).all(follows)
}

/// Whether each row begins with a value that stands nowhere else, while the other values repeat.
pub fn are_labelled(rows: &[Row]) -> bool {
    let firsts = FxHashSet::from_iter(rows.iter().filter_map(|row| row.first()));
    let others = || rows.iter().flat_map(|row| row.iter().skip(1)).filter(|it| !it.is_empty());
    let distinct = FxHashSet::from_iter(others());
    let shared = firsts.intersection(&distinct).count();
    rows.len() >= LABELLED_ROWS_MIN
        && firsts.len() == rows.len()
        && 2 * distinct.len() < others().count()
        && 2 * shared <= rows.len()
}

/// Whether each row begins with a number, such as a count or an id, and has no other.
pub fn begin_with_their_only_number(rows: &[Row]) -> bool {
    let has_one = |row: &Row| (0..).zip(row).all(|(place, it)| is_number(it) == (place == 0));
    rows.len() >= ROWS_MIN && rows.iter().all(has_one) && rows.iter().any(|row| row.len() > 1)
}

/// Whether the first row has a word where all others have a number, a time, or at least a digit.
pub fn begin_with_a_heading(rows: &[Row]) -> bool {
    let Some((first, body)) = rows.split_first().filter(|(_, body)| !body.is_empty()) else {
        return false;
    };
    let is_value = |field: &[u8]| is_number(field) || is_time(field);
    first.iter().enumerate().any(|(column, name)| {
        let all = |test: &dyn Fn(&[u8]) -> bool| {
            !test(name) && body.iter().all(|row| row.get(column).is_some_and(|it| test(it)))
        };
        !name.is_empty() && (all(&is_value) || body.len() >= ROWS_MIN && all(&has_digit))
    }) && !body.iter().flatten().any(|field| !field.is_empty() && first.contains(field))
}
