//! Plain TCP, with or without a password, or mutual TLS.
//!
//! Under TLS both ends show a certificate signed by the cluster's own authority, and whoever has
//! one is a member. Certificates carry one fixed name, so servers can change address freely.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::crypto::CryptoProvider;
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::membership::{Accepting, Acceptor, Membership};
use crate::pem::{certificates, private_key, unusable};
use crate::sockets::tune;
use crate::{Connection, Password, Reloadable};

/// In a folder of certificates: the cluster's authority.
pub const AUTHORITY_FILE: &str = "ca.pem";
/// In a folder of certificates: what a member shows.
pub const CERTIFICATE_FILE: &str = "member.pem";
/// In a folder of certificates: a member's private key.
pub const KEY_FILE: &str = "member.key";
/// In a folder of certificates: what a gateway shows its clients.
pub const GATEWAY_CERTIFICATE_FILE: &str = "gateway.pem";
/// In a folder of certificates: that certificate's private key.
pub const GATEWAY_KEY_FILE: &str = "gateway.key";
/// The name in every member's certificate.
pub const MEMBER_NAME: &str = "member.huddle.internal";

/// How connections inside the cluster are protected. Cheap to clone.
#[derive(Clone, Default)]
pub enum Security {
    /// Not at all.
    #[default]
    Plain,
    /// By a password, which a caller shows in its handshake. Whoever can read the network sees all.
    Password(Password),
    /// By TLS, with a certificate at both ends.
    Mutual {
        /// For calls that this process makes.
        connector: Reloadable<TlsConnector>,
        /// For calls that it takes.
        acceptor: Acceptor,
    },
}

impl Security {
    /// Mutual TLS with the certificates in `folder`, or else plain TCP, with the password in that
    /// file if there is one.
    pub fn load(folder: Option<&Path>, password_file: Option<&Path>) -> io::Result<Self> {
        let Some(folder) = folder else {
            return Ok(password_file
                .map(Password::load)
                .transpose()?
                .map_or(Self::Plain, Self::Password));
        };
        let (first, second) = (folder.to_owned(), folder.to_owned());
        Ok(Self::Mutual {
            connector: Reloadable::new(move || Ok(mutual(&first)?.0))?,
            acceptor: Reloadable::new(move || Ok(mutual(&second)?.1))?,
        })
    }

    /// Reads its certificates again, if it has any.
    pub fn reload(&self) -> io::Result<()> {
        let Self::Mutual { connector, acceptor } = self else { return Ok(()) };
        connector.reload().and_then(|()| acceptor.reload())
    }

    /// Whether a reload has left it with several authorities, so that the next may end its older connections.
    pub fn is_changing_authority(&self) -> bool {
        self.acceptor().is_some_and(|it| it.reloads() > 0 && it.get().authorities > 1)
    }

    pub(crate) async fn connect(&self, socket: TcpStream) -> io::Result<Connection> {
        tune(&socket)?;
        let Self::Mutual { connector, acceptor } = self else {
            return Ok(Connection::plain(socket));
        };
        let name = ServerName::try_from(MEMBER_NAME).expect("the name is well formed");
        let stream = connector.get().connect(name, socket).await?;
        Ok(Membership::new(stream.get_ref().1, acceptor.clone()).guard(stream))
    }

    /// What a caller shows in its handshake.
    pub(crate) fn proof(&self) -> Option<[u8; 32]> {
        if let Self::Password(password) = self { Some(password.proof()) } else { None }
    }

    /// Refuses a caller that lacks the password, if there is one.
    pub fn admit(&self, proof: Option<[u8; 32]>) -> Result<(), String> {
        match self {
            Self::Password(password) if !proof.is_some_and(|it| password.admits_proof(&it)) => {
                Err("this cluster has a password: give the same --password-file".into())
            }
            _ => Ok(()),
        }
    }

    /// What a [`Listener`](crate::Listener) for members needs.
    pub fn acceptor(&self) -> Option<Acceptor> {
        let Self::Mutual { acceptor, .. } = self else { return None };
        Some(acceptor.clone())
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Plain => "Plain",
            Self::Password(_) => "Password",
            Self::Mutual { .. } => "Mutual",
        })
    }
}

fn mutual(folder: &Path) -> io::Result<(TlsConnector, Accepting)> {
    let roots = roots(&folder.join(AUTHORITY_FILE))?;
    let authorities = roots.len();
    let chain = certificates(&folder.join(CERTIFICATE_FILE))?;
    let key = private_key(&folder.join(KEY_FILE))?;

    let provider = quick_provider();
    let versions = [&rustls::version::TLS13];
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let verifier = verifier.build().map_err(unusable(folder))?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&versions)
        .map_err(unusable(folder))?
        .with_client_cert_verifier(verifier.clone())
        .with_single_cert(chain.clone(), key.clone_key())
        .map_err(unusable(folder))?;
    // Every server has the same name, so a ticket would nearly always go to the wrong one.
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&versions)
        .map_err(unusable(folder))?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)
        .map_err(unusable(folder))?;
    Ok((
        Arc::new(client).into(),
        Accepting { tls: Arc::new(server).into(), members: Some(verifier), authorities },
    ))
}

/// TLS for clients outside the cluster, who show no certificate of their own.
pub fn public_acceptor(certificate: &Path, key: &Path) -> io::Result<Acceptor> {
    let (certificate, key) = (certificate.to_owned(), key.to_owned());
    Reloadable::new(move || public(&certificate, &key))
}

fn public(certificate: &Path, key: &Path) -> io::Result<Accepting> {
    let server = ServerConfig::builder_with_provider(quick_provider())
        .with_safe_default_protocol_versions()
        .map_err(unusable(certificate))?
        .with_no_client_auth()
        .with_single_cert(certificates(certificate)?, private_key(key)?)
        .map_err(unusable(certificate))?;
    Ok(Accepting { tls: Arc::new(server).into(), members: None, authorities: 0 })
}

/// The cryptography that every TLS connection uses.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
pub fn tls_provider() -> CryptoProvider {
    let mut provider = rustls::crypto::ring::default_provider();
    // The first is the one that a caller offers. The default, P-384, takes milliseconds.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    provider
}

/// Without P-384, which a stranger would choose. Every program that has TLS 1.3 also has P-256.
fn quick_provider() -> Arc<CryptoProvider> {
    let mut provider = tls_provider();
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}

fn roots(path: &Path) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for authority in certificates(path)? {
        roots.add(authority).map_err(unusable(path))?;
    }
    Ok(Arc::new(roots))
}
