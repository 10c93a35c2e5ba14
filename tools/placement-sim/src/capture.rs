//! The defaults for a `MONITOR` capture, which is to show what a real cluster with default options would do.

use clap::parser::ValueSource;
use clap::{ArgMatches, Command, Error};
use huddle_wire::Settings;
use huddle_workload::Input;

use crate::Config;

/// What a move usually costs, in visits, once a cluster has measured it. Measured (journal/verdicts.md).
const USUAL_MOVE_PRICE: f32 = 5.0;

/// Which options the user gave, of those that a capture otherwise sets.
#[derive(Debug)]
pub struct Given {
    rate: bool,
    slack: bool,
    routers: bool,
    move_price: bool,
}

impl Given {
    /// Sets the other options, if `input` is a capture.
    pub fn fit(&self, config: &mut Config, input: &Input) {
        let Some(capture) = &input.capture else { return };
        if let [_, .., last_micros @ (1..)] = capture.query_micros[..]
            && !self.rate
        {
            let gaps = (capture.query_micros.len() - 1) as f64;
            config.rate = (gaps * 1e6 / last_micros as f64).min(1e9);
            config.query_micros = Some(capture.query_micros.as_slice().into());
        }
        config.uncopied = capture.uncopied.clone().into();
        // A capture has only the keys in use. A real cell makes room for them by moving others out.
        if !self.slack {
            let bytes = input.trace.catalogue().len() as f64 * config.value_bytes.max(1) as f64;
            let room_bytes = Settings::default().capacity_bytes as f64 * config.cells() as f64;
            config.slack = (room_bytes / bytes - 1.0).clamp(config.slack, 1e6);
        }
        if !self.move_price {
            (config.move_price, config.is_price_assumed) = (USUAL_MOVE_PRICE, true);
        }
        config.copies.get_or_insert(huddle_router::Options::default().copies);
        // A gateway belongs beside each application.
        if !self.routers {
            config.routers = capture.hosts.clamp(1, 4096);
        }
    }
}

impl clap::FromArgMatches for Given {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let is_given = |name| matches.value_source(name) == Some(ValueSource::CommandLine);
        Ok(Self {
            rate: is_given("rate"),
            slack: is_given("slack"),
            routers: is_given("routers"),
            move_price: is_given("move_price"),
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        *self = Self::from_arg_matches(matches)?;
        Ok(())
    }
}

/// It has no options of its own.
impl clap::Args for Given {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}
