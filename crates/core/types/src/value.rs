//! What one unit shows: a string, a field, a score, a member or an edge.

use cellmesh_crdt::{Blob, Closing, Dot, Key, Unit, Version};

use crate::finals::is_sealed;
use crate::kind::Kind;
use crate::number::{self, Amount, WHOLE_UNIT};

/// The name of the part that holds a unit's assigned value.
pub(crate) const ASSIGNMENT: &[u8] = b"";

/// The version that shows among concurrent ones: the latest by hybrid time, and then by dot.
pub(crate) fn winner(versions: &[Version]) -> Option<&Version> {
    versions.iter().max_by_key(|version| (version.time_ms, version.dot))
}

/// The payload of the winning assignment.
pub(crate) fn assigned(unit: &Unit) -> Option<&Blob> {
    winner(unit.versions(ASSIGNMENT)).map(|version| &version.payload)
}

/// The place whose value a part replaces, if it is an assignment.
pub(crate) fn assigned_place<'a>(unit_name: &[u8], part: &'a [u8]) -> Option<&'a [u8]> {
    match unit_name == [Kind::Document.tag()] {
        true => crate::json::assigned_place(part),
        false => (part == ASSIGNMENT).then_some(WHOLE_UNIT),
    }
}

/// The writes that have replaced the value at a place, or one that holds it.
pub(crate) fn replacers(unit: &Unit, place: &[u8]) -> Vec<Dot> {
    match Kind::of(unit) == Some(Kind::Document) {
        true => crate::json::replacers(unit, place),
        false => unit.versions(ASSIGNMENT).iter().map(|version| version.dot).collect(),
    }
}

/// Whether a read would show anything of the unit, were its type the key's.
#[inline]
pub(crate) fn is_visible(unit: &Unit, closings: &[Closing]) -> bool {
    is_held(unit, closings) && !is_sealed(unit)
}

/// Whether it would, but for any seal.
pub(crate) fn is_held(unit: &Unit, closings: &[Closing]) -> bool {
    match Kind::of(unit) {
        None => false,
        Some(Kind::Document) => crate::json::is_visible(unit, closings),
        Some(Kind::Stock) => crate::stock::is_visible(unit, closings),
        Some(Kind::List) => crate::list::element(unit).is_some(),
        Some(Kind::Stream) => crate::stream::is_visible(unit),
        Some(_) => {
            unit.parts.first().is_some_and(|part| !number::is_number_part(part))
                || number::sum(unit, WHOLE_UNIT, closings).is_some()
        }
    }
}

/// The same for all of a key's units of one type. It need not read a large collection.
pub(crate) fn shows(key: &mut dyn Key, kind: Kind) -> bool {
    match kind {
        Kind::List => crate::list::length(key) > 0,
        Kind::Stream => crate::stream::exists(key),
        _ if kind.is_collection() => crate::index::count_up_to(key, kind, 1) > 0,
        _ => {
            let closings = key.closings();
            key.unit(&[kind.tag()]).is_some_and(|unit| is_visible(unit, &closings))
        }
    }
}

/// Replaces the value, and the increments on top of it.
pub(crate) fn assign(key: &mut dyn Key, unit_name: &[u8], payload: Blob) {
    let time_ms = key.hybrid_time_ms();
    key.put(unit_name, ASSIGNMENT, time_ms, payload);
    number::reset(key, unit_name, &[WHOLE_UNIT]);
}

/// The payload of an assignment that would show what this unit does.
pub(crate) fn plain(unit: &Unit, closings: &[Closing]) -> Option<Blob> {
    match Kind::of(unit)? {
        Kind::String | Kind::Hash => text(unit, closings),
        Kind::Document => crate::json::text_of(unit, closings),
        Kind::Ranked => score(unit, closings).map(encode_score),
        Kind::List => crate::list::element(unit).cloned(),
        Kind::Set | Kind::Graph | Kind::Stock | Kind::Stream => assigned(unit).filter(|_| !is_sealed(unit)).cloned(),
    }
}

/// A string or a hash field.
pub(crate) enum Text {
    /// As it was assigned.
    Plain(Blob),
    /// The assignment, if any, plus increments.
    Counter(Amount),
}

impl Text {
    pub(crate) fn read(unit: &Unit, closings: &[Closing]) -> Option<Self> {
        (!is_sealed(unit)).then_some(())?;
        let Some(sum) = number::sum(unit, WHOLE_UNIT, closings) else {
            return assigned(unit).cloned().map(Self::Plain);
        };
        let Some(text) = assigned(unit) else { return Some(Self::Counter(sum)) };
        Some(Amount::parse(text).map_or_else(|| Self::Plain(text.clone()), |base| Self::Counter(&base + &sum)))
    }

    pub(crate) fn into_bytes(self) -> Blob {
        match self {
            Self::Plain(bytes) => bytes,
            Self::Counter(amount) => match amount.to_i128() {
                Some(whole) => itoa::Buffer::new().format(whole).into(),
                None => amount.to_string().into(),
            },
        }
    }
}

/// The bytes of a string or a hash field.
pub(crate) fn text(unit: &Unit, closings: &[Closing]) -> Option<Blob> {
    Text::read(unit, closings).map(Text::into_bytes)
}

/// A member's score. An infinity hides any increments.
pub(crate) fn score(unit: &Unit, closings: &[Closing]) -> Option<f64> {
    (!is_sealed(unit)).then_some(())?;
    let sum = number::sum(unit, WHOLE_UNIT, closings);
    sum.and_then(|sum| plus_assigned_score(unit, &sum))
        .map_or_else(|| assigned_score(unit), |exact| Some(exact.to_f64()))
}

/// A member's score before it is rounded to a float: zero if there is none, and `None` for an infinity.
pub(crate) fn exact_score(unit: &Unit, closings: &[Closing]) -> Option<Amount> {
    if is_sealed(unit) {
        return Some(Amount::default());
    }
    plus_assigned_score(unit, &number::sum(unit, WHOLE_UNIT, closings).unwrap_or_default())
}

fn assigned_score(unit: &Unit) -> Option<f64> {
    decode_score(assigned(unit)?)
}

fn plus_assigned_score(unit: &Unit, sum: &Amount) -> Option<Amount> {
    Some(&Amount::from_f64(assigned_score(unit).unwrap_or(0.0))? + sum)
}

/// A whole score takes as few bytes as it needs, and any other takes the float's eight.
pub(crate) fn encode_score(score: f64) -> Blob {
    let whole = score as i64;
    let zigzag = ((whole << 1) ^ (whole >> 63)) as u64;
    let length = size_of::<u64>() - zigzag.leading_zeros() as usize / 8;
    if (whole as f64).to_bits() == score.to_bits() && length < size_of::<f64>() {
        Blob::new(&zigzag.to_le_bytes()[..length])
    } else {
        score.to_le_bytes().into()
    }
}

/// An [identity](crate::returned) may follow the float.
pub(crate) fn decode_score(payload: &[u8]) -> Option<f64> {
    let mut bytes = [0; size_of::<f64>()];
    let payload = &payload[..payload.len().min(bytes.len())];
    bytes[..payload.len()].copy_from_slice(payload);
    if payload.len() == bytes.len() {
        return Some(f64::from_le_bytes(bytes)).filter(|score| !score.is_nan());
    }
    let zigzag = i64::from_le_bytes(bytes);
    Some(((zigzag >> 1) ^ -(zigzag & 1)) as f64)
}
