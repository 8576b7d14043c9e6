//! Shipments that have come from other homes, and wait to be merged.
//!
//! They are kept as bytes until the driver asks, so a hot key and a range's knowledge change once for many of them. Nothing rests on
//! them: any may be dropped, since a [claim](crate::send) that then finds its writes missing has them sent in frames.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Frame, Now, Spans, probe};
use cellmesh_replica::{Carrier, Course, Follower, Refusal, Replica, Shipment, Source, Verdict};
use parking_lot::{Mutex, MutexGuard};

use crate::back_off::BackOff;
use crate::weight;
use crate::wire::{self, Message};

/// How long a frame waits for the writes that it builds on.
const WAIT_MAX: Duration = Duration::from_secs(5);
/// How soon it is tried again.
const RETRY: Duration = Duration::from_millis(100);
/// How long after a stream has broken off the peer is asked for a new one. It is of no use until frames have filled the gap.
pub(crate) const REOPEN_AFTER: Duration = Duration::from_secs(8);

/// How a link's shipments leave. They wait for no poll, so that they are out before the replies to their writes.
pub trait Post: Send + Sync {
    /// Sends a message on the [control lane](crate::SyncLane::Control). It is called under the log's locks.
    fn send(&self, message: Bytes);

    /// What waits on that lane.
    fn queued_bytes(&self) -> usize;
}

/// One link's end for shipments, both ways.
pub(crate) struct Dock {
    source: Source,
    post: Box<dyn Post>,
    /// The most that may wait to leave, to be read, or for other writes.
    bytes_max: usize,
    unread: Mutex<Unread>,
    unmerged: Mutex<Unmerged>,
}

#[derive(Default)]
struct Unread {
    /// Where the peer's shipments are taken.
    spans: Arc<Spans>,
    shipments: Vec<Shipment>,
    bytes: usize,
}

#[derive(Default)]
struct Unmerged {
    follower: Option<Follower>,
    frames: VecDeque<Waiting>,
    reopen_at: Option<Duration>,
    back_off: BackOff,
}

struct Waiting {
    frame: Frame,
    made_at: Duration,
    /// It is weighed when it first has to wait.
    weight: Option<usize>,
}

impl Carrier for Dock {
    fn has_room(&self) -> bool {
        self.post.queued_bytes() < self.bytes_max
    }

    fn carry(&self, shipment: Shipment) {
        self.post.send(wire::encode(&Message::Shipment(shipment)));
    }
}

impl Dock {
    pub fn set_spans(&self, spans: Spans) {
        self.unread.lock().spans = Arc::new(spans);
    }
}

/// All that a cell's links have been shipped.
#[derive(Default)]
pub struct Arrivals {
    /// The docks that have anything to do. One outlasts its link, whose peer may have died with no other copy of those writes.
    docks: Mutex<Vec<Arc<Dock>>>,
    unread_bytes: AtomicUsize,
}

impl Arrivals {
    pub(crate) fn dock(source: Source, post: Box<dyn Post>, bytes_max: usize) -> Arc<Dock> {
        Arc::new(Dock { source, post, bytes_max, unread: Mutex::default(), unmerged: Mutex::default() })
    }

    pub(crate) fn add(&self, dock: &Arc<Dock>, mut shipment: Shipment, bytes: usize) {
        let mut unread = dock.unread.lock();
        if unread.bytes > dock.bytes_max {
            if unread.shipments.last() == Some(&Shipment::End) {
                return;
            }
            probe!("sync: shipments came faster than they were merged");
            shipment = Shipment::End;
        }
        unread.shipments.push(shipment);
        unread.bytes += bytes;
        self.unread_bytes.fetch_add(bytes, Relaxed);
        let is_first = unread.shipments.len() == 1;
        drop(unread);
        if is_first {
            let mut docks = self.docks.lock();
            if !docks.iter().any(|listed| Arc::ptr_eq(listed, dock)) {
                docks.push(dock.clone());
            }
        }
    }

    /// The size of the shipments that no merge has taken yet.
    pub fn unread_bytes(&self) -> usize {
        self.unread_bytes.load(Relaxed)
    }

    /// Whether [`Self::merge`] has nothing to do, now or later.
    pub fn is_empty(&self) -> bool {
        self.docks.lock().is_empty()
    }

    /// Merges all that can be, and returns the uptime at which to call it again. It may read the store.
    ///
    /// Threads that call it at the same time share the work.
    pub fn merge(&self, replica: &Replica, now: Now) -> Option<Duration> {
        let _ = self.try_to_merge(replica, now);
        let mut docks = self.docks.lock();
        docks.retain(|dock| {
            let is_done = |unmerged: MutexGuard<Unmerged>| {
                unmerged.frames.is_empty() && unmerged.reopen_at.is_none() && dock.unread.lock().shipments.is_empty()
            };
            !dock.unmerged.try_lock().is_some_and(is_done)
        });
        (!docks.is_empty()).then(|| now.uptime + RETRY)
    }

    /// Once it has succeeded, only those shipments from before the call are left that build on writes which are not here.
    pub(crate) fn try_to_merge(&self, replica: &Replica, now: Now) -> Result<(), Refusal> {
        let mut docks = self.docks.lock().clone();
        let mut is_first_pass = true;
        loop {
            let (mut has_merged, mut left) = (false, Vec::new());
            for dock in docks {
                let unmerged = if is_first_pass { dock.unmerged.try_lock() } else { Some(dock.unmerged.lock()) };
                if let Some(mut unmerged) = unmerged {
                    self.read(&dock, &mut unmerged, replica, now.uptime);
                    has_merged |= merge_frames(&dock, &mut unmerged.frames, replica, now)?;
                    if unmerged.frames.is_empty() {
                        continue;
                    }
                }
                left.push(dock.clone());
            }
            // One home's writes may build on another's.
            if left.is_empty() || !(take(&mut is_first_pass) || has_merged) {
                return Ok(());
            }
            docks = left;
        }
    }

    fn read(&self, dock: &Dock, unmerged: &mut Unmerged, replica: &Replica, now: Duration) {
        let mut unread = dock.unread.lock();
        let (shipments, spans) = (take(&mut unread.shipments), unread.spans.clone());
        self.unread_bytes.fetch_sub(take(&mut unread.bytes), Relaxed);
        drop(unread);
        let Unmerged { follower, frames, reopen_at, back_off } = unmerged;
        let follower = follower.get_or_insert_with(|| Follower::new(replica));
        for shipment in shipments {
            match shipment {
                Shipment::End => *reopen_at = Some(back_off.fail(REOPEN_AFTER, now)),
                Shipment::Opening { is_first: true, .. } => *reopen_at = None,
                _ => {}
            }
            if follower.read(shipment).is_err() {
                (*follower, *reopen_at) = (Follower::new(replica), Some(back_off.fail(REOPEN_AFTER, now)));
            }
        }
        let is_taken = |frame: &Frame| spans.gaps(&frame.span).next().is_none();
        frames.extend(follower.take_frames().into_iter().filter(is_taken).map(|frame| Waiting {
            frame,
            made_at: now,
            weight: None,
        }));
        if reopen_at.take_if(|at| *at <= now).is_some() {
            dock.post.send(wire::encode(&Message::ShipAnew));
        }
    }
}

/// Returns whether any was merged. Those that must wait stay, for a while.
fn merge_frames(dock: &Dock, frames: &mut VecDeque<Waiting>, replica: &Replica, now: Now) -> Result<bool, Refusal> {
    let (mut blocked, mut kept_weight, mut outcome) = (Spans::new(), 0, Ok(false));
    frames.retain_mut(|Waiting { frame, made_at, weight }| {
        if outcome.is_ok() && !blocked.overlaps(&frame.span) {
            match replica.accept_by(Course::Shipped, frame, dock.source, now) {
                Ok(Verdict::Accepted(_) | Verdict::Staged { .. }) => {
                    probe!("sync: a shipment was merged");
                    outcome = Ok(true);
                    return false;
                }
                Ok(Verdict::Rejected { .. }) => {
                    probe!("sync: a shipment waited for the writes that it builds on");
                    blocked.insert(frame.span.clone());
                }
                Err(Refusal::NotAccepted) => return false,
                Err(refusal) => outcome = Err(refusal),
            }
        }
        kept_weight += *weight.get_or_insert_with(|| weight::of_frame(frame));
        kept_weight <= WEIGHT_PER_BYTE * dock.bytes_max && now.uptime < *made_at + WAIT_MAX
    });
    outcome
}

/// Small items take about this many times their bytes once they are decoded.
const WEIGHT_PER_BYTE: usize = 4;
