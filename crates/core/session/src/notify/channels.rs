//! What publishers need of their cell. It has its own locks, since a script publishes while its keys are locked.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

use cellmesh_crdt::{Blob, Dot, Position};
use cellmesh_forward::Login;
use cellmesh_replica::{Lsn, Replica};
use cellmesh_resp::Reply;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::{Topic, ends};
use crate::access::User;
use crate::commands::Builtin;
pub(crate) use crate::notify::wire::Publication;
use crate::notify::wire::{Content, Loss};
use crate::work::Executor;

/// A reply names at most so many keys that its script has changed. No message names more.
const CHANGED_MAX: usize = 4096;
const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// Publishers wait while this much has yet to be sent.
const QUEUED_BYTES_MAX: usize = 1 << 20;

const ATTACHED: u8 = 0;

/// The keys that a script has changed, and its messages.
type Attached = (Vec<Position>, Vec<Publication>);

impl Publication {
    pub fn new(channel: &[u8], text: &[u8], user: &str, executor: &Executor) -> Result<Self, Reply> {
        Self::check_size(channel.len() + text.len())?;
        let account = executor.users.named(user);
        if executor.is_field() && account.as_ref().is_some_and(|user| user.has_lapsed()) {
            return Err(Reply::error("NOPERM the core would refuse this user's messages; sign in again"));
        }
        let revision = account.map(|user| user.vouched.edition());
        Ok(Self { channel: channel.into(), text: text.into(), user: user.into(), revision, ..Self::default() })
    }

    /// Stands for a message of this user that will never come. It closes the subscribers of its channel, which may be a pattern, or of all.
    pub fn loss(channel: Option<Blob>, user: &str) -> Self {
        let content = if channel.is_some() { Content::Loss } else { Content::LossOfAll };
        Self { channel: channel.unwrap_or_default(), user: user.into(), content, ..Self::default() }
    }

    pub fn is_loss(&self) -> bool {
        matches!(self.content, Content::Loss | Content::LossOfAll)
    }

    /// What a cell that will not get it is told.
    pub(super) fn as_loss(&self, stamp: Dot, age_ms: u32) -> Loss {
        Loss { stamp, channel: (self.content != Content::LossOfAll).then(|| self.channel.clone()), age_ms }
    }

    pub fn check_size(bytes: usize) -> Result<(), Reply> {
        let refusal = || Reply::error(format!("ERR one command may publish {MESSAGE_BYTES_MAX} bytes at most"));
        (bytes <= MESSAGE_BYTES_MAX).then_some(()).ok_or_else(refusal)
    }

    /// Refuses a user who may not publish it.
    pub fn check(&self, user: &User) -> Result<(), String> {
        user.check(Builtin::find(b"publish").expect("PUBLISH is in the table").action(b""))?;
        let is_of_all = self.content == Content::LossOfAll;
        let is_of_own_pattern = self.content == Content::Loss && user.may_subscribe(&self.channel, true);
        (is_of_own_pattern || user.may_subscribe(if is_of_all { b"*" } else { &self.channel }, is_of_all))
            .then_some(())
            .ok_or_else(|| "NOPERM No permissions to access a channel".into())
    }

    /// A RESP reply followed by the keys that its script has changed, the messages of that, its own length, and a byte that no reply ends with.
    pub fn attach(changed: &[Position], publications: &[Self], reply: &[u8]) -> Blob {
        let attached = (&changed[..changed.len().min(CHANGED_MAX)], publications);
        let mut bytes = postcard::to_extend(&attached, reply.to_vec()).expect("a vector takes any message");
        bytes.extend((reply.len() as u32).to_le_bytes().into_iter().chain([ATTACHED]));
        bytes.into()
    }

    /// Undoes that, and gives the reply's length, if any are attached.
    pub fn detach(bytes: &[u8]) -> Option<(usize, Attached)> {
        let (rest, length) = bytes.strip_suffix(&[ATTACHED])?.split_last_chunk()?;
        let (reply, attached) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        postcard::take_from_bytes::<usize>(attached).ok().filter(|(count, _)| *count <= CHANGED_MAX)?;
        let (changed, attached) = postcard::take_from_bytes(attached).ok()?;
        let (count, _) = postcard::take_from_bytes::<usize>(attached).ok()?;
        Self::check_size(count.saturating_mul(size_of::<Self>()).max(attached.len())).ok()?;
        Some((reply.len(), (changed, postcard::from_bytes(attached).ok()?)))
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.user.len() + self.channel.len() + self.text.len() + size_of_val(&self.causes[..])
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
    /// While the run is [open](super::ends), the place in the log that says so.
    opened_at: Option<Lsn>,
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

    pub(super) fn is_empty(&self) -> bool {
        self.queue.lock().publications.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.queue.lock().bytes < QUEUED_BYTES_MAX
    }

    /// Whether so much waits that nothing should run which might publish.
    pub fn is_overrun(&self) -> bool {
        self.queue.lock().bytes >= 4 * MESSAGE_BYTES_MAX
    }

    /// Has them sent once the log is synced up to this place. Ask for room before their command runs.
    ///
    /// Returns the place in the log from which on a crash would be told of. The reply of their command must wait for that.
    pub fn post(&self, publications: Vec<Publication>, lsn: Lsn, executor: &Executor) -> Lsn {
        if publications.is_empty() {
            return Lsn::default();
        }
        let mut queue = self.queue.lock();
        queue.opened_at = queue.opened_at.or_else(|| ends::open_run(executor));
        queue.bytes += publications.iter().map(Publication::bytes).sum::<usize>();
        queue.publications.extend(publications.into_iter().map(|publication| (lsn, publication)));
        queue.notifier.take().into_iter().for_each(Waker::wake);
        queue.opened_at.filter(|at| *at > executor.replica.synced()).unwrap_or_default()
    }

    /// Closes an open run unless a message waits. `save` says whether it has logged that.
    pub(super) fn close_run(&self, save: impl FnOnce() -> bool) {
        let mut queue = self.queue.lock();
        if queue.opened_at.is_some() && queue.publications.is_empty() && save() {
            queue.opened_at = None;
        }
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
