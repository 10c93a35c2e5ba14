//! `cargo xtask lint`: the usual linter and type checker of each language but Rust.
//!
//! It reads every file that Git doesn't ignore, except those in `.ci/lint/exempt.txt`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::ensure;

use crate::shell;

const EXEMPT: &str = ".ci/lint/exempt.txt";

/// Each line is given the files of one folder, since scripts import their neighbours by name.
const LINTERS: [(Language, &str); 8] = [
    (Language::Python, "ruff check --quiet --no-cache --config .ci/lint/ruff.toml"),
    (Language::Python, "ruff format --quiet --no-cache --diff --config .ci/lint/ruff.toml"),
    (Language::Python, "mypy --no-error-summary --config-file .ci/lint/mypy.ini"),
    (Language::Shell, "shellcheck"),
    (Language::JavaScript, ".ci/lint/node_modules/.bin/eslint -c .ci/lint/eslint.config.js"),
    (Language::C, "cc -fsyntax-only -Wall -Wextra -Werror"),
    (Language::Lua, "luacheck --quiet --std lua51 --globals redis KEYS ARGV --"),
    (Language::Php, "php -l"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Language {
    C,
    JavaScript,
    Lua,
    Php,
    Python,
    Shell,
}

pub fn run() -> anyhow::Result<()> {
    let exempt = fs::read_to_string(EXEMPT)?;
    let exempt: BTreeSet<&str> = exempt.lines().collect();
    let mut list = shell::command("git ls-files -z --cached --others --exclude-standard");
    let paths = shell::read(&mut list)?;
    let sources: Vec<(&Path, Language)> = (paths.split('\0'))
        .filter(|path| !exempt.contains(path))
        .map(Path::new)
        .filter(|path| path.is_file())
        .filter_map(|path| Some((path, language(path)?)))
        .collect();

    let mut failures = 0;
    for (language, line) in LINTERS {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for &(path, _) in sources.iter().filter(|source| source.1 == language) {
            if line.starts_with("mypy") && is_python_test(path) {
                continue;
            }
            // PHP checks only the first file that it is given.
            let group = if language == Language::Php { Some(path) } else { path.parent() };
            groups.entry(group).or_default().push(path);
        }
        for paths in groups.values() {
            if let Err(error) = shell::run(shell::command(line).args(paths)) {
                println!("{error:#}");
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "{failures} runs of linters failed; `.ci/run lint` installs them");
    println!("{} files pass their linters", sources.len());
    Ok(())
}

fn language(path: &Path) -> Option<Language> {
    match path.extension() {
        Some(extension) => language_of_extension(extension.to_str()?),
        None => language_of_script(fs::read_to_string(path).ok()?.lines().next()?),
    }
}

fn language_of_extension(extension: &str) -> Option<Language> {
    match extension {
        "c" | "h" => Some(Language::C),
        "js" | "cjs" | "mjs" => Some(Language::JavaScript),
        "lua" => Some(Language::Lua),
        "php" => Some(Language::Php),
        "py" => Some(Language::Python),
        "sh" | "bash" => Some(Language::Shell),
        _ => None,
    }
}

fn language_of_script(first_line: &str) -> Option<Language> {
    first_line.strip_prefix("#!")?.split(['/', ' ']).find_map(|word| match word {
        "python3" => Some(Language::Python),
        "sh" | "bash" => Some(Language::Shell),
        _ => None,
    })
}

fn is_python_test(path: &Path) -> bool {
    path.starts_with("checks/finds")
        || path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("test_"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_without_an_extension_is_known_by_its_first_line() {
        assert_eq!(language_of_script("#!/usr/bin/env bash"), Some(Language::Shell));
        assert_eq!(language_of_script("#!/bin/sh -e"), Some(Language::Shell));
        assert_eq!(language_of_script("#!/usr/bin/env python3"), Some(Language::Python));
        assert_eq!(language_of_script("Run it with bash"), None);
    }
}
