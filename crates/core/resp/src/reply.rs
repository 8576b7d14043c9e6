//! A reply as a value, and its bytes in either protocol version.

use std::borrow::Cow;

use byteview::ByteView;

use crate::format_double;

/// The protocol version that a connection speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// What every connection starts with.
    #[default]
    Resp2,
    /// Chosen with `HELLO 3`.
    Resp3,
}

/// One reply. Variants follow RESP3; each says what it becomes in RESP2 if that differs.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// No value. RESP2: the nil bulk string.
    Null,
    /// No value, from a command that otherwise returns an array. RESP2: the nil array.
    NullArray,
    /// A one-line status, such as `OK`.
    Status(Cow<'static, str>),
    /// An error. The text starts with its code, such as `ERR` or `WRONGTYPE`.
    Error(Cow<'static, str>),
    /// A signed 64-bit integer.
    Integer(i64),
    /// The digits of an integer beyond 64 bits. RESP2: a bulk string.
    BigInteger(String),
    /// A floating-point number. RESP2: a bulk string.
    Double(f64),
    /// Any bytes.
    Bulk(ByteView),
    /// Text to show as it is, such as `INFO`. RESP2: a bulk string.
    Text(String),
    /// An ordered list.
    Array(Vec<Reply>),
    /// An unordered list. RESP2: an array.
    Set(Vec<Reply>),
    /// Names and values. RESP2: one flat array.
    Map(Vec<(Reply, Reply)>),
    /// An array of two-element arrays, such as members with scores. RESP2: one flat array.
    Pairs(Vec<(Reply, Reply)>),
    /// Names and values. RESP2: an array of two-element arrays.
    NestedMap(Vec<(Reply, Reply)>),
    /// A message that no request asked for. RESP2: an array.
    Push(Vec<Reply>),
    /// What to say in RESP2 and what in RESP3, where the one does not follow from the other.
    ByProtocol(Box<[Reply; 2]>),
}

impl Reply {
    /// The status `OK`.
    pub const OK: Self = Self::status("OK");

    /// A fixed status.
    pub const fn status(text: &'static str) -> Self {
        Self::Status(Cow::Borrowed(text))
    }

    /// An error whose text starts with its code.
    pub fn error(text: impl Into<Cow<'static, str>>) -> Self {
        Self::Error(text.into())
    }

    /// A bulk string holding a copy of `bytes`.
    pub fn bulk(bytes: impl AsRef<[u8]>) -> Self {
        Self::Bulk(ByteView::new(bytes.as_ref()))
    }

    /// A count or a length.
    pub fn count(count: usize) -> Self {
        Self::Integer(i64::try_from(count).unwrap_or(i64::MAX))
    }

    /// Whether this is an error.
    pub fn is_error(&self) -> bool {
        matches!(self, Self::Error(_))
    }

    /// The bytes of a bulk string, a status or a text.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Bulk(bytes) => Some(bytes),
            Self::Status(text) => Some(text.as_bytes()),
            Self::Text(text) => Some(text.as_bytes()),
            _ => None,
        }
    }

    /// The value of an integer.
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(value) => Some(*value),
            _ => None,
        }
    }

    /// The elements of an array, a set or a push.
    pub fn as_list(&self) -> Option<&[Reply]> {
        match self {
            Self::Array(elements) | Self::Set(elements) | Self::Push(elements) => Some(elements),
            _ => None,
        }
    }

    /// About how long it is on the wire. Bulk strings share their memory, so that can be far more than it takes here.
    #[inline]
    pub fn wire_bytes(&self) -> usize {
        const FRAMING_BYTES: usize = 8;
        let content_bytes = match self {
            Self::Array(elements) | Self::Set(elements) | Self::Push(elements) => {
                elements.iter().map(Self::wire_bytes).sum()
            }
            Self::Map(pairs) | Self::Pairs(pairs) | Self::NestedMap(pairs) => {
                pairs.iter().map(|(first, second)| first.wire_bytes() + second.wire_bytes()).sum()
            }
            other => other.as_bytes().map_or(0, <[u8]>::len),
        };
        content_bytes + FRAMING_BYTES
    }

    /// Appends the reply's bytes to `out`.
    pub fn write(&self, protocol: Protocol, out: &mut Vec<u8>) {
        use Protocol::{Resp2, Resp3};
        match (self, protocol) {
            (Self::Null | Self::NullArray, Resp3) => out.extend_from_slice(b"_\r\n"),
            (Self::ByProtocol(forms), _) => forms[usize::from(protocol == Resp3)].write(protocol, out),
            (Self::Null, Resp2) => out.extend_from_slice(b"$-1\r\n"),
            (Self::NullArray, Resp2) => out.extend_from_slice(b"*-1\r\n"),
            (Self::Status(text), _) => write_line(b'+', text, out),
            (Self::Error(text), _) => write_line(b'-', text, out),
            (Self::Integer(value), _) => write_number(b':', *value, out),
            (Self::BigInteger(digits), Resp3) => write_line(b'(', digits, out),
            (Self::Double(value), Resp3) => write_line(b',', &format_double(*value), out),
            (Self::Double(value), Resp2) => write_bulk(format_double(*value).as_bytes(), out),
            (Self::Bulk(bytes), _) => write_bulk(bytes, out),
            (Self::Text(text), Resp3) => write_sized(b'=', format!("txt:{text}").as_bytes(), out),
            (Self::Text(text) | Self::BigInteger(text), Resp2) => write_bulk(text.as_bytes(), out),
            (Self::Set(elements), Resp3) => write_list(b'~', elements, protocol, out),
            (Self::Push(elements), Resp3) => write_list(b'>', elements, protocol, out),
            (Self::Array(elements), _) | (Self::Set(elements) | Self::Push(elements), Resp2) => {
                write_list(b'*', elements, protocol, out);
            }
            (Self::Map(pairs) | Self::NestedMap(pairs), Resp3) => {
                write_number(b'%', pairs.len(), out);
                write_pairs(b"", pairs, protocol, out);
            }
            (Self::Pairs(pairs), Resp3) | (Self::NestedMap(pairs), Resp2) => {
                write_array_header(pairs.len(), out);
                write_pairs(b"*2\r\n", pairs, protocol, out);
            }
            (Self::Map(pairs) | Self::Pairs(pairs), Resp2) => {
                write_array_header(pairs.len() * 2, out);
                write_pairs(b"", pairs, protocol, out);
            }
        }
    }
}

impl From<i64> for Reply {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl From<bool> for Reply {
    /// Redis answers yes and no with the integers 1 and 0.
    fn from(value: bool) -> Self {
        Self::Integer(value.into())
    }
}

impl From<ByteView> for Reply {
    fn from(bytes: ByteView) -> Self {
        Self::Bulk(bytes)
    }
}

impl<T: Into<Reply>> From<Option<T>> for Reply {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

/// Starts an array whose `length` elements the caller appends.
pub fn write_array_header(length: usize, out: &mut Vec<u8>) {
    write_number(b'*', length, out);
}

/// Appends a bulk string.
pub fn write_bulk(bytes: &[u8], out: &mut Vec<u8>) {
    write_sized(b'$', bytes, out);
}

fn write_sized(marker: u8, bytes: &[u8], out: &mut Vec<u8>) {
    write_number(marker, bytes.len(), out);
    out.reserve(bytes.len() + 2);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

fn write_number(marker: u8, value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.push(marker);
    out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    out.extend_from_slice(b"\r\n");
}

/// Errors quote what the client sent, and a line break in that would forge a second reply.
fn write_line(marker: u8, text: &str, out: &mut Vec<u8>) {
    out.push(marker);
    out.extend(text.bytes().map(|byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
    out.extend_from_slice(b"\r\n");
}

fn write_list(marker: u8, elements: &[Reply], protocol: Protocol, out: &mut Vec<u8>) {
    write_number(marker, elements.len(), out);
    for element in elements {
        element.write(protocol, out);
    }
}

fn write_pairs(prefix: &[u8], pairs: &[(Reply, Reply)], protocol: Protocol, out: &mut Vec<u8>) {
    for (first, second) in pairs {
        out.extend_from_slice(prefix);
        first.write(protocol, out);
        second.write(protocol, out);
    }
}
