//! `CONFIG GET` and `CONFIG SET`.

use bytes::Bytes;
use huddle_commands::{Error, Reply};
use huddle_redis::Right;
use huddle_redis::resp::map;
use huddle_redis::tasks::ConfigRequest;

use crate::gateway::Gateway;

pub fn run(arguments: &[Bytes], right: Right, gateway: &Gateway) -> Result<Reply, Error> {
    let Gateway { args, slow_log, .. } = gateway;
    let mut own = vec![
        ("maxclients", args.max_clients.to_string()),
        ("cluster-enabled", if args.cluster_mode { "yes" } else { "no" }.into()),
    ];
    own.extend(slow_log.settings());
    match ConfigRequest::parse(arguments, own)? {
        ConfigRequest::Get(wanted) => {
            Ok(map(wanted.into_iter().map(|(name, value)| (name, Reply::bulk(value)))))
        }
        ConfigRequest::Set(changes) if !changes.is_empty() && right < Right::Operator => {
            Err("NOPERM the slow log's settings need the operator's password".into())
        }
        ConfigRequest::Set(changes) => {
            changes.into_iter().for_each(|(setting, value)| slow_log.set(setting, value));
            Ok(Reply::OK)
        }
    }
}
