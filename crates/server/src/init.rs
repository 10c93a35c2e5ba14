//! `huddle init`: sockets around [`huddle_node::init`], which makes the decisions.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use huddle_net::{Error, Hello, Port, Security};
use huddle_node::init::{LISTEN_TIME, Step, have_hosts_only_joined, next_step};
use huddle_wire::ServerId;
use huddle_wire::control::{Control, Notice};
use huddle_wire::founding::{ClusterId, FoundingStatus};
use tokio::task::JoinSet;

/// How long a server may take to answer. Guessed: it may have to sync a file on a busy disk.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The time between two surveys of the servers. Guessed.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often it prints what it is waiting for. Guessed.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

const EXAMPLES: &str = "\
It is safe to interrupt it, and to run it again: a cluster that exists is left as it is.

Examples:
  huddle init --seeds a.example:7401,b.example:7401,c.example:7401 --certs /etc/huddle/certs";

/// The options of `huddle init`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The --peer-listen addresses of one or more of the servers. Nothing is founded until all of them answer
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = huddle_base::parse_address)]
    pub seeds: Vec<String>,
    /// The name that the servers must have [default: any]
    #[arg(long, value_name = "NAME")]
    pub cluster: Option<String>,
    /// Use mutual TLS, with the certificates that `huddle certs` put in this folder
    #[arg(long, value_name = "DIR")]
    pub certs: Option<PathBuf>,
    /// A file with the servers' password, if they have one and no certificates
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// How long the servers must have run, so that a cluster that they belonged to has called them. With 0, calls from its gateways are ignored
    #[arg(long, value_name = "SECONDS", default_value_t = LISTEN_TIME.as_secs())]
    pub listen_for: u64,
    /// Give up after this long [default: wait for the servers]
    #[arg(long, value_name = "SECONDS")]
    pub timeout: Option<u64>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

/// Founds the cluster, and prints its id.
pub fn run(args: Args) -> anyhow::Result<()> {
    let security = Security::load(args.certs.as_deref(), args.password_file.as_deref())?;
    let listen_time = Duration::from_secs(args.listen_for);
    let mut init = Init::new(args.seeds, args.cluster, security, listen_time);
    let started_at = Instant::now();
    let mut progress_at = started_at + PROGRESS_INTERVAL;
    let cluster_id = loop {
        let awaited = match init.step()? {
            Progress::Founded(cluster_id) => break cluster_id,
            Progress::WaitingFor(awaited) => awaited,
        };
        let is_late = args.timeout.is_some_and(|most| started_at.elapsed().as_secs() >= most);
        ensure!(!is_late, "gave up waiting for {awaited}");
        if Instant::now() >= progress_at {
            eprintln!("waiting for {awaited}");
            progress_at = Instant::now() + PROGRESS_INTERVAL;
        }
        std::thread::sleep(POLL_INTERVAL);
    };
    match (args.json, init.has_ordered && !init.have_hosts_only_joined) {
        (true, is_new) => {
            println!("{}", serde_json::json!({"cluster_id": cluster_id.to_string(), "new": is_new}))
        }
        (false, true) => println!("founded cluster {cluster_id}"),
        (false, false) => println!("cluster {cluster_id} was founded already; nothing was changed"),
    }
    ensure!(
        !init.have_hosts_only_joined,
        "nothing was founded: the --coordinators started on empty folders, and have joined cluster \
         {cluster_id}, which knows their addresses. A gateway would serve that cluster's data. For a \
         new cluster, empty their folders again, and give every server another --cluster name"
    );
    Ok(())
}

/// How far the founding has got.
#[derive(Debug)]
pub enum Progress {
    /// It is complete.
    Founded(ClusterId),
    /// It needs more steps, for this reason.
    WaitingFor(String),
}

/// One run of `init`.
pub struct Init {
    seeds: Vec<String>,
    hello: Hello,
    security: Security,
    listen_time: Duration,
    has_ordered: bool,
    have_hosts_only_joined: bool,
}

/// The servers that answered in one step, and why one of the others didn't.
#[derive(Default)]
struct Answers {
    by_server: BTreeMap<ServerId, (String, FoundingStatus)>,
    problem: Option<String>,
}

impl Init {
    /// For the servers at `seeds`, which must belong to the cluster called `name`, if given.
    pub fn new(
        seeds: Vec<String>,
        name: Option<String>,
        security: Security,
        listen_time: Duration,
    ) -> Self {
        let hello = Hello { cluster: name, ..Hello::from_router(Port::Peer) };
        Self {
            seeds,
            hello,
            security,
            listen_time,
            has_ordered: false,
            have_hosts_only_joined: false,
        }
    }

    /// Asks the servers once, and sends any orders that are due. An error is one that retrying
    /// won't cure.
    pub fn step(&mut self) -> anyhow::Result<Progress> {
        // On a thread of its own, because the caller's may be running a runtime already.
        let step = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(self.ask_and_order())
        };
        std::thread::scope(|scope| scope.spawn(step).join().expect("a step doesn't panic"))
    }

    async fn ask_and_order(&mut self) -> anyhow::Result<Progress> {
        let Answers { by_server, problem } = self.survey().await?;
        let statuses: Vec<_> = by_server.values().map(|(_, status)| status.clone()).collect();
        let new_id = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
        let is_empty = |it: &FoundingStatus| it.affiliation.cluster_id().is_none();
        let awaited = match next_step(&statuses, ClusterId(new_id), self.listen_time) {
            Step::Done(cluster_id) => {
                self.have_hosts_only_joined = have_hosts_only_joined(&statuses);
                return Ok(Progress::Founded(cluster_id));
            }
            Step::Refuse(obstacle) => bail!("nothing was founded, because {obstacle}"),
            Step::Wait(awaited) => awaited.to_string(),
            Step::Send(_) if problem.is_some() && statuses.iter().all(is_empty) => {
                "every seed to answer, since a silent one may belong to a cluster already"
                    .to_owned()
            }
            Step::Send(orders) => {
                self.has_ordered = true;
                let addressed = |(to, order)| (by_server[&to].0.clone(), order);
                let orders = orders.into_iter().map(addressed).collect();
                self.send(orders, &mut Answers::default()).await?;
                "the coordinator to write the first map, which it won't while any server has a \
                 cell's disk in a folder that has lost its identity, or a founder doesn't answer at \
                 its data address. Its leader's log names such a founder"
                    .to_owned()
            }
        };
        let problem = problem.map_or_else(String::new, |problem| format!(" ({problem})"));
        Ok(Progress::WaitingFor(awaited + &problem))
    }

    /// Asks the seeds, and then those of the coordinator's hosts that aren't among them.
    async fn survey(&mut self) -> anyhow::Result<Answers> {
        let question = |address: &String| (address.clone(), Control::GetFoundingStatus);
        let mut answers = Answers::default();
        self.send(self.seeds.iter().map(question).collect(), &mut answers).await?;
        let hosts = answers.by_server.values().take(1).flat_map(|(_, status)| &status.hosts);
        let unheard = hosts.filter(|host| {
            !answers.by_server.contains_key(&host.id) && !self.seeds.contains(&host.peer_address)
        });
        let questions = unheard.map(|host| question(&host.peer_address)).collect();
        self.send(questions, &mut answers).await?;
        Ok(answers)
    }

    async fn send(
        &mut self,
        messages: Vec<(String, Control)>,
        answers: &mut Answers,
    ) -> anyhow::Result<()> {
        let mut calls = JoinSet::new();
        for (address, control) in messages {
            let (security, hello) = (self.security.clone(), self.hello.clone());
            calls.spawn(async move {
                let answer = tokio::time::timeout(
                    ANSWER_TIMEOUT,
                    ask(&address, &security, &hello, &control),
                );
                let answer = answer.await.unwrap_or(Err(Error::TimedOut));
                (address, answer)
            });
        }
        for (address, answer) in calls.join_all().await {
            match answer {
                Ok((name, status)) => {
                    // From now on, a server with another name refuses the call.
                    let expected = self.hello.cluster.get_or_insert_with(|| name.clone());
                    ensure!(*expected == name, "{address} has --cluster {name}, not {expected}");
                    answers.by_server.insert(status.server, (address, status));
                }
                Err(error) if error.is_refusal() => bail!("{address}: {error}"),
                Err(error) => answers.problem = Some(format!("{address}: {error}")),
            }
        }
        Ok(())
    }
}

/// Returns the name of the server's cluster, and its status.
async fn ask(
    address: &str,
    security: &Security,
    hello: &Hello,
    control: &Control,
) -> Result<(String, FoundingStatus), Error> {
    let (mut connection, welcome) = huddle_net::connect(address, security, hello).await?;
    connection.writer.send(control).await?;
    match connection.reader.receive().await? {
        Notice::FoundingStatus(status) => Ok((welcome.cluster, *status)),
        _ => Err(huddle_wire::codec::Malformed.into()),
    }
}
