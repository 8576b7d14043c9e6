//! Links and reading ahead in the simulator's world.

mod ahead;
mod bounds;
mod bulk_reads;
mod costs;
mod crowds;
mod doubts;
mod faults;
mod forgotten;
mod freshness;
mod handovers;
mod keeping_up;
mod lateness;
mod moves;
mod net;
mod old_values;
mod order;
mod oversize;
mod patches;
mod receipts;
mod recovery;
mod storm;
mod stragglers;
mod throttle;
mod versions;
mod whole_keys;
mod words;
