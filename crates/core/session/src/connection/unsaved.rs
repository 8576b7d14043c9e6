//! Which of a connection's unsent replies show a write, so that errors can stand in for them if the disk stalls or fails, or if
//! no second home can be told.

use std::collections::VecDeque;
use std::ops::Range;

use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply, parse_reply};

use crate::refusals::ErrorCounts;

const UNSAVED_WRITE: &str = "UNCERTAIN the cell's disk has not saved the write in time";
pub(super) const SLOW_DISK: &str = "BEHIND the cell's disk has not answered in time";

/// The errors that stand in for the replies to writes, and for all others.
#[derive(Clone, Copy)]
pub(super) struct StandIns {
    write: &'static str,
    other: &'static str,
}

impl StandIns {
    pub const STALLED: Self = Self { write: UNSAVED_WRITE, other: SLOW_DISK };
    pub const PAUSED: Self = Self {
        write: "UNCERTAIN this cell was paused, and the next leader may lack the write",
        other: "BEHIND this cell was paused, and the next leader may lack what the reply would show",
    };
    pub const FAILED: Self = Self {
        write: "UNCERTAIN the cell's disk has failed, and may or may not have saved the write",
        other: "MISCONF the cell's disk has failed, and may not have saved what the reply would show",
    };
}

/// What a reply rests on.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Basis {
    /// It may leave once the log is synced up to here.
    pub lsn: Lsn,
    pub is_write: bool,
}

/// A run of replies that errors have replaced, and where those end.
pub(super) struct Replaced {
    pub old: Range<usize>,
    pub new_end: usize,
}

/// Where an offset between two replies has come to lie.
pub(super) fn moved(offset: usize, replaced: &[Replaced]) -> usize {
    let earlier = &replaced[..replaced.partition_point(|it| it.old.end <= offset)];
    earlier.last().map_or(offset, |last| offset - last.old.end + last.new_end)
}

/// Runs of replies in one buffer, in order.
#[derive(Debug, Default)]
pub(super) struct Unsaved(VecDeque<(Range<usize>, Basis)>);

impl Unsaved {
    #[inline]
    pub fn note(&mut self, replies: Range<usize>, basis: Basis) {
        if basis.lsn != Lsn::default() || basis.is_write {
            self.note_routed(replies, basis);
        }
    }

    /// A reply that has come through the router may show a write, though it waits for no place in the log.
    #[inline]
    pub fn note_routed(&mut self, replies: Range<usize>, basis: Basis) {
        self.0.push_back((replies, basis));
    }

    /// Adds those of a buffer that has been copied to this offset.
    #[inline]
    pub fn append(&mut self, other: Self, offset: usize) {
        self.0
            .extend(other.0.into_iter().map(|(replies, basis)| (replies.start + offset..replies.end + offset, basis)));
    }

    /// Forgets those that have begun to leave.
    #[inline]
    pub fn forget_before(&mut self, offset: usize) {
        while self.0.pop_front_if(|(replies, _)| replies.start < offset).is_some() {}
        if self.0.is_empty() {
            self.0.shrink_to(64);
        }
    }

    /// This much has been removed from the start of the buffer.
    pub fn move_back(&mut self, count: usize) {
        self.0.iter_mut().for_each(|(replies, _)| *replies = replies.start - count..replies.end - count);
    }

    /// Takes the runs that are chosen, each with its error.
    pub fn take(
        &mut self,
        errors: StandIns,
        is_chosen: impl Fn(&Range<usize>, Basis) -> bool,
    ) -> Vec<(Range<usize>, &'static str)> {
        let (chosen, others) = self.0.drain(..).partition(|(replies, basis)| is_chosen(replies, *basis));
        self.0 = others;
        let error = |basis: Basis| if basis.is_write { errors.write } else { errors.other };
        chosen.into_iter().map(|(replies, basis)| (replies, error(basis))).collect()
    }

    /// Moves them with their replies.
    pub fn follow(&mut self, replaced: &[Replaced]) {
        self.0.iter_mut().for_each(|(run, _)| *run = moved(run.start, replaced)..moved(run.end, replaced));
    }
}

/// Puts its error in the place of each reply of these runs, which are in order.
pub(super) fn replace_with_errors(
    buffer: &mut Vec<u8>,
    runs: Vec<(Range<usize>, &str)>,
    counts: &ErrorCounts,
) -> Vec<Replaced> {
    let (old, mut copied, mut replaced) = (std::mem::take(buffer), 0, Vec::new());
    for (replies, error) in runs {
        buffer.extend_from_slice(&old[copied..replies.start]);
        copied = replies.start;
        while copied < replies.end {
            let before = buffer.len();
            // Both protocols write an error alike.
            Reply::error(error.to_owned()).write(Protocol::Resp2, buffer);
            counts.note(&buffer[before..]);
            let reply = parse_reply(&old[copied..replies.end]).ok().flatten();
            copied = reply.map_or(replies.end, |(_, length)| copied + length);
        }
        replaced.push(Replaced { old: replies, new_end: buffer.len() });
    }
    buffer.extend_from_slice(&old[copied..]);
    replaced
}
