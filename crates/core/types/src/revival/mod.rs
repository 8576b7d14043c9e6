//! Bringing a deleted key back from a backup, so that other cells' writes merge with it as they would have before.
//!
//! Every cell takes the old dots for removed, so what comes back are new writes. They keep all else by which a dark cell
//! knows the key: the times of assignments, the names of texts, ranks, tickets and births. [`Heirs`] say which
//! dots they stand for. See `journal/undelete.md`.

mod merged;
mod page;
mod traces;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{Dot, Key};
use cellmesh_resp::Reply;
use itertools::Itertools;

pub use self::merged::Merged;
use self::page::Page;
pub(crate) use self::page::{Saved, SavedNumber};
pub(crate) use self::traces::parse_writes;
use crate::arguments::Args;
use crate::command::Command;
use crate::entry::Entry;
use crate::expiry::{Heirs, Lineage, Unfinished};
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::{number, payload, stream, value};

pub(crate) const COMMANDS: &[Command] = &[
    Command::read("key.saved", 3, saved),
    Command::read("key.unfinished", 2, unfinished),
    Command::read("key.traces", 3, traces::traces),
    Command::read("key.sealed", 3, traces::sealed),
];

/// A page holds stored forms, which no type's own command has checked.
pub(crate) const OPERATORS_COMMANDS: &[Command] =
    &[Command::write("key.revive", -3, revive), Command::write("key.await", 3, traces::note_missing)];

/// `cursor`. Gives the next cursor or nil, and a page.
fn saved(entry: &mut Entry, args: Args) -> Outcome {
    let Some(page) = Page::read(entry, args[0]) else { return Ok(Reply::Null) };
    Ok(Reply::Array(vec![page.next.clone().map_or(Reply::Null, Reply::from), payload::encode(&page).into()]))
}

fn unfinished(entry: &mut Entry, _: Args) -> Outcome {
    let cursor = entry.unfinished().map(|it| it.cursor).filter(|_| entry.exists());
    Ok(cursor.map_or(Reply::Null, Reply::from))
}

/// `page [writes]`. Gives 0 unless it is the page that the key needs next, or else 1, and 2 if a group was left out.
///
/// A key that exists needs a first page only if it was [noted](traces) as missing with these writes.
fn revive(entry: &mut Entry, args: Args) -> Outcome {
    let mut page = Page::parse(args[0])?;
    let is_awaited = match args[1..] {
        [] => false,
        [writes] => Heirs::are_awaited(entry.stored(), &parse_writes(writes)?),
        _ => return Err(Failure::SYNTAX),
    };
    page.leave_out_sealed(entry);
    let Page { kind, from, next, deadline_ms, lives, heirs, last_unit, mut items, mut numbers } = page;
    let earlier = entry.unfinished().filter(|it| Some(&it.cursor) == from.as_ref());
    let (has_any, is_running) = (items.len() + numbers.len() > 0, deadline_ms.is_none_or(|it| it > entry.clock_ms()));
    let (shown, is_first) = (entry.kind(), from.is_none());
    let fits = match shown {
        None if is_first => is_running && (has_any || next.is_some()),
        // All members of the earlier pages may have had seals.
        None => is_running && earlier.is_some() && !entry.has_expired_data(),
        Some(shown) if shown != kind => false,
        // A life that is set now would also cover what is there, and a group cannot be merged with its namesake.
        Some(_) if is_first => {
            is_awaited
                && is_running
                && Heirs::life_for(entry.stored(), &lives, deadline_ms).is_none_or(|it| it == entry.deadline_ms())
                && !(kind == Kind::Stream && stream::saved::leave_out_live_groups(entry, &mut items))
        }
        Some(_) => earlier.is_some(),
    };
    let begins = is_first || shown.is_none();
    if !fits {
        return Ok(Reply::count(0));
    }
    let units = items.iter().map(|item| &item.unit).chain(numbers.iter().map(|number| &number.unit));
    units.for_each(|unit| entry.make_room_in(unit));
    // Edits and lives that have come since the deletion stay. But a deadline that has passed may be the very deletion.
    if earlier.is_none() {
        if entry.has_expired_data() {
            numbers.iter_mut().for_each(|it| it.estate.lose_to_survivors(entry, &it.unit, &it.place));
        }
        entry.forget_ended();
        Heirs::forget_awaited(entry.stored());
        Heirs::amend_notes(entry.stored(), &lives, &heirs.lives, deadline_ms);
    }
    let mut heirs = if earlier.is_none() { heirs } else { Heirs::read_head(entry.stored()) };
    let is_under_a_life = earlier.as_ref().is_some_and(|it| it.has_life(entry.stored()));
    let begin_write = if is_under_a_life { Entry::begin_write } else { Entry::begin_write_apart };

    let has_left_out = kind == Kind::Stream && stream::saved::leave_out_live_groups(entry, &mut items);
    stream::saved::note_revivals(entry, &mut items);
    let progress = items.extract_if(.., |item| stream::saved::is_progress(item)).collect_vec();
    let items = items.into_iter().filter_map(|item| beside_stored(entry, item)).collect_vec();
    let assigned = items.iter().map(|item| item.unit.clone()).dedup().collect_vec();
    let pairs = put_items(entry, items, begin_write);
    let lineages = pairs.chunk_by(|one, next| one.0.actor == next.0.actor).filter_map(Lineage::new).collect_vec();

    let began = pairs.first().map_or_else(|| entry.number_pending(), |(_, heir)| *heir);
    numbers.into_iter().for_each(|it| it.estate.put(entry, &it.unit, &it.place, began.sequence));
    assigned.iter().for_each(|unit| number::renew_stubs(entry, unit));
    entry.end_write();
    match earlier.is_some() && entry.allows(V8) {
        true => Heirs::write_page(entry.stored(), lineages),
        false => heirs.writes.extend(lineages),
    }
    let (began, last_unit) = earlier.filter(|_| !begins).map_or((began, last_unit), |it| (it.began, it.last_unit));
    heirs.unfinished = next.map(|cursor| Unfinished { cursor, began, last_unit });
    // From here on, the lives that other cells have set cover the heirs.
    heirs.write(entry.stored());
    if begins
        && has_any
        && let Some(deadline_ms) = Heirs::life_for(entry.stored(), &lives, deadline_ms)
    {
        entry.set_deadline(deadline_ms);
        heirs.lives.push((entry.end_write(), lives));
        heirs.write(entry.stored());
    }
    progress.iter().for_each(|item| stream::saved::put_progress(entry, item));
    Ok(Reply::count(1 + usize::from(has_left_out)))
}

/// What is to be written for an item, if some cell has written it since. Of two assignments the later one counts.
fn beside_stored(entry: &mut Entry, item: Saved) -> Option<Saved> {
    let Some(unit) = entry.unit(&item.unit) else { return Some(item) };
    let Some(stored) = value::winner(unit.versions(&item.part)) else { return Some(item) };
    stream::saved::joined(&item, unit).or((stored.time_ms < item.time_ms).then_some(item))
}

/// Writes the items in the order of their old dots, and returns those with their heirs. The write goes on afterwards.
fn put_items<'a>(entry: &mut Entry<'a>, mut items: Vec<Saved>, begin_write: fn(&mut Entry<'a>)) -> Vec<(Dot, Dot)> {
    items.sort_by_key(|item| item.dot);
    let (mut pairs, now_ms) = (Vec::new(), entry.hybrid_time_ms());
    begin_write(entry);
    for write in items.chunk_by(|one, next| one.dot == next.dot) {
        for item in write {
            // A write that replaced the saved one may have its time.
            entry.put(&item.unit, &item.part, item.time_ms.min(now_ms).saturating_sub(1), item.payload.clone());
        }
        // The first write and the last claim all between them.
        let heir = if pairs.is_empty() { entry.end_write() } else { entry.number_pending() };
        if pairs.is_empty() {
            begin_write(entry);
        }
        pairs.push((write[0].dot, heir));
    }
    pairs
}
