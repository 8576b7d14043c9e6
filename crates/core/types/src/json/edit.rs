//! The writes that a command plans while it reads a document, and makes once all of them are known to be allowed.

use std::rc::Rc;

use cellmesh_crdt::{Blob, Key, NAME_BYTES};
use itertools::Itertools;

use super::canonical::{Canonical, DEPTH_MAX};
use super::counts::Counts;
use super::live_texts::{edited_under, texts_under};
use super::meter::Meter;
use super::node::Node;
use super::place::rank::Opening;
use super::place::{END, Name, Place, Step};
use super::stored::{Names, Role, Value, halves_of, name_from, names_of};
use super::text::{self, Shape};
use super::{BYTES_MAX, UNIT};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::number::{self, Amount};
use crate::payload::{self, parts_under};

/// Planned writes, each with its place.
#[derive(Default)]
pub struct Edits {
    planned: Vec<(Place, Edit)>,
    bytes: usize,
    largest_bytes: usize,
    meter: Rc<Meter>,
    /// Each object that gains a member, with the member's order.
    new_members: Vec<(Place, u64)>,
    /// Each array once for every element that it loses.
    shortened: Vec<Place>,
}

enum Edit {
    Assign {
        order: u64,
        over: Option<Names>,
        text: Vec<u8>,
    },
    /// An object, which is the first piece, and all that is in it.
    Build(Vec<Piece>),
    Remove {
        hidden_names: Vec<u8>,
    },
    Insert {
        opening: Opening,
        texts: Vec<Vec<u8>>,
    },
    Increment(Amount),
    Mark(Role),
}

/// One place of an object that is written member by member. It is itself such an object if it has no text.
struct Piece {
    place: Place,
    order: u64,
    over: Option<Names>,
    text: Option<Vec<u8>>,
}

/// How a written object meets concurrent writes.
#[derive(Clone, Copy)]
pub enum Grain {
    /// It is one value, which wins or loses whole.
    Whole,
    /// Each member, at any depth, is a write of its own.
    Members,
}

/// Where a value is to go.
pub struct Target {
    place: Place,
    depth: usize,
    order: u64,
    /// For a member, the texts that may have a value there which is not deleted.
    over: Option<Names>,
    /// Whether a value shows there now.
    is_taken: bool,
}

impl Target {
    /// The root of a document that does not exist.
    pub fn new_document() -> Self {
        Self { place: Place::new(), depth: 0, order: 0, over: None, is_taken: false }
    }

    /// A member that the object does not have.
    fn new_member(object: &Node<'_>, key: &[u8], order: u64) -> Self {
        let over = Some(names_of(if object.sources.len() > 1 { object.sources } else { &[] }));
        Self { place: Step::Field(key).from(&object.place), depth: object.depth + 1, order, over, is_taken: false }
    }

    /// Where a value stands.
    pub fn of(node: &Node<'_>) -> Self {
        let over = node.key().map(|_| names_of(node.covered));
        Self { place: node.place.clone(), depth: node.depth, order: node.order, over, is_taken: true }
    }
}

impl Edits {
    pub fn new(meter: Rc<Meter>) -> Self {
        Self { meter, ..Self::default() }
    }

    /// Replaces a value where it stands.
    pub fn assign(&mut self, node: &Node<'_>, value: &Canonical) -> Outcome<()> {
        self.write(Target::of(node), value, Grain::Whole)
    }

    /// Writes a value in place of all that this cell has seen there.
    pub fn write(&mut self, target: Target, value: &Canonical, grain: Grain) -> Outcome<()> {
        let Target { place, depth, order, over, is_taken } = target;
        let text = self.admit(depth, value)?;
        self.count_bytes(place.len())?;
        let edit = match (grain, Shape::of(&text)) {
            (Grain::Members, Shape::Object) => {
                let mut pieces = Vec::new();
                self.take_apart(place.clone(), order, &text, &mut pieces)?;
                // Only an assignment can take the place of another value.
                (pieces[0].text, pieces[0].over) = (is_taken.then(|| b"{}".to_vec()), over);
                Edit::Build(pieces)
            }
            _ => Edit::Assign { order, over, text },
        };
        self.planned.push((place, edit));
        Ok(())
    }

    /// Gives an object a member that it does not have.
    pub fn add_member(
        &mut self,
        object: &Node<'_>,
        (key, order): (&[u8], u64),
        value: &Canonical,
        grain: Grain,
    ) -> Outcome<()> {
        self.new_members.push((object.place.clone(), order));
        self.write(Target::new_member(object, key, order), value, grain)
    }

    fn take_apart(&mut self, place: Place, order: u64, text: &[u8], pieces: &mut Vec<Piece>) -> Outcome<()> {
        self.count_bytes(place.len())?;
        let is_object = Shape::of(text) == Shape::Object;
        pieces.push(Piece {
            place: place.clone(),
            order,
            over: Some(Names::new()),
            text: (!is_object).then(|| text.to_vec()),
        });
        let mut members = (1..).zip(text::members(if is_object { text } else { b"" }));
        members.try_for_each(|(order, (key, text))| self.take_apart(Step::Field(key).from(&place), order, text, pieces))
    }

    /// Adds elements to an array.
    pub fn insert(&mut self, array: &Node<'_>, opening: Opening, values: &[Canonical]) -> Outcome<()> {
        let texts = values.iter().map(|value| self.admit(array.depth + 1, value)).collect::<Result<_, _>>()?;
        self.count_bytes(values.len() * array.place.len())?;
        self.planned.push((array.place.clone(), Edit::Insert { opening, texts }));
        Ok(())
    }

    /// Removes a value and all that is under it.
    pub fn remove(&mut self, node: &Node<'_>) -> Outcome<()> {
        self.count_bytes(node.place.len())?;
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
        Ok(())
    }

    /// Brings a number to `result` by an increment, which adds up with concurrent ones.
    pub fn increment_to(&mut self, number: &Node<'_>, result: &Canonical) -> Outcome<()> {
        let are_increments_set_aside = number.sum.is_none() && number.increments().is_some();
        let ends = number.amount().zip(Amount::parse(&result.text)).filter(|_| !are_increments_set_aside);
        let Some((start, end)) = ends else { return self.assign(number, result) };
        self.count_bytes(number.place.len())?;
        self.planned.push((number.place.clone(), Edit::Increment(&end - &start)));
        let becomes_float = Shape::of(number.text) == Shape::Integer && Shape::of(&result.text) == Shape::Float;
        if becomes_float && !number.own.is_float {
            self.planned.push((number.place.clone(), Edit::Mark(Role::Float)));
        }
        Ok(())
    }

    fn admit(&mut self, depth: usize, value: &Canonical) -> Outcome<Vec<u8>> {
        if depth + value.depth > DEPTH_MAX {
            return Err(Failure::from(format!("ERR a document may nest at most {DEPTH_MAX} levels deep")));
        }
        self.count_bytes(value.text.len()).map(|()| value.text.clone())
    }

    fn count_bytes(&mut self, bytes: usize) -> Outcome<()> {
        self.bytes += bytes;
        if self.bytes > BYTES_MAX {
            return Err(Failure::new("ERR the write is too large, with all the places that it writes"));
        }
        // As in a reply, one value can be written whatever its size.
        let smaller = bytes.min(self.largest_bytes);
        self.largest_bytes = bytes.max(self.largest_bytes);
        self.meter.hold(size_of::<(Place, Edit)>() + smaller)
    }

    /// Makes the writes. One that replaces a place overrules those under it.
    pub fn apply(mut self, entry: &mut Entry, counts: &mut Counts) {
        self.shortened.iter().for_each(|array| counts.change(array, |length| length - 1));
        for (object, order) in &self.new_members {
            counts.change(object, |next| next.max(order.saturating_add(1)));
        }
        // Of two writes that replace one place, the later comes first.
        self.planned.reverse();
        self.planned.sort_by(|(left, one), (right, other)| (left, !one.replaces()).cmp(&(right, !other.replaces())));
        self.planned.dedup_by(|(inner, _), (outer, edit)| edit.replaces() && inner.starts_with(outer));
        if self.planned.is_empty() {
            return;
        }
        entry.end_key_seal();
        let mut later = self.planned.iter().map(|(place, edit)| later_end_ms(entry, place, edit.replaces()));
        if later.all(|end_ms| end_ms.is_none()) {
            return Self::make(self.planned, entry, counts);
        }
        let timed = self.planned.into_iter().map(|it| (later_end_ms(entry, &it.0, it.1.replaces()), it));
        for (end_ms, planned) in timed.into_group_map().into_iter().sorted_by_key(|(end_ms, _)| *end_ms) {
            entry.write_outlasting(end_ms, |entry| Self::make(planned, entry, counts));
        }
    }

    fn make(mut planned: Vec<(Place, Edit)>, entry: &mut Entry, counts: &mut Counts) {
        if let Some(unit) = entry.unit(UNIT) {
            for (place, edit) in planned.iter_mut().filter(|(_, edit)| edit.replaces()) {
                edited_under(unit, place).into_iter().for_each(|name| edit.cover(name));
            }
        }
        // All is read before the first write, so that the key can make its changes in one pass.
        // What only adds hides no expired text. It leaves the edits of that text's arrays, or they would return unedited.
        let has_expired = entry.has_expired_data();
        let had_text = has_expired && entry.unit(UNIT).is_some_and(|unit| unit.find(&Role::Assigned.at(&[])).is_ok());
        let replacing = planned.iter().filter(|(_, edit)| edit.replaces() && !(has_expired && edit.only_adds()));
        clear(entry, replacing.map(|(place, edit)| (&place[..], edit.spared())));
        let increments = planned.iter().filter_map(|(place, edit)| Some((&place[..], edit.amount()?)));
        if increments.clone().next().is_some() {
            number::increment_all(entry, UNIT, increments);
        }
        for (place, edit) in planned {
            if edit.replaces() {
                counts.forget(&place);
            }
            match edit {
                Edit::Assign { order, over, text } => {
                    put_value(entry, &Role::Assigned.at(&place), order, over.as_ref(), &text)
                }
                Edit::Build(pieces) => pieces.iter().for_each(|piece| piece.put(entry)),
                Edit::Remove { hidden_names } => {
                    let marker = Role::Absent.at(&place);
                    if had_text || (has_expired && !place.is_empty()) {
                        entry.remove_ended(UNIT, &place, &marker);
                    }
                    if !hidden_names.is_empty() {
                        entry.put(UNIT, &marker, 0, hidden_names.into());
                    }
                }
                Edit::Insert { opening, texts } => {
                    counts.change(&place, |length| length + texts.len() as u64);
                    let names: Vec<_> = texts.iter().map(|_| entry.fresh_name()).collect();
                    for (place, text) in opening.places(&place, &names).iter().zip(&texts) {
                        put_value(entry, &Role::Added.at(place), 0, None, text);
                    }
                }
                Edit::Increment(_) => {}
                Edit::Mark(role) => entry.put(UNIT, &role.at(&place), 0, Blob::default()),
            }
        }
    }
}

impl Edit {
    /// Whether it takes away what was at and under its place.
    fn replaces(&self) -> bool {
        matches!(self, Self::Assign { .. } | Self::Build(_) | Self::Remove { .. })
    }

    /// Has it replace a member in one more text.
    fn cover(&mut self, text: Name) {
        let over = match self {
            Self::Assign { over, .. } => over.as_mut(),
            Self::Build(pieces) => pieces[0].over.as_mut(),
            Self::Remove { hidden_names } if !hidden_names.as_chunks::<NAME_BYTES>().0.contains(&text) => {
                return hidden_names.extend(text);
            }
            _ => None,
        };
        over.into_iter().filter(|over| !over.contains(&halves_of(text))).for_each(|over| over.push(halves_of(text)));
    }

    /// Whether it builds an object where nothing shows.
    fn only_adds(&self) -> bool {
        matches!(self, Self::Build(pieces) if pieces[0].text.is_none())
    }

    fn amount(&self) -> Option<&Amount> {
        if let Self::Increment(amount) = self { Some(amount) } else { None }
    }

    /// The parts of its own place that it does not take away.
    fn spared(&self) -> &'static [Role] {
        match self {
            Self::Remove { .. } => &[],
            _ if self.only_adds() => &[Role::Absent],
            _ => SPARED_BY_ASSIGNMENT,
        }
    }
}

impl Piece {
    fn put(&self, entry: &mut Entry) {
        match &self.text {
            Some(text) => put_value(entry, &Role::Assigned.at(&self.place), self.order, self.over.as_ref(), text),
            None => {
                // It has taken the place of the edits of texts that lost, and one of those may yet show.
                if let Some(over) = self.over.as_ref().filter(|over| !over.is_empty()) {
                    let names = Vec::from_iter(over.iter().flat_map(|(actor, count)| name_from(*actor, *count)));
                    entry.put(UNIT, &Role::Absent.at(&self.place), 0, names.into());
                }
                entry.put(UNIT, &Role::Kept.at(&self.place), 0, payload::encode(&self.order));
            }
        }
    }
}

/// An assignment replaces its own part anyway, an added element stays one, and what was deleted must stay so.
const SPARED_BY_ASSIGNMENT: &[Role] = &[Role::Assigned, Role::Added, Role::Absent];

/// Replaces all that this cell has seen at and under a place.
pub fn assign(entry: &mut Entry, place: &[u8], order: u64, text: &[u8]) {
    // What deleted numbers have left lies behind the seal, and must be reset like the rest.
    entry.end_key_seal();
    let end_ms = later_end_ms(entry, place, true);
    entry.write_outlasting(end_ms, |entry| {
        clear(entry, [(place, SPARED_BY_ASSIGNMENT)]);
        put_value(entry, &Role::Assigned.at(place), order, None, text);
    });
}

/// When the last of the texts under an edit ends, if that is after the key's deadline.
fn later_end_ms(entry: &mut Entry, place: &[u8], replaces: bool) -> Option<u64> {
    entry.begin_write();
    let expiry = entry.expiry()?;
    expiry.later_end_ms(texts_under(entry.unit(UNIT)?, place, replaces))
}

fn put_value(entry: &mut Entry, part: &[u8], order: u64, over: Option<&Names>, text: &[u8]) {
    let (time_ms, payload) = (entry.hybrid_time_ms(), Value::encode(order, over, text, || entry.fresh_name()));
    entry.put(UNIT, part, time_ms, payload);
}

/// Removes what is at and under sorted places, of which none is under another, but for some of each place's own parts.
fn clear<'a>(entry: &mut Entry, places: impl IntoIterator<Item = (&'a [u8], &'a [Role])>) {
    let mut places = places.into_iter().peekable();
    let Some(unit) = places.peek().and_then(|_| entry.unit(UNIT)) else { return };
    let numbers = number::number_parts(unit);
    let (mut names, mut numbered) = (Vec::new(), Vec::new());
    for (place, spared) in places {
        let parts = parts_under(&unit.parts[..unit.parts.len() - numbers.len()], place).iter();
        let is_spared = |name: &Blob| spared.iter().any(|role| name[place.len()..] == [END, *role as u8]);
        names.extend(parts.map(|part| &part.name).filter(|name| !is_spared(name)).cloned());
        numbered.extend((!number::parts_under(numbers, place).is_empty()).then_some(place));
    }
    names.iter().rev().for_each(|name| entry.remove(UNIT, name));
    if !numbered.is_empty() {
        number::reset(entry, UNIT, &numbered);
    }
}
