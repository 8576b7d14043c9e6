//! The keys that reads and peers wait for. Nothing here reads the disk.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Border, Dot, Vector};

use super::responder::Request;
use super::{Ask, Claim};
use crate::goals::{Age, Lead, Offers, Watch};
use crate::reads::Shown;
use crate::{Config, Mode, Name};

/// The most keys that one connection has fetched at once.
const KEYS_PER_READER_MAX: usize = 4096;

/// The keys that are looked at again in one go, in case frames or a list have brought what they lack.
const KEYS_PER_STEP: usize = 1024;

/// What a key must come to show.
#[derive(Clone, Debug)]
pub(crate) enum Need {
    /// Nothing yet, but a peer has still to say what a read of this mode must.
    Word(Mode),
    /// As much of this as is in reach.
    Goal(Mode, Vector),
    /// All of this, since a session has seen it.
    Seen(Vector),
}

enum Waiter {
    Reader { id: u64, waker: Waker, polled_at: Duration },
    Peer(u64, Request),
}

struct Want {
    waiter: Waiter,
    need: Need,
    claim: Claim,
    since: Duration,
    /// The links that have answered since. A peer's fetch waits for one answer from each, and then gets what there is.
    answered: Vec<u64>,
    /// Whether its peer has withdrawn it since the last look.
    is_withdrawn: bool,
    resting: Option<Rest>,
}

/// After its key was asked for, a want needs no look while it lacks the same write, and no newer link offers anything there.
#[derive(Clone, Copy)]
struct Rest {
    lacked: Dot,
    newest_link: Option<u64>,
    until: Duration,
}

impl Want {
    fn new(waiter: Waiter, need: Need, claim: Claim, since: Duration) -> Self {
        Self { waiter, need, claim, since, answered: Vec::new(), is_withdrawn: false, resting: None }
    }
}

/// What follows from a look at one key.
#[derive(Default)]
pub(crate) struct Progress {
    /// The links to ask, and for what.
    pub asks: Vec<(u64, Ask)>,
    /// The peers' fetches that can be answered.
    pub ready: Vec<(u64, Request)>,
    /// The reads to wake, and when the last `STRICT` one among them came.
    pub wakers: Vec<Waker>,
    pub strict_until: Option<Duration>,
    /// Whether a default read of this cell's has had to wait for the key.
    pub is_read: bool,
    /// Whether the last who waited for the key has given up.
    pub is_given_up: bool,
}

/// One connection's waiting.
#[derive(Default)]
struct Reader {
    key_count: usize,
    /// When the read came whose key it last got, and when it got that.
    served: (Duration, Duration),
}

#[derive(Default)]
pub(crate) struct Wants {
    keys: BTreeMap<Name, Vec<Want>>,
    /// Those with news, and the order in which it came.
    changed: BTreeSet<Name>,
    news: VecDeque<Name>,
    cursor: Name,
    readers: BTreeMap<u64, Reader>,
    pub worker: Option<Waker>,
}

impl Wants {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Returns whether that is news. A read keeps the need that it came with, or on a slow link it could wait for ever.
    pub fn add_reader(&mut self, name: &Name, id: u64, need: Need, waker: &Waker, now: Duration) -> bool {
        let waiter = Waiter::Reader { id, waker: waker.clone(), polled_at: now };
        let is_same = |want: &&mut Want| {
            let is_alike = match (&want.need, &need) {
                (Need::Word(old), Need::Word(new)) | (Need::Goal(old, _), Need::Goal(new, _)) => old == new,
                (Need::Seen(old), Need::Seen(new)) => old == new,
                _ => false,
            };
            is_alike && matches!(want.waiter, Waiter::Reader { id: other, .. } if other == id)
        };
        if let Some(want) = self.keys.get_mut(name).into_iter().flatten().find(is_same) {
            want.waiter = waiter;
            return false;
        }
        // One that is turned away is woken for its other keys.
        let (count, short_name) = (&mut self.readers.entry(id).or_default().key_count, (id % 65_521) as u16);
        if *count >= KEYS_PER_READER_MAX {
            return false;
        }
        *count += 1;
        let claim = if *count == 1 { Claim::Alone(short_name) } else { Claim::Pipelined(short_name) };
        self.add(name, Want::new(waiter, need, claim, now));
        self.worker.take().into_iter().for_each(Waker::wake);
        true
    }

    /// A peer's fetch replaces its last for the key.
    pub(super) fn add_peer(&mut self, name: &Name, link: u64, request: Request, need: Vector, now: Duration) {
        let is_other = |want: &Want| !matches!(want.waiter, Waiter::Peer(other, _) if other == link);
        self.keys.get_mut(name).into_iter().for_each(|wants| wants.retain(is_other));
        let (claim, need) = (request.claim, Need::Goal(Mode::Merged, need));
        self.add(name, Want::new(Waiter::Peer(link, request), need, claim, now));
    }

    fn add(&mut self, name: &Name, want: Want) {
        self.keys.entry(name.clone()).or_default().push(want);
        self.note_news(name);
    }

    fn note_news(&mut self, name: &Name) {
        if self.changed.insert(name.clone()) {
            self.news.push_back(name.clone());
        }
    }

    /// How often those with no news are looked at, if there are any. Only the speaker can bring a word, and it says when it has.
    pub fn review_gap(&self, config: &Config) -> Option<Duration> {
        let await_only_words = self.keys.len() <= KEYS_PER_STEP
            && self.keys.values().flatten().all(|want| matches!(want.need, Need::Word(_)));
        (!self.is_empty()).then(|| if await_only_words { config.tick() } else { config.review_gap(self.keys.len()) })
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// Nobody waits any more for this peer's fetch.
    pub(super) fn withdraw_peer(&mut self, name: &Name, link: u64) {
        let is_its = |want: &&mut Want| matches!(want.waiter, Waiter::Peer(other, _) if other == link);
        if let Some(want) = self.keys.get_mut(name).into_iter().flatten().find(is_its) {
            (want.claim, want.is_withdrawn) = (Claim::GIVEN_UP, true);
            self.note_news(name);
        }
    }

    /// Drops the fetches of a peer whose link has ended.
    pub fn forget_peer(&mut self, link: u64) {
        self.keys.retain(|_, wants| {
            wants.retain(|want| !matches!(want.waiter, Waiter::Peer(other, _) if other == link));
            !wants.is_empty()
        });
    }

    pub(super) fn note_answer(&mut self, name: &Name, link: u64) {
        let Some(wants) = self.keys.get_mut(name) else { return };
        wants.iter_mut().for_each(|want| want.resting = None);
        let of_peers = wants.iter_mut().filter(|want| matches!(want.waiter, Waiter::Peer(..)));
        of_peers.for_each(|want| want.answered.push(link));
        self.note_news(name);
    }

    /// So many of the keys with news, and the next few others if `with_others`. A pipeline is answered in order, so no key
    /// with news passes an earlier one.
    pub fn next_keys(&mut self, count: usize, with_others: bool) -> Vec<Name> {
        let mut names = Vec::from_iter(self.news.drain(..count.min(self.news.len())));
        let taken = BTreeSet::from_iter(names.iter().filter_map(|name| self.changed.take(name)));
        if with_others {
            let mut others = self.keys.range(std::mem::take(&mut self.cursor)..).map(|(name, _)| name.clone());
            let has_no_news = |name: &Name| !taken.contains(name) && !self.changed.contains(name);
            names.extend(others.by_ref().take(KEYS_PER_STEP).filter(has_no_news));
            self.cursor = others.next().unwrap_or_default();
        }
        names
    }

    /// Looks at all who wait for a key.
    pub fn review(
        &mut self,
        (name, shown): (&Name, &Shown),
        (offers, watch, age): (&Offers, &Watch, Age),
        config: &Config,
        now: Duration,
    ) -> Progress {
        let lacks = |writes: &Vector| shown.lacks(writes);
        let (span, mut progress) = (Border::around_key(name.0, &name.1), Progress::default());
        let in_reach = watch.in_reach().most(&span);
        let newest_link = offers.newest_link_for(&span);
        for mut want in self.keys.remove(name).into_iter().flatten() {
            // The reads of a pipeline are polled only once before their turn, so their fetches must start from here.
            if let Need::Word(mode) = want.need
                && watch.check_words(mode, &span, age, now).is_ok()
            {
                want.need = Need::Goal(mode, watch.demand(mode, &span, age, now));
            }
            let (from, is_gone) = match &want.waiter {
                Waiter::Peer(link, _) => (Some(*link), false),
                Waiter::Reader { id, polled_at, .. } => {
                    // A read far down a pipeline lives for as long as those before it are served.
                    let (came_at, served_at) = self.readers[id].served;
                    let seen_at = if came_at <= want.since { served_at.max(*polled_at) } else { *polled_at };
                    (None, now >= seen_at + config.read_life())
                }
            };
            progress.is_read |= from.is_none() && matches!(want.need, Need::Goal(Mode::Merged, _));
            progress.is_given_up |= std::mem::take(&mut want.is_withdrawn) || (is_gone && from.is_none());
            // Thousands may wait, each for the writes of hundreds of cells.
            let holds = |rest: Rest| {
                now < rest.until
                    && rest.newest_link == newest_link
                    && in_reach.has(rest.lacked)
                    && !shown.has(rest.lacked)
            };
            if !is_gone && want.resting.is_some_and(holds) {
                self.keys.entry(name.clone()).or_default().push(want);
                continue;
            }
            let mut lacking = match &want.need {
                Need::Word(_) => Vector::default(),
                Need::Goal(_, writes) | Need::Seen(writes) => lacks(writes),
            };
            // What has only gone out of reach may be between two links. The read must then be judged anew.
            let is_met = lacking.is_empty() && matches!(want.need, Need::Goal(Mode::Strict, _));
            progress.strict_until = progress.strict_until.max(is_met.then_some(want.since));
            if matches!(want.claim, Claim::Background(_)) && !lacking.is_empty() {
                lacking = shown.worth_asking_for([&lacking, &watch.arrears.soon(&span, Lead::Early)], config, now);
            }
            let mut is_passed_on = false;
            if matches!(want.need, Need::Goal(..)) && !lacking.is_empty() {
                let in_reach = from.map_or_else(|| in_reach.clone(), |link| offers.within(&lacking, &span, link));
                // A peer's session may have seen writes at a home beyond this one, which has not announced them yet.
                is_passed_on = from.is_some() && now < want.since + config.tick() && !in_reach.covers(&lacking);
                lacking = if is_passed_on { lacking } else { lacks(&lacking.meet(&in_reach)) };
            }
            // What a session has seen mostly arrives in a moment. If not, it may be a key that another home has fetched.
            let is_astray = is_passed_on || (matches!(want.need, Need::Seen(_)) && now >= want.since + config.tick());
            let links = offers.behind(from).take_while(|_| !lacking.is_empty()).filter(|(link, offer)| {
                offer.spoken.contains(&span.start)
                    && !want.answered.contains(link)
                    && ((is_astray && !offer.is_holder) || shown.lacks_any_of(&lacking, &offer.writes.most(&span)))
            });
            let as_frames = matches!(&want.waiter, Waiter::Peer(_, request) if request.digest.is_none());
            let ask = || Ask { need: lacking.clone(), claim: want.claim, as_frames };
            let asks = Vec::from_iter(links.map(|(link, _)| (link, ask())));
            // Goals are out of date for a while after a move, so two cells that each waited for all could wait for each other.
            let is_over = if from.is_some() { asks.is_empty() } else { lacking.is_empty() };
            if is_gone || (is_over && !matches!(want.need, Need::Word(_))) {
                self.end(want, is_gone, &mut progress, now);
                continue;
            }
            let rest = (now.saturating_sub(want.since) / 2).min(config.lag());
            want.resting = lacking.dots().next().map(|lacked| Rest { lacked, newest_link, until: now + rest });
            progress.asks.extend(asks);
            self.keys.entry(name.clone()).or_default().push(want);
        }
        let is_awaited = |want: &Want| !matches!(want.claim, Claim::Background(_));
        progress.is_given_up &= !self.keys.get(name).into_iter().flatten().any(is_awaited);
        progress
    }

    fn end(&mut self, want: Want, is_gone: bool, progress: &mut Progress, now: Duration) {
        match want.waiter {
            Waiter::Peer(link, request) => progress.ready.push((link, request)),
            Waiter::Reader { id, waker, .. } => {
                progress.wakers.push(waker);
                if let Entry::Occupied(mut entry) = self.readers.entry(id) {
                    let reader = entry.get_mut();
                    reader.served = if is_gone { reader.served } else { (want.since, now) };
                    reader.key_count -= 1;
                    (reader.key_count == 0).then(|| entry.remove());
                }
            }
        }
    }
}
