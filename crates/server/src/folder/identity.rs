//! Whose a folder is, and whether this server may use it.

use anyhow::ensure;
use huddle_wire::ServerId;
use huddle_wire::founding::Affiliation;
use huddle_wire::generation::Generation;
use huddle_wire::version::{FormatVersion, OLDEST_STORED_VERSION, Supported};
use serde::{Deserialize, Serialize};

/// Tells this layout from those of 0.1 and 0.2. Later changes raise the [`FormatVersion`] instead.
const FORMAT: u32 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct Identity {
    format: u32,
    cluster: String,
    server: ServerId,
    pub affiliation: Affiliation,
    pub format_version: Option<FormatVersion>,
    #[serde(default)]
    pub generation: Generation,
}

impl Identity {
    /// That of an empty folder.
    pub fn new(cluster: &str, server: ServerId) -> Self {
        Self {
            format: FORMAT,
            cluster: cluster.to_owned(),
            server,
            affiliation: Affiliation::Empty,
            format_version: None,
            generation: Generation::FIRST,
        }
    }
}

/// Reads `found`, if it names the same server and cluster as `me`, in a format that can be used.
pub(super) fn check_identity(found: &[u8], me: &Identity) -> anyhow::Result<Identity> {
    let found: serde_json::Value = serde_json::from_slice(found)?;
    let format = &found["format"];
    ensure!(
        *format == FORMAT,
        "it is in format {format}, and this version reads only format {FORMAT}. The folder was left \
         as it is: run the version that wrote it, or give this server an empty folder"
    );
    if let Some(version) = Option::<FormatVersion>::deserialize(&found["format_version"])? {
        ensure!(
            version.is_readable(),
            "it is in format version {version}, and this program reads format versions \
             {OLDEST_STORED_VERSION} to {}. Once an upgrade is finalized, the earlier release can't come back",
            Supported::by_this_build().newest
        );
    }
    let found: Identity = serde_json::from_value(found)?;
    let Identity { cluster, server, .. } = &found;
    ensure!(
        *cluster == me.cluster,
        "it belongs to another cluster, {cluster:?}, not {:?}",
        me.cluster
    );
    ensure!(*server == me.server, "it belongs to server {server}, not server {}", me.server);
    Ok(found)
}
