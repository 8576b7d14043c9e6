//! Finds its way around stored text without decoding it.
//!
//! The text was checked when it was written. Any other bytes give a meaningless answer, but never a panic.

use memchr::memchr2;

/// The type of a JSON value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Null,
    Boolean,
    Integer,
    Float,
    String,
    Array,
    Object,
}

impl Shape {
    pub fn of(text: &[u8]) -> Self {
        match text.first() {
            Some(b'{') => Self::Object,
            Some(b'[') => Self::Array,
            Some(b'"') => Self::String,
            Some(b't' | b'f') => Self::Boolean,
            Some(b'n') | None => Self::Null,
            Some(_) if memchr2(b'.', b'e', text).is_some() => Self::Float,
            Some(_) => Self::Integer,
        }
    }

    /// What `JSON.TYPE` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean => "boolean",
            Self::Integer => "integer",
            Self::Float => "number",
            Self::String => "string",
            Self::Array => "array",
            Self::Object => "object",
        }
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Integer | Self::Float)
    }

    pub fn is_container(self) -> bool {
        matches!(self, Self::Array | Self::Object)
    }
}

/// The elements of an array.
pub fn elements(array: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = inside(array);
    std::iter::from_fn(move || take_value(&mut rest))
}

/// The members of an object: each key as it is spelled, without its quotes, and its value.
pub fn members(object: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut rest = inside(object);
    std::iter::from_fn(move || Some((inside(take_value(&mut rest)?), take_value(&mut rest)?)))
}

/// What lies between a pair of brackets or quotes.
pub fn inside(text: &[u8]) -> &[u8] {
    text.get(1..text.len().saturating_sub(1)).unwrap_or_default()
}

/// Takes the first value, and the comma or colon after it.
fn take_value<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = match rest.first()? {
        b'"' => string_length(rest),
        b'{' | b'[' => container_length(rest),
        _ => rest.iter().position(|&byte| byte == b',').unwrap_or(rest.len()),
    };
    let (value, after) = rest.split_at(length);
    *rest = after.get(1..).unwrap_or_default();
    Some(value)
}

/// The length of the string that the text starts with, quotes included.
fn string_length(text: &[u8]) -> usize {
    let mut at = 1;
    while let Some(distance) = text.get(at..).and_then(|rest| memchr2(b'"', b'\\', rest)) {
        at += distance;
        if text[at] == b'"' {
            return at + 1;
        }
        at += 2;
    }
    text.len()
}

fn container_length(text: &[u8]) -> usize {
    let (mut at, mut depth) = (1, 1_usize);
    while let Some(byte) = text.get(at) {
        match byte {
            b'"' => at += string_length(&text[at..]) - 1,
            b'{' | b'[' => depth += 1,
            b'}' | b']' if depth == 1 => return at + 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    text.len()
}

/// Appends items between brackets, with commas.
pub fn write_list<T>(
    [open, close]: [u8; 2],
    items: impl IntoIterator<Item = T>,
    out: &mut Vec<u8>,
    mut write: impl FnMut(T, &mut Vec<u8>),
) {
    out.push(open);
    for item in items {
        write(item, out);
        out.push(b',');
    }
    out.pop_if(|last| *last == b',');
    out.push(close);
}

/// Appends what comes before a member's value.
pub fn write_key(key: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    out.extend_from_slice(key);
    out.extend_from_slice(b"\":");
}

/// The white space that `JSON.GET` was asked to add.
#[derive(Default, PartialEq, Eq)]
pub struct Layout<'a> {
    pub indent: &'a [u8],
    pub newline: &'a [u8],
    pub space: &'a [u8],
}

impl Layout<'_> {
    /// The text with this layout, unless that is longer than `bytes_max`.
    pub fn apply(&self, mut text: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
        let (mut out, mut depth) = (Vec::with_capacity(text.len()), 0_usize);
        while !text.is_empty() {
            let length = match text {
                [b'"', ..] => string_length(text),
                [b'{', b'}', ..] | [b'[', b']', ..] => 2,
                _ => 1,
            };
            let token;
            (token, text) = text.split_at(length);
            if let b"}" | b"]" = token {
                depth = depth.saturating_sub(1);
                self.break_line(depth, &mut out, bytes_max)?;
            }
            out.extend_from_slice(token);
            depth += usize::from(matches!(token, b"{" | b"["));
            match token {
                b"{" | b"[" | b"," => self.break_line(depth, &mut out, bytes_max)?,
                b":" => out.extend_from_slice(self.space),
                _ => {}
            }
        }
        Some(out)
    }

    fn break_line(&self, depth: usize, out: &mut Vec<u8>, bytes_max: usize) -> Option<()> {
        (out.len() + self.newline.len() + depth * self.indent.len() <= bytes_max).then(|| {
            out.extend_from_slice(self.newline);
            (0..depth).for_each(|_| out.extend_from_slice(self.indent));
        })
    }
}
