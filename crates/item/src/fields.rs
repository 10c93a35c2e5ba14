//! A hash's fields, in the order in which they were added.
//!
//! They are stored end to end: a field and then its value, each after its length as a varint.
//!
//! Invariant: any number of look-ups and changes take time in proportion to their number plus the
//! hash's size, never to the product. A few look-ups search the list, and more build an index.

use std::borrow::Cow;
use std::collections::HashMap;

/// Guessed: an index costs about as much to build as this many searches of the list.
const SEARCHES_BEFORE_INDEX: usize = 32;

/// Borrowed from the stored bytes or an operation, unless it is a sum.
type FieldValue<'a> = Cow<'a, [u8]>;

#[derive(Debug, Default)]
pub(super) struct Fields<'a> {
    /// A deleted field keeps its place, without a value, so that no position changes.
    pairs: Vec<(&'a [u8], Option<FieldValue<'a>>)>,
    /// The position of each field that has a value. Nothing depends on this map's order.
    index: Option<HashMap<&'a [u8], usize>>,
    searches: usize,
    count: usize,
    encoded_bytes: usize,
}

impl<'a> Fields<'a> {
    /// Reads as many whole pairs as there are.
    pub fn parse(mut payload: &'a [u8]) -> Self {
        let mut fields = Self::default();
        while let Ok(((field, value), rest)) = postcard::take_from_bytes::<(_, &[u8])>(payload) {
            fields.push(field, Cow::Borrowed(value));
            payload = rest;
        }
        fields
    }

    pub fn encode(&self) -> Vec<u8> {
        let payload = Vec::with_capacity(self.encoded_bytes);
        self.iter().fold(payload, |mut payload, (field, value)| {
            for bytes in [field, value] {
                payload = postcard::to_extend(&bytes.len(), payload).expect("memory takes it");
                payload.extend_from_slice(bytes);
            }
            payload
        })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn encoded_bytes(&self) -> usize {
        self.encoded_bytes
    }

    /// The places that [`Self::iter`] visits, those of deleted fields included.
    pub fn places(&self) -> usize {
        self.pairs.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.pairs.iter().filter_map(|(field, value)| Some((*field, value.as_deref()?)))
    }

    /// Goes straight to an index if so many look-ups would build one anyway.
    pub fn expect_searches(&mut self, count: usize) {
        if self.searches + count > SEARCHES_BEFORE_INDEX {
            self.searches = self.searches.max(SEARCHES_BEFORE_INDEX);
        }
    }

    pub fn get(&mut self, field: &[u8]) -> Option<&[u8]> {
        let position = self.position(field)?;
        self.pairs[position].1.as_deref()
    }

    /// Sets a field, and returns the value that it had.
    pub fn set(&mut self, field: &'a [u8], value: Cow<'a, [u8]>) -> Option<Cow<'a, [u8]>> {
        let Some(position) = self.position(field) else {
            self.push(field, value);
            return None;
        };
        self.encoded_bytes += encoded_bytes(&value);
        let old = self.pairs[position].1.replace(value);
        self.encoded_bytes -= old.as_deref().map_or(0, encoded_bytes);
        old
    }

    /// Deletes a field, and says whether there was one.
    pub fn delete(&mut self, field: &[u8]) -> bool {
        let Some(old) = self.position(field).and_then(|at| self.pairs[at].1.take()) else {
            return false;
        };
        if let Some(index) = &mut self.index {
            index.remove(field);
        }
        self.count -= 1;
        self.encoded_bytes -= encoded_bytes(field) + encoded_bytes(&old);
        true
    }

    fn push(&mut self, field: &'a [u8], value: Cow<'a, [u8]>) {
        if let Some(index) = &mut self.index {
            index.insert(field, self.pairs.len());
        }
        self.count += 1;
        self.encoded_bytes += encoded_bytes(field) + encoded_bytes(&value);
        self.pairs.push((field, Some(value)));
    }

    fn position(&mut self, field: &[u8]) -> Option<usize> {
        let mut present = self.pairs.iter().enumerate().filter(|(_, (_, value))| value.is_some());
        self.searches += 1;
        if self.searches <= SEARCHES_BEFORE_INDEX {
            return present.find(|(_, (name, _))| *name == field).map(|(position, _)| position);
        }
        let build = || {
            let mut index = HashMap::with_capacity(self.count);
            index.extend(present.map(|(position, (name, _))| (*name, position)));
            index
        };
        self.index.get_or_insert_with(build).get(field).copied()
    }
}

/// A varint holds seven bits in each byte.
fn encoded_bytes(bytes: &[u8]) -> usize {
    (bytes.len().max(1).ilog2() / 7 + 1) as usize + bytes.len()
}
