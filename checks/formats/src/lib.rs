//! Freezes the format of a release, and checks that later builds keep to it.
//!
//! A frozen format is a folder in `frozen`, which never changes.
//!
//! | file | what it has | what fails against it |
//! |---|---|---|
//! | `schema.json` | each type that goes through `serde` | any change but a gated variant |
//! | `frames` | requests and replies, whose encoding is written by hand | reading or writing one otherwise |
//! | `logs` | cells' logs, with a hash after each entry | another answer, or other bytes in the table |
//!
//! The first two hold for as long as a build speaks the format, and the logs for as long as it reads it. A format
//! without a folder is unreleased, and may change freely.

mod command_log;
mod frames;
mod logs;
mod recording;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use huddle_schema::Schema;
use huddle_wire::version::{FormatVersion, Supported, WIRE_VERSION};

pub use self::frames::Frame;
pub use self::logs::Log;

/// All that is kept of one format.
#[derive(Clone)]
pub struct Frozen {
    /// Which it is.
    pub format: FormatVersion,
    /// Its schema.
    pub schema: Schema,
    /// Its frames.
    pub frames: Vec<Frame>,
    /// Its logs.
    pub logs: Vec<Log>,
}

/// Where the repository keeps the frozen formats.
pub fn frozen_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("frozen")
}

impl Frozen {
    /// Records this build's format, from so many seeds of each kind of simulation.
    pub fn record(seeds: u64) -> Self {
        let (logs, frames) = recording::record(seeds);
        Self { format: WIRE_VERSION, schema: Schema::of_this_build().clone(), frames, logs }
    }

    /// Saves it in a new folder within `parent`.
    pub fn save(&self, parent: &Path) -> anyhow::Result<PathBuf> {
        let folder = parent.join(self.format.to_string());
        ensure!(!folder.try_exists()?, "format {} is frozen already", self.format);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("schema.json"), serde_json::to_vec(&self.schema)?)?;
        fs::write(folder.join("frames"), postcard::to_stdvec(&self.frames)?)?;
        fs::write(folder.join("logs"), postcard::to_stdvec(&self.logs)?)?;
        Ok(folder)
    }

    fn load(folder: &Path, format: FormatVersion) -> anyhow::Result<Self> {
        let read = |name| fs::read(folder.join(name)).with_context(|| format!("{format}/{name}"));
        Ok(Self {
            format,
            schema: serde_json::from_slice(&read("schema.json")?)?,
            frames: postcard::from_bytes(&read("frames")?)?,
            logs: postcard::from_bytes(&read("logs")?)?,
        })
    }

    /// Each way in which this build has left the format.
    fn changes(&self) -> Vec<String> {
        let mut changes = Vec::from_iter(self.logs.iter().filter_map(Log::first_change));
        if Supported::by_this_build().contains(self.format) {
            changes.extend(Schema::of_this_build().ungated_changes(&self.schema, self.format));
            changes.extend(self.frames.iter().filter_map(Frame::change));
        }
        changes
    }
}

/// Each way in which this build has left a format that is frozen in `parent`.
pub fn check(parent: &Path) -> anyhow::Result<Vec<String>> {
    let Supported { oldest, newest } = Supported::by_this_build();
    let mut changes = Vec::new();
    for format in (0..=newest.0).map(FormatVersion).filter(|it| it.is_readable()) {
        let folder = parent.join(format.to_string());
        if folder.try_exists()? {
            let found = Frozen::load(&folder, format)?.changes();
            changes.extend(found.into_iter().map(|it| format!("format {format}: {it}")));
        } else if (oldest..newest).contains(&format) {
            changes.push(format!("format {format} is spoken beside a later one, and isn't frozen"));
        }
    }
    Ok(changes)
}
