//! Bounds the memory that a peer's bytes take once they are decoded, which may be thousands of times their length.

use super::Malformed;

/// No batch unpacks to more bytes. A sender fills one to a megabyte or a few, and sends what is larger in pieces.
pub(super) const UNPACKED_BYTES_MAX: usize = 16 << 20;

/// Nor does one take more than this when decoded, beyond the weight that was announced for it.
const DECODED_BYTES_MAX: usize = 32 << 20;

pub(super) struct Meter {
    left_bytes: usize,
}

impl Meter {
    pub fn new(announced_weight: usize) -> Self {
        Self { left_bytes: announced_weight + DECODED_BYTES_MAX }
    }

    pub fn charge(&mut self, bytes: usize) -> Result<(), Malformed> {
        self.left_bytes = self.left_bytes.checked_sub(bytes).ok_or(Malformed("a batch takes too much memory"))?;
        Ok(())
    }
}
