//! Keeps maps from a lost history until the voters have recalled the operators' decisions in them.
//!
//! A cell finds that its map is one when the next that it takes lacks some of its decisions. It then shows that map to
//! every core cell that it links to. A field cell can be stolen, so its map counts only under the core's seal.

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{Change, Diff, Map};
use cellmesh_replica::Replica;

use crate::NotebookError;
use crate::local::Local;
use crate::message::Message;
use crate::notebook::{read, write};
use crate::seal::Seal;

const NOTE: &str = "mesh/lost-maps";

/// The latest known map of each lost history.
pub(crate) struct LostMaps(Vec<(Map, Option<Seal>)>);

impl LostMaps {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let saved: Vec<(Diff, Option<Seal>)> = read(replica, NOTE)?.unwrap_or_default();
        let maps = saved.into_iter().map(|(whole, seal)| Ok((whole.apply_to(None)?, seal)));
        maps.collect::<Result<_, _>>().map(Self)
    }

    /// Keeps the map if it has decisions that neither the present one nor any kept one has, and says whether it did.
    pub fn offer(&mut self, lost: &Map, seal: Option<&Seal>, local: &Local) -> bool {
        let Some(present) = local.map().filter(|present| present.cluster() == lost.cluster()) else { return false };
        let is_news = self.0.iter().map(|(kept, _)| kept).chain([&**present]).all(|map| map.lacks_decisions_of(lost));
        if is_news {
            self.0.retain(|(kept, _)| lost.lacks_decisions_of(kept));
            self.0.push((lost.clone(), seal.cloned()));
            self.save(&local.replica);
        }
        is_news
    }

    /// Forgets those whose decisions the present map has.
    pub fn review(&mut self, present: &Map, replica: &Replica) {
        let count = self.0.len();
        self.0.retain(|(kept, _)| present.lacks_decisions_of(kept));
        if self.0.len() < count {
            self.save(replica);
        }
    }

    /// A log that refuses this refuses the map that follows it too, so a restart finds the lost one again.
    fn save(&self, replica: &Replica) {
        write(replica, NOTE, &Vec::from_iter(self.0.iter().map(|(map, seal)| (map.diff_since(0), seal)))).ok();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next change that recalls some.
    pub fn change(&self, present: &Map) -> Option<Change> {
        self.0.iter().find_map(|(lost, _)| present.recall(lost))
    }

    pub fn show(&self, to: &CellId, local: &mut Local) {
        if local.peers[to].tier == Tier::Core {
            self.0.iter().for_each(|(map, seal)| local.send(to, &Message::LostMap(map.diff_since(0), seal.clone())));
        }
    }

    pub fn on_lost_map(&mut self, from: &CellId, whole: &Diff, seal: Option<&Seal>, local: &mut Local) {
        let is_sealed = |map: &Map| seal.is_some_and(|seal| local.identity.proof.is_genuine(map, seal, None));
        match whole.apply_to(None) {
            Ok(map) if local.is_core() && (local.peers[from].tier == Tier::Core || is_sealed(&map)) => {
                self.offer(&map, None, local);
            }
            _ => local.close(from, "it sent a malformed or forged map".into()),
        }
    }
}
