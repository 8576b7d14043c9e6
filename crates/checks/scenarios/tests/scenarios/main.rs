//! Scripts of the hard cases, run on the real replica, links, mesh and map.
//!
//! The simulator leaves timing to chance. Here nothing moves unless a step says so, which reaches orders of events
//! that seeds seldom do. After each step, every serving cell must show the merge of exactly the writes that it covers.
//! [`steps`] lists the words.

mod cell;
mod ending;
mod large_keys;
mod oracle;
mod scripts;
mod seeds;
mod steps;
mod wire;
mod world;
