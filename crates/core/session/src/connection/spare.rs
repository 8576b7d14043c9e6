//! Large buffers for replies, which the connections of a thread take in turns.
//!
//! An idle connection must hold little. But a new buffer for each batch would grow by copying, into memory that the system
//! has to provide and clear again.

use std::cell::RefCell;

use super::IDLE_BUFFER_BYTES_MAX;

const BUFFER_BYTES_MIN: usize = 64 << 10;
const BUFFER_BYTES_MAX: usize = 512 << 10;
/// What one thread keeps in all.
const KEPT_BYTES_MAX: usize = 2 << 20;

thread_local! {
    static SPARE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Makes room for so many more bytes.
#[inline]
pub(super) fn reserve(buffer: &mut Vec<u8>, bytes: usize) {
    let needed_bytes = buffer.len() + bytes;
    if needed_bytes > IDLE_BUFFER_BYTES_MAX && buffer.capacity() <= IDLE_BUFFER_BYTES_MAX {
        let mut large = SPARE.with_borrow_mut(Vec::pop).unwrap_or_default();
        large.reserve(needed_bytes.max(BUFFER_BYTES_MIN));
        large.extend_from_slice(buffer);
        *buffer = large;
    } else if needed_bytes > buffer.capacity() && needed_bytes <= IDLE_BUFFER_BYTES_MAX {
        buffer.reserve_exact(needed_bytes.next_power_of_two().max(64) - buffer.len());
    }
}

/// Takes an empty buffer away, if it is large.
#[inline]
pub(super) fn give_back(buffer: &mut Vec<u8>) {
    if buffer.capacity() > IDLE_BUFFER_BYTES_MAX {
        let large = std::mem::take(buffer);
        SPARE.with_borrow_mut(|spare| {
            let kept_bytes: usize = spare.iter().map(Vec::capacity).sum();
            let is_kept = large.capacity() <= BUFFER_BYTES_MAX && kept_bytes + large.capacity() <= KEPT_BYTES_MAX;
            spare.extend(is_kept.then_some(large));
        });
    }
}
