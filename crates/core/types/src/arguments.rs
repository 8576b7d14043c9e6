//! Reading a command's arguments.

use cellmesh_resp::parse_integer;

use crate::failure::{Failure, Outcome};
use crate::payload::Buffer;

/// The arguments that a handler is given.
pub(crate) type Args<'a> = &'a [&'a [u8]];

pub(crate) fn integer(text: &[u8]) -> Outcome<i64> {
    parse_integer(text).ok_or(Failure::NOT_INTEGER)
}

/// An integer that is at least `least`.
pub(crate) fn count(text: &[u8], least: usize, failure: Failure) -> Outcome<usize> {
    parse_integer(text).and_then(|count| usize::try_from(count).ok()).filter(|count| *count >= least).ok_or(failure)
}

/// A score or a weight: any float but NaN, unless it is too large or too small to hold.
pub(crate) fn float(text: &[u8]) -> Outcome<f64> {
    if let Some(whole) = parse_integer(text) {
        return Ok(whole as f64);
    }
    let float: f64 = str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or(Failure::NOT_FLOAT)?;
    let mut significand = text.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_out_of_range = (float == 0.0 || float.is_infinite()) && significand.any(|byte| matches!(byte, b'1'..=b'9'));
    if float.is_nan() || is_out_of_range { Err(Failure::NOT_FLOAT) } else { Ok(float) }
}

/// A word in lower case, to match against keywords. It is cut beyond the length of any keyword.
pub(crate) fn keyword(word: &[u8]) -> Buffer {
    word.iter().take(Buffer::new().inline_size()).map(u8::to_ascii_lowercase).collect()
}

/// The value that must follow a keyword.
pub(crate) fn value_of<'a>(rest: &mut impl Iterator<Item = &'a &'a [u8]>) -> Outcome<&'a [u8]> {
    rest.next().copied().ok_or(Failure::SYNTAX)
}

/// Arguments that come in twos, such as fields with their values.
pub(crate) fn pairs<'a>(args: Args<'a>) -> Option<&'a [[&'a [u8]; 2]]> {
    let (pairs, rest) = args.as_chunks();
    (rest.is_empty() && !pairs.is_empty()).then_some(pairs)
}

/// The one argument that may follow, if it does.
pub(crate) fn optional<'a>(rest: Args<'a>) -> Outcome<Option<&'a [u8]>> {
    if rest.len() > 1 { Err(Failure::SYNTAX) } else { Ok(rest.first().copied()) }
}

/// Whether the one keyword that may follow does.
pub(crate) fn flag(rest: Args, name: &str) -> Outcome<bool> {
    match optional(rest)? {
        Some(word) if !word.eq_ignore_ascii_case(name.as_bytes()) => Err(Failure::SYNTAX),
        word => Ok(word.is_some()),
    }
}

/// Splits arguments that start with a number of keys into those keys and the rest.
pub(crate) fn counted_keys<'a>(args: Args<'a>) -> Outcome<(Args<'a>, Args<'a>)> {
    let key_count = count(args[0], 1, Failure::new("ERR numkeys should be greater than 0"))?;
    args[1..].split_at_checked(key_count).ok_or(Failure::SYNTAX)
}

/// Whether the word is the second of two keywords, and not the first.
pub(crate) fn is_second(word: &[u8], keywords: [&str; 2]) -> Outcome<bool> {
    let position = keywords.iter().position(|keyword| word.eq_ignore_ascii_case(keyword.as_bytes()));
    position.map(|position| position == 1).ok_or(Failure::SYNTAX)
}

/// The arguments of `LMPOP` and `ZMPOP`: the keys, whether the second of the two ends is meant, and the count.
pub(crate) fn multi_pop<'a>(args: Args<'a>, ends: [&str; 2]) -> Outcome<(Args<'a>, bool, usize)> {
    let (names, [end, options @ ..]) = counted_keys(args)? else { return Err(Failure::SYNTAX) };
    let is_second = is_second(end, ends)?;
    let (wanted, rest) = match options {
        [option, wanted, rest @ ..] if option.eq_ignore_ascii_case(b"count") => {
            (count(wanted, 1, Failure::new("ERR count should be greater than 0"))?, rest)
        }
        rest => (1, rest),
    };
    if rest.is_empty() { Ok((names, is_second, wanted)) } else { Err(Failure::SYNTAX) }
}
