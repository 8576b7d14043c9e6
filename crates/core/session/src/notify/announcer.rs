//! The replica's side: it follows history, and tells each listening cell of the changes that match its topics.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Key, KeyDelta, Knowledge, Now, Position, Spans, overlap};
use cellmesh_map::Status;
use cellmesh_mesh::View;
use cellmesh_replica::{Access, Origin, Published, Record, Replica};
use cellmesh_types::{events, kind_of, may_concern_seals, shown_change};
use itertools::Itertools;

use super::topic::{Event, Topic};
use super::wire::{InterestId, Tell};
use super::{Post, without};
use crate::access::User;

/// Subscribers wait for the lock while these are announced.
const RECORDS_PER_POLL_MAX: usize = 64;
/// A backlog that has forgotten its removals has many frames, and closes a subscriber only this often.
const DOUBT_DELAY: Duration = Duration::from_secs(30);

/// The listening cell, which may be this one, and its name for the topic.
pub(super) type FeedId = (CellId, InterestId);

/// The changes that one cell wants to hear of for one topic.
pub(super) struct Feed {
    pub topic: Topic,
    /// Whose rights bound it, unless the listening cell is trusted to check them.
    pub user: Option<Arc<User>>,
    pub spans: Spans,
}

#[derive(Default)]
pub(super) struct Announcer {
    feeds: BTreeMap<FeedId, Feed>,
    by_topic: BTreeMap<Topic, BTreeSet<FeedId>>,
    /// How many feeds are for the one key at each position, and under `None` how many are for more keys.
    by_position: BTreeMap<Option<Position>, usize>,
    name_bytes: usize,
    /// The next record of history to announce.
    position: u64,
    /// The state that it is working towards. Feeds begin and end only there, where the knowledge is at hand.
    target: Published,
    /// The feeds whose subscribers may have read a value that came and went unseen by this replica, and when they end.
    doubt: Option<(BTreeSet<FeedId>, Duration)>,
}

impl Feed {
    fn wants(&self, delta: &KeyDelta) -> bool {
        self.spans.contains(&Border::before(delta.position))
            && self.user.as_ref().is_none_or(|user| user.check_key(&delta.key, true, false).is_ok())
    }
}

impl Announcer {
    pub fn is_idle(&self) -> bool {
        self.feeds.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.name_bytes + self.feeds.len() * (size_of::<Feed>() + 2 * size_of::<FeedId>())
    }

    /// Announces some of the new history. Returns whether that has brought it to a place where feeds can change.
    pub fn advance(&mut self, replica: &Replica, post: &mut Post, now: Now) -> bool {
        if let Some((doubted, _)) = self.doubt.take_if(|(_, ends_at)| *ends_at <= now.uptime) {
            doubted.iter().for_each(|id| self.abandon(id, post));
        }
        if self.position == self.target.history.end || self.is_idle() {
            self.target = replica.published();
        }
        let count = ((self.target.history.end - self.position) as usize).min(RECORDS_PER_POLL_MAX);
        let Some(records) = replica.history(self.position, count).filter(|_| !self.is_idle()) else {
            self.feeds.keys().cloned().collect_vec().iter().for_each(|id| self.abandon(id, post));
            self.position = self.target.history.end;
            return true;
        };
        self.position += records.len() as u64;
        for record in &records {
            if !record.before.covers(&record.removals.forgotten) && only_key(record).is_none() {
                for (id, _) in self.feeds.iter().filter(|(_, feed)| feed.spans.overlaps(&record.span)) {
                    self.doubt.get_or_insert_with(|| (BTreeSet::new(), now.uptime + DOUBT_DELAY)).0.insert(id.clone());
                }
            }
            let mut told = BTreeSet::new();
            for delta in changes(record).iter() {
                if [None, Some(delta.position)].iter().all(|at| !self.by_position.contains_key(at)) {
                    continue;
                }
                for event in events_of(delta, record, replica, now) {
                    for id in
                        self.feeds_matching(&event).filter(|id| self.feeds[id].wants(delta)).cloned().collect_vec()
                    {
                        if !post.keeps_up(&id.0) {
                            self.abandon(&id, post);
                            continue;
                        }
                        if told.insert(id.clone()) {
                            let gain = record.after.beyond(&record.before).collect();
                            post.tell(&id, Tell::Reached(vec![(record.span.clone(), gain)].into()));
                        }
                        match self.feeds[&id].topic.is_bell {
                            true => self.abandon(&id, post),
                            false => post.tell(&id, Tell::Event(event.clone())),
                        }
                    }
                }
            }
        }
        self.position == self.target.history.end
    }

    /// The uptime at which it must advance, even if nothing has changed.
    pub fn wake_at(&self) -> Option<Duration> {
        self.doubt.as_ref().map(|(_, ends_at)| *ends_at)
    }

    /// Whether the replica has published more than was announced.
    pub fn is_behind(&self, replica: &Replica) -> bool {
        !self.is_idle() && self.position < replica.published().history.end
    }

    fn feeds_matching(&self, event: &Event) -> impl Iterator<Item = &FeedId> {
        let channels = event.publications().map(|(channel, _)| channel);
        let exact = channels.clone().map(|name| self.by_topic.get(&Topic::new(false, name)));
        let exact = exact.into_iter().chain([self.by_topic.get(&Topic::of_key(&event.key))]);
        let patterns = self.by_topic.range(Topic::new(true, Blob::default())..);
        let matching = patterns.filter(move |(topic, _)| channels.iter().any(|channel| topic.matches(channel)));
        exact.flatten().chain(matching.map(|(_, ids)| ids)).flatten()
    }

    /// Adds spans to a feed, and first announces what `since` does not cover there.
    pub fn listen(&mut self, id: FeedId, feed: Feed, since: Option<Knowledge>, at: (&Replica, Now), post: &mut Post) {
        let missed = since.and_then(|since| self.records_after(&since, &feed.spans, at.0));
        // A new subscriber hears of none of these, and may read at a replica that lacks them.
        if missed.as_ref().is_none_or(|missed| !missed.is_empty()) {
            post.tell(&id, Tell::Reached(self.target.knowledge.over(feed.spans.iter())));
        }
        post.tell(&id, Tell::Begun { spans: feed.spans.clone(), is_gapless: missed.is_some() });
        let changes = missed.iter().flatten().map(|record| changes(record)).collect_vec();
        let deltas =
            missed.iter().flatten().zip(&changes).flat_map(|(record, it)| it.iter().map(move |it| (it, record)));
        let deltas = deltas.filter(|(delta, _)| feed.wants(delta));
        let mut missed = deltas.flat_map(|(delta, record)| events_of(delta, record, at.0, at.1));
        let has_fitted = missed.all(|event| {
            if feed.topic.messages(&event).next().is_some() {
                post.tell(&id, Tell::Event(event));
            }
            post.keeps_up(&id.0)
        });
        drop(missed);
        if let Some(known) = self.feeds.get_mut(&id) {
            known.spans.extend(feed.spans);
        } else {
            self.name_bytes += feed.topic.name.len();
            *self.by_position.entry(feed.topic.key().map(Position::of)).or_default() += 1;
            self.by_topic.entry(feed.topic.clone()).or_default().insert(id.clone());
            self.feeds.insert(id.clone(), feed);
        }
        if !has_fitted {
            self.abandon(&id, post);
        }
    }

    /// The records that `since` does not cover in the spans, if history has them all and they name every change.
    fn records_after(&self, since: &Knowledge, spans: &Spans, replica: &Replica) -> Option<Vec<Arc<Record>>> {
        let (mut earlier, mut position, mut found) = (self.target.knowledge.over(spans.iter()), self.position, vec![]);
        while !since.covers_all(&earlier) {
            position = position.checked_sub(1)?;
            let record = replica.history(position, 1)?.pop()?;
            let pieces = spans.overlapping(&record.span).filter_map(|span| overlap(span, &record.span));
            let news = pieces.filter(|piece| !since.covers(piece, &record.after)).collect_vec();
            // A sweep names only the removals of what this replica had, and the listener may have heard of more.
            let is_swept = matches!(record.origin, Origin::Frame { swept: true, .. }) && only_key(&record).is_none();
            let mut heard = news.iter().flat_map(|piece| since.pieces(piece));
            if is_swept && heard.any(|(_, heard)| !record.before.covers(&heard.meet(&record.after))) {
                return None;
            }
            // A fill names no key at all.
            if record.origin == Origin::Ingested && !news.is_empty() {
                return None;
            }
            news.iter().for_each(|piece| earlier.set(piece.clone(), record.before.clone()));
            found.extend((!news.is_empty()).then_some(record));
        }
        found.reverse();
        Some(found)
    }

    /// Ends the part of a feed that lies in the spans, and says how far it came.
    pub fn stop(&mut self, id: &FeedId, unwanted: &Spans, post: &mut Post) {
        let Some(feed) = self.feeds.get_mut(id) else { return };
        let spans = &feed.spans & unwanted;
        feed.spans = without(&feed.spans, &spans);
        if feed.spans.is_empty() {
            self.remove(id);
        }
        if !spans.is_empty() {
            let is_sure = self.doubt.as_ref().is_none_or(|(doubted, _)| !doubted.contains(id));
            post.tell(id, Tell::Ended { told: is_sure.then(|| self.target.knowledge.over(spans.iter())), spans });
        }
    }

    /// Ends all feeds where this cell has stopped serving.
    pub fn follow_view(&mut self, view: &View, post: &mut Post) {
        let (own, offered) = (own_spans(view), offered_spans(view, post.is_stopping));
        let ending = |(id, feed): (&FeedId, &Feed)| {
            (id.clone(), without(&feed.spans, if id.0 == view.cell { &own } else { &offered }))
        };
        self.feeds.iter().map(ending).collect_vec().iter().for_each(|(id, spans)| self.stop(id, spans, post));
    }

    pub fn handle_link_down(&mut self, peer: &CellId) {
        let ids = self.feeds.keys().filter(|(cell, _)| cell == peer).cloned().collect_vec();
        ids.iter().for_each(|id| drop(self.remove(id)));
    }

    /// Ends a feed that has missed a change.
    fn abandon(&mut self, id: &FeedId, post: &mut Post) {
        if let Some(feed) = self.remove(id) {
            post.tell(id, Tell::Ended { spans: feed.spans, told: None });
        }
    }

    fn remove(&mut self, id: &FeedId) -> Option<Feed> {
        let feed = self.feeds.remove(id)?;
        self.name_bytes -= feed.topic.name.len();
        let position = feed.topic.key().map(Position::of);
        let left = self.by_position.remove(&position).filter(|count| *count > 1);
        self.by_position.extend(left.map(|count| (position, count - 1)));
        if self.by_topic.get_mut(&feed.topic).is_some_and(|ids| ids.remove(id) && ids.is_empty()) {
            self.by_topic.remove(&feed.topic);
        }
        Some(feed)
    }
}

/// Where a cell's own subscribers listen to its own replica. That includes what it is about to serve after a start,
/// but not what it is being filled with, all of which would arrive as news.
pub(super) fn own_spans(view: &View) -> Spans {
    let ranges = view.map.iter().flat_map(|map| map.ranges_of(&view.cell));
    let active = ranges.filter(|(_, member)| member.status == Status::Active).map(|(range, _)| range.span());
    active.chain(view.served.iter().cloned()).collect()
}

/// Where other cells may listen. A cell that stops, or whose disk merges nothing, leaves that to the other homes.
pub(super) fn offered_spans(view: &View, is_stopping: bool) -> Spans {
    let ranges =
        view.map.iter().filter(|_| is_stopping || view.is_unwritable).flat_map(|map| map.ranges_over(&view.served));
    let shared = ranges.filter(|range| range.active_homes().any(|home| *home != view.cell));
    without(&view.served, &shared.map(|range| range.span()).collect())
}

/// All of the one key that a record speaks of, if it is of one that has passed its link's backlog.
fn only_key(record: &Record) -> Option<KeyDelta> {
    let Border::At { position, key, .. } = &record.span.start else { return None };
    let whole = || KeyDelta { position: *position, key: key.clone(), whole: true, ..KeyDelta::default() };
    (!key.is_empty() && record.span == Border::around_key(*position, key)).then(whole)
}

/// What to announce of a record. Where it is known which key may have changed unseen, an event for that spares the subscribers.
fn changes(record: &Record) -> Cow<'_, [KeyDelta]> {
    let may_hide_change = record.keys.is_empty()
        && (matches!(record.origin, Origin::Frame { swept: true, .. })
            || !record.before.covers(&record.removals.forgotten));
    may_hide_change.then(|| only_key(record)).flatten().map_or(Cow::Borrowed(&record.keys), |key| vec![key].into())
}

fn events_of(delta: &KeyDelta, record: &Record, replica: &Replica, now: Now) -> Vec<Event> {
    let by_result =
        |key: &mut dyn Key| events(shown_change(delta, &record.before, key).as_ref().unwrap_or(delta), || kind_of(key));
    let read = || replica.execute(&[&delta.key], Access::Relay, now, |keys, _| by_result(keys[0])).ok();
    let names = (record.origin != Origin::Local || may_concern_seals(delta)).then(read).flatten();
    let shown = || replica.execute(&[&delta.key], Access::Relay, now, |keys, _| kind_of(keys[0])).ok()?.value;
    names
        .map_or_else(|| events(delta, shown), |read| read.value)
        .into_iter()
        .map(|name| Event { key: delta.key.clone(), name: name.into(), is_message: false })
        .collect()
}
