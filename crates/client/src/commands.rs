//! The everyday calls, named after their Redis commands. Each is a short form of
//! [`Client::fetch`], [`Client::query`] or [`Client::write`], and fails as that does.
//!
//! Keys, fields and values are anything that is bytes, such as `&str`, `String` or `Vec<u8>`.

use std::time::Duration;

use bytes::Bytes;

use crate::{
    Change, Client, Condition, Deadline, Error, ExpireIf, Fetched, Operation, Projection, Value,
    Written,
};

impl Client {
    /// The key's string; none if the key is absent.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        Ok(self.mget([key]).await?.pop().flatten())
    }

    /// Each key's string, in one query.
    pub async fn mget(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let keys = keys.into_iter().map(owned).collect();
        Ok(self.fetch(keys).await?.values)
    }

    /// Makes the key a string without an expiry, whatever it held.
    pub async fn set(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.mset([(key, value)]).await
    }

    /// The same for many keys, at one instant.
    pub async fn mset(
        &self,
        pairs: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<(), Error> {
        let changes =
            pairs.into_iter().map(|(key, value)| Change::set(owned(key), owned(value))).collect();
        self.write(changes).await.map(drop)
    }

    /// Sets the key if `condition` holds, and says whether it did.
    pub async fn set_if(
        &self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        condition: Condition,
    ) -> Result<bool, Error> {
        let written = self.write(vec![Change::set_if(owned(key), owned(value), condition)]).await?;
        Ok(matches!(written[..], [Written::Applied { .. }]))
    }

    /// Deletes the key, and says whether it existed.
    pub async fn del(&self, key: impl AsRef<[u8]>) -> Result<bool, Error> {
        let written = self.write(vec![Change::delete(owned(key))]).await?;
        Ok(matches!(written[..], [Written::Applied { existed: true }]))
    }

    /// One field of a hash; none if the key or the field is absent.
    pub async fn hget(
        &self,
        key: impl AsRef<[u8]>,
        field: impl AsRef<[u8]>,
    ) -> Result<Option<Bytes>, Error> {
        let (key, projection) = (owned(key), Projection::Fields(vec![owned(field)]));
        let Fetched { mut values, fanout, .. } =
            self.query(vec![(key.clone(), projection)]).await?;
        match values.pop() {
            Some(Value::List(mut fields)) => Ok(fields.pop().flatten()),
            Some(Value::Absent) => Ok(None),
            _ => Err(Error::WrongType { keys: vec![key], fanout }),
        }
    }

    /// Sets fields of a hash, all at one instant, and says how many of them are new.
    pub async fn hset(
        &self,
        key: impl AsRef<[u8]>,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<i64, Error> {
        let fields: Vec<_> =
            fields.into_iter().map(|(name, value)| (owned(name), owned(value))).collect();
        if fields.is_empty() {
            return Ok(0);
        }
        self.run_for_number(owned(key), Operation::SetFields(fields)).await
    }

    /// Adds `by` to a counter, which starts at zero, and gives the sum.
    pub async fn incr(&self, key: impl AsRef<[u8]>, by: i64) -> Result<i64, Error> {
        self.run_for_number(owned(key), Operation::Increment(by)).await
    }

    /// Has the key deleted after this long, and says whether it exists.
    pub async fn expire(&self, key: impl AsRef<[u8]>, after: Duration) -> Result<bool, Error> {
        let millis = i64::try_from(after.as_nanos().div_ceil(1_000_000)).unwrap_or(i64::MAX);
        let (deadline, only_if) = (Deadline::AfterMillis(millis), ExpireIf::default());
        Ok(self.run_for_number(owned(key), Operation::Expire { deadline, only_if }).await? == 1)
    }

    async fn run_for_number(&self, key: Bytes, operation: Operation) -> Result<i64, Error> {
        match &self.write(vec![Change::run(key, vec![operation])]).await?[..] {
            [Written::Ran(values)] if let [Value::Integer(number)] = values[..] => Ok(number),
            other => Err(Error::Unknown(format!("a server's answer makes no sense: {other:?}"))),
        }
    }
}

fn owned(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
