//! Finds the key that has most of a shard's commands, by a majority vote that needs no table of keys.

use cellmesh_crdt::{Blob, Position};

#[derive(Clone, Copy, Default)]
struct Tally {
    second: u32,
    leader: Position,
    /// The leader's uses less those of the shard's other keys, so never more than its true count.
    lead: u32,
}

/// The tallies of the latest two seconds in which the shard was used.
#[derive(Default)]
pub(crate) struct HotKey {
    earlier: Tally,
    latest: Tally,
    /// The last leader that was counted by name, since no entry has the name of a key that is kept elsewhere.
    named: Option<(Position, Blob)>,
}

/// A key that leads by less is not worth a copy of its name.
const NAMED_LEAD_MIN: u32 = 4;

impl HotKey {
    pub fn count_use(&mut self, position: Position, second: u32) {
        if second > self.latest.second {
            self.earlier = std::mem::replace(&mut self.latest, Tally { second, ..Tally::default() });
        }
        let tally = &mut self.latest;
        if tally.lead == 0 {
            tally.leader = position;
        }
        tally.lead = if tally.leader == position { tally.lead + 1 } else { tally.lead - 1 };
    }

    pub fn count_named_use(&mut self, position: Position, key: &[u8], second: u32) {
        self.count_use(position, second);
        if self.latest.leader == position && self.latest.lead >= NAMED_LEAD_MIN && self.name_of(position).is_none() {
            self.named = Some((position, key.into()));
        }
    }

    pub fn name_of(&self, position: Position) -> Option<&Blob> {
        self.named.as_ref().filter(|(named, _)| *named == position).map(|(_, key)| key)
    }

    /// The leader in that second, and its lead.
    pub fn during(&self, second: u32) -> Option<(Position, u32)> {
        let tally = [self.latest, self.earlier].into_iter().find(|tally| tally.second == second)?;
        Some((tally.leader, tally.lead))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_used_key_leads_in_its_own_second_only() {
        let mut hot = HotKey::default();
        [1, 7, 2, 7, 7, 7, 3, 7].into_iter().for_each(|position| hot.count_use(Position(position), 5));
        hot.count_use(Position(1), 6);
        assert_eq!([4, 5, 6].map(|second| hot.during(second)), [None, Some((Position(7), 2)), Some((Position(1), 1))]);
    }
}
