//! Transparent huge pages, for a cell that has become busy.
//!
//! A large cache is read at random, and small pages then cost a walk of the page tables for most lookups. In a small
//! process each huge page is 2 MiB that is mostly unused, so a cell starts without them.

const PURGE_KIB_MIN: std::ffi::c_long = 64;

/// Says whether memory that the process touches from now on may come in huge pages.
pub fn allow_huge_pages(allowed: bool) {
    // By default the allocator gives back only what would be a whole huge page.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, if allowed { 0 } else { PURGE_KIB_MIN });
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!allowed) {
        tracing::debug!(%error, "cannot switch huge pages");
    }
}
