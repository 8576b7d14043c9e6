//! One holder's part of the budget for clients' buffers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cellmesh_replica::Held;

use crate::Service;

/// It is given back when it is dropped.
pub(crate) struct Loan {
    service: Arc<Service>,
    held: Held,
}

impl Loan {
    pub fn new(service: Arc<Service>) -> Self {
        Self { service, held: Held::default() }
    }

    /// Makes it this large, and says whether all loans then fit the budget. One that shrinks always does.
    pub fn resize(&mut self, bytes: usize) -> bool {
        self.hold(Held { passing_bytes: 0, lasting_bytes: bytes }, 0)
    }

    /// The same where a part is replies that only have to leave, and where the budget may be passed by so much.
    pub fn hold(&mut self, held: Held, reserve_bytes: usize) -> bool {
        let Service { config, counts, executor, .. } = &*self.service;
        let earlier = std::mem::replace(&mut self.held, held);
        if held == earlier {
            return true;
        }
        executor.replica.note_buffers(earlier, held);
        let fits = held.lasting_bytes <= earlier.lasting_bytes
            || executor.replica.lasting_bytes() <= config.lasting_bytes_max + reserve_bytes;
        let (earlier, bytes) = (earlier.bytes(), held.bytes());
        // Wrapping, this also subtracts.
        let others = counts.buffered_bytes.fetch_add(bytes.wrapping_sub(earlier), Ordering::Relaxed) - earlier;
        bytes <= earlier || (fits && others + bytes <= config.buffered_bytes_max + reserve_bytes)
    }

    pub fn bytes(&self) -> usize {
        self.held.bytes()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.resize(0);
    }
}
