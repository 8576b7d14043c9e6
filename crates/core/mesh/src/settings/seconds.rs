//! Gives each field cell several core cells' signatures on its table, so that the table still counts once a signer is retired.
//!
//! A few core cells, the voters first, *second* their table to the other core cells. A field cell says whose signatures it has, and
//! gets the rest from the core cell that it follows, or from a neighbour.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::Cell;
use cellmesh_replica::Signature;
use itertools::Itertools;

use super::{KnownSettings, Message, Saving, Signed, Summary};
use crate::local::Local;
use crate::message;

pub(super) const NOTE: &str = "mesh/settings-seconds";

/// As many as there can be voters.
const SECONDERS_MAX: usize = 5;

/// Signatures by the digest of their table, and by signer.
pub(super) type Seconds = BTreeMap<u64, BTreeMap<CellId, Signature>>;

/// The digest of a table, and some of its signers.
pub(super) type Signers = (u64, BTreeSet<CellId>);

fn is_seconder(local: &Local) -> bool {
    local.map().is_some_and(|map| {
        let cores = map.cells().filter(|cell| cell.is_core() && !cell.is_retired()).map(Cell::name);
        map.voters().iter().chain(cores).unique().take(SECONDERS_MAX).contains(local.name())
    })
}

impl KnownSettings {
    pub(super) fn take_second(&mut self, digest: u64, signature: Signature, local: &Local) {
        self.review(local);
        let mut tables = self.signed.iter().map(|(_, it)| &it.settings).chain(local.is_core().then_some(&self.joined));
        let Some(settings) = tables.find(|table| Summary::of(table).digest == digest).cloned() else { return };
        let signed = Signed { settings, signature };
        if let Some(signer) = signed.believed_signer(local)
            && self.seconds.entry(digest).or_default().insert(signer, signed.signature).is_none()
            && !local.is_core()
        {
            self.saving = Saving::Due;
        }
    }

    /// Keeps only the signatures that count, on the tables that this cell has. If a field cell's first signer no longer counts,
    /// another takes its place.
    pub(super) fn review_seconds(&mut self, local: &Local) {
        let mut earlier = std::mem::take(&mut self.seconds);
        earlier.values_mut().for_each(|all| all.retain(|signer, signature| local.believes(signer, signature)));
        if local.is_core() {
            let digest = Summary::of(&self.joined).digest;
            let mut all = earlier.remove(&digest).unwrap_or_default();
            let own = is_seconder(local).then(|| self.own_table(local)).flatten();
            all.extend(own.map(|own| (local.name().clone(), own.signature)));
            self.seconds.insert(digest, all);
        }
        for (signer, signed) in &mut self.signed {
            let digest = Summary::of(&signed.settings).digest;
            let mut all = earlier.remove(&digest).unwrap_or_default();
            if local.believes(signer, &signed.signature) {
                all.insert(signer.clone(), signed.signature.clone());
            } else if let Some((second, signature)) = all.first_key_value() {
                (*signer, signed.signature) = (second.clone(), signature.clone());
                self.exchanges.values_mut().for_each(|exchange| exchange.shown_at = None);
            }
            self.seconds.insert(digest, all);
        }
    }

    /// With each peer that has the same table.
    pub(super) fn exchange_seconds(&mut self, local: &mut Local) {
        let digest = self.summary.digest;
        let Some(all) = self.seconds.get(&digest) else { return };
        let mut messages = Vec::new();
        for (cell, exchange) in self.exchanges.iter_mut().filter(|(_, exchange)| exchange.heard == self.summary) {
            let Some(peer) = local.peers.get(cell).filter(|peer| peer.disk.is_some()) else { continue };
            let is_among_cores = local.is_core() && peer.tier == Tier::Core;
            if is_among_cores && exchange.signers_had.0 != digest {
                exchange.signers_had = (digest, BTreeSet::new());
            }
            let (told, had) = (&mut exchange.signers_told, &mut exchange.signers_had);
            let is_source = !local.is_core() && (peer.tier == Tier::Field || peer.is_followed);
            if is_source && (told.0 != digest || !told.1.iter().eq(all.keys())) {
                *told = (digest, all.keys().cloned().collect());
                messages.push((cell, Message::Signers(digest, told.1.clone())));
            }
            for (signer, signature) in all.iter().filter(|(signer, _)| !is_among_cores || *signer == local.name()) {
                if had.0 == digest && !had.1.contains(signer) {
                    had.1.insert(signer.clone());
                    messages.push((cell, Message::Second(digest, signature.clone())));
                }
            }
        }
        messages.into_iter().for_each(|(cell, message)| local.send(cell, &message::Message::Settings(message)));
    }
}
