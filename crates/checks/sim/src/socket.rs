//! A client's connection that its cell polls as the server does. Whoever has opened it judges the replies.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_session::{Connection, Entrance};

use crate::driver::Task;
use crate::world::World;

pub(crate) struct Socket {
    pub connection: Connection,
    /// What the cell has yet to read, and the start of a reply.
    unread: Vec<u8>,
    received: Vec<u8>,
    /// Each with the time at which it came.
    replies: VecDeque<(Duration, Reply)>,
}

/// Names a socket. It ends with its cell's run.
#[derive(Clone, Copy, Debug)]
pub struct SocketId {
    pub(crate) cell: usize,
    run: u64,
    index: usize,
}

impl Socket {
    pub fn take_input(&mut self) -> Vec<u8> {
        if self.connection.wants_input() { std::mem::take(&mut self.unread) } else { Vec::new() }
    }

    pub fn awaits_sync(&self) -> bool {
        self.connection.awaited_lsn().is_some()
    }
}

impl World {
    /// Connects to a cell that runs.
    pub fn open_socket(&mut self, cell: usize) -> SocketId {
        let process = self.process(cell);
        let connection = Connection::new(process.service.clone(), String::new());
        process.sockets.push(Socket { connection, unread: Vec::new(), received: Vec::new(), replies: VecDeque::new() });
        SocketId { cell, run: process.run, index: process.sockets.len() - 1 }
    }

    /// The same through its cluster port.
    pub fn open_cluster_socket(&mut self, cell: usize) -> SocketId {
        let (id, process) = (self.open_socket(cell), self.process(cell));
        let connection = Connection::new(process.service.clone(), String::new());
        process.sockets[id.index].connection = connection.through(Entrance::Cluster(([127, 0, 0, 1], 1).into()));
        id
    }

    /// Has a cluster client come and go at each core cell that is awake.
    pub(crate) fn use_cluster_ports(&mut self) {
        for cell in self.all() {
            let Some(process) = self.awake(cell).filter(|_| self.cells[cell].is_core()) else { continue };
            let connection = Connection::new(process.service.clone(), String::new());
            let mut connection = connection.through(Entrance::Cluster(([127, 0, 0, 1], 1).into()));
            connection.poll(b"TYPE k\n", Waker::noop(), self.clock(cell));
            self.run_soon(cell, Task::Route);
        }
    }

    fn socket(&mut self, id: SocketId) -> Option<&mut Socket> {
        let process = self.cells[id.cell].process.as_mut().filter(|process| process.run == id.run)?;
        Some(&mut process.sockets[id.index])
    }

    /// Whether its cell has neither closed it nor crashed.
    pub(crate) fn is_open(&mut self, id: SocketId) -> bool {
        self.socket(id).is_some_and(|socket| !socket.connection.is_finished())
    }

    /// Sends a command.
    pub fn write_to(&mut self, id: SocketId, words: &[&str]) {
        if let Some(socket) = self.socket(id) {
            write_request(words, &mut socket.unread);
            self.run_soon(id.cell, Task::Socket(id.index));
        }
    }

    /// The next reply, and when it came.
    pub fn read_from(&mut self, id: SocketId) -> Option<(Duration, Reply)> {
        self.socket(id)?.replies.pop_front()
    }

    pub(crate) fn poll_socket(&mut self, cell: usize, index: usize) {
        let (time, now, process) = (self.now, self.clock(cell), self.process(cell));
        if process.sockets[index].connection.is_finished() {
            return;
        }
        let input = process.sockets[index].take_input();
        let Socket { connection, unread, received, replies } = &mut process.sockets[index];
        connection.note_socket(!unread.is_empty(), now);
        let again = connection.poll(&input, &process.surroundings.waker(Task::Socket(index)), now);
        let output = connection.output();
        let count = output.len();
        received.extend_from_slice(output);
        let has_more = (count > 0 && connection.sent(count)) || (!unread.is_empty() && connection.wants_input());
        let mut used = 0;
        while let Some((reply, length)) = parse_reply(&received[used..]).expect("replies are well formed") {
            used += length;
            replies.push_back((time, reply));
        }
        received.drain(..used);
        self.run_again(cell, Task::Socket(index), if has_more { Some(now.uptime) } else { again });
    }
}
