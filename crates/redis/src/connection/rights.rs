//! Judges the queued commands again when the users have changed.
//!
//! A command is first judged as it is parsed, which may be long before its turn. Invariant: none begins by rules that
//! the gateway knows to have been replaced.

use std::sync::Arc;

use huddle_commands::{Access, Error};
use huddle_script::Part;
use huddle_wire::keyspace::unqualified;

use super::{Connection, Entry};
use crate::failure::aborted;
use crate::request::{Data, Request};
use crate::settings::Login;
use crate::table::Spec;
use crate::users::{self, Users};

impl Connection {
    /// Whether users' rules bind any of the queued commands, as they bind all but an operator's.
    pub fn has_ruled_commands(&self) -> bool {
        self.queue.iter().any(|entry| entry.login.is_some())
    }

    /// Fails the queued commands that their users may no longer run.
    #[inline]
    pub(super) fn review_rights(&mut self) {
        let version = self.session.logins().users_version();
        if std::mem::replace(&mut self.reviewed_version, version) == version {
            return;
        }
        let users = self.session.logins().users().unwrap_or_default();
        for place in 0..self.queue.len() {
            if let Err(error) = self.queue[place].judge_again(&users) {
                self.set_error(place, error);
            }
        }
    }
}

impl Entry {
    fn judge_again(&mut self, users: &Users) -> Result<(), Error> {
        match (&self.request, &self.login) {
            (request, _) if request.is_ready() => Ok(()),
            (Request::Unit(unit), _) if unit.is_transaction => {
                unit.logins.iter().try_for_each(|it| check_undiminished(it, users)).map_err(aborted)
            }
            (_, Some(login)) => self.judge_by(renewed(login, users)?.access.clone()),
            (_, None) => Ok(()),
        }
    }

    fn judge_by(&mut self, access: Option<Arc<Access>>) -> Result<(), Error> {
        if let Request::Unit(unit) = &mut self.request
            && let Some(Data::Parts(parts)) = &mut unit.data
            && let [Part::Eval(eval)] = &mut parts[..]
        {
            eval.access.clone_from(&access);
        }
        let (Some(access), Some(spec)) = (access, Spec::find(&self.name)) else { return Ok(()) };
        if let Request::Task(task) = &self.request {
            return users::check(&access, spec, &task.words);
        }
        access.check_command(spec.name)?;
        access.check_keys(self.request.keys().map(unqualified), spec.writes())
    }
}

/// A transaction doesn't keep its commands' words, so it can't tell whether it needs a right that has gone.
fn check_undiminished(login: &Login, users: &Users) -> Result<(), Error> {
    match (&renewed(login, users)?.access, &login.access) {
        (None, _) => Ok(()),
        (Some(new), Some(old)) if new.includes(old) => Ok(()),
        _ => Err(format!("NOPERM User {} lost rights before its turn came", login.name).into()),
    }
}

fn renewed(login: &Login, users: &Users) -> Result<Arc<Login>, Error> {
    users.renewed(login).ok_or_else(|| format!("NOPERM User {} was deleted", login.name).into())
}
