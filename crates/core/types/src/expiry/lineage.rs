//! A *lineage* pairs one actor's deleted writes with the [heirs](super::heirs) that one command gave them.

use cellmesh_crdt::{Blob, Dot};
use serde::{Deserialize, Serialize};

use super::stretches::{Stretch, Stretches};

/// Both rise together. `Steps` are bytes, which a command that only reads need not copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lineage<Steps = Blob> {
    deleted: Stretch,
    pub(super) heirs: Stretch,
    /// For each pair, by how much the two sequence numbers have risen.
    steps: Steps,
}

impl Lineage {
    /// For pairs of a deleted write and its heir, in order, unless there are none.
    pub fn new(pairs: &[(Dot, Dot)]) -> Option<Self> {
        let (first, last) = (pairs.first()?, pairs.last()?);
        let steps = pairs.iter().zip([first].into_iter().chain(pairs)).fold(Vec::new(), |steps, (pair, before)| {
            let step = (pair.0.sequence - before.0.sequence, pair.1.sequence - before.1.sequence);
            postcard::to_extend(&step, steps).expect("memory takes any write")
        });
        Some(Self { deleted: (first.0.sequence, last.0), heirs: (first.1.sequence, last.1), steps: steps.into() })
    }
}

impl<Steps: AsRef<[u8]>> Lineage<Steps> {
    /// The heirs of these writes. The steps are read only if those are some of its own, and not all.
    pub(super) fn heirs_of(&self, writes: &Stretches) -> Vec<Stretch> {
        if writes.has_all(self.deleted) {
            return vec![self.heirs];
        }
        let heirs_of = |(first, last): Stretch| {
            let pairs = self.pairs().skip_while(|pair| pair.0 < first).take_while(|pair| pair.0 <= last.sequence);
            let mut heirs = pairs.map(|(_, heir)| heir);
            let first = heirs.next()?;
            Some((first, Dot { sequence: heirs.last().unwrap_or(first), ..self.heirs.1 }))
        };
        writes.common(&Stretches::from_iter([self.deleted])).iter().filter_map(heirs_of).collect()
    }

    fn pairs(&self) -> impl Iterator<Item = (u64, u64)> {
        let (mut pair, mut rest) = ((self.deleted.0, self.heirs.0), self.steps.as_ref());
        std::iter::from_fn(move || {
            let step: (u64, u64);
            (step, rest) = postcard::take_from_bytes(rest).ok()?;
            pair = (pair.0.checked_add(step.0)?, pair.1.checked_add(step.1)?);
            Some(pair)
        })
    }
}
