//! Real replicas on memory disks, joined by links on a simulated clock.

mod ahead;
mod bounds;
mod costs;
mod faults;
mod freshness;
mod handovers;
mod keeping_up;
mod moves;
mod net;
mod oracle;
mod oversize;
mod patches;
mod receipts;
mod recovery;
mod throttle;
