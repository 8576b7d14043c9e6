//! Runs meshes and real replicas on a made-up clock and network.

#![cfg(test)]

mod clocks;
mod disks;
mod moves;
mod random;
mod routes;
mod spread;
mod stock;
mod trust;
mod world;
