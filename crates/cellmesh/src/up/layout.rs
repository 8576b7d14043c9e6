//! The cluster file of a cluster on this machine: which cells it has, and on which ports.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cellmesh_crdt::{CellId, Tier};
use cellmesh_settings::{Address, CellEntry, ClusterFile, update};

use super::Arguments;
use crate::CLIENT_PORT_DEFAULT;

const CLUSTER_FILE: &str = "cluster.toml";
const CORE_CELLS_DEFAULT: u16 = 3;
const FIELD_CELLS_DEFAULT: u16 = 2;
/// Ports are drawn from the first of these that outgoing connections do not use, so that a free one stays free.
const SPARE_PORTS: [Range<u16>; 2] = [20_000..32_000, 50_000..62_000];

/// Provisions the folder if it is new, and returns the cluster that it holds.
pub fn prepare(arguments: &Arguments) -> Result<ClusterFile> {
    let path = arguments.dir.join(CLUSTER_FILE);
    let mut cluster = if path.exists() { existing(arguments, &path)? } else { fresh(arguments)? };
    let first_port = arguments.port.or(cluster.cells.first().map(|cell| cell.client.port()));
    let before = cluster.clone();
    assign_ports(&mut cluster, first_port.unwrap_or(CLIENT_PORT_DEFAULT))?;
    if cluster != before || !path.exists() {
        cluster.save(&path)?;
    }
    // The file may have been edited since the cells last ran.
    update(&cluster, &arguments.dir)?;
    Ok(cluster)
}

fn existing(arguments: &Arguments, path: &Path) -> Result<ClusterFile> {
    let cluster = ClusterFile::load(path)?;
    for (tier, asked) in [(Tier::Core, arguments.core), (Tier::Field, arguments.field)] {
        let count = cluster.cells.iter().filter(|cell| cell.tier == tier).count();
        ensure!(
            asked.is_none_or(|asked| usize::from(asked) == count),
            "{} holds a cluster with {count} {tier} cells; leave out --{tier}, or choose another --dir",
            arguments.dir.display()
        );
    }
    Ok(cluster)
}

fn fresh(arguments: &Arguments) -> Result<ClusterFile> {
    let dir = &arguments.dir;
    let is_cell = |entry: fs::DirEntry| entry.path().join("cell.toml").exists();
    ensure!(
        !fs::read_dir(dir)?.flatten().any(is_cell),
        "{} holds cells that `up` did not make; run those with `cellmesh serve`, or choose another --dir",
        dir.display()
    );
    let counts = [
        (Tier::Core, arguments.core.unwrap_or(CORE_CELLS_DEFAULT)),
        (Tier::Field, arguments.field.unwrap_or(FIELD_CELLS_DEFAULT)),
    ];
    let cell = |tier, number| {
        let name = CellId::from(format!("{tier}-{number}").as_str());
        let holds = if tier == Tier::Field { vec!["*".to_owned()] } else { Vec::new() };
        CellEntry { holds, ..CellEntry::new(name, tier, loopback(CLIENT_PORT_DEFAULT)) }
    };
    let cells = counts.into_iter().flat_map(|(tier, count)| (1..=count).map(move |number| cell(tier, number)));
    Ok(ClusterFile { cells: cells.collect(), ..ClusterFile::default() })
}

/// Client ports follow each other from `first_port`. Other ports are kept if the cell has them, and else drawn.
fn assign_ports(cluster: &mut ClusterFile, first_port: u16) -> Result<()> {
    let last_port = u16::try_from(usize::from(first_port) + cluster.cells.len() - 1);
    let client_ports = first_port..=last_port.context("the cells' ports would pass 65535; give a lower --port")?;
    let mut taken: BTreeSet<u16> = client_ports.clone().collect();
    let spare_ports = spare_ports();
    let mut spare_port = || {
        let mut draws = std::iter::repeat_with(|| rand::random_range(spare_ports.clone())).take(spare_ports.len());
        let port = draws.find(|&port| taken.insert(port) && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
        port.map(loopback).context("no free port is left for the cells' links")
    };
    for (cell, port) in cluster.cells.iter_mut().zip(client_ports) {
        // Checked here, since whatever has the port could otherwise pass for the cell when `up` asks if it is ready.
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("cannot use port {port} for {} (--port chooses others)", cell.name))?;
        cell.client = loopback(port);
        if cell.tier == Tier::Core && cell.peer.is_none() {
            cell.peer = Some(spare_port()?);
        }
        if cell.http.is_none() {
            cell.http = Some(spare_port()?);
        }
    }
    Ok(())
}

fn spare_ports() -> Range<u16> {
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ends: Vec<u16> = outgoing.split_whitespace().filter_map(|port| port.parse().ok()).collect();
    let is_used = |ports: &Range<u16>| matches!(ends[..], [first, last] if first < ports.end && ports.start <= last);
    SPARE_PORTS.iter().find(|ports| !is_used(ports)).unwrap_or(&SPARE_PORTS[0]).clone()
}

fn loopback(port: u16) -> Address {
    SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into()
}
