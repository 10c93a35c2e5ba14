//! Commands on lists and sorted sets: how they are drawn, written and modelled.

use rand::Rng;

use super::Reply;

/// Each element is sent padded to this length, so that a dozen of them are stored in pages.
const ELEMENT_BYTES: usize = 1500;
const MEMBERS: u32 = 24;

/// A collection's elements in order, each as its score and its number. A list's scores are zero.
pub(super) type Elements = Vec<(u32, u32)>;

/// One command on a list or a sorted set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnCollection {
    pub(super) is_sorted: bool,
    verb: Verb,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Verb {
    /// `RPUSH` or `ZADD`.
    Add(Elements),
    /// `LREM` or `ZREM`.
    Remove(u32),
    /// Drops so many from the front.
    Trim(usize),
    Count,
    /// Gives those from this rank on.
    Show(usize),
}

impl OnCollection {
    /// For the key with this number.
    pub fn draw(random: &mut impl Rng, key: usize, writes: bool) -> Self {
        let is_sorted = key.is_multiple_of(2) != random.random_ratio(1, 30);
        let count = random.random_range(1..12);
        let verb = match (writes, random.random_range(0..5)) {
            (false, 0) => Verb::Count,
            (false, _) => Verb::Show(count / 4),
            (true, 0) => Verb::Remove(random.random_range(0..MEMBERS)),
            (true, 1) => Verb::Trim(count),
            (true, _) => {
                let element = |_| (random.random_range(0..9), random.random_range(0..MEMBERS));
                Verb::Add((0..count).map(element).collect())
            }
        };
        Self { is_sorted, verb }
    }

    /// Its name, and its words after the key with spaces between them.
    pub fn words(&self) -> (&'static str, String) {
        match (&self.verb, self.is_sorted) {
            (Verb::Add(all), false) => ("RPUSH", all.iter().map(|it| text(it.1) + " ").collect()),
            (Verb::Add(all), true) => {
                ("ZADD", all.iter().map(|it| format!("{} {} ", it.0, text(it.1))).collect())
            }
            (Verb::Remove(number), false) => ("LREM", format!("0 {}", text(*number))),
            (Verb::Remove(number), true) => ("ZREM", text(*number)),
            (Verb::Trim(count), false) => ("LTRIM", format!("{count} -1")),
            (Verb::Trim(count), true) => ("ZREMRANGEBYRANK", format!("0 {}", count - 1)),
            (Verb::Count, is_sorted) => (if is_sorted { "ZCARD" } else { "LLEN" }, String::new()),
            (Verb::Show(rank), is_sorted) => {
                (if is_sorted { "ZRANGE" } else { "LRANGE" }, format!("{rank} -1"))
            }
        }
    }

    /// An element as the model has it, if it is one.
    pub fn shortened(element: String) -> String {
        if element.len() == ELEMENT_BYTES { element.trim_end_matches('.').into() } else { element }
    }

    pub(super) fn run(&self, elements: &mut Elements) -> Reply {
        let before = elements.len();
        match &self.verb {
            Verb::Add(all) if self.is_sorted => {
                for new in all {
                    elements.retain(|old| old.1 != new.1);
                    elements.push(*new);
                }
                elements.sort_unstable();
            }
            Verb::Add(all) => elements.extend(all.iter().map(|it| (0, it.1))),
            Verb::Remove(number) => elements.retain(|it| it.1 != *number),
            Verb::Trim(count) => drop(elements.drain(..before.min(*count))),
            Verb::Count => {}
            Verb::Show(rank) => {
                return Reply::List(
                    elements.iter().skip(*rank).map(|it| Some(format!("{:02}", it.1))).collect(),
                );
            }
        }
        Reply::Integer(match (&self.verb, self.is_sorted) {
            (Verb::Trim(_), false) => 1,
            (Verb::Count, _) | (Verb::Add(_), false) => elements.len(),
            _ => elements.len().abs_diff(before),
        } as i64)
    }
}

fn text(number: u32) -> String {
    format!("{number:02}{}", ".".repeat(ELEMENT_BYTES - 2))
}
