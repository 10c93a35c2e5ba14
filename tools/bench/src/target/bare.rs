//! The limit: one round trip on loopback with a query's bytes, and no store behind it.
//!
//! A request is two lengths and its keys. The reply is that many bytes in one piece, from a random
//! place in a buffer far larger than the processor's caches, as a store's values would be. Nothing
//! is looked up, so nothing can be checked.

use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64;

use super::link::{Link, Reply};
use crate::Endpoint;
use crate::work::{Query, Writes};

const LENGTHS_BYTES: usize = 8;
const REPLY_CHUNK_BYTES: usize = 1 << 20;
/// Derived: three replicas of the items that `steady` reads.
const VALUES_BYTES: usize = 512 << 20;

/// Not zeroes, which the kernel would serve from one shared page.
static VALUES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![1; VALUES_BYTES]);

/// Starts a thread that serves one connection and then ends.
pub fn listen() -> io::Result<Endpoint> {
    LazyLock::force(&VALUES);
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    std::thread::spawn(move || serve(listener.accept()?.0));
    Ok(Endpoint { address, password: None })
}

fn serve(stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut input, mut random) = (BufReader::new(&stream), u64::from(stream.local_addr()?.port()));
    loop {
        let mut lengths = [[0; 4]; 2];
        input.read_exact(lengths.as_flattened_mut())?;
        let [request_bytes, mut reply_bytes] = lengths.map(|it| u32::from_le_bytes(it) as usize);
        io::copy(&mut input.by_ref().take(request_bytes as u64), &mut io::sink())?;
        while reply_bytes > 0 {
            random = xxh3_64(&random.to_le_bytes());
            let values = &VALUES[random as usize % (VALUES_BYTES - REPLY_CHUNK_BYTES)..];
            reply_bytes -= (&stream).write(&values[..reply_bytes.min(REPLY_CHUNK_BYTES)])?;
        }
    }
}

fn put_request(output: &mut Vec<u8>, reply_bytes: usize, put_body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len();
    output.extend_from_slice(&[0; LENGTHS_BYTES]);
    put_body(output);
    let lengths = [output.len() - start - LENGTHS_BYTES, reply_bytes];
    let lengths = lengths.map(|length| (length as u32).to_le_bytes());
    output[start..start + LENGTHS_BYTES].copy_from_slice(lengths.as_flattened());
}

pub fn read(link: &Link<Awaited>, query: Query) {
    link.send(|output| {
        let bytes_left = query.expected.len() * query.value_bytes();
        put_request(output, bytes_left, |output| {
            query.expected.iter().for_each(|expected| output.extend_from_slice(expected.key));
        });
        query.goes_to(1);
        Awaited { bytes_left, work: Work::Read(query) }
    });
}

pub fn write(link: &Link<Awaited>, writes: Writes) {
    link.send(|output| {
        put_request(output, 1, |output| {
            for draft in &writes.drafts {
                output.extend_from_slice(draft.key);
                writes.checker().append_value(draft, output);
            }
        });
        Awaited { bytes_left: 1, work: Work::Write(writes) }
    });
}

enum Work {
    Read(Query),
    Write(Writes),
}

pub struct Awaited {
    bytes_left: usize,
    work: Work,
}

impl Reply for Awaited {
    fn consume(&mut self, input: &mut &[u8]) -> io::Result<bool> {
        let taken = self.bytes_left.min(input.len());
        *input = &input[taken..];
        self.bytes_left -= taken;
        match &self.work {
            _ if self.bytes_left > 0 => return Ok(false),
            Work::Read(query) => query.pass_unchecked(),
            Work::Write(writes) => writes.confirm(writes.drafts.len()),
        }
        Ok(true)
    }
}
