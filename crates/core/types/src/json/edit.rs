//! The writes that a command plans while it reads a document, and makes once all of them are known to be allowed.

use cellmesh_crdt::{Blob, Key};

use super::canonical::{Canonical, DEPTH_MAX};
use super::counts::Counts;
use super::node::Node;
use super::place::{Opening, Place, Step};
use super::stored::{Role, Value};
use super::text::Shape;
use super::{BYTES_MAX, UNIT};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::number::{self, Amount};
use crate::payload::parts_under;

/// Planned writes, each with its place.
#[derive(Default)]
pub struct Edits {
    planned: Vec<(Place, Edit)>,
    text_bytes: usize,
    /// Each object that gains a member, with the member's order.
    new_members: Vec<(Place, u64)>,
    /// Each array once for every element that it loses.
    shortened: Vec<Place>,
}

enum Edit {
    Assign { order: u64, text: Vec<u8> },
    Remove { hidden_names: Vec<u8> },
    Insert { opening: Opening, texts: Vec<Vec<u8>> },
    Increment(Amount),
    Mark(Role),
}

impl Edits {
    /// Writes a document where there is none.
    pub fn create(&mut self, value: &Canonical) -> Outcome<()> {
        let text = self.admit(0, value)?;
        self.planned.push((Place::new(), Edit::Assign { order: 0, text }));
        Ok(())
    }

    /// Replaces a value where it stands.
    pub fn assign(&mut self, node: &Node<'_>, value: &Canonical) -> Outcome<()> {
        let text = self.admit(node.depth, value)?;
        self.planned.push((node.place.clone(), Edit::Assign { order: node.order, text }));
        Ok(())
    }

    /// Gives an object a member that it does not have.
    pub fn add_member(&mut self, object: &Node<'_>, key: &[u8], order: u64, value: &Canonical) -> Outcome<()> {
        let text = self.admit(object.depth + 1, value)?;
        self.new_members.push((object.place.clone(), order));
        self.planned.push((Step::Field(key).from(&object.place), Edit::Assign { order, text }));
        Ok(())
    }

    /// Adds elements between two neighbours, either of which may be the array's end.
    pub fn insert(
        &mut self,
        array: &Node<'_>,
        [left, right]: [Option<&Node<'_>>; 2],
        values: &[Canonical],
    ) -> Outcome<()> {
        let texts = values.iter().map(|value| self.admit(array.depth + 1, value)).collect::<Result<_, _>>()?;
        let opening = Opening::between(left.and_then(Node::step), right.and_then(Node::step));
        self.planned.push((array.place.clone(), Edit::Insert { opening, texts }));
        Ok(())
    }

    /// Removes a value and all that is under it.
    pub fn remove(&mut self, node: &Node<'_>) {
        let covered = node.covered.iter().filter_map(Value::decode);
        let hidden_names = match node.step() {
            Some(Step::Original { origin, .. }) => origin.to_vec(),
            Some(Step::Field(_)) => covered.flat_map(|value| value.name).collect(),
            Some(Step::Added { .. }) | None => Vec::new(),
        };
        self.planned.push((node.place.clone(), Edit::Remove { hidden_names }));
        self.shortened.extend(node.step().filter(|step| step.key().is_none()).map(|_| node.parent_place().into()));
        if node.is_parent_implied {
            self.planned.push((Place::from_slice(node.parent_place()), Edit::Mark(Role::Kept)));
        }
    }

    /// Brings a number to `result` by an increment, which adds up with concurrent ones.
    pub fn increment_to(&mut self, number: &Node<'_>, result: &Canonical) -> Outcome<()> {
        let are_increments_set_aside = number.sum.is_none() && number.increments().is_some();
        let ends = number.amount().zip(Amount::parse(&result.text)).filter(|_| !are_increments_set_aside);
        let Some((start, end)) = ends else { return self.assign(number, result) };
        self.planned.push((number.place.clone(), Edit::Increment(&end - &start)));
        let becomes_float = Shape::of(number.text) == Shape::Integer && Shape::of(&result.text) == Shape::Float;
        if becomes_float && !number.own.is_float {
            self.planned.push((number.place.clone(), Edit::Mark(Role::Float)));
        }
        Ok(())
    }

    fn admit(&mut self, depth: usize, value: &Canonical) -> Outcome<Vec<u8>> {
        self.text_bytes += value.text.len();
        if depth + value.depth > DEPTH_MAX {
            return Err(Failure::from(format!("ERR a document may nest at most {DEPTH_MAX} levels deep")));
        }
        if self.text_bytes > BYTES_MAX {
            return Err(Failure::new("ERR the write is too large, with all the matches of its path"));
        }
        Ok(value.text.clone())
    }

    /// Makes the writes: inner places first, so that an outer write replaces what is under it.
    pub fn apply(mut self, entry: &mut Entry, counts: &mut Counts) {
        self.shortened.iter().for_each(|array| counts.change(array, |length| length - 1));
        for (object, order) in &self.new_members {
            counts.change(object, |next| next.max(order.saturating_add(1)));
        }
        self.planned.sort_by(|left, right| right.0.cmp(&left.0));
        for (place, edit) in self.planned {
            match &edit {
                Edit::Assign { .. } | Edit::Remove { .. } => counts.forget(&place),
                Edit::Insert { texts, .. } => counts.change(&place, |length| length + texts.len() as u64),
                Edit::Increment(_) | Edit::Mark(_) => {}
            }
            match edit {
                Edit::Assign { order, text } => assign(entry, &place, order, &text),
                Edit::Remove { hidden_names } => {
                    clear(entry, &place, &[]);
                    if !hidden_names.is_empty() {
                        entry.put(UNIT, &Role::Absent.at(&place), 0, hidden_names.into());
                    }
                }
                Edit::Insert { opening, texts } => {
                    let names: Vec<_> = texts.iter().map(|_| entry.fresh_name()).collect();
                    for (place, text) in opening.places(&place, &names).iter().zip(&texts) {
                        put_value(entry, &Role::Added.at(place), 0, text);
                    }
                }
                Edit::Increment(amount) => number::increment(entry, UNIT, &place, &amount),
                Edit::Mark(role) => entry.put(UNIT, &role.at(&place), 0, Blob::default()),
            }
        }
    }
}

/// Replaces all that this cell has seen at and under a place.
pub fn assign(entry: &mut Entry, place: &[u8], order: u64, text: &[u8]) {
    let name = Role::Assigned.at(place);
    clear(entry, place, &[&name, &Role::Added.at(place)]);
    put_value(entry, &name, order, text);
}

fn put_value(entry: &mut Entry, part: &[u8], order: u64, text: &[u8]) {
    let (time_ms, payload) = (entry.hybrid_time_ms(), Value::encode(order, text, || entry.fresh_name()));
    entry.put(UNIT, part, time_ms, payload);
}

fn clear(entry: &mut Entry, place: &[u8], spared: &[&[u8]]) {
    let Some(unit) = entry.unit(UNIT) else { return };
    let parts = parts_under(&unit.parts, place).iter().filter(|part| !number::is_number_part(part));
    let names: Vec<Blob> = parts.map(|part| &part.name).filter(|name| !spared.contains(&&name[..])).cloned().collect();
    let has_numbers = !number::parts_under(number::number_parts(unit), place).is_empty();
    for name in names.iter().rev() {
        entry.remove(UNIT, name);
    }
    if has_numbers {
        number::reset(entry, UNIT, |number| number.starts_with(place));
    }
}
