//! The wrong answers of one run: all are counted, and the first few are kept to show.

use std::fmt;

use serde::{Deserialize, Serialize};

const EXAMPLES_MAX: usize = 12;

/// A count with examples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// How many there were.
    pub count: u64,
    /// The first few, in words.
    pub examples: Vec<String>,
}

impl Findings {
    /// Counts one.
    pub fn add(&mut self, description: impl fmt::Display) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(description.to_string());
        }
    }

    /// Counts all of `other`.
    pub fn absorb(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.count)?;
        self.examples.iter().try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}
