//! The relief mix, an oracle for its answers, the drill that runs both through a blackout, and the benchmark.
//!
//! The oracle works from the merge table and from when each request was sent and answered. It has no dots, vectors or
//! frames, and shares no code with the server's merging.

pub mod bench;
pub mod blackout;
mod latency;
mod load;
mod mix;
mod oracle;

pub use latency::{Latencies, Percentiles};
pub use mix::Tag;
