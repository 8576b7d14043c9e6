//! The group commit: all that is pending becomes one block, with one write and one sync.

use std::sync::atomic::Ordering;

use super::segments::Open;
use super::tail::Commit;
use crate::{Event, Refusal, Replica, StorageError};

/// The state of the one caller that writes to the device.
#[derive(Default)]
pub(crate) struct LogWriter {
    pub open: Option<Open>,
    /// A commit that found the disk full.
    waiting: Option<Commit>,
}

impl Replica {
    /// Writes and syncs all pending entries as one block, and returns whether there were any.
    ///
    /// Entries that arrive meanwhile make up the next block, so the commit groups itself with no timer. After
    /// [`Refusal::DiskFull`] the entries are kept for the next call.
    pub fn write_log(&self) -> Result<bool, Refusal> {
        let mut writer = self.log_writer.lock();
        self.health.check_not_stopped()?;
        let waiting = writer.waiting.take();
        let retried = self.write_commit(&mut writer, waiting)?;
        let commit = self.gather().take_commit();
        Ok(self.write_commit(&mut writer, commit)? || retried)
    }

    fn write_commit(&self, writer: &mut LogWriter, commit: Option<Commit>) -> Result<bool, Refusal> {
        let Some(mut commit) = commit else { return Ok(false) };
        let overflowed = match self.segments.append(&mut writer.open, &mut commit.block) {
            Ok(overflowed) => overflowed,
            Err(error) => {
                writer.waiting = (error == StorageError::Full).then_some(commit);
                return Err(self.health.write_failed(error));
            }
        };
        let lsn = commit.block.last;
        self.synced_commits.lock().push(commit);
        self.synced.store(lsn.0, Ordering::Release);
        self.health.announce(Event::Synced(lsn));
        if overflowed {
            self.health.announce(Event::SpareNeeded);
            if self.is_trim_due() {
                self.health.announce(Event::TrimDue);
            }
        }
        Ok(true)
    }
}
