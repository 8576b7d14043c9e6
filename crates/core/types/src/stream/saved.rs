//! A stream on its way [back from a backup](crate::revival). Entries keep their tickets and groups their births.
//!
//! The births come last, so no reader finds a group before all that is pending in it.

use cellmesh_crdt::{Dot, Key, Unit, Version};

use super::entries::Header;
use super::group::{self, Consumer, Group};
use super::id::Id;
use super::layout::{self, Role};
use super::pending::{CLAIM, Delivery, deliveries};
use super::progress::{Birth, Progress};
use crate::entry::Entry;
use crate::expiry::Heirs;
use crate::payload;
use crate::revival::Saved;
use crate::value::ASSIGNMENT;

/// The items for some units. The last page has every group's birth and progress too.
pub(crate) fn items(entry: &mut Entry, units: &[Unit], is_last_page: bool) -> Vec<Saved> {
    let mut last_group = None;
    let mut items = Vec::from_iter(units.iter().filter_map(|unit| item(entry, unit, &mut last_group)));
    // A claim keeps its time, by which it wins or loses against a dark cell's.
    let pending = units.iter().filter(|unit| items.binary_search_by_key(&&unit.name, |item| &item.unit).is_ok());
    items.extend(Vec::from_iter(pending.filter_map(|unit| Saved::winner(unit, CLAIM))));
    for name in if is_last_page { group::names(entry.shown()) } else { Vec::new() } {
        items.extend(records_of_group(entry, &name).into_iter().flatten());
    }
    items
}

fn item<'a>(entry: &mut Entry, unit: &'a Unit, last_group: &mut Option<Group<'a>>) -> Option<Saved> {
    let (role, saved) = (Role::of(&unit.name)?, Saved::winner(unit, ASSIGNMENT)?);
    let (name, rest) = match role {
        Role::Entry | Role::Link | Role::Reprieve | Role::Bridge | Role::Replay => return Some(saved),
        Role::Header => return Some(Saved { payload: payload::encode(&Header::read(entry.shown())), ..saved }),
        Role::Birth | Role::Progress => return None,
        Role::Consumer | Role::Pending => layout::group_and_rest(&unit.name),
    };
    *last_group = last_group.take().filter(|group| group.name == name).or_else(|| Group::read(entry, name));
    let group = last_group.as_ref()?;
    let payload = match role {
        Role::Consumer => payload::encode(&group.consumer(entry.shown(), rest)?),
        _ => {
            let earlier = Vec::from_iter(deliveries(unit).flat_map(dots_of));
            payload::encode(&(group.delivery(entry.shown(), Id::ending(&unit.name))?, earlier))
        }
    };
    Some(Saved { payload, ..saved })
}

fn records_of_group(entry: &mut Entry, name: &[u8]) -> Option<[Saved; 2]> {
    let group = Group::read(entry, name)?;
    let mut like_birth = |role: Role, payload| {
        let birth = Saved::winner(entry.shown().unit(&Role::Birth.name(name))?, ASSIGNMENT)?;
        Some(Saved { unit: role.name(name)[..].into(), payload, ..birth })
    };
    let birth = like_birth(Role::Birth, payload::encode(&group.birth))?;
    Some([birth, like_birth(Role::Progress, payload::encode(&group.progress))?])
}

/// The dots by which a reader may know a delivery: its own, and those that it had before it was deleted.
pub(super) fn dots_of(delivery: &Version) -> Vec<Dot> {
    let earlier = payload::decode::<(Delivery, Vec<Dot>)>(delivery).into_iter().flat_map(|(_, earlier)| earlier);
    earlier.chain([delivery.dot]).collect()
}

/// Takes out the items of the groups that a client has made anew, and says whether there were any.
pub(crate) fn leave_out_live_groups(entry: &mut Entry, items: &mut Vec<Saved>) -> bool {
    let count = items.len();
    items.retain(|item| match Role::of(&item.unit) {
        Some(Role::Birth | Role::Progress) => !group::exists(entry.shown(), layout::rest_of(&item.unit)),
        Some(Role::Consumer | Role::Pending) => !group::exists(entry.shown(), layout::group_and_rest(&item.unit).0),
        _ => true,
    });
    items.len() < count
}

pub(crate) fn is_progress(item: &Saved) -> bool {
    Role::of(&item.unit) == Some(Role::Progress)
}

pub(crate) fn is_claim(item: &Saved) -> bool {
    Role::of(&item.unit) == Some(Role::Pending) && *item.part == *CLAIM
}

/// One record for an item and for the versions that a dark reader has left in its unit, if it is of a kind in which all count.
pub(crate) fn joined(item: &Saved, unit: &Unit) -> Option<Saved> {
    let saved = Version { dot: item.dot, time_ms: item.time_ms, payload: item.payload.clone() };
    let (time_ms, payload) = match Role::of(&item.unit).filter(|_| *item.part == *ASSIGNMENT)? {
        Role::Consumer => {
            let all = unit.versions(ASSIGNMENT).iter().chain([&saved]).filter_map(payload::decode);
            (0, payload::encode(&all.reduce(Consumer::joined)?))
        }
        Role::Pending => {
            let all = || deliveries(unit).chain([&saved]);
            let last = all().max_by_key(|version| (version.time_ms, version.dot))?;
            let delivery: Delivery = payload::decode(last)?;
            (last.time_ms, payload::encode(&(delivery, Vec::from_iter(all().flat_map(dots_of)))))
        }
        _ => return None,
    };
    Some(Saved::of(unit, ASSIGNMENT, &Version { time_ms, payload, ..saved }))
}

/// Has each birth among the items say that its group has come back, so that readers who missed that are [doubted](super::doubts).
pub(crate) fn note_revivals(entry: &mut Entry, items: &mut [Saved]) {
    for item in items.iter_mut().filter(|item| Role::of(&item.unit) == Some(Role::Birth)) {
        let Ok(mut birth) = postcard::from_bytes::<Birth>(&item.payload) else { continue };
        birth.annex.revivals.insert(group::fresh_name(entry));
        item.payload = payload::encode(&birth);
    }
}

/// Writes a group's progress, which has seen its revival and the heirs of its deliveries.
pub(crate) fn put_progress(entry: &mut Entry, item: &Saved) {
    let Ok(mut progress) = postcard::from_bytes::<Progress>(&item.payload) else { return };
    let births: Vec<Birth> = layout::read(entry.stored(), &Role::Birth.name(layout::rest_of(&item.unit)));
    progress.births.extend(births.iter().flat_map(|birth| &birth.annex.revivals));
    progress.annex.pending = Some(Vec::new());
    for heir in Heirs::read(entry.stored()).last_writes() {
        let known = progress.readers.entry(heir.actor).or_default();
        *known = heir.sequence.max(*known);
    }
    match entry.unit(&item.unit).is_some() {
        true => _ = Group::open_beside(entry, layout::rest_of(&item.unit), Some(progress)),
        false => layout::write(entry, &item.unit, &progress),
    }
}
