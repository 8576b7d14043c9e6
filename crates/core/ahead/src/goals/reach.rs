//! All that a cell has heard: the writes in reach, those that are due, and where it has still to hear.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, RING, Spans, without};
use cellmesh_replica::Replica;

use super::arrears::Arrears;
use super::barren::Barren;
use super::blanks::Blanks;
use super::doubts::{Doubts, DoubtsOutline, Kind};
use super::ledger::{Hiding, Ledger};
use super::losses::{Gap, Losses, Outlook};
use super::offers::Bearing;
use super::respites::Respites;
use super::severed::Severed;
use super::source::Source;
use super::stragglers::Stragglers;
use super::timeline::Timeline;
use super::words::Expiries;
use super::{Holdings, Watch};
use crate::knowledge::have_same_outline;
use crate::lists::Lists;
use crate::{Config, ExpiredWord, Neighbor};

/// What peers must hear of at once when it changes.
#[derive(Default)]
pub(super) struct Outline {
    in_reach: Knowledge,
    spans: [Spans; 4],
    doubts: [DoubtsOutline; 2],
    loss_count: u64,
}

impl Outline {
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.spans, &self.doubts, self.loss_count) == (&other.spans, &other.doubts, other.loss_count)
            && have_same_outline(&self.in_reach, &other.in_reach)
    }
}

#[derive(Default)]
pub(crate) struct Reach {
    pub config: Config,
    /// By link. One outlasts its link, since its list stays true.
    pub sources: BTreeMap<u64, Source>,
    pub timeline: Timeline,
    /// What the replica lacked of the writes that are in reach, or may be.
    pub in_reach: Knowledge,
    /// It is replaced only when it changes.
    pub holdings: Arc<Holdings>,
    pub(super) ledger: Ledger,
    pub(super) losses: Losses,
    pub(super) stragglers: Stragglers,
    /// Where a backlog was overdue before the start. Its link counts as long as one that has ended.
    recalled: Spans,
    blanks: Blanks,
    /// The spans of this cell's failing links, and until when they count. Other links take them up only once those have ended.
    pub(super) failing: (Spans, Duration),
    severed: Severed,
    respites: Respites,
    barren: Barren,
    /// What its uplinks will not take up, for its daily quota.
    pub(super) paused: Spans,
    /// The doubts that this cell raises towards all its peers, and those together with each link's lateness.
    pub(super) common_doubts: Doubts,
    own_doubts: Doubts,
    others_doubts: Doubts,
    /// Every word that is missing, those of this cell's own links, and those that are lost.
    words: Expiries,
    own_words: Expiries,
    lost_words: Expiries,
    /// Where a read of each mode cannot tell what it must show until a peer has spoken, however recent its other words are.
    unheard_merged: Spans,
    unheard_strict: Spans,
    /// The spans of the replica for which some peer has spoken, or none needs to.
    heard: Spans,
    /// The others for which one is about to.
    pub(super) unspoken: Spans,
    /// What the replica may come to accept. Nothing says when it does.
    unopened: Spans,
    /// A cell that has been held up has not read its links, so their silence says nothing.
    updated_at: Duration,
    listening_since: Duration,
}

impl Reach {
    pub fn new(config: Config, replica: &Replica) -> Self {
        Self { config, ledger: Ledger::new(replica.actor().0, config), ..Self::default() }
    }

    /// Takes in where a backlog was overdue before the start, and when the writes that the replica lacked are due.
    pub(super) fn recall(&mut self, overdue: Spans, dates: impl Iterator<Item = (Duration, Knowledge)>) {
        for (due_at, writes) in dates {
            self.timeline.guessed.add(due_at, &writes, &self.config);
            self.losses.add(Gap { until: self.config.gap(), is_from_core: true }, writes, &self.config);
        }
        self.recalled = overdue;
    }

    /// Works out what follows from all that was heard.
    pub fn update(&mut self, neighbors: &[Neighbor], replica: &Replica, now: Duration) -> Watch {
        // A fill may end in between, so they are read in this order.
        let reserved = replica.reserved();
        let (config, known, accepted) = (self.config, &replica.published().knowledge, &replica.accepted());
        self.paused = replica.paused();
        // Neither a long pause of this cell's own nor its disk's trouble is held against its peers.
        if now >= self.updated_at + config.patience() || replica.health().is_err() {
            self.sources.values_mut().for_each(|source| source.excused_until = now);
        }
        if now > std::mem::replace(&mut self.updated_at, now) + 2 * config.tick() {
            self.listening_since = now;
        }
        let links = BTreeMap::from_iter(neighbors.iter().map(|neighbor| (neighbor.id, neighbor)));
        let mut late = self.words.clone();
        late.extend(self.lost_words.iter());
        self.blanks.follow(accepted, late, &config, now);
        for (id, source) in &mut self.sources {
            source.date_the_forgotten(&self.blanks, &mut self.timeline);
            let had_ended = source.has_ended;
            source.follow(links.get(id).copied(), (accepted, known), self.listening_since, now);
            if source.is_failing(now) || (source.has_ended && !had_ended) {
                self.severed.note(source, &config, now);
            }
            source.note_lost_words(&mut self.ledger, now);
            source.note_yield(&mut self.barren, &mut self.ledger, known, now);
            source.note_losses(&mut self.losses, known, now);
        }
        self.gather_stragglers(now);
        let named = Knowledge::joined(self.sources.values().map(|source| &source.writes)).lacked_by(known);
        self.losses.settle(&named, known);
        if self.ledger.has_lost_words() {
            let speaking = self.sources.values().filter(|source| source.is_working() && !source.spoken.is_empty());
            let speaking =
                BTreeMap::from_iter(speaking.map(|it| (it.peer, (it.via(), &it.spoken, it.remembers_from()))));
            self.ledger.hear_again(|peer| speaking.get(&peer).copied(), now);
        }
        self.timeline.advance(now);
        self.lost_words = self.ledger.lost_words(|_| true);

        self.judge_lateness(accepted, known, now);
        self.find_unheard(accepted, now);
        let hiding = self.hiding(now);
        self.ledger.expire(&hiding, now);
        // A run of links that never speak says nothing of what an earlier one had named.
        let hidden = self.ledger.hidden_words(&hiding);
        let or_late = |words: &Expiries| hiding.anywhere.iter().chain(words.iter()).collect::<Expiries>();
        if !self.losses.is_empty() && self.losses.expire(&or_late(&self.lost_words), &config, now) {
            self.timeline.retain(&Knowledge::joined([&**known, &named, &self.losses.whole()]));
        }
        self.await_recalled(accepted, &named, now);
        let mut outlook = Outlook { writes: named, words: self.words.clone() };
        self.losses.add_hidden(&mut outlook.writes, &or_late(&hidden), &config);
        self.in_reach = outlook.writes.clone();

        let (lost, schedules) = (self.lost(), [&self.timeline.dated, &self.timeline.guessed]);
        let arrears =
            Arrears::new(&Knowledge::joined([&self.in_reach, &lost.writes]), schedules, known.clone(), config, now);
        let synced = self.sources.values().filter(|source| !source.has_ended).flat_map(|source| source.synced.iter());
        self.unopened = synced.chain(reserved.iter()).flat_map(|span| accepted.gaps(span)).collect();
        let announced_at = self.working(None).filter_map(|source| source.announced_at);
        let announced_by = announced_at.map(|at| at + config.strict - config.lag());
        let pinged_by = self.sources.values().filter(|it| it.is_core && !it.has_ended).map(|source| source.pinged_by);
        let strict_until = announced_by.chain(pinged_by).filter(|at| *at > now).min();
        let respites = self.follow_respites((accepted, &lost.writes), strict_until, now);
        Watch {
            behind: &(&self.in_reach.spans() | &self.unheard_strict) | &self.unheard_merged,
            heard: self.heard.clone(),
            unexamined: Spans::new(),
            unopened: self.unopened.clone(),
            new_links: Vec::new(),
            strict_until,
            respites,
            unheard: self.unheard_merged.clone(),
            late: self.unheard_strict.clone(),
            outlook: Outlook { words: outlook.words.over(accepted), ..outlook },
            hidden: hidden.over(accepted).later_by(config.lost_word_grace()),
            lost: Outlook { words: lost.words.later_by(config.lost_word_grace()), ..lost },
            slow: self.slow(),
            arrears,
        }
    }

    /// A span has none if any word of it is late or owed by a new link, or if writes have left its links without arriving.
    fn follow_respites(
        &mut self,
        (accepted, lost): (&Spans, &Knowledge),
        strict_until: Option<Duration>,
        now: Duration,
    ) -> Expiries {
        let heard = without(&(accepted & &self.heard), &(&self.unheard_merged | &self.unopened));
        let words_at = self.working(None).filter_map(Source::word_at).fold(now, Duration::min);
        let until = strict_until.unwrap_or(Duration::MAX).min(words_at + self.config.lag());
        let mut changing = &heard & &self.unheard_strict;
        if !changing.is_empty() {
            let doubts = self.working(None).flat_map(Source::all_doubts).chain([&self.own_doubts, &self.others_doubts]);
            let mut troubled = Spans::from_iter(doubts.flat_map(Doubts::iter).map(|(_, span, _)| span));
            troubled.extend(self.working(None).filter(|it| it.is_new).flat_map(|it| it.words.spans()));
            troubled.extend(lost.spans());
            changing = without(&changing, &troubled);
        }
        self.respites.follow((without(&heard, &self.unheard_strict), until), &changing)
    }

    /// The words behind which what was lost may be back. While a field cell reaches any core cell, that can carry a link to its homes.
    fn hiding(&self, now: Duration) -> Hiding {
        let mut near = self.own_words.clone();
        if self.working(None).any(|source| source.is_uplink && !source.is_faltering(now)) {
            near.extend(
                self.holdings
                    .unplaced()
                    .flat_map(|span| self.paused.gaps(span))
                    .map(|span| (span, now + self.config.word_life())),
            );
        }
        Hiding { anywhere: self.words.iter().chain(near.iter()).collect(), near }
    }

    fn slow(&self) -> Spans {
        self.sources.values().flat_map(Source::slow).collect()
    }

    /// All that has gone out of reach within a gap.
    fn lost(&self) -> Outlook {
        Outlook { writes: self.losses.whole(), words: self.lost_words.clone() }
    }

    /// Drops the sources that are of no more use.
    pub fn forget_spent(&mut self, lists: &Lists, now: Duration) {
        self.sources.retain(|id, source| !source.is_spent(lists.contains_key(id), now));
    }

    /// Finds the words that are missing on each link, and tells from that what is placed.
    fn judge_lateness(&mut self, accepted: &Spans, known: &Knowledge, now: Duration) {
        let config = self.config;
        let failing = self.sources.values().filter(|source| source.is_failing(now));
        let failing = Spans::from_iter(failing.flat_map(|source| source.synced.clone()));
        let ended = self.sources.values().filter(|source| source.has_ended).flat_map(|source| source.synced.clone());
        let lingering = if now < self.failing.1 { &self.failing.0 & &ended.collect() } else { Spans::new() };
        self.failing = (&failing | &lingering, if failing.is_empty() { self.failing.1 } else { now + config.lag() });
        let told = self.working(None).flat_map(|source| source.doubts.of_kind(Kind::Unsettled).spans());
        let unsettled = &(&self.failing.0 | &told.collect()) & accepted;
        let placed = without(&self.sources.values().flat_map(|source| source.placed(now)).collect(), &unsettled);
        let is_unsettled = !unsettled.is_empty();
        let Outlook { writes: mut lost, words } = self.lost();
        self.sources.values().filter(|source| !source.is_working()).for_each(|source| lost.join(&source.writes));
        let lost = &self.timeline.overdue(&lost, known, now) | &words.before(now + config.patience());
        let unplaced = without(accepted, &placed);
        self.settle_inventories(known);
        let unpaused = without(accepted, &self.paused);
        for source in self.sources.values_mut() {
            source.expect(if source.is_uplink { &unpaused } else { accepted }, &unplaced, is_unsettled, now);
            source.judge_lateness([&lost, &unsettled], now);
        }
        let hears = self.sources.values().filter(|source| source.is_sound_in_core(now));
        let hears = hears.map(|source| (source.peer, source.has_spoken())).collect();
        // A full buffer goes on bringing the bytes of a home that is gone, so the other homes must not count on that one.
        let timely = self.sources.values().filter(|source| !source.is_late_home(now));
        let timely = &Spans::from_iter(timely.flat_map(|source| source.placed(now))) & &placed;
        // A field cell turns to its neighbours only when it has given up every link to a home, also one that syncs nothing yet.
        let may_turn = !unplaced.is_empty() && self.sources.values().any(|it| it.is_uplink && it.is_failing(now));
        let mut holdings = Holdings::new(accepted, &timely, is_unsettled || may_turn || timely != placed, hears);
        holdings.relays = self.relays();
        (holdings != *self.holdings).then(|| self.holdings = holdings.into());
        self.raise_doubts(accepted, &lost, now);
    }

    /// Whether it is a field cell that syncs any span over two links.
    fn relays(&self) -> bool {
        let mut synced = Spans::new();
        let links =
            self.sources.values().filter(|source| !source.has_ended && !source.is_holder && !source.is_in_core());
        links.flat_map(|source| source.synced.iter()).any(|span| {
            let is_second = synced.overlaps(span);
            synced.insert(span.clone());
            is_second
        })
    }

    /// Gathers the doubts that this cell raises, and all the words that are missing. `lost` is where writes that may be due
    /// have gone out of reach.
    fn raise_doubts(&mut self, accepted: &Spans, lost: &Spans, now: Duration) {
        let (config, expiry) = (&self.config, now + self.config.word_life());
        let coming = &self.severed.turning(&self.sources, config, now) | &self.barren.follow(config, now);
        let severed = &self.severed.follow(&self.sources, config, now) | &(&coming & lost);
        self.common_doubts = self.ledger.astray(now);
        self.common_doubts.raise(Kind::Late, &(&severed & accepted), expiry);
        self.common_doubts.raise(Kind::Unsettled, &self.failing.0, expiry);
        self.own_doubts = self.common_doubts.clone();
        for source in self.sources.values() {
            source.is_faltering(now).then(|| self.own_doubts.raise(Kind::Unsettled, &source.synced, expiry));
            for (kind, span, expiry) in source.lateness.iter().filter(|_| source.is_working()) {
                self.own_doubts.raise_each(kind, [(span, expiry)]);
            }
        }
        self.ledger.note_raised(&self.own_doubts, now);
        self.others_doubts = self.ledger.open();
        self.own_words = self.common_doubts.of_kind(Kind::Late).clone();
        self.own_words.extend(self.sources.values().flat_map(|source| source.words.iter()));
        self.words = self.own_words.iter().chain(self.others_doubts.of_kind(Kind::Late).iter()).collect();
    }

    /// That backlog's link may be back at another cell, whose word of it has yet to come.
    fn await_recalled(&mut self, accepted: &Spans, named: &Knowledge, now: Duration) {
        let is_open = now < self.config.silence;
        self.recalled = if is_open { without(&self.recalled, &named.spans()) } else { Spans::new() };
        if self.working(None).next().is_some() {
            let spans = &self.recalled & accepted;
            self.unheard_merged.extend(spans.clone());
            self.unheard_strict.extend(spans);
        }
    }

    /// Where the replica lacks writes that are due.
    pub(super) fn overdue(&self, known: &Knowledge, now: Duration) -> Spans {
        self.timeline.overdue(&self.in_reach, known, now)
    }

    /// Where it lacks writes that are due by then, in reach or just out of it.
    pub(super) fn lacked_and_due(&self, known: &Knowledge, time: Duration) -> Spans {
        if self.lacks_any() { self.timeline.overdue(&self.lacked(), known, time) } else { Spans::new() }
    }

    /// The writes in reach, and those that still have their age if they come back.
    pub(super) fn lacked(&self) -> Knowledge {
        Knowledge::joined([&self.in_reach, &self.losses.whole()])
    }

    pub(super) fn lacks_any(&self) -> bool {
        !self.in_reach.is_empty() || !self.losses.is_empty()
    }

    /// Dates writes that have just arrived from a peer whose word is late. They may be as old as that is.
    pub(super) fn date_late_arrivals(&mut self, writes: &Knowledge, neighbors: &[Neighbor], now: Duration) {
        for from in neighbors {
            let Some(source) = self.sources.get_mut(&from.id).filter(|source| source.is_working()) else { continue };
            let is_doubted = !source.doubts.of_kind(Kind::Late).is_empty();
            source.doubted_writes = if is_doubted { from.link.confirmed() } else { Knowledge::default() };
            let missed = std::mem::take(&mut source.missed_words);
            for (span, due_at) in source.dates_of(&missed, now) {
                let late = writes.within(&span).meet(&from.link.confirmed());
                self.timeline.dated.add(due_at, &late, &self.config);
                self.stragglers.add(&late, source.is_uplink, now);
            }
        }
    }

    /// Takes in those that peers have told of. One whose link fails amid a doubt may have passed on any that it had.
    fn gather_stragglers(&mut self, now: Duration) {
        self.stragglers.expire(&self.config, now);
        for source in self.sources.values_mut() {
            let mut all = std::mem::take(&mut source.stragglers);
            if !source.is_working() && !source.doubted_writes.is_empty() {
                let writes = std::mem::take(&mut source.doubted_writes);
                for (span, due_at) in source.dates_of(source.doubts.of_kind(Kind::Late), now) {
                    self.timeline.dated.add(due_at, &writes.within(&span), &self.config);
                    all.join(&writes.within(&span));
                }
            }
            (!all.is_empty()).then(|| self.stragglers.add(&all, source.is_uplink, now));
        }
    }

    fn settle_inventories(&mut self, known: &Knowledge) {
        if self.working(None).any(|source| source.owed.is_open()) {
            let offered = Knowledge::joined(self.working(None).map(|source| &source.offer));
            for source in self.sources.values_mut() {
                [known, &offered].into_iter().for_each(|heard| source.owed.settle(heard));
            }
        }
    }

    /// Those of the sources [behind](Self::behind) a link whose own links work.
    pub(super) fn working(&self, link: Option<u64>) -> impl Iterator<Item = &Source> {
        self.behind(link).map(|(_, source)| source).filter(|source| source.is_working())
    }

    /// Finds where the cell has yet to hear of a span at all.
    fn find_unheard(&mut self, accepted: &Spans, now: Duration) {
        let towards_core = || self.working(None).filter(|source| !source.is_holder);
        // A home that is being filled speaks, though it holds nothing yet and has heard nobody.
        let by_homes = Spans::from_iter(towards_core().flat_map(|source| &source.spoken & &source.expected.held));
        // The first to speak may be as new here as this cell is.
        let unspoken = Spans::from_iter(towards_core().flat_map(|source| &source.unspoken | &source.unsure()));
        self.heard = &(&self.heard | &without(&by_homes, &unspoken)) & accepted;
        self.unspoken = without(&unspoken, &self.heard);
        for source in self.sources.values_mut() {
            // A span that is new to this cell may have a backlog that is due elsewhere.
            let is_awaited = (!source.is_holder || source.follows_start) && now >= source.grace_until;
            source.awaited = if is_awaited { without(&source.unspoken, &self.heard) } else { Spans::new() };
        }
        let mut merged = self.await_first_words(accepted, now);
        for source @ Source { expected, awaited, follows_start, grace_until, .. } in self.working(None) {
            merged.extend(awaited.clone());
            if now >= source.young_until.max(*grace_until) {
                merged.extend(without(&source.unsure(), &self.heard));
            }
            if *follows_start && now >= *grace_until {
                merged.extend(without(&expected.spans, &self.heard));
            }
        }
        let told = self.working(None).flat_map(|source| source.doubts.of_kind(Kind::Late).iter());
        let late = Spans::from_iter(self.words.iter().chain(told).map(|(span, _)| span));
        (self.unheard_merged, self.unheard_strict) = (&merged & accepted, &late & accepted);
    }

    /// Homes that have all just started cannot tell anybody of a field cell's old backlog. Returns the spans that wait for
    /// that cell's own first word, here or at another replica, and raises a doubt of the former.
    fn await_first_words(&mut self, accepted: &Spans, now: Duration) -> Spans {
        if !self.working(None).any(|source| source.follows_start && source.is_new) {
            return Spans::new();
        }
        let remembering = self.working(None).filter(|source| source.is_core && !source.has_forgotten);
        let forgotten = without(accepted, &remembering.flat_map(|source| source.spoken.clone()).collect());
        let (has_uplink, mut all) = (self.working(None).any(|source| source.is_uplink), Spans::new());
        for source in self.sources.values_mut().filter(|source| source.is_working() && source.follows_start) {
            // A link counts once its word can have come. A backlog that the disk recalls is waited for before that.
            if now < source.grace_until || !source.is_new || (source.is_holder && now < source.first_word_at) {
                continue;
            }
            // Neighbours may form a cycle, in which doubts go round. So one raises none unless it is known to have old writes.
            if source.is_holder || (!source.is_core && has_uplink && source.owed.is_known()) {
                let spans = &(&(&source.unspoken | &source.expected.spans) & &forgotten) & &source.owed.old_spans();
                for kind in [Kind::Late, Kind::Unheard] {
                    source.lateness.raise_each(kind, source.words.within(&spans));
                }
                all.extend(spans);
            }
            if source.is_core || source.is_holder {
                all.extend(&source.unsure() & &forgotten);
            }
        }
        all
    }

    /// What peers must hear of at once when it changes.
    pub(super) fn outline(&self) -> Outline {
        let strays = self.sources.values().flat_map(|source| source.stray.clone()).collect();
        let (unheard, failing) = (self.unheard_merged.clone(), self.failing.0.clone());
        let (spans, doubts) = (
            [strays, self.slow(), unheard, failing],
            [&self.own_doubts, &self.others_doubts].map(|doubts| doubts.outline(self.updated_at)),
        );
        Outline { in_reach: self.in_reach.clone(), spans, doubts, loss_count: self.losses.count }
    }

    /// The oldest word that holds up default reads, if any does.
    pub fn expired_word(&self, now: Duration) -> Option<ExpiredWord> {
        let own = self.working(None).filter_map(|source| {
            let age = now + self.config.word_life() - source.words.earliest(&RING).filter(|expiry| *expiry <= now)?;
            Some(ExpiredWord { age, cell: source.peer, is_passed_on: false, is_lost: false })
        });
        let others = self.ledger.expired(now).filter(|_| !self.words.is_empty());
        own.chain(others).max_by_key(|word| (!word.is_lost, word.age))
    }

    /// When a link that offers something will have been silent for too long, or reads have waited for long enough.
    pub fn next_deadline(&self) -> Option<Duration> {
        let offering = self.sources.values().filter(|source| !source.is_down && !source.offer.is_empty());
        let placed = self.working(None).filter_map(|source| source.expected.next_placed());
        offering.map(|source| source.heard_at + self.config.silence).chain(placed).min()
    }

    /// When a core cell has missed its ping, unless that has come by then. `STRICT` reads wait until the cell has looked.
    pub fn next_missed_ping(&self, now: Duration) -> Option<Duration> {
        let sound = self.sources.values().filter(|it| it.is_core && !it.has_ended && !it.is_faltering(now));
        sound.map(|source| source.pinged_by).min().filter(|at| *at < now + self.config.gap())
    }

    /// The sources that a link's peer hears of through this cell.
    fn behind(&self, link: Option<u64>) -> impl Iterator<Item = (u64, &Source)> {
        let to = link.and_then(|link| self.sources.get(&link)).map_or(Bearing::Other, Source::bearing);
        let sources = self.sources.iter().map(|(id, source)| (*id, source));
        sources.filter(move |(id, source)| Some(*id) != link && (to == Bearing::Other || source.bearing().feeds(&to)))
    }

    /// Whether the cell is in the field, and has its homes' word for all that it holds.
    pub fn is_placed(&self) -> bool {
        self.holdings.unplaced().next().is_none() && self.working(None).any(|source| source.is_uplink)
    }

    /// Whether it has a peer's word, waits for no other, and has heard of no backlog.
    pub fn is_clear(&self) -> bool {
        let has_heard = self.working(None).next().is_some() && self.unheard_strict.is_empty();
        has_heard && self.in_reach.is_empty() && !self.has_lost_any()
    }

    fn has_lost_any(&self) -> bool {
        !self.losses.is_empty() || self.ledger.has_lost_words()
    }

    /// Whether time alone changes nothing.
    pub fn is_idle(&self) -> bool {
        let has_heard_all = self.unheard_strict.is_empty() && self.failing.0.is_empty() && self.severed.is_empty();
        has_heard_all && self.unopened.is_empty() && !self.has_lost_any() && self.sources.values().all(Source::is_idle)
    }
}
