//! `cellmesh import` and `cellmesh export`.

use anyhow::Result;
use cellmesh_transfer::{ExportOptions, ImportOptions};

use crate::client::Target;

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    target: Target,
}

pub fn import(Arguments { options, target }: &Arguments<ImportOptions>) -> Result<()> {
    println!("{}", cellmesh_transfer::import(options, &mut target.connect()?)?);
    Ok(())
}

pub fn export(Arguments { options, target }: &Arguments<ExportOptions>) -> Result<()> {
    let exported = cellmesh_transfer::export(options, &mut target.connect()?)?;
    println!("exported {} rows", exported.rows);
    eprint!("{}", exported.warnings());
    Ok(())
}
