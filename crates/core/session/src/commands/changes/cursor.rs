//! What a consumer has been told, and what else it may have read.
//!
//! A write that is lost with its disk leaves no trace to list, and the consumer may have read it, also one beyond its
//! cursor. So a cursor remembers the losses that it has met, and each new one starts its ranges afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use cellmesh_crdt::{Border, Knowledge, Position, Span, Spans, Vector, overlap, without};
use cellmesh_map::Stretch;
use cellmesh_mesh::{Fate, Finding};
use cellmesh_resp::Reply;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::awaited::{Awaited, PATIENCE_SECONDS};
use super::memory::{has_kept_replicas, memory_of, stretches_around};
use super::runs::Runs;
use super::unconfirmed::Unconfirmed;
use crate::Service;
use crate::commands::error;
use crate::loan::Loan;
use crate::work::Executor;

const CURSOR_FORMAT: u8 = 2;
const UNPACKED_BYTES_PER_STEP: u64 = 256 << 10;
/// Real cursors take under two. This is for one of nothing but short spans.
const DECODED_BYTES_PER_BYTE_MAX: usize = 12;
/// The fields that a cursor of an earlier release lacks are read from this many zeros.
const MISSING_BYTES_MAX: usize = 40;
/// A call keeps its cursor as it came, as its page began and as it stands, and sends parts of it to replicas.
const COPIES_PER_CALL: usize = 4;

/// New fields go last, and their defaults must encode as zeros: the cursors of earlier releases end before them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub told: Knowledge,
    /// Where the last call stopped in mid-ring, and in mid-range the vector that it left there.
    pub resume: Option<(Border, Option<Vector>)>,
    /// A hash of each loss that it has met.
    losses: BTreeSet<u64>,
    /// Where the consumer is still to be told to compare its keys, which it can do only while they are in reach.
    pub doubted: Spans,
    /// Whether a field cell may ever have answered its consumer. A core cell's replica shows only those writes of a field
    /// cell that the core knows of.
    pub has_been_in_field: bool,
    /// Where the consumer may have keys though `told` is empty, as after a call to a replica that lacked them all.
    pub cut_back: Spans,
    pub last_page: LastPage,
    /// The losses that were retirements, each with a hash of its cell. That cell goes on serving until it hears of it.
    retirements: BTreeSet<(u64, u64)>,
    unsure: Unsure,
    /// The ranges that may have been recovered since they were last walked.
    pub suspect: Spans,
    pub awaited: Awaited,
    pub unconfirmed: Unconfirmed,
    /// Where keys may have gone unlisted that the consumer can have only from a page that it gave up.
    pub begun_late: Spans,
    /// The cells that may have forwarded its reads, each with its [memory](memory_of) in place of a run.
    pub forwarders: Unconfirmed,
    pub runs: Runs,
}

/// The pages that a cluster client got while homes were out of reach. It may have read their keys at one of those, which
/// answers from what it has once it is dark.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Unsure {
    /// A hash of each such home.
    absent: BTreeSet<u64>,
    listed: Listed,
}

/// What it takes to give some pages again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Listed {
    /// What `told` was before, wherever they had anything.
    before: Knowledge,
    spans: Spans,
    rescan: Spans,
}

impl Listed {
    pub fn add(&mut self, spans: &Spans, rescan: &Spans, told: &Knowledge) {
        self.before.join(&told.over(without(spans, &self.spans).iter()));
        self.spans.extend(spans.clone());
        self.rescan.extend(rescan.clone());
    }

    pub fn entry_count(&self) -> usize {
        self.before.stretch_count() + self.spans.len() + self.rescan.len()
    }
}

/// The last page. A client may have read its keys on a new connection, which can show less.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LastPage {
    /// A hash of the cell that gave it, and that cell's [memory](memory_of).
    cell: u64,
    pub memory: u64,
    pub listed: Listed,
    /// For a cluster client: the tenure of each leader that gave a part of it, with a position that it led.
    pub tenures: BTreeMap<u64, Position>,
}

impl Cursor {
    /// Goes back before the last page if its keys may have been read from an older state, and begins the next.
    pub fn begin_page(&mut self, service: &Service, has_other_leaders: bool) {
        let (cell, memory) = (hash(&service.executor.cell), memory_of(service));
        let last = std::mem::replace(&mut self.last_page, LastPage { cell, memory, ..LastPage::default() });
        let read = stretches_around(&(&last.listed.spans | &last.listed.rescan));
        if has_other_leaders || (last.cell == cell && !has_kept_replicas(service, last.memory, &read)) {
            self.go_back(last.listed);
        }
    }

    /// Goes back before the pages whose keys may have been read at a dark home, once that is back or retired.
    pub fn meet_returns(&mut self, executor: &Executor) {
        let Some(map) = executor.view.load().map.clone() else { return };
        let absent = map.cells().filter(|cell| !cell.is_retired() && !executor.leaders.is_up(cell.name()));
        let mut returned = self.unsure.absent.clone();
        absent.for_each(|cell| _ = returned.remove(&hash(cell.name())));
        if !returned.is_empty() {
            let unsure = std::mem::take(&mut self.unsure);
            self.go_back(unsure.listed);
        }
    }

    /// Notes a cluster client's page wherever a home is out of reach.
    pub fn note_absent_homes(&mut self, read: &Span, listed: &Spans, rescan: &Spans, executor: &Executor) {
        let (Some(map), Some(stretch)) = (executor.view.load().map.clone(), Stretch::around(read)) else { return };
        let members = map.ranges_in(stretch).flat_map(|range| range.members());
        let absent = members.filter(|it| it.home && !executor.leaders.is_up(&it.cell)).collect_vec();
        if !absent.is_empty() {
            self.unsure.absent.extend(absent.iter().map(|home| hash(&home.cell)));
            self.unsure.listed.add(listed, rescan, &self.told);
        }
    }

    /// Has the consumer compare its keys where this cell has lost writes that the cursor has gone back before.
    pub fn review_awaited(&mut self, executor: &Executor) {
        self.awaited.excuse_absent_cells(executor);
        self.doubted.extend(self.awaited.lost_here(executor));
    }

    /// Where the consumer is to compare its keys at the end of the lap.
    pub fn owed_rescans(&self) -> Spans {
        &self.doubted | &self.begun_late
    }

    pub fn owe_rescan(&mut self, spans: Spans, is_precaution: bool) {
        if is_precaution { &mut self.begun_late } else { &mut self.doubted }.extend(spans);
    }

    pub fn note_rescan(&mut self, spans: &Spans) {
        (self.doubted, self.begun_late) = (without(&self.doubted, spans), without(&self.begun_late, spans));
        self.awaited.settle(&Knowledge::default(), spans);
    }

    /// Where in the span the consumer may have keys from the pages that it has finished.
    pub fn informed(&self, span: &Span) -> Spans {
        let cut_back = self.cut_back.overlapping(span).filter_map(|piece| overlap(piece, span));
        &self.told.within(span).spans() | &cut_back.collect()
    }

    /// Goes back before what a replica lacks of the span. The consumer may read there, so that must come again.
    pub fn lower(&mut self, span: &Span, has: &Knowledge) {
        let lacked = self.told.within(span).beyond(has);
        self.awaited.add(&lacked);
        for span in lacked.spans() {
            for (piece, both) in self.told.within(&span).meet(has).pieces(&span) {
                self.told.set(piece, both);
            }
            self.cut_back.insert(span);
        }
    }

    pub fn go_back(&mut self, listed: Listed) {
        // It may have gone back further since.
        let before = listed.before.meet(&self.told);
        self.awaited.add(&self.told.over(listed.spans.iter()).beyond(&before));
        for (piece, before) in listed.spans.iter().flat_map(|span| before.pieces(span)) {
            self.told.set(piece, before);
        }
        self.resume.take_if(|_| !listed.spans.is_empty());
        self.cut_back.extend(listed.spans);
        self.doubted.extend(listed.rescan);
    }

    /// Has it meet this cell's retirement again, if the cell has not heard of that. Returns whether so.
    pub fn forget_retirement(&mut self, executor: &Executor) -> bool {
        let (view, own) = (executor.view.load(), hash(&executor.cell));
        let is_known = |loss: u64| view.lost_disks.iter().any(|(disk, it)| hash(&(disk, &it.spans)) == loss);
        let unheard = self.retirements.extract_if(.., |(loss, cell)| *cell == own && !is_known(*loss));
        unheard.filter(|(loss, _)| self.losses.remove(loss)).count() > 0
    }

    /// Forgets what it was told wherever the consumer may have read a write that is lost, and says where that is.
    pub fn meet_losses(&mut self, executor: &Executor, is_new: bool) -> Spans {
        let (view, fleet) = (executor.view.load(), executor.host.fleet());
        let Some(map) = &view.map else { return Spans::new() };
        // Where only a page that was given up can have shown one.
        let (mut lost, mut given_up) = (Spans::new(), Spans::new());
        for (disk, Finding { spans, .. }) in view.lost_disks.iter() {
            if matches!(disk.fate, Fate::Retired(_)) {
                self.retirements.insert((hash(&(disk, spans)), hash(&disk.cell)));
            }
            if let Some(cell) = map.cell(&disk.cell)
                && self.losses.insert(hash(&(disk, spans)))
            {
                let is_kept = cell.is_core() || self.has_been_in_field || is_new;
                let lost = if is_kept { &mut lost } else { &mut given_up };
                lost.extend(if cell.is_core() { spans.clone() } else { spans & &cell.granted });
            }
        }
        let known = fleet.losses.iter().map(|loss| (hash(&(&loss.cell, loss.time_ms)), loss.stretch.span()));
        let recovered = map.ranges().filter_map(|range| Some((hash(&range.recovered_at()?), range.span())));
        for (name, span) in known.chain(recovered).filter(|(name, _)| !self.losses.contains(name)).collect_vec() {
            self.losses.insert(name);
            lost.insert(span);
        }
        // The map forgets a recovery, but for a version that any replica's new disk sets too.
        let wiped = map.ranges().filter(|range| range.wiped > 0).map(|it| (hash(&("wiped", it.wiped)), it.span()));
        for (name, span) in wiped.filter(|(name, _)| !self.losses.contains(name)).collect_vec() {
            self.losses.insert(name);
            if is_new { &mut lost } else { &mut self.suspect }.insert(span);
        }
        self.has_been_in_field |= executor.is_field();
        if is_new {
            self.begun_late = without(&std::mem::take(&mut lost), &self.cut_back);
        }
        self.owe_rescan(lost.clone(), false);
        self.owe_rescan(given_up.clone(), true);
        self.cut_back.extend(Vec::from_iter(given_up.iter().flat_map(|span| self.informed(span))));
        lost.extend(given_up);
        for span in lost.iter() {
            self.told.set(span.clone(), Vector::default());
            self.resume = None;
        }
        lost
    }

    /// How long after this second its patience with an awaited write or a silent cell first ends.
    pub fn patience_left(&self, second: u64) -> Option<Duration> {
        let began = self.awaited.seconds().chain(self.unconfirmed.seconds()).chain(self.forwarders.seconds());
        let left = began.map(|since| PATIENCE_SECONDS.saturating_sub(since.abs_diff(second)));
        left.filter(|seconds| *seconds > 0).min().map(Duration::from_secs)
    }

    /// Leaves the loan at the size of the cursor. A few kilobytes of text can make one of a gigabyte.
    pub fn decode(text: &[u8], loan: &mut Loan) -> Result<Self, Reply> {
        const INVALID: Reply = error("ERR invalid cursor");
        let packed = URL_SAFE_NO_PAD.decode(text).or(Err(INVALID))?;
        let mut unpacked =
            zstd::Decoder::new(packed.strip_prefix(&[CURSOR_FORMAT]).ok_or(INVALID)?).or(Err(INVALID))?;
        let mut bytes = Vec::new();
        while unpacked.by_ref().take(UNPACKED_BYTES_PER_STEP).read_to_end(&mut bytes).or(Err(INVALID))? > 0 {
            if !loan.resize(bytes.len() * DECODED_BYTES_PER_BYTE_MAX) {
                return Err(error("OOM the cursor does not fit the buffers of this cell's clients"));
            }
        }
        bytes.extend([0; MISSING_BYTES_MAX]);
        let cursor: Self = postcard::from_bytes(&bytes).or(Err(INVALID))?;
        let entries = cursor.told.stretch_count()
            + cursor.last_page.listed.entry_count()
            + cursor.last_page.tenures.len()
            + cursor.unsure.listed.entry_count()
            + cursor.unsure.absent.len()
            + cursor.awaited.entry_count()
            + cursor.unconfirmed.entry_count()
            + cursor.forwarders.entry_count()
            + [&cursor.doubted, &cursor.suspect, &cursor.cut_back, &cursor.begun_late]
                .map(Spans::len)
                .iter()
                .sum::<usize>()
            + cursor.runs.entry_count()
            + cursor.losses.len()
            + cursor.retirements.len();
        loan.resize(COPIES_PER_CALL * (bytes.len() + entries * size_of::<Span>()));
        Ok(cursor)
    }

    pub fn encode(&self) -> String {
        let pack = || {
            let mut packer = zstd::Encoder::new(vec![CURSOR_FORMAT], 1)?;
            packer.include_checksum(true)?;
            postcard::to_io(self, packer).map_err(std::io::Error::other)?.finish()
        };
        URL_SAFE_NO_PAD.encode(pack().expect("memory takes any cursor"))
    }
}

pub(super) fn hash(value: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(value).expect("a loss is plain data"))
}
