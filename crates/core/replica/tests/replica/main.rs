//! The replica through its public interface, on a disk in memory.

mod commands;
mod faults;
mod frames;
mod journal;
mod loading;
mod lost_blocks;
mod model;
mod packed;
mod room;
mod support;
mod threads;
