//! The commands, by family. Each checks its arguments in the order that Redis does, and writes only afterwards.

mod bounded;
mod contents;
mod counters;
mod graphs;
mod hashes;
mod keys;
pub(crate) mod lifetimes;
mod lists;
mod members;
mod paths;
pub(crate) mod places;
mod portable;
mod ranked;
mod restore;
mod sampling;
mod scans;
mod sets;
pub(crate) mod streams;
mod strings;

use crate::Command;

/// Each family, with its category in access rules.
pub(crate) const FAMILIES: &[(&str, &[Command])] = &[
    ("keyspace", keys::COMMANDS),
    ("keyspace", restore::COMMANDS),
    ("keyspace", crate::revival::COMMANDS),
    ("keyspace", lifetimes::COMMANDS),
    ("string", strings::COMMANDS),
    ("json", crate::json::COMMANDS),
    ("hash", hashes::COMMANDS),
    ("set", sets::COMMANDS),
    ("sortedset", ranked::combine::COMMANDS),
    ("sortedset", ranked::members::COMMANDS),
    ("sortedset", ranked::ranges::COMMANDS),
    ("graph", graphs::COMMANDS),
    ("geo", places::COMMANDS),
    ("list", lists::COMMANDS),
    ("stream", streams::COMMANDS),
    ("stock", crate::stock::COMMANDS),
    ("admin", crate::stock::OPERATORS_COMMANDS),
    ("admin", crate::revival::OPERATORS_COMMANDS),
];
