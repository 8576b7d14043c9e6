//! Numbers of a table that become text in its documents, which a `NUMERIC` field of an index takes for absent.

use anyhow::{Result, bail};
use cellmesh_resp::Reply;
use indexmap::IndexMap;
use serde_json::value::RawValue;

use crate::connection::{Connection, request};
use crate::write::Write;

#[derive(Default)]
pub(crate) struct TextNumbers {
    fields: Vec<NumericField>,
    /// For each column, whether all its cells so far are numbers in text.
    columns: IndexMap<String, bool>,
}

struct NumericField {
    index: String,
    prefixes: Vec<Vec<u8>>,
    column: String,
}

impl TextNumbers {
    /// Finds the indexes of documents that the user may see.
    pub fn ask(connection: &mut dyn Connection) -> Result<Self> {
        let (names, mut fields) = (connection.pipeline(&[request(&[b"FT._LIST"])])?.remove(0), Vec::new());
        for name in list(&names) {
            let info = connection.pipeline(&[request(&[b"FT.INFO", bytes(name)])])?.remove(0);
            let definition = member(&info, "index_definition");
            let prefixes = Vec::from_iter(list(member(definition, "prefixes")).iter().map(|it| bytes(it).to_vec()));
            let is_numeric =
                |it: &&Reply| text(member(definition, "key_type")) == "JSON" && text(member(it, "type")) == "NUMERIC";
            for path in
                list(member(&info, "attributes")).iter().filter(is_numeric).map(|it| text(member(it, "identifier")))
            {
                let column = path.trim_matches(['$', '.', '[', ']', '"', '\'']).to_owned();
                fields.push(NumericField { index: text(name), prefixes: prefixes.clone(), column });
            }
        }
        Ok(Self { fields, ..Self::default() })
    }

    /// Takes a row of the user's own table, and refuses it if an index would miss a number of it.
    pub fn check(&mut self, write: &Write) -> Result<()> {
        if write.request[0] != b"JSON.SET" {
            return Ok(());
        }
        for (column, value) in serde_json::from_slice::<IndexMap<String, &RawValue>>(&write.request[3])? {
            let is_number = serde_json::from_str(value.get()).is_ok_and(|text: String| is_like_a_number(&text));
            let has_key = |field: &NumericField| {
                field.prefixes.is_empty() || field.prefixes.iter().any(|it| write.key().starts_with(it))
            };
            if let Some(field) = self.fields.iter().find(|field| is_number && field.column == column && has_key(field))
            {
                bail!("the index {:?} needs numbers in the column {column:?}, so name that in --numbers", field.index);
            }
            *self.columns.entry(column).or_insert(true) &= is_number;
        }
        Ok(())
    }

    /// The columns that have only numbers, and stay text.
    pub fn columns(self) -> impl Iterator<Item = String> {
        self.columns.into_iter().filter_map(|(column, has_only_numbers)| has_only_numbers.then_some(column))
    }
}

fn is_like_a_number(text: &str) -> bool {
    text.replace([',', '.', ' '], "").parse::<f64>().is_ok_and(f64::is_finite)
}

fn list(reply: &Reply) -> &[Reply] {
    reply.as_list().unwrap_or_default()
}

fn bytes(reply: &Reply) -> &[u8] {
    reply.as_bytes().unwrap_or_default()
}

fn text(reply: &Reply) -> String {
    String::from_utf8_lossy(bytes(reply)).into_owned()
}

fn member<'a>(map: &'a Reply, name: &str) -> &'a Reply {
    list(map).chunks_exact(2).find(|pair| bytes(&pair[0]) == name.as_bytes()).map_or(&Reply::Null, |pair| &pair[1])
}
