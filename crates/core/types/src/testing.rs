//! Cells that live in memory and exchange whole states, for tests of how writes merge.

pub mod queues;

use std::collections::BTreeMap;
use std::rc::Rc;

use cellmesh_crdt::{Actor, Blob, Closings, Dot, Frame, Key, RING, Reach, Unit, Vector};
use cellmesh_resp::{Reply, format_double};
use itertools::Itertools;

use crate::entry::Entry;
use crate::memory_key::{MemoryKey, Surroundings};
use crate::stock::{Nowhere, Site};
use crate::{Command, EXPIRY_UNIT};

/// Where every cell's clock starts.
pub const START_MS: u64 = 1_800_000_000_000;

/// One replica of every key. A test may set its clock, its knowledge and its closings.
pub struct Cell {
    /// Who writes here. Giving it a new one is a restart.
    pub actor: Actor,
    /// Its clock, which only a test moves.
    pub clock_ms: u64,
    /// What it has seen.
    pub known: Vector,
    /// The closed rounds.
    pub closings: Closings,
    /// Its part in stock.
    pub site: Rc<dyn Site>,
    /// The most items that a deletion may change. A key with more is erased.
    pub deletions_max: usize,
    /// The latest protocol that it allows.
    pub protocol: u8,
    /// What it has heard of the keys' deadlines alone.
    known_ahead: Vector,
    hybrid_time_ms: u64,
    names_made: u64,
    keys: BTreeMap<Vec<u8>, MemoryKey>,
}

/// Empty cells, whose actors count from 1.
pub fn cells<const COUNT: usize>() -> [Cell; COUNT] {
    std::array::from_fn(|index| Cell::new(Actor(index as u64 + 1)))
}

/// Lets every cell hear all that any has.
pub fn merge_all(cells: &mut [Cell]) {
    if let [first, others @ ..] = cells {
        others.iter().for_each(|other| first.hear(other));
        others.iter_mut().for_each(|other| other.hear(first));
    }
}

impl Cell {
    /// An empty cell.
    pub fn new(actor: Actor) -> Self {
        let (known, known_ahead, closings, keys) = Default::default();
        Self {
            actor,
            site: Rc::new(Nowhere),
            clock_ms: START_MS,
            deletions_max: usize::MAX,
            protocol: u8::MAX,
            known,
            known_ahead,
            closings,
            hybrid_time_ms: 0,
            names_made: 0,
            keys,
        }
    }

    /// Runs a command whose words are split at spaces, and gives the reply as [`show`] spells it.
    pub fn run(&mut self, line: &str) -> String {
        show(&self.call(&line.split(' ').map(str::as_bytes).collect_vec()))
    }

    /// Runs one command.
    pub fn call(&mut self, args: &[&[u8]]) -> Reply {
        let mut request = cellmesh_resp::Args::from_slice(args);
        crate::fuse_final(&mut request, 0);
        let (command, args) = (Command::find(request[0]).expect("a data command"), &request[..]);
        let site = self.site.clone();
        self.write(&command.keys(args), |keys| command.run_at(&*site, args, keys))
    }

    /// Works on one key as a single write.
    pub fn with_key<T>(&mut self, name: &str, work: impl FnOnce(&mut dyn Key) -> T) -> T {
        self.write(&[name.as_bytes()], |keys| work(keys[0]))
    }

    /// Removes a field or a ranked member as `HDEL` does, but leaves this cell's earlier writes under the lives that they had.
    pub fn remove_unclaimed(&mut self, name: &str, member: &str) {
        let remove = |entry: &mut Entry| {
            let kind = entry.kind().expect("the key exists");
            entry.remove_unclaimed(&kind.unit_name(member.as_bytes()));
        };
        self.with_key(name, |key| Entry::with(key, remove));
    }

    /// The key's conflicts, each as `path=value`.
    pub fn conflicts(&mut self, name: &str) -> Vec<String> {
        self.with_key(name, crate::conflicts).iter().map(|lost| format!("{}={}", lost.path, lost.value)).collect()
    }

    /// All that is stored of a key.
    pub fn units(&self, name: &str) -> Vec<Unit> {
        self.keys.get(name.as_bytes()).map_or_else(Vec::new, |key| key.units().cloned().collect())
    }

    /// Takes on the clocks, the knowledge and one key of a cell that an earlier release has saved.
    pub fn restore(&mut self, name: &str, saved: &[u8]) {
        let units: Vec<Unit>;
        (self.clock_ms, self.hybrid_time_ms, self.known, self.known_ahead, units) =
            postcard::from_bytes(saved).expect("a saved cell");
        let mut key = self.take_key(name.as_bytes());
        units.into_iter().for_each(|unit| key.replace_unit(unit));
        self.keys.insert(name.into(), key);
    }

    /// Merges all that the other cell has into this one.
    pub fn hear(&mut self, other: &Self) {
        self.hear_deadlines(other);
        self.merge_units(other, &self.known.clone(), other.known.clone(), |name| name != EXPIRY_UNIT);
        self.known = self.known.join(&other.known);
        let closings = self.closings.iter().chain(other.closings.iter()).cloned();
        self.closings = closings.sorted_by_key(|closing| closing.round).dedup().collect();
    }

    /// Merges only each key's first unit, its deadlines, as a frame that is cut there would.
    pub fn hear_deadlines(&mut self, other: &Self) {
        let [known, upto] = [&*self, other].map(|cell| cell.known.join(&cell.known_ahead));
        self.known_ahead = known.join(&upto);
        self.merge_units(other, &known, upto, |name| name == EXPIRY_UNIT);
    }

    /// Merges each key's deadlines and the members before this one, as a release before 0.6 might have left them. Hear the same cell next.
    pub fn hear_start(&mut self, other: &Self, end: &[u8]) {
        self.hear_deadlines(other);
        self.merge_units(other, &self.known.clone(), other.known.clone(), |name| {
            name != EXPIRY_UNIT && name[1..] < *end
        });
    }

    fn merge_units(&mut self, other: &Self, known: &Vector, upto: Vector, is_sent: impl Fn(&[u8]) -> bool) {
        let frame = Frame::rise(RING.clone(), Vector::default(), upto);
        for (name, theirs) in &other.keys {
            let mut key = self.take_key(name);
            let listed: BTreeMap<&Blob, &Unit> = theirs.units().map(|unit| (&unit.name, unit)).collect();
            let unit_names = key.units().chain(theirs.units()).map(|unit| unit.name.clone());
            for unit_name in unit_names.filter(|name| is_sent(name)).sorted().dedup() {
                let absent = Unit::named(unit_name.clone());
                let mut unit = key.unit(&unit_name).unwrap_or(&absent).clone();
                frame.merge_unit(known, &mut unit, listed.get(&unit_name).unwrap_or(&&absent), Reach::Whole);
                key.replace_unit(unit);
            }
            self.keys.insert(name.clone(), key);
        }
    }

    fn write<T>(&mut self, names: &[&[u8]], work: impl FnOnce(&mut [&mut dyn Key]) -> T) -> T {
        self.hybrid_time_ms = self.clock_ms.max(self.hybrid_time_ms + 1);
        let mut keys = names.iter().map(|name| self.take_key(name)).collect_vec();
        let result = work(&mut keys.iter_mut().map(|key| key as &mut dyn Key).collect_vec());
        let numbered = keys.iter().map(|key| key.surroundings.seen.get(self.actor));
        let dot = Dot { actor: self.actor, sequence: numbered.fold(self.known.get(self.actor), u64::max) + 1 };
        self.known = self.known.with(dot);
        for (name, mut key) in names.iter().zip(keys) {
            key.commit(dot);
            self.names_made = self.names_made.max(key.surroundings.names_made);
            self.keys.insert(name.to_vec(), key);
        }
        result
    }

    fn take_key(&mut self, name: &[u8]) -> MemoryKey {
        let Self { actor, clock_ms, hybrid_time_ms, names_made, .. } = *self;
        let (seen, closings) = (self.known.clone(), self.closings.clone());
        let surroundings = Surroundings { actor, seen, closings, clock_ms, hybrid_time_ms, names_made };
        let mut key = self.keys.remove(name).unwrap_or_else(|| MemoryKey::new(surroundings.clone()));
        (key.surroundings, key.deletions_max, key.protocol) = (surroundings, self.deletions_max, self.protocol);
        key
    }
}

/// Spells a reply on one line: `nil`, `OK`, `3`, `[a, b]`, or an error's text. Pairs are flat, as in RESP2.
pub fn show(reply: &Reply) -> String {
    match reply {
        Reply::Null | Reply::NullArray => "nil".to_owned(),
        Reply::Status(text) | Reply::Error(text) => text.to_string(),
        Reply::Integer(integer) => integer.to_string(),
        Reply::BigInteger(text) | Reply::Text(text) => text.clone(),
        Reply::Double(float) => format_double(*float),
        Reply::Bulk(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        Reply::Array(items) | Reply::Set(items) | Reply::Push(items) => {
            format!("[{}]", items.iter().map(show).join(", "))
        }
        Reply::NestedMap(pairs) => {
            format!("[{}]", pairs.iter().map(|(name, value)| format!("[{}, {}]", show(name), show(value))).join(", "))
        }
        Reply::ByProtocol(forms) => show(&forms[0]),
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            format!("[{}]", pairs.iter().flat_map(|(first, second)| [show(first), show(second)]).join(", "))
        }
    }
}
