//! One call of the library for each command. The only client is our own, so a bad command panics.

use std::str::FromStr;

use huddle_client::{
    Bytes, CellId, Change, Client, Condition, Database, Deadline, Error, Expiry, Operation,
    Projection, ScanOptions, Value, Written,
};

use crate::reply::Reply;

/// One connection.
pub struct Session {
    client: Client,
    /// The commands since `MULTI`, which are all on one key.
    queued: Option<Vec<Vec<Bytes>>>,
}

impl Session {
    pub fn new(client: Client) -> Self {
        Self { client, queued: None }
    }

    pub async fn run(&mut self, words: Vec<Bytes>) -> Reply {
        let (result, is_write) = match (&words[0][..], &mut self.queued) {
            (b"EXEC", queued) => {
                let commands = queued.take().expect("a transaction");
                (run_at_once(&self.client, &commands).await.map(Reply::list), true)
            }
            (_, Some(queued)) => {
                queued.push(words);
                return Reply::line("+QUEUED");
            }
            (b"MULTI", queued) => {
                *queued = Some(Vec::new());
                return Reply::line("+OK");
            }
            (b"SELECT", _) => {
                let database = Database::new(number(&words[1])).expect("a database");
                self.client = self.client.database(database);
                return Reply::line("+OK");
            }
            (b"SET" | b"MSET" | b"DEL" | b"INCR" | b"APPEND" | b"FLUSHDB" | b"HUDDLE.MOVE", _) => {
                (write(&self.client, &words).await, true)
            }
            _ => (read(&self.client, &words).await, false),
        };
        result.unwrap_or_else(|error| Reply::error(&error, is_write))
    }
}

fn number<T: FromStr>(word: &[u8]) -> T {
    String::from_utf8_lossy(word).parse().ok().expect("a number")
}

async fn run_at_once(client: &Client, commands: &[Vec<Bytes>]) -> Result<Vec<Reply>, Error> {
    let operation = |words: &Vec<Bytes>| match &words[0][..] {
        b"APPEND" => Operation::Append(words[2].clone()),
        b"HINCRBY" => Operation::IncrementField { field: words[2].clone(), by: number(&words[3]) },
        _ => panic!("no operation for {words:?}"),
    };
    let change = Change::run(commands[0][1].clone(), commands.iter().map(operation).collect());
    match client.write(vec![change]).await?.remove(0) {
        Written::Ran(values) => Ok(values.into_iter().map(Reply::value).collect()),
        other => panic!("the library called {other:?} a success"),
    }
}

async fn write(client: &Client, words: &[Bytes]) -> Result<Reply, Error> {
    match (&words[0][..], &words[1..]) {
        (b"SET", [key, value]) => client.set(key, value).await?,
        (b"SET", [key, value, _px, millis]) => {
            let expiry = Expiry::Set(Deadline::AfterMillis(number(millis)));
            let (value, condition) = (value.clone(), Condition::Always);
            let set = Operation::Set { value, condition, expiry, get: false };
            client.write(vec![Change::run(key.clone(), vec![set])]).await?;
        }
        (b"MSET", pairs) => client.mset(pairs.chunks(2).map(|it| (&it[0], &it[1]))).await?,
        (b"DEL", [key]) => return Ok(Reply::number(u8::from(client.del(key).await?))),
        (b"DEL", keys) => {
            let written = client.write(keys.iter().cloned().map(Change::delete).collect()).await?;
            let deleted = written.iter().filter(|it| **it == Written::Applied { existed: true });
            return Ok(Reply::number(deleted.count()));
        }
        (b"INCR", [key]) => return Ok(Reply::number(client.incr(key, 1).await?)),
        (b"APPEND", _) => return Ok(run_at_once(client, &[words.to_vec()]).await?.remove(0)),
        (b"FLUSHDB", []) => client.flush_database().await?,
        (b"HUDDLE.MOVE", [cell, keys @ ..]) => {
            let moved = huddle_admin::move_to(client, CellId(number(cell)), keys.to_vec()).await?;
            return Ok(Reply::number(moved));
        }
        _ => panic!("no call for {words:?}"),
    }
    Ok(Reply::line("+OK"))
}

async fn read(client: &Client, words: &[Bytes]) -> Result<Reply, Error> {
    let project = async |key: &Bytes, projection, if_absent| -> Result<Reply, Error> {
        let value = client.query(vec![(key.clone(), projection)]).await?.values.remove(0);
        Ok(Reply::value(if value == Value::Absent { if_absent } else { value }))
    };
    Ok(match (&words[0][..], &words[1..]) {
        (b"GET", [key]) => Reply::string(client.get(key).await?),
        (b"MGET", keys) => Reply::strings(client.mget(keys).await?),
        (b"HUDDLE.FETCH", keys) => {
            let fetched = client.fetch(keys.to_vec()).await?;
            let absent = keys.iter().zip(&fetched.values).filter(|(_, value)| value.is_none());
            match &absent.map(|(key, _)| key.clone()).collect::<Vec<_>>()[..] {
                [] => Reply::list([Reply::number(fetched.fanout), Reply::strings(fetched.values)]),
                absent => Reply::naming(&[("MISSING", absent)]),
            }
        }
        (b"HMGET", [key, fields @ ..]) => {
            project(key, Projection::Fields(fields.to_vec()), Value::List(vec![None; fields.len()]))
                .await?
        }
        (b"PTTL", [key]) => project(key, Projection::TimeToLive, Value::Integer(-2)).await?,
        (b"HUDDLE.LOCATE", keys) => {
            let cells = client.locate(keys.to_vec()).await?.values;
            Reply::list(cells.into_iter().map(|cell| Reply::number(cell.0)))
        }
        (b"SCAN", [cursor, _match, pattern, _count, count]) => {
            let (pattern, count) = (Some(pattern.clone()), number(count));
            let options = ScanOptions { pattern, count, kind: None };
            let page = client.scan(number(cursor), &options).await?;
            let cursor = Reply::string(Some(page.cursor.to_string().into()));
            Reply::list([cursor, Reply::strings(page.keys)])
        }
        (b"KEYS", [pattern]) => Reply::strings(client.keys(pattern.clone()).await?),
        (b"DBSIZE", []) => Reply::number(client.key_count().await?),
        _ => panic!("no call for {words:?}"),
    })
}
