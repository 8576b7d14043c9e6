//! `cellmesh provision`: from a cluster file to one folder for each cell.

use std::path::PathBuf;

use anyhow::Result;
use cellmesh_settings::{ClusterFile, provision};

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file
    file: PathBuf,
    /// Where the cells' folders go. Give the same folder again to add cells
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let provisioned = provision(&ClusterFile::load(&arguments.file)?, &arguments.out)?;
    for name in &provisioned.added {
        println!("wrote {}", arguments.out.join(name.as_str()).display());
    }
    println!("{} cells added, {} left as they were", provisioned.added.len(), provisioned.kept.len());
    Ok(())
}
