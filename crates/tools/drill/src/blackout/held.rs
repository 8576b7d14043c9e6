//! The keys that a dark cell holds and nobody changes. They lie among the mix's keys, in the cell's own tag.
//!
//! Their values follow from their names, so the oracle need not know them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use cellmesh_harness::{Command, Findings, ReplyExt, command, render};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::Drill;
use crate::mix::Tag;

/// The keys in one command, and in one connection's turn.
const COMMAND_KEYS: usize = 500;
const TURN_KEYS: u64 = 20_000;
const TURNS_AT_ONCE: usize = 8;

fn value(name: &str) -> String {
    format!("{:032x}", xxh3_128(name.as_bytes()))
}

impl Drill {
    /// Writes them at their cells.
    pub(super) async fn write_held_keys(self: &Arc<Self>) -> Result<()> {
        let count = self.options.held_keys();
        let start = |(first, cell): (u64, u16)| {
            self.progress.set_message(format!("{first} of {count} held keys"));
            tokio::spawn(Arc::clone(self).write_held(cell, first..count.min(first + TURN_KEYS)))
        };
        let turns = (0..count).step_by(TURN_KEYS as usize).cartesian_product(self.options.dark_cells());
        let ended: Vec<_> = stream::iter(turns).map(start).buffer_unordered(TURNS_AT_ONCE).try_collect().await?;
        ended.into_iter().collect()
    }

    async fn write_held(self: Arc<Self>, cell: u16, numbers: Range<u64>) -> Result<()> {
        let mut client = self.cluster.connect(&self.names[usize::from(cell)]).await?;
        let names = numbers.map(|number| format!("{}{number}", self.held_prefix(cell))).collect_vec();
        for names in names.chunks(COMMAND_KEYS) {
            client
                .run(names.iter().fold(Command::from("MSET"), |command, name| command.with(name).with(value(name))))
                .await?;
        }
        Ok(())
    }

    fn held_prefix(&self, cell: u16) -> String {
        format!("{}:held:", Tag::Own(cell - self.options.core))
    }

    /// Reads every copy of each, and counts them.
    pub(super) async fn check_held_keys(self: &Arc<Self>) -> Result<Findings> {
        let (count, mut wrong) = (self.options.held_keys(), Findings::default());
        for dark in self.options.dark_cells().filter(|_| count > 0) {
            let check = |cell| tokio::spawn(Arc::clone(self).check_held(cell, self.held_prefix(dark)));
            let mut counts = Vec::new();
            for checked in try_join_all((0..self.options.core).chain([dark]).map(check)).await? {
                let (count, findings) = checked?;
                counts.push(count);
                wrong.absorb(findings);
            }
            if counts.pop() != Some(count) || counts.iter().sum::<u64>() < count * self.options.copy_count() as u64 {
                wrong.add(format_args!("some copies of {}* are missing", self.held_prefix(dark)));
            }
        }
        Ok(wrong)
    }

    /// Reads the keys with this prefix that the cell stores, in the order of its disk. Returns how many there are.
    async fn check_held(self: Arc<Self>, cell: u16, prefix: String) -> Result<(u64, Findings)> {
        let cell = &self.names[usize::from(cell)];
        let (mut client, mut cursor) = (self.cluster.connect_local(cell).await?, "0".to_owned());
        let (mut count, mut wrong) = (0, Findings::default());
        loop {
            let page = client
                .run(command!["MESH", "SCAN", cursor, "MATCH", format!("{prefix}*"), "COUNT", COMMAND_KEYS])
                .await?;
            let [next, names] = page.elements()? else { bail!("MESH SCAN gave {page:?}") };
            let names: Vec<_> = names.elements()?.iter().map(ReplyExt::text).try_collect()?;
            if !names.is_empty() {
                let values = client.run(names.iter().fold(Command::from("MGET"), Command::with)).await?;
                for (name, shown) in names.iter().zip_eq(values.elements()?) {
                    if shown.text().ok() != Some(&value(name)) {
                        wrong.add(format_args!("at {cell}: {name} is {}", render(shown)));
                    }
                }
            }
            (count, cursor) = (count + names.len() as u64, next.text()?.to_owned());
            if cursor == "0" {
                return Ok((count, wrong));
            }
        }
    }
}
