//! Certificates and keys from PEM files, with errors that say what to do.

use std::fmt::Display;
use std::io;
use std::path::Path;

use rustls::pki_types::pem::{Error, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The certificates in a file, which has at least one.
pub fn certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = Some(all.map_err(unusable(path))?).filter(|all| !all.is_empty());
    all.ok_or_else(|| unusable(path)("it has no certificate in PEM form"))
}

/// The first private key in a file.
pub fn private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path).map_err(|error| match error {
        Error::Io(error) => unusable(path)(error),
        _ => unusable(path)(
            "it has no private key in PEM form, or only an encrypted one, which \
             `openssl pkey -in OLD -out NEW` decrypts",
        ),
    })
}

/// Makes an error that names the file.
pub fn unusable<E: Display>(path: &Path) -> impl Fn(E) -> io::Error {
    move |error| io::Error::other(format!("can't use {} for TLS: {error}", path.display()))
}
