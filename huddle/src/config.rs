//! Options of the long-running commands come from three places. The command line overrides the
//! environment (`HUDDLE_MOVE_BUDGET`), which overrides a TOML file (`move-budget = 3000`).
//!
//! The file's values are spliced into the command line, so they are checked exactly as options are.

use std::ffi::OsString;
use std::path::PathBuf;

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
    // Whatever is wrong with the words is reported when they are parsed again, with errors enabled.
    let Ok(matches) = program.clone().ignore_errors(true).try_get_matches_from(&words) else {
        return Ok(words);
    };
    let Some((name, given)) = matches.subcommand() else { return Ok(words) };
    if let Ok(Some(path)) = given.try_get_one::<PathBuf>(CONFIG) {
        let command = program.find_subcommand(name).expect("it has just matched");
        let options = command.get_arguments().chain(program.get_arguments()).collect::<Vec<_>>();
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        let more = text.and_then(|text| from_file(&text, &options, given));
        words.extend(more.with_context(|| format!("can't use {}", path.display()))?);
    }
    Ok(words)
}

fn from_file(text: &str, options: &[&Arg], given: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let table: toml::Table = text.parse()?;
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
                (toml::Value::String(text), _) if text.starts_with('~') => {
                    bail!("{key:?} begins with ~, which only a shell expands: give the whole path")
                }
                (toml::Value::String(text), _) => format!("--{long}={text}"),
                (toml::Value::Integer(number), _) => format!("--{long}={number}"),
                (toml::Value::Float(number), _) => format!("--{long}={number}"),
                _ => bail!("{key:?} must be a string or a number, or a list of them"),
            });
        }
    }
    Ok(words.into_iter().map(OsString::from).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_configuration_files() {
        let server = "id = 1\ndir = 'a'\ncluster = \"shop\"\nfounders = 3\ninsecure = true # why\n\
        coordinators = ['0=a:1', '1=b:1', '2=c:1']\ncapacity = '1.5GiB'\nmove_budget = 3_000\n";
        let gateway = "seeds = ['a:1', 'b:2']\nthreads = 0x2\nreads = 'any'\ndeadline-ms = 5\n";
        let nested = "[a.b]\nc = { d = [1.5, 2027-01-01] }\n[[e]]\nf = \"\"\"\\u00e9\"\"\"\n";
        huddle_fuzz::fuzz_batches("configuration files", |random| {
            let program = add_to(<crate::CommandLine as clap::CommandFactory>::command());
            let mut commands = LAYERED.map(|name| {
                let command = program.find_subcommand(name).unwrap().clone();
                let given = command.clone().ignore_errors(true).get_matches_from([name]);
                (command, given)
            });
            huddle_fuzz::mutants(random, &[server, gateway, nested], |bytes| {
                let text = String::from_utf8_lossy(bytes);
                commands.iter_mut().any(|(command, given)| {
                    let words =
                        from_file(&text, &command.get_arguments().collect::<Vec<_>>(), given);
                    let words = words.map(|words| ["huddle".into()].into_iter().chain(words));
                    words.is_ok_and(|words| command.try_get_matches_from_mut(words).is_ok())
                })
            })
        });
    }
}
