//! What a query has found so far, and the stages that make its answer of that.

mod groups;

use std::cmp::Ordering;

use cellmesh_crdt::Blob;
use serde::{Deserialize, Serialize};

use self::groups::Groups;
use crate::query::{Pairs, Query, SortKey, Stage};
use crate::text::folded;
use crate::value::Value;

/// A key that a query wants, or a group of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Row {
    /// It is empty for a group.
    pub key: Blob,
    pub(crate) values: Vec<Value>,
    /// That of the state which the values are from, once it has been read.
    pub(crate) content: Option<Pairs>,
}

impl Row {
    /// Whether the query shows something of its key that has yet to be read.
    pub fn lacks_content(&self, query: &Query) -> bool {
        query.content.is_some() && self.content.is_none()
    }

    /// Whether this row of the same key, from another state of it, would stand in the same place.
    pub fn is_placed_like(&self, other: &Self) -> bool {
        self.values == other.values
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let content = self.content.iter().flatten().map(|pair| size_of_val(pair) + pair.0.len() + pair.1.len());
        size_of::<Self>() + self.key.len() + self.values.iter().map(Value::memory_bytes).chain(content).sum::<usize>()
    }
}

/// What is absent comes last in either direction.
#[inline]
fn compare(order: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let by_one = |key: &SortKey| {
        let rising = match (&left[key.column], &right[key.column]) {
            (left @ Value::Absent, right) | (left, right @ Value::Absent) => return left.cmp(right),
            (Value::Text(left), Value::Text(right)) if key.ignores_case => folded(left).cmp(&folded(right)),
            (left, right) => left.cmp(right),
        };
        if key.is_descending { rising.reverse() } else { rising }
    };
    order.iter().map(by_one).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

/// The hits of one query among some keys: how many they are, and their groups or their first rows.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// All hits, whether they have a row or not.
    pub count: u64,
    pub(crate) rows: Vec<Row>,
    groups: Groups,
    /// Whether the rows start with as many as can matter, the last of which is the latest in their order.
    #[serde(skip)]
    is_full: bool,
    #[serde(skip)]
    row_bytes: usize,
}

impl Table {
    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.row_bytes + self.groups.bytes
    }

    /// Adds a hit. Its content is read only if its row may matter.
    #[inline]
    pub(crate) fn add(&mut self, query: &Query, key: &[u8], values: &[Value], content: impl FnOnce() -> Option<Pairs>) {
        self.count += 1;
        if let Some(grouping) = query.first_grouping() {
            return self.groups.add(grouping, values);
        }
        let (order, count) = query.first_rows();
        let precedes = |last: &Row| compare(order, values, &last.values).then_with(|| key.cmp(&last.key)).is_lt();
        if count > 0 && (!self.is_full || precedes(&self.rows[count - 1])) {
            self.push(query, Row { key: key.into(), values: values.into(), content: content() });
        }
    }

    fn push(&mut self, query: &Query, row: Row) {
        self.row_bytes += row.memory_bytes();
        self.rows.push(row);
        if self.rows.len() - self.rows.len() / 4 > query.first_rows().1 {
            self.trim(query);
        }
    }

    /// Drops the rows that cannot matter.
    pub(crate) fn trim(&mut self, query: &Query) {
        let (order, count) = query.first_rows();
        if self.rows.len() > count {
            self.rows.select_nth_unstable_by(count.saturating_sub(1), |left, right| in_order(order, left, right));
            self.row_bytes -= self.rows.drain(count..).map(|row| row.memory_bytes()).sum::<usize>();
            self.is_full = true;
        }
    }

    /// Takes in the hits among other keys. They may come from another cell.
    pub fn join(&mut self, query: &Query, other: Self) {
        self.count = self.count.saturating_add(other.count);
        if let Some(grouping) = query.first_grouping() {
            return self.groups.join(grouping, other.groups);
        }
        for mut row in other.rows {
            row.values.resize(query.sources.len(), Value::Absent);
            self.push(query, row);
        }
    }

    /// The rows of the hits, in no order.
    pub fn into_rows(self) -> Vec<Row> {
        self.rows
    }

    /// Runs the query's stages. Gives the number of hits or of the last groups, and the rows of the answer.
    pub fn finish(self, query: &Query) -> (u64, Vec<Row>) {
        let Self { mut count, mut rows, groups, .. } = self;
        rows.sort_unstable_by(|left, right| in_order(query.first_rows().0, left, right));
        let mut first_groups = query.first_grouping().map(|_| groups);
        for stage in &query.stages {
            match stage {
                Stage::Sort(order) => rows.sort_by(|left, right| compare(order, &left.values, &right.values)),
                Stage::Limit { offset, count } => rows = rows.into_iter().skip(*offset).take(*count).collect(),
                Stage::Group(grouping) => {
                    let mut groups = first_groups.take().unwrap_or_default();
                    rows.iter().for_each(|row| groups.add(grouping, &row.values));
                    rows = groups.into_rows(grouping);
                    count = rows.len() as u64;
                }
            }
        }
        (count, rows)
    }
}

/// Ties come in the order of their keys.
fn in_order(order: &[SortKey], left: &Row, right: &Row) -> Ordering {
    compare(order, &left.values, &right.values).then_with(|| (*left.key).cmp(&right.key))
}
