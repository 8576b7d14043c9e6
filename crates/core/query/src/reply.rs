//! Replies in the shapes that clients of Redis' query engine expect, which differ between the protocol's versions.

use cellmesh_resp::{Protocol, Reply};

use crate::query::{Form, Query, Stage};
use crate::schema::{Field, FieldType, Schema};
use crate::table::Row;
use crate::value::Value;

fn map(pairs: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    Reply::Map(pairs.into_iter().map(|(name, value)| (Reply::status(name), value)).collect())
}

const NONE: Reply = Reply::Array(Vec::new());

impl Query {
    /// The reply with what [`Table::finish`](crate::Table::finish) has given.
    pub fn reply(&self, count: u64, rows: Vec<Row>, protocol: Protocol) -> Reply {
        let count = Reply::Integer(count.try_into().unwrap_or(i64::MAX));
        let is_search = self.form == Form::Search;
        let rows = rows.into_iter().map(|row| (is_search.then(|| Reply::Bulk(row.key.clone())), self.pairs(row)));
        if protocol == Protocol::Resp2 {
            return Reply::Array([count].into_iter().chain(rows.flat_map(<[_; 2]>::from).flatten()).collect());
        }
        let result = |(key, pairs): (Option<Reply>, Option<Reply>)| {
            let parts = [("id", key), ("extra_attributes", pairs), ("values", Some(NONE))];
            map(parts.into_iter().filter_map(|(name, part)| Some((name, part?))))
        };
        map([
            ("attributes", NONE),
            ("format", Reply::status("STRING")),
            ("results", Reply::Array(rows.map(result).collect())),
            ("total_results", count),
            ("warning", NONE),
        ])
    }

    /// What is shown of a row beside its key, if anything.
    fn pairs(&self, Row { values, content, .. }: Row) -> Option<Reply> {
        let content = content.into_iter().flatten();
        if self.form == Form::Search {
            return self
                .content
                .as_ref()
                .map(|_| Reply::Map(content.map(|(name, it)| (name.into(), it.into())).collect()));
        }
        // Only a group shows that it lacks a value.
        let is_grouped = self.stages.iter().any(|stage| matches!(stage, Stage::Group(_)));
        let columns = self.names.iter().zip(values).filter(|(_, value)| is_grouped || *value != Value::Absent);
        let others = content.filter(|(name, _)| !self.names.contains(name)).map(|(name, it)| (name.into(), it.into()));
        Some(Reply::Map(columns.map(|(name, value)| (name.clone().into(), value.into())).chain(others).collect()))
    }
}

impl Field {
    fn describe(&self) -> Reply {
        let mut pairs = vec![
            ("identifier", self.path.clone().into()),
            ("attribute", self.name.clone().into()),
            ("type", Reply::status(self.of_type.name())),
        ];
        pairs.extend(match self.of_type {
            FieldType::Tag => Some(("SEPARATOR", Reply::bulk(self.separator.as_slice()))),
            FieldType::Text => Some(("WEIGHT", Reply::Double(1.0))),
            FieldType::Numeric | FieldType::Geo => None,
        });
        let flags = [
            ("CASESENSITIVE", self.is_case_sensitive),
            ("SORTABLE", self.is_sortable),
            ("UNF", self.is_unfolded),
            ("NOINDEX", self.lacks_terms),
        ];
        let flags = flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| Reply::status(flag));
        let flat = pairs.iter().flat_map(|(name, value)| [Reply::status(name), value.clone()]).chain(flags.clone());
        let flat = Reply::Array(flat.collect());
        pairs.push(("flags", Reply::Array(flags.collect())));
        Reply::ByProtocol(Box::new([flat, map(pairs)]))
    }
}

impl Schema {
    /// The reply to `FT.INFO`, given the fields about the index's state.
    pub fn describe(&self, name: &str, state: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
        let definition = [
            ("key_type", Reply::status(if self.is_json { "JSON" } else { "HASH" })),
            ("prefixes", Reply::Array(self.prefixes().iter().cloned().map(Reply::Bulk).collect())),
        ];
        let own = [
            ("index_name", Reply::bulk(name)),
            ("index_options", NONE),
            ("index_definition", map(definition)),
            ("attributes", Reply::Array(self.fields.iter().map(Field::describe).collect())),
        ];
        map(own.into_iter().chain(state))
    }
}
