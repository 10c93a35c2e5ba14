//! The rule against circles: a crate's top-level modules import each other in one direction only.
//!
//! `circles.txt` lists the circles that the code still has. They may shrink, and may not grow.
//! A module imports another if it names it after `crate::`, or names what the crate's root takes
//! from it. Tests and `checks/` don't count, and nor does what the root itself defines.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::anyhow;
use proc_macro2::{TokenStream, TokenTree};

use super::Files;

const KNOWN: &str = include_str!("circles.txt");

/// Each module, with those that it imports.
type Graph = BTreeMap<String, BTreeSet<String>>;

pub fn check(files: &Files) -> anyhow::Result<Vec<String>> {
    check_against(files, KNOWN)
}

fn check_against(files: &Files, known: &str) -> anyhow::Result<Vec<String>> {
    let mut problems = Vec::new();
    for (path, root) in files.iter().filter(|(path, _)| !path.starts_with("checks/")) {
        let Some(folder) = path.strip_suffix("/src/lib.rs") else { continue };
        let is_known = |circle: &BTreeSet<&str>| {
            let lines = known.lines().filter_map(|it| it.strip_prefix(folder)?.strip_prefix(": "));
            lines.into_iter().any(|line| circle.is_subset(&line.split(' ').collect()))
        };
        let graph = read_graph(files, folder, root)?;
        for circle in circles(&graph).into_iter().filter(|circle| !is_known(circle)) {
            let members = Vec::from_iter(circle).join(" ");
            problems.push(format!("{folder}: {members}: these import each other in a new circle"));
        }
    }
    Ok(problems)
}

fn read_graph(files: &Files, folder: &str, root: &str) -> anyhow::Result<Graph> {
    let mut origins = BTreeMap::new();
    for path in tokens(folder, root)?.split(|it| it == ";").filter_map(|it| after(it, "use")) {
        origins.extend(path.iter().skip(1).map(|name| (name.clone(), path[0].clone())));
    }
    let (prefix, mut graph) = (format!("{folder}/src/"), Graph::new());
    for (path, text) in files {
        let Some(inner) = path.strip_prefix(&prefix).and_then(|it| it.strip_suffix(".rs")) else {
            continue;
        };
        if inner != "lib" && !inner.ends_with("tests") {
            let module = inner.split('/').next().unwrap_or(inner);
            let names = names_after_crate(&tokens(path, text)?).into_iter();
            let imports = names.map(|name| origins.get(&name).cloned().unwrap_or(name));
            graph.entry(module.into()).or_default().extend(imports);
        }
    }
    Ok(graph)
}

/// The words and marks before a file's tests, without colons, comments and literals.
fn tokens(path: &str, text: &str) -> anyhow::Result<Vec<String>> {
    fn flatten(stream: TokenStream, all: &mut Vec<String>) {
        for tree in stream {
            match tree {
                TokenTree::Group(group) => {
                    all.push("{".into());
                    flatten(group.stream(), all);
                    all.push("}".into());
                }
                TokenTree::Punct(mark) if mark.as_char() == ':' => {}
                TokenTree::Literal(_) => {}
                other => all.push(other.to_string()),
            }
        }
    }
    let (text, mut all) =
        (text.split("\n#[cfg(test)]\nmod tests {").next().unwrap_or(text), vec![]);
    flatten(text.parse().map_err(|error| anyhow!("{path}: {error}"))?, &mut all);
    Ok(all)
}

fn after<'a>(tokens: &'a [String], word: &str) -> Option<&'a [String]> {
    Some(&tokens[tokens.iter().position(|it| it == word)? + 1..])
}

/// The first name of each path that begins with `crate`, also within braces.
fn names_after_crate(mut tokens: &[String]) -> Vec<String> {
    let mut names = Vec::new();
    while let Some(rest) = after(tokens, "crate") {
        let (mut depth, mut is_first) = (0, true);
        for token in rest {
            match token.as_str() {
                "{" => depth += 1,
                "}" => depth -= 1,
                "," => is_first = depth == 1,
                _ if std::mem::take(&mut is_first) => names.push(token.clone()),
                _ => {}
            }
            if depth <= 0 {
                break;
            }
        }
        tokens = rest;
    }
    names
}

/// The largest sets of modules that all reach each other.
fn circles<'a>(graph: &'a Graph) -> BTreeSet<BTreeSet<&'a str>> {
    let reach = |from: &String| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from.clone()]);
        while let Some(module) = next.pop() {
            let imports = graph.get(&module).into_iter().flatten();
            next.extend(imports.filter(|import| seen.insert(import.as_str())).cloned());
        }
        seen
    };
    let reached: BTreeMap<_, _> = graph.keys().map(|it| (it.as_str(), reach(it))).collect();
    let reaches = |from: &str, to: &str| reached.get(from).is_some_and(|all| all.contains(to));
    let circle_of = |(module, all): (&&str, &BTreeSet<&'a str>)| {
        all.iter().copied().filter(|other| reaches(other, module)).collect::<BTreeSet<_>>()
    };
    reached.iter().map(circle_of).filter(|circle| circle.len() > 1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tidy::tests::files;

    fn problems(third: &str, known: &str) -> Vec<String> {
        let all = files(&[
            ("x/src/lib.rs", "mod a; mod b; mod c; pub use a::{First, Second};"),
            ("x/src/a.rs", "use crate::{b::{One, Two}, Root};"),
            ("x/src/b/inner.rs", "pub(crate) fn f() { crate::c::g() }"),
            ("x/src/c.rs", third),
        ]);
        check_against(&all, known).unwrap()
    }

    #[test]
    fn a_circle_is_found_through_the_roots_names() {
        let found = problems("use crate::Second;", "");
        assert_eq!(found, ["x: a b c: these import each other in a new circle"]);
    }

    #[test]
    fn a_known_circle_may_shrink_and_not_grow() {
        assert!(problems("use crate::b;", "x: a b c").is_empty());
        assert_eq!(problems("use crate::a;", "x: b c").len(), 1);
    }

    #[test]
    fn comments_and_tests_import_nothing() {
        let text = "/// [`crate::a`]\nfn g() {}\n#[cfg(test)]\nmod tests { use crate::a; }";
        assert!(problems(text, "").is_empty());
    }
}
