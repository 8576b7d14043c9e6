//! `string.find`. Lua's own cannot be interrupted, and a long pattern overflows its stack.

use std::ops::Range;

use mlua::{Error, Lua, LuaString, MultiValue, Result, Value};

use crate::guard::check_time;

const DEPTH_MAX: usize = 200;
const CAPTURES_MAX: usize = 32;
const STEPS_PER_LOOK: usize = 1 << 14;

#[derive(Clone)]
enum Capture {
    Open(usize),
    Text(Range<usize>),
    Position(usize),
}

struct Matcher<'a> {
    lua: &'a Lua,
    text: &'a [u8],
    captures: Vec<Capture>,
    steps: usize,
}

/// Splits off what matches one byte: a byte, an escape or a set.
fn split_class(pattern: &[u8]) -> Result<(&[u8], &[u8])> {
    let mut length = 1 + usize::from(pattern.starts_with(b"%") || pattern.starts_with(b"[^"));
    if pattern.starts_with(b"[") {
        loop {
            length += 1 + usize::from(pattern.get(length) == Some(&b'%'));
            if pattern.get(length).is_none_or(|byte| *byte == b']') {
                length += 1;
                break;
            }
        }
    }
    pattern.split_at_checked(length).ok_or_else(|| Error::runtime("malformed pattern"))
}

fn fits_escape(letter: u8, byte: u8) -> bool {
    let fits = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    fits != letter.is_ascii_uppercase()
}

fn fits_set(mut set: &[u8], byte: u8) -> bool {
    loop {
        let fits;
        (fits, set) = match set {
            [] => return false,
            [b'%', letter, rest @ ..] => (fits_escape(*letter, byte), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [only, rest @ ..] => (*only == byte, rest),
        };
        if fits {
            return true;
        }
    }
}

fn fits(class: &[u8], byte: u8) -> bool {
    match class {
        b"." => true,
        [b'%', letter] => fits_escape(*letter, byte),
        [b'[', b'^', set @ .., _] => !fits_set(set, byte),
        [b'[', set @ .., _] => fits_set(set, byte),
        _ => class == [byte],
    }
}

impl Matcher<'_> {
    fn spend(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps >= STEPS_PER_LOOK {
            self.steps = 0;
            check_time(self.lua)?;
        }
        Ok(())
    }

    fn fits_at(&mut self, class: &[u8], at: usize) -> Result<bool> {
        self.spend(class.len())?;
        Ok(self.text.get(at).is_some_and(|byte| fits(class, *byte)))
    }

    /// Where the pattern ends, if it matches from here on.
    fn end(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>> {
        if depth > DEPTH_MAX || self.captures.len() > CAPTURES_MAX {
            return Err(Error::runtime("pattern too complex"));
        }
        loop {
            self.spend(1)?;
            let length;
            (length, pattern) = match pattern {
                [] => return Ok(Some(at)),
                b"$" => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'f', rest @ ..] => {
                    let (class, rest) = split_class(rest)?;
                    let [was_in, is_in] =
                        [at.wrapping_sub(1), at].map(|at| fits(class, *self.text.get(at).unwrap_or(&0)));
                    self.spend(class.len())?;
                    ((is_in && !was_in).then_some(0), rest)
                }
                [b'%', digit @ b'0'..=b'9', rest @ ..] => {
                    let Some(Capture::Text(range)) = self.captures.get(usize::from(digit.wrapping_sub(b'1'))).cloned()
                    else {
                        return Err(Error::runtime("invalid capture index"));
                    };
                    self.spend(range.len())?;
                    (self.text[at..].starts_with(&self.text[range.clone()]).then_some(range.len()), rest)
                }
                _ => match split_class(pattern)? {
                    (class, [mark @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.repeat((class, *mark), at, rest, depth);
                    }
                    (class, rest) => (self.fits_at(class, at)?.then_some(1), rest),
                },
            };
            let Some(length) = length else { return Ok(None) };
            at += length;
        }
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        self.captures.push(capture);
        let end = self.end(at, rest, depth + 1)?;
        self.captures.pop_if(|_| end.is_none());
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        let open =
            |(index, capture): (_, &_)| if let Capture::Open(start) = *capture { Some((index, start)) } else { None };
        let last = self.captures.iter().enumerate().rev().find_map(open);
        let (index, start) = last.ok_or_else(|| Error::runtime("invalid pattern capture"))?;
        self.captures[index] = Capture::Text(start..at);
        let end = self.end(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    /// The length of what lies between two bytes that pair up like brackets.
    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        let Some(rest) = self.text[at..].strip_prefix(&[open]) else { return Ok(None) };
        let mut level = 1;
        let last = rest.iter().position(|byte| {
            level += if *byte == close { -1 } else { isize::from(*byte == open) };
            level == 0
        });
        self.spend(last.unwrap_or(rest.len()))?;
        Ok(last.map(|last| last + 2))
    }

    fn repeat(&mut self, (class, mark): (&[u8], u8), at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        let mut count = 0;
        loop {
            if mark == b'-'
                && let Some(end) = self.end(at + count, rest, depth + 1)?
            {
                return Ok(Some(end));
            }
            if (mark == b'?' && count == 1) || !self.fits_at(class, at + count)? {
                break;
            }
            count += 1;
        }
        let mut counts = (usize::from(mark == b'+')..=count).rev().take_while(|_| mark != b'-');
        counts.find_map(|count| self.end(at + count, rest, depth + 1).transpose()).transpose()
    }
}

pub(crate) fn find(
    lua: &Lua,
    (text, pattern, from, is_plain): (LuaString, LuaString, Option<f64>, bool),
) -> Result<MultiValue> {
    let (text, pattern) = (&*text.as_bytes(), &*pattern.as_bytes());
    let from = from.unwrap_or(1.0);
    let from = ((if from < 0.0 { from + text.len() as f64 } else { from - 1.0 }) as usize).min(text.len());
    let mut matcher = Matcher { lua, text, captures: Vec::new(), steps: 0 };
    let found = match pattern.strip_prefix(b"^") {
        _ if is_plain || !pattern.iter().any(|byte| b"^$*+?.([%-".contains(byte)) => {
            memchr::memmem::find(&text[from..], pattern).map(|at| from + at..from + at + pattern.len())
        }
        Some(anchored) => matcher.end(from, anchored, 0)?.map(|end| from..end),
        None => {
            let at = |start| matcher.end(start, pattern, 0).map(|end| Some(start..end?)).transpose();
            (from..=text.len()).find_map(at).transpose()?
        }
    };
    let Some(found) = found else { return Ok(MultiValue::from_vec(vec![Value::Nil])) };
    let ends = [Capture::Position(found.start), Capture::Position(found.end.wrapping_sub(1))];
    let value = |capture| match capture {
        Capture::Open(_) => Err(Error::runtime("unfinished capture")),
        Capture::Text(range) => lua.create_string(&text[range]).map(Value::String),
        Capture::Position(at) => Ok(Value::Number(at.wrapping_add(1) as f64)),
    };
    ends.into_iter().chain(matcher.captures).map(value).collect()
}
