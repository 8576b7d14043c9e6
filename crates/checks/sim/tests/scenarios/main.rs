//! Scripts of the hard cases, run on the real replica, links, mesh and map.
//!
//! Seeds leave timing to chance. Here nothing moves unless a step says so, which reaches orders of events
//! that seeds seldom do. After each step, every serving cell must show the merge of exactly the writes that it covers.
//! [`steps`] lists the words.

mod ending;
mod large_keys;
mod limping;
mod lost_payloads;
mod numbers;
mod scripts;
mod seeds;
mod stage;
mod steps;
mod wire;
