//! Tests of the `huddle` program as users run it: real processes, sockets and disks, driven by an
//! ordinary Redis client. They are one test program so that they share one build and `support`.

#[cfg(target_os = "linux")]
mod addresses;
mod backups;
mod bad_input;
mod benchmark;
mod bundles;
mod cluster_mode;
mod commands;
mod defaults;
mod disks;
mod domains;
mod failing_disks;
mod fences;
mod fixtures;
mod floods;
mod founding;
mod gateway_floods;
mod gateway_memory;
mod gathering;
mod hanging_up;
mod joins;
mod large_transactions;
mod library;
mod lifecycle;
mod load;
mod long_strings;
mod metrics;
mod operating;
mod overload;
mod own_limits;
mod panics;
mod phpredis;
mod pipelines;
mod recovery;
mod removals;
mod restarting;
mod script_times;
mod scripts;
mod security;
mod setbacks;
mod slow_log;
#[cfg(target_os = "linux")]
mod strangers;
mod support;
mod talk;
mod transactions;
mod undeclared_keys;
mod verdicts;
mod watching;
mod watching_clients;
mod what_if;
