//! `CLIENT INFO`, and what an operator may see and do of the other connections.

use huddle_commands::Reply;
use huddle_commands::words::is;
use huddle_redis::resp::text;
use huddle_redis::tasks::{ClientFilter, ClientRequest};
use huddle_redis::{Right, Task};

use super::Done;
use crate::gateway::Gateway;
use crate::records::Record;

pub fn run(task: &Task, gateway: &Gateway, own: &Record) -> Done {
    own.state().settings = task.settings.clone();
    let mut ends_connection = false;
    let mut kill = |filters: &[ClientFilter], skips_self: bool| {
        let mut records = gateway.connections.all();
        records.retain(|it| {
            !(skips_self && it.id == own.id) && filters.iter().all(|filter| admits(filter, it))
        });
        // Its own connection gets the reply first.
        let (itself, others): (Vec<_>, Vec<_>) = records.iter().partition(|it| it.id == own.id);
        others.into_iter().for_each(|record| gateway.connections.kill(record));
        ends_connection = !itself.is_empty();
        tracing::info!(count = records.len(), by = %own.remote, "an operator closed connections");
        records.len()
    };
    let replied = match ClientRequest::parse(&task.words) {
        _ if !is(&task.words[0], "info") && task.settings.right < Right::Operator => {
            Err("NOPERM CLIENT LIST and CLIENT KILL need the operator's password".into())
        }
        Ok(ClientRequest::Info) => Ok(text(own.line())),
        Ok(ClientRequest::List(any_of)) => {
            let mut records = gateway.connections.all();
            records.retain(|record| any_of.iter().any(|filter| admits(filter, record)));
            Ok(text(records.iter().map(|record| record.line()).collect()))
        }
        Ok(ClientRequest::KillOne(filter)) => match kill(&[filter], false) {
            0 => Err("ERR No such client".into()),
            _ => Ok(Reply::OK),
        },
        Ok(ClientRequest::Kill { filters, skips_self }) => {
            Ok(Reply::count(kill(&filters, skips_self)))
        }
        Err(error) => Err(error),
    };
    Done { ends_connection, ..Reply::from(replied).into() }
}

fn admits(filter: &ClientFilter, record: &Record) -> bool {
    match filter {
        ClientFilter::Id(id) => record.id == *id,
        ClientFilter::Remote(address) => address.parse() == Ok(record.remote),
        ClientFilter::Local(address) => address.parse() == Ok(record.local),
        ClientFilter::OlderThan(age) => record.opened_at.elapsed() >= *age,
        ClientFilter::User(name) => record.state().settings.user() == name,
        ClientFilter::Subscribes(does) => record.state().is_subscribed == *does,
        ClientFilter::Every(is_met) => *is_met,
    }
}
