//! The limits on memory: as a real cluster has them, and shrunk for a trace that stands for a larger catalogue.

use huddle_copies::BundleMemory;
use huddle_router::Options;
use huddle_wire::Settings;

/// What a gateway allows itself on a machine with 32 GiB.
const USUAL_SIGN_BYTES_MAX: usize = 4 << 30;

/// The options, which have a real cluster's defaults.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct MemoryArgs {
    /// The trace's catalogue stands for one of this many items, with as much more traffic. Every limit on
    /// memory shrinks in that proportion, given or not. The move budget doesn't.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub stands_for_items: Option<u64>,
    /// The most memory in which one cell counts what is read together.
    #[arg(long, default_value_t = Settings::default().evidence_bytes, value_name = "BYTES")]
    #[arg(value_parser = huddle_base::bytes_from::<u64, 0>)]
    pub evidence_bytes: u64,
    /// Memory for one server's bundles [default: as on a real server with memory enough].
    #[arg(long, value_name = "BYTES")]
    #[arg(value_parser = huddle_base::bytes_from::<u64, 0>)]
    pub bundle_memory: Option<u64>,
    /// Memory in which a gateway remembers where bundles are [default: as in a real gateway with memory enough].
    #[arg(long, value_name = "BYTES")]
    #[arg(value_parser = huddle_base::bytes_from::<u64, 0>)]
    pub sign_bytes: Option<u64>,
    /// Memory in which a gateway remembers where moved items are.
    #[arg(long, default_value_t = Options::default().hint_bytes_max as u64, value_name = "BYTES")]
    #[arg(value_parser = huddle_base::bytes_from::<u64, 0>)]
    pub hint_bytes: u64,
}

impl MemoryArgs {
    /// A real server's limit on bundles, if it has that capacity.
    pub(crate) fn bundle_memory(&self, capacity_bytes: u64) -> u64 {
        let usual = BundleMemory::ByCapacity { machine_bytes: u64::MAX };
        self.bundle_memory.unwrap_or(usual.bytes(capacity_bytes))
    }

    /// A real gateway's limit on signs.
    pub(crate) fn sign_bytes(&self, cells: usize, capacity_bytes: u64) -> u64 {
        let usual =
            Options { large_cluster_sign_bytes_max: USUAL_SIGN_BYTES_MAX, ..Options::default() };
        self.sign_bytes.unwrap_or(usual.sign_bytes(cells, capacity_bytes) as u64)
    }
}

/// The part of the real catalogue that the trace has.
#[derive(Clone, Copy, Debug)]
pub struct Scale(pub f64);

impl Scale {
    pub fn new(args: &MemoryArgs, items: usize) -> Self {
        Self(args.stands_for_items.map_or(1.0, |real| items as f64 / real as f64))
    }

    /// The model's share of a real limit.
    pub fn shrink(self, real: u64) -> u64 {
        (real as f64 * self.0).round() as u64
    }

    /// What an amount in the model stands for.
    pub fn enlarge(self, modelled: u64) -> u64 {
        (modelled as f64 / self.0).round() as u64
    }
}
