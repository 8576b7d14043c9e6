//! The counters of the stock tag, which every host writes, so that no one oracle can judge them. The hosts add up what
//! they sent instead.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Findings, ReplyExt, wait_for};
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Host;
use crate::load::FRESH_AFTER;
use crate::mix::{Effect, Key, Model, Operation, Recipe, STOCK_COUNTERS, Tag, read_keys};

const READ_GAP: Duration = Duration::from_secs(1);

/// The hot counter comes after the mix's, with a number that the mix never resets.
const HOT_NUMBER: u64 = 2 * STOCK_COUNTERS;

fn hot_key(recipe: Recipe) -> Key {
    recipe.key(Tag::Stock, Model::Counter, HOT_NUMBER)
}

pub fn hot_increment(recipe: Recipe) -> Operation {
    Operation { key: hot_key(recipe), item: Some(0), effect: Some(Effect::Add(1)) }
}

/// What some writes make of a counter.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Total {
    least: i64,
    most: i64,
    /// The first assignment is that of the first data. After another reset, replicas need only agree.
    resets: u64,
}

impl Total {
    fn plus(self, other: Self) -> Self {
        Self { least: self.least + other.least, most: self.most + other.most, resets: self.resets + other.resets }
    }
}

/// A default read of the hot counter: its cell, when it was sent after the return, and what it showed.
pub type HotRead = (u16, Duration, i64);

impl Host {
    /// Checks the counters at this host's cells, once writes have stopped. Returns the hot counter's total.
    pub(super) async fn check_stock(&self, wrong: &mut Findings) -> Result<i64> {
        let recipe = self.layout.recipe(self.run, 0);
        let keys = (0..STOCK_COUNTERS).map(|number| recipe.key(Tag::Stock, Model::Counter, number));
        let keys = keys.chain([hot_key(recipe)]).collect_vec();
        let total = |key: &Key| {
            let totals = self.parts.iter().flat_map(|part| part.checker.oracle.writes(*key)).map(|write| {
                match (write.effect, write.moment.is_saved()) {
                    (Effect::Add(amount), true) => Total { least: amount, most: amount, resets: 0 },
                    (Effect::Add(amount), false) => Total { least: amount.min(0), most: amount.max(0), resets: 0 },
                    (Effect::Assign(value), _) => Total { least: value, most: value, resets: 1 },
                    (Effect::Remove, _) => Total { resets: 1, ..Total::default() },
                }
            });
            totals.fold(Total::default(), Total::plus)
        };
        let totals = self.meeting.share(keys.iter().map(total).collect(), |all| sum_each(all, Total::plus)).await?;

        let read = async |cell: u16| {
            let contents = read_keys(&mut self.cells.connect_local(cell).await?, &keys).await?;
            let values = contents.into_iter().map(|contents| Ok(contents?.get(&0).copied().unwrap_or(0)));
            let values: Vec<i64> = values.collect::<Result<_>>()?;
            for (key, value, Total { least, most, resets }) in itertools::izip!(&keys, &values, &totals) {
                let name = self.cells.name(cell);
                ensure!(
                    *resets > 1 || (least..=most).contains(&value),
                    "at {name}: {key} is {value}, not {least} to {most}"
                );
            }
            Ok(values)
        };
        let all_right = || try_join_all(self.own_cells().into_iter().map(read));
        let shown = wait_for("the stock counters", self.layout.options.patience, all_right).await;
        let shown =
            BTreeSet::from_iter(shown.inspect_err(|fault| wrong.add(format_args!("{fault:#}"))).unwrap_or_default());
        let kinds = self.meeting.share(shown, |all| all.into_iter().flatten().unique().count()).await?;
        if kinds > 1 && self.meeting.is_first {
            wrong.add(format_args!("the cells show {kinds} different states of the stock counters"));
        }
        Ok(totals[keys.len() - 1].least)
    }

    /// Reads the hot counter at each of this host's cells, again and again. A cell may refuse, or be down.
    pub(super) async fn read_hot_counter(&self, returned: Instant, reads: &Mutex<Vec<HotRead>>) -> Infallible {
        let command = &Operation { effect: None, ..hot_increment(self.layout.recipe(self.run, 0)) }.command();
        let read = async |cell| self.cells.connect(cell).await?.run(command).await?.number();
        let repeat = async |cell| {
            loop {
                let sent = returned.elapsed();
                if let Ok(value) = read(cell).await {
                    reads.lock().push((cell, sent, value));
                }
                sleep(READ_GAP).await;
            }
        };
        futures_util::future::join_all(self.own_cells().into_iter().map(repeat)).await;
        std::future::pending().await
    }

    /// From a minute after the return, each of `reads` must have every increment that was saved a minute before it.
    /// Returns how many were held to that.
    pub(super) async fn check_hot_reads(&self, reads: &[HotRead], wrong: &mut Findings) -> Result<u64> {
        let mut saved_by_second = Vec::new();
        for oracle in self.parts.iter().map(|part| &part.checker.oracle) {
            let return_ns = oracle.return_ns().unwrap_or(0);
            for write in
                oracle.writes(hot_key(self.layout.recipe(self.run, 0))).iter().filter(|write| write.moment.is_saved())
            {
                let second = write.moment.answered_ns.saturating_sub(return_ns).div_ceil(1_000_000_000) as usize;
                saved_by_second.resize(saved_by_second.len().max(second + 1), 0);
                saved_by_second[second] += 1;
            }
        }
        let saved_by_second: Vec<i64> = self.meeting.share(saved_by_second, |all| sum_each(all, |a, b| a + b)).await?;
        let mut checked = 0;
        for (cell, sent, value) in reads.iter().filter(|(_, sent, _)| *sent >= FRESH_AFTER) {
            let due: i64 = saved_by_second.iter().take((*sent - FRESH_AFTER).as_secs() as usize + 1).sum();
            checked += 1;
            if *value < due {
                let name = self.cells.name(*cell);
                wrong.add(format_args!(
                    "at {name}, {sent:.0?} after the return: the hot counter is {value}, below {due}"
                ));
            }
        }
        Ok(checked)
    }
}

/// Adds lists place by place.
fn sum_each<T: Copy + Default>(lists: Vec<Vec<T>>, plus: fn(T, T) -> T) -> Vec<T> {
    let at = |index| lists.iter().filter_map(|list| list.get(index).copied()).fold(T::default(), plus);
    (0..lists.iter().map(Vec::len).max().unwrap_or(0)).map(at).collect()
}
