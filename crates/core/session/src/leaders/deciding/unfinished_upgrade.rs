//! How a home decides while the cluster may have cells of protocol 6, which promise nothing.
//!
//! It does as they do: it goes by the lease for cluster clients, and after a wait without one. Delete this when protocol 6 is dropped.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Border, Now, Position, probe};
use cellmesh_forward::succession_at;
use cellmesh_map::Map;

use super::{Mandate, other_homes};
use crate::leaders::{Layout, Leaders};
use crate::work::{Executor, Stop};

impl Leaders {
    /// Whether this is the layout that goes with that map.
    fn is_latest(&self, layout: &Arc<Layout>, map: &Map) -> bool {
        let facts = self.facts.lock();
        facts.map.as_ref().is_some_and(|own| own.version() == map.version()) && Arc::ptr_eq(layout, &self.layout.load())
    }
}

impl Executor {
    pub(super) fn mandate_in_upgrade(
        &self,
        map: &Map,
        position: Position,
        keys: &[&[u8]],
        writer: u64,
        now: Now,
    ) -> Result<Mandate, Stop> {
        let (layout, view) = (self.leaders.layout.load_full(), self.view.load());
        if other_homes(map.range_at(position), &self.cell).next().is_none() {
            return Ok(Mandate::default());
        }
        let mut in_reach =
            succession_at(map, position).into_iter().filter(|it| **it == self.cell || view.linked.contains(it));
        if in_reach.next() != Some(&self.cell) {
            return Err(Stop::Late);
        }
        let Some(lead) =
            layout.leads.get(layout.index_of(position.hash_slot())).filter(|it| it.leader.cell == self.cell)
        else {
            return if self.leaders.is_latest(&layout, map) { Ok(Mandate::default()) } else { Err(Stop::Busy) };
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
        Ok(Mandate { _layout: Some(layout), ..Mandate::default() })
    }
}
