//! Bringing a deleted key back from a backup, so that other cells' writes merge with it as they would have before.
//!
//! Every cell takes the old dots for removed, so what comes back are new writes. They keep all else by which a dark cell
//! knows the key: the times of assignments, the names of texts, ranks, tickets and births. [`Heirs`] say which
//! dots they stand for. See `journal/undelete.md`.

mod merged;
mod page;

use std::collections::BTreeMap;

use cellmesh_crdt::protocol::V7;
use cellmesh_crdt::{Dot, Key, Vector};
use cellmesh_resp::Reply;
use itertools::Itertools;

pub use self::merged::Merged;
use self::page::Page;
pub(crate) use self::page::Saved;
use crate::arguments::Args;
use crate::command::Command;
use crate::entry::Entry;
use crate::expiry::Heirs;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::{index, payload, stream};

pub(crate) const COMMANDS: &[Command] =
    &[Command::read("key.saved", 3, saved), Command::read("key.unfinished", 2, unfinished)];

/// A page holds stored forms, which no type's own command has checked.
pub(crate) const OPERATORS_COMMANDS: &[Command] = &[Command::write("key.revive", 3, revive)];

/// About how many heirs a key of one page gets, and each page of a larger one. Commands read them all while the key has a deadline.
const HEIRS_PER_KEY: usize = 32;
const HEIRS_PER_PAGE: usize = 4;

/// `cursor`. Gives the next cursor or nil, and a page.
fn saved(entry: &mut Entry, args: Args) -> Outcome {
    let Some(page) = Page::read(entry, args[0]) else { return Ok(Reply::Null) };
    Ok(Reply::Array(vec![page.next.clone().map_or(Reply::Null, Reply::from), payload::encode(&page).into()]))
}

fn unfinished(entry: &mut Entry, _: Args) -> Outcome {
    let cursor = Heirs::read(entry.stored()).unfinished.filter(|_| entry.exists());
    Ok(cursor.map_or(Reply::Null, Reply::from))
}

/// `page`. Gives 0 unless it is the page that the key needs next, or else 1, and 2 if a group was left out.
fn revive(entry: &mut Entry, args: Args) -> Outcome {
    let page = Page::parse(args[0]).ok_or(Failure::new("ERR that is no reply of KEY.SAVED"))?;
    if !entry.allows(V7) {
        return Err(Failure::new("ERR this command works only after MESH UPGRADE FINISH"));
    }
    let Page { kind, from, next, deadline_ms, lives, heirs, mut items } = page;
    let fits = match &from {
        None => !entry.exists() && deadline_ms.is_none_or(|deadline_ms| deadline_ms > entry.clock_ms()),
        from => entry.kind() == Some(kind) && Heirs::read(entry.stored()).unfinished == *from,
    };
    if !fits {
        return Ok(Reply::count(0));
    }
    // Edits that have come since the deletion stay, and show again. A deadline may be the very deletion.
    if from.is_none() && (kind == Kind::Stream || index::tags(entry.stored()).has_expiry()) {
        entry.delete();
    }
    let has_left_out = kind == Kind::Stream && stream::saved::leave_out_live_groups(entry, &mut items);
    // A client's assignment has replaced the saved one. Its increments add to that.
    items.retain(|item| entry.unit(&item.unit).is_none_or(|unit| unit.versions(&item.part).is_empty()));
    let progress = items.extract_if(.., |item| stream::saved::is_progress(item)).collect_vec();

    let (mut heirs, now_ms) =
        (if from.is_none() { heirs } else { Heirs::read(entry.stored()) }, entry.hybrid_time_ms());
    let count = if from.is_none() && next.is_none() { HEIRS_PER_KEY } else { HEIRS_PER_PAGE };
    for (old, items) in by_heir(items, count) {
        // A write that replaced the saved one may have its time.
        let put = |it: Saved| entry.put(&it.unit, &it.part, it.time_ms.min(now_ms).saturating_sub(1), it.payload);
        items.into_iter().for_each(put);
        heirs.writes.push((entry.end_write(), old));
    }
    if from.is_none() && (deadline_ms.is_some() || !lives.is_empty()) {
        entry.set_deadline(deadline_ms);
        heirs.lives.push((entry.end_write(), lives));
    }
    let deliverers: Vector = heirs.writes.iter().map(|(heir, _)| *heir).collect();
    progress.iter().for_each(|item| stream::saved::put_progress(entry, item, &deliverers));
    heirs.unfinished = next;
    entry.begin_write();
    heirs.write(entry.stored());
    Ok(Reply::count(1 + usize::from(has_left_out)))
}

/// Parts the items into about so many writes, each with the last dots that it stands for. An actor's neighbouring dots share one.
fn by_heir(items: Vec<Saved>, count: usize) -> impl Iterator<Item = (Vec<Dot>, Vec<Saved>)> {
    let origins = items.iter().map(|item| item.writes.clone()).sorted_unstable().dedup().collect_vec();
    let mut heirs = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        let share = origins.partition_point(|writes| *writes < item.writes) / origins.len().div_ceil(count);
        heirs.entry((share, item.writes.first().map(|dot| dot.actor))).or_default().push(item);
    }
    heirs.into_values().map(|items| {
        let last: Vector = items.iter().flat_map(|item| item.writes.iter().copied()).collect();
        (last.dots().collect(), items)
    })
}
