//! The units that a command's arguments name, so that they can be read from the disk before it runs.

use cellmesh_crdt::Blob;

use crate::{Command, Kind, edge};

/// A command with more members than this reads the others itself.
const UNITS_MAX: usize = 64;

impl Command {
    /// The units of its key that it is likely to look at. A wrong guess costs only time.
    pub fn likely_units(&self, args: &[&[u8]]) -> Vec<Blob> {
        let rest = args.get(2..).unwrap_or_default();
        let named = |kind: Kind, members: &mut dyn Iterator<Item = &&[u8]>| {
            members.take(UNITS_MAX).map(|member| Blob::new(&kind.unit_name(member))).collect()
        };
        match (self.name, rest) {
            ("hget" | "hmget" | "hexists" | "hstrlen" | "hdel", _) => named(Kind::Hash, &mut rest.iter()),
            ("hset" | "hmset" | "hsetnx" | "hincrby" | "hincrbyfloat", _) => {
                named(Kind::Hash, &mut rest.iter().step_by(2))
            }
            ("sismember" | "smismember" | "sadd" | "srem", _) => named(Kind::Set, &mut rest.iter()),
            ("zscore" | "zmscore" | "zrem" | "zrank" | "zrevrank", _) => named(Kind::Ranked, &mut rest.iter()),
            // Options come first, so the members are counted from the end.
            ("zadd" | "zincrby", _) => named(Kind::Ranked, &mut rest.iter().rev().step_by(2)),
            ("edge.add" | "edge.del" | "edge.get", [from, to, ..]) => vec![Blob::new(&edge::unit_name(from, to))],
            _ => Vec::new(),
        }
    }
}
