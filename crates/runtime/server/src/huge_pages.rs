//! Transparent huge pages, for a cell that has become busy.
//!
//! A large cache is read at random, and small pages then cost a walk of the page tables for most lookups. In a small
//! process each huge page is 2 MiB that is mostly unused, so a cell starts without them.
//!
//! The program's code is another matter. All cells on a machine share it, and a request on a quiet cell finds each of its pages cold.

use std::ops::Range;

const PURGE_KIB_MIN: std::ffi::c_long = 64;
/// Linux has it from 6.1 on.
const MADV_COLLAPSE: std::ffi::c_int = 25;

/// Says whether memory that the process touches from now on may come in huge pages.
pub fn allow_huge_pages(allowed: bool) {
    // By default the allocator gives back only what would be a whole huge page.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, if allowed { 0 } else { PURGE_KIB_MIN });
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!allowed) {
        tracing::debug!(%error, "cannot switch huge pages");
    }
}

/// Maps the program's code and constants in huge pages, if the kernel can. All of them then count as resident.
///
/// Call it before any thread starts, since it allows huge pages for a moment.
#[expect(unsafe_code, reason = "rustix does not know this advice")]
pub fn map_code_in_huge_pages() {
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let program = std::env::current_exe().unwrap_or_default();
    let ranges = Vec::from_iter(mappings.lines().filter_map(|line| read_only_range(line, program.to_str()?)));
    allow_huge_pages(true);
    for Range { start, end } in ranges {
        // SAFETY: the advice changes neither the content of the pages nor the rights to them.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(start), end - start, MADV_COLLAPSE) };
    }
    allow_huge_pages(false);
}

/// The addresses in a line of the process's mappings, if they are of this file and cannot be written.
fn read_only_range(line: &str, file: &str) -> Option<Range<usize>> {
    let (range, rest) = line.split_once(' ').filter(|(_, rest)| rest.starts_with("r-"))?;
    let (start, end) = range.split_once('-').filter(|_| rest.find('/').is_some_and(|at| rest[at..] == *file))?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_read_only_mappings_are_chosen() {
        let range =
            |rights, file| read_only_range(&format!("1000-3000 {rights} 0000 fe:00 17    {file}"), "/my bin/cell");
        assert_eq!([range("r-xp", "/my bin/cell"), range("r--p", "/my bin/cell")], [const { Some(0x1000..0x3000) }; 2]);
        assert_eq!(
            [range("rw-p", "/my bin/cell"), range("r-xp", "/old/my bin/cell"), range("r-xp", "")],
            [const { None }; 3]
        );
    }
}
