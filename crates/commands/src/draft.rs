//! An item in a form that is cheap to query and to change.
//!
//! A collection is parsed at most once and encoded at most once, however many commands use it.
//!
//! Invariants: between commands a collection is never empty, and a key that doesn't exist has no expiry.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::Kind;

use crate::error::Error;
use crate::fields::Fields;
use crate::limits::VALUE_BYTES_MAX;
use crate::names::{Names, tree_of};
use crate::stored::{Layout, Stored};
use crate::tree::{Entries, Pages, Tree};
use crate::trees::Trees;

/// One key's item, or the lack of one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Draft {
    pub body: Body,
    pub expires_at: Option<UnixMillis>,
    /// Whether the expiry was last set as a time from now.
    pub is_expiry_relative: bool,
    /// Whether it was last changed to a time of day that was still to come.
    pub is_expiry_new: bool,
    /// Whether somebody has learned how long it is from now until an expiry that was a time of day,
    /// or the reverse.
    pub has_shown_time: bool,
    /// The expiry that it would get, if what was shown of that were written back.
    pub shown_expiry: Option<UnixMillis>,
    /// Whether a script that was shown the time has since given it another time to live.
    pub is_renewed: bool,
    pub is_changed: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) enum Body {
    #[default]
    Absent,
    /// As it is stored, in the plain layout. A string is always so.
    Payload(Kind, Bytes),
    Fields(Kind, Box<Fields>),
    Trees(Kind, Box<Trees>),
}

/// The fields of a hash, or the members of a set.
pub(crate) enum Members<'a> {
    Few(&'a mut Fields),
    Many(Names<'a>),
}

impl Members<'_> {
    pub fn get(&mut self, name: &[u8]) -> Option<Bytes> {
        match self {
            Self::Few(fields) => fields.get(name),
            Self::Many(names) => names.get(name),
        }
    }
}

impl Body {
    /// A hash or a set, in the form that suits its size.
    pub fn of_fields(kind: Kind, fields: Fields) -> Self {
        match fields.are_many() {
            true => Self::Trees(kind, Trees::new(Tree::default(), tree_of(fields.pairs())).into()),
            false => Self::Fields(kind, fields.into()),
        }
    }

    /// How many fields or elements it has, if it is a collection that has been parsed.
    pub fn count(&self) -> Option<usize> {
        match self {
            Self::Absent | Self::Payload(..) => None,
            Self::Fields(_, fields) => Some(fields.count()),
            Self::Trees(_, trees) => Some(trees.count()),
        }
    }
}

impl Draft {
    pub fn new(stored: Option<Bytes>) -> Self {
        let Some(bytes) = stored else { return Self::default() };
        let Stored { kind, expires_at, layout, payload } = Stored::parse(&bytes);
        let payload = bytes.slice(bytes.len() - payload.len()..);
        let body = match layout {
            Layout::Plain => Body::Payload(kind, payload),
            _ => Body::Trees(kind, Trees::parse(payload, layout).into()),
        };
        Self { body, expires_at, ..Self::default() }
    }

    /// The whole item, as it travels; none if the key doesn't exist.
    pub fn encode(&mut self, pages: Pages<'_>) -> Option<Vec<u8>> {
        let expires_at = self.expires_at;
        let stored = |kind, layout, payload| Stored { kind, expires_at, layout, payload }.encode();
        match &mut self.body {
            Body::Absent => None,
            Body::Payload(kind, payload) => Some(stored(*kind, Layout::Plain, payload)),
            Body::Fields(kind, fields) => Some(stored(*kind, Layout::Plain, &fields.encode())),
            Body::Trees(kind, trees) => {
                let mut output = stored(*kind, Layout::Whole, &[]);
                trees.read_all(pages);
                trees.put_whole(&mut output);
                Some(output)
            }
        }
    }

    /// The bytes to store. They are a patch if it has pages.
    pub fn into_stored(mut self) -> Option<Vec<u8>> {
        match self.body {
            Body::Trees(kind, trees) if trees.has_pages() => {
                let (expires_at, layout) = (self.expires_at, Layout::Patch);
                let mut output = Stored { kind, expires_at, layout, payload: &[] }.encode();
                trees.put_patch(&mut output);
                Some(output)
            }
            _ => self.encode(crate::tree::NO_PAGES),
        }
    }

    pub fn kind(&self) -> Option<Kind> {
        match self.body {
            Body::Absent => None,
            Body::Payload(kind, _) | Body::Fields(kind, _) | Body::Trees(kind, _) => Some(kind),
        }
    }

    pub fn exists(&self) -> bool {
        self.kind().is_some()
    }

    /// What its contents take when stored.
    pub fn payload_bytes(&self) -> usize {
        match &self.body {
            Body::Absent => 0,
            Body::Payload(_, payload) => payload.len(),
            Body::Fields(_, fields) => fields.encoded_bytes(),
            Body::Trees(_, trees) => trees.whole_bytes(),
        }
    }

    /// Whether it is a collection whose elements take more than a string may. The answer is the same for an item that
    /// has been rebuilt from those elements, so a backup of one that fits can be restored.
    pub fn is_overfull(&mut self, pages: Pages<'_>) -> bool {
        let lengths =
            |fields: &Fields| fields.pairs().map(|(name, value)| name.len() + value.len()).sum();
        self.payload_bytes() > VALUE_BYTES_MAX
            && VALUE_BYTES_MAX
                < match &mut self.body {
                    Body::Absent | Body::Payload(Kind::String, _) => 0,
                    Body::Payload(_, payload) => lengths(&Fields::parse(payload)),
                    Body::Fields(_, fields) => lengths(fields),
                    Body::Trees(_, trees) => trees.element_bytes(pages),
                }
    }

    /// The string; none if the key doesn't exist.
    pub fn string(&self) -> Result<Option<&Bytes>, Error> {
        match &self.body {
            Body::Absent => Ok(None),
            Body::Payload(Kind::String, string) => Ok(Some(string)),
            _ => Err(Error::WrongType),
        }
    }

    /// The fields of a hash or a set, whichever is `wanted`; none if the key doesn't exist.
    pub fn members<'a>(
        &'a mut self,
        wanted: Kind,
        pages: Pages<'a>,
    ) -> Result<Option<Members<'a>>, Error> {
        if let Body::Payload(kind, payload) = &self.body
            && *kind == wanted
        {
            self.body = Body::Fields(wanted, Fields::parse(payload).into());
        }
        match &mut self.body {
            Body::Absent => Ok(None),
            Body::Fields(kind, fields) if *kind == wanted => Ok(Some(Members::Few(fields))),
            Body::Trees(kind, trees) if *kind == wanted => {
                Ok(Some(Members::Many(Names(Entries { tree: &mut trees.named, pages }))))
            }
            _ => Err(Error::WrongType),
        }
    }

    /// Those of a list or a sorted set, whichever is `wanted`; none if the key doesn't exist.
    pub fn trees(&mut self, wanted: Kind) -> Result<Option<&mut Trees>, Error> {
        match &mut self.body {
            Body::Absent => Ok(None),
            Body::Trees(kind, trees) if *kind == wanted => Ok(Some(trees)),
            _ => Err(Error::WrongType),
        }
    }

    /// The same, for a command that will add to them.
    pub fn trees_or_new(&mut self, wanted: Kind) -> Result<&mut Trees, Error> {
        if !self.exists() {
            self.body = Body::Trees(wanted, Box::default());
        }
        Ok(self.trees(wanted)?.expect("it has a body"))
    }

    /// Keeps the expiry.
    pub fn set_string(&mut self, string: impl Into<Bytes>) {
        (self.body, self.is_changed) = (Body::Payload(Kind::String, string.into()), true);
    }

    /// Makes it what `other` is, with that one's expiry.
    pub fn replace(&mut self, other: Self) {
        let has_shown_time = self.has_shown_time || other.has_shown_time;
        *self = Self { is_changed: true, has_shown_time, ..other };
    }

    /// Deletes the item, and returns it.
    pub fn take(&mut self) -> Self {
        self.is_changed |= self.exists();
        Self { body: std::mem::take(&mut self.body), expires_at: self.expires_at.take(), ..*self }
    }

    /// Says whether the key existed.
    pub fn delete(&mut self) -> bool {
        self.take().exists()
    }
}
