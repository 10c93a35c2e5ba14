//! `huddle demo`, as a newcomer runs it: to its end, or until Ctrl-C.

use std::io::{BufRead, BufReader, Read};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

fn demo(temporary_folder: &Path, season_seconds: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_huddle"));
    command.args(["demo", "--season-seconds", season_seconds]).env("TMPDIR", temporary_folder);
    command
}

#[test]
fn the_demo_sums_up_and_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let output = demo(folder.path(), "1").output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert!(text.contains("hashing") && text.contains(" 0 wrong answers"), "{text}");
    assert!(text.contains(" items and copied "), "{text}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let mut child =
        demo(folder.path(), "600").process_group(0).stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(child.stdout.take().unwrap());
    let mut lines = output.by_ref().lines().map(Result::unwrap);
    let dashboard =
        lines.find_map(|line| Some(line.split_once("http://")?.1.replace('/', ""))).unwrap();
    lines.find(|line| line.starts_with("  1 s")).unwrap();

    // A terminal sends Ctrl-C to the whole group.
    kill_process_group(Pid::from_child(&child), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("its files are removed")));
    child.wait().unwrap();
    assert!(TcpStream::connect(dashboard).is_err());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
