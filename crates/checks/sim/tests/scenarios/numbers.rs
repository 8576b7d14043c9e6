//! The two numbers under test. Each increment has its own pair of bits, so a sum shows which ones it holds, and whether
//! any twice.

use std::time::Duration;

use cellmesh_crdt::{Border, Dot, Key, Now, Position, Vector};
use cellmesh_replica::Access;
use cellmesh_resp::{Reply, parse_integer};
use cellmesh_sim::{Effect, Operation};
use cellmesh_types::Command;
use itertools::Itertools;

use crate::stage::Stage;

/// An assigned value lies above all sums of increments.
const ASSIGNED_SHIFT: usize = 52;

#[derive(Clone, Copy)]
pub enum Action {
    Increment,
    Assign,
    Delete,
}

/// A number is the only member of its key.
pub fn member(key: &str) -> Border {
    Border::before(Position::of(key.as_bytes()))
}

fn sum<'a>(operations: impl IntoIterator<Item = &'a Operation>) -> i64 {
    operations.into_iter().map(|it| if let Effect::Increment(amount) = it.effect { amount } else { 0 }).sum()
}

impl Stage {
    /// Works on a key, unless the cell does not serve it. A change is saved, and its dot returned.
    pub fn with_key<T>(
        &self,
        cell: usize,
        key: &str,
        now: Now,
        work: impl FnOnce(&mut dyn Key) -> T,
    ) -> Option<(T, Option<Dot>)> {
        let replica = &self.cells[cell].replica;
        let executed = replica.execute(&[key.as_bytes()], Access::Write, now, |keys, _| work(keys[0])).ok()?;
        replica.settle().expect("the disk works");
        Some((executed.value, executed.dot))
    }

    /// Runs a command on one key.
    pub fn run(&self, cell: usize, line: &str, now: Now) -> Option<(Reply, Option<Dot>)> {
        let args: Vec<_> = line.split(' ').map(str::as_bytes).collect();
        let command = Command::find(args[0]).expect("a data command");
        self.with_key(cell, line.split(' ').nth(1)?, now, |key| command.run(&args, &mut [key]))
    }

    /// What a cell claims to have seen of a key.
    pub fn known(&self, cell: usize, key: &str) -> Vector {
        let span = Border::around_key(Position::of(key.as_bytes()), key.as_bytes());
        self.cells[cell].replica.latest(&span).0.least(&span)
    }

    /// Writes, unless the cell does not serve the number or a sum has no room for more.
    pub fn write(&mut self, cell: usize, number: usize, action: Action) -> Option<()> {
        let (now, key) = (self.moment(cell), self.numbers[number].clone());
        let index = Some(self.oracle.of(&member(&key)).count()).filter(|index| 2 * index < ASSIGNED_SHIFT - 2)?;
        let (amount, value) = (1 << (2 * index), (index as i64 + 1) << ASSIGNED_SHIFT);
        let (line, effect) = match action {
            Action::Increment => (format!("INCRBY {key} {amount}"), Effect::Increment(amount)),
            Action::Assign => (format!("SET {key} {value}"), Effect::Assign { value, time_ms: Some(now.unix_ms) }),
            Action::Delete => (format!("DEL {key}"), Effect::Remove),
        };
        let (past, dot) = (self.known(cell, &key), self.run(cell, &line, now)?.1?);
        let position = Position::of(key.as_bytes());
        self.oracle.record(Operation { position, member: member(&key), dot, past, effect, is_required: true });
        Some(())
    }

    /// The value that a cell shows, and the amounts that it lists as in doubt, unless it does not serve the key.
    pub fn read(&self, cell: usize, key: &str) -> Option<(Option<i64>, Vec<i64>)> {
        let (reply, _) = self.run(cell, &format!("GET {key}"), Now::default())?;
        let (conflicts, _) = self.with_key(cell, key, Now::default(), cellmesh_types::conflicts)?;
        let increments = conflicts.iter().filter(|conflict| conflict.time_ms == 0);
        let doubted = increments.map(|conflict| conflict.value.parse().expect("an amount")).sorted().collect();
        Some((reply.as_bytes().and_then(parse_integer), doubted))
    }

    pub fn check(&self, after: &str) {
        for (cell, key) in self.all().cartesian_product(&self.numbers) {
            let Some((shown, doubted)) = self.read(cell, key) else { continue };
            assert!(doubted.is_empty() || self.is_past_horizon, "after `{after}`, cell {cell} has a false conflict");
            if let Err(failure) = self.judge(&member(key), &self.known(cell, key), shown, &doubted) {
                panic!("after `{after}`, at cell {cell} {failure}");
            }
        }
    }

    /// Checks a value against the writes that its cell covers. A sum may be off only by the amounts in doubt, and the
    /// assignment only once a round may have taken the losers.
    fn judge(&self, member: &Border, known: &Vector, shown: Option<i64>, doubted: &[i64]) -> Result<(), String> {
        let may_forget_losers = self.is_past_horizon && self.now > Duration::from_hours(30 * 24);
        let standing = self.oracle.standing(member, known);
        let assigned = |it: &&Operation| if let Effect::Assign { value, .. } = it.effect { Some(value) } else { None };
        let (right_base, right_sum) = (standing.iter().rev().find_map(assigned).unwrap_or(0), sum(standing));
        let seen = sum(self.oracle.of(member).filter(|operation| known.has(operation.dot)));

        let sum = shown.unwrap_or(0) & ((1 << ASSIGNED_SHIFT) - 1);
        let base = shown.unwrap_or(0) - sum;
        let failure = if sum & !seen != 0 {
            "an increment counts twice"
        } else if (sum ^ right_sum) & !doubted.iter().fold(0, |all, amount| all | amount) != 0 {
            "the sum is wrong by more than its conflicts"
        } else if base != right_base && !(may_forget_losers && base < right_base) {
            "the wrong assignment shows"
        } else if shown == Some(0) {
            "a deleted key exists"
        } else {
            return Ok(());
        };
        Err(format!("{failure}: {:x} for {:x}, with {doubted:x?} in doubt", base + sum, right_base + right_sum))
    }
}
