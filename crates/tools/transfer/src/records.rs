//! Reading a file as records with named cells, in the ways that spreadsheets and other programs save it.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read};
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indexmap::IndexMap;
use itertools::Itertools;
use serde_json::value::RawValue;

use crate::row::REQUIRED_COLUMNS;
use crate::{Format, quotes, spreadsheet};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// How far into a file the header may be, below a title and notes.
const PREAMBLE_BYTES_MAX: u64 = 64 << 10;

/// Files that were joined have one where each of them began.
const BYTE_ORDER_MARK: char = '\u{feff}';

const NOT_UTF8: &str = "the text is not UTF-8; save it as UTF-8, or give --encoding, such as --encoding windows-1252";

/// One cell's contents.
pub(crate) enum Cell {
    /// From CSV. It is never empty, because an empty cell is left out.
    Text(String),
    /// From JSON Lines.
    Json(Box<RawValue>),
}

impl Cell {
    /// A JSON string gives its text, and any other JSON its spelling.
    pub(crate) fn text(&self) -> Result<String> {
        match self {
            Self::Text(text) => Ok(text.clone()),
            Self::Json(json) if json.get().starts_with('"') => Ok(serde_json::from_str(json.get())?),
            Self::Json(json) => Ok(json.get().to_owned()),
        }
    }
}

/// One row of a table, or one line of JSON.
pub(crate) struct Record {
    pub(crate) line: u64,
    pub(crate) cells: IndexMap<String, Cell>,
    /// The names in the header, also of cells that are empty. A line of JSON has none.
    pub(crate) columns: Rc<[String]>,
    /// Semicolons and tabs are how spreadsheets save where a point may group thousands.
    pub(crate) is_point_ambiguous: bool,
    /// Whether it ends before the header's last column.
    pub(crate) is_short: bool,
}

impl Record {
    /// The cell in a column whose name is given in any case, unless it is empty or `null`.
    pub(crate) fn get(&self, column: &str) -> Option<&Cell> {
        let cell =
            self.cells.get(column).or_else(|| Some(self.cells.iter().find(|(name, _)| is_named(name, column))?.1));
        cell.filter(|cell| !matches!(cell, Cell::Json(json) if json.get() == "null"))
    }

    /// Whether it has this column, empty or not.
    pub(crate) fn has_column(&self, column: &str) -> bool {
        self.columns.iter().chain(self.cells.keys()).any(|name| is_named(name, column))
    }

    /// That cell as text, without the apostrophe that guards it in a spreadsheet.
    pub(crate) fn text(&self, column: &str) -> Result<Option<String>> {
        match self.get(column) {
            Some(Cell::Text(text)) => Ok(Some(spreadsheet::unguard(text).to_owned())),
            cell => cell.map(Cell::text).transpose(),
        }
    }
}

pub(crate) fn is_named(name: &str, column: &str) -> bool {
    name.trim().eq_ignore_ascii_case(column)
}

/// Gives `take` each record of UTF-8 text. A CSV file's header is the first row that has all of `columns`.
pub(crate) fn read(
    text: impl Read,
    format: Format,
    columns: &[&str],
    take: impl FnMut(Record) -> Result<()>,
) -> Result<()> {
    match format {
        Format::Csv => read_csv(text, columns, take),
        Format::Jsonl => read_json_lines(text, take),
    }
}

fn read_json_lines(text: impl Read, mut take: impl FnMut(Record) -> Result<()>) -> Result<()> {
    for (line, bytes) in (1..).zip(BufReader::new(text).split(b'\n')) {
        let text = String::from_utf8(bytes?).map_err(|_| anyhow!("line {line}: {NOT_UTF8}"))?;
        let text = text.trim_start_matches(BYTE_ORDER_MARK);
        if text.trim().is_empty() {
            continue;
        }
        let cells: IndexMap<String, Box<RawValue>> = serde_json::from_str(text).with_context(|| {
            format!("line {line}: each line must hold one whole JSON object, and this one does not")
        })?;
        let cells = cells.into_iter().map(|(name, json)| (name, Cell::Json(json))).collect();
        take(Record { line, cells, columns: Rc::default(), is_point_ambiguous: false, is_short: false })?;
    }
    Ok(())
}

fn read_csv(mut text: impl Read, columns: &[&str], mut take: impl FnMut(Record) -> Result<()>) -> Result<()> {
    let mut preamble = Vec::new();
    text.by_ref().take(PREAMBLE_BYTES_MAX).read_to_end(&mut preamble)?;
    let (delimiter, header_index) = find_header(&preamble, columns)?;
    // A last row of our own comes back whole only if no quote was left open.
    const END_MARK: &str = "\0end";
    let ending = format!("\n{END_MARK}");
    let mut rows = rows(preamble.chain(text).chain(ending.as_bytes()), delimiter).skip(header_index);
    let (line, header, quoting) = rows.next().context("the file has no header")??;
    quoting.with_context(|| format!("line {line}"))?;
    let header: Rc<[String]> = header.iter().map(|name| name.trim().to_owned()).collect();
    if let Some(name) = header.iter().filter(|name| !name.is_empty()).duplicates().next() {
        bail!("the header has two columns named {name:?}");
    }
    for row in rows {
        let (line, row, quoting) = row?;
        if row.iter().eq([END_MARK]) {
            return Ok(());
        }
        ensure!(!row.as_slice().ends_with(END_MARK), "line {line}: a quote is opened and never closed");
        quoting.with_context(|| format!("line {line}"))?;
        let names =
            row.iter().map(|cell| cell.strip_prefix(BYTE_ORDER_MARK).map_or(cell, |it| it.trim_matches('"')).trim());
        if names.clone().all(str::is_empty)
            || names.clone().map(str::to_ascii_lowercase).eq(header.iter().map(|name| name.to_ascii_lowercase()))
        {
            continue;
        }
        // An export's values may be anything, and its rows are checked by their types.
        if columns != REQUIRED_COLUMNS {
            let has = |column: &str| !column.is_empty() && names.clone().any(|name| is_named(name, column));
            ensure!(
                !has(columns[0]) || header.iter().filter(|column| has(column)).count() < 2,
                "line {line}: it looks like a header with other columns, or in another order; import each table by itself"
            );
            ensure!(
                !quotes::may_hide_rows(&row, delimiter, header.len()),
                "line {line}: a quote joins lines that look like rows; write out what a ditto mark stands for, \
                 or use another separator or JSON Lines if they are one cell"
            );
            ensure!(
                !quotes::may_join_cells(&row, delimiter, header.len()),
                "line {line}: a quote joins what look like cells; write out what a ditto mark stands for, \
                 or give the row all its cells if they are one"
            );
        }
        ensure!(row.len() > 1 || header.len() == 1, "line {line}: {:?} is not a row of the table", row.as_slice());
        let mut cells = IndexMap::new();
        for (index, cell) in row.iter().map(spreadsheet::trim).enumerate().filter(|(_, cell)| !cell.is_empty()) {
            let name = header.get(index).filter(|name| !name.is_empty());
            let name =
                name.with_context(|| format!("line {line}: {cell:?} is in column {}, which has no name", index + 1))?;
            cells.insert(name.clone(), Cell::Text(cell.to_owned()));
        }
        ensure!(
            row.len() <= header.len(),
            "line {line}: it has {} cells, and the header has {}; quote a cell that has the separator, or end the header with one too",
            row.len(),
            header.len()
        );
        take(Record {
            line,
            cells,
            columns: header.clone(),
            is_point_ambiguous: delimiter != b',',
            is_short: row.len() < header.len(),
        })?;
    }
    bail!("a quote in the header is opened and never closed")
}

fn reader<R: Read>(text: R, delimiter: u8) -> csv::Reader<R> {
    csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text)
}

/// Keeps what is read until it is taken.
struct Spelling<R> {
    text: R,
    bytes: VecDeque<u8>,
}

impl<R: Read> Read for Spelling<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.text.read(buffer).inspect(|count| self.bytes.extend(&buffer[..*count]))
    }
}

/// Each row with the line that it starts on, and whether its quotes have one reading.
fn rows(text: impl Read, delimiter: u8) -> impl Iterator<Item = Result<(u64, csv::StringRecord, Result<()>)>> {
    let mut reader = reader(Spelling { text, bytes: VecDeque::new() }, delimiter);
    let mut next = move || {
        let (mut row, start) = (csv::ByteRecord::new(), reader.position().clone());
        if !reader.read_byte_record(&mut row)? {
            return Ok(None);
        }
        let (line, length) = (start.line().max(start.record() + 1), reader.position().byte() - start.byte());
        let quoting = quotes::check(&Vec::from_iter(reader.get_mut().bytes.drain(..length as usize)), delimiter);
        Ok(Some((
            line,
            csv::StringRecord::from_byte_record(row).map_err(|_| anyhow!("line {line}: {NOT_UTF8}"))?,
            quoting,
        )))
    };
    std::iter::from_fn(move || next().transpose())
}

/// The delimiter that gives the earliest header, and that row's index.
fn find_header(preamble: &[u8], columns: &[&str]) -> Result<(u8, usize)> {
    let is_header = |row: &csv::ByteRecord| {
        columns.iter().all(|column| row.iter().any(|name| is_named(&String::from_utf8_lossy(name), column)))
    };
    let has_one_name = |row: csv::ByteRecord| row.iter().filter(|name| !name.trim_ascii().is_empty()).count() == 1;
    let found = DELIMITERS.into_iter().flat_map(|delimiter| {
        let rows = reader(preamble, delimiter).into_byte_records().enumerate();
        rows.filter_map(move |(index, row)| Some((index, has_one_name(row.ok().filter(is_header)?), delimiter)))
    });
    let found = found.sorted_by_key(|(index, has_one_name, _)| (*index, *has_one_name)).collect_vec();
    if let Some((first, true, _)) = found.first()
        && let Some((later, ..)) = found.iter().find(|(_, has_one_name, _)| !has_one_name)
    {
        let (first, later) = (first + 1, later + 1);
        bail!(
            "rows {first} and {later} could each be the header; remove the first if it is a title, or else quote the other"
        );
    }
    found.first().map(|&(index, _, delimiter)| (delimiter, index)).with_context(|| match preamble {
        [] => "the file is empty".to_owned(),
        _ if preamble.contains(&0) => {
            "the file is not UTF-8 text; save it as CSV in UTF-8, or give --encoding".to_owned()
        }
        _ => format!(
            "no header row has {}; to import a table of your own, name the column of its keys with --key-column",
            columns.iter().map(|column| format!("a column {column:?}")).join(" and ")
        ),
    })
}
