//! How many mirrors there are.
//!
//! All routers put the servers in one order, and use the first few: that number is the *width*. Every
//! mirror must hear of every write to its items, so the width is a trade. It follows the mirrors' share
//! of the read work, as long as their upkeep stays small beside that work. Routers see the same mix
//! of queries, so they come to about the same width without a word to each other.

use huddle_base::{DecayingAverage, Time};
use huddle_wire::CellId;
use rustc_hash::FxHashMap;

use crate::Workload;
use crate::ledger::{BYTE_MICROS, ITEM_MICROS, VISIT_MICROS};

/// The shares are averaged over about this many queries. Guessed: the width then varies by a tenth.
const SHARE_WINDOW_QUERIES: f32 = 128.0;
/// What mirrors report is averaged over about this many replies. Guessed.
const REPORT_WINDOW_REPLIES: f32 = 8.0;
/// So that a query has another mirror to go to when one fails.
const WIDTH_MIN: usize = 2;
/// While upkeep allows, mirroring adds this part of the mean server's work to each mirror. Guessed:
/// its two peers can then relieve it of that.
const ADDED_LOAD: f32 = 0.25;
/// Whatever the upkeep, it takes no more than this part of a mirror's CPU. Guessed.
const UTILIZATION_MAX: f32 = 0.5;
/// Mirrors may be this many times as busy as the mean server in any case. Guessed.
const TIMES_MEAN_UTILIZATION: f32 = 1.1;
/// Derived: a server averages the load in its replies over this long.
const LOAD_SECONDS: f32 = 1.0;

/// Upkeep may take this part of what mirrors spend on reads. Guessed.
const UPKEEP_SHARE: f32 = 0.15;
/// The part that one cell's revocations may take, since its leader deals with every mirror.
/// Measured: `journal/mirrors.md`.
const ONE_CELL_UPKEEP_SHARE: f32 = 0.02;
/// A mirror's sums are halved after this many reads and messages. Guessed.
const UPKEEP_WINDOW_EVENTS: u32 = 512;

/// Reads that servers answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadWork {
    /// Requests.
    pub visits: u32,
    /// Items in their answers.
    pub items: usize,
    /// Bytes of those items' values.
    pub bytes: usize,
}

impl ReadWork {
    fn micros(self) -> f32 {
        self.visits as f32 * VISIT_MICROS
            + self.items as f32 * ITEM_MICROS
            + self.bytes as f32 * BYTE_MICROS
    }
}

/// A router's part.
#[derive(Debug)]
pub struct MirrorWidth {
    /// Averages for a query: the work of mirrors, and of all servers.
    mirrored_micros: DecayingAverage,
    all_micros: DecayingAverage,
    /// The average of what mirrors have reported.
    width_max: DecayingAverage,
    /// The same for their utilization, and the width that it is the result of.
    utilization: DecayingAverage,
    recent_width: DecayingAverage,
    reported_at: Time,
}

impl Default for MirrorWidth {
    fn default() -> Self {
        Self {
            mirrored_micros: DecayingAverage::default(),
            all_micros: DecayingAverage::default(),
            width_max: DecayingAverage::new(WIDTH_MIN as f32),
            utilization: DecayingAverage::default(),
            recent_width: DecayingAverage::default(),
            reported_at: Time::ZERO,
        }
    }
}

impl MirrorWidth {
    /// A query has ended. `all` includes `mirrored`.
    #[inline]
    pub fn record_query(&mut self, mirrored: ReadWork, all: ReadWork) {
        self.mirrored_micros.add_one(mirrored.micros(), SHARE_WINDOW_QUERIES);
        self.all_micros.add_one(all.micros(), SHARE_WINDOW_QUERIES);
    }

    /// A mirror has replied, with its [`MirrorUpkeep::width_max`].
    pub fn record_report(&mut self, width_max: u16) {
        // One mirror that has had no upkeep yet must not outweigh the others.
        let width_max = f32::from(width_max).min(self.width_max.get() * 8.0);
        self.width_max.add_one(width_max.max(1.0), REPORT_WINDOW_REPLIES);
    }

    /// A mirror has said how busy it is, while the router's reads were spread over `width` of them.
    pub fn record_utilization(&mut self, now: Time, width: usize, utilization: f32) {
        let seconds = (now - std::mem::replace(&mut self.reported_at, now)).as_secs_f32();
        self.recent_width.add_weighted(width as f32, seconds / LOAD_SECONDS);
        self.utilization.add_one(utilization, REPORT_WINDOW_REPLIES);
    }

    /// How many of the cluster's servers to use as mirrors.
    pub fn among(&self, Workload { cells, utilization, .. }: Workload) -> usize {
        let servers = 3 * cells;
        let servers_of_work =
            servers as f32 * self.mirrored_micros.get() / self.all_micros.get().max(1.0);
        // The first estimate is there at once. The second corrects it, since a visit costs far more on
        // some machines than on others.
        let needed = servers_of_work * utilization / UTILIZATION_MAX;
        let bearable = UTILIZATION_MAX.max(utilization * TIMES_MEAN_UTILIZATION);
        let measured = self.recent_width.get() * self.utilization.get() / bearable;
        let wanted = (servers_of_work / ADDED_LOAD).min(self.width_max.get().max(measured));
        (wanted.max(needed).round() as usize).max(WIDTH_MIN).min(servers)
    }
}

/// A mirror's part: it compares what its copies cost with the reads that all mirrors answer.
#[derive(Debug, Default)]
pub struct MirrorUpkeep {
    /// Its own reads, times the number of mirrors.
    all_mirrors_micros: f32,
    upkeep_micros: f32,
    /// The part of that for each cell's revocations, and the largest.
    revocation_micros: FxHashMap<CellId, f32>,
    busiest_cell_micros: f32,
    events: u32,
}

impl MirrorUpkeep {
    /// It has answered a router that spreads its reads over `width` mirrors.
    pub fn record_read(&mut self, width: u16, work: ReadWork) {
        self.all_mirrors_micros += f32::from(width) * work.micros();
        self.count_event();
    }

    /// It has confirmed a revocation, and will have to get the new value.
    pub fn record_revocation(&mut self, cell: CellId) {
        let micros = self.revocation_micros.entry(cell).or_default();
        *micros += 2.0 * VISIT_MICROS;
        self.busiest_cell_micros = self.busiest_cell_micros.max(*micros);
        self.upkeep_micros += 2.0 * VISIT_MICROS;
        self.count_event();
    }

    /// The most mirrors for which the reads would still be worth this upkeep at each.
    pub fn width_max(&self) -> u16 {
        let micros_needed = (self.upkeep_micros / UPKEEP_SHARE)
            .max(self.busiest_cell_micros / ONE_CELL_UPKEEP_SHARE);
        (self.all_mirrors_micros / micros_needed.max(1.0)) as u16
    }

    fn count_event(&mut self) {
        self.events += 1;
        if self.events >= UPKEEP_WINDOW_EVENTS {
            self.events /= 2;
            self.all_mirrors_micros /= 2.0;
            self.upkeep_micros /= 2.0;
            self.busiest_cell_micros /= 2.0;
            self.revocation_micros.values_mut().for_each(|micros| *micros /= 2.0);
        }
    }
}
