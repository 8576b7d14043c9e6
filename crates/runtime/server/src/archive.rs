//! Reads a data folder that no cell runs on, such as a backup's, and leaves it as it is.

use std::ops::ControlFlow;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Key, Knowledge, Now, Position, RING, Spans, Vector, without};
use cellmesh_disk::{Disk, SPARES, StoreConfig};
use cellmesh_map::{Map, Stretch};
use cellmesh_mesh::DiskHistory;
use cellmesh_replica::{Access, Config, Kept, LostCursor, LostValue, Replica};
use cellmesh_resp::Reply;
use cellmesh_session::stretch_of_pattern;
use cellmesh_types::{Command, glob_matches};
use itertools::Itertools;
use rustix::fs::{Access as Rights, access};
use rustix::io::Errno;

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
        shadow(own_entries(&data.canonicalize()?)?, scratch)?;
        let mut config = Config::default();
        config.large_keys.derive = Some(cellmesh_types::derive);
        let disk = Disk::open(scratch, &config, &StoreConfig::default(), Actor::from_random(rand::random()))?;
        anyhow::ensure!(disk.replica().damaged().is_empty(), "some of its data is damaged");
        disk.replica().finish_shut_keys(Now::default())?;
        let unix_ms = cellmesh_mesh::corrected_time_ms(disk.replica(), unix_ms)?;
        let whole = cellmesh_mesh::whole_spans(disk.replica())?;
        Ok(Self { disk, now: Now { unix_ms, ..Now::default() }, whole })
    }

    /// Whether it is this cell's data, in the cluster of this map.
    pub(crate) fn is_of(&self, cell: &CellId, map: Option<&Map>) -> Result<bool> {
        let replica = self.disk.replica();
        let is_of_cluster = cellmesh_mesh::saved_map(replica)?.zip(map).is_none_or(|(a, b)| a.cluster() == b.cluster());
        Ok(is_of_cluster && cellmesh_mesh::may_be_data_of(cell, replica)?)
    }

    pub(crate) fn replica(&self) -> &Replica {
        self.disk.replica()
    }

    pub(crate) fn knowledge(&self) -> Knowledge {
        self.disk.replica().latest(&RING).0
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

    /// About `count` names from this position on, less those that do not match, and where the next page starts. Some may be of keys that have gone.
    pub fn names(&self, from: u64, pattern: &[u8], count: usize) -> Result<(Vec<Blob>, Option<u64>)> {
        let stretch = stretch_of_pattern(pattern);
        let page = self.disk.replica().scan_keys(Position(from).max(stretch.start)..=stretch.end, count)?;
        let names = page.keys.into_iter().map(|(_, name)| name).filter(|name| glob_matches(pattern, name));
        Ok((names.collect(), page.next.map(|next| next.0)))
    }

    /// Runs a data command that only reads.
    pub fn read(&self, arguments: &[&[u8]]) -> Result<Reply> {
        let command = read_command(arguments)?;
        self.with_key(arguments[1], |key| command.run(arguments, &mut [key]))
    }

    /// Whether its cell had all keys where this one lies.
    pub(crate) fn covers(&self, key: &[u8]) -> bool {
        self.whole.contains(&Border::before(Position::of(key)))
    }

    /// Whether it covers the key, and has it. One with a lost payload may not tell, and counts as there.
    pub(crate) fn shows(&self, key: &[u8]) -> Result<bool> {
        Ok(self.covers(key) && (self.has_lost(key)? || self.read(&[b"EXISTS", key])?.as_integer() != Some(0)))
    }

    /// Whether damage had taken a payload of the key.
    pub(crate) fn has_lost(&self, key: &[u8]) -> Result<bool> {
        let position = Position::of(key);
        Ok(self.replica().has_lost_values(position..=position) && self.with_key(key, cellmesh_types::has_lost)?)
    }

    pub(crate) fn with_key<T>(&self, name: &[u8], mut read: impl FnMut(&mut dyn Key) -> T) -> Result<T> {
        Ok(self.disk.replica().execute(&[name], Access::Relay, self.now, |keys, _| read(keys[0]))?.value)
    }

    /// What it holds, as the data of this cell.
    pub fn holdings(&self, cell: &CellId) -> Result<Holdings> {
        let due = cellmesh_mesh::saved_map(self.disk.replica())?.map(|map| map.held_by(cell));
        let mut lost = Vec::new();
        for value in self.replica().lost_values(&LostCursor::default(), usize::MAX)? {
            lost.extend((self.replica().kept_of(&value, self.now)? == Kept::StandIn).then_some(value));
        }
        Ok(Holdings {
            lost_count: lost.len(),
            lost,
            history: DiskHistory::of(cell, self.replica())?,
            is_unfilled: due.as_ref().is_none_or(|due| !self.lacks(due).is_empty()),
            due: due.unwrap_or_else(|| Spans::from_iter([RING.clone()])),
            known: self.disk.replica().latest(&RING).0.over(self.whole.iter()),
        })
    }

    /// Whether it has a write, a removal or a payload that a later archive of its cell lacks.
    ///
    /// A range that the cell no longer kept was handed over with these writes if its disk had not gone back meanwhile.
    /// The same holds if it had its own last writes back, unless an archive between the two `was_short` of any.
    /// Otherwise just those count as safe that a home had confirmed.
    ///
    /// More knowledge does not show that. A cell counts its own writes over all its ranges, and a refill brings only each range's last.
    pub fn has_writes_beyond(&self, cell: &CellId, later: &Holdings, was_short: bool) -> Result<bool> {
        const REMOVAL_BYTES_MAX: usize = 1 << 20;
        let snapshot = self.disk.replica().snapshot(&RING)?;
        for value in &later.lost {
            if matches!(self.replica().kept_of(value, self.now)?, Kept::Payload(_)) {
                return Ok(true);
            }
        }
        let left = without(&self.whole, &later.due);
        let (had, copied) = (snapshot.knowledge(), crate::unsent::copied(self.replica())?.unwrap_or_default());
        let (had, copied) = (had.over(left.iter()), copied.over(left.iter()));
        let is_back = |dot: Dot| later.known.iter().any(|(_, known)| known.has(dot));
        let has_own_back = had.iter().all(|(span, known)| {
            known.dots_of(cell).all(|dot| is_back(dot) || copied.covers(span, &Vector::from_iter([dot])))
        });
        let goes_on = later.history.continues(&DiskHistory::of(cell, self.replica())?);
        let handed = if goes_on || (has_own_back && !was_short) { had } else { copied };
        let known = snapshot.knowledge().over(self.whole.iter());
        for (mut rest, base, _) in Knowledge::joined([&later.known, &handed]).gains(&known) {
            while !rest.is_empty() {
                let difference = snapshot.difference(&rest, base, REMOVAL_BYTES_MAX)?;
                let mut is_beyond = difference.removals.named.iter().any(|removal| !base.has(removal.dot));
                snapshot.scan_difference(&difference, |unit| {
                    is_beyond |= unit.is_beyond(base);
                    if is_beyond { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                })?;
                if is_beyond {
                    return Ok(true);
                }
                rest.start = difference.span.end;
            }
        }
        Ok(false)
    }
}

/// The writes that an archive has.
pub struct Holdings {
    /// Whether its cell had yet to get the keys of some of its ranges.
    pub is_unfilled: bool,
    /// How many of its payloads damage had taken.
    pub lost_count: usize,
    /// Those, and any that its cell had handed over as lost.
    lost: Vec<LostValue>,
    /// The ranges that its cell was to keep.
    due: Spans,
    known: Knowledge,
    history: DiskHistory,
}

impl Holdings {
    /// The payloads that it lacks, for [`Self::inherit_losses`].
    pub fn losses(&self) -> Result<Vec<u8>> {
        Ok(if self.lost.is_empty() { Vec::new() } else { postcard::to_stdvec(&self.lost)? })
    }

    /// Takes over an earlier archive's losses in the ranges that have left the cell, which cannot tell whether they are back.
    pub fn inherit_losses(&mut self, losses: &[u8]) -> Result<()> {
        let earlier: Vec<LostValue> = if losses.is_empty() { Vec::new() } else { postcard::from_bytes(losses)? };
        self.lost.extend(earlier.into_iter().filter(|value| !self.due.contains(&Border::before(value.position()))));
        Ok(())
    }
}

pub(crate) fn read_command(arguments: &[&[u8]]) -> Result<&'static Command> {
    Command::find(arguments[0]).filter(|command| !command.is_write).context("that is no read")
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map_ok(|entry| entry.path()).collect()
}

/// What a cell has put in a data folder. A volume also has its file system's `lost+found`, and may have other users' files.
pub(crate) fn own_entries(data: &Path) -> io::Result<Vec<PathBuf>> {
    let is_vital = |path: &Path| path.ends_with("store") || path.ends_with("log");
    let is_foreign = |path: &Path| path.ends_with("lost+found") || access(path, Rights::READ_OK) == Err(Errno::ACCESS);
    Ok(entries(data)?.into_iter().filter(|path| is_vital(path) || !is_foreign(path)).collect())
}

/// Copies files and folders, but only links to the store's large files, which are never written again.
fn shadow(sources: Vec<PathBuf>, to: &Path) -> Result<()> {
    for source in sources {
        let target = to.join(source.file_name().context("an entry of a folder has a name")?);
        if source.ends_with(SPARES) {
            // Mending a file would write through its link.
        } else if source.is_dir() {
            fs::create_dir(&target)?;
            shadow(entries(&source)?, &target)?;
        } else if source.extension().is_some_and(|extension| extension == "sst" || extension == "blob") {
            symlink(&source, &target)?;
        } else {
            io::copy(&mut fs::File::open(&source)?, &mut fs::File::create(&target)?)?;
        }
    }
    Ok(())
}
