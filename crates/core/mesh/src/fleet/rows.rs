//! The reply to `MESH FLEET`: one row for each cell, from what is known of it and from the map.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Position, Spans, Tier, without};
use cellmesh_map::{Cell, Limit, Limits, Map, Standing, Status, Stretch};
use serde::Serialize;

use super::{Contact, Fleet, Program};

/// One cell of the fleet.
#[derive(Clone, Debug, Serialize)]
pub struct Row<'a> {
    name: &'a CellId,
    tier: Tier,
    state: State,
    /// In Unix milliseconds. There is none for a cell that was never heard.
    last_heard: Option<u64>,
    backlog_bytes: u64,
    seconds_left: Option<u64>,
    holds: Vec<String>,
    unsent_writes: bool,
    drain: Option<Drain>,
    zone: Option<&'a str>,
    release: Option<String>,
    users_version: u64,
    /// What `MESH LIMIT` has set, if anything.
    limits: Option<Limits>,
    bytes_today: Option<u64>,
    /// The limit that it has reached.
    at_limit: Option<&'static str>,
    voter: bool,
    /// These two are as last heard.
    writable: Option<bool>,
    disk_free_bytes: Option<u64>,
    stalled_seconds: u64,
    /// Whether it runs on another disk than the map has for it, which only the voters can change.
    disk_replaced: bool,
    /// Whether it is a linked field cell whose writes to some range may reach no home.
    lacks_a_home: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Linked,
    Merging,
    Slow,
    Dark,
    Outdated,
    Draining,
    Retired,
}

#[derive(Clone, Copy, Debug, Serialize)]
enum Drain {
    #[serde(rename = "under way")]
    UnderWay,
    #[serde(rename = "done")]
    Done,
}

impl Fleet {
    /// The cells in order of name.
    pub fn rows<'a>(&self, map: &'a Map, now_ms: u64) -> Vec<Row<'a>> {
        // A cell that is only leaving is listed, and holds nothing.
        let mut listed: BTreeMap<&CellId, Spans> = BTreeMap::new();
        for range in map.ranges() {
            for member in range.members() {
                listed
                    .entry(&member.cell)
                    .or_default()
                    .extend((member.status != Status::Leaving).then(|| range.span()));
            }
        }
        let settings = map.settings();
        // Neighbours that do not carry a cell's link pass on only what they hold themselves.
        let is_stranded = |cell: &Cell| {
            let (name, none) = (cell.name(), Spans::new());
            let held = |name: &CellId| listed.get(name).unwrap_or(&none);
            let holds_less = |other: &CellId| self.is_linked(other) && !without(held(name), held(other)).is_empty();
            !cell.is_core()
                && self.is_linked(name)
                && self.vitals.get(name).is_some_and(|vitals| !vitals.has_link_to_core)
                && map.neighborhood(name).iter().any(holds_less)
        };
        let row = |cell: &'a Cell| {
            let (contact, held) = (self.cells.get(cell.name())?, listed.get(cell.name()));
            let stretches = held.into_iter().flat_map(Spans::iter).filter_map(Stretch::around);
            let (vitals, stalled_seconds) = (self.vitals.get(cell.name()), self.stalled_seconds(cell.name()));
            let disk_replaced = contact.is_linked && vitals.is_some_and(|vitals| vitals.is_disk_replaced);
            let is_merging = contact.is_merging || stalled_seconds > 0 || disk_replaced;
            Some(Row {
                name: cell.name(),
                tier: cell.spec.tier,
                state: state(cell, &Contact { is_merging, ..*contact }),
                last_heard: if contact.is_linked { Some(now_ms - now_ms % 1000) } else { contact.heard_ms },
                backlog_bytes: contact.backlog_bytes,
                seconds_left: contact.is_linked.then_some(contact.seconds_left),
                holds: stretches.map(|stretch| self.name_hold(stretch)).collect(),
                unsent_writes: contact.has_unsent_writes || stalled_seconds > 0,
                drain: (cell.standing == Standing::Drained).then(|| held.map_or(Drain::Done, |_| Drain::UnderWay)),
                zone: cell.spec.zone.as_deref(),
                release: contact.versions.program.release().map(|release| release.to_string()),
                users_version: contact.versions.settings,
                limits: Some(settings.limits(cell.name())).filter(|limits| *limits != Limits::default()),
                bytes_today: settings.limits(cell.name()).daily_bytes.and(contact.usage).map(|usage| usage.bytes),
                at_limit: contact
                    .is_put_off
                    .then_some(Limit::Knowledge)
                    .or(contact.is_at_quota().then_some(Limit::Daily))
                    .map(Limit::word),
                voter: map.voters().contains(cell.name()),
                writable: vitals.map(|vitals| vitals.is_writable),
                disk_free_bytes: vitals.and_then(|vitals| vitals.disk_free_bytes),
                stalled_seconds,
                disk_replaced,
                lacks_a_home: contact.lacks_a_home || is_stranded(cell),
            })
        };
        map.cells().filter_map(row).collect()
    }

    /// As it is written in `holds`, or else by its first and last position.
    fn name_hold(&self, stretch: Stretch) -> String {
        let (first, last) = (stretch.start.hash_slot(), stretch.end.hash_slot());
        match self.tags.get(&stretch) {
            Some(tag) => tag.clone(),
            None if stretch == Stretch::RING => "*".into(),
            None if stretch.positions() == Position::of_hash_slots(first..=last) => format!("{first}-{last}"),
            None => format!("{}-{}", stretch.start, stretch.end),
        }
    }
}

fn state(cell: &Cell, contact: &Contact) -> State {
    match cell.standing {
        Standing::Retired => State::Retired,
        _ if !contact.is_linked && contact.versions.program == Program::Outdated => State::Outdated,
        _ if !contact.is_linked => State::Dark,
        Standing::Drained => State::Draining,
        Standing::Admitted if contact.is_slow => State::Slow,
        Standing::Admitted if contact.is_merging => State::Merging,
        Standing::Admitted => State::Linked,
    }
}
