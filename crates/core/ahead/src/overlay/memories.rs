//! What views have worked out, kept from one command to the next.
//!
//! A counter that all ships write has hundreds of runs. Merging and adding them up for each command made a fetched key a
//! hundred times dearer than a merged one, just when its cell was behind already.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};

use cellmesh_crdt::{Blob, Dot, Key, Memo, Unit, Vector};
use cellmesh_sync::fetch;
use itertools::Itertools;
use parking_lot::Mutex;

use super::fetched::{Fetched, UNITS_MAX, versions};

/// The units of a view, and what the data types derived from them.
#[derive(Default)]
pub(super) struct Worked {
    pub units: BTreeMap<Blob, Unit>,
    pub memo: Option<Box<dyn Memo>>,
}

/// All that [`Worked`] depends on, besides the fetched state.
pub(super) struct Basis {
    /// The dots of the replica's key, in order. Those of the write that made it are still pending.
    dots: Vec<Dot>,
    watershed: Watershed,
}

/// Which fetched versions the replica had seen. Those show only if it has them.
#[derive(Clone, Default)]
pub(super) struct Watershed {
    /// Each actor's last that it had seen. It forgets them when it drops the range.
    seen: Vector,
    /// Each actor's first that it had not.
    unseen: Vector,
}

impl Watershed {
    pub fn of(fetched: &Fetched, known: &Vector) -> Self {
        let dots = versions(&fetched.delta().units).map(|version| version.dot);
        let (seen, unseen): (Vec<_>, Vec<_>) = dots.sorted().partition(|dot| known.has(*dot));
        let unseen = unseen.into_iter().dedup_by(|first, later| first.actor == later.actor).collect();
        Self { seen: seen.into_iter().collect(), unseen }
    }

    fn holds(&self, known: &Vector) -> bool {
        known.covers(&self.seen) && self.unseen.beyond(known).count() == self.unseen.len()
    }
}

impl Basis {
    /// None for a key that is too large to be compared for each command, or that may change without a new dot.
    pub fn of(local: &mut dyn Key, watershed: Watershed) -> Option<Self> {
        let (mut dots, mut units, mut is_fit) = (Vec::new(), 0, true);
        local.scan(&[], &mut |unit| {
            units += 1;
            for version in versions(std::slice::from_ref(unit)) {
                dots.push(version.dot);
                is_fit &= !version.is_lost();
            }
            is_fit &= units <= UNITS_MAX;
            if is_fit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        is_fit.then_some(Self { dots, watershed })
    }

    pub fn watershed(&self) -> &Watershed {
        &self.watershed
    }

    pub fn version_count(&self) -> usize {
        self.dots.len()
    }

    /// Whether the work still holds. It numbers the versions that were pending.
    pub fn holds(&mut self, worked: &mut Worked, local: &mut dyn Key, known: &Vector) -> bool {
        let (mut dots, mut holds) = (self.dots.iter_mut(), true);
        local.scan(&[], &mut |unit| {
            let mut versions = unit.parts.iter().flat_map(|part| part.versions.iter().map(move |it| (part, it)));
            holds = versions.all(|(part, version)| match dots.next() {
                Some(dot) if dot.is_pending() => {
                    let kept = worked.units.get_mut(&unit.name).and_then(|kept| {
                        let index = kept.find(&part.name).ok()?;
                        kept.parts[index].versions.iter_mut().exactly_one().ok()
                    });
                    let is_own = dot.actor == version.dot.actor;
                    *dot = version.dot;
                    kept.is_some_and(|kept| {
                        let was_pending = std::mem::replace(&mut kept.dot, version.dot).is_pending();
                        is_own && was_pending && kept == version
                    })
                }
                dot => dot.is_some_and(|dot| *dot == version.dot) && !version.is_lost(),
            });
            if holds { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        holds && dots.next().is_none() && self.watershed.holds(known)
    }
}

struct Memory {
    /// None for a view of the replica's key alone.
    fetched: Option<Weak<Fetched>>,
    worked: Worked,
    basis: Basis,
    bytes: usize,
}

/// A key, and whether the view has its fetched state.
type Name = (Blob, bool);

/// Those that were used lately. Once the young ones have half of the room, the old ones go.
#[derive(Default)]
struct Generations {
    young: BTreeMap<Name, Memory>,
    young_bytes: usize,
    old: BTreeMap<Name, Memory>,
}

pub(super) struct Memories {
    bytes_max: usize,
    generations: Mutex<Generations>,
}

impl Memories {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, generations: Mutex::default() }
    }

    /// Call it with the key locked. The work may be out of date.
    pub fn take(&self, key: &Blob, fetched: Option<&Arc<Fetched>>) -> Option<(Worked, Basis)> {
        let memory = {
            let (name, Generations { young, young_bytes, old }) =
                ((key.clone(), fetched.is_some()), &mut *self.generations.lock());
            young.remove(&name).inspect(|memory| *young_bytes -= memory.bytes).or_else(|| old.remove(&name))?
        };
        let is_of_that_state = memory.fetched.as_ref().map(Weak::as_ptr) == fetched.map(Arc::as_ptr);
        is_of_that_state.then_some((memory.worked, memory.basis))
    }

    pub fn keep(&self, key: &Blob, fetched: Option<&Arc<Fetched>>, worked: Worked, basis: Basis) {
        let bytes = {
            let memo_bytes = worked.memo.as_ref().map_or(0, |memo| memo.memory_bytes());
            let Watershed { seen, unseen } = &basis.watershed;
            let basis_bytes = size_of_val(&basis.dots[..]) + seen.memory_bytes() + unseen.memory_bytes();
            size_of::<Memory>()
                + key.len()
                + worked.units.values().map(fetch::weight).sum::<usize>()
                + memo_bytes
                + basis_bytes
        };
        if bytes > self.bytes_max / 2 {
            return;
        }
        let memory = Memory { fetched: fetched.map(Arc::downgrade), worked, basis, bytes };
        let mut generations = self.generations.lock();
        let Generations { young, young_bytes, old } = &mut *generations;
        let dropped = (*young_bytes + bytes > self.bytes_max / 2).then(|| {
            *young_bytes = 0;
            std::mem::replace(old, std::mem::take(young))
        });
        *young_bytes += bytes;
        *young_bytes -= young.insert((key.clone(), fetched.is_some()), memory).map_or(0, |twin| twin.bytes);
        drop(generations);
        drop(dropped);
    }

    pub fn clear(&self) {
        let _dropped = std::mem::take(&mut *self.generations.lock());
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Part, Version};

    use super::*;

    #[test]
    fn a_view_holds_only_while_the_replica_has_seen_the_same_fetched_versions() {
        let dot = |sequence| Dot { actor: Actor(1), sequence };
        let version = |sequence| Version { dot: dot(sequence), time_ms: 0, payload: Blob::default() };
        let mut unit = Unit::named(Blob::default());
        unit.set_all(vec![Part { name: Blob::default(), versions: vec![version(3), version(7)].into() }]);
        let known = |sequence| Vector::from_iter([dot(sequence)]);
        let watershed = Watershed::of(&Fetched::new(Blob::default(), known(0), known(9), vec![unit]), &known(5));
        assert_eq!([0, 3, 6, 7].map(|sequence| watershed.holds(&known(sequence))), [false, true, true, false]);
    }
}
