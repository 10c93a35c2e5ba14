//! A bug in one command fails that command, and ends no process.

use huddle_launch::Process;

use crate::support::*;
use crate::talk::Talk;

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_command_that_panics_changes_nothing_and_its_cell_starts_again() {
    let mut cluster = TestCluster::start(3);
    let planted = ["/usr/bin/env", "HUDDLE_PLANTED_BUG=PanicInCommand"].map(String::from);
    for server in &mut cluster.manifest.servers {
        server.command.splice(..0, planted.clone());
    }
    cluster.manifest.gateways[0].command.splice(..0, planted);
    for round in 1..=2 {
        let all = Vec::from_iter(cluster.all());
        all.iter().for_each(|&process| cluster.kill(process));
        all.iter().for_each(|&process| cluster.restart(process).unwrap());
        cluster.wait_ready().unwrap();
        let mut talk = Talk::open(cluster.address());
        let mut ask = |command: &str| {
            let is_final = |reply: &String| !reply.starts_with("-UN");
            eventually("the cell answers", || Some(talk.ask(command)).filter(is_final))
        };
        assert_eq!(ask(&format!("SET other {round}")), "+OK");
        for command in ["MSET other 0 panic 0", "LLEN panic", "RENAME other panic"] {
            let reply = ask(command);
            assert!(reply.starts_with("-ERR the command met a bug"), "{command}: {reply}");
        }
        assert_eq!(ask("MGET other panic"), format!("*2 $1 {round} $-1"));
        assert!((0..3).all(|id| cluster.is_running(Process::Server(id))));
    }
}
