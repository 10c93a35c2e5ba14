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

/// The most words, as `wc -w` counts them, in the README, and in all users' pages at the root and in `docs/`.
const README_WORDS_MAX: usize = 1_000;
const MANUAL_WORDS_MAX: usize = 20_250;
/// This section isn't counted, because no limit may keep a bug out of it.
const KNOWN_ISSUES: &str = "\n## Known issues\n";
/// The pages for people who change the code, and their most words.
const CODE_PAGES: [&str; 2] = ["ARCHITECTURE.md", "CONTRIBUTING.md"];
const CODE_WORDS_MAX: usize = 3_800;

/// Every file that Git doesn't ignore, by its path, with the text of those in Markdown or Rust.
type Files = BTreeMap<String, String>;

pub fn run() -> anyhow::Result<()> {
    let (files, crates) = (read_files()?, layers::read_crates()?);
    let mut problems = layers::check(&crates);
    problems.extend(circles::check(&files)?);
    problems.extend(documents::check(&files, &crates));
    problems.extend(INDEXED.iter().flat_map(|folder| check_index(&files, folder)));
    problems.extend(check_words(&files));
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

fn counted_words(page: &str) -> usize {
    let (before, issues) = page.split_once(KNOWN_ISSUES).unwrap_or((page, ""));
    let after = issues.find("\n## ").map_or("", |end| &issues[end..]);
    before.split_whitespace().count() + after.split_whitespace().count()
}

fn check_words(files: &Files) -> Vec<String> {
    let is_page = |path: &str| {
        let is_in_manual = !path.trim_start_matches("docs/").contains('/');
        path.ends_with(".md") && is_in_manual
    };
    let words = |path: &str| counted_words(&files[path]);
    let pages = || files.keys().map(String::as_str).filter(|path| is_page(path));
    let sum = |of_code| pages().filter(|it| CODE_PAGES.contains(it) == of_code).map(words).sum();
    [
        ("README.md", words("README.md"), README_WORDS_MAX),
        ("the manual", sum(false), MANUAL_WORDS_MAX),
        ("the pages on the code", sum(true), CODE_WORDS_MAX),
    ]
    .into_iter()
    .filter(|(_, count, most)| count > most)
    .map(|(what, count, most)| format!("{what}: it has {count} words, and may have {most}"))
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn files(all: &[(&str, &str)]) -> Files {
        all.iter().map(|&(path, text)| (path.into(), text.into())).collect()
    }

    #[test]
    fn only_the_manual_has_limits_on_words() {
        let (full, rest) = ("a ".repeat(1_000), "a ".repeat(MANUAL_WORDS_MAX - 1_000));
        let mut all = files(&[("README.md", &full), ("docs/a.md", &rest), ("journal/a.md", "a")]);
        assert!(check_words(&all).is_empty());
        let with_issues = full + KNOWN_ISSUES + "\n### A group\n\n- A bug.\n";
        all.insert("README.md".into(), with_issues.clone());
        assert!(check_words(&all).is_empty());
        all.insert("README.md".into(), with_issues + "\n## More");
        assert_eq!(check_words(&all).len(), 2);
        all.insert("ARCHITECTURE.md".into(), "a ".repeat(CODE_WORDS_MAX + 1));
        assert_eq!(check_words(&all).len(), 3);
    }

    #[test]
    fn an_index_must_link_every_file() {
        let files = files(&[("s/README.md", "[a](a.py)"), ("s/a.py", ""), ("s/b.py", "")]);
        assert_eq!(check_index(&files, "s"), ["s/README.md: it has no link to b.py"]);
    }
}
