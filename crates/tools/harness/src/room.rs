//! Bounds the cells that the tests of one process run at once.
//!
//! Cells take a peer that is late by a second for a failed one. On a crowded machine every test would meet such faults by chance.

use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::{env, thread};

use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

/// One cell for each processor, unless `CELLMESH_TEST_CELLS` has another number.
static CELLS_MAX: LazyLock<usize> = LazyLock::new(|| match env::var("CELLMESH_TEST_CELLS") {
    Ok(count) => count.parse::<NonZeroUsize>().expect("CELLMESH_TEST_CELLS must be a number above 0").get(),
    Err(_) => thread::available_parallelism().map_or(1, NonZeroUsize::get),
});
static FREE: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*CELLS_MAX));

thread_local! {
    /// Each test has a thread of its own, so this is given back when the test ends.
    static TAKEN: Arc<OnceCell<SemaphorePermit<'static>>> = Arc::default();
}

/// Waits until this test may run so many cells. Only its first call waits, so no test holds room while it waits for more.
pub async fn room_for(cell_count: usize) {
    // A spawned task may run on any thread, and its test may have taken all the room.
    if tokio::task::try_id().is_none() {
        let take = async || FREE.acquire_many(cell_count.min(*CELLS_MAX) as u32).await.expect("it is never closed");
        TAKEN.with(Arc::clone).get_or_init(take).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_test_keeps_its_room_until_it_ends_and_never_waits_for_itself() {
        let gets_room = |cell_count| room_for(cell_count).now_or_never().is_some();
        let another_gets_room = move || thread::spawn(move || gets_room(1)).join().unwrap();
        let large = thread::spawn(move || [gets_room(usize::MAX), gets_room(1), another_gets_room()]);
        assert_eq!(large.join().unwrap(), [true, true, false]);
        assert!(another_gets_room());
    }
}
