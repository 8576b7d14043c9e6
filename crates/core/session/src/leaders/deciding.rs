//! Whether this cell may run deciding work now. It may while it leads the key under a [lease](super::lease), as for cluster clients.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Border, Now, Position, probe};
use cellmesh_forward::succession_at;

use super::Layout;
use crate::connection::ReadMode;
use crate::work::{Executor, Stop};

/// No other cell takes the lead over while this is held.
pub(crate) struct Mandate {
    _layout: Option<Arc<Layout>>,
}

impl Executor {
    /// The key whose leader must run a session's deciding work on these, unless this cell decides by itself.
    pub fn decided_at(&self, positions: &[Position], mode: ReadMode) -> Option<Position> {
        let is_by_itself = |at: &Position| (self.is_field() || mode == ReadMode::Local) && self.view.load().serves(*at);
        positions.first().copied().filter(|at| !is_by_itself(at))
    }

    /// It fails with [`Stop::Late`] if another home is to decide, and with [`Stop::Busy`] while the lead changes hands.
    pub fn mandate(&self, position: Position, keys: &[&[u8]], writer: u64, now: Now) -> Result<Mandate, Stop> {
        let layout = self.leaders.layout.load_full();
        let view = self.view.load();
        let map = view.map.as_ref().ok_or(Stop::NotServed)?;
        if map.range_at(position).members().iter().all(|member| !member.home || member.cell == self.cell) {
            return Ok(Mandate { _layout: None });
        }
        let mut in_reach =
            succession_at(map, position).into_iter().filter(|it| **it == self.cell || view.linked.contains(it));
        if in_reach.next() != Some(&self.cell) {
            probe!("session: deciding work has come to another home than its leader");
            return Err(Stop::Late);
        }
        let Some(lead) =
            layout.leads.get(layout.index_of(position.hash_slot())).filter(|it| it.leader.cell == self.cell)
        else {
            // Cluster clients are led by a cell that lacks the key, or that this one cannot reach. So it has no lease to go by.
            return if self.leaders.is_latest(&layout, map) { Ok(Mandate { _layout: None }) } else { Err(Stop::Busy) };
        };
        self.leaders.note_use();
        let uptime = self.host.uptime(now);
        let has_all_of = |key: &&[u8]| {
            let owed = lead.debt.within(&Border::around_key(Position::of(key), key));
            self.poll_cover(key, &owed, writer, Waker::noop(), now)
        };
        if !lead.is_confirmed(uptime) || (lead.debt.is_owed() && !keys.iter().all(has_all_of)) {
            self.leaders.await_lease();
            if lead.note_wait(uptime) < self.config.forward.leader_wait() {
                return Err(Stop::Busy);
            }
            probe!("session: a leader decides without a lease");
        }
        Ok(Mandate { _layout: Some(layout) })
    }
}
