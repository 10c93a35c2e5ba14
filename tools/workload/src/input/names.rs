//! What a column's name says that it holds. Case, punctuation and an ending such as `_id` are ignored.

use super::shapes;

const QUERIES: &str = "query request req batch order invoice basket cart transaction txn trace";
const CALLERS: &str = "session playlist user customer member";
const KEYS: &str =
    "key cachekey rediskey item product sku article entity object track movie friend";
const LISTS: &str = "keys items products skus ids itemids productids entities";
const ID_ENDINGS: [&str; 4] = ["id", "no", "number", "code"];
const LABEL_ENDINGS: [&str; 2] = ["name", "description"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// A query's id.
    Query,
    /// Who or what may have made several queries.
    Caller,
    Key,
    /// What people call a key.
    Label,
    /// A query's keys.
    List,
}

pub fn role(name: &[u8]) -> Option<Role> {
    let name = plain(name);
    let is_among = |stems: &str, endings: &[&str]| {
        stems.split(' ').filter_map(|it| name.strip_prefix(it)).any(|rest| endings.contains(&rest))
    };
    let is_any = |stems| [&[""][..], &ID_ENDINGS, &["name"]].iter().any(|it| is_among(stems, it));
    [
        (is_any(QUERIES), Role::Query),
        (is_any(CALLERS), Role::Caller),
        (is_among(KEYS, &LABEL_ENDINGS), Role::Label),
        // Without an ending, that is an amount.
        (is_any(KEYS) || is_among("stock", &ID_ENDINGS), Role::Key),
        (is_any(LISTS), Role::List),
    ]
    .into_iter()
    .find_map(|(holds, role)| holds.then_some(role))
}

/// The same for a name such as `item2`.
pub fn role_without_number(name: &[u8]) -> Option<Role> {
    role(&Vec::from_iter(name.iter().copied().filter(|it| !it.is_ascii_digit())))
}

pub fn is_known(name: &[u8]) -> bool {
    !shapes::has_digit(name) && role(name).is_some()
}

/// Whether it names the id of anything.
pub fn is_of_an_id(name: &[u8]) -> bool {
    ID_ENDINGS.iter().any(|ending| plain(name).ends_with(ending))
}

fn plain(name: &[u8]) -> String {
    let letters = name.iter().filter(|it| it.is_ascii_alphanumeric());
    letters.map(|it| char::from(it.to_ascii_lowercase())).collect()
}
