//! Reads a data folder that no cell runs on, such as a backup's, and leaves it as it is.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::{Context, Result};
use cellmesh_crdt::{Actor, Blob, Border, Now, Position, Spans, without};
use cellmesh_disk::{Disk, SPARES, StoreConfig};
use cellmesh_map::Stretch;
use cellmesh_replica::{Access, Config};
use cellmesh_resp::Reply;
use cellmesh_session::stretch_of_pattern;
use cellmesh_types::{Command, glob_matches};
use itertools::Itertools;

/// The data of a cell as of one moment.
pub struct Archive {
    disk: Disk,
    now: Now,
    /// Where its cell had all keys, if perhaps as of some time before.
    whole: Spans,
}

impl Archive {
    /// Opens the data as of this Unix time in milliseconds by its machine's clock, which its cell may have corrected.
    /// `scratch` is an empty folder that must outlast it.
    pub fn open(data: &Path, scratch: &Path, unix_ms: u64) -> Result<Self> {
        shadow(&data.canonicalize()?, scratch)?;
        let mut config = Config::default();
        config.large_keys.derive = Some(cellmesh_types::derive);
        let disk = Disk::open(scratch, &config, &StoreConfig::default(), Actor::from_random(rand::random()))?;
        anyhow::ensure!(disk.replica().damaged().is_empty(), "some of its data is damaged");
        let unix_ms = cellmesh_mesh::corrected_time_ms(disk.replica(), unix_ms)?;
        let whole = cellmesh_mesh::whole_spans(disk.replica())?;
        Ok(Self { disk, now: Now { unix_ms, ..Now::default() }, whole })
    }

    /// Fails if any of the data is damaged.
    pub fn check(&self) -> Result<()> {
        Ok(self.disk.replica().read_all()?)
    }

    /// Where keys that match this pattern can lie.
    pub fn spans_of(pattern: &[u8]) -> Spans {
        Spans::from_iter([stretch_of_pattern(pattern).span()])
    }

    /// The parts of these spans of which its cell held nothing, or had only begun to get the keys.
    pub fn lacks(&self, spans: &Spans) -> Spans {
        without(spans, &self.whole)
    }

    /// The spans by their first and last positions, as `MESH SLOTS` gives those.
    pub fn name_ranges(spans: &Spans) -> String {
        spans.iter().filter_map(Stretch::around).map(|it| format!("{:016x}-{:016x}", it.start.0, it.end.0)).join(", ")
    }

    /// Whether the key lies where its cell had all keys.
    pub fn covers(&self, key: &[u8]) -> bool {
        self.whole.contains(&Border::before(Position::of(key)))
    }

    /// About `count` names from this position on, less those that do not match, and where the next page starts. Some may be of keys that have gone.
    pub fn names(&self, from: u64, pattern: &[u8], count: usize) -> Result<(Vec<Blob>, Option<u64>)> {
        let stretch = stretch_of_pattern(pattern);
        let page = self.disk.replica().scan_keys(Position(from).max(stretch.start)..=stretch.end, count)?;
        let names = page.keys.into_iter().map(|(_, name)| name).filter(|name| glob_matches(pattern, name));
        Ok((names.collect(), page.next.map(|next| next.0)))
    }

    /// Runs a data command that only reads.
    pub fn read(&self, arguments: &[&[u8]]) -> Result<Reply> {
        let command = Command::find(arguments[0]).filter(|command| !command.is_write).context("that is no read")?;
        let read = self
            .disk
            .replica()
            .execute(&arguments[1..2], Access::Relay, self.now, |keys, _| command.run(arguments, keys));
        Ok(read?.value)
    }
}

/// Copies a folder, but only links to the store's large files, which are never written again.
fn shadow(from: &Path, to: &Path) -> Result<()> {
    for entry in fs::read_dir(from)? {
        let (source, target) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if source.ends_with(SPARES) {
            // Mending a file would write through its link.
        } else if source.is_dir() {
            fs::create_dir(&target)?;
            shadow(&source, &target)?;
        } else if source.extension().is_some_and(|extension| extension == "sst" || extension == "blob") {
            symlink(&source, &target)?;
        } else {
            std::io::copy(&mut fs::File::open(&source)?, &mut fs::File::create(&target)?)?;
        }
    }
    Ok(())
}
