//! The words of a script. Steps are parted by semicolons, and the numbers after a word are cells.
//!
//! | word | what happens |
//! | --- | --- |
//! | `incr a`, `set a`, `del a` | a write to the first number; `incr2 a` writes the second |
//! | `sync a b`, `sweep a b` | `a` gives `b` all it has; a sweep does so without history |
//! | `half a b` | the same, but only up to the second number |
//! | `hail a b`, `push a b`, `land a b` | `b` asks on a lasting link; `a` sends; that arrives |
//! | `dial a b`, `flow a b` | all three; the last two until the link is quiet |
//! | `back a b` | `a` sends on the link that `b` sends on |
//! | `stray a b c` | all that was sent on that link reaches `c` too |
//! | `forget a` | `a` loses its history |
//! | `hear a…`, `talk a b`, `dark a` | the map arrives; control messages pass both ways; `a`'s links end |
//! | `commit a` | the voters decide what `a` has proposed, except to open or close a round |
//! | `hold a`, `release a`, `move a b`, `split` | an operator's change |
//! | `join a b`, `confirm a b…`, `leave a b…` | `a` is filled from `b`; hands over; is released, confirmed and removed |
//! | `open a`, `call a b…`, `poll a b…` | keeper `a` opens a round; holds one roll call; holds up to three |
//! | `close a`, `work a`, `round a b…` | the round closes; `a` ends its pass; a whole round, or all up to a long wait |
//! | `restart a`, `backup a`, `restore a`, `wipe a` | what befalls a disk. A restored cell reaches nobody at first |
//! | `rewind` | the only home is restored, and the map with it |
//! | `horizon`, `month` | that much time passes |
//! | `listed a`, `serves a`, `refuses a`, `folded a`, `unfolded a` | what must hold at this point |
//! | `closings a n` | `a` keeps that many closings over the first number |

use std::time::Duration;

use cellmesh_crdt::{Border, Position, RING, Spans};
use cellmesh_map::{Change, RoundStep};
use cellmesh_replica::Note;

use crate::numbers::Action;
use crate::stage::{LONG_HORIZON, MOMENT, PASS_PAUSE, Stage, everything};
use crate::wire::Wire;

/// More than the units in the range under test.
const PASS_STEPS: usize = 4;

pub fn steps_of(script: &str) -> impl Iterator<Item = &str> {
    script.split(';').map(str::trim).filter(|step| !step.is_empty())
}

impl Stage {
    /// Takes one step, checks every cell, and says whether the step could be taken.
    pub fn step(&mut self, step: &str) -> bool {
        let mut words = step.split_whitespace();
        let word = words.next().expect("a step has a word");
        let cells: Vec<usize> = words.map(|cell| cell.parse().expect("a cell's number")).collect();
        let is_taken = self.attempt(word, &cells).is_some();
        self.check(step);
        is_taken
    }

    fn attempt(&mut self, word: &str, cells: &[usize]) -> Option<()> {
        let second = Position::of(self.numbers[1].as_bytes());
        match (word, cells) {
            ("incr", &[cell]) => self.write(cell, 0, Action::Increment)?,
            ("incr2", &[cell]) => self.write(cell, 1, Action::Increment)?,
            ("set", &[cell]) => self.write(cell, 0, Action::Assign)?,
            ("del", &[cell]) => self.write(cell, 0, Action::Delete)?,

            ("sync", &[from, to]) => self.sync(from, to, &everything()),
            ("half", &[from, to]) => {
                self.sync(from, to, &Spans::from_iter([RING.start.clone()..Border::before(second)]))
            }
            ("sweep", &[from, _]) => self.all_of(&[("forget", &[from]), ("sync", cells)])?,
            ("forget", &[cell]) => self.forget_history(cell),
            ("hail", &[from, to]) => {
                let wire = self.wire(from, to, &everything());
                self.wires.insert((from, to), wire);
            }
            ("dial", _) => self.all_of(&[("hail", cells), ("flow", cells)])?,
            ("push" | "land" | "flow", &[from, to]) => {
                let mut wire = self.wires.remove(&(from, to))?;
                match word {
                    "push" => _ = wire.push(self.moment_on_wires()),
                    "land" => wire.land(self.moment_on_wires()),
                    _ => self.drain(&mut wire),
                }
                self.wires.insert((from, to), wire);
            }
            ("back", &[from, to]) => {
                let ends = self.wires.get(&(to, from)).map(|wire| (wire.receiver.clone(), wire.sender.clone()))?;
                let wire = Wire::new(ends.0, ends.1, self.moment_on_wires());
                self.wires.insert((from, to), wire);
                self.attempt("flow", cells)?;
            }
            ("stray", &[from, to, other]) => {
                let (end, now) = (self.end(other, from, &everything()), self.moment_on_wires());
                end.receive(&self.wires.get(&(from, to))?.sent, now);
            }

            ("hear", _) => cells.iter().for_each(|&cell| self.hear(cell)),
            ("talk", &[one, other]) => self.talk(one, other),
            ("dark", &[cell]) => self.darken(cell),
            ("commit", &[cell]) => self.commit(cell, |step| matches!(step, RoundStep::Call(_))),
            ("hold", &[cell]) => self.change(&Change::Hold(self.name(cell), self.range().stretch)).then_some(())?,
            ("release", &[cell]) => {
                self.change(&Change::Release(self.name(cell), self.range().stretch)).then_some(())?
            }
            ("move", &[from, to]) => {
                let slot = self.map.slot_at(self.range().stretch.start).id;
                self.change(&Change::Move { slot, from: self.name(from), to: self.name(to) }).then_some(())?;
            }
            ("split", []) => {
                self.change(&Change::Split { slot: self.map.slot_at(second).id, at: second }).then_some(())?
            }
            ("join", &[cell, home]) => {
                let filling: [(_, &[_]); 3] = [("talk", cells), ("sync", &[home, cell]), ("talk", cells)];
                self.all_of(&[("hear", cells)])?;
                self.all_of(&filling)?;
                self.all_of(&[("commit", &[cell]), ("commit", &[home]), ("hear", cells), ("talk", cells)])?;
            }
            ("confirm", &[cell, ref homes @ ..]) => {
                self.all_of(&[("hear", cells)])?;
                homes.iter().try_for_each(|&home| self.all_of(&[("sync", &[cell, home]), ("talk", &[cell, home])]))?;
                homes.iter().for_each(|&home| self.talk(cell, home));
            }
            ("leave", &[cell, ..]) => {
                self.all_of(&[("release", &[cell]), ("confirm", cells)])?;
                cells.iter().try_for_each(|&proposer| self.attempt("commit", &[proposer]))?;
                self.range().member(&self.name(cell)).is_none().then_some(())?;
            }

            ("open", &[keeper]) => self.open(keeper)?,
            ("call", &[keeper, ref others @ ..]) => self.call_roll(keeper, others),
            ("poll", _) => self.all_of(&[("call", cells); 3])?,
            ("close", &[keeper]) => {
                self.commit(keeper, |step| matches!(step, RoundStep::Call(_) | RoundStep::Close(_)));
                self.hear(keeper);
            }
            ("work", &[keeper]) => (0..PASS_STEPS).for_each(|_| self.wait(PASS_PAUSE, &[keeper])),
            ("round", &[keeper, ..]) => {
                self.all_of(&[("open", &[keeper]), ("poll", cells), ("close", &[keeper]), ("work", &[keeper])])?;
                (self.range().rounds.is_open == (self.shape.horizon == LONG_HORIZON)).then_some(())?;
            }

            ("restart", &[cell]) => self.start(cell, self.cells[cell].disk.copy()),
            ("backup", &[cell]) => {
                let made_at = self.restored_from.unwrap_or(self.now);
                self.backup_map = Some(self.map.clone());
                self.backups.insert(cell, (self.cells[cell].disk.copy(), made_at));
            }
            ("restore", &[cell]) => self.restore(cell)?,
            ("rewind", []) => self.rewind()?,
            ("wipe", &[cell]) => self.has_other_home(cell).then(|| self.wipe(cell))?,
            ("horizon", []) => self.wait(self.shape.horizon, &Vec::from_iter(self.all())),
            ("month", []) => self.wait(Duration::from_hours(31 * 24), &Vec::from_iter(self.all())),

            ("serves", &[cell]) => _ = self.read(cell, &self.decoy)?,
            ("listed", &[cell]) => _ = self.range().member(&self.name(cell))?,
            ("refuses", &[cell]) => self.read(cell, &self.decoy).is_none().then_some(())?,
            ("folded", &[cell]) => self.is_folded(cell).then_some(())?,
            ("closings", &[cell, count]) => {
                let key = self.numbers[0].as_bytes();
                (self.cells[cell].replica.closings_of(Position::of(key), key).len() == count).then_some(())?
            }
            ("unfolded", &[cell]) => (!self.is_folded(cell)).then_some(())?,
            _ => panic!("`{word}` with {} cells is no step", cells.len()),
        }
        Some(())
    }

    fn all_of(&mut self, steps: &[(&str, &[usize])]) -> Option<()> {
        steps.iter().try_for_each(|(word, cells)| self.attempt(word, cells).inspect(|()| self.check(word)))
    }

    fn forget_history(&mut self, cell: usize) {
        let replica = &self.cells[cell].replica;
        replica.keep_history(false);
        replica.put_notes(vec![Note { name: "nothing".into(), value: None }]).expect("the disk works");
        replica.settle().expect("the disk works");
        replica.keep_history(true);
    }

    pub fn wait(&mut self, time: Duration, cells: &[usize]) {
        self.now += time;
        self.is_past_horizon |= self.is_restored_copy_too_old();
        cells.iter().for_each(|&cell| self.poll(cell));
    }

    /// A copy merges exactly if it hears the map within the horizon of being made.
    fn is_restored_copy_too_old(&self) -> bool {
        let has_stale_map =
            self.cells.iter().any(|cell| cell.view().map.as_ref().is_none_or(|map| map.version() < self.map.version()));
        has_stale_map && self.restored_from.is_some_and(|made_at| self.now - made_at > self.shape.horizon)
    }

    fn has_other_home(&self, cell: usize) -> bool {
        self.map.ranges().all(|range| range.active_homes().any(|home| *home != self.name(cell)))
    }

    fn restore(&mut self, cell: usize) -> Option<()> {
        self.range().active_homes().any(|home| *home != self.name(cell)).then_some(())?;
        self.start_from_backup(cell)
    }

    fn rewind(&mut self) -> Option<()> {
        self.map = self.backup_map.clone()?;
        let voters = vec![self.name(0)];
        self.map.refound(voters);
        self.start_from_backup(0)
    }

    fn start_from_backup(&mut self, cell: usize) -> Option<()> {
        let (disk, made_at) = self.backups.get(&cell).map(|(disk, made_at)| (disk.copy(), *made_at))?;
        self.restored_from = self.restored_from.into_iter().chain([made_at]).min();
        self.is_past_horizon |= self.now + MOMENT - made_at >= self.shape.horizon;
        self.start(cell, disk);
        Some(())
    }

    /// Leaves a stub on the decoy, so that the keeper's survey finds work whatever the numbers hold.
    fn open(&mut self, keeper: usize) -> Option<()> {
        let (round, now) = (self.range().rounds.latest, self.moment(keeper));
        self.run(keeper, &format!("INCR {}", self.decoy), now)?;
        self.run(keeper, &format!("SET {} 0", self.decoy), now)?;
        for _ in 0..3 {
            self.attempt("work", &[keeper]);
            self.commit(keeper, |step| matches!(step, RoundStep::Call(_) | RoundStep::Open(_)));
            self.hear(keeper);
            if self.range().rounds.latest > round {
                return Some(());
            }
        }
        None
    }

    fn call_roll(&mut self, keeper: usize, others: &[usize]) {
        // The end of the last roll call may still be waiting.
        for _ in 0..2 {
            self.attempt("commit", &[keeper]);
            self.hear(keeper);
        }
        for &other in others {
            self.talk(keeper, other);
            self.sync(keeper, other, &everything());
            self.sync(other, keeper, &everything());
            self.talk(keeper, other);
        }
        self.attempt("work", &[keeper]);
    }

    /// Whether the first number has a part that only a round writes, and no run beside it.
    fn is_folded(&self, cell: usize) -> bool {
        self.census(cell, 0).is_some_and(|census| census.folds > 0 && census.runs == 0)
    }
}
