//! One client's connection. Every read and write goes into the history, as exactly what its reply
//! allows a client to conclude. No command is ever sent twice.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use huddle_history::{Action, Condition};
use redis::{RedisResult, Value};

use crate::Audit;
use crate::keys::Key;
use crate::report::Promise;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REPLY_TIMEOUT: Duration = Duration::from_secs(40);
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

pub struct Session<'a> {
    audit: &'a Audit,
    /// The gateway to try first. Each failure moves on to the next.
    gateway: usize,
    database: u8,
    connections: BTreeMap<usize, redis::Connection>,
}

/// The words that an error may use, each followed by keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Missing,
    Unavailable,
    Unknown,
    Full,
}

pub type Named = BTreeMap<Key, Word>;

/// What a read got.
#[derive(Debug)]
pub enum Answer {
    /// The number of each key's value, and the fan-out if the reply has one.
    Values(Vec<Option<u64>>, Option<i64>),
    Error(Named),
    /// The connection broke, or the reply made no sense.
    Lost,
}

impl<'a> Session<'a> {
    pub fn new(audit: &'a Audit, gateway: usize) -> Self {
        Self {
            audit,
            gateway: gateway % audit.gateways.len(),
            database: 0,
            connections: BTreeMap::new(),
        }
    }

    pub fn in_database(self, database: u8) -> Self {
        Self { database, ..self }
    }

    pub fn use_gateway(&mut self, gateway: usize) {
        self.gateway = gateway % self.audit.gateways.len();
    }

    /// Sends one command, without recording it.
    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> RedisResult<Value> {
        self.talk(|connection| exchange(connection, words))
    }

    /// Sends commands together, and then takes their replies, without recording them.
    pub fn pipeline(&mut self, lines: &[Vec<String>]) -> RedisResult<Vec<Value>> {
        let packed =
            lines.iter().flat_map(|words| redis::Cmd::new().arg(words).get_packed_command());
        self.talk(|connection| {
            connection.send_packed_command(&packed.collect::<Vec<_>>())?;
            lines.iter().map(|_| connection.recv_response()).collect()
        })
    }

    /// Connects if need be. A write that never had a connection needn't be recorded as unknown.
    pub fn is_connected(&mut self) -> bool {
        self.talk(|_| Ok(())).is_ok()
    }

    fn talk<T>(
        &mut self,
        exchange: impl FnOnce(&mut redis::Connection) -> RedisResult<T>,
    ) -> RedisResult<T> {
        let result = self.connection().and_then(exchange);
        if result.is_err() {
            self.connections.remove(&self.gateway);
            self.use_gateway(self.gateway + 1);
            std::thread::sleep(RECONNECT_PAUSE);
        }
        result
    }

    fn connection(&mut self) -> RedisResult<&mut redis::Connection> {
        if !self.connections.contains_key(&self.gateway) {
            let client =
                redis::Client::open(format!("redis://{}", self.audit.gateways[self.gateway]))?;
            let mut connection = client.get_connection_with_timeout(CONNECT_TIMEOUT)?;
            connection.set_read_timeout(Some(REPLY_TIMEOUT))?;
            connection.set_write_timeout(Some(REPLY_TIMEOUT))?;
            if let Some(password) = &self.audit.password {
                exchange(&mut connection, &[&b"AUTH"[..], password])?.extract_error()?;
            }
            if self.database != 0 {
                exchange(&mut connection, &["SELECT", &self.database.to_string()])?
                    .extract_error()?;
            }
            self.connections.insert(self.gateway, connection);
        }
        Ok(self.connections.get_mut(&self.gateway).expect("it was just opened"))
    }

    /// Sends a command that ends with keys, without recording it.
    pub fn call_on(&mut self, words: &[&str], keys: &[Key]) -> RedisResult<Value> {
        let names = keys.iter().map(|key| key.name(&self.audit.prefix));
        self.call(&words.iter().map(|word| word.to_string()).chain(names).collect::<Vec<_>>())
    }

    /// Each key's cell.
    pub fn locate(&mut self, keys: &[Key]) -> Option<Vec<u16>> {
        redis::from_redis_value(self.call_on(&["HUDDLE.LOCATE"], keys).ok()?).ok()
    }

    /// Reads with `GET`, `MGET` or `HUDDLE.FETCH`.
    pub fn read(&mut self, command: &str, keys: &[Key]) -> Answer {
        let start = self.audit.now_micros();
        let Ok(reply) = self.call_on(&[command], keys) else { return Answer::Lost };
        let end = self.audit.now_micros();
        let answer = self.understand_read(command, keys, &reply);
        self.judge(answer.is_some(), command, keys, &reply);
        let answer = answer.unwrap_or(Answer::Lost);
        let action = |place: usize| match &answer {
            Answer::Values(values, _) => Some(Action::Read(values[place])),
            // A fetch's error names every key that it couldn't have returned.
            Answer::Error(named) if command == "HUDDLE.FETCH" => match named.get(&keys[place]) {
                None => Some(Action::Exists),
                Some(word) => (*word == Word::Missing).then_some(Action::Read(None)),
            },
            _ => None,
        };
        self.audit.history.record(
            start,
            end,
            keys.iter().enumerate().map(|(place, &key)| (key, action(place))),
        );
        answer
    }

    fn understand_read(&self, command: &str, keys: &[Key], reply: &Value) -> Option<Answer> {
        let is_fetch = command == "HUDDLE.FETCH";
        let (values, fanout) = match reply {
            Value::ServerError(error) => {
                let allowed = if is_fetch {
                    &[Word::Unavailable, Word::Missing][..]
                } else {
                    &[Word::Unavailable]
                };
                return self.named(error, keys, allowed).map(Answer::Error);
            }
            Value::Array(parts) if is_fetch => match &parts[..] {
                [Value::Int(fanout), Value::Array(values)] => (&values[..], Some(*fanout)),
                _ => return None,
            },
            Value::Array(values) => (&values[..], None),
            value => (std::slice::from_ref(value), None),
        };
        let numbers = keys.iter().zip(values).map(|(key, value)| match value {
            Value::Nil if !is_fetch => Some(None),
            Value::BulkString(bytes) => key.number_of(bytes).map(Some),
            _ => None,
        });
        Some(Answer::Values(
            numbers.collect::<Option<_>>().filter(|_| values.len() == keys.len())?,
            fanout,
        ))
    }

    pub fn exists(&mut self, key: Key) {
        let start = self.audit.now_micros();
        let action = match self.call_on(&["EXISTS"], &[key]) {
            Ok(Value::Int(0)) => Some(Action::Read(None)),
            Ok(Value::Int(1)) => Some(Action::Exists),
            _ => None,
        };
        self.audit.history.record(start, self.audit.now_micros(), [(key, action)]);
    }

    /// Gives one key a new value, if the condition holds.
    pub fn set(&mut self, key: Key, condition: Condition) -> Named {
        let number = self.new_value();
        let mut words = vec!["SET".to_owned(), key.name(&self.audit.prefix), key.value(number)];
        match condition {
            Condition::Always => {}
            Condition::Absent => words.push("NX".to_owned()),
            Condition::Present => words.push("XX".to_owned()),
            Condition::Equals(old) => words.extend(["IFEQ".to_owned(), key.value(old)]),
        }
        self.write(&words, &[(key, Some(number))], |reply, value| match reply {
            Value::Okay => Some(Action::Applied { value, condition }),
            Value::Nil => Some(Action::Failed(condition)),
            _ => None,
        })
    }

    pub fn set_all(&mut self, keys: &[Key]) -> Named {
        let changes: Vec<_> = keys.iter().map(|&key| (key, Some(self.new_value()))).collect();
        let pairs = changes.iter().flat_map(|&(key, number)| {
            [Some(key.name(&self.audit.prefix)), number.map(|number| key.value(number))]
        });
        let words: Vec<_> = std::iter::once("MSET".to_owned()).chain(pairs.flatten()).collect();
        self.write(&words, &changes, |reply, value| {
            (*reply == Value::Okay)
                .then_some(Action::Applied { value, condition: Condition::Always })
        })
    }

    pub fn delete(&mut self, keys: &[Key]) -> Named {
        let names = keys.iter().map(|key| key.name(&self.audit.prefix));
        let words: Vec<_> = std::iter::once("DEL".to_owned()).chain(names).collect();
        self.write(
            &words,
            &keys.iter().map(|&key| (key, None)).collect::<Vec<_>>(),
            |reply, value| {
                let condition = match *reply {
                    Value::Int(0) => Condition::Absent,
                    Value::Int(count) if count == keys.len() as i64 => Condition::Present,
                    Value::Int(count) if (0..keys.len() as i64).contains(&count) => {
                        Condition::Always
                    }
                    _ => return None,
                };
                Some(Action::Applied { value, condition })
            },
        )
    }

    /// Returns the keys that may not have been written. `success` says what a reply that is no
    /// error means for the key given that value.
    fn write(
        &mut self,
        words: &[String],
        changes: &[(Key, Option<u64>)],
        success: impl Fn(&Value, Option<u64>) -> Option<Action>,
    ) -> Named {
        let keys: Vec<_> = changes.iter().map(|&(key, _)| key).collect();
        let all = |word| keys.iter().map(|&key| (key, word)).collect::<Named>();
        if !self.is_connected() {
            return all(Word::Unavailable);
        }
        let start = self.audit.now_micros();
        let reply = self.call(words).ok();
        let end = self.audit.now_micros();
        let named = reply.as_ref().and_then(|reply| {
            let named = match reply {
                Value::ServerError(error) => {
                    self.named(error, &keys, &[Word::Unavailable, Word::Unknown, Word::Full])
                }
                _ => success(reply, None).map(|_| Named::new()),
            };
            self.judge(named.is_some(), &words[0], &keys, reply);
            named
        });
        let named = named.unwrap_or_else(|| all(Word::Unknown));
        let actions = changes.iter().map(|&(key, value)| {
            let action = match named.get(&key) {
                Some(Word::Unknown) => Some(Action::Unknown(value)),
                Some(_) => None,
                None if named.is_empty() => reply.as_ref().and_then(|reply| success(reply, value)),
                None => Some(Action::Applied { value, condition: Condition::Always }),
            };
            (key, action)
        });
        self.audit.history.record(start, end, actions);
        self.count_writes(&keys, &named);
        named
    }

    fn count_writes(&self, keys: &[Key], named: &Named) {
        for key in keys {
            let figure = match named.get(key) {
                None => "writes_answered",
                Some(Word::Unknown) => "writes_unknown",
                Some(Word::Full) => "writes_refused_as_full",
                Some(_) => "writes_unavailable",
            };
            self.audit.findings.count(figure, 1);
        }
    }

    fn new_value(&self) -> u64 {
        self.audit.last_value.fetch_add(1, Ordering::Relaxed)
    }

    /// None unless the error names some of these keys, no others, and only under these words.
    fn named(&self, error: &redis::ServerError, keys: &[Key], allowed: &[Word]) -> Option<Named> {
        let text = format!("{} {}", error.code(), error.details().unwrap_or_default());
        let (mut named, mut word) = (Named::new(), None);
        for token in text.split(' ').take_while(|token| !token.starts_with('(')) {
            match token {
                "MISSING" => word = Some(Word::Missing),
                "UNAVAILABLE" => word = Some(Word::Unavailable),
                "UNKNOWN" => word = Some(Word::Unknown),
                "FULL" => word = Some(Word::Full),
                name => {
                    let key = keys.iter().find(|key| key.name(&self.audit.prefix) == name)?;
                    named.insert(*key, word.filter(|word| allowed.contains(word))?);
                }
            }
        }
        (!named.is_empty()).then_some(named)
    }

    fn judge(&self, makes_sense: bool, command: &str, keys: &[Key], reply: &Value) {
        self.audit.findings.check(Promise::Complete, makes_sense, || {
            format!(
                "{command} of {} keys, from {}, got {:.600}",
                keys.len(),
                keys[0],
                format!("{reply:?}")
            )
        });
    }
}

fn exchange(connection: &mut redis::Connection, words: &[impl AsRef<[u8]>]) -> RedisResult<Value> {
    let mut command = redis::Cmd::new();
    for word in words {
        command.arg(word.as_ref());
    }
    connection.send_packed_command(&command.get_packed_command())?;
    connection.recv_response()
}
