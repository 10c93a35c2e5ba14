//! A query in which each key succeeds or fails alone, for a caller that joins many requests into
//! one.

use bytes::Bytes;
use huddle_commands::operations::{projected, query_step};
use huddle_router::{Answered, Found, QueryRequest, Want};

use crate::questions::{reply_of, request_for};
use crate::{Client, Error, Projection, ServerId, Value, Waits};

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
    pub async fn query_each(&self, asked: Asked, value_bytes_max: usize) -> Result<Each, Error> {
        let plain =
            |keys: Vec<Bytes>| keys.into_iter().map(|key| (key, Projection::String)).collect();
        let (asked, wants_cells): (Vec<_>, _) = match asked {
            Asked::Strings(keys) => (plain(keys), false),
            Asked::Projections(asked) => (asked, false),
            Asked::Cells(keys) => (plain(keys), true),
        };
        let mut request =
            QueryRequest { value_bytes_max, ..self.projecting(&asked, Want::Values)? };
        if wants_cells {
            (request.want, request.asks) = (Want::Presence, Vec::new());
        }
        let Answered { found, servers, too_large, waits, .. } = self.ask(request).await?;
        let values = if too_large {
            Vec::new()
        } else if wants_cells {
            found.iter().map(cell_of).collect()
        } else {
            values_of(asked, found).collect()
        };
        Ok(Each { values, servers, too_large, waits })
    }

    pub(crate) fn projecting(
        &self,
        asked: &[(Bytes, Projection)],
        want: Want,
    ) -> Result<QueryRequest, Error> {
        let mut steps: Vec<_> = asked.iter().map(|(key, it)| query_step(key, it)).collect();
        steps.iter_mut().for_each(|step| self.database.qualify(&mut step.key));
        request_for(steps, want)
    }
}

/// The value of each projection; none for a key that couldn't be reached.
pub(crate) fn values_of(
    asked: Vec<(Bytes, Projection)>,
    found: Vec<Found>,
) -> impl Iterator<Item = Option<Value>> {
    asked.into_iter().zip(found).map(|((_, projection), found)| {
        Some(projected(projection, !found.is_absent(), reply_of(found)?))
    })
}

fn cell_of(found: &Found) -> Option<Value> {
    match found {
        Found::Present(cell) | Found::Absent(cell) => Some(Value::Integer(cell.0.into())),
        _ => None,
    }
}
