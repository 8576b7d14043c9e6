//! Turns frames into batches on the wire, and decides when and how large.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Frame, Knowledge, Span, Vector, overlap};
use cellmesh_replica::{Replica, Voucher};

use super::Compared;
use super::crowd::SharedBatch;
use super::level::{Level, Means, Packing};
use crate::far_end::{Flight, SentFrame};
use crate::wire::{Effort, Listing, Packer, Parcel, Piece};
use crate::{Config, Path, weight};

/// The network's queue is kept at least this full, so that it can find out that the link is faster.
const QUEUED_BYTES_MIN: usize = 64 << 10;
/// Patches are expected to shrink values at most so many times. Batches are sized before it is known what the peer has,
/// and all later frames wait behind them if it has nothing.
const PATCH_GAIN_MAX: usize = 16;

/// How many times as long a batch may be when the cell is short of processors.
const STRETCH_MAX: f64 = 3.0;
/// And how many times that on a link that stands dry, whose measured rate is only what it was given.
const STARVED_STRETCH: f64 = 4.0;

/// The frames of the next batch.
#[derive(Default)]
pub(super) struct Load {
    /// These go ahead of the link's own frames. Their bare frames are among the parcels once [`Self::finish`] has run.
    shared: Vec<Arc<SharedBatch>>,
    parcels: Vec<Parcel>,
    sent: Vec<SentFrame>,
    weight: usize,
    /// In place of frames, a piece of an oversize one and its given bytes.
    piece: Option<(Piece, Vec<u8>)>,
    pub is_sweep: bool,
    /// The span and `upto` of each frame that is to stay whole for the sake of its transactions.
    pub transactions: Vec<(Span, Vector)>,
}

impl Load {
    /// The frame counts as sent with its last piece.
    pub fn of_piece(piece: Piece, given: Vec<u8>, finished: Option<SentFrame>) -> Self {
        Self { sent: Vec::from_iter(finished), weight: given.len(), piece: Some((piece, given)), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty() && self.piece.is_none() && self.shared.is_empty()
    }

    /// Whether it has room for the batch, which must not pass a frame over the same place.
    pub fn takes_shared(&self, batch: &SharedBatch, weight_max: usize) -> bool {
        self.shared_weight() < weight_max && self.frames().all(|frame| overlap(&frame.span, &batch.span).is_none())
    }

    pub fn add_shared(&mut self, batch: Arc<SharedBatch>) {
        self.shared.push(batch);
    }

    /// A load with just its shared batches.
    pub fn take_shared(&mut self) -> Self {
        Self { shared: std::mem::take(&mut self.shared), ..Self::default() }
    }

    fn shared_weight(&self) -> usize {
        self.shared.iter().map(|batch| batch.weight).sum()
    }

    pub fn frames(&self) -> impl Iterator<Item = &Frame> {
        self.parcels.iter().map(|parcel| &parcel.frame)
    }

    pub fn into_parts(self) -> impl Iterator<Item = (Parcel, SentFrame)> {
        self.parcels.into_iter().zip(self.sent)
    }

    /// Adds what [`Self::into_parts`] gave.
    pub fn add_part(&mut self, parcel: Parcel, sent: SentFrame) {
        self.weight += weight::of_frame(&parcel.frame) + sent.kept_bytes();
        self.push(parcel, sent.compared);
    }

    /// That of the link's own frames.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Adds a frame. One that merely continues the last joins it, so that their keys are sorted together.
    pub fn add(&mut self, mut frame: Frame, weight: usize) {
        self.weight += weight;
        if let (Some(Parcel { frame: last, summary: None, .. }), Some(sent)) =
            (self.parcels.last_mut(), self.sent.last_mut())
            && (&last.span.end, last.swept, &last.base, &last.upto)
                == (&frame.span.start, frame.swept, &frame.base, &frame.upto)
            && last.removals.forgotten == frame.removals.forgotten
            && !crate::spans::is_inside_key(&frame.span.start)
        {
            last.keys.append(&mut frame.keys);
            last.removals.named.append(&mut frame.removals.named);
            (last.span.end, sent.span.end) = (frame.span.end.clone(), frame.span.end);
        } else {
            self.push(frame.into(), None);
        }
    }

    /// Adds a chunk whose removals the peer must find.
    pub fn add_compared(&mut self, frame: Frame, weight: usize, compared: Compared, symbols: usize) {
        self.weight += weight + compared.kept_bytes;
        self.push(Parcel { summary: Some(compared.summary(symbols)), ..frame.into() }, Some(compared));
    }

    fn push(&mut self, parcel: Parcel, compared: Option<Compared>) {
        self.sent.push(SentFrame { compared, ..SentFrame::of(&parcel.frame) });
        self.parcels.push(parcel);
    }

    /// Takes no more frames, and gives each what goes with its knowledge.
    pub fn finish(&mut self, config: &Config, replica: &Replica) {
        let shared = || self.shared.iter().flat_map(|batch| &batch.frames);
        self.parcels.splice(..0, shared().map(|frame| frame.bare().into()));
        self.sent.splice(..0, shared().map(SentFrame::of));
        self.parcels.iter_mut().for_each(|parcel| parcel.finish(config, replica));
    }

    /// Gives the first frame the vouchers of them all.
    pub fn add_vouchers(&mut self, give: impl FnOnce(&[Parcel]) -> Vec<Voucher>) {
        if !self.parcels.is_empty() {
            self.parcels[0].vouchers = give(&self.parcels);
        }
    }

    /// Raises the knowledge by all that the batch tells. From here on it counts as sent.
    pub fn seal(self, number: u64, told: &mut Knowledge) -> (Sealed, Flight) {
        let weight = self.weight + self.shared_weight();
        let Self { shared, parcels, sent, piece, is_sweep, .. } = self;
        let listings = shared.iter().map(|batch| batch.listing.clone()).collect();
        sent.iter().for_each(|frame| told.raise(&frame.span, &frame.upto));
        let is_empty =
            |it: &Parcel| it.frame.keys.is_empty() && it.frame.removals.named.is_empty() && it.summary.is_none();
        let has_writes = piece.is_some() || !shared.is_empty() || !parcels.iter().all(is_empty);
        let flight = Flight { frames: sent, weight, wire_bytes: 0, has_writes };
        (Sealed { number, parcels, listings, piece, weight, is_sweep }, flight)
    }
}

/// A batch that has its number, and only remains to be packed.
pub(super) struct Sealed {
    pub number: u64,
    pub parcels: Vec<Parcel>,
    pub listings: Vec<Listing>,
    pub piece: Option<(Piece, Vec<u8>)>,
    pub weight: usize,
    pub is_sweep: bool,
}

pub(super) struct Outlet {
    pub packer: Packer,
    level: Level,
    last_batch_at: Duration,
    /// Those of the last batch, if a backlog waited behind it.
    means: Option<Means>,
    /// Sums over recent batches, of their weight and of their bytes on the wire.
    recent: (f64, f64),
    pub bytes_per_second_max: Option<u64>,
    /// When the bytes so far will have been paid for under the rate limit.
    paid_at: Duration,
}

impl Outlet {
    pub fn new(config: &Config) -> Self {
        Self {
            packer: Packer::default(),
            level: Level::new(config.pace.bytes_are_dear),
            last_batch_at: Duration::ZERO,
            means: None,
            recent: (2.0, 1.0),
            bytes_per_second_max: None,
            paid_at: Duration::ZERO,
        }
    }

    pub fn wire_bytes_per_weight(&self) -> f64 {
        self.recent.1 / self.recent.0
    }

    /// The weight that may be sealed for this many bytes on the wire. Counters shrink to almost nothing, but the next frames may
    /// be photos, and nothing overtakes those or takes them back.
    pub fn weight_for(&self, wire_bytes: f64) -> f64 {
        wire_bytes / self.wire_bytes_per_weight().max(1.0 / PATCH_GAIN_MAX as f64)
    }

    pub fn bytes_per_second(&self, path: Path) -> u64 {
        path.bytes_per_second.min(self.bytes_per_second_max.unwrap_or(u64::MAX)).max(1)
    }

    fn batch_wire_bytes(&self, config: &Config, path: Path) -> f64 {
        self.bytes_per_second(path) as f64 * config.batch_time.as_secs_f64()
    }

    /// Batches must last until the link's next turn, and each costs both ends a frame, a sync and many wake-ups.
    fn stretch(&self) -> f64 {
        self.means.map_or(1.0, |means| f64::from(means.slowdown - 1.0).clamp(1.0, STRETCH_MAX))
    }

    /// The weight to fill a batch to. Several must fit in the credit, or the link would stop and go.
    pub fn batch_weight(&self, config: &Config, path: Path, credit_bytes: usize) -> usize {
        let is_starved = self.means.is_some_and(|means| self.level.is_starved(means));
        let stretch = self.stretch() * if is_starved { STARVED_STRETCH } else { 1.0 };
        // A rate limit is paid for after each batch, so there they stay short.
        let path = Path { bytes_per_second: (path.bytes_per_second as f64 * stretch) as u64, ..path };
        let weight = self.weight_for(self.batch_wire_bytes(config, path)) as usize;
        weight.min(config.batch_bytes_max).min(credit_bytes / 2).max(config.batch_bytes_min)
    }

    /// Whether the link carries the largest batch so soon that one thread may not keep it full.
    pub fn is_fast(&self, config: &Config, path: Path) -> bool {
        self.batch_wire_bytes(config, path) / self.wire_bytes_per_weight() > 8.0 * config.batch_bytes_max as f64
    }

    /// When to look again, if no batch may be made now. One that is made late is made from fresher data.
    pub fn blocked_until(&self, config: &Config, path: Path, now: Duration) -> Option<Duration> {
        let enough_bytes = ((self.batch_wire_bytes(config, path) * self.stretch()) as usize).max(QUEUED_BYTES_MIN);
        let sent_in = Duration::from_secs_f64(path.queued_bytes as f64 / path.bytes_per_second.max(1) as f64);
        let pause = (sent_in / 4).min(config.retry).max(Duration::from_millis(1));
        let queued_until = (path.queued_bytes >= enough_bytes).then(|| now + pause);
        queued_until.max(Some(self.paid_at).filter(|paid_at| *paid_at > now))
    }

    /// Takes note of the network's queue at the start of a poll. Under a rate limit the link counts as full.
    pub fn note_path(&mut self, path: Path, now: Duration) {
        let queued_bytes = if self.bytes_per_second_max.is_some() { usize::MAX } else { path.queued_bytes };
        self.level.note_path(Path { queued_bytes, ..path }, now);
    }

    /// Takes note that the sender waits for something other than a processor.
    pub fn note_rest(&mut self, now: Duration) {
        self.level.note_rest(now);
    }

    /// Takes note that a backlog waits for the peer's credit.
    pub fn note_peer_behind(&mut self, now: Duration) {
        self.level.note_peer_behind(now);
    }

    pub fn effort(&self) -> Effort {
        self.level.get()
    }

    pub fn packing(&self) -> Option<Packing> {
        self.level.packing()
    }

    /// Takes note of a batch that was packed, and of the bytes that patches saved in it.
    pub fn note_batch(
        &mut self,
        weight: usize,
        (wire_bytes, saved_bytes): (usize, usize),
        backlog: Option<Means>,
        now: Duration,
    ) {
        self.level.note_batch(wire_bytes, backlog, now);
        const KEPT: f64 = 0.8;
        let expected_bytes = wire_bytes.max(saved_bytes / PATCH_GAIN_MAX);
        self.recent = (self.recent.0 * KEPT + weight as f64 + 1.0, self.recent.1 * KEPT + expected_bytes as f64);
        (self.last_batch_at, self.means) = (now, backlog);
        if let Some(rate) = self.bytes_per_second_max {
            self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(wire_bytes as f64 / rate.max(1) as f64);
        }
    }

    /// When the compressor will have been idle for long enough to free it.
    pub fn rest_at(&self, config: &Config) -> Option<Duration> {
        self.packer.is_open().then(|| self.last_batch_at + config.compressor_idle)
    }

    /// Frees the compressor. An empty batch then frees the peer's side.
    pub fn rest(&mut self) {
        self.packer.compressor.close();
    }
}
