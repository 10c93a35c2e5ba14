//! An operator's commands. Each is one `HUDDLE.ADMIN` command to a gateway.

use huddle_gateway::status::Status;
use huddle_launch::{Gateway, Target};
use huddle_wire::CellId;
use huddle_wire::recovery::vouchers_needed;

const EXAMPLES: &str = "\
Examples:
  huddle admin move-budget 120000
  huddle admin capacity 30GiB --gateway shop.example:6379 --password-file operator.txt
  huddle admin drain 4";

const MAY_STILL_SERVE: &str = "Make sure that the written-off servers have stopped. If they are only \
    cut off, they can't tell that from the loss of the other cells, and may go on serving old values";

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
    /// Set what one server may hold; less than any has ever held is refused
    Capacity {
        #[arg(value_parser = huddle_base::bytes_from::<u64, 1>)]
        bytes: u64,
    },
    /// Set the load that placement may steer onto one server: auto, off, items a second, or a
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
    /// Begin no more moves
    Pause,
    /// Let moves begin again
    Resume,
    /// Form a cell from three spares, and give it a fair share
    AddCell,
    /// Empty a cell, move the coordinator off its servers, and then make spares of them
    Drain { cell: u16 },
    /// Make a draining cell active again, and give it back its share
    CancelDrain { cell: u16 },
    /// Give a server's seat to a spare
    Replace { server: u32 },
    /// Give up a cell whose three disks are lost for good: the items that it owned become absent
    ///
    /// Stop its servers first. A cell that is only cut off stops by itself, but not in a cluster of
    /// two cells, nor if half of the cells, or four, are cut off together.
    WriteOff {
        cell: u16,
        // Gains nothing but the order itself. Off so that nobody gives up items by a slip. Give it
        // once the cell's three disks are lost for good. See journal/recovery.md.
        /// Confirm that those items are to be lost; it can't be undone
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
    /// Start a new coordinator in place of one that is lost for good; no item is lost
    RebuildCoordinator,
}

/// Gives the order, and returns once the coordinator has committed it.
pub fn run(Args { order, target }: Args) -> anyhow::Result<()> {
    const UNDER_WAY: &str = "under way; `huddle status` shows how far it has got";
    const PENDING: &str = "pending: it holds once every cell has heard of it, and for a lower budget \
        once the last minute fits it. Give the order again to find out";
    let written_off =
        if let Order::WriteOff { cell, .. } = order { Some(CellId(cell)) } else { None };
    let (name, value, outcome) = match order {
        Order::MoveBudget { budget } => ("BUDGET", Some(budget.to_string()), "done"),
        Order::Capacity { bytes } => ("CAPACITY", Some(bytes.to_string()), "done"),
        Order::ReadLimit { limit } => ("READ-LIMIT", Some(limit), "done"),
        Order::MovePrice { price } => ("MOVE-PRICE", Some(price), "done"),
        Order::Pause => ("PAUSE", None, "done"),
        Order::Resume => ("RESUME", None, "done"),
        Order::AddCell => ("ADD-CELL", None, UNDER_WAY),
        Order::Drain { cell } => ("DRAIN", Some(cell.to_string()), UNDER_WAY),
        Order::CancelDrain { cell } => ("CANCEL-DRAIN", Some(cell.to_string()), "done"),
        Order::WriteOff { cell, .. } => {
            ("WRITE-OFF", Some(format!("{cell} ACCEPT-DATA-LOSS")), UNDER_WAY)
        }
        Order::RebuildCoordinator => ("REBUILD-COORDINATOR", None, "done"),
        Order::Replace { server } => ("REPLACE", Some(server.to_string()), UNDER_WAY),
    };
    let values = value.iter().flat_map(|value| value.split(' '));
    let words: Vec<_> = ["HUDDLE.ADMIN", name].into_iter().chain(values).collect();
    let mut gateway = target.connect()?;
    let read_status = |gateway: &mut Gateway| {
        serde_json::from_str::<Status>(&gateway.call(&["HUDDLE.STATUS"]).ok()?).ok()
    };
    // Cells may have been added since the first order, and the cut-off one doesn't count those.
    let is_repeated = written_off.is_some_and(|cell| {
        read_status(&mut gateway).is_none_or(|status| status.lost_cells.contains(&cell))
    });
    let is_pending = gateway.call(&words)? == "PENDING";
    println!("{}", if is_pending { PENDING } else { outcome });
    if is_repeated
        || written_off.is_some()
            && !read_status(&mut gateway).is_some_and(|it| stops_by_itself(&it))
    {
        println!("{MAY_STILL_SERVE}");
    }
    Ok(())
}

/// Whether a cell that was just written off is sure to stop, even if it is only cut off. Any other
/// that was written off or is down may be cut off with it.
fn stops_by_itself(status: &Status) -> bool {
    let lost_count = status.lost_cells.len().max(1);
    let missing_count =
        lost_count + status.cells.iter().filter(|cell| cell.health == "down").count();
    let started_count = status.cells.iter().filter(|cell| cell.stage != "new").count();
    missing_count <= vouchers_needed(started_count + lost_count)
}
