//! Holds a cell up inside a write, with its keys locked and its leases checked, while the world goes on.
//!
//! That turn runs on a thread of its own. Only one thread runs at a time, so a seed still replays exactly. If another task of the
//! cell needs the locked keys, the write ends there and then.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Spot};
use cellmesh_crdt::{Now, probe};
use cellmesh_session::{Connection, Home, OwnHome};
use parking_lot::Mutex;

use crate::driver::Task;
use crate::world::World;

/// What runs writes, while it is away from its cell.
pub(crate) enum Runner {
    /// With its peer and its connection.
    Home(usize, u64, Box<Home>),
    OwnHome(Box<OwnHome>),
    /// With its socket's index, and what it is to read.
    Socket(usize, Box<Connection>, Vec<u8>),
}

pub(crate) struct Holdup {
    cell: usize,
    /// For how long the whole cell stands still, and for how much longer the write does.
    pause: Duration,
    stall: Duration,
    turn: Option<Turn>,
}

struct Turn {
    task: Task,
    /// That of its link, if it has one.
    connection: Option<u64>,
    ends_at: Duration,
    leash: Arc<Mutex<Leash>>,
    thread: JoinHandle<(Runner, Vec<&'static str>)>,
    /// What its link has brought meanwhile.
    asks: Vec<(Vec<u8>, Now)>,
}

struct Leash {
    go: Sender<()>,
    stopped: Receiver<()>,
    has_unlocked: bool,
}

impl Leash {
    /// Lets the write run until its keys are free.
    fn unlock(&mut self) {
        if !std::mem::replace(&mut self.has_unlocked, true) && self.go.send(()).is_ok() {
            _ = self.stopped.recv();
        }
    }
}

impl World {
    /// Freezes a cell for `pause` inside the next write of a client, and holds that write for `stall` more, as a slow read does.
    /// It does nothing without the `planted` feature.
    pub fn hold_up_next_write(&mut self, cell: usize, pause: Duration, stall: Duration) {
        self.end_holdup();
        self.holdup = Some(Holdup { cell, pause, stall, turn: None });
    }

    /// Whether a write is held up at this cell.
    pub fn is_held_up(&self, cell: usize) -> bool {
        self.held_turn(cell).is_some()
    }

    fn held_turn(&self, cell: usize) -> Option<&Turn> {
        self.holdup.as_ref().filter(|it| it.cell == cell)?.turn.as_ref()
    }

    /// When a task can run, if it has to wait for the held write. Those that go over all keys would soon meet its lock.
    pub(crate) fn held_until(&self, cell: usize, task: Task) -> Option<Duration> {
        let turn = self.held_turn(cell)?;
        let is_same = task == turn.task && turn.connection == self.connection_of(cell, task);
        let is_broad = matches!(task, Task::Receive(_) | Task::WriteBack | Task::MergeStaged | Task::Fill(..));
        (is_same || is_broad).then_some(turn.ends_at)
    }

    fn connection_of(&self, cell: usize, task: Task) -> Option<u64> {
        if let Task::Home(peer) = task { Some(self.cells[cell].ends.get(&peer)?.connection) } else { None }
    }

    /// Keeps a message of asks if their home is held up, and returns whether it has.
    pub(crate) fn keep_asks(&mut self, cell: usize, peer: usize, message: &[u8]) -> bool {
        let (is_kept, now) = (self.held_until(cell, Task::Home(peer)).is_some(), self.clock(cell));
        let turn = self.holdup.as_mut().and_then(|it| it.turn.as_mut()).filter(|_| is_kept);
        turn.into_iter().for_each(|turn| turn.asks.push((message.to_vec(), now)));
        is_kept
    }

    /// Gives a task a turn ahead of its usual one, if a write is to be held up. Returns whether one is.
    pub(crate) fn try_holding_up(&mut self, cell: usize, task: Task) -> bool {
        let is_wanted = self.holdup.as_ref().is_some_and(|it| it.cell == cell && it.turn.is_none());
        let Some(mut runner) = is_wanted.then(|| self.take_runner(cell, task)).flatten() else { return false };
        let (now, waker, bug) = (self.clock(cell), self.cells[cell].surroundings.waker(task), planted::planted());
        let ((go, may_go), (stop, stopped)) = (channel(), channel());
        let follow_writes = crate::versions::follower();
        let thread = std::thread::spawn(move || {
            follow_writes();
            let mut stops = [Spot::InWrite, Spot::Unlocked].into_iter().peekable();
            planted::plant(bug);
            planted::watch(Some(Box::new(move |spot| {
                if stops.next_if_eq(&spot).is_some() && stop.send(()).is_ok() {
                    _ = may_go.recv();
                }
            })));
            match &mut runner {
                Runner::Home(.., home) => _ = home.poll(&waker, now),
                Runner::OwnHome(home) => _ = home.poll(&waker, now),
                Runner::Socket(_, connection, input) => _ = connection.poll(input, &waker, now),
            }
            planted::watch(None);
            (runner, planted::take_probes().into_keys().collect())
        });
        if stopped.recv().is_err() {
            self.put_back(cell, thread, Vec::new());
            return false;
        }
        probe!("sim: a write is held up");
        let leash = Arc::new(Mutex::new(Leash { go, stopped, has_unlocked: false }));
        let (watched, connection) = (leash.clone(), self.connection_of(cell, task));
        planted::watch(Some(Box::new(move |spot| _ = (spot == Spot::Blocked).then(|| watched.lock().unlock()))));
        let Holdup { pause, stall, turn, .. } = self.holdup.as_mut().expect("one is wanted");
        let (pause, ends_at) = (*pause, self.now + *pause + *stall);
        *turn = Some(Turn { task, connection, ends_at, leash, thread, asks: Vec::new() });
        self.trace(format_args!("{} is held up in {task:?} until {ends_at:?}", self.cells[cell].spec.name));
        if !pause.is_zero() {
            self.pause(cell, pause);
        }
        self.run_at(cell, task, ends_at);
        true
    }

    fn take_runner(&mut self, cell: usize, task: Task) -> Option<Runner> {
        let service = self.cells[cell].service.clone();
        Some(match task {
            Task::Home(peer) => {
                let idle = Home::new(service, self.cells[peer].spec.name.clone(), self.cells[peer].spec.tier);
                let end = self.process(cell).ends.get_mut(&peer)?;
                Runner::Home(peer, end.connection, std::mem::replace(&mut end.home, idle).into())
            }
            Task::OwnHome => {
                Runner::OwnHome(std::mem::replace(&mut self.process(cell).own_home, OwnHome::new(service)).into())
            }
            Task::Socket(index) => {
                let socket = Some(&mut self.process(cell).sockets[index]).filter(|it| !it.connection.is_finished())?;
                let input = socket.take_input();
                let idle = Connection::new(service, String::new());
                Runner::Socket(index, std::mem::replace(&mut socket.connection, idle).into(), input)
            }
            _ => return None,
        })
    }

    fn put_back(&mut self, cell: usize, thread: JoinHandle<(Runner, Vec<&'static str>)>, asks: Vec<(Vec<u8>, Now)>) {
        let (runner, probes) = thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        probes.into_iter().for_each(planted::count);
        let process = self.process(cell);
        match runner {
            Runner::Home(peer, connection, home) => {
                if let Some(end) = process.ends.get_mut(&peer).filter(|end| end.connection == connection) {
                    end.home = *home;
                    asks.iter().for_each(|(asks, at)| end.home.handle_asks(asks, *at).expect("they are well formed"));
                }
            }
            Runner::OwnHome(home) => process.own_home = *home,
            Runner::Socket(index, connection, _) => process.sockets[index].connection = *connection,
        }
    }

    /// Moves the held thread's clock on, and ends its turn if that is due. Call it whenever time has passed.
    #[inline]
    pub(crate) fn follow_holdup(&mut self) {
        let Some(Holdup { cell, turn: Some(turn), .. }) = &self.holdup else { return };
        let (process, now) = (&*self.cells[*cell], self.clock(*cell));
        *process.surroundings.present.lock() = now.uptime;
        if process.paused_until <= self.now {
            // That stands for what the cell's other threads write and merge meanwhile.
            process.replica.pass_time(now.unix_ms, now);
        }
        if self.now >= turn.ends_at || turn.leash.lock().has_unlocked {
            self.end_holdup();
        }
    }

    /// Lets the write that is held up go on at once, or holds none up after all.
    pub fn end_holdup(&mut self) {
        let Some(Holdup { cell, turn: Some(turn), .. }) = self.holdup.take() else { return };
        planted::watch(None);
        drop(turn.leash);
        self.put_back(cell, turn.thread, turn.asks);
        self.run_soon(cell, turn.task);
        self.follow_replica(cell);
    }
}
