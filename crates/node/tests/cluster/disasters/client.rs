//! A client that accepts errors, and absences that a lost cell explains, but no other wrong answer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::Change;
use huddle_router::{Found, Output, Ticket, Want};
use huddle_wire::CellId;

use crate::harness::Cluster;
use crate::shop::{ITEMS, key};

/// None is absence.
type Value = Option<Bytes>;

/// What a read of one item may find.
#[derive(Debug, Default)]
struct Expected {
    saved: Value,
    /// Writes of unknown outcome.
    possible: BTreeSet<Value>,
    /// When a cell that may have owned it was lost, unless it has been written since.
    lost_at: Option<Time>,
}

struct Pending {
    ticket: Ticket,
    began: Time,
    /// None for a read.
    written: Option<Value>,
}

pub struct Client {
    expected: BTreeMap<u32, Expected>,
    /// Each item has at most one read or write under way.
    pending: BTreeMap<u32, Pending>,
}

impl Client {
    /// For a shop that has just been opened.
    pub fn new() -> Self {
        let first = || Expected { saved: Some("write 1".into()), ..Expected::default() };
        Self { expected: ITEMS.map(|item| (item, first())).collect(), pending: BTreeMap::new() }
    }

    /// Begins a write, or else a read, unless the item is busy.
    pub fn begin(&mut self, cluster: &mut Cluster, item: u32, written: Option<Value>) {
        if self.pending.contains_key(&item) {
            return;
        }
        let began = cluster.now;
        let ticket = match written.clone() {
            None => cluster.router().read(began, vec![key(item)], Want::Values).unwrap(),
            Some(None) => cluster.begin_write(vec![Change::delete(key(item))]),
            Some(Some(value)) => cluster.begin_write(vec![Change::set(key(item), value)]),
        };
        self.pending.insert(item, Pending { ticket, began, written });
    }

    pub fn check_answers(&mut self, cluster: &mut Cluster) {
        let done = self.pending.extract_if(.., |_, it| cluster.finished.contains_key(&it.ticket));
        for (item, Pending { ticket, began, written }) in Vec::from_iter(done) {
            let expected = self.expected.get_mut(&item).unwrap();
            match (cluster.finished.remove(&ticket), written) {
                (Some(Output::Committed(_, ended, _)), Some(value)) => match ended {
                    Ok(_) => {
                        expected.saved = value;
                        expected.lost_at.take_if(|at| *at < began);
                    }
                    Err(huddle_router::Uncommitted::Unknown { .. }) => {
                        _ = expected.possible.insert(value)
                    }
                    _ => {}
                },
                (Some(Output::Answered(_, it)), None) => self.check_read(item, &it.found[0]),
                _ => {}
            }
        }
    }

    pub fn check_read(&mut self, item: u32, found: &Found) {
        let expected = self.expected.get_mut(&item).unwrap();
        let value = match found {
            Found::Value(value) => Some(value.clone()),
            Found::Absent(_) => None,
            _ => return,
        };
        let is_right = value == expected.saved
            || expected.possible.contains(&value)
            || (value.is_none() && expected.lost_at.is_some());
        assert!(is_right, "{item} is {found:?}, not {expected:?}");
        expected.saved = value;
    }

    /// Call it just before the cell is lost. An item is safe if another cell owns it, and it isn't
    /// staged anywhere. A replica that isn't ready may not show what it has staged.
    pub fn note_loss(&mut self, cluster: &Cluster, lost: CellId) {
        let (now, replicas) = (cluster.now, || cluster.nodes().filter_map(|(_, it)| it.cell()));
        let shows_all = replicas().all(|it| it.id() != lost || it.status(now).ready);
        for (&item, expected) in &mut self.expected {
            let mut leaders = replicas().filter(|it| it.id() != lost && it.replica().leads());
            let is_safe = shows_all
                && leaders.any(|it| it.inspect(&key(item)).owned.is_some())
                && replicas().all(|it| it.inspect(&key(item)).staged_by.is_empty());
            expected.lost_at = expected.lost_at.max((!is_safe).then_some(now));
        }
    }
}
