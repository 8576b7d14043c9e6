//! The cells, the voters' map, and the links between them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Knowledge, Now, Position, RING, Spans, Tier, Vector};
use cellmesh_map::{CellSpec, Change, ClusterId, DiskId, Map, Member, Range, RoundStep, Status, Stretch};
use cellmesh_mesh::{Effect, ProposalError};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_resp::parse_integer;
use itertools::Itertools;

use crate::cell::Cell;
use crate::oracle::Oracle;
use crate::wire::{End, Wire};

pub const MOMENT: Duration = Duration::from_millis(2);
pub const LONG_HORIZON: Duration = Duration::from_hours(24);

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

pub struct World {
    pub shape: Shape,
    pub specs: Vec<CellSpec>,
    pub cells: Vec<Cell>,
    pub map: Arc<Map>,
    /// A key that gives rounds something to do. It lies just before the two numbers under test.
    pub decoy: String,
    pub numbers: [(String, Oracle); 2],
    /// The control messages on their way, by sender and receiver, for each link that is up.
    pub control: BTreeMap<(usize, usize), VecDeque<Vec<u8>>>,
    pub wires: BTreeMap<(usize, usize), Wire>,
    /// What the mesh last said that each link syncs, by sender and receiver.
    synced: BTreeMap<(usize, usize), Spans>,
    /// What each leaver knew when every home had all of it, and whether it has asked to be removed since. If so it may
    /// drop that, though the homes then lose their disks.
    handed: BTreeMap<usize, (Knowledge, bool)>,
    /// Each copy of a disk, with the time at which it was made.
    pub backups: BTreeMap<usize, (MemoryDisk, Duration)>,
    /// The map at the latest copy.
    pub backup_map: Option<Arc<Map>>,
    /// When the oldest copy that has been restored was made.
    pub restored_from: Option<Duration>,
    pub is_past_horizon: bool,
    pub uptime: Duration,
    runs: u64,
}

pub fn everything() -> Spans {
    Spans::from_iter([RING.clone()])
}

impl World {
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
        let map = Arc::new(Map::first(ClusterId(1), shape.homes, &specs[..specs.len() - shape.spares], &voters));
        // The other homes follow in order, so that the lowest takes over from the first keeper.
        let order = voters.iter().sorted_by_key(|home| **home != specs[shape.keeper].name).cloned().collect_vec();
        let is_kept = |tag: &String| map.slot_at(Position::of(tag.as_bytes())).homes == order;
        let tag = (0..1_000).map(|tag| format!("{{{tag}}}")).find(is_kept).expect("each home is first somewhere");
        let keys = ["a", "b", "c"].map(|key| format!("{tag}{key}")).into_iter();
        let [decoy, numbers @ ..]: [String; 3] =
            keys.sorted_by_key(|key| Position::of(key.as_bytes())).collect_array().expect("there are three");
        let (cells, control, wires, synced, handed, backups, restored_from, is_past_horizon, uptime, runs) =
            Default::default();
        let numbers = numbers.map(|key| (key, Oracle::default()));
        let mut world = Self {
            shape,
            specs,
            cells,
            map,
            decoy,
            numbers,
            control,
            wires,
            synced,
            handed,
            backups,
            backup_map: None,
            restored_from,
            is_past_horizon,
            uptime,
            runs,
        };
        world.change(&Change::Balance(false));
        world.all().for_each(|cell| world.wipe(cell));
        world.heal();
        world.all().for_each(|cell| world.hang_up(cell));
        world
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.specs.len()
    }

    pub fn name(&self, cell: usize) -> CellId {
        self.specs[cell].name.clone()
    }

    pub fn index(name: &CellId) -> usize {
        name.as_str().parse().expect("cells are named by their indexes")
    }

    /// The range under test, in the voters' map.
    pub fn range(&self) -> &Range {
        self.map.range_at(Position::of(self.decoy.as_bytes()))
    }

    /// Lets a moment pass.
    pub fn now(&mut self) -> Now {
        self.uptime += MOMENT;
        Now { uptime: self.uptime, unix_ms: 1_800_000_000_000 + self.uptime.as_millis() as u64 }
    }

    /// Lets a cell do all that it can by itself.
    pub fn poll(&mut self, cell: usize) {
        let now = self.now();
        for turn in 0.. {
            assert!(turn < 1_000, "cell {cell} never rests");
            let effects = self.cells[cell].mesh.poll(now);
            let Cell { replica, mesh, .. } = &self.cells[cell];
            let is_busy = replica.write_log().expect("the disk works") | replica.publish();
            let is_due = mesh.wake_at().is_some_and(|at| at <= now.uptime);
            effects.into_iter().for_each(|effect| self.perform(cell, effect));
            if !is_busy && !is_due {
                return;
            }
        }
    }

    fn perform(&mut self, cell: usize, effect: Effect) {
        match effect {
            Effect::Send(to, message) => {
                self.control.entry((cell, Self::index(&to))).and_modify(|queue| queue.push_back(message));
            }
            Effect::Sync(from, spans) => {
                self.synced.insert((Self::index(&from), cell), spans.clone());
                self.wires.get(&(Self::index(&from), cell)).inspect(|wire| wire.receiver.link.set_spans(spans));
            }
            Effect::Propose(ticket, change) => {
                self.note_proposal(&change);
                self.cells[cell].proposals.push((ticket, change));
            }
            Effect::Close(to, reason) => panic!("cell {cell} closed its link to {to}: {reason}"),
            Effect::Dial(_) | Effect::Outcome(..) | Effect::Publish(_) => {}
        }
    }

    /// Two cells exchange control messages until they have no more, on a new link if they have none.
    pub fn talk(&mut self, one: usize, other: usize) {
        self.note_handovers();
        let ways = [(one, other), (other, one)];
        if !self.control.contains_key(&ways[0]) {
            for (from, to) in ways {
                let now = self.now();
                self.control.insert((from, to), VecDeque::new());
                if self.synced.remove(&(from, to)).is_some() {
                    self.wires.remove(&(from, to));
                }
                self.cells[from].mesh.handle_link_up(&self.specs[to].name, self.specs[to].tier, now);
            }
        }
        loop {
            [one, other].into_iter().for_each(|cell| self.poll(cell));
            if ways.iter().all(|way| self.control[way].is_empty()) {
                return;
            }
            for (from, to) in ways {
                for message in self.control.insert((from, to), VecDeque::new()).unwrap_or_default() {
                    let now = self.now();
                    self.cells[to].mesh.handle_message(&self.specs[from].name, &message, now);
                }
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
        let known = |member: &Member| self.cells[Self::index(&member.cell)].replica.latest(&range.span()).0;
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
    pub fn hang_up(&mut self, cell: usize) {
        self.control.retain(|(from, to), _| *from != cell && *to != cell);
        self.wires.retain(|(from, to), _| *from != cell && *to != cell);
        self.synced.retain(|(from, to), _| *from != cell && *to != cell);
        for other in self.all() {
            self.cells[cell].mesh.handle_link_down(&self.specs[other].name);
            self.cells[other].mesh.handle_link_down(&self.specs[cell].name);
        }
    }

    pub fn hear(&mut self, cell: usize) {
        self.cells[cell].mesh.handle_committed(self.map.clone());
        self.poll(cell);
    }

    /// The voters decide a cell's proposals, but of the steps of rounds only the allowed ones.
    pub fn commit(&mut self, cell: usize, allows: impl Fn(&RoundStep) -> bool) {
        // A keeper makes one proposal at a time, so the one that waits may be from before its latest step.
        for _ in 0..2 {
            (0..2).for_each(|_| self.poll(cell));
            let Cell { proposals, mesh, .. } = &mut self.cells[cell];
            for (ticket, mut change) in proposals.drain(..) {
                if let Change::Collect(_, steps) = &mut change {
                    steps.retain(|(_, step)| allows(step));
                }
                let verdict = Arc::make_mut(&mut self.map).apply(&change).map_err(ProposalError::Refused);
                mesh.handle_verdict(ticket, verdict);
            }
        }
    }

    /// An operator's change, which the map may refuse.
    pub fn change(&mut self, change: &Change) -> bool {
        Arc::make_mut(&mut self.map).apply(change).is_ok()
    }

    pub fn end(&self, cell: usize, peer: usize, spans: &Spans) -> End {
        End::new(&self.cells[cell].replica, &self.name(peer), spans)
    }

    pub fn wire(&mut self, from: usize, to: usize, spans: &Spans) -> Wire {
        Wire::new(self.end(from, to, spans), self.end(to, from, spans), self.now())
    }

    /// Sends and delivers until the link is quiet.
    pub fn drain(&mut self, wire: &mut Wire) {
        for turn in 0.. {
            assert!(turn < 100, "a link never goes quiet");
            wire.land(self.now());
            if !wire.push(self.now()) {
                return;
            }
        }
    }

    /// One cell gives another all that it has, over a new link.
    pub fn sync(&mut self, from: usize, to: usize, spans: &Spans) {
        let mut wire = self.wire(from, to, spans);
        self.drain(&mut wire);
        self.poll(to);
    }

    /// Starts a cell on this disk. Nobody notices that its links have ended, and frames that it sent may still land
    /// for as long as their receiver's mesh lets them.
    pub fn start(&mut self, cell: usize, disk: MemoryDisk) {
        self.runs += 1;
        let now = self.now();
        let started = Cell::start(&self.specs[cell], disk, self.runs, self.shape.horizon, now);
        if cell < self.cells.len() {
            self.cells[cell] = started
        } else {
            self.cells.push(started)
        }
        self.control.retain(|(from, to), _| *from != cell && *to != cell);
        self.synced.retain(|(_, to), _| *to != cell);
        let is_watched = |way| self.synced.get(way).is_some_and(|spans| !spans.is_empty());
        let unwatched = self.wires.keys().filter(|way| way.1 == cell || way.0 == cell && !is_watched(*way));
        for way in unwatched.copied().collect_vec() {
            self.wires.remove(&way);
        }
        self.poll(cell);
        self.note_losses();
    }

    fn note_losses(&mut self) {
        for (key, oracle) in &mut self.numbers {
            let border = Border::before(Position::of(key.as_bytes()));
            let may_drop = |index: usize, cell: &Cell| {
                self.handed
                    .get(&index)
                    .is_some_and(|(known, has_asked)| *has_asked && known.at(&border) == cell.known(key))
            };
            let disks = self.cells.iter().enumerate().filter(|(index, cell)| !may_drop(*index, cell));
            oracle.note_losses(&disks.fold(Vector::default(), |known, (_, cell)| known.join(&cell.known(key))));
        }
    }

    /// Starts a cell on an empty disk, and has the map announce that.
    pub fn wipe(&mut self, cell: usize) {
        self.start(cell, MemoryDisk::default());
        let replaces = self.map.cell(&self.name(cell)).map_or(0, |known| known.announced);
        assert!(self.change(&Change::Announce { spec: self.specs[cell].clone(), disk: DiskId(self.runs), replaces }));
        self.hear(cell);
    }

    /// The value that a cell shows, and the amounts that it lists as in doubt, unless it does not serve the key.
    pub fn read(&self, cell: usize, key: &str) -> Option<(Option<i64>, Vec<i64>)> {
        let (reply, _) = self.cells[cell].run(&format!("GET {key}"), Now::default())?;
        let (conflicts, _) = self.cells[cell].with_key(key, Now::default(), cellmesh_types::conflicts)?;
        let increments = conflicts.iter().filter(|conflict| conflict.time_ms == 0);
        let doubted = increments.map(|conflict| conflict.value.parse().expect("an amount")).sorted().collect();
        Some((reply.as_bytes().and_then(parse_integer), doubted))
    }

    pub fn check(&self, after: &str) {
        let may_forget_losers = self.is_past_horizon && self.uptime > Duration::from_hours(30 * 24);
        for (cell, (key, oracle)) in self.all().cartesian_product(&self.numbers) {
            let Some((shown, doubted)) = self.read(cell, key) else { continue };
            assert!(doubted.is_empty() || self.is_past_horizon, "after `{after}`, cell {cell} has a false conflict");
            if let Err(failure) = oracle.check(&self.cells[cell].known(key), shown, &doubted, may_forget_losers) {
                panic!("after `{after}`, at cell {cell} {failure}");
            }
        }
    }
}
