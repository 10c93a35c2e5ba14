//! Asks a gateway about its cluster, by the Redis protocol or by HTTP.

use std::fmt;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use redis::{RedisError, Value};

use crate::connection::{Connection, Stream, convert};
use crate::tls::Tls;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const REPLY_BYTES_MAX: u64 = 64 << 20;

const WRONG_PORT: &str = "it isn't a gateway's Redis port, or it expects TLS (--ca)";

/// How to reach a gateway.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Target {
    /// Any gateway of the cluster, or several with commas between them
    #[arg(long, global = true, env = "HUDDLE_GATEWAY", default_value = "127.0.0.1:6379")]
    #[arg(value_name = "HOST:PORT", value_parser = parse_addresses)]
    gateway: String,
    /// A file with the password, if the gateway asks for one
    #[arg(long, global = true, env = "HUDDLE_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Use TLS, and trust the authority in this file
    #[arg(long, global = true, env = "HUDDLE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

fn parse_addresses(text: &str) -> Result<String, &'static str> {
    text.split(',').try_for_each(|one| huddle_base::parse_address(one.trim()).map(drop))?;
    Ok(text.to_owned())
}

impl Target {
    /// Connects and logs in.
    pub fn connect(&self) -> anyhow::Result<Gateway> {
        self.connect_from(0)
    }

    /// The same, trying the gateways in a circle from this one.
    pub fn connect_from(&self, first: usize) -> anyhow::Result<Gateway> {
        let mut addresses: Vec<_> = self.gateway.split(',').collect();
        addresses.rotate_left(first % self.gateway_count());
        let try_next = |so_far: anyhow::Result<_>, it| so_far.or_else(|_| self.connect_to(it));
        addresses[1..].iter().copied().fold(self.connect_to(addresses[0]), try_next)
    }

    /// Connects to every gateway that is named.
    pub fn connect_to_each(&self) -> anyhow::Result<Vec<Gateway>> {
        self.gateway.split(',').map(|address| self.connect_to(address)).collect()
    }

    fn connect_to(&self, address: &str) -> anyhow::Result<Gateway> {
        Gateway::connect(address.trim(), self.password_file.as_deref(), self.ca.as_deref())
    }

    /// How many gateways are named.
    pub fn gateway_count(&self) -> usize {
        self.gateway.split(',').count()
    }
}

/// A blocking connection to a gateway, for commands whose reply is one string or number.
pub struct Gateway {
    address: String,
    connection: Connection,
}

/// What answers at an address is no gateway, or doesn't let us in. Asking again won't help.
#[derive(Debug)]
pub struct Refused(String);

impl fmt::Display for Refused {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        output.write_str(&self.0)
    }
}

impl std::error::Error for Refused {}

impl Gateway {
    /// Connects, over TLS if given the authority to trust, and logs in if given a password file.
    pub fn connect(
        address: &str,
        password_file: Option<&Path>,
        authority: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let password = password_file.map(huddle_net::read_password).transpose()?;
        let tls = authority.map(|authority| Tls::new(Some(authority), None)).transpose()?;
        let stream = open_stream(address, tls.as_ref())
            .with_context(|| format!("can't reach a gateway at {address}"))?;
        let mut gateway = Self { address: address.to_owned(), connection: Connection::new(stream) };
        if let Some(password) = password {
            gateway.call(&[b"AUTH".as_slice(), &password])?;
        }
        Ok(gateway)
    }

    /// Sends a command. A nil reply is empty, and an error reply is an error.
    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> anyhow::Result<String> {
        let (mut command, address) = (redis::Cmd::new(), &self.address);
        words.iter().for_each(|word| _ = command.arg(word.as_ref()));
        match self.connection.pipeline([command]).map(|mut replies| replies.remove(0)) {
            Ok(Value::Nil) => Ok(String::new()),
            Ok(reply) => convert(reply).map_err(|error| self.explain(&error.to_string())),
            Err(error) => match error.downcast_ref::<RedisError>() {
                Some(cause) if !cause.is_io_error() => {
                    Err(Refused(format!("{address} doesn't speak RESP: {WRONG_PORT}")).into())
                }
                Some(cause) if cause.is_connection_dropped() => {
                    bail!("{address} closed the connection: {WRONG_PORT}")
                }
                _ => Err(error.context("the gateway didn't answer")),
            },
        }
    }

    /// Makes an error of an error reply, with advice where the mistake is a common one.
    fn explain(&self, reply: &str) -> anyhow::Error {
        let (address, text) = (&self.address, reply.strip_prefix("ERR ").unwrap_or(reply));
        let advice = if text.starts_with("unknown command") && text.contains("HUDDLE.") {
            format!("{address} is a Redis, not a Huddle gateway: name one with --gateway HOST:PORT")
        } else if text.starts_with("NOAUTH") || text.starts_with("WRONGPASS") {
            format!("{text} ({address} said so: check --password-file, and --gateway)")
        } else if text.starts_with("NOPERM") {
            text.to_owned()
        } else {
            return anyhow!("{text}");
        };
        Refused(advice).into()
    }

    /// The connection, for a caller that reads replies of other kinds.
    pub fn into_connection(self) -> Connection {
        self.connection
    }

    /// Sends a command whose reply is JSON.
    pub fn json(&mut self, words: &[impl AsRef<[u8]>]) -> anyhow::Result<serde_json::Value> {
        serde_json::from_str(&self.call(words)?).context("the gateway's reply isn't JSON")
    }
}

/// Connects to `HOST:PORT`. Reads and writes time out.
pub fn open_stream(address: &str, tls: Option<&Tls>) -> anyhow::Result<Box<dyn Stream>> {
    let socket = call(address)?;
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    Ok(Box::new(tls.secure(host.trim_matches(['[', ']']), socket)?))
}

/// Fetches a path over plain HTTP, and returns the status code and the body.
pub fn http_get(address: &str, path: &str, token: Option<&str>) -> anyhow::Result<(u16, String)> {
    let mut socket = call(address)?;
    socket.set_read_timeout(Some(CONNECT_TIMEOUT))?;
    let bearer =
        token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n{bearer}\r\n").as_bytes())?;
    let mut response = String::new();
    socket.take(REPLY_BYTES_MAX).read_to_string(&mut response)?;
    let parsed = response
        .split_once("\r\n\r\n")
        .and_then(|(head, body)| Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned())));
    parsed.context("the response isn't HTTP")
}

fn call(address: &str) -> anyhow::Result<TcpStream> {
    let mut failure = anyhow!("the name has no address");
    for candidate in address.to_socket_addrs()? {
        match TcpStream::connect_timeout(&candidate, CONNECT_TIMEOUT) {
            Ok(socket) => {
                socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
                socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
                socket.set_nodelay(true)?;
                return Ok(socket);
            }
            Err(error) => failure = error.into(),
        }
    }
    Err(failure)
}
