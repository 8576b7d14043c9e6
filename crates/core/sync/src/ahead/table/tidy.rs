//! Forgets what needs no more care. It takes a few entries at a time, because reads wait for the table meanwhile.

use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Knowledge, RING, Span, Spans, overlap};

use super::{ENTRY_BYTES, Entry, Name, Table};
use crate::ahead::announce::Pending;
use crate::ahead::filter::Filter;
use crate::ahead::kept::Kept;
use crate::ahead::source::Check;

/// The entries that are tidied in one go.
const ENTRIES_MAX: usize = 256;
/// The same for the keys that writes have merged.
const MERGED_KEYS_MAX: usize = 1024;

/// The work on the disk that tidying has found.
#[derive(Default)]
pub(in crate::ahead) struct Chores {
    /// Keys whose backlog has ended or gone dark without bringing them. This cell may have their only copy, so they
    /// must be merged if all replicas are to agree.
    pub orphans: Vec<Blob>,
    /// Keys that must leave memory.
    pub spills: Vec<(Blob, Kept)>,
    /// Keys whose notes are of no more use.
    pub notes_to_delete: Vec<Blob>,
}

impl Table {
    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.merged.is_empty() && !self.is_pending(&RING)
    }

    /// The spans that commands must look at, if that is just those which are pending.
    pub fn spans_to_watch(&self) -> Option<Spans> {
        let pending = self.sources.values().flat_map(|source| source.pending_spans());
        (self.kept_count == 0).then(|| pending.chain(self.handovers.spans().cloned()).collect())
    }

    /// Whether the entries take so much memory that they should not wait for the next tick.
    pub fn is_crowded(&self) -> bool {
        self.bytes > self.config.overlay_bytes_max / 4 * 3
    }

    pub fn tidy_sources(&mut self, is_up: impl Fn(u64) -> bool, known: &Knowledge, now: Duration) {
        let (config, has_too_many_marks) = (&self.config, self.filter_bytes() > self.config.overlay_bytes_max / 2);
        self.sources.retain(|link, source| {
            source.filter.age(now.saturating_sub(config.trusted_for + config.wait_max));
            source.misses.retain(|_, at| now < *at + config.trusted_for);
            source.hastes.retain(|it| now < it.since + 2 * config.wait_max && source.pending.overlaps(&it.span));
            if has_too_many_marks {
                source.filter = Filter::default();
            }
            self.has_new_reach |= !is_up(*link) && !std::mem::take(&mut source.reached).is_empty();
            is_up(*link) || now < *source.lost_at.get_or_insert(now) + config.linger
        });
        let is_cut_out = |span: &Span| known.pieces(span).len() > 1;
        let is_pending = |span: &Span| self.sources.values().any(|source| source.pending.overlaps(span));
        let mut looked_at = Vec::from_iter(self.merged.range(self.merged_cursor..).take(MERGED_KEYS_MAX + 1).copied());
        self.merged_cursor = looked_at.get(MERGED_KEYS_MAX).copied().unwrap_or_default();
        looked_at.retain(|at| Some(Border::around(*at..=*at)).is_some_and(|at| !is_pending(&at) || !is_cut_out(&at)));
        looked_at.iter().for_each(|at| _ = self.merged.remove(at));
        self.handovers.expire(&self.config, now);
        self.end_waits(&Pending::new(), now);
    }

    /// Tidies the next few entries. Returns whether there are more before it starts again.
    pub fn tidy_entries(&mut self, known: &Knowledge, chores: &mut Chores, now: Duration) -> bool {
        let names = self.entries.range(std::mem::take(&mut self.cursor)..).map(|(name, _)| name.clone());
        let mut names = Vec::from_iter(names.take(ENTRIES_MAX + 1));
        let next = if names.len() > ENTRIES_MAX { names.pop() } else { None };
        names.into_iter().for_each(|name| self.tidy_entry(name, known, chores, now));
        next.map(|next| self.cursor = next).is_some()
    }

    fn tidy_entry(&mut self, name: Name, known: &Knowledge, chores: &mut Chores, now: Duration) {
        let (span, key) = (Border::around_key(name.0, &name.1), &name.1);
        if self.entries[&name].kept.as_ref().is_some_and(|kept| known.covers(&span, kept.upto())) {
            self.keep(key, None);
        }
        let (is_half_full, is_crowded) = (self.bytes > self.config.overlay_bytes_max / 2, self.is_crowded());
        let Some(Entry { kept, has_note, was_used, stranded_at, checks }) = self.entries.get_mut(&name) else { return };
        checks.retain(|check| {
            let source = self.sources.get(&check.link);
            let stays = source.is_some_and(|source| check.asked_at.is_some() || source.pending.overlaps(&span));
            self.bytes -= if stays { 0 } else { check.memory_bytes() };
            stays
        });
        let is_awaited = self.sources.values().any(|source| source.lost_at.is_none() && source.pending.overlaps(&span))
            || self.handovers.waits().iter().any(|wait| overlap(&wait.span, &span).is_some());
        *stranded_at = (!is_awaited).then(|| stranded_at.unwrap_or(now));
        let is_unwanted = (is_half_full && !std::mem::take(was_used)) || is_crowded;
        match kept {
            Some(_) if stranded_at.is_some_and(|at| now >= at + self.config.orphan_after) => {
                chores.orphans.push(key.clone())
            }
            Some(kept @ Kept::InMemory(_)) if is_unwanted => chores.spills.push((key.clone(), kept.clone())),
            Some(_) => (),
            None => {
                chores.notes_to_delete.extend(std::mem::take(has_note).then(|| key.clone()));
                // A read that was woken for an answer must still find it.
                let is_settled = checks.iter().all(|check| check.is_at_rest(self.config.recheck_after, now));
                if checks.is_empty() || (is_unwanted && is_settled) {
                    self.bytes -= ENTRY_BYTES + key.len() + checks.iter().map(Check::memory_bytes).sum::<usize>();
                    self.entries.remove(&name);
                }
            }
        }
    }
}
