//! The listening side of one topic: which replica announces each part of it, and where to carry on if that stops.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Spans};
use cellmesh_map::{Range, Status};
use cellmesh_mesh::View;

use super::topic::Topic;
use super::wire::{Ask, InterestId};
use super::{Post, without};
use crate::access::User;

/// One user's topic, which all that user's subscribers to it share.
pub(super) struct Interest {
    pub topic: Topic,
    pub user: Arc<User>,
    /// Whether its subscribers are cluster clients, which read at the leaders.
    pub is_led: bool,
    spans: Spans,
    /// The part that each replica has been asked for.
    sources: BTreeMap<CellId, Spans>,
    /// The part whose replicas have begun.
    begun: Spans,
    /// The part whose last replica said how far it had come, and how far that was.
    resumable: Spans,
    told: Knowledge,
    /// The cells that the map lists, but that said they do not serve.
    pub refusing: BTreeSet<CellId>,
    /// Since when only field cells have been linked for some part of it.
    stranded_at: Option<Duration>,
}

impl Interest {
    pub fn new(topic: Topic, user: Arc<User>, is_led: bool) -> Self {
        let (sources, begun, resumable, told, refusing) = Default::default();
        Self { spans: topic.spans(), topic, user, is_led, sources, begun, resumable, told, refusing, stranded_at: None }
    }

    /// Whether all of it is being announced, or all that lies in these spans.
    pub fn has_begun(&self, within: Option<&Spans>) -> bool {
        let missing = without(&self.spans, &self.begun);
        within.map_or(missing.is_empty(), |within| (&missing & within).is_empty())
    }

    /// Whether it has a part that a field cell could announce, and that no replica has been asked for.
    pub fn is_stranded(&self) -> bool {
        self.stranded_at.is_some()
    }

    /// Asks a replica for each part that has none: the one that its subscribers read at, and where `readers` names none,
    /// any home, or a field cell as the last resort. Returns the cells to keep links to.
    pub fn cover(
        &mut self,
        id: InterestId,
        view: &View,
        readers: &BTreeMap<CellId, Spans>,
        post: &mut Post,
        now: Duration,
    ) -> BTreeSet<CellId> {
        let (mut missing, mut wanted) = (self.spans.clone(), BTreeSet::new());
        for (source, spans) in &self.sources {
            missing = without(&missing, spans);
            let others = readers.iter().filter(|(reader, _)| *reader != source);
            let mut misplaced = Spans::from_iter(others.flat_map(|(_, theirs)| spans & theirs));
            for range in view.map.iter().filter(|_| post.is_field(source)).flat_map(|map| map.ranges_over(spans)) {
                wanted.extend(view.homes(range.stretch.start));
                if range.active_homes().any(|home| post.is_linked(home)) {
                    misplaced.extend(spans & &Spans::from_iter([range.span()]));
                }
            }
            if *source != view.cell && !post.is_field(source) {
                misplaced.extend(spans & &view.paused);
            }
            if !misplaced.is_empty() {
                post.ask(source, id, Ask::Stop(misplaced));
            }
        }
        let (mut chosen, mut elsewhere, stranded_at) = (BTreeMap::new(), missing.clone(), self.stranded_at.take());
        for (reader, spans) in readers.iter().map(|(reader, spans)| (reader, &missing & spans)) {
            elsewhere = without(&elsewhere, &spans);
            if *reader == view.cell || (post.is_linked(reader) && !self.refusing.contains(reader)) {
                chosen.insert(reader.clone(), spans);
            } else if !spans.is_empty() {
                wanted.insert(reader.clone());
            }
        }
        let elsewhere = without(&elsewhere, &view.paused);
        for range in view.map.iter().flat_map(|map| map.ranges_over(&elsewhere)) {
            let homes = view.homes(range.stretch.start);
            let mut source = homes.iter().find(|home| post.is_linked(home) && !self.refusing.contains(home));
            if source.is_none() {
                wanted.extend(homes.iter().cloned());
                source = self.last_resorts(range, post).find(|cell| !self.refusing.contains(cell));
                // Homes are linked only once they are wanted.
                let since = stranded_at.unwrap_or(now);
                if source.take_if(|_| post.reaches_core() && now < since + post.dial_wait).is_some() {
                    self.stranded_at = Some(since);
                }
            }
            if let Some(source) = source {
                chosen.entry(source.clone()).or_default().extend(&elsewhere & &Spans::from_iter([range.span()]));
            }
        }
        for (source, spans) in chosen.into_iter().filter(|(_, spans)| !spans.is_empty()) {
            let since = without(&spans, &self.resumable).is_empty().then(|| self.told.over(spans.iter()));
            let login = post.login(&source, &self.user);
            post.ask(&source, id, Ask::Listen { topic: self.topic.clone(), login, spans: spans.clone(), since });
            self.sources.entry(source).or_default().extend(spans);
        }
        wanted.extend(self.sources.keys().filter(|source| **source != view.cell).cloned());
        wanted
    }

    /// The field cells that its subscribers may read the range at, since no home is linked.
    fn last_resorts<'a>(&self, range: &'a Range, post: &Post) -> impl Iterator<Item = &'a CellId> {
        let is_needed = !range.active_homes().any(|home| post.is_linked(home)) && post.may_ask_field(&self.topic);
        let holders = range.members().iter().filter(move |it| is_needed && it.status == Status::Active);
        holders.map(|holder| &holder.cell).filter(|cell| post.is_field(cell))
    }

    /// What a field cell in the dark can hear of it from its neighbours.
    pub fn spans_at_neighbors(&self, view: &View, post: &Post) -> Spans {
        let ranges = view.map.iter().flat_map(|map| map.ranges_over(&self.spans));
        ranges.filter(|range| self.last_resorts(range, post).next().is_some()).map(Range::span).collect()
    }

    /// Whether this cell has been asked to announce any of it.
    pub fn listens_to(&self, cell: &CellId) -> bool {
        self.sources.contains_key(cell)
    }

    pub fn handle_begun(&mut self, source: &CellId, spans: &Spans) {
        let spans = self.sources.get(source).map(|asked| asked & spans).unwrap_or_default();
        self.resumable = without(&self.resumable, &spans);
        self.told = self.told.over(self.resumable.iter());
        self.begun.extend(spans);
    }

    /// Takes the spans, or all that it has, from a replica.
    pub fn handle_ended(&mut self, source: &CellId, spans: Option<&Spans>, told: Option<&Knowledge>) {
        let Some(asked) = self.sources.remove(source) else { return };
        let spans = spans.map_or_else(|| asked.clone(), |spans| spans & &asked);
        self.sources.extend(Some((source.clone(), without(&asked, &spans))).filter(|(_, rest)| !rest.is_empty()));
        self.begun = without(&self.begun, &spans);
        if let Some(told) = told {
            self.told.join(&told.over(spans.iter()));
            self.resumable.extend(spans);
        }
    }

    pub fn end(self, id: InterestId, post: &mut Post) {
        self.sources.into_iter().for_each(|(source, spans)| post.ask(&source, id, Ask::Stop(spans)));
    }
}
