//! `cargo xtask dist`: a stripped archive and a Debian package, for this machine's architecture.
//!
//! Both hold the same files under a prefix. The archive is meant for `/usr/local`. The package
//! installs under `/usr`, and adds the `huddle` user and the files in `/etc/huddle`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;

use crate::shell::{self, command};
use crate::train;

const VERSION: &str = env!("CARGO_PKG_VERSION");
const OUTPUT: &str = "target/dist";
const PROGRAM: &str = "target/release/huddle";
const ROLES: [&str; 2] = ["server", "gateway"];

pub fn run(is_trained: bool) -> anyhow::Result<()> {
    // First, so that a failed build leaves no older package to be tested in its place.
    if Path::new(OUTPUT).exists() {
        fs::remove_dir_all(OUTPUT)?;
    }
    let built = if is_trained {
        train::run()?;
        train::PROGRAM
    } else {
        shell::run(&mut command("cargo build --release --locked -p huddle --target-dir target"))?;
        PROGRAM
    };
    let mut made = vec![make_archive(built)?];
    if shell::is_installed("dpkg-deb") && shell::is_installed("dpkg-shlibdeps") {
        made.push(make_package(built)?);
    } else {
        println!("NOT MADE: the Debian package needs dpkg-deb and dpkg-shlibdeps");
    }
    let sums = shell::read(command("sha256sum").args(&made).current_dir(OUTPUT))?;
    fs::write(format!("{OUTPUT}/SHA256SUMS"), sums)?;
    made.iter().for_each(|name| println!("{OUTPUT}/{name}"));
    Ok(())
}

fn make_archive(built: &str) -> anyhow::Result<String> {
    let name = format!("huddle-{VERSION}-{}-{}", std::env::consts::ARCH, std::env::consts::OS);
    let prefix = format!("{OUTPUT}/{name}");
    fill_prefix(built, &prefix, "/usr/local", "site-functions")?;
    let tar = format!("tar --owner=0 --group=0 --sort=name -czf {name}.tar.gz {name}");
    shell::run(command(&tar).current_dir(OUTPUT))?;
    fs::remove_dir_all(prefix)?;
    Ok(format!("{name}.tar.gz"))
}

fn make_package(built: &str) -> anyhow::Result<String> {
    let root = format!("{OUTPUT}/debian/huddle");
    fill_prefix(built, &format!("{root}/usr"), "/usr", "vendor-completions")?;
    // Until Debian 13, its tools look for units here.
    fs::rename(format!("{root}/usr/lib"), format!("{root}/lib"))?;
    for role in ROLES {
        copy(&format!("deploy/{role}.toml"), &format!("{root}/etc/huddle/{role}.toml"))?;
    }
    let conffiles = ROLES.map(|role| format!("/etc/huddle/{role}.toml\n")).concat();
    write(&format!("{root}/DEBIAN/conffiles"), conffiles)?;
    for script in ["postinst", "prerm", "postrm"] {
        let path = format!("{root}/DEBIAN/{script}");
        copy(&format!("deploy/debian/{script}"), &path)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o755))?;
    }

    let architecture = shell::read(&mut command("dpkg --print-architecture"))?.trim().to_owned();
    let control = fs::read_to_string("deploy/debian/control")?
        .replace("@VERSION@", VERSION)
        .replace("@ARCHITECTURE@", &architecture)
        .replace("@LIBRARIES@", &needed_libraries()?);
    write(&format!("{root}/DEBIAN/control"), control)?;

    let name = format!("huddle_{VERSION}_{architecture}.deb");
    shell::run(command("chmod -R u=rwX,go=rX").arg(&root))?;
    shell::read(&mut command(&format!("dpkg-deb --root-owner-group -b {root} {OUTPUT}/{name}")))?;
    fs::remove_dir_all(format!("{OUTPUT}/debian"))?;
    Ok(name)
}

/// The packages of the shared libraries that the program links, with their least versions.
fn needed_libraries() -> anyhow::Result<String> {
    // The tool insists on a source package's control file, but takes nothing from it.
    write(&format!("{OUTPUT}/debian/control"), "Source: huddle\n")?;
    let mut tool = command("dpkg-shlibdeps -O debian/huddle/usr/bin/huddle");
    let output = shell::read(tool.current_dir(OUTPUT))?;
    Ok(output.trim().strip_prefix("shlibs:Depends=").context("no libraries were found")?.into())
}

/// Puts in `prefix` the files that will be installed under `installed_at`.
fn fill_prefix(
    built: &str,
    prefix: &str,
    installed_at: &str,
    zsh_folder: &str,
) -> anyhow::Result<()> {
    let program = format!("{prefix}/bin/huddle");
    fs::create_dir_all(format!("{prefix}/bin"))?;
    shell::run(command("strip -o").args([&program, built]))?;

    for (shell, path) in [
        ("bash", "bash-completion/completions/huddle"),
        ("fish", "fish/vendor_completions.d/huddle.fish"),
        ("zsh", &format!("zsh/{zsh_folder}/_huddle")),
    ] {
        let script = shell::read(command(built).args(["completions", shell]))?;
        write(&format!("{prefix}/share/{path}"), script)?;
    }
    let manual = format!("{prefix}/share/man/man1");
    shell::run(command(built).args(["manual", &manual]))?;
    shell::run(command("gzip -9 --no-name --recursive").arg(&manual))?;

    let documents = format!("{prefix}/share/doc/huddle");
    for role in ROLES {
        let unit = fs::read_to_string(format!("deploy/huddle-{role}.service"))?;
        let unit = unit.replace("/usr/local/bin/", &format!("{installed_at}/bin/"));
        write(&format!("{prefix}/lib/systemd/system/huddle-{role}.service"), unit)?;
        copy(&format!("deploy/{role}.toml"), &format!("{documents}/examples/{role}.toml"))?;
    }
    copy("LICENSE", &format!("{documents}/copyright"))?;
    copy_manual(Path::new("."), Path::new(&documents))
}

/// Copies the pages for users, and the alert rules, to where their links find each other.
fn copy_manual(checkout: &Path, to: &Path) -> anyhow::Result<()> {
    let mut copy =
        command("cp -R --parents README.md CHANGELOG.md BENCHMARKS.md docs deploy/alerts.yml");
    shell::run(copy.arg(std::path::absolute(to)?).current_dir(checkout))
}

fn copy(from: &str, to: &str) -> anyhow::Result<()> {
    write(to, fs::read(from).with_context(|| format!("can't read {from}"))?)
}

fn write(path: &str, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    fs::create_dir_all(Path::new(path).parent().expect("every path here is in a folder"))?;
    fs::write(path, contents).with_context(|| format!("can't write {path}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_package_has_the_files_that_logs_and_the_checklist_name() {
        let folder = tempfile::tempdir().unwrap();
        copy_manual(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), folder.path()).unwrap();
        for name in ["docs/recovery.md", "README.md", "deploy/alerts.yml"] {
            assert!(folder.path().join(name).is_file(), "{name}");
        }
    }
}
