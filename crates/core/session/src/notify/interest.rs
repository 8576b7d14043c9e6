//! The listening side of one topic: which replica announces each part of it, and where to carry on if that stops.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{CellId, Knowledge, Spans};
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
}

impl Interest {
    pub fn new(topic: Topic, user: Arc<User>, is_led: bool) -> Self {
        let (sources, begun, resumable, told, refusing) = Default::default();
        Self { spans: topic.spans(), topic, user, is_led, sources, begun, resumable, told, refusing }
    }

    /// Whether all of it is being announced, or all that lies in these spans.
    pub fn has_begun(&self, within: Option<&Spans>) -> bool {
        let missing = without(&self.spans, &self.begun);
        within.map_or(missing.is_empty(), |within| (&missing & within).is_empty())
    }

    /// Asks a replica for each part that has none: the one that its subscribers read at, and where `readers` names none,
    /// any home. Returns the cells to keep links to.
    pub fn cover(
        &mut self,
        id: InterestId,
        view: &View,
        readers: &BTreeMap<CellId, Spans>,
        post: &mut Post,
    ) -> BTreeSet<CellId> {
        let mut missing = self.spans.clone();
        for (source, spans) in &self.sources {
            missing = without(&missing, spans);
            let others = readers.iter().filter(|(reader, _)| *reader != source);
            let misplaced = Spans::from_iter(others.flat_map(|(_, theirs)| spans & theirs));
            if !misplaced.is_empty() {
                post.ask(source, id, Ask::Stop(misplaced));
            }
        }
        let (mut chosen, mut wanted, mut elsewhere) = (BTreeMap::new(), BTreeSet::new(), missing.clone());
        for (reader, spans) in readers.iter().map(|(reader, spans)| (reader, &missing & spans)) {
            elsewhere = without(&elsewhere, &spans);
            if *reader == view.cell || (post.is_linked(reader) && !self.refusing.contains(reader)) {
                chosen.insert(reader.clone(), spans);
            } else if !spans.is_empty() {
                wanted.insert(reader.clone());
            }
        }
        for range in view.map.iter().flat_map(|map| map.ranges_over(&elsewhere)) {
            let homes = view.homes(range.stretch.start);
            match homes.iter().find(|home| post.is_linked(home) && !self.refusing.contains(home)) {
                Some(home) => {
                    chosen.entry(home.clone()).or_default().extend(&elsewhere & &Spans::from_iter([range.span()]));
                }
                None => wanted.extend(homes),
            }
        }
        for (source, spans) in chosen.into_iter().filter(|(_, spans)| !spans.is_empty()) {
            let since = without(&spans, &self.resumable).is_empty().then(|| self.told.over(spans.iter()));
            let login = post.needs_login(&source).then(|| self.user.credentials());
            post.ask(&source, id, Ask::Listen { topic: self.topic.clone(), login, spans: spans.clone(), since });
            self.sources.entry(source).or_default().extend(spans);
        }
        wanted.extend(self.sources.keys().filter(|source| **source != view.cell).cloned());
        wanted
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
