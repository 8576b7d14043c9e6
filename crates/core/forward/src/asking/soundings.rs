//! Asks writers what they have where a request reads: a *sounding*.
//!
//! A write raises the knowledge of only its own range, so a queue in a hash tag that was split says nothing exact of the other parts.
//! A [guess](super::causes) may name writes that never come there, and is cut down to those that were made. And it lacks those that
//! other homes have run there, so after a pop those parts are *unsounded* until their homes have told theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Dot, Knowledge, Vector, probe};
use cellmesh_map::Stretch;
use parking_lot::RwLock;

use super::causes::{CAUSE_LIFE, UNDER_WAY_TIME};
use super::link::Sent;
use super::peers::{Destinations, HERE, PeerIndex};
use super::place::Place;
use super::route::{Own, Route};
use super::routes::Routes;
use super::session::Request;
use crate::{Cause, Failure, Work};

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

/// The parts of split tags that are unsounded.
#[derive(Debug, Default)]
pub(super) struct Unsounded(RwLock<BTreeMap<Stretch, LastPop>>);

#[derive(Clone, Copy, Debug)]
struct LastPop {
    at: Duration,
    /// A number that is below those of only later questions, once the router has looked.
    number: Option<u64>,
}

impl Unsounded {
    pub fn add(&self, part: Stretch, now: Duration) {
        let mut parts = self.0.write();
        if parts.insert(part, LastPop { at: now, number: None }).is_none() {
            parts.retain(|_, pop| now < pop.at + CAUSE_LIFE);
        }
    }

    pub fn meets(&self, stretch: Stretch, now: Duration) -> bool {
        let parts = self.0.read();
        parts
            .iter()
            .any(|(part, pop)| part.start <= stretch.end && stretch.start <= part.end && now < pop.at + CAUSE_LIFE)
    }

    /// Those that meet the places, each with the uptime and the number of its last pop. One that has no number gets this.
    fn at(&self, places: &[Place], number: u64, now: Duration) -> Vec<(Stretch, Duration, u64)> {
        let mut parts = self.0.write();
        parts.retain(|_, pop| now < pop.at + CAUSE_LIFE);
        let met = parts.iter_mut().filter(|(part, _)| places.iter().any(|place| place.meets(**part)));
        met.map(|(part, pop)| (*part, pop.at, *pop.number.get_or_insert(number))).collect()
    }

    /// Says that a part has been sounded since the pop with this number. A later one leaves it unsounded.
    fn remove(&self, part: Stretch, number: u64) {
        let mut parts = self.0.write();
        if parts.get(&part).is_some_and(|pop| pop.number == Some(number)) {
            parts.remove(&part);
        }
    }
}

impl<W: Work> Destinations<W> {
    /// Makes causes of what the homes have written in the unsounded parts that a request reads. Returns false while it must wait for them.
    pub(super) fn sound_parts(
        &mut self,
        request: &Request<W>,
        places: &[Place],
        routes: &Routes,
        now: Duration,
    ) -> Result<bool, Failure> {
        let (number, mut is_ready) = (self.next_number(), true);
        let may_wait = request.may_wait || now < request.made_at + self.config.wait_max / 2;
        for (part, popped_at, pop) in self.census.causes.unsounded.at(places, number, now) {
            // It needs no pop that came after it, or else steady pops would never let it leave.
            let after = pop.min(request.order);
            let (mut made, mut has_heard_all, mut is_since_pop) = (Knowledge::default(), true, true);
            for route in routes.over(&part.span()).map(|index| &routes.list[index]) {
                let is_home = route.own != Own::Nothing && !self.is_field;
                let homes = Vec::from_iter(route.homes().map(|it| it.peer).chain(is_home.then_some(HERE)));
                for &home in &homes {
                    let is_expected = self.is_linked(home) && now < popped_at + UNDER_WAY_TIME;
                    let known = match home {
                        HERE => (routes.own_knowledge)(&route.stretch.span()),
                        _ => match self.ask_writer((route, home), after, now) {
                            Bound::Known(known) => known.clone(),
                            Bound::Nothing | Bound::Unknown => continue,
                            Bound::Asked if is_expected && !may_wait => return Err(Failure::Behind),
                            Bound::Asked => {
                                (has_heard_all, is_ready) = (false, is_ready && !may_wait);
                                continue;
                            }
                        },
                    };
                    let sounding =
                        self[home].link.as_ref().filter(|_| home != HERE).map(|it| &it.soundings[&route.stretch]);
                    is_since_pop &= sounding.is_none_or(|it| it.answered > pop);
                    for (span, all) in known.within(&part.span()).iter() {
                        made.raise(span, &homes.iter().flat_map(|it| all.dots_of(&self[*it].name)).collect());
                    }
                }
            }
            if has_heard_all || !may_wait {
                self.census.causes.add(&made, &routes.table, now);
            }
            if has_heard_all && is_since_pop {
                self.census.causes.unsounded.remove(part, pop);
            }
        }
        Ok(is_ready)
    }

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
        self.ask_writer((route, writer), order, now)
    }

    /// What a writer has of a range, by a question whose number is above this one.
    fn ask_writer(&mut self, (route, writer): (&Route, PeerIndex), order: u64, now: Duration) -> Bound<'_> {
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
