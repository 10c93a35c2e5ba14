//! What the routers of one process have in common, so that the cluster sees them as one.
//!
//! A gateway has a router for each thread, each with its own queries and data connections. They
//! are *siblings*: they have one id, and one set of hints, signs and beliefs about the cluster.
//! Only the first has peer connections, and does the work in `background`. The others leave it
//! *errands*. A router without siblings is built the same way, and its locks are never contended.
//!
//! Invariants:
//!
//! - No lock is taken while another of these is held.
//! - Each thread reads its own clock, so the time may step back a little from one hold to the next.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use huddle_copies::{Lock, POISONED};
use huddle_wire::control::Control;
use huddle_wire::enrolment::NAME_BYTES_MAX;
use huddle_wire::policy::ClusterPrices;
use huddle_wire::{CellId, KeyHash, Map, RouterId, ServerId};
use rustc_hash::FxHashMap;

use crate::fresh::contacts::Contacts;
use crate::fresh::enrolment::Enrolment;
use crate::fresh::progress::Progress;
use crate::health::cluster::Leadership;
use crate::health::server::Liveness;
use crate::hints::doubts::Doubts;
use crate::hints::proofs::Proofs;
use crate::overload::write_windows::Window;
use crate::signal::Signal;
use crate::{Hints, Options, Signs, UserNews};

/// The state that a router shares with its siblings. See [`Router::sibling`](crate::Router::sibling).
pub struct Common {
    /// It outlasts generations.
    pub user_news: Arc<UserNews>,
    pub(crate) id: RouterId,
    pub(crate) options: Options,
    pub(crate) hints: Lock<Hints>,
    pub(crate) signs: Lock<Signs>,
    pub(crate) proofs: Lock<Proofs>,
    pub(crate) progress: Progress,
    pub(crate) contacts: Arc<Contacts>,
    pub(crate) enrolment: Arc<Enrolment>,
    /// It outlasts generations too.
    name: Arc<OnceLock<String>>,
    pub(crate) latest: Lock<Latest>,
    /// Indexed by cell.
    pub(crate) leaderships: Lock<Vec<Leadership>>,
    pub(crate) write_windows: Lock<BTreeMap<CellId, Window>>,
    /// Whether an item without a hint may well be away from home.
    pub(crate) hints_are_lacking: AtomicBool,
    /// Wakes the first router.
    pub(crate) background: Arc<Signal>,
    /// How many routers have been made.
    pub(crate) routers: AtomicU64,
    /// How many the whole cluster has, as a leader last said. Siblings count as one.
    pub(crate) cluster_routers: AtomicU32,
    /// Whether that has ever been many. New leaders count few, just when it matters.
    pub(crate) is_one_of_many: AtomicBool,
    /// What takes its place in the next generation.
    successor: OnceLock<Arc<Common>>,
    liveness: Mutex<FxHashMap<ServerId, Arc<Liveness>>>,
    errands: Mutex<Errands>,
}

/// What the first router has last heard, and each of the others takes over before it acts.
pub(crate) struct Latest {
    pub map: Arc<Map>,
    pub prices: Option<Arc<ClusterPrices>>,
}

/// What only the first router can do. Nothing in it is listed twice.
#[derive(Default)]
pub(crate) struct Errands {
    /// Cells whose leader should be looked for again.
    pub leaders_to_check: Askers,
    pub map_is_old: bool,
    pub doubts: Doubts,
    /// The latest report of each cell's silent leader.
    pub reports: Vec<(CellId, Control)>,
}

impl Common {
    pub(crate) fn new(id: RouterId, options: Options, map: Arc<Map>) -> Self {
        let sign_bytes = options.sign_bytes(map.live_cells().count(), map.settings.capacity_bytes);
        Self {
            id,
            hints: Lock::new(Hints::new(options.hint_bytes_max)),
            signs: Lock::new(Signs::new(sign_bytes)),
            user_news: Arc::default(),
            proofs: Lock::default(),
            progress: Progress::new(map.generation()),
            contacts: Arc::default(),
            enrolment: Arc::default(),
            name: Arc::default(),
            latest: Lock::new(Latest { map, prices: None }),
            leaderships: Lock::default(),
            write_windows: Lock::default(),
            hints_are_lacking: AtomicBool::new(false),
            background: Arc::default(),
            routers: AtomicU64::new(0),
            cluster_routers: AtomicU32::new(0),
            is_one_of_many: AtomicBool::new(false),
            liveness: Mutex::default(),
            successor: OnceLock::new(),
            errands: Mutex::default(),
            options,
        }
    }

    /// Says, once and before any router has advanced, what an operator knows the process by.
    pub fn set_name(&self, mut name: String) {
        name.truncate(name.floor_char_boundary(NAME_BYTES_MAX));
        self.name.get_or_init(|| name);
    }

    pub(crate) fn name(&self) -> &str {
        self.name.get().map_or("a router without a name", String::as_str)
    }

    /// The newest map that any of the routers has seen.
    pub fn map(&self) -> Arc<Map> {
        self.successor().map_or_else(|| Arc::clone(&self.latest.read().map), |it| it.map())
    }

    /// That of the newest generation, unless this is it.
    pub(crate) fn successor(&self) -> Option<Arc<Self>> {
        let next = self.successor.get()?;
        Some(next.successor().unwrap_or_else(|| Arc::clone(next)))
    }

    /// Has the routers begin again with `map`. A client keeps this one, so its memory is freed.
    pub(crate) fn begin_generation(&self, map: Arc<Map>) {
        let id = RouterId(self.id.0 ^ map.generation().id);
        self.successor.get_or_init(|| {
            let background = Arc::clone(&self.background);
            let (user_news, name) = (Arc::clone(&self.user_news), Arc::clone(&self.name));
            Arc::new(Self {
                user_news,
                background,
                name,
                ..Self::new(id, self.options.clone(), map)
            })
        });
        *self.hints.write() = Hints::new(0);
        *self.signs.write() = Signs::new(0);
    }

    /// The cell in which an item probably is.
    pub fn likely_cell(&self, item: KeyHash) -> CellId {
        let hint = self.hints.read().get(item);
        hint.unwrap_or_else(|| self.latest.read().map.home(item))
    }

    pub(crate) fn liveness(&self, server: ServerId) -> Arc<Liveness> {
        Arc::clone(self.liveness.lock().expect(POISONED).entry(server).or_default())
    }

    pub(crate) fn errands(&self) -> MutexGuard<'_, Errands> {
        self.errands.lock().expect(POISONED)
    }
}

/// Cells, each with a router that wants to hear from its leader.
#[derive(Default)]
pub(crate) struct Askers(pub Vec<(CellId, Arc<Signal>)>);

impl Askers {
    pub fn add(&mut self, cell: CellId, asker: &Arc<Signal>) {
        let is_same = |it: &(CellId, Arc<Signal>)| it.0 == cell && Arc::ptr_eq(&it.1, asker);
        if !self.0.iter().any(is_same) {
            self.0.push((cell, Arc::clone(asker)));
        }
    }

    /// The cell's leader has answered.
    pub fn raise(&mut self, cell: CellId) {
        self.0.extract_if(.., |it| it.0 == cell).for_each(|(_, asker)| asker.raise());
    }
}

impl Errands {
    pub fn report(&mut self, cell: CellId, report: Control) {
        self.reports.retain(|(other, _)| *other != cell);
        self.reports.push((cell, report));
    }
}
