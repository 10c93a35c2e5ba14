//! The part of the checks and cases that the command line asks for.

use anyhow::ensure;

use super::job::Job;

/// Each is a check, and a text that its cases' names must contain. Without any, everything runs.
pub struct Selection(Vec<(String, String)>);

impl Selection {
    pub fn new(words: &[String], checks: &[Job]) -> anyhow::Result<Self> {
        let mut parts = Vec::new();
        for word in words {
            let (check, text) = word.split_once('/').unwrap_or((word, ""));
            let names = Vec::from_iter(checks.iter().map(|it| it.name.as_str()));
            ensure!(names.contains(&check), "`{check}` is none of the checks: {}", names.join(" "));
            parts.push((check.into(), text.into()));
        }
        Ok(Self(parts))
    }

    /// Keeps the checks that were named, those that they use, and the installs that they wait for.
    pub fn checks(&self, all: Vec<Job>) -> Vec<Job> {
        let is_named = |job: &Job| self.0.is_empty() || self.0.iter().any(|it| it.0 == job.name);
        let mut needed = Vec::<&str>::new();
        // A check comes after whatever it needs.
        let mut kept = Vec::from_iter(all.into_iter().rev().filter(|job| {
            let is_kept = is_named(job) || needed.contains(&job.name.as_str());
            if is_kept {
                needed.extend(job.uses);
                needed.extend(job.after.iter().filter(|name| name.starts_with("install-")));
            }
            is_kept
        }));
        kept.reverse();
        kept
    }

    /// Keeps the cases of a check that were asked for. A case's whole name selects only that case.
    pub fn cases(&self, check: &str, mut all: Vec<Job>) -> anyhow::Result<Vec<Job>> {
        let mut wanted = Vec::new();
        for (_, text) in self.0.iter().filter(|it| it.0 == check) {
            let names = all.iter().map(|case| &case.name[check.len() + 1..]);
            let is_whole = names.clone().any(|name| name == text);
            let found =
                names.filter(|name| if is_whole { name == text } else { name.contains(text) });
            let before = wanted.len();
            wanted.extend(found.map(|name| format!("{check}/{name}")));
            ensure!(wanted.len() > before, "it has no case with `{text}` in its name");
        }
        all.retain(|case| wanted.is_empty() || wanted.contains(&case.name));
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checks() -> Vec<Job> {
        let test = Job { uses: &["build"], after: &["install-c", "doc"], ..Job::check("test", "") };
        Vec::from_iter(
            ["install-c", "build", "doc"].map(|it| Job::check(it, "")).into_iter().chain([test]),
        )
    }

    fn names(jobs: Vec<Job>) -> Vec<String> {
        jobs.into_iter().map(|job| job.name).collect()
    }

    fn cases(word: &str) -> anyhow::Result<Vec<String>> {
        let all = ["test/ab", "test/abc", "test/d"].map(|name| Job::check(name, ""));
        Selection::new(&[word.into()], &checks())?.cases("test", all.into()).map(names)
    }

    #[test]
    fn a_check_brings_what_it_uses_and_its_installs() {
        let selection = Selection::new(&["test/a".into()], &checks()).unwrap();
        assert_eq!(names(selection.checks(checks())), ["install-c", "build", "test"]);
    }

    #[test]
    fn cases_are_chosen_by_a_whole_name_or_a_part_and_no_match_is_an_error() {
        assert_eq!(cases("test").unwrap().len(), 3);
        assert_eq!(cases("test/b").unwrap(), ["test/ab", "test/abc"]);
        assert_eq!(cases("test/ab").unwrap(), ["test/ab"]);
        assert!(cases("test/z").is_err());
        assert!(cases("tset").is_err());
    }
}
