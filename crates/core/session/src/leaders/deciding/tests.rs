//! The lease protocol alone, among homes that disagree on their order, restart and pause, with messages that are late, out of order or lost.
//! Each decision takes the next number at its position, and no number may be confirmed twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, CellId, Dot, Knowledge, Position, Vector};
use cellmesh_map::Stretch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lease::{Entry, Leases, Reach, Seat};
use crate::wire::{Bids, Grant};

const POSITIONS: u64 = 3;
const STEP: Duration = Duration::from_millis(20);

struct Home {
    leases: Leases,
    started_at: Duration,
    paused_until: Duration,
    /// The last number that its disk has for each position.
    numbers: [u64; POSITIONS as usize],
    /// By their names, the decisions that wait: each with its lease, position and number, and the homes that have it.
    unconfirmed: BTreeMap<u64, (Arc<Seat>, u64, u64, Vec<CellId>)>,
}

enum Message {
    Bids(Bids),
    Grants(Bids, Vec<Option<Grant>>),
    Copy { name: u64, position: u64, number: u64 },
    Copied(u64),
}

struct Model {
    seed: u64,
    draw_count: u64,
    now: Duration,
    is_calm: bool,
    names: Vec<CellId>,
    homes: Vec<Home>,
    runs: Vec<Actor>,
    /// Until when each link holds its messages up.
    stalls: BTreeMap<(usize, usize), Duration>,
    messages: BTreeMap<(Duration, u64), (usize, usize, Message)>,
    confirmed: BTreeSet<(u64, u64)>,
}

fn span_of(position: u64) -> cellmesh_crdt::Span {
    Border::around(Position(position)..=Position(position))
}

impl Model {
    fn new(seed: u64, count: usize) -> Self {
        let runs = Vec::from_iter((0..count as u64).map(Actor));
        let home = |run: &Actor| {
            let (started_at, paused_until, numbers, unconfirmed) = Default::default();
            Home { leases: Leases::new(*run), started_at, paused_until, numbers, unconfirmed }
        };
        let (names, homes) =
            ((0..count).map(|it| it.to_string().as_str().into()).collect(), runs.iter().map(home).collect());
        let (draw_count, now, is_calm, stalls, messages, confirmed) = Default::default();
        Self { seed, draw_count, now, is_calm, names, homes, runs, stalls, messages, confirmed }
    }

    fn draw(&mut self, end: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % end
    }

    fn has_fault(&mut self, one_in: u64) -> bool {
        !self.is_calm && self.draw(one_in) == 0
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        if self.has_fault(60) {
            let until = self.now + Duration::from_millis(self.draw(6000));
            self.stalls.insert((from, to), until);
        }
        let delay_max = if self.has_fault(10) { 3000 } else { 20 };
        let leaves_at = self.stalls.get(&(from, to)).map_or(self.now, |until| self.now.max(*until));
        let arrives_at = leaves_at + Duration::from_millis(self.draw(delay_max));
        if !self.has_fault(30) {
            self.messages.insert((arrives_at, self.draw_count), (from, to, message));
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        while let Some(entry) = self.messages.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((_, order), (from, to, message)) = entry.remove_entry();
            match self.homes[to].paused_until {
                until if until > self.now => _ = self.messages.insert((until, order), (from, to, message)),
                _ => self.receive(from, to, message),
            }
        }
        for index in 0..self.homes.len() {
            if self.has_fault(2000) {
                self.runs[index] = Actor(self.draw(u64::MAX));
                let home = &mut self.homes[index];
                (home.leases, home.started_at, home.unconfirmed) =
                    (Leases::new(self.runs[index]), self.now, BTreeMap::new());
            } else if self.has_fault(300) {
                self.homes[index].paused_until = self.now + Duration::from_millis(self.draw(5000));
            }
            if self.homes[index].paused_until <= self.now {
                self.take_turn(index);
            }
        }
    }

    fn receive(&mut self, from: usize, to: usize, message: Message) {
        let comes_before = (from < to) != self.has_fault(5);
        let (home, sender) = (&mut self.homes[to], &self.names[from]);
        let uptime = self.now - home.started_at;
        match message {
            Message::Bids(bids) => {
                home.leases.hear_releases(sender, &bids);
                let last = |(at, sequence)| (span_of(at), Vector::from_iter([Dot { actor: Actor(0), sequence }]));
                let known = Knowledge::from(Vec::from_iter((0..).zip(home.numbers).filter(|it| it.1 > 0).map(last)));
                let grants = Vec::from_iter(bids.bids.iter().map(|bid| {
                    let (grant, tells) =
                        home.leases.answer((sender, &bids), *bid, (|_| comes_before, from < to), uptime)?;
                    Some(Grant { known: tells.then(|| known.clone()), ..grant })
                }));
                self.send(to, from, Message::Grants(bids, grants));
            }
            // An answer ends with its link.
            Message::Grants(bids, _) if bids.run != self.runs[to] => {}
            Message::Grants(bids, grants) => {
                for (bid, grant) in bids.bids.iter().zip(grants) {
                    home.leases.hear(sender, bids.number, bid.stretch, grant, uptime);
                }
            }
            Message::Copy { name, position, number } => {
                home.numbers[position as usize] = home.numbers[position as usize].max(number);
                self.send(to, from, Message::Copied(name));
            }
            Message::Copied(name) => {
                home.unconfirmed.get_mut(&name).into_iter().for_each(|it| it.3.push(sender.clone()))
            }
        }
    }

    fn take_turn(&mut self, index: usize) {
        let (position, name, has_work) = (self.draw(POSITIONS), self.draw_count, self.draw(8) == 0);
        let (is_needed, reach) = (self.has_fault(10), if self.has_fault(2) { Reach::Unheard } else { Reach::Heard });
        let since_ms = self.has_fault(4).then(|| self.draw(100));
        let (start, end) = (self.draw(position + 1), position + self.draw(POSITIONS - position));
        let (home, own) = (&mut self.homes[index], &self.names[index]);
        let uptime = self.now - home.started_at;
        home.unconfirmed.retain(|_, (seat, position, number, copies)| {
            let state = seat.state.lock();
            let is_confirmed = copies.iter().any(|home| state.is_promised_by(home, uptime)) && uptime < state.until;
            assert!(!is_confirmed || self.confirmed.insert((*position, *number)), "seed {}: two winners", self.seed);
            !is_confirmed && !state.is_void
        });
        // A client has given up.
        home.unconfirmed.retain(|made, _| name < made + 3000);
        let (others, mut messages) = (self.names.iter().filter(|it| *it != own), Vec::new());
        let order = (|| Stretch { start: Position(start), end: Position(end) }, |other: &CellId| other < own);
        if has_work
            && let Entry::Seated(seat) = home.leases.enter((Position(position), is_needed), others, order, uptime)
        {
            let owed = Knowledge::joined(seat.state.lock().owed.values()).most(&span_of(position)).get(Actor(0));
            let number = home.numbers[position as usize].max(owed) + 1;
            home.numbers[position as usize] = number;
            home.unconfirmed.insert(name, (seat, position, number, Vec::new()));
            let others = (0..self.names.len()).filter(|other| *other != index);
            messages.extend(others.map(|to| (to, Message::Copy { name, position, number })));
        }
        since_ms.into_iter().for_each(|since_ms| home.leases.note_waiting(Position(position), since_ms, uptime));
        for (to, bids) in home.leases.poll(0, |_| reach, uptime).0 {
            messages.push((self.names.iter().position(|it| *it == to).unwrap(), Message::Bids(bids)));
        }
        messages.into_iter().for_each(|(to, message)| self.send(index, to, message));
    }
}

#[test]
fn no_number_is_confirmed_twice_and_decisions_go_on_once_the_faults_end() {
    let mut count_in_faults = 0;
    for seed in 0..400 {
        let mut model = Model::new(seed, 2 + seed as usize % 4);
        (0..5000).for_each(|_| model.step());
        count_in_faults += model.confirmed.len();
        model.is_calm = true;
        (0..750).for_each(|_| model.step());
        let count = model.confirmed.len();
        (0..250).for_each(|_| model.step());
        assert!(model.confirmed.len() >= count + 10, "seed {seed}: the homes are stuck");
    }
    assert!(count_in_faults > 4000, "only {count_in_faults} decisions were put to the test");
}
