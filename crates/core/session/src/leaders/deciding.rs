//! Whether this cell may run deciding work now. It may while it leads the key under a [lease](super::lease), like that for cluster clients.
//!
//! It may also *stand in* for a leader that cannot do the work, or that the asking cell cannot reach. A leader's takeover waits for
//! such work to end, and then bars it until every cell has had the time to link to that leader.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Now, Position, probe};
use cellmesh_forward::succession_at;
use cellmesh_map::Map;

use super::layout::RELINKING_TIME;
use super::lease::LEASE;
use super::{Layout, Lead, Leaders, Office};
use crate::connection::ReadMode;
use crate::work::{Executor, Stop};

/// No other cell takes the lead over while this is held.
#[derive(Default)]
pub(crate) struct Mandate {
    _layout: Option<Arc<Layout>>,
    _stand_in: Option<Arc<()>>,
}

impl Leaders {
    fn stand_in(&self, layout: &Arc<Layout>, map: &Map, position: Position, now: Duration) -> Result<Mandate, Stop> {
        let facts = self.facts.lock();
        let is_latest = facts.map.as_ref().is_some_and(|own| own.version() == map.version())
            && Arc::ptr_eq(layout, &self.deciders.load());
        let lead = layout.leads_in((position..=position).into()).first();
        let is_linking = |lead: &Lead| match facts.returned_at.get(&lead.leader.cell) {
            // It can take over without this cell.
            Some(at) => now < *at + RELINKING_TIME,
            None => facts.linked.contains(&lead.leader.cell) && lead.may_be_linking(now),
        };
        let may_have_old_lease = |lead: &Lead| now < lead.named_at + LEASE;
        if !is_latest {
            Err(Stop::Busy)
        } else if lead.is_some_and(|lead| is_linking(lead) || may_have_old_lease(lead)) {
            probe!("session: no home stands in for a leader that has just taken over");
            Err(Stop::Late)
        } else {
            Ok(Mandate { _layout: None, _stand_in: Some(facts.stand_ins.clone()) })
        }
    }
}

impl Executor {
    /// The key whose leader must run a session's deciding work on these, unless this cell decides by itself.
    pub fn decided_at(&self, positions: &[Position], mode: ReadMode) -> Option<Position> {
        let is_by_itself = |at: &Position| (self.is_field() || mode == ReadMode::Local) && self.view.load().serves(*at);
        positions.first().copied().filter(|at| !is_by_itself(at))
    }

    /// It fails with [`Stop::Late`] if another home is to decide, and with [`Stop::Busy`] while the lead changes hands.
    /// `is_waived` says that the asking cell has given up on the homes that come before this one.
    pub fn mandate(
        &self,
        (position, is_waived): (Position, bool),
        keys: &[&[u8]],
        writer: u64,
        now: Now,
    ) -> Result<Mandate, Stop> {
        let layout = self.leaders.deciders.load_full();
        let view = self.view.load();
        let map = view.map.as_ref().ok_or(Stop::NotServed)?;
        if map.range_at(position).members().iter().all(|member| !member.home || member.cell == self.cell) {
            return Ok(Mandate::default());
        }
        let is_fit = |it: &&CellId| (**it == self.cell || view.linked.contains(it)) && !layout.stopping.contains(it);
        if !is_waived && succession_at(map, position).into_iter().find(is_fit) != Some(&self.cell) {
            probe!("session: deciding work has come to another home than its leader");
            return Err(Stop::Late);
        }
        let uptime = self.host.uptime(now);
        let Some(lead) = layout.leads_in((position..=position).into()).first().filter(|it| it.leader.cell == self.cell)
        else {
            return self.leaders.stand_in(&layout, map, position, uptime);
        };
        self.leaders.note_use(Office::Deciding);
        let has_all_of = |key: &&[u8]| {
            let owed = lead.debt.within(&Border::around_key(Position::of(key), key));
            self.poll_cover(key, &owed, writer, Waker::noop(), now)
        };
        if !lead.is_confirmed(uptime) || (lead.debt.is_owed() && !keys.iter().all(has_all_of)) {
            self.leaders.await_lease(Office::Deciding);
            if lead.note_wait(uptime) < self.config.forward.leader_wait() {
                return Err(Stop::Busy);
            }
            probe!("session: a leader decides without a lease");
        }
        Ok(Mandate { _layout: Some(layout), _stand_in: None })
    }
}
