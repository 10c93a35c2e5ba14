//! Ends a connection inside the cluster once the other end's certificate is no longer a member's.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::CommonState;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsAcceptor;

use crate::{Connection, Reloadable};

/// Takes calls under TLS.
pub type Acceptor = Reloadable<Accepting>;

/// What an [`Acceptor`] has made of its files.
#[derive(Clone)]
pub struct Accepting {
    pub(crate) tls: TlsAcceptor,
    /// Judges members' certificates, unless callers show none.
    pub(crate) members: Option<Arc<dyn ClientCertVerifier>>,
    /// How many authorities that trusts.
    pub(crate) authorities: usize,
}

/// What the other end showed in its handshake.
pub(crate) struct Membership {
    chain: Vec<CertificateDer<'static>>,
    /// It knows the present authorities.
    acceptor: Acceptor,
    /// How often those had been reloaded when they last vouched for the chain.
    verified_reloads: u64,
}

impl Membership {
    pub fn new(handshake: &CommonState, acceptor: Acceptor) -> Self {
        let chain = handshake.peer_certificates().unwrap_or_default().to_vec();
        Self { chain, acceptor, verified_reloads: 0 }
    }

    /// Frames the stream on which it was shown. No byte passes after a reload that has removed its authority.
    pub fn guard(self, stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Connection {
        let (reader, writer) = tokio::io::split(Guarded { stream, membership: self });
        Connection::new(reader, writer)
    }

    fn check(&mut self) -> io::Result<()> {
        let reloads = self.acceptor.reloads();
        if reloads != self.verified_reloads
            && let Some(verifier) = self.acceptor.get().members
            && let [own, rest @ ..] = &self.chain[..]
        {
            verifier.verify_client_cert(own, rest, UnixTime::now()).map_err(io::Error::other)?;
        }
        self.verified_reloads = reloads;
        Ok(())
    }
}

struct Guarded<S> {
    stream: S,
    membership: Membership,
}

impl<S: Unpin> Guarded<S> {
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        self.membership.check().map(|()| Pin::new(&mut self.stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Guarded<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Guarded<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}
