//! `cargo xtask tidy`: the repository's rules that no compiler or linter checks.

mod circles;
mod documents;
mod layers;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::ensure;

use crate::shell;

/// Folders whose README must name every file beside it.
const INDEXED: [&str; 3] = ["journal", "journal/bugs", "scripts"];

/// Every file that Git doesn't ignore, by its path, with the text of those in Markdown or Rust.
type Files = BTreeMap<String, String>;

pub fn run() -> anyhow::Result<()> {
    let (files, crates) = (read_files()?, layers::read_crates()?);
    let mut problems = layers::check(&crates);
    problems.extend(circles::check(&files)?);
    problems.extend(documents::check(&files, &crates));
    problems.extend(INDEXED.iter().flat_map(|folder| check_index(&files, folder)));
    let unmerged = files.iter().filter(|(_, text)| text.contains("\n<<<<<<< "));
    problems.extend(unmerged.map(|(path, _)| format!("{path}: it has the markers of a conflict")));
    problems.iter().for_each(|problem| println!("{problem}"));
    ensure!(problems.is_empty(), "tidy found {} problems", problems.len());
    Ok(())
}

fn read_files() -> anyhow::Result<Files> {
    let mut list = shell::command("git ls-files -z --cached --others --exclude-standard");
    let mut files = Files::new();
    for path in shell::read(&mut list)?.split('\0').filter(|path| Path::new(path).exists()) {
        let is_read = path.ends_with(".md") || path.ends_with(".rs");
        let text = if is_read { std::fs::read_to_string(path)? } else { "".into() };
        files.insert(path.into(), text);
    }
    Ok(files)
}

fn check_index(files: &Files, folder: &str) -> Vec<String> {
    let index = files.get(&format!("{folder}/README.md")).map_or("", String::as_str);
    let names = files.keys().filter_map(|path| path.strip_prefix(folder)?.strip_prefix('/'));
    names
        .filter(|name| *name != "README.md" && !name.contains('/'))
        .filter(|name| !index.contains(&format!("]({name})")))
        .map(|name| format!("{folder}/README.md: it has no link to {name}"))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn files(all: &[(&str, &str)]) -> Files {
        all.iter().map(|&(path, text)| (path.into(), text.into())).collect()
    }

    #[test]
    fn an_index_must_link_every_file() {
        let files = files(&[("s/README.md", "[a](a.py)"), ("s/a.py", ""), ("s/b.py", "")]);
        assert_eq!(check_index(&files, "s"), ["s/README.md: it has no link to b.py"]);
    }
}
