//! Clients, and the check of what they are told.
//!
//! They share a few counters. The n-th increment of a counter adds 4 to the n-th power, so the digits of any value show
//! exactly which increments it holds, and one that counted twice shows as a digit above 1.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_session::Connection;
use cellmesh_types::testing::show;
use itertools::Itertools;

use crate::driver::Task;
use crate::world::World;

const COUNTERS: usize = 4;
const INCREMENTS_MAX: u32 = 31;
const SESSIONS_PER_CELL: usize = 2;
/// Two runs of a token that are further apart are separate uses of it.
const TOKEN_LIFE: Duration = Duration::from_hours(7 * 24);

/// A set of one counter's increments, which is also their sum.
type Increments = u64;

#[derive(Clone, Copy, Debug, Default)]
pub struct Request {
    counter: usize,
    /// It is 0 for a read.
    increment: Increments,
    /// Whether it carries a `MESH ONCE` token, and whether that has been sent before.
    is_once: bool,
    is_repeat: bool,
    /// When its token was first sent.
    first_sent_at: Duration,
    /// What the cell had answered any of its clients when this was sent.
    answered_before: Increments,
    /// In a transaction, the second counter and its increment.
    second: Option<(usize, Increments)>,
}

impl Request {
    /// One for each counter.
    fn parts(self) -> impl Iterator<Item = Self> {
        let second = self.second.map(|(counter, increment)| Self { counter, increment, answered_before: 0, ..self });
        [self].into_iter().chain(second)
    }
}

pub struct Session {
    connection: Connection,
    /// None for the commands that lead up to an `EXEC`.
    waiting: VecDeque<Option<Request>>,
    seen: [Increments; COUNTERS],
}

#[derive(Clone, Copy, Default)]
struct Counter {
    sent: u32,
    /// Sent, and not refused.
    possible: Increments,
    saved: Increments,
    shown: Increments,
}

impl Counter {
    fn next_increment(&mut self) -> Increments {
        let increment = 1 << (2 * self.sent);
        self.sent += 1;
        self.possible |= increment;
        increment
    }
}

#[derive(Default)]
pub struct Clients {
    counters: [Counter; COUNTERS],
    /// By cell and counter.
    answered: BTreeMap<(usize, usize), Increments>,
    /// By cell: `MESH ONCE` requests with no sure answer yet.
    unsure: BTreeMap<usize, Vec<Request>>,
    /// Every `MESH ONCE` request, with its cell.
    tokens: Vec<(usize, Request)>,
    /// Whether any cell has been out of reach, and whether any disk has been replaced.
    pub had_faults: bool,
    pub had_disk_loss: bool,
    /// When one last was.
    pub disk_lost_at: Option<Duration>,
    /// Whether an old copy of a disk has started in the place of the original.
    pub had_snapshot: bool,
}

impl Session {
    pub fn awaits_sync(&self) -> bool {
        self.connection.awaited_lsn().is_some()
    }
}

impl Clients {
    /// The client of a broken connection knows no more than one that is told `UNCERTAIN`.
    pub fn hang_up(&mut self, cell: usize, session: Session) {
        self.unsure
            .entry(cell)
            .or_default()
            .extend(session.waiting.into_iter().flatten().filter(|request| request.is_once));
    }

    /// After a token's life, a disk that has forgotten it rightly runs it anew.
    fn may_repeat(&self, request: &Request, now: Duration) -> bool {
        self.disk_lost_at < Some(request.first_sent_at) || now <= request.first_sent_at + TOKEN_LIFE
    }

    fn check(&mut self, cell: usize, seen: &mut [Increments], request: Request, reply: &Reply) {
        if request.is_once && reply.is_error() && is_unknown(request, reply) {
            self.unsure.entry(cell).or_default().push(request);
        }
        for (index, part) in request.parts().enumerate() {
            let reply = if let Reply::Array(replies) = reply { &replies[index] } else { reply };
            self.check_part(cell, &mut seen[part.counter], part, reply);
        }
    }

    fn check_part(&mut self, cell: usize, seen: &mut Increments, request: Request, reply: &Reply) {
        let (counter, text) = (&mut self.counters[request.counter], show(reply));
        if reply.is_error() {
            assert!(self.had_disk_loss || !text.contains("lost with a disk"), "{request:?} got {text}, but none was");
            if !is_unknown(request, reply) {
                assert_eq!(counter.shown & request.increment, 0, "{request:?} was applied, and refused with {text}");
                counter.possible &= !request.increment;
            }
            return;
        }
        let value =
            if *reply == Reply::Null { 0 } else { text.parse().unwrap_or_else(|_| panic!("{request:?} got {text}")) };
        let strange = value & !counter.possible;
        assert_eq!(strange, 0, "{request:?} at cell {cell} shows increments {strange:#x} that were doubled or refused");
        // A repeat is given the reply of the first try, however old.
        let pool = if self.had_faults { 0 } else { request.answered_before };
        let missing = (request.increment | if request.is_repeat { 0 } else { *seen | pool }) & !value;
        assert_eq!(missing, 0, "stale read: {request:?} at cell {cell} lacks increments {missing:#x}");
        if request.is_repeat {
            probe!("sim: a repeated token was answered");
        } else {
            *seen |= value;
        }
        counter.shown |= value;
        counter.saved |= request.increment;
        *self.answered.entry((cell, request.counter)).or_default() |= request.increment;
    }
}

/// Whether an error leaves open that the write was applied.
fn is_unknown(request: Request, error: &Reply) -> bool {
    show(error).starts_with("UNCERTAIN") || request.is_repeat
}

impl World {
    fn counter_name(&self, counter: usize) -> String {
        // Beside the run's first keys, so that their moves and holds take these along.
        format!("{}:counter{counter}", self.keys.get(counter * 2).name)
    }

    /// By `which`, one of the cell's sessions reads, increments, increments with a token, or sends a token again.
    pub(crate) fn ask(&mut self, cell: usize, counter: usize, which: usize) {
        let (counter, session, kind) = (counter % COUNTERS, which % SESSIONS_PER_CELL, which / SESSIONS_PER_CELL % 5);
        if self.cells[cell].process.is_none() {
            return;
        }
        let clients = &mut self.clients;
        let answered_before = clients.answered.get(&(cell, counter)).copied().unwrap_or(0);
        let mut request = Request { counter, answered_before, first_sent_at: self.now, ..Request::default() };
        let unsure = clients.unsure.get_mut(&cell).filter(|_| kind >= 3).and_then(Vec::pop);
        // A cell that has lost its disk may run a saved one again.
        let is_saved =
            |(at, it): &&(usize, Request)| *at == cell && clients.counters[it.counter].saved & it.increment != 0;
        let saved = clients.tokens.iter().rfind(is_saved).filter(|_| kind == 4 && clients.had_disk_loss);
        let earlier = unsure.or(saved.map(|(_, request)| *request)).filter(|it| clients.may_repeat(it, self.now));
        let state = &mut clients.counters[counter];
        if let Some(earlier) = earlier {
            request = Request { is_repeat: true, ..earlier };
        } else if matches!(kind, 1..=3) && state.sent < INCREMENTS_MAX {
            request = Request { increment: state.next_increment(), is_once: kind > 1, ..request };
            clients.tokens.extend(request.is_once.then_some((cell, request)));
        }
        self.send_request(cell, session, request);
    }

    /// One of the cell's sessions increments two counters in a transaction with a token.
    pub(crate) fn transact(&mut self, cell: usize, counter: usize, which: usize) {
        let (counter, other) = (counter % COUNTERS, (counter + 1 + which % (COUNTERS - 1)) % COUNTERS);
        let counters = &mut self.clients.counters;
        if self.cells[cell].process.is_some() && counters[counter].sent.max(counters[other].sent) < INCREMENTS_MAX {
            let (increment, second) = (counters[counter].next_increment(), counters[other].next_increment());
            let (second, first_sent_at) = (Some((other, second)), self.now);
            let request = Request { counter, increment, is_once: true, first_sent_at, second, ..Request::default() };
            self.clients.tokens.push((cell, request));
            self.send_request(cell, which % SESSIONS_PER_CELL, request);
        }
    }

    /// Once the replicas agree, no lost disk can make a repeat count twice.
    pub(crate) fn repeat_every_token(&mut self) {
        for (cell, request) in std::mem::take(&mut self.clients.tokens) {
            let is_possible = self.clients.counters[request.counter].possible & request.increment != 0;
            if is_possible && self.clients.may_repeat(&request, self.now) {
                self.send_request(cell, SESSIONS_PER_CELL + 1, Request { is_repeat: true, ..request });
            }
        }
    }

    fn send_request(&mut self, cell: usize, session: usize, request: Request) {
        let (key, amount) = (self.counter_name(request.counter), request.increment);
        let increment = |part: Request| format!("INCRBY {} {}", self.counter_name(part.counter), part.increment);
        let line = match (amount, request.is_once, request.second) {
            (0, ..) => format!("GET {key}"),
            (_, false, _) => increment(request),
            (_, true, None) => format!("MESH ONCE {key}:{amount} {}", increment(request)),
            (_, true, Some(_)) => {
                let queued = ["MULTI".to_owned()].into_iter().chain(request.parts().map(increment)).collect_vec();
                queued.iter().for_each(|line| self.send_line(cell, session, line, None));
                format!("MESH ONCE {key}:{amount} EXEC")
            }
        };
        self.send_line(cell, session, &line, Some(request));
    }

    fn send_line(&mut self, cell: usize, session: usize, line: &str, request: Option<Request>) {
        self.trace(format_args!("{} session {session} sends {line}", self.cells[cell].spec.name));
        let process = self.process(cell);
        let open = process.sessions.entry(session).or_insert_with(|| Session {
            connection: Connection::new(process.service.clone(), String::new()),
            waiting: VecDeque::new(),
            seen: [0; COUNTERS],
        });
        open.waiting.push_back(request);
        write_request(&line.split(' ').collect_vec(), process.inputs.entry(session).or_default());
        self.run_soon(cell, Task::Session(session));
    }

    pub(crate) fn poll_session(&mut self, cell: usize, index: usize) {
        let now = self.cells[cell].now(self.now);
        let process = self.process(cell);
        let Some(mut session) = process.sessions.remove(&index) else { return };
        let input = process.inputs.remove(&index).unwrap_or_default();
        let mut again = session.connection.poll(&input, &process.surroundings.waker(Task::Session(index)), now);
        while let Some((reply, length)) = parse_reply(session.connection.output()).expect("replies are well formed") {
            if session.connection.sent(length) {
                again = Some(now.uptime);
            }
            self.trace(format_args!("{} session {index} gets {}", self.cells[cell].spec.name, show(&reply)));
            self.note(show(&reply));
            if let Some(request) = session.waiting.pop_front().expect("a reply has its request") {
                self.clients.check(cell, &mut session.seen, request, &reply);
            }
        }
        if session.connection.is_finished() {
            assert!(self.clients.had_faults, "a session was ended though every cell was in reach");
            // A stock client sends these again, so they must never run.
            for request in session.waiting.into_iter().flatten() {
                self.clients.check(cell, &mut session.seen, request, &Reply::error("BEHIND the connection closed"));
            }
            return;
        }
        self.process(cell).sessions.insert(index, session);
        self.run_again(cell, Task::Session(index), again);
    }

    /// Has a new session at every cell read every counter.
    pub(crate) fn ask_everywhere(&mut self) {
        for (cell, counter) in (0..self.cells.len()).cartesian_product(0..COUNTERS) {
            self.send_request(cell, SESSIONS_PER_CELL, Request { counter, ..Request::default() });
        }
    }

    /// Every request has had its answer, and the last sessions have all read all that was saved or ever shown.
    pub(crate) fn check_last_answers(&self) {
        let sessions = self.cells.iter().flat_map(|cell| &cell.process).map(|process| &process.sessions).collect_vec();
        let unanswered = sessions.iter().flat_map(|sessions| sessions.values()).flat_map(|session| &session.waiting);
        assert_eq!(unanswered.map(|request| format!("{request:?}")).join(", "), "", "requests were never answered");
        let read = sessions.iter().map(|sessions| sessions[&SESSIONS_PER_CELL].seen).collect_vec();
        assert!(read.iter().all_equal(), "the cells' last answers differ: {read:x?}");
        for (counter, read) in self.clients.counters.iter().zip(read[0]).filter(|_| !self.clients.had_disk_loss) {
            assert_eq!((counter.saved | counter.shown) & !read, 0, "increments that clients were told of are lost");
        }
    }
}
