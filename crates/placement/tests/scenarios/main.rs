//! The policy's three parts together, on a toy cluster where every move is instant.

mod bounds;
mod costs;
mod crowding;
mod gathering;
mod market;
mod routes;
mod shelves;
mod toy;
