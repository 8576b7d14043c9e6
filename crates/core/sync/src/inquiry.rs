//! How a field cell hears that homes have its writes, where the link's own confirmations would not tell it in time.
//!
//! They do not if the writes went by way of a neighbour, a courier or another home, while a backlog holds up this link's
//! frames. So the cell names the actors whose writes it waits to hear of, and the peer keeps telling it what homes have of
//! those. A neighbour passes the question on. A calm link to a home carries none of this.
//!
//! Neighbours also tell each other the keys of the unsent removals that their frames have brought without names.

use std::mem::{replace, take};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cellmesh_crdt::{Dot, Knowledge, RING, Spans, Vector};
use cellmesh_replica::{RemovalNames, Replica};
use parking_lot::Mutex;

use crate::wire::{Malformed, Message};
use crate::{Config, Step, SyncLane};

/// A cell asks a home about a write at the second look that finds it unconfirmed, and a neighbour at the first.
const LOOK_GAP: Duration = Duration::from_millis(1500);
/// What `MESH SENT` promises for each link. The rest is for the line and the processors.
const PROMISED: Duration = Duration::from_secs(5);
const _: () = assert!(2 * LOOK_GAP.as_millis() + 2000 <= PROMISED.as_millis());

/// Over how many links a question goes. It ends so even in a ring of neighbours.
const HOPS: u64 = 8;
/// The most that is kept of a field cell's question, and of its answers.
const KEPT_BYTES_MAX: usize = 4 << 20;

/// What a peer has said.
#[derive(Default)]
struct Said {
    /// The actors that it asks about, each with the question's hops in place of a sequence number.
    question: Vector,
    /// All its answers, but for those of a home that the replica has.
    homed: Knowledge,
}

/// What all of a field cell's linked neighbours have said.
#[derive(Default)]
pub(crate) struct Neighbors(Mutex<Vec<Weak<Mutex<Said>>>>);

impl Neighbors {
    fn besides(&self, own: &Arc<Mutex<Said>>) -> Vec<Arc<Mutex<Said>>> {
        self.0.lock().iter().filter_map(Weak::upgrade).filter(|other| !Arc::ptr_eq(other, own)).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Peer {
    Home,
    Neighbor,
    /// A field cell, at a core cell.
    Holder,
}

pub(crate) struct Inquiry {
    peer: Peer,
    said: Arc<Mutex<Said>>,
    has_news: bool,
    /// This end's last question, and what it lacked at its last look.
    asked: Vector,
    unhomed: Knowledge,
    /// All this end's answers.
    told: Knowledge,
    look_at: Option<Duration>,
    naming: Naming,
}

#[derive(Default)]
struct Naming {
    /// The writes that the peer has yet to name the removals of, and those that this end has.
    asked: Knowledge,
    owed: Knowledge,
    /// One that is replaced before it is taken is asked for again.
    answer: Option<RemovalNames>,
}

impl Naming {
    fn poll(&mut self, replica: &Replica, spans: &Spans, is_look: bool, step: &mut Step) {
        if let Some(names) = self.answer.take() {
            replica.take_removal_names(&names, &take(&mut self.asked));
        }
        let nameless = replica.nameless_removals().over(spans.iter());
        if nameless != self.asked {
            step.send(SyncLane::Control, &Message::NamesWanted(nameless.clone()));
            self.asked = nameless;
        }
        // A page at each look leaves room on a thin line.
        let owed = (is_look && !self.owed.is_empty()).then(|| self.owed.over(spans.iter()));
        if let Some(names) = owed.and_then(|owed| replica.name_removals(&owed)) {
            self.owed = self.owed.beyond(&names.writes);
            step.send(SyncLane::Control, &Message::Names(names));
        }
    }
}

impl Inquiry {
    pub fn new(config: &Config, neighbors: &Neighbors) -> Self {
        let peer = match (config.shares_line, config.is_from_field && !config.is_to_holder) {
            (true, _) => Peer::Home,
            (_, true) => Peer::Neighbor,
            _ => Peer::Holder,
        };
        let (said, asked, unhomed, told) = Default::default();
        if peer == Peer::Neighbor {
            let mut all = neighbors.0.lock();
            all.retain(|other| other.strong_count() > 0);
            all.push(Arc::downgrade(&said));
        }
        Self { peer, said, has_news: false, asked, unhomed, told, look_at: None, naming: Naming::default() }
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn handle_question(&mut self, actors: Vector) -> Result<(), Malformed> {
        (actors.memory_bytes() <= KEPT_BYTES_MAX).then_some(()).ok_or(Malformed("a question names too many actors"))?;
        (self.said.lock().question, self.has_news) = (actors, true);
        Ok(())
    }

    pub fn handle_answer(&mut self, homed: &Knowledge) -> Result<(), Malformed> {
        (self.peer != Peer::Holder).then_some(()).ok_or(Malformed("a core cell does not ask what homes have"))?;
        let is_bounded = |known: &Knowledge| self.peer == Peer::Home || known.memory_bytes() <= KEPT_BYTES_MAX;
        let said = &mut *self.said.lock();
        let joined = is_bounded(homed).then(|| Knowledge::joined([&said.homed, homed])).filter(is_bounded);
        // A new link starts with none, and is told again what still matters.
        said.homed = joined.ok_or(Malformed("a neighbour has said too much of what homes have"))?;
        self.has_news = true;
        Ok(())
    }

    pub fn handle_nameless(&mut self, writes: Knowledge) -> Result<(), Malformed> {
        let is_fit = self.peer == Peer::Neighbor && writes.memory_bytes() <= KEPT_BYTES_MAX;
        is_fit.then_some(()).ok_or(Malformed("only a neighbour asks for the names of removals, and of few writes"))?;
        (self.naming.owed, self.has_news) = (writes, true);
        Ok(())
    }

    pub fn handle_names(&mut self, names: RemovalNames) -> Result<(), Malformed> {
        (self.peer == Peer::Neighbor).then_some(()).ok_or(Malformed("only a neighbour names removals"))?;
        (self.naming.answer, self.has_news) = (Some(names), true);
        Ok(())
    }

    pub fn poll(
        &mut self,
        replica: &Replica,
        neighbors: &Neighbors,
        spans: impl FnOnce() -> Spans,
        now: Duration,
        step: &mut Step,
    ) {
        let is_look = self.look_at.take_if(|at| *at <= now).is_some();
        if take(&mut self.has_news) || is_look {
            let (spans, others) = (spans(), neighbors.besides(&self.said));
            if self.peer != Peer::Holder {
                let unhomed = self.hear(replica, &spans);
                is_look.then(|| self.ask(unhomed, &others, replica, step));
            }
            self.answer(replica, &spans, &others, step);
            if self.peer == Peer::Neighbor {
                self.naming.poll(replica, &spans, is_look, step);
            }
        }
        // Any other poll may be for a new write.
        let is_busy = !self.unhomed.is_empty() || !self.asked.is_empty() || !self.said.lock().question.is_empty();
        if is_busy || !self.naming.owed.is_empty() || (!is_look && self.peer != Peer::Holder) {
            step.again_at(*self.look_at.get_or_insert(now + LOOK_GAP));
        }
        if let Some(at) = (self.peer != Peer::Holder).then(|| replica.save_homed_when_due(now)).flatten() {
            step.again_at(at);
        }
    }

    /// Gives the replica the peer's answers, and returns what is still not homed.
    ///
    /// A neighbour may be stolen. So its word counts only for writes that are here, and only while its link lasts.
    fn hear(&self, replica: &Replica, spans: &Spans) -> Knowledge {
        let (mut said, unhomed) = (self.said.lock(), replica.unhomed().over(spans.iter()));
        let homed = if self.peer == Peer::Home { take(&mut said.homed) } else { unhomed.meet(&said.homed) };
        replica.note_homed(&homed);
        unhomed.beyond(&homed)
    }

    fn ask(&mut self, unhomed: Knowledge, others: &[Arc<Mutex<Said>>], replica: &Replica, step: &mut Step) {
        let earlier = replace(&mut self.unhomed, unhomed);
        let awaited = match self.peer {
            Peer::Home => earlier.beyond(&replica.homed()).meet(&self.unhomed),
            _ => self.unhomed.clone(),
        };
        let own = Vector::from_iter(awaited.most(&RING).dots().map(|dot| Dot { sequence: HOPS, ..dot }));
        let question = others.iter().fold(own, |question, other| {
            let passed = |dot: Dot| Dot { sequence: dot.sequence.min(HOPS) - 1, ..dot };
            question.join(&other.lock().question.dots().filter(|dot| dot.sequence > 1).map(passed).collect())
        });
        // Actors that are no longer awaited stay in it while others are, so that it seldom changes.
        let is_new = self.asked.for_actors_of(&question) != question || (question.is_empty() && !self.asked.is_empty());
        if is_new {
            step.send(SyncLane::Control, &Message::HomedWanted(question.clone()));
            self.asked = question;
        }
    }

    fn answer(&mut self, replica: &Replica, spans: &Spans, others: &[Arc<Mutex<Said>>], step: &mut Step) {
        let actors = self.said.lock().question.clone();
        if actors.is_empty() {
            return;
        }
        let mut homed =
            if self.peer == Peer::Holder { (*replica.published().knowledge).clone() } else { replica.homed() };
        others.iter().for_each(|other| homed.join(&other.lock().homed));
        (self.peer != Peer::Holder).then(|| replica.leave_out_doubted(&mut homed));
        let homed = homed.over(spans.iter());
        let homed =
            Knowledge::from(Vec::from_iter(homed.iter().map(|(at, all)| (at.clone(), all.for_actors_of(&actors)))));
        let news = homed.beyond(&self.told);
        if !news.is_empty() {
            self.told.join(&news);
            step.send(SyncLane::Control, &Message::Homed(news));
        }
    }
}
