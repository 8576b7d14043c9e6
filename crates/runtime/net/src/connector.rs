//! The task that owns all dealings with one other cell, so that there is never more than one link to it.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Role};
use crate::dial::{Attempts, Backoff, dial};
use crate::handshake::{Answer, Hello, Secured, Stamp};
use crate::lane::Carrier;
use crate::network::Shared;
use crate::second::Second;
use crate::{Link, NetError};

/// The wait for an [`Answer`], beyond a few round trips.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const ANSWER_ROUND_TRIPS: u32 = 3;
/// A link that lasted this long was healthy, so its loss is answered with an immediate dial.
const HEALTHY_AFTER: Duration = Duration::from_secs(2);

/// What the last requests on a carried link get, beyond two round trips, and the most that new writes are kept back for that.
const RETIRING_TIME: Duration = Duration::from_millis(500);
const RETIRING_TIME_MAX: Duration = Duration::from_millis(1200);

/// A connection that the peer dialed and chose.
pub(crate) struct Incoming {
    pub(crate) secured: Secured,
    pub(crate) hello: Hello,
}

/// A connection that both sides agreed on, or are expected to.
struct Agreed {
    secured: Secured,
    role: Role,
    /// That of the dialer's hello.
    stamp: Stamp,
}

/// A connection that ends the present link, because the side that dialed it has given that one up.
enum Replacement {
    Ours(Secured),
    Theirs(Incoming),
}

pub(crate) struct Connector {
    network: Arc<Shared>,
    name: CellId,
    wants: watch::Receiver<usize>,
    inbox: Inbox,
    /// The peer's connections that are to be a link's second.
    joining: mpsc::Receiver<Incoming>,
    backoff: Backoff,
    /// The dials for a spare that were under way when the last link ended. They are ahead of any new one.
    spare_attempts: Attempts,
    /// False from a link that was refused or broke at once, until one lasts.
    expects_welcome: bool,
}

/// The peer's connections to this cell, less those that it has given up since.
struct Inbox {
    incoming: mpsc::Receiver<Incoming>,
    latest: Option<Stamp>,
}

impl Inbox {
    async fn next(&mut self) -> Incoming {
        while let Some(incoming) = self.incoming.recv().await {
            if !self.latest.is_some_and(|latest| incoming.hello.stamp.is_before(latest)) {
                self.latest = Some(incoming.hello.stamp);
                return incoming;
            }
        }
        pending().await
    }
}

impl Connector {
    pub(crate) fn new(
        network: Arc<Shared>,
        name: CellId,
        wants: watch::Receiver<usize>,
        [incoming, joining]: [mpsc::Receiver<Incoming>; 2],
    ) -> Self {
        Self {
            network,
            name,
            wants,
            inbox: Inbox { incoming, latest: None },
            joining,
            backoff: Backoff::new(),
            spare_attempts: Attempts::new(),
            expects_welcome: true,
        }
    }

    pub(crate) async fn run(mut self) {
        let mut replacement = None;
        loop {
            let agreed = match replacement.take() {
                Some(Replacement::Theirs(incoming)) => self.welcome(incoming).await,
                Some(Replacement::Ours(secured)) => self.greet(secured).await,
                None => self.establish().await,
            };
            match agreed {
                Ok(agreed) => replacement = self.serve(agreed).await,
                // The other connection is about to arrive.
                Err(NetError::Crossed) => self.backoff.failed(),
                Err(error @ NetError::Refused(_)) => {
                    self.network.note_failure(&self.name, &error);
                    self.backoff.wait_until(self.network.refused_dials.lock().take_turn(&self.name, Instant::now()));
                }
                Err(error) => {
                    self.network.note_failure(&self.name, &error);
                    self.backoff.failed();
                }
            }
        }
    }

    /// Waits for the peer to dial in, and dials it for as long as the link is wanted.
    async fn establish(&mut self) -> Result<Agreed, NetError> {
        let (mut was_wanted, mut attempts) = (false, std::mem::take(&mut self.spare_attempts));
        loop {
            let wanted = *self.wants.borrow_and_update() > 0;
            if !wanted {
                attempts = Attempts::new();
            }
            if !wanted && was_wanted {
                self.network.forget_failure(&self.name);
            }
            was_wanted = wanted;
            tokio::select! {
                incoming = self.inbox.next() => return self.welcome(incoming).await,
                secured = dial(&self.network, &self.name, &mut self.backoff, &mut attempts), if wanted => {
                    drop(attempts);
                    return self.greet(secured).await;
                }
                true = async { self.wants.wait_for(|&wants| (wants > 0) != wanted).await.is_ok() } => {}
            }
        }
    }

    async fn welcome(&self, Incoming { mut secured, hello }: Incoming) -> Result<Agreed, NetError> {
        secured.write(&Answer::Welcome(self.network.next_stamp())).await?;
        Ok(Agreed { secured, role: Role::Acceptor, stamp: hello.stamp })
    }

    /// Offers a dialed connection. If the peer offers one at the same time, that of the lesser name wins on both sides.
    async fn greet(&mut self, mut secured: Secured) -> Result<Agreed, NetError> {
        let stamp = self.network.next_stamp();
        secured.write(&Hello { stamp, joins: None, onward: None }).await?;
        if self.expects_welcome && (self.network.tier, secured.peer.tier) == (Tier::Field, Tier::Core) {
            // A core cell seldom dials a field cell, and on a ship's link the wait would cost over half a second.
            return Ok(Agreed { secured, role: Role::UnansweredDialer, stamp });
        }
        let answer: Answer = {
            let time_max = ANSWER_TIME_MAX + secured.round_trip * ANSWER_ROUND_TRIPS;
            let mut answer = std::pin::pin!(timeout(time_max, secured.read()));
            loop {
                tokio::select! {
                    answer = &mut answer => break answer.map_err(|_| NetError::Silent)??,
                    mut crossing = self.inbox.next() => {
                        if self.name < self.network.name {
                            return self.welcome(crossing).await;
                        }
                        // The loser learns the same from our own hello, so this write may fail.
                        _ = crossing.secured.write(&Answer::Crossed).await;
                    }
                }
            }
        };
        self.inbox.latest = Some(answer.welcome()?);
        Ok(Agreed { secured, role: Role::Dialer, stamp })
    }

    /// Runs the link to its end. Returns the new connection, if that is what ended it.
    async fn serve(&mut self, Agreed { secured, role, stamp }: Agreed) -> Option<Replacement> {
        let started = Instant::now();
        let (buffers, pulse) = (self.network.buffers.clone(), self.network.pulse.clone());
        let (id, finish) = (self.network.next_link_id(), self.network.finish.clone());
        let link = Link::new(id, secured.peer, secured.round_trip, buffers, pulse, finish);
        link.state().is_in_core = (self.network.tier, link.peer_tier()) == (Tier::Core, Tier::Core);
        link.state().protocol = secured.protocol;
        link.state().meter = match (self.network.tier, link.peer_tier()) {
            (Tier::Field, Tier::Core) => Some(self.network.meter.clone()),
            (Tier::Core, Tier::Field) => Some(Arc::default()),
            _ => None,
        };
        if link.peer_tier() == Tier::Core {
            link.state().book.clone_from(&self.network.book.read());
        }
        link.state().carried_by = secured.route.first().cloned();
        let handlers = self.network.link_up(&link);
        let connection = Connection::new(
            secured.stream,
            link.clone(),
            handlers.clone(),
            role,
            Carrier::First,
            self.network.beat.clone(),
        );
        let (is_carried, route) = (!secured.route.is_empty(), secured.route);
        let second = Second { network: &self.network, link: &link, handlers: &handlers, first: (stamp, role), route };
        let (needs_spare, spare_needed) = watch::channel(false);
        let mut attempts = Attempts::new();
        let (cause, replacement) = tokio::select! {
            // A link that is heard again wins over a spare that is ready at the same time.
            biased;
            Err(cause) = connection.run(&mut self.wants, needs_spare) => (cause, None),
            Err(cause) = second.run(&mut self.joining) => (cause, None),
            incoming = self.inbox.next() => (NetError::Closed("the peer opened a new link".into()), Some(Replacement::Theirs(incoming))),
            secured = dial_spare(&self.network, &self.name, spare_needed, &mut attempts) => (NetError::Silent, Some(Replacement::Ours(secured))),
            secured = dial_direct(&self.network, &link), if is_carried => {
                (NetError::Closed("the direct way works again".into()), Some(Replacement::Ours(secured)))
            }
        };
        link.state().is_replaced = replacement.is_some();
        link.state().has_timed_out = replacement.is_none() && matches!(cause, NetError::Silent);
        self.note_end(&link, started.elapsed(), &cause);
        self.network.link_down(&link, &handlers, &cause);
        self.expects_welcome = started.elapsed() >= HEALTHY_AFTER && !matches!(cause, NetError::Refused(_));
        if self.expects_welcome {
            self.backoff = Backoff::new();
            self.network.refused_dials.lock().forget(&self.name);
        }
        self.backoff.failed();
        if replacement.is_none() {
            self.spare_attempts = attempts;
        }
        replacement
    }

    /// Only a field cell narrows its packets. Links between depots also stall under overload, and need large ones.
    fn note_end(&self, link: &Link, life: Duration, cause: &NetError) {
        let has_stalled = matches!(cause, NetError::Silent) || link.unacknowledged_bytes() > 0;
        let now = Instant::now().into_std();
        if self.network.tier == Tier::Field
            && let Some(bytes) = self.network.stalls.lock().note_end(&self.name, life, has_stalled, now)
        {
            tracing::warn!(peer = %self.name, bytes, "links come up and stall, as if the line dropped large packets; trying smaller ones");
        }
    }
}

/// Returns a direct connection in place of a carried link, once the requests under way on that have had time for their answers.
async fn dial_direct(network: &Arc<Shared>, carried: &Link) -> Secured {
    let secured = dial(network, carried.peer(), &mut Backoff::new(), &mut Attempts::new()).await;
    carried.retire();
    sleep((RETIRING_TIME + carried.round_trip() * 2).min(RETIRING_TIME_MAX)).await;
    secured
}

/// Dials whenever a spare connection is needed, and returns one that is secured while it still is.
async fn dial_spare(
    network: &Arc<Shared>,
    peer: &CellId,
    mut needed: watch::Receiver<bool>,
    attempts: &mut Attempts,
) -> Secured {
    while needed.wait_for(|&needed| needed).await.is_ok() {
        let mut backoff = Backoff::new();
        tokio::select! {
            biased;
            _ = needed.changed() => *attempts = Attempts::new(),
            secured = dial(network, peer, &mut backoff, attempts) => return secured,
        }
    }
    pending().await
}
