//! Reads a user's log of queries: finds its compression and format, and says how it was understood.
//!
//! The format is chosen from the first lines. Input that is clearly none of the three formats, or may be two, is
//! refused, because any text can be split into words and would give figures that mean nothing.

mod builder;
mod detect;
mod error;
mod layout;
mod lines;
mod lists;
mod monitor;
mod names;
mod rivals;
mod shapes;
mod table;
mod text;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;
use huddle_wire::limits::COMMAND_KEYS_MAX;
use liblzma::bufread::XzDecoder;

use crate::{Trace, Workload};
use builder::Builder;
pub use error::{LineError, TraceError};
use layout::Layout;
use lines::Lines;
pub use monitor::Capture;
use monitor::Recording;
use rivals::Rivals;

const XZ_MAGIC: &[u8] = b"\xfd7zXZ\0";
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// How much of the input decides its format.
const SAMPLE_BYTES: usize = 256 << 10;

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
#[derive(Clone, Debug, Default, clap::Args)]
pub struct InputOptions {
    /// The format of the input [default: detected].
    #[arg(long, value_enum)]
    pub format: Option<Format>,
    /// In CSV, the columns of the query's id and of the key, by name or by number from 1; or one
    /// column that lists a query's keys; or `all` [default: detected].
    #[arg(long, value_name = "QUERY,KEY")]
    pub columns: Option<String>,
    /// In CSV, the character between fields, or `tab` [default: detected].
    #[arg(long, value_name = "CHARACTER", value_parser = separator)]
    pub separator: Option<u8>,
    /// In a column that lists a query's keys, the character between them, or `tab` [default: detected].
    #[arg(long, value_name = "CHARACTER", value_parser = separator)]
    pub list_separator: Option<u8>,
    /// In a MONITOR capture, a connection's reads are one query while they are at most this many
    /// microseconds apart [default: found for each client host, from 30 to 2000].
    #[arg(long, value_name = "MICROS")]
    pub pipeline_gap: Option<u32>,
}

fn separator(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("expected one ASCII character, or `tab`"),
    }
}

/// A trace, and how the input was understood.
#[derive(Debug)]
pub struct Input {
    /// The queries and writes.
    pub trace: Trace,
    /// For the user to check: the format, what was taken for a query, and what was left out.
    pub understood_as: String,
    /// What is known beside the trace, if the input was `MONITOR`'s.
    pub capture: Option<Capture>,
}

/// The inputs that have been read so far.
struct Reader<'a> {
    options: &'a InputOptions,
    captures: Recording,
    others: Vec<Input>,
}

impl Input {
    /// Reads a file, or standard input for `-`, or generates
    /// `builtin:NAME[,scale=X][,seed=N][,hours=N]`.
    pub fn open(source: impl AsRef<Path>, options: &InputOptions) -> Result<Self, TraceError> {
        Self::open_all(&[source], options)
    }

    /// Reads the captures of several nodes as one, or else several traces one after another.
    pub fn open_all(
        sources: &[impl AsRef<Path>],
        options: &InputOptions,
    ) -> Result<Self, TraceError> {
        let mut reader = Reader::new(options);
        for path in sources.iter().map(AsRef::as_ref) {
            reader.open(path).map_err(|error| match sources.len() {
                1 => error,
                _ => TraceError::InOneOf(path.display().to_string(), Box::new(error)),
            })?;
        }
        reader.finish()
    }

    /// Parses any of the formats: plain, or compressed with xz or gzip.
    pub fn read(input: impl BufRead, options: &InputOptions) -> Result<Self, TraceError> {
        let mut reader = Reader::new(options);
        reader.read(input)?;
        reader.finish()
    }

    fn new(trace: Trace, understood_as: impl Into<String>) -> Self {
        Self { trace, understood_as: understood_as.into(), capture: None }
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

impl<'a> Reader<'a> {
    fn new(options: &'a InputOptions) -> Self {
        Self { options, captures: Recording::default(), others: Vec::new() }
    }

    fn open(&mut self, path: &Path) -> Result<(), TraceError> {
        if let Some(name) = path.to_str().and_then(|text| text.strip_prefix("builtin:")) {
            let trace = name.parse::<Workload>().map_err(TraceError::Builtin)?.trace();
            self.others.push(Input::new(trace, format!("the built-in workload {name}")));
            return Ok(());
        }
        if path == Path::new("-") {
            return self.read(io::stdin().lock());
        }
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let mut file = BufReader::new(File::open(path).map_err(named)?);
        // A folder opens, and fails only here.
        file.fill_buf().map_err(named)?;
        self.read(file)
    }

    fn read(&mut self, mut input: impl BufRead) -> Result<(), TraceError> {
        // A pipe may deliver the first bytes one at a time, so one `fill_buf` is not enough.
        let magic = read_up_to(&mut input, XZ_MAGIC.len())?;
        let input = magic.as_slice().chain(input);
        if magic.starts_with(XZ_MAGIC) {
            self.read_plain(XzDecoder::new_multi_decoder(input))
        } else if magic.starts_with(GZIP_MAGIC) {
            self.read_plain(MultiGzDecoder::new(input))
        } else {
            self.read_plain(input)
        }
    }

    fn read_plain(&mut self, input: impl Read) -> Result<(), TraceError> {
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
        let mut input = BufReader::with_capacity(SAMPLE_BYTES, Lines::new(text));
        let mut sample = read_up_to(&mut input, SAMPLE_BYTES)?;
        detect::refuse_binary(&sample)?;
        input.read_until(b'\n', &mut sample)?;
        let sample = sample.as_slice();
        // This is the capture of a node that nobody asked, such as an idle replica.
        if sample.trim_ascii() == b"OK" {
            return Ok(());
        }
        let options @ InputOptions { format, columns, separator, list_separator, .. } =
            self.options;
        let is_table = columns.is_some() || separator.or(*list_separator).is_some();
        let given = format.or(is_table.then_some(Format::Csv));
        let whole = sample.chain(input);
        self.others.push(match given.map_or_else(|| detect::format(sample), Ok)? {
            Format::Monitor => return self.captures.add_node(whole),
            Format::Csv => {
                let by_header = Layout::by_header(sample, options);
                let layout = by_header.map_or_else(|| Layout::by_values(sample, options), Ok)?;
                let rivals =
                    columns.is_none().then(|| Rivals::find(&layout, sample)).transpose()?;
                table::read(whole, &layout, rivals.unwrap_or_default(), *list_separator)?
            }
            Format::Trace => Input::new(
                text::read(whole, given.is_some())?,
                "a trace, with the keys of one query on each line",
            ),
        });
        Ok(())
    }

    fn finish(mut self) -> Result<Input, TraceError> {
        let input = match (self.captures.nodes, self.others.len()) {
            (_, 0) => self.captures.finish(self.options.pipeline_gap),
            (0, 1) => self.others.remove(0),
            (0, count) => {
                let mut builder = Builder::default();
                self.others.iter().for_each(|input| builder.append(&input.trace));
                let first = &self.others[0].understood_as;
                Input::new(
                    builder.finish(),
                    format!("{count} inputs in turn, the first as {first}"),
                )
            }
            _ => return Err(TraceError::MixedKinds),
        };
        if input.trace.query_count() == 0 {
            let lacking = input.capture.as_ref().and_then(Capture::describe_lacking);
            return Err(lacking.map_or(TraceError::NoQueries, TraceError::OnlyLacking));
        }
        // A capture's commands have been judged, and a gateway takes a pipeline of any length.
        if input.capture.is_none()
            && let Some((keys, number)) = input
                .trace
                .queries()
                .map(<[_]>::len)
                .zip(1..)
                .find(|&(keys, _)| keys > COMMAND_KEYS_MAX)
        {
            return Err(TraceError::TooManyKeys { number, keys });
        }
        Ok(input)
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
