//! A run: a window's records over one and the same span, which is what nearly all of a calm link's are.
//!
//! They are shared with history and all other links, and are only read when the window closes. Then an item that only one of
//! them has is copied once, and no other work is done for it.

use std::sync::Arc;

use cellmesh_crdt::{Frame, KeyDelta, Removals, Span, Vector, probe};
use cellmesh_replica::Record;

pub(super) struct Run {
    pub span: Span,
    /// Each record, with what its frame reached if that came from the peer itself. The first did not.
    pub records: Vec<(Arc<Record>, Option<Vector>)>,
    /// The weight of those that did not, and of all.
    pub weight: usize,
    pub kept_weight: usize,
}

impl Run {
    /// The frame that a window would make if it listed their items one by one.
    pub fn into_frame(self) -> Frame {
        let (first, last) = (&self.records[0].0, &self.records[self.records.len() - 1].0);
        let echoes = self.records.iter().filter_map(|(_, echo)| echo.as_ref());
        let (base, upto) = (echoes.fold(first.before.clone(), |base, echo| base.join(echo)), last.after.clone());
        let sent = self.records.iter().filter(|(_, echo)| echo.is_none());
        let named = sent.flat_map(|(record, _)| &record.removals.named);
        let named = named.filter_map(|removal| removal.clone().between(&base, &upto)).collect();

        let mut deltas = Vec::new();
        for (record, echo) in &self.records {
            deltas.extend(record.keys.iter().map(|delta| (delta, echo.is_some())));
        }
        // This sort is stable, and quick on lists that are in order already.
        deltas.sort_by(|(left, _), (right, _)| left.order().cmp(&right.order()));
        let keys = deltas.chunk_by(|(left, _), (right, _)| left.order() == right.order()).filter_map(last_state);
        Frame {
            keys: keys.collect(),
            removals: Removals::new(named, Vector::default()),
            ..Frame::rise(self.span, base, upto)
        }
    }
}

/// What is to be sent of one key's deltas, each with whether it is an echo.
fn last_state(deltas: &[(&KeyDelta, bool)]) -> Option<KeyDelta> {
    let last_whole = deltas.iter().rposition(|(delta, is_echo)| delta.whole && !is_echo);
    let first = last_whole.or_else(|| deltas.iter().position(|(_, is_echo)| !is_echo))?;
    let mut state = deltas[first].0.clone();
    for &(delta, is_echo) in &deltas[first + 1..] {
        if is_echo && delta.whole {
            state.units.iter_mut().flat_map(|unit| &mut unit.parts).for_each(|part| part.versions.clear());
        }
        let takes_all = state.whole || !is_echo;
        let mut new = Vec::new();
        for unit in &delta.units {
            match state.units.binary_search_by(|listed| listed.name.cmp(&unit.name)) {
                Ok(index) if takes_all || state.units[index].lists_all_counts() => {
                    state.units[index].list_copies(&unit.parts, |_, _| {})
                }
                Ok(index) => {
                    probe!("sync: the peer changed an item that a run sends");
                    let listed = &mut state.units[index];
                    let changed =
                        Vec::from_iter(unit.parts.iter().filter(|part| listed.find(&part.name).is_ok()).cloned());
                    listed.list_all(changed);
                }
                Err(_) => new.extend(takes_all.then(|| unit.clone())),
            }
        }
        if !new.is_empty() {
            state.absorb(KeyDelta { units: new.into(), ..KeyDelta::default() });
        }
    }
    (state.whole || !state.units.is_empty()).then_some(state)
}
