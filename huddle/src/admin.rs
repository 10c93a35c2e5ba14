//! An operator's commands. Each but a roll is one `HUDDLE.ADMIN` command to a gateway.

use std::time::Duration;

use anyhow::{Context, bail};
use huddle_gateway::status::Status;
use huddle_launch::Target;
use huddle_server::REPLACED_BY_RECOVER;
use huddle_wire::ServerId;

const EXAMPLES: &str = "\
Examples:
  huddle admin move-budget 120000
  huddle admin capacity 30GiB --gateway shop.example:6379 --password-file operator.txt
  huddle admin drain 4";

/// The options of `huddle admin`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Set how many items the cluster may move in any 60 seconds; auto is 7500 for each server in a
    /// cell, and at least 60000
    MoveBudget {
        #[arg(value_name = "auto|N")]
        budget: huddle_wire::MoveBudget,
    },
    /// Set what one server may hold, such as 30GB; it can't be less than any cell has ever held
    Capacity {
        #[arg(value_parser = huddle_base::parse_capacity)]
        bytes: u64,
    },
    /// Set the load that gathering may put on one server: auto, off, items a second, or a
    /// multiple of the mean such as 1.5x
    ReadLimit {
        #[arg(value_name = "auto|off|N|Nx")]
        limit: String,
    },
    /// Set what moving one item costs, in visits, or let the cluster measure it
    MovePrice {
        #[arg(value_name = "auto|VISITS")]
        price: String,
    },
    /// Set the most memory in which one cell counts what is read together, up to 64MiB
    EvidenceBytes {
        #[arg(value_parser = huddle_base::bytes_from::<u64, 1>)]
        bytes: u64,
    },
    /// After clocks were set back, stop refusing what could contradict earlier answers. While
    /// under half of the servers are heard, this lets any fast clocks delete keys early
    AcceptClocks,
    /// Say that the silent gateways for which writes wait are off. `huddle status` names them. Writes go
    /// on within 33 s. One whose machine is frozen with its clock may later return old values
    ConfirmOff,
    /// Begin no more moves or bundles, except moves that make room for a waiting write
    Pause,
    /// Let moves begin again
    Resume,
    /// Form cells from three spares each, and give each a fair share of the keys
    AddCell {
        /// How many cells
        #[arg(default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
        count: u16,
    },
    /// Empty a cell, move the coordinator off its servers, and then make spares of them
    Drain { cell: u16 },
    /// Make a draining cell active again, and give it back its share
    CancelDrain { cell: u16 },
    /// Give a server's seat to a spare. A server that runs keeps it until the spare has a copy
    Replace {
        server: u32,
        /// Take the seat first. The cell then has only two sound servers during the copy
        #[arg(long)]
        now: bool,
    },
    /// Forget a stopped server that has no seat, so that nothing waits for it
    Retire { server: u32 },
    /// Restart every server, in waves, while the cluster serves. Install another release first to
    /// upgrade, or to go back. It may be interrupted, and run again
    Roll(crate::roll::Args),
    /// Begin to use the formats of the release that every server and gateway now runs. The earlier
    /// release can then never come back
    Finalize,
    #[command(hide = true, alias = "rebuild-coordinator")]
    WriteOff {
        #[arg(allow_hyphen_values = true)]
        ignored: Vec<String>,
    },
}

/// Gives the order, and returns once the coordinator has committed it, and any seat has moved.
pub fn run(Args { order, target }: Args) -> anyhow::Result<()> {
    const UNDER_WAY: &str = "under way; `huddle status` shows how far it has got";
    const MOVED: &str = "the seat has moved; keep the server until its cell is healthy";
    const PENDING: &str = "pending: it holds once every cell has heard of it, and for a lower budget \
        once the last minute fits it. Give the order again to find out";
    let (leaver, option) = match order {
        Order::Replace { server, now } => (Some(server), now.then_some("NOW")),
        _ => (None, None),
    };
    let (name, value, outcome) = match order {
        Order::MoveBudget { budget } => ("BUDGET", Some(budget.to_string()), "done"),
        Order::Capacity { bytes } => ("CAPACITY", Some(bytes.to_string()), "done"),
        Order::ReadLimit { limit } => ("READ-LIMIT", Some(limit), "done"),
        Order::MovePrice { price } => ("MOVE-PRICE", Some(price), "done"),
        Order::EvidenceBytes { bytes } => ("EVIDENCE-BYTES", Some(bytes.to_string()), "done"),
        Order::AcceptClocks => ("ACCEPT-CLOCKS", None, UNDER_WAY),
        Order::ConfirmOff => {
            println!("{}", target.connect()?.call(&["HUDDLE.ADMIN", "CONFIRM-OFF"])?);
            return Ok(());
        }
        Order::Roll(args) => return crate::roll::run(args, &target),
        Order::Finalize => return crate::roll::finalize(&target),
        Order::Pause => ("PAUSE", None, "done"),
        Order::Resume => ("RESUME", None, "done"),
        Order::AddCell { count } => ("ADD-CELL", Some(count.to_string()), UNDER_WAY),
        Order::Drain { cell } => ("DRAIN", Some(cell.to_string()), UNDER_WAY),
        Order::CancelDrain { cell } => ("CANCEL-DRAIN", Some(cell.to_string()), "done"),
        Order::WriteOff { .. } => {
            bail!("write-off and rebuild-coordinator are gone. {REPLACED_BY_RECOVER}")
        }
        Order::Retire { server } => ("RETIRE", Some(server.to_string()), "done"),
        Order::Replace { server, .. } => ("REPLACE", Some(server.to_string()), MOVED),
    };
    let words: Vec<_> =
        ["HUDDLE.ADMIN", name].into_iter().chain(value.as_deref()).chain(option).collect();
    let is_pending = target.connect()?.call(&words)? == "PENDING";
    if let Some(leaver) = leaver.filter(|_| is_pending) {
        eprintln!("a spare is copying the cell. That goes on even if you interrupt this");
        wait_until_unseated(&target, ServerId(leaver))
            .context("the server may still have its seat: see `huddle status`")?;
    }
    let is_pending = is_pending && leaver.is_none();
    println!("{}", if is_pending { PENDING } else { outcome });
    Ok(())
}

/// Asks a gateway for the state of its cluster.
pub fn status(target: &Target) -> anyhow::Result<Status> {
    Ok(serde_json::from_str(&target.connect()?.call(&["HUDDLE.STATUS"])?)?)
}

fn wait_until_unseated(target: &Target, leaver: ServerId) -> anyhow::Result<()> {
    loop {
        let status = status(target)?;
        let Some(cell) = status.cells.iter().find(|it| it.servers.contains(&leaver)) else {
            return Ok(());
        };
        match cell.succession.filter(|it| it.leaver == leaver).map(|it| it.successor) {
            Some(Some(_)) => std::thread::sleep(Duration::from_secs(1)),
            Some(None) => bail!("the spare has failed, and the order waits for another"),
            None => bail!("the order no longer stands"),
        }
    }
}
