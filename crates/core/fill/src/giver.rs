//! Answers one taker's requests, one at a time, each from one snapshot.

use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Border, Knowledge, probe};
use cellmesh_replica::{Positions, Refusal, Replica, RowSource, UnreadReceipts};

use crate::wire::{self, Ending, Job, Message, ToGiver, ToTaker};
use crate::{Config, Malformed, Step};

/// A span is cut into at least so many pieces, so that its homes end at about the same time.
const PIECES_MIN: u64 = 6;

pub(crate) struct Giver {
    config: Config,
    answer: Option<Answer>,
}

/// What is left to send for a request, in this order.
struct Answer {
    job: Job,
    /// It is below zero after a message that was larger than what was left.
    credit_bytes: isize,
    sent_at: Duration,
    floor: Knowledge,
    receipts: UnreadReceipts,
    /// The receipts to send are those between these.
    between: (Knowledge, Knowledge),
    rest: Rest,
}

enum Rest {
    Actors(RowSource, Box<Ending>),
    Rows(RowSource, Box<Ending>),
    Last(ToTaker),
    Nothing,
}

impl Giver {
    pub fn new(config: Config) -> Self {
        Self { config, answer: None }
    }

    pub fn is_reading_rows(&self) -> bool {
        matches!(self.answer, Some(Answer { rest: Rest::Rows(..), .. }))
    }

    pub fn poll(
        &mut self,
        (request, credit_bytes): (Option<(Job, ToGiver)>, usize),
        queued_bytes: usize,
        replica: &Replica,
        now: Duration,
    ) -> Result<Step, Malformed> {
        match request {
            Some((_, ToGiver::Stop)) => self.answer = None,
            Some((job, request)) => self.answer = Some(self.begin(job, request, replica, now)?),
            None => {}
        }
        let mut step = Step::default();
        let Some(answer) = &mut self.answer else { return Ok(step) };
        answer.credit_bytes = answer.credit_bytes.saturating_add_unsigned(credit_bytes);
        // A snapshot keeps the store from freeing space.
        let is_abandoned = now >= answer.sent_at + 3 * self.config.patience;
        if !is_abandoned && (answer.credit_bytes <= 0 || queued_bytes > 2 * self.config.chunk_bytes) {
            step.again = Some(now + if answer.credit_bytes > 0 { self.config.retry } else { self.config.patience });
            return Ok(step);
        }
        // A failure is in the replica's health.
        let next = if is_abandoned { None } else { answer.next(&self.config, replica).ok().flatten() };
        let message = next.unwrap_or_else(|| {
            probe!("fill: a giver declines");
            answer.rest = Rest::Nothing;
            Message::ToTaker(answer.job, ToTaker::Declined).encode()
        });
        (answer.credit_bytes, answer.sent_at) = (answer.credit_bytes.saturating_sub_unsigned(message.len()), now);
        step.messages.push(message.into());
        step.again = self.answer.take_if(|it| matches!(it.rest, Rest::Nothing)).is_none().then_some(now);
        Ok(step)
    }

    fn begin(&self, job: Job, request: ToGiver, replica: &Replica, now: Duration) -> Result<Answer, Malformed> {
        let (credit_bytes, had, begun) = match request {
            ToGiver::Survey { range, credit_bytes } if !range.is_empty() => {
                (credit_bytes, Knowledge::default(), self.survey(range, replica))
            }
            ToGiver::Fetch { range, piece, receipts_had, credit_bytes }
                if [range.start(), piece.start(), piece.end(), range.end()].is_sorted() =>
            {
                (credit_bytes, receipts_had, fetch(range, piece, replica))
            }
            _ => return Err(Malformed("a request is for no range".to_owned())),
        };
        let (known, rest) = begun.unwrap_or((Knowledge::default(), Rest::Nothing));
        Ok(Answer {
            job,
            credit_bytes: 0_isize.saturating_add_unsigned(credit_bytes),
            sent_at: now,
            floor: replica.floor_between(&had, &known),
            receipts: replica.receipt_stretches(&had, &known, None),
            between: (had, known),
            rest,
        })
    }

    fn survey(&self, range: Positions, replica: &Replica) -> Option<(Knowledge, Rest)> {
        let bytes = Some(replica.bytes_in(range.clone())).filter(|bytes| *bytes >= self.config.span_bytes_min)?;
        let piece_bytes = (bytes / PIECES_MIN).clamp(self.config.piece_bytes_min, self.config.piece_bytes_max);
        let mut pieces = replica.cut_by_size(range.clone(), piece_bytes);
        // Only frames can carry on inside a key.
        pieces.retain(|(_, bytes)| *bytes <= 4 * self.config.piece_bytes_max);
        let known = replica.published().knowledge.within(&Border::around(range));
        Some((known.clone(), Rest::Last(ToTaker::Pieces { pieces, receipts_sent: known })))
    }
}

fn fetch(range: Positions, piece: Positions, replica: &Replica) -> Option<(Knowledge, Rest)> {
    let rows = replica.row_source(piece.clone()).ok()??;
    let knowledge = rows.knowledge().within(&Border::around(range));
    let of_piece = knowledge.within(&Border::around(piece));
    let closings = of_piece.iter().flat_map(|(span, upto)| replica.closings_between(span, &Default::default(), upto));
    let ending = Ending {
        knowledge: knowledge.clone(),
        closings: closings.collect(),
        marks: Bytes::new(),
        transactions: Knowledge::clone(&replica.published().transactions),
    };
    Some((knowledge, Rest::Actors(rows, ending.into())))
}

impl Answer {
    /// The next message, or none to decline.
    fn next(&mut self, config: &Config, replica: &Replica) -> Result<Option<Vec<u8>>, Refusal> {
        let encode = |message| Message::ToTaker(self.job, message).encode();
        if !self.receipts.is_empty() || !self.floor.is_empty() {
            let (mut list, (had, known)) =
                (replica.read_receipts(&mut self.receipts, config.receipts_per_read)?, &self.between);
            list.retain(|receipt| receipt.may_be_in(known) && !receipt.is_in(had));
            return Ok(Some(encode(ToTaker::Receipts { list, floor: std::mem::take(&mut self.floor) })));
        }
        Ok(match std::mem::replace(&mut self.rest, Rest::Nothing) {
            Rest::Actors(rows, ending) => {
                let actors = rows.actors();
                self.rest = Rest::Rows(rows, ending);
                Some(encode(ToTaker::Actors(actors)))
            }
            Rest::Rows(rows, mut ending) if rows.is_done() => {
                ending.marks = rows.marks()?.into();
                Some(encode(ToTaker::End(ending)))
            }
            Rest::Rows(mut rows, ending) => rows.read(config.chunk_bytes, config.row_bytes_max)?.map(|chunk| {
                let mut message = encode(ToTaker::Rows { packed: wire::pack(&chunk.rows), payloads: Bytes::new() });
                chunk.append_payloads(&mut message);
                self.rest = Rest::Rows(rows, ending);
                message
            }),
            Rest::Last(message) => Some(encode(message)),
            Rest::Nothing => None,
        })
    }
}
