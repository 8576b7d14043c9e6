//! A frame's removals. Each names an item that the frame lists too, so it is mostly told by its place among those.

use cellmesh_crdt::{Blob, Dot, Frame, KeyDelta, Position, Removal, Removals, Vector};
use foldhash::HashMap;

use super::Malformed;
use super::column::{Column, Cursor, after_step, step};
use super::meter::Meter;

/// Places and dots go in columns of their own, since the places mostly repeat.
pub(super) const COLUMNS: usize = 2;

/// In place of an index: the name itself follows.
const SPELLED_OUT: usize = 0;
/// In place of a unit's index: all of the key.
const WHOLE: usize = 1;
const FIRST_UNIT: usize = 2;

/// So many removers are sought in a frame's vector one by one, before all of it is read.
const SOUGHT_ACTORS_MAX: usize = 64;

pub(super) fn encode(frame: &Frame, [places, dots]: &mut [Column; COLUMNS]) {
    let Frame { keys, upto, removals: Removals { named, forgotten }, .. } = frame;
    let mut entries = HashMap::default();
    let mut put_dot = |Dot { actor, sequence }, places: &mut Column| {
        let (rank, highest) = *entries.entry(actor).or_insert_with(|| (upto.rank(actor), upto.get(actor)));
        places.count(rank);
        dots.number(highest.saturating_sub(sequence));
    };
    places.count(forgotten.len());
    forgotten.dots().for_each(|dot| put_dot(dot, places));
    places.count(named.len());
    let (mut last_key, mut last_unit) = (0, 0);
    for Removal { position, key, item, dot } in named {
        let found = keys[last_key..].binary_search_by(|delta| delta.order().cmp(&(*position, key))).ok();
        places.count(found.map_or(SPELLED_OUT, |passed| passed + 1));
        match found {
            Some(0) => {}
            Some(passed) => (last_key, last_unit) = (last_key + passed, 0),
            None => places.put(key),
        }
        match item.as_ref().map(|item| (item, found.and_then(|_| place_of(item, &keys[last_key])))) {
            None => places.count(WHOLE),
            Some((item, None)) => places.put(&(SPELLED_OUT, item)),
            Some((_, Some((unit, part)))) => {
                places.put(&(
                    FIRST_UNIT as u64 + step(std::mem::replace(&mut last_unit, unit as u64), unit as u64),
                    part,
                ));
            }
        }
        put_dot(*dot, places);
    }
}

fn place_of((unit, part): &(Blob, Blob), delta: &KeyDelta) -> Option<(usize, usize)> {
    let index = delta.units.binary_search_by(|listed| listed.name.cmp(unit)).ok()?;
    Some((index, delta.units[index].find(part).ok()?))
}

/// The frame must have its keys by now.
pub(super) fn decode(
    frame: &Frame,
    [places, dots]: &mut [Cursor; COLUMNS],
    meter: &mut Meter,
) -> Result<Removals, Malformed> {
    const UNLISTED: Malformed = Malformed("a removal names something that its frame lacks");
    let mut highest = HashMap::default();
    let mut get_dot = |places: &mut Cursor| {
        let rank = places.count()?;
        match highest.len() {
            _ if highest.contains_key(&rank) => {}
            ..SOUGHT_ACTORS_MAX => highest.extend(frame.upto.dots().nth(rank).map(|dot| (rank, dot))),
            _ => highest.extend(frame.upto.dots().enumerate()),
        }
        let dot: Dot = *highest.get(&rank).ok_or(UNLISTED)?;
        Ok(Dot { sequence: dot.sequence.checked_sub(dots.get()?).ok_or(UNLISTED)?, ..dot })
    };
    let forgotten: Vector = (0..places.count()?).map(|_| get_dot(places)).collect::<Result<_, Malformed>>()?;
    let (mut named, mut last_key, mut last_unit) = (Vec::new(), 0_usize, 0);
    for _ in 0..places.count()? {
        let (position, key, units) = match places.get::<usize>()?.checked_sub(1) {
            None => places.get().map(|key: Blob| (Position::of(&key), key, &[][..]))?,
            Some(passed) => {
                (last_key, last_unit) = (last_key.saturating_add(passed), if passed == 0 { last_unit } else { 0 });
                let delta = frame.keys.get(last_key).ok_or(UNLISTED)?;
                (delta.position, delta.key.clone(), &delta.units[..])
            }
        };
        let item = match places.get()? {
            WHOLE => None,
            SPELLED_OUT => Some(places.get()?),
            code => {
                last_unit = after_step(last_unit, (code - FIRST_UNIT) as u64);
                let unit = units.get(last_unit as usize).ok_or(UNLISTED)?;
                Some((unit.name.clone(), unit.parts.get(places.get::<usize>()?).ok_or(UNLISTED)?.name.clone()))
            }
        };
        meter.charge(size_of::<Removal>())?;
        named.push(Removal { position, key, item, dot: get_dot(places)? });
    }
    Ok(Removals::new(named, forgotten))
}
