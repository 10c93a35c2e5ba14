//! Gathers logs that have every command and every kind of entry between them, and frames of every kind.
//!
//! Most entries come from the fault simulation, of which a log is kept if it has a variant that no earlier one has.
//! A kind that no run logs is made from the schema, with ones for its numbers.

use std::collections::BTreeSet;
use std::fmt::Debug;

use bytes::Bytes;
use huddle_fault_sim::{Options, Recording, Workload};
use huddle_schema::{ENTRY, Schema, samples};
use huddle_state::Command;
use huddle_wire::CellId;
use huddle_wire::codec::Message;
use huddle_wire::version::{WIRE_VERSION, made_up};

use crate::{Frame, Log, command_log};

/// How many requests and replies of a run are looked at. Guessed.
const FRAMES_PER_RUN: usize = 3000;

fn simulations() -> Vec<Options> {
    let of = |workload| Options { workload, bundles: true, ..Options::default() };
    vec![
        of(Workload::Strings),
        of(Workload::Scripts),
        of(Workload::Collections),
        of(Workload::Transactions),
        of(Workload::Clocks),
        of(Workload::Overwrites),
        of(Workload::Flushes),
        Options { evicts: true, ..of(Workload::Commands) },
        Options { wide: true, recoveries: true, freezes: true, ..of(Workload::Strings) },
    ]
}

#[derive(Default)]
struct Gathered {
    logs: Vec<Log>,
    variants: BTreeSet<String>,
    frames: Vec<Frame>,
    /// The words in the frames' descriptions, which are the names of their variants and fields.
    words: BTreeSet<String>,
}

impl Gathered {
    /// The variants in `commands` that no log has yet.
    fn new_variants(&self, commands: &[Bytes]) -> BTreeSet<String> {
        let mut found = BTreeSet::new();
        for command in commands.iter().filter(|it| !it.is_empty()) {
            let walked =
                Schema::of_this_build().walk(ENTRY, command, &mut |definition, variant| {
                    found.insert(definition.name_of(variant));
                    Ok(())
                });
            walked.expect("an entry is within the schema");
        }
        &found - &self.variants
    }

    fn add_run(&mut self, name: &str, run: &Recording) {
        for (&cell, &end) in &run.ends {
            let commands = run.commands(cell);
            let variants = self.new_variants(&commands);
            if !variants.is_empty()
                && let Some((log, replay)) = Log::of(format!("{name}, cell {cell}"), cell, commands)
                && replay.state.format.marks(end.index).contains(&end)
            {
                self.variants.extend(variants);
                self.logs.push(log);
            }
        }
        run.requests.iter().take(FRAMES_PER_RUN).for_each(|request| self.add_frame(request, true));
        run.replies.iter().take(FRAMES_PER_RUN).for_each(|reply| self.add_frame(reply, false));
    }

    /// Keeps it if some field has a variant in it that it has had in no other.
    fn add_frame(&mut self, message: &(impl Message + Debug), is_request: bool) {
        let text = format!("{message:?}");
        let outside_strings = text.split('"').step_by(2);
        let words = outside_strings.flat_map(|it| it.split(|letter: char| !letter.is_alphabetic()));
        let words = Vec::from_iter(words.filter(|it| it.len() > 3));
        let known = self.words.len();
        self.words.extend(words.windows(2).map(|pair| pair.join(" ")));
        if self.words.len() > known {
            self.frames.push(Frame::of(message, is_request));
        }
    }

    fn add_samples(&mut self) {
        made_up::act(true);
        let entries = Vec::from_iter(samples::<Command>().iter().map(Command::encode));
        made_up::act(false);
        let schema = Schema::of_this_build();
        for entry in entries.into_iter().filter(|it| schema.check(ENTRY, it, WIRE_VERSION).is_ok())
        {
            let commands = [command_log::founding(), vec![entry]].concat();
            let variants = self.new_variants(&commands);
            let name = format!("a sample of {}", Vec::from_iter(variants.clone()).join(", "));
            if !variants.is_empty() {
                let log = Log::of(name.clone(), CellId(0), commands);
                eprintln!(
                    "{name}{}",
                    if log.is_some() { "" } else { " can't be applied, and is left out" }
                );
                self.logs.extend(log.map(|it| it.0));
                self.variants.extend(variants);
            }
        }
    }
}

pub(crate) fn record(seeds: u64) -> (Vec<Log>, Vec<Frame>) {
    let mut gathered = Gathered::default();
    for row in huddle_commands::rows().filter(|row| !row.runs_beside()) {
        let log =
            Log::of(format!("the log of {}", row.name), CellId(0), command_log::commands(row));
        let (log, replay) = log.expect("no command panics");
        assert!(2 * replay.done > log.entries.len(), "{} is mostly refused", log.name);
        gathered.logs.push(log);
    }
    for seed in 0..seeds {
        eprintln!("{} logs so far; running seed {seed} of {seeds}", gathered.logs.len());
        for options in simulations() {
            let name = format!("seed {seed} of {:?}", options.workload);
            gathered.add_run(&name, &Recording::of(seed, options));
        }
    }
    gathered.add_samples();
    (gathered.logs, gathered.frames)
}
