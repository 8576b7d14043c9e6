//! A rate of a link. Lines are sold in bits and data is counted in bytes, so its unit must say which.

use std::fmt;
use std::str::FromStr;

use bytesize::ByteSize;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

const FORMS: &str = "a rate such as \"400kbit\" or \"50kB\", each second";

/// Bytes a second. It is written as that number, since text with a unit would be rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(transparent)]
pub struct Rate(pub u64);

impl Rate {
    /// The lowest limit under which a link still works.
    pub const LIMIT_MIN: Self = Self(1000);
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let (number, per_second) = (number.trim(), ["/s", "/sec", "ps"].iter().find_map(|end| unit.strip_suffix(end)));
        let unit = per_second.unwrap_or(unit);
        let (prefix, word) = unit.split_at(unit.find(['b', 'B']).unwrap_or(unit.len()));
        let size = format!("{number}{prefix}").parse::<ByteSize>().map_err(|_| format!("give {FORMS}"))?;
        match (word, word.to_lowercase().as_str()) {
            ("B", _) | (_, "byte" | "bytes") => Ok(Self(size.0)),
            ("", _) if prefix.is_empty() => Ok(Self(size.0)),
            ("b", _) if per_second.is_some() => Ok(Self(size.0 / 8)),
            (_, "bit" | "bits") => Ok(Self(size.0 / 8)),
            ("" | "b", _) => {
                Err(format!("{text:?} may mean bits or bytes; write \"{number}{prefix}bit\" or \"{number}{prefix}B\""))
            }
            _ => Err(format!("give {FORMS}")),
        }
    }
}

impl<'a> Deserialize<'a> for Rate {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(RateVisitor)
    }
}

struct RateVisitor;

impl Visitor<'_> for RateVisitor {
    type Value = Rate;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(FORMS)
    }

    fn visit_i64<E: Error>(self, bytes: i64) -> Result<Rate, E> {
        self.visit_str(&bytes.to_string())
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Rate, E> {
        let rate: Rate = text.parse().map_err(E::custom)?;
        i64::try_from(rate.0).map(|_| rate).map_err(|_| E::custom("no link is that fast; leave the setting out"))
    }
}
