//! The commands, by family. Each checks its arguments in the order that Redis does, and writes only afterwards.

mod counters;
mod graphs;
mod hashes;
mod keys;
mod lifetimes;
mod members;
mod paths;
mod ranked;
mod sampling;
mod scans;
mod sets;
mod strings;

use crate::Command;

pub(crate) const KEYSPACE_FAMILIES: &[&[Command]] = &[keys::COMMANDS, lifetimes::COMMANDS];

pub(crate) const STRING_FAMILIES: &[&[Command]] = &[counters::COMMANDS, strings::COMMANDS];

pub(crate) const FAMILIES: &[&[Command]] = &[
    counters::COMMANDS,
    graphs::COMMANDS,
    hashes::COMMANDS,
    crate::json::COMMANDS,
    keys::COMMANDS,
    lifetimes::COMMANDS,
    paths::COMMANDS,
    ranked::combine::COMMANDS,
    ranked::members::COMMANDS,
    ranked::ranges::COMMANDS,
    sampling::COMMANDS,
    scans::COMMANDS,
    sets::COMMANDS,
    strings::COMMANDS,
];
