//! A shelf whose server has no lease.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::copies::{Granted, Place};
use huddle_wire::policy::Terms;
use huddle_wire::snapshot::Age;

use super::*;

const ROOM_BYTES: u64 = 1 << 20;

#[test]
fn a_lapse_of_the_lease_loses_no_copy_that_is_being_written_and_admits_no_new_one() {
    let me = Process { server: ServerId(3), folder: 0, id: RouterId(1) };
    let (mut bundles, now) = (Bundles::new(me, BundleConfig::default()), Time { micros: 1 });
    let copy = Granted {
        stored: Some(Bytes::from_static(b"value")),
        age: Age::default(),
        expires_at: UnixMillis::NEVER,
        changes: Vec::new(),
        revision: 0,
    };
    let mut position = 0;
    let mut tell = |may_grow, body| {
        position += 1;
        let (session, place) = (bundles.copies.session(), Place { term: 1, position });
        bundles.set_room(now, ROOM_BYTES, ROOM_BYTES, may_grow);
        bundles.handle_message(
            now,
            ServerId(0),
            ToHolder { cell: CellId(0), session, place, body },
        );
        bundles.counts().copies
    };
    let push = |key: &'static str| GrantorSays::Push(key.into(), copy.clone(), Terms::default());
    assert_eq!([tell(true, push("a")), tell(true, push("b"))], [1, 2]);
    assert_eq!(tell(true, GrantorSays::Revoke(vec![KeyHash::of(b"a")])), 1);
    assert_eq!(tell(false, GrantorSays::Invite), 1);
    assert_eq!(tell(false, GrantorSays::Grant("a".into(), Some(copy.clone()))), 2);
    assert_eq!(tell(false, push("c")), 2);
}
