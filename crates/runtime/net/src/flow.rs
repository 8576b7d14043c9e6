//! The liveness of one link: acknowledgements, pings, stalls, and giving up.
//!
//! A receiver reports its progress whenever bytes reach it, so a link is dead only if *nothing* comes back, however
//! long one message takes.

use std::time::{Duration, Instant};

use crate::Contact;
use crate::lull::LullWatch;
use crate::pacer::{ACK_BYTES, Pacer};
use crate::tcp_info::TcpInfo;
use crate::wire::{self, Ack};

/// An acknowledgement waits this long for data to travel with.
const ACK_DELAY_MAX: Duration = Duration::from_millis(400);
/// The same for a client's request, whose sender soon takes silence for a stall.
const ACK_DELAY_MAX_URGENT: Duration = Duration::from_millis(100);
/// On a link that is busy both ways, one that the sender's window may be waiting for still waits this long, up to these bytes.
const ACK_DELAY_BUSY: Duration = Duration::from_millis(3);
const ACK_BYTES_BUSY: u64 = ACK_BYTES * 3;
/// A ping and its answer take about 220 bytes of IP, so an idle link costs 4.7 MB a day.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(4);
/// A ping or its answer may be this much later than usual.
pub(crate) const PING_SLACK: Duration = Duration::from_millis(250);
/// The side that accepted pings a little later, and so only when the dialer has stopped.
const PING_INTERVAL_ACCEPTOR: Duration = Duration::from_secs(5);
/// A second connection is pinged this much less often: only so that no router on the way forgets it.
const SECOND_PING_DELAY: Duration = Duration::from_secs(26);
/// Silence that ends a link, beyond a few round trips.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// Between depots it is at most the longer of these, since one that is cut off must decide again within 5 s.
const CORE_SILENCE_MAX: Duration = Duration::from_millis(4100);
const CORE_SILENCE_ROUND_TRIPS: u32 = 3;
/// Silence after which a spare connection is dialed. TCP's retries back off, so after a cut the spare may work first.
const DOUBT_AFTER: Duration = Duration::from_millis(1500);
const DOUBT_ROUND_TRIPS: u32 = 3;
/// Silence that marks a link as stalled while a client's request is unacknowledged.
const STALL_AFTER: Duration = Duration::from_millis(750);
/// The time between two looks at whether a silent peer's kernel acknowledges, beyond two round trips. It does within 40 ms,
/// also for a process that is paused or busy.
const HOST_LOOK_GAP: Duration = Duration::from_millis(75);
/// Enough for TCP to repair two losses of the same packet.
const SILENCE_ROUND_TRIPS: u32 = 4;
/// How often a slow peer's silence is looked at again.
const BEARING_STEP: Duration = Duration::from_millis(500);
/// A line is *jammed* while TCP expects an answer to take this long, beyond two round trips. Silence then ends its link only
/// after so many times that, within this bound. A new link would queue behind the same bytes, and add its own.
const JAMMED_AFTER: Duration = Duration::from_secs(1);
const JAMMED_SILENCE_TIMES: u32 = 4;
const JAMMED_SILENCE_MAX: Duration = Duration::from_secs(60);
/// How long a link that neither side wants may carry nothing.
const UNUSED_AFTER: Duration = Duration::from_secs(20);

/// What is due on the link.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    Ack,
    Ping,
    Lull,
    HostLook,
    Stalled,
    Doubtful,
    Silent,
    Unused,
}

pub(crate) struct Flow {
    started_at: Instant,
    ping_interval: Duration,
    /// Whether each side wants the link, as far as the other was told. At first only the dialer does.
    told_wanted: bool,
    peer_wants: bool,
    pub(crate) heard_at: Instant,
    /// The start of the last silence that was put down to a pause of this process.
    forgiven_silence: Option<Instant>,
    /// The start of the last silence that counted as a stall.
    stalled_silence: Option<Instant>,
    /// When the peer's kernel was last looked for, and whether it owed an acknowledgement then. None if it never is.
    host_look: Option<(Instant, bool)>,
    /// Only a link between depots has one.
    lull: Option<LullWatch>,
    /// The start of the last silence that was long enough to dial a spare.
    doubtful_silence: Option<Instant>,
    /// Until then silence neither gets a spare dialed nor ends the link.
    borne_until: Instant,

    received_bytes: u64,
    received_at: Instant,
    reported_bytes: u64,
    ack_due_at: Option<Instant>,
    /// Whether it carries so many requests that an acknowledgement soon has one to travel with.
    pub(crate) is_busy: bool,

    pub(crate) pacer: Pacer,
    /// The end of the last urgent batch, and since when urgent bytes have been unacknowledged.
    urgent_end_bytes: u64,
    urgent_since: Instant,
    /// When the oldest unacknowledged byte was sent, or later.
    waiting_since: Instant,
}

impl Flow {
    pub(crate) fn new(now: Instant, dialed: bool, round_trip: Duration) -> Self {
        Self {
            started_at: now,
            ping_interval: if dialed { PING_INTERVAL } else { PING_INTERVAL_ACCEPTOR + round_trip },
            told_wanted: dialed,
            peer_wants: !dialed,
            heard_at: now,
            forgiven_silence: None,
            stalled_silence: None,
            host_look: None,
            lull: None,
            doubtful_silence: None,
            borne_until: now,
            received_bytes: 0,
            received_at: now,
            reported_bytes: 0,
            ack_due_at: None,
            is_busy: false,
            pacer: Pacer::new(now, round_trip),
            urgent_end_bytes: 0,
            urgent_since: now,
            waiting_since: now,
        }
    }

    pub(crate) fn for_second_connection(self) -> Self {
        Self { ping_interval: self.ping_interval + SECOND_PING_DELAY, ..self }
    }

    /// For a link that loses no packets, so that a silent kernel means a machine or cable that is gone.
    pub(crate) fn watching_host(self) -> Self {
        Self { host_look: Some((self.started_at, false)), ..self }
    }

    /// For a link that is steady enough for a short silence to mean something.
    pub(crate) fn watching_lulls(self) -> Self {
        Self { lull: Some(LullWatch::new(self.started_at)), ..self }
    }

    /// Returns whether to send a ping.
    pub(crate) fn handle_lull(&mut self, now: Instant) -> bool {
        self.lull.as_mut().is_some_and(|lull| lull.handle_due(now))
    }

    pub(crate) fn contact(&self) -> Contact {
        if self.is_stalled() { Contact::Stalled } else { self.lull.as_ref().map_or(Contact::Heard, LullWatch::contact) }
    }

    fn hear(&mut self, now: Instant) {
        self.heard_at = now;
        self.lull.iter_mut().for_each(|lull| lull.handle_heard(now));
    }

    /// Takes what this end's kernel knows. Returns whether the peer's has owed an acknowledgement since the last look.
    pub(crate) fn is_host_gone(&mut self, now: Instant, info: &TcpInfo) -> bool {
        let earlier = self.host_look.replace((now, info.has_unacknowledged));
        earlier.is_some_and(|(at, owed)| owed && info.has_unacknowledged && info.since_last_packet >= now - at)
    }

    /// The socket delivered bytes that complete no piece yet. The sender must hear that they move.
    pub(crate) fn handle_progress(&mut self, now: Instant) {
        self.hear(now);
        self.ack_due_at.get_or_insert(now + ACK_DELAY_MAX);
    }

    pub(crate) fn handle_data(&mut self, now: Instant, wire_bytes: usize, urgent: bool) {
        self.handle_progress(now);
        if urgent {
            self.ack_due_at = self.ack_due_at.min(Some(now + ACK_DELAY_MAX_URGENT));
        }
        self.received_bytes += wire_bytes as u64;
        self.received_at = now;
        let unreported_bytes = self.received_bytes - self.reported_bytes;
        if unreported_bytes >= ACK_BYTES {
            let may_wait = self.is_busy && unreported_bytes < ACK_BYTES_BUSY;
            self.ack_due_at = self.ack_due_at.min(Some(now + ACK_DELAY_BUSY * u32::from(may_wait)));
        }
    }

    pub(crate) fn handle_ping_sent(&mut self, now: Instant, wanted: bool) {
        self.told_wanted = wanted;
        self.handle_sent(now, wire::HEADER_BYTES, false);
    }

    pub(crate) fn handle_ping(&mut self, now: Instant, peer_wants: bool) {
        self.peer_wants = peer_wants;
        self.handle_data(now, wire::HEADER_BYTES, false);
        self.ack_due_at = Some(now);
    }

    pub(crate) fn handle_ack(&mut self, now: Instant, ack: Ack) {
        self.hear(now);
        self.pacer.handle_ack(now, ack);
    }

    /// Data or a ping went to the socket.
    pub(crate) fn handle_sent(&mut self, now: Instant, wire_bytes: usize, urgent: bool) {
        if self.pacer.sent_bytes == self.pacer.acked_bytes {
            self.waiting_since = now;
        }
        self.pacer.handle_sent(now, wire_bytes);
        if urgent {
            if self.urgent_end_bytes <= self.pacer.acked_bytes {
                self.urgent_since = now;
            }
            self.urgent_end_bytes = self.pacer.sent_bytes;
            self.lull.iter_mut().for_each(LullWatch::handle_requests);
        }
    }

    /// This process did not run for a while, so the silence may be its own. Returns whether the peer gets a fresh
    /// chance: only one for each silence, since an overloaded process is late every time.
    pub(crate) fn handle_own_pause(&mut self, now: Instant) -> bool {
        self.waiting_since = now;
        self.forgiven_silence.replace(self.heard_at) != Some(self.heard_at)
    }

    /// Puts off the verdict on a peer that has asked for `grace`, for as long as its machine answers. Returns whether it has.
    pub(crate) fn bear_with_peer(&mut self, now: Instant, grace: Duration, info: &TcpInfo) -> bool {
        let is_host_gone = info.has_unacknowledged && info.since_last_packet >= SILENCE_MAX;
        let is_borne = !grace.is_zero() && !is_host_gone && now < self.heard_at + SILENCE_MAX + grace;
        self.borne_until = if is_borne { now + BEARING_STEP } else { self.borne_until };
        is_borne
    }

    /// Puts off the verdict on a field cell's link while its line is jammed. Returns whether it has.
    pub(crate) fn bear_with_line(&mut self, now: Instant, info: &TcpInfo) -> bool {
        let expected = info.smoothed_round_trip + 4 * info.round_trip_variation;
        let is_jammed = self.lull.is_none() && expected > JAMMED_AFTER + 2 * self.pacer.round_trip;
        let is_borne = is_jammed
            && info.since_last_packet < SILENCE_MAX + expected * JAMMED_SILENCE_TIMES
            && now < self.heard_at + (SILENCE_MAX + expected * 2 * JAMMED_SILENCE_TIMES).min(JAMMED_SILENCE_MAX);
        self.borne_until = if is_borne { now + BEARING_STEP } else { self.borne_until };
        is_borne
    }

    /// If the link's other connection has heard the peer since, the wait starts again from then.
    pub(crate) fn handle_stall(&mut self, link_heard_at: Instant) {
        if link_heard_at > self.heard_at.max(self.urgent_since) {
            self.urgent_since = link_heard_at;
        } else {
            self.stalled_silence = Some(self.heard_at);
        }
    }

    fn is_stalled(&self) -> bool {
        self.stalled_silence == Some(self.heard_at)
    }

    pub(crate) fn handle_doubt(&mut self) {
        self.doubtful_silence = Some(self.heard_at);
    }

    pub(crate) fn is_doubtful(&self) -> bool {
        self.doubtful_silence == Some(self.heard_at)
    }

    /// Whether the end of the link would be no loss to either side.
    pub(crate) fn is_released(&self) -> bool {
        !self.told_wanted && !self.peer_wants
    }

    /// Takes the acknowledgement that is owed, due or not.
    pub(crate) fn poll_ack(&mut self, now: Instant) -> Option<Ack> {
        self.ack_due_at.take()?;
        self.reported_bytes = self.received_bytes;
        Some(Ack {
            received_bytes: self.received_bytes,
            received_at: self.received_at - self.started_at,
            delay: now.duration_since(self.received_at),
        })
    }

    /// The next thing that falls due, and when. An acknowledgement counts only if it could be written.
    pub(crate) fn next_due(&self, wanted: bool, writable: bool) -> (Instant, Due) {
        let liveness = if self.pacer.acked_bytes < self.pacer.sent_bytes {
            self.next_verdict()
        } else if (wanted || self.told_wanted) && writable {
            (self.heard_at + self.ping_interval, Due::Ping)
        } else if self.peer_wants {
            (
                self.heard_at + self.ping_interval + SILENCE_MAX + self.pacer.round_trip * SILENCE_ROUND_TRIPS,
                Due::Silent,
            )
        } else {
            (self.heard_at + UNUSED_AFTER, Due::Unused)
        };
        let liveness = match liveness {
            (at, due @ (Due::Doubtful | Due::Silent)) => (at.max(self.borne_until), due),
            other => other,
        };
        match self.ack_due_at {
            Some(at) if writable && at <= liveness.0 => (at, Due::Ack),
            _ => liveness,
        }
    }

    /// What the silence will mean next, if it lasts.
    fn next_verdict(&self) -> (Instant, Due) {
        let (since, round_trip) = (self.heard_at.max(self.waiting_since), self.pacer.round_trip);
        let repairs = round_trip * SILENCE_ROUND_TRIPS;
        let is_awaited = self.pacer.acked_bytes < self.urgent_end_bytes && !self.is_stalled();
        let silent_since = is_awaited.then(|| self.heard_at.max(self.urgent_since));
        let stalled = silent_since.map(|since| (since + STALL_AFTER + repairs, Due::Stalled));
        let looked_at = silent_since.zip(self.host_look).map(|(since, (looked_at, _))| since.max(looked_at));
        let look = looked_at.map(|at| (at + HOST_LOOK_GAP + round_trip * 2, Due::HostLook));
        let doubtful =
            (!self.is_doubtful()).then(|| (since + DOUBT_AFTER + round_trip * DOUBT_ROUND_TRIPS, Due::Doubtful));
        let lull = silent_since.and_then(|since| Some((self.lull.as_ref()?.due_at(since, round_trip)?, Due::Lull)));
        let silence_max = match self.lull {
            Some(_) => (SILENCE_MAX + repairs).min(CORE_SILENCE_MAX.max(round_trip * CORE_SILENCE_ROUND_TRIPS)),
            None => SILENCE_MAX + repairs,
        };
        [stalled, look, doubtful, lull].into_iter().flatten().fold((since + silence_max, Due::Silent), Ord::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(800);

    #[test]
    fn a_message_that_takes_an_hour_never_times_out_while_its_bytes_move() {
        let start = Instant::now();
        let (mut sender, mut receiver) = (Flow::new(start, true, ROUND_TRIP), Flow::new(start, false, ROUND_TRIP));
        sender.handle_sent(start, 16_000, true);
        for now in (1..3600).map(|seconds| start + Duration::from_secs(seconds)) {
            assert!(sender.next_due(true, false).0 > now);
            receiver.handle_progress(now);
            assert_eq!(receiver.next_due(false, true), (now + ACK_DELAY_MAX, Due::Ack));
            sender.handle_ack(now + ACK_DELAY_MAX, receiver.poll_ack(now + ACK_DELAY_MAX).unwrap());
        }
    }

    #[test]
    fn an_unanswered_request_stalls_the_link_until_the_peer_is_heard() {
        let start = Instant::now();
        let mut flow = Flow::new(start, true, Duration::ZERO);
        flow.handle_sent(start, 100, true);
        flow.handle_sent(start + Duration::from_millis(400), 100, true);
        assert_eq!(flow.next_due(true, true), (start + STALL_AFTER, Due::Stalled));
        flow.handle_stall(start);
        assert_eq!(flow.next_due(true, true), (start + DOUBT_AFTER, Due::Doubtful));
        flow.handle_doubt();
        assert_eq!(flow.next_due(true, true), (start + SILENCE_MAX, Due::Silent));
        flow.handle_ack(
            start + Duration::from_secs(1),
            Ack { received_bytes: 200, received_at: Duration::ZERO, delay: Duration::ZERO },
        );
        assert!(!flow.is_stalled() && !flow.is_doubtful());
    }

    #[test]
    fn a_host_is_gone_once_its_kernel_has_owed_an_acknowledgement_from_one_look_to_the_next() {
        let start = Instant::now();
        let mut flow = Flow::new(start, true, Duration::ZERO).watching_host();
        flow.handle_sent(start, 100, true);
        // A paused process has its kernel acknowledge each new packet, and then the power fails.
        let looks = [(false, 70), (true, 145), (true, 10), (true, 85)].map(|(has_unacknowledged, silent_ms)| {
            let (at, due) = flow.next_due(true, true);
            assert_eq!(due, Due::HostLook);
            let since_last_packet = Duration::from_millis(silent_ms);
            flow.is_host_gone(at, &TcpInfo { has_unacknowledged, since_last_packet, ..TcpInfo::default() })
        });
        assert_eq!(looks, [false, false, false, true]);
    }

    #[test]
    fn a_slow_peer_is_borne_with_for_its_grace_and_only_while_its_machine_answers() {
        let start = Instant::now();
        let seconds_to_end = |grace_seconds, has_unacknowledged| {
            let mut flow = Flow::new(start, true, Duration::ZERO);
            flow.handle_sent(start, 100, false);
            loop {
                let (at, due) = flow.next_due(true, true);
                let info = TcpInfo { has_unacknowledged, since_last_packet: at - start, ..TcpInfo::default() };
                match due {
                    _ if flow.bear_with_peer(at, Duration::from_secs(grace_seconds), &info) => (),
                    Due::Doubtful => flow.handle_doubt(),
                    _ => return (at - start).as_secs(),
                }
            }
        };
        assert_eq!([seconds_to_end(0, false), seconds_to_end(9, false), seconds_to_end(9, true)], [4, 13, 4]);
    }

    #[test]
    fn only_a_jammed_line_is_borne_with_and_not_for_ever() {
        let start = Instant::now();
        let seconds_to_end = |round_trip, smoothed_ms| {
            let mut flow = Flow::new(start, true, round_trip);
            flow.handle_sent(start, 100, false);
            loop {
                let (at, due) = flow.next_due(true, true);
                let smoothed_round_trip = Duration::from_millis(smoothed_ms);
                let info = TcpInfo { smoothed_round_trip, since_last_packet: at - start, ..TcpInfo::default() };
                match due {
                    _ if flow.bear_with_line(at, &info) => (),
                    Due::Doubtful => flow.handle_doubt(),
                    _ => return (at - start).as_secs(),
                }
            }
        };
        let lines = [(Duration::ZERO, 100), (ROUND_TRIP, 2000), (Duration::ZERO, 3000), (Duration::ZERO, 30_000)];
        assert_eq!(lines.map(|(round_trip, smoothed_ms)| seconds_to_end(round_trip, smoothed_ms)), [4, 7, 16, 60]);
    }

    #[test]
    fn an_idle_link_is_pinged_until_it_is_released_and_then_ends_as_unused() {
        let start = Instant::now();
        let (mut dialer, mut acceptor) = (Flow::new(start, true, ROUND_TRIP), Flow::new(start, false, ROUND_TRIP));
        assert_eq!(dialer.next_due(true, true), (start + PING_INTERVAL, Due::Ping));
        assert_eq!(acceptor.next_due(false, true).1, Due::Silent);

        dialer.handle_ping_sent(start, false);
        acceptor.handle_ping(start, false);
        dialer.handle_ack(start, acceptor.poll_ack(start).unwrap());
        for flow in [dialer, acceptor] {
            assert_eq!(flow.next_due(false, true), (start + UNUSED_AFTER, Due::Unused));
        }
    }
}
