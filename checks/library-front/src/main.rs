//! Puts the client library behind a socket, so that `checks/promises` can drive and judge it.
//!
//! It takes a gateway's command line and a few of its commands, but shares no code with it. Each
//! command is one call of the library, as an application would make it. Nothing is sent again.

mod calls;
mod reply;

use anyhow::{Context, Result};
use huddle_client::{Bytes, Client, Options, Reads};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use calls::Session;

fn option(name: &str) -> Result<String> {
    std::env::args().skip_while(|word| word != name).nth(1).with_context(|| format!("give {name}"))
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut options = Options::default();
    options.takes_any_cluster = true;
    if option("--reads").is_ok_and(|reads| reads == "quorum") {
        options.router.reads = Reads::Leader;
    }
    let seeds: Vec<String> = option("--seeds")?.split(',').map(str::to_owned).collect();
    let first = loop {
        match Client::connect(&seeds, options.clone()).await {
            Ok(client) => break client,
            Err(error) => eprintln!("{error}"),
        }
    };
    let siblings = (1..option("--threads")?.parse()?).map(|_: u32| first.sibling());
    let clients: Vec<Client> = siblings.chain([first.clone()]).collect();

    let listener = TcpListener::bind(option("--listen")?).await?;
    tokio::spawn(say_ready(TcpListener::bind(option("--http")?).await?));
    for client in clients.iter().cycle() {
        tokio::spawn(serve(listener.accept().await?.0, Session::new(client.clone())));
    }
    Ok(())
}

async fn say_ready(listener: TcpListener) {
    while let Ok((mut stream, _)) = listener.accept().await {
        let _ = stream.read(&mut [0; 1024]).await;
        let _ = stream.write_all(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n").await;
    }
}

async fn serve(stream: TcpStream, mut session: Session) -> Result<()> {
    stream.set_nodelay(true)?;
    let mut stream = BufReader::new(stream);
    loop {
        let mut words = Vec::new();
        for _ in 0..read_length(&mut stream).await? {
            let length = read_length(&mut stream).await?;
            let mut word = vec![0; length + 2];
            stream.read_exact(&mut word).await?;
            words.push(Bytes::from(word).slice(..length));
        }
        stream.write_all(&session.run(words).await.0).await?;
    }
}

async fn read_length(stream: &mut BufReader<TcpStream>) -> Result<usize> {
    let mut line = String::new();
    stream.read_line(&mut line).await?;
    Ok(line.get(1..).context("the connection closed")?.trim_end().parse()?)
}
