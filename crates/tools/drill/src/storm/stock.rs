//! The counters of the stock tag, which every host writes, so that no one oracle can judge them. The hosts add up what
//! they sent instead.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Findings, ReplyExt, wait_for};
use futures_util::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Host;
use crate::check::Faults;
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

    fn allows(self, value: i64) -> bool {
        self.resets > 1 || (self.least..=self.most).contains(&value)
    }

    /// What is wrong with the values that these cells show. It names each cell that differs from the most.
    fn fault<'a>(self, views: impl Iterator<Item = (i64, &'a str)>) -> Option<String> {
        let groups = views.into_group_map().into_iter().sorted_by_key(|(value, cells)| (Reverse(cells.len()), *value));
        let groups = groups.collect_vec();
        let ((value, cells), others) = groups.split_first()?;
        let right = if self.resets > 1 { "one value".to_owned() } else { format!("{} to {}", self.least, self.most) };
        let named = others.iter().map(|(value, cells)| format!(", {value} at {}", cells.join(" "))).join("");
        (!others.is_empty() || !self.allows(*value))
            .then(|| format!("should be {right}, and is {value} at {} cells{named}", cells.len()))
    }
}

/// A default read of the hot counter: its cell, when it was sent after the return, and what it showed.
pub type HotRead = (u16, Duration, i64);

impl Host {
    /// Checks the counters at this host's cells, once writes have stopped. Returns the hot counter's total.
    pub(super) async fn check_stock(&self, faults: &mut Faults) -> Result<i64> {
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

        let read = async |cell: u16| -> Result<Vec<i64>> {
            let contents = read_keys(&mut self.cells.connect_local(cell).await?, &keys).await?;
            contents.into_iter().map(|contents| Ok(contents?.get(&0).copied().unwrap_or(0))).collect()
        };
        let (own, last) = (self.own_cells(), Mutex::new(Vec::new()));
        let all_right = || async {
            let shown = join_all(own.iter().copied().map(read)).await;
            let is_right = |values: &Vec<i64>| totals.iter().zip(values).all(|(total, value)| total.allows(*value));
            let are_right = shown.iter().all(|values| values.as_ref().is_ok_and(is_right));
            *last.lock() = shown;
            ensure!(are_right, "some are not right");
            Ok(())
        };
        // The last reading says what is wrong.
        _ = wait_for("the stock counters", self.layout.options.patience, all_right).await;
        let mut shown = Vec::new();
        for (name, values) in own.iter().map(|cell| self.cells.name(*cell)).zip(last.into_inner()) {
            match values {
                Ok(values) => shown.push((name.to_owned(), values)),
                Err(fault) => faults.add(name, &fault),
            }
        }
        let judge = |all: Vec<Vec<(String, Vec<i64>)>>| {
            for (index, (key, total)) in keys.iter().zip(&totals).enumerate() {
                let views = all.iter().flatten().map(|(cell, values)| (values[index], cell.as_str()));
                total.fault(views).inspect(|fault| faults.wrong.add(format_args!("{key} {fault}")));
            }
        };
        self.meeting.share(shown, judge).await?;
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
        join_all(self.own_cells().into_iter().map(repeat)).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cells_that_differ_are_named_also_when_the_sum_is_wrong() {
        let total = Total { least: 9, most: 10, resets: 1 };
        let fault = |values: [i64; 4]| total.fault(values.into_iter().zip(["a", "b", "c", "d"]));
        assert_eq!(fault([9; 4]), None);
        assert_eq!(fault([3; 4]).unwrap(), "should be 9 to 10, and is 3 at 4 cells");
        assert_eq!(fault([3, 8, 3, 3]).unwrap(), "should be 9 to 10, and is 3 at 3 cells, 8 at b");
        assert_eq!(fault([9, 10, 9, 9]).unwrap(), "should be 9 to 10, and is 9 at 3 cells, 10 at b");
    }
}
