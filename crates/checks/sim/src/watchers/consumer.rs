//! A consumer of `MESH CHANGES`, whose copy must end equal to the store.
//!
//! It is as careless as real ones: it stores each read as it comes, also of a page that it then gives up, and may take a
//! rescan of any range as a cause to read all its keys.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_resp::Reply;
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::RngExt;
use serde_json::Value;

use super::line::Line;
use crate::generate::Random;
use crate::world::World;

enum Stage {
    Resting(Duration),
    AwaitingPage,
    /// The page, and the numbers of the keys whose reads are yet to be answered.
    Reading(Value, VecDeque<usize>),
}

pub struct Consumer {
    /// The cell that it keeps to, if any.
    cell: Option<usize>,
    reads_all_for_a_rescan: bool,
    line: Option<Line>,
    cursor: String,
    /// What the reads of each key last gave.
    copy: BTreeMap<usize, Vec<String>>,
    stage: Stage,
}

impl Consumer {
    pub fn new(cell: Option<usize>, reads_all_for_a_rescan: bool) -> Self {
        let (cursor, stage) = ("0".into(), Stage::Resting(Duration::ZERO));
        Self { cell, reads_all_for_a_rescan, line: None, cursor, copy: BTreeMap::new(), stage }
    }

    pub fn step(&mut self, world: &mut World, random: &mut Random) {
        let rest = Stage::Resting(world.now + Duration::from_millis([20, 200, 1500][random.random_range(0..3)]));
        if let Stage::Resting(until) = self.stage {
            if world.now < until {
                return;
            }
            if self.line.is_none() || (self.cell.is_none() && random.random_ratio(1, 3)) {
                self.line = Line::open(world, self.cell.unwrap_or_else(|| random.random_range(world.all())));
            }
            let count = [1, 2, 5, 1000][random.random_range(0..4)];
            let block = ["", "", " BLOCK 500", " BLOCK 0"][random.random_range(0..4)];
            self.line
                .iter_mut()
                .for_each(|line| line.send(&format!("MESH CHANGES {} COUNT {count}{block}", self.cursor)));
            self.stage = Stage::AwaitingPage;
        }
        // After a refusal or a broken connection it starts again from its cursor.
        self.line = self.line.take().and_then(|mut line| {
            let is_open = line.poll(world);
            (self.go_on(&mut line, world, random) && is_open).then_some(line)
        });
        if self.line.is_none() || matches!(self.stage, Stage::Resting(until) if until > world.now) {
            self.stage = rest;
        }
    }

    /// Returns false if it was refused, or gives up its page as if its last read had been.
    fn go_on(&mut self, line: &mut Line, world: &World, random: &mut Random) -> bool {
        let is_refusal =
            |reply: &Reply| reply.is_error() && !["WRONGTYPE", "ERR"].iter().any(|it| show(reply).starts_with(it));
        let reads = |key: &usize| world.keys.get(*key).reads();
        if matches!(self.stage, Stage::AwaitingPage) && line.replies.front().is_some_and(|reply| !is_refusal(reply)) {
            let text = line.replies.drain(..).map(|reply| show(&reply)).join("");
            let page: Value = serde_json::from_str(&text).unwrap_or_else(|_| panic!("a consumer got {text}"));
            world.trace(format_args!(
                "consumer {:?} at {} gets {} {}",
                self.cell, line.cell, page["keys"], page["rescan"]
            ));
            let keys = VecDeque::from_iter((0..world.keys.all.len()).filter(|key| self.must_read(*key, &page, world)));
            keys.iter().flat_map(reads).for_each(|read| line.send(&read));
            self.stage = Stage::Reading(page, keys);
        } else if let Stage::Reading(page, keys) = &mut self.stage {
            let answered = |key: &usize, line: &Line| {
                line.replies.iter().take_while(|it| !is_refusal(it)).count() >= reads(key).len()
            };
            while let Some(key) = keys.pop_front_if(|key| answered(key, line)) {
                let shown = line.replies.drain(..reads(&key).len()).map(|reply| show(&reply)).collect_vec();
                world.trace(format_args!("consumer {:?} reads {} {shown:?}", self.cell, world.keys.get(key).name));
                self.copy.insert(key, shown);
            }
            if keys.is_empty() {
                if random.random_ratio(1, 5) {
                    world.trace(format_args!("consumer {:?} gives up its page", self.cell));
                    return false;
                }
                self.cursor = page["cursor"].as_str().expect("a page has a cursor").into();
                self.stage = Stage::Resting(if page["more"] == true { world.now } else { Duration::MAX });
            }
        }
        !line.replies.iter().any(is_refusal)
    }

    fn must_read(&self, index: usize, page: &Value, world: &World) -> bool {
        let (key, list) = (world.keys.get(index), |field: &str| page[field].as_array().into_iter().flatten());
        let position = format!("{:016x}", key.position.0);
        let has_key = |range: &Value| (range["start"].as_str()..=range["end"].as_str()).contains(&Some(&position));
        let is_rescanned = list("rescan").any(|range| self.reads_all_for_a_rescan || has_key(range));
        list("keys").any(|name| *name == *key.name) || (self.copy.contains_key(&index) && is_rescanned)
    }

    pub fn check(&self, world: &World) -> Result<(), String> {
        for (index, key) in world.keys.all.iter().enumerate() {
            let (copy, stored) = (self.copy.get(&index), world.stored(index)?);
            let is_absent =
                |shown: &Vec<String>| shown.iter().all(|it| ["nil", "0", "[]", "none", "-2"].contains(&&**it));
            if stored.as_ref().map_or(!copy.is_none_or(is_absent), |stored| copy != Some(stored)) {
                return Err(format!("consumer {:?} has {copy:?} for {}, and not {stored:?}", self.cell, key.name));
            }
        }
        Ok(())
    }
}
