//! A shared secret, read from a file so that it is never on a command line.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs, io};

use ring::digest::{Digest, SHA256, digest};
use subtle::ConstantTimeEq;

/// A password that can be checked but not read: only its digest is kept.
#[derive(Clone)]
pub struct Password(Arc<Digest>);

impl Password {
    /// Reads a password from `path`. A byte order mark and a final line ending aren't part of it.
    pub fn load(path: &Path) -> io::Result<Self> {
        Ok(Self(digest(&SHA256, &read_password(path)?).into()))
    }

    /// Whether `offered` is the password. The time taken says nothing of how close it was.
    pub fn admits(&self, offered: &[u8]) -> bool {
        digest(&SHA256, offered).as_ref().ct_eq((*self.0).as_ref()).into()
    }

    /// Its SHA-256, which shows a server that the caller has the password. No gateway takes it for one.
    pub fn proof(&self) -> [u8; 32] {
        (*self.0).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    pub(crate) fn admits_proof(&self, proof: &[u8; 32]) -> bool {
        proof.ct_eq((*self.0).as_ref()).into()
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Password")
    }
}

/// The password in `path`, for a program that has to offer it.
pub fn read_password(path: &Path) -> io::Result<Vec<u8>> {
    let unusable = |reason: &dyn fmt::Display| {
        io::Error::other(format!("can't use the password file {}: {reason}", path.display()))
    };
    let contents = fs::read(path).map_err(|error| unusable(&error))?;
    let text = contents.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&contents);
    let mut lines = text.split(|&byte| byte == b'\n');
    let line = lines.next().unwrap_or_default();
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    if line.is_empty() || lines.any(|later| !later.trim_ascii().is_empty()) {
        return Err(unusable(&"it must hold one line that isn't empty"));
    }
    if line.contains(&0) {
        return Err(unusable(&"it has a zero byte, as UTF-16 does: save it as UTF-8"));
    }
    if line.trim_ascii() != line {
        return Err(unusable(&"the password begins or ends with a space"));
    }
    Ok(line.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_password_is_what_an_editor_shows_or_the_file_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read = |contents: &[u8]| {
            fs::write(&file, contents).unwrap();
            read_password(file.path()).ok()
        };
        for contents in [&b"a word"[..], b"a word\n", b"a word\n \n\n", b"\xef\xbb\xbfa word\r\n"] {
            assert_eq!(read(contents).unwrap(), b"a word");
        }
        for contents in [&b"\n"[..], b"word \n", b"\tword", b"a\n\nb", b"\xff\xfew\0o\0"] {
            assert_eq!(read(contents), None);
        }
    }
}
