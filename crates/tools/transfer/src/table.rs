//! A table of the user's own, whose rows each become one document, hash or counter.

use anyhow::{Context, Result, bail, ensure};
use indexmap::IndexMap;
use serde_json::value::{RawValue, to_raw_value};

use crate::connection::{Request, request};
use crate::records::{Cell, Record, is_named};
use crate::spreadsheet;

#[derive(clap::Args)]
pub(crate) struct TableOptions {
    /// Import a table of your own: each row becomes one key, named by this column
    #[arg(long, value_name = "NAME")]
    pub(crate) key_column: Option<String>,
    /// What each row of your own table becomes
    #[arg(long = "as", value_enum, default_value = "json", requires = "key_column")]
    shape: Shape,
    /// The columns of your own table that hold numbers. All others stay text
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "key_column")]
    pub(crate) numbers: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Shape {
    Json,
    Hash,
    /// The number in the one column that --numbers names
    Counter,
}

impl TableOptions {
    pub(crate) fn check(&self) -> Result<()> {
        let has_amount = !matches!(self.shape, Shape::Counter) || self.numbers.len() == 1;
        ensure!(has_amount, "--as counter needs --numbers with one column, which holds the counts");
        Ok(())
    }

    pub(crate) fn request(&self, record: &Record, column: &str, key_prefix: &str, numbers: Numbers) -> Result<Request> {
        if let Some(Cell::Text(name)) = record.get(column) {
            ensure!(
                !spreadsheet::is_total_label(name),
                "it looks like a row of totals; remove it, or write '{name} if it is a key"
            );
            ensure!(
                !spreadsheet::is_rounded_number(name),
                "the key {name:?} looks like a long number that a spreadsheet has rounded; \
                 save that column as text, or write '{name} if it is a key"
            );
        }
        let name = record.text(column)?.filter(|name| !name.is_empty());
        let name = name.with_context(|| format!("it has nothing in the column {column:?}, so it has no key"))?;
        let key = format!("{key_prefix}{name}");
        let needs_guard = spreadsheet::is_total_label(&name) || spreadsheet::is_rounded_number(&name);
        let mut cells = IndexMap::new();
        for (name, cell) in &record.cells {
            let json = match cell {
                _ if self.numbers.iter().any(|column| is_named(name, column)) && record.get(name).is_some() => {
                    RawValue::from_string(numbers.read_cell(cell, &cell.text()?, record)?)?
                }
                Cell::Text(text) if needs_guard && is_named(name, column) => to_raw_value(spreadsheet::unguard(text))?,
                Cell::Text(text) => to_raw_value(text)?,
                Cell::Json(json) => json.clone(),
            };
            cells.insert(name, json);
        }
        match self.shape {
            Shape::Json => Ok(request(&[b"JSON.SET", key.as_bytes(), b"$", &serde_json::to_vec(&cells)?])),
            Shape::Counter => {
                Ok(request(&[b"SET", key.as_bytes(), numbers.count(&self.numbers[0], record)?.as_bytes()]))
            }
            Shape::Hash => cells.into_iter().try_fold(request(&[b"HSET", key.as_bytes()]), |mut set, (name, json)| {
                set.extend([name.clone().into_bytes(), Cell::Json(json).text()?.into_bytes()]);
                Ok(set)
            }),
        }
    }
}

/// How numbers are written in a file.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Numbers {
    /// What comes before a number's fraction. With it, marks that group thousands are understood too
    #[arg(long, value_enum, value_name = "MARK")]
    decimal_mark: Option<Mark>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mark {
    Point,
    Comma,
}

impl Numbers {
    /// The number in a column, spelled so that `INCRBY` takes it if it is whole.
    pub(crate) fn count(self, column: &str, record: &Record) -> Result<String> {
        let cell = record.text(column)?.with_context(|| format!("it has no count in the column {column:?}"))?;
        let number = self.read_column(column, record)?;
        ensure!(!number.contains(['e', 'E']), "the count {cell:?} may have been rounded; write out all its digits");
        let short = if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { &number };
        Ok(if short == "-0" { "0" } else { short }.to_owned())
    }

    /// The number in a column, in JSON's spelling.
    pub(crate) fn read_column(self, column: &str, record: &Record) -> Result<String> {
        let (cell, text) =
            record.get(column).zip(record.text(column)?).with_context(|| format!("it has no {column}"))?;
        self.read_cell(cell, &text, record)
    }

    /// A number of JSON has one reading, whatever mark the file's text has.
    fn read_cell(self, cell: &Cell, text: &str, record: &Record) -> Result<String> {
        let is_text = !matches!(cell, Cell::Json(json) if !json.get().starts_with('"'));
        Self { decimal_mark: self.decimal_mark.filter(|_| is_text) }.read(text, record)
    }

    /// The number in JSON's spelling. One that could be read in two ways is refused.
    fn read(self, cell: &str, record: &Record) -> Result<String> {
        const ADVICE: &str = "give --decimal-mark point or --decimal-mark comma";
        let text = cell.trim();
        let (sign, digits) =
            text.strip_prefix(['-', '−']).map_or(("", text.trim_start_matches('+')), |rest| ("-", rest));
        let number = match self.decimal_mark {
            Some(Mark::Point) => ungroup(digits, '.', ','),
            Some(Mark::Comma) => ungroup(digits, ',', '.'),
            None if digits.contains(',') || (record.is_point_ambiguous && is_grouped(digits, '.')) => {
                bail!("the number {cell:?} can be read in two ways; {ADVICE}")
            }
            None => digits.to_owned(),
        };
        let number = format!("{sign}{number}");
        ensure!(serde_json::from_str::<f64>(&number).is_ok(), "{cell:?} is not a plain number");
        Ok(number)
    }
}

fn ungroup(digits: &str, decimal_mark: char, group_mark: char) -> String {
    let (whole, fraction) = digits.split_at(digits.find(decimal_mark).unwrap_or(digits.len()));
    let mark = [group_mark, ' ', '\u{a0}', '\u{202f}', '\''].into_iter().find(|mark| is_grouped(whole, *mark));
    // Marks that group nothing become commas, which no number has.
    let whole = mark.map_or_else(|| whole.replace(group_mark, ","), |mark| whole.replace(mark, ""));
    whole + &fraction.replace(decimal_mark, ".")
}

/// Whether the mark parts the digits into thousands, as in `12,500`.
fn is_grouped(digits: &str, mark: char) -> bool {
    let Some((first, rest)) = digits.split_once(mark) else { return false };
    (1..=3).contains(&first.len()) && !first.starts_with('0') && rest.split(mark).all(|group| group.len() == 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_read_only_if_it_has_one_reading() {
        let record = Record { line: 1, cells: IndexMap::new(), is_point_ambiguous: true, is_short: false };
        let read = |decimal_mark, cell| Numbers { decimal_mark }.read(cell, &record).ok();
        for (mark, cell, expected) in [
            (None, " -12.5 ", Some("-12.5")),
            (None, "0.125", Some("0.125")),
            (None, "1.234", None),
            (None, "1,5", None),
            (None, "12 kg", None),
            (Some(Mark::Point), "1,234.5", Some("1234.5")),
            (Some(Mark::Point), "1,5", None),
            (Some(Mark::Comma), "1.234", Some("1234")),
            (Some(Mark::Comma), "−1\u{a0}234,5", Some("-1234.5")),
            (Some(Mark::Comma), "1.5", None),
        ] {
            assert_eq!(read(mark, cell).as_deref(), expected, "{cell}");
        }
    }
}
