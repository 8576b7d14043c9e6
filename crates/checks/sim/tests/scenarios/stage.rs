//! The simulator's world moved by hand: proposals wait for a step, and data crosses on wires that steps make.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Now, Position, RING, Spans, Tier, Vector};
use cellmesh_fill::Role;
use cellmesh_map::{CellSpec, Change, DiskId, Map, Member, Range, RoundStep, Status, Stretch};
use cellmesh_mesh::{Config, Effect, ProposalError, RoundsConfig, Ticket};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::{Cell, Limits, SimLane, Timing, World};
use itertools::Itertools;

use crate::numbers::member;
use crate::wire::{End, Wire};

pub const MOMENT: Duration = Duration::from_millis(2);
pub const LONG_HORIZON: Duration = Duration::from_hours(24);
/// A pass over a range looks at one unit in this time, so a script can stop a keeper in the middle of one.
pub const PASS_PAUSE: Duration = Duration::from_secs(1);

/// A cluster. Its homes come first, then its field cells, and then any spare core cell.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub homes: usize,
    pub fields: usize,
    /// How many of the field cells hold everything from the start.
    pub holders: usize,
    pub spares: usize,
    /// The first keeper of the range under test.
    pub keeper: usize,
    pub horizon: Duration,
}

pub struct Stage {
    world: World,
    pub shape: Shape,
    /// A key that gives rounds something to do. It lies just before the two numbers under test.
    pub decoy: String,
    pub numbers: [String; 2],
    /// What each cell has handed to consensus, and no step has committed yet.
    proposals: BTreeMap<usize, Vec<(Ticket, Change)>>,
    pub wires: BTreeMap<(usize, usize), Wire>,
    /// What the mesh last said that each link syncs, by sender and receiver.
    synced: BTreeMap<(usize, usize), Spans>,
    /// What each leaver knew when every home had all of it, and whether it has asked to be removed since. If so it may
    /// drop that, though the homes then lose their disks.
    handed: BTreeMap<usize, (Knowledge, bool)>,
    /// Each copy of a disk, with the time at which it was made.
    pub backups: BTreeMap<usize, (MemoryDisk, Duration)>,
    /// The map at the latest copy.
    pub backup_map: Option<Map>,
    /// When the oldest copy that has been restored was made.
    pub restored_from: Option<Duration>,
    pub is_past_horizon: bool,
}

impl Deref for Stage {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

/// A mesh does at once whatever it can, and gives up on nothing.
fn limits(horizon: Duration) -> Limits {
    let (at_once, never) = (Duration::ZERO, Duration::from_hours(100_000));
    let mesh = Config {
        dial_stagger: at_once,
        reach_patience: at_once,
        return_delay: never,
        push_gap_max: at_once,
        proposal_timeout: never,
        attempt_timeout: never,
        retry_pause: Duration::from_millis(1),
        retry_pause_max: Duration::from_millis(1),
        rounds: RoundsConfig {
            horizon,
            staged_patience: never,
            rest: at_once,
            survey_gap: Duration::from_millis(1),
            units_per_step: 1,
            step_pause: PASS_PAUSE,
            survey_step_pause: at_once,
            walked_bytes_max: u64::MAX,
            spared_bytes: 0,
        },
        ..Config::default()
    };
    let replica = cellmesh_replica::Config { shards: 1, segment_bytes_min: 8192, ..Default::default() };
    Limits { replica, mesh: Some(mesh), ..Limits::default() }
}

pub fn everything() -> Spans {
    Spans::from_iter([RING.clone()])
}

impl Stage {
    pub fn new(shape: Shape) -> Self {
        let spec = |index: usize| {
            let field = index.checked_sub(shape.homes).filter(|field| *field < shape.fields);
            let holds = field.filter(|field| *field < shape.holders).map(|_| Stretch::RING).into_iter().collect();
            CellSpec {
                holds,
                ..CellSpec::new(&index.to_string(), if field.is_some() { Tier::Field } else { Tier::Core })
            }
        };
        let specs = (0..shape.homes + shape.fields + shape.spares).map(spec).collect_vec();
        let voters = specs[..shape.homes].iter().map(|spec| spec.name.clone()).collect_vec();
        let (listed, spares) = specs.split_at(specs.len() - shape.spares);
        let mut world = World::new(listed, shape.homes, limits(shape.horizon), Timing::ByHand);
        world.cells.extend(spares.iter().cloned().map(Cell::new));
        // The other homes follow in order, so that the lowest takes over from the first keeper.
        let order = voters.iter().sorted_by_key(|home| **home != specs[shape.keeper].name).cloned().collect_vec();
        let is_kept = |tag: &String| world.map.slot_at(Position::of(tag.as_bytes())).homes == order;
        let tag = (0..1_000).map(|tag| format!("{{{tag}}}")).find(is_kept).expect("each home is first somewhere");
        let keys = ["a", "b", "c"].map(|key| format!("{tag}{key}")).into_iter();
        let [decoy, numbers @ ..]: [String; 3] =
            keys.sorted_by_key(|key| Position::of(key.as_bytes())).collect_array().expect("there are three");
        let (proposals, wires, synced, handed, backups, backup_map, restored_from, is_past_horizon) =
            Default::default();
        let mut stage = Self {
            world,
            shape,
            decoy,
            numbers,
            proposals,
            wires,
            synced,
            handed,
            backups,
            backup_map,
            restored_from,
            is_past_horizon,
        };
        stage.change(&Change::Balance(false));
        stage.all().for_each(|cell| stage.wipe(cell));
        stage.heal();
        stage.all().for_each(|cell| stage.darken(cell));
        stage
    }

    pub fn name(&self, cell: usize) -> CellId {
        self.cells[cell].spec.name.clone()
    }

    pub fn index(name: &CellId) -> usize {
        name.as_str().parse().expect("cells are named by their indexes")
    }

    /// The range under test, in the voters' map.
    pub fn range(&self) -> &Range {
        self.map.range_at(Position::of(self.decoy.as_bytes()))
    }

    /// Lets a moment pass, and returns the cell's clocks.
    pub fn moment(&mut self, cell: usize) -> Now {
        self.now += MOMENT;
        self.clock(cell)
    }

    /// Lets a cell do all that it can by itself.
    pub fn poll(&mut self, cell: usize) {
        let now = self.moment(cell);
        for turn in 0.. {
            assert!(turn < 1_000, "cell {cell} never rests");
            let process = &mut self.cells[cell];
            let effects = process.mesh().poll(now);
            let is_busy = process.replica.write_log().expect("the disk works") | process.replica.publish();
            let is_due = process.mesh().wake_at().is_some_and(|at| at <= now.uptime);
            effects.into_iter().for_each(|effect| self.perform(cell, effect));
            if !is_busy && !is_due {
                return;
            }
        }
    }

    fn perform(&mut self, cell: usize, effect: Effect) {
        match effect {
            Effect::Sync(from, spans) => {
                self.synced.insert((Self::index(&from), cell), spans.clone());
                self.wires.get(&(Self::index(&from), cell)).inspect(|wire| wire.receiver.link.set_spans(spans));
            }
            Effect::Propose(ticket, change) => {
                self.note_proposal(&change);
                self.proposals.entry(cell).or_default().push((ticket, change));
            }
            Effect::Close(to, reason) => panic!("cell {cell} closed its link to {to}: {reason}"),
            _ => self.carry_out(cell, effect),
        }
    }

    /// Two cells exchange control messages until they have no more, on a new link unless both have one.
    pub fn talk(&mut self, one: usize, other: usize) {
        self.note_handovers();
        let ways = [(one, other), (other, one)];
        if !ways.iter().all(|(from, to)| self.cells[*from].ends.contains_key(to)) {
            for way in ways {
                self.now += MOMENT;
                self.synced.remove(&way).and_then(|_| self.wires.remove(&way));
            }
            self.connect(one, other, |_, _| ());
        }
        let awaited = |stage: &Self, (from, to): (usize, usize)| stage.cells[to].ends[&from].awaited(SimLane::Control);
        loop {
            [one, other].into_iter().for_each(|cell| self.poll(cell));
            ways.into_iter().for_each(|(giver, taker)| self.fill(giver, taker));
            if ways.iter().all(|way| awaited(self, *way) == 0) {
                return;
            }
            for (from, to) in ways {
                for _ in 0..awaited(self, (from, to)) {
                    self.now += MOMENT;
                    self.receive(to, from, SimLane::Control);
                }
            }
        }
    }

    /// A new home asks a linked one for the ranges that it has reserved, and takes no frames for them until it is answered.
    /// These are too small to stream, so the giver declines, and data still crosses only on wires.
    fn fill(&mut self, giver: usize, taker: usize) {
        for turn in 0.. {
            assert!(turn < 1_000, "a fill never ends");
            let mut is_quiet = true;
            for (from, to, role) in [(taker, giver, Role::Take), (giver, taker, Role::Give)] {
                // One poll takes an answer, and the next asks again.
                (0..2).for_each(|_| self.poll_fill(from, to, role));
                while self.cells[to].ends.get(&from).is_some_and(|end| end.awaited(SimLane::Fill) > 0) {
                    self.receive(to, from, SimLane::Fill);
                    is_quiet = false;
                }
            }
            if is_quiet {
                return;
            }
        }
    }

    fn note_proposal(&mut self, change: &Change) {
        if let Change::Each(changes) = change {
            changes.iter().for_each(|change| self.note_proposal(change));
        } else if let Change::Remove(leaver, _) = change
            && let Some((_, has_asked)) = self.handed.get_mut(&Self::index(leaver))
        {
            *has_asked = true;
            self.note_losses();
        }
    }

    fn note_handovers(&mut self) {
        let range = self.range().clone();
        let known = |member: &Member| self.world.cells[Self::index(&member.cell)].replica.latest(&range.span()).0;
        let homes = range.members().iter().filter(|member| member.is_staying_home()).map(known).collect_vec();
        for leaver in range.members().iter().filter(|member| member.status == Status::Leaving) {
            let (index, known) = (Self::index(&leaver.cell), known(leaver));
            let is_news = self.handed.get(&index).is_none_or(|(earlier, _)| *earlier != known);
            if is_news && !homes.is_empty() && homes.iter().all(|home| home.covers_all(&known)) {
                self.handed.insert(index, (known, false));
            }
        }
    }

    /// Ends a cell's links, and both ends notice.
    pub fn darken(&mut self, cell: usize) {
        self.wires.retain(|(from, to), _| *from != cell && *to != cell);
        self.synced.retain(|(from, to), _| *from != cell && *to != cell);
        self.all().for_each(|other| self.hang_up(cell, other));
    }

    pub fn hear(&mut self, cell: usize) {
        let map = self.map.clone();
        self.cells[cell].mesh().handle_committed(map.into());
        self.poll(cell);
    }

    /// The voters decide a cell's proposals, but of the steps of rounds only the allowed ones.
    pub fn commit(&mut self, cell: usize, allows: impl Fn(&RoundStep) -> bool) {
        // A keeper makes one proposal at a time, so the one that waits may be from before its latest step.
        for _ in 0..2 {
            (0..2).for_each(|_| self.poll(cell));
            for (ticket, mut change) in self.proposals.remove(&cell).unwrap_or_default() {
                if let Change::Collect(_, steps) = &mut change {
                    steps.retain(|(_, step)| allows(step));
                }
                let verdict = self.map.apply(&change).map_err(ProposalError::Refused);
                self.cells[cell].mesh().handle_verdict(ticket, verdict);
            }
        }
    }

    /// An operator's change, which the map may refuse.
    pub fn change(&mut self, change: &Change) -> bool {
        self.map.apply(change).is_ok()
    }

    /// The same for a wire, whose ends share one clock that no restart sets back.
    pub fn moment_on_wires(&mut self) -> Now {
        Now { uptime: self.now + MOMENT, ..self.moment(0) }
    }

    pub fn end(&self, cell: usize, peer: usize, spans: &Spans) -> End {
        End::new(&self.cells[cell].replica, &self.cells[peer].spec, spans)
    }

    pub fn wire(&mut self, from: usize, to: usize, spans: &Spans) -> Wire {
        Wire::new(self.end(from, to, spans), self.end(to, from, spans), self.moment_on_wires())
    }

    /// Sends and delivers until the link is quiet.
    pub fn drain(&mut self, wire: &mut Wire) {
        for turn in 0.. {
            assert!(turn < 100, "a link never goes quiet");
            wire.land(self.moment_on_wires());
            if !wire.push(self.moment_on_wires()) {
                return;
            }
        }
    }

    /// One cell gives another all that it has, over a new link.
    pub fn sync(&mut self, from: usize, to: usize, spans: &Spans) {
        self.fill(from, to);
        let mut wire = self.wire(from, to, spans);
        self.drain(&mut wire);
        self.poll(to);
    }

    /// Starts a cell on this disk. Nobody notices that its links have ended, and frames that it sent may still land
    /// for as long as their receiver's mesh lets them.
    pub fn start(&mut self, cell: usize, disk: MemoryDisk) {
        self.now += MOMENT;
        self.start_on(cell, disk);
        self.proposals.remove(&cell);
        self.synced.retain(|(_, to), _| *to != cell);
        let is_watched = |way| self.synced.get(way).is_some_and(|spans| !spans.is_empty());
        let unwatched = self.wires.keys().filter(|way| way.1 == cell || way.0 == cell && !is_watched(*way));
        for way in unwatched.copied().collect_vec() {
            self.wires.remove(&way);
        }
        self.poll(cell);
        self.note_losses();
    }

    /// A write that is on no disk now need never arrive.
    fn note_losses(&mut self) {
        for key in self.numbers.clone() {
            let disks = self
                .all()
                .filter(|cell| self.cells[*cell].process.is_some())
                .map(|cell| (cell, self.known(cell, &key)));
            let may_drop = |(cell, has): &(usize, Vector)| {
                self.handed.get(cell).is_some_and(|(known, has_asked)| *has_asked && known.at(&member(&key)) == *has)
            };
            let kept = disks.filter(|disk| !may_drop(disk)).fold(Vector::default(), |all, (_, has)| all.join(&has));
            self.oracle
                .review(|operation| (operation.member == member(&key) && !kept.has(operation.dot)).then_some(false));
        }
    }

    /// Starts a cell on an empty disk, and has the map announce that.
    pub fn wipe(&mut self, cell: usize) {
        self.start(cell, MemoryDisk::default());
        let replaces = self.map.cell(&self.name(cell)).map_or(0, |known| known.announced);
        let (spec, disk) = (self.cells[cell].spec.clone(), DiskId(self.cells[cell].entropy));
        assert!(self.change(&Change::Announce { spec, disk, replaces }));
        self.hear(cell);
    }
}
