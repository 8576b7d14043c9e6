//! `CLUSTER`: the leaders of the hash slots, in the forms that cluster clients ask for.

use std::ops::RangeInclusive;

use cellmesh_crdt::{CellId, HASH_SLOTS, Now, Position};
use cellmesh_resp::Reply;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::{Entrance, error, fields, keyword, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::leaders::Node;

type Leads = Vec<(RangeInclusive<u16>, Node)>;

pub(super) fn cluster(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let awaits_links = names_leaders(session) && session.service.executor.leaders.awaits_links(now.uptime);
    if (awaits_map(session) || awaits_links) && !session.must_stop_waiting(now) {
        return Ok(session.try_again_soon(now));
    }
    let executor = &session.service.executor;
    let epoch = executor.view.load().map.as_ref().map_or(0, |map| map.version());
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("keyslot", [key]) => Reply::count(Position::of(key).hash_slot().into()),
        ("myid", []) => Reply::bulk(id_of(&executor.cell)),
        ("slots", []) => Reply::Array(leads(session)?.iter().map(slot_entry).collect()),
        ("shards", []) => Reply::Array(by_node(&leads(session)?).map(|(node, runs)| shard(node, &runs)).collect()),
        ("nodes", []) => {
            let line = |(node, runs): (&Node, Vec<RangeInclusive<u16>>)| {
                let (id, flags) =
                    (id_of(&node.cell), if node.cell == executor.cell { "myself,master" } else { "master" });
                let runs = runs.iter().map(|run| format!("{}-{}", run.start(), run.end())).join(" ");
                format!("{id} {}:{}@0 {flags} - 0 0 {epoch} connected {runs}\n", node.host, node.port)
            };
            Reply::Text(by_node(&leads(session)?).map(line).collect())
        }
        ("info", []) => {
            let count = by_node(&leads(session)?).count();
            let fields = format!(
                "state:ok slots_assigned:{HASH_SLOTS} slots_ok:{HASH_SLOTS} slots_pfail:0 slots_fail:0 \
                 known_nodes:{count} size:{count} current_epoch:{epoch} my_epoch:{epoch}"
            );
            Reply::Text(fields.split(' ').map(|field| format!("cluster_{field}\r\n")).collect())
        }
        _ => return Err(unknown_subcommand("CLUSTER", args[0])),
    };
    Ok(reply.into())
}

/// Whether this cell cannot tell yet if there are cluster ports to name. A client would stay with whichever it is given.
fn awaits_map(session: &Session) -> bool {
    names_leaders(session) && session.service.executor.leaders.awaits_ports()
}

fn names_leaders(session: &Session) -> bool {
    matches!(session.entrance, Some(Entrance::Client(_) | Entrance::Cluster(_))) && !session.service.executor.is_field()
}

/// A cell that has no cluster ports to name gives all hash slots to the port that was asked.
fn leads(session: &Session) -> Result<Leads, Reply> {
    let executor = &session.service.executor;
    let (is_early, layout) = (awaits_map(session), executor.leaders.layout.load());
    match session.entrance {
        Some(Entrance::Client(_) | Entrance::Cluster(_)) if !layout.leads.is_empty() => {
            Ok(layout.leads.iter().map(|lead| (lead.hash_slots.clone(), lead.leader.clone())).collect())
        }
        Some(Entrance::Client(address) | Entrance::Apart(address)) if !is_early => {
            let (host, port) = (address.ip().to_canonical().to_string(), address.port());
            Ok(vec![(0..=HASH_SLOTS - 1, Node { cell: executor.cell.clone(), host, port })])
        }
        _ => Err(error("NOTREADY this cell does not know its part in the cluster yet")),
    }
}

/// Clients expect 40 hex digits.
fn id_of(cell: &CellId) -> String {
    format!("{:040x}", xxh3_128(cell.as_str().as_bytes()))
}

fn by_node(leads: &Leads) -> impl Iterator<Item = (&Node, Vec<RangeInclusive<u16>>)> {
    let nodes = leads.iter().map(|(_, node)| node).unique_by(|node| &node.cell);
    nodes.map(|node| (node, leads.iter().filter(|(_, leader)| leader == node).map(|(run, _)| run.clone()).collect()))
}

fn borders(run: &RangeInclusive<u16>) -> [Reply; 2] {
    [run.start(), run.end()].map(|hash_slot| Reply::count((*hash_slot).into()))
}

fn slot_entry((run, node): &(RangeInclusive<u16>, Node)) -> Reply {
    let (port, facts) = (Reply::count(node.port.into()), fields([("cell", Reply::bulk(node.cell.as_str()))]));
    let node = Reply::Array(vec![Reply::bulk(&node.host), port, Reply::bulk(id_of(&node.cell)), facts]);
    Reply::Array(borders(run).into_iter().chain([node]).collect())
}

fn shard(node: &Node, runs: &[RangeInclusive<u16>]) -> Reply {
    let node = fields([
        ("id", Reply::bulk(id_of(&node.cell))),
        ("port", Reply::count(node.port.into())),
        ("ip", Reply::bulk(&node.host)),
        ("endpoint", Reply::bulk(&node.host)),
        ("role", Reply::bulk("master")),
        ("replication-offset", Reply::Integer(0)),
        ("health", Reply::bulk("online")),
    ]);
    fields([("slots", Reply::Array(runs.iter().flat_map(borders).collect())), ("nodes", Reply::Array(vec![node]))])
}
