//! The totals of rows that share some values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Row;
use crate::query::{Grouping, Reducer};
use crate::sum::Sum;
use crate::value::Value;

/// What one reducer has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Total {
    count: u64,
    sum: Sum,
    /// The least or the greatest.
    extreme: Option<f64>,
}

impl Total {
    fn note_extreme(&mut self, reducer: Reducer, number: Option<f64>) {
        let pick = if matches!(reducer, Reducer::Min(_)) { f64::min } else { f64::max };
        self.extreme = self.extreme.into_iter().chain(number).reduce(pick);
    }

    fn add(&mut self, reducer: Reducer, values: &[Value]) {
        match reducer {
            Reducer::Count => self.count += 1,
            Reducer::Min(column) | Reducer::Max(column) => self.note_extreme(reducer, values[column].as_number()),
            Reducer::Sum(column) | Reducer::Average(column) => {
                if let Some(number) = values[column].as_number() {
                    self.count += 1;
                    self.sum.add(number);
                }
            }
        }
    }

    fn join(&mut self, reducer: Reducer, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        self.sum.join(&other.sum);
        self.note_extreme(reducer, other.extreme);
    }

    fn value(&self, reducer: Reducer) -> Value {
        let number = match reducer {
            Reducer::Count => Some(self.count as f64),
            Reducer::Sum(_) => Some(self.sum.total()),
            Reducer::Min(_) | Reducer::Max(_) => self.extreme,
            Reducer::Average(_) => (self.count > 0).then(|| self.sum.total() / self.count as f64),
        };
        number.map_or(Value::Absent, Value::Number)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Groups {
    totals: BTreeMap<Vec<Value>, Vec<Total>>,
    #[serde(skip)]
    pub bytes: usize,
}

impl Groups {
    fn change(&mut self, grouping: &Grouping, shared: &[Value], change: impl FnOnce(&mut [Total])) {
        if let Some(totals) = self.totals.get_mut(shared) {
            return change(totals);
        }
        let totals = self.totals.entry(shared.into()).or_insert(vec![Total::default(); grouping.reducers.len()]);
        self.bytes +=
            size_of::<Row>() + shared.iter().map(Value::memory_bytes).sum::<usize>() + size_of_val(&totals[..]);
        change(totals);
    }

    pub fn add(&mut self, grouping: &Grouping, values: &[Value]) {
        let shared = SmallVec::<[_; 2]>::from_iter(grouping.columns.iter().map(|column| values[*column].clone()));
        self.change(grouping, &shared, |totals| {
            totals.iter_mut().zip(&grouping.reducers).for_each(|(total, reducer)| total.add(*reducer, values));
        });
    }

    pub fn join(&mut self, grouping: &Grouping, other: Self) {
        for (mut shared, theirs) in other.totals {
            shared.resize(grouping.columns.len(), Value::Absent);
            self.change(grouping, &shared, |totals| {
                itertools::izip!(totals, &grouping.reducers, &theirs)
                    .for_each(|(own, reducer, it)| own.join(*reducer, it));
            });
        }
    }

    /// In the order of their shared values.
    pub fn into_rows(self, grouping: &Grouping) -> Vec<Row> {
        let row = |(mut values, totals): (Vec<Value>, Vec<Total>)| {
            values.extend(totals.iter().zip(&grouping.reducers).map(|(total, reducer)| total.value(*reducer)));
            Row { values, ..Row::default() }
        };
        self.totals.into_iter().map(row).collect()
    }
}
