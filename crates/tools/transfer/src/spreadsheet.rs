//! Keeping exported cells as text. A spreadsheet runs `=…` as a formula, and rewrites `007`, `1-2` or `TRUE`.

use std::borrow::Cow;

const GUARD: char = '\'';

/// Spreadsheets show a longer number with an exponent, and save what they show.
const PLAIN_DIGITS_MAX: usize = 11;

/// Puts an apostrophe before a cell that a spreadsheet would not leave alone.
pub(crate) fn guard(cell: &str) -> Cow<'_, str> {
    let is_plain_number = cell.len() <= PLAIN_DIGITS_MAX && cell.parse::<u64>().is_ok_and(|n| n.to_string() == cell);
    let starts_safely = cell.chars().next().is_some_and(|first| first.is_alphabetic() || "{[".contains(first));
    let is_safe =
        is_plain_number || (starts_safely && cell.trim_end() == cell && !is_truth_value(cell) && !may_be_date(cell));
    if is_safe { cell.into() } else { format!("{GUARD}{cell}").into() }
}

pub(crate) fn unguard(cell: &str) -> &str {
    cell.strip_prefix(GUARD).unwrap_or(cell)
}

/// Spaces around a cell mean nothing, unless it is guarded.
pub(crate) fn trim(cell: &str) -> &str {
    if cell.starts_with(GUARD) { cell } else { cell.trim() }
}

/// Whether the cell is what people write at the head of a row of sums.
pub(crate) fn is_total_label(cell: &str) -> bool {
    ["total", "totals", "subtotal", "grand total", "sum"].contains(&cell.trim_end_matches(':').to_lowercase().as_str())
}

/// Such as `8.71235E+12`, which is how a spreadsheet saves a barcode.
pub(crate) fn is_rounded_number(cell: &str) -> bool {
    cell.contains("E+") && cell.replace(',', ".").parse::<f64>().is_ok()
}

fn is_truth_value(cell: &str) -> bool {
    cell.eq_ignore_ascii_case("true") || cell.eq_ignore_ascii_case("false")
}

/// Such as `SEPT2` or `Mar-1`.
fn may_be_date(cell: &str) -> bool {
    const MONTHS: [&str; 12] = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
    let starts_as_month =
        cell.get(..3).is_some_and(|start| MONTHS.iter().any(|month| start.eq_ignore_ascii_case(month)));
    starts_as_month && cell.ends_with(|last: char| last.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cells_at_risk_are_guarded_and_all_come_back() {
        for cell in [
            "",
            "=1+1",
            "+1",
            "-1",
            "@a",
            "\t=1",
            " =1",
            "007",
            "a ",
            "1.5",
            "1e5",
            "123456789012",
            "TRUE",
            "SEPT2",
            "'a",
        ] {
            assert_eq!((&*guard(cell), unguard(trim(&guard(cell)))), (&*format!("'{cell}"), cell));
        }
        for cell in ["0", "42", "rice", "{east}:stock", "März", "market"] {
            assert_eq!(guard(cell), cell);
        }
    }
}
