//! Import and export of CSV and JSON Lines, and writing deleted keys back, through a cell's client port.
//!
//! An import only assigns, so running it again, or sending a command twice, doubles nothing.

mod batch;
mod connection;
mod darkness;
mod empty;
mod export;
mod groups;
mod import;
mod numbers;
mod own_ends;
#[cfg(test)]
mod queues;
mod quotes;
mod reading;
mod records;
mod repeats;
mod row;
mod since;
mod spreadsheet;
mod table;
mod text_numbers;
mod traces;
mod undelete;
mod write;

use std::path::Path;

use anyhow::{Result, bail};

pub use connection::{Connection, Request};
pub use export::{ExportOptions, Exported, export, export_as_it_is};
pub use import::{ImportOptions, Imported, import};
pub use undelete::{IS_GONE, Report, UndeleteOptions, Undeleted, Verdict, undelete};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Csv,
    Jsonl,
}

impl Format {
    fn choose(given: Option<Self>, path: &Path) -> Result<Self> {
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        match (given, extension.to_str()) {
            (Some(format), _) => Ok(format),
            (None, Some("csv" | "tsv")) => Ok(Self::Csv),
            (None, Some("jsonl" | "ndjson")) => Ok(Self::Jsonl),
            (None, Some("xlsx" | "xls" | "ods")) => bail!("{} is a workbook; only CSV is supported", path.display()),
            _ => bail!("the name {} does not tell the format; give --format csv or --format jsonl", path.display()),
        }
    }
}
