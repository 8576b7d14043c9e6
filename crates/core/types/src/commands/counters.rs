//! Increments of strings and hash fields.

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::{Reply, parse_integer};
use itertools::Itertools;

use crate::arguments::{Args, integer};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index;
use crate::kind::{Kind, STRING_UNIT};
use crate::number::{self, Amount, LongDouble, WHOLE_UNIT};
use crate::value::{self, Text};

/// With more parts than this, remembering a counter's value costs less than adding its runs up again.
const UNCACHED_PARTS_MAX: usize = 4;

pub(super) fn add_to_string(entry: &mut Entry, step: i64) -> Outcome {
    entry.expect(Kind::String)?;
    add_integer(entry, STRING_UNIT, step, Failure::NOT_INTEGER)
}

pub(super) fn subtract_from_string(entry: &mut Entry, args: Args) -> Outcome {
    add_to_string(entry, integer(args[0])?.checked_neg().ok_or(Failure::new("ERR decrement would overflow"))?)
}

pub(super) fn add_to_field(entry: &mut Entry, args: Args) -> Outcome {
    let step = integer(args[1])?;
    entry.expect(Kind::Hash)?;
    add_integer(entry, &Kind::Hash.unit_name(args[0]), step, Failure::new("ERR hash value is not an integer"))
}

pub(super) fn add_float_to_string(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::String)?;
    let step = LongDouble::parse(args[0]).ok_or(Failure::NOT_FLOAT)?;
    add_float(entry, STRING_UNIT, step, Failure::NOT_FLOAT)
}

pub(super) fn add_float_to_field(entry: &mut Entry, args: Args) -> Outcome {
    let step = LongDouble::parse(args[1]).ok_or(Failure::NOT_FLOAT)?;
    if !step.is_finite() {
        return Err(Failure::new("ERR value is NaN or Infinity"));
    }
    entry.expect(Kind::Hash)?;
    add_float(entry, &Kind::Hash.unit_name(args[0]), step, Failure::new("ERR hash value is not a float"))
}

fn add_integer(entry: &mut Entry, unit_name: &[u8], step: i64, not_integer: Failure) -> Outcome {
    let old = match read(entry, unit_name) {
        None => Some(0),
        Some(Text::Plain(text)) => parse_integer(&text).map(i128::from),
        Some(Text::Counter(amount)) => amount.to_i128(),
    };
    // A sum that merging took beyond 64 bits can be stepped back into range.
    let Some(old) = old.filter(|old| i64::try_from(*old).is_ok() || has_several_writers(entry, unit_name)) else {
        return Err(not_integer);
    };
    let Ok(new) = i64::try_from(old.saturating_add(step.into())) else {
        let overflow = Failure::new("ERR increment or decrement would overflow");
        return Err(if i64::try_from(old).is_ok() { overflow } else { not_integer });
    };
    add(entry, unit_name, &step.into(), new.into());
    Ok(new.into())
}

fn has_several_writers(entry: &mut Entry, unit_name: &[u8]) -> bool {
    let versions = entry.unit(unit_name).into_iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions);
    !versions.map(|version| version.dot.actor).all_equal()
}

fn add_float(entry: &mut Entry, unit_name: &[u8], step: LongDouble, not_float: Failure) -> Outcome {
    let old_text = read(entry, unit_name).map_or_else(|| "0".into(), Text::into_bytes);
    let new = (LongDouble::parse(&old_text).ok_or(not_float)? + step).printed();
    let new = new.ok_or(Failure::new("ERR increment would produce NaN or Infinity"))?;
    Ok(Reply::Bulk(bring_to(entry, unit_name, &old_text, new)))
}

/// Adds the exact step from a float's text to a new value, and returns that value's text.
pub(super) fn bring_to(entry: &mut Entry, unit_name: &[u8], old_text: &[u8], new: Amount) -> Blob {
    let new_text = Text::Counter(new.clone()).into_bytes();
    match Amount::parse(old_text) {
        Some(old) => add(entry, unit_name, &(&new - &old), new),
        // Hexadecimal text takes no increments on top.
        None => value::assign(entry, unit_name, new_text.clone()),
    }
    new_text
}

/// A string or a field. A counter with many writers is not added up again until it changes.
fn read(entry: &mut Entry, unit_name: &[u8]) -> Option<Text> {
    remembered(entry, unit_name).map(Text::Counter).or_else(|| entry.read(unit_name, Text::read))
}

/// The same for a command that only reads, and so must remember the sum itself.
pub(super) fn text(entry: &mut Entry, unit_name: &[u8]) -> Option<Blob> {
    let text = remembered(entry, unit_name).map(Text::Counter).or_else(|| {
        let text = entry.read(unit_name, Text::read)?;
        if let Text::Counter(amount) = &text {
            remember(entry, unit_name, amount.clone());
        }
        Some(text)
    });
    text.map(Text::into_bytes)
}

fn remembered(entry: &mut Entry, unit_name: &[u8]) -> Option<Amount> {
    let (name, amount) = index::existing(entry.shown())?.counter.as_deref()?;
    (**name == *unit_name).then(|| amount.clone())
}

fn add(entry: &mut Entry, unit_name: &[u8], step: &Amount, new: Amount) {
    number::increment(entry, unit_name, WHOLE_UNIT, step);
    remember(entry, unit_name, new);
}

fn remember(entry: &mut Entry, unit_name: &[u8], amount: Amount) {
    if !entry.has_expired_data() && entry.unit(unit_name).is_some_and(|unit| unit.parts.len() > UNCACHED_PARTS_MAX) {
        index::of(entry.shown()).counter = Some(Box::new((unit_name.into(), amount)));
    }
}
