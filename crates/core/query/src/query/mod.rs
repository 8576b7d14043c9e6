//! One query. A search is an aggregation too: it sorts, takes a page, and shows the content of the keys on it.

mod content;
mod parse;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::Blob;
use cellmesh_types::Fields;
use serde::{Deserialize, Serialize};

pub(crate) use self::content::{Content, Pairs, shown};
use crate::Schema;
use crate::filter::Filter;

/// The command that a query came in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// `FT.SEARCH`
    Search,
    /// `FT.AGGREGATE`
    Aggregate,
}

/// Where one value in a key's row comes from.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    Key,
    /// The schema's field at this place.
    Field(usize),
    /// The query's own path at this place.
    Path(usize),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SortKey {
    pub column: usize,
    pub is_descending: bool,
    pub ignores_case: bool,
}

/// Each but the count has its column.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Reducer {
    Count,
    Sum(usize),
    Min(usize),
    Max(usize),
    Average(usize),
}

#[derive(Debug)]
pub(crate) struct Grouping {
    pub columns: Vec<usize>,
    pub reducers: Vec<Reducer>,
}

/// One thing that is done to the rows.
#[derive(Debug)]
pub(crate) enum Stage {
    Group(Grouping),
    Sort(Vec<SortKey>),
    Limit { offset: usize, count: usize },
}

/// What follows an index's name in `FT.SEARCH` or `FT.AGGREGATE`.
#[derive(Debug)]
pub struct Query {
    /// That of its index.
    pub schema: Arc<Schema>,
    /// Whether it asks only for what the cell holds.
    pub is_held: bool,
    /// How long it may take, if it says.
    pub timeout: Option<Duration>,
    pub(crate) form: Form,
    pub(crate) dialect: usize,
    pub(crate) filter: Filter,
    /// The only keys that it wants, if it names any.
    pub(crate) keys: Option<BTreeSet<Vec<u8>>>,
    pub(crate) sources: Vec<Source>,
    /// What it loads from outside the schema, if anything. Each hit must then be read.
    pub(crate) paths: Option<Fields>,
    pub(crate) stages: Vec<Stage>,
    /// Those of the columns after the last stage.
    pub(crate) names: Vec<Blob>,
    pub(crate) content: Option<Content>,
}

impl Query {
    /// How many keys' rows its answer can need.
    pub fn row_count_max(&self) -> usize {
        self.first_rows().1
    }

    /// The grouping that each replica does by itself, if any.
    pub(crate) fn first_grouping(&self) -> Option<&Grouping> {
        if let Some(Stage::Group(grouping)) = self.stages.first() { Some(grouping) } else { None }
    }

    /// Otherwise, the order of the keys' rows, and how many of the first can matter.
    pub(crate) fn first_rows(&self) -> (&[SortKey], usize) {
        let (order, rest) = match &self.stages[..] {
            [Stage::Sort(order), rest @ ..] => (&order[..], rest),
            all => (&[][..], all),
        };
        match rest.first() {
            Some(Stage::Limit { count: 0, .. }) => (order, 0),
            Some(Stage::Limit { offset, count }) => (order, offset.saturating_add(*count)),
            _ => (order, usize::MAX),
        }
    }
}
