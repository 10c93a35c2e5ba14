//! A whole cluster on one machine, one process for each server and gateway: `huddle up`, and the
//! same as a library for tests and the demo.
//!
//! ```no_run
//! # fn example() -> anyhow::Result<()> {
//! use huddle_launch::{Cluster, Options, Process};
//!
//! let mut cluster = Cluster::start(&Options::new(9, "shop-cluster"))?;
//! cluster.kill(Process::Server(4));
//! cluster.gateway(0)?.call(&["SET", "colour", "green"])?;
//! cluster.restart(Process::Server(4))?;
//! cluster.wait_ready()?;
//! # Ok(()) } // Dropping the cluster stops its processes, and keeps its folder.
//! ```

mod cluster;
mod connection;
mod gateway;
mod layout;
mod options;
mod ports;
mod processes;
mod tls;
mod up;

pub use cluster::Cluster;
pub use connection::{Connection, Stream, convert, error_code};
pub use gateway::{Gateway, Refused, Target, http_get, open_stream};
pub use huddle_server::SettingsArgs;
pub use layout::{GatewayEntry, Manifest, ServerEntry};
pub use options::Options;
pub use ports::Ports;
pub use processes::Process;
pub use rustix::process::Signal;
pub use tls::Tls;
pub use up::{run, stop_signals};
