//! Huddle through its client library.

use huddle_client::{Bytes, Change, Client};
use tokio::task::spawn_local;

use crate::checker::Flaw;
use crate::work::{Query, Writes};

pub fn read(client: &Client, query: Query) {
    let client = client.clone();
    spawn_local(async move {
        let keys = query.expected.iter().map(|expected| Bytes::from_static(expected.key));
        match client.fetch(keys.collect()).await {
            Ok(fetched) if fetched.values.len() == query.expected.len() => {
                query.fanout.set(fetched.fanout);
                for (position, value) in fetched.values.iter().enumerate() {
                    query.check(position, value.as_deref());
                }
            }
            Ok(_) => query.reject(0, Flaw::Miscounted),
            Err(error) => query.show_error(&error.to_string()),
        }
    });
}

pub fn write(client: &Client, writes: Writes) {
    let client = client.clone();
    spawn_local(async move {
        let changes = writes.drafts.iter().map(|draft| {
            let mut value = Vec::new();
            writes.checker().append_value(draft, &mut value);
            Change::set(draft.key, value)
        });
        match client.write(changes.collect()).await {
            Ok(results) => writes.confirm(results.len()),
            Err(error) => writes.show_error(&error.to_string()),
        }
    });
}
