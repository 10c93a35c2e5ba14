//! The shape of everything that Huddle sends or stores through `serde`.
//!
//! `tracing` finds it by decoding each type from a source that only takes notes. `comparing` says how two schemas
//! differ, and `walking` whether some bytes are within a format. A type is known by its whole path, but compared by its
//! shape, so types, fields and variants may be renamed.

mod comparing;
mod tracing;
mod walking;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use huddle_wire::commit::shares::{CommitReply, CommitRequest};
use huddle_wire::control::survey::Enrolment;
use huddle_wire::control::{Control, Notice};
use huddle_wire::version::{Feature, FormatVersion, made_up};
use serde::{Deserialize, Serialize};

pub use self::tracing::samples;

/// The root for a message between servers.
pub const PEER_MESSAGE: &str = "a message between servers";
/// The root for an entry of a cell's log.
pub const ENTRY: &str = "a cell's entry";

/// Some types, and all that they contain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// The types that are sent or stored by themselves, by what they are for.
    pub roots: BTreeMap<String, Shape>,
    /// Each struct and enum, by its path.
    pub types: BTreeMap<String, Definition>,
}

/// How a value is encoded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    /// A number, a truth value or a string, by its name in Rust.
    Plain(String),
    /// One or none.
    Option(Box<Shape>),
    /// A count, and so many. A map is a list of pairs.
    List(Box<Shape>),
    /// Each of these.
    Tuple(Vec<Shape>),
    /// One of the schema's types.
    Named(String),
}

/// A struct or an enum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Without its path.
    pub name: String,
    /// If not, it has one variant, whose number isn't encoded.
    pub is_enum: bool,
    /// In order.
    pub variants: Vec<Variant>,
}

/// A struct, or one variant of an enum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variant {
    /// Its name.
    pub name: String,
    /// In order. Those of a tuple have their numbers for names.
    pub fields: Vec<(String, Shape)>,
}

impl Definition {
    /// As a feature names it.
    pub fn name_of(&self, variant: &Variant) -> String {
        format!("{}::{}", self.name, variant.name)
    }

    /// The first format that may use a variant, if a feature names it.
    fn gate_of(&self, variant: &Variant) -> Option<FormatVersion> {
        let is_it = |it: &&str| it.split_once("::") == Some((&self.name, &variant.name));
        Feature::ALL.iter().find(|it| it.variants().iter().any(is_it)).map(|it| it.format())
    }
}

impl Schema {
    /// That of this build, which must have debug assertions.
    pub fn of_this_build() -> &'static Self {
        static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
            let (mut schema, was_acted) = (Schema::default(), made_up::is_acted());
            made_up::act(true);
            schema.add::<huddle_wire::peer::PeerMessage>(PEER_MESSAGE);
            schema.add::<huddle_state::Command>(ENTRY);
            schema.add::<Control>("a control message");
            schema.add::<Notice>("a notice");
            schema.add::<huddle_net::Hello>("a caller's handshake");
            schema.add::<huddle_net::Welcome>("the answer to a handshake");
            schema.add::<huddle_wire::founding::Sender>("the start of a way back");
            schema.add::<CommitRequest>("a commit's request");
            schema.add::<CommitReply>("a commit's reply");
            schema.add::<huddle_wire::policy::Summary>("a follower's evidence");
            schema.add::<huddle_coordinator::Stored>("the coordinator's log and table");
            schema.add::<Enrolment>("a folder's recovery file");
            schema.add::<huddle_state::Totals>("a cell's totals");
            made_up::act(was_acted);
            schema
        });
        &SCHEMA
    }
}
