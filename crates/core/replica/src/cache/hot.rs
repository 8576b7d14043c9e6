//! Finds the keys that have much of a shard's commands, by a vote that needs no table of keys (Misra and Gries).

use cellmesh_crdt::{Blob, Position};

/// Any key with over a quarter of its shard's uses is among this many leaders.
const LEADERS: usize = 3;

#[derive(Clone, Copy, Default)]
struct Tally {
    second: u32,
    /// Each leader's uses less the uses that found no place here, so never more than its true count.
    leads: [u32; LEADERS],
    leaders: [Position; LEADERS],
}

/// The tallies of the latest two seconds in which the shard was used.
#[derive(Default)]
pub(crate) struct HotKey {
    latest: Tally,
    earlier: Tally,
    /// The last leaders that were counted by name, since no entry has the name of a key that is kept elsewhere.
    named: Vec<(Position, Blob)>,
}

/// A key that leads by less is not worth a copy of its name.
const NAMED_LEAD_MIN: u32 = 4;

impl HotKey {
    /// Returns the key's lead.
    pub fn count_use(&mut self, position: Position, second: u32) -> u32 {
        if second > self.latest.second {
            self.earlier = std::mem::replace(&mut self.latest, Tally { second, ..Tally::default() });
        }
        let Tally { leads, leaders, .. } = &mut self.latest;
        let place = leaders.iter().position(|leader| *leader == position);
        let Some(place) = place.or_else(|| leads.iter().position(|lead| *lead == 0)) else {
            leads.iter_mut().for_each(|lead| *lead -= 1);
            return 0;
        };
        (leaders[place], leads[place]) = (position, leads[place] + 1);
        leads[place]
    }

    pub fn count_named_use(&mut self, position: Position, key: &[u8], second: u32) {
        if self.count_use(position, second) >= NAMED_LEAD_MIN && self.name_of(position).is_none() {
            let tallies = [self.latest, self.earlier];
            self.named.retain(|(named, _)| tallies.iter().any(|tally| tally.leaders.contains(named)));
            self.named.push((position, key.into()));
        }
    }

    pub fn name_of(&self, position: Position) -> Option<&Blob> {
        self.named.iter().find(|(named, _)| *named == position).map(|(_, key)| key)
    }

    /// The leaders in that second, each with its lead.
    pub fn during(&self, second: u32) -> impl Iterator<Item = (Position, u32)> {
        let tally = [self.latest, self.earlier].into_iter().find(|tally| tally.second == second);
        tally.into_iter().flat_map(|tally| tally.leaders.into_iter().zip(tally.leads)).filter(|(_, lead)| *lead > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_equally_hot_keys_both_lead_in_their_own_second_only() {
        let mut hot = HotKey::default();
        for other in 100..200 {
            [7, 8, 7, 8, other].into_iter().for_each(|position| _ = hot.count_use(Position(position), 5));
        }
        hot.count_use(Position(1), 6);
        let leaders = |second| Vec::from_iter(hot.during(second).map(|(position, lead)| (position.0, lead)));
        assert_eq!([4, 5, 6].map(leaders), [vec![], vec![(7, 150), (8, 150)], vec![(1, 1)]]);
    }
}
