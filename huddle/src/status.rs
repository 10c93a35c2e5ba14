//! `huddle status`: the gateway's report on its cluster, for a person or for a script.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use huddle_gateway::status::{Cell, HeldBack, Server, Status, Verdict};
use huddle_launch::Target;
use huddle_wire::ServerId;
use huddle_wire::usage::{MeasuredCosts, Visits};
use huddle_wire::waits::Need;

/// Guessed: no clock that is kept in time is off by so much.
const SHOWN_SKEW_MILLIS_MIN: i64 = 500;

const AFTER_HELP: &str = "\
It exits with 4 if a cell is down, and with 3 if the coordinator is down, if a disk is short of
space, or if losing one more server or domain would stop the coordinator or a cell. With --json it
exits with 0, and gives that as `verdict`.

Examples:
  huddle status --gateway 127.0.0.1:6379";

/// The options of `huddle status`.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// Print one JSON object, with more detail
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// Prints the status.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = args.target.connect()?.call(&["HUDDLE.STATUS"])?;
    let mut output = io::stdout().lock();
    if args.json {
        writeln!(output, "{report}")?;
        return Ok(ExitCode::SUCCESS);
    }
    let status = serde_json::from_str(&report)?;
    write_summary(&mut output, &status)?;
    write_price(&mut output, &status)?;
    write_savings(&mut output, &status)?;
    write_bundles(&mut output, &status)?;
    write_keyless(&mut output, &status)?;
    write_held_back(&mut output, &status)?;
    write_cells(&mut output, &status)?;
    write_seating(&mut output, &status)?;
    write_exceptions(&mut output, &status)?;
    Ok(match status.verdict {
        Verdict::Sound => ExitCode::SUCCESS,
        Verdict::AtRisk => ExitCode::from(3),
        Verdict::Down => ExitCode::from(4),
    })
}

fn write_summary(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let Status { moves, move_budget, placement, coordinator, cells, servers, .. } = status;
    let up = servers.iter().filter(|server| server.up).count();
    let healthy = cells.iter().filter(|cell| cell.health == "healthy").count();
    let (servers, cells) = (servers.len(), cells.len());
    writeln!(output, "{up} of {servers} servers up, {healthy} of {cells} cells healthy")?;

    let [first, second, third] = coordinator.servers.map(|id| seat(status, id, false));
    let state = if coordinator.up { "up" } else { "DOWN" };
    writeln!(output, "coordinator  {state}, on servers {first}, {second} and {third}")?;

    if status.generation != "0" {
        writeln!(output, "generation   {}", status.generation)?;
    }
    write_programs(output, status)?;

    if let Some(step) = status.recovery {
        let step = format!("{step:?}").to_lowercase();
        writeln!(
            output,
            "RECOVERING   at the step \"{step}\"; it ends by itself if every cell is up and has room"
        )?;
    }

    let placement = format!("{placement:?}").to_lowercase();
    let limit = status.read_limit.map(|limit| format!("{limit} items a second on one server"));
    writeln!(
        output,
        "placement    {placement}; read limit {}",
        limit.as_ref().unwrap_or(&status.read_limit_setting)
    )?;

    let recent = status.moves_last_minute.map_or("?".to_owned(), |recent| recent.to_string());
    let paused = if status.moves_paused { "; PAUSED" } else { "" };
    write!(output, "moves        {moves} so far; {recent} of {move_budget} this minute")?;
    if status.move_budget_setting == "auto" {
        write!(output, " (auto)")?;
    }
    if let Some(pending) = status.move_budget_pending {
        write!(output, "; falling to {pending}")?;
    }
    writeln!(output, "{paused}")
}

fn write_programs(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let programs = status.servers.iter().filter_map(|it| it.program.as_ref());
    let mut counts = BTreeMap::<&str, usize>::new();
    programs.clone().for_each(|it| *counts.entry(&it.release).or_default() += 1);
    write!(output, "formats      version {}", status.format_version)?;
    counts.iter().try_for_each(|(release, count)| write!(output, "; {count} run {release}"))?;
    writeln!(output)?;
    let ids = |servers: &[ServerId]| Vec::from_iter(servers.iter().map(|it| it.0));
    if programs.map(|it| it.format_version).max() > Some(status.format_version) {
        let state = match (&status.upgrade_awaits[..], &status.old_callers_at[..]) {
            ([], _) if status.minimum_format_version > status.format_version => {
                "is being finalized".into()
            }
            ([], []) => "can go back, until `huddle admin finalize`".into(),
            ([], servers) => format!("awaits old gateways, which call servers {:?}", ids(servers)),
            (servers, _) => format!("awaits servers {:?}", ids(servers)),
        };
        writeln!(output, "upgrade      {state}")?;
    }
    let mismatch = status.mismatch.map(crate::roll::describe_mismatch);
    mismatch.into_iter().try_for_each(|it| writeln!(output, "MISMATCH     {it}"))
}

fn write_price(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let Some(price) = status.move_price else { return Ok(()) };
    let fixed = if status.move_price_setting == "auto" { "" } else { ", fixed" };
    write!(output, "move price   {price:.1} visits{fixed}; ")?;
    match status.measured_costs {
        Some(MeasuredCosts { visit_micros, move_micros, .. }) => write!(
            output,
            "measured CPU: a visit {visit_micros:.0} us, a move {move_micros:.0} us"
        )?,
        None => write!(output, "too few reads so far to measure it")?,
    }
    writeln!(output)
}

fn write_savings(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let visits = status.visits_per_second.as_ref().map(|savings| savings.visits);
    let Some(visits) = visits.filter(|visits| visits.if_hashed >= 1.0) else {
        return Ok(());
    };
    writeln!(output, "saved        {}", describe_savings(visits))
}

fn describe_savings(visits: Visits) -> String {
    let Visits { if_hashed, spent_on_moves, .. } = visits;
    let net = visits.net_saved().round() as i64;
    format!(
        "{net} of hashing's {if_hashed:.0} visits a second, after {spent_on_moves:.0} spent on moves and copies"
    )
}

fn write_bundles(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let sum = |count: fn(&Server) -> u64| status.servers.iter().map(count).sum::<u64>();
    let (copies, bytes) = (sum(|it| it.bundles.copies), sum(|it| it.bundles.bytes));
    let (made, revoked) = (sum(|it| it.bundles.pushed), sum(|it| it.bundles.revoked));
    let permits = status.copy_permits_last_minute.map_or("?".to_owned(), |it| it.to_string());
    writeln!(
        output,
        "copies       {copies} in bundles, of {bytes} bytes; {made} made and {revoked} revoked so far; {permits} of the budget this minute"
    )
}

fn write_keyless(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let sum = |count: fn(&Server) -> u64| status.servers.iter().map(count).sum::<u64>();
    let (pings, checks) = (sum(|it| it.pings), sum(|it| it.check_messages));
    writeln!(
        output,
        "confirming   reads took {pings} pings from gateways and {checks} messages between servers so far"
    )
}

fn write_held_back(output: &mut impl Write, status: &Status) -> io::Result<()> {
    for HeldBack { limit, reason, command } in &status.held_back {
        writeln!(output, "HELD BACK    by the {limit}: {reason}")?;
        writeln!(output, "             to raise it: {command}")?;
    }
    Ok(())
}

fn write_cells(output: &mut impl Write, status: &Status) -> io::Result<()> {
    writeln!(
        output,
        "\ncell  state                    items      holds   full  busy  servers (* leads)"
    )?;
    for cell in &status.cells {
        let Cell { id, stage, health, items, .. } = cell;
        let state = if stage == "active" { health.clone() } else { format!("{health}, {stage}") };
        let (holds, full) = (size(cell.bytes), cell.bytes as f64 * 100.0 / cell.capacity as f64);
        let seats = cell.servers.map(|id| seat(status, id, cell.leader == Some(id))).join(" ");
        let busy = cell.utilization.map_or("?".into(), |part| format!("{:.0}%", part * 100.0));
        writeln!(
            output,
            "{id:>4}  {state:<18} {items:>11} {holds:>10} {full:>5.1}% {busy:>5}  {seats}"
        )?;
    }
    Ok(())
}

/// A server's id, and its domain if it has one.
fn seat(status: &Status, id: ServerId, leads: bool) -> String {
    let server = status.servers.iter().find(|it| it.id == id && !it.domain.is_empty());
    let domain = server.map(|it| format!(" ({})", it.domain)).unwrap_or_default();
    format!("{id}{}{domain}", if leads { "*" } else { "" })
}

/// One line for each group that is crowded, nearly full or without stamps, and for each seat that is about to move.
fn write_seating(output: &mut impl Write, status: &Status) -> io::Result<()> {
    const CROWDED: &str = "is AT RISK: two of its servers share a domain";
    let mut lines = Vec::new();
    for Cell { id, crowded, succession, nearly_full, lacks_stamps, .. } in &status.cells {
        if let Some(counter) = status.counter.filter(|_| *lacks_stamps) {
            lines.push(format!("cell {id} LACKS STAMPS from server {counter}, so reads of busy keys are slow. That mends itself, unless its links are bad"));
        }
        if *nearly_full {
            lines.push(format!("cell {id} is NEARLY FULL: raise the capacity, add a cell, or let more keys be evicted"));
        }
        if *crowded {
            lines.push(format!(
                "cell {id} {CROWDED}. That mends itself once a spare is started in another"
            ));
        }
        lines.extend(succession.map(|it| match it.successor {
            Some(spare) => {
                format!("server {spare} is copying cell {id}, to replace server {}", it.leaver)
            }
            None => format!("server {} will be replaced once there is a spare", it.leaver),
        }));
    }
    if status.coordinator.crowded {
        lines.push(format!(
            "the coordinator {CROWDED}. That mends itself once a server runs in another"
        ));
    }
    if lines.is_empty() { Ok(()) } else { writeln!(output, "\n{}", lines.join("\n")) }
}

/// One line for each server that isn't simply serving its cell.
fn write_exceptions(output: &mut impl Write, status: &Status) -> io::Result<()> {
    let mut gap = "\n";
    for Server { id, cell, up, ready, address, .. } in &status.servers {
        let state = match (up, cell, ready) {
            (false, ..) => "DOWN",
            (true, None, _) => "a spare",
            (true, Some(_), false) => "catching up, or waiting for its peers",
            (true, Some(_), true) => continue,
        };
        writeln!(output, "{}server {id} at {address} is {state}", std::mem::take(&mut gap))?;
    }
    let cells = status.cells.iter().filter(|cell| cell.health == "down");
    // A mend keeps cells down that need no server, and a plan may have left them one short.
    let spared = usize::from(status.recovery.is_some());
    let cells = cells.map(|cell| (format!("cell {}", cell.id), cell.servers, spared));
    let hosts =
        (!status.coordinator.up).then(|| ("coordinator".into(), status.coordinator.servers, 0));
    for (group, members, spared) in cells.chain(hosts) {
        let down = status.servers.iter().filter(|it| !it.up && members.contains(&it.id));
        let down = Vec::from_iter(down.map(|it| format!("server {}", it.id)));
        if down.len() > spared {
            let wait = Need::Server.because(format!("it lacks {}", down.join(" and ")));
            writeln!(output, "{group}: {wait}")?;
        }
    }
    if let Some(millis @ 1..) = status.servers.iter().map(|it| it.set_back_ms).max() {
        let (seconds, gap) = (millis.div_ceil(1000), std::mem::take(&mut gap));
        writeln!(
            output,
            "{gap}CLOCKS were set back: some commands fail for {seconds} s more, or until `huddle admin accept-clocks`"
        )?;
    }
    for Server { id, waits, clock_skew_ms, .. } in &status.servers {
        if clock_skew_ms.abs() >= SHOWN_SKEW_MILLIS_MIN {
            let (seconds, gap) = (clock_skew_ms.abs() as f64 / 1e3, std::mem::take(&mut gap));
            let side = if *clock_skew_ms > 0 { "ahead of" } else { "behind" };
            writeln!(output, "{gap}server {id}: its CLOCK is {seconds:.1} s {side} its cell's")?;
        }
        for wait in waits {
            writeln!(output, "{}server {id}: {wait}", std::mem::take(&mut gap))?;
        }
    }
    Ok(())
}

fn size(bytes: u64) -> String {
    let units = [(1 << 40, "TiB"), (1 << 30, "GiB"), (1 << 20, "MiB"), (1 << 10, "KiB")];
    match units.into_iter().find(|&(unit, _)| bytes >= unit) {
        Some((unit, name)) => format!("{:.1} {name}", bytes as f64 / unit as f64),
        None => format!("{bytes} B"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_that_rounds_to_nothing_has_no_sign() {
        let spending =
            |spent_on_moves| describe_savings(Visits { spent_on_moves, ..Visits::default() });
        assert!(spending(0.2).starts_with("0 of"));
        assert!(spending(0.7).starts_with("-1 of"));
    }
}
