//! TLS for a tool that calls a gateway or a Redis.
//!
//! A server is trusted if an authority that we trust has signed its certificate for the name that we
//! called, or if the file of authorities holds that very certificate, as it does a self-signed one.

use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use huddle_net::pem;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    StreamOwned,
};

const NEEDS: &str = "its certificate must be of X.509 version 3, and either be in the file of \
                     authorities itself, or be signed by one there and have the host's name or \
                     address in subjectAltName";

/// Whom a tool trusts, and what it shows.
#[derive(Clone)]
pub struct Tls(Arc<ClientConfig>);

impl Tls {
    /// Trusts the certificates in the file `authorities`, or else the system's. `identity` is a
    /// certificate and its key, for a server that asks for one.
    pub fn new(
        authorities: Option<&Path>,
        identity: Option<(&Path, &Path)>,
    ) -> anyhow::Result<Self> {
        let trusted = match authorities {
            Some(path) => pem::certificates(path)?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let (mut roots, provider) = (RootCertStore::empty(), Arc::new(huddle_net::tls_provider()));
        roots.add_parsable_certificates(trusted.iter().cloned());
        let signed = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let signed = signed.build().context("there is no authority's certificate to trust")?;
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { trusted, signed }));
        Ok(Self(Arc::new(match identity {
            None => config.with_no_client_auth(),
            Some((certificate, key)) => config
                .with_client_auth_cert(pem::certificates(certificate)?, pem::private_key(key)?)
                .map_err(pem::unusable(certificate))?,
        })))
    }

    /// Shakes hands with `host`.
    pub(crate) fn secure(
        &self,
        host: &str,
        mut socket: TcpStream,
    ) -> anyhow::Result<StreamOwned<ClientConnection, TcpStream>> {
        let mut session = ClientConnection::new(self.0.clone(), host.to_owned().try_into()?)?;
        session.complete_io(&mut socket).map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(Error::InvalidCertificate(why)) => anyhow!("can't trust it ({why}): {NEEDS}"),
                _ => anyhow!("no TLS handshake: {error}"),
            }
        })?;
        Ok(StreamOwned::new(session, socket))
    }
}

#[derive(Debug)]
struct Verifier {
    trusted: Vec<CertificateDer<'static>>,
    signed: Arc<WebPkiServerVerifier>,
}

/// Either way, the handshake's signature shows that the server has the certificate's key.
impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        revocations: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.trusted.contains(own) {
            return Ok(ServerCertVerified::assertion());
        }
        self.signed.verify_server_cert(own, chain, name, revocations, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.signed.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.signed.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signed.supported_verify_schemes()
    }
}
