//! The requests that a session has sent since it last had none unanswered.
//!
//! Those at one replica are a *leg*, which that replica knows by its id, and sends back together. A late home thus holds up
//! only the session's next request for that home.
//!
//! A leg keeps to one stream while any of it is under way. Otherwise it takes the one that its link is filling, so that the
//! requests of many sessions share a message even if those are never idle.

use smallvec::SmallVec;

use super::peers::PeerIndex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// Further requests may join it.
    #[default]
    Open,
    /// Some of it has come back or may, so nothing follows until all of it has landed.
    Closed,
}

#[derive(Debug)]
struct Leg {
    peer: PeerIndex,
    id: u32,
    stream: usize,
    unanswered_count: u32,
    /// How many of those are reads that any home could answer.
    read_count: u32,
    /// It is closed once its replica has been told to send it back.
    state: State,
}

#[derive(Debug, Default)]
pub(super) struct Flight {
    /// The stream of all its legs, once a request has had to take that.
    bound_stream: Option<usize>,
    /// The streams that the flight before it used, if some of that may have been given up. Each is kept for the next leg at its replica.
    earlier_streams: Vec<(PeerIndex, usize)>,
    pub unanswered_count: usize,
    pub has_detour: bool,
    state: State,
    has_withdrawn: bool,
    legs: SmallVec<[Leg; 8]>,
}

impl Flight {
    /// Starts the next. That stays behind a request that was given up.
    #[inline]
    pub fn renew(&mut self) {
        let earlier = self.legs.iter().filter(|_| self.was_disturbed()).map(|leg| (leg.peer, leg.stream));
        *self = Self { earlier_streams: earlier.collect(), ..Self::default() };
    }

    /// Whether all that is under way has taken this stream.
    pub fn is_on(&self, stream: usize) -> bool {
        self.legs.iter().all(|leg| leg.unanswered_count == 0 || leg.stream == stream)
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerIndex> {
        self.legs.iter().map(|leg| leg.peer)
    }

    #[inline]
    pub fn is_only_at(&self, peer: PeerIndex) -> bool {
        matches!(&self.legs[..], [leg] if leg.peer == peer)
    }

    #[inline]
    pub fn is_open_at(&self, peer: PeerIndex) -> bool {
        let is_in_the_way = |leg: &Leg| leg.peer == peer && leg.state == State::Closed && leg.unanswered_count > 0;
        self.state == State::Open && !(self.has_withdrawn && self.legs.iter().any(is_in_the_way))
    }

    /// Whether any of it has come back or may have been given up.
    #[inline]
    fn was_disturbed(&self) -> bool {
        self.state == State::Closed || self.has_withdrawn
    }

    /// Counts a request that leaves, with the stream that it must take and the one that its link is filling. Returns its stream, and the id of its leg.
    #[inline]
    pub fn join(
        &mut self,
        (peer, bound, filled): (PeerIndex, Option<usize>, usize),
        is_plain_read: bool,
        last_id: &mut u32,
    ) -> (usize, u32) {
        self.bound_stream = bound.or(self.bound_stream);
        let earlier = self.earlier_streams.iter().position(|(its, _)| *its == peer);
        let earlier = earlier.map(|index| self.earlier_streams.swap_remove(index).1);
        let withdrawn =
            || self.legs.iter().find(|leg| leg.peer == peer && leg.state == State::Closed).map(|leg| leg.stream);
        let stream = self.bound_stream.or_else(withdrawn).or(earlier).unwrap_or(filled);
        let mut new = || {
            *last_id = last_id.wrapping_add(1);
            Leg { peer, id: *last_id, stream, unanswered_count: 0, read_count: 0, state: State::Open }
        };
        let index = self.legs.iter().position(|leg| leg.peer == peer).unwrap_or_else(|| {
            self.legs.push(new());
            self.legs.len() - 1
        });
        let leg = &mut self.legs[index];
        if leg.state == State::Closed {
            assert_eq!(leg.unanswered_count, 0, "nothing follows a withdrawn request until that has landed");
            *leg = new();
        }
        if leg.unanswered_count == 0 {
            leg.stream = stream;
        }
        leg.unanswered_count += 1;
        leg.read_count += u32::from(is_plain_read);
        self.unanswered_count += 1;
        (leg.stream, leg.id)
    }

    #[inline]
    pub fn land(&mut self, peer: PeerIndex, is_plain_read: bool) {
        let leg = self.leg(peer).expect("a request under way has a leg");
        leg.unanswered_count -= 1;
        leg.read_count -= u32::from(is_plain_read);
        self.unanswered_count -= 1;
    }

    /// How many requests are under way at a replica, if all are reads that any home could answer.
    pub fn only_reads_at(&self, peer: PeerIndex) -> Option<usize> {
        let leg = self.legs.iter().find(|leg| leg.peer == peer && leg.read_count == leg.unanswered_count)?;
        Some(leg.read_count as usize)
    }

    /// A request has come back unrun. Unless that was asked for, the session's routes have changed.
    pub fn note_return(&mut self, peer: PeerIndex) {
        if self.leg(peer).is_none_or(|leg| leg.state == State::Open) {
            self.state = State::Closed;
        }
    }

    pub fn close(&mut self) {
        if self.unanswered_count > 0 {
            self.state = State::Closed;
        }
    }

    /// Closes a leg, and returns its stream and id unless there is nothing to tell its replica.
    pub fn withdraw_from(&mut self, peer: PeerIndex) -> Option<(usize, u32)> {
        let leg = self.leg(peer).filter(|leg| leg.state == State::Open && leg.unanswered_count > 0)?;
        leg.state = State::Closed;
        let withdrawn = (leg.stream, leg.id);
        self.has_withdrawn = true;
        Some(withdrawn)
    }

    #[inline]
    fn leg(&mut self, peer: PeerIndex) -> Option<&mut Leg> {
        self.legs.iter_mut().find(|leg| leg.peer == peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leg_changes_its_stream_only_while_none_of_it_is_under_way() {
        let (mut flight, mut last_id) = (Flight::default(), 0);
        let mut send = |flight: &mut Flight, peer, filled| flight.join((peer, None, filled), false, &mut last_id).0;
        assert_eq!([(1, 0), (2, 1), (1, 2)].map(|(peer, filled)| send(&mut flight, peer, filled)), [0, 1, 0]);
        flight.land(2, false);
        assert_eq!([send(&mut flight, 1, 3), send(&mut flight, 2, 3)], [0, 3]);
        // Its replica may still have what was given up with the withdrawal.
        flight.withdraw_from(2);
        flight.land(2, false);
        assert_eq!(send(&mut flight, 2, 1), 3);
    }
}
