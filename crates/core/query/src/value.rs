//! One value in a row of an answer.

use std::cmp::Ordering;

use cellmesh_crdt::Blob;
use cellmesh_resp::{Reply, format_double};
use serde::{Deserialize, Serialize};

/// Any number but NaN. There is only one zero.
pub(crate) fn parse_number(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse::<f64>().ok().filter(|number| !number.is_nan()).map(|number| number + 0.0)
}

/// The text that a JSON string spells, if it is one.
pub(crate) fn json_string(json: &Blob) -> Option<Blob> {
    let inside = json.strip_prefix(b"\"")?.strip_suffix(b"\"")?;
    match inside.contains(&b'\\') {
        true => serde_json::from_slice::<String>(json).ok().map(Blob::from),
        false => Some(json.slice(1..=inside.len())),
    }
}

/// Numbers come before texts, and both before what is absent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Value {
    Number(f64),
    Text(Blob),
    Absent,
}

impl Value {
    pub fn as_number(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Text(text) => parse_number(text),
            Self::Absent => None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Text(text) = self { text.len() } else { 0 }
    }
}

impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Number(left), Self::Number(right)) => left.total_cmp(right),
            (Self::Text(left), Self::Text(right)) => (**left).cmp(right),
            (Self::Absent, Self::Absent) => Ordering::Equal,
            (Self::Number(_), _) | (_, Self::Absent) => Ordering::Less,
            (_, Self::Number(_)) | (Self::Absent, _) => Ordering::Greater,
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl From<Value> for Reply {
    fn from(value: Value) -> Self {
        match value {
            Value::Number(number) => Self::bulk(format_double(number)),
            Value::Text(text) => Self::Bulk(text),
            Value::Absent => Self::Null,
        }
    }
}
