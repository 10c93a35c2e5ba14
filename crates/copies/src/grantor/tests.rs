//! One leader, and a holder that is late.

use bytes::Bytes;
use huddle_wire::copies::{Session, ToHolder, Wanted};
use huddle_wire::snapshot::Age;
use huddle_wire::vouching::Process;

use super::*;

struct Owner {
    now: Time,
    grantor: Grantor,
}

impl Owner {
    fn hear(&mut self, server: u32, body: HolderSays) {
        let session = Session { holder: RouterId(server.into()), number: 1 };
        let (from, cell) = (ServerId(server), CellId(0));
        let holder = Process { server: from, folder: 0, id: session.holder };
        let naming = Some(Naming { revision: 0, holder, peers: [None; 2] });
        let message = ToGrantor { cell, session, naming, body };
        self.grantor.handle_message(self.now, from, message, &Fences::default());
    }

    fn settle(&mut self) {
        let (now, mut changes) = (self.now, Vec::new());
        self.grantor.advance(now, true);
        self.grantor.propose(|change| {
            changes.push(change);
            true
        });
        changes.into_iter().for_each(|change| self.grantor.handle_applied(now, change));
        for wish in self.grantor.take_wishes(|_, _| true) {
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
}

fn fill(key: &'static str) -> HolderSays {
    HolderSays::Fill(vec![Wanted { key: key.into(), version: None, revoked: None }])
}

/// The places of the revocations that it sends in so many ticks.
fn revocations_within(owner: &mut Owner, ticks: u32) -> Vec<Place> {
    let mut places = Vec::new();
    for _ in 0..ticks {
        owner.now = owner.now + TICK;
        owner.grantor.advance(owner.now, true);
        while let Some(action) = owner.grantor.poll_action() {
            if let Action::Tell(_, ToHolder { place, body: GrantorSays::Revoke(_), .. }) = action {
                places.push(place);
            }
        }
    }
    places
}

#[test]
fn a_late_holder_is_sent_few_repeats_unless_it_has_missed_some() {
    let grantor = Grantor::new(Time::ZERO, (CellId(0), 1, 0), [].into_iter());
    let (mut owner, keys) = (Owner { now: Time::ZERO, grantor }, ["a", "b", "c", "d", "e", "f"]);
    for key in keys {
        owner.hear(0, fill(key));
        owner.settle();
    }
    for key in &keys {
        let claim = owner.grantor.claim(&[KeyHash::of(key.as_bytes())]);
        owner.grantor.revoke(owner.now, [&claim]);
    }
    let all = revocations_within(&mut owner, 1);
    assert_eq!(all.len(), keys.len());
    assert_eq!(revocations_within(&mut owner, 2), [all[0], all[5]]);
    owner.hear(0, HolderSays::Dropped(all[5], Vec::new()));
    assert_eq!(revocations_within(&mut owner, 1), all[..5]);
}
