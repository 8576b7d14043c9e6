//! A cluster whose cells somebody else runs, on other hosts.

use std::net::ToSocketAddrs;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use super::file::{ClusterFile, Entry};
use super::processes::Processes;
use super::{CellPlan, Cluster, ClusterPlan, Tier};
use crate::Relay;

/// The first cell on a host takes these ports, and each further one the next.
const FIRST_CLIENT_PORT: usize = 7379;
const FIRST_PEER_PORT: usize = 9400;

/// Where the cells of a plan run.
#[derive(Clone, Debug)]
pub struct Remote {
    /// One for each cell, in order. A host may have several cells.
    pub hosts: Vec<String>,
    /// The clients' password.
    pub password: String,
}

#[derive(Serialize)]
struct RemoteFile<'a> {
    copies: Option<usize>,
    password: &'a str,
    cell: Vec<RemoteEntry<'a>>,
}

#[derive(Serialize)]
struct RemoteEntry<'a> {
    #[serde(flatten)]
    plan: &'a CellPlan,
    client: String,
    peer: Option<String>,
}

impl Remote {
    fn entries<'a>(&self, plan: &'a ClusterPlan) -> Result<Vec<RemoteEntry<'a>>> {
        let (hosts, cells) = (self.hosts.len(), plan.cells.len());
        ensure!(hosts == cells, "there are {cells} cells and {hosts} hosts; name a host for each cell");
        let entry = |(index, (plan, host)): (usize, (&'a CellPlan, &String))| {
            let earlier = self.hosts[..index].iter().filter(|other| *other == host).count();
            let peer = (plan.tier == Tier::Core).then(|| format!("{host}:{}", FIRST_PEER_PORT + earlier));
            RemoteEntry { plan, client: format!("{host}:{}", FIRST_CLIENT_PORT + earlier), peer }
        };
        Ok(plan.cells.iter().zip(&self.hosts).enumerate().map(entry).collect())
    }

    /// The file to provision the cells from.
    pub fn cluster_file(&self, plan: &ClusterPlan) -> Result<String> {
        Ok(toml::to_string(&RemoteFile { copies: plan.copies, password: &self.password, cell: self.entries(plan)? })?)
    }
}

impl Cluster {
    /// Takes the running cells of [`Remote::cluster_file`] as a cluster. It can reach them, but not break them.
    pub fn attach(plan: ClusterPlan, remote: &Remote) -> Result<Self> {
        let resolve = |entry: RemoteEntry| {
            let found = entry.client.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
            Ok(Entry::unrouted(entry.plan.clone(), found.with_context(|| format!("cannot find {}", entry.client))?))
        };
        let cells = remote.entries(&plan)?.into_iter().map(resolve).collect::<Result<_>>()?;
        Ok(Self {
            relay: Relay::default(),
            file: Mutex::new(ClusterFile { copies: plan.copies, horizon: None, cells }),
            processes: Mutex::new(Processes::new()?),
            remote: Some(remote.clone()),
            directory: Default::default(),
            _temporary: None,
            plan,
        })
    }
}
