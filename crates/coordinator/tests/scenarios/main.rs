//! Scripts played against three real coordinator replicas.

mod budget;
mod membership;
mod upgrading;
mod world;
