//! `cellmesh import`: checks the whole file, and only then writes it.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::batch::Batch;
use crate::connection::Connection;
use crate::groups::Groups;
use crate::numbers::Numbers;
use crate::own_ends::OwnEnds;
use crate::records::{Cell, Record, is_named};
use crate::repeats::{Repeats, digest};
use crate::row::Kind;
use crate::table::TableOptions;
use crate::text_numbers::TextNumbers;
use crate::write::{Life, Write};
use crate::{Format, records, row};

/// What to import, and how to read it.
#[derive(clap::Args)]
pub struct ImportOptions {
    /// A file that `cellmesh export` wrote, or with --key-column a table of your own
    file: PathBuf,
    /// The file's format [default: by its name]
    #[arg(long, value_enum)]
    format: Option<Format>,
    /// The file's text encoding, such as windows-1252 [default: by its byte-order mark, or else UTF-8]
    #[arg(long, value_parser = encoding_by_label)]
    encoding: Option<&'static Encoding>,
    /// Put this before every key, such as "{east}:shipment:"
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    // It gains importing a file with repeated keys. It is off because the earlier rows are dropped, and a repeat is
    // often a wrong key column; turn it on for a log in which later rows are newer. The gain was not measured. It has
    // no journal entry.
    /// Let the later of two rows with one key win. Without this, such a file is refused
    #[arg(long)]
    keep_last: bool,
    // It gains importing an empty export that was copied without its time. It is off because a copy that failed looks the
    // same; turn it on where a checksum has vouched for the file. See journal/bugs/wops-5-an-export-cut-before-its-first-row.md.
    /// Take a file of 0 bytes for one with no rows. Without this, it is refused as cut short
    #[arg(long)]
    allow_empty: bool,
    #[command(flatten)]
    table: TableOptions,
    #[command(flatten)]
    numbers: Numbers,
}

fn encoding_by_label(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or("no encoding has this name")
}

/// What an import did.
pub struct Imported {
    rows: u64,
    /// The rows that a later one replaced.
    replaced: u64,
    /// The rows whose deadline had passed.
    expired: u64,
    /// The columns that were added to an export.
    other_columns: BTreeSet<String>,
    /// The columns of a table that have only numbers, and were not named as such.
    text_columns: Vec<String>,
}

impl Imported {
    /// A line on the numbers that no `NUMERIC` field would find.
    pub fn warnings(&self) -> impl fmt::Display {
        let names = Vec::from_iter(self.text_columns.iter().map(|name| format!("{name:?}"))).join(", ");
        fmt::from_fn(move |out| match names.is_empty() {
            true => Ok(()),
            false => writeln!(
                out,
                "the numbers in these columns stay text: {names}. To index or add to them, name them in --numbers"
            ),
        })
    }
}

impl fmt::Display for Imported {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "imported {} rows", self.rows)?;
        let left_out = [(self.replaced, "were replaced by a later row"), (self.expired, "had expired")];
        left_out
            .into_iter()
            .filter(|(count, _)| *count > 0)
            .try_for_each(|(count, why)| write!(out, "; {count} more {why}"))?;
        self.other_columns.iter().try_for_each(|name| write!(out, "; the column {name:?} was left out"))
    }
}

/// The file is read once more for each type of [queue](Kind::QUEUES) in it. All rows of a key have one turn, so they keep their order.
#[derive(Default)]
struct Turns {
    all: BTreeSet<Option<usize>>,
    /// By the key's digest.
    of_queues: HashMap<u128, usize>,
}

impl Turns {
    fn note(&mut self, write: &Write) {
        let turn = Kind::QUEUES.iter().position(|queue| Some(*queue) == write.needed_kind());
        self.of_queues.extend(turn.map(|turn| (digest(&write.key()), turn)));
        self.all.insert(turn);
    }

    fn of(&self, write: &Write) -> Option<usize> {
        self.of_queues.get(&digest(&write.key())).copied()
    }
}

/// Writes a file's rows.
pub fn import(options: &ImportOptions, connection: &mut dyn Connection) -> Result<Imported> {
    let name = options.file.display();
    let key_column = options.table.key_column.as_ref();
    let mut text_numbers = if key_column.is_some() { TextNumbers::ask(connection)? } else { TextNumbers::default() };
    let mut turns = Turns::default();
    let (repeats, own_ends, other_columns) =
        options.check(&mut text_numbers, &mut turns).with_context(|| format!("nothing of {name} was imported"))?;
    let (mut batch, mut groups, replaced) = (Batch::default(), Groups::default(), repeats.count);
    let written = turns.all.iter().try_fold(0, |_, turn| {
        let row_count = options.read("importing", |&Record { line, .. }, write| {
            if turns.of(&write) == *turn
                && !repeats.is_own_replaced(line, &write.request)
                && let Some(write) = groups.keep(line, own_ends.mark(write))
            {
                batch.add(line, write);
            }
            if batch.is_full() { batch.send(connection) } else { Ok(()) }
        })?;
        batch.send(connection).map(|()| row_count)
    });
    let written = written.and_then(|row_count| {
        for (line, write) in groups.into_writes() {
            batch.add(line, write);
            if batch.is_full() {
                batch.send(connection)?;
            }
        }
        batch.send(connection)?;
        let expired = batch.expired_count;
        let text_columns =
            text_numbers.columns().filter(|it| key_column.is_some_and(|key| !is_named(it, key))).collect();
        Ok(Imported {
            rows: row_count.saturating_sub(replaced + expired),
            replaced,
            expired,
            other_columns,
            text_columns,
        })
    });
    written.with_context(|| format!("only a part of {name} was imported, and it is safe to import it again"))
}

impl ImportOptions {
    fn check(&self, text_numbers: &mut TextNumbers, turns: &mut Turns) -> Result<(Repeats, OwnEnds, BTreeSet<String>)> {
        self.table.check()?;
        ensure!(
            self.allow_empty || !crate::empty::may_be_cut_to_nothing(&self.file.metadata()?),
            "the file is empty, so it may have been cut short; if it should have no rows, add --allow-empty"
        );
        let add = if self.table.key_column.is_some() { Repeats::add_own } else { Repeats::add_exported };
        let (mut repeats, mut own_ends, mut other_columns) =
            (Repeats::new(self.keep_last), OwnEnds::default(), BTreeSet::new());
        let mut unended = 0;
        self.read("checking", |record @ &Record { line, .. }, write| {
            other_columns.extend(row::other_columns(record).filter(|_| self.table.key_column.is_none()).cloned());
            own_ends.note(&write);
            turns.note(&write);
            match record.text(row::MARK)?.as_deref() {
                _ if self.table.key_column.is_some() => {
                    text_numbers.check(&write).with_context(|| format!("line {line}"))?
                }
                Some(row::FIRST) => unended += 1,
                Some(row::LAST) => unended -= 1,
                _ => {}
            }
            write.check().and_then(|()| add(&mut repeats, line, &write.request)).with_context(|| format!("line {line}"))
        })?;
        ensure!(
            unended <= 0,
            "it has the first row of an export and not the last, so it was cut short; \
             if you have taken rows out, also take {:?} out of the column {:?}",
            row::FIRST,
            row::MARK
        );
        Ok((repeats, own_ends, other_columns))
    }

    /// Gives `take` each row and its write, and returns the number of rows.
    fn read(&self, step: &'static str, mut take: impl FnMut(&Record, Write) -> Result<()>) -> Result<u64> {
        let format = Format::choose(self.format, &self.file)?;
        let file = File::open(&self.file)?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file, and an import reads its file more than once");
        if metadata.len() == 0 {
            return Ok(0);
        }
        // In UTF-16 a line's end has two bytes.
        let mut ending = [0; 2];
        file.read_at(&mut ending, metadata.len().saturating_sub(2))?;
        let ends_within_a_line = !matches!(ending, [_, b'\r' | b'\n'] | [b'\r' | b'\n', 0]);
        // The decoder puts a mark in the place of bytes that it cannot read. UTF-8 is passed on as it is, and checked later.
        let encoding = self.encoding.filter(|encoding| *encoding != UTF_8);
        let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
        let progress = ProgressBar::new(metadata.len()).with_style(style).with_message(step);
        let text = DecodeReaderBytesBuilder::new()
            .encoding(encoding)
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(progress.with_finish(ProgressFinish::AndClear).wrap_read(file));

        let key_column = self.table.key_column.as_ref();
        let own_columns = key_column.into_iter().chain(&self.table.numbers).map(String::as_str);
        let columns: Vec<_> = if key_column.is_some() { own_columns.collect() } else { row::REQUIRED_COLUMNS.into() };
        let (mut row_count, mut short_line) = (0, None);
        records::read(text, format, &columns, |record| {
            row_count += 1;
            // An export quotes its last cell too.
            short_line = (record.is_short || ending == *b"\",").then_some(record.line);
            let is_marked = |cell: &Cell| cell.text().is_ok_and(|text| text.contains(char::REPLACEMENT_CHARACTER));
            if let Some(encoding) = encoding.filter(|_| record.cells.values().any(is_marked)) {
                bail!("line {}: the text is not {}", record.line, encoding.name());
            }
            let write = match key_column {
                Some(column) => (self.table.request(&record, column, &self.prefix, &self.numbers))
                    .map(|request| Write { request, life: Life::Settled }),
                None => row::write_of(&record, &self.prefix, &self.numbers),
            };
            take(&record, write.with_context(|| format!("line {}", record.line))?)
        })?;
        ensure!(
            row_count > 0 || !ends_within_a_line || key_column.is_some(),
            "the file ends in the middle of its header; if it was not cut short, end the line"
        );
        if row_count == 0 && key_column.is_none() {
            // An export of no rows ends its header with a carriage return too.
            let header_end = format!("\"{}\"\n", row::MARK);
            let mut ending = vec![0; header_end.len()];
            File::open(&self.file)?.read_at(&mut ending, metadata.len().saturating_sub(header_end.len() as u64))?;
            ensure!(
                ending != header_end.as_bytes(),
                "it has the header of an export and none of its rows, so it was cut short"
            );
        }
        if let Some(line) = short_line.filter(|_| ends_within_a_line && key_column.is_none()) {
            bail!("line {line}: the file ends in the middle of this row; if it was not cut short, end the line");
        }
        Ok(row_count)
    }
}
