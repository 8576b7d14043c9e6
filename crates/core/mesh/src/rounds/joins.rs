//! Has the map join ranges that nothing sets apart any more. Their keeper asks for that, since a join cuts its work short.

use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_map::{Change, Claim, Map, Range};

use crate::local::Local;
use crate::proposals::{Origin, Proposals};

#[derive(Default)]
pub(super) struct Joins {
    /// When to ask. Borders that fall needless meanwhile go in the same change.
    due_at: Option<Duration>,
}

impl Joins {
    /// `is_kept` says whether this cell is a range's keeper, and `is_calm` whether it knows of nothing under way there.
    pub fn poll(
        &mut self,
        map: &Map,
        (is_kept, is_calm): (impl Fn(&Range) -> bool, impl Fn(&Range, &Local) -> bool),
        proposals: &mut Proposals,
        local: &mut Local,
    ) {
        let mut claims = Vec::<Claim>::new();
        for [lower, upper] in local.listed.array_windows().filter(|_| local.is_core()) {
            let [lower, upper] = [lower, upper].map(|stretch| map.range_at(stretch.start));
            if map.is_needless_border(lower, upper) && is_calm(lower, local) && is_calm(upper, local) {
                match claims.last_mut().filter(|claim| claim.stretch.end == lower.stretch.end) {
                    Some(claim) => claim.stretch.end = upper.stretch.end,
                    None if is_kept(lower) => claims.push(Claim {
                        stretch: (lower.stretch.start..=upper.stretch.end).into(),
                        version: map.version(),
                    }),
                    None => {}
                }
            }
        }
        if claims.is_empty() || !map.joins_ranges() {
            self.due_at = None;
        } else if local.has_passed(*self.due_at.get_or_insert(local.now.uptime + local.config.join_delay))
            && !proposals.has_open(&Origin::Rounds)
        {
            probe!("mesh: asked to join ranges");
            self.due_at = None;
            proposals.open(Change::JoinRanges(claims), Origin::Rounds, local);
        }
    }
}
