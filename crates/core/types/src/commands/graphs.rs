//! Graphs: directed edges, each with a weight and perhaps some JSON.

use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;
use serde::de::IgnoredAny;

use super::{members, paths, scans};
use crate::arguments::{self, Args};
use crate::command::{Command, KeyLayout};
use crate::edge::{self, Edge};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, for_each_unit};
use crate::{index, value};

pub(super) const COMMANDS: &[Command] = &[
    Command::write("edge.add", -5, add),
    Command::write("edge.del", 4, delete),
    Command::read("edge.get", 4, get),
    Command::read("edge.out", 3, |entry, args| outgoing(entry, args[0]).map(neighbours_reply)),
    Command::read("edge.in", 3, |entry, args| incoming(entry, args[0]).map(neighbours_reply)),
    Command::read("edge.count", 2, |entry, _| members::count(entry, Kind::Graph)),
    Command::read("edge.scan", -3, |entry, args| scans::scan(entry, args, Kind::Graph)),
    Command::read_many("edge.path", -5, KeyLayout::Counted, paths::lightest_path),
];

fn add(entry: &mut Entry, args: Args) -> Outcome {
    let json = arguments::optional(&args[3..])?;
    let weight = arguments::float(args[2])?;
    if weight < 0.0 {
        return Err(Failure::new("ERR an edge's weight must not be negative"));
    }
    if let Some(json) = json {
        let text = str::from_utf8(json).map_err(|error| format!("ERR an edge's JSON is not valid: {error}"))?;
        serde_json::from_str::<IgnoredAny>(text)
            .map_err(|error| format!("ERR an edge's JSON is not valid: {error}"))?;
    }
    entry.expect(Kind::Graph)?;
    let unit_name = edge::unit_name(args[0], args[1]);
    let is_new = !entry.has_unit(&unit_name);
    value::assign(entry, &unit_name, Edge { weight: weight.abs(), json }.payload());
    Ok(is_new.into())
}

fn delete(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::Graph)?;
    Ok(entry.remove_unit(&edge::unit_name(args[0], args[1])).into())
}

fn get(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::Graph)?;
    let reply = |edge: Edge| Reply::Array(vec![Reply::Double(edge.weight), edge.json.map(Reply::bulk).into()]);
    Ok(entry.read(&edge::unit_name(args[0], args[1]), |unit, _| Edge::read(unit).map(reply)).into())
}

/// The nodes that `node` leads to, with the weights, in byte order.
pub(super) fn outgoing(entry: &mut Entry, node: &[u8]) -> Outcome<Vec<(Blob, f64)>> {
    entry.expect(Kind::Graph)?;
    let mut neighbours = Vec::new();
    for_each_unit(entry, &edge::unit_name(node, b""), |unit| {
        neighbours.extend(edge::ends(unit).zip(Edge::read(unit)).map(|(ends, edge)| (ends.to, edge.weight)));
    });
    Ok(neighbours)
}

fn incoming(entry: &mut Entry, node: &[u8]) -> Outcome<Vec<(Blob, f64)>> {
    entry.expect(Kind::Graph)?;
    Ok(index::incoming(entry.shown(), node))
}

fn neighbours_reply(neighbours: Vec<(Blob, f64)>) -> Reply {
    let pair = |(node, weight): (Blob, f64)| Reply::Array(vec![node.into(), Reply::Double(weight)]);
    Reply::Array(neighbours.into_iter().map(pair).collect())
}
