//! openraft's log storage, over the ledger.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Instant;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{LogState, RaftLogReader};

use crate::ledger::{Ledger, Saved};
use crate::types::Types;

#[derive(Clone)]
pub struct Log(pub Arc<Ledger>);

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.0.saved().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.0.saved().vote.clone())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let saved = self.0.saved();
        let last = saved.entries.values().next_back().map(|entry| entry.log_id.clone());
        Ok(LogState { last_purged_log_id: saved.purged.clone(), last_log_id: last.or(saved.purged.clone()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        let vote = vote.clone();
        *self.0.voted_at.lock() = Some(Instant::now());
        self.0.promise(|saved| saved.vote = Some(vote)).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        let entries: Vec<_> = entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect();
        self.0.promise(|saved| saved.entries.extend(entries)).await?;
        flushed.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        let first_gone = last.map_or(0, |last| last.index + 1);
        self.0.promise(move |saved| saved.entries.retain(|&index, _| index < first_gone)).await
    }

    async fn purge(&mut self, last: LogIdOf<Types>) -> io::Result<()> {
        let purge = |saved: &mut Saved| {
            saved.entries.retain(|&index, _| index > last.index);
            saved.purged = Some(last);
        };
        self.0.update(purge).await
    }
}
