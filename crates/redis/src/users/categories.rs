//! Which categories each command is in.

use std::sync::LazyLock;

use crate::settings::Right;
use crate::table::{Action, Spec, specs};

/// Those of Redis. No command here is in `stream`, `geo` or `blocking`.
pub(super) const CATEGORIES: &str = "keyspace read write set sortedset list hash string bitmap hyperloglog geo stream \
    pubsub admin fast slow blocking dangerous connection transaction scripting";

/// The subcommands that a rule may name. A command's own name stands for its others.
#[rustfmt::skip]
const SUBCOMMANDS: &[(&str, &str)] = &[
    ("acl|cat", ""), ("acl|genpass", ""), ("acl|whoami", ""),
    ("client|getname", "connection"), ("client|id", "connection"), ("client|info", "connection"),
    ("client|setinfo", "connection"), ("client|setname", "connection"),
    ("client|kill", "admin dangerous connection"), ("client|list", "admin dangerous connection"),
    ("client|no-evict", "admin dangerous connection"),
    ("cluster|info", ""), ("cluster|keyslot", ""), ("cluster|nodes", ""), ("cluster|shards", ""), ("cluster|slots", ""),
    ("config|get", "admin dangerous"), ("config|set", "admin dangerous"),
    ("script|exists", "scripting"), ("script|flush", "scripting"), ("script|load", "scripting"),
];

/// The commands whose time doesn't grow with their items.
const FAST: &str = "get mget getset getdel getex setnx append strlen incr decr incrby decrby incrbyfloat unlink exists \
    touch type renamenx expire pexpire expireat pexpireat persist ttl pttl expiretime pexpiretime hget hmget hlen hexists \
    hstrlen hset hmset hsetnx hdel hincrby hincrbyfloat sadd srem spop smove scard sismember smismember zadd zincrby zrem \
    zscore zmscore zcard zrank zrevrank zcount zlexcount zpopmin zpopmax lpush rpush lpushx rpushx lpop rpop llen getbit \
    bitfield_ro pfadd multi discard watch unwatch select ping echo role time readonly readwrite asking publish spublish \
    dbsize auth hello quit reset huddle.fetch huddle.last";

/// Each command and subcommand, with its categories.
pub(super) static COMMANDS: LazyLock<Vec<(&str, Vec<&str>)>> = LazyLock::new(|| {
    let own = specs().iter().map(|spec| (spec.name, [categories_of(spec), data_category(spec)]));
    let all = own.chain(SUBCOMMANDS.iter().map(|&(name, categories)| (name, [categories, ""])));
    let with_speed = |(name, categories): (&'static str, [&'static str; 2])| {
        let speed = if FAST.split(' ').any(|it| it == name) { "fast" } else { "slow" };
        (
            name,
            categories.into_iter().flat_map(str::split_whitespace).chain([speed, "all"]).collect(),
        )
    };
    all.map(with_speed).collect()
});

/// The name by which rules decide on a command whose first word is `verb`.
pub(crate) fn ruled_name(spec: &Spec, verb: Option<&[u8]>) -> &'static str {
    let Some(verb) = verb.filter(|_| !matches!(spec.action, Action::Data(_))) else {
        return spec.name;
    };
    let is_it = |name: &&str| {
        let own = name.strip_prefix(spec.name).and_then(|rest| rest.strip_prefix('|'));
        own.is_some_and(|own| verb.eq_ignore_ascii_case(own.as_bytes()))
    };
    SUBCOMMANDS.iter().map(|(name, _)| *name).find(is_it).unwrap_or(spec.name)
}

fn data_category(spec: &Spec) -> &'static str {
    if let Action::Data(row) = spec.action { huddle_commands::category_of(row) } else { "" }
}

fn categories_of(spec: &Spec) -> &'static str {
    match spec.name {
        "restore" => "write dangerous",
        _ if matches!(spec.action, Action::Data(row) if row.writes) => "write",
        _ if matches!(spec.action, Action::Data(_)) => "read",
        _ if spec.right == Right::Operator => "admin dangerous",
        "huddle.fetch" | "huddle.last" | "huddle.locate" | "huddle.explain" => "read",
        "scan" | "dbsize" => "keyspace read",
        "keys" | "huddle.backup" | "huddle.dump" => "keyspace read dangerous",
        "flushdb" | "flushall" | "huddle.load" => "keyspace write dangerous",
        "eval" | "evalsha" | "eval_ro" | "evalsha_ro" | "script" | "function" => "scripting",
        "multi" | "exec" | "discard" | "watch" | "unwatch" => "transaction",
        "info" | "huddle.status" | "huddle.cluster" => "dangerous",
        "time" | "cluster" => "",
        "select" | "client" | "readonly" | "readwrite" | "asking" | "auth" | "hello" | "reset"
        | "quit" | "ping" | "echo" | "command" => "connection",
        name if name.ends_with("subscribe") || name.ends_with("publish") || name == "pubsub" => {
            "pubsub"
        }
        _ => "admin dangerous",
    }
}
