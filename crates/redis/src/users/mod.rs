//! Users, as Redis's `ACL` has them. The cluster's map keeps their rules, and each gateway enforces them.
//!
//! `default` is whoever has the gateway's own password, until a rule ends that, or needs none. No rule binds a
//! client that has shown a separate operator's password, so users can always be mended.

mod categories;
mod rules;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::words::{echoed, is, unknown_subcommand};
use huddle_commands::{Access, Error, Reply};
use huddle_wire::service::{Change, User};

pub use crate::settings::DEFAULT;
use crate::settings::{Login, Right};
use crate::table::{Action, Spec, TaskKind};
use crate::tasks::ChannelRequest;
use categories::{CATEGORIES, COMMANDS, ruled_name};
pub use rules::Rules;

/// Guessed.
const NAME_BYTES_MAX: usize = 256;

/// All users, as of one map.
#[derive(Debug, Default)]
pub struct Users {
    stored: BTreeMap<String, User>,
    logins: BTreeMap<String, (Rules, Arc<Login>)>,
    /// How often each user's logins were made void.
    voids: BTreeMap<String, u64>,
}

impl Users {
    /// Prepares those that a map has.
    pub fn new(stored: BTreeMap<String, User>) -> Self {
        Self::default().followed_by(stored, false)
    }

    /// The same, in place of these. If these `were_stale`, the logins of each user that has changed are void, since
    /// they may have been made after that.
    pub fn followed_by(&self, stored: BTreeMap<String, User>, were_stale: bool) -> Self {
        let count = |name: &str| {
            let is_void = were_stale && self.stored.get(name) != stored.get(name);
            (name.to_owned(), self.voids.get(name).unwrap_or(&0) + u64::from(is_void))
        };
        let voids = stored.keys().map(|it| &it[..]).chain([DEFAULT]).map(count).collect();
        let mut users = Self { stored, voids, logins: BTreeMap::new() };
        let login = |(name, user): (&String, &User)| {
            let rules = Rules::of(&user.rules);
            let login = users.login(
                name,
                if name == DEFAULT { 0 } else { user.serial },
                rules.access(name),
            );
            (name.clone(), (rules, login))
        };
        users.logins = users.stored.iter().map(login).collect();
        users
    }

    fn login(&self, name: &str, serial: u64, access: Option<Access>) -> Arc<Login> {
        let serial = serial ^ self.voids.get(name).map_or(0, |it| it.reverse_bits());
        Arc::new(Login { name: name.into(), serial, access: access.map(Arc::new) })
    }

    /// `default`, while it has no rules.
    fn unruled(&self) -> Arc<Login> {
        self.login(DEFAULT, 0, None)
    }

    /// As the map has them.
    pub fn stored(&self) -> &BTreeMap<String, User> {
        &self.stored
    }

    /// What a client that has logged in may do now. None if its user has been deleted.
    pub fn renewed(&self, login: &Login) -> Option<Arc<Login>> {
        match self.logins.get(&login.name) {
            None => (login.name == DEFAULT).then(|| self.unruled()),
            Some((_, new)) => (new.serial == login.serial).then(|| new.clone()),
        }
    }

    /// The user, if it is on and this is one of its passwords. Without one, it must need none.
    pub fn log_in(&self, name: &[u8], password: Option<&[u8]>) -> Option<Arc<Login>> {
        let admits =
            |rules: &Rules| password.map_or(rules.needs_no_password, |it| rules.has_password(it));
        match self.logins.get(str::from_utf8(name).ok()?) {
            None => (name == DEFAULT.as_bytes() && password.is_none()).then(|| self.unruled()),
            Some((rules, login)) => (rules.is_on && admits(rules)).then(|| login.clone()),
        }
    }

    /// `default`, for whoever has the gateway's own password, whose SHA-256 is `hash`. None if that user is off, or
    /// has lost that password.
    pub fn usual(&self, hash: Option<[u8; 32]>) -> Option<Arc<Login>> {
        let Some((rules, login)) = self.logins.get(DEFAULT) else { return Some(self.unruled()) };
        let admits = hash.is_none_or(|it| rules.admits_file(it));
        (rules.is_on && admits).then(|| login.clone())
    }

    /// The reply of an `ACL` that needs nothing but the users, and the changes that the cluster must make first.
    pub fn carry_out(&self, words: &[Bytes]) -> Result<(Reply, Vec<Change>), Error> {
        let names = || {
            self.stored
                .keys()
                .map(|it| &it[..])
                .chain((!self.stored.contains_key(DEFAULT)).then_some(DEFAULT))
        };
        let change = |name: &str, new| Change::User {
            name: name.into(),
            old: self.stored.get(name).map(|it| it.rules.clone()),
            new,
        };
        let reply = match words {
            [verb, name, rules @ ..] if is(verb, "setuser") => {
                let name = checked_name(name)?;
                let mut rules = self.rules(name).unwrap_or_default().with(rules)?;
                if name != DEFAULT {
                    rules.forget_file();
                }
                return Ok((Reply::OK, vec![change(name, Some(rules.to_string()))]));
            }
            [verb, all @ ..] if is(verb, "deluser") && !all.is_empty() => {
                if all.iter().any(|name| name == DEFAULT) {
                    return Err("ERR The 'default' user cannot be removed".into());
                }
                // Only the cluster can confirm that a user doesn't exist.
                let named = BTreeSet::from_iter(all.iter().filter_map(|it| checked_name(it).ok()));
                let known = named.iter().filter(|&&name| self.stored.contains_key(name)).count();
                let changes = named.into_iter().map(|name| change(name, None)).collect();
                return Ok((Reply::count(known), changes));
            }
            [verb, name] if is(verb, "getuser") => {
                self.rules(checked_name(name)?).map_or(Reply::Null, |rules| rules.describe())
            }
            [verb] if is(verb, "users") => Reply::strings(names().map(String::from)),
            [verb] if is(verb, "list") => Reply::strings(
                names().filter_map(|name| Some(format!("user {name} {}", self.rules(name)?))),
            ),
            [verb] if is(verb, "cat") => Reply::strings(CATEGORIES.split(' ')),
            [verb, word] if is(verb, "cat") => {
                let category = CATEGORIES.split(' ').find(|it| is(word, it));
                let category =
                    category.ok_or_else(|| format!("ERR Unknown category '{}'", echoed(word)))?;
                Reply::strings(COMMANDS.iter().filter(|it| it.1.contains(&category)).map(|it| it.0))
            }
            [verb, name, command, words @ ..] if is(verb, "dryrun") => {
                let name = checked_name(name)?;
                let rules =
                    self.rules(name).ok_or_else(|| format!("ERR User '{name}' not found"))?;
                let spec = Spec::find(command).filter(|spec| spec.takes(words.len() + 1));
                let spec = spec.ok_or("ERR there is no such command with so many arguments")?;
                let checked =
                    rules.access(name).map_or(Ok(()), |access| check(&access, spec, words));
                checked.map_or_else(
                    |it| Reply::bulk(it.to_string().replacen("NOPERM ", "", 1)),
                    |()| Reply::OK,
                )
            }
            _ => return Err(unknown_subcommand("ACL", &words[0])),
        };
        Ok((reply, Vec::new()))
    }

    fn rules(&self, name: &str) -> Option<Rules> {
        let own = self.logins.get(name).map(|(rules, _)| rules.clone());
        own.or_else(|| (name == DEFAULT).then(|| Rules::of(Rules::USUAL)))
    }
}

/// Refuses a command that a user may not run with these words. It must have as many as it takes.
pub(crate) fn check(access: &Access, spec: &Spec, words: &[Bytes]) -> Result<(), Error> {
    if spec.right == Right::Unauthenticated {
        return Ok(());
    }
    access.check_command(ruled_name(spec, words.first().map(|verb| &verb[..])))?;
    match spec.action {
        Action::Task(TaskKind::Backup | TaskKind::Dump | TaskKind::Load) => {
            access.check_all_keys(spec.writes())
        }
        Action::Task(TaskKind::Channels(verb)) => {
            ChannelRequest::parse(verb, words).map_or(Ok(()), |it| it.check(access))
        }
        Action::Data(row) => access
            .check_keys(spec.keys_in(words).into_iter().flatten(), row.needs_right_to_write(words)),
        _ => access.check_keys(spec.keys_in(words).into_iter().flatten(), spec.writes()),
    }
}

fn checked_name(name: &[u8]) -> Result<&str, Error> {
    let is_plain =
        (1..=NAME_BYTES_MAX).contains(&name.len()) && name.iter().all(u8::is_ascii_graphic);
    let name = str::from_utf8(name).ok().filter(|_| is_plain);
    name.ok_or_else(|| {
        format!("ERR a user's name is at most {NAME_BYTES_MAX} characters, with no spaces").into()
    })
}
