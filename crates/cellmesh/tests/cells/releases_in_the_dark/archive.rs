//! The kinds of archive, and unpacking them.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Cut};
use tokio::process::Command;

use crate::plan;

pub const DEPOT: &str = "core-1";
pub const SHIP: &str = "field-1";

/// One of a release's archives. Its members are named from the folder of all cells.
pub struct Archive(&'static str);

pub const FOLDERS: Archive = Archive("dark");
pub const COPIES: Archive = Archive("carried");
pub const STAGED: Archive = Archive("staged");
pub const REFITTED: Archive = Archive("refitted");
pub const SALVAGED: Archive = Archive("salvaged");

impl Archive {
    fn path(&self, release: &str) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/cells/release-{release}-{}.tar.gz", self.0))
    }

    async fn tar(&self, mode: &str, release: &str, cluster: &Cluster, members: &[String]) -> Result<()> {
        let mut tar = Command::new("tar");
        tar.args(["--exclude=LOG*", mode]).arg(self.path(release)).args(["-C", &path(cluster, "")]);
        let status = tar.args(members).status().await?;
        ensure!(status.success(), "tar ended with {status}");
        Ok(())
    }

    pub async fn write(&self, release: &str, cluster: &Cluster, members: &[String]) -> Result<()> {
        ensure!(!self.path(release).exists(), "{release} has its archive");
        self.tar("-czf", release, cluster, members).await
    }

    pub async fn unpack(&self, release: &str, cluster: &Cluster) -> Result<()> {
        self.tar("-xzf", release, cluster, &[]).await
    }
}

pub fn path(cluster: &Cluster, member: &str) -> String {
    cluster.folder(member).display().to_string()
}

/// Neither cell runs yet, and the ship is cut off.
pub async fn unpack(release: &str, archives: &[Archive]) -> Result<Cluster> {
    let cluster = Cluster::provision(plan(1, 1)).await?;
    for archive in archives {
        archive.unpack(release, &cluster).await?;
    }
    cluster.relay.isolate(SHIP, Cut::Reset);
    Ok(cluster)
}
