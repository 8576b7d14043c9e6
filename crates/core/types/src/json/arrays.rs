//! The commands on arrays: `JSON.ARRAPPEND`, `ARRINSERT`, `ARRPOP`, `ARRTRIM`, `ARRLEN` and `ARRINDEX`.

use cellmesh_resp::Reply;

use super::canonical::Canonical;
use super::optional_path;
use super::path::Path;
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
        edits.insert(array, [last.as_ref(), None], &values)?;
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
        let at = clamp_index(index, length) as i64;
        let [before, after] =
            [at - 1, at].map(|index| (0..length as i64).contains(&index).then(|| array.element(index))?);
        edits.insert(array, [before.as_ref(), after.as_ref()], &values)?;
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
        Ok(popped.inspect(|element| edits.remove(element)).map_or(Reply::Null, |element| Reply::bulk(element.json())))
    })
}

/// `JSON.ARRTRIM key path start stop`
pub fn trim(entry: &mut Entry, args: Args) -> Outcome {
    let (start, stop) = (integer(args[1])?, integer(args[2])?);
    write_each(entry, &parse_path(args[0])?, Shape::Array, |array, edits| {
        let elements = array.children();
        let kept = clamp_index(start, elements.len())..elements.len().min(clamp_index(stop, elements.len()) + 1);
        let dropped = elements.iter().enumerate().filter(|(index, _)| !kept.contains(index));
        dropped.for_each(|(_, element)| edits.remove(element));
        Ok(Reply::count(kept.len()))
    })
}

/// `JSON.ARRLEN key [path]`
pub fn length(entry: &mut Entry, args: Args) -> Outcome {
    read_each(entry, optional_path(args)?, Shape::Array, |array| Reply::count(array.length()))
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
        let elements = array.children();
        let stop = if stop == 0 { elements.len() } else { clamp_index(stop, elements.len()) };
        let is_wanted = |&index: &usize| is_same(&elements[index].json(), &wanted.text);
        (clamp_index(start, elements.len())..stop).find(is_wanted).map_or(Reply::Integer(-1), Reply::count)
    })
}
