//! Reads replies of either protocol version.

use std::str::FromStr;

use crate::{ProtocolError, Reply, parse_integer};

/// Deeper than any command's reply, and shallow enough for the stack.
const DEPTH_MAX: usize = 256;

/// Reads the reply at the start of `input`, with its length in bytes. `None` means that more bytes are needed.
pub fn parse_reply(input: &[u8]) -> Result<Option<(Reply, usize)>, ProtocolError> {
    let mut reader = Reader { rest: input };
    match reader.reply(0) {
        Ok(reply) => Ok(Some((reply, input.len() - reader.rest.len()))),
        Err(Stop::Incomplete) => Ok(None),
        Err(Stop::Invalid(cause)) => Err(ProtocolError::new(cause)),
    }
}

/// Whether a client would take `input` for exactly one reply. It builds nothing, so it costs little for any size.
pub fn is_one_reply(input: &[u8]) -> bool {
    let mut reader = Reader { rest: input };
    reader.skip().is_ok() && reader.rest.is_empty()
}

enum Stop {
    Incomplete,
    Invalid(&'static str),
}

struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn reply(&mut self, depth: usize) -> Result<Reply, Stop> {
        if depth > DEPTH_MAX {
            return Err(Stop::Invalid("reply is nested too deeply"));
        }
        let (marker, line) = self.line()?;
        Ok(match (marker, line) {
            (b'_', b"") | (b'$', b"-1") => Reply::Null,
            (b'*', b"-1") => Reply::NullArray,
            (b'+', b"OK") => Reply::OK,
            (b'+', _) => Reply::Status(text(line).into()),
            (b'-', _) => Reply::error(text(line)),
            (b':', _) => Reply::Integer(number(line)?),
            (b'#', _) => (line == b"t").into(),
            (b'(', _) => Reply::BigInteger(text(line)),
            (b',', _) => Reply::Double(number(line)?),
            (b'$', _) => Reply::bulk(self.take(length(line)?)?),
            (b'!', _) => Reply::error(text(self.take(length(line)?)?)),
            (b'=', _) => Reply::Text(text(self.take(length(line)?)?.get("txt:".len()..).unwrap_or_default())),
            (b'*', _) => Reply::Array(self.list(line, depth)?),
            (b'~', _) => Reply::Set(self.list(line, depth)?),
            (b'>', _) => Reply::Push(self.list(line, depth)?),
            (b'%', _) => Reply::Map(
                (0..length(line)?)
                    .map(|_| Ok((self.reply(depth + 1)?, self.reply(depth + 1)?)))
                    .collect::<Result<_, _>>()?,
            ),
            _ => return Err(Stop::Invalid("unknown reply type")),
        })
    }

    fn skip(&mut self) -> Result<(), Stop> {
        let mut owed: usize = 1;
        while owed > 0 {
            let elements = match self.line()? {
                (b'_', b"") | (b'$' | b'*', b"-1") | (b'+' | b'-' | b'#' | b'(', _) => 0,
                (b':', line) => parse_integer(line).map(|_| 0).ok_or(Stop::Invalid("invalid number"))?,
                (b',', line) => number::<f64>(line).map(|_| 0)?,
                (b'$' | b'!' | b'=', line) => self.take(length(line)?).map(|_| 0)?,
                (b'*' | b'~', line) => length(line)?,
                (b'%', line) => length(line)?.saturating_mul(2),
                _ => return Err(Stop::Invalid("unknown reply type")),
            };
            owed = (owed - 1).saturating_add(elements);
        }
        Ok(())
    }

    /// Takes a line, and returns its first byte and the rest.
    fn line(&mut self) -> Result<(u8, &'a [u8]), Stop> {
        let line_length = memchr::memchr(b'\r', self.rest).ok_or(Stop::Incomplete)?;
        let (&marker, line) = self.take(line_length)?.split_first().ok_or(Stop::Invalid("empty reply line"))?;
        Ok((marker, line))
    }

    fn list(&mut self, header: &[u8], depth: usize) -> Result<Vec<Reply>, Stop> {
        (0..length(header)?).map(|_| self.reply(depth + 1)).collect()
    }

    /// Takes `length` bytes and the line end after them.
    fn take(&mut self, length: usize) -> Result<&'a [u8], Stop> {
        let (taken, after) = self.rest.split_at_checked(length).ok_or(Stop::Incomplete)?;
        let (line_end, rest) = after.split_at_checked(2).ok_or(Stop::Incomplete)?;
        if line_end != b"\r\n" {
            return Err(Stop::Invalid("expected a line end"));
        }
        self.rest = rest;
        Ok(taken)
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn number<T: FromStr>(line: &[u8]) -> Result<T, Stop> {
    str::from_utf8(line).ok().and_then(|digits| digits.parse().ok()).ok_or(Stop::Invalid("invalid number"))
}

fn length(line: &[u8]) -> Result<usize, Stop> {
    parse_integer(line).and_then(|length| usize::try_from(length).ok()).ok_or(Stop::Invalid("invalid length"))
}
