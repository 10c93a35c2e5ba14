//! What a writer claims not to have written, when its connection breaks.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use huddle_net::{Connection, MEMBER_NAME};
use huddle_wire::RequestId;
use huddle_wire::control::Control;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncWrite, DuplexStream, WriteHalf, duplex, join, split};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// A socket that is reset once it has carried some bytes.
struct Fragile {
    socket: WriteHalf<DuplexStream>,
    bytes_left: usize,
}

impl AsyncWrite for Fragile {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Some(left) = self.bytes_left.checked_sub(bytes.len()) else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        };
        self.bytes_left = left;
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[allow(deprecated, reason = "ring is the only provider in this build")]
fn tls() -> (TlsConnector, TlsAcceptor) {
    let made = rcgen::generate_simple_self_signed([MEMBER_NAME.to_owned()]).unwrap();
    let (certificate, mut roots) = (made.cert.der().clone(), RootCertStore::empty());
    roots.add(certificate.clone()).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let client = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder().with_no_client_auth();
    let server = server.with_single_cert(vec![certificate], key).unwrap();
    (Arc::new(client).into(), Arc::new(server).into())
}

/// A router sends a write again if its bytes are still queued, so that must mean it never arrived.
#[tokio::test]
async fn a_frame_that_arrived_is_never_still_queued() {
    let ((connector, acceptor), (near, far)) = (tls(), duplex(1 << 20));
    let (reader, socket) = split(near);
    let near = join(reader, Fragile { socket, bytes_left: 40_000 });
    let (near, far) = tokio::join!(
        connector.connect(MEMBER_NAME.try_into().unwrap(), near),
        acceptor.accept(far)
    );
    let ((reader, writer), (far_reader, far_writer)) = (split(near.unwrap()), split(far.unwrap()));
    let mut writer = Connection::new(reader, writer).writer;

    for id in 0..100 {
        writer.push(&Control::Explain { id: RequestId(id), key: vec![7; 500].into() });
    }
    let bytes = writer.queued_bytes();
    assert!(writer.flush().await.is_err());

    let mut reader = Connection::new(far_reader, far_writer).reader;
    reader.receive::<Control>().await.expect("the first frame arrived");
    assert!(writer.queued_bytes() < bytes);
}
