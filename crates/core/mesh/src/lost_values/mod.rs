//! Gets back the payloads that damage took, from any linked replica that has them.
//!
//! Sync never brings one, since its write is known. So on each link a cell *searches*: it asks for all that it has lost in
//! the peer's ranges, one question at a time. It searches again when it has lost more, when the map changes, and when the
//! peer may have more to give. A cell that has lost nothing says nothing.
//!
//! A field cell's search at a core cell goes on to the payloads that it [doubts](cellmesh_replica::Replica::doubt_payloads).

mod doubts;
mod giving_up;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Position, Tier, probe};
use cellmesh_map::{Map, Stretch, Version};
use cellmesh_replica::{Kept, LostChanges, LostCursor, LostValue, Lsn, Refusal};
use itertools::Itertools;

use self::doubts::Review;
use self::giving_up::GivingUp;
use crate::fleet::Roster;
use crate::local::Local;
use crate::message;
pub(crate) use crate::wire::lost_values::{Answer, Message};

/// A question names no more values than this. Each may cost its answerer a read of the disk.
const ASKED_MAX: usize = 64;
/// Nor does it go on after this many bytes of names.
const ASKED_BYTES_MAX: usize = 16 << 10;
/// The most bytes of payloads in an answer between core cells, and on a field cell's link, where others wait behind it.
const CORE_ANSWER_BYTES_MAX: usize = 1 << 20;
const FIELD_ANSWER_BYTES_MAX: usize = 32 << 10;
/// No cell takes a larger value.
const PAYLOAD_BYTES_MAX: usize = 512 << 20;
/// A question that starts here only asks whether the peer's disk has the payload.
const PAST_THE_END: usize = usize::MAX;

#[derive(Default)]
pub(crate) struct LostValues {
    lines: BTreeMap<CellId, Line>,
    /// The linked cells that were told of a payload which this cell has lost too.
    disappointed: BTreeSet<CellId>,
    /// As of the last poll.
    changes: LostChanges,
    /// The log has every payload that has come up to here.
    restored_at: Lsn,
    giving_up: GivingUp,
    review: Review,
}

/// The searches on one link.
#[derive(Default)]
struct Line {
    search: Option<Search>,
    /// How the last one ended, unless the peer has had news since.
    last: Option<Outcome>,
    /// The time between searches while they leave something open.
    pause: Duration,
}

/// What a search covers: the values that had been listed by then, in the ranges of that map.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Scope {
    listed: u64,
    map: Version,
}

struct Search {
    outcome: Outcome,
    /// Where the list goes on after `asked`, unless it has ended.
    next: Option<LostCursor>,
    /// The same for the doubted values, which come next, one by one.
    next_doubted: Option<LostCursor>,
    is_about_doubt: bool,
    /// The values of the question that is under way.
    asked: VecDeque<LostValue>,
    /// What has come of the first.
    pieces: Vec<u8>,
    /// Whether the peer has said [`Message::Restored`] meanwhile.
    is_outdated: bool,
}

#[derive(Clone, Copy)]
struct Outcome {
    scope: Scope,
    /// When it last had an answer.
    at: Duration,
    /// Whether the peer may have more later.
    is_open: bool,
    /// Whether this cell's disk refused a payload.
    has_failed: bool,
}

impl Scope {
    fn of(map: &Map, local: &Local) -> Self {
        Self { listed: local.replica.lost_changes().listed, map: map.version() }
    }
}

impl LostValues {
    pub fn forget(&mut self, cell: &CellId) {
        self.lines.remove(cell);
        self.disappointed.remove(cell);
    }

    /// Whether the replica's list has changed since the last poll.
    pub fn has_news(&self, local: &Local) -> bool {
        self.changes != local.replica.lost_changes()
    }

    /// Whether this disk has every payload in the stretch that it could get from the linked cell.
    pub fn has_all_from(&self, cell: &CellId, stretch: Stretch, map: &Map, local: &Local) -> bool {
        let last = self.lines.get(cell).and_then(|line| line.last);
        let has_searched = last.is_some_and(|last| last.scope == Scope::of(map, local) && !last.has_failed);
        (has_searched || !local.replica.has_lost_values(stretch.positions()))
            && self.restored_at <= local.replica.synced()
    }

    pub fn poll(&mut self, roster: &Roster, local: &mut Local) {
        let earlier = std::mem::replace(&mut self.changes, local.replica.lost_changes());
        if earlier.restored != self.changes.restored {
            std::mem::take(&mut self.disappointed).iter().for_each(|cell| send(cell, Message::Restored, local));
        }
        let has_doubts = local.replica.next_doubted(&LostCursor::default()).is_some();
        has_doubts.then(|| self.review.poll(local));
        let Some(map) = local.admitted_map().filter(|_| has_doubts || local.replica.lost_key_count() > 0) else {
            return;
        };
        // Field cells' links are dear, so they wait while a core cell is answering.
        let mut core_answered_at = None;
        let peers = local.peers.iter().map(|(cell, peer)| (peer.tier == Tier::Field, cell.clone()));
        for (is_field, cell) in peers.filter(|(_, cell)| local.may_sync(&map, cell)).sorted().collect_vec() {
            let line = self.lines.entry(cell.clone()).or_default();
            let patience = local.config.attempt_timeout;
            if !is_field || core_answered_at.is_none_or(|at| local.has_passed(at + patience)) {
                line.search_if_due(&cell, &map, local);
            }
            let answered_at = line.search.as_ref().filter(|_| !is_field).map(|search| search.outcome.at);
            core_answered_at = core_answered_at.max(answered_at);
        }
        let mut giving_up = std::mem::take(&mut self.giving_up);
        giving_up.poll(self, roster, &map, local);
        self.giving_up = giving_up;
    }

    pub fn on_message(&mut self, from: &CellId, message: Message, local: &mut Local) {
        match message {
            Message::Ask(values, offset) => {
                let answers = self.answer(from, &values, offset, local);
                send(from, Message::Answers(answers), local);
            }
            Message::Answers(answers) => {
                let line = self.lines.entry(from.clone()).or_default();
                match line.search.as_mut().and_then(|search| search.hear(answers, is_core(from, local), local)) {
                    Some(lsn) => self.restored_at = self.restored_at.max(lsn),
                    None => return local.close(from, "it sent payloads that nobody had asked for".into()),
                }
                local.map().cloned().inspect(|map| line.ask(from, map, local));
            }
            Message::Restored => {
                let line = self.lines.entry(from.clone()).or_default();
                line.last = None;
                line.search.iter_mut().for_each(|search| search.is_outdated = true);
            }
        }
    }

    /// A field cell can be stolen, so it is told nothing of a range that does not list it.
    fn answer(&mut self, from: &CellId, values: &[LostValue], mut offset: usize, local: &Local) -> Vec<Answer> {
        let is_from_core = is_core(from, local);
        let mut room_bytes =
            if is_from_core && local.is_core() { CORE_ANSWER_BYTES_MAX } else { FIELD_ANSWER_BYTES_MAX };
        let mut answers = Vec::new();
        for value in values.iter().take(ASKED_MAX) {
            let is_listed = |map: &Map| map.range_at(value.position()).member(from).is_some();
            let may_know = local.map().is_some_and(|map| local.may_sync(map, from) && (is_from_core || is_listed(map)));
            answers.push(match may_know.then(|| local.replica.kept_of(value, local.now).ok()).flatten() {
                Some(Kept::Payload(_)) if offset == PAST_THE_END && self.restored_at > local.replica.synced() => {
                    Answer::NotYet
                }
                Some(Kept::Payload(payload)) => {
                    is_from_core.then(|| local.replica.doubt_payloads(std::slice::from_ref(value)));
                    let start = offset.min(payload.len());
                    let end = payload.len().min(start + room_bytes);
                    room_bytes -= end - start;
                    (if end == payload.len() { Answer::End } else { Answer::Piece })(payload.slice(start..end))
                }
                Some(Kept::StandIn) => {
                    self.disappointed.insert(from.clone());
                    Answer::Lacking
                }
                Some(Kept::Gone) => Answer::Lacking,
                Some(Kept::Unseen) | None => Answer::NotYet,
            });
            offset = 0;
            if room_bytes == 0 {
                break;
            }
        }
        answers
    }
}

impl Line {
    fn search_if_due(&mut self, cell: &CellId, map: &Map, local: &mut Local) {
        let scope = Scope::of(map, local);
        let is_due = self.search.is_none()
            && match self.last {
                Some(last) if last.scope != scope => local.has_passed(last.at + local.config.retry_pause),
                Some(last) => (last.is_open || last.has_failed) && local.has_passed(last.at + self.pause),
                None => true,
            };
        if is_due {
            let outcome = Outcome { scope, at: local.now.uptime, is_open: false, has_failed: false };
            let (next, asked, pieces, is_outdated) = (Some(LostCursor::default()), VecDeque::new(), Vec::new(), false);
            let (next_doubted, is_about_doubt) = (is_core(cell, local).then(LostCursor::default), false);
            self.search = Some(Search { outcome, next, next_doubted, is_about_doubt, asked, pieces, is_outdated });
            self.ask(cell, map, local);
        }
    }

    /// Sends the search's next question, or ends it.
    fn ask(&mut self, cell: &CellId, map: &Map, local: &mut Local) {
        let Some(search) = &mut self.search else { return };
        if search.read_list(cell, map, local).is_err() {
            (search.outcome.has_failed, search.next) = (true, None);
        }
        if !search.asked.is_empty() {
            let count = if search.pieces.is_empty() { ASKED_MAX } else { 1 };
            let offset = if search.is_about_doubt { PAST_THE_END } else { search.pieces.len() };
            let ask = Message::Ask(search.asked.iter().take(count).cloned().collect(), offset);
            return local.send_after_map(cell, &message::Message::LostValues(ask));
        }
        let Search { outcome, is_outdated, .. } = *search;
        (self.search, self.last) = (None, (!is_outdated).then_some(outcome));
        self.pause = match outcome.is_open || outcome.has_failed {
            true => (2 * self.pause).clamp(local.config.retry_pause, local.config.retry_pause_max),
            false => Duration::ZERO,
        };
        local.wake_by(local.now.uptime + self.pause);
    }
}

impl Search {
    /// Takes the next values that lie in the cell's ranges, if none is left to ask for.
    fn read_list(&mut self, cell: &CellId, map: &Map, local: &Local) -> Result<(), Refusal> {
        while self.asked.is_empty()
            && let Some(from) = self.next.take()
        {
            let mut bytes = 0;
            for value in local.replica.lost_values(&from, ASKED_MAX)? {
                let range = map.range_at(value.position());
                if range.member(cell).is_none() {
                    self.next = range.stretch.end.0.checked_add(1).map(|next| LostCursor::before(Position(next)));
                    break;
                }
                self.next = Some(LostCursor::after(&value));
                if local.replica.finder_of(&value)?.is_some() {
                    bytes += value.key.len() + value.unit.len() + value.part.len();
                    self.asked.push_back(value);
                }
                if bytes >= ASKED_BYTES_MAX {
                    break;
                }
            }
        }
        while self.asked.is_empty()
            && let Some(value) = self.next_doubted.take().and_then(|from| local.replica.next_doubted(&from))
        {
            (self.next_doubted, self.is_about_doubt) = (Some(LostCursor::after(&value)), true);
            self.asked.extend(map.range_at(value.position()).member(cell).map(|_| value));
        }
        Ok(())
    }

    /// Returns the place in the log that has the payloads, unless these are no answers to the question.
    fn hear(&mut self, answers: Vec<Answer>, is_from_core: bool, local: &Local) -> Option<Lsn> {
        let (mut lsn, count) = (Lsn::default(), answers.len());
        self.outcome.at = local.now.uptime;
        for (index, answer) in answers.into_iter().enumerate() {
            let value = self.asked.front()?;
            match answer {
                Answer::Piece(piece) => {
                    self.pieces.extend_from_slice(&piece);
                    return (index + 1 == count && self.pieces.len() <= PAYLOAD_BYTES_MAX).then_some(lsn);
                }
                Answer::End(_) if self.is_about_doubt => local.replica.note_payload_homed(value),
                Answer::End(end) => match local.replica.restore_payload(value, Blob::fused(&self.pieces, &end)) {
                    Ok(restored_at) => {
                        probe!("mesh: another cell had a lost payload");
                        is_from_core.then(|| local.replica.note_payload_homed(value));
                        lsn = restored_at;
                    }
                    Err(_) => self.outcome.has_failed = true,
                },
                Answer::Lacking => {}
                Answer::NotYet => self.outcome.is_open = true,
            }
            self.pieces = Vec::new();
            self.asked.pop_front();
        }
        (count > 0).then_some(lsn)
    }
}

fn is_core(peer: &CellId, local: &Local) -> bool {
    local.peers[peer].tier == Tier::Core
}

fn send(to: &CellId, message: Message, local: &mut Local) {
    local.send(to, &message::Message::LostValues(message));
}
