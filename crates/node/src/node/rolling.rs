//! A server's part in a roll: it says what it runs, and ends its process when the coordinator asks.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::Group;
use huddle_wire::coordination::Heartbeat;
use huddle_wire::peer::PeerMessage;
use huddle_wire::rolling::{Program, Stop};
use huddle_wire::version::made_up::MadeUp;
use huddle_wire::version::{Feature, FormatVersion, Supported};

use super::Node;

#[derive(Default)]
pub(super) struct Rolling {
    oldest_caller: Option<FormatVersion>,
    stop: Option<Stop>,
}

impl Node {
    /// Says which is the newest format of the oldest router or tool that is connected, from now on.
    pub fn set_oldest_caller(&mut self, format: Option<FormatVersion>) {
        self.rolling.oldest_caller = format;
    }

    /// Why the coordinator wants this process to end, if it does. For a wave, the shell should [`Node::resign`].
    /// An odd replica is closed and its disk given up, and the shell must exit at once.
    pub fn asked_stop(&self) -> Option<Stop> {
        self.rolling.stop
    }

    pub(super) fn obey_stop(&mut self, stop: Stop) {
        if let Stop::Odd(cell) = stop {
            if self.cell().is_none_or(|it| it.id() != cell) {
                return;
            }
            probe::hit("node: gave up a disk that differed from its peers'");
            self.replicas.close_for_good();
            self.replicas.storage.give_up(Group::Cell(cell));
        } else if self.rolling.stop.is_some() {
            return;
        }
        self.rolling.stop = Some(stop);
    }

    pub(super) fn program(&self, now: Time) -> Program {
        Program {
            release: Program::own_release(),
            versions: self.membership.identity.versions(),
            oldest_caller: self.rolling.oldest_caller,
            is_ready: self.is_ready(now) && self.rolling.stop.is_none(),
        }
    }

    /// Whether what it sends may use `feature`.
    fn may_send(&self, feature: Feature) -> bool {
        match planted::is_on(Bug::SendEarly) {
            true => Supported::by_this_build().newest.allows(feature),
            false => self.map().is_some_and(|map| map.formats.active.allows(feature)),
        }
    }

    pub(super) fn heartbeat_message(&self, heartbeat: Heartbeat) -> PeerMessage {
        match self.may_send(Feature::MadeUp) {
            true => PeerMessage::MadeUp(MadeUp(heartbeat.into())),
            false => PeerMessage::Heartbeat(heartbeat),
        }
    }
}
