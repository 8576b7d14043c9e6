//! A table of facts that cells pass on to each other, and that ends the same at all of them.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;

/// Two reports of one fact join to the same result in any order.
pub(crate) trait Fact: Clone + Eq {
    fn join(&mut self, other: &Self);
}

pub(super) struct Table<K, F> {
    rows: BTreeMap<K, F>,
    /// The rows that have changed since they were last taken, each with a cell that needs no telling.
    news: BTreeMap<K, Option<CellId>>,
}

impl<K, F> Default for Table<K, F> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), news: BTreeMap::new() }
    }
}

impl<K: Ord + Clone, F: Fact> Table<K, F> {
    pub fn get(&self, key: &K) -> Option<&F> {
        self.rows.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &F)> {
        self.rows.iter()
    }

    pub fn from(&self, key: K) -> impl Iterator<Item = (&K, &F)> {
        self.rows.range(key..)
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    /// The keys of the rows that are news.
    pub fn news(&self) -> impl Iterator<Item = &K> {
        self.news.keys()
    }

    /// Joins a report in. The row becomes news if it has changed, or if the cell that reported it is behind.
    pub fn learn(&mut self, key: K, fact: F, source: Option<&CellId>) {
        let before = self.rows.get(&key).cloned();
        let row = self.rows.entry(key.clone()).or_insert_with(|| fact.clone());
        row.join(&fact);
        if before.as_ref() != Some(row) || (source.is_some() && *row != fact) {
            self.news.insert(key, source.filter(|_| *row == fact).cloned());
        }
    }

    /// The news that this cell has not told itself.
    pub fn news_for(&self, cell: &CellId) -> Vec<(K, F)> {
        let news = self.news.iter().filter(|(_, source)| source.as_ref() != Some(cell));
        news.filter_map(|(key, _)| Some((key.clone(), self.rows.get(key)?.clone()))).collect()
    }

    pub fn clear_news(&mut self) {
        self.news.clear();
    }

    /// Returns whether it dropped any row. That is no news.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &F) -> bool) -> bool {
        let before = self.rows.len();
        self.rows.retain(|key, fact| is_kept(key, fact));
        self.rows.len() < before
    }

    pub fn to_vec(&self) -> Vec<(K, F)> {
        self.rows.iter().map(|(key, fact)| (key.clone(), fact.clone())).collect()
    }
}
