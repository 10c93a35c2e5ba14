//! A trace in memory: four bytes for each key that an operation names.

use std::io::{self, Write};

/// A key's number in the trace's [`Catalogue`].
pub type Item = u32;

/// One line of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// Read these distinct items together.
    Query(&'a [Item]),
    /// Give this item a new value.
    Write(Item),
}

/// Every key that exists, by number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalogue {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Catalogue {
    /// The keys `0` to `count - 1`, in decimal.
    pub fn numbered(count: u32) -> Self {
        Self::try_numbered(count).expect("the catalogue fits in memory")
    }

    pub(crate) fn try_numbered(count: u32) -> Result<Self, std::collections::TryReserveError> {
        let (mut catalogue, mut digits) = (Self::default(), itoa::Buffer::new());
        catalogue.ends.try_reserve_exact(count as usize)?;
        catalogue.bytes.try_reserve_exact(count as usize * digits.format(count).len())?;
        for item in 0..count {
            catalogue.push(digits.format(item).as_bytes());
        }
        Ok(catalogue)
    }

    pub(crate) fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.ends.push(self.bytes.len());
    }

    /// How many items there are.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are no items.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// An item's key.
    pub fn key(&self, item: Item) -> &[u8] {
        let index = item as usize;
        let start = if index == 0 { 0 } else { self.ends[index - 1] };
        &self.bytes[start..self.ends[index]]
    }

    /// Every key, in the order of their numbers.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|item| self.key(item as Item))
    }
}

/// Where an operation's items end in the flat list, and its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Mark(u64);

impl Mark {
    fn new(end: usize, is_write: bool) -> Self {
        Self((end as u64) << 1 | u64::from(is_write))
    }

    fn end(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn is_write(self) -> bool {
        self.0 & 1 == 1
    }
}

/// A catalogue, and operations on it in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    pub(crate) catalogue: Catalogue,
    pub(crate) items: Vec<Item>,
    marks: Vec<Mark>,
    query_count: usize,
}

impl Trace {
    /// A trace with no operations yet.
    pub fn new(catalogue: Catalogue) -> Self {
        Self { catalogue, ..Self::default() }
    }

    /// Appends an operation. A query's items must be distinct and in the catalogue.
    pub fn push(&mut self, operation: Operation<'_>) {
        match operation {
            Operation::Query(items) => {
                assert!(!items.is_empty(), "a query names at least one item");
                self.items.extend_from_slice(items);
                self.query_count += 1;
            }
            Operation::Write(item) => self.items.push(item),
        }
        self.marks.push(Mark::new(self.items.len(), matches!(operation, Operation::Write(_))));
    }

    /// Every key that exists.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// How many operations there are, writes included.
    pub fn len(&self) -> usize {
        self.marks.len()
    }

    /// Whether there are no operations.
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// How many of the operations are queries.
    pub fn query_count(&self) -> usize {
        self.query_count
    }

    /// The operation at `index`, which must be below [`Trace::len`].
    pub fn operation(&self, index: usize) -> Operation<'_> {
        let start = if index == 0 { 0 } else { self.marks[index - 1].end() };
        let mark = self.marks[index];
        if mark.is_write() {
            Operation::Write(self.items[start])
        } else {
            Operation::Query(&self.items[start..mark.end()])
        }
    }

    /// Every operation, in order.
    pub fn operations(&self) -> impl ExactSizeIterator<Item = Operation<'_>> + DoubleEndedIterator {
        (0..self.len()).map(|index| self.operation(index))
    }

    /// Every query, in order.
    pub fn queries(&self) -> impl Iterator<Item = &[Item]> {
        self.operations().filter_map(|operation| match operation {
            Operation::Query(items) => Some(items),
            Operation::Write(_) => None,
        })
    }

    /// Keeps the first `queries` queries, and the writes that follow them directly.
    pub fn truncate(&mut self, queries: usize) {
        let query_indexes = self.marks.iter().enumerate().filter(|(_, mark)| !mark.is_write());
        if let Some(first_dropped) = query_indexes.map(|(index, _)| index).nth(queries) {
            self.marks.truncate(first_dropped);
            self.items.truncate(self.marks.last().map_or(0, |mark| mark.end()));
            self.query_count = queries;
        }
    }
}

/// Writes one operation as a line of the text format, for a numbered catalogue.
pub(crate) fn write_line(output: &mut impl Write, operation: Operation<'_>) -> io::Result<()> {
    let mut digits = itoa::Buffer::new();
    match operation {
        Operation::Write(item) => write!(output, "!set {item}")?,
        Operation::Query(items) => {
            for (index, &item) in items.iter().enumerate() {
                if index > 0 {
                    output.write_all(b" ")?;
                }
                output.write_all(digits.format(item).as_bytes())?;
            }
        }
    }
    output.write_all(b"\n")
}
