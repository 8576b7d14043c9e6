//! Drives real cells from outside, as an operator and an application would.
//!
//! This crate and the checkers built on it know only the `cellmesh` binary and the Redis protocol. They share no merge,
//! storage or routing code with the server, so a bug there cannot hide itself here.

mod client;
mod cluster;
mod command;
mod findings;
mod known;
mod mesh;
mod relay;
mod reply;
mod room;
pub mod verify;
mod wait;

pub use cellmesh_resp::Reply;
pub use client::{Client, Replies, Requests};
pub use cluster::{CellPlan, Cluster, ClusterPlan, Remote, Tier, unused_loopback};
pub use command::Command;
pub use findings::Findings;
pub use known::may_fail;
pub use mesh::{Location, Slot, Status};
pub use relay::{Cut, Relay, Shape, Traffic};
pub use reply::{ReplyExt, render};
pub use room::room_for;
pub use wait::{PATIENCE, wait_for};
