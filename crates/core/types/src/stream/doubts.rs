//! Which entries a reader has surely acknowledged, once its stream has been deleted and has come [back](super::saved).
//!
//! A deletion removes the deliveries that it has seen, and that is all that an acknowledgement does. So each version of a group's
//! progress notes what was pending before it. No deletion that leaves the version has removed any other delivery.

use cellmesh_crdt::Key;
use itertools::Itertools;

use super::group::Group;
use super::id::Id;
use super::layout::Role;
use super::pending::{Delivery, deliveries};
use super::progress::{Birth, Progress};
use super::tickets;
use crate::expiry::stretches::{Stretches, only};
use crate::index::sorted;
use crate::kind::for_each_unit;
use crate::payload;

/// Enough for a few entries that are stuck, and those that are being worked on.
const SPANS_MAX: usize = 3;

impl Group<'_> {
    /// Notes what is pending, unless that has been done since the progress was last written.
    pub(super) fn note_pending(&mut self, key: &mut dyn Key) {
        if std::mem::replace(&mut self.has_noted_pending, true) || !self.may_annex {
            return;
        }
        let earlier = self.progress.annex.pending.take().unwrap_or_default();
        let (prefix, mut sorted, mut spans) = (Role::Pending.name_in(self.name, b""), sorted(key), Vec::new());
        let mut from = Some(Id::MIN);
        while let Some(first) = from.and_then(|from| sorted.first_from(&self.pending_name(from), &prefix)) {
            let first = Id::ending(&first);
            let end = earlier.iter().map(|[_, last]| *last).find(|last| *last >= first).unwrap_or(Id::MAX);
            let last = sorted.last_up_to(&self.pending_name(end), &prefix).map_or(first, |last| Id::ending(&last));
            spans.push([first, last]);
            from = last.next();
        }
        let distances =
            |spans: &[[Id; 2]]| spans.windows(2).map(|pair| pair[1][0].number() - pair[0][1].number()).collect_vec();
        while let Some(at) = distances(&spans).iter().position_min().filter(|_| spans.len() > SPANS_MAX) {
            spans[at][1] = spans.remove(at + 1)[1];
        }
        self.progress.annex.pending = Some(spans);
    }
}

impl Progress {
    /// Takes back the entries whose deliveries a deletion may have removed.
    #[cold]
    pub(super) fn take_back_doubted(&mut self, stored: &mut dyn Key, group: &[u8], birth: &Birth) {
        let spans = self.annex.pending.clone().unwrap_or_else(|| vec![[Id::MIN, Id::MAX]]);
        self.take_back_in(stored, group, birth, &spans);
    }

    /// Takes back the entries in these spans of ids that it was given and has no delivery of.
    pub(super) fn take_back_in(&mut self, stored: &mut dyn Key, group: &[u8], birth: &Birth, spans: &[[Id; 2]]) {
        let mut doubted = Stretches::default();
        for [first, last] in spans {
            let before = first.previous().map(|id| tickets::up_to(stored, id)).unwrap_or_default();
            doubted = doubted.with(&tickets::up_to(stored, *last).without(&before));
        }
        let mut kept = Vec::new();
        for_each_unit(stored, &Role::Pending.name_in(group, b""), |unit| {
            let seen = deliveries(unit).filter(|it| self.has_seen(it)).filter_map(payload::decode);
            kept.extend(seen.map(|it: Delivery| only(it.ticket.into())));
        });
        let doubted = doubted.common(&self.given(stored, birth)).without(&kept.into_iter().collect());
        let doubted = tickets::occupied(stored, &doubted);
        if !doubted.is_empty() {
            let reached = self.reached(stored).without(&doubted);
            self.move_to(stored, birth, &reached);
        }
    }
}
