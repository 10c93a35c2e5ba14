//! The layering rule: outside its tests, no crate imports one from a higher layer.

use std::path::PathBuf;

use serde::Deserialize;

use crate::shell;

/// The folders in each layer, from the lowest. A name that ends in `/` is every crate in it.
const LAYERS: &[&[&str]] = &[
    &["crates/base"],
    &["crates/wire"],
    &["crates/store"],
    &["crates/commands", "crates/placement"],
    &["crates/copies", "crates/replica"],
    &["crates/state"],
    &["crates/cell", "crates/coordinator", "crates/recover"],
    &["crates/router"],
    &["crates/node"],
    &["crates/net"],
    &["crates/client", "crates/server"],
    &["crates/admin", "crates/script"],
    &["crates/redis"],
    &["crates/gateway"],
    &["tools/"],
    &["checks/"],
    &["huddle"],
    &["xtask"],
];

pub struct Crate {
    pub name: String,
    folder: String,
    /// The folders of the workspace's crates that it imports outside its tests.
    imports: Vec<String>,
}

#[derive(Deserialize)]
struct Metadata {
    workspace_root: PathBuf,
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    manifest_path: PathBuf,
    dependencies: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Dependency {
    path: Option<PathBuf>,
    kind: Option<String>,
}

pub fn read_crates() -> anyhow::Result<Vec<Crate>> {
    let json = shell::read(&mut shell::command("cargo metadata --no-deps --format-version 1"))?;
    let Metadata { workspace_root, packages } = serde_json::from_str(&json)?;
    let relative =
        |path: PathBuf| path.strip_prefix(&workspace_root).unwrap_or(&path).display().to_string();
    let to_crate = |Package { name, mut manifest_path, mut dependencies }| {
        manifest_path.pop();
        dependencies.retain(|dependency| dependency.kind.as_deref() != Some("dev"));
        let imports = dependencies.into_iter().filter_map(|dependency| dependency.path);
        Crate { name, folder: relative(manifest_path), imports: imports.map(relative).collect() }
    };
    Ok(packages.into_iter().map(to_crate).collect())
}

pub fn check(crates: &[Crate]) -> Vec<String> {
    let mut problems = Vec::new();
    for Crate { folder, imports, .. } in crates {
        let Some(own) = layer_of(folder) else {
            problems.push(format!("{folder}: give it a layer in xtask/src/tidy/layers.rs"));
            continue;
        };
        for import in imports.iter().filter(|import| layer_of(import) > Some(own)) {
            problems.push(format!("{folder}: it imports {import}, which is in a higher layer"));
        }
    }
    problems
}

fn layer_of(folder: &str) -> Option<usize> {
    let covers = |name: &&str| *name == folder || name.ends_with('/') && folder.starts_with(name);
    LAYERS.iter().position(|layer| layer.iter().any(covers))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_allowed(folder: &str, import: &str) -> bool {
        let imports = vec![import.into()];
        check(&[Crate { name: String::new(), folder: folder.into(), imports }]).is_empty()
    }

    #[test]
    fn imports_go_only_downward() {
        assert!(is_allowed("crates/cell", "crates/replica"));
        assert!(is_allowed("tools/backup", "tools/launch"));
        assert!(!is_allowed("crates/replica", "crates/cell"));
        assert!(!is_allowed("crates/gateway", "tools/bench"));
        assert!(!is_allowed("crates/store", "checks/fuzz"));
        assert!(!is_allowed("crates/without-a-layer", "crates/wire"));
    }
}
