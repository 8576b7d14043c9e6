//! A key's *record*: its values of an index's fields, and for how long they hold.
//!
//! A *summary* is a record that leaves out long fields. Entries carry one, so that most hits are judged, sorted and summed
//! with no further read.
//!
//! ```text
//! record   standing  field…
//! field    0 if it is left out, or else its length plus one, and its values
//! value    a number (8), a longitude and a latitude (8, 8), or a text after its length
//! ```

use cellmesh_crdt::Blob;
use cellmesh_resp::format_double;
use cellmesh_types::{Found, Prospect};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::place::Place;
use crate::schema::{FieldType, Schema};
use crate::value::{Value, json_string, parse_number};

/// What the fields in a summary take at most.
const SUMMARY_BYTES_MAX: usize = 96;

/// What a record's values say of its key. The order of the variants is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// They are the key's.
    Lasting,
    /// They are the key's before this time, and then it is gone.
    EndsAt(u64),
    /// They are the key's before this time. Then it has some of them, or is gone.
    ChangesAt(u64),
    /// The key may have any.
    Unknown,
}

impl Standing {
    pub fn of(prospect: &Prospect) -> Self {
        match prospect.certain_before_ms {
            u64::MAX => Self::Lasting,
            time_ms if prospect.ends_then => Self::EndsAt(time_ms),
            time_ms => Self::ChangesAt(time_ms),
        }
    }

    /// Whether the key has the record's values or is gone, unless only a read can tell.
    #[inline]
    pub fn holds_at(self, clock_ms: u64) -> Option<bool> {
        match self {
            Self::Lasting => Some(true),
            Self::EndsAt(time_ms) => Some(clock_ms < time_ms),
            Self::ChangesAt(time_ms) => (clock_ms < time_ms).then_some(true),
            Self::Unknown => None,
        }
    }
}

fn put(bytes: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    postcard::to_io(value, bytes).expect("writing to memory cannot fail");
}

#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// [`take`], and quicker for the usual short length. A query reads several for each entry.
#[inline]
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    if *bytes.first()? < 0x80 { bytes.split_off_first().map(|length| usize::from(*length)) } else { take(bytes) }
}

/// Appends a hash's field or a JSON string, unless it is of the wrong kind.
fn put_text(of_type: FieldType, text: &[u8], values: &mut Vec<u8>) {
    match of_type {
        FieldType::Tag | FieldType::Text => put(values, text),
        FieldType::Numeric => parse_number(text).iter().for_each(|number| put(values, number)),
        FieldType::Geo => Place::parse(text).iter().for_each(|place| put(values, &(place.longitude, place.latitude))),
    }
}

fn put_scalar(of_type: FieldType, json: &Blob, values: &mut Vec<u8>) {
    match (of_type, json.first()) {
        (FieldType::Numeric, Some(b'-' | b'0'..=b'9')) | (FieldType::Tag, Some(b't' | b'f')) => {
            put_text(of_type, json, values)
        }
        (FieldType::Numeric, _) => {}
        _ => json_string(json).iter().for_each(|text| put_text(of_type, text, values)),
    }
}

/// An array stands for its elements.
fn put_json(of_type: FieldType, json: &Blob, values: &mut Vec<u8>) {
    match json.starts_with(b"[").then(|| serde_json::from_slice::<Vec<&RawValue>>(json)) {
        Some(elements) => elements.iter().flatten().for_each(|it| put_scalar(of_type, &it.get().into(), values)),
        None => put_scalar(of_type, json, values),
    }
}

/// A record or a summary.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub standing: Standing,
    fields: &'a [u8],
}

impl<'a> Record<'a> {
    /// The record with the values of all these choices.
    pub fn encode(schema: &Schema, standing: Standing, choices: &[Found]) -> Vec<u8> {
        let (mut record, mut values) = (Vec::with_capacity(128), Vec::with_capacity(64));
        put(&mut record, &standing);
        for (at, field) in schema.fields.iter().enumerate() {
            for found in choices.iter().filter_map(|choice| choice.get(at)).flatten() {
                match schema.is_json {
                    true => put_json(field.of_type, found, &mut values),
                    false => put_text(field.of_type, found, &mut values),
                }
            }
            put(&mut record, &(values.len() + 1));
            record.append(&mut values);
        }
        record
    }

    /// There is none in an entry that carries no summary.
    #[inline]
    pub fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        match bytes {
            [0, fields @ ..] => Some(Self { standing: Standing::Lasting, fields }),
            _ => Some(Self { standing: take(&mut bytes)?, fields: bytes }),
        }
    }

    /// The values of each field, unless it is left out.
    #[inline]
    pub fn fields(self) -> impl Iterator<Item = Option<Values<'a>>> {
        let mut rest = self.fields;
        std::iter::from_fn(move || {
            Some(take_length(&mut rest)?.checked_sub(1).and_then(|it| rest.split_off(..it)).map(Values))
        })
    }

    #[inline]
    pub fn field(self, at: usize) -> Option<Values<'a>> {
        let mut fields = self.fields();
        for _ in 0..at {
            fields.next()?;
        }
        fields.next()?
    }

    /// Sortable fields have the first claim on its room, and other texts have none.
    pub fn summary(self, schema: &Schema) -> Vec<u8> {
        let fields = || schema.fields.iter().zip(self.fields().flatten());
        let fits =
            |room: &mut usize, values: Values| room.checked_sub(values.0.len()).map(|left| *room = left).is_some();
        let [mut sortable_room, mut other_room] = [SUMMARY_BYTES_MAX; 2];
        fields().filter(|(field, _)| field.is_sortable).for_each(|(_, values)| _ = fits(&mut other_room, values));
        let mut summary = Vec::with_capacity(SUMMARY_BYTES_MAX);
        put(&mut summary, &self.standing);
        for (field, values) in fields() {
            let is_kept = match field.is_sortable {
                true => fits(&mut sortable_room, values),
                false => field.of_type != FieldType::Text && fits(&mut other_room, values),
            };
            put(&mut summary, &if is_kept { values.0.len() + 1 } else { 0 });
            summary.extend_from_slice(if is_kept { values.0 } else { &[] });
        }
        summary
    }
}

/// Those of one field.
#[derive(Clone, Copy)]
pub(crate) struct Values<'a>(&'a [u8]);

impl<'a> Values<'a> {
    pub fn texts(mut self) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || take_length(&mut self.0).and_then(|length| self.0.split_off(..length)))
    }

    pub fn numbers(self) -> impl ExactSizeIterator<Item = f64> {
        self.0.as_chunks().0.iter().map(|bytes| f64::from_le_bytes(*bytes))
    }

    pub fn places(mut self) -> impl Iterator<Item = Place> {
        std::iter::from_fn(move || take(&mut self.0)).map(|(longitude, latitude)| Place { longitude, latitude })
    }

    /// What the field is sorted, grouped and summed by.
    #[inline]
    pub fn first(self, of_type: FieldType) -> Value {
        let spelled = |place: Place| format!("{},{}", format_double(place.longitude), format_double(place.latitude));
        let first = match of_type {
            FieldType::Tag | FieldType::Text => self.texts().next().map(|text| Value::Text(text.into())),
            FieldType::Numeric => self.numbers().next().map(Value::Number),
            FieldType::Geo => self.places().next().map(|place| Value::Text(spelled(place).into())),
        };
        first.unwrap_or(Value::Absent)
    }
}
