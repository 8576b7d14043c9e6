//! What a cell does when `data/` comes to name another folder than the one that it runs on, as after a late mount.
//!
//! It goes on in the folder that it has opened. The next start will open the other one, so it keeps a
//! [handover] there, which it renews as it takes writes and as it ends. If that one is its own data, which it had only missed at its start, it starts again at once.

mod beneath;
mod handover;
mod other_data;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cellmesh_crdt::{CellId, Knowledge, Position, RING, Spans, without};
use cellmesh_durable::{Pinned, named};
use cellmesh_settings::CellFolder;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

pub(crate) use self::beneath::drop_dead_links;
use self::handover::Handovers;
pub(crate) use self::handover::has_handovers;
use self::other_data::OtherData;
use crate::archive::own_entries;
use crate::control::Intake;
use crate::{Archive, MeshHandle, Syncer, unsent};

/// Nothing that is saved depends on how soon a change is seen.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// A handover that cannot be merged yet is tried again after twice the last pause, up to this.
const RETRY_GAP_MAX: Duration = Duration::from_secs(30);
/// A handover is written whole each time, so the next waits this many times as long as the last took.
const REST_FACTOR: u32 = 4;

/// A folder's device and inode.
type Identity = (u64, u64);

/// Why a handover is written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    /// The cell will stop and start again on that folder, if it is sound.
    Restart,
    /// The cell runs on.
    Renewal,
    /// It has given its last reply.
    Stop,
}

pub(crate) struct Displacement {
    folder: CellFolder,
    cell: CellId,
    handovers: Handovers,
    intake: Intake,
    syncer: Syncer,
    started: SystemTime,
    is_seen: AtomicBool,
    handovers_waiting: AtomicUsize,
    /// What the last handover had, and the folder that got it. It is locked while one is written, or an older could replace it.
    handed: Mutex<Option<(Knowledge, Option<Identity>)>>,
}

impl Displacement {
    /// Merges the handovers that the data folder has. Those that must wait for a link are merged later.
    /// It also returns where those have writes.
    pub async fn start(
        folder: &CellFolder,
        cell: &CellId,
        started: SystemTime,
        intake: Intake,
        syncer: &Syncer,
        mesh: &MeshHandle,
    ) -> Result<(Arc<Self>, Vec<Position>)> {
        let this = Arc::new(Self {
            handovers: Handovers { cell: cell.clone(), key: folder.secret()?, intake: intake.clone() },
            folder: folder.clone(),
            cell: cell.clone(),
            intake,
            syncer: syncer.clone(),
            started,
            is_seen: false.into(),
            handovers_waiting: 0.into(),
            handed: Mutex::default(),
        });
        let that = this.clone();
        spawn_blocking(move || that.handovers.follow_traces(&that.folder.data_path())).await??;
        let (waiting, that) = (this.clone().merge_handovers().await?, this.clone());
        let positions = spawn_blocking(move || that.handovers.positions(&that.folder.data_path())).await??;
        if waiting > 0 {
            tokio::spawn(this.clone().merge_later(mesh.clone()));
        } else {
            mesh.withhold(Spans::new());
        }
        Ok((this, positions))
    }

    /// A range is served only after a try that began once it had caught up, or clients would miss their own writes.
    /// It does not wait for that try to succeed, which a damaged file would never let it.
    async fn merge_later(self: Arc<Self>, mesh: MeshHandle) {
        let (mut view, mut untried, mut gap) = (mesh.view(), Spans::from_iter([RING.clone()]), LOOK_GAP / 4);
        loop {
            let before = view.borrow().clone();
            if !self.clone().merge_handovers().await.is_ok_and(|waiting| waiting > 0) {
                return mesh.withhold(Spans::new());
            }
            untried = without(&untried, &before.withheld);
            mesh.withhold(untried.clone());
            tokio::time::sleep(LOOK_GAP / 4).await;
            let news = view.wait_for(|view| view.linked != before.linked || !view.withheld.is_empty());
            let has_news = tokio::time::timeout(gap, news).await.is_ok();
            gap = if has_news { LOOK_GAP / 4 } else { RETRY_GAP_MAX.min(2 * gap) };
        }
    }

    /// Returns how many are left.
    async fn merge_handovers(self: Arc<Self>) -> Result<usize> {
        let merge = move || {
            let waiting = self.handovers.merge_all(&self.folder.data_path())?;
            self.handovers_waiting.store(waiting, Ordering::Relaxed);
            Ok(waiting)
        };
        spawn_blocking(merge).await?
    }

    /// Whether the next start would open other data, as of the last look.
    pub fn is_seen(&self) -> bool {
        self.is_seen.load(Ordering::Relaxed)
    }

    pub fn handovers_waiting(&self) -> usize {
        self.handovers_waiting.load(Ordering::Relaxed)
    }

    fn is_displaced(&self) -> bool {
        self.folder.is_data_displaced() || self.intake.storage.is_displaced()
    }

    /// Waits until `data/` names data of this cell that it had missed at its start, and that can take a handover.
    pub async fn found_own_data(self: Arc<Self>) {
        let mut judged = None;
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let this = self.clone();
            match spawn_blocking(move || (this.look(&mut judged), judged)).await {
                Ok((true, _)) => return,
                looked => judged = looked.ok().and_then(|(_, judged)| judged),
            }
            if self.is_seen() {
                let (this, began) = (self.clone(), Instant::now());
                // The look has logged what stands in the way, and a stop says so again.
                drop(spawn_blocking(move || this.renew_handover()).await);
                tokio::time::sleep(began.elapsed() * REST_FACTOR).await;
            }
        }
    }

    /// `judged` is the identity of the last folder that was found wanting. A pin would keep it from being unmounted.
    fn look(&self, judged: &mut Option<Identity>) -> bool {
        let is_displaced = self.is_displaced();
        if !self.is_seen.swap(is_displaced, Ordering::Relaxed) && is_displaced {
            tracing::error!(
                opened = named(self.folder.data_path().display()),
                "data/ or a folder in it is no longer the one that this cell has opened; it goes on in the one that it opened"
            );
        }
        let found = self.next_identity();
        if !self.folder.is_data_displaced() || std::mem::replace(judged, found) == found {
            return false;
        }
        // A folder that is still being copied, or that another process uses, must be left alone.
        let judge = || {
            let next = Pinned::open(&self.folder.next_data_path())?;
            ensure!(has_store(&next), "it has no store");
            ensure!(is_unchanged_since(&next, self.started), "its files are newer than this cell's start");
            self.hand_over_to(&next, Occasion::Restart)
        };
        let not_taken = |error: &_| tracing::warn!(cause = format!("{error:#}"), "not starting again on the new data/");
        judge().inspect_err(not_taken).is_ok()
    }

    fn next_identity(&self) -> Option<Identity> {
        self.folder.next_data_path().metadata().ok().map(|about| (about.dev(), about.ino()))
    }

    /// Keeps a kill from hiding more than the last writes.
    fn renew_handover(&self) -> Result<()> {
        let state = (self.intake.storage.replica().latest(&RING).0, self.next_identity());
        if self.handed.lock().as_ref() != Some(&state) {
            self.hand_over_on(Occasion::Renewal)?;
            *self.handed.lock() = Some(state);
        }
        Ok(())
    }

    /// Leaves the saved writes that the next start would lack where it will find them. It blocks, and follows the last reply.
    pub fn hand_over(&self) -> Result<()> {
        self.hand_over_on(Occasion::Stop)
    }

    fn hand_over_on(&self, occasion: Occasion) -> Result<()> {
        if !self.is_displaced() {
            return Ok(());
        }
        let next = Pinned::open(&self.folder.next_data_path());
        let handed = next.map_err(anyhow::Error::from).and_then(|next| self.hand_over_to(&next, occasion));
        if handed.is_err() && self.confirmed()?.covers_all(&self.intake.storage.replica().latest(&RING).0) {
            return Ok(());
        }
        handed.with_context(|| {
            format!(
                "writes that no other cell has are only in the folder that was opened as {}, which the next start will not open; \
                 make that data/ again",
                named(self.folder.data_path().display())
            )
        })
    }

    /// What other cells have on their disks.
    fn confirmed(&self) -> Result<Knowledge> {
        let mut confirmed = unsent::copied(self.intake.storage.replica())?.unwrap_or_default();
        confirmed.join(&self.syncer.confirmed_by_core());
        Ok(confirmed)
    }

    /// Whether starting on that data would shut ranges and gain no write, as with what a late mount has left beneath it.
    fn would_only_lose(&self, archive: &Archive) -> Result<bool> {
        let served = self.intake.view.borrow().served.clone();
        Ok(archive.holdings(&self.cell)?.is_unfilled
            && !archive.lacks(&served).is_empty()
            && self.intake.storage.replica().latest(&RING).0.covers_all(&archive.knowledge()))
    }

    /// What a handover to this folder leaves out. One that has no store will be refilled, so it needs only what no other cell has.
    fn base_for(&self, next: &Pinned, occasion: Occasion) -> Result<Knowledge> {
        if !self.folder.is_data_displaced() || !has_store(next) {
            return self.confirmed();
        }
        let (must_be_sound, own_map) = (occasion == Occasion::Restart, self.intake.view.borrow().map.clone());
        match OtherData::open(next, &self.folder.data_path()) {
            Ok(OtherData { ref archive, .. }) => {
                ensure!(archive.is_of(&self.cell, own_map.as_deref())?, "it has the data of another cell or cluster");
                ensure!(!must_be_sound || !self.would_only_lose(archive)?, "it was never filled, and has nothing new");
                Ok(archive.knowledge())
            }
            Err(error) if must_be_sound => Err(error),
            // A field cell may serve from it in the dark, so it gets all. But a copy that is under way needs its room.
            Err(_)
                if own_map.is_some_and(|map| map.cell(&self.cell).is_some_and(|own| !own.is_core()))
                    && (occasion == Occasion::Stop || is_unchanged_since(&next.join("store"), self.started)) =>
            {
                Ok(Knowledge::default())
            }
            Err(_) => self.confirmed(),
        }
    }

    fn hand_over_to(&self, next: &Pinned, occasion: Occasion) -> Result<()> {
        let _turn = self.handed.lock();
        let theirs = self.base_for(next, occasion)?;
        if occasion != Occasion::Stop && self.folder.is_data_displaced() {
            Handovers::leave_trace(&self.folder.data_path(), next, theirs.clone())?;
        }
        self.handovers.write(next, &theirs)?;
        if occasion == Occasion::Stop {
            Handovers::remove_trace(&self.folder.data_path(), next)?;
        }
        if self.handovers_waiting() == 0 { Ok(()) } else { Handovers::pass_on(&self.folder.data_path(), next) }
    }
}

fn has_store(data: &Path) -> bool {
    data.join("store").read_dir().is_ok_and(|mut files| files.next().is_some())
}

/// It goes by the change times of files, which no copy can keep.
fn is_unchanged_since(folder: &Path, time: SystemTime) -> bool {
    let is_older = |about: std::fs::Metadata| {
        about.is_dir() || UNIX_EPOCH + Duration::new(about.ctime().max(0) as u64, about.ctime_nsec() as u32) < time
    };
    let is_unchanged =
        |path| WalkDir::new(path).into_iter().all(|entry| entry.and_then(|it| it.metadata()).is_ok_and(is_older));
    own_entries(folder).is_ok_and(|paths| paths.into_iter().all(is_unchanged))
}
