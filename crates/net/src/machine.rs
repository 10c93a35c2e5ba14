//! What this machine has. Only a program's start may ask, since logic does no I/O.

use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// The memory of the machine, or of its container if that has less.
pub fn machine_memory_bytes() -> u64 {
    let system = System::new_with_specifics(
        RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
    );
    system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
}
