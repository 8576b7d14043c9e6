//! The commands on numbers, strings and booleans: `JSON.NUMINCRBY`, `NUMMULTBY`, `STRAPPEND`, `STRLEN` and `TOGGLE`.

use cellmesh_resp::Reply;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::canonical::{Canonical, spell};
use super::edit::Edits;
use super::node::Node;
use super::optional_path;
use super::text::{self, Shape};
use super::visit::{parse_path, parse_value, read_each, refusal, write_each};
use crate::arguments::Args;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};

/// `JSON.NUMINCRBY key path number`
pub fn increment(entry: &mut Entry, args: Args) -> Outcome {
    calculate(entry, args, i128::checked_add, |left, right| left + right, Edits::increment_to)
}

/// `JSON.NUMMULTBY key path number`. Products do not add up, so the result is an assignment.
pub fn multiply(entry: &mut Entry, args: Args) -> Outcome {
    calculate(entry, args, i128::checked_mul, |left, right| left * right, Edits::assign)
}

fn calculate(
    entry: &mut Entry,
    args: Args,
    on_integers: fn(i128, i128) -> Option<i128>,
    on_floats: fn(f64, f64) -> f64,
    write: fn(&mut Edits, &Node<'_>, &Canonical) -> Outcome<()>,
) -> Outcome {
    let (path, operand) = (parse_path(args[0])?, parse_value(args[1])?.text);
    if !Shape::of(&operand).is_number() {
        return Err(Failure::new("ERR bad input number"));
    }
    let reply = write_each(entry, &path, Shape::Float, |number, edits| {
        let result = if number.shape() == Shape::Integer && Shape::of(&operand) == Shape::Integer {
            let start: i128 = decode(number.own_text())?;
            // A sum that merging took past 64 bits can still be changed.
            let is_sum = number.sum.is_some();
            let fits = |result: &i128| i64::try_from(*result).is_ok() || (is_sum && i64::try_from(start).is_err());
            scalar(
                &on_integers(start, decode(&operand)?)
                    .filter(fits)
                    .ok_or_else(|| Failure::new("ERR numeric overflow"))?,
            )
        } else {
            let result =
                Some(on_floats(decode(number.own_text())?, decode(&operand)?)).filter(|float| float.is_finite());
            scalar(&result.ok_or_else(|| Failure::new("ERR result is not a number"))?)
        };
        write(edits, number, &result).map(|()| Reply::bulk(&result.text))
    })?;
    let Reply::Array(results) = &reply else {
        let numbers = Reply::Array(vec![as_number(&reply)]);
        return Ok(Reply::ByProtocol(Box::new([reply, numbers])));
    };
    let mut json = Vec::new();
    text::write_list(*b"[]", results, &mut json, |result, out| out.extend(result.as_bytes().unwrap_or(b"null")));
    Ok(Reply::ByProtocol(Box::new([Reply::bulk(json), Reply::Array(results.iter().map(as_number).collect())])))
}

/// RESP3 clients expect results as numbers, not as JSON text.
fn as_number(result: &Reply) -> Reply {
    let Some(json) = result.as_bytes() else { return Reply::Null };
    match Shape::of(json) {
        Shape::Integer => {
            decode(json).map_or_else(|_| Reply::BigInteger(String::from_utf8_lossy(json).into()), Reply::Integer)
        }
        _ => decode(json).map_or(Reply::Null, Reply::Double),
    }
}

/// `JSON.STRAPPEND key [path] json-string`. The result is an assignment.
pub fn append(entry: &mut Entry, args: Args) -> Outcome {
    let (path, suffix) = args.split_at(args.len() - 1);
    let (path, suffix) = (parse_path(optional_path(path)?)?, decode::<String>(suffix[0])?);
    write_each(entry, &path, Shape::String, |string, edits| {
        let longer = decode::<String>(string.text)? + &suffix;
        edits.assign(string, &scalar(&longer)).map(|()| Reply::count(longer.len()))
    })
}

/// `JSON.STRLEN key [path]`, in bytes.
pub fn length(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::String, |string| {
        Ok(decode::<String>(string.text).map_or(Reply::Null, |string| Reply::count(string.len())))
    })
}

/// `JSON.TOGGLE key [path]`
pub fn toggle(entry: &mut Entry, args: Args) -> Outcome {
    let path = parse_path(optional_path(args)?)?;
    write_each(entry, &path, Shape::Boolean, |boolean, edits| {
        let toggled = !decode::<bool>(boolean.text)?;
        edits.assign(boolean, &scalar(&toggled))?;
        Ok(if path.is_legacy { Reply::bulk(spell(&toggled)) } else { Reply::Integer(toggled.into()) })
    })
}

fn scalar(value: &impl Serialize) -> Canonical {
    Canonical { text: spell(value), depth: 0 }
}

fn decode<T: DeserializeOwned>(json: &[u8]) -> Outcome<T> {
    serde_json::from_slice(json).map_err(refusal)
}
