//! Knowledge in few bytes, for disks and links: each actor is named once, and a stretch is a difference from another.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Actor, Border, Dot, Knowledge, Position, Span, Vector};

/// A cell that has restarted often has its actors in the ranges that it serves and not in those between. So a stretch
/// looks for the closest among this many before it.
const STRETCHES_SEARCHED: usize = 32;

/// A message whose knowledge would take more memory is malformed. A few bytes can make a stretch with a long vector.
const MESSAGE_MEMORY_BYTES_MAX: usize = 64 << 20;

/// A change is the number of actors passed over since the last, times [`KINDS`], plus what the entry becomes.
const KINDS: u64 = 3;
const ABSENT: u64 = 0;
const HIGHEST: u64 = 1;
/// The next number says by how much it is lower.
const LOWER: u64 = 2;

/// All of some knowledge but the ids of its actors, which a store and a link write in different ways.
#[derive(Debug, Serialize, Deserialize)]
pub struct Packed {
    /// Each actor's highest entry. An ended actor has no other in nearly all the stretches that know it.
    highest: Vec<u64>,
    stretches: Vec<Stretch>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Stretch {
    /// None if the last one ended there.
    start: Option<Edge>,
    end: Edge,
    /// How many stretches lie between this and the one that it differs from. The highest entries come before the first.
    skipped: usize,
    changes: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Edge {
    /// A position with its bits reversed, which makes the border of a hash slot or tag a small number.
    Before(u64),
    Other(Border),
}

impl Edge {
    fn of(border: &Border) -> Self {
        let position = border.position().filter(|position| Border::before(*position) == *border);
        position.map_or_else(|| Self::Other(border.clone()), |position| Self::Before(position.0.reverse_bits()))
    }

    fn border(self) -> Border {
        match self {
            Self::Before(bits) => Border::before(Position(bits.reverse_bits())),
            Self::Other(border) => border,
        }
    }
}

impl Packed {
    /// The knowledge's actors in order, and the rest of it.
    pub fn of(knowledge: &Knowledge) -> (Vec<Actor>, Self) {
        let joined = knowledge.iter().fold(Vector::default(), |joined, (_, vector)| joined.join(vector));
        let (actors, highest): (Vec<_>, Vec<_>) = joined.dots().map(|dot| (dot.actor, dot.sequence)).unzip();
        let (mut earlier, mut last_end, mut stretches) = (vec![&joined], None, Vec::new());
        for (span, vector) in knowledge.iter() {
            let (skipped, reference) = vector.closest(earlier.iter().rev().take(STRETCHES_SEARCHED).copied());
            let (mut changes, mut next) = (Vec::new(), 0);
            for (actor, sequence, _) in vector.differences(reference) {
                let passed = actors[next..].partition_point(|other| *other < actor);
                let (name, lower_by) = (passed as u64 * KINDS, highest[next + passed] - sequence);
                match (sequence, lower_by) {
                    (0, _) => changes.push(name + ABSENT),
                    (_, 0) => changes.push(name + HIGHEST),
                    _ => changes.extend([name + LOWER, lower_by]),
                }
                next += passed + 1;
            }
            let start = (last_end.replace(&span.end) != Some(&span.start)).then(|| Edge::of(&span.start));
            stretches.push(Stretch { start, end: Edge::of(&span.end), skipped, changes });
            earlier.push(vector);
        }
        (actors, Self { highest, stretches })
    }

    /// The knowledge, unless this and the actors make no sense.
    pub fn unpack(self, actors: &[Actor]) -> Option<Knowledge> {
        self.unpack_within(actors, usize::MAX)
    }

    fn unpack_within(self, actors: &[Actor], mut room_bytes: usize) -> Option<Knowledge> {
        let highest = actors.iter().zip(self.highest).map(|(&actor, sequence)| Dot { actor, sequence });
        let highest = Vec::from_iter(highest);
        let (mut earlier, mut last_end) = (vec![Vector::from(highest.clone())], None);
        let mut knowledge = Knowledge::default();
        for Stretch { start, end, skipped, changes } in self.stretches {
            let (mut changes, mut unread, mut changed) = (changes.into_iter(), highest.iter(), Vec::new());
            while let Some(change) = changes.next() {
                let highest = unread.nth(usize::try_from(change / KINDS).ok()?)?;
                let sequence = match change % KINDS {
                    ABSENT => 0,
                    HIGHEST => highest.sequence,
                    _ => highest.sequence.checked_sub(changes.next()?)?,
                };
                changed.push(Dot { sequence, ..*highest });
            }
            let reference = earlier.iter().nth_back(skipped)?;
            let vector = reference.changed(changed);
            room_bytes = room_bytes.checked_sub(size_of::<Span>() + vector.memory_bytes_beside(reference))?;
            let span = start.map(Edge::border).or(last_end)?..end.border();
            last_end = Some(span.end.clone());
            knowledge.set(span, vector.clone());
            earlier.push(vector);
        }
        Some(knowledge)
    }

    /// For `#[serde(with)]` on knowledge in a message. Each id is a step from the last, as a cell's ids lie together.
    pub fn serialize<S: Serializer>(knowledge: &Knowledge, serializer: S) -> Result<S::Ok, S::Error> {
        let (actors, packed) = Self::of(knowledge);
        let steps = actors.iter().scan(0, |last, actor| Some(actor.0 - std::mem::replace(last, actor.0)));
        (Vec::from_iter(steps), packed).serialize(serializer)
    }

    /// Reads what [`Packed::serialize`] wrote.
    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Knowledge, D::Error> {
        let (steps, packed) = <(Vec<u64>, Self)>::deserialize(deserializer)?;
        let actors = steps.into_iter().scan(0_u64, |id, step| {
            *id = id.wrapping_add(step);
            Some(Actor(*id))
        });
        packed
            .unpack_within(&Vec::from_iter(actors), MESSAGE_MEMORY_BYTES_MAX)
            .ok_or_else(|| D::Error::custom("knowledge is malformed"))
    }
}
