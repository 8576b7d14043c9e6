//! Which hash slots a cluster client's `SCAN` covers at each cell.
//!
//! Such a client walks each cell apart, and leaders may change meanwhile. So before a scan's first page, every leader is told
//! its share of the ring. It lists that beside what it leads until a scan has come to it and scans have paused, also across a restart.

use std::time::Duration;

use cellmesh_crdt::{CellId, Spans};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Note, Refusal, Replica, StorageError};
use parking_lot::Mutex;

use super::relay;
use crate::connection::Port;
use crate::forward::Job;
pub(crate) use crate::wire::Share;
use crate::work::Work;

const NOTE: &[u8] = b"scan-share1";
/// A scan that begins after no cell has had one for this long finds the earlier ones ended.
const PAUSE: Duration = Duration::from_secs(75);
/// How often a cell says that a scan goes on there.
const RENEWAL: Duration = Duration::from_secs(15);
/// A leader that needs longer to answer learns its share from the next cell that the scan comes to.
const ANSWER_TIME: Duration = Duration::from_millis(1500);

pub(crate) struct Scans(Mutex<State>);

#[derive(Default)]
struct State {
    share: Spans,
    saved_at: Lsn,
    heard_at: Duration,
    /// Whether a scan has come here since scans last paused. If none has, one is still to come, however long it rests.
    is_walked: bool,
    /// The number of the layout that this cell last shared out, and when that was.
    told: Option<(u64, Duration)>,
}

impl Scans {
    pub fn open(replica: &Replica) -> Result<Self, Refusal> {
        let share = replica.note(NOTE)?.map(|note| postcard::from_bytes(&note)).transpose();
        Ok(Self(Mutex::new(State {
            share: share.map_err(StorageError::from)?.unwrap_or_default(),
            ..State::default()
        })))
    }

    /// Returns the place in the log from which on a restart keeps it.
    pub fn take(&self, share: &Share, replica: &Replica, now: Duration) -> Result<Lsn, Refusal> {
        let state = &mut *self.0.lock();
        let has_paused = share.is_new && now >= state.heard_at + PAUSE;
        let is_over = has_paused && std::mem::take(&mut state.is_walked);
        let mut spans = if is_over { Spans::new() } else { state.share.clone() };
        spans.extend(share.stretches.iter().map(|stretch| stretch.span()));
        state.heard_at = now;
        if std::mem::replace(&mut state.share, spans) != state.share {
            let value = postcard::to_stdvec(&state.share).expect("notes are plain data").into();
            state.saved_at = replica.put_notes_in_reserve(vec![Note { name: NOTE.into(), value: Some(value) }])?;
        }
        Ok(state.saved_at)
    }
}

/// Shares the ring out unless that has just been done, and returns what a page covers here. It has none without leaders.
pub(crate) async fn share_out(port: &Port, is_new: bool) -> Option<Vec<Stretch>> {
    let (executor, now) = (&port.service.executor, port.now().uptime);
    let layout = Some(executor.leaders.layout.load_full()).filter(|layout| !layout.leads.is_empty())?;
    let (scans, is_fresh) = (&executor.scans, |(number, at)| number == layout.number && now < at + RENEWAL);
    if !scans.0.lock().told.is_some_and(is_fresh) {
        let others = Vec::from_iter(executor.leaders.up().into_iter().filter(|cell| *cell != executor.cell));
        let tell =
            |cell: &CellId| Job::ask(Work::Share(Share { stretches: layout.stretches_of(cell), is_new }), cell.clone());
        relay::run_all(port, others.iter().map(tell).collect(), Some(ANSWER_TIME)).await;
        // A cell whose disk has failed still lists.
        drop(scans.take(&Share { stretches: layout.stretches_of(&executor.cell), is_new }, &executor.replica, now));
        scans.0.lock().told = Some((layout.number, now));
        port.renew_deadline();
    }
    let state = &mut *scans.0.lock();
    state.is_walked = true;
    Some(state.share.iter().filter_map(Stretch::around).collect())
}
