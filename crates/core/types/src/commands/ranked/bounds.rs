//! The three ways to name a stretch of a ranked list: by rank, by score and by the members' bytes.

use std::ops::Range;

use crate::arguments::integer;
use crate::failure::{Failure, Outcome};
use crate::index::{Border, Ranking};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum By {
    Rank,
    Score,
    Bytes,
}

pub(super) enum Stretch<'a> {
    /// Both included. A negative one counts from the end.
    Ranks(i64, i64),
    Between(Border<'a>, Border<'a>),
}

impl<'a> Stretch<'a> {
    pub(super) fn parse(by: By, low: &'a [u8], high: &'a [u8]) -> Outcome<Self> {
        Ok(match by {
            By::Rank => Self::Ranks(integer(low)?, integer(high)?),
            By::Score => Self::Between(Border::score(low, false)?, Border::score(high, true)?),
            By::Bytes => Self::Between(Border::bytes(low, false)?, Border::bytes(high, true)?),
        })
    }

    /// The ranks, counted from the lowest score. `is_reversed` says where [`Self::Ranks`] count from.
    pub(super) fn ranks(&self, order: &mut Ranking, is_reversed: bool) -> Range<usize> {
        let (start, end) = match self {
            Self::Between(low, high) => (order.rank(low), order.rank(high)),
            Self::Ranks(first, last) => {
                let size = order.size() as i64;
                let offset = |index: i64| if index < 0 { index + size } else { index };
                let (start, end) = (offset(*first).clamp(0, size), offset(*last).clamp(-1, size - 1) + 1);
                let (start, end) = if is_reversed { (size - end, size - start) } else { (start, end) };
                (start as usize, end as usize)
            }
        };
        start..end.max(start)
    }
}

impl<'a> Border<'a> {
    fn score(text: &[u8], is_high: bool) -> Outcome<Self> {
        let (is_excluded, text) = text.strip_prefix(b"(").map_or((false, text), |rest| (true, rest));
        // Unlike a score, a bound may be too large or too small to hold.
        let score = if text.is_empty() { Some(0.0) } else { str::from_utf8(text).ok().and_then(|it| it.parse().ok()) };
        let score = score.filter(|score: &f64| !score.is_nan()).ok_or(Failure::new("ERR min or max is not a float"))?;
        Ok(Self::Score { score, is_after: is_high != is_excluded })
    }

    fn bytes(text: &'a [u8], is_high: bool) -> Outcome<Self> {
        match text {
            b"-" => Ok(Self::Start),
            b"+" => Ok(Self::End),
            [b'[', bytes @ ..] => Ok(Self::Bytes { bytes, is_after: is_high }),
            [b'(', bytes @ ..] => Ok(Self::Bytes { bytes, is_after: !is_high }),
            _ => Err(Failure::new("ERR min or max not valid string range item")),
        }
    }
}
