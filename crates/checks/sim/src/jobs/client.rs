//! One producer or worker, which connects again whenever its connection has ended.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_replica::memory::Fault;
use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_session::Connection;
use cellmesh_types::testing::show;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::ledger::{Ledger, Push};
use crate::World;
use crate::generate::Random;

pub(super) const LARGE_JOB_BYTES: usize = 4000;
/// A client that closes its side sooner after its request counts as still reading.
const QUIET_TIME: Duration = Duration::from_millis(100);
/// A cell that works has saved by then that a pop has given nothing.
const SAVING_TIME: Duration = Duration::from_secs(2);
/// A pop that waits looks again after a lost answer. So its cell may die with that look, and with the unsaved end of the one before.
const LOOKS: usize = 2;
const COUNT_MAX: usize = 4;

const LIST_POPS: [&str; 6] = [
    "LPOP KEY",
    "RPOP KEY COUNT",
    "LMPOP 1 KEY LEFT count COUNT",
    "BLPOP KEY 0",
    "BRPOP KEY 1",
    "BLMPOP 2 1 KEY RIGHT count COUNT",
];
const RANKED_POPS: [&str; 6] = [
    "ZPOPMIN KEY",
    "ZPOPMAX KEY COUNT",
    "ZMPOP 1 KEY MIN count COUNT",
    "BZPOPMIN KEY 0",
    "BZPOPMAX KEY 1",
    "BZMPOP 2 1 KEY MAX count COUNT",
];

enum Request {
    Push(usize),
    /// With the most elements that one look takes, and the looks that may be unsettled at once.
    Pop(usize, usize),
}

struct Line {
    connection: Connection,
    /// What the cell has yet to read, and the start of a reply.
    unread: Vec<u8>,
    received: Vec<u8>,
    sent_at: Duration,
    /// What the client reads at each look.
    read_bytes_max: usize,
    has_left: bool,
}

pub(super) struct Client {
    cell: usize,
    pub queue: usize,
    is_producer: bool,
    /// The run of its cell that it has last used.
    run: Option<u64>,
    line: Option<Line>,
    awaited: VecDeque<Request>,
    /// The counts of the pops whose ends its cell may not have saved yet, each with how long that cell has worked since.
    unsaved: Vec<(usize, Duration)>,
    /// Whether its cell may have run the awaited pops by itself, as a field cell. Those that wait then have no pledge.
    may_lack_pledge: bool,
}

impl Client {
    pub fn new(cell: usize, queue: usize, is_producer: bool) -> Self {
        let (run, line, awaited, unsaved, may_lack_pledge) = Default::default();
        Self { cell, queue, is_producer, run, line, awaited, unsaved, may_lack_pledge }
    }

    pub fn look(&mut self, world: &mut World, ledger: &mut Ledger, random: &mut Random) {
        let run = world.cells[self.cell].process.as_ref().map(|process| process.run);
        if std::mem::replace(&mut self.run, run) != run {
            self.leave(world, ledger);
            ledger.excused_losses += self.unsaved.drain(..).map(|(count, _)| count).sum::<usize>();
        }
        let Some(process) = world.awake(self.cell) else { return };
        if world.cells[self.cell].fault == Fault::None {
            self.unsaved.iter_mut().for_each(|(_, time)| *time += super::LOOK_GAP);
            self.unsaved.retain(|(_, time)| *time < SAVING_TIME);
        }
        if self.awaited.is_empty() && random.random_ratio(1, if self.is_producer { 25 } else { 50 }) {
            let line = self.line.get_or_insert_with(|| Line {
                connection: Connection::new(process.service.clone(), String::new()),
                unread: Vec::new(),
                received: Vec::new(),
                sent_at: world.now,
                read_bytes_max: [usize::MAX, usize::MAX, 200, 3][random.random_range(0..4)],
                has_left: false,
            });
            line.sent_at = world.now;
            for _ in 0..random.random_range(1..=3) {
                let (text, request) = if self.is_producer { push(ledger, random) } else { pop(ledger, random) };
                write_request(&Vec::from_iter(text.split(' ')), &mut line.unread);
                self.awaited.push_back(request);
            }
        }
        self.follow_map(world, ledger);
        self.poll(world, ledger, random);
    }

    /// A field cell that holds the queue pops by itself.
    fn follow_map(&mut self, world: &World, ledger: &mut Ledger) {
        let (cell, position) = (&world.cells[self.cell], Position::of(ledger.name.as_bytes()));
        if self.is_producer || self.awaited.is_empty() {
            self.may_lack_pledge = false;
        } else if !cell.is_core() && cell.view().serves(position) {
            (self.may_lack_pledge, ledger.may_have_two_winners) = (true, true);
        }
    }

    fn poll(&mut self, world: &mut World, ledger: &mut Ledger, random: &mut Random) {
        let Some(line) = &mut self.line else { return };
        let quiet_time = world.now - line.sent_at;
        if !self.is_producer && !self.awaited.is_empty() && !line.has_left && random.random_ratio(1, 60) {
            line.has_left = true;
            // A client that closes with a part of a reply unread resets its socket.
            match line.received.is_empty() && quiet_time >= QUIET_TIME {
                true => line.connection.handle_hang_up(quiet_time),
                false => line.connection.handle_break(),
            }
        }
        let input = if line.connection.wants_input() { std::mem::take(&mut line.unread) } else { Vec::new() };
        line.connection.poll(&input, Waker::noop(), world.clock(self.cell));
        let output = line.connection.output();
        let count = if line.has_left { output.len() } else { output.len().min(line.read_bytes_max) };
        line.received.extend_from_slice(if line.has_left { &[] } else { &output[..count] });
        line.connection.sent(count);
        let (mut replies, is_finished) = (Vec::new(), line.connection.is_finished());
        while let Some((reply, length)) = parse_reply(&line.received).expect("replies are well formed") {
            line.received.drain(..length);
            replies.push(reply);
        }
        for reply in replies {
            world.trace(format_args!("{} at cell {}: {:.100}", ledger.name, self.cell, show(&reply).replace('x', "")));
            self.end_request(Some(&reply), ledger);
        }
        if is_finished {
            self.leave(world, ledger);
        }
        world.follow_replica(self.cell);
    }

    fn end_request(&mut self, reply: Option<&Reply>, ledger: &mut Ledger) {
        let error = reply.and_then(|reply| if let Reply::Error(text) = reply { Some(&**text) } else { None });
        // The error for full buffers stands for no one request.
        let is_uncertain =
            reply.is_none() || error.is_some_and(|it| it.starts_with("UNCERTAIN") || it.ends_with("buffers"));
        match self.awaited.pop_front() {
            Some(Request::Push(_)) if is_uncertain => {}
            Some(Request::Push(job)) => {
                ledger.note_push(job, if error.is_some() { Push::Refused } else { Push::Saved })
            }
            Some(Request::Pop(count, looks)) => {
                let has_jobs = reply.is_some_and(|reply| ledger.note_given(&show(reply)));
                error
                    .filter(|it| it.contains("reply is larger"))
                    .inspect(|_| probe!("sim: a pop's reply is too large"));
                if is_uncertain && looks > 1 && self.may_lack_pledge {
                    ledger.excused_losses += count;
                } else {
                    self.unsaved.push((count * (looks - usize::from(has_jobs)), Duration::ZERO));
                }
            }
            None => {}
        }
    }

    /// Drops its connection.
    pub fn leave(&mut self, world: &World, ledger: &mut Ledger) {
        if self.line.take().is_some() && !self.awaited.is_empty() {
            world.trace(format_args!(
                "{} at cell {}: {} replies never come",
                ledger.name,
                self.cell,
                self.awaited.len()
            ));
        }
        while !self.awaited.is_empty() {
            self.end_request(None, ledger);
        }
    }
}

fn push(ledger: &mut Ledger, random: &mut Random) -> (String, Request) {
    let (job, element) = ledger.new_job(if random.random_ratio(1, 10) { LARGE_JOB_BYTES } else { 0 });
    let text = match ledger.is_list() {
        true => format!("{} {} {element}", ["LPUSH", "RPUSH"][job % 2], ledger.name),
        false => format!("ZADD {} {} {element}", ledger.name, job % 7),
    };
    (text, Request::Push(job))
}

fn pop(ledger: &Ledger, random: &mut Random) -> (String, Request) {
    let form = if ledger.is_list() { LIST_POPS } else { RANKED_POPS }.choose(random).copied().expect("there are some");
    let count = if form.contains("COUNT") { random.random_range(1..=COUNT_MAX) } else { 1 };
    let text = form.replace("KEY", ledger.name).replace("COUNT", &count.to_string());
    (text, Request::Pop(count, if form.starts_with('B') { LOOKS } else { 1 }))
}
