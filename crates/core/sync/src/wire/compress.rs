//! One zstd stream for each direction of a link, so that a small batch gains from the ones before it.
//!
//! A stream takes a few megabytes at each end. It opens with the first batch that is worth it, and an idle link
//! closes it.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use zstd::stream::raw::{self, Operation};

use super::column::Column;
use super::meter::UNPACKED_BYTES_MAX;
use super::{Effort, Malformed};

/// The stream looks back at most one megabyte.
const WINDOW_LOG: u32 = 20;

/// A batch below this size does not open a stream.
const WORTH_A_STREAM_BYTES: usize = 400;

/// A column from this size on gets a zstd block, and so entropy tables, of its own.
const WORTH_A_BLOCK_BYTES: usize = 200;

/// At a light effort, a batch from this size on is packed alone. That costs 2% more bytes, but saves time, and the
/// memory of a stream for each link in a storm.
const ALONE_BYTES: usize = 128 << 10;

/// When the lightest effort leaves more than this share of such a batch, so many of the next go as they are.
const LEFT_SHARE_MAX: f64 = 0.75;
const PLAIN_BATCHES: u8 = 15;

/// How a batch's bytes are packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Packing {
    /// Not at all. Any stream has ended.
    Plain,
    /// As the start of a new stream.
    Opening,
    /// As more of the open stream.
    Continuing,
    /// By themselves. Any stream stays open.
    Alone,
}

type Stream = zstd::Encoder<'static, Vec<u8>>;

#[derive(Default)]
pub(crate) struct Compressor {
    stream: Option<(Effort, Stream)>,
    plain_batches_left: u8,
    /// Whether the next batch holds new writes, and no part of a sweep.
    pub is_for_window: bool,
}

impl Compressor {
    pub fn is_open(&self) -> bool {
        self.stream.is_some()
    }

    /// Frees the stream. The next small batch tells the other end.
    pub fn close(&mut self) {
        self.stream = None;
    }

    /// Packs the columns end to end. A change of effort starts a new stream.
    pub fn pack(&mut self, columns: &[Column], effort: Effort) -> (Packing, Vec<u8>) {
        self.try_pack(columns, effort).expect("compressing in memory fails only when memory does")
    }

    fn try_pack(&mut self, columns: &[Column], effort: Effort) -> io::Result<(Packing, Vec<u8>)> {
        let bytes: usize = columns.iter().map(|column| column.0.len()).sum();
        let plain = || Ok((Packing::Plain, Vec::from_iter(columns.iter().map(|column| &column.0[..])).concat()));
        // On a link with room, a window's few bytes are not worth a stream whose tables are cold each time.
        let stays_plain = if bytes < ALONE_BYTES { self.is_for_window } else { self.plain_batches_left > 0 };
        if effort == Effort::Lightest && stays_plain {
            (self.stream, self.plain_batches_left) = (None, self.plain_batches_left.saturating_sub(1));
            return plain();
        }
        if effort <= Effort::Light && bytes >= ALONE_BYTES {
            self.stream.take_if(|(open_effort, _)| *open_effort != effort);
            let mut alone = open(effort, Vec::with_capacity(bytes))?;
            alone.window_log(WINDOW_LOG)?;
            alone.set_pledged_src_size(Some(bytes as u64))?;
            write_columns(&mut alone, columns)?;
            let packed = alone.finish()?;
            let is_in_vain = packed.len() as f64 > bytes as f64 * LEFT_SHARE_MAX;
            self.plain_batches_left = if is_in_vain { PLAIN_BATCHES } else { 0 };
            return Ok((Packing::Alone, packed));
        }
        let small = bytes < WORTH_A_STREAM_BYTES;
        let (packing, stream) = match &mut self.stream {
            Some((open_effort, stream)) if small || *open_effort == effort => (Packing::Continuing, stream),
            None if small => return plain(),
            slot => (Packing::Opening, &mut slot.insert((effort, open(effort, Vec::new())?)).1),
        };
        write_columns(stream, columns)?;
        stream.flush()?;
        Ok((packing, std::mem::take(stream.get_mut())))
    }
}

fn open(effort: Effort, out: Vec<u8>) -> io::Result<Stream> {
    let mut stream = zstd::Encoder::new(out, zstd::DEFAULT_COMPRESSION_LEVEL)?;
    stream.window_log(WINDOW_LOG)?;
    effort.parameters().iter().try_for_each(|parameter| stream.set_parameter(*parameter))?;
    Ok(stream)
}

fn write_columns(stream: &mut Stream, columns: &[Column]) -> io::Result<()> {
    let mut block_bytes = 0;
    for Column(bytes) in columns {
        if bytes.len() >= WORTH_A_BLOCK_BYTES || block_bytes >= WORTH_A_BLOCK_BYTES {
            stream.flush()?;
            block_bytes = 0;
        }
        stream.write_all(bytes)?;
        block_bytes += bytes.len();
    }
    Ok(())
}

#[derive(Default)]
pub(crate) struct Decompressor {
    stream: Option<raw::Decoder<'static>>,
}

impl Decompressor {
    pub fn unpack(&mut self, packing: Packing, packed: &[u8]) -> Result<Vec<u8>, Malformed> {
        let damaged = |_| Malformed("a batch does not decompress");
        let open = || {
            let mut stream = raw::Decoder::new()?;
            stream.set_parameter(raw::DParameter::WindowLogMax(WINDOW_LOG)).map(|()| stream)
        };
        let stream = match packing {
            Packing::Plain => {
                self.stream = None;
                return Ok(packed.to_vec());
            }
            Packing::Opening => self.stream.insert(open().map_err(damaged)?),
            Packing::Alone => &mut open().map_err(damaged)?,
            Packing::Continuing => self.stream.as_mut().ok_or(Malformed("a batch continues no stream"))?,
        };
        // With room for all of a batch that stands alone, zstd needs no window beside it.
        let told_bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten().unwrap_or(0);
        let room_bytes =
            (told_bytes.min(1 << WINDOW_LOG << 1) as usize).max(4 * packed.len()).min(UNPACKED_BYTES_MAX) + 1;
        let (mut input, mut unpacked) = (raw::InBuffer::around(packed), Vec::with_capacity(room_bytes));
        // A full buffer may hide more output, even when all the input is read.
        while input.pos() < packed.len() || unpacked.len() == unpacked.capacity() {
            if unpacked.len() >= UNPACKED_BYTES_MAX {
                return Err(Malformed("a batch is too large"));
            }
            if unpacked.len() == unpacked.capacity() {
                unpacked.reserve_exact(unpacked.len().min(UNPACKED_BYTES_MAX - unpacked.len()));
            }
            let filled = unpacked.len();
            stream.run(&mut input, &mut raw::OutBuffer::around_pos(&mut unpacked, filled)).map_err(damaged)?;
        }
        Ok(unpacked)
    }
}
