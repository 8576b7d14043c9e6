//! A consumer of `MESH CHANGES`, whose copy must end equal to the store.

use std::collections::BTreeMap;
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
    /// The page, and its keys by their numbers.
    Reading(Value, Vec<usize>),
}

pub struct Consumer {
    /// The cell that it keeps to, if any.
    cell: Option<usize>,
    line: Option<Line>,
    cursor: String,
    /// What the reads of each key last gave.
    copy: BTreeMap<usize, Vec<String>>,
    stage: Stage,
}

impl Consumer {
    pub fn new(cell: Option<usize>) -> Self {
        Self { cell, line: None, cursor: "0".into(), copy: BTreeMap::new(), stage: Stage::Resting(Duration::ZERO) }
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
            self.line.iter_mut().for_each(|line| line.send(&format!("MESH CHANGES {} COUNT {count}", self.cursor)));
            self.stage = Stage::AwaitingPage;
        }
        // After a refusal or a broken connection it starts again from its cursor.
        self.line =
            self.line.take().and_then(|mut line| (line.poll(world) && self.go_on(&mut line, world)).then_some(line));
        if self.line.is_none() || matches!(self.stage, Stage::Resting(until) if until > world.now) {
            self.stage = rest;
        }
    }

    /// Returns false if it was refused.
    fn go_on(&mut self, line: &mut Line, world: &World) -> bool {
        let is_refusal =
            |reply: &Reply| reply.is_error() && !["WRONGTYPE", "ERR"].iter().any(|it| show(reply).starts_with(it));
        if line.replies.iter().any(is_refusal) {
            return false;
        }
        let reads = |key: &usize| world.keys.get(*key).reads();
        match &self.stage {
            Stage::AwaitingPage if !line.replies.is_empty() => {
                let text = line.replies.drain(..).map(|reply| show(&reply)).join("");
                let page: Value = serde_json::from_str(&text).unwrap_or_else(|_| panic!("a consumer got {text}"));
                world.trace(format_args!(
                    "consumer {:?} at {} gets {} {}",
                    self.cell, line.cell, page["keys"], page["rescan"]
                ));
                let keys = (0..world.keys.all.len()).filter(|key| self.must_read(*key, &page, world)).collect_vec();
                keys.iter().flat_map(reads).for_each(|read| line.send(&read));
                self.stage = Stage::Reading(page, keys);
            }
            Stage::Reading(page, keys) if line.replies.len() == keys.iter().flat_map(reads).count() => {
                for key in keys {
                    let shown = line.replies.drain(..reads(key).len()).map(|reply| show(&reply)).collect_vec();
                    world.trace(format_args!("consumer {:?} reads {} {shown:?}", self.cell, world.keys.get(*key).name));
                    self.copy.insert(*key, shown);
                }
                self.cursor = page["cursor"].as_str().expect("a page has a cursor").into();
                self.stage = Stage::Resting(if page["more"] == true { world.now } else { Duration::MAX });
            }
            _ => {}
        }
        true
    }

    fn must_read(&self, index: usize, page: &Value, world: &World) -> bool {
        let (key, list) = (world.keys.get(index), |field: &str| page[field].as_array().into_iter().flatten());
        let position = format!("{:016x}", key.position.0);
        let has_key = |range: &Value| (range["start"].as_str()..=range["end"].as_str()).contains(&Some(&position));
        list("keys").any(|name| *name == *key.name) || (self.copy.contains_key(&index) && list("rescan").any(has_key))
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
