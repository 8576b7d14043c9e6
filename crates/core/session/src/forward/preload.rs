//! Has a home read the keys of its next asks together, so that its thread goes on with other clients meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use cellmesh_replica::Loading;

use super::wire::Ask;
use crate::work::Executor;

#[derive(Default)]
pub(super) struct Preload {
    loading: Option<Arc<Loading>>,
    /// How many of the next asks it is for.
    count: usize,
}

impl Preload {
    /// Whether the next ask waits for the disk.
    pub fn must_wait(&mut self, asks: &VecDeque<Ask>, executor: &Executor, waker: &Waker) -> bool {
        if self.count == 0 {
            let next = asks.iter().take(executor.config.answers_per_message_max);
            let keys = |ask: &Ask| if let Ask::Run { work, .. } = ask { work.wanted() } else { Vec::new() };
            self.count = next.len();
            self.loading = executor.replica.load(next.flat_map(keys).collect(), waker);
        }
        self.loading.as_ref().is_some_and(|loading| !loading.is_done())
    }

    pub fn note_taken(&mut self) {
        self.count = self.count.saturating_sub(1);
    }

    pub fn note_put_back(&mut self, count: usize) {
        self.count += count;
    }
}
