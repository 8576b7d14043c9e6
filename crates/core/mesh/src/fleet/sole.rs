//! Writes that one cell alone has among the homes, whoever made them. Retiring that cell would lose them.
//!
//! Steady writes are always in flight, so only those count that have waited from one reading to the next.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Knowledge};
use cellmesh_map::{Map, Member, Range};

use super::table::{Fact, Table};
use super::{LostDisks, Surroundings};
pub(crate) use crate::wire::fleet::Testimony;
use crate::wire::fleet::{Copies, Homes, Life};

/// A retired cell has none.
fn life_of(cell: &CellId, map: &Map, lost: &LostDisks) -> Option<Life> {
    let setbacks = lost.setbacks_of(cell).fold(0, |sum, run| run.0.wrapping_add(sum));
    map.cell(cell).filter(|cell| !cell.is_retired()).map(|cell| (cell.announced, setbacks))
}

impl Fact for Testimony {
    fn join(&mut self, other: &Self) {
        if *other > *self {
            self.clone_from(other);
        }
    }
}

/// By the cell that it is about, and then the cell that tells. It still counts when either has gone dark.
pub(super) type Testimonies = Table<(CellId, CellId), Testimony>;

impl Testimonies {
    /// Whether some of the cell's data has no other copy on this map, by the word of a cell that is believed.
    pub fn show_sole_writes(
        &self,
        cell: &CellId,
        (map, lost): (&Map, &LostDisks),
        is_believed: impl Fn(&CellId) -> bool,
    ) -> bool {
        let is_there = |(home, life): &(CellId, Life)| life_of(home, map, lost) == Some(*life);
        let about_it = self.from((cell.clone(), "".into())).take_while(|((about, _), _)| about == cell);
        let mut parts = about_it.filter(|((_, teller), _)| is_believed(teller)).flat_map(|(_, said)| &said.copies);
        parts.any(|homes| !homes.iter().any(is_there))
    }

    /// Makes the table say this. That also corrects what the teller's earlier runs said.
    fn tell(&mut self, key: (CellId, CellId), copies: Copies) {
        let told = self.get(&key);
        if told.map_or(!copies.is_empty(), |told| told.copies != copies) {
            self.learn(key, Testimony { version: told.map_or(0, |told| told.version + 1), copies }, None);
        }
    }
}

#[derive(Default)]
pub(super) struct SoleWrites {
    /// What each cell has confirmed, and in which life. It stays while it may matter.
    confirmed: BTreeMap<CellId, (Life, Knowledge)>,
    /// What this home lacked of each field cell at the last reading.
    lacked: BTreeMap<CellId, Knowledge>,
    /// Whether the next reading may differ though no disk has changed since the last.
    pub needs_reading: bool,
}

impl SoleWrites {
    pub fn note_confirmed(&mut self, cell: &CellId, theirs: &Knowledge, around: &Surroundings) {
        if let Some(announced) = around.announced(cell) {
            let setbacks = self.confirmed.get(cell).map_or(0, |((_, setbacks), _)| *setbacks);
            self.confirmed.insert(cell.clone(), ((announced, setbacks), theirs.clone()));
            self.needs_reading = true;
        }
    }

    /// `earlier` is what this disk had at the last reading.
    pub fn take_reading(
        &mut self,
        earlier: &Knowledge,
        testimonies: &mut Testimonies,
        lost: &LostDisks,
        around: &Surroundings,
    ) {
        let (own, map) = (around.own.name(), around.map);
        let is_core = |cell: &CellId| map.cell(cell).is_some_and(|cell| cell.is_core());
        self.confirmed.retain(|cell, (life, _)| {
            let (is_linked, now) = (around.peers.contains_key(cell), life_of(cell, map, lost));
            // A cell finds its disk restored or damaged at a start, so a link that is up has confirmed what it has since.
            life.1 = now.filter(|_| is_linked).map_or(life.1, |(_, setbacks)| setbacks);
            // Its new disk may sync with another home, and then confirms nothing here that would correct this.
            if !is_core(cell) && now.is_some_and(|(announced, _)| announced > life.0) {
                testimonies.tell((cell.clone(), own.clone()), Copies::default());
            }
            now == Some(*life) && (is_core(cell) || is_linked || self.lacked.contains_key(cell))
        });
        let lacked_before = std::mem::take(&mut self.lacked);
        for (holder, (_, theirs)) in self.confirmed.iter().filter(|(cell, _)| !is_core(cell)) {
            let is_shared = |range: &&Range| around.is_home_of(range) && range.member(holder).is_some();
            let lacked = |known: &Knowledge| {
                let spans = around.known.lacks(known);
                known.over(&Vec::from_iter(map.ranges_over(&spans).filter(is_shared).map(Range::span)))
            };
            let has_waited = lacked_before.get(holder).is_some_and(|earlier| !lacked(earlier).is_empty());
            testimonies.tell((holder.clone(), own.clone()), has_waited.then(BTreeSet::new).into_iter().collect());
            self.lacked.extend(Some((holder.clone(), lacked(theirs))).filter(|(_, lacked)| !lacked.is_empty()));
        }
        let copies = map.ranges_of(own).filter_map(|(range, _)| self.homes_with(range, earlier, around));
        testimonies.tell((own.clone(), own.clone()), copies.collect());
        self.needs_reading = self.lacked != lacked_before || *earlier != *around.known;
    }

    /// The other homes that have all of this in the range, unless it is nothing. The map refuses to retire an only home.
    fn homes_with(&self, range: &Range, known: &Knowledge, around: &Surroundings) -> Option<Homes> {
        let is_other_home = |member: &&Member| member.is_staying_home() && member.cell != *around.own.name();
        let (mut homes, known) = (range.homes().filter(is_other_home).peekable(), known.within(&range.span()));
        homes.peek().filter(|_| !known.is_empty())?;
        let with_all = |home: &Member| {
            let (life, theirs) = self.confirmed.get(&home.cell)?;
            theirs.covers_all(&known).then(|| (home.cell.clone(), *life))
        };
        Some(homes.filter_map(with_all).collect())
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Tier};
    use cellmesh_map::{CellSpec, ClusterId};

    use super::*;
    use crate::fleet::{Fate, LostDisk};

    #[test]
    fn each_restore_begins_a_life_however_many_came_before() {
        let (spec, mut lost) = (CellSpec::new("depot", Tier::Core), LostDisks::default());
        let (name, map) = (spec.name.clone(), Map::first(ClusterId(1), 1, &[spec], &["depot".into()]));
        let mut lives = BTreeSet::from([life_of(&name, &map, &lost)]);
        for run in 1..=20 {
            lost.find(LostDisk { cell: name.clone(), fate: Fate::Restored(Actor(run)) }, None, None, run);
            assert!(lives.insert(life_of(&name, &map, &lost)), "restore {run}");
        }
    }
}
