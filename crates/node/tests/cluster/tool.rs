//! Runs `huddle recover` against the cluster in memory, and judges what it has done.

use std::ops::Range;
use std::time::Duration;

use huddle_base::UnixMillis;
use huddle_recover::{Obstacle, Options, Outcome, Plan, Recovery, Step, Verdict};
use huddle_router::{Found, Want};
use huddle_wire::control::survey::Survey;
use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellId, ServerId};

use crate::harness::Cluster;
use crate::seconds;
use crate::shop::{ITEMS, Shop};

type Answers = Vec<(String, Survey)>;

/// A run that reaches every running server.
pub fn begin(cluster: &Cluster, options: Options) -> Recovery {
    let seeds = (0..cluster.servers.len() as u32).map(|it| cluster.peer_address(it));
    Recovery::new(seeds.collect(), options, cluster.now.micros)
}

/// Sends the questions, except to the servers that are out of the operator's reach.
pub fn ask(cluster: &mut Cluster, questions: Vec<(String, Control)>) -> Answers {
    let running = Vec::from_iter(cluster.nodes().map(|(server, _)| server));
    let mut asked = 0;
    for (address, control) in questions {
        let is_there = |it: &&u32| cluster.peer_address(**it) == address;
        if let Some(&server) = running.iter().find(is_there)
            && !cluster.cut_from_operator.contains(&server)
        {
            cluster.tell(server, control);
            asked += 1;
        }
    }
    let is_survey = |it: &Notice| matches!(it, Notice::Survey(_));
    cluster.wait_until("all have answered", |it| {
        it.notices.iter().filter(|it| is_survey(it)).count() == asked
    });
    let surveys = cluster.notices.extract_if(.., |it| is_survey(it));
    let with_address = |notice| match notice {
        Notice::Survey(survey) => (survey.server.peer_address.clone(), *survey),
        _ => unreachable!("the others were left"),
    };
    surveys.map(with_address).collect()
}

/// Takes a run from `step` to its end.
pub fn finish(cluster: &mut Cluster, run: &mut Recovery, mut step: Step) -> Outcome {
    loop {
        step = match step {
            Step::Ask(questions) => run.step(ask(cluster, questions)),
            Step::Done(outcome) => return outcome,
        }
    }
}

pub fn run(cluster: &mut Cluster, options: Options) -> Outcome {
    let mut run = begin(cluster, options);
    let first = run.step(Vec::new());
    finish(cluster, &mut run, first)
}

/// The plan, once no server that it gives up has lately been heard.
pub fn try_plan(cluster: &mut Cluster, keep: &[u32]) -> Result<Plan, Obstacle> {
    let options =
        Options { keep: keep.iter().copied().map(ServerId).collect(), ..Options::default() };
    for _ in 0..5 {
        match run(cluster, options.clone()) {
            Outcome::Planned(plan) => return Ok(*plan),
            Outcome::Refused(Obstacle::StillRunning { .. }) => cluster.run(Duration::from_secs(1)),
            Outcome::Refused(obstacle) => return Err(obstacle),
            other => panic!("a survey ended in {other:?}"),
        }
    }
    panic!("a server that the operator can't reach is still heard")
}

/// What an operator gives who confirms `plan`.
pub fn confirming(plan: &Plan, keep: &[u32]) -> Options {
    let keep = keep.iter().copied().map(ServerId).collect();
    Options {
        apply: Some(plan.hash),
        keep,
        others_are_off: plan.needs_others_off,
        others_are_gone: plan.needs_others_gone,
    }
}

/// Confirms whatever is planned. Returns the plan that was carried out.
pub fn try_recover(cluster: &mut Cluster, keep: &[u32]) -> Result<Plan, Obstacle> {
    let mut plan = try_plan(cluster, keep)?;
    loop {
        match run(cluster, confirming(&plan, keep)) {
            Outcome::Applied { plan, .. } => return Ok(*plan.expect("this run has drawn it")),
            Outcome::Planned(other) => plan = *other,
            other => panic!("the plan wasn't applied: {other:?}"),
        }
    }
}

/// Recovers, and checks that exactly these cells are salvaged and lost. The mend has only begun.
#[track_caller]
pub fn recover(cluster: &mut Cluster, salvaged: &[u16], lost: &[u16]) -> Plan {
    let plan = try_recover(cluster, &[]).unwrap();
    assert_eq!(
        (cells(&plan, "salvaged"), cells(&plan, "lost")),
        (salvaged.into(), lost.into()),
        "{plan}"
    );
    plan
}

pub fn cells(plan: &Plan, verdict: &str) -> Vec<u16> {
    plan.cells.iter().filter(|it| it.verdict.word() == verdict).map(|it| it.cell.0).collect()
}

/// Waits until the newest generation has mended, and all its running servers serve.
pub fn wait_until_mended(cluster: &mut Cluster) {
    cluster.wait_until("the mend has ended", |it| {
        let map = it.map();
        let mut members = it.nodes().filter(|(_, node)| node.generation() == map.generation());
        map.losses.step.is_none() && members.all(|(_, node)| node.is_ready(it.now))
    });
}

/// The judge of every disaster: nothing is lost beyond what the plan printed, and no old value is read.
pub struct Judge {
    owners: Vec<CellId>,
}

impl Judge {
    /// Call it after the last write before the disaster.
    pub fn new(shop: &mut Shop) -> Self {
        Self { owners: shop.locate(ITEMS) }
    }

    /// Reads every item during the mend and after it. The shop then expects what was found.
    pub fn check(&self, shop: &mut Shop, plan: &Plan) {
        let (mut answered, deadline) = (vec![false; self.owners.len()], shop.now + seconds(120));
        while answered.contains(&false) {
            assert!(shop.now < deadline, "some keys stay out of reach: {}", shop.describe());
            for (item, found) in ITEMS.zip(shop.query(ITEMS, Want::Values).found) {
                let value = match found {
                    Found::Value(value) => Some(value),
                    Found::Absent(_) => None,
                    _ => continue,
                };
                let is_first = !std::mem::replace(&mut answered[item as usize], true);
                let is_right = shop.expected(item) == value
                    || (is_first && self.may_be_left(shop, plan, item, &value));
                assert!(
                    is_right,
                    "{item} is {value:?}, not {:?}, after\n{plan}",
                    shop.expected(item)
                );
                shop.expect(item, value);
            }
        }
        wait_until_mended(shop);
        shop.read(ITEMS);
        check_all_goes_on(shop, 0..100);
    }

    fn may_be_left(
        &self,
        shop: &Shop,
        plan: &Plan,
        item: u32,
        value: &Option<bytes::Bytes>,
    ) -> bool {
        let owner = plan.cells.iter().find(|it| it.cell == self.owners[item as usize]);
        match owner.map_or(Verdict::Lost, |it| it.verdict) {
            Verdict::Whole => false,
            Verdict::Lost => value.is_none(),
            Verdict::Salvaged { complete_at, .. } => {
                let since =
                    complete_at.map_or(0, |UnixMillis(millis)| millis.unsigned_abs() * 1000);
                let moved_in_at = shop.moved_at.get(&(item, self.owners[item as usize]));
                let has_moved_in = moved_in_at.is_some_and(|at| at.micros >= since);
                (value.is_none() && has_moved_in) || shop.values_since(item, since).contains(value)
            }
        }
    }
}

/// Writes, and reads back through the router that it has and through a new one.
fn check_all_goes_on(shop: &mut Shop, items: Range<u32>) {
    shop.write(items);
    shop.read(ITEMS);
    shop.restart_router(huddle_router::Options { hint_bytes_max: 0, ..Default::default() });
    shop.read(ITEMS);
}
