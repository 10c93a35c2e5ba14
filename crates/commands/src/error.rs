//! Why a command failed. Each error displays as the whole text of its Redis reply.

use bytes::Bytes;
use huddle_wire::item::ItemError;
pub use huddle_wire::step::Limit;
use serde::{Deserialize, Serialize};

/// Why a command failed. Cells record replies, so add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message explains it")]
pub enum Error {
    #[error(transparent)]
    Limit(#[from] Limit),
    /// An error that no program needs to tell from the others.
    #[error("{0}")]
    Other(String),
    #[error("ERR syntax error")]
    Syntax,
    #[error("{}", ItemError::WrongType)]
    WrongType,
    #[error("{}", ItemError::NotAnInteger)]
    NotAnInteger,
    #[error("{}", ItemError::FieldNotAnInteger)]
    FieldNotAnInteger,
    #[error("{}", ItemError::Overflow)]
    Overflow,
    #[error("{}", ItemError::NotAFloat)]
    NotAFloat,
    #[error("{}", ItemError::FieldNotAFloat)]
    FieldNotAFloat,
    #[error("{}", ItemError::IncrementNotFinite)]
    IncrementNotFinite,
    #[error("{}", ItemError::SumNotFinite)]
    SumNotFinite,
    /// A script's own error, which may be any bytes.
    #[error("{}", String::from_utf8_lossy(.0))]
    Raised(Bytes),
}

impl Error {
    /// Whether it is one of Huddle's own limits, rather than an error that Redis would give too.
    pub fn is_limit(&self) -> bool {
        matches!(self, Self::Limit(_))
    }

    /// The text of its reply.
    pub fn to_bytes(&self) -> Bytes {
        if let Self::Raised(text) = self { text.clone() } else { self.to_string().into() }
    }

    /// The command `name` has too many words or too few.
    pub fn wrong_arity(name: &str) -> Self {
        Self::Other(format!("ERR wrong number of arguments for '{name}' command"))
    }
}

impl From<&str> for Error {
    fn from(text: &str) -> Self {
        Self::Other(text.into())
    }
}

impl From<String> for Error {
    fn from(text: String) -> Self {
        Self::Other(text)
    }
}

impl From<Error> for String {
    fn from(error: Error) -> Self {
        error.to_string()
    }
}
