//! Meshes, replicas and data links in the simulator's world.

#![cfg(test)]

mod clocks;
mod comebacks;
mod disks;
mod expiry;
mod gossip;
mod joins;
mod leavers;
mod lost_values;
mod made_apart;
mod memories;
mod moves;
mod old_disks;
mod quotas;
mod random;
mod relays;
mod resets;
mod retiring;
mod revoking;
mod routes;
mod settings;
mod spread;
mod stock;
mod trust;
mod vitals;
mod vouchers;
mod world;
