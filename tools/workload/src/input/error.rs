//! Why an input is refused.

use std::io;

use huddle_wire::limits::KEY_BYTES_MAX;

use super::text::ITEMS_MAX;

/// Why a trace could not be read.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    /// The file could not be opened, read or decompressed.
    #[error("cannot read the trace: {0}")]
    Io(io::Error),
    /// A line is malformed.
    #[error("trace line {line}: {problem}")]
    Line {
        /// Counted from 1.
        line: usize,
        /// What is wrong with it.
        problem: LineError,
    },
    /// The input is some other kind of file.
    #[error(
        "this is {0}. Give a file with the keys of one query on each line, the output of \
         `redis-cli MONITOR`, or CSV; each may be compressed with gzip or xz"
    )]
    Unsupported(&'static str),
    /// The input is a table, and which columns to read is not clear.
    #[error(
        "{0}. Say which columns hold the query's id and the key, by name or by number from 1, as \
         in `--columns order,product`; or give one column that lists each query's keys"
    )]
    Columns(String),
    /// One of several inputs is refused.
    #[error("{0}: {1}")]
    InOneOf(String, Box<TraceError>),
    /// Some inputs have a clock, and some have none.
    #[error("give either MONITOR captures or other files, not both")]
    MixedKinds,
    /// There is nothing to replay.
    #[error("the trace has no queries")]
    NoQueries,
    /// The name after `builtin:` is not a workload.
    #[error("{0}")]
    Builtin(String),
}

// Not derived: that would also make the error its own cause, and print it twice.
impl From<io::Error> for TraceError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

/// What is wrong with one line.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum LineError {
    #[error("unknown directive `{0}`; the only one is `!set KEY`")]
    UnknownDirective(String),
    #[error("`!set` takes exactly one key")]
    WriteNeedsOneKey,
    #[error("a key of {0} bytes is over the limit of {KEY_BYTES_MAX}")]
    KeyTooLong(usize),
    #[error("`# items=` needs a number from 1 to {ITEMS_MAX}")]
    BadHeader,
    #[error("key `{0}` is not in the catalogue that `# items=` declares")]
    OutsideCatalogue(String),
    #[error("`{0}` is not a line of `MONITOR`'s output")]
    NotMonitor(String),
    #[error("the row has no column {0}")]
    ShortRow(usize),
}
