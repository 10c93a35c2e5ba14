//! `huddle workload`: writes a reference workload as a trace.

use std::io::{self, BufWriter, ErrorKind, Write};

use crate::Workload;
use crate::trace::write_line;

/// The options of `huddle workload`.
pub type Args = Workload;

/// Writes the trace to standard output.
pub fn run(args: Args) -> anyhow::Result<()> {
    match write(&args, BufWriter::with_capacity(1 << 20, io::stdout().lock())) {
        // Piping into `head` is a fine way to look at a trace.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Writes a workload in the text format.
pub fn write(workload: &Workload, mut output: impl Write) -> io::Result<()> {
    writeln!(output, "# items={}", workload.item_count())?;
    workload.generate(|operation| write_line(&mut output, operation))?;
    output.flush()
}
