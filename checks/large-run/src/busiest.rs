//! Says which servers are busiest in each second, and with what. One full machine can stop a whole cluster.

use std::fmt::{Debug, Write as _};
use std::io::Write as _;
use std::time::Duration;

use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::ReplicaMessage::Linked;
use rustc_hash::FxHashMap;

use crate::machine::Address;

const SERVERS_SHOWN: usize = 4;
const KINDS_SHOWN: usize = 8;
/// A message's kind is at most this many names, from so much of the start of its `Debug` form.
const NAMES_MAX: usize = 3;
const TEXT_BYTES: usize = 80;
const WRAPPERS: [&str; 8] =
    ["Peer", "Cell", "CellId", "ServerId", "Some", "None", "Time", "Message"];

/// Messages that were sent or received, by their kind: how many, and their price in the network.
#[derive(Default)]
pub(crate) struct Kinds(FxHashMap<String, (u64, u64)>);

impl Kinds {
    pub fn count(&mut self, message: &dyn Debug, price: u64) {
        let mut start = [0; TEXT_BYTES];
        // It fails once the array is full, which ends the formatting early.
        _ = write!(&mut start[..], "{message:?}");
        let text = String::from_utf8_lossy(&start);
        let words = text.split_inclusive(|it: char| !it.is_alphabetic());
        let whole = words.filter_map(|word| word.strip_suffix(|it: char| !it.is_alphabetic()));
        let names = whole.filter(|it| it.starts_with(char::is_uppercase) && !WRAPPERS.contains(it));
        self.add(Vec::from_iter(names.take(NAMES_MAX)).join("."), (1, price));
    }

    fn add(&mut self, name: String, (count, price): (u64, u64)) {
        let sum = self.0.entry(name).or_default();
        *sum = (sum.0 + count, sum.1 + price);
    }

    /// The dearest, as a mean of so many servers, with their share of a full-speed network.
    fn describe(&self, shown: usize, servers: u64) -> String {
        let mut kinds = Vec::from_iter(&self.0);
        kinds.sort_unstable_by_key(|&(name, it)| (std::cmp::Reverse(it.1), name));
        let counts = kinds.iter().take(shown).map(|(name, (count, price))| {
            format!("{} {name} {:.1}%", count / servers, (price / servers) as f64 / 1e4)
        });
        Vec::from_iter(counts).join(", ")
    }
}

/// The part of a message that names its kind.
pub(crate) fn gist(message: &PeerMessage) -> &dyn Debug {
    match message {
        PeerMessage::ToGrantor(it) => &it.body,
        PeerMessage::ToHolder(it) => &it.body,
        PeerMessage::Cell { message: CellMessage::Replica(Linked { body, .. }), .. } => body,
        PeerMessage::Look(it) => &it.body,
        _ => message,
    }
}

/// One second of one server.
pub(crate) struct Second {
    pub address: Address,
    pub leads: bool,
    /// The process's, and its machine's network's.
    pub work: [Duration; 2],
    pub kinds: Kinds,
}

/// A line for the mean leader, one for the mean of the others, and one for each of the busiest.
pub(crate) fn describe(mut servers: Vec<Second>) -> String {
    let mean = |(leads, role)| {
        let some = Vec::from_iter(servers.iter().filter(|it| it.leads == leads));
        let (mut all, count) = (Kinds::default(), some.len().max(1) as u64);
        some.iter().flat_map(|it| &it.kinds.0).for_each(|(name, &it)| all.add(name.clone(), it));
        let work = |part: usize| some.iter().map(|it| it.work[part]).sum::<Duration>();
        let [own, network] = [0, 1].map(|part| work(part).as_millis() as u64 / 10 / count);
        let kinds = all.describe(3 * KINDS_SHOWN, count);
        format!("  the mean {role}, {own}% and its network {network}%: {kinds}")
    };
    let mut text = [(true, "leader"), (false, "follower")].map(mean).join("\n");
    servers.sort_unstable_by_key(|it| (std::cmp::Reverse(it.work[0].max(it.work[1])), it.address));
    for Second { address, leads, work, kinds } in servers.iter().take(SERVERS_SHOWN) {
        let [own, network] = work.map(|it| it.as_millis() / 10);
        let (role, kinds) =
            (if *leads { "leader" } else { "server" }, kinds.describe(KINDS_SHOWN, 1));
        _ = write!(text, "\n  {role} {address}, {own}% and its network {network}%: {kinds}");
    }
    text
}
