//! The rest of a pipeline that memory can't take, kept in a file without a name.
//!
//! redis-py sends a whole pipeline again if sending it takes too long, so its bytes must be taken as fast as they come.
//! Invariants: bytes come out in the order in which they went in; all spools together are bounded; one that has failed
//! gives no more bytes, but still takes them, so that its client gets as far as reading the refusal.

use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, BytesMut};
use tokio::fs::File;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// What all of a gateway's spools may hold. Guessed: four times what Redis keeps for one client.
const BYTES_MAX: u64 = 4 << 30;

/// How many more bytes a gateway's spools may take.
pub struct SpoolRoom(AtomicU64);

impl Default for SpoolRoom {
    fn default() -> Self {
        Self(BYTES_MAX.into())
    }
}

pub struct Spool<'a> {
    store: io::Result<Store<'a>>,
    /// What has come, and is yet to be stored.
    chunk: BytesMut,
    chunk_bytes_max: usize,
    has_ended: bool,
}

struct Store<'a> {
    room: &'a SpoolRoom,
    writer: File,
    reader: File,
    /// What it has taken of that room.
    charged_bytes: u64,
    written_bytes: u64,
    flushed_bytes: u64,
    taken_bytes: u64,
}

impl<'a> Spool<'a> {
    pub fn new(room: &'a SpoolRoom, chunk_bytes_max: usize) -> Self {
        let store = Store::open(room, chunk_bytes_max);
        Self { store, chunk: BytesMut::new(), chunk_bytes_max, has_ended: false }
    }

    /// Whether it has given all that it took.
    pub fn is_drained(&self) -> bool {
        self.chunk.is_empty()
            && self.store.as_ref().is_ok_and(|it| it.taken_bytes == it.written_bytes)
    }

    pub fn failure(&self) -> Option<&io::Error> {
        self.store.as_ref().err()
    }

    /// Its memory: the chunk, and the buffers of the file's two ends.
    pub fn held_bytes(&self) -> usize {
        3 * self.chunk_bytes_max
    }

    /// Takes what `stream` has, and says whether that was anything. An error is the stream's.
    pub fn fill(
        &mut self,
        context: &mut Context,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<bool> {
        let mut has_read = false;
        while self.poll_store(context).is_ready() {
            self.chunk.reserve(self.chunk_bytes_max);
            while !self.has_ended && self.chunk.len() < self.chunk_bytes_max {
                let room_bytes = self.chunk_bytes_max - self.chunk.len();
                let mut room = (&mut self.chunk).limit(room_bytes);
                let Poll::Ready(count) = pin!(stream.read_buf(&mut room)).poll(context)? else {
                    break;
                };
                self.has_ended = count == 0;
            }
            if self.chunk.is_empty() {
                break;
            }
            has_read = true;
        }
        Ok(has_read)
    }

    /// Ready once the chunk is empty.
    fn poll_store(&mut self, context: &mut Context) -> Poll<()> {
        if let Ok(store) = &mut self.store
            && let Err(error) = ready!(store.poll_append(context, &mut self.chunk))
        {
            self.store = Err(error);
        }
        self.chunk.clear();
        Poll::Ready(())
    }
}

impl AsyncRead for Spool<'_> {
    /// It never ends. With nothing to give it wakes nobody, so its caller must also fill it.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let _whatever_is_stored = self.poll_store(context);
        match &mut self.store {
            Ok(store) if store.taken_bytes < store.flushed_bytes => {
                let bytes_before = buffer.filled().len();
                ready!(Pin::new(&mut store.reader).poll_read(context, buffer))?;
                store.taken_bytes += (buffer.filled().len() - bytes_before) as u64;
                Poll::Ready(Ok(()))
            }
            _ => Poll::Pending,
        }
    }
}

impl<'a> Store<'a> {
    fn open(room: &'a SpoolRoom, buffer_bytes: usize) -> io::Result<Self> {
        let file = tempfile::NamedTempFile::new()?;
        let [reader, writer] = [file.reopen()?, file.into_file()].map(|end| {
            let mut end = File::from_std(end);
            end.set_max_buf_size(buffer_bytes);
            end
        });
        let (charged_bytes, written_bytes, flushed_bytes, taken_bytes) = Default::default();
        Ok(Self { room, writer, reader, charged_bytes, written_bytes, flushed_bytes, taken_bytes })
    }

    fn poll_append(&mut self, context: &mut Context, chunk: &mut BytesMut) -> Poll<io::Result<()>> {
        let more_bytes = self.written_bytes + chunk.len() as u64 - self.charged_bytes;
        (self.room.0.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(more_bytes)))
            .map_err(|_| io::Error::other("pipelines have all the room that they may take"))?;
        self.charged_bytes += more_bytes;
        while !chunk.is_empty() {
            let count = ready!(Pin::new(&mut self.writer).poll_write(context, chunk))?;
            chunk.advance(count);
            self.written_bytes += count as u64;
        }
        ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        self.flushed_bytes = self.written_bytes;
        Poll::Ready(Ok(()))
    }
}

impl Drop for Store<'_> {
    fn drop(&mut self) {
        self.room.0.fetch_add(self.charged_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn one_that_finds_no_room_gives_its_own_back_and_still_takes_all_input() {
        let (room, mut input) = (SpoolRoom(100.into()), &[0; 1000][..]);
        let mut spool = Spool::new(&room, 30);
        poll_fn(|context| {
            spool.fill(context, &mut input).unwrap();
            if input.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        assert!(spool.failure().is_some() && !spool.is_drained());
        assert_eq!(room.0.load(Relaxed), 100);
    }
}
