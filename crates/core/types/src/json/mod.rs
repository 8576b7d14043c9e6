//! JSON documents: one version for the whole text, plus one part for each place that was edited since.
//!
//! Nothing is kept decoded, though a [finished] text may be. A command walks the stored text only along its path, and lays the edits over what it
//! finds there. Edits are never written back into the text, because that would be a new write that beats concurrent
//! ones. [`stored::Role`] lists the parts, and `docs/documents.md` has the rules.

mod arrays;
mod canonical;
mod chosen;
mod conflicts;
mod counts;
mod edit;
mod finished;
mod live_texts;
mod meter;
mod node;
mod path;
mod pattern;
pub(crate) mod place;
mod read;
pub(crate) mod saved;
mod scalars;
mod select;
mod stored;
#[cfg(test)]
mod tests;
mod text;
mod visit;
mod write;

use cellmesh_crdt::{Blob, Closing, Part, Unit};

pub(crate) use self::chosen::DocumentPaths;
pub(crate) use self::conflicts::{conflicts, shown_edits};
pub(crate) use self::counts::Counts;
pub(crate) use self::finished::Finished;
pub(crate) use self::live_texts::{LiveTexts, hiding, replacers};
pub(crate) use self::path::{has_filter, has_filter_or_rank};
use self::stored::Document;
use crate::Kind;
use crate::arguments::{self, Args};
use crate::command::{Command, KeyLayout};
use crate::entry::Entry;
use crate::failure::Outcome;

/// A document is one unit, so that no replica ever holds an edit without the text that it was made on.
const UNIT: &[u8] = &[Kind::Document.tag()];

/// A path with many matches multiplies a reply or a write. Neither may pass the size of the largest request.
const BYTES_MAX: usize = 256 << 20;

/// Whether the part says that a place was deleted or cleared.
pub(crate) fn is_trace(part: &Part) -> bool {
    use stored::Role::{Absent, Assigned, Kept};
    let is_cleared = |version| stored::Value::decode(version).is_some_and(|it| matches!(it.text, b"{}" | b"[]" | b"0"));
    Absent.is_of(part) || Kept.is_of(part) || (Assigned.is_of(part) && part.versions.iter().all(is_cleared))
}

pub(crate) const COMMANDS: &[Command] = &[
    Command::read("json.get", -2, read::get),
    Command::read_many("json.mget", -3, KeyLayout::AllBut(1), read::get_many),
    Command::read("json.type", -2, read::type_name),
    Command::read("json.objkeys", -2, read::object_keys),
    Command::read("json.objlen", -2, read::object_length),
    Command::write("json.set", -4, write::set),
    Command::write_many("json.mset", -4, KeyLayout::Every(3), write::set_many),
    Command::write("json.merge", 4, write::merge),
    Command::write("json.del", -2, write::delete),
    Command::write("json.forget", -2, write::delete),
    Command::write("json.clear", -2, write::clear),
    Command::write("json.arrappend", -4, arrays::append),
    Command::write("json.arrinsert", -5, arrays::insert),
    Command::write("json.arrpop", -2, arrays::pop),
    Command::write("json.arrtrim", 5, arrays::trim),
    Command::read("json.arrlen", -2, arrays::length),
    Command::read("json.arrindex", -4, arrays::index),
    Command::write("json.numincrby", 4, scalars::increment),
    Command::write("json.nummultby", 4, scalars::multiply),
    Command::write("json.strappend", -3, scalars::append),
    Command::read("json.strlen", -2, scalars::length),
    Command::write("json.toggle", -2, scalars::toggle),
];

/// Whether a read would show anything of the document.
pub(crate) fn is_visible(unit: &Unit, closings: &[Closing]) -> bool {
    has_text(unit) || crate::lost::is_in(&unit.parts) || node::Node::root(&Document::new(unit, closings)).is_some()
}

/// Whether the whole document has been assigned. It then shows, whatever its edits are.
pub(crate) fn has_text(unit: &Unit) -> bool {
    unit.find(&stored::Role::Assigned.at(&[])).is_ok()
}

/// Whether the part's versions are concurrent values, of which the latest shows.
pub(crate) fn is_assignment(part: &Part) -> bool {
    *part.name == *stored::Role::Assigned.at(place::place_of(part))
}

/// The place of a part with this name, if it is an assignment.
pub(crate) fn assigned_place(part_name: &[u8]) -> Option<&[u8]> {
    part_name.strip_suffix(&*stored::Role::Assigned.at(&[])).filter(|_| !crate::number::is_number_name(part_name))
}

/// The length of the JSON that shows of a part, if it holds any.
pub(crate) fn text_bytes(part: &Part) -> usize {
    let holds_text = is_assignment(part) || *part.name == *stored::Role::Added.at(place::place_of(part));
    stored::Value::winner(&part.versions).filter(|_| holds_text).map_or(0, |value| value.text.len())
}

/// The whole document as JSON, unless it shows nothing.
pub(crate) fn text_of(unit: &Unit, closings: &[Closing]) -> Option<Blob> {
    node::Node::root(&Document::new(unit, closings)).map(|root| Blob::new(&root.json()))
}

/// Replaces the whole document by text in the stored spelling.
pub(crate) fn replace(entry: &mut Entry, text: &[u8]) {
    edit::assign(entry, &[], 0, text);
}

fn optional_path<'a>(rest: Args<'a>) -> Outcome<&'a [u8]> {
    Ok(arguments::optional(rest)?.unwrap_or(path::Path::DEFAULT))
}
