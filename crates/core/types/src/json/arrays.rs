//! The commands on arrays: `JSON.ARRAPPEND`, `ARRINSERT`, `ARRPOP`, `ARRTRIM`, `ARRLEN` and `ARRINDEX`.

use cellmesh_resp::Reply;

use super::canonical::Canonical;
use super::node::Node;
use super::optional_path;
use super::path::Path;
use super::place::rank::{NEIGHBOURS, Opening};
use super::select::{clamp_index, is_same};
use super::text::Shape;
use super::visit::{parse_path, parse_value, read_each, write_each};
use crate::arguments::{Args, integer};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};

/// `JSON.ARRAPPEND key path json [json ...]`
pub fn append(entry: &mut Entry, args: Args) -> Outcome {
    let (path, values) = (parse_path(args[0])?, parse_values(&args[1..])?);
    write_each(entry, &path, Shape::Array, |array, edits| {
        let (length, last) = (array.length(), array.element(-1));
        edits.insert(array, Opening::between(last.as_ref().and_then(Node::step).as_slice(), &[]), &values)?;
        Ok(Reply::count(length + values.len()))
    })
}

/// `JSON.ARRINSERT key path index json [json ...]`
pub fn insert(entry: &mut Entry, args: Args) -> Outcome {
    let (path, index, values) = (parse_path(args[0])?, integer(args[1])?, parse_values(&args[2..])?);
    write_each(entry, &path, Shape::Array, |array, edits| {
        let length = array.length();
        if index.unsigned_abs() > length as u64 {
            return Err(Failure::new("ERR index out of bounds"));
        }
        let at = clamp_index(index, length);
        let first = at.saturating_sub(NEIGHBOURS);
        let neighbours = Vec::from_iter(array.slots_in(first..length.min(at + NEIGHBOURS)).map(|slot| slot.0));
        let (before, after) = neighbours.split_at(neighbours.len().min(at - first));
        edits.insert(array, Opening::between(before, after), &values)?;
        Ok(Reply::count(length + values.len()))
    })
}

fn parse_values(args: Args) -> Outcome<Vec<Canonical>> {
    args.iter().map(|json| parse_value(json)).collect()
}

/// `JSON.ARRPOP key [path [index]]`
pub fn pop(entry: &mut Entry, args: Args) -> Outcome {
    let (path, index) = match args {
        [] => (Path::DEFAULT, -1),
        [path] => (*path, -1),
        [path, index] => (*path, integer(index)?),
        _ => return Err(Failure::SYNTAX),
    };
    write_each(entry, &parse_path(path)?, Shape::Array, |array, edits| {
        let length = array.length();
        let popped = array.element(clamp_index(index, length).min(length.saturating_sub(1)) as i64);
        popped.map_or(Ok(Reply::Null), |element| edits.remove(&element).map(|()| Reply::bulk(element.json())))
    })
}

/// `JSON.ARRTRIM key path start stop`
pub fn trim(entry: &mut Entry, args: Args) -> Outcome {
    let (start, stop) = (integer(args[1])?, integer(args[2])?);
    write_each(entry, &parse_path(args[0])?, Shape::Array, |array, edits| {
        let length = array.length();
        let kept = clamp_index(start, length)..length.min(clamp_index(stop, length) + 1);
        for dropped in [0..kept.start, kept.end.max(kept.start)..length] {
            array.elements_in(dropped).try_for_each(|element| edits.remove(&element))?;
        }
        Ok(Reply::count(kept.len()))
    })
}

/// `JSON.ARRLEN key [path]`
pub fn length(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Array, |array| Ok(Reply::count(array.length())))
}

/// `JSON.ARRINDEX key path json [start [stop]]`. The stop is not searched, and 0 stands for the end.
pub fn index(entry: &mut Entry, args: Args) -> Outcome {
    let (start, stop) = match &args[2..] {
        [] => (0, 0),
        [start] => (integer(start)?, 0),
        [start, stop] => (integer(start)?, integer(stop)?),
        _ => return Err(Failure::SYNTAX),
    };
    let wanted = parse_value(args[1])?;
    read_each(entry, args[0], Shape::Array, |array| {
        let length = array.length();
        let (start, stop) = (clamp_index(start, length), if stop == 0 { length } else { clamp_index(stop, length) });
        let found = array.slots_in(start..stop).position(|slot| is_same(&array.json_of(slot), &wanted.text));
        Ok(found.map_or(Reply::Integer(-1), |offset| Reply::count(start + offset)))
    })
}
