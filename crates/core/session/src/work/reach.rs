//! Where a script's programs may find keys. Its session and the router treat it as a command on all of those.
//!
//! At first that is the hash tags of its keys. A cell that holds everything sends it back for any other key, and it then comes with more.

use cellmesh_crdt::{Blob, Position};
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::{Script, Step, Stop, Work};
use crate::forward::Failure;

pub(crate) const FOREIGN_KEY: &str =
    "CROSSSLOT the script used a key that it did not declare, and was undone; give it the hash tag of a declared key";
/// A script that has found this many further tags gets all that it may have.
const TAGS_MAX: usize = 16;

/// Judges the keys that a program has found, as whoever asks for the work has judged those that it names. No try keeps what it did
/// with a key that has not passed.
pub(crate) type Gate<'a> = &'a mut dyn FnMut(&[Blob]) -> Result<(), Stop>;

impl Work {
    /// Whether its reach may grow to any key, so that no later command of its session may run before it.
    #[inline]
    pub fn may_use_any_key(&self) -> bool {
        self.script().is_some_and(|script| script.passed.is_none()) && self.has_program()
    }
}

impl Script {
    /// What it reaches beside the tags of its keys. A cell that has not heard of the finish of 0.7 sets no bounds.
    pub fn further_reach(&self) -> Option<&[Stretch]> {
        if let Some(Step::Reach(stretches)) = self.steps.last() { Some(stretches) } else { None }
    }

    /// Fails for found keys that lie beyond the reach of a script with these keys.
    pub fn check_reach(&self, named: &[Blob], found: &[Blob]) -> Result<(), Stop> {
        self.check_reach_at(named, found.iter().map(|key| Position::of(key)))
    }

    /// The same for their positions.
    pub(super) fn check_reach_at(
        &self,
        named: &[impl AsRef<[u8]>],
        found: impl Iterator<Item = Position>,
    ) -> Result<(), Stop> {
        let Some(further) = self.further_reach() else { return Ok(()) };
        let tags = named.iter().map(|key| Stretch::from(Position::of(key.as_ref()).tag_range())).dedup().collect_vec();
        let beyond = found.filter(|at| !further.iter().chain(&tags).any(|it| it.contains(*at)));
        let beyond = beyond.unique_by(|at| at.tag_range()).take(TAGS_MAX).collect_vec();
        if beyond.is_empty() { Ok(()) } else { Err(Stop::Beyond(beyond)) }
    }

    /// Adds the tags of these positions. The second time it adds all that it can, since a script that names its keys by a
    /// counter might never find the same ones twice.
    pub fn widen(&mut self, found: &[Position]) -> Result<(), Failure> {
        let Some(Step::Reach(further)) = self.steps.last_mut() else { return Ok(()) };
        let is_passed =
            |at: &Position| self.passed.as_ref().is_some_and(|table| table.has_local(at.tag_range().into()));
        if found.iter().any(is_passed) || found.iter().all(|at| further.iter().any(|it| it.contains(*at))) {
            return Err(FOREIGN_KEY.to_owned().into());
        }
        *further = match &self.passed {
            _ if further.is_empty() && found.len() < TAGS_MAX => found.iter().map(|at| at.tag_range().into()).collect(),
            Some(table) => {
                table.local.iter().positions(|is_local| !is_local).map(|index| table.stretch(index)).collect()
            }
            None => vec![Stretch::RING],
        };
        Ok(())
    }
}
