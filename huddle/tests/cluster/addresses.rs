//! Servers whose addresses change, as they do when containers are rescheduled, or that have two.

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

#[test]
fn hosts_find_each_other_at_new_addresses_though_their_saved_maps_are_lost() {
    let (mut cluster, keys) = (TestCluster::start(3), keys("item", 50));
    fill(&mut cluster.redis(), &keys);
    // The coordinator's table has a map, with the old addresses, once it has made a checkpoint.
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.all().for_each(|process| cluster.kill(process));
    for server in &cluster.manifest.servers {
        std::fs::remove_file(server.dir.join("map")).unwrap();
        std::fs::remove_file(server.dir.join("synced-map")).unwrap();
    }
    move_servers(&mut cluster, "127.0.0.1", "127.0.0.2");
    wait_until("they are ready", || (0..3).all(|id| cluster.is_ready(Process::Server(id))));
}

#[test]
fn a_second_machine_with_a_running_servers_id_is_ignored_and_named_in_a_log() {
    let (mut cluster, keys) = (TestCluster::start(3), keys("item", 50));
    let twin = cluster.add_server().unwrap();
    cluster.kill(Process::Server(twin));
    let entry = &mut cluster.manifest.servers[twin as usize];
    _ = std::fs::remove_dir_all(&entry.dir);
    let option = entry.command.iter().position(|word| word == "--id").unwrap();
    entry.command[option + 1] = "1".into();
    cluster.restart(Process::Server(twin)).unwrap();

    let log = cluster.log_path(Process::Server(0));
    wait_until("it is noticed", || {
        std::fs::read_to_string(&log).unwrap().contains("two machines have one --id")
    });
    fill(&mut cluster.redis(), &keys);
    fetch(&mut cluster.redis(), &keys);
    assert!(!cluster.is_ready(Process::Server(twin)));
}

#[test]
fn the_map_that_survives_a_power_loss_gets_the_hosts_new_addresses() {
    let mut cluster = TestCluster::start(3);
    move_servers(&mut cluster, "127.0.0.1", "127.0.0.2");
    for server in &cluster.manifest.servers {
        wait_until("its synced map has only new addresses", || {
            let map = std::fs::read(server.dir.join("synced-map")).unwrap();
            !String::from_utf8_lossy(&map).contains("127.0.0.1")
        });
    }
}

#[test]
fn add_cell_names_a_spare_that_does_not_answer_at_its_data_address() {
    let mut cluster = TestCluster::start(3);
    let spare = [(); 3].map(|()| cluster.add_server().unwrap())[2];
    cluster.kill(Process::Server(spare));
    cluster.manifest.servers[spare as usize].command.push("--advertise=127.0.0.1:1".into());
    cluster.restart(Process::Server(spare)).unwrap();
    wait_until("the map has it", || cluster.status().to_string().contains("127.0.0.1:1\""));
    wait_until("it is named", || {
        let output = cluster.command("admin add-cell");
        assert!(!output.status.success(), "it got a seat");
        let reason = "server 5 doesn't answer at its data address 127.0.0.1:1";
        String::from_utf8_lossy(&output.stderr).contains(reason)
    });
}
