//! A query in which each key succeeds or fails alone, for a caller that joins many requests into
//! one.

use bytes::Bytes;
use huddle_router::{Found, QueryRequest, Want};

use crate::{Client, Error, Projection, ServerId, Value, Waits, projected};

/// What a query asks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Asked {
    /// Each key's string.
    Strings(Vec<Bytes>),
    /// A projection of each key, as in [`Client::query`].
    Projections(Vec<(Bytes, Projection)>),
    /// The number of each key's cell, as in [`Client::locate`].
    Cells(Vec<Bytes>),
}

/// How far a query got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Each {
    /// One for each key, in order; none for a key that couldn't be reached.
    pub values: Vec<Option<Value>>,
    /// The distinct servers that were sent a request for the query.
    pub servers: Vec<ServerId>,
    /// Whether its values passed its own limit or the client's. It then has none.
    pub too_large: bool,
    /// What it waited for.
    pub waits: Waits,
}

impl Asked {
    /// The keys, in order.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let (plain, projected) = match self {
            Self::Strings(keys) | Self::Cells(keys) => (&keys[..], &[][..]),
            Self::Projections(asked) => (&[][..], &asked[..]),
        };
        plain.iter().chain(projected.iter().map(|(key, _)| key))
    }
}

impl Client {
    /// One query, which is given up once its values pass `value_bytes_max`. An error means that
    /// nothing was sent.
    pub async fn query_each(
        &self,
        mut asked: Asked,
        value_bytes_max: usize,
    ) -> Result<Each, Error> {
        let wants_cells = matches!(asked, Asked::Cells(_));
        let qualify = |key: &mut Bytes| self.database.qualify(key);
        match &mut asked {
            Asked::Strings(keys) | Asked::Cells(keys) => keys.iter_mut().for_each(qualify),
            Asked::Projections(asked) => asked.iter_mut().for_each(|(key, _)| qualify(key)),
        }
        let request = match asked {
            Asked::Strings(keys) => QueryRequest::new(keys, Want::Values),
            Asked::Projections(all) => crate::projecting(all, Want::Values),
            Asked::Cells(keys) => QueryRequest::new(keys, Want::Presence),
        };
        let answered = self.ask(QueryRequest { value_bytes_max, ..request }).await?;
        let value = |found| match found {
            Found::Unreachable => None,
            Found::Present(cell) | Found::Absent(cell) if wants_cells => {
                Some(Value::Integer(cell.0.into()))
            }
            found => Some(projected(found)),
        };
        let found = if answered.too_large { Vec::new() } else { answered.found };
        let values = found.into_iter().map(value).collect();
        Ok(Each {
            values,
            servers: answered.servers,
            too_large: answered.too_large,
            waits: answered.waits,
        })
    }
}
