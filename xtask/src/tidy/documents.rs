//! Checks that what the Markdown documents point at exists.
//!
//! Links, with their headings, are checked everywhere. Paths and `-p CRATE` in code are checked
//! everywhere but in the journal's entries and the changelog, which describe earlier commits.
//! A path may leave out its first folders, as `router/src/health/cluster.rs` does.
//! Links to other sites are not followed.

use pulldown_cmark::{Event, Parser, Tag, TagEnd};

use super::Files;
use super::layers::Crate;

const SOURCE_ENDINGS: [&str; 4] = [".rs", ".py", ".sh", ".md"];

pub fn check(files: &Files, crates: &[Crate]) -> Vec<String> {
    let mut problems = Vec::new();
    for (path, text) in files.iter().filter(|(path, _)| path.ends_with(".md")) {
        let is_history =
            path == "CHANGELOG.md" || path.starts_with("journal/") && path != "journal/README.md";
        let mut is_in_code = false;
        for (event, span) in Parser::new(text).into_offset_iter() {
            let mut report = |what: &str| {
                let line = 1 + text[..span.start].matches('\n').count();
                problems.push(format!("{path}:{line}: {what} doesn't exist"));
            };
            let code = match event {
                Event::Start(Tag::CodeBlock(_)) | Event::End(TagEnd::CodeBlock) => {
                    is_in_code = !is_in_code;
                    continue;
                }
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    if !link_resolves(files, path, &dest_url) {
                        report(&dest_url);
                    }
                    continue;
                }
                Event::Text(code) if is_in_code && !is_history => code,
                Event::Code(code) if !is_history => code,
                _ => continue,
            };
            missing_in_code(files, crates, &code).into_iter().for_each(report);
        }
    }
    problems
}

fn link_resolves(files: &Files, document: &str, link: &str) -> bool {
    if link.contains(':') {
        return true;
    }
    let (relative, heading) = link.split_once('#').unwrap_or((link, ""));
    let target = if relative.is_empty() { document.into() } else { join(document, relative) };
    match files.get(&target) {
        Some(text) if target.ends_with(".md") && !heading.is_empty() => {
            anchors(text).iter().any(|anchor| anchor == heading)
        }
        Some(_) => true,
        None => files.keys().any(|path| path.starts_with(&format!("{target}/"))),
    }
}

/// The path of `relative`, as seen from the folder that holds `document`.
fn join(document: &str, relative: &str) -> String {
    let mut parts: Vec<_> = document.split('/').collect();
    parts.pop();
    for part in relative.split('/') {
        match part {
            "" | "." => {}
            ".." if !parts.is_empty() => _ = parts.pop(),
            _ => parts.push(part),
        }
    }
    parts.join("/")
}

/// The anchor of each heading, as GitHub makes it.
fn anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut current) = (Vec::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => current.clear(),
            Event::Text(words) | Event::Code(words) => current.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = current.to_lowercase().replace(' ', "-");
                anchor.retain(|letter| letter.is_alphanumeric() || "-_".contains(letter));
                anchors.push(anchor);
            }
            _ => {}
        }
    }
    anchors
}

fn missing_in_code<'a>(files: &Files, crates: &[Crate], code: &'a str) -> Vec<&'a str> {
    let (mut missing, mut previous) = (Vec::new(), "");
    for word in code.split_whitespace() {
        let is_missing = if previous == "-p" && word.starts_with("huddle") {
            !crates.iter().any(|known| known.name == word)
        } else {
            is_cited_path(files, word) && !path_exists(files, word)
        };
        missing.extend(is_missing.then_some(word));
        previous = word;
    }
    missing
}

/// Whether a word means a file of this repository, and not a pattern or a file of the reader's.
fn is_cited_path(files: &Files, word: &str) -> bool {
    let is_plain = word.chars().all(|letter| letter.is_alphanumeric() || "/._-".contains(letter));
    let has_placeholder = !word.ends_with(".md") && word.contains(char::is_uppercase);
    let is_elsewhere = ["/", "../", "target/"].iter().any(|start| word.starts_with(start));
    let starts_at_root = word.split_once('/').is_some_and(|(first, _)| {
        files.keys().any(|path| path.split_once('/').is_some_and(|(top, _)| top == first))
    });
    let is_source = word.contains("/src")
        || SOURCE_ENDINGS.iter().any(|ending| word.ends_with(ending) && word != *ending);
    is_plain && !has_placeholder && !is_elsewhere && (starts_at_root || is_source)
}

fn path_exists(files: &Files, cited: &str) -> bool {
    let cited = format!("/{}/", cited.trim_start_matches("./").trim_end_matches('/'));
    files.keys().any(|path| format!("/{path}/").contains(&cited))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tidy::tests::files;

    fn problems(path: &str, text: &str) -> usize {
        let others = [("crates/cell/src/lib.rs", ""), ("README.md", "# Use `it`, now")];
        check(&files(&[others[0], others[1], (path, text)]), &[]).len()
    }

    #[test]
    fn links_need_their_file_and_their_heading() {
        assert_eq!(problems("docs/a.md", "[a](../README.md#use-it-now) [b](../crates/cell)"), 0);
        assert_eq!(problems("docs/a.md", "[a](README.md) [b](../README.md#gone) ![c](c.png)"), 3);
        assert_eq!(problems("journal/a.md", "[a](gone.md)"), 1);
    }

    #[test]
    fn paths_must_exist_except_in_history() {
        assert_eq!(problems("a.md", "`cell/src` `lib.rs` `crates/NAME` `/etc/a.sh` `and/or`"), 0);
        let stale = "`crates/sim` `ell/src/lib.rs`\n\n    gone.py && cargo test -p huddle-sim\n";
        assert_eq!(problems("a.md", stale), 4);
        assert_eq!(problems("journal/a.md", stale), 0);
    }
}
