//! The form that an export has: one row for each string, document, field, member, edge, element or entry.

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use cellmesh_types::stock::OPENING_MAX;
use indexmap::IndexMap;
use serde_json::value::RawValue;

use crate::connection::request;
use crate::numbers::Numbers;
use crate::records::{Cell, Record, is_named};
use crate::spreadsheet;
use crate::write::{Life, Write};

pub(crate) const COLUMNS: [&str; 9] =
    ["key", "type", "member", "to", "score", "value", "expires_at_ms", "encoding", MARK];

/// The column that tells an export's first and last rows, if it has several. They may be sorted anywhere afterwards.
pub(crate) const MARK: &str = "row";
pub(crate) const FIRST: &str = "first";
pub(crate) const LAST: &str = "last";

/// The columns that every file in this form has.
pub(crate) const REQUIRED_COLUMNS: [&str; 2] = ["key", "type"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    String,
    Json,
    Hash,
    Set,
    Zset,
    Graph,
    List,
    Stream,
    /// Since an earlier export, the key has gone.
    Deleted,
    /// Or it has changed, and its other rows are all of it.
    Replaced,
    Stock,
}

impl Kind {
    /// Workers take ids from these, so each must come after the keys of its jobs. The likelier a type is to be a queue, the later.
    pub const QUEUES: [Self; 4] = [Self::Set, Self::Zset, Self::Stream, Self::List];

    /// Reads a row's type, or what `TYPE` replies.
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let all = [
            Self::String,
            Self::Json,
            Self::Hash,
            Self::Set,
            Self::Zset,
            Self::Graph,
            Self::List,
            Self::Stream,
            Self::Deleted,
            Self::Replaced,
            Self::Stock,
        ];
        all.into_iter().find(|kind| is_named(name, kind.name())).or((name == "ReJSON-RL").then_some(Self::Json))
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Json => "json",
            Self::Hash => "hash",
            Self::Set => "set",
            Self::Zset => "zset",
            Self::Graph => "graph",
            Self::List => "list",
            Self::Stream => "stream",
            Self::Deleted => "deleted",
            Self::Replaced => "replaced",
            Self::Stock => "stock",
        }
    }

    /// The columns that it uses beside the key, the type, the expiry and the encoding.
    fn columns(self) -> &'static [&'static str] {
        match self {
            Self::String | Self::Json | Self::Stock => &["value"],
            Self::Deleted | Self::Replaced => &[],
            Self::Hash | Self::List | Self::Stream => &["member", "value"],
            Self::Set => &["member"],
            Self::Zset => &["member", "score"],
            Self::Graph => &["member", "to", "score", "value"],
        }
    }
}

/// A row on its way out.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub(crate) key: &'a [u8],
    pub(crate) kind: Kind,
    /// A field, a member, or where an edge starts.
    pub(crate) member: Option<&'a [u8]>,
    pub(crate) to: Option<&'a [u8]>,
    pub(crate) score: Option<&'a [u8]>,
    pub(crate) value: Option<&'a [u8]>,
    pub(crate) expires_at_ms: Option<i64>,
}

impl<'a> Row<'a> {
    pub(crate) fn blank(key: &'a [u8], kind: Kind) -> Self {
        Self { key, kind, member: None, to: None, score: None, value: None, expires_at_ms: None }
    }

    /// One for each of [`COLUMNS`]. If any bytes of the row are not text, all that could be are in base64.
    fn cells(&self) -> [Option<String>; COLUMNS.len()] {
        let is_text = |bytes: &[u8]| str::from_utf8(bytes).is_ok() && !bytes.contains(&0);
        // `serde_json` reserves one member's name, so a document that has it cannot stand in a line of JSON.
        let is_reserved = |value: &[u8]| self.kind == Kind::Json && serde_json::from_slice::<&RawValue>(value).is_err();
        let is_encoded = ![Some(self.key), self.member, self.to, self.value].into_iter().flatten().all(is_text)
            || self.value.is_some_and(is_reserved);
        let plain = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let text = |bytes: &[u8]| if is_encoded { BASE64.encode(bytes) } else { plain(bytes) };
        [
            Some(text(self.key)),
            Some(self.kind.name().to_owned()),
            self.member.map(text),
            self.to.map(text),
            self.score.map(plain),
            self.value.map(text),
            self.expires_at_ms.map(|time_ms| time_ms.to_string()),
            is_encoded.then(|| "base64".to_owned()),
            None,
        ]
    }

    pub(crate) fn to_csv(self) -> [String; COLUMNS.len()] {
        self.cells().map(|cell| cell.map_or_else(String::new, |cell| spreadsheet::guard(&cell).into_owned()))
    }

    /// Documents and finite numbers are written as JSON, and all else as strings.
    pub(crate) fn to_json(self) -> Result<IndexMap<&'static str, Box<RawValue>>> {
        let cells = self.cells();
        let [.., encoding, _mark] = &cells;
        let is_document = self.kind == Kind::Json && encoding.is_none();
        let mut object = IndexMap::new();
        for (column, cell) in COLUMNS.into_iter().zip(cells).filter_map(|(column, cell)| Some((column, cell?))) {
            let is_number = matches!(column, "score" | "expires_at_ms") && !cell.ends_with("inf");
            let is_json = is_number || (is_document && column == "value");
            object.insert(
                column,
                if is_json { RawValue::from_string(cell)? } else { serde_json::value::to_raw_value(&cell)? },
            );
        }
        Ok(object)
    }
}

/// The columns in which a row has a value, and that no export has.
pub(crate) fn other_columns(record: &Record) -> impl Iterator<Item = &String> {
    record
        .cells
        .keys()
        .filter(|name| record.get(name).is_some() && !COLUMNS.iter().any(|column| is_named(name, column)))
}

/// Refuses a value that would be lost by mistake. A column that someone has added, as for notes, is left out.
fn check_columns(record: &Record, kind: Kind) -> Result<()> {
    let is_unused = |column: &&str| !kind.columns().contains(column) && record.get(column).is_some();
    if let Some(name) = Kind::Graph.columns().iter().copied().find(is_unused) {
        bail!("a row of type {} has no use for a value in the column {name:?}", kind.name());
    }
    for name in other_columns(record) {
        let is_of_time = ["expir", "ttl", "deadline"].iter().any(|word| name.to_lowercase().contains(word));
        let mut wanted = kind.columns().iter().copied().chain(is_of_time.then_some("expires_at_ms"));
        if let Some(missing) = wanted.find(|column| !record.has_column(column)) {
            bail!("it has the unknown column {name:?}, and no column {missing:?}; rename that one, or take it out");
        }
    }
    // An export writes an empty text as `""` in JSON, and as an apostrophe in CSV.
    let is_missing = |column: &&&str| match **column {
        "value" if kind == Kind::Graph => false,
        "value" if kind == Kind::Json || !record.columns.is_empty() => !record.has_column(column),
        _ => record.get(column).is_none(),
    };
    if let Some(column) = kind.columns().iter().find(is_missing) {
        bail!("it has no {column}");
    }
    Ok(())
}

/// What a row on its way in writes.
pub(crate) fn write_of(record: &Record, key_prefix: &str, numbers: &Numbers) -> Result<Write> {
    let type_name = record.text("type")?.context("it has no type (for a table of your own, give --key-column)")?;
    let is_counter = is_named(&type_name, "counter");
    let kind = Kind::parse(&type_name).or(is_counter.then_some(Kind::String)).with_context(|| {
        format!(
            "the type {type_name:?} is none of string, counter, json, hash, set, zset, graph, list, stream and stock"
        )
    })?;
    check_columns(record, kind)?;
    let is_encoded = match record.text("encoding")?.as_deref() {
        None => false,
        Some("base64") => true,
        Some(other) => bail!("the encoding {other:?} is not base64"),
    };
    let bytes = |column| -> Result<Vec<u8>> {
        let text = record.text(column)?.unwrap_or_default();
        if is_encoded {
            BASE64.decode(text).with_context(|| format!("its {column} is not base64"))
        } else {
            Ok(text.into())
        }
    };
    let score = || -> Result<String> {
        let score = record.text("score")?.context("it has no score")?;
        if matches!(score.trim(), "inf" | "+inf" | "-inf") {
            Ok(score.trim().to_owned())
        } else {
            numbers.read_column("score", record)
        }
    };

    let (key, member, value) = ([key_prefix.as_bytes(), &bytes("key")?].concat(), bytes("member")?, bytes("value")?);
    ensure!(record.get("key").is_some(), "it has no key");
    let request = match (kind, record.cells.get("value")) {
        (Kind::String, _) if is_counter => request(&[b"SET", &key, numbers.count("value", record)?.as_bytes()]),
        (Kind::String, _) => request(&[b"SET", &key, &value]),
        (Kind::Json, Some(Cell::Json(json))) if !is_encoded => {
            request(&[b"JSON.SET", &key, b"$", json.get().as_bytes()])
        }
        (Kind::Json, _) => request(&[b"JSON.SET", &key, b"$", &value]),
        (Kind::Deleted | Kind::Replaced, _) => request(&[b"DEL", &key]),
        (Kind::Hash, _) => request(&[b"HSET", &key, &member, &value]),
        (Kind::Stock, _) => {
            let total = if is_encoded { String::from_utf8(value)? } else { numbers.count("value", record)? };
            ensure!(
                total.parse().is_ok_and(|total| (0..=OPENING_MAX).contains(&total)),
                "stock is a whole number from 0 to {OPENING_MAX}"
            );
            ensure!(record.get("expires_at_ms").is_none(), "stock cannot expire");
            request(&[b"STOCK.ADD", &key, total.as_bytes(), b"NX"])
        }
        (Kind::List | Kind::Stream, _) => request(&[b"KEY.PUT", &key, kind.name().as_bytes(), &member, &value]),
        (Kind::Set, _) => request(&[b"SADD", &key, &member]),
        (Kind::Zset, _) => request(&[b"ZADD", &key, score()?.as_bytes(), &member]),
        (Kind::Graph, _) => {
            let weight = score()?;
            ensure!(!weight.starts_with('-'), "an edge's score must not be negative");
            let mut add = request(&[b"EDGE.ADD", &key, &member, &bytes("to")?, weight.as_bytes()]);
            if !value.is_empty() {
                add.push(value);
            }
            add
        }
    };
    let life = match (kind, record.text("expires_at_ms")?) {
        (Kind::Deleted | Kind::Replaced | Kind::Stock, _) | (Kind::String, None) => Life::Settled,
        (_, None) => Life::Endless,
        (_, Some(deadline)) => {
            let deadline_ms =
                numbers.count("expires_at_ms", record)?.parse().ok().filter(|deadline_ms| *deadline_ms >= 0);
            let deadline_ms = deadline_ms.with_context(|| format!("{deadline:?} is not milliseconds since 1970"))?;
            if matches!(kind, Kind::String | Kind::Json) {
                Life::Until(deadline_ms)
            } else {
                Life::AtLeast(deadline_ms)
            }
        }
    };
    Ok(Write { request, life })
}
