//! The tokens that operators' changes leave in the map.
//!
//! They keep a proposal that is sent again from taking effect twice, and show which decisions a history lacks. The map
//! remembers the latest, and those of retirements for good: a stolen cell must stay out however much has happened since.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Cell, Change, Map, Version};

/// How many recent tokens the map remembers. A proposal is retried for seconds, and these take minutes to make.
pub(crate) const TOKENS_MAX: usize = 1024;

/// A token is a retirement's if its bits above this one are the prefix. That needs no field in the stored map.
const PREFIX_SHIFT: u32 = 40;
const RETIREMENT_PREFIX: u64 = 0xff_ffff;

fn is_of_retirement(token: u64) -> bool {
    token >> PREFIX_SHIFT == RETIREMENT_PREFIX
}

impl Map {
    /// An operator's change as it is proposed: to take effect at most once, under a token made of these random bits.
    pub fn with_token(&self, change: Change, random: u64) -> Change {
        let token = if self.would_retire(&change) { random | (RETIREMENT_PREFIX << PREFIX_SHIFT) } else { random };
        Change::Once { token, change: Box::new(change) }
    }

    fn would_retire(&self, change: &Change) -> bool {
        match change {
            Change::Retire(cell) | Change::RetireByForce(cell) | Change::RetireAmong(cell, _) => {
                self.cell(cell).is_none_or(|cell| !cell.is_retired())
            }
            Change::Each(changes) => changes.iter().any(|change| self.would_retire(change)),
            _ => false,
        }
    }

    pub(crate) fn has_token(&self, token: u64) -> bool {
        self.tokens.iter().rev().any(|(seen, _)| *seen == token)
    }

    pub(crate) fn remember_token(&mut self, token: u64, version: Version) {
        let ageing = self.tokens.len().checked_sub(TOKENS_MAX);
        if let Some(index) = ageing.filter(|index| !is_of_retirement(self.tokens[*index].0)) {
            self.tokens.remove(index);
        }
        self.tokens.push_back((token, version));
    }

    /// Releases up to 0.5 gave a retirement an ordinary token. One that lasts stands in for all of those, since a history that
    /// lacks it is compared whole. All voters must make the same, and another history another.
    pub(crate) fn keep_earlier_retirements(&mut self) {
        if self.cells().any(Cell::is_retired) {
            let last_token = self.tokens.back().map_or(0, |(token, _)| *token);
            let bits = xxh3_64_with_seed(&self.version.to_le_bytes(), last_token);
            self.remember_token(bits | (RETIREMENT_PREFIX << PREFIX_SHIFT), self.version);
        }
    }

    /// The tokens between which none has been forgotten, oldest first.
    pub(crate) fn recent_tokens(&self) -> impl DoubleEndedIterator<Item = &(u64, Version)> {
        self.tokens.range(self.tokens.len().saturating_sub(TOKENS_MAX)..)
    }

    /// Whether the other map has the token of a retirement that this one never had.
    pub(crate) fn lacks_retirement_in(&self, other: &Self) -> bool {
        other.tokens.iter().any(|(token, _)| is_of_retirement(*token) && !self.has_token(*token))
    }
}
