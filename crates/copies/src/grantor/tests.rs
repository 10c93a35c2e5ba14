//! One leader, and hundreds of servers that ask for every new value.

use bytes::Bytes;
use huddle_wire::copies::{Session, ToHolder, Wanted};
use huddle_wire::snapshot::Age;
use huddle_wire::{Homes, Map, Promised, Seats, Settings};

use super::*;

const SERVERS: u32 = 400;

struct Owner {
    now: Time,
    grantor: Grantor,
    map: Map,
    revocations: usize,
}

impl Owner {
    /// Every server holds each of the keys.
    fn new(keys: &[&'static str]) -> Self {
        let grantor = Grantor::new(Time::ZERO, (CellId(0), 1, 0), [].into_iter());
        let mut owner = Self { now: Time::ZERO, grantor, map: map(), revocations: 0 };
        for key in keys {
            (0..SERVERS).for_each(|server| owner.hear(server, fill(key)));
            owner.settle(key);
        }
        owner
    }

    fn hear(&mut self, server: u32, body: HolderSays) {
        let session = Session { holder: RouterId(server.into()), number: 1, panels: 0 };
        let (from, cell) = (Address::Server(ServerId(server)), CellId(0));
        let message = ToGrantor { cell, session, body };
        self.grantor.handle_message(self.now, from, message, &Fences::default());
    }

    fn write(&mut self, key: &'static str, gap: Duration) {
        self.grantor.revoke(self.now, &[KeyHash::of(key.as_bytes())], drop);
        self.now = self.now + gap;
        self.settle(key);
    }

    fn settle(&mut self, key: &'static str) {
        while let Some(action) = self.grantor.poll_action() {
            if let Action::Tell(Address::Server(server), message) = action
                && let ToHolder { place, body: GrantorSays::Revoke(_), .. } = message
            {
                self.revocations += 1;
                self.hear(server.0, HolderSays::Dropped(place));
                self.hear(server.0, fill(key));
            }
        }
        let (now, mut changes) = (self.now, Vec::new());
        self.grantor.advance(now, &self.map, &Fences::default());
        self.grantor.propose(|change| {
            changes.push(change);
            true
        });
        changes.into_iter().for_each(|change| self.grantor.handle_applied(now, change));
        for wish in self.grantor.take_wishes(|_| true) {
            self.grantor.grant(
                now,
                wish,
                Some(huddle_wire::copies::Granted {
                    stored: Some(Bytes::new()),
                    age: Age::default(),
                    expires_at: UnixMillis::NEVER,
                    changes: Vec::new(),
                }),
                |_| Vec::new(),
            );
        }
    }

    fn holders(&self, key: &str) -> usize {
        self.grantor.holders(KeyHash::of(key.as_bytes())).count()
    }
}

fn map() -> Map {
    Map {
        version: 1,
        format_version: huddle_wire::version::WIRE_VERSION,
        servers: Vec::new(),
        cells: Vec::new(),
        coordinator: Seats::new(1, [0, 1, 2].map(ServerId)),
        homes: Homes::even(1),
        settings: Settings::default(),
        capacity_serial: 0,
        promised: Promised::at_founding(&Settings::default(), 0),
        losses: Default::default(),
        is_budget_ordered: false,
        ancestry: Default::default(),
        seating: Default::default(),
        places_by_tag: true,
        ordered: Default::default(),
        service: Default::default(),
    }
}

fn fill(key: &'static str) -> HolderSays {
    HolderSays::Fill(vec![Wanted { key: key.into(), version: None, revoked: None }])
}

#[test]
fn a_best_seller_that_is_often_written_costs_its_leader_a_bounded_number_of_revocations() {
    let mut owner = Owner::new(&["hot", "quiet"]);
    let mut second = || {
        (0..30).for_each(|_| owner.write("hot", Duration::from_secs(1) / 30));
        std::mem::take(&mut owner.revocations)
    };
    let each_second = [(); 6].map(|()| second());
    assert!(each_second[3..].iter().all(|it| (3500..=4200).contains(it)), "{each_second:?}");
    assert_eq!(owner.holders("quiet"), SERVERS as usize);
}

#[test]
fn one_that_is_written_less_often_keeps_all_its_holders() {
    let mut owner = Owner::new(&["warm"]);
    (0..50).for_each(|_| owner.write("warm", Duration::from_millis(125)));
    assert_eq!(owner.holders("warm"), SERVERS as usize);
}

#[test]
fn each_repeat_of_a_report_reaches_two_heralds_that_have_not_been_tried() {
    use huddle_wire::copies::{Ending, Fence, Place, Silence};
    use huddle_wire::{CellEntry, CellStage};

    let entry =
        CellEntry { seats: map().coordinator, stage: CellStage::Active, founding_slots: None };
    let map = Map { cells: vec![entry; 8], ..map() };
    let (cell, last) = (CellId(8), Place { term: 1, position: 0 });
    let mut outbox =
        actions::Outbox { cell, last, actions: Default::default(), to_itself: Vec::new() };
    let report = (Ending { fence: Fence { counter: 0, number: 1 }, panels: 1 }, Silence::Long);
    let (mut reports, mut counts) = (reports::Reports::default(), Vec::new());
    let mut tried = std::collections::BTreeSet::new();
    for _ in 0..=reports::REPEAT_TICKS_MAX {
        reports.renew([report].into(), &map, &mut outbox);
        if !outbox.actions.is_empty() {
            for action in outbox.actions.drain(..) {
                let Action::Send { to, .. } = action else { panic!("{action:?}") };
                tried.insert(to);
            }
            counts.push(tried.len());
        }
    }
    assert_eq!(counts, [2, 4, 6, 8]);
}
