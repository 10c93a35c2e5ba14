//! What a cell tells routers, so that they find its items and read groups.

pub(crate) mod feed;
pub(crate) mod hints;
pub(crate) mod signs;
