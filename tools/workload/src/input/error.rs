//! Why an input is refused.

use std::io;

use huddle_wire::limits::{COMMAND_KEYS_MAX, KEY_BYTES_MAX};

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
         in `--columns order,product`; or give one column that lists each query's keys, or `all` if \
         every field is a key"
    )]
    Columns(String),
    /// The input is a table, and either character may separate its fields.
    #[error("both {0:?} and {1:?} may separate the fields. Say which with --separator")]
    Separator(char, char),
    /// The input can be read in more than one way.
    #[error(
        "{0}. Give `--format trace` if every word is a key, and `--format csv` or `--separator` for \
         a table. A line that begins with `# ` is left out"
    )]
    Ambiguous(String),
    /// One of several inputs is refused.
    #[error("{0}: {1}")]
    InOneOf(String, Box<TraceError>),
    /// Some inputs have a clock, and some have none.
    #[error("give either MONITOR captures or other files, not both")]
    MixedKinds,
    /// There is nothing to replay.
    #[error("the trace has no queries")]
    NoQueries,
    /// There is nothing to replay, perhaps because of these commands.
    #[error("the trace has no queries, and Huddle lacks these of its commands: {0}")]
    OnlyLacking(String),
    /// A gateway would refuse a query.
    #[error(
        "query {number} has {keys} keys, and a gateway takes at most {COMMAND_KEYS_MAX} at once"
    )]
    TooManyKeys {
        /// Counted from 1.
        number: usize,
        /// Its distinct keys.
        keys: usize,
    },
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
    #[error(
        "the row has {fields} fields, and the first has {width}; quote a field that holds the separator"
    )]
    LongRow { fields: usize, width: usize },
    #[error("a quote isn't closed, so that a field holds the rows that follow")]
    UnclosedQuote,
    #[error("the query's id `{0}` is missing or unlike the others; remove any note or total")]
    OddId(String),
    #[error("`{0}` is an id that a spreadsheet has rounded; export that column as text")]
    Rounded(String),
    #[error(
        "`{0}` may be a key or a comment; `--format trace` takes it for a comment, and CSV for a key"
    )]
    HashWord(String),
    #[error(
        "`{0}` may be a key, or begin a quotation or a list. Give `--format trace` if every word is \
         a key, or `--columns 1` if each line is one field that lists them"
    )]
    OpenWord(String),
    #[error(
        "`{0}` has a no-break space. If it is one key, give `--format trace` for a trace, or \
         --list-separator for a list"
    )]
    HardSpace(String),
    #[error(
        "both {0:?} and {1:?} may separate the keys of a list. Say which with --list-separator"
    )]
    TwoMarks(char, char),
    #[error(
        "`{0}` is no plain list: it is nested, or a quote or a bracket isn't closed. If its \
         brackets belong to the keys, give --list-separator"
    )]
    OddList(String),
    #[error(
        "`{0}` may be a key, or begin a quoted field or a list. Quote fields with \", right after the \
         separator, or give `--columns 1 --separator tab` to read each line as a list"
    )]
    SplitQuote(String),
    #[error("there isn't enough memory for {0} items")]
    TooManyItems(u32),
}
