//! Servers whose addresses change, as they do when containers are rescheduled.

use huddle_launch::Process;

use crate::support::*;

/// Stops every server, and starts it again on a loopback address of another `host`.
fn move_servers(cluster: &mut TestCluster, from_host: &str, to_host: &str) {
    let count = cluster.manifest.servers.len() as u32;
    (0..count).for_each(|id| cluster.kill(Process::Server(id)));
    for server in &mut cluster.manifest.servers {
        server.command.iter_mut().for_each(|word| *word = word.replace(from_host, to_host));
        server.http = server.http.replace(from_host, to_host);
    }
    (0..count).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
}

#[test]
fn a_gateway_asks_its_seeds_again_once_no_address_in_its_map_works() {
    let (mut cluster, keys) = (TestCluster::start(6), keys("item", 50));
    // The extra seed stands for a name that will point to the new address.
    let seed = cluster.manifest.servers[0].peer_address.clone();
    let seeds = format!("{seed},{}", seed.replace("127.0.0.1", "127.0.0.2"));
    let command = &mut cluster.manifest.gateways[0].command;
    let option = command.iter().position(|word| word == "--seeds").unwrap();
    command[option + 1] = seeds;
    cluster.restart(Process::Gateway(0)).unwrap();
    cluster.wait_ready().unwrap();
    let mut redis = cluster.redis();
    fill(&mut redis, &keys);

    move_servers(&mut cluster, "127.0.0.1", "127.0.0.2");
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
}
