//! `huddle explain`: where an item is, and how close it is to moving.

use std::ffi::OsString;
use std::io::{self, Write};

use huddle_launch::Target;
use serde::Deserialize;

/// The options of `huddle explain`.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle explain product:1042")]
pub struct Args {
    /// The item's key
    key: OsString,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Explanation {
    key: String,
    exists: bool,
    cell: u16,
    home: u16,
    rents: Vec<Rent>,
    expected_gain: f32,
    price: f32,
    move_price: f32,
    #[serde(default)]
    holders: Vec<u32>,
}

#[derive(Deserialize)]
struct Rent {
    cell: u16,
    rent: f32,
}

/// Prints the explanation.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report = args.target.connect()?.call(&[b"HUDDLE.EXPLAIN", args.key.as_encoded_bytes()])?;
    let mut output = io::stdout().lock();
    if args.json {
        return Ok(writeln!(output, "{report}")?);
    }
    let Explanation { key, exists, cell, home, rents, expected_gain, price, move_price, holders } =
        serde_json::from_str(&report)?;
    if !exists {
        return Ok(writeln!(output, "\"{key}\" doesn't exist; its home is cell {home}")?);
    }
    let place =
        if cell == home { "its home".into() } else { format!("away from cell {home}, its home") };
    writeln!(output, "\"{key}\" is in cell {cell}, {place}")?;
    if !holders.is_empty() {
        let servers: Vec<_> = holders.iter().map(u32::to_string).collect();
        writeln!(output, "servers that may hold a copy: {}", servers.join(", "))?;
    }
    writeln!(output, "price of a move: {move_price:.2} visits")?;
    writeln!(output, "moving it is expected to save {expected_gain:.2}, and must save {price:.2}")?;
    for Rent { cell, rent } in &rents {
        writeln!(output, "rent toward cell {cell}: {rent:.2} visits")?;
    }
    if rents.is_empty() {
        writeln!(output, "no rent is recorded toward any other cell")?;
    }
    Ok(())
}
