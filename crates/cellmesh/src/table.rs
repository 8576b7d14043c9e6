//! Lays out the JSON of a cell's reports for people. It knows no field by name, only the units in names.

use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use comfy_table::Table;
use comfy_table::presets::NOTHING;
use itertools::Itertools;
use serde_json::{Map, Value};

/// An object becomes a list of its plain fields, followed by a table for each list of objects in it.
pub fn report(value: &Value) -> String {
    let Value::Object(fields) = value else { return rows(value) };
    let mut plain = Vec::new();
    let mut sections = Vec::new();
    flatten("", fields, &mut plain, &mut sections);
    std::iter::once(columns(plain)).chain(sections).join("\n\n")
}

fn flatten(prefix: &str, fields: &Map<String, Value>, plain: &mut Vec<Vec<String>>, sections: &mut Vec<String>) {
    for (name, value) in fields {
        let heading = format!("{prefix}{}", label(name));
        match value {
            Value::Object(inner) => flatten(&format!("{heading} "), inner, plain, sections),
            Value::Array(items) if items.first().is_some_and(Value::is_object) => {
                sections.push(format!("{heading}:\n{}", rows(value)));
            }
            _ => plain.push(vec![heading, text(name, value)]),
        }
    }
}

/// A list of objects, one to a row, under the names of their fields.
fn rows(list: &Value) -> String {
    let objects = list.as_array().into_iter().flatten().filter_map(Value::as_object).collect_vec();
    let names = objects.iter().flat_map(|object| object.keys()).unique().collect_vec();
    let header = names.iter().map(|name| label(name).to_uppercase()).collect();
    let row =
        |object: &&Map<_, _>| names.iter().map(|&name| text(name, object.get(name).unwrap_or_default())).collect();
    columns(std::iter::once(header).chain(objects.iter().map(row)))
}

/// Aligns text in columns.
pub fn columns(rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(NOTHING).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

fn label(name: &str) -> String {
    let bare = ["_bytes", "_ms", "_seconds"].iter().find_map(|unit| name.strip_suffix(unit));
    bare.unwrap_or(name).replace('_', " ")
}

fn text(name: &str, value: &Value) -> String {
    let has_word = |word| name.split('_').contains(word);
    match (value, value.as_f64().map(f64::abs)) {
        (_, Some(bytes)) if has_word("bytes") => ByteSize(bytes as u64).to_string(),
        (_, Some(seconds)) if has_word("seconds") => {
            humantime::format_duration(Duration::from_secs(seconds as u64)).to_string()
        }
        (Value::Number(milliseconds), _) if name.ends_with("_ms") => format!("{milliseconds} ms"),
        (_, Some(unix_ms)) if has_word("time") || has_word("heard") => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms as u64)).to_string()
        }
        (Value::Null, _) => "-".into(),
        (Value::Bool(yes), _) => if *yes { "yes" } else { "no" }.into(),
        // Keys can show up in a report, and must not be able to steer the terminal.
        (Value::String(text), _) => text.replace(char::is_control, "\u{fffd}"),
        (Value::Array(items), _) if items.is_empty() => "none".into(),
        (Value::Array(items), _) => items.iter().map(|item| text(name, item)).join(", "),
        (Value::Object(fields), _) => {
            let set = fields.iter().filter(|(_, value)| !value.is_null());
            set.map(|(name, value)| format!("{} {}", label(name), text(name, value))).join(", ")
        }
        (other, _) => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn a_report_shows_fields_with_their_units_and_then_tables() {
        let status = json!({
            "name": "ship-7",
            "caught_up": false,
            "links": [{"cell": "depot-1", "up": true, "round_trip_ms": 600}, {"cell": "x\u{1b}", "dark_seconds": 3700}],
            "backlog_bytes": 3 << 20,
        });
        let expected = "\
name       ship-7
caught up  no
backlog    3.0 MiB

links:
CELL     UP   ROUND TRIP  DARK
depot-1  yes  600 ms      -
x\u{fffd}       -    -           1h 1m 40s";
        assert_eq!(super::report(&status), expected);
    }
}
