//! Gives every line the ending `\n`, and bounds a line's length, so that no reader need do either.

use std::io::{self, Read};

/// Derived: a `MONITOR` line takes up to four bytes for each of a value's, and this allows 64 MiB.
const LINE_BYTES_MAX: usize = 256 << 20;

pub struct Lines<R> {
    input: R,
    is_after_return: bool,
    line_bytes: usize,
}

impl<R> Lines<R> {
    pub fn new(input: R) -> Self {
        Self { input, is_after_return: false, line_bytes: 0 }
    }

    /// Rewrites `\r\n` and `\r` in place, and says how many bytes are left.
    fn rewrite(&mut self, text: &mut [u8]) -> usize {
        if !self.is_after_return && !text.contains(&b'\r') {
            return text.len();
        }
        let mut kept = 0;
        for position in 0..text.len() {
            let byte = text[position];
            if !(std::mem::replace(&mut self.is_after_return, byte == b'\r') && byte == b'\n') {
                text[kept] = if byte == b'\r' { b'\n' } else { byte };
                kept += 1;
            }
        }
        kept
    }
}

impl<R: Read> Read for Lines<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let count = self.input.read(buffer)?;
            let kept = self.rewrite(&mut buffer[..count]);
            let since_end = buffer[..kept].iter().rev().position(|&byte| byte == b'\n');
            self.line_bytes = since_end.unwrap_or(self.line_bytes + kept);
            if self.line_bytes > LINE_BYTES_MAX {
                return Err(io::Error::other("it has a line of over 256 MiB"));
            }
            if kept > 0 || count == 0 {
                return Ok(kept);
            }
        }
    }
}
