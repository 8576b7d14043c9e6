//! Looks at this cell's disk, vote and unsent writes every few seconds, so that the mesh can tell the fleet.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Knowledge, Position, Spans, Tier};
use cellmesh_map::Range;
use cellmesh_mesh::{CHECKUP_PERIOD, Checkup, View};
use cellmesh_net::LinkId;
use cellmesh_replica::Refusal;

use crate::unsent::Unsent;
use crate::{MeshHandle, Storage, Syncer};

/// The first candidate for an unsent key nearly always is one.
const CANDIDATES_PER_PAGE: usize = 16;

pub(crate) struct Checkups {
    pub mesh: MeshHandle,
    pub storage: Storage,
    pub syncer: Syncer,
    pub unsent: Unsent,
    pub tier: Tier,
}

/// How far sending had come at the last checkup.
#[derive(Default)]
struct Progress {
    pieces: BTreeMap<LinkId, u64>,
    saved: Arc<Knowledge>,
}

pub(crate) fn disk_free_bytes(storage: &Storage) -> Option<u64> {
    storage.replica().space().map(|space| space.free_bytes)
}

impl Checkups {
    pub async fn run(mut self) -> Option<()> {
        let (mut progress, mut told) = (Progress::default(), None);
        loop {
            let found;
            let look = move || (self.take(&mut progress), self, progress);
            (found, self, progress) = tokio::task::spawn_blocking(look).await.ok()?;
            if told.as_ref() != Some(&found) {
                self.mesh.note_checkup(told.insert(found).clone());
            }
            tokio::time::sleep(CHECKUP_PERIOD).await;
        }
    }

    fn take(&self, progress: &mut Progress) -> Checkup {
        let view = self.mesh.view().borrow().clone();
        let (is_writable, consensus) = (self.storage.replica().health().is_ok(), self.mesh.consensus());
        consensus.filter(|_| !is_writable).inspect(|consensus| consensus.doubt_disk());
        let electorate = consensus.map(|consensus| consensus.electorate()).unwrap_or_default();
        let log_end = consensus.filter(|_| !electorate.is_empty()).map(|consensus| consensus.log_end());
        Checkup {
            is_writable,
            disk_free_bytes: disk_free_bytes(&self.storage),
            is_stuck: self.is_stuck(progress, &view),
            unserved: if self.tier == Tier::Core { unserved(&view) } else { Vec::new() },
            electorate,
            log_end,
        }
    }

    /// A field cell that syncs with no core cell goes by its neighbours, which answer for the rest of the way.
    fn is_stuck(&self, progress: &mut Progress, view: &View) -> bool {
        let mut uplinks = self.syncer.connections();
        uplinks.retain(|it| !it.link.is_to_holder() && !it.link.spans().is_empty());
        let carried: Spans = uplinks.iter().flat_map(|it| it.link.spans()).collect();
        if uplinks.iter().any(|it| it.socket.peer_tier() == Tier::Core) {
            uplinks.retain(|it| it.socket.peer_tier() == Tier::Core);
        }
        let pieces = uplinks.iter().map(|it| (it.socket.id(), it.link.counters().pieces_confirmed)).collect();
        let saved = self.storage.replica().published().knowledge;
        let earlier = std::mem::replace(progress, Progress { pieces, saved });
        if progress.pieces.iter().any(|(link, count)| *count > earlier.pieces.get(link).copied().unwrap_or(0)) {
            return false;
        }
        if self.unsent.bytes() > 0 && (!view.attached || view.is_at_quota) {
            return true;
        }
        if self.tier == Tier::Core {
            return self.mesh.fleet().cells.get(&view.cell).is_some_and(|own| own.has_unsent_writes);
        }
        let (fleet, is_relayed) = (self.mesh.fleet(), uplinks.iter().all(|it| it.socket.peer_tier() == Tier::Field));
        let is_held_up = is_relayed && uplinks.iter().any(|it| fleet.stalled_seconds(it.socket.peer()) > 0);
        let held = view.map.iter().flat_map(|map| map.ranges_of(&view.cell)).map(|(range, _)| range);
        let mut blocked = held.filter(|range| is_held_up || !carried.overlaps(&range.span()));
        // A disk that cannot be read says so itself.
        if blocked.any(|range| self.has_unsent_keys(range).unwrap_or(false)) {
            return true;
        }
        let synced: Spans = uplinks.iter().flat_map(|it| it.link.spans()).collect();
        let confirmed = Vec::from_iter(uplinks.iter().map(|it| it.link.confirmed()));
        !Knowledge::joined(&confirmed).covers_all(&earlier.saved.over(synced.iter()))
    }

    fn has_unsent_keys(&self, range: &Range) -> Result<bool, Refusal> {
        let (replica, mut from) = (self.storage.replica(), Some(range.stretch.start));
        // A store of an earlier release gets its list only as the cell begins to serve.
        if !replica.follows_unsent() {
            return Ok(false);
        }
        while let Some(start) = from {
            let page = replica.unsent_candidates(start..=range.stretch.end, CANDIDATES_PER_PAGE)?;
            for (_, key) in &page.keys {
                if !replica.is_sent(key)? {
                    return Ok(true);
                }
            }
            from = page.next;
        }
        Ok(replica.has_forgotten_unsent(&range.span()))
    }
}

fn unserved(view: &View) -> Vec<Position> {
    let listed = view.map.iter().flat_map(|map| map.ranges_of(&view.cell));
    let current = listed.filter(|(_, own)| own.is_active_home()).map(|(range, _)| range.stretch.start);
    current.filter(|start| !view.serves(*start)).collect()
}
