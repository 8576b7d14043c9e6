//! Dials one peer until a connection is secured.
//!
//! Attempts overlap. One that went into a silently cut link may hang for a long time, and so may a good one on a slow
//! link; rather than guess which is which, a new attempt starts every second or so while the older ones go on.
//! Each starts at the next address of the peer's name, so a silent one costs about a second, and only once.
//! When the cell's line comes back, every dial tries at once. A field cell's attempts share a [budget](crate::budget).

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::budget::{Pass, Purpose};
use crate::detour::Route;
use crate::handshake::Secured;
use crate::network::Shared;
use crate::socket::Socket;
use crate::{NetError, detour};

/// The most that a handshake may take, unless the line is known to be slow. With the pauses below, it also bounds the attempts under way.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(15);
/// The pause between dials doubles from the first to the second, which bounds how late a returning line is found.
const PAUSE_MIN: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_millis(1500);
const DIRECT_GRACE: Duration = Duration::from_secs(1);
/// A connection that has waited this long for its turn is opened anew for it, since its peer would give it up.
const IDLE_TIME_MAX: Duration = Duration::from_secs(5);

/// When the next attempt may start. It outlives one [`dial`], so that a link that keeps breaking backs off too.
pub(crate) struct Backoff {
    pause: Duration,
    paused_at: Instant,
    next_at: Instant,
}

impl Backoff {
    pub(crate) fn new() -> Self {
        Self { pause: PAUSE_MIN, paused_at: Instant::now(), next_at: Instant::now() }
    }

    /// The jitter spreads out cells that lost their links at the same moment.
    pub(crate) fn wait(&mut self, pause: Duration) {
        self.paused_at = Instant::now();
        self.next_at = self.paused_at + pause.mul_f64(rand::random_range(0.5..1.0));
    }

    pub(crate) fn wait_until(&mut self, next_at: Instant) {
        (self.paused_at, self.next_at) = (Instant::now(), next_at);
    }

    pub(crate) fn failed(&mut self) {
        self.wait(self.pause);
        self.pause = (self.pause * 2).min(PAUSE_MAX);
    }
}

/// The attempts under way. Dropping it abandons them.
pub(crate) type Attempts = JoinSet<Option<Result<Secured, NetError>>>;

/// Returns the first attempt that succeeds.
pub(crate) async fn dial(
    network: &Arc<Shared>,
    peer: &CellId,
    backoff: &mut Backoff,
    attempts: &mut Attempts,
) -> Secured {
    let mut returned_at = network.returned_at.subscribe();
    loop {
        if *returned_at.borrow_and_update() > Some(backoff.paused_at) {
            *backoff = Backoff::new();
        }
        tokio::select! {
            Ok(()) = returned_at.changed() => {}
            () = sleep_until(backoff.next_at) => {
                backoff.wait(PAUSE_MAX);
                let purpose = match attempts.len() {
                    0 if network.is_newly_dialed(peer) => Purpose::First,
                    0 => Purpose::Retry,
                    _ => Purpose::Extra,
                };
                if purpose != Purpose::Extra || !network.budget.is_busy_with(peer) {
                    let pass = network.budget.pass(peer, purpose);
                    attempts.spawn(attempt(network.clone(), peer.clone(), network.take_route(peer), pass));
                }
            }
            Some(Ok(result)) = attempts.join_next() => match result {
                None => {}
                Some(Ok(secured)) => return secured,
                Some(Err(error)) => {
                    network.note_failure(peer, &error);
                    if attempts.is_empty() {
                        backoff.failed();
                    }
                }
            },
        }
    }
}

/// Tries the direct way, and beside it any route. Returns nothing if it gives up too soon to know.
pub(crate) async fn attempt(
    network: Arc<Shared>,
    peer: CellId,
    route: Route,
    pass: Arc<Pass>,
) -> Option<Result<Secured, NetError>> {
    pass.turn().await;
    let direct = connect(network.clone(), peer.clone(), pass.clone());
    let both = async {
        if route.is_empty() {
            direct.await
        } else {
            prefer(direct, detour::connect(network, peer, route, pass.clone())).await
        }
    };
    tokio::select! {
        result = both => Some(result),
        has_failed = pass.expiry() => has_failed.then_some(Err(NetError::Silent)),
    }
}

/// A carried link ends as soon as the direct way works, and the answers under way are then lost. So that gets a moment more.
async fn prefer<T, E>(
    direct: impl Future<Output = Result<T, E>>,
    carried: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let (mut direct, mut carried) = (Box::pin(direct), Box::pin(carried));
    tokio::select! {
        biased;
        result = &mut direct => if result.is_ok() { result } else { carried.await },
        result = &mut carried => match result {
            Ok(carried) => Ok(timeout(DIRECT_GRACE, direct).await.ok().and_then(Result::ok).unwrap_or(carried)),
            Err(_) => direct.await,
        },
    }
}

pub(crate) async fn connect(network: Arc<Shared>, peer: CellId, pass: Arc<Pass>) -> Result<Secured, NetError> {
    first_of_addresses(&network, &peer, |network, name, turn| {
        let (peer, pass) = (peer.clone(), pass.clone());
        async move {
            let (mut socket, mut address) = open(&network, &peer, &name, turn).await?;
            pass.note_connected(socket.info()?.smoothed_round_trip);
            if timeout(IDLE_TIME_MAX, pass.turn()).await.is_err() {
                drop(socket);
                pass.turn().await;
                (socket, address) = open(&network, &peer, &name, turn).await?;
            }
            let secured = secure(&network, socket, &peer, &name).await?;
            network.names.note_working(&name, address);
            if secured.peer.tier == Tier::Core {
                pass.note_secured(secured.round_trip);
            }
            Ok(secured)
        }
    })
    .await
}

/// Tries all of the peer's addresses at once, so that one which is out of date neither delays the dial nor fails it.
pub(crate) async fn first_of_addresses<T: Send + 'static, F: Future<Output = Result<T, NetError>> + Send + 'static>(
    network: &Arc<Shared>,
    peer: &CellId,
    try_address: impl Fn(Arc<Shared>, String, usize) -> F,
) -> Result<T, NetError> {
    let turn = network.take_address_turn(peer);
    let tries = network.addresses_of(peer).into_iter().map(|address| try_address(network.clone(), address, turn));
    let tries = JoinSet::from_iter(tries);
    first_success(tries).await.inspect(|_| network.keep_address_turn(peer, turn))
}

async fn first_success<T: 'static>(mut tries: JoinSet<Result<T, NetError>>) -> Result<T, NetError> {
    let mut result = Err(NetError::Refused("it has no address to dial".into()));
    while result.is_err()
        && let Some(Ok(next)) = tries.join_next().await
    {
        result = next;
    }
    result
}

pub(crate) async fn open(
    network: &Shared,
    peer: &CellId,
    name: &str,
    turn: usize,
) -> Result<(Socket, SocketAddr), NetError> {
    let mut found = network.names.resolve(name).await?;
    let first = turn % found.len();
    found.rotate_left(first);
    let segment_bytes = network.stalls.lock().segment_bytes(peer, Instant::now().into_std());
    let mut failure = None;
    for address in found {
        match connect_to(address, segment_bytes).await {
            Ok(stream) => return Ok((Socket::new(stream, network.traffic.clone())?, address)),
            Err(error) => failure = Some(error),
        }
    }
    Err(failure.expect("a name that resolves has an address").into())
}

async fn connect_to(address: SocketAddr, segment_bytes: Option<u32>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(bytes) = segment_bytes {
        SockRef::from(&socket).set_tcp_mss(bytes)?;
    }
    socket.connect(address).await
}

pub(crate) async fn secure(network: &Shared, socket: Socket, peer: &CellId, place: &str) -> Result<Secured, NetError> {
    let started = Instant::now();
    socket.discard_on_close(true)?;
    let (stream, identity) = network.tls().connect(socket).await?;
    stream.get_ref().0.discard_on_close(false)?;
    if identity.name != *peer {
        return Err(NetError::Refused(format!("the cell at {place} is {}", identity.name)));
    }
    network.admit(&identity).map_err(NetError::Refused)?;
    network.note_answer(&identity);
    Ok(Secured::new(stream, identity, started.elapsed(), network.oldest_protocol()))
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn a_route_that_is_quicker_than_the_direct_way_wins_only_if_that_fails_or_hangs() {
        let slower = async |result: Result<&'static str, ()>| {
            tokio::task::yield_now().await;
            result
        };
        assert_eq!(prefer(slower(Ok("direct")), ready(Ok("carried"))).await, Ok("direct"));
        assert_eq!(prefer(slower(Err(())), ready(Ok("carried"))).await, Ok("carried"));
        assert_eq!(prefer(pending(), ready(Ok::<_, ()>("carried"))).await, Ok("carried"));
    }
}
