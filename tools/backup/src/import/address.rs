//! Where a Redis is, and how to log in, from a `redis://` URL. That may hold a password, so no error quotes it.

use anyhow::{Context, ensure};
use huddle_launch::{Connection, Tls};
use percent_encoding::percent_decode_str;

const DEFAULT_PORT: u16 = 6379;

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
        const FORM: &str = "--from must be redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE]";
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
