//! What this machine has. Only a program's start may ask, since logic does no I/O.

use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// Taken for a machine that doesn't say. Guessed: a small server.
const UNKNOWN_MEMORY_BYTES: u64 = 4 << 30;

/// The memory of the machine, or of its container if that has less.
pub fn machine_memory_bytes() -> u64 {
    let system = System::new_with_specifics(
        RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
    );
    match system.total_memory() {
        // A sandbox hides `/proc/meminfo`. Asking for the container's limit would then panic.
        0 => UNKNOWN_MEMORY_BYTES,
        bytes => system.cgroup_limits().map_or(bytes, |limits| limits.total_memory),
    }
}
