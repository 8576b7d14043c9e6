//! What an answer shows of a key.

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::Reply;
use cellmesh_types::{Command, Fields, TooBroad};
use itertools::Itertools;

use crate::schema::{Schema, reader_of};
use crate::value::json_string;

/// Names and values.
pub(crate) type Pairs = Vec<(Blob, Blob)>;

/// What a path has found, as it is shown: the first match, or from the third dialect on a JSON list of all.
pub(crate) fn shown(schema: &Schema, dialect: usize, matches: &[Blob]) -> Option<Blob> {
    let first = matches.first()?;
    match (schema.is_json, dialect) {
        (false, _) => Some(first.clone()),
        (true, ..3) => json_string(first).or_else(|| (**first != *b"null").then(|| first.clone())),
        (true, _) => Some([b"[", &*matches.iter().map(|json| &**json).collect_vec().join(&b','), b"]"].concat().into()),
    }
}

#[derive(Debug)]
pub(crate) struct Content {
    names: Vec<Blob>,
    reader: Fields,
    /// Whether a hash's other fields follow.
    has_other_fields: bool,
}

impl Content {
    /// These names with their paths, and then perhaps all of the key.
    pub fn new(schema: &Schema, mut named: Pairs, is_whole: bool) -> Result<Self, String> {
        named.extend((is_whole && schema.is_json).then(|| ("$".into(), "$".into())));
        let (names, paths): (Vec<_>, Vec<_>) = named.into_iter().unique_by(|(name, _)| name.clone()).unzip();
        Ok(Self { names, reader: reader_of(schema.is_json, &paths)?, has_other_fields: is_whole && !schema.is_json })
    }

    pub fn read(&self, schema: &Schema, dialect: usize, name: &[u8], key: &mut dyn Key) -> Result<Pairs, TooBroad> {
        let found = self.names.iter().zip(self.reader.read(key)?.unwrap_or_default());
        let mut pairs =
            Vec::from_iter(found.filter_map(|(name, it)| Some((name.clone(), shown(schema, dialect, &it)?))));
        let all = Command::find(b"hgetall")
            .filter(|_| self.has_other_fields)
            .map(|it| it.run(&[b"hgetall", name], &mut [key]));
        if let Some(Reply::Map(fields)) = all {
            pairs.extend(fields.into_iter().filter_map(|pair| match pair {
                (Reply::Bulk(field), Reply::Bulk(value)) if !self.names.contains(&field) => Some((field, value)),
                _ => None,
            }));
        }
        Ok(pairs)
    }
}
