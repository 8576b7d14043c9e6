//! What all collections do alike.

use cellmesh_crdt::{Blob, Closing, Unit};
use cellmesh_resp::Reply;

use crate::arguments::Args;
use crate::entry::Entry;
use crate::failure::Outcome;
use crate::kind::Kind;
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
