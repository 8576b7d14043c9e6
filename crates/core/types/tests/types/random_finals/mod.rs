//! Random histories with `MESH FINAL`, held against two references that know only what `docs/merging.md` says of it.

mod model;
mod twins;

use std::ops::Range;

/// The seeds of a test. `CELLMESH_FINAL_SEEDS` asks for more.
fn seeds(count: u64) -> Range<u64> {
    0..std::env::var("CELLMESH_FINAL_SEEDS").map_or(count, |count| count.parse().unwrap())
}
