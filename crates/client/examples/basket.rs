//! Writes a basket of items, and reads it over and over until Huddle has gathered it.
//!
//!     huddle up --servers 30 --dir shop --port 6400
//!     cargo run --release -p huddle-client --example basket -- PEER_ADDRESS CLUSTER_ID
//!
//! Any server's peer address will do. A gateway gives both in its answer to `HUDDLE.CLUSTER`.

use std::time::Duration;

use huddle_client::{Bytes, Client, Options};

const READS_MAX: u32 = 300;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let seed = std::env::args().nth(1).ok_or("give a server's peer address")?;
    let mut options = Options::default();
    options.cluster_id = Some(std::env::args().nth(2).ok_or("give the cluster's id")?.parse()?);
    let client = Client::connect(&[seed], options).await?;

    let basket: Vec<Bytes> = (0..50).map(|number| format!("item:{number}").into()).collect();
    client.mset(basket.iter().map(|key| (key, "in stock"))).await?;

    let mut last_fanout = None;
    for read in 1..=READS_MAX {
        let fetched = client.fetch(basket.clone()).await?;
        if last_fanout.replace(fetched.fanout) != Some(fetched.fanout) {
            let (fanout, hashed) = (fetched.fanout, fetched.hashed_fanout);
            println!("read {read}: {fanout} servers, where hashing needs {hashed}");
        }
        if fetched.fanout <= 1 {
            break;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
