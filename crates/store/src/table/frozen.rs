//! States of the table that no later change affects: for other threads to read.
//!
//! A frozen table is a view of the file plus the changes that were not yet in it. It keeps that
//! commit's pages from being reused, so it should be replaced soon. It offers no scans: `snapshot`
//! does.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;

use super::layer::Layer;
use super::lending::{Changed, Lender, Shared};
use super::view::View;
use crate::{Fetch, Head, LazyKeys, Lookup};

/// The changes of the open layer, in a persistent map: a clone costs nothing, and stays as it is.
pub(super) type OpenChanges = rpds::HashTrieMap<Bytes, Option<Bytes>, archery::ArcK, FxBuildHasher>;

pub(super) struct Frozen {
    pub shared: Arc<Shared>,
    pub view: View,
    /// Newest first.
    pub sealed: Vec<Arc<Layer>>,
    pub open: OpenChanges,
}

pub(super) fn no_changes() -> OpenChanges {
    OpenChanges::new_with_hasher_and_ptr_kind(FxBuildHasher)
}

impl Frozen {
    fn lender<'a>(&'a self) -> Lender<'a, impl Fn(&[u8], u64) -> Changed<'a>> {
        let changes = |key: &[u8], key_hash| {
            let open = if self.open.is_empty() { None } else { self.open.get(key) };
            let sealed = || self.sealed.iter().find_map(|layer| layer.get(key, key_hash));
            open.map(Option::as_ref).or_else(sealed)
        };
        Lender { shared: &self.shared, view: &self.view, changes }
    }
}

impl Lookup for Frozen {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.lender().get(key)
    }

    fn head(&self, key: &[u8]) -> Option<Head<'_>> {
        self.lender().head(key)
    }

    fn lend(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        self.lender().lend(keys, bytes_max)
    }

    fn missing(&self, keys: LazyKeys<'_>, bytes_max: usize) -> Option<Fetch> {
        self.lender().missing(keys, bytes_max)
    }
}
