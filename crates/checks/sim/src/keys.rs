//! The keys of a run, and the commands that read and write them.

use cellmesh_crdt::{Actor, Border, Position};
use cellmesh_map::Stretch;
use cellmesh_types::testing;

use crate::Action;

const TAGS: [&str; 3] = ["{a}", "{b}", "{c}"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Counter,
    Set,
    Hash,
    Ranked,
    /// Any command of any type. The oracle has no value for it, so its replicas must only agree.
    Mixed,
}

const KINDS: [Kind; 5] = [Kind::Counter, Kind::Set, Kind::Hash, Kind::Ranked, Kind::Mixed];

/// The first of each pair serves an add or an assignment, and the second a removal.
const MIXED_WRITES: [[&str; 2]; 9] = [
    [r#"JSON.SET KEY $ {"n":AMOUNT,"list":[1,2],"ITEM":{"x":1}}"#, "JSON.DEL KEY $.ITEM"],
    ["JSON.NUMINCRBY KEY $.n AMOUNT", "JSON.SET KEY $.n 0"],
    ["JSON.ARRAPPEND KEY $.list AMOUNT", "JSON.ARRPOP KEY $.list"],
    ["JSON.SET KEY $.ITEM.x AMOUNT", "JSON.DEL KEY $.list[0]"],
    ["JSON.ARRINSERT KEY $.list 0 AMOUNT", r#"JSON.MERGE KEY $ {"n":null}"#],
    ["EDGE.ADD KEY ITEM depot AMOUNT", "EDGE.DEL KEY ITEM depot"],
    ["SET KEY textAMOUNT", "GETDEL KEY"],
    ["INCRBYFLOAT KEY 0.AMOUNT", "DEL KEY"],
    ["ZADD KEY AMOUNT ITEM", "ZPOPMIN KEY"],
];

/// What may follow a write to a mixed key. Clocks go wrong by decades here, so each life is over or not by all of them.
const LIVES: [&str; 4] = ["PEXPIRE KEY 0", "PEXPIRE KEY 0", "PERSIST KEY", "EXPIREAT KEY 99999999999"];

const MIXED_READS: [&str; 6] =
    ["TYPE KEY", "EXPIRETIME KEY", "JSON.GET KEY", "EDGE.IN KEY depot", "GET KEY", "ZRANGE KEY 0 -1 WITHSCORES"];

pub struct Key {
    pub name: String,
    pub position: Position,
    pub kind: Kind,
    /// Where each member lies. A counter has one, and a mixed key none.
    pub members: Vec<Border>,
}

pub struct Keys {
    pub all: Vec<Key>,
}

impl Keys {
    pub fn new(keys: usize, members: usize) -> Self {
        Self { all: (0..keys).map(|index| Key::new(index, members)).collect() }
    }

    pub fn get(&self, index: usize) -> &Key {
        &self.all[index % self.all.len()]
    }

    /// By `width`: the key's tag, its half of the ring, or the whole ring.
    pub fn stretch(&self, key: usize, width: usize) -> Stretch {
        let position = self.get(key).position;
        let free_bits = [24, 63, 64][width % 3];
        let free = u64::MAX >> (64 - free_bits);
        Stretch { start: Position(position.0 & !free), end: Position(position.0 | free) }
    }
}

impl Key {
    fn new(index: usize, members: usize) -> Self {
        let name = format!("{}key{index}", TAGS.get(index / 2 % 4).unwrap_or(&""));
        let kind = KINDS[index % KINDS.len()];
        let mut key = Self { position: Position::of(name.as_bytes()), name, kind, members: Vec::new() };
        let members = match kind {
            Kind::Counter => 1,
            Kind::Mixed => 0,
            _ => members,
        };
        key.members = (0..members).map(|member| key.find(member)).collect();
        key
    }

    /// Only the data types know a member's unit, so one is written to see where it lands.
    fn find(&self, member: usize) -> Border {
        let mut cell = testing::Cell::new(Actor(1));
        cell.run(&self.write(Action::Assign, member, 1));
        Border::at(self.position, self.name.as_bytes(), &cell.units(&self.name)[0].name)
    }

    fn fill(&self, template: &str, member: usize, amount: i64) -> String {
        template
            .replace("KEY", &self.name)
            .replace("ITEM", &format!("m{member}"))
            .replace("AMOUNT", &amount.to_string())
    }

    pub fn write(&self, action: Action, member: usize, amount: i64) -> String {
        let template = match (self.kind, action) {
            (_, Action::Delete) | (Kind::Counter, Action::Remove) => "DEL KEY",
            (Kind::Counter, Action::Add) => "INCRBY KEY AMOUNT",
            (Kind::Counter, _) => "SET KEY AMOUNT",
            (Kind::Set, Action::Remove) => "SREM KEY ITEM",
            (Kind::Set, _) => "SADD KEY ITEM",
            (Kind::Hash, Action::Add) => "HINCRBY KEY ITEM AMOUNT",
            (Kind::Hash, Action::Remove) => "HDEL KEY ITEM",
            (Kind::Hash, _) => "HSET KEY ITEM AMOUNT",
            (Kind::Ranked, Action::Add) => "ZINCRBY KEY AMOUNT ITEM",
            (Kind::Ranked, Action::Remove) => "ZREM KEY ITEM",
            (Kind::Ranked, _) => "ZADD KEY AMOUNT ITEM",
            (Kind::Mixed, Action::Assign) => MIXED_WRITES[0][0],
            (Kind::Mixed, _) => MIXED_WRITES[member % MIXED_WRITES.len()][usize::from(action == Action::Remove)],
        };
        self.fill(template, if self.kind == Kind::Mixed { member % 2 } else { member }, amount)
    }

    /// For half of a mixed key's writes, a command that changes its life.
    pub fn change_of_life(&self, amount: i64) -> Option<String> {
        let life = LIVES.get(amount as usize % (2 * LIVES.len())).filter(|_| self.kind == Kind::Mixed)?;
        Some(self.fill(life, 0, 0))
    }

    /// A command whose reply is the member's number, or nil. That of a set's member is 1, or 0.
    pub fn read(&self, member: usize) -> String {
        let template = match self.kind {
            Kind::Counter | Kind::Mixed => "GET KEY",
            Kind::Set => "SISMEMBER KEY ITEM",
            Kind::Hash => "HGET KEY ITEM",
            Kind::Ranked => "ZSCORE KEY ITEM",
        };
        self.fill(template, member, 0)
    }

    /// A command whose reply is the number of members, which comes from an index that must have kept up.
    pub fn count(&self) -> String {
        let template = match self.kind {
            Kind::Counter | Kind::Mixed => "EXISTS KEY",
            Kind::Set => "SCARD KEY",
            Kind::Hash => "HLEN KEY",
            Kind::Ranked => "ZCOUNT KEY -inf +inf",
        };
        self.fill(template, 0, 0)
    }

    /// Commands that together show all of the key.
    pub fn reads(&self) -> Vec<String> {
        let mixed = MIXED_READS.iter().filter(|_| self.kind == Kind::Mixed).map(|read| self.fill(read, 0, 0));
        (0..self.members.len()).map(|member| self.read(member)).chain(mixed).collect()
    }
}
