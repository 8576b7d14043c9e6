//! Reading numbers as people and spreadsheets write them.

use std::cell::OnceCell;

use anyhow::{Context, Result, bail, ensure};

use crate::records::{Cell, Record};

const ADVICE: &str = "give --decimal-mark point or --decimal-mark comma";

/// How numbers are written in a file.
#[derive(Default, clap::Args)]
pub(crate) struct Numbers {
    /// What comes before a number's fraction, for numbers such as 1,234 that could be read in two ways
    #[arg(long, value_enum, value_name = "MARK")]
    decimal_mark: Option<Mark>,
    /// The line of the first number that only a decimal comma explains.
    #[arg(skip)]
    first_comma: OnceCell<u64>,
    /// The line of the first number such as `1.234` that was read with a decimal point.
    #[arg(skip)]
    first_doubtful_point: OnceCell<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mark {
    Point,
    Comma,
}

impl Numbers {
    /// The number in a column, spelled so that `INCRBY` takes it if it is whole.
    pub(crate) fn count(&self, column: &str, record: &Record) -> Result<String> {
        let cell = record.text(column)?.with_context(|| format!("it has no count in the column {column:?}"))?;
        let number = self.read_column(column, record)?;
        ensure!(!number.contains(['e', 'E']), "the count {cell:?} may have been rounded; write out all its digits");
        let short = if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { &number };
        Ok(if short == "-0" { "0" } else { short }.to_owned())
    }

    /// The number in a column, in JSON's spelling.
    pub(crate) fn read_column(&self, column: &str, record: &Record) -> Result<String> {
        let (cell, text) =
            record.get(column).zip(record.text(column)?).with_context(|| format!("it has no {column}"))?;
        self.read_cell(cell, &text, record)
    }

    /// A number of JSON has one reading, whatever mark the file's text has.
    pub(crate) fn read_cell(&self, cell: &Cell, text: &str, record: &Record) -> Result<String> {
        let is_text = !matches!(cell, Cell::Json(json) if !json.get().starts_with('"'));
        if is_text { self.read(text, record) } else { check(text.to_owned(), text) }
    }

    /// The number in JSON's spelling. One that could be read in two ways is refused.
    fn read(&self, cell: &str, record: &Record) -> Result<String> {
        let text = cell.trim();
        let (sign, digits) =
            text.strip_prefix(['-', '−']).map_or(("", text.trim_start_matches('+')), |rest| ("-", rest));
        let read =
            |decimal_mark, group_mark| check(format!("{sign}{}", ungroup(digits, decimal_mark, group_mark)), cell);
        match (self.decimal_mark, read('.', ','), read(',', '.')) {
            (Some(Mark::Point), number, _) | (Some(Mark::Comma), _, number) | (None, number, Err(_)) => number,
            (None, Ok(by_point), Ok(by_comma)) if by_point == by_comma => Ok(by_point),
            (None, Err(_), Ok(by_comma)) => self.note(&self.first_comma, record).map(|()| by_comma),
            (None, Ok(by_point), Ok(_)) if digits.contains('.') && !record.is_point_ambiguous => {
                self.note(&self.first_doubtful_point, record).map(|()| by_point)
            }
            (None, Ok(_), Ok(_)) => bail!("the number {cell:?} can be read in two ways; {ADVICE}"),
        }
    }

    /// A point may group thousands in any file that has a decimal comma, whichever comes first.
    fn note(&self, first: &OnceCell<u64>, record: &Record) -> Result<()> {
        first.get_or_init(|| record.line);
        let Some((comma, point)) = self.first_comma.get().zip(self.first_doubtful_point.get()) else { return Ok(()) };
        bail!("line {comma} has a decimal comma, so the point in line {point} can be read in two ways; {ADVICE}")
    }
}

fn check(number: String, cell: &str) -> Result<String> {
    ensure!(serde_json::from_str::<f64>(&number).is_ok(), "{cell:?} is not a plain number");
    Ok(number)
}

fn ungroup(digits: &str, decimal_mark: char, group_mark: char) -> String {
    let (whole, fraction) = digits.split_at(digits.find(decimal_mark).unwrap_or(digits.len()));
    let mark = [group_mark, ' ', '\u{a0}', '\u{202f}', '\'', '’'].into_iter().find(|mark| is_grouped(whole, *mark));
    // Marks that group nothing become commas, which no number has.
    let whole = mark.map_or_else(|| whole.replace(group_mark, ","), |mark| whole.replace(mark, ""));
    whole + &fraction.replace(decimal_mark, ".")
}

/// Whether the mark parts the digits into thousands, as in `12,500`, or as India does in `1,25,000`.
fn is_grouped(digits: &str, mark: char) -> bool {
    let [first, middle @ .., last] = &Vec::from_iter(digits.split(mark))[..] else { return false };
    let fits = |width| (1..=width).contains(&first.len()) && middle.iter().all(|group| group.len() == width);
    let are_digits = digits.chars().all(|letter| letter.is_ascii_digit() || letter == mark);
    are_digits && !first.starts_with('0') && last.len() == 3 && (fits(3) || fits(2))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(is_point_ambiguous: bool) -> Record {
        Record { line: 1, cells: Default::default(), columns: [].into(), is_point_ambiguous, is_short: false }
    }

    #[test]
    fn a_decimal_comma_anywhere_in_a_file_puts_its_points_in_doubt() {
        for (cells, is_read) in [(["1.250", "2,5"], false), (["2,5", "1.250"], false), (["1.250", "1,250.5"], true)] {
            let numbers = Numbers::default();
            assert_eq!(cells.iter().all(|cell| numbers.read(cell, &record(false)).is_ok()), is_read, "{cells:?}");
        }
    }

    #[test]
    fn a_number_is_read_only_if_it_has_one_reading() {
        let read = |decimal_mark, cell| Numbers { decimal_mark, ..Numbers::default() }.read(cell, &record(true)).ok();
        for (mark, cell, expected) in [
            (None, " -12.5 ", Some("-12.5")),
            (None, "0.125", Some("0.125")),
            (None, "1.234", None),
            (None, "1,234", None),
            (None, "1,5", Some("1.5")),
            (None, "1250,5", Some("1250.5")),
            (None, "0,125", Some("0.125")),
            (None, "1,250.5", Some("1250.5")),
            (None, "-1.250,5", Some("-1250.5")),
            (None, "1.250.000", Some("1250000")),
            (None, "1,25,000", Some("125000")),
            (None, "1 250", Some("1250")),
            (None, "1,2E5", Some("1.2E5")),
            (None, "1,2,3", None),
            (None, "12,50.5", None),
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
