//! The merge laws, and the compact structures against naive ones.

mod actors;
mod knowledge;
mod long_vectors;
mod merge;
mod ring;

use proptest::test_runner::{Config, RngSeed};

/// A fixed seed, so that every run tries the same cases.
fn seeded() -> Config {
    Config { cases: 512, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
