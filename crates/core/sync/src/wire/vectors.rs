//! Actors as small numbers, and vectors as differences, so that a frame's header does not grow with the cluster.

use cellmesh_crdt::{Actor, Dot, Span, Vector};
use foldhash::HashMap;

use super::Malformed;
use super::column::{Column, Cursor, after_step, step};
use super::meter::Meter;

/// Each run of a cell is an actor, so this is a thousand restarts each of a thousand cells.
const ACTORS_MAX: usize = 1 << 20;

/// The actors that a stream has named so far, numbered in order of first use. Both ends keep the same table.
#[derive(Default)]
pub(crate) struct Actors {
    numbers: HashMap<Actor, usize>,
    /// Each actor with the sequence number of its last version in the stream.
    last_dots: Vec<Dot>,
}

impl Actors {
    /// A table that starts with the actors of a vector which both ends have.
    pub fn for_reading(vector: &Vector) -> Self {
        Self { numbers: HashMap::default(), last_dots: vector.dots().collect() }
    }

    /// The same at the end that writes.
    pub fn for_writing(vector: &Vector) -> Self {
        Self { numbers: vector.dots().map(|dot| dot.actor).zip(0..).collect(), ..Self::for_reading(vector) }
    }

    /// The actor's number. A new actor takes the next one, and its id is written to `ids`.
    pub fn number(&mut self, actor: Actor, ids: &mut Column) -> usize {
        *self.numbers.entry(actor).or_insert_with(|| {
            ids.put(&actor);
            self.last_dots.push(Dot { actor, sequence: 0 });
            self.last_dots.len() - 1
        })
    }

    /// The last dot of a number that [`Self::number`] gave out.
    pub fn last_dot(&mut self, number: usize) -> &mut Dot {
        &mut self.last_dots[number]
    }

    /// The last dot of a number from the wire. The next unused number takes its id from `ids`.
    pub fn read(&mut self, number: usize, ids: &mut Cursor) -> Result<&mut Dot, Malformed> {
        if number == self.last_dots.len() && number < ACTORS_MAX {
            self.last_dots.push(Dot { actor: ids.get()?, sequence: 0 });
        }
        self.last_dots.get_mut(number).ok_or(Malformed("an actor was never named"))
    }
}

/// Writes a vector as its differences from the closest of some that both ends have.
pub(crate) fn put_vector(vector: &Vector, references: &[&Vector], actors: &mut Actors, out: &mut Column) {
    let (choice, reference) = vector.closest(references.iter().copied());
    let differences = Vec::from_iter(reference.differences(vector));
    out.count(differences.len() * references.len() + choice);
    // Entries are named by the gap since the last changed one, so a run of changes is a run of zeros.
    let (mut next, mut steps, mut rank_of) = (0, Column::default(), reference.ranks());
    for (actor, old, new) in differences {
        if old == 0 {
            let mut id = Column::default();
            out.count(actors.number(actor, &mut id) << 1 | 1);
            out.bytes(&id.0);
        } else {
            let rank = rank_of(actor);
            out.count((rank - std::mem::replace(&mut next, rank + 1)) << 1);
        }
        steps.number(step(old, new));
    }
    out.bytes(&steps.0);
}

/// Reads what [`put_vector`] wrote.
pub(crate) fn get_vector(
    references: &[&Vector],
    actors: &mut Actors,
    input: &mut Cursor,
    meter: &mut Meter,
) -> Result<Vector, Malformed> {
    let head = input.count()?;
    let (changes, reference) = (head / references.len(), references[head % references.len()]);
    let (mut changed, mut unread) = (Vec::new(), reference.dots());
    meter.charge(changes.saturating_mul(size_of::<Dot>()))?;
    for _ in 0..changes {
        let name = input.count()?;
        changed.push(match name & 1 {
            1 => Dot { actor: actors.read(name >> 1, input)?.actor, sequence: 0 },
            _ => unread.nth(name >> 1).ok_or(Malformed("a vector changes an entry that is not there"))?,
        });
    }
    for dot in &mut changed {
        dot.sequence = after_step(dot.sequence, input.number()?);
    }
    let vector = reference.changed(changed);
    meter.charge(vector.memory_bytes_beside(reference).saturating_sub(changes * size_of::<Dot>()))?;
    Ok(vector)
}

/// Writes a span. One that starts where the last one ended, or repeats it, costs less.
pub(crate) fn put_span(span: &Span, last: &Span, out: &mut Column) {
    let start = [&last.start, &last.end].iter().position(|border| **border == span.start);
    let same_end = span.end == last.end;
    out.count(start.unwrap_or(2) << 1 | usize::from(same_end));
    if start.is_none() {
        out.put(&span.start);
    }
    if !same_end {
        out.put(&span.end);
    }
}

/// Reads what [`put_span`] wrote. The span is never empty.
pub(crate) fn get_span(last: &Span, input: &mut Cursor) -> Result<Span, Malformed> {
    let form = input.count()?;
    let start = match form >> 1 {
        0 => last.start.clone(),
        1 => last.end.clone(),
        _ => input.get()?,
    };
    let end = if form & 1 == 1 { last.end.clone() } else { input.get()? };
    if start < end { Ok(start..end) } else { Err(Malformed("a span is empty")) }
}
