//! Reads requests without copying their arguments, and writes them.

use smallvec::SmallVec;

use crate::inline::split_words;
use crate::{ProtocolError, parse_integer, write_array_header, write_bulk};

/// A marker, a sign and 19 digits, with room to spare. A longer line holds no valid length.
const HEADER_BYTES_MAX: usize = 32;

/// A command's name and arguments. Short commands stay off the heap.
pub type Args<'a> = SmallVec<[&'a [u8]; 8]>;

/// How large a request may be. Each limit is checked from the request's headers, before its body arrives.
#[derive(Clone, Copy, Debug)]
pub struct RequestLimits {
    /// The number of arguments, the command's name included.
    pub args_max: usize,
    /// The length of one argument.
    pub arg_bytes_max: usize,
    /// The length of the whole request.
    pub request_bytes_max: usize,
    /// The length of a command typed as one line.
    pub inline_bytes_max: usize,
}

impl Default for RequestLimits {
    fn default() -> Self {
        Self { args_max: 1 << 21, arg_bytes_max: 128 << 20, request_bytes_max: 256 << 20, inline_bytes_max: 64 << 10 }
    }
}

/// One whole request.
#[derive(Debug, PartialEq, Eq)]
pub struct Request<'a> {
    /// The name and arguments. A blank line or an empty array has none, and gets no reply.
    pub args: Args<'a>,
    /// How many bytes of the input it took.
    pub length: usize,
}

/// Reads one connection's requests. It remembers how far it has checked a request that arrives in pieces, so the work
/// stays linear however the bytes are cut.
#[derive(Debug, Default)]
pub struct RequestParser {
    /// The limits on the next request.
    pub limits: RequestLimits,
    unfinished: Option<Progress>,
    inline_words: Vec<Vec<u8>>,
}

#[derive(Clone, Copy, Debug)]
struct Progress {
    offset: usize,
    args_left: usize,
}

impl RequestParser {
    /// A parser at the start of a stream.
    pub fn new(limits: RequestLimits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// The request at the start of `input`, if it is a whole and valid array, as [`write_request`] makes it.
    #[inline]
    pub fn parse_first(limits: RequestLimits, input: &[u8]) -> Option<Request<'_>> {
        input.starts_with(b"*").then(|| Self::new(limits).parse_array(input).ok()?)?
    }

    /// Forgets how far it has read, because the caller has taken that request by other means.
    pub fn restart(&mut self) {
        self.unfinished = None;
    }

    /// How long the unfinished request at the start of `input` is at least, by the headers that have come.
    pub fn announced_bytes(&self, input: &[u8]) -> Option<usize> {
        let offset = self.unfinished?.offset;
        let (length, header_length) = read_header(input.get(offset..)?, "").ok()?.unwrap_or_default();
        Some(offset + header_length + usize::try_from(length).ok()?)
    }

    /// Reads the request at the start of `input`. After `None`, call again with the same bytes and more.
    #[inline]
    pub fn parse<'a>(&'a mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, ProtocolError> {
        match input.first() {
            None => Ok(None),
            Some(b'*') => self.parse_array(input),
            Some(_) => self.parse_inline(input),
        }
    }

    #[inline]
    fn parse_array<'a>(&mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, ProtocolError> {
        if let Some(progress) = self.unfinished.take()
            && self.read_args(input, progress, |_| ())?.is_none()
        {
            return Ok(None);
        }
        let Some((count, offset)) = read_header(input, "invalid multibulk length")? else { return Ok(None) };
        let args_left = usize::try_from(count).unwrap_or(0);
        if args_left > self.limits.args_max {
            return Err(over_limit("invalid multibulk length", self.limits.args_max, "arguments"));
        }
        let mut args = Args::new();
        let end = self.read_args(input, Progress { offset, args_left }, |arg| args.push(arg))?;
        Ok(end.map(|length| Request { args, length }))
    }

    /// Returns where the request ends, or notes where to go on.
    #[inline]
    fn read_args<'a>(
        &mut self,
        input: &'a [u8],
        mut progress: Progress,
        mut on_arg: impl FnMut(&'a [u8]),
    ) -> Result<Option<usize>, ProtocolError> {
        while progress.args_left > 0 {
            let Some((arg, end)) = self.read_arg(input, progress.offset)? else {
                self.unfinished = Some(progress);
                return Ok(None);
            };
            on_arg(arg);
            progress = Progress { offset: end, args_left: progress.args_left - 1 };
        }
        Ok(Some(progress.offset))
    }

    #[inline]
    fn read_arg<'a>(&self, input: &'a [u8], offset: usize) -> Result<Option<(&'a [u8], usize)>, ProtocolError> {
        let rest = input.get(offset..).unwrap_or_default();
        if let Some(&marker) = rest.first().filter(|marker| **marker != b'$') {
            return Err(ProtocolError::new(format!("expected '$', got '{}'", marker.escape_ascii())));
        }
        let Some((length, header_length)) = read_header(rest, "invalid bulk length")? else { return Ok(None) };
        let length = usize::try_from(length).map_err(|_| ProtocolError::new("invalid bulk length"))?;
        if length > self.limits.arg_bytes_max {
            return Err(over_limit("invalid bulk length", self.limits.arg_bytes_max, "bytes"));
        }
        let end = offset + header_length + length + 2;
        if end > self.limits.request_bytes_max {
            return Err(over_limit("request too large", self.limits.request_bytes_max, "bytes"));
        }
        match input.get(offset + header_length..end) {
            None => Ok(None),
            Some([arg @ .., b'\r', b'\n']) => Ok(Some((arg, end))),
            Some(_) => Err(ProtocolError::new("a bulk string is longer than its stated length")),
        }
    }

    fn parse_inline(&mut self, input: &[u8]) -> Result<Option<Request<'_>>, ProtocolError> {
        let bytes_max = self.limits.inline_bytes_max;
        match memchr::memchr(b'\n', &input[..input.len().min(bytes_max)]) {
            None if input.len() >= bytes_max => Err(over_limit("too big inline request", bytes_max, "bytes")),
            None => Ok(None),
            Some(line_length) => {
                self.inline_words = split_words(&input[..line_length])?;
                if self.inline_words.first().is_some_and(|word| is_http(word)) {
                    return Err(ProtocolError::new("this port speaks RESP, not HTTP"));
                }
                let args = self.inline_words.iter().map(Vec::as_slice).collect();
                Ok(Some(Request { args, length: line_length + 1 }))
            }
        }
    }
}

/// A web page can have a browser post to a loopback port, and each line of the body would run as a command.
fn is_http(first_word: &[u8]) -> bool {
    first_word.eq_ignore_ascii_case(b"POST") || first_word.eq_ignore_ascii_case(b"Host:")
}

/// Reads a line such as `$12`, and returns its number and its length.
#[inline]
fn read_header(input: &[u8], complaint: &'static str) -> Result<Option<(i64, usize)>, ProtocolError> {
    let Some(line_end) = input.iter().take(HEADER_BYTES_MAX).position(|byte| *byte == b'\n') else {
        return if input.len() < HEADER_BYTES_MAX { Ok(None) } else { Err(ProtocolError::new(complaint)) };
    };
    match &input[..line_end] {
        [_, digits @ .., b'\r'] if let Some(number) = parse_integer(digits) => Ok(Some((number, line_end + 1))),
        _ => Err(ProtocolError::new(complaint)),
    }
}

#[cold]
fn over_limit(complaint: &str, limit: usize, unit: &str) -> ProtocolError {
    ProtocolError::new(format!("{complaint} (the limit is {limit} {unit})"))
}

/// Appends a request, as an array of bulk strings.
pub fn write_request(args: &[impl AsRef<[u8]>], out: &mut Vec<u8>) {
    write_array_header(args.len(), out);
    for arg in args {
        write_bulk(arg.as_ref(), out);
    }
}
