//! The four shares of a pool are settled in every order, in a cell that has room only for what they add together.

use bytes::Bytes;
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::{Outcome, Prepared, Room, Share, ShareId, Verdict};

use super::overwriters::Cell;
use super::{SETTING, appending, commit_id};
use crate::{Applied, Command, CommitCommand, Sharing};

const OLD_BYTES: usize = 30;

fn id(number: u32) -> ShareId {
    ShareId { commit: commit_id(CellId(9), 0), number }
}

impl Cell {
    fn with_four_keys() -> Self {
        let mut cell = Self::found(CellId(0));
        cell.state.totals.capacity_bytes = 1000;
        cell.apply(appending((0..4).map(key), &[0; OLD_BYTES]));
        cell
    }

    fn resize(&mut self, number: u32, bytes: usize) -> Prepared {
        let (row, words) =
            (huddle_commands::find(b"set").unwrap(), vec![key(number), vec![1; bytes].into()]);
        let steps =
            huddle_commands::Command::new(row, Default::default(), words).unwrap().into_steps().0;
        let share = Share { commit: Commit::of(steps), ..Share::default() };
        let (id, sharing, setting) = (id(number), Sharing::Pool, SETTING);
        self.apply(Command::Commit(CommitCommand::Prepare { id, share, sharing, setting }));
        Prepared { number, cell: CellId(0), index: self.index }
    }

    fn reserve(&mut self, shares: &[Prepared], room_bytes: u64, expected: Room) {
        let command =
            CommitCommand::Reserve { id: id(0).commit, shares: shares.into(), room_bytes };
        assert_eq!(
            self.apply(Command::Commit(command)),
            Applied::Commit(Some(Outcome::Room(expected)))
        );
    }

    fn settle(&mut self, share: Prepared, commits: bool) {
        let commit = Verdict::Commit {
            prepared_at: share.index,
            decided_at: 1,
            time: SETTING.wall_time,
            expiry_seen: Default::default(),
        };
        let (verdict, before) =
            (if commits { commit } else { Verdict::Abort }, self.state.totals.bytes);
        self.apply(Command::Commit(CommitCommand::Settle { id: id(share.number), verdict }));
        assert!(self.state.totals.bytes <= before, "a share had no room");
        assert_eq!(self.state.totals.staged_bytes, self.state.shares.reserved_bytes());
    }
}

fn key(number: u32) -> Bytes {
    format!("{{k}}{number}").into()
}

#[test]
fn a_pool_needs_only_what_it_adds_in_whatever_order_it_is_settled() {
    let quadruples = |base: usize| {
        (0..base.pow(4)).map(move |it| [0, 1, 2, 3].map(|place| it / base.pow(place) % base))
    };
    let orders = Vec::from_iter(quadruples(4).filter(|it| (0..4).all(|share| it.contains(&share))));
    for sizes in quadruples(4).map(|it| it.map(|kind| [1, 20, 45, 90][kind])) {
        for (order, commits) in orders.iter().flat_map(|&it| [(it, false), (it, true)]) {
            let mut cell = Cell::with_four_keys();
            let before = cell.state.totals.bytes;
            let after = before + sizes.iter().sum::<usize>() as u64 - 4 * OLD_BYTES as u64;
            let shares = [0, 1, 2, 3].map(|it| cell.resize(it, sizes[it as usize]));
            if after > before {
                cell.reserve(&shares, after - 1, Room::Possible);
            }
            cell.reserve(&shares, after, Room::Reserved);
            order.into_iter().for_each(|it| cell.settle(shares[it], commits));
            assert_eq!(cell.state.totals.bytes, if commits { after } else { before });
            assert!(cell.state.shares.prepared().is_empty());
        }
    }
}

#[test]
fn a_late_copy_of_a_settled_share_never_joins_its_pool() {
    let mut cell = Cell::with_four_keys();
    let before = cell.state.totals.bytes;
    let shares = [(0, 20), (1, 50), (2, 20)].map(|(number, bytes)| cell.resize(number, bytes));
    cell.reserve(&shares, 0, Room::Reserved);
    cell.settle(shares[0], true);
    let copy = cell.resize(0, 1);
    cell.reserve(&shares, 0, Room::Lost);
    cell.settle(shares[1], true);
    cell.settle(copy, false);
    assert_eq!((cell.state.totals.bytes, cell.state.shares.prepared().len()), (before, 0));
}
