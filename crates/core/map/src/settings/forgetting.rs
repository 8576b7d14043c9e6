//! Makes room in a full table by forgetting the names of removed entries.
//!
//! Such a name keeps an older table from bringing its entry back. A *sweep* does that for any number of them: of the entries of
//! one kind up to some revision, only those count that it spares. See `journal/users.md`.

use std::collections::BTreeSet;

use cellmesh_crdt::Blob;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::{Revision, Setting, Settings};

/// The kind and the revision follow. So two histories keep a sweep each, and neither brings back what the other has removed.
const SWEEP_PREFIX: &str = "forgotten/";

struct Sweep {
    /// How the names begin that it is about.
    kind: String,
    upto: Revision,
    /// The hashes of names.
    spared: BTreeSet<u64>,
}

impl Sweep {
    fn read(name: &str, setting: &Setting) -> Option<Self> {
        let mut numbers = setting.value.as_ref()?.as_chunks().0.iter().copied().map(u64::from_be_bytes);
        Some(Self { kind: name[..=name.rfind('/')?].into(), upto: numbers.next()?, spared: numbers.collect() })
    }

    /// Of two in one change, the one that reaches further is the greater.
    fn value(&self) -> Blob {
        [&self.upto].into_iter().chain(&self.spared).flat_map(|number| number.to_be_bytes()).collect_vec().into()
    }
}

/// All sweeps of a table.
pub(crate) struct Sweeps(Vec<Sweep>);

impl Sweeps {
    pub fn among<'a>(entries: impl Iterator<Item = (&'a String, &'a Setting)>) -> Self {
        Self(entries.filter_map(|(name, setting)| Sweep::read(name.strip_prefix(SWEEP_PREFIX)?, setting)).collect())
    }

    pub fn spare(&self, name: &str, setting: &Setting) -> bool {
        let mut reaching =
            self.0.iter().filter(|sweep| name.starts_with(&sweep.kind) && setting.revision <= sweep.upto);
        reaching.all(|sweep| sweep.spared.contains(&xxh3_64(name.as_bytes())))
    }
}

impl Settings {
    /// What the entries of a kind take of the table's limit, with their sweeps.
    pub fn bytes_of_kind(&self, kind: &str) -> usize {
        let is_of_kind = |name: &str| name.strip_prefix(SWEEP_PREFIX).unwrap_or(name).starts_with(kind);
        self.0.iter().filter(|(name, _)| is_of_kind(name)).map(|(name, setting)| setting.bytes(name)).sum()
    }

    /// A name of this kind that the table lacks may have been removed at this revision or before.
    pub fn forgotten_upto(&self, kind: &str) -> Revision {
        let prefix = format!("{SWEEP_PREFIX}{kind}");
        let reach = |(_, sweep): (_, &Setting)| Some(Revision::from_be_bytes(*sweep.value.as_ref()?.first_chunk()?));
        self.under(&prefix).filter_map(reach).max().unwrap_or(0)
    }

    /// Has these edits to `seen` also forget the older half of the removed names of a kind, which is how they begin and ends
    /// with a slash. Returns whether there were any that may be forgotten.
    pub fn forget_removed(&mut self, kind: &str, revision: Revision, seen: &Self) -> bool {
        let table = seen.joined(self);
        let removals = table.under(kind).filter(|(_, it)| it.value.is_none()).map(|(_, it)| it.revision);
        let removals = removals.sorted().collect_vec();
        let Some(middle) = removals.get(removals.len() / 2) else {
            return false;
        };
        let upto = table.forgotten_upto(kind).max(*middle);
        let spared = table.under(kind).filter(|(_, it)| it.value.is_some() && it.revision <= upto);
        let spared = spared.map(|(rest, _)| xxh3_64(format!("{kind}{rest}").as_bytes())).collect();
        let prefix = format!("{SWEEP_PREFIX}{kind}");
        for (earlier, _) in seen.under(&prefix).filter(|(_, sweep)| sweep.value.is_some()) {
            self.put(format!("{prefix}{earlier}"), Setting { revision, value: None });
        }
        let value = Some(Sweep { kind: kind.into(), upto, spared }.value());
        self.put(format!("{prefix}{revision}"), Setting { revision, value });
        !table.covers(self)
    }
}
