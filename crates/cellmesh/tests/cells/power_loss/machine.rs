//! A folder with a power supply of its own. A cut leaves what was synced, and any part of the rest.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::process::Command;
use walkdir::WalkDir;

const SECTOR_BYTES: usize = 512;

/// The power fails just before the sync that is this many of a path with this in it. `$` marks the end of the path.
pub type Fuse = (&'static str, usize);
pub const NO_FUSE: Fuse = ("", 0);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    inode: u64,
    is_folder: bool,
}

type Names = BTreeMap<String, Node>;

pub struct Machine {
    root: PathBuf,
    kept: TempDir,
    shim: PathBuf,
}

impl Machine {
    /// Nothing that is in the folder counts as synced yet.
    pub fn new(root: &Path) -> Result<Self> {
        let kept = tempfile::tempdir()?;
        Ok(Self { root: root.canonicalize()?, shim: crate::shims::compile(include_str!("shim.c"), kept.path())?, kept })
    }

    /// The program, to be run on this machine.
    pub fn program(&self, (cut_in, cut_at): Fuse) -> Command {
        let mut command = crate::cellmesh();
        command.env("LD_PRELOAD", &self.shim).env("POWER_ROOT", &self.root).env("POWER_KEPT", self.kept.path());
        command.env("POWER_CUT_IN", cut_in).env("POWER_CUT_AT", cut_at.to_string());
        command
    }

    fn kept(&self, kind: &str, node: Node) -> PathBuf {
        self.kept.path().join(format!("{kind}-{}", node.inode))
    }

    /// Every file and folder as it is now, each folder before its content.
    fn present(&self) -> Result<BTreeMap<PathBuf, Node>> {
        let mut present = BTreeMap::new();
        for entry in WalkDir::new(&self.root) {
            let (path, about) = entry.and_then(|entry| Ok((entry.path().to_owned(), entry.metadata()?)))?;
            let node = Node { inode: about.ino(), is_folder: about.is_dir() };
            if about.is_file() && !self.kept("file", node).exists() {
                fs::hard_link(&path, self.kept("file", node))?;
            }
            present.extend((about.is_file() || about.is_dir()).then_some((path, node)));
        }
        Ok(present)
    }

    /// Takes all that is in the folder now as being on the disk.
    pub fn settle(&self) -> Result<()> {
        let present = self.present()?;
        for (path, &node) in &present {
            if node.is_folder {
                let line =
                    |(name, node): (String, Node)| format!("{} {} {name}\n", node.inode, u8::from(node.is_folder));
                fs::write(self.kept("names", node), names_in(&present, node).into_iter().map(line).join(""))?;
            } else {
                fs::copy(path, self.kept("bytes", node))?;
            }
        }
        Ok(())
    }

    /// Cuts the power once nothing runs. Each unsynced sector and change of a name stays with this chance.
    pub fn cut(&self, chance: f64, seed: u64) -> Result<()> {
        let (present, mut random) = (self.present()?, SmallRng::seed_from_u64(seed));
        let (mut due, mut unvisited) = (BTreeMap::new(), vec![(self.root.clone(), present[&self.root])]);
        // A rename is one step, so each file has either its old names or its new ones.
        let mut is_renamed = BTreeMap::new();
        while let Some((path, node)) = unvisited.pop() {
            if node.is_folder {
                let (mut names, now) = (self.synced_names(node)?, names_in(&present, node));
                let mut stays = |node: Node| *is_renamed.entry(node).or_insert_with(|| random.random_bool(chance));
                names.retain(|name, node| now.contains_key(name) || !stays(*node));
                names.extend(now.into_iter().filter(|(_, node)| stays(*node)));
                unvisited.extend(names.into_iter().map(|(name, node)| (path.join(name), node)));
            } else {
                self.tear(node, chance, &mut random)?;
            }
            due.insert(path, node);
        }
        // Files that stay are not touched, since a cell tells a copy by the times of its files.
        for (path, node) in present.iter().filter(|(path, node)| due.get(*path) != Some(node) && path.exists()) {
            if node.is_folder { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
        for (path, node) in due.iter().filter(|(path, _)| !path.exists()) {
            if node.is_folder { fs::create_dir(path) } else { fs::hard_link(self.kept("file", *node), path) }?;
        }
        self.settle()
    }

    fn synced_names(&self, folder: Node) -> Result<Names> {
        let parse = |line: &str| {
            let (inode, kind, name) = line.splitn(3, ' ').collect_tuple().context("a line is cut short")?;
            Ok((name.to_owned(), Node { inode: inode.parse()?, is_folder: kind == "1" }))
        };
        fs::read_to_string(self.kept("names", folder)).unwrap_or_default().lines().map(parse).collect()
    }

    fn tear(&self, file: Node, chance: f64, random: &mut SmallRng) -> Result<()> {
        let (mut bytes, now) =
            (fs::read(self.kept("bytes", file)).unwrap_or_default(), fs::read(self.kept("file", file))?);
        if chance > 0.0 {
            bytes.resize(now.len(), 0);
            let sectors = bytes.chunks_mut(SECTOR_BYTES).zip(now.chunks(SECTOR_BYTES));
            sectors.filter(|_| random.random_bool(chance)).for_each(|(old, new)| old.copy_from_slice(new));
        }
        if bytes.len() != now.len() {
            fs::write(self.kept("file", file), bytes)?;
        } else if bytes != now {
            // A loss of power frees no blocks that are reserved beyond the end.
            fs::File::options().write(true).open(self.kept("file", file))?.write_all_at(&bytes, 0)?;
        }
        Ok(())
    }
}

fn names_in(present: &BTreeMap<PathBuf, Node>, folder: Node) -> Names {
    let is_inside = |path: &Path| path.parent().and_then(|parent| present.get(parent)) == Some(&folder);
    let name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    present.iter().filter(|(path, _)| is_inside(path)).map(|(path, node)| (name(path), *node)).collect()
}
