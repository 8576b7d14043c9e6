//! One holder's part of the budget for clients' buffers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::Service;

/// It is given back when it is dropped.
pub(crate) struct Loan {
    service: Arc<Service>,
    bytes: usize,
}

impl Loan {
    pub fn new(service: Arc<Service>) -> Self {
        Self { service, bytes: 0 }
    }

    /// Makes it this large, and says whether all loans then fit the budget. One that shrinks always does.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Service { config, counts, executor, .. } = &*self.service;
        let earlier = std::mem::replace(&mut self.bytes, bytes);
        if bytes == earlier {
            return true;
        }
        executor.replica.note_buffers(earlier, bytes);
        // Wrapping, this also subtracts.
        let others = counts.buffered_bytes.fetch_add(bytes.wrapping_sub(earlier), Ordering::Relaxed) - earlier;
        bytes < earlier || others + bytes <= config.buffered_bytes_max
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.resize(0);
    }
}
