//! The decisions of `huddle init`, without I/O.
//!
//! `init` asks servers for their [`FoundingStatus`], does what [`next_step`] says, and repeats. It
//! keeps nothing between steps, so it may be interrupted, run again, or run twice at once:
//!
//! 1. It waits until all three hosts of the coordinator answer and have heard from the founders,
//!    and until each empty host has run long enough for an existing cluster to have called it.
//! 2. It offers a random id to the first host, which keeps the first one that it is offered.
//! 3. It gives that id to all three. They start the coordinator, whose first entry is the map.
//! 4. It ends once two servers are members, so that losing one disk can't undo the founding.
//!
//! If any server belongs to a founded cluster, or a router seeks one there, it founds nothing. Its caller also waits
//! for every seed. It can't know of a cluster whose other servers and routers are all down or cut off.
//! It then founds another, with another id, and the two never mix.

use std::fmt;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::ServerId;
use huddle_wire::control::Control;
use huddle_wire::founding::{Affiliation, ClusterId, FoundingStatus, Stranger};

/// How long an empty host must have run before it is founded. Derived: a coordinator finds a server
/// silent after three seconds, and greets it within two more. The last second is slack.
pub const LISTEN_TIME: Duration = Duration::from_secs(6);

/// What `init` does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Ask again soon.
    Wait(Awaited),
    /// Send these orders, and then ask again.
    Send(Vec<(ServerId, Control)>),
    /// The cluster is founded.
    Done(ClusterId),
    /// A person must act first.
    Refuse(Obstacle),
}

/// What `init` is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// No server has answered.
    AnySeed,
    /// This host of the coordinator hasn't answered.
    Host(ServerId),
    /// This many founders haven't called the hosts.
    Founders(u32),
    /// A host started less than the listening time ago.
    Listening,
    /// One server is a member, and the others should follow.
    SecondMember,
}

/// Why `init` founds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These two servers name different hosts.
    HostsDiffer(ServerId, ServerId),
    /// These two servers have different ids.
    IdsDiffer((ServerId, ClusterId), (ServerId, ClusterId)),
    /// This server belongs to a founded cluster, and the hosts have not joined it.
    ExistingMember(ServerId, ClusterId),
    /// This server has data of a cluster whose id no server remembers.
    UnclaimedDisks(ServerId),
    /// This empty server is called on behalf of a founded cluster.
    Sought(ServerId, Stranger),
}

/// Decides from what servers have just said, with at most one status for each. `new_id` is random,
/// and is used only if no host has an id.
pub fn next_step(statuses: &[FoundingStatus], new_id: ClusterId, listen_time: Duration) -> Step {
    let listen_time =
        if planted::is_on(Bug::InitWithoutListening) { Duration::ZERO } else { listen_time };
    decide(statuses, new_id, listen_time).unwrap_or_else(|step| step)
}

/// Whether, after [`Step::Done`], the cluster is one that took the hosts in when they started on
/// empty folders. Whoever runs `init` on those most likely wants a new cluster, and hasn't got one.
pub fn have_hosts_only_joined(statuses: &[FoundingStatus]) -> bool {
    let started_empty = |status: &FoundingStatus| {
        status
            .affiliation
            .cluster_id()
            .is_none_or(|id| status.called_by.is_some_and(|it| it.1 == id))
    };
    let is_host = |status: &&FoundingStatus| status.hosts.iter().any(|it| it.id == status.server);
    match statuses.iter().filter(is_host).count() {
        0 => false,
        1 | 2 => statuses.iter().all(started_empty),
        _ => statuses.iter().filter(is_host).all(started_empty),
    }
}

/// Each check returns early, with `Err`, if it settles the step.
fn decide(
    statuses: &[FoundingStatus],
    new_id: ClusterId,
    listen_time: Duration,
) -> Result<Step, Step> {
    let agreed_id = agreed_id(statuses)?;
    let is_member = |status: &&FoundingStatus| matches!(status.affiliation, Affiliation::Member(_));
    let members: Vec<_> = statuses.iter().filter(is_member).collect();
    let is_founded = members.len() >= 2 || members.iter().any(|member| member.is_established);
    if let Some(id) = agreed_id.filter(|_| is_founded) {
        return Ok(Step::Done(id));
    }
    let hosts = hosts(statuses)?;
    let is_new = |host: &&FoundingStatus| host.affiliation == Affiliation::Empty;
    if hosts.iter().any(|host| is_new(host) && host.uptime < listen_time) {
        return Ok(Step::Wait(Awaited::Listening));
    }
    if let Some((member, id)) = members.first().zip(agreed_id) {
        let is_under_way = hosts.iter().any(|host| host.affiliation == Affiliation::Founding(id));
        return Ok(match is_under_way {
            true => Step::Wait(Awaited::SecondMember),
            false => Step::Refuse(Obstacle::ExistingMember(member.server, id)),
        });
    }
    if let Some((server, id)) = hosts.iter().find_map(|host| host.called_by) {
        return Ok(Step::Refuse(Obstacle::ExistingMember(server, id)));
    }
    if let Some(status) = statuses.iter().find(|it| it.has_unclaimed_disks) {
        return Ok(Step::Refuse(Obstacle::UnclaimedDisks(status.server)));
    }
    let mut callers = statuses.iter().filter_map(|it| Some((it.server, it.sought_by?)));
    if let Some((server, stranger)) =
        callers.find(|it| Some(it.1) != agreed_id.map(Stranger::Router))
        && !listen_time.is_zero()
    {
        return Ok(Step::Refuse(Obstacle::Sought(server, stranger)));
    }
    let missing = hosts.iter().map(|host| host.founders_missing).max().unwrap_or(0);
    if missing > 0 {
        return Ok(Step::Wait(Awaited::Founders(missing)));
    }
    if agreed_id.is_some() && hosts.iter().any(is_new) {
        probe::hit("init: passed on the id that a host had");
    }
    let recipients = if agreed_id.is_some() { &hosts[..] } else { &hosts[..1] };
    let cluster_id = agreed_id.unwrap_or(new_id);
    let order = |host: &&FoundingStatus| {
        (host.server, Control::Found { incarnation: host.incarnation, cluster_id })
    };
    Ok(Step::Send(recipients.iter().map(order).collect()))
}

/// The one id that servers have, if any has one.
fn agreed_id(statuses: &[FoundingStatus]) -> Result<Option<ClusterId>, Step> {
    let mut ids = statuses.iter().filter_map(|it| Some((it.server, it.affiliation.cluster_id()?)));
    let Some(first) = ids.next() else { return Ok(None) };
    match ids.find(|other| other.1 != first.1) {
        Some(other) => Err(Step::Refuse(Obstacle::IdsDiffer(first, other))),
        None => Ok(Some(first.1)),
    }
}

/// The statuses of the three hosts, in the order of their seats.
fn hosts(statuses: &[FoundingStatus]) -> Result<Vec<&FoundingStatus>, Step> {
    let host_ids = |status: &FoundingStatus| status.hosts.each_ref().map(|host| host.id);
    let first = statuses.first().ok_or(Step::Wait(Awaited::AnySeed))?;
    if let Some(other) = statuses.iter().find(|other| host_ids(other) != host_ids(first)) {
        return Err(Step::Refuse(Obstacle::HostsDiffer(first.server, other.server)));
    }
    let status_of =
        |id| statuses.iter().find(|it| it.server == id).ok_or(Step::Wait(Awaited::Host(id)));
    host_ids(first).into_iter().map(status_of).collect()
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AnySeed => write!(formatter, "a seed to answer"),
            Self::Host(id) => write!(formatter, "server {id}, which is one of the --coordinators"),
            Self::Founders(count) => write!(formatter, "{count} more of the --founders"),
            Self::Listening => write!(formatter, "calls from any cluster that exists already"),
            Self::SecondMember => write!(formatter, "the servers to save the first map"),
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::HostsDiffer(one, other) => write!(
                formatter,
                "servers {one} and {other} have different --coordinators: every server must name \
                 the same three, in the same order"
            ),
            Self::IdsDiffer((one, its_id), (other, other_id)) => write!(
                formatter,
                "server {one} belongs to cluster {its_id}, and server {other} to cluster \
                 {other_id}: start the one that is wrong on another folder"
            ),
            Self::UnclaimedDisks(server) => write!(
                formatter,
                "server {server} has data in a folder that has lost its identity. To recover that \
                 data, run huddle recover. To give it up, start it on an empty folder"
            ),
            Self::Sought(server, Stranger::Router(id)) => write!(
                formatter,
                "a gateway or client of cluster {id}, which was founded already, is calling server \
                 {server}. To recover that cluster, start its other servers on their own folders. \
                 To give it up, add --listen-for 0"
            ),
            Self::Sought(server, Stranger::EarlierRelease) => write!(
                formatter,
                "a process of an earlier release is calling server {server}, and may belong to a \
                 cluster that was founded already. Upgrade or stop it"
            ),
            Self::ExistingMember(server, id) => write!(
                formatter,
                "server {server} belongs to cluster {id}, which was founded already. To recover \
                 that cluster, start its other servers on their own folders. To give it up, start \
                 server {server} on an empty folder"
            ),
        }
    }
}
