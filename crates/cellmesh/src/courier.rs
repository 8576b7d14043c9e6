//! `cellmesh courier`: has a running cell write or merge a file on a drive.

use std::fs::File;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use cellmesh_server::{Channel, Report, Request};
use cellmesh_settings::CellFolder;
use itertools::Itertools;
use tempfile::NamedTempFile;

use crate::progress;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a field cell's data, or a core cell's data for a field cell, to a file
    Pack {
        #[command(flatten)]
        common: Common,
        /// On a core cell: the field cell that the file is for
        #[arg(long = "for", value_name = "CELL")]
        field_cell: Option<String>,
        // It gains a file with the size of the changes, and not of all that the cell holds; the journal has no figure
        // for that. It is off because a refused file costs a trip; turn it on when the whole would not fit the drive.
        // See journal/courier-whole-state.md.
        /// On a field cell: leave out what the core has confirmed. A home that lacks some of that refuses the file
        #[arg(long, conflicts_with = "field_cell")]
        changes: bool,
    },
    /// Merge a file into a cell. Doing so twice, late, or while the link is up does no harm
    Unpack(Common),
}

#[derive(clap::Args)]
pub struct Common {
    /// The file on the drive
    file: PathBuf,
    /// The folder of a cell that runs on this host
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Pack { common, field_cell, changes } => {
            pack(common, &Request::Pack { field_cell: field_cell.as_deref().map(Into::into), changes_only: *changes })
        }
        Arguments::Unpack(common) => {
            let file = File::open(&common.file).with_context(|| format!("cannot open {}", common.file.display()))?;
            let summary = carry(common, &Request::Unpack, &file)?;
            println!("merged {summary}");
            Ok(())
        }
    }
}

/// The file gets its name only once it is whole.
fn pack(common: &Common, request: &Request) -> Result<()> {
    let path = path::absolute(&common.file)?;
    ensure!(!path.exists(), "{} exists already, and may not have been merged yet; choose another name", path.display());
    let drive = path.parent().unwrap_or(Path::new("/"));
    let file = NamedTempFile::new_in(drive).with_context(|| format!("cannot write in {}", drive.display()))?;
    let summary = carry(common, request, file.as_file())?;
    cellmesh_durable::persist(file, &path)?;
    println!("packed {summary}");
    Ok(())
}

/// Has the cell do the work, and returns the words that say what it did.
fn carry(common: &Common, request: &Request, file: &File) -> Result<String> {
    let folder = CellFolder::new(&common.dir);
    let name = folder.settings()?.name;
    let mut channel = Channel::open(&folder, request, Some(file))?
        .with_context(|| format!("{name} is not running; start it with `cellmesh serve`"))?;
    let bar = progress::bytes(matches!(request, Request::Unpack).then_some(file.metadata()?.len()));
    loop {
        match channel.next_report().with_context(|| common.file.display().to_string())? {
            Report::Progress { bytes } => bar.set_position(bytes),
            Report::Carried { field_cell, writer, units, other_homes } => {
                let to = if writer == field_cell { "the core".into() } else { field_cell.to_string() };
                let mut summary =
                    format!("{units} items from {writer} for {to} ({})", ByteSize(file.metadata()?.len()));
                let homes = other_homes.iter().join(", ");
                if matches!(request, Request::Unpack) && !homes.is_empty() {
                    summary += &format!("\nWhat {name} does not keep was passed on to: {homes}");
                } else if !homes.is_empty() {
                    summary += &format!(
                        "\n{name} keeps only a part of what {field_cell} holds. The rest needs the same step, if not done yet, at: {homes}"
                    );
                }
                return Ok(summary);
            }
            other => bail!("the cell sent {other:?}"),
        }
    }
}
