//! The relief mix, an oracle for its answers, the benchmark, and the drills that run them through a blackout:
//! [`blackout`] from one machine, and [`storm`] on many.
//!
//! The oracle works from the merge table and from when each request was sent and answered. It has no dots, vectors or
//! frames, and shares no code with the server's merging.

pub mod bench;
pub mod blackout;
mod cells;
mod check;
mod held;
mod homes;
mod latency;
mod load;
mod mix;
mod oracle;
mod reshape;
pub mod storm;
mod traffic;

pub use cells::field_cell;
pub use latency::{Latencies, Percentiles};
pub use mix::Tag;
