//! What the cluster's key tells of a saved one: whether it was deleted, what of it was removed for good, and who has written since.
//!
//! A key that a dark cell's write makes exist again looks like one that a client has made anew. So an undelete that
//! must wait for that cell notes that the key was missing. Whatever deletes or replaces the key removes the note.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Actor, Key, Unit, Vector};
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::page::Page;
use crate::arguments::Args;
use crate::entry::Entry;
use crate::expiry::Heirs;
use crate::failure::{Failure, Outcome};
use crate::finals::SEALED_MEMBERS_UNIT;
use crate::kind::{Kind, scan_prefix};
use crate::number::{Item, Role, Run, is_number_part, number_parts};
use crate::value;

pub(crate) fn parse_writes(word: &[u8]) -> Outcome<Vector> {
    postcard::from_bytes(word).map_err(|_| Failure::new("ERR that is no reply of KEY.WRITES"))
}

/// `writes`. Notes that the key is missing though it has had them, and gives 1 if so.
pub(super) fn note_missing(entry: &mut Entry, args: Args) -> Outcome {
    let writes = parse_writes(args[0])?;
    // What has only expired is not deleted yet, and a dark cell's longer life may bring it back.
    let is_deleted = !entry.exists() && !entry.has_expired_data();
    let is_missing = entry.allows(V9) && !entry.is_veiled() && is_deleted && entry.seen().covers(&writes);
    if is_missing && !Heirs::are_awaited(entry.stored(), &writes) {
        Heirs::note_awaited(entry.stored(), writes);
    }
    Ok(is_missing.into())
}

/// `writes`. Gives whether the key has a seal, whether its members may have, whether it was noted as missing, and its [`new_writers`].
pub(super) fn traces(entry: &mut Entry, args: Args) -> Outcome {
    let writes = parse_writes(args[0])?;
    let has_sealed_members = entry.stored_unit(SEALED_MEMBERS_UNIT).is_some();
    let flags = [entry.is_veiled(), has_sealed_members, Heirs::are_awaited(entry.stored(), &writes)];
    let writers = new_writers(entry, &writes).into_iter().map(|actor| Reply::Integer(actor.0.cast_signed()));
    Ok(Reply::Array(flags.into_iter().map(Reply::from).chain([Reply::Array(writers.collect())]).collect()))
}

/// `page`. Gives how many of its members would come back, and how many have a seal.
pub(super) fn sealed(entry: &mut Entry, args: Args) -> Outcome {
    let mut page = Page::parse(args[0])?;
    let all = page.units().unique().count();
    page.leave_out_sealed(entry);
    let left = page.units().unique().count();
    Ok(Reply::Array(vec![Reply::count(left), Reply::count(all - left)]))
}

/// Who has written what the key shows, if none of the saved writes is left or back, and no value has replaced it as a whole.
fn new_writers(entry: &mut Entry, saved: &Vector) -> BTreeSet<Actor> {
    let (closings, mut writers) = (entry.closings(), BTreeSet::new());
    let Some(kind) = entry.kind().filter(|_| !Heirs::have_come_since(entry.stored(), saved)) else { return writers };
    let is_accounted_for = scan_prefix(entry, &[kind.tag()], |unit| {
        if kind == Kind::Stream || value::is_visible(unit, &closings) {
            if goes_on_from(unit, saved) {
                return ControlFlow::Break(());
            }
            let plain = unit.parts.iter().filter(|part| !is_number_part(part)).flat_map(|part| &part.versions);
            let runs = Item::all(number_parts(unit)).filter(|item| item.role == Role::Run).map(|item| item.version);
            writers.extend(plain.chain(runs).map(|version| version.dot.actor));
        }
        ControlFlow::Continue(())
    });
    if is_accounted_for { BTreeSet::new() } else { writers }
}

/// Whether the unit may have a saved write, or replaces the whole key. A run or a fold gets new dots, and a reset leaves a stub.
fn goes_on_from(unit: &Unit, saved: &Vector) -> bool {
    let mut plain = unit.parts.iter().filter(|part| !is_number_part(part));
    let items = || Item::all(number_parts(unit));
    let was_reset = items().any(|item| item.role == Role::Stub && !saved.has(item.version.dot));
    plain.any(|part| {
        (unit.name.len() == 1 && value::assigned_place(&unit.name, &part.name).is_some_and(<[u8]>::is_empty))
            || part.versions.iter().any(|version| saved.has(version.dot))
    }) || (!was_reset
        && items().any(|item| item.role == Role::Fold || Run::decode(item).is_some_and(|run| saved.has(run.first))))
}
