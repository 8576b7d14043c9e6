//! Brings the cluster's [`Settings`] to every cell, and lets none go back to older ones.
//!
//! A cell goes by the join of all the tables that it has had. A core cell has them from the map. A field cell can be stolen,
//! so it has them, and passes them on, under a core cell's signature. If the voters have lost a table, they are given it again.

mod seconds;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{CellId, Tier, probe};
use cellmesh_map::{Cell, Change, Map, Revision, Settings, Version};
use cellmesh_replica::{Keys, Lsn, Note, Replica};
use xxhash_rust::xxh3::xxh3_64;

use self::seconds::{Seconds, Signers};
use crate::local::Local;
use crate::notebook::{encode, read};
pub(crate) use crate::wire::settings::{Message, Signed, Summary};
use crate::{NotebookError, message};

const NOTE: &str = "mesh/settings";
const MET_NOTE: &str = "mesh/settings-met";

/// Keeps these signatures apart from all else that a cell's key signs.
const PURPOSE: &str = "cellmesh settings 1";

impl Signed {
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    fn new(settings: &Settings, keys: &dyn Keys) -> Self {
        Self { signature: keys.sign(&encode(&(PURPOSE, settings))), settings: settings.clone() }
    }

    /// The signer, if it is a core cell whose signature counts.
    fn believed_signer(&self, local: &Local) -> Option<CellId> {
        self.core_signer(local).filter(|name| local.believes(name, &self.signature))
    }

    fn core_signer(&self, local: &Local) -> Option<CellId> {
        let (name, tier) = local.replica.keys()?.signer(&encode(&(PURPOSE, &self.settings)), &self.signature)?;
        (tier == Tier::Core).then_some(name)
    }
}

impl Summary {
    fn of(settings: &Settings) -> Self {
        let digest = if settings.is_empty() { 0 } else { xxh3_64(&encode(settings)) };
        Self { revision: settings.revision(), digest }
    }
}

/// What has been said on one link.
#[derive(Default)]
struct Exchange {
    heard: Summary,
    told: Summary,
    /// What each end had when the peer was last shown the table.
    shown_at: Option<(Summary, Summary)>,
    /// Whether the peer has asked for the whole table, and whether this cell is to ask it.
    needs_whole: bool,
    must_ask: bool,
    /// What it has shown to a core cell with no map, which could not tell whether the signer is retired.
    unjudged: Option<Signed>,
    /// Whose signatures the peer has or was sent, and whose this cell has said that it has.
    signers_had: Signers,
    signers_told: Signers,
    /// Whether the peer was shown the discredited tables.
    has_seen_discredited: bool,
}

/// The times of issue of a cell's certificates.
struct Met {
    /// The newest that it has shown to this cell.
    newest: u64,
    /// The oldest that counted at the last look.
    oldest: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Saving {
    #[default]
    Done,
    Due,
    /// The log has it at this place.
    Logged(Lsn),
    /// The disk does not take it, and is asked again at each poll.
    Refused,
}

#[derive(Default)]
pub(crate) struct KnownSettings {
    joined: Settings,
    /// The same once it is on disk, so that no crash undoes what clients have seen.
    pub in_force: Settings,
    pub revision: Revision,
    saving: Saving,
    /// At a field cell: the tables that it can pass on, with their signers. They are several only until a lost history is recalled.
    signed: Vec<(CellId, Signed)>,
    /// At a field cell: tables whose signers no longer count. It goes by them, and shows them to the core, which only tells operators.
    discredited: Vec<(CellId, Signed)>,
    /// At a core cell: the latest such table of each signer.
    unheeded: BTreeMap<CellId, Settings>,
    /// The entries that the core has, and that those tables have changed or removed since.
    pub in_doubt: BTreeSet<String>,
    seconds: Seconds,
    /// Of all that it can show.
    summary: Summary,
    /// At a core cell: its table under its own signature, once a peer has needed that.
    own: Option<Signed>,
    /// Whether this core cell knows more than its map.
    is_beyond_map: bool,
    /// The version of the map at the last look, unless there is news since.
    reviewed: Option<Version>,
    reviewed_map: Option<Arc<Map>>,
    reviewed_force: Settings,
    exchanges: BTreeMap<CellId, Exchange>,
    met: BTreeMap<CellId, Met>,
}

impl KnownSettings {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let (joined, signed): (Settings, _) = read(replica, NOTE)?.unwrap_or_default();
        let seconds = read(replica, seconds::NOTE)?.unwrap_or_default();
        set_quotas(&joined, replica);
        let newest: BTreeMap<CellId, u64> = read(replica, MET_NOTE)?.unwrap_or_default();
        let met =
            newest.into_iter().map(|(cell, newest)| (cell.clone(), Met { newest, oldest: joined.oldest_key(&cell) }));
        let met = met.collect();
        Ok(Self {
            in_force: joined.clone(),
            revision: joined.revision(),
            joined,
            signed,
            seconds,
            met,
            ..Self::default()
        })
    }

    /// It must come before the hello, after which the peer acts on it.
    pub fn link_up(&mut self, cell: &CellId, local: &mut Local) {
        self.review(local);
        self.exchanges.insert(cell.clone(), Exchange { told: self.summary, ..Exchange::default() });
        if self.summary != Summary::default() {
            local.send(cell, &message::Message::Settings(Message::Have(self.summary)));
        }
    }

    /// A cell with no map of its own has yet to hear of earlier revocations, and would take them for new ones.
    pub fn note_key(&mut self, cell: &CellId, issued: u64, local: &Local) {
        if local.is_core() && local.own_map().is_some() {
            self.review(local);
            let met = self.met.entry(cell.clone()).or_insert(Met { newest: 0, oldest: self.joined.oldest_key(cell) });
            if issued > met.newest {
                (met.newest, self.saving) = (issued, Saving::Due);
            }
        }
    }

    /// `REVOKE` spares the newest certificate that its own cell had heard of. A core cell that has met a newer one goes further.
    fn complete_revocations(&mut self, local: &Local) {
        for (cell, met) in &mut self.met {
            let oldest = self.joined.oldest_key(cell);
            if oldest != met.oldest && oldest < met.newest {
                self.joined.set_oldest_key(cell, met.newest, self.joined.next_revision(local.now.unix_ms));
                self.saving = Saving::Due;
            }
            met.oldest = self.joined.oldest_key(cell);
        }
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.exchanges.remove(cell);
    }

    pub fn on_message(&mut self, from: &CellId, message: Message, local: &Local) {
        let Some(exchange) = self.exchanges.get_mut(from) else { return };
        match message {
            Message::Have(summary) => exchange.heard = summary,
            Message::Show(signed) if local.is_core() && local.map().is_none() => exchange.unjudged = Some(signed),
            Message::Show(signed) => drop(self.take(signed, local)),
            Message::News(digest, Signed { settings: news, signature }) => {
                let mut tables = self.signed.iter().map(|(_, kept)| kept.settings.joined(&news));
                match tables.find(|table| Summary::of(table).digest == digest) {
                    Some(settings) => drop(self.take(Signed { settings, signature }, local)),
                    None => exchange.must_ask = true,
                }
            }
            Message::Resend => (exchange.needs_whole, exchange.shown_at) = (true, None),
            Message::Signers(digest, mut signers) => {
                // What is on its way must not be sent again.
                let (earlier, sent) = std::mem::take(&mut exchange.signers_had);
                let own = self.seconds.get(&digest).filter(|_| earlier == digest);
                signers.extend(sent.into_iter().filter(|signer| own.is_some_and(|all| all.contains_key(signer))));
                exchange.signers_had = (digest, signers);
            }
            Message::Second(..) if local.is_core() && local.peers.get(from).is_none_or(|it| it.tier != Tier::Core) => {}
            Message::Second(digest, signature) => self.take_second(digest, signature, local),
        }
    }

    /// Joins a table in, unless its signature does not count. Returns whether this cell now has all of it.
    pub fn take(&mut self, signed: Signed, local: &Local) -> bool {
        let is_needless = match local.is_core() {
            true => self.joined.covers(&signed.settings),
            false => self.signed.iter().any(|(_, kept)| kept.settings.covers(&signed.settings)),
        };
        if is_needless {
            return true;
        }
        let Some(signer) = signed.believed_signer(local) else {
            probe!("mesh: refused a table of settings");
            if let Some(signer) = signed.core_signer(local).filter(|_| local.is_core()) {
                let kept = self.unheeded.entry(signer).or_default();
                if !kept.covers(&signed.settings) {
                    (*kept, self.reviewed) = (signed.settings, None);
                }
            }
            return false;
        };
        self.joined.join(&signed.settings);
        if !local.is_core() {
            self.signed.retain(|(_, kept)| !signed.settings.covers(&kept.settings));
            self.signed.push((signer, signed));
        }
        (self.saving, self.reviewed) = (Saving::Due, None);
        true
    }

    /// What a peer or a courier must be shown.
    pub fn signed_tables(&mut self, local: &Local) -> Vec<Signed> {
        self.review(local);
        match self.own_table(local) {
            Some(own) => vec![own],
            None => self.signed.iter().map(|(_, signed)| signed.clone()).collect(),
        }
    }

    fn own_table(&mut self, local: &Local) -> Option<Signed> {
        let keys = local.replica.keys().filter(|_| local.is_core() && !self.joined.is_empty())?;
        Some(self.own.get_or_insert_with(|| Signed::new(&self.joined, keys)).clone())
    }

    fn review(&mut self, local: &Local) {
        let version = local.notebook.version();
        let earlier_version = self.reviewed.replace(version);
        if earlier_version == Some(version) {
            return;
        }
        // Of a map, only the table and the cells' standing matter here.
        let earlier = std::mem::replace(&mut self.reviewed_map, local.map().cloned());
        let is_alike = |(earlier, map): (Arc<Map>, &Arc<Map>)| {
            let standing = |cell: &Cell| (cell.name().clone(), cell.standing);
            map.shares_settings_with(&earlier)
                && map.voters() == earlier.voters()
                && map.cells().map(standing).eq(earlier.cells().map(standing))
        };
        if earlier_version.is_some()
            && self.saving == Saving::Done
            && earlier.zip(local.map()).is_some_and(is_alike)
            && self.reviewed_force == local.view.settings
        {
            return;
        }
        self.reviewed_force = local.view.settings.clone();
        let shown = if local.is_core() {
            let of_map = local.map().map(|map| map.settings()).unwrap_or_default();
            if !self.joined.covers(&of_map) {
                self.joined.join(&of_map);
                self.saving = Saving::Due;
            }
            if self.saving == Saving::Due {
                self.complete_revocations(local);
            }
            self.is_beyond_map = !of_map.covers(&self.joined);
            self.own.take_if(|own| own.settings != self.joined);
            self.review_seconds(local);
            self.joined.clone()
        } else {
            self.review_seconds(local);
            // No peer would take those. Without them this cell seems to lack the table, and is given it anew.
            self.discredited
                .extend(self.signed.extract_if(.., |(signer, signed)| !local.believes(signer, &signed.signature)));
            let mut shown = Settings::default();
            self.signed.iter().for_each(|(_, signed)| shown.join(&signed.settings));
            self.discredited.retain(|(_, signed)| !shown.covers(&signed.settings));
            shown
        };
        self.unheeded.retain(|_, table| !shown.covers(table));
        let doubted = self.unheeded.values().chain(self.discredited.iter().map(|(_, signed)| &signed.settings));
        self.in_doubt = doubted.flat_map(|table| shown.changed_by(table)).collect();
        self.summary = Summary::of(&shown);
    }

    pub fn poll(&mut self, local: &mut Local) {
        if local.is_core() && local.map().is_some() {
            let unjudged = Vec::from_iter(self.exchanges.values_mut().filter_map(|exchange| exchange.unjudged.take()));
            unjudged.into_iter().for_each(|signed| _ = self.take(signed, local));
        }
        self.review(local);
        self.save(&local.replica);
        let (own, mut to_show) = (self.summary, Vec::new());
        for (cell, exchange) in &mut self.exchanges {
            if std::mem::replace(&mut exchange.told, own) != own {
                local.send(cell, &message::Message::Settings(Message::Have(own)));
            }
            if std::mem::take(&mut exchange.must_ask) {
                probe!("mesh: news of the settings led to another table");
                local.send(cell, &message::Message::Settings(Message::Resend));
            }
            let is_core = local.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core && peer.disk.is_some());
            if is_core
                && !local.is_core()
                && !self.in_doubt.is_empty()
                && !std::mem::replace(&mut exchange.has_seen_discredited, true)
            {
                for (_, signed) in &self.discredited {
                    local.send(cell, &message::Message::Settings(Message::Show(signed.clone())));
                }
            }
            // A peer with a later table shows that first.
            let is_behind = exchange.heard != own && exchange.heard.revision <= own.revision;
            let Some(peer) = is_behind.then(|| local.peers.get(cell)).flatten() else { continue };
            // Otherwise it gets the table with the map, or from the core cell whose maps it follows.
            let needs_it = !local.is_core() || self.is_beyond_map || (peer.tier == Tier::Field && peer.follows);
            if needs_it && peer.disk.is_some() && !local.hearing.contains(cell) {
                let now_at = Some((own, exchange.heard));
                to_show.extend((std::mem::replace(&mut exchange.shown_at, now_at) != now_at).then(|| cell.clone()));
            }
        }
        for cell in to_show {
            let (tables, exchange) = (self.signed_tables(local), self.exchanges.get_mut(&cell).expect("it is linked"));
            let takes_news = !std::mem::take(&mut exchange.needs_whole)
                && (local.peers[&cell].tier, tables.len()) == (Tier::Field, 1)
                && (Settings::FIRST_REVISION..own.revision).contains(&exchange.heard.revision);
            for signed in tables {
                let message = match takes_news {
                    true => Message::News(
                        own.digest,
                        Signed { settings: signed.settings.since(exchange.heard.revision), ..signed },
                    ),
                    false => Message::Show(signed),
                };
                local.send(&cell, &message::Message::Settings(message));
            }
        }
        self.exchange_seconds(local);
    }

    /// A removed user must be shut out even if the disk is full or has failed.
    fn save(&mut self, replica: &Replica) {
        if matches!(self.saving, Saving::Due | Saving::Refused) && replica.health().is_ok() {
            // The next start tells them apart again.
            let signed = Vec::from_iter(self.signed.iter().chain(&self.discredited));
            let note = Note { name: NOTE.into(), value: Some(encode(&(&self.joined, signed)).into()) };
            let mut notes = vec![note];
            if !self.signed.is_empty() {
                notes.push(Note { name: seconds::NOTE.into(), value: Some(encode(&self.seconds).into()) });
            }
            if !self.met.is_empty() {
                let newest = BTreeMap::from_iter(self.met.iter().map(|(cell, met)| (cell, met.newest)));
                notes.push(Note { name: MET_NOTE.into(), value: Some(encode(&newest).into()) });
            }
            self.saving = replica.put_notes(notes).map_or(Saving::Refused, Saving::Logged);
        }
        self.saving = match self.saving {
            Saving::Done => return,
            Saving::Logged(lsn) if replica.synced() >= lsn => Saving::Done,
            Saving::Logged(_) if replica.health().is_ok() => return,
            Saving::Logged(_) | Saving::Due | Saving::Refused => Saving::Refused,
        };
        if std::mem::replace(&mut self.in_force, self.joined.clone()) != self.joined {
            self.revision = self.joined.revision();
            set_quotas(&self.joined, replica);
        }
    }

    /// The same as [`Settings::protocol_in_force`], of all that it may show to a peer.
    pub fn protocol_heard(&self) -> u8 {
        self.joined.protocol_in_force()
    }

    pub fn watches_replica(&self) -> bool {
        matches!(self.saving, Saving::Logged(_))
    }

    /// The change that gives the voters what they have lost.
    pub fn change(&self, map: &Map) -> Option<Change> {
        (self.is_beyond_map && !map.settings().covers(&self.joined))
            .then(|| Change::RecallSettings(self.joined.clone()))
    }
}

fn set_quotas(settings: &Settings, replica: &Replica) {
    let settings = settings.clone();
    replica.set_knowledge_quotas(Box::new(move |cell| settings.limits(cell).knowledge_entries));
}
