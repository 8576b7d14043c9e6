//! Tells a copy of a folder from the original, by an empty file that is never written.
//!
//! No copy can keep that file's inode and change time. But a new owner or mode moves the change time too, so the first
//! one is kept as the time of modification. A copy can keep that, so it counts only while the file has a *seal*: a block
//! that is reserved beyond its end, which no copy gets, and which writing over the file frees.
//!
//! A tool such as rsync leaves that file alone when it puts a copy back. So the kept time is mixed with a mark of a file that it must replace.
//! If it writes over that one instead, it sets its time and its length. So that one has a seal too, and the first seal is made
//! twice as long to say so. Either trace breaks the first seal.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use cellmesh_durable::sync_name;
use rustix::fs::{FallocateFlags, fallocate};

/// More than a file system gives an empty file for its attributes.
const SEAL_BYTES: u64 = 64 << 10;

/// Longer than it takes to give each file of a folder a new owner or mode.
const SWEEP_SECONDS_MAX: i64 = 60;

/// The number of the file at this path, which is made if it is missing. `changing` is a file that each write changes, and that
/// the cell never replaces.
pub(crate) fn of(path: &Path, changing: &Path) -> io::Result<u64> {
    let file = File::options().create(true).append(true).open(path)?;
    let (found, mark) = (file.metadata()?, mark_of(changing));
    if !(vouches(&found) && has_seal(changing)) && can_seal_beside(path).unwrap_or(false) {
        let bytes = if seal_changing(changing).is_ok() { 2 * SEAL_BYTES } else { SEAL_BYTES };
        if reserved_bytes(&found) < bytes {
            // Without a seal the change time serves.
            _ = seal(&file, bytes, time_ns(&found, mark) ^ mark);
        }
    }
    // If this fails, only a loss of power makes the folder pass for a copy. With no number it would at once.
    _ = file.sync_all().and_then(|()| sync_name(path));
    file.metadata().map(|file| file.ino().rotate_left(32) ^ time_ns(&file, mark))
}

/// Gives the file at this path a new number, if `changing` has lost its seal, or has been given an old time while this was left alone.
///
/// A new owner or mode for the folder touches both. Call it before `changing` is written again.
pub(crate) fn renew_if_overwritten(path: &Path, changing: &Path) -> io::Result<()> {
    let (Ok(own), Ok(other)) = (path.metadata(), changing.metadata()) else { return Ok(()) };
    let times =
        [(own.ctime(), own.ctime_nsec()), (other.mtime(), other.mtime_nsec()), (other.ctime(), other.ctime_nsec())];
    // The cell empties it if it is unreadable.
    let is_overwritten = is_backdated(times) || (vouches(&own) && other.len() > 0 && !has_seal(changing));
    if is_overwritten { File::options().write(true).open(path)?.set_len(0) } else { Ok(()) }
}

/// Takes the change time of the file that is never written, and the other's times of modification and change.
fn is_backdated([touched_at, written_at, changed_at]: [(i64, i64); 3]) -> bool {
    changed_at.0 > written_at.0 + 1 && (touched_at <= written_at || touched_at.0 + SWEEP_SECONDS_MAX < changed_at.0)
}

/// Changes if the file is replaced. It has few enough bits to leave a time plausible.
fn mark_of(path: &Path) -> u64 {
    let Ok(file) = path.metadata() else { return 0 };
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    u64::from(file.ino() as u32 ^ born.as_nanos() as u32)
}

fn time_ns(file: &Metadata, mark: u64) -> u64 {
    let join = |seconds: i64, nanos: i64| (seconds as u64).wrapping_mul(1_000_000_000).wrapping_add(nanos as u64);
    if is_sealed(file) { join(file.mtime(), file.mtime_nsec()) ^ mark } else { join(file.ctime(), file.ctime_nsec()) }
}

fn seal(file: &File, bytes: u64, time_ns: u64) -> io::Result<()> {
    // This sets the time of modification, also if it fails, so it comes first.
    let reserved = fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes);
    if is_sealed(&file.metadata()?) {
        file.set_modified(UNIX_EPOCH + Duration::from_nanos(time_ns))?;
    }
    Ok(reserved?)
}

/// The seal leaves the file room to grow, and is on disk before the other file vouches for it.
fn seal_changing(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    fallocate(&file, FallocateFlags::KEEP_SIZE, 0, 2 * SEAL_BYTES)?;
    file.sync_all()
}

fn reserved_bytes(file: &Metadata) -> u64 {
    (file.blocks() * 512).saturating_sub(file.len())
}

fn has_seal(changing: &Path) -> bool {
    changing.metadata().is_ok_and(|file| reserved_bytes(&file) >= SEAL_BYTES)
}

fn is_sealed(file: &Metadata) -> bool {
    file.len() == 0 && reserved_bytes(file) >= SEAL_BYTES
}

/// Whether the changing file has been given a seal. Releases up to 0.7 gave it none.
fn vouches(file: &Metadata) -> bool {
    file.len() == 0 && reserved_bytes(file) >= 2 * SEAL_BYTES
}

/// Whether this file system has seals that keep a time exactly, and breaks them.
fn can_seal_beside(path: &Path) -> io::Result<bool> {
    const TIME_NS: u64 = 1_000_000_001;
    let trial = tempfile::tempfile_in(path.parent().unwrap_or(path))?;
    seal(&trial, SEAL_BYTES, TIME_NS)?;
    let was_sealed = time_ns(&trial.metadata()?, 0) == TIME_NS;
    trial.set_len(0)?;
    Ok(was_sealed && !is_sealed(&trial.metadata()?))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Leaves the length alone, as the cell does.
    fn write_into(path: &Path, text: &str) -> io::Result<()> {
        File::options().write(true).open(path)?.write_all_at(text.as_bytes(), 0)
    }

    #[test]
    fn a_copy_that_takes_back_a_new_mode_shows_also_in_a_folder_of_0_7() -> io::Result<()> {
        for (is_of_0_7, is_overwritten) in [(false, false), (false, true), (true, false), (true, true)] {
            let folder = tempfile::tempdir()?;
            let [place, changing] = ["place", "changing"].map(|name| folder.path().join(name));
            fs::write(&changing, "first")?;
            let mut numbers = Vec::new();
            if is_of_0_7 && can_seal_beside(&place)? {
                let file = File::create(&place)?;
                seal(&file, SEAL_BYTES, 1_000_000_001)?;
                numbers.push(file.metadata()?.ino().rotate_left(32) ^ 1_000_000_001 ^ mark_of(&changing));
            }
            for _ in 0..2 {
                renew_if_overwritten(&place, &changing)?;
                numbers.push(of(&place, &changing)?);
                write_into(&changing, "later")?;
            }
            assert!(numbers.iter().all(|number| *number == numbers[0]), "{numbers:?}");
            // A file's times may be as coarse as this.
            std::thread::sleep(Duration::from_millis(20));
            if is_overwritten {
                // This is what `rsync --inplace` does.
                write_into(&changing, "first")?;
                File::options().write(true).open(&changing)?.set_len(5)?;
            }
            let mode = changing.metadata()?.permissions();
            [&place, &changing].into_iter().try_for_each(|path| fs::set_permissions(path, mode.clone()))?;
            renew_if_overwritten(&place, &changing)?;
            assert_eq!(of(&place, &changing)? != numbers[0], is_overwritten || !can_seal_beside(&place)?);
        }
        Ok(())
    }

    #[test]
    fn a_copy_that_is_written_into_the_changing_file_gives_a_new_number_and_a_new_mode_does_not() -> io::Result<()> {
        for is_overwritten in [true, false] {
            let folder = tempfile::tempdir()?;
            let [place, changing] = ["place", "changing"].map(|name| folder.path().join(name));
            fs::write(&changing, "first")?;
            let before = of(&place, &changing)?;
            write_into(&changing, "older")?;
            let older = changing.metadata()?;
            std::thread::sleep(Duration::from_millis(2100));
            if is_overwritten {
                write_into(&changing, "older")?;
                File::options().write(true).open(&changing)?.set_modified(older.modified()?)?;
            } else {
                [&place, &changing].into_iter().try_for_each(|path| fs::set_permissions(path, older.permissions()))?;
            }
            renew_if_overwritten(&place, &changing)?;
            assert_eq!(of(&place, &changing)? != before, is_overwritten || !can_seal_beside(&place)?);
        }
        Ok(())
    }

    #[test]
    fn a_copy_that_is_put_back_long_after_a_new_mode_shows_too() {
        assert!(is_backdated([(2000, 0), (1000, 0), (3000, 0)]));
        assert!(!is_backdated([(2000, 0), (1000, 0), (2005, 0)]));
    }

    #[test]
    fn a_file_of_an_earlier_release_keeps_its_number_until_the_changing_file_is_replaced() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let [place, changing, older] = ["place", "changing", "older"].map(|name| folder.path().join(name));
        [&place, &changing, &older].into_iter().try_for_each(|path| fs::write(path, ""))?;
        let file = place.metadata()?;
        let earlier = file.ino().rotate_left(32) ^ (file.ctime() * 1_000_000_000 + file.ctime_nsec()) as u64;
        // A file's times may be as coarse as this.
        std::thread::sleep(Duration::from_millis(20));
        assert_eq!(of(&place, &changing)?, earlier);
        fs::write(&changing, "more")?;
        assert_eq!(of(&place, &changing)?, earlier);
        fs::rename(older, &changing)?;
        assert_eq!(of(&place, &changing)? != earlier, can_seal_beside(&place)?);
        Ok(())
    }
}
