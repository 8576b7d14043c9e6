//! The cluster file: addresses for each cell, with every link led through the relay.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, TcpListener};

use anyhow::Result;
use serde::Serialize;

use super::{CellPlan, Tier};
use crate::Relay;

/// A random address of 127.0.0.0/8. With an address to itself, a cell finds its ports still free when it restarts,
/// whatever else runs on the machine.
pub fn unused_loopback() -> IpAddr {
    IpAddr::from([127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)])
}

#[derive(Serialize)]
pub(super) struct ClusterFile {
    pub(super) copies: Option<usize>,
    pub(super) horizon: Option<String>,
    pub(super) password: Option<String>,
    #[serde(rename = "cell")]
    pub(super) cells: Vec<Entry>,
}

#[derive(Serialize)]
pub(super) struct Entry {
    #[serde(flatten)]
    pub(super) plan: CellPlan,
    pub(super) client: SocketAddr,
    pub(super) http: Option<SocketAddr>,
    /// Where cells dial that were provisioned before this one, and so have no `via` for it.
    peer: SocketAddr,
    listen: SocketAddr,
    via: BTreeMap<String, SocketAddr>,
}

impl Entry {
    /// A cell that only clients reach from here.
    pub(super) fn unrouted(plan: CellPlan, client: SocketAddr) -> Self {
        Self { plan, client, http: None, peer: client, listen: client, via: BTreeMap::new() }
    }
}

impl ClusterFile {
    /// Gives the cells addresses, and a route to each cell that they may dial.
    pub(super) fn add(&mut self, plans: Vec<CellPlan>, relay: &Relay) -> Result<()> {
        let first_new = self.cells.len();
        for plan in plans {
            let host = unused_loopback();
            let reserved = [TcpListener::bind((host, 0))?, TcpListener::bind((host, 0))?];
            let (client, listen) = (reserved[0].local_addr()?, reserved[1].local_addr()?);
            let http = plan.has_page.then(|| TcpListener::bind((host, 0))?.local_addr()).transpose()?;
            let peer = if plan.is_relayed { relay.route("an earlier cell", &plan.name, listen)? } else { listen };
            self.cells.push(Entry { plan, client, http, peer, listen, via: BTreeMap::new() });
        }
        for index in first_new..self.cells.len() {
            let dialer = self.cells[index].plan.clone();
            self.cells[index].via = (self.cells.iter())
                .filter(|target| may_dial(&dialer, &target.plan))
                .map(|Entry { plan, listen, .. }| {
                    Ok((plan.name.clone(), relay.route(&dialer.name, &plan.name, *listen)?))
                })
                .collect::<Result<_>>()?;
        }
        Ok(())
    }
}

fn may_dial(dialer: &CellPlan, target: &CellPlan) -> bool {
    let neighbors = dialer.neighbors.contains(&target.name) || target.neighbors.contains(&dialer.name);
    dialer.is_relayed && dialer.name != target.name && (target.tier == Tier::Core || neighbors)
}
