//! `huddle recover`: the command line, and what it prints.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{anyhow, bail};
use huddle_admin::Recoverer;
use huddle_net::Security;
use huddle_recover::{CellPlan, Obstacle, Options, Outcome, Plan, Verdict};
use huddle_wire::control::survey::{Charter, PlanHash};
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::{CellId, ServerId};
use serde_json::{Value, json};

const EXAMPLES: &str = "\
Without --apply it changes nothing. It needs no gateway and no coordinator, and it is safe to interrupt
it and to run it again. Start every server that still has a disk first. The guide is docs/recovery.md.

Examples:
  huddle recover --seeds a.example:7401,d.example:7401
  huddle recover --seeds a.example:7401,d.example:7401 --apply 3f9a0c17d2e4b856";

/// The options of `huddle recover`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The --peer-listen addresses of one or more of the servers that are left
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = huddle_base::parse_address)]
    seeds: Vec<String>,
    /// Carry out the plan that has this hash; it can't be undone
    #[arg(long, value_name = "HASH")]
    apply: Option<PlanHash>,
    /// Where servers have two histories, go on from that of these servers
    #[arg(long, value_name = "SERVER,...", value_delimiter = ',')]
    keep: Vec<u32>,
    // Gains nothing but the recovery itself. Off because servers that are only out of reach would go on
    // serving. Give it when the plan asks for it, and it is true. See journal/generations.md.
    /// Confirm that no machine of this cluster runs, or will run, out of this command's reach
    #[arg(long)]
    others_are_off: bool,
    // Gains a recovery from a tenth of the cells or fewer. Off because the other servers would serve again if they booted.
    // Give it when the plan asks for it, and it is true. See journal/roll-calls.md.
    /// Confirm that the folders of the servers which don't answer are emptied or destroyed
    #[arg(long)]
    others_are_gone: bool,
    // Gains a plan while another cluster has a lost machine's address. Off because a member that refuses
    // the call would be given up. Give it for no member. See journal/bugs/413-recovery-gives-up-the-old-release.md.
    /// Confirm that what refuses this command at these addresses is no server of this cluster
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    strangers: Vec<String>,
    /// The name that the servers must have [default: any]
    #[arg(long, value_name = "NAME")]
    cluster: Option<String>,
    /// Use mutual TLS, with the certificates that `huddle certs` put in this folder
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// A file with the servers' password, if they have one and no certificates
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Prints a plan, or carries one out.
pub fn run(args: Args) -> anyhow::Result<()> {
    let mut report = json!({ "applied": false });
    let mut words = String::new();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(recover(&args, &mut report, &mut words));
    if let Err(error) = &result {
        report["error"] = format!("{error:#}").into();
    }
    // What was lost is printed before the wait, which may be interrupted.
    match args.json {
        true => writeln!(io::stdout(), "{report}")?,
        false => write!(io::stdout(), "{words}")?,
    }
    let Some((mut recoverer, charter)) = result? else { return Ok(()) };
    tracing::info!("waiting until every cell serves");
    runtime.block_on(recoverer.await_cells(&args.seeds, &charter.map)).map_err(|left| {
        let cells = Vec::from_iter(left.waiting.iter().map(CellId::to_string)).join(", ");
        anyhow!(
            "the plan is applied, but these cells don't serve all their keys yet: {cells}. \
             `huddle status` shows what they wait for. To wait longer, run this again"
        )
    })
}

/// If the plan is applied, it returns what is needed to wait for the cells.
async fn recover(
    args: &Args,
    report: &mut Value,
    words: &mut String,
) -> anyhow::Result<Option<(Recoverer, Arc<Charter>)>> {
    let keep = args.keep.iter().copied().map(ServerId).collect();
    let options = Options {
        apply: args.apply,
        keep,
        others_are_off: args.others_are_off || args.others_are_gone,
        others_are_gone: args.others_are_gone,
    };
    let security = Security::load(args.certs.as_deref(), args.password_file.as_deref())?;
    let mut recoverer = Recoverer::new(args.cluster.clone(), security);
    recoverer.strangers = args.strangers.clone();
    let random = getrandom::u64().map_err(|error| anyhow!("no randomness: {error}"))?;
    match recoverer.run(&args.seeds, &options, random).await {
        Outcome::Planned(plan) => {
            describe(&plan, report);
            *words = format!("{plan}\n\n{}\n", how_to_apply(&plan));
            if args.apply == Some(plan.hash) {
                bail!("the plan has come to need --others-are-off, so it was not applied");
            } else if let Some(named) = args.apply {
                bail!("the plan is no longer {named}, so it was not applied. Read the new one");
            }
        }
        Outcome::Unfinished(charter) => {
            let hash = charter.hash;
            (report["hash"], report["unfinished"]) = (hash.to_string().into(), true.into());
            *words = format!(
                "An earlier run was interrupted after it had committed its plan, and some servers \
                 still wait for it.\nTo finish it, run this again with: --apply {hash}\n"
            );
        }
        Outcome::Applied { charter, plan, late } => {
            plan.iter().for_each(|plan| describe(plan, report));
            let generation = charter.map.generation().to_string();
            *words = match plan {
                Some(plan) => format!("{plan}\n\nDone: generation {generation} has begun.\n"),
                None => format!("That plan has been applied: it began generation {generation}.\n"),
            };
            for server in &late {
                *words += &format!("Server {server} enters it as soon as it reaches the others.\n");
            }
            (report["applied"], report["hash"]) = (true.into(), charter.hash.to_string().into());
            (report["new_generation"], report["late"]) = (generation.into(), json!(late));
            let seated = |server: &ServerId| match charter.map.cell_of(*server) {
                Some(cell) => Some((*server, format!("cell {cell}"))),
                None => (charter.map.coordinator.servers.contains(server))
                    .then(|| (*server, "the coordinator".into())),
            };
            if let Some((server, group)) = late.iter().find_map(seated) {
                bail!(
                    "server {server} hasn't entered the new generation, and {group} serves nothing \
                     until it has. If it hangs or is gone, stop it and run huddle recover again"
                );
            }
            return Ok(Some((recoverer, charter)));
        }
        Outcome::Refused(obstacle @ (Obstacle::NoAnswer | Obstacle::Refuses(_))) => {
            let reasons = recoverer.failures.iter().map(|(seed, why)| format!("\n  {seed}: {why}"));
            bail!("{obstacle}{}", String::from_iter(reasons));
        }
        Outcome::Refused(obstacle) => bail!(obstacle),
    }
    Ok(None)
}

fn how_to_apply(plan: &Plan) -> String {
    let state = match (plan.is_paused, plan.is_needless) {
        (true, _) => {
            "An earlier run has PAUSED servers. They serve nothing until a plan is applied."
        }
        (_, true) => "Nothing has been changed, and nothing seems to need a recovery.",
        _ => "Nothing has been changed.",
    };
    let (warning, word) = match plan.needs_others_off {
        _ if plan.needs_others_gone => (
            "\nSo few cells have two servers left that the silent servers would serve again if they \
             booted. Make sure that ALL of their folders are emptied or destroyed.",
            " --others-are-gone",
        ),
        true => (
            "\nThe old machines of the silent or empty servers could serve by themselves, since they \
             are many or a gateway is silent too. Make sure that NONE of those still runs out of reach.",
            " --others-are-off",
        ),
        false => ("", ""),
    };
    format!(
        "{state} Applying pauses the whole cluster for some seconds.{warning}\nTo apply this plan, \
         run this again with: --apply {}{word}",
        plan.hash
    )
}

fn describe(plan: &Plan, report: &mut Value) {
    let disk = |&(server, cell): &(ServerId, CellId)| json!({"server": server, "cell": cell});
    *report = json!({
        "applied": false,
        "hash": plan.hash.to_string(),
        "generation": plan.map.generation().to_string(),
        "cells": Vec::from_iter(plan.cells.iter().map(describe_cell)),
        "coordinator": plan.hosts,
        "answering": plan.answering,
        "silent": plan.silent,
        "given_up": plan.given_up,
        "set_aside": Vec::from_iter(plan.set_aside.iter().map(disk)),
        "damaged": Vec::from_iter(plan.damaged.iter().map(disk)),
        "passed_over": plan.passed_over,
        "silent_gateways": Vec::from_iter(plan.silent_routers.values()),
        "needs_others_off": plan.needs_others_off,
        "needs_others_gone": plan.needs_others_gone,
        "needless": plan.is_needless,
        "paused": plan.is_paused,
    });
}

fn describe_cell(plan: &CellPlan) -> Value {
    let (from, complete_at) = match plan.verdict {
        Verdict::Salvaged { from, complete_at, .. } => (Some(from), complete_at),
        Verdict::Whole | Verdict::Lost => (None, None),
    };
    let name = |key| {
        let text = unqualified(key).escape_ascii().to_string();
        json!({"database": Database::of(key).number(), "key": text})
    };
    json!({
        "cell": plan.cell,
        "verdict": plan.verdict.word(),
        "items": plan.items,
        "lost_items": plan.lost_items,
        "lost_keys": Vec::from_iter(plan.lost_keys.iter().map(name)),
        "rolled_back": plan.is_rolled_back,
        "from": from,
        "complete_at_unix_millis": complete_at,
        "servers": plan.servers,
        "absent": plan.absent,
    })
}
