//! Answers a sender's questions, and keeps the payloads that its patches will build on.
//!
//! They are kept rather than read again, so a write here in the meantime spoils no patch.

use std::collections::{BTreeMap, VecDeque};
use std::io::Cursor;

use cellmesh_crdt::{Blob, Border, Position, Spans};
use cellmesh_replica::Replica;

use crate::Error;
use crate::difference::Signature;
use crate::wire::{Answer, Malformed, Question};

/// A sender's batches that wait for answers fit its share, and its questions are a small part of them.
const QUESTION_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Bases {
    questions: VecDeque<Question>,
    /// For each batch, a payload for each unit of its question. That of a unit which is not here is empty.
    kept: BTreeMap<u64, Vec<Blob>>,
    kept_bytes: usize,
    question_bytes: usize,
}

fn memory_bytes(payloads: &[Blob]) -> usize {
    size_of_val(payloads) + payloads.iter().map(|payload| payload.len()).sum::<usize>()
}

impl Bases {
    pub fn handle_question(&mut self, question: Question) -> Result<(), Malformed> {
        self.question_bytes += question.memory_bytes();
        self.questions.push_back(question);
        (self.question_bytes <= QUESTION_BYTES_MAX).then_some(()).ok_or(Malformed("too many questions wait"))
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    /// Answers the next question. A signature shows data, so only `wanted` spans get one.
    pub fn answer(
        &mut self,
        wanted: &Spans,
        seed: u32,
        bytes_max: usize,
        replica: &Replica,
    ) -> Result<Option<(u64, Answer)>, Error> {
        let Some(question) = self.questions.pop_front() else { return Ok(None) };
        self.question_bytes -= question.memory_bytes();
        let (mut payloads, mut room_bytes) = (Vec::new(), bytes_max.saturating_sub(self.kept_bytes));
        for (key, unit) in question.units()? {
            let may_read = room_bytes > 0 && wanted.contains(&Border::at(Position::of(&key), &key, &unit));
            let own = if may_read { replica.unit(&key, &unit)? } else { None };
            let versions = own.into_iter().flat_map(|unit| unit.parts).flat_map(|part| part.versions);
            let largest = versions.map(|version| version.payload).max_by_key(|payload| payload.len());
            let payload = largest.filter(|payload| payload.len() <= room_bytes).unwrap_or_default();
            room_bytes -= payload.len();
            payloads.push(payload);
        }
        if payloads.iter().all(|payload| payload.is_empty()) {
            return Ok(Some((question.batch, Answer::default())));
        }
        let signatures = payloads.iter().map(|payload| Signature::of(&mut Cursor::new(&**payload), seed));
        let answer = Answer { seed, signatures: signatures.collect::<Result<_, _>>()? };
        if question.is_awaited {
            self.take(question.batch);
            self.kept_bytes += memory_bytes(&payloads);
            self.kept.insert(question.batch, payloads);
        }
        Ok(Some((question.batch, answer)))
    }

    pub fn take(&mut self, batch: u64) -> Vec<Blob> {
        let payloads = self.kept.remove(&batch).unwrap_or_default();
        self.kept_bytes -= memory_bytes(&payloads);
        payloads
    }
}
