//! Finds its way around stored text without decoding it.
//!
//! The text was checked when it was written. Any other bytes give a meaningless answer, but never a panic.

use memchr::memchr2;
use wide::u8x16;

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
pub fn members(object: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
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

/// The length of the array or object that the text starts with.
///
/// Most commands skip kilobytes here, so it looks at a block of bytes at a time, with one bit for each byte.
fn container_length(text: &[u8]) -> usize {
    let (open, close) = if text.starts_with(b"{") { (b'{', b'}') } else { (b'[', b']') };
    let (mut depth, mut starts_in_string, mut starts_escaped) = (0_u32, false, false);
    for (index, chunk) in text.chunks(BLOCK_BYTES).enumerate() {
        let block = Block::new(chunk);
        let quotes = block.find(b'"') & !escaped_by(block.find(b'\\'), &mut starts_escaped);
        // A byte is in a string if the number of quotes up to it is odd.
        let in_string =
            [1, 2, 4, 8, 16, 32].iter().fold(quotes ^ u64::from(starts_in_string), |odd, by| odd ^ odd << by);
        starts_in_string = in_string.leading_ones() > 0;
        let (opens, closes) = (block.find(open) & !in_string, block.find(close) & !in_string);
        let mut brackets = opens | closes;
        while brackets != 0 {
            let at = brackets.trailing_zeros();
            depth = if opens >> at & 1 == 1 { depth + 1 } else { depth - 1 };
            if depth == 0 {
                return index * BLOCK_BYTES + at as usize + 1;
            }
            brackets &= brackets - 1;
        }
    }
    text.len()
}

const BLOCK_BYTES: usize = u64::BITS as usize;
const LANE_BYTES: usize = size_of::<u8x16>();

struct Block([u8x16; BLOCK_BYTES / LANE_BYTES]);

impl Block {
    /// A short chunk is padded with zeros.
    fn new(chunk: &[u8]) -> Self {
        let bytes: [u8; BLOCK_BYTES] =
            chunk.try_into().unwrap_or_else(|_| std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0)));
        Self(std::array::from_fn(|lane| u8x16::from_array(bytes.as_chunks().0[lane])))
    }

    /// Where this byte is.
    #[inline]
    fn find(&self, byte: u8) -> u64 {
        let lane = |at: usize| u64::from(self.0[at].simd_eq(u8x16::splat(byte)).to_bitmask()) << (at * LANE_BYTES);
        lane(0) | lane(1) | lane(2) | lane(3)
    }
}

/// The bytes that these backslashes escape. `carried` says that of the block's first byte, and then of the next block's.
fn escaped_by(backslashes: u64, carried: &mut bool) -> u64 {
    let mut escaped = u64::from(std::mem::take(carried));
    let mut left = backslashes & !escaped;
    while left != 0 {
        let first = 1_u64 << left.trailing_zeros();
        *carried = first << 1 == 0;
        escaped |= first << 1;
        left &= !(first | escaped);
    }
    escaped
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
