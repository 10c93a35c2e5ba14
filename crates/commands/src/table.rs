//! All rows, by name and by number.

use std::sync::LazyLock;

use huddle_wire::step::CommandNumber;

use crate::row::Row;
use crate::words::is;
use crate::{
    algebra, bits, dump, expiry, hashes, keyspace, lists, sets, sketches, sorted_sets, strings,
};

/// Each module's rows, under the title that the documents give them, and their category for users' rules.
/// The commonest come first, since
/// names are searched in order. Each module numbers its rows from its own hundred.
pub(crate) static FAMILIES: &[(&str, &str, &[Row])] = &[
    ("strings", "string", strings::ROWS),
    ("any type", "keyspace", keyspace::ROWS),
    ("hashes", "hash", hashes::ROWS),
    ("expiry", "keyspace", expiry::ROWS),
    ("sets", "set", sets::ROWS),
    ("sorted sets", "sortedset", sorted_sets::ROWS),
    ("set algebra", "set", algebra::SET_ROWS),
    ("algebra of sorted sets", "sortedset", algebra::SORTED_ROWS),
    ("lists", "list", lists::ROWS),
    ("bits", "bitmap", bits::ROWS),
    ("HyperLogLog", "hyperloglog", sketches::ROWS),
];

/// Every data command.
pub fn rows() -> impl Iterator<Item = &'static Row> {
    FAMILIES.iter().flat_map(|(.., rows)| *rows)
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
        .find(|(.., rows)| rows.iter().any(|it| it.name == row.name))
        .map_or("", |it| it.1)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documents_table_is_made_from_the_rows() {
        let line = |(title, _, rows): &(&str, &str, &[Row])| {
            let names = rows.iter().map(|row| format!("`{}`", row.name.to_ascii_uppercase()));
            format!("| {title} | {} |\n", Vec::from_iter(names).join(", "))
        };
        let table: String = FAMILIES.iter().map(line).collect();
        let page =
            std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/gateway.md"));
        let is_there = page.unwrap().contains(&format!("|---|\n{table}| databases |"));
        assert!(
            is_there,
            "begin the table of commands in docs/gateway.md with these lines:\n{table}"
        );
    }
}
