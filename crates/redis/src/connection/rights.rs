//! Judges the queued commands again when the users have changed.
//!
//! A command is first judged as it is parsed, which may be long before its turn. Invariant: none begins by rules that
//! the gateway knows to have been replaced, not even inside a transaction that is under way.

use std::sync::Arc;

use huddle_commands::{Access, Error, Reply};
use huddle_script::Part;
use huddle_wire::keyspace::unqualified;

use super::{Connection, Entry};
use crate::failure::aborted;
use crate::request::{Data, Member, Request, Task};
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
        match (&mut self.request, &self.login) {
            (request, _) if request.is_ready() => Ok(()),
            (Request::Unit(unit), _) if unit.has_acted || unit.has_run => {
                for (_, member) in &mut unit.members {
                    if let Some(Err(error)) = member.task().map(|task| judge_task(task, users)) {
                        *member = Member::Ready(Reply::Error(error));
                    }
                }
                Ok(())
            }
            (Request::Unit(unit), _) if unit.is_transaction => {
                unit.logins.iter().try_for_each(|it| check_undiminished(it, users)).map_err(aborted)
            }
            (Request::Task(task), _) => judge_task(task, users),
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
        access.check_command(spec.name)?;
        access.check_keys(self.request.keys().map(unqualified), spec.writes())
    }
}

fn judge_task(task: &Task, users: &Users) -> Result<(), Error> {
    let (Some(spec), Some(login)) = (task.spec, &task.settings.login) else { return Ok(()) };
    let login = renewed(login, users)?;
    login.access.as_ref().map_or(Ok(()), |access| users::check(access, spec, &task.words))
}

/// A transaction doesn't keep the words of its commands on keys, so it can't tell whether it needs a right that has gone.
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
