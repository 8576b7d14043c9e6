//! What a replica keeps of each key for an index. Stored rows depend on all of it, and on how text is cut and folded.

use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Position, Unit};
use cellmesh_replica::Indexer;
use smallvec::SmallVec;

use crate::record::{Record, Standing};
use crate::schema::{FieldType, Schema};
use crate::{term, text};

/// A key with more in its fields is read by every query instead.
const RECORD_BYTES_MAX: usize = 256 << 10;
/// In a key with more words than this, or more other terms, those carry no summary. A change to it rewrites all that do.
const SUMMARIES_MAX: usize = 24;

/// The indexer for a [definition](Schema::definition).
pub fn indexer(definition: &[u8]) -> Option<Arc<dyn Indexer>> {
    Some(Arc::new(Schema::from_definition(definition).ok()?))
}

/// The terms of one key.
#[derive(Default)]
struct TermList {
    bytes: Vec<u8>,
    /// Where each lies, and whether it is a word's.
    terms: SmallVec<[(Range<usize>, bool); 8]>,
}

impl TermList {
    fn add(&mut self, is_word: bool, put: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        put(&mut self.bytes);
        self.terms.push((start..self.bytes.len(), is_word));
    }

    fn of(schema: &Schema, record: Record, bucket: u8) -> Self {
        let mut list = Self { bytes: Vec::with_capacity(128), ..Self::default() };
        let fields = schema.fields.iter().zip(record.fields().flatten()).enumerate();
        for (at, (field, values)) in fields.filter(|(_, (field, _))| !field.lacks_terms) {
            match field.of_type {
                FieldType::Numeric => {
                    values.numbers().for_each(|it| list.add(false, |to| term::put_number(at, bucket, it, to)))
                }
                FieldType::Geo => {
                    values.places().for_each(|it| list.add(false, |to| term::put_place(at, bucket, it, to)))
                }
                FieldType::Tag => {
                    let tags = values.texts().flat_map(|value| text::tags(value, field.separator));
                    tags.for_each(|tag| list.add(false, |to| term::put_text(at, &field.normal(tag), to)));
                }
                FieldType::Text => {
                    let words = values.texts().flat_map(text::words);
                    words.for_each(|word| list.add(true, |to| term::put_text(at, &field.normal(word), to)));
                }
            }
        }
        if record.standing == Standing::Unknown {
            list.add(false, |to| to.push(term::UNKNOWN));
        }
        let Self { bytes, terms } = &mut list;
        terms.sort_unstable_by_key(|(term, _)| &bytes[term.clone()]);
        terms.dedup_by_key(|(term, _)| &bytes[term.clone()]);
        list
    }
}

impl Indexer for Schema {
    fn ranges(&self) -> Vec<cellmesh_replica::Positions> {
        self.positions().iter().map(|range| Position(*range.start())..=Position(*range.end())).collect()
    }

    fn covers(&self, key: &[u8]) -> bool {
        self.covers(key)
    }

    fn unit_names(&self) -> Vec<Blob> {
        self.reader.unit_names()
    }

    fn stamp(&self, units: &[Unit]) -> Option<u64> {
        self.reader.stamp(units)
    }

    fn record(&self, units: &[Unit], is_whole: bool) -> Option<Vec<u8>> {
        let record = match self.reader.prospect(units, is_whole) {
            Some(prospect) if prospect.choices.is_empty() => return None,
            prospect => prospect.map(|prospect| Record::encode(self, Standing::of(&prospect), &prospect.choices)),
        };
        record.filter(|it| it.len() <= RECORD_BYTES_MAX).or_else(|| Some(Record::encode(self, Standing::Unknown, &[])))
    }

    fn entries(&self, record: &[u8], position: Position, visit: &mut dyn FnMut(&[u8], &[u8])) {
        let Some(record) = Record::parse(record) else { return };
        let TermList { bytes, terms } = TermList::of(self, record, term::bucket_of(position));
        let (summary, word_count) = (record.summary(self), terms.iter().filter(|(_, is_word)| *is_word).count());
        for (term, is_word) in &terms {
            let count = if *is_word { word_count } else { terms.len() - word_count };
            visit(&bytes[term.clone()], if count <= SUMMARIES_MAX { &summary } else { &[] });
        }
    }
}
