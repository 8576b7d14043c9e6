//! Has the map make a hash tag whole again when a command needs keys from several of its slots together.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Now, Position};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::forward::Job;
use crate::work::{Executor, Work};

/// When this cell last asked for each tag, by the tag's first position.
#[derive(Debug, Default)]
pub(crate) struct Joins(Mutex<BTreeMap<Position, Duration>>);

impl Joins {
    /// The job that joins the tag of this one's keys, if it is split between them and was not asked for just now.
    #[inline]
    pub fn for_job(&self, job: &Job, executor: &Executor, now: Now) -> Option<Job> {
        let [_, _, ..] = job.positions[..] else { return None };
        let tag = job.positions.iter().map(|position| *position.tag_range().start()).all_equal_value().ok()?;
        let view = executor.view.load();
        let map = view.map.as_ref()?;
        if job.positions.iter().map(|position| map.slot_at(*position).id).all_equal() {
            return None;
        }
        let mut cores = [&view.cell].into_iter().chain(&view.linked);
        let core = cores.find(|name| map.cell(name).is_some_and(|cell| cell.is_core()))?;
        let (key, mut asked) = (job.work.keys().pop()?, self.0.lock());
        asked.retain(|_, at| now.uptime < *at + executor.config.forward.wait_max);
        (!asked.contains_key(&tag)).then(|| {
            asked.insert(tag, now.uptime);
            Job::ask(Work::Join(key), core.clone())
        })
    }
}
