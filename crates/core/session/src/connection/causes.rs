//! A session's part in its cell's [causes](cellmesh_forward::Causes): its reads follow them, and its pops and messages make them.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Dot, Now, Position};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_map::Stretch;
use cellmesh_resp::parse_integer;
use cellmesh_types::{Command, Precedent};
use itertools::Itertools;

use super::own_writes::OwnWrites;
use super::{ReadMode, Session};
use crate::commands::without_token;
use crate::forward::enqueues;
use crate::notify::Publication;
use crate::notify::wire::PublisherId;
use crate::work::precedents::{NAME_BYTES_MAX, PRECEDENTS_MAX, may_save, names, pushes, words};
use crate::work::{Script, Step};

/// A message names at most this many keys. For the rest it names ranges, which hold up reads of keys that nobody wrote.
const KEYS_MAX: usize = 256;
/// This many of them go with later messages too.
const KEYS_KEPT: usize = 8;
/// A connection keeps between half of this and all of it, of the names of the keys that it has saved last.
const NAMES_BYTES_MAX: usize = 2048;

/// The writes that a connection's next message or push comes after, each with the uptime of its reply.
#[derive(Default)]
pub(crate) struct Trail {
    keys: VecDeque<(Position, Dot, Duration)>,
    /// For each run with writes that found no room there since the last message: the first of those, and the time of the last.
    dropped: Vec<(Dot, Duration)>,
    /// How many of the first `keys` a message has named.
    told_count: usize,
    has_told: bool,
    /// Each name after its length, in one byte.
    names: Vec<u8>,
}

impl Trail {
    #[inline]
    pub fn note(&mut self, dot: Dot, positions: &[Position], now: Duration) {
        for position in positions {
            if self.keys.len() == KEYS_MAX {
                self.drop_oldest();
            }
            self.keys.push_back((*position, dot, now));
        }
    }

    #[inline]
    fn drop_oldest(&mut self) {
        let Some((_, dot, at)) = self.keys.pop_front() else { return };
        if self.told_count > 0 {
            self.told_count -= 1;
        } else if let Some(known) = self.dropped.iter_mut().find(|(first, _)| first.actor == dot.actor) {
            *known = (known.0.min(dot), at);
        } else {
            self.dropped.retain(|(_, last_at)| at < *last_at + CAUSE_LIFE);
            self.dropped.push((dot, at));
        }
    }

    /// Notes a request that is about to run, and that is a data command unless it is `None`.
    #[inline]
    pub fn note_names(&mut self, command: Option<&Command>, args: &[&[u8]]) {
        let args = if command.is_some() { args } else { without_token(args) };
        let Some(name) = args.first() else { return };
        match command.or_else(|| Command::find(name)) {
            Some(command) if may_save(command) => {
                command.key_uses(args).filter(|(_, it)| it.writes).for_each(|(key, _)| self.note_name(key));
            }
            None if [&b"eval"[..], b"evalsha"].iter().any(|it| name.eq_ignore_ascii_case(it)) => {
                let count = args.get(2).and_then(|text| usize::try_from(parse_integer(text)?).ok());
                args.iter().skip(3).take(count.unwrap_or(0)).for_each(|key| self.note_name(key));
            }
            _ => {}
        }
    }

    #[inline]
    fn note_name(&mut self, key: &[u8]) {
        let is_last = || self.names.strip_suffix(key).and_then(<[u8]>::last) == Some(&(key.len() as u8));
        if key.len() > NAME_BYTES_MAX || is_last() {
            return;
        }
        if self.names.len() + key.len() >= NAMES_BYTES_MAX {
            let mut start = 0;
            while start < NAMES_BYTES_MAX / 2 {
                start += 1 + usize::from(self.names[start]);
            }
            self.names.drain(..start);
        }
        self.names.push(key.len() as u8);
        self.names.extend_from_slice(key);
    }

    /// The answered writes that the command's elements name, if it is a push.
    #[inline]
    pub fn precedents_of_push(&self, command: &Command, args: &[&[u8]]) -> Vec<Precedent> {
        if self.names.is_empty() || !pushes(command) {
            return Vec::new();
        }
        let named = args.iter().skip(2).flat_map(|element| self.named_by(element, args.get(1).copied()));
        named.unique_by(|it| it.key.clone()).collect()
    }

    fn named_by(&self, element: &[u8], queue: Option<&[u8]>) -> Vec<Precedent> {
        let word = words(if element.len() <= NAME_BYTES_MAX { element } else { b"" }).last();
        if word.is_none_or(|word| memchr::memmem::find(&self.names, word).is_none()) {
            return Vec::new();
        }
        let mut rest = &self.names[..];
        let keys =
            std::iter::from_fn(|| rest.split_off_first().and_then(|length| rest.split_off(..usize::from(*length))));
        let named = keys.filter(|key| Some(*key) != queue && names(element, key)).collect_vec();
        let answered = named.into_iter().rev().unique().filter_map(|key| {
            let position = Position::of(key);
            let (_, dot, _) = self.keys.iter().rfind(|(at, ..)| *at == position)?;
            Some(Precedent { key: key.into(), dot: Some(*dot) })
        });
        answered.take(PRECEDENTS_MAX).collect()
    }

    /// The causes of a message. Unless it `is_last` of those under way, they are kept for the rest.
    fn tell(&mut self, own_writes: &OwnWrites, is_last: bool, now: Duration) -> Vec<(Stretch, Dot)> {
        let recent = self.keys.iter().filter(|(.., at)| now < *at + CAUSE_LIFE);
        let last = recent.map(|&(position, dot, _)| ((position, dot.actor), dot)).into_grouping_map().max();
        let mut causes = last.into_iter().map(|((at, _), dot)| (Stretch::from(at..=at), dot)).collect_vec();
        for (first, _) in self.dropped.iter().filter(|(_, at)| now < *at + CAUSE_LIFE) {
            causes.extend(own_writes.last_from(*first));
        }
        if is_last {
            self.keys.drain(..self.keys.len().saturating_sub(KEYS_KEPT));
            self.told_count = self.keys.len();
            self.dropped.clear();
        }
        self.has_told |= !causes.is_empty();
        causes.sort_unstable();
        causes
    }
}

impl Session {
    /// Has a message name the writes that it comes after. Unless it `is_last` of those under way, the rest name them too.
    pub fn add_causes(&mut self, message: &mut Publication, is_last: bool) {
        message.publisher = PublisherId::new(self.id, self.trail.has_told);
        message.causes = self.trail.tell(&self.own_writes, is_last, self.turn_began_at);
    }

    /// Gives a script the connection's earlier writes that its pushes or its programs' arguments name.
    pub fn add_precedents(&self, script: &mut Script) {
        if self.trail.keys.is_empty() || self.trail.names.is_empty() {
            return;
        }
        let of_pushes = script.commands().flat_map(|(command, args)| self.trail.precedents_of_push(command, &args));
        let of_programs = script.programs().flat_map(|it| &it.args).flat_map(|arg| self.trail.named_by(arg, None));
        let earlier = of_pushes.chain(of_programs).unique_by(|it| it.key.clone()).collect_vec();
        script.steps.extend(earlier.into_iter().map(|it| Step::After(it.into())));
    }

    /// Sends the read at hand through the router, if this cell's replica lacks a cause at its keys.
    #[inline]
    pub fn follow_causes(&mut self, positions: &[Position], now: Now) {
        self.is_diverted |= self.lacks_causes(positions, now);
    }

    #[inline]
    pub(super) fn lacks_causes(&self, positions: &[Position], now: Now) -> bool {
        let (causes, replica) = (self.service.forwarder.causes(), &self.service.executor.replica);
        positions.iter().map(|at| Stretch::from(*at..=*at)).any(|key| {
            causes.may_concern(key, now.uptime)
                && self.ahead.mode != ReadMode::Local
                && self.table.is_local(key.start)
                && causes.may_be_lacked_by(&replica.published().knowledge, key, self.id, now.uptime)
        })
    }

    /// Call it when this cell's replica has handed out an element of these keys, or of their tags to a program.
    pub(super) fn note_handed_out(&self, positions: &[Position], is_program: bool, now: Now) {
        self.service.forwarder.causes().note_taker(self.id, (positions, is_program), now.uptime);
    }

    /// Whether the command could add an element here, before another part of its split tag has run an earlier write of the pipeline.
    /// The router keeps those in order.
    #[inline]
    pub(super) fn could_pass_its_job(&self, command: &Command, args: &[&[u8]]) -> bool {
        let is_split = |at: Position| self.table.is_local(at) && self.table.splits_tag_of(at);
        !self.is_settled() && enqueues(command) && command.keys(args).iter().any(|key| is_split(Position::of(key)))
    }
}
