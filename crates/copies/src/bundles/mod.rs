//! A server as a holder: its *bundles* are the copies that cells' ledgers have bought for it.
//!
//! Leaders push those copies, and placement's shelf says which stay, and which are sent the new value after a
//! write. `holder` has the sessions. The server's cell answers
//! reads from [`Bundles::held`], once one of its `peers` has vouched for them. A peer keeps them while the
//! server restarts (`giving`, `taking`).
//!
//! Invariant: the copies take no more than the room that they were last given.

mod giving;
mod leaders;
mod peers;
mod taking;
#[cfg(test)]
mod tests;
mod wishing;

use std::collections::VecDeque;
use std::sync::Arc;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, probe};
use huddle_wire::bundles::{BundleCounts, GiftMessage};
use huddle_wire::copies::{Fence, GrantorSays, HolderSays, ToGrantor, ToHolder};
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;
use huddle_wire::policy::{ShelfReport, Summary};
use huddle_wire::replica::Voucher;
use huddle_wire::signs::Sign;
use huddle_wire::vouching::{FenceMessage, Finding, Process};
use huddle_wire::word::Vouchers;
use huddle_wire::{CellId, KeyHash, Map, RouterId, ServerId};

use self::giving::Giving;
use self::leaders::Leaders;
use self::peers::Peers;
use self::taking::Taking;
use self::wishing::Wishing;
use crate::holder::{Copies, Held, LIST_PAGE_COPIES_DEFAULT};
use crate::sharing::Lock;

/// The memory that a copy takes beyond what it counts toward the capacity. Derived from the sizes of its entries.
pub const MEMORY_OVERHEAD_BYTES: u64 = 256;
/// Measured: `journal/the-servers-share.md`.
const MISSES_MAX_DEFAULT: u8 = 16;
/// Hundreds of servers may hold a shared item. Derived: one read costs its cell about as much as the revocation did.
const SHARED_MISSES_MAX: u8 = 1;

/// The most memory that a server's bundles take. They take only what they hold.
#[derive(Clone, Copy, Debug)]
pub enum BundleMemory {
    /// As an operator has set it.
    Bytes(u64),
    /// It follows the capacity.
    ByCapacity {
        /// The memory of the whole machine.
        machine_bytes: u64,
    },
}

impl BundleMemory {
    /// Measured: bundles of a seventh of the data bring nearly all of their gain (`journal/real-proportions.md`).
    const CAPACITY_PART: u64 = 6;
    /// Small servers may fill their spare room with bundles.
    const USUAL_BYTES_MIN: u64 = 1 << 30;
    /// Guessed: the rest is for the index, and the data that is read often.
    const MACHINE_PART: u64 = 4;

    /// The limit on a server with that capacity.
    pub fn bytes(self, capacity_bytes: u64) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::ByCapacity { machine_bytes } => (capacity_bytes / Self::CAPACITY_PART)
                .max(Self::USUAL_BYTES_MIN)
                .min(machine_bytes / Self::MACHINE_PART),
        }
    }
}

/// How a server keeps its bundles.
#[derive(Clone, Copy, Debug)]
pub struct BundleConfig {
    /// The most memory that they take.
    pub memory: BundleMemory,
    /// How many copies it lists in one message.
    pub list_page_copies: usize,
    /// So many reads of a revoked copy go on to its owner, before the rest wait for the new value.
    pub misses_max: u8,
}

impl Default for BundleConfig {
    fn default() -> Self {
        Self {
            memory: BundleMemory::ByCapacity { machine_bytes: u64::MAX },
            list_page_copies: LIST_PAGE_COPIES_DEFAULT,
            misses_max: MISSES_MAX_DEFAULT,
        }
    }
}

/// One server's copies. Hand it inputs, call [`Bundles::advance`], and drain [`Bundles::poll_message`],
/// [`Bundles::poll_fence_message`] and [`Bundles::take_signs`].
pub struct Bundles {
    copies: Copies,
    held: Arc<Lock<Held>>,
    leaders: Leaders,
    peers: Peers,
    config: BundleConfig,
    map_version: u64,
    counts: BundleCounts,
    /// An answer goes to whoever asked, and the rest to the leader.
    outbox: VecDeque<(Option<ServerId>, ToGrantor)>,
    giving: Giving,
    taking: Option<Taking>,
    wishing: Wishing,
    /// Since when it could have answered reads from further copies.
    fit_since: Option<Time>,
    gift_messages: VecDeque<(ServerId, GiftMessage)>,
}

impl Bundles {
    /// The id of `me` must be new each time. It has no room until it is given some.
    pub fn new(me: Process, config: BundleConfig) -> Self {
        let mut copies = Copies::new(me.id);
        copies.list_page_copies = config.list_page_copies;
        let held = copies.held();
        let (leaders, map_version, counts, outbox) = Default::default();
        let (giving, taking, fit_since, gift_messages) = Default::default();
        Self {
            copies,
            held,
            leaders,
            peers: Peers::new(me),
            config,
            map_version,
            counts,
            outbox,
            giving,
            taking,
            wishing: Wishing::default(),
            fit_since,
            gift_messages,
        }
    }

    /// What reads are answered from, on any thread.
    pub fn held(&self) -> &Arc<Lock<Held>> {
        &self.held
    }

    /// Says how much of the server's capacity its own items leave, and whether the copies may grow into that.
    pub fn set_room(&mut self, now: Time, free_bytes: u64, capacity_bytes: u64, may_grow: bool) {
        self.copies.keeper.may_grow = may_grow;
        // That includes the places of revoked copies, so their new values still fit.
        let taken_bytes = self.copies.keeper.shelf.bytes();
        let free_bytes = if may_grow { free_bytes } else { free_bytes.min(taken_bytes) };
        let memory_bytes = self.config.memory.bytes(capacity_bytes);
        let overhead_bytes = self.copies.len() as u64 * MEMORY_OVERHEAD_BYTES;
        let shelf = &mut self.copies.keeper.shelf;
        let mut room_bytes = free_bytes.min(memory_bytes.saturating_sub(overhead_bytes));
        let is_full = shelf.bytes() + overhead_bytes > memory_bytes / 8 * 7;
        self.counts.full_memory_bytes = is_full.then_some(memory_bytes);
        if planted::is_on(Bug::BundleBeyondCapacity) {
            room_bytes = room_bytes.max(shelf.bytes());
        }
        shelf.set_room(now, room_bytes);
        for item in shelf.take_dropped() {
            probe::hit("bundles: a copy gave way to owned items");
            self.copies.forget(item);
        }
    }

    /// Takes note of a read that was answered with `owned` items of the server's cell, and with these copies.
    pub fn count_read(
        &mut self,
        now: Time,
        summary: Option<&Summary>,
        owned: usize,
        lent: &[KeyHash],
    ) {
        if owned + lent.len() > 0 {
            self.counts.visits += u64::from(!lent.is_empty());
            self.counts.hits += lent.len() as u64;
            self.copies.keeper.shelf.read(now, summary, owned, lent);
            self.copies.note_used(now, lent);
        }
    }

    /// The copies that a write has revoked, and whose new value is on its way.
    pub fn awaited(&self) -> &SeededMap<KeyHash, u8> {
        &self.copies.keeper.awaited
    }

    /// Counts a read of the item, and says whether that should wait for its new value.
    pub fn should_await(&mut self, item: KeyHash) -> bool {
        let (shelf, awaited) = (&self.copies.keeper.shelf, &mut self.copies.keeper.awaited);
        awaited.get_mut(&item).is_some_and(|misses| {
            *misses = misses.saturating_add(1);
            *misses > self.config.misses_max || *misses > SHARED_MISSES_MAX && shelf.is_shared(item)
        })
    }

    /// Opens the next session, if the present one has no higher number than this.
    fn end_sessions(&mut self, now: Time, number: u32) {
        if number >= self.copies.session().number {
            self.copies.handle_fence(now, Fence { number, ..self.copies.session().fence() });
        }
    }

    /// Its server's cutoff holds reads back.
    pub fn note_full(&mut self, now: Time) {
        self.copies.note_full(now);
    }

    /// The process that it belongs to.
    pub fn process(&self) -> Process {
        self.peers.me()
    }

    /// Any message has come from the server, which may be a peer.
    #[inline]
    pub fn hear(&mut self, server: ServerId) {
        self.peers.hear(server);
    }

    /// Has the next advance begin the round of greetings that is due by `horizon`.
    pub fn hasten_round(&mut self, horizon: Time) {
        self.peers.hasten_round(horizon);
    }

    /// What to add to the answer to that peer's check.
    pub fn voucher(&self, peer: ServerId) -> Voucher {
        Voucher { process: self.peers.me().id, fenced: self.peers.fenced(peer) }
    }

    /// The same for a router that takes this server for a witness.
    pub fn vouchers(&self) -> Option<Vouchers> {
        self.peers.vouchers()
    }

    /// The processes whose word it takes, each with the revision since which it has been named.
    pub fn named_peers(&self) -> [Option<(RouterId, u32)>; 2] {
        self.peers.named_processes()
    }

    /// Ends the sessions that a peer has fenced. Returns the revision since which that has been named, if it is.
    pub fn take_voucher(&mut self, now: Time, voucher: Voucher) -> Option<u32> {
        self.take_fenced(now, voucher.fenced);
        self.peers.named_since(voucher.process)
    }

    fn take_fenced(&mut self, now: Time, number: u32) {
        if !planted::is_on(Bug::IgnorePeersFence) {
            self.end_sessions(now, number);
        }
    }

    /// Takes a peer's greeting, or an owner's request to this process.
    pub fn handle_fence_message(&mut self, now: Time, from: ServerId, message: FenceMessage) {
        let me = self.peers.me();
        match message {
            FenceMessage::Present { process, holds, fenced, wants_answer } => {
                self.take_fenced(now, fenced);
                self.peers.handle_present(process, holds, wants_answer);
            }
            FenceMessage::Ask { owner, process, holder, through, is_sure }
                if process == me && holder != me.server =>
            {
                let misdirected = self.leaders.heard(owner, from, Some(from));
                self.outbox.extend(misdirected.map(|message| (None, message)));
                let was_fenced = self.peers.fenced(holder) >= through;
                // A new fence is reported to all owners.
                let finding = match self.peers.handle_ask(now, holder, through, is_sure) {
                    true => was_fenced.then_some(Finding::Fenced { by: me.id, through }),
                    false => Some(Finding::Watched),
                };
                if let Some(finding) = finding {
                    let report = FenceMessage::Report { owner, holder, finding };
                    self.peers.messages.push_back((from, report));
                }
            }
            FenceMessage::Ask { .. } | FenceMessage::Report { .. } => {}
        }
    }

    /// Takes a message from a replica of a cell.
    pub fn handle_message(&mut self, now: Time, from: ServerId, mut message: ToHolder) {
        let (cell, session, mut leader) = (message.cell, self.copies.session(), Some(from));
        match &mut message.body {
            GrantorSays::Invite | GrantorSays::Push(..) if message.session != session => {
                let accept = ToGrantor::new(cell, session, HolderSays::Accept);
                self.outbox.extend((!self.copies.is_closed).then_some((Some(from), accept)));
            }
            GrantorSays::Push(..) => self.counts.pushed += 1,
            GrantorSays::Grant(_, Some(copy)) => {
                self.counts.refilled += u64::from(copy.stored.is_some())
            }
            GrantorSays::Revoke(items) => {
                probe::hit("bundles: a copy was revoked");
                items.retain(|_| !planted::is_on(Bug::BundleKeepsRevoked));
            }
            GrantorSays::NotLeader(other) => leader = *other,
            _ => {}
        }
        let misdirected = self.leaders.heard(cell, from, leader);
        self.outbox.extend(misdirected.map(|message| (None, message)));
        let answers = self.copies.handle_message(now, message);
        self.outbox.extend(answers.into_iter().map(|answer| (Some(from), answer)));
    }

    /// Ends its session, because the server is about to stop or to leave its seat.
    pub fn close(&mut self, now: Time) {
        self.outbox.extend(self.copies.close(now).into_iter().map(|it| (None, it)));
        self.peers.greet_all();
    }

    /// Follows the map and its peers, which have `seats` in `cell`. It asks again for the copies of an earlier session.
    pub fn advance(&mut self, now: Time, map: &Map, (cell, seats): (CellId, [ServerId; 3])) {
        self.peers.follow_seats(seats);
        let is_round = self.peers.advance(now, self.copies.may_hold());
        let revision = self.peers.naming().revision;
        if is_round || revision != self.copies.revision() {
            self.outbox.extend(self.copies.rename(revision).into_iter().map(|it| (None, it)));
        }
        let seat = seats.iter().position(|&it| it == self.peers.me().server).unwrap_or(0);
        self.advance_giving(now, seats);
        self.advance_taking(now, cell, seat);
        for (holder, finding) in std::mem::take(&mut self.peers.findings) {
            for (owner, _) in map.live_cells().filter(|it| it.0 != cell) {
                let report = FenceMessage::Report { owner, holder, finding };
                let to = self.leaders.guess(map, owner, seat);
                self.peers.messages.extend(to.map(|to| (to, report)));
            }
        }
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            self.copies.follow_map(map);
        }
        if self.copies.due() <= now {
            self.outbox.extend(self.copies.take_messages(now).into_iter().map(|it| (None, it)));
        }
        self.send_wishes(now);
    }

    /// Asks the owners for the copies that its bundles' twins lack.
    fn send_wishes(&mut self, now: Time) {
        for wish in self.copies.keeper.shelf.take_wishes() {
            if let Some(owner) = self.held.read().owner_of(wish.hash) {
                self.wishing.add(owner, wish);
            }
        }
        for (cell, wishes) in self.wishing.take(now) {
            probe::hit("bundles: a holder wished for a twin");
            let (session, body) = (self.copies.session(), HolderSays::Wish(wishes));
            self.outbox.push_back((None, ToGrantor::new(cell, session, body)));
        }
    }

    /// The next message, and the server to send it to.
    pub fn poll_message(&mut self, now: Time, map: &Map) -> Option<(ServerId, ToGrantor)> {
        loop {
            let (to, message) = self.outbox.pop_front()?;
            if let Some(to) = to.or_else(|| self.leaders.ask(now, map, &message)) {
                return Some((to, ToGrantor { naming: Some(self.peers.naming()), ..message }));
            }
        }
    }

    /// The same, for fences.
    pub fn poll_fence_message(&mut self) -> Option<(ServerId, FenceMessage)> {
        self.peers.messages.pop_front()
    }

    /// The same, for bundles that change hands.
    pub fn poll_gift(&mut self) -> Option<(ServerId, GiftMessage)> {
        self.gift_messages.pop_front()
    }

    /// Whether there are signs or wishes for the next advance.
    pub fn have_reads_left_news(&self) -> bool {
        self.copies.keeper.shelf.has_news()
    }

    /// What routers are to hear.
    pub fn take_signs(&mut self) -> Vec<Sign> {
        self.copies.keeper.shelf.take_news()
    }

    /// What the market is to hear, about once a second.
    pub fn report(&mut self, now: Time) -> ShelfReport {
        self.copies.keeper.shelf.report(now)
    }

    /// When [`Self::advance`] is next due.
    pub fn poll_timeout(&self) -> Time {
        if self.outbox.is_empty() && self.gift_messages.is_empty() {
            let taking = self.taking.as_ref().map_or(Time::NEVER, Taking::poll_timeout);
            self.copies
                .due()
                .min(self.peers.poll_timeout())
                .min(self.giving.poll_timeout())
                .min(self.wishing.poll_timeout())
                .min(taking)
        } else {
            Time::ZERO
        }
    }

    /// Its size and totals.
    pub fn counts(&self) -> BundleCounts {
        let (copies, revoked) = (self.copies.len() as u64, self.copies.revoked());
        let bytes = self.copies.bytes() + copies * RECORD_OVERHEAD_BYTES;
        BundleCounts { copies, bytes, revoked, fences: self.copies.fences(), ..self.counts }
    }
}
