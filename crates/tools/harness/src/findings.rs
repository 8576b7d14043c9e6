//! The wrong answers of one run: all are counted, and the first few are kept to show.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

const EXAMPLES_MAX: usize = 12;

/// A count with examples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// How many there were.
    pub count: u64,
    /// The first few, in words.
    pub examples: Vec<String>,
    /// How many there were of each cause that is known.
    pub causes: BTreeMap<String, u64>,
}

impl Findings {
    /// Counts one.
    pub fn add(&mut self, description: impl fmt::Display) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(description.to_string());
        }
    }

    /// Counts one under its cause.
    pub fn add_for(&mut self, cause: &str, description: impl fmt::Display) {
        *self.causes.entry(cause.to_owned()).or_default() += 1;
        self.add(description);
    }

    /// The count, and that of each cause.
    pub fn counts(&self) -> String {
        let causes = self.causes.iter().map(|(cause, count)| format!("{cause}: {count}")).join(", ");
        if causes.is_empty() { self.count.to_string() } else { format!("{} ({causes})", self.count) }
    }

    /// Counts all of `other`.
    pub fn absorb(&mut self, other: Self) {
        self.count += other.count;
        other.causes.into_iter().for_each(|(cause, count)| *self.causes.entry(cause).or_default() += count);
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.counts())?;
        self.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}
