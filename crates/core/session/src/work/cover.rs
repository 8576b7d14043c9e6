//! Whether a key shows what a session has seen elsewhere.

use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Span, Vector};
use cellmesh_forward::{Cause, Origin, is_one_key};
use cellmesh_map::{Range, Stretch};
use cellmesh_replica::Lsn;
use itertools::Itertools;

use super::{Executor, Ran, Stop};

impl Executor {
    /// Has saved writes sent at once to the homes of a stretch, and to a cell that asks about it.
    pub fn hurry_range(&self, stretch: Stretch, asker: &CellId) {
        let view = self.view.load();
        let members = view.map.iter().flat_map(|map| map.ranges_in(stretch)).flat_map(Range::members);
        let cells = members.filter(|member| member.home || member.cell == *asker).map(|member| &member.cell);
        cells.filter(|cell| **cell != self.cell).unique().for_each(|cell| self.host.hurry_to(cell));
    }

    /// Answers [`Work::Has`](super::Work::Has). The session's later requests then show these writes too.
    pub(super) fn has_whole(&self, writes: &Vector, positions: &[Position]) -> Result<Ran, Stop> {
        let (view, mut lsn, mut has_all) = (self.view.load(), Lsn::default(), true);
        for &at in positions {
            if !view.serves(at) {
                return Err(Stop::NotServed);
            }
            let span = Border::around(at..=at);
            let (known, known_at) = self.replica.latest(&span);
            has_all &= known.covers(&span, writes) && !writes.dots().any(|it| self.replica.has_lost_payload_of(at, it));
            lsn = lsn.max(known_at);
        }
        Ok(Ran::value(&has_all, lsn, positions))
    }

    /// What may have been written before the elements that these writes added to a queue, or before any of its elements.
    ///
    /// A field cell runs its clients' writes itself, so its backlog concerns only its own elements.
    pub(super) fn origin_of(&self, queue: Position, pushes: Option<&Vector>) -> Origin {
        let (view, part) = (self.view.load(), self.table.load().tag_around(queue).span());
        let known = self.knowledge_shown(&part);
        let shown = known.most(&Border::around(queue..=queue));
        let cores = || view.map.iter().flat_map(|map| map.cells()).filter(|cell| cell.is_core());
        let is_core = |dot: &Dot| cores().any(|cell| dot.actor.is_of(cell.name()));
        let (of_core, of_field): (Vec<_>, Vec<_>) = pushes.unwrap_or(&shown).dots().partition(is_core);
        let until_push = |dot: Dot| {
            let is_same_cell =
                |push: &&Dot| [dot.actor.name_bits(), dot.actor.other_name_bits()].contains(&push.actor.name_bits());
            let last =
                |push: &Dot| if push.actor == dot.actor { push.sequence.min(dot.sequence) } else { dot.sequence };
            Some(Dot { sequence: of_field.iter().filter(is_same_cell).map(last).max()?, ..dot })
        };
        let (least, of_field_cells) = (known.least(&part), Vector::from_iter(shown.dots().filter_map(until_push)));
        let mut ahead = of_field_cells.lacked_by(&least);
        if !of_core.is_empty() {
            // A home runs a push once it has heard that the earlier writes are to other keys, and the queue then shows no trace of them.
            let announced = if self.is_field() { Vector::default() } else { self.ahead.goal(&part).most(&part) };
            ahead = ahead.join(&shown.join(&announced).beyond(&least).filter(is_core).collect());
        }
        Origin { queue, ahead, of_field_cells, is_of_core: !of_core.is_empty() }
    }

    /// The writes that these keys show, over those of their hash tags that lack them. A backlog comes key by key.
    fn ahead_of_tags(&self, positions: &[Position]) -> Knowledge {
        let (table, mut lacked) = (self.table.load(), Knowledge::default());
        for (tag, positions) in &positions.iter().chunk_by(|at| table.tag_around(**at).span()) {
            let known = self.knowledge_shown(&tag);
            let shown = positions.fold(Vector::default(), |all, at| all.join(&known.most(&Border::around(*at..=*at))));
            lacked.raise(&tag, &shown.lacked_by(&known.least(&tag)));
        }
        lacked
    }

    /// Those writes of some causes that may still come, after a wait of this length.
    pub fn awaited_of(&self, causes: &[Cause], waited: Duration) -> Knowledge {
        let mut awaited = Knowledge::default();
        for Cause { writes, expected_ms } in causes {
            match waited < Duration::from_millis((*expected_ms).into()) {
                true => awaited.join(writes),
                false => writes.iter().for_each(|(span, _)| awaited.join(&writes.meet(&self.ahead.goal(span)))),
            }
        }
        awaited
    }

    /// Whether the keys that a program has found show what the named ones do. If not, they are fetched if they can be.
    pub fn poll_found(&self, (named, found): (&[Position], &[Blob]), reader: u64, waker: &Waker, now: Now) -> bool {
        let (ahead, causes) = (self.ahead_of_tags(named), &self.causes_of_found_keys);
        ahead.is_empty() || {
            // The ranges of a split tag sync apart, so under steady writes one is always ahead of another.
            let view = self.view.load();
            let ranges = view.map.iter().flat_map(|map| named.iter().map(|at| map.range_at(*at).span()));
            causes.add_guess(&ahead.over(&ranges.take(1).collect_vec()), &self.table.load(), now.uptime);
            let lacked = causes.guesses_lacked_by(&Knowledge::default(), &Vec::from_iter(ahead.spans()), now.uptime);
            let need = ahead.meet(&self.awaited_of(&lacked, Duration::ZERO));
            found.iter().filter(|key| !self.poll_cover(key, &need, reader, waker, now)).count() == 0
        }
    }

    /// Whether the need is covered at every key of a span. Where it names single keys, those are fetched.
    pub fn poll_cover_span(&self, span: &Span, need: &Knowledge, reader: u64, waker: &Waker, now: Now) -> bool {
        let (known, need) = (self.replica.latest(span).0, need.within(span));
        let lacking = known.gains(&need).filter(|(piece, ..)| match &piece.start {
            Border::At { key, .. } if is_one_key(piece) => !self.poll_cover(key, &need, reader, waker, now),
            _ => true,
        });
        lacking.count() == 0
    }

    /// Whether the replica and what it has read ahead cover the need at this key. If not, it is fetched if it can be.
    pub fn poll_cover(&self, key: &[u8], need: &Knowledge, reader: u64, waker: &Waker, now: Now) -> bool {
        let position = Position::of(key);
        if !need.has_any_at(position) {
            return true;
        }
        // What is published mostly has it, and takes no lock that merges hold. A position's span takes no allocation.
        let (published, around) = (self.replica.published().knowledge, Border::around(position..=position));
        if need.even_over(&around).is_some_and(|need| published.covers(&around, need)) {
            return true;
        }
        let span = Border::around_key(position, key);
        let need = need.within(&span);
        if published.covers_all(&need) {
            return true;
        }
        let (fetched, known) = (self.ahead.knowledge_of(key).least(&span), self.replica.latest(&span).0);
        // A held request asks again and again, and mostly the first write that it lacks settles that.
        let is_covered = known.gains(&need).all(|(_, has, needs)| {
            let mut entry = fetched.entries();
            needs.beyond(has).all(|dot| entry(dot.actor) >= dot.sequence)
        });
        // A fetch may also show that the key has not changed.
        let seen = || need.iter().fold(Vector::default(), |all, (_, vector)| all.join(vector));
        is_covered || self.ahead.poll_cover(key, &seen(), reader, waker, now).is_ready()
    }
}
