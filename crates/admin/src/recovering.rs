//! Sockets around [`huddle_recover`], which makes the decisions of `huddle recover`.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use huddle_net::{Error, Hello, Port, Security};
use huddle_recover::{Obstacle, Options, Outcome, Progress, Recovery, Step};
use huddle_wire::Map;
use huddle_wire::codec::Malformed;
use huddle_wire::control::survey::{RecoverRequest, Survey};
use huddle_wire::control::{Control, Notice};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// How long a server may take to greet. One that is paused takes the connection, and says nothing. Guessed.
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one that has greeted may take to answer. Guessed: it may have to check a large table first.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// The same for a lock or a commit, for which other servers wait. Each is tried three times. Guessed.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// After so long without an answer, the operator is told who is awaited. Guessed.
const PATIENCE: Duration = Duration::from_secs(2);
/// Servers that have just been stopped still count as heard for three seconds. So a survey that finds
/// one is repeated this often, a second apart.
const SURVEYS_MAX: u32 = 5;
/// The same while a server checks its disk. Derived: twice what that takes unhurried.
const CHECKING_SURVEYS_MAX: u32 = 3600;
/// The same if that server has fallen silent, as it does to start again once it finds damage. Guessed.
const RESTART_SURVEYS_MAX: u32 = 20;
/// The wait for the cells ends if they show no progress for this long. Guessed.
const STANDSTILL_MAX: Duration = Duration::from_secs(60);
/// How often they are asked. Guessed.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// The name of a server's cluster, and what the server has said.
type Answer = Result<(String, Survey), Error>;

/// Calls the servers of one cluster.
pub struct Recoverer {
    hello: Hello,
    security: Security,
    /// Why each address that was called gave no answer, the last time.
    pub failures: BTreeMap<String, String>,
    /// The addresses whose refusals count as silence.
    pub strangers: Vec<String>,
    /// A server that runs, but can't be surveyed.
    obstacle: Option<Obstacle>,
}

impl Recoverer {
    /// For the cluster called `name`, or else for the one that the seeds belong to.
    pub fn new(name: Option<String>, security: Security) -> Self {
        let hello = Hello { cluster: name, ..Hello::from_router(Port::Peer) };
        Self { hello, security, failures: BTreeMap::new(), strangers: Vec::new(), obstacle: None }
    }

    /// Runs the tool to its end. `seeds` are peer addresses, and `random` must differ in every run.
    pub async fn run(&mut self, seeds: &[String], options: &Options, random: u64) -> Outcome {
        let ([mut checks, mut restarts, mut surveys], mut checking) = ([0; 3], BTreeSet::new());
        loop {
            let outcome = self.run_once(Recovery::new(seeds.into(), options.clone(), random)).await;
            let (count, count_max) = match &outcome {
                Outcome::Refused(Obstacle::Checking(servers)) => {
                    for (server, _) in servers.iter().filter(|it| checking.insert(it.1.clone())) {
                        tracing::info!("waiting until server {server} has checked its disk");
                    }
                    (&mut checks, CHECKING_SURVEYS_MAX)
                }
                Outcome::Applied { .. } => return outcome,
                _ if checking.iter().any(|it| self.failures.contains_key(it)) => {
                    (&mut restarts, RESTART_SURVEYS_MAX)
                }
                Outcome::Refused(Obstacle::StillRunning { .. }) => (&mut surveys, SURVEYS_MAX),
                _ => return outcome,
            };
            *count += 1;
            if *count == count_max {
                return outcome;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Waits until every cell serves, in the generation that began with the map `first`. If they come to a
    /// standstill, it says where.
    pub async fn await_cells(&mut self, seeds: &[String], first: &Map) -> Result<(), Progress> {
        let (mut latest, mut changed_at) = (Progress::of(first, &[]), Instant::now());
        loop {
            let addresses = BTreeSet::from_iter(latest.addresses.iter().chain(seeds).cloned());
            let question = |address| (address, Control::Recover(RecoverRequest::Survey));
            let answers = self.ask_all(addresses.into_iter().map(question).collect()).await;
            let now = Progress::of(first, &Vec::from_iter(answers.into_iter().map(|it| it.1)));
            if now.waiting.is_empty() {
                return Ok(());
            } else if now.step != latest.step {
                changed_at = Instant::now();
            } else if changed_at.elapsed() >= STANDSTILL_MAX {
                return Err(now);
            }
            latest = now;
            sleep(PROGRESS_INTERVAL).await;
        }
    }

    async fn run_once(&mut self, mut recovery: Recovery) -> Outcome {
        let (mut answers, mut has_answer) = (Vec::new(), false);
        loop {
            match recovery.step(answers) {
                Step::Ask(questions) => {
                    sleep(recovery.pause()).await;
                    answers = self.ask_all(questions).await;
                }
                Step::Done(outcome) => return outcome,
            }
            // If all refuse, the fault is more likely the tool's own.
            has_answer |= !answers.is_empty();
            let counts = |it: &Obstacle| has_answer || !matches!(it, Obstacle::Refuses(_));
            if let Some(obstacle) = self.obstacle.take().filter(counts) {
                return Outcome::Refused(obstacle);
            }
        }
    }

    async fn ask_all(&mut self, questions: Vec<(String, Control)>) -> Vec<(String, Survey)> {
        let servers = questions.len();
        let is_survey =
            matches!(questions[..], [(_, Control::Recover(RecoverRequest::Survey)), ..]);
        match questions.first() {
            Some((_, Control::Recover(RecoverRequest::Lock { .. }))) => {
                tracing::info!(servers, "locking")
            }
            Some((_, Control::Recover(RecoverRequest::Commit { .. }))) => {
                tracing::info!(servers, "committing")
            }
            _ => {}
        }
        let mut calls = JoinSet::new();
        for (address, question) in questions {
            let (security, hello) = (self.security.clone(), self.hello.clone());
            calls.spawn(async move {
                let answer = ask(&address, &security, &hello, &question).await;
                (address, answer)
            });
        }
        let mut all = calls.join_all().await;
        // A server with an empty folder may have been started under the wrong name.
        all.sort_by_key(|(_, it)| it.as_ref().is_ok_and(|(_, survey)| survey.cluster_id.is_none()));
        if self.hello.cluster.is_none() {
            self.choose_cluster(&all);
        }
        let mut answers = Vec::new();
        for (address, answer) in all {
            match &answer {
                _ if self.strangers.contains(&address) => {}
                Err(Error::EarlierRelease(_)) => {
                    self.obstacle = Some(Obstacle::EarlierRelease(address.clone()));
                }
                Err(error) if is_survey && error.may_hide_a_member() => {
                    self.obstacle.get_or_insert(Obstacle::Refuses(address.clone()));
                }
                _ => {}
            }
            let failure = match answer {
                Ok((name, survey)) if self.hello.cluster.as_ref() == Some(&name) => {
                    self.failures.remove(&address);
                    answers.push((address, survey));
                    continue;
                }
                Ok((name, _)) => format!("it belongs to another cluster, {name:?}"),
                Err(error) => error.to_string(),
            };
            self.failures.insert(address, failure);
        }
        answers
    }

    /// Takes the name in the first answer that isn't a stranger's, unless another cluster has answered too.
    fn choose_cluster(&mut self, all: &[(String, Answer)]) {
        let own = all.iter().filter(|(address, _)| !self.strangers.contains(address));
        let mut answers = own.filter_map(|(_, answer)| answer.as_ref().ok());
        let Some((name, _)) = answers.next() else { return };
        self.hello.cluster = Some(name.clone());
        if let Some((other, _)) = answers.find(|it| it.0 != *name && it.1.cluster_id.is_some()) {
            self.obstacle = Some(Obstacle::TwoNames([name.clone(), other.clone()]));
        }
    }
}

async fn ask(address: &str, security: &Security, hello: &Hello, question: &Control) -> Answer {
    let greeting = timeout(GREETING_TIMEOUT, huddle_net::connect(address, security, hello));
    let (mut connection, welcome) = greeting.await.map_err(|_| Error::TimedOut)??;
    let exchange = async {
        connection.writer.send(question).await?;
        connection.reader.receive().await
    };
    let limit = match question {
        Control::Recover(RecoverRequest::Survey) => ANSWER_TIMEOUT,
        _ => ORDER_TIMEOUT,
    };
    let mut answer = pin!(timeout(limit, exchange));
    let answer = match timeout(PATIENCE, &mut answer).await {
        Ok(answer) => answer,
        Err(_) => {
            tracing::warn!("waiting up to {} s for the server at {address}", limit.as_secs());
            answer.await
        }
    };
    match answer.map_err(|_| Error::TimedOut)?? {
        Notice::Survey(survey) => Ok((welcome.cluster, *survey)),
        _ => Err(Malformed.into()),
    }
}
