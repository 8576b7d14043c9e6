//! `cellmesh import` and `cellmesh export`.

use std::path::PathBuf;

use anyhow::Result;
use cellmesh_resp::Reply;
use cellmesh_server::Archive;
use cellmesh_transfer::{Connection, ExportOptions, ImportOptions, Request};
use itertools::Itertools;

use crate::client::Target;

#[derive(clap::Args)]
pub struct ImportArguments {
    #[command(flatten)]
    options: ImportOptions,
    #[command(flatten)]
    target: Target,
}

pub fn import(ImportArguments { options, target }: &ImportArguments) -> Result<()> {
    println!("{}", cellmesh_transfer::import(options, &mut target.connect()?)?);
    Ok(())
}

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    options: ExportOptions,
    /// Read this folder that `backup` wrote, instead of a running cell
    #[arg(long)]
    backup: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub fn export(ExportArguments { options, backup, target }: &ExportArguments) -> Result<()> {
    if let Some(backup) = backup {
        let (archive, _scratch, origin) = crate::backup::open(backup)?;
        let exported = cellmesh_transfer::export_as_it_is(options, &mut ArchiveSession(archive))?;
        println!("exported {} rows, from {origin}", exported.rows);
        eprint!("{}", exported.warnings());
        return Ok(());
    }
    let exported = cellmesh_transfer::export(options, &mut target.connect()?)?;
    println!("exported {} rows", exported.rows);
    exported.cursor.iter().for_each(|cursor| println!("next time, give --since {cursor}"));
    eprint!("{}", exported.warnings());
    Ok(())
}

/// Answers an export's requests from a backup.
struct ArchiveSession(Archive);

impl ArchiveSession {
    fn answer(&self, request: &[&[u8]]) -> Result<Reply> {
        let [b"SCAN", cursor, b"MATCH", pattern, b"COUNT", count] = request else { return self.0.read(request) };
        let (names, next) = self.0.names(str::from_utf8(cursor)?.parse()?, pattern, str::from_utf8(count)?.parse()?)?;
        let names = Reply::Array(names.into_iter().map(Reply::Bulk).collect());
        Ok(Reply::Array(vec![Reply::bulk(next.unwrap_or(0).to_string()), names]))
    }
}

impl Connection for ArchiveSession {
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
        requests.iter().map(|request| self.answer(&request.iter().map(Vec::as_slice).collect_vec())).collect()
    }
}
