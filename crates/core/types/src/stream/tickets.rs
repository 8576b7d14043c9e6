//! Sets of entries that need not be a prefix of each lane. In memory such a set is [`Stretches`], with a ticket for a dot.

use cellmesh_crdt::{Dot, Key};
use serde::{Deserialize, Serialize};

use super::id::Id;
use super::lanes::{self, Listed, Marks, Ticket};
use crate::entry::Entry;
use crate::expiry::stretches::{Stretch, Stretches};

impl From<Ticket> for Dot {
    fn from(Ticket { lane, number }: Ticket) -> Self {
        Self { actor: lane, sequence: number }
    }
}

/// A set as it is stored: all that the marks cover, but for the gaps. It may be wrong about entries that have gone.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Packed {
    pub marks: Marks,
    pub gaps: Stretches,
}

/// The key must be the stored one, since an entry that has expired may come back.
pub(crate) fn pack(stored: &mut dyn Key, set: &Stretches) -> Packed {
    let mut marks = Marks::from_iter(set.iter().map(|(_, last)| Ticket { lane: last.actor, number: last.sequence }));
    marks.shrink(stored);
    let gaps = under(stored, &marks).without(set);
    Packed { marks, gaps: occupied(stored, &gaps) }
}

/// All that these marks and their links cover.
pub(crate) fn under(key: &mut dyn Key, marks: &Marks) -> Stretches {
    marks.with_followed(key).tickets().map(|last| (1, last.into())).collect()
}

/// All that is here with an id up to this one.
pub(crate) fn up_to(key: &mut dyn Key, id: Id) -> Stretches {
    let lasts = lanes::heads(key).into_iter().filter_map(|head| lanes::last_up_to(key, head.ticket.lane, id));
    lasts.map(|last| (1, last.ticket.into())).collect()
}

/// The stretches that have an entry.
pub(crate) fn occupied(key: &mut dyn Key, set: &Stretches) -> Stretches {
    set.iter().filter(|stretch| first_in(key, *stretch).is_some()).collect()
}

pub(crate) fn first_in(key: &mut dyn Key, (first, last): Stretch) -> Option<Listed> {
    lanes::first_after(key, last.actor, first.saturating_sub(1)).filter(|it| it.ticket.number <= last.sequence)
}

/// The lowest and the highest id of the set's entries, if it has any.
pub(crate) fn span(key: &mut dyn Key, set: &Stretches) -> Option<[Id; 2]> {
    let ends = |stretch @ (_, last): Stretch| {
        Some([first_in(key, stretch)?.id, lanes::last_at_most(key, last.actor, last.sequence)?.id])
    };
    set.iter().filter_map(ends).reduce(|[first, last], [low, high]| [first.min(low), last.max(high)])
}

pub(crate) fn count_in(key: &mut dyn Key, (first, last): Stretch) -> usize {
    let [from, beyond] = [first.saturating_sub(1), last.sequence].map(|it| lanes::ranks_after(key, last.actor, it));
    from.len().saturating_sub(beyond.len())
}

/// The part of a set whose entries have expired and are still stored.
pub(crate) fn expired(entry: &mut Entry, set: &Stretches) -> Stretches {
    let mut open = Vec::from_iter(set.iter().filter(|_| entry.has_expired_data()));
    let mut found = Vec::new();
    while let Some(stretch @ (first, last)) = open.pop() {
        let shown = count_in(entry.shown(), stretch);
        if shown == 0 {
            found.push(stretch);
        } else if first < last.sequence && shown < count_in(entry.stored(), stretch) {
            let middle = first.midpoint(last.sequence);
            open.extend([(first, Dot { sequence: middle, ..last }), (middle + 1, last)]);
        }
    }
    occupied(entry.stored(), &found.into_iter().collect())
}
