//! What becomes of a write that ran twice under one `MESH ONCE` token.
//!
//! That takes the loss of a disk which knew of the first time. So each such write leaves a summary in its receipt. Where
//! two receipts meet, all increments but one write's are made void, and any other command leaves a *rerun*, which
//! `MESH CONFLICTS` lists. A rerun is stored like a part of a number in the key's string unit, whatever the key's type,
//! so it shows nothing and goes when the key is set or deleted.

mod recorder;

use cellmesh_crdt::{Blob, Dot, Key, Unit, probe};
use itertools::Itertools;
pub use recorder::Recorder;
use serde::{Deserialize, Serialize};

use crate::inspect::Conflict;
use crate::kind::Kind;
use crate::number::{Amount, Increment, Item, Role, Void, WHOLE_UNIT};
use crate::payload;

/// A token is free again after 7 days, while other cells may still have its receipt. Writes that are further apart than
/// any receipt lives only show that a clock is wrong.
const REUSE_MINUTES: std::ops::Range<u64> = 7 * 24 * 60 - 1..365 * 24 * 60;

/// What one write did to one key.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Summary {
    /// Of the commands, which a repeat shares.
    digest: [u8; 2],
    /// By the writer's clock.
    minute: u64,
    additions: Vec<Addition>,
    /// The first command that did something else.
    other: Option<Rerun>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Addition {
    unit: Blob,
    place: Blob,
    /// The sequence number of its run's first write, unless it began the run.
    run: Option<u64>,
    amount: Amount,
}

#[derive(Debug, Serialize, Deserialize)]
struct Rerun {
    command: String,
    /// The first that it changed.
    unit: Blob,
}

/// One of a token's writes. Release 0.2.0 kept no summary.
type Write = (Dot, Option<Summary>);

impl Summary {
    fn repeats(&self, other: &Self) -> bool {
        self.digest == other.digest && !REUSE_MINUTES.contains(&self.minute.abs_diff(other.minute))
    }
}

impl Addition {
    fn by(&self, dot: Dot) -> Increment {
        let run = Dot { sequence: self.run.unwrap_or(dot.sequence), ..dot };
        Increment { run, sequence: dot.sequence }
    }

    fn void(&self, dot: Dot, twins: Vec<Increment>, key: &mut dyn Key) {
        probe!("types: a repeated increment is void");
        self.by(dot).void(key, &self.unit, &self.place, &Void { amount: self.amount.clone(), twins });
    }

    /// What another write of the token added to the same number.
    fn twin_in<'a>(&self, (dot, summary): &'a Write) -> Option<(Dot, &'a Self)> {
        let mut additions = summary.iter().flat_map(|summary| &summary.additions);
        Some((*dot, additions.find(|twin| (&twin.unit, &twin.place) == (&self.unit, &self.place))?))
    }

    /// Whether a write that has arrived no longer counts here, since the number was replaced or has expired.
    ///
    /// Beside a fold there is no telling: the fold may have it.
    fn is_removed(&self, dot: Dot, key: &mut dyn Key) -> bool {
        key.unit(&self.unit).is_none_or(|unit| {
            let has_fold = || Item::at(unit, &self.place, b"").any(|item| item.role == Role::Fold);
            !self.by(dot).is_uncut(unit, &self.place) && !has_fold()
        })
    }
}

/// Makes up for the repeats among one token's writes to a key, as far as they have arrived.
///
/// The first write in a fixed order is the one that counts, so cells that know of different writes never void them all.
/// The others are void for good only once it has arrived, since it may have been lost after its receipt had left.
pub fn settle_repeats(key: &mut dyn Key, writes: &[(Dot, Option<&[u8]>)]) {
    let read = |&(dot, summary): &(Dot, Option<&[u8]>)| (dot, summary.and_then(|it| postcard::from_bytes(it).ok()));
    let writes: Vec<Write> = writes.iter().map(read).sorted_by_key(|(dot, it): &Write| (it.is_some(), *dot)).collect();
    let seen = key.seen();
    for (index, (dot, summary)) in writes.iter().enumerate() {
        let Some(summary) = summary else { continue };
        let earlier =
            || writes[..index].iter().filter(|(_, other)| other.as_ref().is_none_or(|it| it.repeats(summary)));
        let counted = earlier().find(|(dot, _)| seen.has(*dot));
        for addition in &summary.additions {
            let Some(counted) = counted else {
                let twins =
                    earlier().filter_map(|it| addition.twin_in(it)).map(|(dot, twin)| twin.by(dot)).collect_vec();
                if !twins.is_empty() {
                    addition.void(*dot, twins, key);
                }
                continue;
            };
            if !(seen.has(*dot) && addition.is_removed(*dot, key)) {
                addition.void(*dot, Vec::new(), key);
            } else if let Some((dot, twin)) = addition.twin_in(counted).filter(|(dot, it)| !it.is_removed(*dot, key)) {
                // Whoever replaced the number had seen this increment, if only in its other copy.
                twin.void(dot, Vec::new(), key);
            }
        }
        if let Some(rerun) = summary.other.as_ref().filter(|_| counted.is_some() && seen.has(*dot)) {
            rerun.note(*dot, key);
        }
    }
}

impl Rerun {
    fn note(&self, dot: Dot, key: &mut dyn Key) {
        let id = [dot.actor.0, dot.sequence].map(u64::to_be_bytes);
        let (unit_name, name) = ([Kind::String.tag()], Role::Rerun.part_name(WHOLE_UNIT, id.as_flattened()));
        if key.unit(&unit_name).is_none_or(|unit| unit.versions(&name).is_empty()) {
            let time_ms = key.clock_ms();
            key.put(&unit_name, &name, time_ms, payload::encode(&(dot.actor, self)));
        }
    }
}

/// The reruns in a unit. `path_of` describes the unit that one changed.
pub(crate) fn reruns(unit: &Unit, path_of: impl Fn(Kind, &Unit) -> String) -> impl Iterator<Item = Conflict> {
    let items = Item::at(unit, WHOLE_UNIT, b"").filter(|item| item.role == Role::Rerun);
    items.dedup_by(|one, next| one.part == next.part).filter_map(move |item| {
        let (actor, Rerun { command, unit }) = payload::decode(item.version)?;
        let changed = Unit::named(unit);
        let (kind, path) = Kind::of(&changed).map_or((Kind::String, String::new()), |it| (it, path_of(it, &changed)));
        let value = format!("{} ran twice under one MESH ONCE token", command.to_uppercase());
        Some(Conflict { kind, path, value, actor, time_ms: item.version.time_ms })
    })
}
