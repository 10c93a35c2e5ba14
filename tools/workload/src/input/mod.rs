//! Reads a user's log of queries: finds its compression and format, and says how it was understood.
//!
//! The format is chosen from the first lines. Input that is clearly none of the three formats is
//! refused, because any text can be split into words and would give figures that mean nothing.

mod builder;
mod detect;
mod error;
mod monitor;
mod table;
mod text;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use flate2::bufread::MultiGzDecoder;
use liblzma::bufread::XzDecoder;

use crate::{Trace, Workload};
pub use error::{LineError, TraceError};

const XZ_MAGIC: &[u8] = b"\xfd7zXZ\0";
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// Spreadsheets put this at the start of the CSV that they export.
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// How much of the input decides its format.
const SAMPLE_BYTES: usize = 256 << 10;
/// Measured: Redis 7 logs pipelined reads 1 to 15 µs apart, and a client on the same machine that
/// waits for each reply 80 µs apart or more.
const PIPELINE_GAP_MICROS: u64 = 30;

/// The kinds of input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// The keys of one query on each line, separated by spaces.
    Trace,
    /// The output of Redis's MONITOR command.
    Monitor,
    /// A query on each row, or a table with a row for each key of each query.
    Csv,
}

/// Overrides for what is otherwise worked out from the input.
#[derive(Clone, Debug, clap::Args)]
pub struct InputOptions {
    /// The format of the input [default: detected].
    #[arg(long, value_enum)]
    pub format: Option<Format>,
    /// In CSV, the columns of the query's id and of the key, by name or by number from 1; or one
    /// column that lists a query's keys [default: detected].
    #[arg(long, value_name = "QUERY,KEY")]
    pub columns: Option<String>,
    /// In a MONITOR capture, a connection's reads are one query while they are at most this many
    /// microseconds apart.
    #[arg(long, value_name = "MICROS", default_value_t = PIPELINE_GAP_MICROS)]
    pub pipeline_gap: u64,
}

impl Default for InputOptions {
    fn default() -> Self {
        Self { format: None, columns: None, pipeline_gap: PIPELINE_GAP_MICROS }
    }
}

/// A trace, and how the input was understood.
#[derive(Debug)]
pub struct Input {
    /// The queries and writes.
    pub trace: Trace,
    /// For the user to check: the format, what was taken for a query, and what was left out.
    pub understood_as: String,
}

impl Input {
    /// Reads a file, or standard input for `-`, or generates
    /// `builtin:NAME[,scale=X][,seed=N][,hours=N]`.
    pub fn open(source: impl AsRef<Path>, options: &InputOptions) -> Result<Self, TraceError> {
        let path = source.as_ref();
        if let Some(name) = path.to_str().and_then(|text| text.strip_prefix("builtin:")) {
            let trace = name.parse::<Workload>().map_err(TraceError::Builtin)?.trace();
            return Ok(Self { trace, understood_as: format!("the built-in workload {name}") });
        }
        if path == Path::new("-") {
            return Self::read(io::stdin().lock(), options);
        }
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let mut file = BufReader::new(File::open(path).map_err(named)?);
        // A folder opens, and fails only here.
        file.fill_buf().map_err(named)?;
        Self::read(file, options)
    }

    /// Parses any of the formats: plain, or compressed with xz or gzip.
    pub fn read(mut input: impl BufRead, options: &InputOptions) -> Result<Self, TraceError> {
        // A pipe may deliver the first bytes one at a time, so one `fill_buf` is not enough.
        let magic = read_up_to(&mut input, XZ_MAGIC.len())?;
        let input = magic.as_slice().chain(input);
        if magic.starts_with(XZ_MAGIC) {
            Self::read_plain(BufReader::new(XzDecoder::new_multi_decoder(input)), options)
        } else if magic.starts_with(GZIP_MAGIC) {
            Self::read_plain(BufReader::new(MultiGzDecoder::new(input)), options)
        } else {
            Self::read_plain(input, options)
        }
    }

    fn read_plain(mut input: impl BufRead, options: &InputOptions) -> Result<Self, TraceError> {
        let mut sample = read_up_to(&mut input, SAMPLE_BYTES)?;
        detect::refuse_binary(&sample)?;
        input.read_until(b'\n', &mut sample)?;
        let sample = sample.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&sample);
        let given = options.format.or(options.columns.as_ref().map(|_| Format::Csv));
        let whole = sample.chain(input);
        let read = match given.map_or_else(|| detect::format(sample), Ok)? {
            Format::Monitor => monitor::read(whole, options.pipeline_gap)?,
            Format::Csv => table::read(whole, sample, options.columns.as_deref())?,
            Format::Trace => Self {
                trace: text::read(whole)?,
                understood_as: "a trace, with the keys of one query on each line".into(),
            },
        };
        if read.trace.query_count() == 0 { Err(TraceError::NoQueries) } else { Ok(read) }
    }

    /// How the input was understood, what it holds, and its first query.
    pub fn describe(&self) -> String {
        let (queries, catalogue) = (self.trace.query_count(), self.trace.catalogue());
        let keys_read: usize = self.trace.queries().map(<[_]>::len).sum();
        let first = self.trace.queries().next().unwrap_or_default();
        let shown =
            first.iter().take(3).map(|&item| format!("`{}`", printable(catalogue.key(item))));
        format!(
            "Read as {}.\nIt has {queries} queries of {:.1} keys on average, {} writes and {} \
             distinct keys. The first query reads {}{}.",
            self.understood_as,
            keys_read as f64 / queries as f64,
            self.trace.len() - queries,
            catalogue.len(),
            shown.collect::<Vec<_>>().join(", "),
            if first.len() > 3 { format!(" and {} more", first.len() - 3) } else { String::new() },
        )
    }
}

impl Trace {
    /// [`Input::open`], with everything detected.
    pub fn open(source: impl AsRef<Path>) -> Result<Self, TraceError> {
        Ok(Input::open(source, &InputOptions::default())?.trace)
    }

    /// [`Input::read`], with everything detected.
    pub fn read(input: impl BufRead) -> Result<Self, TraceError> {
        Ok(Input::read(input, &InputOptions::default())?.trace)
    }
}

fn read_up_to(input: &mut impl Read, bytes: usize) -> io::Result<Vec<u8>> {
    let mut start = Vec::new();
    input.take(bytes as u64).read_to_end(&mut start)?;
    Ok(start)
}

/// The start of some input, safe to show in a message.
fn printable(word: &[u8]) -> String {
    word[..word.len().min(40)].escape_ascii().to_string()
}
