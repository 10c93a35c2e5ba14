//! Every command that a gateway knows: the data commands of `huddle-commands`, and its own.

use std::sync::LazyLock;

use bytes::Bytes;
use huddle_commands::words::is;
use huddle_commands::{KeyPlaces, Row};
use huddle_wire::channels::TopicKind::{self, Channel, Pattern, Shard};

use crate::settings::Right;

/// One command.
#[derive(Clone, Copy, Debug)]
pub struct Spec {
    /// In lower case.
    pub name: &'static str,
    /// As in Redis: the number of words with the name, or minus the least number.
    pub arity: i64,
    /// What a client must have shown to run it.
    pub right: Right,
    /// Who deals with it.
    pub action: Action,
    /// Its place in [`specs`].
    pub index: usize,
    /// What `COMMAND` says of it: `readonly`, `write`, `admin`, `pubsub` or `fast`.
    pub(crate) flag: &'static str,
    pub(crate) keys: Keys,
}

/// Which of a command's words are keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    At(KeyPlaces),
    /// As many as the second word says, after it.
    Counted,
}

/// Who deals with a command.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// Its row says what it does to its keys.
    Data(&'static Row),
    /// It is `EVAL` or a relative.
    Eval {
        /// Whether it names its script by a digest.
        is_digest: bool,
    },
    /// The session carries it out.
    Own(Own),
    /// The connection's caller does.
    Task(TaskKind),
}

/// The commands that a session deals with itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after its command")]
pub enum Own {
    Auth,
    Client,
    Cluster,
    Command,
    Discard,
    Echo,
    Exec,
    Fetch,
    Function,
    Hello,
    Last,
    Locate,
    Multi,
    Ping,
    Quit,
    Reset,
    Role,
    /// What a cluster client says of which node it means to ask.
    Routing,
    Select,
    Unwatch,
    Watch,
}

/// The commands that concern a whole database, the cluster or the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after its command")]
pub enum TaskKind {
    Acl,
    Admin,
    /// `CLUSTER SLOTS`, for a client that compares several gateways' answers.
    AgreedSlots,
    Backup,
    Channels(ChannelVerb),
    /// `CLIENT INFO`, `LIST` and `KILL`.
    Client,
    Cluster,
    Config,
    DbSize,
    Dump,
    Explain,
    FlushAll,
    FlushDb,
    HotKeys,
    Info,
    /// Works out a `SUNION` or its like, whose items have been read.
    Join,
    Keys,
    Load,
    Monitor,
    Move,
    Bundle,
    Scan,
    Script,
    SlowLog,
    Status,
    Time,
}

/// The commands on channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after its command")]
pub enum ChannelVerb {
    Publish(TopicKind),
    Subscribe(TopicKind),
    Unsubscribe(TopicKind),
    PubSub,
    /// Only that of a connection which has subscriptions.
    Reset,
}

impl TaskKind {
    /// Whether it only reports on health, which operators need most when the cluster is down.
    pub fn reports_health(self) -> bool {
        matches!(self, Self::Cluster | Self::Info | Self::Status)
    }

    /// Whether it moves or copies the keys that follow its first word.
    pub fn places_keys(self) -> bool {
        matches!(self, Self::Move | Self::Bundle)
    }

    /// Whether it goes through a whole database, a page at a time.
    pub fn is_walk(self) -> bool {
        matches!(self, Self::Keys | Self::DbSize) || self.is_flush()
    }

    /// Whether a gateway that has never reached its cluster must refuse it.
    pub fn needs_cluster(self) -> bool {
        !matches!(
            self,
            Self::AgreedSlots
                | Self::Client
                | Self::Info
                | Self::Join
                | Self::Script
                | Self::SlowLog
                | Self::Time
        )
    }

    /// Whether it is `SUBSCRIBE`, `UNSUBSCRIBE` or one of their like.
    pub fn changes_subscriptions(self) -> bool {
        matches!(
            self,
            Self::Channels(
                ChannelVerb::Subscribe(_) | ChannelVerb::Unsubscribe(_) | ChannelVerb::Reset
            )
        )
    }

    /// Whether it must not happen twice, as it would if its client gave up and sent it again.
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Load | Self::Channels(ChannelVerb::Publish(_)))
    }

    /// Whether it changes nothing, whatever its words.
    pub fn only_looks(self) -> bool {
        use TaskKind::*;
        matches!(self, Channels(ChannelVerb::PubSub) | Cluster | DbSize | Dump | Explain | HotKeys)
            || matches!(self, AgreedSlots | Info | Join | Keys | Scan | Status | Time)
    }

    pub(crate) fn is_flush(self) -> bool {
        matches!(self, Self::FlushDb | Self::FlushAll)
    }

    /// Whether it reads or writes keys that its command doesn't name.
    pub(crate) fn may_touch_any_key(self) -> bool {
        self.is_walk() || matches!(self, Self::Scan | Self::Backup | Self::Dump | Self::Load)
    }

    pub(crate) fn needs_database(self) -> bool {
        self.is_walk() || self.places_keys() || matches!(self, Self::Scan | Self::Explain)
    }
}

#[rustfmt::skip]
const OWN: &[Spec] = &[
    eval("evalsha", "write", true),
    eval("eval", "write", false),
    eval("evalsha_ro", "readonly", true),
    eval("eval_ro", "readonly", false),
    task("script", -2, "fast", TaskKind::Script),

    own("multi", 1, Own::Multi),
    own("exec", 1, Own::Exec),
    own("discard", 1, Own::Discard),
    Spec { keys: Keys::At(KeyPlaces::All), ..own("watch", -2, Own::Watch) },
    own("unwatch", 1, Own::Unwatch),

    task("scan", -2, "readonly", TaskKind::Scan),
    task("keys", 2, "readonly", TaskKind::Keys),
    task("dbsize", 1, "readonly", TaskKind::DbSize),
    task("flushdb", -1, "write", TaskKind::FlushDb),
    task("flushall", -1, "write", TaskKind::FlushAll),

    own("huddle.last", 1, Own::Last),
    read("huddle.locate", Own::Locate),
    Spec { keys: Keys::At(KeyPlaces::First), ..task("huddle.explain", 2, "readonly", TaskKind::Explain) },
    task("huddle.status", 1, "readonly", TaskKind::Status),
    task("huddle.cluster", -1, "readonly", TaskKind::Cluster),
    task("huddle.backup", -3, "readonly", TaskKind::Backup),
    task("huddle.dump", -4, "readonly", TaskKind::Dump),
    task("huddle.load", -3, "write", TaskKind::Load),
    Spec { keys: Keys::At(KeyPlaces::Rest), ..for_operators("huddle.bundle", -3, TaskKind::Bundle) },
    Spec { keys: Keys::At(KeyPlaces::Rest), ..for_operators("huddle.move", -3, TaskKind::Move) },
    for_operators("huddle.admin", -2, TaskKind::Admin),
    for_operators("huddle.hotkeys", 3, TaskKind::HotKeys),
    for_operators("monitor", 1, TaskKind::Monitor),
    for_operators("slowlog", -2, TaskKind::SlowLog),

    task("acl", -2, "fast", TaskKind::Acl),
    channels("publish", 3, ChannelVerb::Publish(Channel)),
    channels("spublish", 3, ChannelVerb::Publish(Shard)),
    channels("subscribe", -2, ChannelVerb::Subscribe(Channel)),
    channels("psubscribe", -2, ChannelVerb::Subscribe(Pattern)),
    channels("ssubscribe", -2, ChannelVerb::Subscribe(Shard)),
    channels("unsubscribe", -1, ChannelVerb::Unsubscribe(Channel)),
    channels("punsubscribe", -1, ChannelVerb::Unsubscribe(Pattern)),
    channels("sunsubscribe", -1, ChannelVerb::Unsubscribe(Shard)),
    channels("pubsub", -2, ChannelVerb::PubSub),
    own("select", 2, Own::Select),
    own("client", -2, Own::Client),
    own("cluster", -2, Own::Cluster),
    own("readonly", 1, Own::Routing),
    own("readwrite", 1, Own::Routing),
    own("asking", 1, Own::Routing),
    for_anybody("auth", -2, Own::Auth),
    for_anybody("hello", -1, Own::Hello),
    for_anybody("reset", 1, Own::Reset),
    for_anybody("quit", -1, Own::Quit),

    own("ping", -1, Own::Ping),
    own("echo", 2, Own::Echo),
    own("role", 1, Own::Role),
    own("command", -1, Own::Command),
    own("function", -2, Own::Function),
    task("config", -2, "fast", TaskKind::Config),
    task("info", -1, "fast", TaskKind::Info),
    task("time", 1, "fast", TaskKind::Time),
];

/// Every command. The plain reads come first, since names are searched in order.
pub fn specs() -> &'static [Spec] {
    static ALL: LazyLock<Vec<Spec>> = LazyLock::new(|| {
        let data = |is_plain| {
            huddle_commands::rows().filter(move |row| row.is_plain_read() == is_plain).map(of_row)
        };
        let reads = data(true).chain([read("huddle.fetch", Own::Fetch)]);
        let all = reads.chain(data(false)).chain(OWN.iter().copied());
        all.enumerate().map(|(index, spec)| Spec { index, ..spec }).collect()
    });
    &ALL
}

impl Spec {
    /// Looks a command up, in any case.
    #[inline]
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        specs().iter().find(|spec| is(name, spec.name))
    }

    /// Whether it may have `count` words, its name included.
    pub fn takes(&self, count: usize) -> bool {
        fits_arity(self.arity, count)
    }

    /// Whether it may change an item.
    pub fn writes(&self) -> bool {
        self.flag == "write"
    }

    /// Whether its outcome depends on the cluster, or on the cluster's users.
    pub fn needs_cluster(&self) -> bool {
        use Own::{Auth, Fetch, Hello, Locate, Multi, Watch};
        match self.action {
            Action::Data(_) | Action::Eval { .. } => true,
            Action::Own(own) => matches!(own, Auth | Fetch | Hello | Locate | Multi | Watch),
            Action::Task(kind) => kind.needs_cluster(),
        }
    }

    /// The keys among the words after its name, if it takes those.
    pub fn keys_in<'a>(
        &self,
        words: &'a [Bytes],
    ) -> Option<impl ExactSizeIterator<Item = &'a Bytes> + use<'a>> {
        let (places, words) = match self.keys {
            _ if !self.takes(words.len() + 1) => return None,
            Keys::None => (KeyPlaces::All, &words[..0]),
            Keys::At(places) => (places, words),
            Keys::Counted => (KeyPlaces::All, &words[2..][..huddle_script::key_count(words).ok()?]),
        };
        Some(places.among(words).map(|place| &words[place]))
    }

    pub(crate) fn changes_subscriptions(&self) -> bool {
        matches!(self.action, Action::Task(kind) if kind.changes_subscriptions())
    }

    /// If it is a scan, which of the words after its name is the cursor.
    #[inline]
    pub(crate) fn cursor_place(&self) -> Option<usize> {
        self.name.ends_with("scan").then_some(usize::from(self.keys != Keys::None))
    }

    pub(crate) fn is(&self, command: Own) -> bool {
        matches!(self.action, Action::Own(own) if own == command)
    }
}

pub(crate) fn fits_arity(arity: i64, count: usize) -> bool {
    if arity < 0 { count as i64 >= -arity } else { count as i64 == arity }
}

fn of_row(row: &'static Row) -> Spec {
    let flag = if row.writes { "write" } else { "readonly" };
    Spec { keys: Keys::At(row.keys), ..spec(row.name, row.arity, flag, Action::Data(row)) }
}

const fn spec(name: &'static str, arity: i64, flag: &'static str, action: Action) -> Spec {
    Spec { name, arity, right: Right::Client, action, index: 0, flag, keys: Keys::None }
}

const fn own(name: &'static str, arity: i64, command: Own) -> Spec {
    spec(name, arity, "fast", Action::Own(command))
}

const fn read(name: &'static str, command: Own) -> Spec {
    Spec { flag: "readonly", keys: Keys::At(KeyPlaces::All), ..own(name, -2, command) }
}

const fn eval(name: &'static str, flag: &'static str, is_digest: bool) -> Spec {
    Spec { keys: Keys::Counted, ..spec(name, -3, flag, Action::Eval { is_digest }) }
}

const fn task(name: &'static str, arity: i64, flag: &'static str, kind: TaskKind) -> Spec {
    spec(name, arity, flag, Action::Task(kind))
}

const fn channels(name: &'static str, arity: i64, verb: ChannelVerb) -> Spec {
    task(name, arity, "pubsub", TaskKind::Channels(verb))
}

const fn for_operators(name: &'static str, arity: i64, kind: TaskKind) -> Spec {
    Spec { right: Right::Operator, ..task(name, arity, "admin", kind) }
}

const fn for_anybody(name: &'static str, arity: i64, command: Own) -> Spec {
    Spec { right: Right::Unauthenticated, ..own(name, arity, command) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// The line of the manual's table that a command is in.
    fn kind(spec: &Spec) -> &'static str {
        match spec.action {
            _ if spec.name.starts_with("huddle.") => "huddle",
            Action::Data(row) => huddle_commands::category_of(row),
            Action::Eval { .. } | Action::Task(TaskKind::Script) => "scripting",
            Action::Own(Own::Multi | Own::Exec | Own::Discard | Own::Watch | Own::Unwatch) => {
                "transaction"
            }
            Action::Own(Own::Cluster | Own::Routing) => "cluster",
            Action::Task(TaskKind::Channels(_)) => "pubsub",
            Action::Task(task) if task.may_touch_any_key() => "keyspace",
            Action::Own(_) | Action::Task(_) => "server",
        }
    }

    #[test]
    fn the_manual_lists_exactly_these_commands() {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for spec in specs() {
            kinds.entry(kind(spec)).or_default().push(spec.name.to_uppercase());
        }
        let mut table = String::from("| kind | commands |\n|---|---|\n");
        for (kind, mut names) in kinds {
            names.sort();
            table += &format!("| {kind} | `{}` |\n", names.join("`, `"));
        }
        let page = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/gateway.md");
        let is_there = std::fs::read_to_string(page).unwrap().contains(&format!("{table}\n"));
        assert!(is_there, "replace the table of commands in docs/gateway.md with this:\n\n{table}");
    }
}
