//! Reads behind a ship's backlog while its slots move, with the real mesh and the real bounds.

#![cfg(test)]

mod churn;
mod moves;
mod silent_depots;
mod small_cells;
mod squalls;
mod voyage;
