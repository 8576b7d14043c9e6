//! How a call with `BLOCK` passes the time between its looks.
//!
//! A look at this cell's own replica is cheap, so it is repeated. One that crosses links waits for a bell.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use cellmesh_crdt::Blob;

use crate::access::User;
use crate::connection::Port;
use crate::notify::{Bell, BellState};

/// Without a bell, it looks again after a pause that doubles between these.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(320)];
/// With a bell, it looks at least this often.
const SILENCE_MAX: Duration = Duration::from_secs(60);

pub(super) struct Waiting {
    user: Option<Arc<User>>,
    is_led: bool,
    pattern: Option<Blob>,
    pause: Duration,
    /// How soon time alone may make a rescan due. No bell rings for that.
    pub patience: Option<Duration>,
    bell: Option<Bell>,
    /// If the bell was set when the last look began, the [`upsets`] then.
    covered: Option<[usize; 4]>,
}

impl Waiting {
    pub fn new(user: Option<Arc<User>>, is_led: bool, pattern: Option<Blob>) -> Self {
        Self { user, is_led, pattern, pause: PAUSES[0], patience: None, bell: None, covered: None }
    }

    pub fn begin_look(&mut self, port: &Port) {
        self.covered = self.bell.as_ref().filter(|bell| bell.state() == BellState::Set).map(|_| upsets(port));
    }

    /// Returns whether to look again. The call ends at this uptime.
    pub async fn wait(&mut self, port: &Port, until: Duration, wants_bell: bool) -> bool {
        if port.now().uptime >= until || port.is_stopping() {
            return false;
        }
        // Without a deadline, it ends when its client hangs up.
        port.lift_deadline();
        let has_news = port.until_stop(self.wait_for_news(port, until, wants_bell)).await;
        port.renew_deadline();
        has_news.unwrap_or(true)
    }

    /// Returns false if the call's time is up, and nothing can have changed.
    async fn wait_for_news(&mut self, port: &Port, until: Duration, wants_bell: bool) -> bool {
        let left = || until.saturating_sub(port.now().uptime);
        if let Some((bell, covered)) = self.bell.as_ref().zip(self.covered).filter(|_| wants_bell) {
            let look_at = port.now().uptime + self.patience.unwrap_or(SILENCE_MAX);
            while bell.state() == BellState::Set && upsets(port) == covered && port.now().uptime < look_at {
                if left().is_zero() {
                    return false;
                }
                either(bell.leave(BellState::Set), port.sleep(PAUSES[1].min(left()))).await;
            }
            return true;
        }
        // This also bounds the looks where bells ring for changes that the call does not list.
        port.sleep(self.pause.min(left())).await;
        self.pause = (self.pause * 2).min(PAUSES[1]);
        self.bell.take_if(|bell| !wants_bell || bell.state() == BellState::Rung);
        if let Some(user) = self.user.clone().filter(|_| wants_bell && self.bell.is_none() && !left().is_zero()) {
            let bell = Bell::new(port.service.clone(), user, self.is_led, self.pattern.as_deref().unwrap_or(b"*"));
            either(self.bell.insert(bell).leave(BellState::Asked), port.sleep(PAUSES[1].min(left()))).await;
        }
        true
    }
}

/// What changes when this cell learns of lost writes or new rights, or gives up some that it has shown.
fn upsets(port: &Port) -> [usize; 4] {
    let executor = &port.service.executor;
    let waivers = port.service.forwarder.waiver_count() as usize;
    [
        executor.view.load().lost_disks.iter().count(),
        executor.host.fleet().losses.len(),
        waivers,
        executor.users.edition() as usize,
    ]
}

async fn either(first: impl Future<Output = ()>, second: impl Future<Output = ()>) {
    let (mut first, mut second) = (pin!(first), pin!(second));
    poll_fn(|context| match first.as_mut().poll(context) {
        Poll::Pending => second.as_mut().poll(context),
        ready => ready,
    })
    .await;
}
