//! All rows, by name and by number.

use std::sync::LazyLock;

use huddle_wire::step::CommandNumber;

use crate::row::Row;
use crate::words::is;
use crate::{
    algebra, bits, dump, expiry, hashes, keyspace, lists, sets, sketches, sorted_sets, strings,
};

/// Each module's rows, with their category for users' rules. The commonest come first, since names are
/// searched in order. Each module numbers its rows from its own hundred.
static FAMILIES: &[(&str, &[Row])] = &[
    ("string", strings::ROWS),
    ("keyspace", keyspace::ROWS),
    ("hash", hashes::ROWS),
    ("keyspace", expiry::ROWS),
    ("set", sets::ROWS),
    ("sortedset", sorted_sets::ROWS),
    ("set", algebra::SET_ROWS),
    ("sortedset", algebra::SORTED_ROWS),
    ("list", lists::ROWS),
    ("bitmap", bits::ROWS),
    ("hyperloglog", sketches::ROWS),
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

/// A command's category in users' rules, such as `hash`.
pub fn category_of(row: &Row) -> &'static str {
    FAMILIES
        .iter()
        .find(|(_, rows)| rows.iter().any(|it| it.name == row.name))
        .map_or("", |it| it.0)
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
