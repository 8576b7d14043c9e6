//! How a cell is to run.

use cellmesh_settings::CellFolder;

/// What the command line says about one cell.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folder that `provision` wrote.
    pub folder: CellFolder,
    /// The runtime's worker threads, by which drivers size their own pools.
    pub threads: usize,
    /// What caches and buffers may take in all.
    pub memory_bytes: u64,
    /// Whether to serve ranges that damage took data from, without waiting for another replica to refill them.
    pub accept_data_loss: bool,
    /// Whether it has replaced its own process. It then waits for its folder, which a backup may have taken meanwhile.
    pub is_started_again: bool,
}

impl Options {
    /// The least `memory_bytes`.
    pub const MEMORY_BYTES_MIN: u64 = cellmesh_replica::MemoryLimit::BYTES_MIN;
}
