//! Frames decode to what was encoded, without copying values, and damaged ones never panic.

use std::fmt::Debug;

use bytes::{Buf, Bytes};
use huddle_base::UnixMillis;
use huddle_wire::ask::{Ask, Told};
use huddle_wire::codec::{LENGTH_BYTES, Message, SendBuffer};
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::cutoff::{Cutoffs, Rank};
use huddle_wire::data::*;
use huddle_wire::framed::Span;
use huddle_wire::snapshot::{Age, Dates, Entry, Origin, Repeat};
use huddle_wire::stamps::{AsOf, ReplyStamps, Stamp};
use huddle_wire::step::{Call, CommandNumber};
use huddle_wire::{CellId, MoveId, RequestId, ServerId};

const STAMP: Stamp = Stamp { counter: std::num::NonZeroU64::MAX, count: 300 };
const PROOF: Option<MoveId> = Some(MoveId { target: CellId(300), number: 1 << 40 });

fn read_request() -> Request {
    let summary = Some(Default::default());
    let call = Call { command: CommandNumber(300), words: vec!["size".into()] };
    let asks = [&[][..], &[Ask::Call { call, needs_leader: true, seed: 9 }, Ask::Record]]
        .into_iter()
        .collect();
    let read = Read {
        repeat: Some(Box::new(Repeat { since: Some(300), ..Repeat::default() })),
        borrow: Some(Default::default()),
        as_of: Some(Box::new(AsOf {
            target: STAMP,
            known: vec![None, Some(Entry { cell: CellId(2), index: 9 })],
        })),
        mode: ReadMode::Checked,
        wants_values: true,
        keys: ["colour", ""].iter().collect(),
        proofs: vec![(1, PROOF.unwrap())],
        asks,
        reply_bytes_max: 70_000,
        summary,
    };
    Request {
        id: RequestId(7),
        cell: CellId(2),
        history: 5,
        sent: Default::default(),
        rank: Rank::ONE,
        body: RequestBody::Read(read),
    }
}

fn reply(body: ReplyBody) -> Reply {
    Reply {
        id: RequestId(7),
        term: 3,
        leader: Some(ServerId(5)),
        load: 900,
        waited_millis: 300,
        floor: huddle_wire::enrolment::Floor { epoch: 500, is_sealed: true },
        cutoffs: Some(Cutoffs { reads: Rank::ONE, ..Cutoffs::OPEN }),
        body,
    }
}

fn read_reply() -> Reply {
    let mut block = Vec::new();
    let mut value =
        |length| Answer::Framed { span: Span::append(&mut block, &vec![length as u8; length]) };
    let answers = vec![
        value(2050),
        Answer::Absent,
        value(0),
        value(9),
        Answer::Redirect(Redirect::Moved { cell: CellId(4), proof: PROOF }),
        value(1500),
        Answer::Present,
        Answer::NotAString,
        Answer::Told {
            exists: true,
            told: vec![Told::Reply("large".into()), Told::Reply("".into())],
        },
        Answer::Told { exists: true, told: vec![Told::Reply("small".into())] },
        Answer::Unchanged,
        Answer::Again,
        Answer::AskLeader,
        Answer::InDoubt,
    ];
    reply(ReplyBody::Read {
        looks: [(1, huddle_wire::ServerId(9))].into(),
        word: Default::default(),
        lent: Some(Box::new(huddle_wire::bundles::Lent {
            witnesses: Some([None, Some(huddle_wire::RouterId(7))]),
            apart: vec![1],
            session: Default::default(),
            time: UnixMillis(-1),
            together: huddle_wire::bundles::Together::All,
            expires_at: UnixMillis::NEVER,
            copies: vec![(0, Origin { cell: CellId(300), age: Age { changed: 9 } })],
        })),
        stamps: Some(Box::new(ReplyStamps {
            through: Some(STAMP),
            copies: vec![(0, STAMP)],
            ..Default::default()
        })),
        answers,
        framed: block.into(),
        dates: Dates { applied: 700, age: Age { changed: 9 }, ..Dates::default() },
    })
}

fn check<M: Message + Debug + PartialEq>(message: M) {
    let frame = message.to_bytes();
    assert_eq!(M::decode(frame.clone()), Ok(message));
    assert!(M::decode([&frame[..], b"\0"].concat().into()).is_err());
    for position in 0..frame.len() {
        assert!(M::decode(frame.slice(..position)).is_err());
        for byte in [0, 1, 0x7f, 0xff] {
            let mut damaged = frame.to_vec();
            damaged[position] = byte;
            let _ = M::decode(damaged.into());
        }
    }
}

#[test]
fn data_frames_round_trip_and_reject_any_other_length() {
    check(Request { body: RequestBody::Commit(CommitRequest::Mark.into()), ..read_request() });
    check(read_request());
    check(read_reply());
    check(reply(ReplyBody::Refused(Refusal::NotLeader)));
}

#[test]
fn a_heading_is_read_without_the_keys_and_only_a_read_has_a_rank() {
    let read = read_request();
    let heading = Heading { id: read.id, sent: read.sent, rank: read.rank };
    // A byte each for the kind, id, cell, history, mode and stamp, and two for the rank.
    const HEADING_BYTES: usize = 8;
    assert_eq!(Heading::of(&read.to_bytes()[..HEADING_BYTES]), Ok(heading));
    assert!((0..HEADING_BYTES).all(|it| Heading::of(&read.to_bytes()[..it]).is_err()));
    let commit = Request { body: RequestBody::Commit(CommitRequest::Mark.into()), ..read };
    assert_eq!(Heading::of(&commit.to_bytes()), Ok(Heading { rank: Rank::FIRST, ..heading }));
}

#[test]
fn values_of_any_form_are_decoded_as_one_block_of_their_frame_which_is_what_redis_would_send() {
    let (mut message, long) = (read_reply(), "x".repeat(20_000));
    let ReplyBody::Read { answers, framed, .. } = &mut message.body else { unreachable!() };
    let mut block = Vec::new();
    let [a, b, _, c] = ["a", "", "unused", "c"]
        .map(|it| Answer::Framed { span: Span::append(&mut block, it.as_bytes()) });
    let [d, e, f] =
        ["d", "0123456789", &long].map(|it| Answer::Value { value: it.to_owned().into() });
    (*answers, *framed) = (vec![a, Answer::Absent, b, c.clone(), d, e, f, c], block.into());

    let frame = message.to_bytes();
    let ReplyBody::Read { answers, framed, .. } = Reply::decode(frame.clone()).unwrap().body else {
        unreachable!()
    };
    let expected = format!("$1 a $0  $1 c $1 d $10 0123456789 $20000 {long} $1 c ");
    assert_eq!(framed, expected.replace(' ', "\r\n"));
    assert_eq!(answers[5].value(&framed).unwrap(), "0123456789");
    assert!(frame.as_ptr_range().contains(&framed.as_ptr()));
}

#[test]
fn only_long_replies_to_asks_keep_the_buffer_of_their_frame() {
    for (length, is_view) in [(2000, false), (200_000, true)] {
        let mut message = read_reply();
        let ReplyBody::Read { answers, .. } = &mut message.body else { unreachable!() };
        answers
            .push(Answer::Told { exists: true, told: vec![Told::Reply(vec![7; length].into())] });
        let frame = message.to_bytes();
        let decoded = Reply::decode(frame.clone()).unwrap();
        assert!(decoded == message);
        let ReplyBody::Read { answers: _kept, framed, .. } = decoded.body else { unreachable!() };
        drop(framed);
        assert_eq!(!frame.is_unique(), is_view);
    }
}

#[test]
fn an_outbox_yields_its_frames_in_order_however_it_is_drained() {
    for step in [1, 7, 1024, 100_000] {
        let mut outbox = SendBuffer::default();
        outbox.push(&read_reply());
        let mut written = outbox.copy_to_bytes(30).to_vec();
        outbox.push(&read_request());
        outbox.push(&read_reply());
        while outbox.has_remaining() {
            written.extend(outbox.copy_to_bytes(step.min(outbox.len())));
        }
        let mut written = Bytes::from(written);
        for frame in [read_reply().to_bytes(), read_request().to_bytes(), read_reply().to_bytes()] {
            assert_eq!(written.split_to(LENGTH_BYTES).get_u32_le() as usize, frame.len());
            assert_eq!(written.split_to(frame.len()), frame);
        }
        assert!(written.is_empty());
    }
}

#[test]
fn an_unshared_outbox_holds_the_same_bytes_and_none_of_the_values() {
    let (value, mut message) = (Bytes::from(vec![7; 50_000]), read_reply());
    let ReplyBody::Read { answers, .. } = &mut message.body else { unreachable!() };
    *answers = vec![Answer::Value { value: value.clone() }; 3];
    let (mut outbox, mut plain) = (SendBuffer::default(), SendBuffer::default());
    for outbox in [&mut outbox, &mut plain] {
        outbox.push(&message);
        outbox.advance(60_000);
        outbox.push(&message);
    }
    let expected = plain.copy_to_bytes(plain.len());
    drop(message);

    assert!(!value.is_unique());
    outbox.unshare(usize::MAX);
    assert!(value.is_unique());
    assert_eq!(outbox.copy_to_bytes(outbox.len()), expected);
}

#[test]
fn an_outbox_gives_back_its_last_frames_and_keeps_the_rest_of_a_begun_one() {
    let mut outbox = SendBuffer::default();
    outbox.push(&read_reply());
    outbox.advance(LENGTH_BYTES);
    let kept_bytes = outbox.len();
    outbox.push(&read_reply());
    outbox.push(&read_request());
    outbox.retract(outbox.len() - kept_bytes);
    outbox.push(&read_request());
    assert_eq!(outbox.copy_to_bytes(kept_bytes), read_reply().to_bytes());
    outbox.advance(LENGTH_BYTES);
    assert_eq!(outbox.copy_to_bytes(outbox.len()), read_request().to_bytes());
}
