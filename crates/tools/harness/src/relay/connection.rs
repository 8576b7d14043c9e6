//! Carries the connections of one route, obeying its lines and the cuts in force.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::line::{Direction, Line};
use super::{Cut, Cuts};
use crate::cluster::unused_loopback;

/// The queue in front of a capped line. The socket's receive buffer is held to as much again.
const QUEUE: Duration = Duration::from_millis(50);
/// Connections on a capped line take turns of this length.
const TURN: Duration = Duration::from_millis(5);
/// Loopback's own 64 KB segments would not fit the small receive buffer of a slow line.
const SEGMENT_BYTES: usize = 1448;
const CHUNK_BYTES_MAX: usize = 64 * 1024;
/// What a connection may have on its way while the receiver does not read, like a TCP window.
const WINDOW_BYTES: usize = 6 * 1024 * 1024;

/// A connection tried during a silent cut fails after this long, or a long blackout would use up the sockets.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(8);

pub(super) fn listen() -> io::Result<TcpListener> {
    let socket = small_segment_socket()?;
    socket.bind(SocketAddr::new(unused_loopback(), 0))?;
    socket.listen(128)
}

fn small_segment_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES as u32)?;
    Ok(socket)
}

#[derive(Clone)]
pub(super) struct Route {
    pub(super) dialer: String,
    pub(super) target: String,
    pub(super) target_address: SocketAddr,
    pub(super) dialer_line: Arc<Line>,
    pub(super) target_line: Arc<Line>,
    /// That of these two cells alone, which leads outward from the one whose name comes first.
    pub(super) pair_line: Arc<Line>,
    pub(super) cuts: watch::Receiver<Cuts>,
}

impl Route {
    pub(super) async fn serve(self, listener: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = listener.accept().await {
            while connections.try_join_next().is_some() {}
            connections.spawn(self.clone().carry(stream));
        }
    }

    async fn carry(self, mut near: TcpStream) -> io::Result<()> {
        if self.cuts.borrow().barred_dials.contains(&(self.dialer.clone(), self.target.clone())) {
            return Ok(());
        }
        // A connection tried during a silent cut goes through when the cut ends, as a repeated SYN would.
        if timeout(CONNECT_TIME_MAX, self.until(|cut| matches!(cut, None | Some(Cut::Reset)))).await?.is_some() {
            return Ok(());
        }
        // The kernel has already answered the dialer, so the handshake's round trip is made up for here.
        let round_trip = self.dialer_line.outward.shape().round_trip + self.target_line.inward.shape().round_trip;
        wait_until(Instant::now() + round_trip).await;
        let mut far = small_segment_socket()?.connect(self.target_address).await?;
        let (near_reader, near_writer) = near.split();
        let (far_reader, far_writer) = far.split();
        let mut between = [&self.pair_line.outward, &self.pair_line.inward];
        between.rotate_left(usize::from(self.dialer > self.target));
        let there =
            self.pump(near_reader, [&self.dialer_line.outward, between[0], &self.target_line.inward], far_writer);
        let back =
            self.pump(far_reader, [&self.target_line.outward, between[1], &self.dialer_line.inward], near_writer);
        let cut = tokio::select! {
            ended = async { tokio::try_join!(there, back) } => return ended.map(drop),
            cut = self.until(|cut| matches!(cut, Some(Cut::Reset | Cut::BlackHole))) => cut,
        };
        if cut == Some(Cut::BlackHole) {
            tokio::join!(swallow(near), swallow(far));
        }
        Ok(())
    }

    /// Moves bytes one way until the sender closes.
    async fn pump(&self, mut from: ReadHalf<'_>, path: [&Direction; 3], mut to: WriteHalf<'_>) -> io::Result<()> {
        to.as_ref().set_nodelay(true)?;
        let window = Semaphore::new(WINDOW_BYTES);
        // The window bounds this channel.
        let (depart, mut arrivals) = mpsc::unbounded_channel();
        let take = async {
            let depart = depart;
            let mut buffer = vec![0; CHUNK_BYTES_MAX];
            let mut buffer_sized_for = None;
            loop {
                // The shape may change meanwhile, and a whole chunk would be seconds of silence on a slow line.
                from.readable().await?;
                let rate = path.iter().filter_map(|direction| direction.shape().bytes_per_second).reduce(f64::min);
                let bytes_in = |time: Duration| rate.map_or(usize::MAX, |rate| (rate * time.as_secs_f64()) as usize);
                if rate.is_some() && rate != buffer_sized_for {
                    let size = bytes_in(QUEUE).clamp(4 * SEGMENT_BYTES, WINDOW_BYTES);
                    SockRef::from(from.as_ref()).set_recv_buffer_size(size)?;
                    buffer_sized_for = rate;
                }
                let turn = &mut buffer[..bytes_in(TURN).clamp(SEGMENT_BYTES, CHUNK_BYTES_MAX)];
                // A reset ends the stream as a close does, so that it too waits out delays and cuts.
                let count @ 1.. = from.read(turn).await.unwrap_or(0) else { return Ok(()) };
                let room = window.acquire_many(count as u32).await.map_err(io::Error::other)?;
                self.until(|cut| cut.is_none()).await;
                let now = Instant::now();
                let (arrival, queued) = path.iter().fold((now, Duration::ZERO), |(at, queued), direction| {
                    let passage = direction.book(count, at);
                    (passage.arrival, queued + (passage.departure - at))
                });
                depart
                    .send((arrival, Bytes::copy_from_slice(&turn[..count]), room))
                    .map_err(|_| io::ErrorKind::BrokenPipe)?;
                wait_until(now + queued.saturating_sub(QUEUE)).await;
            }
        };
        let deliver = async {
            while let Some((arrival, chunk, _room)) = arrivals.recv().await {
                wait_until(arrival).await;
                self.until(|cut| cut.is_none()).await;
                to.write_all(&chunk).await?;
            }
            self.until(|cut| cut.is_none()).await;
            to.shutdown().await
        };
        tokio::try_join!(take, deliver).map(drop)
    }

    /// Waits until the cut on this route satisfies `wanted`, and returns it.
    async fn until(&self, wanted: impl Fn(Option<Cut>) -> bool) -> Option<Cut> {
        let cut = |cuts: &Cuts| cuts.between(&self.dialer, &self.target);
        self.cuts.clone().wait_for(|cuts| wanted(cut(cuts))).await.map_or(Some(Cut::Reset), |cuts| cut(&cuts))
    }
}

/// Skips the timer when there is nothing to wait for, since it rounds up to a millisecond.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

/// Keeps a connection open and silent until its owner gives up on it.
async fn swallow(mut stream: TcpStream) {
    _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
}
