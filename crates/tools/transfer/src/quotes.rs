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

/// Whether the row's lines could be rows of a table with so many columns, if its quotes were text, as ditto marks and inches are.
pub(crate) fn may_hide_rows(row: &csv::StringRecord, delimiter: u8, columns: usize) -> bool {
    const BREAKS: [char; 2] = ['\r', '\n'];
    if !row.as_slice().contains(BREAKS) {
        return false;
    }
    let delimiter = char::from(delimiter);
    let spelled = row.iter().map(|cell| if cell.contains(BREAKS) { format!("\"{cell}\"") } else { "_".to_owned() });
    let text = Vec::from_iter(spelled).join(&delimiter.to_string());
    let lines = text.split(BREAKS).filter(|line| !line.is_empty()).map(|line| line.split(delimiter));
    let widths = Vec::from_iter(lines.map(Iterator::count));
    let joined = || row.iter().filter(|cell| cell.contains(BREAKS)).map(|cell| cell.trim_matches(' '));
    let last_width = widths[widths.len() - 1];
    // A ditto mark stands apart from the text after it. An address's last line may well end with a comma.
    let is_between_dittos =
        |cell: &str| cell.contains(BREAKS) && cell.starts_with(' ') && cell.trim_end_matches(' ').ends_with(delimiter);
    let closes_with_a_ditto = last_width == columns && row.iter().any(is_between_dittos);
    // A program that quotes line breaks also writes each row's last cells.
    let least_width = if row.len() < columns || closes_with_a_ditto { 2 } else { columns.max(2) };
    widths.iter().all(|width| (least_width..=columns).contains(width))
        || (last_width >= columns.min(2) && joined().any(|cell| cell.starts_with([delimiter, BREAKS[0], BREAKS[1]])))
}

/// Whether a cell opens with what could be a ditto mark, and the row has room for the cells that it would then be.
pub(crate) fn may_join_cells(row: &csv::StringRecord, delimiter: u8, columns: usize) -> bool {
    let delimiter = char::from(delimiter);
    row.iter().any(|cell| {
        cell.trim_start_matches(' ').starts_with(delimiter) && row.len() + cell.matches(delimiter).count() <= columns
    })
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use crate::{Format, records};

    fn row_count(table: &str) -> Option<usize> {
        let mut count = 0;
        let read = records::read(table.as_bytes(), Format::Csv, &["id"], |_| {
            count += 1;
            Ok(())
        });
        read.ok().map(|()| count)
    }

    #[test]
    fn no_table_with_ditto_marks_loses_a_row() {
        let cells = ["x", "\"", "\" ", "12\"", "\"a,b\"", ""];
        let short = cells.map(|cell| format!("1,{cell}"));
        let rows = iproduct!(cells, cells).map(|(one, other)| format!("1,{one},{other}")).chain(short).collect_vec();
        for (first, second, third) in iproduct!(&rows, &rows, &rows) {
            let table = format!("id,item,note\n{first}\n{second}\r\n{third}\n");
            assert!(row_count(&table).is_none_or(|count| count == 3), "{table}");
        }
    }

    #[test]
    fn ditto_marks_join_no_cells_and_close_no_quote() {
        for rows in ["2,\",\",7", "2,\",b,\"", "2,\" ,12\",7", "2,\" long,b\n3,\",c,y"] {
            assert_eq!(row_count(&format!("id,item,site,note\n{rows}\n")), None, "{rows}");
        }
        for row in ["2,\",\",a,7", "2,\"a,b\""] {
            assert_eq!(row_count(&format!("id,item,site,note\n{row}\n")), Some(1), "{row}");
        }
    }

    #[test]
    fn a_cells_last_line_may_end_with_the_separator() {
        for row in ["1,\"Quay 4,\nLamu,\",a,07,x", "1,\"Quay 4\nLamu,\",a,07,x", "1,Ann,\"Quay 4,\nLamu, Kenya,\",07,x"]
        {
            assert_eq!(row_count(&format!("id,name,address,phone,note\n{row}\n")), Some(1), "{row}");
        }
    }

    #[test]
    fn a_cell_may_have_several_lines() {
        for row in [
            "1,\"Quay 4, Lamu\nKenya\",x",
            "1,x,\"keep dry\n\nfragile\n\"",
            "1,x,\"\nkeep dry\"",
            "1,x,\"\nkeep dry, upright\n\"",
        ] {
            assert_eq!(row_count(&format!("id,item,note\n{row}\n")), Some(1), "{row}");
        }
    }
}
