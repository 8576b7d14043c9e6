//! A fair lock on stretches of the ring. Holders of spans that do not overlap run side by side.
//!
//! Hundreds of links may have frames for one span, and a thread that waited for it could serve none of the others. So a link first
//! asks for a [`SpanTurn`], and is woken when that has come. Turns hold back only other turns, and safety rests on the lock alone.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Border, Span};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Replica;

#[derive(Default)]
struct Queue {
    /// Holders and waiters in order of arrival, each with its ticket.
    spans: Vec<(u64, Span)>,
    /// In the order in which they come.
    turns: Vec<Place>,
    tickets: u64,
}

struct Place {
    ticket: u64,
    span: Span,
    is_backlog: bool,
    /// None once the turn has come.
    waker: Option<Waker>,
}

fn overlap(one: &Span, other: &Span) -> bool {
    one.start < other.end && other.start < one.end
}

impl Queue {
    fn is_locked_before(&self, ticket: u64, span: &Span) -> bool {
        self.spans.iter().any(|(earlier, held)| *earlier < ticket && overlap(held, span))
    }

    /// Whether anything is in the way of a turn with so many before it.
    fn holds_back(&self, index: usize, ticket: u64, span: &Span) -> bool {
        let mut ahead = self.turns.iter().enumerate().filter(|(at, other)| *at < index || other.waker.is_none());
        ahead.any(|(_, other)| overlap(&other.span, span)) || self.is_locked_before(ticket, span)
    }
}

/// Wakes those whose turn has come, once the queue is unlocked.
fn pass_on(mut queue: MutexGuard<Queue>) {
    let mut wakers = Vec::new();
    for index in 0..queue.turns.len() {
        let Place { ticket, span, waker, .. } = &queue.turns[index];
        if waker.is_some() && !queue.holds_back(index, *ticket, span) {
            wakers.extend(queue.turns[index].waker.take());
        }
    }
    drop(queue);
    wakers.into_iter().for_each(Waker::wake);
}

#[derive(Default)]
pub(crate) struct SpanLock {
    queue: Arc<Mutex<Queue>>,
    released: Condvar,
}

impl SpanLock {
    /// Waits for all who came earlier with an overlapping span.
    pub fn lock(&self, span: &Span) -> SpanGuard<'_> {
        let mut queue = self.queue.lock();
        queue.tickets += 1;
        let ticket = queue.tickets;
        queue.spans.push((ticket, span.clone()));
        self.released.wait_while(&mut queue, |queue| queue.is_locked_before(ticket, span));
        SpanGuard { lock: self, ticket }
    }

    fn ask_for_turn(&self, span: Span, is_backlog: bool, waker: &Waker) -> SpanTurn {
        let mut queue = self.queue.lock();
        queue.tickets += 1;
        let ticket = queue.tickets;
        let waker = queue.holds_back(queue.turns.len(), ticket, &span).then(|| waker.clone());
        queue.turns.push(Place { ticket, span: span.clone(), is_backlog, waker });
        SpanTurn { queue: self.queue.clone(), ticket, span }
    }
}

pub(crate) struct SpanGuard<'a> {
    lock: &'a SpanLock,
    ticket: u64,
}

impl Drop for SpanGuard<'_> {
    fn drop(&mut self) {
        let mut queue = self.lock.queue.lock();
        queue.spans.retain(|(ticket, _)| *ticket != self.ticket);
        self.lock.released.notify_all();
        pass_on(queue);
    }
}

/// A link's place in the line for merging into a span. Dropping it lets the next one in.
pub struct SpanTurn {
    queue: Arc<Mutex<Queue>>,
    ticket: u64,
    span: Span,
}

impl Replica {
    /// Joins the line for merging a frame over this span. The waker is called when the turn comes, unless it has at once.
    ///
    /// New writes wait for at most one backlog's turn, and the first backlog only for the new writes that were there before.
    pub fn ask_for_turn(&self, span: &Span, is_backlog: bool, waker: &Waker) -> SpanTurn {
        self.span_lock.ask_for_turn(Border::around_cut_keys(span), is_backlog, waker)
    }
}

impl SpanTurn {
    /// Whether no other link merges into the span until this is dropped.
    pub fn has_come(&self) -> bool {
        self.queue.lock().turns.iter().any(|place| place.ticket == self.ticket && place.waker.is_none())
    }

    /// Whether it is for all of this span.
    pub fn covers(&self, span: &Span) -> bool {
        self.span.start <= span.start && span.end <= self.span.end
    }

    /// Whether it is for any of this span.
    pub fn touches(&self, span: &Span) -> bool {
        overlap(&self.span, &Border::around_cut_keys(span))
    }
}

impl Drop for SpanTurn {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        let index = queue.turns.iter().position(|place| place.ticket == self.ticket).expect("only this removes it");
        let ended = queue.turns.remove(index);
        if ended.is_backlog && ended.waker.is_none() {
            let is_next = |place: &mut Place| place.is_backlog && overlap(&place.span, &ended.span);
            let backlogs = Vec::from_iter(queue.turns.extract_if(.., is_next));
            queue.turns.extend(backlogs);
        }
        pass_on(queue);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};
    use std::task::Wake;

    use cellmesh_crdt::Position;

    use super::*;

    struct Named(char, Sender<char>);

    impl Wake for Named {
        fn wake(self: Arc<Self>) {
            self.1.send(self.0).unwrap();
        }
    }

    fn span(start: u64, end: u64) -> Span {
        Border::before(Position(start))..Border::before(Position(end))
    }

    #[test]
    fn new_writes_and_backlogs_take_a_span_in_turn() {
        let (lock, (tell, woken)) = (SpanLock::default(), channel());
        let ask = |name: char| {
            let waker = Arc::new(Named(name, tell.clone())).into();
            (name, lock.ask_for_turn(span(0, 9), name.is_uppercase(), &waker))
        };
        let mut turns = Vec::from_iter("ABCab".chars().map(ask));
        let mut order = String::from("A");
        for later in ["", "c", "", "d", "", ""] {
            turns.extend(later.chars().map(ask));
            let come = Vec::from_iter(turns.extract_if(.., |(_, turn)| turn.has_come()));
            assert_eq!(come.len(), 1);
            drop(come);
            order.extend(woken.try_iter());
        }
        assert_eq!(order, "AabBcdC");
    }

    #[test]
    fn a_turn_waits_for_an_earlier_holder_and_holds_back_no_later_one() {
        let (lock, (tell, woken)) = (SpanLock::default(), channel());
        let (held, waker) = (lock.lock(&span(0, 5)), Arc::new(Named('a', tell)).into());
        let turns = [span(4, 7), span(7, 9)].map(|span| lock.ask_for_turn(span, false, &waker));
        assert_eq!(turns.each_ref().map(SpanTurn::has_come), [false, true]);
        let _later = lock.lock(&span(6, 9));
        drop(held);
        assert_eq!((turns[0].has_come(), woken.try_iter().count()), (true, 1));
    }
}
