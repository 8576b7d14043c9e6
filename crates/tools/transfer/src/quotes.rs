//! The quotes of a CSV row that can be read in two ways. The reader takes any, and guesses.

use anyhow::{Result, ensure};

/// Checks a row as the file spells it.
pub(crate) fn check(mut row: &[u8], delimiter: u8) -> Result<()> {
    let ends_cell = |byte: &u8| [delimiter, b'\r', b'\n'].contains(byte);
    while !row.is_empty() {
        let is_quoted = row[0] == b'"';
        // A doubled quote closes one stretch and opens the next.
        while let [b'"', inside @ ..] = row {
            row = inside.splitn(2, |byte| *byte == b'"').nth(1).unwrap_or_default();
        }
        let mut cells = row.splitn(2, ends_cell);
        let plain = cells.next().unwrap_or_default().trim_ascii();
        ensure!(
            !is_quoted || plain.is_empty(),
            "{:?} follows a closing quote; close the quote that is open, or double one that is text",
            String::from_utf8_lossy(plain)
        );
        ensure!(
            !plain.starts_with(b"\""),
            "a quote follows a space, so it may be text or open a cell; remove the space"
        );
        row = cells.next().unwrap_or_default();
    }
    Ok(())
}

/// Whether each of the row's lines would be a whole row, if its quotes were text, as ditto marks and inches are.
pub(crate) fn may_hide_rows(row: &csv::StringRecord, delimiter: u8) -> bool {
    row.len() > 1 && row.as_slice().contains(['\r', '\n']) && {
        let text = Vec::from_iter(row).join(&char::from(delimiter).to_string());
        let mut lines = text.split(['\r', '\n']).filter(|line| !line.is_empty());
        lines.clone().count() > 1 && lines.all(|line| line.split(char::from(delimiter)).count() == row.len())
    }
}
