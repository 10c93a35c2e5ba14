//! Where a Redis is, and how to log in, from a `redis://` URL. That may hold a password, so no error quotes it.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use huddle_launch::{Connection, Tls};
use percent_encoding::percent_decode_str;

const DEFAULT_PORT: u16 = 6379;

/// The options that name a Redis to read.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct FromOptions {
    /// redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]; without a database, all of them
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is the help text")]
    #[arg(long, value_name = "URL")]
    from: String,
    /// A file with Redis's password, which keeps it off the command line
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Use TLS to Redis, and trust the certificates in this file [default for rediss://: the system's]
    #[arg(long, value_name = "FILE")]
    from_ca: Option<PathBuf>,
    /// Use TLS to Redis, and show it this certificate
    #[arg(long, value_name = "FILE", requires = "from_key")]
    from_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
    // Gains an import from a Redis that also has what Huddle can't hold. Off because those keys are
    // left behind. Turn it on once the report shows none that matters. See journal/whole-imports.md.
    /// Succeed even if keys that Huddle can't hold were skipped
    #[arg(long)]
    pub allow_skipped: bool,
}

impl FromOptions {
    pub fn address(&self) -> anyhow::Result<Address> {
        let files = [&self.from_password_file, &self.from_ca, &self.from_cert, &self.from_key];
        Address::parse(&self.from).context("--from")?.with_files(files.map(Option::as_deref))
    }
}

/// The options that name a Redis to write.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct ToOptions {
    /// redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]; without a database, all of them
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is the help text")]
    #[arg(long, value_name = "URL")]
    to: String,
    /// A file with Redis's password, which keeps it off the command line
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,
    /// Use TLS to Redis, and trust the certificates in this file [default for rediss://: the system's]
    #[arg(long, value_name = "FILE")]
    to_ca: Option<PathBuf>,
    /// Use TLS to Redis, and show it this certificate
    #[arg(long, value_name = "FILE", requires = "to_key")]
    to_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "to_cert")]
    to_key: Option<PathBuf>,
}

impl ToOptions {
    pub fn address(&self) -> anyhow::Result<Address> {
        let files = [&self.to_password_file, &self.to_ca, &self.to_cert, &self.to_key];
        Address::parse(&self.to).context("--to")?.with_files(files.map(Option::as_deref))
    }
}

#[derive(Clone)]
pub struct Address {
    pub host_and_port: String,
    pub wants_tls: bool,
    pub tls: Option<Tls>,
    pub user: Option<Vec<u8>>,
    pub password: Option<Vec<u8>>,
    pub database: Option<usize>,
}

impl Address {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        const FORM: &str = "it must be redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]";
        let url = url::Url::parse(text).context(FORM)?;
        ensure!(matches!(url.scheme(), "redis" | "rediss"), FORM);
        ensure!(url.query().is_none() && url.fragment().is_none(), FORM);
        let decode = |part: &str| percent_decode_str(part).collect();
        let (host, path) = (url.host_str().context(FORM)?, url.path().trim_matches('/'));
        Ok(Self {
            host_and_port: format!("{host}:{}", url.port().unwrap_or(DEFAULT_PORT)),
            wants_tls: url.scheme() == "rediss",
            tls: None,
            user: Some(url.username()).filter(|user| !user.is_empty()).map(decode),
            password: url.password().map(decode),
            database: (!path.is_empty()).then(|| path.parse()).transpose().context(FORM)?,
        })
    }

    fn with_files(mut self, files: [Option<&Path>; 4]) -> anyhow::Result<Self> {
        let [password, authorities, certificate, key] = files;
        if let Some(path) = password {
            self.password = Some(huddle_net::read_password(path)?.to_vec());
        }
        if self.wants_tls || authorities.is_some() || certificate.is_some() {
            self.tls = Some(Tls::new(authorities, certificate.zip(key))?);
        }
        Ok(self)
    }

    /// Another node, with the same credentials.
    pub fn at(&self, host: &str, port: u16) -> Self {
        let host = if host.contains(':') { format!("[{host}]") } else { host.to_owned() };
        Self { host_and_port: format!("{host}:{port}"), ..self.clone() }
    }

    /// A connection that has logged in.
    pub fn connect(&self) -> anyhow::Result<Connection> {
        let log_in = || {
            let stream = huddle_launch::open_stream(&self.host_and_port, self.tls.as_ref())?;
            let mut connection = Connection::new(stream);
            let credentials: Vec<_> = self.user.iter().chain(&self.password).collect();
            if !credentials.is_empty() {
                connection.call::<()>(redis::cmd("AUTH").arg(credentials))?;
            }
            anyhow::Ok(connection)
        };
        log_in().with_context(|| self.refusal())
    }

    /// The same, or none if its machine says that nothing listens there.
    pub fn connect_if_running(&self) -> anyhow::Result<Option<Connection>> {
        let is_refusal = |error: &io::Error| error.kind() == ErrorKind::ConnectionRefused;
        match self.connect() {
            Err(error) if error.downcast_ref().is_some_and(is_refusal) => Ok(None),
            connection => connection.map(Some),
        }
    }

    pub fn refusal(&self) -> String {
        format!("can't use the Redis at {}", self.host_and_port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_is_read() {
        let full = Address::parse("rediss://me:p%40ss@[::1]:7000/3").unwrap();
        assert_eq!((&*full.host_and_port, full.wants_tls), ("[::1]:7000", true));
        assert_eq!((full.user.unwrap(), full.password.unwrap()), (b"me".into(), b"p@ss".into()));
        assert_eq!(full.database, Some(3));
        let bare = Address::parse("redis://cache/").unwrap();
        assert_eq!((&*bare.host_and_port, bare.user, bare.database), ("cache:6379", None, None));
    }

    #[test]
    fn a_refusal_never_shows_the_password() {
        for text in ["http://:secret@a", "redis://:secret@a/b", "redis://:secret@a:x", "a:6379"] {
            let error = format!("{:#}", Address::parse(text).err().unwrap());
            assert!(error.contains("must be redis://") && !error.contains("secret"), "{error}");
        }
    }
}
