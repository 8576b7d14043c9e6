//! Runs with lives of real length and with couriers, on counters, sets and documents, whose last values are checked.
//!
//! Each write adds a *mark* of its own, so a value tells which writes count. Clocks are right, and no disk is lost.

use std::time::Duration;

use cellmesh_crdt::{Border, Dot, Position, Vector, probe};
use cellmesh_mesh::RoundsConfig;
use cellmesh_types::testing::show;
use itertools::Itertools;

use crate::world::World;
use crate::{Action, Step};

/// The seeds from this one on play stories.
pub const FIRST_STORY_SEED: u64 = 4_000_000_000;

const KEYS: usize = 6;
const MARKS_MAX: u32 = 31;
const SHORT_LIFE_MS_MAX: usize = 12_000;

/// A set of marks, which is also their sum in a counter. Each is a power of 4, so one that counts twice shows.
type Marks = u64;
/// These are never removed, so no removal empties a key that has one.
const LASTING: Marks = 0x1111_1111_1111_1111;

/// How a mark is added and removed, and how all are read.
const KINDS: [[&str; 3]; 3] = [
    ["INCRBY KEY MARK", "", "GET KEY"],
    ["SADD KEY MARK", "SREM KEY MARK", "SMEMBERS KEY"],
    [r#"JSON.MERGE KEY $ {"MARK":true}"#, "JSON.DEL KEY $.MARK", "JSON.GET KEY"],
];

struct Life {
    dot: Dot,
    is_long: bool,
    /// What its cell showed, and what it knew.
    saw: Marks,
    known: Vector,
    /// The marks that had been written anywhere.
    earlier: Marks,
}

#[derive(Default)]
struct Story {
    name: String,
    kind: [&'static str; 3],
    written: Marks,
    removed: Marks,
    /// Each mark that was written under no deadline.
    endless: Vec<(Marks, Dot)>,
    lives: Vec<Life>,
}

pub struct Stories {
    all: Vec<Story>,
    /// Whether the keeper leaves every expired counter for a dark cell.
    is_horizon_long: bool,
}

impl Story {
    fn line(&self, which: usize, mark: Marks) -> String {
        self.kind[which].replace("KEY", &self.name).replace("MARK", &mark.to_string())
    }

    fn shown(&self, world: &World, cell: usize) -> Option<Marks> {
        let reply = world.read(cell, &self.line(2, 0))?;
        Some(reply.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<Marks>).sum())
    }

    /// The marks that must show in the end, and those that must not.
    fn due(&self, keeps_unseen: bool) -> [Marks; 2] {
        let short = || self.lives.iter().filter(|life| !life.is_long);
        let is_cut_short = |dot| short().any(|life| life.known.has(dot));
        let lasting = self.lives.iter().filter(|life| life.is_long && !is_cut_short(life.dot));
        let kept = lasting.map(|life| life.saw | if keeps_unseen { self.written & !life.earlier } else { 0 });
        let endless = self.endless.iter().filter(|(_, dot)| !is_cut_short(*dot)).map(|(mark, _)| *mark);
        let ended = short().filter(|_| self.lives.iter().all(|life| !life.is_long)).map(|life| life.saw);
        let all = |marks: &mut dyn Iterator<Item = Marks>| marks.fold(0, |all, some| all | some);
        [all(&mut kept.chain(endless)) & !self.removed, all(&mut { ended }) | self.removed | !self.written]
    }
}

impl Stories {
    /// Makes the keeper pass every second. Call it before the cells start.
    pub fn new(seed: u64, world: &mut World) -> Self {
        let (is_horizon_long, rest) = (seed.is_multiple_of(2), Duration::from_secs(1));
        let horizon = if is_horizon_long { Duration::from_hours(24 * 1000) } else { Duration::from_secs(2) };
        let rounds = RoundsConfig { rest, survey_gap: rest, ..RoundsConfig::for_horizon(horizon) };
        world.limits.mesh.as_mut().expect("a script's cells have a mesh").rounds = rounds;
        // Beside the run's first keys, so that their moves and holds take these along.
        let story = |index| Story {
            name: format!("{}:story{index}", world.keys.get(index).name),
            kind: KINDS[index % KINDS.len()],
            ..Story::default()
        };
        Self { all: (0..KEYS).map(story).collect(), is_horizon_long }
    }

    /// Takes a step in its own way, or leaves it out. Returns whether the world is to take it.
    pub fn take(&mut self, Step { action, arguments: [first, second, third] }: Step, world: &mut World) -> bool {
        let cell = first % world.cells.len();
        match action {
            Action::Add | Action::Assign | Action::Remove | Action::Delete => {
                (0..3).for_each(|more| _ = self.write(world, cell, action, second + more, third + more));
            }
            Action::Stray | Action::Ask | Action::Backup => world.carry(cell, second % world.cells.len()),
            Action::Clock | Action::Restore | Action::Wipe | Action::Retire | Action::Refound => {}
            Action::Fill | Action::FailSync | Action::Burst | Action::Chat | Action::Transact => {}
            _ => return true,
        }
        false
    }

    /// An assignment stands for a short life, and a deletion for a long one.
    fn write(&mut self, world: &mut World, cell: usize, action: Action, key: usize, which: usize) -> Option<()> {
        let story = &mut self.all[key % KEYS];
        let (saw, name, count) = (story.shown(world, cell)?, &story.name, story.written.count_ones());
        let span = Border::around_key(Position::of(name.as_bytes()), name.as_bytes());
        let known = world.awake(cell)?.replica.latest(&span).0.most(&span);
        let removable = saw & !LASTING;
        let (line, mark) = match action {
            _ if saw & LASTING == 0 || action == Action::Add => {
                (count < MARKS_MAX).then(|| (story.line(0, 1 << (2 * count)), 1 << (2 * count)))?
            }
            Action::Remove if which.is_multiple_of(2) && removable != 0 && !story.kind[1].is_empty() => {
                (story.line(1, 1 << removable.trailing_zeros()), 1 << removable.trailing_zeros())
            }
            Action::Delete if which.is_multiple_of(2) => (format!("PERSIST {name}"), 0),
            Action::Delete => (format!("EXPIRE {name} 1000000000"), 0),
            _ => (format!("PEXPIRE {name} {}", 1 + which * 997 % SHORT_LIFE_MS_MAX), 0),
        };
        let executed = world.execute(cell, &line)?;
        let dot = executed.dot.unwrap_or_else(|| panic!("`{line}` gave {}", show(&executed.value.0)));
        world.trace(format_args!("{} saw {saw:#x}: {line} as {dot:?}", world.cells[cell].spec.name));
        if mark == 0 {
            story.lives.push(Life { dot, is_long: action == Action::Delete, saw, known, earlier: story.written });
        } else if story.written & mark != 0 {
            story.removed |= mark;
        } else {
            story.written |= mark;
            story.endless.extend((world.read(cell, &format!("TTL {name}"))? == "-1").then_some((mark, dot)));
        }
        world.process(cell).replica.settle().expect("no disk fails in a story");
        world.follow_replica(cell);
        Some(())
    }

    /// Ends all faults, lets the short lives run out, and checks each replica.
    pub fn check(self, world: &mut World) {
        world.heal();
        world.run_for(Duration::from_millis(SHORT_LIFE_MS_MAX as u64));
        for story in &self.all {
            let [kept, gone] = story.due(self.is_horizon_long || story.kind != KINDS[0]);
            if kept != 0 && story.lives.iter().any(|life| !life.is_long) {
                probe!("sim: a story kept marks beside a short life");
            }
            let replicas = world.map.range_at(Position::of(story.name.as_bytes())).members().iter();
            let mut shown = replicas.filter_map(|replica| story.shown(world, world.index_of(&replica.cell)));
            let shown = shown.all_equal_value().unwrap_or_else(|_| panic!("the replicas of {} differ", story.name));
            assert!(kept & !shown == 0, "wrong answer: {} has lost the marks {:#x}", story.name, kept & !shown);
            assert!(gone & shown == 0, "wrong answer: {} still has the marks {:#x}", story.name, gone & shown);
        }
    }
}
