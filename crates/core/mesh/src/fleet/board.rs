//! All the facts about the fleet that one cell has, and what follows from them.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Spans};
use cellmesh_map::{Cell, Map, Range, Status, Stretch};
use itertools::Itertools;

use super::links::{LinkState, Parting, Sightings};
use super::report::{Contact, Loss};
use super::sole::Testimonies;
use super::table::{Fact, Table};
use super::unsent::{Run, Unsent};
use super::{LostDisks, Usage, Versions};
pub(crate) use crate::wire::fleet::Facts;

/// A time further ahead comes from a wrong clock, and would hide all later ones.
const CLOCK_LEAD_MAX_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Board {
    pub sightings: Sightings,
    pub partings: Table<CellId, Parting>,
    pub unsent: Unsent,
    pub tags: Table<String, ()>,
    pub testimonies: Testimonies,
    pub versions: Table<CellId, Versions>,
}

impl Fact for () {
    fn join(&mut self, (): &Self) {}
}

impl Board {
    pub fn learn(&mut self, facts: Facts, source: Option<&CellId>) {
        facts.sightings.into_iter().for_each(|(key, fact)| self.sightings.learn(key, fact, source));
        facts.partings.into_iter().for_each(|(key, fact)| self.partings.learn(key, fact, source));
        facts.unsent.into_iter().for_each(|(key, fact)| self.unsent.learn(key, fact, source));
        facts.tags.into_iter().for_each(|(key, fact)| self.tags.learn(key, fact, source));
        facts.testimonies.into_iter().for_each(|(key, fact)| self.testimonies.learn(key, fact, source));
        facts.versions.into_iter().for_each(|(key, fact)| self.versions.learn(key, fact, source));
    }

    /// All that stays true when every link ends.
    pub fn lasting(&self) -> Facts {
        let mut unsent = self.unsent.to_vec();
        unsent.retain(|(_, awaited)| !awaited.has_arrived());
        let (tags, testimonies) = (self.tags.to_vec(), self.testimonies.to_vec());
        Facts {
            sightings: Vec::new(),
            partings: self.partings.to_vec(),
            unsent,
            tags,
            testimonies,
            versions: self.versions.to_vec(),
        }
    }

    pub fn all(&self) -> Facts {
        Facts { sightings: self.sightings.to_vec(), ..self.lasting() }
    }

    pub fn news_for(&self, cell: &CellId) -> Facts {
        Facts {
            sightings: self.sightings.news_for(cell),
            partings: self.partings.news_for(cell),
            unsent: self.unsent.news_for(cell),
            tags: self.tags.news_for(cell),
            testimonies: self.testimonies.news_for(cell),
            versions: self.versions.news_for(cell),
        }
    }

    pub fn has_lasting_news(&self) -> bool {
        self.partings.has_news()
            || self.unsent.has_news()
            || self.tags.has_news()
            || self.testimonies.has_news()
            || self.versions.has_news()
    }

    pub fn clear_news(&mut self) {
        self.sightings.clear_news();
        self.partings.clear_news();
        self.unsent.clear_news();
        self.tags.clear_news();
        self.testimonies.clear_news();
        self.versions.clear_news();
    }

    /// The cells whose contacts the news can change, as long as the same cells are linked.
    pub fn cells_in_news(&self) -> BTreeSet<&CellId> {
        let of_links = self.sightings.news().flat_map(|(observer, other)| [observer, other]);
        let of_writes = self.unsent.news().map(|run| &run.cell).chain(self.testimonies.news().map(|(about, _)| about));
        of_links.chain(of_writes).chain(self.partings.news()).chain(self.versions.news()).collect()
    }

    /// Returns whether there were any.
    pub fn forget_wrong_times(&mut self, now_ms: u64) -> bool {
        self.partings.retain(|_, parting| parting.at_ms < now_ms.saturating_add(CLOCK_LEAD_MAX_MS))
    }

    /// What is known of each of these cells, of which those in `linked` can be reached.
    pub fn contacts<'a>(
        &self,
        (map, lost): (&Map, &LostDisks),
        cells: impl Iterator<Item = &'a Cell>,
        linked: &BTreeSet<CellId>,
    ) -> BTreeMap<CellId, Contact> {
        let mut contacts: BTreeMap<_, _> = cells.map(|cell| (cell.name().clone(), Contact::default())).collect();
        let is_core = |name: &CellId| map.cell(name).is_some_and(Cell::is_core);
        let busy = self.sightings.links().filter(|(.., link)| *link != LinkState::default());
        for (observer, other, link) in busy.filter(|(observer, ..)| linked.contains(observer)) {
            // A link is the field cell's business if it has one, and otherwise counts at the end that tells of it.
            let concerned = if is_core(observer) && !is_core(other) { other } else { observer };
            contacts.get_mut(concerned).into_iter().for_each(|contact| add(contact, link));
        }
        for member in map.ranges().flat_map(Range::members).filter(|member| member.status == Status::Joining) {
            contacts.get_mut(&member.cell).into_iter().for_each(|contact| contact.is_merging = true);
        }
        let homeless = self.holders_that_lack_a_home(map, linked, |cell| contacts.contains_key(cell));
        for (name, contact) in &mut contacts {
            let is_listed = |missing: Spans| map.ranges_over(&missing).any(|range| range.member(name).is_some());
            let mut awaited = self.unsent.of(name).map(|(_, awaited)| awaited);
            let has_unsent_writes = awaited.any(|awaited| awaited.lost_ms.is_none() && is_listed(awaited.missing()));
            let parting = self.partings.get(name);
            // What a dark home last said of a linked cell is outdated.
            let is_believed = |teller: &CellId| match linked.contains(name) {
                true => linked.contains(teller),
                false => map.cell(teller).is_some_and(|teller| !teller.is_retired()),
            };
            let has_sole_writes = self.testimonies.show_sole_writes(name, (map, lost), is_believed);
            *contact = match linked.contains(name) {
                true => Contact {
                    is_linked: true,
                    backlog_bytes: contact.backlog_bytes.max((has_unsent_writes && contact.is_at_quota()).into()),
                    has_unsent_writes,
                    has_sole_writes,
                    is_unwritable: self.sightings.links_of(name).any(|(_, link)| link.is_unwritable),
                    is_slow: self.sightings.links_of(name).any(|(_, link)| link.is_slow),
                    lacks_a_home: !is_core(name) && (homeless.contains(name) || contact.is_at_quota()),
                    ..*contact
                },
                false => Contact {
                    heard_ms: parting.map(|parting| parting.at_ms),
                    backlog_bytes: parting
                        .filter(|_| has_unsent_writes)
                        .map_or(0, |parting| parting.unsent_bytes.max(1)),
                    has_unsent_writes,
                    has_sole_writes,
                    ..Contact::default()
                },
            };
            contact.versions = self.versions.of(name);
        }
        contacts
    }

    /// The wanted cells that hold some range with none of whose homes they have a link. It walks the map once, whatever the fleet's size.
    fn holders_that_lack_a_home<'a>(
        &self,
        map: &'a Map,
        linked: &BTreeSet<CellId>,
        is_wanted: impl Fn(&CellId) -> bool,
    ) -> BTreeSet<&'a CellId> {
        let in_range = |range: &'a Range| {
            let (homes, holders): (Vec<_>, Vec<_>) = range.members().iter().partition(|member| member.home);
            let homes = homes.into_iter().map(|home| &home.cell).filter(|home| linked.contains(home)).collect_vec();
            let holders = holders.into_iter().map(|holder| &holder.cell).filter(|holder| is_wanted(holder));
            holders.filter(move |holder| !homes.iter().any(|home| self.sightings.has_link(home, holder)))
        };
        map.ranges().flat_map(in_range).collect()
    }

    pub fn last_core_cell_heard(&self, map: &Map) -> Option<&CellId> {
        let is_core = |name: &CellId| map.cell(name).is_some_and(|cell| cell.is_core() && !cell.is_retired());
        self.partings.iter().filter(|(name, _)| is_core(name)).max_by_key(|(_, it)| it.at_ms).map(|(name, _)| name)
    }

    pub fn losses(&self, map: &Map) -> Vec<Loss> {
        let mut lost: BTreeMap<(u64, &CellId), Spans> = BTreeMap::new();
        for (Run { cell, .. }, awaited) in self.unsent.iter() {
            if let Some(time_ms) = awaited.lost_ms {
                lost.entry((time_ms, cell)).or_default().extend(map.ranges_over(&awaited.missing()).map(Range::span));
            }
        }
        let of_one = |((time_ms, cell), spans): ((u64, &CellId), Spans)| {
            let stretches = spans.iter().filter_map(Stretch::around);
            stretches.map(|stretch| Loss { cell: cell.clone(), time_ms, stretch }).collect_vec()
        };
        lost.into_iter().flat_map(of_one).collect()
    }

    pub fn named_tags(&self) -> BTreeMap<Stretch, String> {
        self.tags.iter().filter_map(|(tag, ())| Some((tag.parse().ok()?, tag.clone()))).collect()
    }
}

fn add(contact: &mut Contact, LinkState { is_merging, backlog, is_put_off, usage, .. }: LinkState) {
    let is_at_quota = contact.is_at_quota() || usage.is_some_and(|usage| usage.is_at_quota);
    contact.usage = contact.usage.max(usage).map(|most| Usage { is_at_quota, ..most });
    contact.is_put_off |= is_put_off;
    // Nobody counts what the core has for it in a paused range.
    contact.is_merging |= is_merging || contact.is_at_quota();
    contact.backlog_bytes =
        contact.backlog_bytes.saturating_add(backlog.incoming_bytes).saturating_add(backlog.outgoing_bytes);
    contact.seconds_left = contact.seconds_left.max(backlog.seconds);
}
