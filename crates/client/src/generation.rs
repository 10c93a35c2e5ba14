//! Which generation the cluster is in now. A client's map may be old, as after a pause.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use futures_util::future::select_ok;
use huddle_router::{Found, Want};
use huddle_wire::generation::Generation;

use crate::{Client, Error};

/// So many keys are asked for, of which one must be answered. Derived: with half of the cells down, one call in 256 fails.
const KEYS: usize = 8;

impl Client {
    /// The generation at some instant during the call. It needs no particular cell, nor the coordinator.
    ///
    /// It rests only on what holds for any read: none is answered under a map from before a recovery.
    pub async fn current_generation(&self) -> Result<Generation, Error> {
        let read_any = async || {
            let key = Bytes::from(format!("huddle:any:{}", RandomState::new().hash_one(0)));
            match self.read(vec![key], Want::Presence).await?.found[..] {
                [Found::Unreachable] => Err(Error::Unavailable("no cell answers".into())),
                _ => Ok(()),
            }
        };
        select_ok((0..KEYS).map(|_| Box::pin(read_any()))).await?;
        Ok(self.map().generation())
    }
}
