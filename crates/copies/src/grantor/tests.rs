//! One leader, and hundreds of servers that ask for every new value.

use bytes::Bytes;
use huddle_wire::copies::{Session, ToHolder, Wanted};
use huddle_wire::snapshot::Age;

use super::*;

const SERVERS: u32 = 400;

struct Owner {
    now: Time,
    grantor: Grantor,
    revocations: usize,
}

impl Owner {
    /// Every server holds each of the keys.
    fn new(keys: &[&'static str]) -> Self {
        let grantor = Grantor::new(Time::ZERO, (CellId(0), 1, 0), [].into_iter());
        let mut owner = Self { now: Time::ZERO, grantor, revocations: 0 };
        for key in keys {
            (0..SERVERS).for_each(|server| owner.hear(server, fill(key)));
            owner.settle(key);
        }
        owner
    }

    fn hear(&mut self, server: u32, body: HolderSays) {
        let session = Session { holder: RouterId(server.into()), number: 1 };
        let (from, cell) = (Address::Server(ServerId(server)), CellId(0));
        let message = ToGrantor::new(cell, session, body);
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
        self.grantor.advance(now, &Fences::default());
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
                    revision: 0,
                }),
                |_| Vec::new(),
            );
        }
    }

    fn holders(&self, key: &str) -> usize {
        self.grantor.holders(KeyHash::of(key.as_bytes())).count()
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
