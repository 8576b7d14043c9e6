//! Keys that nobody changes. Their values follow from their names, so the oracle need not know them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use cellmesh_harness::{Client, Command, Findings, ReplyExt, command, render};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::cells::Cells;
use crate::mix::{SHELF_KEYS, Tag};

/// The keys in one command, and in one connection's turn.
const COMMAND_KEYS: usize = 500;
const TURN_KEYS: u64 = 20_000;
const TURNS_AT_ONCE: usize = 8;

/// The value of a key on a shelf: up to 8 digits.
pub fn shelf_value(name: &str) -> i64 {
    (xxh3_64(name.as_bytes()) % 100_000_000) as i64
}

/// Some numbered keys under one tag.
#[derive(Clone)]
pub struct Held {
    pub prefix: String,
    numbers: Range<u64>,
    value: fn(&str) -> String,
}

impl Held {
    /// Keys among the mix's, in a field cell's own tag.
    pub fn at_field(tag: Tag, count: u64) -> Self {
        let value = |name: &str| format!("{:032x}", xxh3_128(name.as_bytes()));
        Self { prefix: format!("{tag}:held:"), numbers: 0..count, value }
    }

    pub fn shelf(shelf: u32) -> Self {
        let value = |name: &str| shelf_value(name).to_string();
        Self { prefix: format!("{}:stock:", Tag::Shelf(shelf)), numbers: 0..SHELF_KEYS, value }
    }

    pub async fn write(&self, client: &mut Client) -> Result<()> {
        let names = self.numbers.clone().map(|number| format!("{}{number}", self.prefix)).collect_vec();
        let add = |command: Command, name: &String| command.with(name).with((self.value)(name));
        for names in names.chunks(COMMAND_KEYS) {
            client.run(names.iter().fold(Command::from("MSET"), add)).await?;
        }
        Ok(())
    }

    /// Reads the keys at each of `replicas`. Returns how many each stores, and what was wrong.
    pub async fn check(&self, cells: &Arc<Cells>, replicas: impl Iterator<Item = u16>) -> Result<(Vec<u64>, Findings)> {
        let check = |cell| {
            let (held, cells) = (self.clone(), Arc::clone(cells));
            tokio::spawn(async move {
                // A wrong value counts even if its connection then breaks, and the keys are read again.
                let wrong = Mutex::default();
                let count =
                    cells.cluster.wait_for("a replica to answer", || held.check_at(&cells, cell, &wrong)).await?;
                anyhow::Ok((count, wrong.into_inner()))
            })
        };
        let (mut counts, mut wrong) = (Vec::new(), Findings::default());
        for checked in try_join_all(replicas.map(check)).await? {
            let (count, findings) = checked?;
            counts.push(count);
            wrong.absorb(findings);
        }
        Ok((counts, wrong))
    }

    /// Reads the keys that the cell stores, in the order of its disk, and counts them.
    async fn check_at(&self, cells: &Cells, cell: u16, wrong: &Mutex<Findings>) -> Result<u64> {
        let (mut client, mut cursor) = (cells.connect_local(cell).await?, "0".to_owned());
        let (mut count, pattern) = (0, format!("{}*", self.prefix));
        loop {
            let page = client.run(command!["MESH", "SCAN", cursor, "MATCH", pattern, "COUNT", COMMAND_KEYS]).await?;
            let [next, names] = page.elements()? else { bail!("MESH SCAN gave {page:?}") };
            let names: Vec<_> = names.elements()?.iter().map(ReplyExt::text).try_collect()?;
            if !names.is_empty() {
                let values = client.run(names.iter().fold(Command::from("MGET"), Command::with)).await?;
                for (name, shown) in names.iter().zip_eq(values.elements()?) {
                    if shown.text().ok() != Some(&(self.value)(name)) {
                        wrong.lock().add(format_args!("at {}: {name} is {}", cells.name(cell), render(shown)));
                    }
                }
            }
            (count, cursor) = (count + names.len() as u64, next.text()?.to_owned());
            if cursor == "0" {
                return Ok(count);
            }
        }
    }
}

/// Writes `count` keys at each of these field cells.
pub async fn write_at_fields(cells: &Arc<Cells>, fields: Range<u16>, count: u64) -> Result<()> {
    let start = |(first, cell): (u64, u16)| {
        cells.progress.set_message(format!("{first} of {count} held keys"));
        let held = Held { numbers: first..count.min(first + TURN_KEYS), ..Held::at_field(cells.tags(cell)[0], count) };
        let cells = Arc::clone(cells);
        tokio::spawn(async move { held.write(&mut cells.connect(cell).await?).await })
    };
    let turns = (0..count).step_by(TURN_KEYS as usize).cartesian_product(fields);
    let ended: Vec<_> = stream::iter(turns).map(start).buffer_unordered(TURNS_AT_ONCE).try_collect().await?;
    ended.into_iter().collect()
}

/// Reads every copy of those keys, and counts them.
pub async fn check_at_fields(cells: &Arc<Cells>, fields: Range<u16>, count: u64) -> Result<Findings> {
    let mut wrong = Findings::default();
    for field in fields.filter(|_| count > 0) {
        let held = Held::at_field(cells.tags(field)[0], count);
        let (mut counts, findings) = held.check(cells, cells.cores().chain([field])).await?;
        wrong.absorb(findings);
        if counts.pop() != Some(count) || counts.iter().sum::<u64>() < count * cells.copies as u64 {
            wrong.add(format_args!("some copies of {}* are missing", held.prefix));
        }
    }
    Ok(wrong)
}
