//! Removes the versions whose payloads no replica has, once an operator has accepted the damage that took them.
//!
//! A removal is an ordinary write, and would also take the payload from a cell that still had it. So a home first needs the
//! word of every other replica of the range. While one of them is dark, the version stays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, probe};
use cellmesh_map::{Map, Member, Range};
use cellmesh_replica::{Access, LostCursor, LostValue, Refusal};
use cellmesh_types::give_up_lost;

use super::{LostValues, Scope};
use crate::fleet::{Fate, Roster};
use crate::local::Local;

/// How many values one step looks at, and the time between two steps and between two walks over the list.
const STEP_VALUES: usize = 64;
const STEP_PAUSE: Duration = Duration::from_millis(10);
const WALK_PAUSE: Duration = Duration::from_secs(1);
/// A holder that is linked by way of other cells has been asked by them after this long, and they have passed its word on.
const HEARSAY_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct GivingUp {
    next: LostCursor,
    step_at: Duration,
    /// Since when each cell has been seen linked to any other, with no backlog.
    level_since: BTreeMap<CellId, Duration>,
}

impl GivingUp {
    pub fn poll(&mut self, searches: &LostValues, roster: &Roster, map: &Map, local: &mut Local) {
        let accepted = roster.lost_disks.iter().filter_map(|(disk, finding)| match disk.fate {
            Fate::Damaged(run) if finding.is_accepted => Some(run),
            _ => None,
        });
        let accepted = BTreeSet::from_iter(accepted);
        if accepted.is_empty() || !local.is_core() || !local.has_passed(self.step_at) {
            return;
        }
        let uptime = local.now.uptime;
        // Nobody has watched the links while there was nothing to give up.
        let is_watched = uptime <= self.step_at + 2 * WALK_PAUSE;
        let level = roster.fleet.cells.iter().filter(|(_, contact)| contact.is_linked && !contact.is_merging);
        let since = |cell| self.level_since.get(cell).copied().filter(|_| is_watched).unwrap_or(uptime);
        self.level_since = level.map(|(cell, _)| (cell.clone(), since(cell))).collect();
        let has_more = self.step(&accepted, searches, map, local).unwrap_or(false);
        self.step_at = uptime + if has_more { STEP_PAUSE } else { WALK_PAUSE };
        local.wake_by(self.step_at);
    }

    /// Returns whether the list goes on.
    fn step(
        &mut self,
        accepted: &BTreeSet<Actor>,
        searches: &LostValues,
        map: &Map,
        local: &Local,
    ) -> Result<bool, Refusal> {
        let values = local.replica.lost_values(&std::mem::take(&mut self.next), STEP_VALUES)?;
        for value @ LostValue { key, unit, part, dot } in &values {
            let range = map.range_at(value.position());
            if local.view.served.contains(&range.span().start)
                && self.has_asked_all(range, searches, map, local)
                && local.replica.finder_of(value)?.is_some_and(|finder| accepted.contains(&finder))
            {
                probe!("mesh: a lost value is given up");
                local.replica.execute(&[key], Access::Upkeep, local.now, |keys, _| {
                    give_up_lost(keys[0], unit, part, *dot);
                })?;
            }
        }
        let last = values.last().filter(|_| values.len() == STEP_VALUES);
        self.next = last.map(LostCursor::after).unwrap_or_default();
        Ok(last.is_some())
    }

    fn has_asked_all(&self, range: &Range, searches: &LostValues, map: &Map, local: &Local) -> bool {
        let has_none = |member: &Member| match searches.lines.get(&member.cell) {
            Some(line) => {
                line.last.is_some_and(|it| it.scope == Scope::of(map, local) && !it.is_open && !it.has_failed)
            }
            None => self.level_since.get(&member.cell).is_some_and(|since| *since + HEARSAY_TIME <= local.now.uptime),
        };
        range.members().iter().filter(|member| member.cell != *local.name()).all(has_none)
    }
}
