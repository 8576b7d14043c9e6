//! Cuts a [guess](super::causes) down to the writes that were made where a request reads.
//!
//! A guess spreads a key's writes over its hash tag. But a write raises the knowledge of only its own range, so in the other part of a tag
//! that was split they never come. A request therefore first asks each writer what it has there: a *sounding*.

use std::time::Duration;

use cellmesh_crdt::{Dot, Knowledge, Vector, probe};

use super::link::Sent;
use super::peers::{Destinations, HERE, PeerIndex};
use super::route::{Own, Route};
use super::routes::Routes;
use super::session::Request;
use crate::{Cause, Work};

/// A link keeps the soundings of this many ranges.
const SOUNDINGS_MAX: usize = 1024;

/// What one writer has been asked of one range. Each question has a number, which is above those of the requests that it serves.
#[derive(Default)]
pub(super) struct Sounding {
    asked: u64,
    answered: u64,
    known: Knowledge,
}

impl Sounding {
    pub fn hear(&mut self, number: u64, known: Knowledge) {
        if number > self.answered {
            (self.answered, self.known) = (number, known);
        }
    }
}

impl<W: Work> Destinations<W> {
    /// The guesses that a request is to take to a replica, unless it must first wait for soundings.
    pub(super) fn sound(
        &mut self,
        mut guesses: Vec<Cause>,
        (request, server): (&Request<W>, PeerIndex),
        routes: &Routes,
        now: Duration,
    ) -> Option<Vec<Cause>> {
        let mut must_wait = false;
        // What is known to be in reach is waited for in any case.
        for Cause { writes, .. } in guesses.iter_mut().filter(|it| it.expected_ms > 0) {
            let mut made = Knowledge::default();
            for (span, dots) in writes.iter() {
                for route in routes.over(span).map(|index| &routes.list[index]) {
                    for dot in dots.dots() {
                        let whole = Knowledge::from(vec![(span.clone(), Vector::from_iter([dot]))]);
                        let whole = whole.within(&route.stretch.span());
                        match self.bound((route, dot), (request.order, server), now) {
                            Bound::Nothing => {}
                            Bound::Known(known) => made.join(&whole.meet(known)),
                            bound => {
                                must_wait |= matches!(bound, Bound::Asked);
                                made.join(&whole);
                            }
                        }
                    }
                }
            }
            *writes = made;
        }
        guesses.retain(|it| !it.writes.is_empty());
        (!must_wait || !request.may_wait).then_some(guesses)
    }

    fn bound(&mut self, (route, dot): (&Route, Dot), (order, server): (u64, PeerIndex), now: Duration) -> Bound<'_> {
        let mut holders = route.holders.iter().map(|it| it.peer).chain((route.own != Own::Nothing).then_some(HERE));
        // A replica has its own writes, and a cell that leaves a range has handed them over.
        let Some(writer) = holders.find(|peer| dot.actor.is_of(&self[*peer].name)).filter(|it| *it != server) else {
            return Bound::Nothing;
        };
        if route.is_active_home(writer) {
            self.want(writer, now);
        }
        let (number, is_dialing) = (self.next_number(), self.is_dialing(writer, now));
        let Some(link) = self[writer].link.as_mut() else {
            return if is_dialing { Bound::Asked } else { Bound::Unknown };
        };
        if link.soundings.len() >= SOUNDINGS_MAX && !link.soundings.contains_key(&route.stretch) {
            link.soundings.pop_first();
        }
        let sounding = link.soundings.entry(route.stretch).or_default();
        if sounding.asked < order {
            probe!("session: a guess is sounded");
            sounding.asked = number;
            link.probe(route.stretch, Sent::Sounding(route.stretch, number));
        }
        match &link.soundings[&route.stretch] {
            sounding if sounding.answered > order => Bound::Known(&sounding.known),
            _ => Bound::Asked,
        }
    }
}

/// How much of a guess's write has to come to a range.
enum Bound<'a> {
    Nothing,
    /// No more than its writer has there.
    Known(&'a Knowledge),
    Asked,
    /// Its writer is out of reach.
    Unknown,
}
