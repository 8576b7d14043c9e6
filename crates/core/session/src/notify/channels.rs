//! What publishers need of their cell. It has its own locks, since a script publishes while its keys are locked.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

use cellmesh_crdt::Blob;
use cellmesh_replica::{Lsn, Replica};
use cellmesh_resp::Reply;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};

use super::Topic;
use crate::access::User;
use crate::commands::Builtin;

const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// Publishers wait while this much has yet to be sent.
const QUEUED_BYTES_MAX: usize = 1 << 20;

/// One message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub channel: Blob,
    pub text: Blob,
    /// The name of its publisher.
    pub user: String,
}

impl Publication {
    pub fn new(channel: &[u8], text: &[u8], user: &str) -> Result<Self, Reply> {
        Self::check_size(channel.len() + text.len())?;
        Ok(Self { channel: channel.into(), text: text.into(), user: user.into() })
    }

    pub fn check_size(bytes: usize) -> Result<(), Reply> {
        let refusal = || Reply::error(format!("ERR one command may publish {MESSAGE_BYTES_MAX} bytes at most"));
        (bytes <= MESSAGE_BYTES_MAX).then_some(()).ok_or_else(refusal)
    }

    /// Refuses a user who may not publish it.
    pub fn check(&self, user: &User) -> Result<(), String> {
        user.check(Builtin::find(b"publish").expect("PUBLISH is in the table").action(b""))?;
        user.may_subscribe(&self.channel, false)
            .then_some(())
            .ok_or_else(|| "NOPERM No permissions to access a channel".into())
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.text.len()
    }
}

#[derive(Default)]
pub(crate) struct Channels {
    /// How many of this cell's connections have subscribed to each topic.
    listeners: RwLock<BTreeMap<Topic, usize>>,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// Each with the place in the log that it waits for.
    publications: VecDeque<(Lsn, Publication)>,
    bytes: usize,
    notifier: Option<Waker>,
}

impl Channels {
    pub fn listeners(&self) -> RwLockReadGuard<'_, BTreeMap<Topic, usize>> {
        self.listeners.read()
    }

    pub fn listener_count(&self, channel: &[u8]) -> usize {
        Topic::matching(&self.listeners(), channel).sum()
    }

    /// Counts a subscription in or out.
    pub fn count(&self, topic: &Topic, change: isize) {
        let mut listeners = self.listeners.write();
        let count = listeners.remove(topic).unwrap_or(0).saturating_add_signed(change);
        listeners.extend((count > 0).then(|| (topic.clone(), count)));
    }

    pub fn has_room(&self) -> bool {
        self.queue.lock().bytes < QUEUED_BYTES_MAX
    }

    /// Has them sent once the log is synced up to this place. A script cannot wait for room, so far beyond that they are lost.
    pub fn post(&self, publications: Vec<Publication>, lsn: Lsn) {
        if publications.is_empty() {
            return;
        }
        let mut queue = self.queue.lock();
        if queue.bytes < 4 * MESSAGE_BYTES_MAX {
            queue.bytes += publications.iter().map(Publication::bytes).sum::<usize>();
            queue.publications.extend(publications.into_iter().map(|publication| (lsn, publication)));
        }
        queue.notifier.take().into_iter().for_each(Waker::wake);
    }

    /// The next that may be sent. If there is none, `waker` is woken when there may be.
    pub(super) fn take(&self, replica: &Replica, waker: &Waker) -> Option<Publication> {
        let mut queue = self.queue.lock();
        match queue.publications.front() {
            None => queue.notifier = Some(waker.clone()),
            Some((lsn, _)) if *lsn > replica.synced() => replica.wake_when_synced(*lsn, waker),
            Some(_) => {}
        }
        let is_due = |(lsn, _): &mut (Lsn, _)| *lsn <= replica.synced() || replica.check_saving().is_err();
        while let Some((lsn, publication)) = queue.publications.pop_front_if(is_due) {
            queue.bytes -= publication.bytes();
            if lsn <= replica.synced() {
                return Some(publication);
            }
            waker.wake_by_ref();
        }
        None
    }
}
