//! The cell's own sound writes that a repair of damage has given up, and that no other cell has, as keys that can be exported.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use cellmesh_crdt::{Blob, Border, CellId, Dot, KeyDelta, Knowledge, RING};
use cellmesh_disk::Remains;
use cellmesh_replica::Access;
use cellmesh_resp::Reply;
use cellmesh_types::Merged;

use crate::archive::read_command;
use crate::{Clock, Storage, unsent};

const FILE: &str = "given-up.jsonl";
/// About how much of them is in memory at once.
const PAGE_BYTES: usize = 8 << 20;

/// Those in one folder that damage has left.
pub struct GivenUp {
    remains: Remains,
    cell: CellId,
    /// What the cell had after its repair, and what others had confirmed.
    kept: Knowledge,
    storage: Storage,
    clock: Clock,
    page_count: Option<u64>,
    page: BTreeMap<Blob, KeyDelta>,
    last: Option<(Blob, Merged)>,
}

impl GivenUp {
    /// One for each such folder that has no file of them yet. It must come before the first merge.
    pub(crate) fn find(data: &Path, cell: &CellId, storage: &Storage, clock: Clock) -> Result<Vec<Self>> {
        let unread = Remains::within(data)?.into_iter().filter(|remains| !remains.folder.join(FILE).exists());
        let open = |remains| {
            let mut kept = storage.replica().latest(&RING).0;
            kept.join(&unsent::copied(storage.replica())?.unwrap_or_default());
            let (cell, storage) = (cell.clone(), storage.clone());
            Ok(Self { remains, cell, kept, storage, clock, page_count: None, page: BTreeMap::new(), last: None })
        };
        unread.map(open).collect()
    }

    /// Where they are to be written.
    pub fn path(&self) -> PathBuf {
        self.remains.folder.join(FILE)
    }

    fn for_each(&self, mut visit: impl FnMut(KeyDelta)) -> Result<()> {
        Ok(self.remains.read(&mut |delta, dots| {
            let kept = self.kept.least(&Border::around(delta.position..=delta.position));
            if dots.iter().any(|dot: &Dot| dot.actor.is_of(&self.cell) && !kept.has(*dot)) {
                visit(delta);
            }
            Ok(())
        })?)
    }

    /// Reads a page, from 0 on. Returns its keys, and the next one's number.
    pub fn turn_to(&mut self, number: u64) -> Result<(Vec<Blob>, Option<u64>)> {
        if self.page_count.is_none() {
            let mut bytes = 0;
            self.for_each(|delta| bytes += delta.content_bytes() + size_of::<KeyDelta>())?;
            self.page_count = Some((bytes / PAGE_BYTES + 1) as u64);
        }
        let (count, mut page) = (self.page_count.unwrap_or(1), BTreeMap::<Blob, KeyDelta>::new());
        self.for_each(|delta| match page.get_mut(&delta.key) {
            _ if delta.position.0 % count != number => {}
            Some(earlier) => earlier.absorb(delta),
            None => _ = page.insert(delta.key.clone(), delta),
        })?;
        self.page = page;
        Ok((self.page.keys().cloned().collect(), Some(number + 1).filter(|next| *next < count)))
    }

    /// Runs a data command that only reads, on a key of that page as its writes would have left it.
    pub fn read(&mut self, arguments: &[&[u8]]) -> Result<Reply> {
        let name = Blob::from(arguments[1]);
        let earlier = self.last.take().filter(|(last, _)| *last == name);
        let (_, key) = self.last.insert(earlier.unwrap_or_else(|| {
            let (change, replica) = (&self.page[&name], self.storage.replica());
            let over_stored = replica
                .execute(&[&name], Access::Relay, self.clock.now(), |keys, _| Merged::changed(Some(keys[0]), change));
            (name.clone(), over_stored.map_or_else(|_| Merged::changed(None, change), |executed| executed.value))
        }));
        Ok(read_command(arguments)?.run(arguments, &mut [key.key()]))
    }
}
