//! Checks the journal of written rows against the rows, a few with each batch, all around the ring.
//!
//! A missing mark would keep a write from a returning peer. Only a bug can cause one. The cell then counts a fault and
//! raises the floor over everything, so that it scans for every peer that is behind.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Actor, Border, Dot, Position, RING, Vector};
use parking_lot::Mutex;

use super::difference::Found;
use super::mark::Mark;
use crate::{Refusal, Snapshot, StoredUnit};

const UNITS_PER_AUDIT: usize = 512;

pub(crate) struct Audit {
    next: Mutex<Border>,
    faults: AtomicU64,
}

impl Audit {
    /// It starts at a random place, so that a cell that often restarts does not check only the start of the ring.
    pub fn new(actor: Actor) -> Self {
        Self { next: Mutex::new(Border::before(Position(actor.0.reverse_bits()))), faults: 0.into() }
    }

    /// Returns whether each of the next rows had its marks.
    pub fn check_more(&self, snapshot: &Snapshot) -> Result<bool, Refusal> {
        let is_sound = check(snapshot, &mut self.next.lock())?;
        self.faults.fetch_add((!is_sound).into(), Ordering::Relaxed);
        Ok(is_sound)
    }

    pub fn faults(&self) -> u64 {
        self.faults.load(Ordering::Relaxed)
    }
}

/// Checks some rows from this border on, and moves the border past them. Returns whether each had its marks.
fn check(snapshot: &Snapshot, next: &mut Border) -> Result<bool, Refusal> {
    if *next == Border::End {
        *next = RING.start.clone();
    }
    let Some(start) = snapshot.knowledge().stretches_over(next.clone()..Border::End).next().map(|it| it.start.clone())
    else {
        *next = Border::End;
        return Ok(true);
    };
    let (mut span, upto) = snapshot.knowledge().first_piece(&(start.max(next.clone())..Border::End));
    let mut units = Vec::new();
    snapshot.scan(&span.clone(), |stored| {
        if units.len() == UNITS_PER_AUDIT {
            span.end = stored.border();
            return ControlFlow::Break(());
        }
        units.push(stored);
        ControlFlow::Continue(())
    })?;
    let found = snapshot.stored.journals.written.find(&snapshot.stored, &span, (&Vector::default(), &upto), usize::MAX);
    let Found { end, marks, floor, .. } = found.map_err(|error| snapshot.health.read_failed(error))?;
    span.end = end;
    let mut marked = BTreeMap::<(Position, Actor), Vec<Mark>>::new();
    marks.into_iter().for_each(|mark| marked.entry((mark.position, mark.dot.actor)).or_default().push(mark));
    let is_marked = |stored: &StoredUnit, dot: Dot| {
        let stands_for = |mark: &Mark| match &mark.name {
            None => !stored.has_own_row(),
            Some(name) => {
                name.key == stored.key && name.item.as_ref().is_some_and(|(unit, _)| *unit == stored.unit.name)
            }
        };
        let mut marks = marked.get(&(stored.position, dot.actor)).into_iter().flatten();
        floor.has(dot) || marks.any(|mark| mark.dot >= dot && stands_for(mark))
    };
    let is_sound = units.iter().filter(|stored| stored.border() < span.end).all(|stored| {
        stored.unit.parts.iter().flat_map(|part| &part.versions).all(|version| is_marked(stored, version.dot))
    });
    *next = span.end;
    Ok(is_sound)
}
