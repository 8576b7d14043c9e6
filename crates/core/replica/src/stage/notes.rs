//! How the stage is saved: a note for each strip, and one for each of its pieces.

use cellmesh_crdt::{Frame, KeyDelta, Removals, Span};

use super::strips::Strip;
use crate::{Note, Refusal, Replica, StorageError};

const STRIPS: &[u8] = b"replica/stage/strip/";
const PIECES: &[u8] = b"replica/stage/piece/";

fn strip_name(id: u64) -> Vec<u8> {
    [STRIPS, &id.to_be_bytes()].concat()
}

fn piece_name(id: u64, index: u64) -> Vec<u8> {
    [PIECES, &id.to_be_bytes(), &index.to_be_bytes()].concat()
}

fn deletion(name: Vec<u8>) -> Note {
    Note { name: name.into(), value: None }
}

pub(super) fn of_strip(id: u64, strip: &Strip) -> Note {
    Note::encoding(&strip_name(id), strip)
}

pub(super) fn of_piece(id: u64, index: u64, piece: &Frame) -> Note {
    Note::encoding(&piece_name(id, index), &(&piece.span, &piece.keys, &piece.removals))
}

pub(super) fn deleting_piece(id: u64, index: u64) -> Note {
    deletion(piece_name(id, index))
}

/// Deletes a strip, and its pieces from this one on.
pub(super) fn deleting_strip(id: u64, strip: &Strip, first_piece: u64) -> impl Iterator<Item = Note> + use<> {
    (first_piece..strip.piece_count).map(move |index| deleting_piece(id, index)).chain([deletion(strip_name(id))])
}

impl Replica {
    pub(super) fn saved_strips(&self) -> Result<Vec<(u64, Strip)>, Refusal> {
        let decode = |(name, value): (cellmesh_crdt::Blob, cellmesh_crdt::Blob)| {
            let id = name[STRIPS.len()..].try_into().map_err(|_| crate::store::malformed("a strip has no id"))?;
            Ok::<_, StorageError>((u64::from_be_bytes(id), postcard::from_bytes(&value)?))
        };
        Ok(self.notes(STRIPS, &[], usize::MAX)?.into_iter().map(decode).collect::<Result<_, _>>()?)
    }

    /// One of a strip's pieces, unless it has been merged.
    pub(super) fn saved_piece(&self, id: u64, index: u64, strip: &Strip) -> Result<Option<Frame>, Refusal> {
        let saved = self.decoded_note::<(Span, Vec<KeyDelta>, Removals)>(&piece_name(id, index))?;
        Ok(saved.map(|(span, keys, removals)| Frame {
            swept: strip.swept,
            keys,
            removals,
            ..Frame::rise(span, strip.base.clone(), strip.upto.clone())
        }))
    }
}
