//! Keeps one cell's board up to date from its links, and derives the fleet from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Knowledge, Now, Tier};
use cellmesh_map::{Cell, Map, Revision, Stretch};
use cellmesh_replica::Replica;

use super::board::{Board, Facts};
use super::calls::{Call, Calls};
use super::held_back::HeldBack;
use super::line::Line;
use super::links::{LinkState, Parting, Usage};
use super::lost_disks::dropped_between;
use super::memories::Memories;
use super::retired_disks::RetiredDisks;
use super::sole::SoleWrites;
use super::unsent::{Run, backlog_elsewhere, forgotten_runs, own_writes_lacked};
use super::vitals::{Checkup, Readings};
use super::{
    Fate, Finding, Fleet, LinkBacklog, Loss, LostDisk, LostDisks, Message, Program, Surroundings, parts, quorums,
    telling,
};
use crate::NotebookError;
use crate::notebook::{read, write};
use crate::wire::fleet::{MemoryWord, Reading};

const NOTE: &str = "mesh/fleet";
const TESTIMONIES_NOTE: &str = "mesh/testimonies";
const VERSIONS_NOTE: &str = "mesh/versions";
pub(crate) const LOST_DISKS_NOTE: &str = "mesh/lost-disks";

/// How often backlogs are read. Writes count as unsent once a home has waited this long for them.
const READING_PERIOD: Duration = Duration::from_secs(1);

/// News gathers for this long, so that a storm of it takes few messages.
const NEWS_GAP: Duration = Duration::from_millis(200);

/// A cell's last byte is no older than this when every core cell has heard that its link has ended.
const PARTING_AGE_MAX_MS: u64 = 30_000;

/// How often the linked cells are noted as heard. A cell that stops forgets no more than this of their last contact.
const SAVE_PERIOD: Duration = Duration::from_secs(60);

/// The least time between two saves of news, for each cell of the cluster. A save writes the whole board, and in a large
/// fleet some cell always has news. A link that has begun or ended is saved at once.
const SAVE_GAP_PER_CELL: Duration = Duration::from_millis(10);

/// The longest tag whose name is kept, and the most that a field cell may name.
const TAG_BYTES_MAX: usize = 128;
const TAGS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Roster {
    board: Board,
    lines: BTreeMap<CellId, Line>,
    /// The lines that have ended since the last look.
    ended: Vec<(CellId, Line)>,
    linked: BTreeSet<CellId>,
    /// What a core cell has told this field cell.
    told_losses: Vec<Loss>,
    sole_writes: SoleWrites,
    memories: Memories,
    readings: Readings,
    pub calls: Calls,
    pub held_back: HeldBack,
    /// Whether a peer has reached its quota since the last review, or no longer has.
    has_quota_news: bool,
    /// What the disk had at the last reading.
    reviewed: Arc<Knowledge>,
    is_changed: bool,
    /// Of the settings that this cell goes by.
    revision: Revision,
    is_unwritable: bool,
    is_slow: bool,
    usage: Option<Usage>,
    /// The map at the last poll.
    map: Option<Arc<Map>>,
    /// Whether this run began on an old disk or a copy.
    pub has_noted_restore: bool,
    /// The run that found damage, until the loss is accepted.
    damaged_run: Option<Actor>,
    has_noted_dropped: bool,
    has_recalled_transactions: bool,
    /// They are saved and published at the next poll, without waiting for other news.
    found_disks: LostDisks,
    retired_disks: RetiredDisks,
    pub lost_disks: Arc<LostDisks>,
    look_at: Duration,
    read_at: Duration,
    save_at: Duration,
    saved_at: Duration,
    /// Whether the fleet is as the board had it before its news, under the present map, lost disks and linked cells.
    is_fleet_current: bool,
    pub fleet: Arc<Fleet>,
    pub outbox: Vec<(CellId, Message)>,
}

impl Roster {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let mut roster = Self::default();
        let (sightings, partings, unsent, tags) = read(replica, NOTE)?.unwrap_or_default();
        let testimonies = read(replica, TESTIMONIES_NOTE)?.unwrap_or_default();
        let versions = read(replica, VERSIONS_NOTE)?.unwrap_or_default();
        roster.board.learn(Facts { sightings, partings, unsent, tags, testimonies, versions }, None);
        roster.board.clear_news();
        roster.found_disks = read(replica, LOST_DISKS_NOTE)?.unwrap_or_default();
        roster.retired_disks = RetiredDisks::open(replica)?;
        roster.memories = Memories::open(replica)?;
        roster.readings = Readings::open(replica)?;
        roster.damaged_run = replica.loss()?.map(|loss| loss.run);
        roster.lost_disks = Arc::new(roster.found_disks.clone());
        Ok(roster)
    }

    pub fn link_up(&mut self, cell: &CellId) {
        self.lines.insert(cell.clone(), Line::default());
        self.is_changed = true;
    }

    pub fn link_down(&mut self, cell: &CellId) {
        self.ended.extend(self.lines.remove_entry(cell));
        self.outbox.retain(|(to, _)| to != cell);
        self.held_back.forget(cell);
        self.memories.forget(cell);
        self.readings.forget(cell);
        self.is_changed = true;
    }

    pub fn note_settings(&mut self, revision: Revision) {
        self.is_changed |= std::mem::replace(&mut self.revision, revision) != revision;
    }

    pub fn note_key(&mut self, cell: &CellId, key: u64) {
        self.board.versions.raise_key(cell, key);
    }

    pub fn note_outdated(&mut self, cell: &CellId) {
        self.is_changed |= self.board.versions.set_program(cell, Program::Outdated);
    }

    pub fn name_tag(&mut self, tag: &str) {
        if tag.starts_with('{') && tag.len() <= TAG_BYTES_MAX && tag.parse::<Stretch>().is_ok() {
            self.board.tags.learn(tag.into(), (), None);
            self.is_changed = true;
        }
    }

    pub fn note_usage(&mut self, usage: Option<Usage>) {
        self.usage = usage;
    }

    pub fn peers_at_quota(&self) -> impl Iterator<Item = &CellId> {
        self.lines.iter().filter(|(_, line)| line.is_at_quota()).map(|(cell, _)| cell)
    }

    /// Whether it has heard something that other duties must act on.
    pub fn take_need_of_review(&mut self) -> bool {
        std::mem::take(&mut self.has_quota_news) || self.calls.has_news()
    }

    pub fn note_slow(&mut self, is_slow: bool) {
        self.is_changed |= std::mem::replace(&mut self.is_slow, is_slow) != is_slow;
    }

    /// This cell runs on a copy of its disk.
    pub fn note_restored(&mut self, own: &CellId, run: Actor, now_ms: u64) {
        if !std::mem::replace(&mut self.has_noted_restore, true) {
            self.found_disks.find(LostDisk { cell: own.clone(), fate: Fate::Restored(run) }, None, None, now_ms);
        }
    }

    /// Lists this cell's damage among the lost disks, and tells the replica once an operator has accepted that.
    pub fn follow_damage(&mut self, own: &CellId, replica: &Replica, now_ms: u64) {
        let Some(run) = self.damaged_run else { return };
        let disk = LostDisk { cell: own.clone(), fate: Fate::Damaged(run) };
        self.found_disks.find(disk.clone(), None, None, now_ms);
        if self.found_disks.unaccepted().all(|(other, _)| *other != disk) && replica.accept_loss().is_ok() {
            self.damaged_run = None;
        }
    }

    pub fn accept_loss(&mut self, cell: &CellId) {
        self.found_disks.accept(cell);
    }

    pub fn is_reading_due(&self, uptime: Duration) -> bool {
        uptime >= self.read_at
    }

    pub fn note_backlog(&mut self, cell: &CellId, backlog: LinkBacklog, now: Now) {
        if let Some(line) = self.lines.get_mut(cell).filter(|line| line.backlog != backlog) {
            if std::mem::replace(&mut line.backlog, backlog).incoming_bytes != backlog.incoming_bytes {
                line.moved_ms = now.unix_ms;
            }
            self.is_changed = true;
        }
    }

    pub fn note_last_byte(&mut self, cell: &CellId, unix_ms: u64) {
        self.lines.get_mut(cell).into_iter().for_each(|line| line.heard_ms = Some(unix_ms));
    }

    /// The linked cell has this on its disk.
    pub(super) fn note_known(&mut self, cell: &CellId, theirs: &Knowledge, around: &Surroundings) {
        if let Some(line) = self.lines.get_mut(cell).filter(|_| around.own.is_core()) {
            let before = line.announced;
            line.note_known(cell, theirs, around);
            self.is_changed |= line.announced != before;
        }
    }

    /// The linked cell has confirmed all this, and no more, on its link.
    pub(super) fn note_confirmed(&mut self, cell: &CellId, theirs: &Knowledge, around: &Surroundings) {
        self.note_known(cell, theirs, around);
        if around.own.is_core() {
            self.sole_writes.note_confirmed(cell, theirs, around);
            if let Some(line) = self.lines.get_mut(cell) {
                let before = line.link();
                line.note_confirmed(cell, theirs, around);
                self.is_changed |= line.link() != before;
            }
        }
    }

    /// The link to this cell has ended, and may have brought parts of these transactions.
    pub(super) fn note_transactions(&mut self, cell: &CellId, transactions: &Knowledge, around: &Surroundings) {
        self.note_saved(cell, &own_writes_lacked(cell, transactions, around, |_| true), around);
    }

    /// The cell has these writes. Its own and its neighbours' count as unsent until a home says otherwise.
    fn note_carried(&mut self, cell: &CellId, known: &Knowledge, around: &Surroundings) {
        for author in &around.map.neighborhood(cell) {
            self.note_saved(author, &own_writes_lacked(author, known, around, |_| true), around);
        }
    }

    /// The last run's links have ended too.
    fn recall_transactions(&mut self, around: &Surroundings) {
        for (peer, (transactions, deletions)) in parts::saved(around.replica) {
            self.note_transactions(&peer, &transactions, around);
            self.save(around);
            around.replica.put_notes(deletions).ok();
        }
    }

    fn note_saved(&mut self, cell: &CellId, writes: &Knowledge, around: &Surroundings) {
        let of_line = around.announced(cell).or_else(|| self.lines.get(cell)?.announced);
        if let Some(announced) = of_line.or_else(|| Some(around.map.cell(cell)?.announced)) {
            self.board.unsent.note_saved(cell, announced, writes, around);
            self.is_changed = true;
        }
    }

    /// Takes a core cell's facts, which may come before the map does.
    pub fn learn(&mut self, facts: Facts, from: &CellId) {
        self.board.learn(facts, Some(from));
        self.is_changed = true;
    }

    /// The same for its lost disks.
    pub fn learn_lost_disks(&mut self, told: &LostDisks) {
        told.iter().for_each(|(disk, finding)| self.found_disks.learn(disk.clone(), finding.clone()));
    }

    /// The same for any cell's word on memory.
    pub fn learn_memory(&mut self, from: &CellId, word: MemoryWord, tier: Tier) {
        self.memories.hear(from, word, tier);
        self.is_changed = true;
    }

    /// The same for its readings.
    pub fn learn_vitals(&mut self, from: &CellId, rows: Vec<(CellId, Reading)>, is_in_core: bool, map: Option<&Map>) {
        self.readings.hear(from, rows, is_in_core, map);
    }

    pub fn note_checkup(&mut self, checkup: Checkup, uptime: Duration) {
        self.readings.note_checkup(checkup, uptime);
    }

    /// A field cell can be stolen, so it is believed only about itself, its neighbours and what it holds.
    pub(super) fn hear(&mut self, from: &CellId, message: Message, around: &Surroundings) {
        let (map, is_from_core) = (around.map, around.peers[from].tier == Tier::Core);
        self.is_changed |= !matches!(message, Message::Saved(_));
        match message {
            Message::Losses(losses) if is_from_core => self.told_losses = losses,
            Message::Expected(expected) if is_from_core => {
                let is_sound = !(self.has_noted_restore || around.notes.is_behind);
                let runs = forgotten_runs(&expected, around, is_sound);
                self.outbox.extend((!runs.is_empty()).then(|| (from.clone(), Message::Forgotten(runs))));
            }
            Message::LostDisks(told) if !around.own.is_core() => {
                // An operator's word comes only from the direction of the core.
                let may_accept = telling::is_nearer_to_core(from, around);
                for (disk, finding) in told.iter().filter(|(disk, _)| map.cell(&disk.cell).is_some()) {
                    let is_accepted = finding.is_accepted && may_accept;
                    self.found_disks.learn(disk.clone(), Finding { is_accepted, ..finding.clone() });
                }
            }
            Message::Found(disks) if around.own.is_core() => {
                let near = map.neighborhood(from);
                let is_believed = |disk: &LostDisk| near.contains(&disk.cell) && disk.fate.is_found_by_its_cell();
                disks.into_iter().filter(is_believed).for_each(|disk| self.find(disk, None, around));
            }
            Message::LostDisks(_) | Message::Found(_) | Message::Memory(_) | Message::Vitals(_) => {}
            Message::Facts(_) | Message::Losses(_) | Message::Expected(_) => {}
            Message::Saved(saved) => self.note_known(from, &saved, around),
            Message::Own(writes) => self.note_saved(from, &backlog_elsewhere(from, &writes, around), around),
            Message::CallFor(call, purpose) => self.hear(from, Message::Call(Call { purpose, ..call }), around),
            Message::Call(call) if call.may_come_from(from, around) => {
                self.outbox.extend(self.calls.pass_on(call, &self.lines, &self.board.sightings, around));
            }
            Message::Answer(call, known) if call.may_be_answered_by(from, around) => self.pass_back(call, known),
            Message::Call(_) | Message::Answer(..) => {}
            Message::Hearsay(mut hearsay) => {
                let near = map.neighborhood(from);
                let is_believed = |run: &Run| near.contains(&run.cell) || (run.is_of_core(map) && run.is_gone(map));
                for told in hearsay.iter().filter(|(run, ..)| is_believed(run)) {
                    self.board.unsent.note_hearsay(told, around);
                }
                // A core cell that is linked to another tells it of its writes. Otherwise the field cell must keep its word.
                let is_told = |run: &Run| around.own.is_core() && around.announced(&run.cell).is_some();
                hearsay.retain(|(run, ..)| !run.is_of_core(map) || is_believed(run) || is_told(run));
                self.outbox.push((from.clone(), Message::Noted(hearsay)));
            }
            Message::Noted(_) if around.own.is_core() => {}
            Message::Noted(noted) => {
                noted.into_iter().for_each(|(run, writes, _)| self.board.unsent.note_passed_on(run, writes))
            }
            Message::Forgotten(runs) => self.board.unsent.note_forgotten(from, &runs, around.now.unix_ms),
            Message::Relayed(cells) => {
                let relayed = &map.neighborhood(from) & &cells;
                self.lines.get_mut(from).into_iter().for_each(|line| line.relayed.clone_from(&relayed));
            }
            Message::Versions(mut versions) => {
                let near = map.neighborhood(from);
                versions.retain(|cell, _| near.contains(cell));
                for (cell, (_, program)) in versions.iter().filter(|(_, (_, it))| matches!(it, Program::Of(_))) {
                    self.board.versions.set_program(cell, *program);
                }
                self.lines.get_mut(from).into_iter().for_each(|line| line.versions.clone_from(&versions));
            }
            Message::Usage(usage) => {
                self.has_quota_news |= self.lines.get_mut(from).is_some_and(|line| line.note_usage(usage));
            }
            Message::HeldBack(writes, bytes) => {
                self.lines.get_mut(from).into_iter().for_each(|line| line.held_back_bytes = bytes);
                self.note_carried(from, &writes, around);
            }
            Message::Tags(tags) => {
                // Many names have one position, and only the first is kept.
                let mut named = self.board.named_tags();
                for tag in tags.iter().take(TAGS_MAX) {
                    let is_held = |stretch: &Stretch| {
                        map.range_at(stretch.start).stretch.start == stretch.start
                            && map.cell(from).is_some_and(|cell| cell.granted.overlaps(&stretch.span()))
                    };
                    if tag.parse().ok().filter(is_held).is_some_and(|held| named.insert(held, tag.clone()).is_none()) {
                        self.name_tag(tag);
                    }
                }
            }
        }
    }

    /// Does what is due, and returns the uptime at which there may be more to do.
    pub(super) fn poll(&mut self, around: &Surroundings) -> Option<Duration> {
        let uptime = around.now.uptime;
        if !std::mem::replace(&mut self.has_recalled_transactions, true) {
            self.recall_transactions(around);
        }
        self.follow_map(around);
        self.publish_lost_disks(around);
        self.note_dropped(around);
        for (cell, line) in &mut self.lines {
            let urgent = [
                line.told.own_writes(cell, around),
                line.told.usage(cell, self.usage, around),
                line.told.lost_disks(cell, &self.lost_disks, around),
            ];
            self.outbox.extend(urgent.into_iter().flatten().map(|message| (cell.clone(), message)));
        }
        self.send_calls(around);
        if self.is_reading_due(uptime) {
            self.read_at = uptime + READING_PERIOD;
            self.take_reading(around);
        }
        let is_unwritable = around.own.is_core() && around.replica.health().is_err();
        self.is_changed |= std::mem::replace(&mut self.is_unwritable, is_unwritable) != is_unwritable;
        self.is_changed |= uptime >= self.save_at;
        self.is_changed |= self.memories.has_new_cuts(around);
        if self.is_changed && uptime >= self.look_at {
            (self.is_changed, self.look_at) = (false, uptime + NEWS_GAP);
            self.look(around);
        }
        if self.readings.due_at().is_some_and(|at| uptime >= at) {
            self.pass_on_vitals(around);
        }
        let has_news = (around.own.is_core() || self.board.unsent.is_waiting()) && around.known != self.reviewed;
        let is_waiting = self.sole_writes.needs_reading || self.lines.values().any(Line::needs_reading);
        let times = [
            self.held_back.poll(&mut self.outbox, around),
            self.calls.has_news().then_some(uptime),
            self.readings.due_at(),
            self.is_changed.then_some(self.look_at),
            (has_news || is_waiting).then_some(self.read_at),
            around.own.is_core().then_some(self.save_at.max(self.look_at)),
        ];
        times.into_iter().flatten().min()
    }

    fn pass_on_vitals(&mut self, around: &Surroundings) {
        self.outbox.extend(self.readings.pass_on(&self.lines, &self.board, around));
        if !Arc::ptr_eq(&self.readings.shown, &self.fleet.vitals) {
            // A restart must not make a cell one that was never heard.
            if self.readings.shown.len() > self.fleet.vitals.len() {
                self.save_soon(around);
                self.is_changed = true;
            }
            self.fleet = Arc::new(self.with_vitals(Fleet::clone(&self.fleet), around));
        }
    }

    fn with_vitals(&self, fleet: Fleet, around: &Surroundings) -> Fleet {
        let (own, vitals) = (around.own, self.readings.shown.clone());
        let map_can_change =
            own.is_core() && quorums::map_can_change(own.name(), around.map, &self.board.sightings, &vitals);
        Fleet { vitals, map_can_change, ..fleet }
    }

    fn save_soon(&mut self, around: &Surroundings) {
        let cell_count = if around.own.is_core() { around.map.cells().count() as u32 } else { 0 };
        self.save_at = self.save_at.min(self.saved_at + SAVE_GAP_PER_CELL * cell_count);
    }

    fn send_calls(&mut self, around: &Surroundings) {
        for call in std::mem::take(&mut self.calls.unsent) {
            self.outbox.extend(self.calls.pass_on(call, &self.lines, &self.board.sightings, around));
        }
        for (call, known) in std::mem::take(&mut self.calls.unsent_answers) {
            self.pass_back(call, known);
        }
        for (call, known) in std::mem::take(&mut self.calls.unproven) {
            self.note_carried(&call.cell, &known, around);
        }
    }

    fn pass_back(&mut self, call: Call, known: Knowledge) {
        self.outbox.extend(self.calls.pass_back(call, known).filter(|(to, _)| self.lines.contains_key(to)));
    }

    fn follow_map(&mut self, around: &Surroundings) {
        let earlier = self.map.replace(around.map.clone());
        if earlier.as_ref().is_none_or(|earlier| earlier.version() != around.map.version()) {
            (self.is_changed, self.sole_writes.needs_reading) = (true, around.own.is_core());
            self.is_fleet_current = false;
            let Some(earlier) = earlier.filter(|_| around.own.is_core()) else { return };
            for disk in dropped_between(&earlier, around.map) {
                self.retired_disks.note(&disk, &earlier, around.replica);
                self.find(disk, Some(&earlier), around);
            }
        }
    }

    fn find(&mut self, disk: LostDisk, earlier_map: Option<&Map>, around: &Surroundings) {
        let ended = self.ended.iter().filter(|(cell, _)| *cell == disk.cell).filter_map(|(_, line)| line.heard_ms);
        let heard_ms = ended.chain(self.board.partings.get(&disk.cell).map(|parting| parting.at_ms)).max();
        self.found_disks.find(disk, earlier_map, heard_ms, around.now.unix_ms);
    }

    fn publish_lost_disks(&mut self, around: &Surroundings) {
        if self.found_disks != *self.lost_disks {
            self.lost_disks = Arc::new(self.found_disks.clone());
            (self.is_changed, self.sole_writes.needs_reading) = (true, around.own.is_core());
            self.is_fleet_current = false;
            // A full disk refuses it, and the peers tell it again after a restart.
            write(around.replica, LOST_DISKS_NOTE, &self.found_disks).ok();
        }
    }

    /// Once the refill has ended, what it did not bring back is lost.
    fn note_dropped(&mut self, around: &Surroundings) {
        if self.damaged_run.is_some()
            && !self.has_noted_dropped
            && around.replica.damaged().is_empty()
            && let Ok(dropped) = around.replica.dropped_writes()
        {
            self.board.unsent.note_dropped(&dropped, around);
            (self.has_noted_dropped, self.is_changed) = (true, true);
        }
    }

    fn take_reading(&mut self, around: &Surroundings) {
        for (cell, line) in &mut self.lines {
            let before = (line.link(), line.announced);
            line.take_reading(cell, &mut self.board.unsent, around);
            self.is_changed |= (line.link(), line.announced) != before;
        }
        self.board.unsent.review(around);
        self.is_changed |= self.board.unsent.has_news();
        if around.own.is_core() {
            self.sole_writes.take_reading(&self.reviewed, &mut self.board.testimonies, &self.lost_disks, around);
            self.is_changed |= self.board.testimonies.has_news();
        }
        self.reviewed = around.known.clone();
    }

    fn look(&mut self, around: &Surroundings) {
        let (name, now_ms) = (around.own.name(), around.now.unix_ms);
        self.is_fleet_current &= !self.board.forget_wrong_times(now_ms);
        for (cell, mut line) in std::mem::take(&mut self.ended) {
            line.end(&cell, &mut self.board.unsent, around);
            self.note_parting(&cell, &line, around);
            self.save_at = Duration::ZERO;
        }
        self.board.unsent.review(around);
        self.tell_links(around);
        // A revision that this cell has not reached may be made up, and would hide all true ones.
        let told = self.lines.values().flat_map(|line| &line.versions).map(|(cell, (revision, _))| (cell, *revision));
        for (cell, revision) in told.filter(|(_, it)| *it <= self.revision).chain([(name, self.revision)]) {
            self.board.versions.raise_settings(cell, revision);
        }
        self.board.versions.set_program(name, Program::Of(around.release));
        let sightings = &self.board.sightings;
        let linked = sightings.may_change_reach(&self.linked).then(|| sightings.reached_from(name));
        if let Some(linked) = linked.filter(|linked| *linked != self.linked) {
            // The cell that lost the link has usually said so. One that died with it has not.
            for cell in self.linked.difference(&linked) {
                let is_told = |parting: &Parting| parting.at_ms + PARTING_AGE_MAX_MS > now_ms;
                if !self.board.partings.get(cell).is_some_and(is_told) {
                    self.board.partings.learn(cell.clone(), self.parting_now(cell, now_ms), None);
                }
            }
            (self.linked, self.save_at, self.is_fleet_current) = (linked, Duration::ZERO, false);
            self.memories.note_reach();
        }
        self.publish(around);
        self.strike_returned_disks(around);
        self.outbox.extend(telling::messages(&mut self.lines, &self.board, &self.fleet, around));
        self.outbox.extend(self.memories.look(&self.board, &self.linked, around));
        self.readings.note_look();
        if self.board.has_lasting_news() {
            self.save_soon(around);
        }
        if around.now.uptime >= self.save_at {
            self.save(around);
        }
        self.board.clear_news();
    }

    /// Only a link of this cell's own shows a backlog: a cell that comes by way of a neighbour always looks level.
    fn strike_returned_disks(&mut self, around: &Surroundings) {
        for disk in self.retired_disks.returned(&self.found_disks, around.map, &self.fleet) {
            if self.lines.contains_key(&disk.cell) {
                self.found_disks.strike(&disk);
                self.is_changed = true;
            }
        }
    }

    /// Notes what a cell still had to send when its link ended.
    fn note_parting(&mut self, cell: &CellId, line: &Line, around: &Surroundings) {
        // Its other links end at about the same time. Those that did so first have counted this one already.
        let others = self.linked.iter().filter(|observer| *observer != around.own.name());
        let others = others.flat_map(|observer| self.board.sightings.links_of(observer).find(|(to, _)| *to == cell));
        let incoming = others.map(|(_, link)| link.backlog.incoming_bytes);
        let unsent_bytes =
            incoming.chain([line.held_back_bytes]).fold(line.backlog.incoming_bytes, u64::saturating_add);
        let stood_still_from = line.moved_ms.saturating_sub(2 * READING_PERIOD.as_millis() as u64);
        let earlier = self.board.partings.get(cell).filter(|earlier| earlier.at_ms >= stood_still_from);
        let unsent_bytes = unsent_bytes.max(earlier.map_or(0, |earlier| earlier.unsent_bytes));
        let at_ms = line.heard_ms.unwrap_or(around.now.unix_ms);
        self.board.partings.learn(cell.clone(), Parting { at_ms, unsent_bytes }, None);
    }

    fn tell_links(&mut self, around: &Surroundings) {
        let in_service =
            self.lines.iter().filter(|(cell, _)| around.map.cell(cell).is_some_and(|cell| !cell.is_retired()));
        let (is_unwritable, is_slow) = (self.is_unwritable, self.is_slow);
        let direct = in_service.map(|(cell, line)| {
            // A link in the core counts at the end that tells of it. So a disk that is still to be filled is told there.
            let is_in_core = around.own.is_core() && around.map.cell(cell).is_some_and(Cell::is_core);
            let is_to_fill = if is_in_core { around.has_replaced_disk() } else { line.announced.is_none() };
            let link = line.link();
            (cell.clone(), LinkState { is_unwritable, is_slow, is_merging: link.is_merging || is_to_fill, ..link })
        });
        let relayed =
            self.lines.values().flat_map(|line| line.relayed.iter().map(|cell| (cell.clone(), line.link_behind())));
        self.board.sightings.tell(around.own.name(), &relayed.chain(direct).collect());
    }

    fn publish(&mut self, around: &Surroundings) {
        let (map, is_core) = (around.map, around.own.is_core());
        // It tells since when a field cell has been cut off, whichever others that is trying just now.
        let last_depot = (!is_core).then(|| self.board.last_core_cell_heard(map)).flatten();
        let last_depot = last_depot.filter(|_| around.peers.values().all(|peer| peer.tier != Tier::Core));
        let is_shown = |cell: &&Cell| {
            let name = cell.name();
            is_core || self.linked.contains(name) || around.dials.wants(name) || last_depot == Some(name)
        };
        let all = || self.board.contacts((map, &self.lost_disks), map.cells().filter(is_shown), &self.linked);
        let losses = if is_core { self.board.losses(map) } else { self.told_losses.clone() };
        let fleet = if is_core && self.is_fleet_current && !self.board.tags.has_news() {
            let in_news = self.board.cells_in_news().into_iter().filter_map(|name| map.cell(name));
            let mut fleet = Fleet { losses, ..Fleet::clone(&self.fleet) };
            fleet.cells.extend(self.board.contacts((map, &self.lost_disks), in_news, &self.linked));
            debug_assert_eq!(fleet.cells, all());
            fleet
        } else {
            Fleet { cells: all(), losses, tags: self.board.named_tags(), ..Fleet::default() }
        };
        let fleet = self.with_vitals(fleet, around);
        self.is_fleet_current = true;
        if fleet != *self.fleet {
            self.fleet = Arc::new(fleet);
        }
    }

    fn parting_now(&self, cell: &CellId, now_ms: u64) -> Parting {
        Parting { at_ms: now_ms, unsent_bytes: self.fleet.cells.get(cell).map_or(0, |contact| contact.backlog_bytes) }
    }

    /// Saves the board as it would be if every link ended now.
    fn save(&mut self, around: &Surroundings) {
        let mut facts = self.board.lasting();
        for cell in self.linked.iter().filter(|cell| *cell != around.own.name()) {
            facts.partings.push((cell.clone(), self.parting_now(cell, around.now.unix_ms)));
        }
        // A full disk is tried again in the next period, and the other core cells have the facts meanwhile.
        let Facts { sightings, partings, unsent, tags, testimonies, versions } = facts;
        write(around.replica, NOTE, &(sightings, partings, unsent, tags)).ok();
        if !testimonies.is_empty() {
            write(around.replica, TESTIMONIES_NOTE, &testimonies).ok();
        }
        if !versions.is_empty() {
            write(around.replica, VERSIONS_NOTE, &versions).ok();
        }
        self.readings.save(around.replica);
        (self.saved_at, self.save_at) = (around.now.uptime, around.now.uptime + SAVE_PERIOD);
    }
}
