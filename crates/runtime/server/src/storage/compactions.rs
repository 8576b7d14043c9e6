//! What the store's compactions may take of the machine.

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// A cell runs one flush or compaction at a time for each so much of its memory.
pub(super) const MEMORY_BYTES_PER_JOB: usize = 128 << 20;
/// On a full machine each gets a sixth of a normal thread's share. With less, a thread that loses its processor would keep the
/// store's locks from commands for too long.
const ADDED_NICENESS: i32 = 8;

/// Lowers the priority of the threads that compact, which RocksDB starts with the store. Without `/proc` they keep theirs.
pub(super) fn make_way_for_clients() {
    let niceness = getpriority_process(None).unwrap_or(0) + ADDED_NICENESS;
    compacting_threads().for_each(|thread| _ = setpriority_process(Some(thread), niceness));
}

fn compacting_threads() -> impl Iterator<Item = Pid> {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads
        .filter(|thread| std::fs::read(thread.path().join("comm")).is_ok_and(|name| name.starts_with(b"rocksdb:low")))
        .filter_map(|thread| Pid::from_raw(thread.file_name().to_str()?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rocksdb_still_starts_and_names_its_threads_so_that_they_make_way() {
        let folder = tempfile::tempdir().unwrap();
        let actor = cellmesh_crdt::Actor(1);
        let _disk = cellmesh_disk::Disk::open(folder.path(), &Default::default(), &Default::default(), actor).unwrap();
        make_way_for_clients();
        let least = compacting_threads().map(|thread| getpriority_process(Some(thread)).unwrap()).min();
        assert_eq!(least, Some(19.min(getpriority_process(None).unwrap() + ADDED_NICENESS)));
    }
}
