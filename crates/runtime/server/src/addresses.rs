//! Keeps on disk the addresses at which host names have worked, so that a cell can start and link without a name server.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use cellmesh_net::{Network, Working};
use tempfile::NamedTempFile;

/// In `data/`. Each line has a `host:port` and its address. It is only a hint, so what cannot be read is left out.
const FILE: &str = "addresses";

pub(crate) fn keep(network: &Network, data_path: &Path) {
    let path = data_path.join(FILE);
    let text = std::fs::read_to_string(&path).unwrap_or_default();
    let pairs = text.lines().filter_map(|line| line.split_once(' '));
    let saved = pairs.filter_map(|(name, address)| Some((name.to_owned(), address.parse().ok()?)));
    let mut working = network.names().recall(saved.collect());
    tokio::spawn(async move {
        while working.changed().await.is_ok() {
            let (path, latest) = (path.clone(), working.borrow_and_update().clone());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || save(path, &latest)).await {
                tracing::warn!(%error, "cannot save the addresses of host names");
            }
        }
    });
}

fn save(path: PathBuf, working: &Working) -> io::Result<()> {
    let mut file = NamedTempFile::new_in(path.parent().expect("it is in data/"))?;
    working.iter().try_for_each(|(name, address)| writeln!(file, "{name} {address}"))?;
    cellmesh_durable::persist(file, &path)
}
