//! The keys that a file has in several chunks. Their pieces are only staged until the last has come, and a cell may drop those.

use cellmesh_crdt::{Border, Knowledge, overlap};

use crate::{Chunk, Record};

/// What a file has said of such keys.
#[derive(Default)]
pub struct CutKeys(Knowledge);

impl CutKeys {
    /// Takes each record of the file.
    pub fn note(&mut self, record: &Record) {
        let Record::Chunk(chunk) = record else { return };
        for key in [&chunk.span.start, &chunk.span.end].into_iter().filter_map(Border::cut_key) {
            overlap(&key, &chunk.span).inspect(|piece| self.0.raise(piece, &chunk.known));
        }
    }

    /// Records that a cell refuses unless it shows those keys whole. The file is merged only once they have been taken too.
    pub fn demands(&self) -> impl Iterator<Item = Record> {
        self.0.iter().map(|(span, known)| Record::Chunk(Chunk::demanding(span.clone(), known.clone())))
    }
}
