//! Batches that are made but not yet packed, and whether it pays to ask the peer what it has of their values.
//!
//! A sender cannot tell a new document from one that was saved again, and has no old versions. Asking costs a batch a
//! round trip, so many are asked about at once. Where that saves little, only a few values are, and nothing waits.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Blob, Version, probe};

use super::outlet::Sealed;
use crate::wire::{ASKED_NAME_BYTES_MAX, ASKED_UNITS_MAX, Answer, Message, Parcel, Question, ToReceiver, diff};
use crate::{Config, Step, SyncLane};

/// Batches begin to wait for answers when that saves this share of the values' bytes. Each beginning idles the link
/// for a round trip, so they go on down to half of it.
const SAVING_MIN: f64 = 0.2;
/// The same once the link has stood idle because the batches that waited had filled its memory.
const SAVING_MIN_WHEN_CRAMPED: f64 = 0.5;
/// The estimate is over about this many values, so that a run of new documents in a mixed backlog does not end asking.
const SAVING_VALUES: f64 = 48.0;
/// Otherwise so many values are asked about, in one of so many batches.
const SAMPLE_UNITS: usize = 16;
const BATCHES_PER_SAMPLE: u64 = 4;
/// A window that weighs more than so many times its large values is not held up for them.
const WEIGHT_PER_VALUE_BYTE_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Unpacked {
    batches: VecDeque<(Sealed, Option<Asked>)>,
    /// The values of the last sample, with their batch's number, until the answer comes.
    sample: Option<(u64, Vec<Blob>)>,
    /// The share of the values' bytes that asking lately saved, or would have.
    saving: f64,
    /// The count of the values that this rests on, which fades.
    values_seen: f64,
    /// None before the first answer.
    is_waiting_worth_it: Option<bool>,
    is_cramped: bool,
}

/// What was asked about a batch.
pub(super) struct Asked {
    /// The places of the values among the batch's versions, and their bytes in all.
    pub places: Vec<usize>,
    pub bytes: usize,
    pub answer: Option<Answer>,
}

/// A unit's largest payload.
struct Value {
    place: usize,
    key: Blob,
    unit: Blob,
    version: Version,
}

impl Unpacked {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.batches.iter().map(|(batch, _)| batch.weight).sum()
    }

    pub fn has_ready(&self) -> bool {
        self.batches.front().is_some_and(|(_, asked)| asked.as_ref().is_none_or(|asked| asked.answer.is_some()))
    }

    /// The next batch, with what was asked if the peer has any of it.
    pub fn pop_ready(&mut self) -> Option<(Sealed, Option<Asked>)> {
        let (batch, asked) = self.has_ready().then(|| self.batches.pop_front()).flatten()?;
        Some((batch, asked.filter(|asked| asked.answer.as_ref().is_some_and(|answer| !answer.signatures.is_empty()))))
    }

    pub fn push(&mut self, batch: Sealed, asked: Option<Asked>) {
        self.batches.push_back((batch, asked));
    }

    /// Whether another batch may be made. Enough wait to fill the link twice over while an answer comes, since all
    /// later frames wait behind them.
    pub fn has_room(
        &mut self,
        weight_per_second: f64,
        round_trip: Duration,
        share_bytes: usize,
        config: &Config,
    ) -> bool {
        if self.batches.iter().all(|(_, asked)| asked.is_none()) {
            return self.batches.is_empty();
        }
        let needed = 2.0 * weight_per_second * (round_trip + config.batch_time).as_secs_f64();
        let weight = self.weight();
        self.is_cramped |= weight >= share_bytes && !self.has_ready();
        weight < share_bytes.min(needed as usize)
    }

    /// Asks the peer about a batch's values. Returns what was asked, if the batch is to wait for the answer.
    pub fn ask(&mut self, batch: &Sealed, round_trip: Duration, config: &Config, step: &mut Step) -> Option<Asked> {
        // Over a short link a backlog could be gone before a sample came back. A long one carries little in that time.
        let is_awaited = self.is_waiting_worth_it.unwrap_or(round_trip < config.batch_time);
        let is_due = self.is_waiting_worth_it.is_none() || batch.number.is_multiple_of(BATCHES_PER_SAMPLE);
        if !is_awaited && (!is_due || self.sample.is_some()) {
            return None;
        }
        let values = values(&batch.parcels, config.patched_bytes_min);
        let stride = if is_awaited { 1 } else { values.len().div_ceil(SAMPLE_UNITS).max(1) };
        let values = Vec::from_iter(values.into_iter().step_by(stride).take(ASKED_UNITS_MAX));
        if values.is_empty() {
            return None;
        }
        let units = values.iter().map(|value| (value.key.clone(), value.unit.clone())).collect();
        step.send(
            SyncLane::Control,
            &Message::ToReceiver(ToReceiver::Question(Question::new(batch.number, is_awaited, units))),
        );
        if !is_awaited {
            self.sample = Some((batch.number, values.into_iter().map(|value| value.version.full_payload()).collect()));
            return None;
        }
        probe!("sync: a batch waited to hear what the peer has");
        let (places, bytes) =
            (values.iter().map(|value| value.place), values.iter().map(|value| value.version.full_bytes()));
        Some(Asked { places: places.collect(), bytes: bytes.sum(), answer: None })
    }

    pub fn handle_answer(&mut self, number: u64, answer: Answer) {
        if let Some((_, payloads)) = self.sample.take_if(|(sampled, _)| *sampled == number) {
            let saved = payloads.iter().zip(answer.signatures).filter_map(|(payload, signature)| {
                diff(payload, signature, answer.seed).map(|(_, given)| payload.len() - given.len())
            });
            self.note_saving(saved.sum(), (payloads.len(), payloads.iter().map(|payload| payload.len()).sum()));
        } else if let Some((_, Some(asked))) = self.batches.iter_mut().find(|(batch, _)| batch.number == number) {
            // That nothing is saved is known at once, before more batches are asked about.
            let in_vain = answer.signatures.is_empty().then_some((asked.places.len(), asked.bytes));
            asked.answer = Some(answer);
            in_vain.inspect(|size| self.note_saving(0, *size));
        }
    }

    pub fn note_saving(&mut self, saved_bytes: usize, (values, asked_bytes): (usize, usize)) {
        self.values_seen = self.values_seen * (-(values as f64) / SAVING_VALUES).exp() + values as f64;
        self.saving += (saved_bytes as f64 / asked_bytes as f64 - self.saving) * values as f64 / self.values_seen;
        let saving_min = match self.is_waiting_worth_it {
            _ if self.is_cramped => SAVING_MIN_WHEN_CRAMPED,
            Some(true) => SAVING_MIN / 2.0,
            _ => SAVING_MIN,
        };
        self.is_waiting_worth_it = Some(self.saving >= saving_min);
    }
}

/// Whether differences could save enough to hold up a link that keeps up. While a batch waits, both ends count it as a backlog.
pub(super) fn is_rich_in_values(parcels: &[Parcel], weight: usize, config: &Config) -> bool {
    let bytes = || values(parcels, config.patched_bytes_min).iter().map(|it| it.version.full_bytes()).sum();
    let bytes_min = config.batch_bytes_min.max(weight / WEIGHT_PER_VALUE_BYTE_MAX);
    bytes_min <= weight && bytes_min <= bytes()
}

/// The values of at least this size, in the order of the batch.
fn values(parcels: &[Parcel], bytes_min: usize) -> Vec<Value> {
    let (mut values, mut place) = (Vec::new(), 0);
    for delta in parcels.iter().flat_map(|parcel| &parcel.frame.keys) {
        for unit in &delta.units {
            let versions = || unit.parts.iter().flat_map(|part| &part.versions);
            if let Some((index, largest)) = versions().enumerate().max_by_key(|(_, version)| version.full_bytes())
                && largest.full_bytes() >= bytes_min
                && delta.key.len() + unit.name.len() <= ASKED_NAME_BYTES_MAX
            {
                let (key, unit, version) = (delta.key.clone(), unit.name.clone(), largest.clone());
                values.push(Value { place: place + index, key, unit, version });
            }
            place += versions().count();
        }
    }
    values
}
