//! The text of a whole document, which is what most reads ask for.
//!
//! That of an unedited one is shared with what is stored. An edited one keeps its text from its second read on.

use cellmesh_crdt::Blob;

use super::node::Node;
use super::visit::with_root;
use crate::entry::Entry;
use crate::failure::Outcome;
use crate::{Kind, index};

/// A larger document is not held twice.
const KEPT_BYTES_MAX: usize = 256 << 10;

/// What a cached document keeps for its next read.
#[derive(Default)]
pub(crate) enum Finished {
    #[default]
    Unread,
    /// Its text has been worked out before, and will be kept the next time.
    Read,
    Text(Blob),
}

impl Finished {
    /// The document is changing.
    pub(crate) fn forget(&mut self) {
        if let Self::Text(_) = self {
            *self = Self::Read;
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        if let Self::Text(text) = self { text.len() } else { 0 }
    }
}

/// The document's JSON, unless it shows nothing.
pub fn whole_text(entry: &mut Entry) -> Outcome<Option<Blob>> {
    entry.expect(Kind::Document)?;
    // What has expired changes with the time alone.
    let may_keep = !entry.has_expired_data();
    if may_keep && let Some(Finished::Text(text)) = index::existing(entry.shown()).map(|indexes| &indexes.finished) {
        return Ok(Some(text.clone()));
    }
    let read =
        |root: Node<'_>| stored_text(&root).map_or_else(|| (Blob::new(&root.json()), true), |text| (text, false));
    let Some((text, is_worked_out)) = with_root(entry, |root, _| Ok(root.map(read)))? else { return Ok(None) };
    if is_worked_out && may_keep && text.len() <= KEPT_BYTES_MAX {
        let finished = &mut index::of(entry.shown()).finished;
        *finished = if matches!(finished, Finished::Unread) { Finished::Read } else { Finished::Text(text.clone()) };
    }
    Ok(Some(text))
}

/// The part of a stored payload that is the root's JSON, if it has no edits.
fn stored_text(root: &Node<'_>) -> Option<Blob> {
    let text = root.unedited_text()?.as_ptr_range();
    let payload = &root.sources.iter().find(|version| version.payload.as_ptr_range().contains(&text.start))?.payload;
    let offset_of = |at: *const u8| at.addr() - payload.as_ptr().addr();
    Some(payload.slice(offset_of(text.start)..offset_of(text.end)))
}
