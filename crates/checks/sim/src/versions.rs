//! Checks that a version vanishes only if some write has removed it, in keys of any type and whoever wrote them.
//!
//! It looks as a peer's fetch does, so also where a cell does not serve the key, and between the steps of its changes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cellmesh_crdt::{Blob, Border, CellId, Dot, Key, KeyDelta, Now, Position, Vector, probe};
use cellmesh_replica::{Access, Notes, Positions, Replica};
use parking_lot::Mutex;

use crate::world::World;

/// One of so many interludes looks at some key. More would keep every key cached, and so hide the paths past the cache.
const INTERLUDES_PER_LOOK: usize = 5;

/// By unit and part, the versions of a key that no write anywhere has replaced or removed.
type Standing = BTreeMap<(Blob, Blob), Vec<Dot>>;

thread_local! {
    /// A replica writes while it is being opened, when it belongs to no world yet.
    static STANDING: RefCell<Arc<Mutex<BTreeMap<Blob, Standing>>>> = RefCell::default();
}

fn with_standing<T>(work: impl FnOnce(&mut BTreeMap<Blob, Standing>) -> T) -> T {
    STANDING.with_borrow(|keys| work(&mut keys.lock()))
}

/// What another thread of this world calls, so that its writes are followed too.
pub(crate) fn follower() -> impl FnOnce() + Send + use<> {
    let keys = STANDING.with_borrow(Arc::clone);
    || {
        STANDING.set(keys);
        cellmesh_replica::witness_writes(note_write);
    }
}

/// Follows the writes of the calling thread's next world.
pub(crate) fn follow_writes() {
    STANDING.take();
    cellmesh_replica::witness_writes(note_write);
}

fn note_write(delta: &KeyDelta, dot: Dot, seen: &Vector) {
    with_standing(|keys| {
        let standing = keys.entry(delta.key.clone()).or_default();
        if delta.whole {
            standing.values_mut().for_each(|dots| dots.retain(|dot| !seen.has(*dot)));
        }
        for (unit, part) in delta.units.iter().flat_map(|unit| unit.parts.iter().map(move |part| (unit, part))) {
            let dots = standing.entry((unit.name.clone(), part.name.clone())).or_default();
            let left = Vec::from_iter(part.versions.iter().map(|it| if it.dot.is_pending() { dot } else { it.dot }));
            dots.retain(|dot| !seen.has(*dot) || left.contains(dot));
            dots.extend(left.contains(&dot).then_some(dot));
        }
    });
}

/// Names a standing version that the key lacks, though its knowledge covers it.
fn check(cell: &CellId, name: &Blob, key: &mut dyn Key) -> Option<String> {
    let seen = key.seen();
    with_standing(|keys| {
        keys.get(name)?.iter().find_map(|((unit, part), dots)| {
            let covered = Vec::from_iter(dots.iter().filter(|dot| seen.has(**dot)));
            let shown = (!covered.is_empty()).then(|| key.unit(unit)).flatten().map(|unit| unit.versions(part));
            let lost = covered.into_iter().find(|dot| !shown.unwrap_or_default().iter().any(|it| it.dot == **dot))?;
            let [name, unit, part] = [name, unit, part].map(|it| it.escape_ascii());
            Some(format!("{lost:?} of {name} `{unit}` `{part}` has vanished at {cell}, and no write removed it"))
        })
    })
}

/// What a replica refuses to show, it tells nobody.
fn look(cell: &CellId, replica: &Replica, name: &Blob) {
    let looked = replica.execute(&[name], Access::Relay, Now::default(), |keys, _| check(cell, name, keys[0]));
    looked.ok().and_then(|looked| looked.value).inspect(|fault| panic!("{fault}"));
}

fn names_where(is_wanted: impl Fn(Position) -> bool) -> Vec<Blob> {
    with_standing(|keys| keys.keys().filter(|name| is_wanted(Position::of(name))).cloned().collect())
}

/// The written keys take turns.
fn name_in_turn(turn: usize) -> Option<Blob> {
    with_standing(|keys| keys.keys().nth(turn.checked_rem(keys.len())?).cloned())
}

impl World {
    /// Looks at the keys of a cell that has just started, from now on, whenever another thread could.
    pub(crate) fn look_between_steps(&self, cell: usize) {
        let (name, count) = (self.cells[cell].spec.name.clone(), AtomicUsize::new(0));
        let work = move |replica: &Replica, range: Option<&Positions>| {
            let count = count.fetch_add(1, Ordering::Relaxed);
            let names = match range {
                Some(range) => names_where(|position| range.contains(&position)),
                None if count.is_multiple_of(INTERLUDES_PER_LOOK) => {
                    Vec::from_iter(name_in_turn(count / INTERLUDES_PER_LOOK))
                }
                None => Vec::new(),
            };
            (range.is_some() && !names.is_empty())
                .then(|| probe!("sim: keys are read in the midst of a fill or a drop"));
            names.iter().for_each(|key| look(&name, replica, key));
        };
        self.follows_versions.then(|| self.cells[cell].replica.run_between_steps(work));
    }

    /// Looks at the keys that wait for their fill, which the cell then caches as absent.
    pub(crate) fn look_at_reserved_keys(&self, cell: usize) {
        let (name, replica) = (&self.cells[cell].spec.name, &self.cells[cell].replica);
        let reserved = replica.reserved();
        if self.follows_versions && !reserved.is_empty() {
            names_where(|at| reserved.contains(&Border::before(at))).iter().for_each(|key| look(name, replica, key));
        }
    }

    /// Looks at one key, together with what the cell has fetched of it.
    pub(crate) fn check_versions(&self, cell: usize, name: &Blob) {
        let Some(process) = self.awake(cell).filter(|_| self.follows_versions) else { return };
        let check = |keys: &mut [&mut dyn Key], _: &Notes| check(&self.cells[cell].spec.name, name, keys[0]);
        let looked = process.ahead.execute_plain(&[name], Access::Relay, self.clock(cell), check);
        looked.ok().and_then(|looked| looked.value).inspect(|fault| panic!("{fault}"));
    }

    /// The same for each key that it has fetched.
    pub(crate) fn check_fetched_versions(&self, cell: usize) {
        if self.follows_versions {
            let fetched = self.cells[cell].ahead.keys(Position(0)..=Position(u64::MAX), usize::MAX);
            fetched.iter().for_each(|(_, name)| self.check_versions(cell, name));
        }
    }
}
