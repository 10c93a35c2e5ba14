//! `CONFIG GET` and `CONFIG SET`.

use huddle_commands::Reply;
use huddle_redis::resp::map;
use huddle_redis::tasks::ConfigRequest;
use huddle_redis::{Right, Task};
use huddle_wire::service::Service;

use super::{Replied, Setting, describe};
use crate::gateway::Gateway;

/// The cluster's settings are left out until it has been reached.
pub async fn run(task: &Task, setting: &Setting<'_>) -> Replied {
    let gateway @ Gateway { args, slow_log, passwords, .. } = &*setting.worker.gateway;
    let service = passwords.known.service();
    let mut own = vec![
        ("maxclients", args.max_clients.to_string()),
        ("cluster-enabled", if args.cluster_mode { "yes" } else { "no" }.into()),
    ];
    own.extend(
        service.as_deref().into_iter().flat_map(Service::settings).chain(slow_log.settings()),
    );
    match ConfigRequest::parse(&task.words, own)? {
        ConfigRequest::Get(wanted) => {
            Ok(map(wanted.into_iter().map(|(name, value)| (name, Reply::bulk(value)))))
        }
        ConfigRequest::Set(own, shared) if task.settings.right < Right::Operator => {
            let is_so = |change| service.as_ref().is_some_and(|service| service.has(change));
            match own.is_empty() && shared.iter().all(is_so) {
                true => Ok(Reply::OK),
                false => Err("NOPERM settings are changed with the operator's password".into()),
            }
        }
        ConfigRequest::Set(own, shared) => {
            if !shared.is_empty() {
                let changing = async {
                    gateway.change_service(&setting.client(task).await?, shared.clone()).await
                };
                let result = changing.await;
                tracing::info!(?shared, ?result, "passed on a change of settings");
                result.map_err(|error| describe(&error))?;
            }
            own.into_iter().for_each(|(setting, value)| slow_log.set(setting, value));
            Ok(Reply::OK)
        }
    }
}
