//! Whether a deadline would take anything from a key.
//!
//! Every write under a deadline or to one asks this, and a scan of a large key reads the disk. So what a scan found is kept.

use std::cell::LazyCell;
use std::ops::ControlFlow;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{Blob, Closing, Key, Part, Unit};

use super::stretches::Stretches;
use crate::json::{self, LiveTexts};
use crate::kind::{Kind, scan_prefix};
use crate::number::{self, Number, Ties};
use crate::{index, list, value};

/// A write asks about each of the key's deadlines, and those are few.
const FOUND_UNITS_MAX: usize = 4;

/// Up to this many units are scanned again, which costs no more than to watch their changes.
const RESCANNED_UNITS_MAX: usize = 16;

/// Which of a place's concurrent values to look at.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Values {
    Winning,
    All,
}

/// What earlier scans of a key found.
#[derive(Default)]
pub(crate) struct Searches {
    /// The names of units that a deadline covered, the latest first.
    found: Vec<Blob>,
    losers: Option<Box<Losers>>,
}

/// Writes of which no value wins.
struct Losers {
    writes: Stretches,
    /// The only type that was searched, if it hid others.
    kind: Option<Kind>,
}

impl Searches {
    pub(crate) fn after_change(&mut self, unit: &Unit, closings: &[Closing]) {
        self.losers.take_if(|losers| {
            is_of(unit, losers.kind) && loses_to(unit, closings, true, Values::Winning, &losers.writes)
        });
    }
}

/// Whether the key would lose a value with these writes.
pub(super) fn holds_any(key: &mut dyn Key, values: Values, writes: &Stretches) -> bool {
    let (closings, do_edits_end) = (key.closings(), key.allows(V8));
    let kind = (values == Values::Winning).then(|| kind_that_hides_others(key)).flatten();
    let loses = |unit: &Unit| is_of(unit, kind) && loses_to(unit, &closings, do_edits_end, values, writes);
    if let Some(Searches { found, losers, .. }) = index::existing(key).map(|indexes| &indexes.searches) {
        if values == Values::Winning && losers.as_ref().is_some_and(|it| it.kind == kind && it.writes.covers(writes)) {
            return false;
        }
        if found.clone().iter().any(|name| key.unit(name).is_some_and(loses)) {
            return true;
        }
    }
    let (mut found, mut count) = (None, 0);
    let is_found = scan_prefix(key, kind.map(Kind::tag).as_slice(), |unit| {
        (found, count) = (loses(unit).then(|| unit.name.clone()), count + 1);
        if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    if let Some(searches) = index::existing(key).map(|indexes| &mut indexes.searches) {
        // A pending dot gets its number without notice.
        let can_be_watched = || writes.iter().all(|(_, last)| !last.is_pending());
        if let Some(name) = found {
            searches.found.truncate(FOUND_UNITS_MAX - 1);
            searches.found.insert(0, name);
        } else if values == Values::Winning && count > RESCANNED_UNITS_MAX && can_be_watched() {
            let earlier = searches.losers.take().filter(|it| it.kind == kind).map(|it| it.writes).unwrap_or_default();
            searches.losers = Some(Box::new(Losers { writes: earlier.with(writes), kind }));
        }
    }
    is_found
}

/// The type that shows, if a later one does not only because of it.
fn kind_that_hides_others(key: &mut dyn Key) -> Option<Kind> {
    let tags = index::tags(key);
    tags.kinds().nth(1)?;
    let mut visible = tags.kinds().filter(|kind| value::shows(key, *kind));
    visible.next().filter(|kind| *kind != Kind::Stock && visible.next().is_some())
}

fn is_of(unit: &Unit, kind: Option<Kind>) -> bool {
    kind.is_none() || Kind::of(unit) == kind
}

fn loses_to(unit: &Unit, closings: &[Closing], do_edits_end: bool, values: Values, writes: &Stretches) -> bool {
    let is_replacement = |part: &Part| Kind::of(unit) == Some(Kind::List) && *part.name == *list::REPLACEMENT;
    let mut plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part) && !is_replacement(part));
    let ties = Ties::read(unit);
    let is_chosen = |dot| writes.has(ties.fate(dot));
    // A plain counter is by far the commonest number, and one reading of it mostly tells.
    if Kind::of(unit) == Some(Kind::String)
        && unit.parts.last().is_some_and(number::is_number_part)
        && Number::read(unit, b"", closings).counted().any(|(version, _)| is_chosen(version.dot))
    {
        return true;
    }
    // A document's edits end only with the texts that they were made on.
    let is_shown_document = values == Values::Winning && Kind::of(unit) == Some(Kind::Document);
    let read = || if is_shown_document { LiveTexts::read(unit, do_edits_end, is_chosen) } else { LiveTexts::default() };
    let lasting = LazyCell::new(read);
    let shown_places = LazyCell::new(|| json::shown_edits(unit, closings));
    let is_hidden = |place: &[u8]| lasting.has(place) && !shown_places.contains(place);
    let stays = |part: &Part, dot| lasting.keeps(&part.name, dot) || is_hidden(json::place::place_of(part));
    let ends =
        |part: &Part, dot| is_chosen(dot) && (json::assigned_place(&part.name) == Some(b"") || !stays(part, dot));
    let loses_increments = |place| Number::read(unit, place, closings).loses_to(is_chosen) && !is_hidden(place);
    (if values == Values::All { value::is_held(unit, closings) } else { value::is_visible(unit, closings) })
        && Kind::of(unit) != Some(Kind::Stock)
        && (plain_parts.any(|part| match values {
            Values::Winning => value::winner(&part.versions).is_some_and(|winner| ends(part, winner.dot)),
            Values::All => part.versions.iter().any(|version| ends(part, version.dot)),
        }) || number::places(unit)
            .into_iter()
            .any(|place| !lasting.keeps_increments(place) && loses_increments(place)))
}
