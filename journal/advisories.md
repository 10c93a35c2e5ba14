# Advisories

`cargo deny` couldn't fetch the RustSec database on our build machine.
Instead, on 2027-01-04 we compared the lock file by hand with a stored copy of the RustSec database. The copy
may be incomplete or behind: the newest entry that we saw is RUSTSEC-2026-0592, of 2026-11-20. We looked up all
262 third-party crates that are built on Linux (232 for the programs, 30 only for tests and examples), and read
their advisories from 2024 on, and earlier ones where our version is old. We did not look up the 44 locked
crates that a Linux build leaves out, or check for yanked versions.

Four advisories apply. No compatible update mends them, so `deny.toml` ignores exactly these:

| crate | finding | why it stays |
|---|---|---|
| `protobuf` 2.28 | RUSTSEC-2024-0437: deep nesting overflows the parser's stack | `raft` and `raft-engine` need it, but nothing reaches the parser: Huddle encodes its own messages, gives `raft` no configuration-change entries, and keeps plain bytes in `raft-engine` |
| `fxhash` 0.2 | RUSTSEC-2025-0057: unmaintained | `raft` needs it |
| `paste` 1.0 | RUSTSEC-2024-0436: unmaintained | `porcupine-rs`, the history checker, needs it; it runs only while compiling |
| `pin-utils` 0.1 | RUSTSEC-2026-0441: unmaintained | `raft-engine` needs it, through `nix` 0.26 |

Reports that have no RustSec number yet are not counted. Nor are the crates that were added to the lock file
later that day, such as `clap_mangen`, `pulldown-cmark` and `libfuzzer-sys`.
