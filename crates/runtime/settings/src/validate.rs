//! The rules of a cluster file that its types cannot express.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::Stretch;

use crate::{Address, CellEntry, CellSettings, ClusterFile, Rate, UserEntry};

/// Returns the first broken rule, in words for the operator.
pub(crate) fn cluster_file(cluster: &ClusterFile) -> Result<(), String> {
    let default = cluster.password.clone().map(UserEntry::with_all_rights);
    let mut names = BTreeSet::new();
    for user in default.iter().chain(&cluster.users) {
        if user.password.expose().is_empty() {
            return Err(format!("the `password` of user `{}` is empty", user.name));
        }
        if !names.insert(&user.name) {
            return Err(format!("duplicate user name `{}`", user.name));
        }
    }
    common(cluster, !names.is_empty())
}

/// The same for a cell's own copy, which an operator may have edited.
pub(crate) fn cell_settings(settings: &CellSettings) -> Result<(), String> {
    if settings.cluster.cell(&settings.name).is_none() {
        return Err(format!("no [[cluster.cell]] is named `{}`", settings.name));
    }
    if settings.cluster.password.is_some() || !settings.cluster.users.is_empty() {
        return Err("a cell's file holds no passwords; a running cluster's are changed with ACL SETUSER".into());
    }
    common(&settings.cluster, !settings.users.is_empty())
}

fn common(cluster: &ClusterFile, has_password: bool) -> Result<(), String> {
    if cluster.copies == 0 {
        return Err("`copies` must be at least 1".into());
    }
    if cluster.horizon.is_zero() {
        return Err("`horizon` must be longer than zero".into());
    }
    if !cluster.cells.iter().any(|cell| cell.tier == Tier::Core) {
        return Err("a cluster needs at least one [[cell]] with tier = \"core\"".into());
    }
    let mut names = BTreeSet::new();
    for cell in &cluster.cells {
        // Names become folders, and some file systems ignore case.
        if !names.insert(cell.name.as_str().to_ascii_lowercase()) {
            return Err(format!("duplicate cell name `{}`", cell.name));
        }
        entry(cluster, cell, has_password).map_err(|problem| format!("cell `{}`: {problem}", cell.name))?;
    }
    distinct_addresses(cluster)
}

fn entry(cluster: &ClusterFile, cell: &CellEntry, has_password: bool) -> Result<(), String> {
    if !cell.name.is_well_formed() {
        return Err(format!(
            "a name is 1 to {} letters, digits, `-`, `_` or `.`, and starts with a letter or digit",
            CellId::LENGTH_MAX
        ));
    }
    if cell.tier == Tier::Core {
        if cell.peer.is_none() {
            return Err("a core cell needs a `peer` address, where other cells reach it".into());
        }
        if cluster.cluster_tls && cell.client_tls.is_none() {
            return Err("with `cluster_tls`, a core cell needs a `client_tls` address".into());
        }
        if !cell.holds.is_empty() || !cell.neighbors.is_empty() {
            return Err("`holds` and `neighbors` are for field cells; the map gives a core cell its slots".into());
        }
    }
    match &cell.peer {
        Some(peer) if peer.is_wildcard() => {
            return Err(format!(
                "other cells cannot dial `peer` {peer}; put that in `listen`, and give a real address"
            ));
        }
        None if cell.listen.is_some() => return Err("`listen` needs a `peer` address for others to dial".into()),
        _ => {}
    }
    if let Some(address) = cell.remote_client_address()
        && !has_password
    {
        return Err(format!("{address} is not a loopback address, so the file needs a `password` above its cells"));
    }
    if cell.cluster_client.is_some() && cell.tier == Tier::Field {
        return Err("`cluster_client` is for core cells; a field cell serves cluster clients at `client`".into());
    }
    if cell.sync_limit.is_some_and(|limit| limit < Rate::LIMIT_MIN) {
        return Err("`sync_limit` is a rate such as \"400kbit\" or \"50kB\", and at least 1kB a second".into());
    }
    for hold in &cell.holds {
        Stretch::parse(hold.as_bytes()).map_err(|error| format!("in `holds`, {error}"))?;
    }
    references(cluster, cell)
}

fn references(cluster: &ClusterFile, cell: &CellEntry) -> Result<(), String> {
    if let Some(name) = cell.via.keys().find(|name| cluster.cell(name).is_none()) {
        return Err(format!("`via` names `{name}`, which is not a cell in this file"));
    }
    for name in &cell.neighbors {
        let problem = match cluster.cell(name) {
            None => "is not a cell in this file",
            Some(_) if *name == cell.name => "is the cell itself",
            Some(neighbor) if neighbor.tier == Tier::Core => "is a core cell; neighbors are field cells",
            Some(neighbor) if neighbor.peer.is_none() && cell.peer.is_none() => "has no `peer` address to dial",
            Some(_) => continue,
        };
        return Err(format!("neighbor `{name}` {problem}"));
    }
    Ok(())
}

/// Cells on different hosts may well listen on one address, such as 127.0.0.1:7379. So addresses clash only between
/// cells that evidently share a host.
fn distinct_addresses(cluster: &ClusterFile) -> Result<(), String> {
    let one_host = cluster.cells.iter().filter_map(|cell| cell.peer.as_ref()).all(Address::is_loopback);
    let mut users = BTreeMap::new();
    for cell in &cluster.cells {
        let host = if one_host { "" } else { cell.peer.as_ref().map_or(cell.name.as_str(), Address::host) };
        for (field, address) in cell.addresses() {
            if let Some((other_field, other)) = users.insert((host, address), (field, &cell.name)) {
                return Err(format!(
                    "duplicate address {address}: it is both `{other_field}` of `{other}` and `{field}` of `{}`",
                    cell.name
                ));
            }
        }
    }
    Ok(())
}
