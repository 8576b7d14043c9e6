//! A table of the user's own, whose rows each become one document, hash or counter.

use anyhow::{Context, Result, ensure};
use indexmap::IndexMap;
use serde_json::value::{RawValue, to_raw_value};

use crate::connection::{Request, request};
use crate::numbers::Numbers;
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

    pub(crate) fn request(
        &self,
        record: &Record,
        column: &str,
        key_prefix: &str,
        numbers: &Numbers,
    ) -> Result<Request> {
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
        // A hash has no `null`.
        let is_kept = |name: &str| !matches!(self.shape, Shape::Hash) || record.get(name).is_some();
        for (name, cell) in record.cells.iter().filter(|(name, _)| is_kept(name)) {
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
