//! Which hash slots a cluster client's `SCAN` covers at each cell.
//!
//! Such a client walks each cell apart, and leaders may change meanwhile. So before a scan's first page, every leader is told
//! its share of the ring. It lists that beside what it leads until a scan has come to it and scans have paused, also across a restart.
//! No request says which scan it belongs to. But while some cells have been walked more often than others, one may be resting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Spans};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Note, Refusal, Replica, StorageError};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{Layout, relay};
use crate::connection::Port;
use crate::forward::{Job, decode_value};
pub(crate) use crate::wire::Share;
use crate::wire::Walks;
use crate::work::{Executor, Work};

const NOTE: &[u8] = b"scan-share1";
const SHARED_OUT_NOTE: &[u8] = b"scan-shared-out1";
/// A scan that begins after no cell has had one for this long finds the earlier ones ended.
const PAUSE: Duration = Duration::from_secs(75);
/// How often a cell says that a scan goes on there.
const RENEWAL: Duration = Duration::from_secs(15);
/// A leader that needs longer to answer learns its share from the next cell that the scan comes to.
const ANSWER_TIME: Duration = Duration::from_millis(1500);
/// A scan that has been unfinished for this long counts as given up.
const REST_MAX: Duration = Duration::from_hours(1);

pub(crate) struct Scans(Mutex<State>);

#[derive(Default)]
struct State {
    share: Spans,
    saved_at: Lsn,
    heard_at: Duration,
    /// When scans last went on after a pause, unless the earlier ones have since been found to have ended.
    resumed_at: Option<Duration>,
    /// Those of the earlier scans, if this cell had a share in them, and those since.
    earlier_walks: Option<Walks>,
    walks: Walks,
    /// When this cell first found an earlier scan unfinished.
    unfinished_since: Option<Duration>,
    /// Whether a scan has come here since scans last paused. If none has, one is still to come, however long it rests.
    is_walked: bool,
    /// The number of the layout that this cell last shared out, and when that was.
    told: Option<(u64, Duration)>,
    /// All that it has shared out to each other cell, whose disk may go back before that.
    shared_out: BTreeMap<CellId, Spans>,
    /// What its note has of that.
    saved_shared_out: BTreeMap<CellId, Spans>,
    /// The cells that have told it the same since its start.
    recalled: BTreeSet<CellId>,
}

impl Scans {
    pub fn open(replica: &Replica) -> Result<Self, Refusal> {
        let (share, shared_out) = (saved(replica, NOTE)?, saved::<BTreeMap<_, _>>(replica, SHARED_OUT_NOTE)?);
        Ok(Self(Mutex::new(State { share, saved_shared_out: shared_out.clone(), shared_out, ..State::default() })))
    }

    /// Returns the walks before the last pause, and the place in the log from which on a restart keeps the share.
    pub fn take(&self, share: &Share, replica: &Replica, now: Duration) -> Result<(Option<Walks>, Lsn), Refusal> {
        let state = &mut *self.0.lock();
        if now >= std::mem::replace(&mut state.heard_at, now) + PAUSE {
            state.resume(now);
        }
        let have_ended = state.resumed_at.take_if(|at| share.is_new && now < *at + RENEWAL).is_some();
        if have_ended {
            (state.earlier_walks, state.unfinished_since, state.shared_out) = Default::default();
            state.save_shared_out(replica);
        }
        let is_over = have_ended && std::mem::take(&mut state.is_walked);
        let mut spans = if is_over { Spans::new() } else { state.share.clone() };
        spans.extend(share.stretches.iter().map(|stretch| stretch.span()));
        if std::mem::replace(&mut state.share, spans) != state.share {
            let value = postcard::to_stdvec(&state.share).expect("notes are plain data").into();
            state.saved_at = replica.put_notes_in_reserve(vec![Note { name: NOTE.into(), value: Some(value) }])?;
        }
        Ok((state.earlier_walks, state.saved_at))
    }

    pub fn shared_out(&self, cell: &CellId) -> Vec<Stretch> {
        self.0.lock().shared_out.get(cell).into_iter().flat_map(Spans::iter).filter_map(Stretch::around).collect()
    }

    /// Counts a page that has been given.
    pub fn note_page(&self, is_first: bool, is_last: bool) {
        let walks = &mut self.0.lock().walks;
        *walks = Walks { begun: walks.begun + u64::from(is_first), ended: walks.ended + u64::from(is_last) };
    }

    /// Whether the earlier scans have ended, by what each cell has answered, or have rested for too long.
    fn have_ended(&self, answers: Option<Vec<Option<Walks>>>, now: Duration) -> bool {
        let are_whole = |all: Vec<Option<Walks>>| all.iter().flatten().flat_map(|it| [it.begun, it.ended]).all_equal();
        answers.is_some_and(are_whole) || now >= *self.0.lock().unfinished_since.get_or_insert(now) + REST_MAX
    }
}

fn saved<T: DeserializeOwned + Default>(replica: &Replica, name: &[u8]) -> Result<T, Refusal> {
    let value = replica.note(name)?.map(|note| postcard::from_bytes(&note)).transpose();
    Ok(value.map_err(StorageError::from)?.unwrap_or_default())
}

impl State {
    /// A cell whose disk has failed still lists.
    fn save_shared_out(&mut self, replica: &Replica) {
        if self.shared_out != self.saved_shared_out {
            let value = postcard::to_stdvec(&self.shared_out).expect("notes are plain data").into();
            if replica.put_notes_in_reserve(vec![Note { name: SHARED_OUT_NOTE.into(), value: Some(value) }]).is_ok() {
                self.saved_shared_out = self.shared_out.clone();
            }
        }
    }

    fn resume(&mut self, now: Duration) {
        let (earlier, last) = (self.earlier_walks.unwrap_or_default(), std::mem::take(&mut self.walks));
        let all = Walks { begun: earlier.begun + last.begun, ended: earlier.ended + last.ended };
        (self.resumed_at, self.earlier_walks) = (Some(now), (!self.share.is_empty()).then_some(all));
    }
}

/// Shares the ring out unless that has just been done, and returns what a page covers here. It has none without leaders.
pub(crate) async fn share_out(port: &Port, is_new: bool) -> Option<Vec<Stretch>> {
    let (executor, now) = (&port.service.executor, port.now().uptime);
    let layout = Some(executor.leaders.layout.load_full()).filter(|layout| !layout.leads.is_empty())?;
    let (scans, is_fresh) = (&executor.scans, |(number, at)| number == layout.number && now < at + RENEWAL);
    if !scans.0.lock().told.is_some_and(is_fresh) {
        let follows_pause = is_new && now >= scans.0.lock().heard_at + PAUSE;
        recall(port).await;
        let answers = tell_all(port, &layout, false).await;
        if follows_pause && scans.have_ended(answers, now) {
            tell_all(port, &layout, true).await;
        }
        scans.0.lock().told = Some((layout.number, now));
    }
    let state = &mut *scans.0.lock();
    state.is_walked = true;
    Some(state.share.iter().filter_map(Stretch::around).collect())
}

/// Takes back the shares that an empty or old disk lacks.
async fn recall(port: &Port) {
    let executor = &port.service.executor;
    let cells = others(executor).filter(|cell| !executor.scans.0.lock().recalled.contains(cell)).collect_vec();
    if cells.is_empty() {
        return;
    }
    let jobs = cells.iter().map(|cell| Job::ask(Work::SharedOut(executor.cell.clone()), cell.clone())).collect();
    let answers = relay::run_all(port, jobs, Some(ANSWER_TIME)).await;
    port.renew_deadline();
    let state = &mut *executor.scans.0.lock();
    for (cell, answer) in cells.into_iter().zip(answers) {
        if let Ok(share) = answer.and_then(|answer| decode_value::<Vec<Stretch>>(&answer)) {
            state.share.extend(share.iter().map(|stretch| stretch.span()));
            state.recalled.insert(cell);
        }
    }
}

fn others(executor: &Executor) -> impl Iterator<Item = CellId> {
    executor.leaders.up().into_iter().filter(|cell| *cell != executor.cell)
}

/// Returns each cell's earlier walks, if all have answered.
async fn tell_all(port: &Port, layout: &Layout, is_new: bool) -> Option<Vec<Option<Walks>>> {
    let executor = &port.service.executor;
    let share = |cell: &CellId| Share { stretches: layout.stretches_of(cell), is_new };
    let jobs = others(executor).map(|cell| Job::ask(Work::Share(share(&cell)), cell)).collect();
    let answers = relay::run_all(port, jobs, Some(ANSWER_TIME)).await;
    port.renew_deadline();
    // A cell whose disk has failed still lists.
    let own = executor.scans.take(&share(&executor.cell), &executor.replica, port.now().uptime);
    let state = &mut *executor.scans.0.lock();
    for lead in layout.leads.iter().filter(|lead| lead.leader.cell != executor.cell) {
        state.shared_out.entry(lead.leader.cell.clone()).or_default().insert(lead.stretch().span());
    }
    state.save_shared_out(&executor.replica);
    let counts = answers.into_iter().map(|answer| decode_value(&answer.ok()?).ok());
    counts.chain([own.ok().map(|(walks, _)| walks)]).collect()
}
