//! All rows, by name and by number.

use std::sync::LazyLock;

use huddle_wire::step::CommandNumber;

use crate::row::Row;
use crate::words::is;
use crate::{dump, expiry, hashes, keyspace, sets, strings};

/// Each module's rows, under the title that the documents give them. The commonest come first, since
/// names are searched in order. Each module numbers its rows from its own hundred.
pub(crate) static FAMILIES: &[(&str, &[Row])] = &[
    ("Strings", strings::ROWS),
    ("Any type", keyspace::ROWS),
    ("Hashes", hashes::ROWS),
    ("Expiry", expiry::ROWS),
    ("Sets", sets::ROWS),
];

/// Every data command.
pub fn rows() -> impl Iterator<Item = &'static Row> {
    FAMILIES.iter().flat_map(|(_, rows)| *rows)
}

/// Looks a command up, in any case.
#[inline]
pub fn find(name: &[u8]) -> Option<&'static Row> {
    rows().find(|row| is(name, row.name))
}

pub(crate) fn numbered(number: CommandNumber) -> Option<&'static Row> {
    static BY_NUMBER: LazyLock<Vec<Option<&Row>>> = LazyLock::new(|| {
        let mut all = Vec::new();
        for (row, number) in
            rows().chain(dump::ROWS).filter_map(|row| Some((row, usize::from(row.number()?.0))))
        {
            all.resize(all.len().max(number + 1), None);
            assert!(all[number].replace(row).is_none(), "two commands have the number {number}");
        }
        all
    });
    *BY_NUMBER.get(usize::from(number.0))?
}
