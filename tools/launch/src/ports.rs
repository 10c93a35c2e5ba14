//! Loopback ports, chosen so that clusters starting at the same moment never collide.
//!
//! They lie below the range that the system gives to outgoing connections. On Linux each stays
//! reserved, by a socket that is bound but doesn't listen: our own process can still listen there,
//! while another cluster's search fails to bind, even when that process is down.

use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::ops::Range;
use std::os::fd::OwnedFd;

use anyhow::Context;
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::net::{AddressFamily, SocketType, bind, socket, sockopt};

/// It starts above 10080, the last of the ports that browsers refuse: one may be a dashboard's.
const RANGE: Range<u16> = 10_081..32_768;

/// The ports that one cluster has taken. They are released when this is dropped.
pub struct Ports {
    next: u16,
    taken: Vec<u16>,
    reservations: Vec<OwnedFd>,
}

impl Default for Ports {
    fn default() -> Self {
        let offset = getrandom::u32().unwrap_or_else(|_| std::process::id()) % RANGE.len() as u32;
        Self { next: RANGE.start + offset as u16, taken: Vec::new(), reservations: Vec::new() }
    }
}

impl Ports {
    /// Takes some free port.
    pub fn any(&mut self) -> anyhow::Result<u16> {
        for _ in RANGE {
            let port = self.next;
            self.next = if port + 1 == RANGE.end { RANGE.start } else { port + 1 };
            match self.reserve(port, false) {
                Ok(()) => return Ok(port),
                Err(Errno::ADDRINUSE | Errno::ACCESS) => {}
                Err(error) => return Err(error).context("can't open a socket"),
            }
        }
        anyhow::bail!("no port from {} to {} is free", RANGE.start, RANGE.end - 1)
    }

    /// Takes this port, unless something listens there.
    pub fn exactly(&mut self, port: u16) -> anyhow::Result<u16> {
        let failure = || format!("can't listen on {}", loopback(port));
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).with_context(failure)?;
        self.reserve(port, true).with_context(failure)?;
        Ok(port)
    }

    fn reserve(&mut self, port: u16, despite_old_connections: bool) -> Result<(), Errno> {
        if self.taken.contains(&port) {
            return Err(Errno::ADDRINUSE);
        }
        let reservation = socket(AddressFamily::INET, SocketType::STREAM, None)?;
        fcntl_setfd(&reservation, FdFlags::CLOEXEC)?;
        sockopt::set_socket_reuseaddr(&reservation, despite_old_connections)?;
        bind(&reservation, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))?;
        sockopt::set_socket_reuseaddr(&reservation, true)?;
        self.taken.push(port);
        self.reservations.extend(cfg!(target_os = "linux").then_some(reservation));
        Ok(())
    }
}

/// A port as `HOST:PORT`.
pub fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_port_is_one_that_browsers_refuse() {
        assert!(Ports { next: RANGE.start, ..Ports::default() }.any().unwrap() > 10_080);
    }
}
