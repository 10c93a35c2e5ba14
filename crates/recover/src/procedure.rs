//! One run of the tool, as rounds of questions to servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::probe;
use huddle_wire::ServerId;
use huddle_wire::control::Control;
use huddle_wire::control::survey::{Attempt, Charter, PlanHash, RecoverRequest, Survey};
use huddle_wire::founding::ClusterId;

use crate::history::maps_of;
use crate::obstacle::Obstacle;
use crate::plan::{self, Drawn, Plan};
use crate::{charter, routers};

/// How often a lock or a commit is sent to a server that doesn't answer. Guessed.
const TRIES_MAX: u32 = 3;
/// How often locked servers are asked again whether the routers have withdrawn, and after what pause. Derived: a
/// router that has lost its connections calls again within a second.
const RECALLS_MAX: u32 = 10;
const RECALL_PAUSE: Duration = Duration::from_millis(200);

/// What the operator has said.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The plan to carry out. Without one, nothing is changed.
    pub apply: Option<PlanHash>,
    /// Where there are two histories, the one that these servers have goes on.
    pub keep: Vec<ServerId>,
    /// The servers that don't answer are off, and stay off.
    pub others_are_off: bool,
    /// Their folders have been emptied or destroyed.
    pub others_are_gone: bool,
}

/// What the caller does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Send each message to its peer address, and pass the answers to [`Recovery::step`].
    Ask(Vec<(String, Control)>),
    /// Nothing more.
    Done(Outcome),
}

/// How a run has ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// This is the plan. If the operator had named a hash, it was another, or the plan has come to need the operator's
    /// word. It isn't applied.
    Planned(Box<Plan>),
    /// Some servers have taken this charter, and others wait for it. Applying its hash ends that.
    Unfinished(Arc<Charter>),
    /// The operator's plan has been carried out.
    Applied {
        /// The new generation's.
        charter: Arc<Charter>,
        /// The plan as the locked servers' disks showed it; none if an earlier run got that far.
        plan: Option<Box<Plan>>,
        /// The members that haven't shown that they have entered. They do when they meet one that has,
        /// and their groups serve nothing until then.
        late: Vec<ServerId>,
    },
    /// A person must act first.
    Refused(Obstacle),
}

/// One run of `huddle recover`.
pub struct Recovery {
    seeds: Vec<String>,
    options: Options,
    random: u64,
    asked: BTreeSet<String>,
    /// The cluster that the seeds belong to, and one of its servers.
    cluster: Option<(ClusterId, ServerId)>,
    /// Each server's latest answer, and the address at which it gave that.
    answers: BTreeMap<ServerId, (String, Survey)>,
    stage: Stage,
    tries: u32,
    recalls: u32,
}

enum Stage {
    Surveying,
    Locking(Attempt),
    Committing(Arc<Charter>, Option<Box<Plan>>),
}

impl Recovery {
    /// For the servers whose peer addresses are `seeds`. `random` must differ in every run.
    pub fn new(seeds: Vec<String>, options: Options, random: u64) -> Self {
        let (asked, answers) = Default::default();
        let stage = Stage::Surveying;
        Self { seeds, options, random, asked, cluster: None, answers, stage, tries: 0, recalls: 0 }
    }

    /// Takes the answers that have come to the last step, each with the address that was called.
    /// The first call has none.
    pub fn step(&mut self, answers: Vec<(String, Survey)>) -> Step {
        let step = match self.stage {
            Stage::Surveying => self.survey(answers),
            Stage::Locking(attempt) => {
                self.update(answers);
                self.lock(attempt)
            }
            Stage::Committing(..) => {
                self.update(answers);
                self.commit()
            }
        };
        step.unwrap_or_else(|obstacle| Step::Done(Outcome::Refused(obstacle)))
    }

    /// How long the caller should wait before it sends the last step's messages.
    pub fn pause(&self) -> Duration {
        let is_recalling = matches!(self.stage, Stage::Locking(_)) && self.recalls > 0;
        if is_recalling { RECALL_PAUSE } else { Duration::ZERO }
    }

    fn survey(&mut self, answers: Vec<(String, Survey)>) -> Result<Step, Obstacle> {
        let is_first = self.answers.is_empty();
        let mut addresses = BTreeSet::from_iter(self.seeds.iter().cloned());
        for (address, survey) in answers {
            let me = survey.server.id;
            if let Some(theirs) = survey.cluster_id
                && let (ours, other) = *self.cluster.get_or_insert((theirs, me))
                && theirs != ours
            {
                // Another cluster may have got a lost machine's address.
                match is_first {
                    true => return Err(Obstacle::TwoClusters(other, me)),
                    false => continue,
                }
            }
            if let Some((other, known)) = self.answers.get(&me)
                && known.incarnation != survey.incarnation
                && known.server.peer_address != survey.server.peer_address
            {
                return Err(Obstacle::TwoMachines(me, [other.clone(), address]));
            }
            let named = maps_of(&survey).flat_map(|map| &map.servers).chain(&survey.newcomers);
            let unasked = named.map(|it| &it.peer_address).filter(|it| !self.asked.contains(*it));
            addresses.extend(unasked.cloned());
            self.answers.insert(me, (address, survey));
        }
        addresses.retain(|it| self.asked.insert(it.clone()));
        if addresses.is_empty() {
            return self.decide();
        }
        let question = |address| (address, Control::Recover(RecoverRequest::Survey));
        Ok(Step::Ask(addresses.into_iter().map(question).collect()))
    }

    fn decide(&mut self) -> Result<Step, Obstacle> {
        let surveys = self.surveys();
        if surveys.is_empty() {
            return Err(Obstacle::NoAnswer);
        }
        let charters = surveys.iter().filter_map(|it| it.enrolment.charter());
        if let Some(charter) = charters.clone().find(|it| Some(it.hash) == self.options.apply) {
            probe::hit("recover: finishes a plan that an earlier run had committed");
            return self.begin(Stage::Committing(Arc::clone(charter), None));
        }
        if let Some(charter) = charters.clone().find(|it| self.waiting_for(it).next().is_some()) {
            return Ok(Step::Done(Outcome::Unfinished(Arc::clone(charter))));
        }
        let Drawn { plan, cells, .. } = plan::draw(&surveys, &self.options.keep)?;
        let is_checking = |survey: &Survey| {
            let mut unchecked = survey.disks.iter().filter(|it| it.table.is_unchecked);
            unchecked.any(|disk| {
                let judged = cells.iter().find(|it| it.cell == disk.cell);
                judged.and_then(|it| it.kept.get(&survey.server.id)) == Some(&disk.source)
            })
        };
        let checking = self.answers.iter().filter(|(_, (_, survey))| is_checking(survey));
        let checking = Vec::from_iter(checking.map(|(&server, it)| (server, it.0.clone())));
        if !checking.is_empty() {
            return Err(Obstacle::Checking(checking));
        }
        for survey in surveys.iter().filter(|it| it.generation == plan.map.generation()) {
            if let Some(&server) = plan.given_up.iter().find(|it| survey.heard.contains(it)) {
                return Err(Obstacle::StillRunning { server, by: survey.server.id });
            }
        }
        if Some(plan.hash) != self.options.apply {
            return Ok(Step::Done(Outcome::Planned(plan.into())));
        }
        if plan.needs_others_gone && !self.options.others_are_gone {
            return Err(Obstacle::OthersMayBoot);
        }
        if plan.needs_others_off && !self.options.others_are_off {
            return Err(Obstacle::OthersMayRun);
        }
        let round = surveys.iter().filter_map(lock_of).map(|it| it.round).max().unwrap_or(0);
        self.begin(Stage::Locking(Attempt { round: round.saturating_add(1), id: self.random }))
    }

    fn begin(&mut self, stage: Stage) -> Result<Step, Obstacle> {
        (self.stage, self.tries) = (stage, 0);
        Ok(self.step(Vec::new()))
    }

    fn lock(&mut self, attempt: Attempt) -> Result<Step, Obstacle> {
        let (cluster_id, _) = self.cluster.ok_or(Obstacle::NoMap)?;
        let unlocked = self.answers.values().filter(|(_, it)| lock_of(it) != Some(attempt));
        if let Some((_, first)) = unlocked.clone().next() {
            self.tries += 1;
            if self.tries > TRIES_MAX {
                return Err(Obstacle::NotLocked(first.server.id));
            }
            let lock = |(address, survey): &(String, Survey)| {
                let lock =
                    RecoverRequest::Lock { incarnation: survey.incarnation, cluster_id, attempt };
                (address.clone(), Control::Recover(lock))
            };
            return Ok(Step::Ask(unlocked.map(lock).collect()));
        }
        let surveys = self.surveys();
        let drawn = plan::draw(&surveys, &self.options.keep)?;
        let lacks_word = drawn.plan.needs_others_gone && !self.options.others_are_gone;
        if Some(drawn.plan.hash) != self.options.apply || lacks_word {
            probe::hit("recover: the locks showed another plan");
            return Ok(Step::Done(Outcome::Planned(drawn.plan.into())));
        }
        let awaited = routers::awaited(&drawn.cells, &surveys);
        let needs_word = drawn.plan.needs_others_off || !awaited.is_empty();
        if needs_word && !self.options.others_are_off {
            self.recalls += 1;
            if self.recalls <= RECALLS_MAX {
                let survey = || Control::Recover(RecoverRequest::Survey);
                let addresses = self.answers.values().map(|(address, _)| address.clone());
                return Ok(Step::Ask(addresses.map(|it| (it, survey())).collect()));
            }
            probe::hit("recover: a router didn't withdraw");
            let plan = Plan { needs_others_off: true, silent_routers: awaited, ..drawn.plan };
            return Ok(Step::Done(Outcome::Planned(plan.into())));
        }
        let charter = Arc::new(charter::write(&drawn, &surveys, attempt));
        self.begin(Stage::Committing(charter, Some(drawn.plan.into())))
    }

    fn commit(&mut self) -> Result<Step, Obstacle> {
        let Stage::Committing(charter, plan) = &self.stage else { unreachable!("it commits") };
        let has_entered = |server: &ServerId| {
            self.answers.get(server).is_some_and(|(_, survey)| {
                let generation = charter.map.generation();
                survey.generation == generation
                    || survey.map.as_ref().is_some_and(|it| it.ancestry.descends_from(generation))
            })
        };
        let late = Vec::from_iter(charter.members.keys().copied().filter(|it| !has_entered(it)));
        let has_entered = late.len() < charter.members.len();
        let commit = RecoverRequest::Commit { charter: Arc::clone(charter), has_entered };
        let waiting = self.waiting_for(charter);
        let orders =
            Vec::from_iter(waiting.map(|it| (it.clone(), Control::Recover(commit.clone()))));
        self.tries += 1;
        if !orders.is_empty() && self.tries <= TRIES_MAX {
            return Ok(Step::Ask(orders));
        }
        let is_locked_anew = |(server, (_, survey)): &(&ServerId, &(String, Survey))| {
            charter.members.contains_key(server)
                && !late.contains(server)
                && lock_of(survey).is_some()
        };
        if let (None, Some((&server, _))) = (plan, self.answers.iter().find(is_locked_anew)) {
            return Err(Obstacle::NotLocked(server));
        }
        let applied = Outcome::Applied { charter: Arc::clone(charter), plan: plan.clone(), late };
        has_entered.then_some(Step::Done(applied)).ok_or(Obstacle::NotCommitted)
    }

    /// The addresses of the locked servers that `charter` would take in.
    fn waiting_for<'a>(&'a self, charter: &'a Charter) -> impl Iterator<Item = &'a String> {
        let waits = |survey: &Survey| {
            lock_of(survey).is_some() && charter.takes_in(survey.server.id, survey.generation)
        };
        self.answers.values().filter(move |(_, it)| waits(it)).map(|(address, _)| address)
    }

    /// Only the processes that were surveyed can be locked, and only in the generation that they had.
    fn update(&mut self, answers: Vec<(String, Survey)>) {
        let is_locking = matches!(self.stage, Stage::Locking(_));
        for (address, survey) in answers {
            if let Some(known) = self.answers.get_mut(&survey.server.id)
                && known.0 == address
                && (!is_locking || known.1.incarnation == survey.incarnation)
            {
                let earlier = std::mem::replace(&mut known.1, survey);
                if planted::is_on(Bug::PlanBeforeLocks) {
                    known.1.disks = earlier.disks;
                }
            }
        }
    }

    fn surveys(&self) -> Vec<Survey> {
        self.answers.values().map(|(_, survey)| survey.clone()).collect()
    }
}

fn lock_of(survey: &Survey) -> Option<Attempt> {
    survey.enrolment.locks().last().copied()
}
