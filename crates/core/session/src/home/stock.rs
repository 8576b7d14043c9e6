//! Holds a request back while the mesh fetches the stock that it lacks.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Vector};
use cellmesh_forward::{Ask, Inbox, Run};
use cellmesh_mesh::Shortage;
use cellmesh_types::Command;
use cellmesh_types::stock::Need;
use itertools::Itertools;

use crate::Pending;
use crate::work::{Executor, Work};

/// A request that lacks more of them fetches them in turns.
const KEYS_AT_ONCE_MAX: usize = 128;
/// A fetch provides for a pipeline's requests among this many that wait.
const LOOKED_AHEAD_MAX: usize = 256;

/// What has come of a request's need for stock.
#[derive(PartialEq, Eq)]
pub(super) enum Supply {
    /// It lacks none that another cell could give.
    Enough,
    /// It did, and no longer does.
    Arrived,
    Coming,
    /// No more will come in time.
    Short,
    /// It may not wait to find out.
    Late,
}

/// How far the fetch for one key has come.
enum Stage {
    /// It asks for what its pipeline's later requests lack too. A failure says nothing of its own need.
    AskingForAll(Pending<Option<Vector>>),
    Asking(Need, Pending<Option<Vector>>),
    /// These writes have handed stock over, and are on their way.
    Arriving(Vector),
}

/// One request's fetches, which run side by side.
struct Fetch {
    /// The commands that its programs have turned out to call, with its own.
    called: Option<Box<Work>>,
    keys: BTreeMap<Blob, Stage>,
    /// The keys of which the cells in reach have too little, each with an amount that they cannot give.
    short: BTreeMap<Blob, u64>,
    /// The same amounts if field cells that are not linked to this one count too. They may be dark, so they get one try.
    far: BTreeMap<Blob, u64>,
    /// For each key, the least that was asked for, or that all cells together lack.
    judged: BTreeMap<Blob, u64>,
    /// The uptime at which it gives up.
    until: Duration,
    /// When the last round began.
    tried_at: Option<Duration>,
}

fn lower(amounts: &mut BTreeMap<Blob, u64>, key: &Blob, amount: u64) {
    amounts.entry(key.clone()).and_modify(|least| *least = amount.min(*least)).or_insert(amount);
}

/// What some work and the later requests of its session need together, as far as the cells in reach have that.
fn pipelines_needs(
    work: &Work,
    (run, inbox): (&Run<Work>, &Inbox<Work>),
    executor: &Executor,
    now: Now,
) -> BTreeMap<Blob, u64> {
    let later = inbox.upcoming().take(LOOKED_AHEAD_MAX).filter_map(|ask| match ask {
        Ask::Run(next) if next.session == run.session => Some(&next.work),
        _ => None,
    });
    let calls =
        [work].into_iter().chain(later).flat_map(Work::commands).filter(|(it, _)| it.is_of_stock()).collect_vec();
    let too_much = |key: &[u8]| Some(executor.stock_beyond(key, now)[0]);
    let needs = Command::stock_needs(calls.iter().map(|(command, args)| (*command, &args[..])), too_much);
    let amount = |(key, need): (&[u8], _)| if let Need::Amount(it) = need { Some((key.into(), it)) } else { None };
    needs.into_iter().filter_map(amount).collect()
}

/// By the number of their request.
#[derive(Default)]
pub(super) struct Fetches(BTreeMap<u64, Fetch>);

impl Fetches {
    /// Notes that a request was refused as short. Stock may have come since, and it is then tried again.
    pub fn note_short(&mut self, run: &Run<Work>, executor: &Executor, now: Now) {
        if !self.0.contains_key(&run.number) && !executor.view.load().linked.is_empty() {
            self.begin(run.number, executor, now);
        }
    }

    /// Notes that a script was undone for want of what these commands need.
    pub fn note_called(&mut self, number: u64, called: Box<Work>, executor: &Executor, now: Now) {
        self.begin(number, executor, now).called = Some(called);
    }

    fn begin(&mut self, number: u64, executor: &Executor, now: Now) -> &mut Fetch {
        // The rest of the wait is for the answer to reach a client that is far away.
        let until = now.uptime + executor.config.forward.wait_max * 3 / 4;
        let (keys, short, far, judged) = Default::default();
        self.0.entry(number).or_insert(Fetch { called: None, keys, short, far, judged, until, tried_at: None })
    }

    pub fn poll(
        &mut self,
        (run, inbox): (&Run<Work>, &Inbox<Work>),
        reader: u64,
        executor: &Executor,
        waker: &Waker,
        now: Now,
    ) -> Supply {
        if !self.0.contains_key(&run.number) {
            if executor.lacking_stock(&run.work, now).is_empty() {
                return Supply::Enough;
            }
            self.begin(run.number, executor, now);
        }
        let Fetch { called, keys, short, far, judged, until, tried_at } =
            self.0.get_mut(&run.number).expect("it has just been made");
        let work = called.as_deref().unwrap_or(&run.work);
        if now.uptime >= *until {
            return Supply::Short;
        }
        loop {
            keys.retain(|key, stage| {
                if let Stage::AskingForAll(answer) = stage {
                    match answer.as_mut().poll(&mut Context::from_waker(waker)) {
                        Poll::Pending => return true,
                        Poll::Ready(grants) => grants.into_iter().for_each(|grants| *stage = Stage::Arriving(grants)),
                    }
                }
                if let Stage::Asking(need, answer) = stage {
                    match answer.as_mut().poll(&mut Context::from_waker(waker)) {
                        Poll::Pending => return true,
                        Poll::Ready(Some(grants)) => *stage = Stage::Arriving(grants),
                        Poll::Ready(None) => {
                            let asked = if let Need::Amount(amount) = *need { amount } else { u64::MAX };
                            let [near, all] = executor.stock_beyond(key, now).map(|beyond| beyond.min(asked));
                            lower(judged, key, all);
                            if short.insert(key.clone(), near).is_none() && near < all {
                                far.insert(key.clone(), all);
                            }
                        }
                    }
                }
                let Stage::Arriving(grants) = stage else { return false };
                executor.ahead.poll_cover(key, grants, reader, waker, now).is_pending()
            });
            if !keys.is_empty() {
                return if run.may_wait { Supply::Coming } else { Supply::Late };
            }
            let mut lacking = executor.lacking_stock(work, now);
            if lacking.is_empty() {
                return Supply::Arrived;
            }
            if !short.is_empty() {
                // A transaction's smaller takes may still be covered.
                lacking = executor.lacking_stock_below(work, |key| short.get(key).copied(), now);
            }
            if lacking.is_empty() && !far.is_empty() && run.may_wait {
                let far = std::mem::take(far);
                lacking = executor.lacking_stock_below(work, |key| far.get(key).or(short.get(key)).copied(), now);
            }
            // Stock that comes too late would have left its share for nothing.
            let is_too_late = |began_at: Duration| now.uptime + now.uptime.saturating_sub(began_at) * 2 > *until;
            let is_late = tried_at.is_some_and(is_too_late);
            lacking.retain(|(key, _)| !is_late || !short.contains_key(key));
            if lacking.is_empty() {
                return Supply::Short;
            } else if !run.may_wait {
                return Supply::Late;
            }
            let is_first = tried_at.replace(now.uptime).is_none();
            let mut of_all =
                if is_first { pipelines_needs(work, (run, inbox), executor, now) } else { BTreeMap::new() };
            for (key, need) in lacking.into_iter().take(KEYS_AT_ONCE_MAX) {
                if let Some(all) = of_all.remove(&key).filter(|all| matches!(need, Need::Amount(own) if own < *all)) {
                    // The other half of the time is left for its own need.
                    let (need, until) = (Need::Amount(all), (now.uptime + *until) / 2);
                    let answer = executor.host.fetch_stock(Shortage { key: key.clone(), need, until });
                    keys.insert(key, Stage::AskingForAll(answer));
                    continue;
                }
                if let Need::Amount(amount) = need {
                    lower(judged, &key, amount);
                }
                let answer = executor.host.fetch_stock(Shortage { key: key.clone(), need, until: *until });
                keys.insert(key, Stage::Asking(need, answer));
            }
        }
    }

    /// For a request that is [short](Supply::Short): by key, the least need of which it has found that out.
    pub fn judged(&self, number: u64) -> Option<&BTreeMap<Blob, u64>> {
        self.0.get(&number).map(|fetch| &fetch.judged)
    }

    pub fn forget(&mut self, numbers: impl Iterator<Item = u64>) {
        if !self.0.is_empty() {
            numbers.for_each(|number| _ = self.0.remove(&number));
        }
    }
}
