//! Sessions on a few cells in memory. Data moves between replicas only when a test says so.

#![cfg(test)]

mod access;
mod backlogs;
mod cold;
mod commands;
mod copies;
mod forwarding;
mod fuzz;
mod held;
mod limits;
mod notifications;
mod once;
mod waits;
mod world;
