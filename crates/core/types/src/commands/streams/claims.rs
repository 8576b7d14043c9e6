//! Handing pending entries to another consumer.

use cellmesh_crdt::Key;
use cellmesh_resp::{Reply, parse_integer};

use super::{expect_group, no_group, quoted};
use crate::arguments::{Args, keyword, value_of};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::stream::entries::{self, Stamp};
use crate::stream::group::Group;
use crate::stream::id::Id;
use crate::stream::lanes::Ticket;
use crate::stream::pending::{Delivery, Holder};

/// `XAUTOCLAIM` looks at up to this many entries for each that it may claim.
const LOOKS_PER_CLAIM: usize = 10;

struct Terms<'a> {
    consumer: &'a [u8],
    idle_ms: i64,
    delivered_ms: u64,
    delivery_count: Option<u64>,
    is_forced: bool,
    gives_only_ids: bool,
}

enum Claimed {
    Given(Reply),
    /// The entry has gone, so it is pending no longer.
    Dropped,
    Left,
}

impl<'a> Terms<'a> {
    fn new(consumer: &'a [u8], idle_ms: i64, delivered_ms: u64) -> Self {
        Self { consumer, idle_ms, delivered_ms, delivery_count: None, is_forced: false, gives_only_ids: false }
    }

    fn claim(&self, entry: &mut Entry, group: &mut Group, id: Id) -> Claimed {
        if Stamp::read(entry.shown(), id).is_none() {
            return if group.acknowledge(entry, id) { Claimed::Dropped } else { Claimed::Left };
        }
        let clock_ms = entry.clock_ms();
        let is_idle = |holder: &Holder| clock_ms.saturating_sub(holder.delivered_ms).cast_signed() >= self.idle_ms;
        let (ticket, count) = match group.delivery(entry.shown(), id) {
            Some(Delivery { ticket, holder }) if is_idle(&holder) => (ticket, holder.delivery_count),
            // Under the entry's own ticket, an earlier acknowledgement would end it at the next merge.
            None if self.is_forced => (Ticket::fresh(entry), 1),
            _ => return Claimed::Left,
        };
        let delivery_count = self.delivery_count.unwrap_or(count.saturating_add((!self.gives_only_ids).into()));
        let holder = Holder { consumer: self.consumer.into(), delivered_ms: self.delivered_ms, delivery_count };
        group.hand_over(entry, id, &Delivery { ticket, holder });
        entries::note_given(entry, id);
        Claimed::Given(if self.gives_only_ids { id.into() } else { entries::reply_for(entry, id).into() })
    }
}

fn integer_of(text: &[u8], name: &str, command: &str) -> Outcome<i64> {
    parse_integer(text).ok_or_else(|| format!("ERR Invalid {name} argument for {command}").into())
}

pub(super) fn claim(keys: &mut Keys, args: Args) -> Outcome {
    keys.with(args[0], |entry| {
        expect_group(entry, args[0], args[1], "")?;
        let clock_ms = entry.clock_ms();
        let mut terms = Terms::new(args[2], integer_of(args[3], "min-idle-time", "XCLAIM")?, clock_ms);
        let ids = Vec::from_iter(args[4..].iter().map_while(|text| Id::parse(text).ok()));
        let in_past = |time_ms: i64| u64::try_from(time_ms).map_or(clock_ms, |time_ms| time_ms.min(clock_ms));
        let mut last_id = Id::MIN;
        let mut options = args[4 + ids.len()..].iter();
        while let Some(option) = options.next() {
            match &*keyword(option) {
                b"force" => terms.is_forced = true,
                b"justid" => terms.gives_only_ids = true,
                b"idle" if let Some(time) = options.next() => {
                    let idle_ms = integer_of(time, "IDLE option", "XCLAIM")?;
                    terms.delivered_ms = in_past(clock_ms.cast_signed().saturating_sub(idle_ms));
                }
                b"time" if let Some(time) = options.next() => {
                    terms.delivered_ms = in_past(integer_of(time, "TIME option", "XCLAIM")?);
                }
                b"retrycount" if let Some(count) = options.next() => {
                    terms.delivery_count = integer_of(count, "RETRYCOUNT option", "XCLAIM")?.try_into().ok();
                }
                b"lastid" if let Some(id) = options.next() => last_id = Id::parse(id)?,
                _ => return Err(format!("ERR Unrecognized XCLAIM option '{}'", quoted(option)).into()),
            }
        }
        let mut group = Group::open(entry, args[1]).ok_or_else(|| no_group(args[0], args[1]))?;
        let mut given = Vec::new();
        for id in ids {
            if let Claimed::Given(reply) = terms.claim(entry, &mut group, id) {
                given.push(reply);
            }
        }
        group.note_consumer(entry, terms.consumer, !given.is_empty());
        group.save(entry);
        if last_id > group.progress.last_id {
            let read_count = group.progress.read_count;
            group.birth.is_moved = true;
            group.start_at(entry, last_id, read_count);
        }
        Ok(Reply::Array(given))
    })
}

pub(super) fn claim_idle(keys: &mut Keys, args: Args) -> Outcome {
    let mut terms = Terms::new(args[2], integer_of(args[3], "min-idle-time", "XAUTOCLAIM")?, 0);
    let first = Id::parse_first(args[4])?;
    let (mut count, mut options) = (100, args[5..].iter());
    while let Some(option) = options.next() {
        match &*keyword(option) {
            b"justid" => terms.gives_only_ids = true,
            b"count" => {
                let given = parse_integer(value_of(&mut options)?).filter(|count| (1..=i64::MAX / 16).contains(count));
                count = given.ok_or(Failure::new("ERR COUNT must be > 0"))? as usize;
            }
            _ => return Err(Failure::SYNTAX),
        }
    }
    keys.with(args[0], |entry| {
        expect_group(entry, args[0], args[1], "")?;
        let mut group = Group::open(entry, args[1]).ok_or_else(|| no_group(args[0], args[1]))?;
        terms.delivered_ms = entry.clock_ms();
        let looks = count * LOOKS_PER_CLAIM;
        let mut ids = group.pending_ids(entry.shown(), None, [first, Id::MAX], looks + 1).into_iter();
        let (mut given, mut dropped) = (Vec::new(), Vec::new());
        for id in ids.by_ref().take(looks) {
            match terms.claim(entry, &mut group, id) {
                Claimed::Given(reply) => given.push(reply),
                Claimed::Dropped => dropped.push(id.into()),
                Claimed::Left => {}
            }
            if given.len() + dropped.len() == count {
                break;
            }
        }
        group.note_consumer(entry, terms.consumer, !given.is_empty());
        Ok(Reply::Array(vec![ids.next().unwrap_or_default().into(), Reply::Array(given), Reply::Array(dropped)]))
    })
}
