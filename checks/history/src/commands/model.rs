//! What each command does to one key, and every reply that it may give.

use std::collections::{BTreeMap, BTreeSet};

use porcupine_rs::Model;

use super::collections::Elements;
use super::{Call, Command, ExpireOption, Lifetime, Reply, Span};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Item {
    body: Body,
    /// The times that the expiry may be.
    expiry: Option<Span>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Body {
    #[default]
    Absent,
    Text(String),
    Hash(BTreeMap<String, String>),
    Collection {
        is_sorted: bool,
        elements: Elements,
    },
}

/// The replies that a command may give.
enum Expected {
    Exactly(Reply),
    Between(Span),
}

#[derive(Clone, Debug)]
pub(super) struct Key;

impl Model for Key {
    type State = BTreeSet<Item>;
    type Op = Call;
    type Metadata = ();

    fn init() -> Self::State {
        [Item::default()].into()
    }

    fn step(before: &Self::State, call: &Call) -> (bool, Self::State) {
        let mut items: Self::State = before.iter().flat_map(|it| it.aged(call)).collect();
        for (position, command) in call.commands.iter().enumerate() {
            let outcomes = items.iter().flat_map(|item| item.outcomes(command, call.clocks));
            let is_seen =
                |expected: &Expected| match call.replies.as_ref().map(|it| it.get(position)) {
                    None => true,
                    Some(reply) => reply.is_some_and(|reply| expected.allows(reply)),
                };
            items = outcomes.filter(|(_, expected)| is_seen(expected)).map(|it| it.0).collect();
        }
        (!items.is_empty(), items)
    }
}

impl Expected {
    fn allows(&self, reply: &Reply) -> bool {
        match (self, reply) {
            (Self::Exactly(expected), _) => expected == reply,
            (Self::Between(span), Reply::Integer(number)) => (span.0..=span.1).contains(number),
            (Self::Between(_), _) => false,
        }
    }
}

impl Item {
    fn exists(&self) -> bool {
        self.body != Body::Absent
    }

    /// What the key may hold by the time of a call.
    fn aged(&self, &Call { clocks, may_evict, .. }: &Call) -> impl Iterator<Item = Self> + use<> {
        let may_stay = self.expiry.is_none_or(|expiry| expiry.1 >= clocks.0);
        let may_vanish = self.expiry.is_some_and(|expiry| may_evict || expiry.0 < clocks.1);
        may_stay.then(|| self.clone()).into_iter().chain(may_vanish.then(Self::default))
    }

    /// What it may be once it is given this lifetime. A time that has come deletes it at once.
    fn living(self, lifetime: Lifetime, clocks: Span) -> Vec<Self> {
        let with = |expiry| Self { expiry, ..self.clone() };
        match lifetime {
            _ if !self.exists() => vec![self],
            Lifetime::Keep => vec![self],
            Lifetime::Forever => vec![with(None)],
            Lifetime::Millis(millis) => {
                vec![with(Some(Span(clocks.0 + millis, clocks.1.saturating_add(millis))))]
            }
            Lifetime::Until(time) => {
                let kept = (time > clocks.0).then(|| with(Some(Span(time, time))));
                kept.into_iter().chain((time <= clocks.1).then(Self::default)).collect()
            }
        }
    }

    fn outcomes(&self, command: &Command, clocks: Span) -> Vec<(Self, Expected)> {
        let all = |items: Vec<Self>, reply: Reply| {
            Vec::from_iter(items.into_iter().map(|item| (item, Expected::Exactly(reply.clone()))))
        };
        let same = |reply| all(vec![self.clone()], reply);
        let between = |span| vec![(self.clone(), Expected::Between(span))];
        let got = self.get();
        match (command, self.expiry) {
            (Command::Pttl | Command::Pexpiretime, None) => {
                same(Reply::Integer(if self.exists() { -1 } else { -2 }))
            }
            (Command::Pttl, Some(at)) => between(Span((at.0 - clocks.1).max(0), at.1 - clocks.0)),
            (Command::Pexpiretime, Some(at)) => between(at),
            (Command::Set { get: true, .. } | Command::Getex(_), _) if got == Reply::WrongType => {
                same(got)
            }
            (Command::Set { only_if_exists: Some(must), get, .. }, _) if *must != self.exists() => {
                same(if *get { got } else { Reply::Nil })
            }
            (Command::Set { value, lifetime, get, .. }, expiry) => {
                let item = Self { body: Body::Text(value.clone()), expiry };
                all(item.living(*lifetime, clocks), if *get { got } else { Reply::Integer(1) })
            }
            (Command::Getex(lifetime), _) => all(self.clone().living(*lifetime, clocks), got),
            (&Command::Pexpireat(time, option), _) => {
                let (may_hold, may_fail) = self.judge(time, option);
                let set = self.clone().living(Lifetime::Until(time), clocks);
                let held = all(set, Reply::Integer(1)).into_iter().filter(|_| may_hold);
                held.chain(same(Reply::Integer(0)).into_iter().filter(|_| may_fail)).collect()
            }
            _ => {
                let mut item = self.clone();
                match item.run(command) {
                    Ok(reply) => all(vec![item], reply),
                    Err(error) => same(error),
                }
            }
        }
    }

    /// Whether the option of a `PEXPIREAT` may hold, and whether it may fail.
    fn judge(&self, time: i64, option: ExpireOption) -> (bool, bool) {
        let surely = |holds: bool| (holds, !holds);
        match (option, self.expiry) {
            _ if !self.exists() => surely(false),
            (ExpireOption::None, _) => surely(true),
            (ExpireOption::Nx, _) | (ExpireOption::Lt, None) => surely(self.expiry.is_none()),
            (ExpireOption::Xx, _) | (ExpireOption::Gt, None) => surely(self.expiry.is_some()),
            (ExpireOption::Gt, Some(old)) => (time > old.0, time <= old.1),
            (ExpireOption::Lt, Some(old)) => (time < old.1, time >= old.0),
        }
    }

    fn get(&self) -> Reply {
        match &self.body {
            Body::Absent => Reply::Nil,
            Body::Text(text) => Reply::Text(text.clone()),
            _ => Reply::WrongType,
        }
    }

    fn text(&self) -> Result<Option<&String>, Reply> {
        match &self.body {
            Body::Absent => Ok(None),
            Body::Text(text) => Ok(Some(text)),
            _ => Err(Reply::WrongType),
        }
    }

    /// Runs a command that doesn't depend on the time.
    fn run(&mut self, command: &Command) -> Result<Reply, Reply> {
        Ok(match command {
            Command::Get => self.get(),
            Command::Exists => count(self.exists()),
            Command::Type => Reply::Text(String::from(match self.body {
                Body::Absent => "none",
                Body::Text(_) => "string",
                Body::Hash(_) => "hash",
                Body::Collection { is_sorted: false, .. } => "list",
                Body::Collection { is_sorted: true, .. } => "zset",
            })),
            Command::Strlen => count(self.text()?.map_or(0, String::len)),
            Command::Del => count(std::mem::take(self).exists()),
            Command::Getdel => self.text().map(drop).map(|()| std::mem::take(self).get())?,
            Command::Persist => count(self.expiry.take().is_some()),
            Command::Incrby(by) => {
                let sum = add(self.text()?, *by)?;
                self.body = Body::Text(sum.to_string());
                Reply::Integer(sum)
            }
            Command::Append(more) => {
                let text = self.text()?.cloned().unwrap_or_default() + more;
                self.body = Body::Text(text.clone());
                count(text.len())
            }
            Command::Collection(command) => {
                let mut elements = match std::mem::take(&mut self.body) {
                    Body::Absent => Elements::new(),
                    Body::Collection { is_sorted, elements } if is_sorted == command.is_sorted => {
                        elements
                    }
                    _ => return Err(Reply::WrongType),
                };
                let reply = command.run(&mut elements);
                match elements.is_empty() {
                    true => self.expiry = None,
                    false => {
                        self.body = Body::Collection { is_sorted: command.is_sorted, elements }
                    }
                }
                reply
            }
            _ => {
                let mut fields = match std::mem::take(&mut self.body) {
                    Body::Absent => BTreeMap::new(),
                    Body::Hash(fields) => fields,
                    _ => return Err(Reply::WrongType),
                };
                let reply = run_on_hash(&mut fields, command)?;
                match fields.is_empty() {
                    true => self.expiry = None,
                    false => self.body = Body::Hash(fields),
                }
                reply
            }
        })
    }
}

fn run_on_hash(fields: &mut BTreeMap<String, String>, command: &Command) -> Result<Reply, Reply> {
    Ok(match command.clone() {
        Command::Hmget(names) => {
            Reply::List(names.iter().map(|it| fields.get(it).cloned()).collect())
        }
        Command::Hgetall => {
            Reply::List(fields.clone().into_iter().flat_map(<[_; 2]>::from).map(Some).collect())
        }
        Command::Hlen => count(fields.len()),
        Command::Hset(pairs) => {
            let before = fields.len();
            fields.extend(pairs);
            count(fields.len() - before)
        }
        Command::Hsetnx(field, _) if fields.contains_key(&field) => count(false),
        Command::Hsetnx(field, value) => count(fields.insert(field, value).is_none()),
        Command::Hdel(field) => count(fields.remove(&field).is_some()),
        Command::Hincrby(field, by) => {
            let sum = add(fields.get(&field), by)?;
            fields.insert(field, sum.to_string());
            Reply::Integer(sum)
        }
        other => unreachable!("{other:?} isn't a command on hashes"),
    })
}

fn count(count: impl Into<usize>) -> Reply {
    Reply::Integer(count.into() as i64)
}

fn add(old: Option<&String>, by: i64) -> Result<i64, Reply> {
    let old =
        old.map_or(Some(0), |text| text.parse().ok().filter(|it: &i64| it.to_string() == *text));
    old.and_then(|old| old.checked_add(by)).ok_or(Reply::NotAnInteger)
}
