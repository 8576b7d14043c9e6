//! How far each open round has come. That survives a restart, since a round takes days.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Position};
use cellmesh_map::{Range, Stretch, Version};
use cellmesh_replica::{Note, Replica};
use serde::{Deserialize, Serialize};

use crate::NotebookError;
use crate::local::Local;
use crate::notebook::{decode, encode};

const NOTE_PREFIX: &str = "mesh/round/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub stretch: Stretch,
    pub round: u64,
    /// The version that listed the keeper. If it is listed anew, it may have lost what the round rests on.
    pub since: Version,
    /// What the keeper knew once the anchors were written.
    pub stable: Option<Knowledge>,
    /// The running time since every replica reported that it covers `stable`.
    pub waited: Option<Duration>,
}

/// The rounds that the notes have, by the first position of their range.
pub(super) struct SavedRounds(BTreeMap<Position, Progress>);

impl SavedRounds {
    pub fn read(replica: &Replica) -> Result<Self, NotebookError> {
        let notes = replica.notes(NOTE_PREFIX.as_bytes(), &[], usize::MAX)?;
        let rounds = notes.iter().map(|(_, value)| decode::<Progress>(value, NOTE_PREFIX));
        rounds
            .map(|progress| progress.map(|progress| (progress.stretch.start, progress)))
            .collect::<Result<_, _>>()
            .map(Self)
    }

    /// The saved round of this range, or of the one that it was split from.
    pub fn of(&self, range: &Range) -> Option<Progress> {
        let (_, saved) = self.0.range(..=range.stretch.start).next_back()?;
        (saved.stretch.end >= range.stretch.end).then(|| Progress { stretch: range.stretch, ..saved.clone() })
    }

    /// Logs what has changed. A round that the log cannot take yet only does some steps again after a restart.
    pub fn save<'a>(&mut self, rounds: impl Iterator<Item = &'a Progress>, local: &Local) {
        let rounds: BTreeMap<_, _> = rounds.map(|progress| (progress.stretch.start, progress)).collect();
        let saved = &mut self.0;
        let ended = saved.keys().filter(|start| !rounds.contains_key(start)).map(|start| note(*start, None));
        let changed = rounds.iter().filter(|(start, progress)| saved.get(start) != Some(progress));
        let notes: Vec<_> = ended.chain(changed.map(|(start, progress)| note(*start, Some(progress)))).collect();
        if !notes.is_empty() && local.replica.put_notes(notes).is_ok() {
            *saved = rounds.into_iter().map(|(start, progress)| (start, progress.clone())).collect();
        }
    }
}

fn note(start: Position, progress: Option<&Progress>) -> Note {
    Note { name: format!("{NOTE_PREFIX}{start}").into(), value: progress.map(|progress| encode(progress).into()) }
}
