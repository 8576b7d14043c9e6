//! Finds the key that has most of a shard's commands, by a majority vote that needs no table of keys.

use cellmesh_crdt::Position;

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
}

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
