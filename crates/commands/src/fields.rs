//! A small hash's fields, or a small set's members, in the order in which they were added. This is a disk format.
//!
//! They are stored end to end: a field and then its value, each after its length as a varint. A
//! member is a field with an empty value.
//!
//! Invariant: any number of look-ups and changes take time in proportion to their number plus the
//! item's size, never to the product. A few look-ups search the list, and more build an index.

use std::hash::BuildHasher;

use bytes::Bytes;
use hashbrown::HashTable;
use huddle_base::Seeded;

/// Guessed: an index costs about as much to build as this many searches of the list.
const SEARCHES_BEFORE_INDEX: usize = 32;
/// More fields than this, or more bytes, belong in a tree. Derived: Redis keeps the order of a hash that has at
/// most so many fields of 64 bytes, and programs may rely on that.
const COUNT_MAX: usize = 512;
const BYTES_MAX: usize = COUNT_MAX * 2 * 65;

#[derive(Clone, Debug, Default)]
pub(crate) struct Fields {
    text: Text,
    /// A deleted field keeps its place, without a value, so that no place changes.
    pairs: Vec<(Span, Option<Span>)>,
    /// The place of each field that has a value. Nothing depends on this table's order.
    index: Option<(HashTable<u32>, Seeded)>,
    searches: usize,
    count: usize,
    encoded_bytes: usize,
}

/// Where all fields and values lie. Handles of their own would take longer to make than to parse.
#[derive(Clone, Debug, Default)]
struct Text {
    stored: Bytes,
    added: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug)]
enum Span {
    Stored { start: u32, end: u32 },
    Added(u32),
}

/// A field's value before a change, with which the change can be undone.
pub(crate) struct Replaced {
    place: usize,
    value: Option<Span>,
}

impl Replaced {
    pub fn is_new(&self) -> bool {
        self.value.is_none()
    }
}

impl Text {
    #[inline]
    fn get(&self, span: Span) -> &[u8] {
        match span {
            Span::Stored { start, end } => &self.stored[start as usize..end as usize],
            Span::Added(number) => &self.added[number as usize],
        }
    }

    fn share(&self, span: Span) -> Bytes {
        match span {
            Span::Stored { start, end } => self.stored.slice(start as usize..end as usize),
            Span::Added(number) => self.added[number as usize].clone(),
        }
    }

    fn add(&mut self, bytes: Bytes) -> Span {
        if bytes.is_empty() {
            return Span::Stored { start: 0, end: 0 };
        }
        self.added.push(bytes);
        Span::Added(self.added.len() as u32 - 1)
    }

    fn encoded_bytes(&self, span: Span) -> usize {
        let length = self.get(span).len();
        crate::tree::varint_bytes(length) + length
    }
}

/// Of a field that is repeated, the last value counts.
impl FromIterator<(Bytes, Bytes)> for Fields {
    fn from_iter<I: IntoIterator<Item = (Bytes, Bytes)>>(pairs: I) -> Self {
        let mut fields = Self::default();
        pairs.into_iter().for_each(|(field, value)| _ = fields.set(&field, value));
        fields
    }
}

impl Fields {
    /// Reads as many whole pairs as there are.
    pub fn parse(payload: &Bytes) -> Self {
        let text = Text { stored: payload.clone(), added: Vec::new() };
        let (mut fields, mut rest) = (Self { text, ..Self::default() }, &payload[..]);
        let mut next = || {
            let (string, after) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
            rest = after;
            let end = (payload.len() - after.len()) as u32;
            Some(Span::Stored { start: end - string.len() as u32, end })
        };
        while let Some((field, value)) = next().zip(next()) {
            fields.push(field, value);
        }
        fields
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut payload = Vec::with_capacity(self.encoded_bytes);
        let pairs = self.pairs.iter().filter_map(|&(field, value)| Some([field, value?]));
        for bytes in pairs.flatten().map(|span| self.text.get(span)) {
            payload = postcard::to_extend(&bytes.len(), payload).expect("memory takes it");
            payload.extend_from_slice(bytes);
        }
        payload
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded_bytes
    }

    /// Whether they belong in a tree.
    pub fn are_many(&self) -> bool {
        self.count > COUNT_MAX || self.count > 1 && self.encoded_bytes > BYTES_MAX
    }

    pub fn pairs(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        self.present().map(|place| (self.name(place), self.value(place)))
    }

    /// How many places there are, those of deleted fields included.
    pub fn places(&self) -> usize {
        self.pairs.len()
    }

    /// The places of the fields that exist.
    pub fn present(&self) -> impl Iterator<Item = usize> {
        (0..self.pairs.len()).filter(|&place| self.pairs[place].1.is_some())
    }

    pub fn name(&self, place: usize) -> Bytes {
        self.text.share(self.pairs[place].0)
    }

    pub fn value(&self, place: usize) -> Bytes {
        self.pairs[place].1.map(|span| self.text.share(span)).unwrap_or_default()
    }

    /// Goes straight to an index if so many look-ups would build one anyway.
    pub fn expect_searches(&mut self, count: usize) {
        if self.searches + count > SEARCHES_BEFORE_INDEX {
            self.searches = self.searches.max(SEARCHES_BEFORE_INDEX);
        }
    }

    pub fn get(&mut self, field: &[u8]) -> Option<Bytes> {
        self.place_of(field).map(|place| self.value(place))
    }

    pub fn set(&mut self, field: &Bytes, value: Bytes) -> Replaced {
        let value = self.text.add(value);
        let Some(place) = self.place_of(field) else {
            let field = self.text.add(field.clone());
            self.push(field, value);
            return Replaced { place: self.pairs.len() - 1, value: None };
        };
        Replaced { place, value: self.replace(place, Some(value)) }
    }

    /// Undoes the last change that hasn't been undone.
    pub fn undo(&mut self, replaced: Replaced) {
        self.replace(replaced.place, replaced.value);
    }

    /// Deletes a field, and says whether there was one.
    pub fn delete(&mut self, field: &[u8]) -> bool {
        self.place_of(field).and_then(|place| self.replace(place, None)).is_some()
    }

    /// Changes or deletes a field that exists, and returns its value.
    fn replace(&mut self, place: usize, value: Option<Span>) -> Option<Span> {
        let (field, old) = self.pairs[place];
        self.pairs[place].1 = value;
        self.encoded_bytes += value.map_or(0, |span| self.text.encoded_bytes(span));
        self.encoded_bytes -= old.map_or(0, |span| self.text.encoded_bytes(span));
        if value.is_none() {
            self.count -= 1;
            self.encoded_bytes -= self.text.encoded_bytes(field);
            if let Some((index, hasher)) = &mut self.index {
                let hash = hasher.hash_one(self.text.get(field));
                index.find_entry(hash, |&it| it as usize == place).expect("it exists").remove();
            }
        }
        old
    }

    fn push(&mut self, field: Span, value: Span) {
        self.count += 1;
        self.encoded_bytes += self.text.encoded_bytes(field) + self.text.encoded_bytes(value);
        self.pairs.push((field, Some(value)));
        self.add_to_index(self.pairs.len() - 1);
    }

    fn add_to_index(&mut self, place: usize) {
        let Some((index, hasher)) = &mut self.index else { return };
        let hash = |&place: &u32| hasher.hash_one(self.text.get(self.pairs[place as usize].0));
        index.insert_unique(hash(&(place as u32)), place as u32, hash);
    }

    fn place_of(&mut self, field: &[u8]) -> Option<usize> {
        self.searches += 1;
        if self.searches > SEARCHES_BEFORE_INDEX && self.index.is_none() {
            self.index = Some((HashTable::with_capacity(self.count), Seeded::default()));
            Vec::from_iter(self.present()).into_iter().for_each(|place| self.add_to_index(place));
        }
        let is_it = |place: usize| self.text.get(self.pairs[place].0) == field;
        let Some((index, hasher)) = &self.index else {
            return self.present().find(|&place| is_it(place));
        };
        index.find(hasher.hash_one(field), |&it| is_it(it as usize)).map(|&it| it as usize)
    }
}
