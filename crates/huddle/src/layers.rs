//! Options of the long-running commands come from three places. The command line overrides the
//! environment (`HUDDLE_MOVE_BUDGET`), which overrides a TOML file (`move-budget = 3000`).
//!
//! The file's values are spliced into the command line, so they are checked exactly as options are.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, value_parser};

const LAYERED: [&str; 2] = ["server", "gateway"];
const CONFIG: &str = "config";

/// Gives the long-running commands `--config`, and each of their options a variable.
pub fn add_to(program: Command) -> Command {
    let config = Arg::new(CONFIG)
        .long(CONFIG)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None)
        .help("A TOML file of options, by their long names; variables and options override it");
    let with_variable = |option: Arg| {
        let name = option.get_long().unwrap_or_default().to_uppercase().replace('-', "_");
        option.env(format!("HUDDLE_{name}")).hide_env_values(true)
    };
    program.mut_subcommands(|command| match LAYERED.contains(&command.get_name()) {
        true => command.arg(config.clone()).mut_args(with_variable),
        false => command,
    })
}

/// The command line, with whatever only the file says added at its end.
pub fn splice(program: &Command, mut words: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // Whatever is wrong with the words is reported when they are parsed in earnest.
    let Ok(matches) = program.clone().ignore_errors(true).try_get_matches_from(&words) else {
        return Ok(words);
    };
    let Some((name, given)) = matches.subcommand() else { return Ok(words) };
    if let Ok(Some(path)) = given.try_get_one::<PathBuf>(CONFIG) {
        let command = program.find_subcommand(name).expect("it has just matched");
        let options = command.get_arguments().chain(program.get_arguments()).collect::<Vec<_>>();
        let more = from_file(path, &options, given);
        words.extend(more.with_context(|| format!("can't use {}", path.display()))?);
    }
    Ok(words)
}

fn from_file(path: &Path, options: &[&Arg], given: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let table: toml::Table = std::fs::read_to_string(path)?.parse()?;
    let mut words = Vec::new();
    for (key, value) in &table {
        let long = key.replace('_', "-");
        let option =
            options.iter().find(|option| option.get_long() == Some(&long) && long != CONFIG);
        let option = option.with_context(|| format!("there is no option {key:?}"))?;
        let source = given.value_source(option.get_id().as_str());
        if matches!(source, Some(ValueSource::CommandLine | ValueSource::EnvVariable)) {
            continue;
        }
        for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            words.push(match (value, option.get_action()) {
                (toml::Value::Boolean(true), ArgAction::SetTrue) => format!("--{long}"),
                (toml::Value::Boolean(false), ArgAction::SetTrue) => continue,
                (_, ArgAction::SetTrue) => bail!("{key:?} must be true or false"),
                (toml::Value::String(text), _) => format!("--{long}={text}"),
                (toml::Value::Integer(number), _) => format!("--{long}={number}"),
                (toml::Value::Float(number), _) => format!("--{long}={number}"),
                _ => bail!("{key:?} must be a string or a number, or a list of them"),
            });
        }
    }
    Ok(words.into_iter().map(OsString::from).collect())
}
