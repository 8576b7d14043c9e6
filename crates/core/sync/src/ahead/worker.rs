//! One turn of reading ahead over all links. This is the part that reads the disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Now, RING, Spans};
use cellmesh_replica::{Lsn, Refusal};
use itertools::Itertools;

use super::announce::{Heard, Pending, add};
use super::channel::{Channel, Touch};
use super::table::{Ask, Chores};
use super::turn::Turn;
use super::written::Written;
use super::{AheadStep, Neighbor, ReadAhead, kept};

/// How often the overlay is tidied while no message comes.
const TIDY_EVERY: Duration = Duration::from_millis(250);

/// News of a link is passed on sooner than the next tick, but no more often than this. A tick visits every link.
const URGENT_EVERY: Duration = Duration::from_millis(25);

/// The batches of entries that one tick tidies, unless memory is short.
const TIDIED_BATCHES_MAX: usize = 16;

/// A tick stops tidying once it has this many orphans to merge.
const ORPHANS_MAX: usize = 128;

/// How often history is read while it grows, since a busy cell turns it over in a moment. So often is a link looked at that answers wait for.
const READ_EVERY: Duration = Duration::from_millis(25);

type Links<'a> = BTreeMap<u64, &'a Neighbor<'a>>;

#[derive(Default)]
pub(super) struct Worker {
    channels: BTreeMap<u64, Channel>,
    /// Messages in order, each with the place in the log that must be synced before it leaves.
    unsynced: VecDeque<(Lsn, u64, Bytes)>,
    ticked_at: Duration,
    tick_at: Duration,
    /// Whether the next tick was put off, which happens to it only once.
    is_pausing: bool,
    /// For each link that has made an announcement since then, the spans that it renewed.
    renewed: BTreeMap<u64, Pending>,
    /// For each link, the field cells that it reached at the last tick.
    reached: BTreeMap<u64, Pending>,
    written: Written,
    has_no_old_notes: bool,
    /// Whether this is a field cell with a link to the core.
    reaches_core: bool,
}

impl Worker {
    pub fn poll(&mut self, ahead: &ReadAhead, messages: Vec<(u64, Bytes)>, links: &[Neighbor], now: Now) -> AheadStep {
        let (mut step, (renewed, touched)) = (AheadStep::default(), Default::default());
        let mut turn = Turn { ahead, now, has_read: false, renewed, touched };
        let links: Links = links.iter().map(|neighbor| (neighbor.id, neighbor)).collect();
        let channel_count = self.channels.len();
        self.channels.retain(|id, _| links.contains_key(id));
        let has_lost_link = self.channels.len() < channel_count;
        links.keys().for_each(|id| _ = self.channels.entry(*id).or_default());
        let reaches_core = links.values().any(|neighbor| neighbor.link.is_uplink());
        if !std::mem::replace(&mut self.reaches_core, reaches_core) && reaches_core {
            ahead.watch(Spans::from_iter([RING.clone()]));
            ahead.table.lock().handovers.expect_homes(now.uptime);
        }
        let asking = Vec::from_iter(messages.iter().map(|(id, _)| *id).unique());
        for (id, bytes) in messages {
            if let Some(channel) = self.channels.get_mut(&id) {
                step.failures.extend(channel.receive(links[&id], &bytes, &mut turn).err().map(|error| (id, error)));
            }
        }
        // Announcements come before answers, so that a peer need not throw away those that know of them.
        for (id, spans) in std::mem::take(&mut turn.renewed) {
            let renewed = self.renewed.entry(id).or_default();
            spans.into_iter().for_each(|(span, origin)| add(renewed, span, origin));
        }
        self.plan_tick(&links, &asking, has_lost_link, ahead, now.uptime);
        let ticks = now.uptime >= self.tick_at || ahead.table.lock().handovers.has_news;
        if ticks {
            (self.ticked_at, self.tick_at, self.is_pausing) = (now.uptime, now.uptime + ahead.config.tick, false);
            self.announce(&links, ahead, now);
        }
        let sources = links.iter().map(|(id, neighbor)| (neighbor.link.source, *id)).collect();
        let is_history_moving = self.written.read(&self.followed_spans(), &sources, &mut turn);
        ticks.then(|| self.tell_of_writes(&links));
        if ticks || ahead.table.lock().is_crowded() {
            self.tidy(ahead, now);
        }
        let has_surveyed = self.exchange(&links, &mut turn);

        let lsn = if turn.has_read { ahead.replica.appended() } else { Lsn::default() };
        for (id, channel) in &mut self.channels {
            self.unsynced.extend(channel.take_messages(ahead).into_iter().map(|message| (lsn, *id, message)));
            step.hurried
                .extend(channel.responder.deliveries.update(links[id].link, &ahead.config, now.uptime).then_some(*id));
        }
        let synced = ahead.replica.synced();
        while let Some((_, id, message)) = self.unsynced.pop_front_if(|(lsn, ..)| *lsn <= synced) {
            step.messages.push((id, message));
        }
        step.on_synced = self.unsynced.front().map(|(lsn, ..)| *lsn);
        let is_idle =
            || self.has_no_old_notes && self.channels.values().all(Channel::is_idle) && ahead.table.lock().is_idle();
        step.again = match ticks {
            _ if has_surveyed => Some(now.uptime),
            _ if is_history_moving || self.channels.values().any(|it| it.responder.awaits_link()) => {
                Some(self.tick_at.min(now.uptime + READ_EVERY))
            }
            true => (ahead.is_active() || !is_idle()).then(|| self.tick_at.max(now.uptime + TIDY_EVERY)),
            // A change that came between two ticks is announced at the next.
            false => Some(self.tick_at),
        };
        step
    }

    /// Brings the next tick forward if there is news. `asking` are the links that have just sent something.
    fn plan_tick(&mut self, links: &Links, asking: &[u64], has_lost_link: bool, ahead: &ReadAhead, now: Duration) {
        let (mut is_urgent, mut is_paired_anew) = (has_lost_link || !self.renewed.is_empty(), false);
        // Behind a backlog, what arrives during a pause may be old.
        let may_pause = !ahead.is_active();
        self.is_pausing &= may_pause;
        for (id, Channel { herald, .. }) in &mut self.channels {
            let link = links[id].link;
            if !herald.is_outdated(link) {
                is_urgent |= link.is_in_core() && asking.contains(id) && herald.is_paid(link);
            } else if link.is_in_core() && may_pause {
                herald.note_new_spans(&link.shared(), &ahead.replica);
                is_paired_anew = true;
            } else {
                herald.forget_new_spans();
                is_urgent = true;
            }
        }
        // When a slot moves, its homes pair anew. After this pause they have mostly confirmed, and no read fetches.
        if is_paired_anew && !self.is_pausing {
            (self.tick_at, self.is_pausing) = (now + URGENT_EVERY, true);
        } else if is_urgent && !self.is_pausing {
            self.tick_at = self.tick_at.min(self.ticked_at + URGENT_EVERY);
        }
    }

    /// Answers what can be answered, and asks what is needed for the rest. Returns whether a survey was answered.
    fn exchange(&mut self, links: &Links, turn: &mut Turn) -> bool {
        let (touched, mut has_surveyed) = (std::mem::take(&mut turn.touched), false);
        for (id, channel) in &mut self.channels {
            for (_, touch) in touched.iter().filter(|(from, _)| from != id) {
                channel.touch(touch, links[id].path);
            }
            channel.serve(links[id], turn);
            has_surveyed = has_surveyed || channel.serve_survey(links[id], turn);
        }
        let asks = turn.ahead.table.lock().take_asks();
        for Ask { link, key, hops } in asks {
            if let Some(channel) = self.channels.get_mut(&link) {
                channel.ask(key, hops, turn);
            }
        }
        let span_asks = std::mem::take(&mut turn.ahead.table.lock().span_asks);
        for (link, span, hops) in span_asks {
            if let Some(channel) = self.channels.get_mut(&link) {
                channel.ask_for_span(span, hops);
            }
        }
        self.channels.iter_mut().for_each(|(id, channel)| channel.ask_for_surveys(*id, turn));
        has_surveyed
    }

    /// Tells each peer what is pending.
    fn announce(&mut self, links: &Links, ahead: &ReadAhead, now: Now) {
        let (mut renewed, replica, mut table) =
            (std::mem::take(&mut self.renewed), &*ahead.replica, ahead.table.lock());
        table.tidy_sources(|id| links.contains_key(&id), &replica.published().knowledge, now.uptime);
        for (id, neighbor) in links {
            let anew = table.follow_link(neighbor, &Pending::new(), now.uptime);
            anew.into_iter().flatten().for_each(|(span, origin)| add(renewed.entry(*id).or_default(), span, origin));
        }
        table.handovers.has_news = false;
        let (waits, has_new_reach) = (table.handovers.waits().to_vec(), std::mem::take(&mut table.has_new_reach));
        if has_new_reach {
            self.reached = table.sources.iter().map(|(id, source)| (*id, source.reached.clone())).collect();
        }
        let uplinks = Vec::from_iter(table.sources.iter().filter(|(_, it)| it.is_uplink).map(|(id, _)| *id));
        let pending = table.sources.iter().map(|(id, source)| (*id, source.pending.clone())).collect();
        drop(table);
        for (id, channel) in &mut self.channels {
            let [pending, renewed, reached] =
                [&pending, &renewed, &self.reached].map(|all: &BTreeMap<u64, Pending>| {
                    let heard = all.iter().filter(|(other, _)| links[id].hears_of(**other, uplinks.contains(other)));
                    heard.map(|(_, spans)| spans).filter(|spans| !spans.is_empty()).collect()
                });
            let heard = Heard { pending, renewed, reached, has_new_reach, waits: &waits };
            let announcement = channel.herald.update(links[id].link, heard, replica, now.uptime);
            announcement.into_iter().for_each(|announcement| channel.announce(announcement));
        }
    }

    /// Tells the peers that have had answers what was written since the last tick.
    fn tell_of_writes(&mut self, links: &Links) {
        for (id, channel) in self.channels.iter_mut().filter(|(_, channel)| channel.is_followed) {
            channel.touch(
                &Touch { hops: 0, is_old: false, marks: self.written.marks_for(links[id].link.source) },
                links[id].path,
            );
        }
        self.written.clear();
    }

    fn followed_spans(&self) -> Spans {
        let followed = self.channels.values().filter(|channel| channel.is_followed);
        followed.flat_map(|channel| channel.herald.announced().iter().map(|(span, _)| span.clone())).collect()
    }

    /// Forgets what the replica has come to cover, makes room in memory, and merges orphans.
    fn tidy(&mut self, ahead: &ReadAhead, now: Now) {
        let (replica, mut chores) = (&*ahead.replica, Chores::default());
        self.has_no_old_notes = self.has_no_old_notes || kept::delete_old_notes(replica) == Ok(true);
        let known = replica.published().knowledge;
        for _ in 0..TIDIED_BATCHES_MAX {
            let mut table = ahead.table.lock();
            if !table.tidy_entries(&known, &mut chores, now.uptime) || chores.orphans.len() >= ORPHANS_MAX {
                break;
            }
            if table.is_crowded() && !chores.spills.is_empty() {
                break;
            }
        }
        // What the disk refuses is found again by a later tick, but for a note, which then stays until the next start.
        let _ = kept::delete_notes(&chores.notes_to_delete, replica);
        for (key, kept) in chores.spills.iter().filter(|_| self.has_no_old_notes) {
            let _ = kept.spill(&known, replica).map(|spilled| ahead.table.lock().swap(key, kept, Some(spilled)));
        }
        for key in chores.orphans {
            // One in a span that the cell has let go is of no more use.
            if ahead.merge(&key, now) == Err(Refusal::NotAccepted) {
                ahead.table.lock().keep(&key, None);
            }
        }
        let spans = ahead.table.lock().spans_to_watch();
        spans.into_iter().for_each(|spans| ahead.watch(spans));
    }
}
