//! A link's second connection, for the lanes that somebody waits on.
//!
//! TCP delivers nothing past a lost packet until it is repaired, and a full link that loses one packet in a hundred is
//! nearly always repairing. So once either end has seen a loss on a distant link, the dialer opens another connection.
//! The [urgent lanes](crate::Lane::URGENT) then go there. That connection loses packets too, so small messages also go
//! on the first, and the copy that comes sooner counts. The link ends when either connection does.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::budget::Purpose;
use crate::connection::{Connection, Role};
use crate::connector::Incoming;
use crate::detour::Route;
use crate::dial::{HANDSHAKE_TIME_MAX, attempt};
use crate::handshake::{Answer, Hello, Secured, Stamp};
use crate::lane::Carrier;
use crate::network::{Handlers, Shared};
use crate::{Link, NetError};

pub(crate) struct Second<'a> {
    pub(crate) network: &'a Arc<Shared>,
    pub(crate) link: &'a Link,
    pub(crate) handlers: &'a Arc<Handlers>,
    /// The stamp of the first connection's hello, and this end's part in it.
    pub(crate) first: (Stamp, Role),
    /// The cells that the first was dialed through.
    pub(crate) route: Route,
}

impl Second<'_> {
    /// Opens it when it is needed, and runs it until it fails. If it cannot be opened, the link does without.
    pub(crate) async fn run(self, joining: &mut mpsc::Receiver<Incoming>) -> Result<Infallible, NetError> {
        let (opened, role) = match self.first.1 {
            Role::Acceptor => (self.accept(joining).await, Role::Acceptor),
            Role::Dialer | Role::UnansweredDialer => {
                self.link.second_is_wanted().await;
                (Box::pin(self.dial()).await, Role::Dialer)
            }
        };
        let secured = match opened {
            Ok(secured) => secured,
            Err(error) => {
                tracing::info!(peer = %self.link.peer(), %error, "the link gets no second connection");
                return pending().await;
            }
        };
        tracing::debug!(peer = %self.link.peer(), "the link has a second connection");
        let (link, handlers, beat) = (self.link.clone(), self.handlers.clone(), self.network.beat.clone());
        let connection = Connection::new(secured.stream, link, handlers, role, Carrier::Second, beat);
        self.link.note_second();
        // The dialer keeps it up for as long as the link is, and only the first connection has spares.
        let (_wanted, mut wants) = watch::channel(usize::from(role == Role::Dialer));
        Box::pin(connection.run(&mut wants, watch::Sender::new(false))).await
    }

    async fn dial(&self) -> Result<Secured, NetError> {
        let (peer, pass) = (self.link.peer().clone(), self.network.budget.pass(self.link.peer(), Purpose::Retry));
        let mut secured =
            attempt(self.network.clone(), peer, self.route.clone(), pass).await.ok_or(NetError::Silent)??;
        secured.write(&Hello { stamp: self.network.next_stamp(), joins: Some(self.first.0), onward: None }).await?;
        timeout(HANDSHAKE_TIME_MAX, secured.read::<Answer>()).await.or(Err(NetError::Silent))??.welcome()?;
        Ok(secured)
    }

    async fn accept(&self, joining: &mut mpsc::Receiver<Incoming>) -> Result<Secured, NetError> {
        while let Some(Incoming { mut secured, hello }) = joining.recv().await {
            if hello.joins == Some(self.first.0) {
                secured.write(&Answer::Welcome(self.network.next_stamp())).await?;
                return Ok(secured);
            }
        }
        pending().await
    }
}
