//! Random members.

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::Reply;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng, seq};

use super::members;
use crate::arguments::{self, Args, integer};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index;
use crate::kind::Kind;

/// A negative count asks for repeats, so only this bounds the reply.
const REPEATS_MAX: i64 = 1 << 20;

pub(super) fn random_members(entry: &mut Entry, args: Args, kind: Kind, values_keyword: Option<&str>) -> Outcome {
    let [count, rest @ ..] = args else { return Ok(draw(entry, kind, 1)?.pop().into()) };
    if values_keyword.is_none() && !rest.is_empty() {
        return Err(Failure::SYNTAX);
    }
    let count = integer(count)?;
    if count < -REPEATS_MAX {
        return Err(format!("ERR value is out of range, a count with repeats may be at most {REPEATS_MAX}").into());
    }
    let has_values = arguments::flag(rest, values_keyword.unwrap_or_default())?;
    let drawn = draw(entry, kind, count)?;
    if !has_values {
        return Ok(Reply::Array(members::replies(drawn)));
    }
    let with_value = |member: Blob| {
        let value = members::value_of(entry, kind, &member);
        entry.take_room(1, 2 * size_of::<Reply>() + value.wire_bytes());
        (member.into(), value)
    };
    Ok(Reply::Pairs(drawn.into_iter().map(with_value).collect()))
}

pub(super) fn pop(entry: &mut Entry, args: Args) -> Outcome {
    let count = arguments::optional(args)?.map(|text| arguments::count(text, 0, Failure::NOT_POSITIVE)).transpose()?;
    let mut drawn = draw(entry, Kind::Set, count.unwrap_or(1) as i64)?;
    for member in &drawn {
        let unit = Kind::Set.unit_name(member);
        crate::precedents::note_given(entry, &unit);
        entry.remove_unit(&unit);
    }
    Ok(if count.is_some() { Reply::Set(members::replies(drawn)) } else { drawn.pop().into() })
}

/// Up to `count` different members or, if it is negative, exactly that many with repeats.
fn draw(entry: &mut Entry, kind: Kind, count: i64) -> Outcome<Vec<Blob>> {
    entry.expect(kind)?;
    if !entry.exists() {
        return Ok(Vec::new());
    }
    // Seeded from what the cell passes in, so that a simulation repeats.
    let seed = entry.actor().0 ^ entry.clock_ms().rotate_left(32);
    let draws = &mut index::of(entry.shown()).draws;
    *draws += 1;
    let mut random = SmallRng::seed_from_u64(seed ^ *draws);
    Ok(index::pick(entry.shown(), kind, |size| match usize::try_from(count) {
        Ok(count) => seq::index::sample(&mut random, size, count.min(size)).into_vec(),
        Err(_) => (count..0).map(|_| random.random_range(0..size)).collect(),
    }))
}
