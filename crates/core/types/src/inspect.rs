//! What the cluster commands report about a key: its type, the values that lost, and its size.

use cellmesh_crdt::{Actor, Blob, Closing, Key, Part, TALLIES, Unit, Version};
use cellmesh_resp::format_double;
use xxhash_rust::xxh3::Xxh3Default;

use crate::edge::{self, Edge};
use crate::entry::Entry;
use crate::erasure::ERASURE_UNIT;
use crate::expiry::EXPIRY_UNIT;
use crate::finals::is_sealed;
use crate::kind::{Kind, for_each_unit, member_of};
use crate::number::{self, Number, WHOLE_UNIT};
use crate::stream::entries::fields;
use crate::stream::id::Id;
use crate::value::{self, ASSIGNMENT, Text};
use crate::{expiry, json, list, once, stream};

/// The type that the key shows, unless it does not exist.
pub fn kind_of(key: &mut dyn Key) -> Option<Kind> {
    Entry::despite_loss(key, Entry::kind)
}

/// Whether [`kind_of`] may look at the payloads of this part, which is in one of a key's units.
pub fn kind_needs(units: &[Unit], unit: &Unit, part: &Part, clock_ms: u64) -> bool {
    let may_hide = |it: &Unit| match &*it.name {
        EXPIRY_UNIT => expiry::may_have_ended(it, clock_ms),
        name => name == ERASURE_UNIT,
    };
    let is_told_by_names = match Kind::of(unit) {
        Some(Kind::Document) => json::has_text(unit),
        Some(Kind::String | Kind::Hash | Kind::List) => !number::is_number_part(part),
        Some(Kind::Stream) => !stream::is_record(&unit.name),
        Some(Kind::Ranked | Kind::Set | Kind::Graph | Kind::Stock) | None => false,
    };
    !is_told_by_names || units.iter().any(may_hide)
}

/// The same for the time that the key has left.
pub fn time_left_needs(units: &[Unit], unit: &Unit, part: &Part, clock_ms: u64) -> bool {
    kind_needs(units, unit, part, clock_ms) || units.iter().any(|it| *it.name == *EXPIRY_UNIT)
}

/// Whether the key shows anything, or has conflicts that `DEL` clears.
pub fn needs_deleting(key: &mut dyn Key) -> bool {
    Entry::despite_loss(key, |entry| entry.exists() || entry.has_lost_edits() || entry.has_losers())
}

/// It differs after any change to what the key shows, and after an expiry, unless the key is just as it was.
pub fn fingerprint(key: &mut dyn Key) -> u64 {
    let mut hash = Xxh3Default::new();
    let mut add = |numbers: [u64; 2]| hash.update(numbers.map(u64::to_le_bytes).as_flattened());
    Entry::despite_loss(key, |entry| {
        if let Some(index) = entry.shown().index() {
            // A write raises its writer's number, and a removal lowers a tally.
            index.writers().dots().for_each(|dot| add([dot.actor.0, dot.sequence]));
            (0..TALLIES).for_each(|bit| add([0, index.tally(bit) as u64]));
        } else if entry.exists() {
            for_each_unit(entry, b"", |unit| {
                unit.parts.iter().flat_map(|part| &part.versions).for_each(|it| add([it.dot.actor.0, it.dot.sequence]));
            });
        }
    });
    hash.digest()
}

/// A value that was saved but does not show, an increment that is in doubt, or a write that ran twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The type that it was written as.
    pub kind: Kind,
    /// The field, the member, the JSON path, an entry's id or `from -> to`. It is empty for a string or a list.
    pub path: String,
    /// The value, with any bytes that are not UTF-8 replaced.
    pub value: String,
    /// Who wrote it.
    pub actor: Actor,
    /// Its hybrid time, or 0 for increments and set members, which carry none.
    pub time_ms: u64,
}

impl Conflict {
    pub(crate) fn new(kind: Kind, path: String, value: String, version: &Version) -> Self {
        Self { kind, path, value, actor: version.dot.actor, time_ms: version.time_ms }
    }
}

/// The concurrent values that lost, in the order of their units.
pub fn conflicts(key: &mut dyn Key) -> Vec<Conflict> {
    let is_kept_in_doubt = expiry::kept_in_doubt(key);
    Entry::with(key, |entry| {
        let (shown, closings, mut conflicts) = (entry.kind(), entry.closings(), Vec::new());
        entry.lift_veil();
        for_each_unit(entry, b"", |unit| match Kind::of(unit) {
            None => {}
            Some(Kind::Stream) if stream::is_record(&unit.name) => {}
            Some(Kind::Document) => conflicts.extend(json::conflicts(unit, shown == Some(Kind::Document), &closings)),
            Some(Kind::Stock) => {
                let overdrafts = crate::stock::overdrafts(unit, &closings).into_iter();
                conflicts.extend(
                    overdrafts.map(|(cell, amount, version)| Conflict::new(Kind::Stock, cell, amount, version)),
                );
            }
            Some(kind) => {
                let lost = lost_values(kind, unit, Some(kind) == shown && !is_sealed(unit), &closings).into_iter();
                conflicts.extend(lost.map(|(version, value)| Conflict::new(kind, path(kind, unit), value, version)));
                conflicts.extend(once::reruns(unit, path));
                conflicts.extend(number::counts_of_windows(unit, &is_kept_in_doubt).into_iter().map(|(run, count)| {
                    Conflict::new(kind, path(kind, unit), format!("up to {count} may have expired"), run)
                }));
            }
        });
        conflicts
    })
}

fn lost_values<'a>(kind: Kind, unit: &'a Unit, is_shown: bool, closings: &'a [Closing]) -> Vec<(&'a Version, String)> {
    let (assignments, shown_payload) = match kind {
        Kind::List => (list::rivals(unit), list::element(unit)),
        _ => (unit.versions(ASSIGNMENT), value::assigned(unit)),
    };
    let is_same = |left: &Blob, right: &Blob| left == right || (kind == Kind::Stream && fields(left) == fields(right));
    let shows = |version: &Version| is_shown && shown_payload.is_some_and(|shown| is_same(shown, &version.payload));
    let losers = assignments.iter().filter(|version| !shows(version));
    let mut lost: Vec<_> = losers.map(|version| (version, describe(kind, unit, version))).collect();

    let takes_increments = match kind {
        Kind::Ranked => value::exact_score(unit, closings).is_some(),
        _ => !matches!(Text::read(unit, closings), Some(Text::Plain(_))),
    };
    let number = Number::read(unit, WHOLE_UNIT, closings);
    let mut increments: Vec<_> = number.doubted().collect();
    if !(is_shown && takes_increments) {
        increments.retain(|doubted| !number.counted().any(|counted| counted == *doubted));
        increments.extend(number.counted());
    }
    lost.extend(increments.into_iter().map(|(version, worth)| (version, worth.to_string())));
    lost
}

/// The field, the member or `from -> to` that the unit with this name holds. It is empty for any other unit.
pub fn path_of(unit_name: &Blob) -> String {
    Kind::named(unit_name).map(|kind| path(kind, &Unit::named(unit_name.clone()))).unwrap_or_default()
}

fn path(kind: Kind, unit: &Unit) -> String {
    match edge::ends(unit).filter(|_| kind == Kind::Graph) {
        Some(ends) => format!("{} -> {}", readable(&ends.from), readable(&ends.to)),
        None if kind == Kind::Stream && !stream::is_record(&unit.name) => Id::ending(&unit.name).to_string(),
        None if kind.is_sequence() => String::new(),
        None => readable(&member_of(unit)),
    }
}

fn describe(kind: Kind, unit: &Unit, version: &Version) -> String {
    match kind {
        Kind::String | Kind::Hash | Kind::Document | Kind::Stock | Kind::List => readable(&version.payload),
        Kind::Stream => stream::portable::fields_text(&version.payload),
        Kind::Set => readable(&member_of(unit)),
        Kind::Ranked => value::decode_score(&version.payload).map(format_double).unwrap_or_default(),
        Kind::Graph => Edge::decode(version).map_or_else(String::new, |Edge { weight, json }| match json {
            Some(json) => format!("{} {}", format_double(weight), readable(json)),
            None => format_double(weight),
        }),
    }
}

fn readable(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// The size of a key's items, before the store compresses them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyInfo {
    /// Members' names and assigned values.
    pub value_bytes: usize,
    /// Everything else: dots, times, lengths, the parts of numbers, and deadlines.
    pub metadata_bytes: usize,
}

/// Measures all that this cell keeps of a key, shown or not, given the size that each unit is stored in.
pub fn key_info(key: &mut dyn Key, stored_bytes: impl Fn(&Unit) -> usize) -> KeyInfo {
    let mut info = KeyInfo::default();
    for_each_unit(key, b"", |unit| {
        let mut plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part)).peekable();
        let is_value = Kind::of(unit).is_some()
            && !stream::is_record(&unit.name)
            && (plain_parts.peek().is_some() || value::is_visible(unit, &[]));
        let payloads = plain_parts.map(|part| match Kind::of(unit) {
            Some(Kind::Document) => json::text_bytes(part),
            _ => value::winner(&part.versions).map_or(0, |winner| winner.payload.len()),
        });
        let value_bytes = if is_value { member_of(unit).len() + payloads.sum::<usize>() } else { 0 };
        info.value_bytes += value_bytes;
        info.metadata_bytes += stored_bytes(unit) - value_bytes;
    });
    info
}

/// The bytes of all names and payloads of a key, and of the dots and times that go with them.
pub(crate) fn size_of_key(key: &mut dyn Key) -> usize {
    const VERSION_BYTES: usize = 24;
    let mut bytes = 0;
    for_each_unit(key, b"", |unit| {
        bytes +=
            unit.content_bytes() + unit.parts.iter().map(|part| part.versions.len() * VERSION_BYTES).sum::<usize>();
    });
    bytes
}
