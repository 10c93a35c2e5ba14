//! Sockets and their options.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};

/// Room for every server of a large cluster to call at once. Derived: Linux's default limit.
const BACKLOG: u32 = 4096;

/// An idle connection is probed after this long, so that one to a vanished machine is closed.
/// Guessed.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// A connection is closed once its bytes have gone unacknowledged this long. Left to itself, TCP
/// backs off for up to two minutes, and would stay silent long after a partition had healed. The
/// value is guessed; `journal/server-shell.md` measures it against having none.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_MILLIS_MAX: u32 = 4_000;

pub(crate) fn tune(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    // A system that lacks these options only notices a dead peer later.
    let _ = sockopt::set_socket_keepalive(socket, true);
    let _ = sockopt::set_tcp_keepidle(socket, KEEPALIVE);
    #[cfg(target_os = "linux")]
    let _ = sockopt::set_tcp_user_timeout(socket, UNACKNOWLEDGED_MILLIS_MAX);
    Ok(())
}

/// Listens on `HOST:PORT`. The error names the address. Needs a tokio runtime.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    let resolved = address
        .to_socket_addrs()
        .and_then(|mut all| all.next().ok_or_else(|| io::Error::other("the name has no address")));
    resolved.and_then(bind).map_err(|error| {
        io::Error::new(error.kind(), format!("can't listen on {address}: {error}"))
    })
}

/// Whether only this machine can reach `HOST:PORT`. The error names the address.
pub fn is_loopback(address: &str) -> io::Result<bool> {
    match address.to_socket_addrs() {
        Ok(mut all) => Ok(all.all(|address| address.ip().is_loopback())),
        Err(error) => Err(io::Error::new(error.kind(), format!("{address} isn't usable: {error}"))),
    }
}

/// Lets this process open as many files as the system allows, and returns that number.
pub fn raise_open_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    // macOS reports no maximum, and then refuses anything large.
    let wanted = [maximum.unwrap_or(1 << 20).min(1 << 20), 10_240];
    let granted = wanted.into_iter().find(|&limit| {
        current.is_some_and(|current| current < limit)
            && setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum }).is_ok()
    });
    granted.or(current).unwrap_or(u64::MAX)
}
