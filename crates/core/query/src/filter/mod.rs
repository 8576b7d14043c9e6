//! Which keys a query wants.

mod parse;

use std::ops::RangeInclusive;

pub(crate) use self::parse::Context;
use crate::place::Circle;
use crate::record::{Record, Values};
use crate::schema::{Field, Schema};
use crate::text::{self, Pattern};
use crate::value::parse_number;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Filter {
    /// With none it wants every key.
    All(Vec<Filter>),
    Any(Vec<Filter>),
    Not(Box<Filter>),
    /// Some value of the field at this place passes.
    Test(usize, Test),
}

/// Texts are as [`Field::normal`] gives them.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Test {
    Tags(Vec<Pattern>),
    Word(Pattern),
    /// Two words or more, one after the other.
    Phrase(Vec<Pattern>),
    Numbers(RangeInclusive<f64>),
    Circle(Circle),
}

impl Test {
    /// Reads two bounds. One that starts with `(` is left out.
    pub fn between(low: &[u8], high: &[u8]) -> Option<Self> {
        let bound = |text: &[u8], inwards: fn(f64) -> f64| match text.strip_prefix(b"(") {
            Some(text) => parse_number(text).map(inwards),
            None => parse_number(text),
        };
        let range = bound(low, f64::next_up)?..=bound(high, f64::next_down)?;
        // No number lies beyond an infinity.
        let is_beyond = |text: &[u8], end: f64| text.strip_prefix(b"(").and_then(parse_number) == Some(end);
        let is_empty = is_beyond(low, f64::INFINITY) || is_beyond(high, f64::NEG_INFINITY);
        Some(Self::Numbers(if is_empty { f64::INFINITY..=f64::NEG_INFINITY } else { range }))
    }

    fn passes(&self, field: &Field, values: Values) -> bool {
        match self {
            Self::Numbers(range) => values.numbers().any(|number| range.contains(&number)),
            Self::Circle(circle) => values.places().any(|place| circle.contains(place)),
            Self::Word(pattern) => {
                values.texts().flat_map(text::words).any(|word| pattern.matches(&field.normal(word)))
            }
            Self::Tags(patterns) => {
                let tags = values.texts().flat_map(|value| text::tags(value, field.separator));
                tags.map(|tag| field.normal(tag)).any(|tag| patterns.iter().any(|pattern| pattern.matches(&tag)))
            }
            Self::Phrase(patterns) => values.texts().any(|value| {
                let words = Vec::from_iter(text::words(value).map(|word| field.normal(word)));
                words.windows(patterns.len()).any(|run| patterns.iter().zip(run).all(|(it, word)| it.matches(word)))
            }),
        }
    }
}

impl Filter {
    /// Whether it wants a key with these values, unless that depends on a field which is left out.
    ///
    /// `passed` is a part of it that is known to want the key.
    pub fn wants(&self, schema: &Schema, record: Record, passed: Option<&Self>) -> Option<bool> {
        let decided_by = |parts: &[Self], deciding: bool| {
            let mut outcome = Some(!deciding);
            for part in parts {
                match part.wants(schema, record, passed) {
                    Some(wants) if wants == deciding => return Some(deciding),
                    Some(_) => {}
                    None => outcome = None,
                }
            }
            outcome
        };
        match self {
            _ if passed.is_some_and(|passed| std::ptr::eq(passed, self)) => Some(true),
            Self::All(parts) => decided_by(parts, false),
            Self::Any(parts) => decided_by(parts, true),
            Self::Not(part) => part.wants(schema, record, passed).map(|wants| !wants),
            Self::Test(field, test) => Some(test.passes(&schema.fields[*field], record.field(*field)?)),
        }
    }

    /// How many comparisons it makes with each value at most.
    pub fn size(&self) -> usize {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().map(Self::size).sum::<usize>().max(1),
            Self::Not(part) => part.size(),
            Self::Test(_, Test::Tags(patterns) | Test::Phrase(patterns)) => patterns.len(),
            Self::Test(..) => 1,
        }
    }
}
