//! One user's rules, as `ACL SETUSER` takes them and as the cluster keeps them.

use std::fmt;

use huddle_commands::words::echoed;
use huddle_commands::{Access, Error, Reply};
use ring::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

use super::categories::{CATEGORIES, COMMANDS};
use crate::resp::map;

/// The longest rule, unless it is a password. Guessed: each key of a command is matched against each pattern.
const RULE_BYTES_MAX: usize = 256;

/// A user. A new one is off, and may do nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rules {
    pub(super) is_on: bool,
    pub(super) needs_no_password: bool,
    /// Whether it has no passwords but these. Otherwise `default` also has that of each gateway's file.
    was_reset: bool,
    /// The hashes of those that have been removed since, which no gateway's file brings back.
    removed: Vec<String>,
    /// Each password's SHA-256, in hexadecimal.
    hashes: Vec<String>,
    keys: Vec<(String, bool)>,
    channels: Vec<String>,
    /// Such as `+@read` and `-keys`. The last that covers a command decides.
    commands: Vec<String>,
}

impl Rules {
    /// Those of `default`, until they are changed.
    pub const USUAL: &str = "on nopass ~* &* +@all";

    /// Reads what the cluster keeps. Rules that this release doesn't know leave the user unable to do anything.
    pub fn of(text: &str) -> Self {
        Self::default().with(text.split(' ')).unwrap_or_default()
    }

    /// What it is after these further rules.
    pub fn with(
        mut self,
        rules: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self, Error> {
        for rule in rules {
            let rule = rule.as_ref();
            let shown = if matches!(rule, [b'<', ..]) { "<...".into() } else { echoed(rule) };
            self.add(rule)
                .map_err(|why| format!("ERR Error in ACL SETUSER modifier '{shown}': {why}"))?;
        }
        Ok(self)
    }

    fn add(&mut self, rule: &[u8]) -> Result<(), &'static str> {
        if let [sign @ (b'>' | b'<'), password @ ..] = rule {
            return self.set_password(&hash_of(password), *sign == b'>');
        }
        let is_plain = |it: &&str| it.len() <= RULE_BYTES_MAX && !it.contains(|c: char| c <= ' ');
        let rule = str::from_utf8(rule)
            .ok()
            .filter(is_plain)
            .ok_or("a rule is short text without spaces")?;
        let lower = rule.to_ascii_lowercase();
        let after =
            |prefix: &str| lower.starts_with(prefix).then(|| rule[prefix.len()..].to_owned());
        match &lower[..] {
            "" | "sanitize-payload" | "skip-sanitize-payload" | "clearselectors" => {}
            "on" | "off" => self.is_on = lower == "on",
            "nopass" | "resetpass" => {
                (self.needs_no_password, self.hashes) = (lower == "nopass", Vec::new());
                (self.was_reset, self.removed) = (!self.needs_no_password, Vec::new());
            }
            "reset" => *self = Self { was_reset: true, ..Self::default() },
            "allkeys" | "~*" => self.keys = vec![("*".into(), true)],
            "resetkeys" => self.keys.clear(),
            "allchannels" | "&*" => self.channels = vec!["*".into()],
            "resetchannels" => self.channels.clear(),
            "allcommands" | "+@all" => self.commands = vec!["+@all".into()],
            "nocommands" | "-@all" => self.commands.clear(),
            _ if let Some(pattern) = after("~").or(after("%rw~")) => {
                put_last(&mut self.keys, (pattern, true))
            }
            _ if let Some(pattern) = after("%r~") => put_last(&mut self.keys, (pattern, false)),
            _ if let Some(pattern) = after("&") => put_last(&mut self.channels, pattern),
            _ if lower.starts_with(['#', '!']) => {
                self.set_password(&lower[1..], lower.starts_with('#'))?
            }
            _ if lower.starts_with(['+', '-']) => {
                let is_category =
                    CATEGORIES.split(' ').any(|it| lower[1..].strip_prefix('@') == Some(it));
                if !is_category && !COMMANDS.iter().any(|(name, _)| **name == lower[1..]) {
                    return Err("Unknown command or category name in ACL");
                }
                put_last(&mut self.commands, lower);
            }
            _ if lower.starts_with(['%', '(']) => {
                return Err("Huddle has no selectors, and no keys that are only for writing");
            }
            _ => return Err("Syntax error"),
        }
        Ok(())
    }

    fn set_password(&mut self, hash: &str, is_wanted: bool) -> Result<(), &'static str> {
        if hash.len() != 64 || hex::decode(hash).is_err() {
            return Err("a password's hash is 64 hexadecimal digits");
        } else if is_wanted {
            put_last(&mut self.hashes, hash.into());
            self.needs_no_password = false;
            self.removed.retain(|it| it != hash);
        } else {
            let place = self.hashes.iter().position(|it| it == hash);
            let removed = self.hashes.remove(place.ok_or("the user has no such password")?);
            self.removed.extend((!self.was_reset).then_some(removed));
        }
        Ok(())
    }

    pub(super) fn has_password(&self, password: &[u8]) -> bool {
        self.has_hash(&hash_of(password))
    }

    /// Whether `default` has the password in a gateway's file, whose SHA-256 is `hash`.
    pub(super) fn admits_file(&self, hash: [u8; 32]) -> bool {
        let hash = hex::encode(hash);
        self.has_hash(&hash) || !self.was_reset && !self.removed.contains(&hash)
    }

    /// No other user has a file, and so need remember what it has lost.
    pub(super) fn forget_file(&mut self) {
        (self.was_reset, self.removed) = Default::default();
    }

    fn has_hash(&self, offered: &str) -> bool {
        self.hashes.iter().any(|hash| hash.as_bytes().ct_eq(offered.as_bytes()).into())
    }

    /// What the user of this name may do. None if that is everything.
    pub fn access(&self, user: &str) -> Option<Access> {
        let is_forbidden = |(name, categories): &&(&str, Vec<&str>)| {
            let covers = |rule: &&String| match rule[1..].strip_prefix('@') {
                Some(category) => categories.contains(&category),
                None => rule[1..] == **name || name.split('|').next() == Some(&rule[1..]),
            };
            self.commands.iter().rfind(covers).is_none_or(|rule| rule.starts_with('-'))
        };
        let forbidden =
            COMMANDS.iter().filter(is_forbidden).map(|(name, _)| (*name).into()).collect();
        let Self { keys, channels, .. } = self.clone();
        let reaches_all = keys.contains(&("*".into(), true)) && channels.contains(&"*".into());
        Some(Access { user: user.into(), forbidden, keys, channels })
            .filter(|it| !reaches_all || !it.forbidden.is_empty())
    }

    /// The reply of `ACL GETUSER`.
    pub fn describe(&self) -> Reply {
        let [flags, _, keys, channels, commands] = self.parts();
        map([
            ("flags", Reply::Set(flags.into_iter().map(Reply::bulk).collect())),
            ("passwords", Reply::strings(self.hashes.clone())),
            ("commands", Reply::bulk(commands.join(" "))),
            ("keys", Reply::bulk(keys.join(" "))),
            ("channels", Reply::bulk(channels.join(" "))),
            ("selectors", Reply::Array(Vec::new())),
        ])
    }

    /// The rules for its flags, passwords, keys, channels and commands.
    fn parts(&self) -> [Vec<String>; 5] {
        let flags = [if self.is_on { "on" } else { "off" }]
            .into_iter()
            .chain(self.needs_no_password.then_some("nopass"));
        let key = |(pattern, writes): &(String, bool)| {
            format!("{}~{pattern}", if *writes { "" } else { "%R" })
        };
        let start =
            self.commands.first().is_none_or(|first| first != "+@all").then(|| "-@all".into());
        [
            flags.map(String::from).collect(),
            self.hashes.iter().map(|hash| format!("#{hash}")).collect(),
            self.keys.iter().map(key).collect(),
            self.channels.iter().map(|pattern| format!("&{pattern}")).collect(),
            start.into_iter().chain(self.commands.clone()).collect(),
        ]
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = self.parts();
        parts[0].extend(self.was_reset.then(|| "resetpass".into()));
        parts[0].extend(self.removed.iter().map(|hash| format!("#{hash} !{hash}")));
        output.write_str(&parts.concat().join(" "))
    }
}

fn put_last<T: PartialEq>(all: &mut Vec<T>, one: T) {
    all.retain(|it| *it != one);
    all.push(one);
}

fn hash_of(password: &[u8]) -> String {
    hex::encode(digest(&SHA256, password))
}
