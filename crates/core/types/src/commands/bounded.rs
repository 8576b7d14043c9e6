//! `INCREX`: an increment with bounds and a deadline. The bounds hold for what this cell has seen, and no further.

use cellmesh_crdt::Blob;
use cellmesh_resp::{Reply, parse_integer};

use super::counters::{self, add_to_string};
use super::lifetimes::{self, Life};
use crate::arguments::{Args, keyword, value_of};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, STRING_UNIT};
use crate::number::LongDouble;
use crate::payload::Buffer;
use crate::value::{self, Text};

#[derive(Clone, Copy)]
enum Step {
    Integer(i64),
    Float(LongDouble),
}

#[derive(Default)]
struct Options<'a> {
    step: Option<Step>,
    lower: Option<&'a [u8]>,
    upper: Option<&'a [u8]>,
    saturates: bool,
    keeps_any_deadline: bool,
    life: Option<(Buffer, &'a [u8])>,
}

impl<'a> Options<'a> {
    fn parse(args: Args<'a>) -> Outcome<Self> {
        let (mut options, mut rest) = (Self::default(), args.iter());
        while let Some(option) = rest.next() {
            let option = keyword(option);
            match &*option {
                b"byint" if options.step.is_none() => {
                    let step = parse_integer(value_of(&mut rest)?).map(Step::Integer);
                    options.step = Some(step.ok_or(Failure::new("ERR Increment is not an integer or out of range"))?);
                }
                b"byfloat" if options.step.is_none() => {
                    let step = LongDouble::parse(value_of(&mut rest)?);
                    let step = Some(step.ok_or(Failure::new("ERR Increment is not a valid float"))?);
                    let step = step.filter(|step| step.is_finite()).map(Step::Float);
                    options.step = Some(step.ok_or(Failure::new("ERR BYFLOAT increment cannot be Infinity"))?);
                }
                b"lbound" if options.lower.is_none() => options.lower = Some(value_of(&mut rest)?),
                b"ubound" if options.upper.is_none() => options.upper = Some(value_of(&mut rest)?),
                b"saturate" if !options.saturates => options.saturates = true,
                b"enx" if !options.keeps_any_deadline => options.keeps_any_deadline = true,
                _ if options.life.is_none() => {
                    lifetimes::read_option(option, b"persist", &mut rest, &mut options.life)?
                }
                _ => return Err(Failure::SYNTAX),
            }
        }
        let persists = options.life.as_ref().is_some_and(|(option, _)| **option == *b"persist");
        if persists && options.keeps_any_deadline { Err(Failure::SYNTAX) } else { Ok(options) }
    }

    fn bounds<T: PartialOrd>(&self, parse: fn(&[u8]) -> Option<T>, widest: [T; 2], kind: &str) -> Outcome<[T; 2]> {
        let bound = |text: Option<&[u8]>, default, name| {
            text.map_or(Some(default), parse).ok_or_else(|| Failure::from(format!("ERR {name} is not {kind}")))
        };
        let [least, most] = widest;
        let [lower, upper] = [bound(self.lower, least, "LBOUND")?, bound(self.upper, most, "UBOUND")?];
        if lower > upper { Err(Failure::new("ERR LBOUND can't be greater than UBOUND")) } else { Ok([lower, upper]) }
    }

    /// Checks what is left of the options, and reads the key's value and what becomes of its life.
    fn open(&self, entry: &mut Entry) -> Outcome<(Blob, Life)> {
        let life = match &self.life {
            None if self.keeps_any_deadline => return Err(Failure::new("ERR ENX flag requires an expiration")),
            None => Life::Kept,
            Some((option, time)) => Life::parse(entry, option, time, "increx")?,
        };
        entry.expect(Kind::String)?;
        let life = if self.keeps_any_deadline && entry.deadline_ms().is_some() { Life::Kept } else { life };
        life.check(entry)?;
        Ok((entry.read(STRING_UNIT, value::text).unwrap_or_else(|| "0".into()), life))
    }
}

pub(super) fn increment(entry: &mut Entry, args: Args) -> Outcome {
    let options = Options::parse(args)?;
    let (reply, life) = match options.step.unwrap_or(Step::Integer(1)) {
        Step::Integer(step) => by_integer(entry, &options, step)?,
        Step::Float(step) => by_float(entry, &options, step)?,
    };
    life.give_to(entry);
    Ok(Reply::Array(reply.into()))
}

fn by_integer(entry: &mut Entry, options: &Options, step: i64) -> Outcome<([Reply; 2], Life)> {
    let [lower, upper] = options.bounds(parse_integer, [i64::MIN, i64::MAX], "an integer or out of range")?;
    let (text, life) = options.open(entry)?;
    let old = parse_integer(&text).ok_or(Failure::NOT_INTEGER)?;
    let new = old.saturating_add(step).clamp(lower, upper);
    if old.checked_add(step) != Some(new) && !options.saturates {
        return Ok(([old.into(), 0.into()], Life::Kept));
    }
    let applied = new.checked_sub(old).ok_or(Failure::new("ERR applied increment would overflow"))?;
    Ok(([add_to_string(entry, applied)?, applied.into()], life))
}

fn by_float(entry: &mut Entry, options: &Options, step: LongDouble) -> Outcome<([Reply; 2], Life)> {
    let [lower, upper] = options.bounds(LongDouble::parse, LongDouble::finite_range(), "a valid float")?;
    let (text, life) = options.open(entry)?;
    let old = LongDouble::parse(&text).ok_or(Failure::NOT_FLOAT)?;
    let old_printed = old.printed().ok_or(Failure::new("ERR value cannot be Infinity"))?;
    let sum = old + step;
    let new = if sum > upper {
        upper
    } else if sum < lower {
        lower
    } else {
        sum
    };
    let reply = |amount| {
        let text = Text::Counter(amount).into_bytes();
        let float = str::from_utf8(&text).ok().and_then(|text| text.parse().ok()).unwrap_or_default();
        Reply::ByProtocol(Box::new([Reply::Bulk(text), Reply::Double(float)]))
    };
    if new != sum && !options.saturates {
        return Ok(([old_printed, 0.into()].map(reply), Life::Kept));
    }
    let (new, applied) =
        new.printed().zip((new - old).printed()).ok_or(Failure::new("ERR applied increment would be Infinity"))?;
    counters::bring_to(entry, STRING_UNIT, &text, new.clone());
    Ok(([new, applied].map(reply), life))
}
