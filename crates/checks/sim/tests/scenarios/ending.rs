//! What every script must end in: all moves finish, all replicas agree, and two quiet rounds leave no garbage.

use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_map::{RoundStep, Status};
use cellmesh_mesh::RoundStatus;
use cellmesh_types::collect::{Census, census};
use itertools::Itertools;

use crate::numbers::member;
use crate::stage::{Stage, everything};

impl Stage {
    pub fn census(&self, cell: usize, number: usize) -> Option<Census> {
        self.with_key(cell, &self.numbers[number], Now::default(), census).map(|(census, _)| census)
    }

    fn members(&self) -> Vec<usize> {
        self.range().members().iter().map(|member| Self::index(&member.cell)).collect()
    }

    /// Lets everything pass between all cells until no move and no round is under way.
    pub fn heal(&mut self) {
        for turn in 0.. {
            assert!(turn < 40, "a move or a round is stuck: {:?} {:?}", self.range(), self.rounds());
            let before = (self.map.version(), self.knowledge());
            for cell in self.all() {
                self.commit(cell, |step| !matches!(step, RoundStep::Open(_)));
                self.hear(cell);
            }
            for (one, other) in self.all().tuple_combinations() {
                self.talk(one, other);
                self.sync(one, other, &everything());
                self.sync(other, one, &everything());
            }
            let has_round = !self.rounds().is_empty();
            let is_waiting = self.rounds().iter().any(|round| round.step.contains("horizon"));
            let time = if is_waiting { self.shape.horizon } else { Duration::ZERO } + Duration::from_secs(2);
            self.wait(time, &Vec::from_iter(self.all()));
            self.check("healing");
            let mut members = self.map.ranges().flat_map(|range| range.members());
            let is_settled = members.all(|member| member.status == Status::Active)
                && self.cells.iter().all(|cell| cell.view().attached);
            if is_settled && !has_round && before == (self.map.version(), self.knowledge()) {
                return;
            }
        }
    }

    fn rounds(&self) -> Vec<&RoundStatus> {
        self.cells.iter().flat_map(|cell| &cell.view().rounds).collect()
    }

    fn knowledge(&self) -> Vec<cellmesh_crdt::Knowledge> {
        self.cells.iter().map(|cell| (*cell.replica.published().knowledge).clone()).collect()
    }

    /// Heals the cluster, and returns the amounts that the first number then has in doubt.
    pub fn finish(&mut self) -> Vec<i64> {
        for (from, to) in self.wires.keys().copied().collect_vec() {
            self.step(&format!("land {from} {to}"));
        }
        self.wires.clear();
        self.heal();
        for key in &self.numbers {
            let range = self.map.range_at(cellmesh_crdt::Position::of(key.as_bytes()));
            let members = range.members().iter().map(|member| Self::index(&member.cell)).collect_vec();
            let answers = members.iter().map(|&cell| self.read(cell, key).expect("every replica serves"));
            assert!(answers.clone().all_equal(), "replicas differ: {:?}", answers.collect_vec());
            let mut saved = self.oracle.of(&member(key)).filter(|write| write.is_required).cartesian_product(&members);
            assert!(saved.all(|(write, &cell)| self.known(cell, key).has(write.dot)), "a write is lost");
        }
        let (_, doubted) = self.read(self.members()[0], &self.numbers[0]).expect("every replica serves");
        self.collect_twice(!doubted.is_empty());
        doubted
    }

    fn collect_twice(&mut self, has_conflict: bool) {
        let keeper = Self::index(self.map.keeper(self.range()).expect("the range has a home"));
        assert!(!has_conflict || self.step(&format!("set {keeper}")), "an assignment settles a conflict");
        let mut dots = Vec::new();
        for _ in 0..2 {
            assert!(self.step(&format!("open {keeper}")), "the keeper opens a round");
            self.heal();
            let key = &self.numbers[0];
            dots.push(self.with_key(keeper, key, Now::default(), |key| key.unit(&[1]).cloned()));
        }
        assert_eq!(dots[0], dots[1], "an idle round rewrote a number");
        for cell in self.members() {
            let left = self.census(cell, 0).expect("every replica serves");
            let is_tidy = left.anchors == left.folds && left.runs + left.folds <= 1 && left.cuts + left.stubs == 0;
            assert!(is_tidy, "garbage stays at cell {cell}: {left:?}");
        }
    }
}
