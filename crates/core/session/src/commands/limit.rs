//! The words of `MESH LIMIT`.

use bytesize::ByteSize;
use cellmesh_map::{Limit, Rate};

use super::{keyword, quoted};

/// A smaller daily quota would be gone with the first handshakes, so it must lack its unit.
const DAILY_BYTES_MIN: u64 = 10_000;

/// The limits that the words after the cell's name set or lift. The error is the reply's text.
pub(crate) fn parse(words: &[&[u8]]) -> Result<Vec<(Limit, Option<i64>)>, String> {
    if matches!(words, [word] if keyword(word) == "off") {
        return Ok(Limit::ALL.map(|limit| (limit, None)).into());
    }
    let parse_pair = |pair: &[&[u8]]| {
        let limit = Limit::ALL.into_iter().find(|limit| keyword(pair[0]) == limit.word());
        let (Some(limit), [name, value]) = (limit, pair) else {
            return Err("ERR MESH LIMIT takes RATE, DAILY, MINPRIORITY or KNOWLEDGE, each with a value or OFF".into());
        };
        let value = (keyword(value) != "off").then(|| parse_value(limit, &quoted(value))).transpose();
        Ok((limit, value.map_err(|reason| format!("ERR {}: {reason}", quoted(name).to_uppercase()))?))
    };
    words.chunks(2).map(parse_pair).collect()
}

fn parse_value(limit: Limit, text: &str) -> Result<i64, String> {
    let (amount, least) = match limit {
        Limit::MinPriority => return text.parse().map_err(|_| format!("'{text}' is not an integer")),
        Limit::Rate => (text.parse::<Rate>()?.0, Rate::LIMIT_MIN.0),
        Limit::Daily => (text.parse::<ByteSize>().or(Err("give a number of bytes, such as 500MB"))?.0, DAILY_BYTES_MIN),
        Limit::Knowledge => (text.parse().or(Err("give a number of entries"))?, 1),
    };
    let unit = if limit == Limit::Knowledge { "" } else { " bytes" };
    match i64::try_from(amount) {
        _ if amount < least => Err(format!("the least is {least}{unit}, and OFF lifts the limit")),
        amount => amount.or(Err("that is too much, and OFF lifts the limit".into())),
    }
}
