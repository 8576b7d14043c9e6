//! What all collections do alike.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use cellmesh_resp::Reply;

use crate::arguments::Args;
use crate::entry::Entry;
use crate::failure::Outcome;
use crate::kind::{Kind, scan_prefix};
use crate::{index, value};

pub(super) fn count(entry: &mut Entry, kind: Kind) -> Outcome {
    entry.expect(kind)?;
    Ok(Reply::count(index::count(entry.shown(), kind)))
}

pub(super) fn remove(entry: &mut Entry, kind: Kind, members: Args) -> Outcome {
    entry.expect(kind)?;
    Ok(Reply::count(members.iter().filter(|member| entry.remove_unit(&kind.unit_name(member))).count()))
}

/// Every member, in byte order.
pub(super) fn all(entry: &mut Entry, kind: Kind) -> Vec<Blob> {
    let shows = |unit: &Unit, closings: &[Closing]| value::is_visible(unit, closings).then_some(());
    entry.members(kind, shows).into_iter().map(|(member, ())| member).collect()
}

/// Keeps the items that `keep` accepts, given each one's unit if it shows in this collection. They must be in byte order.
pub(super) fn join<T>(
    entry: &mut Entry,
    kind: Kind,
    items: &mut Vec<T>,
    member_of: impl Fn(&T) -> &Blob,
    mut keep: impl FnMut(&mut T, Option<&Unit>, &[Closing]) -> bool,
) {
    /// One lookup costs about as much as stepping over this many members.
    const STEPS_PER_LOOKUP: usize = 8;
    let closings = entry.closings();
    let (mut rest, mut kept) = (std::mem::take(items).into_iter().peekable(), Vec::new());
    let mut steps_left = rest.len() * STEPS_PER_LOOKUP;
    let mut decide = |mut item, unit: Option<&Unit>| {
        let unit = unit.filter(|unit| value::is_visible(unit, &closings));
        kept.extend(keep(&mut item, unit, &closings).then_some(item));
    };
    let has_stopped = scan_prefix(entry, &[kind.tag()], |unit| {
        while let Some(order) = rest.peek().map(|item| (**member_of(item)).cmp(&unit.name[1..]))
            && let Some(item) = rest.next_if(|_| order.is_le())
        {
            decide(item, order.is_eq().then_some(unit));
            if order.is_eq() {
                break;
            }
        }
        steps_left = steps_left.saturating_sub(1);
        if steps_left == 0 || rest.peek().is_none() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    for item in rest {
        let unit = has_stopped.then(|| entry.unit(&kind.unit_name(member_of(&item)))).flatten();
        decide(item, unit);
    }
    *items = kept;
}

/// A field's text or a member's score.
pub(super) fn value_of(entry: &mut Entry, kind: Kind, member: &[u8]) -> Reply {
    let unit_name = kind.unit_name(member);
    match kind {
        Kind::Ranked => entry.read(&unit_name, value::score).map_or(Reply::Null, Reply::Double),
        _ => entry.read(&unit_name, value::text).into(),
    }
}

pub(super) fn replies(members: impl IntoIterator<Item = Blob>) -> Vec<Reply> {
    members.into_iter().map(Reply::Bulk).collect()
}
