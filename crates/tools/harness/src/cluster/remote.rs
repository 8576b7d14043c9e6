//! A cluster on several hosts, whose cells somebody else runs, or each host its own.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use super::file::{ClusterFile, Entry};
use super::processes::Processes;
use super::{CellPlan, Cluster, ClusterPlan, Tier, allow_many_sockets};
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
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    via: BTreeMap<String, SocketAddr>,
}

impl Remote {
    fn entries<'a>(&self, plan: &'a ClusterPlan) -> Result<Vec<RemoteEntry<'a>>> {
        let (hosts, cells) = (self.hosts.len(), plan.cells.len());
        ensure!(hosts == cells, "there are {cells} cells and {hosts} hosts; name a host for each cell");
        let entry = |(index, (plan, host)): (usize, (&'a CellPlan, &String))| {
            let earlier = self.hosts[..index].iter().filter(|other| *other == host).count();
            let peer = (plan.tier == Tier::Core).then(|| format!("{host}:{}", FIRST_PEER_PORT + earlier));
            RemoteEntry { plan, client: format!("{host}:{}", FIRST_CLIENT_PORT + earlier), peer, via: BTreeMap::new() }
        };
        Ok(plan.cells.iter().zip(&self.hosts).enumerate().map(entry).collect())
    }

    /// The file to provision the cells from.
    pub fn cluster_file(&self, plan: &ClusterPlan) -> Result<String> {
        Ok(toml::to_string(&RemoteFile { copies: plan.copies, password: &self.password, cell: self.entries(plan)? })?)
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    found.with_context(|| format!("cannot find {address}"))
}

impl Cluster {
    /// Takes the running cells of [`Remote::cluster_file`] as a cluster. It can reach them, but not break them.
    pub fn attach(plan: ClusterPlan, remote: &Remote) -> Result<Self> {
        allow_many_sockets()?;
        let reach = |entry: RemoteEntry| Ok(Entry::unrouted(entry.plan.clone(), resolve(&entry.client)?));
        let cells = remote.entries(&plan)?.into_iter().map(reach).collect::<Result<_>>()?;
        Ok(Self {
            listings: Default::default(),
            relay: Relay::default(),
            file: Mutex::new(ClusterFile { copies: plan.copies, horizon: None, password: None, cells }),
            processes: Mutex::new(Processes::new()?),
            remote: Some(remote.clone()),
            directory: plan.directory.clone().unwrap_or_default(),
            _temporary: None,
            plan,
        })
    }

    /// The file in which provisioning keeps the key that signs certificates. Every host needs the same.
    pub fn authority_path(&self) -> PathBuf {
        self.folder("_authority.toml")
    }

    /// Provisions an attached cluster in the plan's directory, so that the cells of `host` can be started from here. Its
    /// field cells dial through the relay. Cells that have a folder there keep their data.
    pub async fn provision_host(&self, host: &str) -> Result<()> {
        let remote = self.remote.as_ref().context("the cluster is on one machine")?;
        let mut entries = remote.entries(&self.plan)?;
        let peers: Vec<_> = entries.iter().filter_map(|entry| Some((&entry.plan.name, entry.peer.clone()?))).collect();
        for (entry, _) in
            entries.iter_mut().zip(&remote.hosts).filter(|(entry, at)| *at == host && entry.peer.is_none())
        {
            for (name, address) in &peers {
                entry.via.insert((*name).clone(), self.relay.route(&entry.plan.name, name, resolve(address)?)?);
            }
        }
        let file = RemoteFile { copies: self.plan.copies, password: &remote.password, cell: entries };
        fs::write(self.file_path(), toml::to_string(&file)?)?;
        self.run_provision(&["--update"]).await
    }
}
