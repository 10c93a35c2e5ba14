//! A blocking connection that speaks the Redis protocol, to a gateway or to Redis. It never retries.

use std::borrow::Borrow;
use std::io::{self, BufReader, ErrorKind, Read, Write};

use anyhow::{Context, bail};
use redis::{Cmd, FromRedisValue, Parser, Value};

/// The most that the replies to one request may take. Guessed: many times what is ever asked for.
const REPLIES_BYTES_MAX: u64 = 256 << 20;
/// The parser would ask the socket for 8 KiB at a time. Guessed.
const READ_BYTES: usize = 128 << 10;

/// A connection, with or without TLS.
pub trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// A read with a timeout fails if the process is paused meanwhile, and the parser doesn't repeat it.
struct Uninterrupted(Box<dyn Stream>);

impl Read for Uninterrupted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}

/// A stream, with what has been read of its replies.
pub struct Connection {
    stream: BufReader<Uninterrupted>,
    parser: Parser,
}

impl Connection {
    /// Nothing must have been sent on `stream`.
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream: BufReader::with_capacity(READ_BYTES, Uninterrupted(stream)),
            parser: Parser::new(),
        }
    }

    /// Sends commands together. An error reply is one of the values. After `Err` the connection is
    /// of no more use.
    pub fn pipeline(
        &mut self,
        commands: impl IntoIterator<Item = impl Borrow<Cmd>>,
    ) -> anyhow::Result<Vec<Value>> {
        // Each is encoded and dropped at once: thousands alive together keep the allocator busy.
        let (mut request, mut count) = (Vec::new(), 0);
        for command in commands {
            command.borrow().write_packed_command(&mut request);
            count += 1;
        }
        let Uninterrupted(stream) = self.stream.get_mut();
        stream.write_all(&request).and_then(|()| stream.flush()).context("can't send")?;
        let mut replies = (&mut self.stream).take(REPLIES_BYTES_MAX);
        (0..count).map(|_| self.parser.parse_value(&mut replies).context("no reply")).collect()
    }

    /// The next value that a subscriber is sent.
    pub fn receive(&mut self) -> anyhow::Result<Value> {
        self.parser.parse_value((&mut self.stream).take(REPLIES_BYTES_MAX)).context("no message")
    }

    /// Sends one command. An error reply is an error.
    pub fn call<T: FromRedisValue>(&mut self, command: &Cmd) -> anyhow::Result<T> {
        convert(self.pipeline([command])?.remove(0))
    }
}

/// A reply as the type expected. An error reply is an error.
pub fn convert<T: FromRedisValue>(reply: Value) -> anyhow::Result<T> {
    if let Value::ServerError(error) = &reply {
        bail!("{} {}", error.code(), error.details().unwrap_or_default());
    }
    // The library's own error would quote the whole reply, which may be somebody's data.
    T::from_redis_value(reply).ok().context("a reply is not of the kind expected")
}

/// The first word of an error reply.
pub fn error_code(reply: &Value) -> Option<&str> {
    if let Value::ServerError(error) = reply { Some(error.code()) } else { None }
}
