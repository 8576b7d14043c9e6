//! Has a home read the keys of its next asks together, so that its thread goes on with other clients meanwhile.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_forward::Ask;
use cellmesh_replica::Loading;

use crate::work::{Executor, Work};

/// How many asks have their keys read at once.
const ASKS_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Preload {
    loading: Option<Arc<Loading>>,
    /// How many of the next asks it is for.
    count: usize,
}

impl Preload {
    /// Whether the next ask waits for the disk.
    pub fn must_wait<'a>(
        &mut self,
        asks: impl ExactSizeIterator<Item = &'a Ask<Work>>,
        executor: &Executor,
        waker: &Waker,
    ) -> bool {
        if self.count == 0 {
            let next = asks.take(ASKS_MAX);
            let keys = |ask: &Ask<Work>| if let Ask::Run(run) = ask { run.work.wanted() } else { Vec::new() };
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
