//! Names for the removals that a neighbour's frames brought without any.
//!
//! Frames take their names from the journal, which drops them early, since it names each member. The list of the cell that
//! removed still has the keys. So a cell asks its neighbours for those, a page at a time.

use cellmesh_crdt::{Blob, Border, Knowledge, Packed, Position, RING, Vector};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// Control messages wait behind a page, also on a thin line.
const PAGE_BYTES: usize = 32 << 10;

/// The keys with unsent removals by some writes.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct RemovalNames {
    /// A home has whatever else these writes have removed.
    #[serde(with = "Packed")]
    pub writes: Knowledge,
    /// Each with its last removals by those writers.
    keys: Vec<(Blob, Vector)>,
}

/// The entries of the actors that the other has none for, place by place.
fn without(known: &Knowledge, other: &Knowledge) -> Knowledge {
    let pieces = known.iter().flat_map(|(span, all)| other.pieces(span).into_iter().map(move |piece| (all, piece)));
    let rest = |all: &Vector, other: &Vector| all.dots().filter(|dot| other.get(dot.actor) == 0).collect();
    Vec::from_iter(pieces.map(|(all, (span, other))| (span, rest(all, &other)))).into()
}

impl Replica {
    /// Links start before the sessions that have it do so.
    /// Whether [`Self::follow_unsent`] has been called, or an earlier run had left its list.
    pub fn follows_unsent(&self) -> bool {
        self.unsent.removals.lock().is_some()
    }

    /// The unsent writes that may have removed from keys whose names this cell has not been told.
    pub fn nameless_removals(&self) -> Knowledge {
        let nameless = self.follows_unsent().then(|| self.with_unsent_removals(|list| list.nameless()));
        self.homed_now().lacked_of(&nameless.unwrap_or_default())
    }

    /// The first names for another cell's nameless removals, as far as this cell has them all.
    pub fn name_removals(&self, wanted: &Knowledge) -> Option<RemovalNames> {
        self.follows_unsent().then_some(())?;
        let (here, homed) = (without(wanted, &wanted.beyond(&self.published().knowledge)), self.homed_now());
        self.with_unsent_removals(|list| {
            let writes = without(&here, &homed.lacked_of(&list.forgotten(&RING)));
            let (mut keys, mut bytes, mut span) = (Vec::new(), 0, RING.clone());
            for (position, key) in list.keys_from(writes.iter().next()?.0.start.position()?, &homed) {
                let around = Border::around_key(*position, key);
                let dots = homed.lacked_of(&list.of_key(*position, key)).most(&around);
                let dots = dots.for_actors_of(&writes.most(&around));
                if !dots.is_empty() {
                    bytes += key.len() + dots.len() * size_of::<cellmesh_crdt::Dot>();
                    keys.push((key.clone(), dots));
                }
                if bytes >= PAGE_BYTES {
                    span.end = around.end;
                    break;
                }
            }
            Some(RemovalNames { writes: writes.within(&span), keys })
        })
    }

    /// Takes those of a neighbour's names that are for the writes that it was asked about.
    pub fn take_removal_names(&self, RemovalNames { writes, keys }: &RemovalNames, asked: &Knowledge) {
        let (mut writes, mut names, known) = (writes.meet(asked), Vec::new(), self.latest(&RING).0);
        for (key, dots) in keys {
            let (position, around) = (Position::of(key), Border::around_key(Position::of(key), key));
            if known.covers(&around, dots) {
                names.extend(dots.dots().map(|dot| ((position, key.clone()), dot)));
            } else {
                // Only the last removal is told, and it has yet to come. There may have been earlier ones or none.
                writes.set(around, Vector::default());
            }
        }
        if !writes.is_empty() {
            self.with_unsent_removals(|list| list.name(&writes, names, self));
        }
    }
}
