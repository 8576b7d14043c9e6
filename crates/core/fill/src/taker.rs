//! Takes one task after another from the plan, and has one giver do it.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Now, Spans, probe};
use cellmesh_replica::{Positions, Refusal, Replica, RowSink, SinkError};

use crate::plan::{Pace, Piece, State, Surveyed, Task, Ticket, Turn};
use crate::wire::{self, Ending, Job, Message, ToGiver, ToTaker};
use crate::{Fills, Malformed, Step};

pub(crate) struct Taker {
    fills: Arc<Fills>,
    job: Job,
    work: Option<(Ticket, Work)>,
    /// When that was begun, and how much has come of it.
    began_at: Duration,
    come_bytes: u64,
    /// That of the giver's latest piece.
    pace: Pace,
    heard_at: Duration,
    rests_until: Duration,
}

enum Work {
    Surveying(Positions),
    AwaitingRows(Piece),
    Writing(Piece, Box<RowSink>),
    /// The driver has a turn in between, to save the giver's transactions.
    Ingesting(Piece, Box<RowSink>, Box<Ending>),
}

enum Progress {
    GoesOn(Work),
    /// With what a survey has found.
    Done(Vec<Piece>),
}

enum Failure {
    Malformed(Malformed),
    /// Frames know how to wait for a disk.
    Refused,
}

impl From<Refusal> for Failure {
    fn from(_: Refusal) -> Self {
        Self::Refused
    }
}

impl From<SinkError> for Failure {
    fn from(error: SinkError) -> Self {
        match error {
            SinkError::Malformed(what) => Self::Malformed(Malformed(what)),
            SinkError::Refused(_) => Self::Refused,
        }
    }
}

fn malformed(what: &str) -> Failure {
    Failure::Malformed(Malformed(what.to_owned()))
}

impl Taker {
    pub fn new(fills: Arc<Fills>) -> Self {
        let (began_at, pace, heard_at, rests_until) = Default::default();
        Self { fills, job: 0, work: None, began_at, come_bytes: 0, pace, heard_at, rests_until }
    }

    pub fn give_back(&mut self, replica: &Replica) {
        self.work.take().inspect(|(ticket, _)| self.fills.plan.lock().give_back(*ticket, replica));
    }

    pub fn poll(
        &mut self,
        answer: Option<(Job, ToTaker, usize)>,
        offered: &Spans,
        replica: &Replica,
        now: Now,
    ) -> Result<Step, Malformed> {
        let (mut step, config) = (Step { again: Some(now.uptime), ..Step::default() }, self.fills.config);
        if offered.is_empty() {
            self.give_back(replica);
        }
        self.note_progress(now.uptime, &mut step);
        let has_answer = answer.is_some();
        let answer = answer.filter(|(job, ..)| *job == self.job);
        if let Some((ticket, work)) = self.work.take_if(|(_, it)| answer.is_some() || matches!(it, Work::Ingesting(..)))
        {
            let (answer, bytes) = answer.map(|(_, answer, bytes)| (answer, bytes)).unzip();
            let progress = advance(work, answer, replica, now, &mut step);
            let mut plan = self.fills.plan.lock();
            plan.bytes_taken += bytes.unwrap_or(0) as u64;
            self.come_bytes += bytes.unwrap_or(0) as u64;
            self.heard_at = Duration::MAX;
            step.has_released = !matches!(progress, Ok(Progress::GoesOn(_)));
            match progress {
                Ok(Progress::GoesOn(work)) => {
                    self.work = Some((ticket, work));
                    step.messages.extend(bytes.map(|bytes| self.request(ToGiver::Credit(bytes))));
                }
                Ok(Progress::Done(pieces)) => plan.end(ticket, pieces, replica),
                Err(Failure::Refused) => plan.end(ticket, Vec::new(), replica),
                Err(Failure::Malformed(error)) => {
                    plan.give_back(ticket, replica);
                    return Err(error);
                }
            }
        }
        if has_answer || step.has_released {
            return Ok(step);
        }
        // The time that this end's own disk took is not the giver's silence.
        self.heard_at = self.heard_at.min(now.uptime);
        if self.work.is_some() && now.uptime >= self.heard_at + config.patience {
            self.give_back(replica);
            self.rests_until = now.uptime + config.patience;
        }
        step.again = match self.work {
            Some(_) => Some(self.heard_at + config.patience),
            None if now.uptime < self.rests_until => Some(self.rests_until),
            None => self.take_up(offered, replica, now.uptime, &mut step),
        };
        Ok(step)
    }

    /// Tells the plan how far a piece is, and gives up one that has been taken over. It comes before each ingestion.
    fn note_progress(&mut self, now: Duration, step: &mut Step) {
        let (ticket, state) = match self.work {
            None | Some((_, Work::Surveying(_))) => return,
            Some((ticket, Work::Ingesting(..))) => (ticket, State::Whole),
            Some((ticket, _)) => (ticket, State::Coming { since: self.began_at, bytes: self.come_bytes }),
        };
        self.pace = Pace { bytes: self.come_bytes, time: now.saturating_sub(self.began_at) };
        if self.fills.plan.lock().state_of(ticket).map(|planned| *planned = state).is_none() {
            (self.job, self.work) = (self.job + 1, None);
            step.messages.push(self.request(ToGiver::Stop));
        }
    }

    /// Returns when to poll again.
    fn take_up(&mut self, offered: &Spans, replica: &Replica, now: Duration, step: &mut Step) -> Option<Duration> {
        let config = self.fills.config;
        let (ticket, task) = match self.fills.plan.lock().take_up(offered, self.pace, &config, replica, now) {
            Turn::Now(ticket, task) => (ticket, task),
            Turn::Later => return Some(now + config.retry),
            Turn::Never => return None,
        };
        let credit_bytes = config.credit_bytes;
        let (request, work) = match task {
            Task::Survey(range) => (ToGiver::Survey { range: range.clone(), credit_bytes }, Work::Surveying(range)),
            // A compaction may copy a piece before the next is begun.
            Task::Fetch(piece) if !replica.has_room_for_fill((config.pieces_at_once as u64 + 1) * piece.bytes) => {
                self.fills.plan.lock().end(ticket, Vec::new(), replica);
                step.has_released = true;
                return Some(now);
            }
            Task::Fetch(piece) => {
                let (range, receipts_had) = (piece.range.positions.clone(), piece.range.receipts_had.lock().clone());
                let request = ToGiver::Fetch { range, piece: piece.positions.clone(), receipts_had, credit_bytes };
                (request, Work::AwaitingRows(piece))
            }
        };
        (self.job, self.work, self.heard_at) = (self.job + 1, Some((ticket, work)), now);
        (self.began_at, self.come_bytes) = (now, 0);
        step.messages.push(self.request(request));
        Some(now + config.patience)
    }

    fn request(&self, request: ToGiver) -> bytes::Bytes {
        Message::ToGiver(self.job, request).encode().into()
    }
}

fn advance(
    work: Work,
    answer: Option<ToTaker>,
    replica: &Replica,
    now: Now,
    step: &mut Step,
) -> Result<Progress, Failure> {
    Ok(Progress::GoesOn(match (work, answer) {
        (_, Some(ToTaker::Declined)) => return Ok(Progress::Done(Vec::new())),
        (work @ (Work::Surveying(_) | Work::AwaitingRows(_)), Some(ToTaker::Receipts { list, floor })) => {
            probe!("fill: receipts come ahead of rows");
            replica.raise_floor(&floor)?;
            replica.add_receipts(&list)?;
            work
        }
        (Work::Surveying(positions), Some(ToTaker::Pieces { pieces, receipts_sent })) => {
            let is_within = |it: &Positions| [positions.start(), it.start(), it.end(), positions.end()].is_sorted();
            if !pieces.iter().all(|(piece, _)| is_within(piece)) {
                return Err(malformed("a piece lies outside its range"));
            }
            let range = Arc::new(Surveyed { positions, receipts_had: receipts_sent.into() });
            let piece = |(positions, bytes)| Piece { positions, bytes, range: range.clone() };
            return Ok(Progress::Done(pieces.into_iter().map(piece).collect()));
        }
        (Work::AwaitingRows(piece), Some(ToTaker::Actors(actors))) => {
            let sink = replica.row_sink(piece.positions.clone(), actors);
            Work::Writing(piece, sink.into())
        }
        (Work::Writing(piece, mut sink), Some(ToTaker::Rows { packed, payloads })) => {
            sink.write(&wire::unpack(&packed).map_err(Failure::Malformed)?, &payloads)?;
            Work::Writing(piece, sink)
        }
        (Work::Writing(piece, sink), Some(ToTaker::End(mut ending))) => {
            step.transactions = Some(std::mem::take(&mut ending.transactions)).filter(|it| !it.is_empty());
            piece.range.receipts_had.lock().join(&ending.knowledge);
            Work::Ingesting(piece, sink, ending)
        }
        (Work::Ingesting(piece, sink, ending), None) => {
            replica.add_closings(&ending.closings)?;
            replica.fill(*sink, ending.knowledge.within(&Border::around(piece.positions)), &ending.marks, now)?;
            return Ok(Progress::Done(Vec::new()));
        }
        _ => return Err(malformed("an answer is out of turn")),
    }))
}
